## rows of no named type
CREATE TABLE t (id int PRIMARY KEY, name text, cost numeric, at timestamptz)
INSERT INTO t VALUES (1, 'a "b"', 1.0, '2027-01-31 12:00+00'), (2, NULL, 1.00, NULL), (3, '', 10, NULL)
SET TimeZone = 'Asia/Tokyo'
SELECT ROW(1, 'a', NULL, true), (id, name, at), ROW(ROW(name, 1), ARRAY[name]), ROW(id) FROM t
SELECT (id, name, cost, ARRAY[id]) FROM t WHERE id < $1 \bind 3
SELECT array_agg((id, name) ORDER BY (cost, id) DESC), ARRAY[(1, 2), (3, 4)] FROM t
SELECT array_to_json(array_agg(r)), to_jsonb(array_agg(r)) FROM (SELECT id, at FROM t ORDER BY id) r
SELECT r, (r).id, (r).*, row_to_json(r), r IS NULL, r IS NOT NULL, r::text FROM (SELECT s AS r FROM (SELECT id, name FROM t) s) q ORDER BY r
SELECT json_agg(r), json_build_object('a', (1, (2, 3))) FROM (SELECT (id, name) AS r FROM t) q
SELECT count(*) FROM (SELECT DISTINCT ROW(cost) FROM t) d
SELECT a = b, a < b, a IS DISTINCT FROM b, a = (1, NULL::int) FROM (SELECT (1, NULL::int) a, (1, NULL::int) b) q
SELECT a = b FROM (SELECT (1, 2) a, (1, 'x'::text) b) q
SELECT a = b FROM (SELECT (1, 2) a, (1, 2, 3) b) q
SELECT (ROW(1, 'x'::text)).f2, (ROW(id, name)).* FROM t
SELECT (SELECT (id, name) FROM t WHERE id = 1), coalesce(NULL, (1, 2)), CASE WHEN false THEN (1, 2) END
CREATE TABLE kept AS SELECT (1, 2) AS r
CREATE VIEW shown AS SELECT ARRAY[(1, 2)] AS r
? CREATE INDEX ON t ((ROW(id, name)))
SELECT (id).* FROM t

## composite values and arrays of them
CREATE TYPE state AS ENUM ('open', 'paid')
CREATE TYPE price AS (amount numeric, currency text)
CREATE TYPE job AS (name text, payload jsonb, run_at timestamptz, every interval, fee price)
CREATE TABLE t (id int PRIMARY KEY, p price, js job[])
INSERT INTO t VALUES (1, (10, 'EUR'), ARRAY[ROW('a b', '{"k": 1}', '2027-01-31 12:00+00', '1 day', (1, 'x'))::job, NULL]), (2, (9.0, 'EUR'), '{}'), (3, (9, 'EUR'), NULL)
SET TimeZone = 'Asia/Tokyo'
INSERT INTO t VALUES (4, NULL, ARRAY[('c', NULL, '2027-02-01', NULL, NULL)]::job[])
INSERT INTO t VALUES (5, NULL, $1) \bind {"(d,,2027-03-01T00:00:00Z,,)"}
SELECT *, js::text, js[1], js[1].run_at, (js[1]).fee.amount, cardinality(js), to_jsonb(js), to_json(p), (p).* FROM t ORDER BY p, id
SELECT p FROM t WHERE id = $1 \bind 1
SELECT id, j.* FROM t, unnest(js) j
SELECT * FROM unnest(ARRAY[(1, 'a'), (2, 'b')]::price[]) WITH ORDINALITY
SELECT (unnest(js)).name FROM t
SELECT a.id, b.id FROM t a JOIN t b ON a.p = b.p OR a.p > b.p
SELECT id FROM t WHERE p = ROW(9, 'EUR')::price OR p IN (SELECT p FROM t WHERE id = 1)
SELECT count(*), count(DISTINCT p) FROM t GROUP BY p
SELECT array_agg(p ORDER BY p, id) || ROW(1, 'x')::price, 'is ' || (array_agg(p ORDER BY id))[1] FROM t
UPDATE t SET js = js || js[1] WHERE id = 1 RETURNING js
CREATE FUNCTION names(jobs job[]) RETURNS text LANGUAGE sql AS $$SELECT string_agg(j.name, ',') FROM unnest(jobs) j$$
SELECT names(js) FROM t
CREATE FUNCTION amount_of(p price) RETURNS numeric LANGUAGE sql AS 'SELECT p.amount'
SELECT amount_of(ROW(1, 'x'))
SELECT '{"(1)"}'::price[]
? SELECT DISTINCT p FROM t WHERE id < 3
? SELECT r FROM (SELECT ROW(s) r FROM unnest('{paid,open}'::state[]) s) q ORDER BY r

## a table's rows have a type (connected to it)
CREATE TABLE t (id int PRIMARY KEY, gone int, name text); ALTER TABLE t DROP gone
INSERT INTO t VALUES (1, 'a'), (2, NULL)
SELECT t, (t).name, (t).*, pg_typeof(t)::text FROM t ORDER BY t DESC
SELECT (array_agg(t ORDER BY id DESC))[1].*, array_agg(t ORDER BY id) FROM t
SELECT * FROM unnest((SELECT array_agg(t) FROM t))
SELECT ROW(3, 'c')::t, '(4,d)'::t, (NULL::t).*, '{"(5,e)"}'::t[]
SELECT (SELECT b FROM t b WHERE b.id = a.id + 1), b FROM t a LEFT JOIN t b ON b.id = a.id + 1
SELECT a.id, b.id FROM t a, t b WHERE a IS DISTINCT FROM b
INSERT INTO t VALUES (1, 'a'), (2, 'b') ON CONFLICT (id) DO UPDATE SET name = excluded.name WHERE t IS DISTINCT FROM excluded RETURNING t
? CREATE TABLE history (old t)
? CREATE VIEW spread AS SELECT (t).* FROM t
? CREATE VIEW whole AS SELECT t FROM t
? SELECT ROW((t).*) FROM t
SELECT s, to_json(ARRAY[s]) FROM (SELECT name, id FROM t) s

## rows in stored code
CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'a'), (2, NULL)
CREATE FUNCTION label(r t) RETURNS text LANGUAGE sql AS 'SELECT r.id || r.name'
CREATE FUNCTION total(rs t[]) RETURNS int LANGUAGE plpgsql AS $$DECLARE r t; n int := 0; BEGIN FOREACH r IN ARRAY rs LOOP n := n + r.id; END LOOP; RETURN n; END$$
CREATE FUNCTION every_row() RETURNS text LANGUAGE plpgsql AS $$DECLARE r t; rs t[]; BEGIN FOR r IN SELECT * FROM t ORDER BY id LOOP rs := rs || r; END LOOP; RETURN rs::text || label(rs[1]); END$$
CREATE FUNCTION loose() RETURNS text LANGUAGE plpgsql AS $$DECLARE a record; b record; BEGIN SELECT 1 AS x, 'y' AS y INTO a; b := coalesce(a, a); RETURN format('%s %s %s', a = b, b.y, ARRAY[a]); END$$
SELECT label(t) FROM t
SELECT total(array_agg(t)) FROM t
SELECT every_row()
SELECT loose()
CREATE FUNCTION all_rows() RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT t FROM t'
SELECT * FROM all_rows(); DROP FUNCTION all_rows
SELECT pg_get_function_arguments('total'::regproc), pg_get_function_arguments('label'::regproc)
SELECT format_type(refobjid, NULL) FROM pg_depend WHERE objid IN ('label'::regproc, 'total'::regproc) AND refclassid = 'pg_type'::regclass
DROP TABLE t
DROP TABLE t CASCADE
SELECT label(NULL)
