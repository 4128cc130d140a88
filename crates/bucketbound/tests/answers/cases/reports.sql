## joins that are put in another form
CREATE TABLE a (id int PRIMARY KEY, k int, n numeric, t text)
CREATE TABLE b (k int, n numeric, t text)
INSERT INTO a VALUES (1, 1, 1.0, '1'), (2, 1, 2, 'x'), (3, NULL, NULL, NULL), (4, 4, 4.50, '4'), (5, NULL, 5, 's1.k')
INSERT INTO b VALUES (1, 1.00, '1'), (1, 3, '2'), (NULL, NULL, NULL), (NULL, 5.0, 'x'), (7, 4.5, '7')
SELECT * FROM a FULL JOIN b ON a.k = b.k
SELECT * FROM a FULL JOIN b ON a.k = b.k AND b.n = a.n
SELECT * FROM a FULL JOIN b USING (n) FULL JOIN b c ON c.k = a.k WHERE c.t IS DISTINCT FROM '1'
SELECT * FROM b x, a FULL JOIN b USING (k) WHERE x.k = 7
SELECT * FROM a FULL JOIN b ON a.k = b.k AND b.t <> '1'
SELECT * FROM a JOIN b ON a.k = b.k RIGHT JOIN b c ON c.n + 1 = a.n + 1 AND a.id < 2
SELECT * FROM a RIGHT JOIN b ON coalesce(a.k, 7) = coalesce(b.k, 7) LEFT JOIN a c ON c.k * 2 = b.k * 2
SELECT * FROM a LEFT JOIN b ON coalesce(b.k, 0) = coalesce(a.k, 0) WHERE coalesce(b.k, 0) = coalesce(a.k, 0)
SELECT * FROM a LEFT JOIN b ON b.k = a.k WHERE coalesce(b.k, 4) = a.k + 0
SELECT * FROM a JOIN b ON b.t::int = a.k + 0 WHERE b.t <> 'x'
SELECT * FROM a JOIN b ON b.n * 2 = a.n * 2 AND a.t <> 's1.k'
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.n = a.n AND b.t <> '7')
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k AND b.n > a.n) FROM a
SELECT * FROM a, b WHERE (a.k = b.k AND b.n > 2) OR (b.k = a.k AND a.t = 'x')
SELECT * FROM a LEFT JOIN (SELECT k, sum(n) FROM b GROUP BY k) g ON g.k = a.k WHERE a.k = 1
UPDATE b SET t = 'met' FROM a WHERE a.n + 1 = b.n + 1 RETURNING b.*, a.id
DELETE FROM b USING a WHERE a.k + 0 = b.k * 1 RETURNING b.*
DELETE FROM a WHERE 10 / (id - 4) < 0
DELETE FROM a WHERE k IS NULL
DELETE FROM a

## rows as JSON
CREATE TABLE c (id int PRIMARY KEY, "Name" text, tags text[], since date)
CREATE TABLE i (id int PRIMARY KEY, c int, amount numeric(8, 2), more jsonb)
INSERT INTO c VALUES (1, 'A "b"', '{x}', '2027-01-31'), (2, NULL, NULL, NULL)
INSERT INTO i VALUES (1, 1, 5, '{"a": [1], "bb": "c", "d": null}'), (2, 1, 7.5, '{}')
SELECT row_to_json(c), to_json(c), to_jsonb(c), json_build_object('c', c), jsonb_build_array(c, 1) FROM c
SELECT json_agg(c ORDER BY id), jsonb_agg(c ORDER BY id), json_object_agg(id, c ORDER BY id) FROM c
SELECT c.id, json_agg(i ORDER BY i.id), count(*) FROM c LEFT JOIN i ON i.c = c.id GROUP BY c.id
SELECT (SELECT coalesce(json_agg(row_to_json(t)), '[]') FROM (SELECT id, amount FROM i WHERE i.c = c.id ORDER BY 1) t) FROM c
SELECT row_to_json(ROW(1, 'a', NULL)), to_jsonb((id, since)) FROM c
SELECT to_json(c) FROM i
SELECT row_to_json(c) FROM c GROUP BY since
? SELECT to_json(t) FROM c LEFT JOIN (SELECT amount FROM i) t ON false
SELECT id, e.* FROM i, jsonb_each(more) e
SELECT * FROM json_each_text('{"a": [1,  2], "a": "x", "b": null}') WITH ORDINALITY
SELECT k FROM jsonb_each_text('[1]') e (k, v)

## addresses
CREATE TABLE logins (address inet PRIMARY KEY, network cidr, earlier inet[])
INSERT INTO logins VALUES ('10.0.0.2', '10.0.0.0/8', '{::1}'), ('9.1.1.1/16', NULL, NULL), ('10.0.0.10', '::/0', '{}'), ('2001:DB8::1', NULL, NULL)
INSERT INTO logins VALUES ('10.0.0.2/32')
INSERT INTO logins VALUES ('10.0.0.3', '10.0.0.1/8')
SELECT *, address::text, host(address), address << network FROM logins ORDER BY address
SELECT address, network FROM logins WHERE address <<= $1 \bind 10.0.0.0/24
SELECT min(address), max(network) FROM logins

## uses of an index that are spelt out
CREATE TABLE a (id int PRIMARY KEY, k int, n numeric, p numeric(6, 2), status text, book int)
CREATE TABLE b (k int, n numeric, t text)
CREATE INDEX ON a (k); CREATE INDEX ON a (p); CREATE INDEX ON a (status); CREATE INDEX ON a (book); CREATE INDEX ON b (t)
SELECT min(k), max(k), max(p) FROM a
INSERT INTO a SELECT n, nullif(n % 700, 3), n % 5, n % 900, CASE WHEN n < 9 THEN 'open' ELSE 'paid' END, 1 FROM generate_series(1, 4200) n
INSERT INTO b VALUES (1, 1.00, 'x'), (1, 3, 'x'), (NULL, NULL, 'x'), (4, 2.0, 'y'), (900, 4.5, NULL)
SELECT min(k), max(k), max(p) FROM a
SELECT DISTINCT min(k), max(id) FROM a
SELECT high FROM b, (SELECT min(k) AS low, max(k) AS high FROM a) ends
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.n = a.n AND b.t = 'x' LIMIT 1) AND id < 50
SELECT count(*) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE id = 9 OR EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.t = 'x' GROUP BY ROLLUP (b.n))
SELECT count(*) FROM a WHERE EXISTS (SELECT 1 WHERE a.id = 9 UNION ALL SELECT 1 FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE EXISTS (SELECT (SELECT 1 FROM b WHERE b.k = a.k AND b.t = 'y'))
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b c WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x'))
SELECT count(*), count(c.t) FROM a LEFT JOIN b c ON EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'y')
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x' LIMIT 0)
SELECT count(*) FROM a WHERE EXISTS (SELECT generate_series(1, b.k - 1) FROM b WHERE b.k = a.k AND b.t = 'x')
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x' AND b.n > 5.0)
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x' AND b.n + 1 > 5)
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x' AND b.k = a.id)
SELECT count(*) FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND b.t = 'x' AND a.id > 800 AND 1 = 1)
SELECT * FROM b WHERE EXISTS (SELECT FROM a WHERE a.k = b.k AND status = 'open')
SELECT k FROM a WHERE book = 1 ORDER BY k DESC LIMIT 8
SELECT k FROM a WHERE book = 2 ORDER BY k DESC LIMIT 8
SELECT sum(k), sum(DISTINCT k), sum(k) FILTER (WHERE k > 999), sum(2147483647) FROM a
DELETE FROM a WHERE EXISTS (SELECT FROM a c WHERE c.k = a.k AND c.id = 5) RETURNING id

## the usual spellings, and their neighbours
SELECT v::timestamptz FROM unnest('{2024-02-29T23:59:59Z,0001-01-01 00:00:00+15:59,9999-12-31 23:59:59.999999-15,2027-01-31 24:00:00+00,2027-01-31 23:59:60+00,2027-01-31 01:02:03.5-03:30,2027-01-31 01:02:03.1234567+01,2027-01-31 01:02:03+0130}'::text[]) v
SELECT v::timestamp, v::date FROM unnest('{1900-03-01 00:00:00,2000-02-29T01:02:03.04,2100-02-28 01:02:03+05,1600-12-31}'::text[]) v
SELECT '2100-02-29'::date
SELECT '0000-01-01'::date
SELECT '2027-01-31 01:02:03+16'::timestamptz
SELECT n + n, n - -n, n * n, round(n, 1), n / 3, n::float8 FROM unnest('{9223372036854775807,-922337203685477580.8,-0.05,92233720368547758.07,9007199254740993.0,0.00000000000000000001}'::numeric[]) n
SELECT n FROM unnest('{10,9.999,-10.01,-10.001,0.00,NaN,-Infinity,10.000001,-9,Infinity}'::numeric[]) n ORDER BY n

## full joins that ask more of a pair, joins inside subqueries, and several lists
CREATE TABLE a (id int PRIMARY KEY, k int, n numeric, t text)
CREATE TABLE b (k int, n numeric, t text)
INSERT INTO a VALUES (1, 1, 1.0, '1'), (2, 1, 2, 'x'), (3, NULL, NULL, NULL), (4, 4, 4.50, '4'), (5, NULL, 5, 'X'), (6, 7, NULL, '7')
INSERT INTO b VALUES (1, 1.00, '1'), (1, 3, '2'), (1, 3, '2'), (1, 0, 'x'), (1, 0, 'x'), (NULL, NULL, NULL), (NULL, 5.0, 'x'), (7, 4.5, '7')
SELECT * FROM a FULL JOIN b ON a.k = b.k AND a.n < b.n
SELECT * FROM b FULL JOIN a ON a.n = b.n AND a.t <> b.t
SELECT * FROM b x FULL JOIN b ON x.k = b.k AND x.t = b.t AND x.n + b.n > 1
SELECT * FROM a FULL JOIN b ON lower(a.t) = b.t AND abs(a.n - b.n) < 3 AND b.k = 1 AND a.id > 1
SELECT * FROM a FULL JOIN b ON a.k = b.k AND false
SELECT * FROM a FULL JOIN b ON a.k = b.k AND 1 = 1
SELECT * FROM a FULL JOIN b ON a.k = b.k AND (a.t = b.t OR a.n > b.n) WHERE a.id IS NULL OR b.k IS NULL
SELECT * FROM a FULL JOIN b ON a.k = b.k AND a.n < b.n FULL JOIN b c ON c.k = coalesce(a.k, b.k)
SELECT * FROM (SELECT k, sum(n) n FROM a GROUP BY k) x FULL JOIN (SELECT k, sum(n) n FROM b GROUP BY k) y ON x.k = y.k AND x.n <> y.n
SELECT id, (SELECT count(*) FROM b x FULL JOIN b y ON x.k = y.k AND x.n < y.n + a.id) FROM a
SELECT * FROM b x, a FULL JOIN b ON a.k = b.k AND a.n < b.n WHERE x.k = 7
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b JOIN a c ON c.id = b.k WHERE b.n = a.n)
SELECT id, (SELECT count(c.id) FROM b LEFT JOIN a c ON c.id = b.k AND c.t = a.t WHERE b.k = a.k) FROM a
SELECT id, x.* FROM a, LATERAL (SELECT b.t, c.n FROM b, b c WHERE c.k = b.k AND c.t = a.t AND b.n > a.n) x
CREATE INDEX ON a (k, n)
SELECT id FROM a WHERE k IN (SELECT k FROM b) AND n IN (SELECT n FROM b)
SELECT b.k, id FROM b LEFT JOIN a ON a.k IN (SELECT k FROM b) AND a.n IN (SELECT n FROM b)
SELECT id, (k, n) IN (SELECT k, n FROM b), (k, n) IN (SELECT k, n FROM b WHERE n > 0), (k, t) IN (SELECT k, t FROM b WHERE false) FROM a
SELECT k, (k, count(*)) IN (SELECT k, n - 1 FROM b WHERE k > 0), (k, rank() OVER (ORDER BY k)) IN (SELECT k, n FROM b) FROM a GROUP BY k
SELECT (k, n) IN (SELECT k, n FROM b WHERE k > 0), count(*) FROM a GROUP BY 1
SELECT max(k) - min(k), coalesce(max(id), 0) + 1, 'min(' FROM a
SELECT max(k) - min(k), coalesce(max(id), 0) + 1, 7 FROM a
SELECT max(k) - min(k), count(*), sum(2), max(3), avg(1) FROM a
SELECT max(k) FILTER (WHERE false), min(k) FROM a
SELECT max(k) OVER (), min(k) OVER () FROM a
SELECT max(k), min(k), row_number() OVER () FROM a
SELECT (SELECT max(k) + min(id) + b.k FROM a) FROM b
SELECT n, n * 1, -n, n / 7 / 3, n * n * 1.5, (n / 7)::float8 FROM unnest('{0,0.00,-0.001,18446744073709551615,-18446744073709551616,-0.18446744073709551615,99999999999999999999999999999999999999,-9999999999999999999.99999999999999999}'::numeric[]) n
SELECT n % -1, n / 1, n - 0 FROM unnest('{-9223372036854775808,7}'::int8[]) n
SELECT n / -1 FROM unnest('{-2147483648}'::int4[]) n
SELECT n + n FROM unnest('{16384}'::int2[]) n
SELECT id, ARRAY[t, 'a b', 'null', ''] || ARRAY[t], ARRAY[k] && ARRAY[k], id * interval '1 day' + interval '1 day' FROM a

## subqueries that wait for the limit
CREATE TABLE a (id int PRIMARY KEY, k int, n numeric, t text, "s1" char(3))
CREATE TABLE b (k int, n numeric, t text)
INSERT INTO a VALUES (1, 1, 1.0, '1', '1'), (2, 1, 3, 'x', 'x'), (3, NULL, NULL, NULL, NULL), (4, 4, 4.50, 's1."k"', '7'), (5, 7, 5, '7', '2')
INSERT INTO b VALUES (1, 1.00, '1'), (1, 3, '2'), (NULL, 5.0, 'x'), (7, 4.5, '7'), (4, 0, 's1."k"')
SELECT (SELECT count(*) FROM b WHERE b.n = a.n OR b.t = 's1."k"'), id, 'x', 7 FROM a ORDER BY 2 DESC LIMIT 3
SELECT t, coalesce((SELECT sum(b.n + a.n) FROM b WHERE b.k = a.k), n), (SELECT min(t) FROM b WHERE t = s1) FROM a ORDER BY n, id LIMIT 3 OFFSET 1
SELECT id, (SELECT max(n) FROM b WHERE b.k = a.k) AS most, EXISTS (SELECT FROM b WHERE b.t = a.t), n IN (SELECT n FROM b) FROM a ORDER BY most, id LIMIT 4
SELECT k, sum(n), (SELECT count(*) FROM b WHERE b.k = a.k), sum(n) + (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY k ORDER BY 2, 1 LIMIT 3
SELECT (SELECT count(*) FROM b) FROM a ORDER BY count(*) LIMIT 3
SELECT rank() OVER (ORDER BY k), (SELECT count(*) FROM b WHERE b.k = a.k) FROM a ORDER BY id DESC LIMIT 2
SELECT DISTINCT k, (SELECT count(*) FROM b WHERE b.k = a.id) FROM a ORDER BY k DESC LIMIT 3
SELECT id, (SELECT count(*) FROM b WHERE b.n < x.m) FROM a, LATERAL (SELECT max(n) m FROM b WHERE b.k = a.k) x ORDER BY id LIMIT 4
WITH g AS (SELECT k, sum(n) s FROM b GROUP BY k) SELECT id, (SELECT count(*) FROM g h WHERE h.s < g.s) FROM a LEFT JOIN g USING (k) ORDER BY id LIMIT 5
SELECT (SELECT count(*) FROM b WHERE b.n < g.s) FROM (SELECT k, sum(n) s FROM a GROUP BY k) g ORDER BY k LIMIT 3
SELECT (SELECT to_jsonb(a) || jsonb_build_object('b', array_agg(b.n ORDER BY b.n)) FROM b WHERE b.k = a.k) FROM a ORDER BY id LIMIT 2
SELECT generate_series(1, 2), (SELECT count(*) FROM b WHERE b.k = a.k) FROM a ORDER BY id, 1 LIMIT 3

## A literal beside grouping sets gets its type from the query's reader
CREATE TABLE sales (shop int, cents int); CREATE TABLE report (day date, shop int, cents int); INSERT INTO sales VALUES (1, 1)
INSERT INTO report SELECT '2027-01-31', shop, sum(cents) FROM sales GROUP BY ROLLUP (shop) ORDER BY 2 RETURNING *
SELECT NULL, sum(cents) FROM sales GROUP BY ROLLUP (shop) UNION ALL SELECT shop, cents FROM sales
SELECT 'a', NULL, 'b' AS b, count(*) FROM sales GROUP BY ROLLUP (shop) ORDER BY 1, 3
SELECT * FROM (SELECT 'a', count(*) FROM sales GROUP BY CUBE (shop)) s
