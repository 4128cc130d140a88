## names and mistakes
CREATE TABLE a (id int PRIMARY KEY, x int, t text)
CREATE TABLE b (id bigint PRIMARY KEY, y numeric, t varchar(5), doc json)
INSERT INTO a VALUES (1, 10, 'p'), (2, 10, 'q'), (3, NULL, NULL)
INSERT INTO b VALUES (2, 1.5, 'q', '{}'), (4, 2, 'r', '1')
SELECT id FROM a, b
SELECT a.id FROM a z
SELECT * FROM a, a
SELECT * FROM (SELECT 1)
SELECT * FROM a JOIN b USING (id)
SELECT * FROM a FULL JOIN b USING (id, t)
SELECT * FROM a NATURAL LEFT JOIN b
SELECT * FROM a JOIN b USING (x)
SELECT b.*, a.* FROM a, b WHERE a.t = b.t
SELECT * FROM a LEFT JOIN (b JOIN a z ON z.id = b.id) ON a.id = b.id
SELECT * FROM a, b JOIN a z ON a.id = z.id
SELECT * FROM a, b RIGHT JOIN a z ON b.id = z.id
SELECT * FROM a WHERE x
SELECT * FROM a WHERE t = 1
SELECT * FROM a WHERE count(*) > 1
SELECT sum(count(*)) FROM a
SELECT sum(t) FROM a
SELECT nothing(1)
SELECT rank() FROM a
SELECT * FROM a WHERE rank() OVER () = 1
SELECT x AS z FROM a WHERE z = 1
SELECT -id AS x FROM a ORDER BY x
SELECT -id AS x FROM a ORDER BY x + 0, 1
SELECT id::bigint, t::varchar FROM a ORDER BY id + 0, a.id, a.t
SELECT id FROM a ORDER BY 2
SELECT id, x AS id FROM a ORDER BY id
SELECT DISTINCT x FROM a ORDER BY id
SELECT DISTINCT doc FROM b
SELECT * FROM b ORDER BY doc
SELECT * FROM a GROUP BY id
SELECT t FROM a GROUP BY x
SELECT x + 1 AS z, count(*) FROM a GROUP BY z
SELECT x + 1, count(*) FROM a GROUP BY 1 HAVING count(*) > 1
SELECT (x + 1) * 2 FROM a GROUP BY x + 1
SELECT x + 2 FROM a GROUP BY x + 1
SELECT 1 FROM a HAVING true
SELECT count(*), sum(x), max(t), array_agg(x) FROM a WHERE false
? SELECT (SELECT max(a.x)) FROM a WHERE id = 1 GROUP BY id
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT 'a'::text
SELECT 1 UNION SELECT '2' UNION ALL SELECT 2.5 ORDER BY 1 DESC
SELECT 1 UNION SELECT 2 INTERSECT SELECT 2
(SELECT id FROM a ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM b ORDER BY id DESC LIMIT 1)
SELECT id FROM a LIMIT -1
SELECT id FROM a OFFSET -1
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM a ORDER BY id OFFSET 1 ROWS FETCH FIRST 1 ROW ONLY
SELECT id FROM a ORDER BY id LIMIT $1 OFFSET $2 \bind 1|1
SELECT (SELECT 1, 2)
SELECT 1 IN (SELECT 1, 2)
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT CASE WHEN x IS NULL THEN 0 ELSE 100 / (x - 10) END FROM a WHERE id = 3
SELECT coalesce(id, 1 / (id - id)) FROM a
SELECT NULL, 'a', 1, true, NULL::int, ARRAY[1], (SELECT id FROM a WHERE false), EXISTS (SELECT), CASE WHEN true THEN 1 END
SELECT FROM a
SELECT *
VALUES (1, 'a'), (2.5, NULL)
VALUES (1), (1, 2)
TABLE a
INSERT INTO a VALUES (9, 1, 'a', 1)
INSERT INTO a (id, x) VALUES (9)
INSERT INTO a (id, id) VALUES (9, 9)
INSERT INTO a (nothing) VALUES (9)
INSERT INTO a SELECT id + 10, '5', 7 FROM a RETURNING *
UPDATE a SET nothing = 1
UPDATE a SET x = sum(x)
UPDATE a SET x = (SELECT sum(x) FROM a z WHERE z.id <= a.id) RETURNING *
DELETE FROM a WHERE x > (SELECT avg(x) FROM a) RETURNING id
SELECT $1 \bind a
SELECT $1 IS NULL \bind a
SELECT $1 + 1, $2 || 'a', $3 = id, coalesce($4, y) FROM b \bind 1|b|2|NULL
SELECT $2::int \bind 1|2
SELECT $1::bigint FROM a WHERE id = $1 \bind 1
SELECT 1 < 2 = true
? SELECT 3 BETWEEN SYMMETRIC 5 AND 1
? SELECT 0 BETWEEN SYMMETRIC -1 AND 1
SELECT NOT 1 = 2, 1 IS NULL IS NULL, 2 BETWEEN 1 AND 3 AND false, NULL = 1 IS NULL
SELECT 'a' || 'b' = 'ab', 'a' || 'b' LIKE 'a%', 1 + 1 IN (2), '{"a":1}'::jsonb ->> 'a' = '1', '{"a":"b"}'::jsonb ->> 'a' || 'c', 1 IS DISTINCT FROM 2 AND false

## common tables, windows and sets
CREATE TABLE inv (id int PRIMARY KEY, customer int, cents numeric(8,2), due date, tags text[], doc jsonb)
INSERT INTO inv VALUES (1, 1, 10, '2026-01-31', '{a,b}', '{"items": [1, 2]}'), (2, 1, 9.5, '2026-02-28', '{}', '{"items": []}'),
  (3, 2, 100, '2026-02-01', NULL, NULL), (4, 1, 10, NULL, '{b}', '{"items": [3]}')
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT sum(i), array_agg(i) FROM n
WITH RECURSIVE n(i) AS (SELECT 1.0 UNION SELECT (i + 1.00) % 3 FROM n) SELECT count(*) FROM n
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1.5 FROM n WHERE i < 5) SELECT * FROM n
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 3
WITH inv AS (SELECT id FROM inv WHERE id > 2), two AS (SELECT * FROM inv) SELECT * FROM two, inv
WITH once AS (SELECT random() AS r) SELECT x.r = y.r FROM once x, once y
SELECT r = r FROM (SELECT random() AS r FROM inv) x
? WITH gone AS (DELETE FROM inv WHERE id = 99 RETURNING *) SELECT count(*) FROM gone
WITH big AS (SELECT id FROM inv WHERE cents > 50) UPDATE inv SET cents = cents + 1 WHERE id IN (SELECT id FROM big)
SELECT id, sum(cents) OVER w, rank() OVER w, avg(cents) OVER (PARTITION BY customer) FROM inv WINDOW w AS (ORDER BY cents)
SELECT customer, sum(sum(cents)) OVER (ORDER BY customer), percent_rank() OVER (ORDER BY count(*)) FROM inv GROUP BY customer
SELECT id, count(*) OVER (ORDER BY id RANGE 1 PRECEDING) FROM inv
? SELECT id, count(*) OVER (ORDER BY cents RANGE 1 PRECEDING) FROM inv
? SELECT id, count(*) OVER (ORDER BY due RANGE '2 days' PRECEDING) FROM inv
SELECT DISTINCT ON (customer) customer, id FROM inv ORDER BY customer, due DESC
SELECT DISTINCT ON (customer) customer, id FROM inv ORDER BY due
SELECT string_agg(DISTINCT customer::text, ','), array_agg(DISTINCT cents), array_agg(id ORDER BY due DESC, id) FROM inv
? SELECT customer, sum(cents) FROM inv GROUP BY ROLLUP (customer)
? SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cents) FROM inv
SELECT id, unnest(tags) FROM inv
SELECT id, tag FROM inv, unnest(tags) tag
SELECT * FROM unnest(ARRAY['x', 'y']) WITH ORDINALITY
SELECT * FROM unnest($1::int[], $2::text[]) AS u(i, t) \bind {1,2}|{a}
SELECT id, item FROM inv LEFT JOIN jsonb_array_elements(doc -> 'items') item ON true
? SELECT i.id, latest.id FROM inv i, LATERAL (SELECT id FROM inv WHERE customer = i.customer ORDER BY id DESC LIMIT 1) latest
SELECT ARRAY(SELECT id FROM inv ORDER BY id DESC), ARRAY[]::int[], tags[1], 'b' = ANY (tags) FROM inv
SELECT jsonb_set(doc, '{paid}', 'true'), doc #>> '{items,0}', json_build_object('id', id, 'due', due) FROM inv
? SELECT row_to_json(inv) FROM inv
SELECT day::date, count(id) FROM generate_series('2026-01-31'::date, '2026-02-02', '1 day') day LEFT JOIN inv ON due = day GROUP BY 1 ORDER BY 1
SELECT to_char(cents, 'FM999,990.00'), to_char(due, 'Mon DD, YYYY'), pg_typeof(cents * 2)::text FROM inv

## a column's schema never leads to an alias (connected to it)
CREATE TABLE orders (id int PRIMARY KEY, cents int); INSERT INTO orders VALUES (1, 100), (2, 200)
CREATE SCHEMA archive; CREATE TABLE archive.orders AS SELECT 1 AS id, 7 AS cents
SELECT id FROM public.orders WHERE EXISTS (SELECT 1 FROM archive.orders orders WHERE orders.id = public.orders.id)
WITH orders AS (SELECT 1 AS id) SELECT id FROM public.orders WHERE EXISTS (SELECT 1 FROM orders WHERE orders.id = public.orders.id)
SELECT public.o.id FROM orders o
INSERT INTO orders SELECT * FROM archive.orders ON CONFLICT (id) DO UPDATE SET cents = archive.orders.cents
INSERT INTO orders VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET cents = public.orders.cents + 1 RETURNING public.orders.*
SELECT pg_catalog.pg_class.relname FROM pg_class WHERE relname = 'orders'
CREATE VIEW totals AS SELECT public.orders.cents FROM orders WHERE public.orders.id = 1
CREATE SCHEMA moved; ALTER TABLE orders SET SCHEMA moved
UPDATE totals SET cents = public.totals.cents + 1 RETURNING public.totals.cents
SELECT * FROM totals

## a name in a value is not read as SQL (connected to it)
CREATE SEQUENCE numbers; CREATE SEQUENCE "numbers--eu" START 500; CREATE SCHEMA local; CREATE SCHEMA "a;b"
SELECT nextval('numbers--eu'), nextval(' PUBLIC . "numbers" ')
SELECT nextval('numbers x')
SET search_path = local; SELECT current_schema()
