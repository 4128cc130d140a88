## both legs of a payment get one id
CREATE SEQUENCE ids; CREATE TABLE orders (id int PRIMARY KEY, amount int); CREATE TABLE legs (tx bigint, ref uuid, side text, amount int)
INSERT INTO orders SELECT n, n FROM generate_series(1, 1000) n
INSERT INTO legs SELECT tx, ref, side, sign * amount FROM (SELECT nextval('ids') tx, gen_random_uuid() ref, amount FROM orders) t
  CROSS JOIN (VALUES ('debit', 1), ('credit', -1)) v (side, sign)
SELECT count(*), count(DISTINCT tx), count(DISTINCT ref), max(tx) FROM legs
SELECT tx FROM legs GROUP BY tx HAVING sum(amount) <> 0
UPDATE orders SET amount = b.n FROM (SELECT nextval('ids') n) b WHERE id < 4 RETURNING id, amount, b.n
INSERT INTO orders VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET amount = (SELECT nextval('ids')) RETURNING *, (SELECT nextval('ids'))
-- Nothing is kept from one statement to the next.
BEGIN; DELETE FROM orders WHERE id < 3 RETURNING (SELECT nextval('ids')); DELETE FROM orders WHERE id < 5 RETURNING (SELECT nextval('ids')); COMMIT
SELECT nextval('ids')

## volatile calls in their order, and in corners
CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, a bigint, b bigint); INSERT INTO t VALUES (1, 0, 0), (2, 1, 1), (3, 2, 2)
UPDATE t SET b = nextval('s'), a = nextval('s') WHERE id = 3 RETURNING *
SELECT setval('s', 1, false); SELECT id FROM t WHERE id = nextval('s')
SELECT id, (WITH own AS (SELECT t.id) SELECT (SELECT id * 100 + nextval('s') * 0 FROM own)) FROM t
SELECT id, (SELECT nextval('s')) + id FROM t ORDER BY a DESC
SELECT n, id FROM t, generate_series(1, nextval('s') * 0 + 2) n; SELECT nextval('s')
SELECT id, nextval('s') FROM t, LATERAL (SELECT id + 1) l LIMIT 1
SELECT * FROM (SELECT id, nextval('s') FROM t) r LIMIT 1; SELECT nextval('s')
SELECT sum(6 / a) FILTER (WHERE a <> 0) OVER (ORDER BY id), string_agg('x', ',') FILTER (WHERE a > 0) OVER () FROM t
SELECT sum(nextval('s')) FILTER (WHERE id > 1) OVER () FROM t; SELECT nextval('s')
SELECT count(*) FROM (SELECT DISTINCT random() < 0.5 FROM generate_series(1, 200) ORDER BY 1) r
? SELECT sum(nextval('s')), sum(nextval('s')) FROM t
? SELECT rank() OVER (PARTITION BY nextval('s') % 2 ORDER BY id) FROM t
? SELECT sum(nextval('s')) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t

## volatile calls in WITH, in definitions, and under correlation
CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, a bigint); INSERT INTO t VALUES (1, 0), (2, 1), (3, 2)
WITH RECURSIVE r (n, x) AS (SELECT 1, nextval('s') UNION ALL SELECT n + 1, nextval('s') FROM r WHERE n < 3) SELECT * FROM r, t
WITH RECURSIVE r (n, x) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, (SELECT nextval('s')) FROM r WHERE n < 4) SELECT * FROM r
SELECT id, (WITH one AS (SELECT nextval('s') n) SELECT n + id FROM one) FROM t
SELECT id, (SELECT (SELECT nextval('s')) + id) FROM t
SELECT id, (SELECT sum(n) FROM (SELECT id + nextval('s') * 0 n) one, t other) FROM t
WITH one AS (SELECT nextval('s') n) UPDATE t SET a = (SELECT n FROM one) RETURNING a, (SELECT n + id FROM one)
UPDATE t SET a = 0 RETURNING (SELECT (SELECT nextval('s')) + id)
SELECT id FROM t WHERE id = (SELECT nextval('s') * 0 + 1) OR a = (SELECT nextval('s'))
SELECT id FROM t WHERE (id, a) IN (SELECT id, nextval('s') * 0 FROM t)
SELECT id, a FROM t ORDER BY id LIMIT nextval('s') * 0 + 2
ALTER TABLE t ADD b bigint DEFAULT nextval('s'), ADD u uuid DEFAULT gen_random_uuid(); SELECT count(DISTINCT b), count(DISTINCT u) FROM t
CREATE VIEW v AS SELECT id, gen_random_uuid() u, (SELECT random()) r FROM t; SELECT count(DISTINCT x.u), count(DISTINCT x.r), bool_or(x.r = y.r) FROM v x, v y
SELECT nextval('s')
? UPDATE t SET a = 0 RETURNING (WITH one AS (SELECT nextval('s') n) SELECT n + id FROM one)
? INSERT INTO t (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET a = (SELECT n + t.id FROM unnest(ARRAY[nextval('s')]) n) RETURNING a

## a recursive term does not give every round the same value
CREATE SEQUENCE s
WITH RECURSIVE r (id, x) AS (SELECT 1, 0::bigint UNION ALL SELECT id + 1, nextval('s') FROM r WHERE id < 4) SELECT count(DISTINCT x) FROM r
? WITH RECURSIVE r (id, x) AS (SELECT 1, 0::bigint UNION ALL SELECT id + 1, n FROM r, (SELECT nextval('s') n) q WHERE id < 4) SELECT count(DISTINCT x) FROM r

## grouping sets share a subquery's one value
CREATE SEQUENCE s
? WITH r AS (SELECT count(*) FROM generate_series(1, 9) g WHERE g <= (SELECT nextval('s')) GROUP BY ROLLUP (g * 0)) SELECT * FROM r

## conditions that are taken apart to place volatile calls
CREATE TABLE t (k int, a int, b int); CREATE UNIQUE INDEX ON t (k) WHERE a > 0 AND (b > 0 AND b < 9)
SELECT k FROM t WHERE a = 1 AND (false AND 1 / 0 = 1)
SELECT k FROM t WHERE a = 1 AND (b = 1 AND k = 1 / 0)
INSERT INTO t VALUES (1, 1, 1), (1, 2, 2) ON CONFLICT (k) WHERE a > 0 AND (b > 0 AND b < 9) DO NOTHING

## a column of USING is grouped if the column that it is cast from is
CREATE TABLE a (id int PRIMARY KEY, f int, g varchar(5), h numeric(5,2)); CREATE TABLE b (f bigint, g varchar(9), h int); CREATE TABLE c (g text, f numeric)
INSERT INTO a VALUES (1, 1, 'x', 1), (2, 1, 'x', 2), (3, 2, 'y', 2); INSERT INTO b VALUES (1, 'x', 1), (3, 'z', 2); INSERT INTO c VALUES ('x', 1)
SELECT f, count(*) FROM a LEFT JOIN b USING (f) GROUP BY a.f
SELECT f, count(*) FROM b RIGHT JOIN a USING (f) GROUP BY a.f HAVING f > 0 ORDER BY f
SELECT f, count(*) FROM a JOIN b USING (f) GROUP BY b.f
SELECT f, count(*) FROM a JOIN b USING (f) GROUP BY a.f
SELECT a.f, count(*) FROM a LEFT JOIN b USING (f) GROUP BY f
SELECT f + 1, count(*) FROM a LEFT JOIN b USING (f) GROUP BY f
SELECT f, g FROM a LEFT JOIN b USING (f, g) GROUP BY id
SELECT g, count(*) FROM a JOIN b USING (g) GROUP BY a.g
SELECT g, count(*) FROM a LEFT JOIN c USING (g) GROUP BY a.g
SELECT h, count(*) FROM b LEFT JOIN a USING (h) GROUP BY b.h
SELECT f, count(*) FROM a LEFT JOIN b USING (f) LEFT JOIN c USING (f) GROUP BY a.f
SELECT f, count(*) FROM a FULL JOIN b USING (f) GROUP BY id, b.f
SELECT f, count(*) FROM a FULL JOIN b USING (f) FULL JOIN c USING (f) GROUP BY a.f, b.f, c.f
SELECT f, count(*) FROM a FULL JOIN b USING (f) GROUP BY a.f
CREATE VIEW v AS SELECT f FROM a LEFT JOIN b USING (f) GROUP BY id
ALTER TABLE a DROP CONSTRAINT a_pkey
