## every clause is heeded, and what PostgreSQL would not take is not taken
CREATE TABLE t (id int PRIMARY KEY, a int, b text, v varchar(5), c char(3), n numeric(6,2), f float8, d date, j json, jb jsonb, arr int[], ok bool)
INSERT INTO t VALUES (1, 10, 'x', 'ab', 'a', 1.5, 1.5, '2027-01-01', '{"a":1}', '{"a":1}', '{1,2}', true), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (3, 0, 'y', 'ab ', 'a ', -2, 'NaN', '2027-02-01', '[]', '[]', '{}', false), (4, 10, 'X', 'b', 'b', 1.50, '-0', 'infinity', '1', '1', '{NULL,3}', true)
CREATE TABLE u (id bigint, a int, s smallint UNIQUE)
INSERT INTO u VALUES (1, 10, 1), (1, 5, 2), (5, NULL, NULL)
CREATE TABLE e (x int, y int)
CREATE VIEW w AS SELECT id, a FROM t
CREATE SEQUENCE q
? SELECT CASE WHEN true THEN generate_series(1,2) END
SELECT CASE WHEN generate_series(1,2) = 1 THEN 1 END
? SELECT CASE generate_series(1,2) WHEN 1 THEN 1 END
? SELECT coalesce(1, generate_series(1,2))
SELECT nullif(generate_series(1,2), 1)
SELECT greatest(generate_series(1,2), 1)
SELECT generate_series(1,2) = 1 AND true
SELECT NOT generate_series(1,2) = 1
SELECT (generate_series(1,2) = 1) IS TRUE
SELECT generate_series(1,2) IS NULL
SELECT generate_series(1,2) IS DISTINCT FROM 1
SELECT generate_series(1,2) BETWEEN 1 AND 1
SELECT generate_series(1,2) IN (1)
SELECT generate_series(1,2) IN (1, 3)
SELECT generate_series(1,2) IN (1, a) FROM t
SELECT 1 IN (generate_series(1,2), 3)
SELECT generate_series(1,2) IN (SELECT 1)
SELECT generate_series(1,2) = ANY ('{1}')
SELECT (generate_series(1,2), 1) = (1, 1)
SELECT (generate_series(1,2), 1) < (1, 1)
SELECT ARRAY[generate_series(1,2)]
SELECT arr[generate_series(1,2)] FROM t
SELECT 1 ORDER BY generate_series(1,2)
SELECT generate_series(1,2) ORDER BY generate_series(1,2) DESC
SELECT DISTINCT generate_series(1,2) ORDER BY generate_series(1,2) DESC
SELECT (SELECT generate_series(1,2))
SELECT (SELECT generate_series(1,0))
SELECT EXISTS (SELECT generate_series(1,0))
? SELECT generate_series(1,2) HAVING true
SELECT generate_series(1,a) FROM t WHERE id <> 1 AND id <> 4
? SELECT generate_series(1,2) AS g GROUP BY g
? SELECT * FROM generate_series(1, generate_series(1,2))
? SELECT * FROM generate_series(1,2) AS g(a int)
? SELECT * FROM generate_series(1,2) AS (a int)
SELECT * FROM generate_series(1,2) g(a, b)
SELECT * FROM generate_series(1,sum(1))
SELECT * FROM generate_series(1,2), generate_series(1,2)
SELECT * FROM unnest('{1}'::int[], '{a,b}'::text[]) WITH ORDINALITY x
SELECT x FROM unnest('{1}'::int[]) WITH ORDINALITY x
SELECT * FROM pg_catalog.unnest('{1}'::int[], '{a,b}'::text[])
? SELECT * FROM unnest()
? SELECT * FROM nosuch(1)
SELECT * FROM jsonb_array_elements('[1]') x
SELECT x FROM jsonb_array_elements('[1]') x
SELECT x.x FROM jsonb_array_elements('[1]') x
? SELECT * FROM generate_series(DISTINCT 1, 2)
SELECT count(*) OVER w FROM t WINDOW w AS (), w AS ()
? SELECT count(*) OVER (ROWS UNBOUNDED FOLLOWING) FROM t
? SELECT count(*) OVER (ROWS 1 FOLLOWING) FROM t
? SELECT count(*) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM t
? SELECT count(*) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM t
? SELECT count(*) OVER (ROWS BETWEEN 1 FOLLOWING AND 1 PRECEDING) FROM t
? SELECT count(*) OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED PRECEDING) FROM t
SELECT count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t
SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 1 FOLLOWING) FROM t
SELECT sum(id) OVER (ORDER BY id RANGE BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t
SELECT sum(id) OVER (ORDER BY a RANGE BETWEEN 2 FOLLOWING AND 1 FOLLOWING) FROM t
SELECT sum(id) OVER (ORDER BY a DESC RANGE BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t
SELECT sum(id) OVER (ORDER BY a GROUPS BETWEEN 1 PRECEDING AND 2 PRECEDING) FROM t
SELECT sum(x) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM (VALUES (9223372036854775807), (9223372036854775806), (9223372036854775805), (-9223372036854775808), (-9223372036854775807)) v(x)
SELECT count(*) OVER (ORDER BY x RANGE BETWEEN 2 FOLLOWING AND 3 FOLLOWING) FROM (VALUES (9223372036854775807), (9223372036854775806), (9223372036854775805)) v(x)
SELECT count(*) OVER (ORDER BY x RANGE BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM (VALUES (-9223372036854775807), (-9223372036854775806), (-9223372036854775808)) v(x)
SELECT count(*) OVER (GROUPS 1 PRECEDING) FROM t
SELECT count(*) OVER (GROUPS CURRENT ROW) FROM t
SELECT count(*) OVER (ORDER BY 1 RANGE 1 PRECEDING) FROM t
SELECT count(*) OVER (ORDER BY j) FROM t
SELECT count(*) OVER (PARTITION BY sum(a)) FROM t
SELECT a FROM t WINDOW w AS (ORDER BY sum(a))
SELECT a FROM t GROUP BY a WINDOW w AS (ORDER BY id)
SELECT 1 FROM t WINDOW w AS (ORDER BY sum(a))
SELECT count(*) OVER (w) FROM t WINDOW w AS (ROWS CURRENT ROW)
SELECT count(*) OVER (ORDER BY rank() OVER ()) FROM t
SELECT sum(rank() OVER ()) OVER () FROM t
SELECT sum(sum(a)) OVER () FROM t
SELECT sum(a) FILTER (WHERE sum(a) > 1) OVER () FROM t
SELECT sum(a) FILTER (WHERE sum(a) > 1) FROM t
SELECT sum(a) FILTER (WHERE 1) FROM t
SELECT row_number(*) OVER () FROM t
SELECT rank(1) FROM t
SELECT nosuch() OVER () FROM t
SELECT abs(a) OVER () FROM t
SELECT nosuch(DISTINCT a) FROM t
SELECT abs(DISTINCT a) FROM t
SELECT abs(ALL a) FROM t
? SELECT abs(*) FROM t
? SELECT now(*)
SELECT sum(*) FROM t
SELECT sum() FROM t
SELECT count() OVER () FROM t
? SELECT count(t.*) FROM t
SELECT count(a, b) FROM t
SELECT count(DISTINCT j) FROM t
SELECT count(a ORDER BY j) FROM t
SELECT count(NULL), count('a'), max('a'), min(NULL) FROM t
SELECT sum('1') FROM t
SELECT array_agg(NULL) FROM t
SELECT lag(a, 1, 'x') OVER () FROM t
SELECT lag(n, 1, 0) OVER (ORDER BY id), lag(v) OVER (ORDER BY id), lag(a, 1, 1.5) OVER (ORDER BY id) FROM t
SELECT lag(NULL, 1, NULL) OVER () FROM t
SELECT string_agg(DISTINCT v::text, ',' ORDER BY v) FROM t
SELECT string_agg(DISTINCT v, ',' ORDER BY v) FROM t
SELECT string_agg(DISTINCT c, ',' ORDER BY c) FROM t
SELECT array_agg(DISTINCT a::bigint ORDER BY a) FROM t
SELECT DISTINCT a::bigint FROM t ORDER BY t.a
SELECT a FROM t GROUP BY a::bigint
SELECT v FROM t GROUP BY v::text
SELECT a::bigint FROM t GROUP BY a
SELECT b::bpchar FROM t GROUP BY b
SELECT b FROM t GROUP BY b::bpchar
SELECT b FROM t GROUP BY id::bigint
SELECT a AS x, id AS x FROM t GROUP BY x
SELECT a AS x, a AS x FROM t GROUP BY x
SELECT a AS x FROM t GROUP BY (x)
SELECT a, id FROM t GROUP BY (1, 2)
SELECT a, id FROM t GROUP BY ((a, id))
SELECT count(*) FROM t GROUP BY ()
SELECT count(*) FROM e GROUP BY ()
SELECT count(*) FROM e GROUP BY (), ()
SELECT 1 FROM e GROUP BY ()
SELECT count(*) FROM t GROUP BY 1
SELECT a FROM t GROUP BY -1
SELECT a FROM t ORDER BY -1
SELECT a FROM t ORDER BY +1
SELECT a FROM t ORDER BY 1.0
SELECT a FROM t ORDER BY -1.0
SELECT a FROM t ORDER BY ('a')
SELECT a FROM t ORDER BY NULL
SELECT a FROM t ORDER BY true
SELECT a FROM t ORDER BY 3000000000
SELECT a FROM t ORDER BY 1 COLLATE "C"
SELECT b AS x FROM t ORDER BY x COLLATE "C"
SELECT count(*) FROM t GROUP BY 'a'
SELECT count(*) FROM t GROUP BY 1 + 1
SELECT count(*) FROM t GROUP BY 1::int, 2::int8
SELECT 5, count(*) FROM t GROUP BY 1
SELECT 1 FROM t WHERE 1/a = 1 HAVING true
SELECT 1 FROM t ORDER BY count(*)
SELECT count(*) FROM t ORDER BY a
SELECT (SELECT a) FROM t GROUP BY b
SELECT (SELECT a + 1) FROM t GROUP BY a + 1
SELECT (SELECT max(t.a + u.a) FROM u) FROM t
? SELECT (SELECT max(t.a) FROM u LIMIT 1) FROM t
? SELECT (SELECT count(*) FILTER (WHERE t.a > 0) FROM u LIMIT 1) FROM t
? SELECT max((SELECT sum(t.a))) FROM t
SELECT id, a FROM w GROUP BY id
SELECT t.b FROM t JOIN u USING (id) GROUP BY id
SELECT a FROM t FULL JOIN u USING (a) GROUP BY t.a, u.a
SELECT b FROM (t JOIN e ON true) j GROUP BY id
SELECT DISTINCT j FROM t
SELECT DISTINCT ON (a) a FROM t ORDER BY b
SELECT DISTINCT ON (a::bigint) a FROM t ORDER BY t.a, id
SELECT DISTINCT ON (a, b) a FROM t ORDER BY a, id, b
SELECT DISTINCT ON (a) a FROM t ORDER BY a, id, a
SELECT DISTINCT ON (1) count(*) FROM t
SELECT DISTINCT ON (j) 1 FROM t
SELECT DISTINCT ON (b) 1 FROM t HAVING true
SELECT DISTINCT 1 FROM t HAVING true ORDER BY count(*)
SELECT FROM t
SELECT FROM t UNION SELECT FROM t
SELECT FROM t INTERSECT ALL SELECT FROM u
SELECT FROM t EXCEPT SELECT FROM u
SELECT * FROM (SELECT FROM t) x
SELECT (SELECT FROM t)
? SELECT a FROM t UNION SELECT a FROM u ORDER BY a + 1
SELECT a FROM t UNION SELECT a FROM u ORDER BY t.a
SELECT a FROM t UNION SELECT a FROM u ORDER BY id
(SELECT a FROM t) ORDER BY id
(SELECT a FROM t) ORDER BY t.a
(SELECT a FROM t) ORDER BY a + 1
VALUES (2), (1) ORDER BY column1 + 1
VALUES (2), (1) ORDER BY "*VALUES*".column1
TABLE u ORDER BY u.s
? TABLE ONLY u
? (SELECT count(*) FROM t) FOR UPDATE
? (SELECT a FROM t FOR UPDATE) UNION SELECT 1
? SELECT * FROM (SELECT count(*) FROM t) x FOR UPDATE
? SELECT * FROM (SELECT 1 UNION SELECT 2) x FOR UPDATE
? SELECT t.id FROM t LEFT JOIN u ON false FOR UPDATE
SELECT t.id FROM t LEFT JOIN u ON false FOR UPDATE OF t
? SELECT t.id FROM t LEFT JOIN u ON false FOR UPDATE OF u
SELECT t.id FROM t, u FOR UPDATE OF t, u
SELECT id FROM t FOR UPDATE OF nosuch
SELECT id FROM t x FOR UPDATE OF t
SELECT id FROM t FOR UPDATE OF public.t
? SELECT * FROM generate_series(1,2) g FOR UPDATE OF g
? WITH c AS (SELECT 1) SELECT * FROM c FOR UPDATE OF c
SELECT id FROM t FOR UPDATE NOWAIT FOR SHARE SKIP LOCKED
SELECT id FROM t ORDER BY id FOR UPDATE LIMIT 1
? SELECT id FROM t FOR READ ONLY
SELECT id FROM t ORDER BY id LIMIT 1 FETCH FIRST 2 ROWS ONLY
SELECT id FROM t ORDER BY id LIMIT ALL FETCH FIRST 2 ROWS ONLY
SELECT id FROM t ORDER BY id OFFSET 1 ROWS FETCH NEXT ROW ONLY
SELECT id FROM t ORDER BY id LIMIT 1.5
SELECT id FROM t ORDER BY id LIMIT '2'
SELECT id FROM t ORDER BY id LIMIT count(*)
SELECT id FROM t ORDER BY id LIMIT (SELECT 1)
? SELECT (SELECT id FROM u ORDER BY s LIMIT t.id - t.id + 1) FROM t
? SELECT (SELECT id FROM t ORDER BY id LIMIT 1 OFFSET id) FROM u
SELECT (SELECT s FROM u ORDER BY t.a, s LIMIT 1) FROM t
SELECT (SELECT count(*) FROM u GROUP BY t.a) FROM t
SELECT (SELECT sum(s) OVER (PARTITION BY t.a) FROM u LIMIT 1) FROM t
? (SELECT 1 LIMIT 1) LIMIT 2
(WITH a AS (SELECT 1) SELECT 1) ORDER BY 1
WITH b AS (SELECT 1) (WITH a AS (SELECT 1) SELECT 1)
SELECT * FROM t JOIN u USING (id, id)
SELECT * FROM t JOIN t x USING (j)
SELECT * FROM t JOIN (SELECT 'a'::text id) x USING (id)
SELECT id FROM t JOIN u USING (id)
SELECT v FROM t JOIN (SELECT 'ab'::varchar(7) v) x USING (v)
SELECT n FROM t JOIN (SELECT 1.5 n) x USING (n)
SELECT n FROM (SELECT 1 n) y JOIN (SELECT 1.0 n) x USING (n)
SELECT n FROM t RIGHT JOIN (SELECT 1.5 n) x USING (n)
SELECT * FROM (SELECT 1 a, 2 a) x NATURAL JOIN u
? SELECT t.id FROM t FULL JOIN u ON t.id < u.id
? SELECT t.id FROM t FULL JOIN u ON t.id = u.id OR t.a = u.a
SELECT t.id FROM t FULL JOIN u ON true
SELECT t.id FROM t FULL JOIN u ON t.id = u.id AND t.a < u.a
SELECT 1 FROM t, u JOIN e ON t.id = x
SELECT 1 FROM t JOIN u ON count(*) > 0
SELECT 1 FROM t RIGHT JOIN LATERAL (SELECT t.a) x ON true
SELECT 1 FROM t FULL JOIN generate_series(1, t.id) g ON true
? SELECT 1 FROM t, u RIGHT JOIN LATERAL (SELECT t.a) x ON true
? SELECT 1 FROM t, LATERAL (SELECT t.a) x RIGHT JOIN u ON true
? SELECT t.id, x.a FROM t LEFT JOIN (u JOIN LATERAL (SELECT t.a) x ON true) ON u.id = t.id
SELECT 1 FROM t, (SELECT t.a) x
? SELECT 1 FROM t, LATERAL (SELECT max(t.a)) x
SELECT 1 FROM t x JOIN (u x CROSS JOIN e) j ON true
SELECT 1 FROM t x, (u x CROSS JOIN e) j
SELECT 1 FROM (t)
SELECT 1 FROM (t) x
SELECT 1 FROM ((SELECT 1)) x
SELECT 1 FROM ((SELECT 1) x)
SELECT * FROM ONLY u
SELECT * FROM ONLY (u)
SELECT * FROM u *
SELECT * FROM u x(a, a)
SELECT a FROM u x(a)
? SELECT nosuch.u.a FROM u
? SELECT nosuch.u.* FROM u
? SELECT u.* AS x FROM u
? SELECT (u).a FROM u
? SELECT (u.*) FROM u
? SELECT a(u) FROM u
? SELECT u.a.b FROM u
? SELECT (a).b FROM u
? SELECT 1 FROM u WHERE u IS NULL
WITH RECURSIVE u AS (SELECT * FROM u) SELECT * FROM u
? WITH RECURSIVE x AS (SELECT * FROM u), u AS (SELECT 1) SELECT * FROM x
WITH RECURSIVE x AS (SELECT * FROM x) SELECT * FROM x
WITH RECURSIVE u(id) AS (SELECT id FROM u UNION SELECT 1) SELECT * FROM u
? WITH RECURSIVE u(id) AS (SELECT 1::int8 UNION ALL SELECT id + 1 FROM u WHERE id < 3 ORDER BY 1) SELECT * FROM u
WITH RECURSIVE u(id) AS ((SELECT 1::int8 UNION ALL SELECT id + 1 FROM u WHERE id < 3)) SELECT * FROM u
? WITH RECURSIVE u(id) AS (WITH z AS (SELECT 1) SELECT 1::int8 UNION ALL SELECT id + 1 FROM u WHERE id < 3) SELECT * FROM u
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x WHERE n < 3 FETCH FIRST 1 ROW ONLY) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT 2 FETCH FIRST 1 ROW ONLY) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x WHERE n < 3 FOR UPDATE) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 INTERSECT SELECT n + 1 FROM x) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM u LEFT JOIN x ON true WHERE n < 2) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x RIGHT JOIN u ON true WHERE n < 2) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x LEFT JOIN u ON true WHERE n < 2) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT x.n + 1 FROM x, x y WHERE x.n < 2) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT 2 WHERE 3 IN (SELECT n FROM x)) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION SELECT max(n) FROM x) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION SELECT n FROM x GROUP BY n) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT DISTINCT n + 1 FROM x, u WHERE n < 3) SELECT * FROM x
? WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM (SELECT * FROM x) y WHERE n < 3) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION SELECT 2 UNION ALL SELECT n + 1 FROM x WHERE n < 3) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT '1' UNION ALL SELECT 2) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1::numeric(3,0) UNION ALL SELECT n + 1 FROM x WHERE n < 3) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 'a'::varchar(3) UNION ALL SELECT (n || 'a')::varchar(3) FROM x WHERE n < 'aa') SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1.0 UNION SELECT n * 1.0 FROM x) SELECT * FROM x
WITH RECURSIVE x(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x) SELECT * FROM x LIMIT 2
WITH RECURSIVE x AS (INSERT INTO e SELECT * FROM x RETURNING *) SELECT 1
WITH RECURSIVE e AS (INSERT INTO e SELECT * FROM e RETURNING *) SELECT 1
WITH x(a, b) AS (SELECT 1) SELECT 1
WITH x AS (SELECT nextval('q')) SELECT * FROM x, x y
WITH x AS NOT MATERIALIZED (SELECT nextval('q')) SELECT * FROM x, x y
WITH x AS MATERIALIZED (SELECT a FROM t WHERE a <> 0) SELECT * FROM x WHERE 10 / a = 1
WITH x AS MATERIALIZED (SELECT b FROM (VALUES ('1'), ('a')) v(b) WHERE b ~ '^\d') SELECT * FROM x WHERE b::int = 1
SELECT * FROM (SELECT b FROM (VALUES ('1'), ('a')) v(b) WHERE b ~ '^\d' OFFSET 0) x WHERE b::int = 1
WITH e AS (SELECT 1, 2) INSERT INTO e SELECT * FROM e RETURNING *
DELETE FROM e
WITH x AS (SELECT 1) (INSERT INTO e VALUES (1))
? SELECT (WITH x AS (DELETE FROM e RETURNING 1) SELECT 1)
INSERT INTO e VALUES (1, 2) LIMIT 0
INSERT INTO e VALUES (DEFAULT, 2) LIMIT 0
? INSERT INTO e (VALUES (DEFAULT, 2))
INSERT INTO e VALUES ((DEFAULT), 2)
INSERT INTO e VALUES (DEFAULT + 1, 2)
? INSERT INTO e VALUES (1, 2) FOR UPDATE
INSERT INTO e VALUES (x, 2)
? INSERT INTO e VALUES (generate_series(1,2), 2)
? INSERT INTO e (e.x) VALUES (1)
? INSERT INTO e (x.y) VALUES (1)
INSERT INTO e SELECT
INSERT INTO e SELECT '1' UNION SELECT '2'
INSERT INTO e SELECT DISTINCT '1'
INSERT INTO e SELECT '1' ORDER BY 1
INSERT INTO e SELECT * FROM (SELECT '1') z
INSERT INTO e SELECT '1' LIMIT 1
INSERT INTO e VALUES (1) RETURNING count(*)
INSERT INTO e AS z VALUES (1) RETURNING e.x
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = 1 RETURNING excluded.a
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = a + 1
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET u.a = 1
INSERT INTO u AS excluded VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = 1
INSERT INTO u AS excluded VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = excluded.a
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s, s) DO NOTHING
? INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s DESC) DO NOTHING
? INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) WHERE (SELECT true) DO NOTHING
INSERT INTO u VALUES (1, 1, 1), (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = 1
UPDATE e SET x = (DEFAULT)
UPDATE e SET x = DEFAULT + 1
? UPDATE e SET (x) = (1)
? UPDATE e SET (x) = ROW(1)
? UPDATE e SET (x, y) = ROW(1, 2)
UPDATE e SET x.y = 1
UPDATE e SET x = 1, x = 2
UPDATE e SET x = 1 FROM e
UPDATE e SET x = 1 FROM LATERAL (SELECT e.x) z
UPDATE e SET x = 1 FROM generate_series(1, e.x) z
UPDATE e SET x = 1 FROM (SELECT e.x) z
UPDATE e SET x = 1 FROM u JOIN t ON e.x = 1
DELETE FROM e USING LATERAL (SELECT x) z
UPDATE ONLY e SET x = 1
DELETE FROM ONLY e z WHERE z.x = 7
UPDATE e SET x = 'a'
UPDATE e SET x = true
UPDATE q SET last_value = 1
DELETE FROM t_pkey
? UPDATE pg_class SET relname = 'a' WHERE false
SELECT arr[1:2:3] FROM t
SELECT arr[1.5], arr['1'], arr[NULL], arr[:], arr[NULL:1], arr[2::int8] FROM t
SELECT arr[true] FROM t
SELECT (arr)[1], (t.arr)[1], (SELECT arr)[1], (ARRAY[1,2])[2], (arr || 1)[1] FROM t
SELECT ('{1}')[1]
? SELECT ('a'::name)[0]
SELECT arr[1]::text, arr[1:1]::text FROM t
SELECT (ARRAY['a'::varchar(3)])[1], ARRAY[v], ARRAY(SELECT v FROM t ORDER BY id) FROM t
? SELECT ARRAY[[1],[2]]
? SELECT ARRAY[[]]::int[]
SELECT ARRAY[NULL], ARRAY['a', NULL], ARRAY[1, '2'], ARRAY[1, 2.5]
SELECT ARRAY[]::text
SELECT ARRAY[1]::text, ARRAY['1']::int[], (ARRAY['1'])::int[], (ARRAY[])::int[]
SELECT ARRAY['{1}']::int[]
SELECT 1::int[3], 1::int ARRAY
SELECT '{1}'::int[3][2], '{1}'::int ARRAY[2], '{abc}'::varchar(2)[], '{abc}'::char[], '{1.5}'::float(3)[]
SELECT 1::float(0)
SELECT 1::float(54)
SELECT 1::"integer"
SELECT 1::"INT4"
? SELECT 1::"int4", 1::pg_catalog.int4, 'ab'::"varchar"(1), 'ab'::"bpchar", 'ab'::"char", 'ab'::pg_catalog.char, 'ab'::pg_catalog."char"
SELECT 1::pg_catalog.integer
SELECT 1::public.int4
? SELECT 1::int4(3)
? SELECT 1::text(3)
? SELECT 1::tinyint
? SELECT 1::datetime
? SELECT 1::string
? SELECT 1::double
SELECT 1::serial
? SELECT NULL::t[]
SELECT 1::information_schema.cardinal_number
SELECT NULL::unknown, 'a'::unknown
SELECT 1::unknown
SELECT NULL::void
? SELECT 'a'::nchar(2), 'ab'::national character, N'a '
? SELECT '1 day 02:03:04'::interval day, '1.5'::interval second(0)
? SELECT interval '1' day, interval '2' year, interval '3' second(0)
SELECT interval '1' week
SELECT interval '1' days
SELECT interval '1 day' hours
SELECT interval '1' day + interval '2' hour, -interval '1' minute, interval '1 day' * 2
SELECT interval '1 day'::text, date '2027-01-01'::text, interval '1 day' AS x
SELECT timestamp(0) '2027-01-01 1:1:1.5', time(1) without time zone '1:1:1.55', numeric(3,1) '1.25', varchar(1) 'ab', char(3) 'a', int4 '1', "int4" '1', pg_catalog.int4 '1'
? SELECT 'a' COLLATE "C" < 'b' COLLATE "POSIX"
? SELECT b COLLATE "C" || b COLLATE "default" FROM t
? SELECT upper('é' COLLATE "C"), 'É' ILIKE 'é' COLLATE "C", lower('É' COLLATE "POSIX"), upper('é' COLLATE ucs_basic), 'é' ~ '\w' COLLATE "C"
? SELECT upper(x) FROM (SELECT 'é' COLLATE "C" x) z
? SELECT 'a' COLLATE nosuch."C"
SELECT '1' COLLATE "C" + 1
SELECT 1 OPERATOR(pg_catalog.+) 2, 2 OPERATOR(pg_catalog.*) 3 + 1
? SELECT 1 OPERATOR(nosuch.+) 2
? SELECT 1 OPERATOR(public.+) 2
? SELECT 1 == 1
? SELECT 1 <=> 1
? SELECT 5 // 2
? SELECT 1 !=-1
? SELECT 5 %-2
? SELECT 2 ^-1
? SELECT 'a'||-1
? SELECT 1 &-1
SELECT 1 *-1, 1 /-1, 1<-1, 1=-1, 1+-1, 1- -1
? SELECT @-1
? SELECT ~-1
? SELECT -~1
? SELECT |/ 4, ||/ 8, @ -1, ~ 1, + 1
? SELECT !! 3
SELECT - '1'
SELECT + '1'
SELECT -1::text
SELECT -2147483648::int
SELECT -2147483648, -(2147483648), - -2147483648, -9223372036854775808, -0.0, -0, 1e0, 1.e1, .0, 00012
SELECT 1 IS NULL IS NULL, 1 = 1 IS TRUE, NOT 1 IS NULL, 1 ISNULL, 1 NOTNULL
SELECT 1 IS DISTINCT FROM 2 AND false, 1 IS DISTINCT FROM 1 OR true, true IS NOT DISTINCT FROM 1 = 1
SELECT j IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM j FROM t
? SELECT (1, NULL) IS NULL, (1, NULL) IS NOT NULL
? SELECT (1, 2) = 1
? SELECT ROW(1) = 1
? SELECT ROW(1) = ROW(1), ROW(1) IN (ROW(1)), ROW(1) IS DISTINCT FROM ROW(1)
? SELECT ROW(1) + ROW(1)
? SELECT ROW(1) IN (1)
? SELECT ROW() = ROW()
? SELECT (1, 2) = (SELECT 1, 2)
? SELECT (1, 2) = NULL
? SELECT (1, 2) IN (NULL)
? SELECT (1, 2) IS DISTINCT FROM NULL
? SELECT (1, 2) = '(1,2)'
SELECT (1, 2) != (1, 3), (1, NULL) < (2, 1), (1, NULL) = (2, 1), (1, 2) BETWEEN (0, 0) AND (2, 2)
SELECT (1, 2) IN ((SELECT 1, 2))
SELECT 1 IN ((SELECT s FROM u))
SELECT 1 IN (((SELECT s FROM u)))
SELECT 1 = ANY ((SELECT s FROM u))
SELECT 1 = ANY ((SELECT arr FROM t WHERE id = 1))
SELECT 1 = ANY ((SELECT arr FROM t WHERE id = 1)::int[])
SELECT ARRAY[1] = ANY (SELECT arr FROM t)
SELECT 1 = SOME ('{1}'), 1 != ALL ('{2}'), 'a' LIKE ANY ('{a}'), 'a' NOT LIKE ALL ('{a}'), 'a' ILIKE SOME ('{A}')
? SELECT 'a' LIKE ANY (SELECT b FROM t), 'a' LIKE ALL (SELECT b FROM t)
SELECT 'a' LIKE ANY ('{a}') ESCAPE 'x'
? SELECT EXISTS ((SELECT 1)), NOT EXISTS (SELECT 1), NOT EXISTS (SELECT 1) IS NULL, NOT EXISTS (SELECT 1) = false
SELECT EXISTS (SELECT 1/a FROM t WHERE a = 0)
SELECT 'a' LIKE 'a' ESCAPE NULL, 'a' LIKE 'a' ESCAPE '', 'a' LIKE 'a' || 'b', 'a' LIKE 'a' = true, 'a' SIMILAR TO 'a' ESCAPE NULL
SELECT 1 BETWEEN 0 AND 2 = true, 1 BETWEEN 0 AND 2 AND false, 1 + 1 BETWEEN 0 AND 1 + 1, 1 IN (1) = true, true = 1 IN (1), true = 1 BETWEEN 0 AND 2, true = 'a' LIKE 'a'
SELECT 'a' || 1 + 2, 1 + 2 || 'a', 1 | 2 & 4, 1 << 1 + 1, 1 # 2 | 3, 1 | 2 << 1, 2 ^ 3 ^ 2, 2 * 3 ^ 2, 7 % 4 * 2, 1 & 3 # 2
SELECT jb -> 'a' || '2', jb ->> 'a' IS NULL, jb -> 'a' = '1', jb - 'a' || '{}' FROM t WHERE id = 1
SELECT timestamp '2027-01-01' AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo', timestamp '2027-01-01' + interval '1 day' AT TIME ZONE 'UTC'
? SELECT timestamp '2027-01-01' AT TIME ZONE 'U' || 'TC'
SELECT extract(year FROM d), extract('year' FROM d), extract("year" FROM d), extract(YEARS FROM d), extract(epoch FROM d) FROM t
SELECT extract("YEAR" FROM d), extract('ye''ar' FROM d) FROM t
SELECT extract(dayofweek FROM d) FROM t
SELECT extract(year FROM '2027-01-01')
? SELECT substring('abc' FOR 2), substring('abc', 2), substr('abc', 2, 1), substring('abc' FROM 'b'), substring('abc' FROM '%#"b#"%' FOR '#'), substring('abc' FOR 2::int8)
SELECT substring('abc' FOR '2')
SELECT substring('abc')
SELECT substring('abc', 1, 2, 3)
SELECT trim('  a '), trim(BOTH FROM ' a'), trim(LEADING 'x' FROM 'xa'), trim('xa', 'x'), trim(FROM ' a'), trim(TRAILING FROM 'ax', 'x'), trim(LEADING ' a')
? SELECT trim('x' FROM 'xa', 'b')
SELECT position('b' IN 'abc'), overlay('abc' PLACING 'x' FROM 2), overlay('abc', 'x', 2), position('a' || 'b' IN 'ab')
SELECT ceil(1.5), ceiling(1.5), floor(-1.5), ceil(1), floor('1.5')
SELECT floor(1.5, 1)
SELECT "coalesce"(1, 2)
SELECT pg_catalog.coalesce(1, 2)
SELECT "nullif"(1, 2)
SELECT "greatest"(1, 2)
SELECT "array"(1, 2)
SELECT "row"(1) = "row"(1)
SELECT subscript('{1}'::int[], 1)
SELECT slice('{1}'::int[], 1, 1)
SELECT "current_date"()
SELECT "localtime"()
SELECT pg_limit(1)
SELECT pg_prefix_bound('a', true)
SELECT pg_moment_bound(1, true, true, true)
SELECT "+"(1, 2)
SELECT "="(1, 2)
SELECT "~~"('a', 'a')
? SELECT "current_user"(), "session_user"(), current_schema() IS NULL
SELECT current_timestamp(7) IS NULL, localtime(0) IS NULL, current_date IS NULL
? SELECT current_time(1)
? SELECT int4('1'), text(1), float8(1), date('2027-01-01'), bool(1), int8(1.5), "numeric"(1), "varchar"('a'), name('a'), bpchar('a')
SELECT "integer"('1')
SELECT "int"(1)
SELECT "bigint"(1)
? SELECT jsonb('1'::text), uuid(NULL), text(true), text(d), int4(true), oid(1) FROM t
? SELECT json(jb), jsonb(j) FROM t
SELECT _int8(arr) FROM t
? SELECT int2(jb), "timestamp"(d), "time"(now()) IS NULL FROM t WHERE id = 4
SELECT nullif(1, 1.0), nullif(1, 2.0), nullif(1::int2, 2::int8), nullif(v, 'x'), nullif(c, 'x'), nullif(n, 0), nullif('a', 'b'), nullif(NULL, 1), nullif(1::float4, 2::float8), nullif('a'::name, 'b'::text), nullif(c, b) FROM t
SELECT nullif(j, j) FROM t
SELECT greatest(j, j) FROM t
SELECT greatest(j) FROM t
SELECT coalesce(NULL), coalesce(v, v), coalesce(v, 'a'), coalesce(v, b), coalesce(c, b), coalesce(b, c), coalesce(c, v), coalesce(v, c), least(NULL, NULL) FROM t
SELECT coalesce(1, 1/0), CASE WHEN true THEN 1 ELSE 1/0 END, true OR 1/0 = 1
SELECT CASE NULL WHEN NULL THEN 1 END, CASE 'a' WHEN 'a' THEN 1 END, CASE WHEN NULL THEN 1 END, CASE WHEN 't' THEN 1 END
SELECT CASE '1' WHEN 1 THEN 1 END
SELECT CASE nextval('q') WHEN 0.5 THEN 0 WHEN -1 THEN 1 END, nextval('q') * 0
SELECT CASE nextval('q') * interval '1 s' WHEN '0' THEN 0 WHEN '-1' THEN 1 END
SELECT nextval('q')
SELECT nextval('q') IN (-1, -2), nextval('q') = ANY ('{-1,-2}'), nextval('q') > ALL ('{-1,-2}'), nullif(nextval('q'), 0), greatest(nextval('q'), 0), coalesce(nextval('q'), 0), nextval('q')::text LIKE '1%'
SELECT nextval('q') > 0 FROM t WHERE (SELECT nextval('q')) > 0
SELECT nextval('q')
SELECT 'a' 'b'
? SELECT E'\x41\101\u0041\q', $$a$$, $x$'$x$, U&'\0041', B'1'
? SELECT E'\x41\101\u0041\q\b\f\v\a', E'\xc3\xa9', E'\ud83d\ude00', E'\x', E'\8', E'\400'
? SELECT E'\xff'
? SELECT E'\0'
? SELECT E'\u00'
? SELECT E'\ud83d'
? SELECT U&'\0041\+000041', U&'\\' AS U&"\0041"
? SELECT U&'\zz'
SELECT U&'\0000'
? SELECT X'1F'
SELECT $1
SELECT ?
SELECT 1 AS "", 2
SELECT 1 AS É, 2 AS "a""b", 3 AS a$, 4 AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaé
? SELECT true, NULL, (1), 'a'::text::varchar, a::text::int, (SELECT * FROM (SELECT 1 z) y), (VALUES (1)), (TABLE e LIMIT 0) FROM t
? SELECT true, NULL, (1), 'a'::text::varchar, a::text::int, (SELECT * FROM (SELECT 1 z) y), (VALUES (1)), (SELECT 1)::text, (SELECT y.* FROM (SELECT 1 z) y), CASE WHEN true THEN 1 ELSE a END, CASE WHEN true THEN 1 ELSE 1::int END, ARRAY(SELECT 1), 1::float(3), 'a'::char, 1::dec, 'a'::"char", 1::real, current_user, user, current_date IS NULL, (SELECT 1 AS p UNION SELECT 1), EXISTS (SELECT)::int FROM t
SELECT pg_typeof(NULL), pg_typeof('a'), pg_typeof(1)::text, pg_typeof(pg_typeof(1))::text, pg_typeof('t'::regclass)::text
SELECT pg_typeof(1/a)::text FROM t WHERE a = 0
SELECT pg_typeof(sum(a))::text FROM t
SELECT pg_typeof(sum(a))::text FROM e, t
SELECT pg_typeof(generate_series(1,2))::text
SELECT pg_typeof(1) = 'integer', pg_typeof(1) IN ('int4', 'text'), 't'::regclass = 't'
? SELECT 't'::regclass, 'int4'::regtype, ARRAY['t'::regclass], coalesce('t'::regclass, 'u'), 't'::regclass || 'a', concat('t'::regclass), format('%s', 't'::regclass), to_json('t'::regclass)
? SELECT array_agg(x), max(x) > 0, string_agg(x::text, ',') FROM (SELECT 't'::regclass x) z
SELECT 't'::regclass UNION ALL SELECT 'u'
SELECT 1 FROM e WHERE 'nosuch'::regclass > 0 AND false
SELECT nextval('nosuch') FROM e WHERE false
SELECT 1 FROM e WHERE 'nosuch'::regtype > 0 AND false
? SELECT concat(VARIADIC ARRAY[1,2])
SELECT make_interval(days => 1, days => 2)
SELECT make_interval(days := 1), make_interval(1, secs => 1.5)
SELECT make_interval(days = 1)
? SELECT abs(x => 1)
? SELECT make_date(year => 1, month => 1, day => 1)
? SELECT public.abs(1)
SELECT pg_catalog.abs(-1), pg_catalog.count(*), "abs"(-1)
SELECT "ABS"(1)
? SELECT 1 INTO z
VALUES (1), (1, 2)
VALUES (1), ('a')
VALUES (NULL), ('a')
VALUES (count(*))
VALUES (DEFAULT)
SELECT 1 UNION SELECT 'a'
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT '1' UNION SELECT 1 UNION ALL SELECT 1.0 ORDER BY 1
(SELECT '1' LIMIT 1) UNION SELECT 1
(SELECT '1' ORDER BY 1) UNION SELECT 1
SELECT DISTINCT '1' UNION SELECT 1
SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 EXCEPT SELECT 4
SELECT 1 UNION (SELECT '2' UNION SELECT '3')
SELECT j FROM t UNION ALL SELECT j FROM t
SELECT 1 a, 2 a UNION SELECT 1, 2 ORDER BY a
SELECT * FROM t WHERE 1
SELECT 1 FROM t WHERE 't'
SELECT 1 FROM t WHERE d < '2202020-01-01'::date::timestamp
SELECT '2202020-10-05'::date > now(), 'infinity'::date = 'infinity'::timestamp
SELECT interval '2147483648 months'
SELECT interval '1 decade 2147483647 years'
SELECT interval '200000000 years'
SELECT interval '-2147483648 days ago'
SELECT d < timestamp '2027-01-15', date '300000-01-01' > now(), date '300000-01-01' < timestamp 'infinity' FROM t

## corners of grouping, subqueries, sets, windows and writes
CREATE TABLE t (id int PRIMARY KEY, a int, b text, v varchar(5), c char(3), n numeric(6,2), f float8, d date, j json, jb jsonb, arr int[], ok bool)
INSERT INTO t VALUES (1, 10, 'x', 'ab', 'a', 1.5, 1.5, '2027-01-01', '{"a":1}', '{"a":1}', '{1,2}', true), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (3, 0, 'y', 'ab ', 'a ', -2, 'NaN', '2027-02-01', '[]', '[]', '{}', false), (4, 10, 'X', 'b', 'b', 1.50, '-0', 'infinity', '1', '1', '{NULL,3}', true)
CREATE TABLE u (id bigint, a int, s smallint UNIQUE)
INSERT INTO u VALUES (1, 10, 1), (1, 5, 2), (5, NULL, NULL)
CREATE TABLE e (x int, y int)
CREATE VIEW w AS SELECT id, a FROM t
CREATE SEQUENCE q
SELECT a + 1, sum(a + 1) OVER (ORDER BY a + 1) FROM t GROUP BY a + 1
SELECT lower(v), count(*) FROM t GROUP BY v::text
SELECT a + 1.5 FROM t GROUP BY a::numeric
SELECT a::bigint + 1 FROM t GROUP BY a::bigint ORDER BY a::bigint
SELECT v || 'x' FROM t GROUP BY v HAVING v > 'a'
SELECT v = b FROM t GROUP BY v, b
SELECT DISTINCT v FROM t ORDER BY v::text
SELECT DISTINCT v::text FROM t ORDER BY v::text
SELECT DISTINCT a::int8 FROM t ORDER BY a::int8
SELECT DISTINCT ON (a % 2) a % 2, id FROM t ORDER BY a % 2, id
SELECT (SELECT v::text) FROM t GROUP BY v
SELECT (SELECT lower(v)) FROM t GROUP BY v
SELECT coalesce(a, 0::int8) FROM t GROUP BY coalesce(a, 0::int8)
SELECT a IN (1, 2) FROM t GROUP BY a IN (1, 2)
SELECT a IN (SELECT 1) FROM t GROUP BY a IN (SELECT 1)
? SELECT (SELECT max(s) FROM u WHERE u.a = t.a) FROM t GROUP BY (SELECT max(s) FROM u WHERE u.a = t.a)
? SELECT DISTINCT (SELECT max(s) FROM u WHERE u.a = t.a) FROM t ORDER BY (SELECT max(s) FROM u WHERE u.a = t.a)
SELECT a = ANY ('{1}') FROM t GROUP BY a = ANY ('{1}')
SELECT a > 0 AND 10 / a > 0 FROM t GROUP BY a > 0 AND 10 / a > 0
SELECT a > 0 AND 10 / a > 0 AND true FROM t GROUP BY a > 0 AND 10 / a > 0
SELECT count(*) FROM t GROUP BY a > 0 AND 10 / a > 0 HAVING a > 0 AND 10 / a > 0
SELECT DISTINCT ON (a + 1) id FROM t ORDER BY a + 1, id
SELECT sum(a), sum(a) FROM t ORDER BY sum(a)
SELECT DISTINCT sum(a + 1) FROM t GROUP BY b ORDER BY sum(a + 1)
SELECT DISTINCT rank() OVER (ORDER BY a) FROM t ORDER BY rank() OVER (ORDER BY a)
SELECT a, count(*) FROM t GROUP BY t.a ORDER BY count(*), 1
SELECT * FROM t GROUP BY id
SELECT t.*, count(*) FROM t LEFT JOIN u USING (a) GROUP BY t.id
SELECT u.a FROM u GROUP BY s
SELECT count(*) FROM (SELECT 1/a FROM t) z
SELECT count(*) FROM (SELECT sum(a) FROM t) z
SELECT 1 FROM (SELECT generate_series(1, 3)) z
SELECT count(*) FROM (SELECT DISTINCT a, 1 FROM t) z
SELECT EXISTS (SELECT count(*) FROM e), EXISTS (SELECT 1 FROM t LIMIT 0), EXISTS (SELECT DISTINCT a FROM t OFFSET 3), EXISTS (SELECT 1 FROM e HAVING true), EXISTS (SELECT a FROM t EXCEPT SELECT a FROM t)
SELECT EXISTS (SELECT a FROM t UNION SELECT a FROM t OFFSET 3)
SELECT (SELECT id FROM t ORDER BY id LIMIT 2)
SELECT (SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 9), (SELECT id FROM t ORDER BY id DESC OFFSET 3), (SELECT 1 LIMIT 0), (SELECT count(*) FROM t OFFSET 1)
SELECT (SELECT DISTINCT a FROM t WHERE a = 10), (SELECT 1 UNION SELECT 1)
SELECT (SELECT 1 UNION ALL SELECT 1)
? SELECT (VALUES (1), (2))
SELECT ARRAY(SELECT id FROM t ORDER BY id DESC), ARRAY(SELECT a FROM t UNION SELECT a FROM u ORDER BY 1 DESC), ARRAY(SELECT DISTINCT b FROM t ORDER BY b DESC)
SELECT array_agg(id) FROM (SELECT id FROM t ORDER BY b DESC, id) z
SELECT string_agg(b, ',') FROM (SELECT b FROM t ORDER BY b DESC) z
SELECT a, array_agg(id) FROM (SELECT * FROM t ORDER BY a, id DESC) z GROUP BY a
SELECT id FROM (SELECT id FROM t ORDER BY id DESC) z LIMIT 1
SELECT id, row_number() OVER () FROM (SELECT id FROM t ORDER BY id DESC) z
WITH z AS (SELECT id FROM t ORDER BY id DESC) SELECT json_agg(id) FROM z
SELECT count(*) FROM (SELECT id FROM t ORDER BY 1/a) z
SELECT id FROM t WHERE a NOT IN (SELECT a FROM u)
SELECT id, (a, id) IN (SELECT a, id FROM u), (a, id) NOT IN ((10, NULL), (0, 3)), a <> ALL (SELECT x FROM e), a = ANY ('{}'), a > ALL (SELECT a FROM u) FROM t
SELECT id FROM t WHERE n IN (SELECT 1.5) OR f IN (SELECT 0)
SELECT n, count(*) FROM t GROUP BY n
SELECT count(DISTINCT n), count(DISTINCT c), count(DISTINCT v), count(DISTINCT f), count(DISTINCT jb), count(DISTINCT arr) FROM t
SELECT c = v, v = c, c = b, c::text = v, c LIKE 'a', c || '|', length(c), c < v, c IN (v, b), c = 'a ', v = 'ab ' FROM t
SELECT CASE c WHEN 'a' THEN 1 WHEN 'b' THEN 2 END, CASE n WHEN 1.500 THEN 1 END, CASE f WHEN 'NaN' THEN 1 WHEN 0 THEN 0 END FROM t
SELECT id FROM t WHERE f = 'NaN' OR f > 'Infinity'
SELECT max(f), min(f), sum(f), max(d), max(arr), max(c), min(v), bool_or(ok), every(ok) FROM t
SELECT max(ok) FROM t
SELECT max(jb) FROM t
SELECT 1::float4 = 1::numeric, 0.1::float4 = 0.1, 0.1::float4 = 0.1::float8, 9007199254740993 = 9007199254740992::float8, 9007199254740993 IN (9007199254740992::float8, 1), 16777217 = 16777216::float4, 16777217 IN (16777216::float4, 1)
SELECT 0.1::float4 IN (0.1, 0.2), 0.1::float4 IN (0.1), 0.1::float4 = ANY ('{0.1}'), 0.1::float4 BETWEEN 0.1 AND 0.1
SELECT id FROM t WHERE id = 1.0 OR id = '2' OR id = 3.5
SELECT id FROM t WHERE id = '1.0'
SELECT id FROM t WHERE id IN ('1', 2.5)
SELECT id FROM t WHERE id = 99999999999 OR id > 2147483648
SELECT s FROM u WHERE s = '99999'
SELECT s + 32767, s * 32767::int2 FROM u
SELECT sum(id), avg(id), sum(s), avg(s), sum(a) / count(*) FROM u
SELECT generate_series(1, 2), generate_series(1, 3), unnest(ARRAY['a'])
SELECT generate_series(1, 3) ORDER BY 1 DESC LIMIT 2
SELECT id, unnest(arr) FROM t ORDER BY 1, 2
SELECT generate_series(1, 2), generate_series(1, 2) + 1
SELECT generate_series(1, 3) AS g WHERE false
SELECT generate_series(1, 10 / a) FROM t WHERE a > 0
SELECT generate_series(1, 10 / t.a) FROM t JOIN u ON t.a = u.a AND t.a > 0
SELECT id, g FROM t, generate_series(1, 10 / a) g WHERE a > 0
SELECT id, g FROM t LEFT JOIN unnest(arr) g ON true
SELECT id, g FROM t LEFT JOIN generate_series(1, a) g ON g < 2
SELECT id, z.* FROM t LEFT JOIN LATERAL (SELECT 1 k, t.a WHERE t.a > 0) z ON true
SELECT id, z.* FROM t LEFT JOIN (SELECT 1 k, 'a' l, coalesce(NULL, 2) m) z ON id = 1
SELECT id, o FROM t LEFT JOIN unnest(arr) WITH ORDINALITY g(x, o) ON true
SELECT * FROM generate_series(1, NULL), generate_series(3, 1) g
SELECT * FROM generate_series(2147483646, 2147483647)
SELECT * FROM generate_series(1, 3) g WHERE g = 2.0 OR g = '3'
SELECT * FROM generate_series(1, 3) g WHERE g > 1.5
SELECT * FROM generate_series(1, 3) g ORDER BY g DESC LIMIT 1 OFFSET 1
SELECT * FROM generate_series(1::int2, 2::int2)
SELECT * FROM generate_series('1', '2')
SELECT * FROM generate_series(date '2027-01-01', date '2027-01-02', '1 day')
SELECT * FROM (VALUES (1, 'a'), (1.5, NULL)) z ORDER BY 1
SELECT * FROM (VALUES (1)) z, LATERAL (VALUES (column1 + 1), (3)) y(k)
? SELECT (SELECT k FROM (VALUES (t.a)) y(k)) FROM t
SELECT (WITH y AS (SELECT t.a k) SELECT k FROM y) FROM t
SELECT (WITH y AS MATERIALIZED (SELECT t.a k) SELECT k FROM y) FROM t
SELECT (WITH y AS (SELECT t.a k) SELECT y.k + z.k FROM y, y z) FROM t
SELECT (WITH y AS (SELECT t.a k) SELECT (SELECT k FROM y)) FROM t
SELECT (WITH y AS (SELECT t.a k) SELECT max(k) FROM (SELECT * FROM y UNION ALL SELECT * FROM y) z) FROM t
SELECT (WITH RECURSIVE y(k) AS (SELECT t.id UNION ALL SELECT k + 1 FROM y WHERE k < 4) SELECT sum(k) FROM y) FROM t
SELECT (SELECT sum(g) FROM unnest(t.arr) g), (SELECT count(*) FROM generate_series(1, t.id)) FROM t
SELECT (SELECT sum(k) FROM (SELECT DISTINCT t.id k FROM u) z) FROM t
SELECT id, (SELECT count(*) FROM u FULL JOIN (SELECT t.id k) z ON k = u.id) FROM t
? SELECT a, (SELECT count(*) FROM u WHERE u.a = t.a), (SELECT count(*) FROM u WHERE u.a < max(t.id)) FROM t GROUP BY a
SELECT a FROM t GROUP BY a HAVING EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND u.id = t.id)
WITH t AS (SELECT 1 k) SELECT * FROM t, w
WITH z AS (SELECT 1 k) SELECT * FROM (WITH z AS (SELECT k + 1 k FROM z) SELECT * FROM z) y, z
WITH u AS (SELECT count(*) FROM u) SELECT * FROM u
? WITH RECURSIVE z AS (SELECT 1 k) SELECT * FROM (WITH RECURSIVE y AS (SELECT * FROM z), z AS (SELECT 2 k) SELECT * FROM y) x
WITH RECURSIVE z(k) AS (WITH z AS (SELECT 5) SELECT * FROM z) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT 1 UNION ALL (WITH z AS (SELECT 5) SELECT * FROM z)) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT 1 UNION ALL (SELECT k + 1 FROM z WHERE k < 3)) SELECT * FROM z
WITH RECURSIVE z(k) AS (VALUES (1), (2) UNION ALL SELECT k + 2 FROM z WHERE k < 5) SELECT array_agg(k) FROM z
WITH RECURSIVE z(k) AS (SELECT 1 UNION SELECT k % 3 + generate_series(0, 1) FROM z) SELECT * FROM z
WITH RECURSIVE z(k, p) AS (SELECT 1, ARRAY[1] UNION ALL SELECT k + 1, p || k FROM z, LATERAL (SELECT k) y(m) WHERE m < 3) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM z WHERE k < 3 AND EXISTS (SELECT 1 FROM t WHERE id = k)) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT NULL UNION ALL SELECT k + 1 FROM z) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT 'a'::char(2) UNION SELECT (k || ' ')::char(2) FROM z) SELECT * FROM z
WITH RECURSIVE z(k) AS (SELECT v FROM t UNION SELECT k FROM z) SELECT * FROM z
? WITH RECURSIVE z(k) AS (SELECT 1 UNION ALL SELECT DISTINCT 2 + k / 2 * 9 FROM z, u WHERE k < 9) SELECT * FROM z
? WITH RECURSIVE z(k) AS (VALUES (1), (1) UNION ALL SELECT DISTINCT k + 1 FROM z WHERE k < 2) SELECT * FROM z
? WITH RECURSIVE z(k) AS (VALUES (1), (1) UNION ALL SELECT k + 1 FROM z WHERE k < 2 GROUP BY k) SELECT * FROM z
? WITH RECURSIVE z(k) AS (VALUES (1), (1) UNION ALL (SELECT k + 1 FROM z WHERE k < 2 LIMIT 1)) SELECT * FROM z
? WITH RECURSIVE z(k) AS (VALUES (1::int8), (1) UNION ALL SELECT k + row_number() OVER () FROM z WHERE k < 2) SELECT * FROM z
? WITH RECURSIVE z(k) AS (VALUES (1), (1) UNION ALL SELECT k + 1 FROM z JOIN z y USING (k) WHERE k < 2) SELECT * FROM z
WITH RECURSIVE z(k) AS (VALUES (1), (1) UNION ALL SELECT k + 1 FROM (z JOIN t ON id = k) WHERE k < 2) SELECT * FROM z
SELECT id, first_value(a) OVER w, last_value(a) OVER w, nth_value(a, 2) OVER w, lag(a, 0) OVER w, lead(a, 9, -1) OVER w, ntile(3) OVER w, cume_dist() OVER w, percent_rank() OVER w FROM t WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)
SELECT id, sum(n) OVER w, avg(f) OVER w, string_agg(b, ',') OVER w, bool_and(ok) OVER w, min(n) OVER w, array_agg(a) OVER w, count(a) FILTER (WHERE ok) OVER w FROM t WINDOW w AS (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)
SELECT id, lag(a, 1, id) OVER (ORDER BY id), lead(b, 1, b || 'x') OVER (ORDER BY id) FROM t
SELECT id, rank() OVER (ORDER BY n), rank() OVER (ORDER BY c DESC), rank() OVER (ORDER BY f NULLS FIRST), count(*) OVER (PARTITION BY n), rank() OVER (ORDER BY NULL), rank() OVER (PARTITION BY 1 ORDER BY 2) FROM t
SELECT id, count(*) OVER (ORDER BY a NULLS FIRST RANGE BETWEEN 10 PRECEDING AND 1 PRECEDING), count(*) OVER (ORDER BY a DESC NULLS LAST RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), count(*) OVER (ORDER BY a RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM t
SELECT id, count(*) OVER w2 FROM t WINDOW w1 AS (PARTITION BY a), w2 AS (w1 ORDER BY id)
SELECT id, count(*) OVER w1 FROM t WINDOW w1 AS (w2), w2 AS ()
SELECT (SELECT count(*) OVER w) FROM t WINDOW w AS ()
SELECT id FROM t ORDER BY rank() OVER (ORDER BY id DESC) LIMIT 1
SELECT * FROM (SELECT id, a, count(*) OVER (PARTITION BY n) k FROM t) z WHERE id = 1
SELECT count(*) OVER () FROM t HAVING true
SELECT count(*) OVER (), count(*) FROM e
SELECT 1 HAVING false
SELECT 1 FROM e HAVING (SELECT true)
SELECT count(*) WHERE false
SELECT max(1), sum(NULL::int), count(*) OVER ()
SELECT a FROM t INTERSECT ALL SELECT a FROM t EXCEPT ALL SELECT a FROM u
SELECT n FROM t EXCEPT SELECT 1.500
SELECT 1 UNION ALL SELECT 2 UNION SELECT 2 UNION ALL SELECT 2 INTERSECT SELECT 2
SELECT 1::int2 UNION ALL SELECT 1::int8 UNION SELECT 1.0::float4
(SELECT id FROM t ORDER BY id DESC LIMIT 1) UNION ALL (SELECT id FROM t ORDER BY id LIMIT 1) ORDER BY id LIMIT 5
SELECT * FROM (SELECT 'a' x UNION ALL SELECT NULL) z ORDER BY x NULLS FIRST
SELECT * FROM (SELECT id FROM t UNION ALL SELECT a FROM t) z ORDER BY id
SELECT t.id FROM u LEFT JOIN t ON false ORDER BY t.id DESC
SELECT * FROM t x FULL JOIN u USING (id) FULL JOIN u y USING (id) WHERE id = 5
SELECT id, x.id, u.id FROM t x RIGHT JOIN u USING (id)
SELECT * FROM e NATURAL FULL JOIN u
SELECT * FROM (SELECT 1 a) x CROSS JOIN (SELECT 2 a) y JOIN u USING (a)
SELECT count(*) FROM t x, t y RIGHT JOIN u ON false, e z FULL JOIN u k ON false
INSERT INTO e SELECT 1.5, '2' RETURNING *
INSERT INTO e VALUES (1.5::float8, 2.5), (3.5::float8, -2.5) RETURNING *
INSERT INTO e VALUES ('1.5')
INSERT INTO e VALUES (true)
INSERT INTO e VALUES ('1'::text)
INSERT INTO e (y) VALUES ((SELECT count(*) FROM e)), ((SELECT count(*) FROM e)) RETURNING *
INSERT INTO e SELECT * FROM e RETURNING (SELECT count(*) FROM e), e.*, x AS z
? INSERT INTO e (VALUES (1) UNION VALUES (2)) RETURNING x
? INSERT INTO e WITH z AS (SELECT 4) VALUES ((TABLE z)) RETURNING x
INSERT INTO e (x) (SELECT '7') RETURNING x
INSERT INTO e VALUES ('8') ORDER BY 1
INSERT INTO e DEFAULT VALUES RETURNING e.x
INSERT INTO e (x) DEFAULT VALUES
INSERT INTO e OVERRIDING USER VALUE VALUES (9) RETURNING *
INSERT INTO t (id, v, c, n, b) VALUES (5, 'abcde   ', 'abc  ', 1.005, true) RETURNING v, c, n, b
INSERT INTO t (id, v) VALUES (6, 123456)
INSERT INTO t (id, v) SELECT 6, 'abcdef'::varchar(5) RETURNING v
INSERT INTO t (id, b, v) SELECT 7, c, c FROM t WHERE id = 1 RETURNING b || '|', v || '|'
INSERT INTO t (id, arr, d, j, jb) VALUES (8, ARRAY[1.5], now() - now() + timestamp '2027-01-01 23:59', '{"a": 1}'::jsonb, '{"a":1,"a":2}'::json) RETURNING arr, d, j, jb
INSERT INTO t (id, arr) VALUES (9, ARRAY['1'])
INSERT INTO t (id, arr) VALUES (9, ARRAY[])
? INSERT INTO t (id, arr) VALUES (9, '[0:1]={1,2}')
INSERT INTO t (id, b) VALUES (9, 't'::regclass) RETURNING b
INSERT INTO t (id, b) SELECT 10, pg_typeof(1) RETURNING b
INSERT INTO t (id, b) SELECT 11, x FROM (SELECT 't'::regclass x UNION SELECT 't'::regclass) z RETURNING b
INSERT INTO t (id, b) SELECT 12, CASE WHEN true THEN 't'::regclass END RETURNING b
SELECT max(x)::text = x::text, nullif(x, 0)::text = x::text, lag(x, 0, x) OVER ()::text FROM (SELECT 't'::regclass x) z GROUP BY x
UPDATE t SET (a, b) = (DEFAULT, 1), n = n / 3 WHERE id = 1 RETURNING a, b, n
UPDATE t SET a = id, id = id + 100 WHERE id = 1 RETURNING id, a
UPDATE t x SET a = t.a FROM t WHERE t.id = 4 AND x.id = 2 RETURNING x.a, t.id
UPDATE t SET a = (SELECT max(a) + 1 FROM t) WHERE id < 5 RETURNING a
UPDATE t SET a = g FROM generate_series(2, 3) g WHERE id = g RETURNING t.id, g
UPDATE t SET a = z.k FROM (SELECT 1 k) y LEFT JOIN (SELECT 2 k) z ON false WHERE id = 2 RETURNING a, z.k, y.*
UPDATE t SET a = 1 FROM (SELECT 't'::regclass k) y WHERE id = 2 RETURNING k, k::text
? UPDATE t SET a = generate_series(1, 2)
UPDATE t SET a = sum(a)
UPDATE t SET a = 1 WHERE rank() OVER () = 1
UPDATE t SET a = 10 / u.a FROM (VALUES (1), (0)) u(a) WHERE t.id = 2 AND u.a > 0 RETURNING t.a
DELETE FROM t USING u WHERE t.id = u.id + 2 AND u.s = 1 RETURNING t.id, u.*
DELETE FROM t WHERE id = (SELECT max(id) FROM t) RETURNING (SELECT max(id) FROM t)
? DELETE FROM t WHERE CURRENT OF z
WITH d AS (DELETE FROM u WHERE s = 2 RETURNING *) SELECT (SELECT count(*) FROM u), * FROM d
WITH d AS (INSERT INTO u VALUES (7, 7, 7)) SELECT count(*) FROM u
WITH d AS (UPDATE u SET a = 8 WHERE s = 7 RETURNING a) INSERT INTO e SELECT a FROM d LIMIT 0
SELECT * FROM u
WITH z AS (SELECT 1/0), d AS (DELETE FROM e WHERE false) SELECT 1
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET (id, a) = (excluded.id + u.id, DEFAULT) WHERE u.a > 0 RETURNING *
INSERT INTO u SELECT 1, 1, g FROM generate_series(1, 3) g ON CONFLICT DO NOTHING RETURNING s
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET s = 2
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT (s) DO UPDATE SET a = (SELECT excluded.a + count(*) FROM t) RETURNING a
INSERT INTO u VALUES (1, 1, 1) ON CONFLICT ON CONSTRAINT u_s_key DO UPDATE SET a = sum(1)
SELECT * FROM u
SELECT 1 + 2 * 3 ^ 2 - -1, - 2 ^ 2, 2 ^ - 1, - - 1 :: int2, 1 - 1 - 1, 8 / 2 / 2, NOT true = false, NOT NULL IS NULL, true AND NOT false OR false, 1 < 2 IS TRUE, 1 IS NULL = false, 'a' || 'b' LIKE 'ab', 'a' || 1 IS NULL
SELECT NOT 1 IN (2), NOT 1 BETWEEN 2 AND 3, NOT 'a' LIKE 'b', true = NOT false, true IS DISTINCT FROM NOT true, 1 = 1 IS NOT DISTINCT FROM true
SELECT true = NOT false AND false, false = NOT true IS NULL, true IS DISTINCT FROM false = false
SELECT 1 IS DISTINCT FROM 2 IS TRUE
SELECT - a::text::int, - arr[1], -n::int, +f FROM t WHERE id = 4
SELECT 'a' || 'b' COLLATE "C", ('a' COLLATE "C")::varchar, 'a'::text COLLATE "C" < 'b', lower('A') COLLATE "C", length('a' COLLATE "C") + length('a' COLLATE "POSIX")
SELECT '1'::text::int COLLATE "C"
SELECT 5 BETWEEN 1 + 1 AND 3 * 2 IS TRUE, 'b' BETWEEN 'a' || '' AND 'c' || '', 1 BETWEEN 0 AND 2 BETWEEN true AND true
SELECT 1 IN (1) IN (true), 1 IN (1) IS NULL, 1 IN (1)::int, 1 = ANY ('{1}')::int
SELECT 1 = ANY ('{1}') = true, 1 + 1 = ANY ('{2}'), 1 IS NULL::int, 1 IS NULL || 'a'
SELECT 'a' LIKE 'a' ESCAPE 'x' || '', 'a' LIKE 'a' IS TRUE, 'a' NOT ILIKE 'A' AND true, 'a' SIMILAR TO 'a' || '|b'
SELECT - interval '1 day' * 2, interval '1 day' ^ 2
SELECT date '2027-01-01' + 1 AT TIME ZONE 'UTC'
? SELECT '2027-01-01'::date::timestamp AT TIME ZONE 'UTC'::text, timestamp '2027-01-01' AT TIME ZONE interval '1 hour', (timestamp '2027-01-01' AT TIME ZONE 'Asia/Tokyo')::date
? SELECT CAST(1 AS double precision), CAST('1' AS character varying(2)), CAST(1.5 AS decimal(3)), CAST('1:00' AS time(0) without time zone), CAST(1 AS numeric(3,-1)), CAST('t' AS boolean), CAST(1 AS int)::text, 1::"numeric"(3,1), 1::pg_catalog.numeric(3,1), '1'::timestamp(3)[] IS NULL
? SELECT '2027-01-01 1:1:1.55'::timestamp(1) with time zone, '2027-01-01 1:1:1.55'::timestamptz(1), '1.55 s'::interval(1), '1:1:1.55'::pg_catalog.time(1), 1.55::numeric('3','1'), 'abc'::varchar(02)
SELECT 'abc'::varchar(2 CHARACTERS)
? SELECT 1::int UNSIGNED
? SELECT 1::bigint unsigned, 1::int signed
SELECT 1 AS a, 2 b, 3 "c", a isnull, a notnull, a is, a limit FROM u
SELECT 1 value, 2 name, 3 type, 4 key, 5 top, 6 format, 7 settings, 8 exclude, 9 sort, 10 cluster, 11 view, 12 lateral, 13 returning FROM u
? SELECT * FROM u final, u pivot, u sample, u qualify, u start, u connect, u global, u anti, u semi, u asof, u outer1 WHERE false
? SELECT count(*) FROM u semi JOIN t ON true
? SELECT count(*) FROM u anti JOIN t ON false
? SELECT count(*) FROM u asof JOIN t ON true
SELECT count(*) FROM u global JOIN t ON true
SELECT count(*) FROM u straight_join JOIN t ON true
? SELECT 1 minus, 2
? SELECT a div, a xor, a regexp, a rlike, a glob, a match, a member, a prior FROM u
SELECT id FROM u ORDER BY id interpolate
SELECT date 'epoch', timestamp 'infinity', time 'allballs', date '2027-01-01' - date '2026-01-01', 'yesterday'::date < 'today', bool 't', text 'a', json '1', jsonb '1', uuid 'a0eebc999c0b4ef8bb6d6bb9bd380a11', double precision '1', character varying(2) 'abc', bytea '\x00', name 'a', oid '1'
? SELECT 'a'::text IS NORMALIZED
? SELECT convert('a', 'UTF8', 'LATIN1')
SELECT try_cast(1), safe_cast(1)
SELECT left('abc', 1), right('abc', -1), replace('a', 'a', 'b'), format('%s', 1), repeat('a', 2), md5('a'), char_length('a'), mod(5, 2), log(100), round(2.5), trunc(2.5::float8), sign(-1)
SELECT struct(1), map(1)
SELECT first(1)
? SELECT json_object('{a,1}'), json_object('{a}', '{1}')
SELECT json_array(1)
SELECT to_json(d), to_jsonb(n), to_json(f), to_json(arr), to_json(c), json_build_object('a', v, 1, 2), jsonb_build_array(j, NULL, 'a') FROM t WHERE id = 4
SELECT 'a' || 1, 1 || 'a', 'a' || true, 'a' || NULL, NULL || NULL, '{1}' || ARRAY[2], ARRAY[1] || NULL, ARRAY[1] || 2.5, '{}'::jsonb || '{"a":1}', 'a'::bytea || 'b'
SELECT 1 || 2
SELECT NULL + NULL
SELECT NULL = NULL, NULL < 1, NULL AND false, NULL IN (NULL), NULL BETWEEN NULL AND NULL, NULL LIKE NULL, -NULL::int, NOT NULL
SELECT 'a' = 'a', '1' < '02', '1' + 1, '1' IN (1, 2), '1' BETWEEN 0 AND '2', 'a' IS NULL, 't' AND 'f', 't' IS TRUE, '1' = ANY ('{1}')
SELECT 1e400, 1e-400 = 0, 123456789012345678901234567890 % 7, 2147483647 + 1::int8, 0.1 + 0.2, 1 / 3.0, 5 / 2, -5 % 2, 1e2, 1.50e1
SELECT id FROM t ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM t ORDER BY id LIMIT 9223372036854775807 OFFSET 9223372036854775807
SELECT id FROM t ORDER BY id LIMIT 9223372036854775807 OFFSET 1
SELECT id FROM t ORDER BY id OFFSET 1 LIMIT 1
SELECT id FROM t ORDER BY id FETCH FIRST 0 ROWS ONLY
SELECT id AS a FROM t ORDER BY a, t.a
SELECT id AS a FROM t ORDER BY a + 0, id
SELECT a AS id FROM t GROUP BY id ORDER BY id
SELECT *, id FROM u ORDER BY id, s
SELECT * FROM u x, u y ORDER BY id

## an update does not report a duplicate that only its order of rows made
CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, twice int GENERATED ALWAYS AS (id * 2) STORED)
INSERT INTO t VALUES (2, 20), (1, 10)
UPDATE t SET code = 20
UPDATE t SET code = 30
? UPDATE t SET id = id + 1
UPDATE t SET id = id + 5 RETURNING *

## what COPY and settings must not take
CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (a * 2) STORED)
CREATE VIEW v AS SELECT a FROM t
COPY v TO STDOUT
COPY t (a, twice) TO STDOUT
COPY t (a, a) TO STDOUT
COPY t (twice) FROM STDIN \data 1
SET app."two words" = 1
SET default_with_oids = false
? SET default_tablespace = elsewhere
? SET TIME ZONE 'AAA3BBB,M3.2.0,M11.1.0'
SELECT variance(x), stddev(x) FROM (VALUES (5e131000), (5e131000 + 3)) v (x)
SELECT t.a FROM t LEFT JOIN (SELECT 1::bigint a) u USING (a) GROUP BY a
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT count(*) FROM r) SELECT * FROM r
? SET XML OPTION CONTENT
? DROP USER MAPPING IF EXISTS FOR nobody SERVER nowhere
SELECT * FROM pg_partition_ancestors('t')

## a constant that does not fit draws no id
CREATE TABLE t (id serial, code varchar(2))
INSERT INTO t (code) VALUES ('long')
INSERT INTO t (code) VALUES ('ok') RETURNING id
SELECT 1 FROM t WHERE false AND id::regclass IN ('t', 'missing')
