## An error in a constant fails the statement, though no row needs it
CREATE TABLE t (id serial PRIMARY KEY, v smallint NOT NULL, w text UNIQUE)
SELECT 1 / 0 FROM t
SELECT id FROM t ORDER BY 1 / 0
SELECT sum(v + 2147483647 * 2) FROM t
UPDATE t SET v = 99999
UPDATE t SET v = v + 1 / 0 WHERE id = -1
DELETE FROM t WHERE id = 1 AND v IN (1, 1 / 0)
DELETE FROM t RETURNING 1 / 0
INSERT INTO t (v) VALUES (1), (99999)
INSERT INTO t (v) VALUES (1), (1 / 0)
INSERT INTO t (v, w) VALUES (1, 'a') ON CONFLICT (w) DO UPDATE SET v = 99999
INSERT INTO t (v) VALUES (1) RETURNING id
UPDATE t SET v = CASE WHEN id < 0 THEN 1 / 0 ELSE 3 END
UPDATE t SET v = CASE id WHEN 0 THEN 1 / 0 ELSE 3 END
UPDATE t SET v = coalesce(v, 1 / 0)
UPDATE t SET v = $1::int / $2::int WHERE id < 0 \bind 1|0
CREATE TABLE d (a int, b varchar(2) DEFAULT 'abc')
INSERT INTO d (a) SELECT 1 WHERE false
INSERT INTO d SELECT 1, 'b'
TABLE t

## But not if it is dead
CREATE TABLE t (id int PRIMARY KEY, v int)
INSERT INTO t VALUES (1, 1)
SELECT CASE WHEN 0 = 0 THEN 0 ELSE 1 / 0 END, CASE 1 WHEN 2 THEN 1 / 0 END, coalesce(1, 1 / 0) FROM t
SELECT CASE WHEN v = NULL THEN 1 / 0 END, CASE WHEN v > 0 AND false THEN 1 / 0 END FROM t
SELECT CASE WHEN $1::int = 0 THEN 0 ELSE 10 / $1::int END FROM t \bind 0
SELECT CASE WHEN n = 0 THEN 0 ELSE 1 / 0 END FROM (SELECT 0 n) s
WITH s AS (SELECT 0 n) SELECT coalesce(n, 1 / 0) FROM s
WITH unread AS (SELECT 1 / 0) SELECT 1
SELECT a FROM (SELECT 1 a, 1 / 0 b) s
SELECT EXISTS (SELECT 1 / 0 FROM t)
SELECT true OR 1 / 0 = 1, false AND 1 / 0 = 1
PREPARE p (int) AS SELECT CASE WHEN v = $1 THEN 1 / 0 END FROM t
EXECUTE p (NULL)

## A failing constant stops a write wherever it stands
CREATE TABLE t (id int PRIMARY KEY, v int)
CREATE TABLE e (id int, w text)
INSERT INTO t VALUES (1, 1), (2, 2)
CREATE VIEW failing AS SELECT id + 1 / 0 AS id FROM e
CREATE FUNCTION share(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a / b'
DELETE FROM t WHERE id NOT IN (SELECT id + 1 / 0 FROM e)
DELETE FROM t WHERE id > 0 AND NOT EXISTS (SELECT FROM e WHERE e.id = t.id AND e.id > 1 / 0)
DELETE FROM t WHERE id <> ALL (SELECT 1 / 0 FROM e) OR v = 3
DELETE FROM t WHERE id NOT IN (SELECT id FROM e UNION SELECT 1 / 0 FROM e)
DELETE FROM t WHERE id NOT IN (SELECT id FROM e WHERE id IN (SELECT 1 / 0 FROM e))
DELETE FROM t WHERE id NOT IN (SELECT e.id FROM e JOIN e f ON f.id = $1::int / $2::int) \bind 1|0
UPDATE t SET v = coalesce((SELECT max(id + 1 / 0) FROM e), 5)
UPDATE t SET v = 5 + (SELECT count(*) FROM e HAVING count(*) = 0 OR sum(id) > 2147483647 * 2)
UPDATE t SET (id, v) = (SELECT 7, count(1 / 0) FROM e) WHERE id = 1
UPDATE t SET v = 5 WHERE v + 1 > 0 OR (v + 1 / 0) IS NULL
UPDATE t SET v = CASE WHEN abs(v) < 0 THEN 1 / 0 ELSE 5 END
UPDATE t SET v = CASE v % 2 WHEN 7 THEN 1 WHEN 8 THEN 1 / 0 ELSE 5 END
UPDATE t SET v = CASE WHEN 1 = 0 THEN 1 WHEN v < 0 THEN 1 / 0 ELSE 5 END
? UPDATE t SET v = CASE 1 WHEN 2 THEN 1 WHEN -v THEN 1 / 0 ELSE 5 END
UPDATE t SET v = coalesce(NULL, v + 1, 1 / 0)
UPDATE t SET v = CASE WHEN v < 0 THEN coalesce(NULL, 1 / 0) ELSE 5 END
UPDATE t SET v = 5 WHERE true AND (v > 0 OR v BETWEEN 1 AND 1 / 0)
INSERT INTO t SELECT 3, count(*) FROM e WHERE w LIKE chr(-1)
INSERT INTO t VALUES (3, cardinality(ARRAY(SELECT 1 / 0 FROM e)))
MERGE INTO t USING e ON e.id = t.id WHEN MATCHED THEN UPDATE SET v = (SELECT 1 / 0)
CREATE TABLE c AS SELECT 1 / 0 AS x FROM e
CREATE MATERIALIZED VIEW m AS SELECT 1 / 0 AS x FROM e
CREATE MATERIALIZED VIEW m AS SELECT 1 / 0 AS x FROM e WITH NO DATA
REFRESH MATERIALIZED VIEW m
PREPARE p (int, int) AS UPDATE t SET v = CASE WHEN v < 0 THEN 10 / $2 ELSE $1 END
EXECUTE p (NULL, 0)
INSERT INTO t SELECT 3, x FROM (SELECT 1 / 0 AS x) s
? UPDATE t SET v = CASE WHEN v < 0 THEN 10 / s.n ELSE 5 END FROM (SELECT 0 AS n) s
? UPDATE t SET v = CASE WHEN n = 0 AND v < 0 THEN 1 / 0 ELSE 5 END FROM (VALUES (0)) s (n)
? UPDATE t SET v = CASE WHEN n = 0 THEN 5 ELSE 1 / 0 END FROM (VALUES (0), (0)) s (n)
? UPDATE t SET v = CASE WHEN n = 0 THEN 5 ELSE 1 / 0 END FROM t u LEFT JOIN (SELECT 0 AS n) s ON true
? DELETE FROM t WHERE id NOT IN (SELECT id FROM e JOIN failing USING (id))
? DELETE FROM t WHERE id NOT IN (SELECT id FROM failing)
UPDATE t SET v = 10 / n FROM (SELECT 0 AS n) s WHERE n <> 0
UPDATE t SET v = CASE WHEN v < 0 AND 1 IN (1, 1 / 0) THEN 1 ELSE 5 END
? CREATE INDEX ON e ((id + 1 / 0))
? ALTER TABLE e ALTER w TYPE int USING 1 / 0
? ALTER TABLE e ADD g int GENERATED ALWAYS AS (CASE WHEN id < 0 THEN 1 / 0 END) STORED
? CREATE TABLE checked (a int CHECK (a > 0 OR a > 1 / 0))
? WITH s AS (SELECT 1 / 0 AS id FROM e) DELETE FROM t WHERE id NOT IN (TABLE s)
? UPDATE t SET v = CASE WHEN v < 0 THEN share(1, 0) ELSE 5 END
TABLE t ORDER BY id

## A write goes ahead if its failing constant is dead
CREATE TABLE t (id int PRIMARY KEY, v int)
CREATE TYPE mood AS ENUM ('sad', 'glad')
INSERT INTO t VALUES (1, 1), (2, 2)
CREATE FUNCTION share(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN b = 0 THEN 0 ELSE a / b END'
UPDATE t SET v = v + CASE WHEN $1::int <> 0 THEN v + 10 / $1::int ELSE 1 END \bind 0
UPDATE t SET v = CASE $1::int WHEN 0 THEN v + 1 ELSE v + 10 / $1::int END \bind 0
UPDATE t SET v = CASE WHEN $1::int IS NULL OR $1::int IN (0, -1) THEN v + 1 ELSE v + 10 / $1::int END \bind 0
UPDATE t SET v = CASE WHEN v > 0 AND NOT ($1::int = 0) THEN 10 / $1::int ELSE v + 1 END \bind 0
UPDATE t SET v = CASE WHEN $1::text ~ '^\d+$' THEN v + $1::text::int ELSE v + 1 END \bind x
UPDATE t SET v = CASE WHEN 'sad'::mood = 'glad' THEN 1 / 0 ELSE v + 1 END
UPDATE t SET v = CASE WHEN $1::int BETWEEN 1 AND v THEN 10 / $1::int ELSE v + 1 END \bind 0
UPDATE t SET v = v + 1 WHERE $1::int = 0 OR v > 10 / $1::int \bind 0
UPDATE t SET v = v + 1 + share(1, 0) + share(v, 0) + coalesce(10 / nullif(0, 0), 1)
UPDATE t SET v = v + s.n FROM (SELECT CASE WHEN 0 = 0 THEN 1 ELSE 1 / 0 END AS n) s
UPDATE t SET v = v + 1 WHERE EXISTS (SELECT 1 / 0 FROM t u WHERE u.id = t.id ORDER BY 1 / 0)
UPDATE t SET v = v + CASE WHEN n = 0 THEN 1 ELSE 10 / n END FROM (SELECT 0 AS n, 1 / 0 AS unread) s
UPDATE t SET v = v + CASE n WHEN 0 THEN 1 ELSE 10 / n END + coalesce(10 / nullif(n, 0), 1) FROM (SELECT 0 AS n) s
UPDATE t SET v = v + CASE WHEN abs(n) = 0 THEN 1 ELSE 10 / n END FROM (VALUES (0)) s (n)
UPDATE t SET v = 0 WHERE id = (SELECT 100 / $1::int) AND $1::int <> 0 \bind 0
UPDATE t SET v = CASE WHEN false THEN (SELECT 1 / 0) ELSE v + 1 END
SELECT NULL + (SELECT 1 / 0 FROM t WHERE id < 0)
TABLE t ORDER BY id

## What PostgreSQL leaves until it runs guards no constant
CREATE TABLE t (id int PRIMARY KEY, v int)
INSERT INTO t VALUES (1, 1)
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE DOMAIN given AS int NOT NULL
CREATE FUNCTION later(a int) RETURNS bool LANGUAGE sql AS 'SELECT (a, 1) > (0, 1)'
CREATE FUNCTION guarded(a int) RETURNS bool LANGUAGE sql SECURITY DEFINER AS 'SELECT a > 0'
CREATE FUNCTION former(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a'
UPDATE t SET v = CASE WHEN (0, 1) > (0, 1) THEN 1 / 0 ELSE 2 END
UPDATE t SET v = CASE WHEN ($1::int, 1) > (0, 1) THEN 10 / $1::int ELSE 2 END \bind 0
UPDATE t SET v = CASE WHEN NOT ROW(0, 1) < ROW(0, 2) THEN 1 / 0 ELSE 2 END
UPDATE t SET v = CASE WHEN (0, 1) BETWEEN (0, 0) AND (1, 1) THEN 2 ELSE 1 / 0 END
UPDATE t SET v = ((0, 1) < (1, 1 / 0))::int
DELETE FROM t WHERE (0, 1) >= (0, 1) OR v = 1 / 0
SELECT CASE WHEN (0, 1) > (0, 1) THEN 1 / 0 END FROM t
INSERT INTO t VALUES (2, CASE WHEN (0, 1) > (0, 1) THEN 1 / 0 END)
INSERT INTO t VALUES (3, 3), (4, CASE WHEN now() IS NULL THEN 1 / 0 END)
UPDATE t SET v = CASE WHEN 1::given = 1 THEN 2 ELSE 1 / 0 END
UPDATE t SET v = CASE WHEN 'sad'::mood::text = 'sad' THEN 2 ELSE 1 / 0 END
UPDATE t SET v = CASE WHEN ARRAY[1]::text = 'x' THEN 1 / 0 ELSE 2 END
UPDATE t SET v = CASE WHEN id < 0 THEN 1 / abs(coalesce(0, 1)) ELSE 2 END
UPDATE t SET v = former(2, 1 / 0)
? WITH p AS (SELECT 0 AS d) UPDATE t SET v = CASE WHEN id < 0 THEN 1 / d ELSE 2 END FROM p
? UPDATE t SET v = CASE WHEN id < 0 THEN 1 / d ELSE 2 END FROM (SELECT * FROM (SELECT 0 AS d) o) p
? UPDATE t SET v = CASE WHEN ROW(NULL::int, id) > ROW(1, 1) THEN 1 / 0 ELSE 2 END
? UPDATE t SET v = CASE WHEN ROW(id, v) = ROW(1, NULL::int) THEN 1 / 0 ELSE 2 END
? UPDATE t SET v = CASE WHEN (0, 1) IS NULL THEN 1 / 0 ELSE 2 END
? UPDATE t SET v = CASE WHEN enum_first(NULL::mood) = 'sad' THEN 2 ELSE 1 / 0 END
? UPDATE t SET v = CASE WHEN pg_typeof(1) IS NULL THEN 1 / 0 ELSE 2 END
? UPDATE t SET v = CASE WHEN later(0) THEN 1 / 0 ELSE 2 END
? UPDATE t SET v = CASE WHEN guarded(0) THEN 1 / 0 ELSE 2 END
? WITH p AS MATERIALIZED (SELECT 0 AS d) UPDATE t SET v = CASE WHEN d <> 0 THEN 1 / 0 END FROM p
? WITH p AS (SELECT 0 AS d) UPDATE t SET v = CASE WHEN p.d <> 0 THEN 1 / 0 END FROM p, p q
? WITH p AS (SELECT 0 AS d), q AS (TABLE p) UPDATE t SET v = CASE WHEN d <> 0 THEN 1 / 0 END FROM p
? WITH p AS (SELECT 0 AS d) INSERT INTO t SELECT 5, CASE WHEN d <> 0 THEN 1 / 0 END FROM p GROUP BY ROLLUP (d) LIMIT 1
UPDATE t SET v = v + CASE WHEN (0, 1) = (1, 1) THEN 1 / 0 WHEN (0, 1) IN ((0, 1), (1, 1 / 0)) THEN 1 END
UPDATE t SET v = v + CASE WHEN id < 0 THEN 1 / ((0, 1) > (0, 1))::int + NULL::given ELSE 1 END
SELECT CASE WHEN ROW(0, id) = ROW(1, 1) THEN 1 / 0 END FROM t
TABLE t ORDER BY id

## A column of a WITH, or a function in SQL, may guard a constant
CREATE TABLE t (id int PRIMARY KEY, v int)
INSERT INTO t VALUES (1, 1)
CREATE FUNCTION is_usable(a int) RETURNS bool LANGUAGE sql AS 'SELECT a IS NOT NULL AND a <> 0'
CREATE FUNCTION is_positive(a int) RETURNS bool LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a > 0'
CREATE FUNCTION share(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a / b WHERE b <> 0'
WITH p AS (SELECT $1::int AS d) UPDATE t SET v = v + CASE WHEN d <> 0 THEN 10 / $1::int ELSE 1 END FROM p \bind 0
WITH p (d) AS (VALUES (0)) UPDATE t SET v = v + CASE WHEN d BETWEEN 1 AND v THEN 10 / d ELSE 1 END FROM p
WITH o AS (SELECT coalesce(0, 1) AS d), p AS (SELECT * FROM o) UPDATE t SET v = v + CASE d WHEN 0 THEN 1 ELSE 1 / 0 END FROM p
WITH p AS (SELECT 0 AS d) UPDATE t SET v = v + CASE WHEN is_usable(d) THEN 10 / d ELSE 1 END FROM p
WITH p AS (SELECT 0 AS d) UPDATE t SET v = v + CASE WHEN id < 0 THEN 10 / p.d ELSE 1 END FROM p, p q
INSERT INTO t WITH p AS (SELECT 0 AS d) SELECT 2, CASE WHEN d <> 0 THEN 1 / 0 END FROM p
UPDATE t SET v = v + CASE WHEN is_usable($1) THEN 10 / $1 ELSE 1 END \bind 0
UPDATE t SET v = v + CASE WHEN NOT is_positive($1) THEN 1 ELSE 10 / $1 END \bind 0
UPDATE t SET v = v + coalesce(share(10, $1), 1) \bind 0
UPDATE t SET v = v + CASE WHEN abs(coalesce($1, 0)) > 0 THEN 10 / $1 ELSE 1 END \bind 0
INSERT INTO t VALUES (3, CASE WHEN is_usable($1) THEN 10 / $1 ELSE share(10, $1) END) \bind 0
TABLE t ORDER BY id

## A window function works its argument out only on the rows that it reaches
CREATE TABLE t (id int PRIMARY KEY, g int, w text, n numeric)
INSERT INTO t VALUES (1, 1, '7', 1.50), (2, 1, NULL, 10), (3, 2, '9', 9), (4, 2, 'x', 0)
CREATE FUNCTION twice(a int) RETURNS int LANGUAGE sql AS 'SELECT a * 2'
SELECT lag(w::int) OVER o, lag(w::int + id, 2) OVER o, lag(twice(w::int), 1, -id) OVER o FROM t WINDOW o AS (ORDER BY id)
SELECT lead(w::int) OVER (ORDER BY id) FROM t
SELECT lag(w::int, 0) OVER (ORDER BY id) FROM t
SELECT first_value(w::int) OVER o, nth_value(10 / n, 2) OVER o FROM t WINDOW o AS (ORDER BY id)
SELECT last_value(coalesce(w::int, -1)) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t
SELECT lag(id, 1, 10 / (4 - id)) OVER (ORDER BY id), lag(n * 2, 1, 0) OVER (PARTITION BY g ORDER BY id) FROM t
SELECT lag(CASE WHEN n > 2 THEN 10 / n END) OVER (ORDER BY id), lag(n + 1 > 9 AND w IS NULL) OVER (ORDER BY id) FROM t
SELECT lag(sum(id) / min(n) + count(*)) OVER (ORDER BY g) FROM t GROUP BY g
SELECT lag(10 / (g + 1 - 3)) OVER (ORDER BY g + 1) FROM t GROUP BY g + 1
SELECT lag(id + 1) OVER (ORDER BY g) FROM t GROUP BY g
SELECT lag(row_to_json(t)::text || id) OVER (ORDER BY id), lag((t IS NOT NULL)::int + id) OVER (ORDER BY id) FROM t
SELECT lag(id + (SELECT max(u.id) FROM t u WHERE u.g = t.g)) OVER (ORDER BY id) FROM t
SELECT (SELECT max(x) FROM (SELECT lag(u.id + t.id) OVER (ORDER BY u.id) x FROM t u) s) FROM t ORDER BY id
SELECT DISTINCT coalesce(lag(g + 1) OVER (ORDER BY id), 0) FROM t ORDER BY coalesce(lag(g + 1) OVER (ORDER BY id), 0)
SELECT CASE WHEN id < 0 THEN lead(w::int) OVER (ORDER BY id) END FROM t
SELECT id > 0 OR lead(w::int) OVER (ORDER BY id) > 0 FROM t

## A column's collation says what is a letter
CREATE TABLE t (a text COLLATE "C", b text, c char(2) COLLATE "POSIX", g text GENERATED ALWAYS AS (upper(a)) STORED)
CREATE UNIQUE INDEX ON t (lower(a))
INSERT INTO t VALUES ('éa', 'é', 'x'), ('ÉA', 'É', 'y')
INSERT INTO t VALUES ('éA')
SELECT upper(a), lower(a), upper(b), g, upper(a || b), upper(a COLLATE "default"), upper(b COLLATE "C") FROM t ORDER BY b
SELECT upper(a), upper(coalesce(b, a)) FROM (SELECT a, b FROM t) s ORDER BY 1
SELECT upper(max(a)) FROM t
SELECT a ~ 'a$', a LIKE 'é%', c ILIKE 'X%', c ~ '\w', initcap(c) FROM t ORDER BY b
? SELECT a ILIKE 'ÉA' FROM t ORDER BY b
? SELECT a ~ '^\w' FROM t ORDER BY b
? SELECT initcap(a) FROM t ORDER BY b

## Groups that could be matched in two ways, and powers that could be rounded in two
? SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
? SELECT regexp_replace('Mrs X', '^(Mr|Mrs)(.*)$', '\2')
? SELECT substring('abc' FROM '(?:a|ab)(.*)')
SELECT regexp_replace('Mrs X', '^(Mrs|Mr)(.*)$', '\2'), regexp_match('12', '(\d+)|(\w+)'), regexp_match('b', '(a)|(b)')
? SELECT 1.00000000000000000001 ^ 0.5
SELECT 1000 * power(1 + 0.05 / 12, 360), 1.035 ^ 2.5, 1.21 ^ 1.5, 1.05 ^ -10

## An outer join whose made-up rows are filtered out can be locked
CREATE TABLE a (id int PRIMARY KEY, name text)
CREATE TABLE b (id int PRIMARY KEY, a int)
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE b.id > 0 AND (a.name = 'x') FOR UPDATE
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE a.id IN (1, 2) FOR UPDATE OF a
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a FOR UPDATE OF b
? SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE a.name IS NULL FOR UPDATE

## PREPARE TRANSACTION ends a block that has failed
BEGIN
SELECT 1 / 0
PREPARE TRANSACTION 'x'
SELECT 1

## A guard that names a column may be decided by its constants
CREATE TABLE bills (id int PRIMARY KEY, n int); INSERT INTO bills VALUES (1, 1)
CREATE FUNCTION positive(a int) RETURNS bool STRICT LANGUAGE sql AS 'SELECT abs(a) > 0'
CREATE FUNCTION either(int, int) RETURNS bool STRICT LANGUAGE sql AS 'SELECT $1 > 0 OR $2 > 0'
CREATE FUNCTION unused(a int) RETURNS bool STRICT LANGUAGE sql AS 'SELECT 1 > 0'
UPDATE bills SET n = CASE WHEN 0 IN (0, id) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (0, id) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (1, id) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (1, id) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 NOT IN (id, 1, 0) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 NOT IN (id, 1, 0) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (id, 0, 1 / 0) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (id, 0, 1 / 0) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (0, id + 1 / 0) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN 0 IN (0, id + 1 / 0) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN (0, id) = (1, 1) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN (0, id) = (1, 1) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN (0, id) <> (1, 1) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN (0, id) <> (1, 1) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN ROW(1, id) = ROW(1, 1) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN ROW(1, id) = ROW(1, 1) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN (NULL::int, id) = (1, 1) THEN 2 ELSE 1 / 0 END RETURNING n
? UPDATE bills SET n = CASE WHEN (NULL::int, id) = (1, 1) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) = 1 THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) = 1 THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(NULL, id) = 1 THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(NULL, id) = 1 THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN abs(coalesce(-1, id)) + 1 = 2 THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN abs(coalesce(-1, id)) + 1 = 2 THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) IS NULL THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) IS NULL THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) IN (1, 2) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) IN (1, 2) THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) BETWEEN 2 AND 3 THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN coalesce(1, id) BETWEEN 2 AND 3 THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN (true OR id = 1) IS TRUE THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN (true OR id = 1) IS TRUE THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN CASE WHEN true THEN 1 ELSE id END = 1 THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN CASE WHEN true THEN 1 ELSE id END = 1 THEN 1 / 0 ELSE 3 END RETURNING n
UPDATE bills SET n = CASE WHEN positive(1) THEN 2 ELSE 1 / 0 END RETURNING n
UPDATE bills SET n = CASE WHEN positive(1) THEN 1 / 0 ELSE 3 END RETURNING n
? UPDATE bills SET n = CASE WHEN either(1, 1) THEN 2 ELSE 1 / 0 END RETURNING n
? UPDATE bills SET n = CASE WHEN either(1, 1) THEN 1 / 0 ELSE 3 END RETURNING n
? UPDATE bills SET n = CASE WHEN unused(1) THEN 2 ELSE 1 / 0 END RETURNING n
? UPDATE bills SET n = CASE WHEN unused(1) THEN 1 / 0 ELSE 3 END RETURNING n
