## writing through views
CREATE TABLE t (id serial PRIMARY KEY, gone int, cents int DEFAULT 5 CHECK (cents < 1000), note varchar(9), twice int GENERATED ALWAYS AS (cents * 2) STORED)
ALTER TABLE t DROP gone
CREATE VIEW v AS SELECT id AS n, cents, cents + 1 AS more, note, note::text AS cast_note, cents AS again, twice, (SELECT count(*) FROM t) AS total FROM t x WHERE cents > 0
CREATE VIEW w (a, b, c) AS SELECT v.n, cents, more * 2 FROM v WHERE n < 100 ORDER BY 2
ALTER TABLE t ADD later int DEFAULT 9
INSERT INTO v (cents, note) VALUES (1, 'a'), (-1, 'b'), (DEFAULT, 'c') RETURNING *
INSERT INTO w VALUES (200, 7) RETURNING *
INSERT INTO w SELECT 50
? INSERT INTO w VALUES (201, 7, 1)
? UPDATE v SET cast_note = 'x'
INSERT INTO v (cents, again) VALUES (1, 2)
INSERT INTO v (later) VALUES (1)
UPDATE v SET twice = 1
UPDATE w SET b = c + $1 RETURNING *, w.a \bind 3
UPDATE v AS z SET again = o.k FROM (VALUES (1, 40), (2, 50)) o (id, k) WHERE o.id = z.n RETURNING *
INSERT INTO w AS z VALUES (1, 3) ON CONFLICT (a) DO UPDATE SET b = excluded.c + z.c RETURNING *
WITH gone AS (DELETE FROM w WHERE c > 60 OR a = 2 RETURNING c) SELECT * FROM gone
DELETE FROM v WHERE n > 100
SELECT * FROM t ORDER BY id
DELETE FROM w
SELECT * FROM t ORDER BY id
CREATE VIEW sums AS SELECT sum(cents) FROM t
CREATE VIEW ones AS SELECT 1 AS one FROM t
UPDATE sums SET sum = 1
CREATE VIEW medians AS SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cents) FROM t
DELETE FROM medians
INSERT INTO ones VALUES (1)
COPY v FROM STDIN \data 1
DELETE FROM ones

## a view's CHECK OPTION
CREATE TABLE t (a int PRIMARY KEY, b int)
CREATE VIEW inner_view AS SELECT * FROM t WHERE a > 0
CREATE VIEW near AS SELECT * FROM inner_view WHERE b < 10 WITH LOCAL CHECK OPTION
CREATE VIEW far AS SELECT * FROM inner_view WHERE b < 10 WITH CHECK OPTION
INSERT INTO near VALUES (-1, 1), (1, 1)
INSERT INTO near VALUES (2, NULL)
INSERT INTO near VALUES (1, 10)
INSERT INTO far VALUES (-2, 1)
UPDATE far SET b = 10
INSERT INTO far VALUES (1, 1) ON CONFLICT (a) DO UPDATE SET b = 11
WITH x AS (INSERT INTO far VALUES (-3, 1) RETURNING *) SELECT * FROM x
ALTER VIEW inner_view SET (check_option = local)
INSERT INTO near VALUES (-4, 1)
ALTER VIEW far RESET (check_option)
UPDATE far SET b = 10
? CREATE VIEW bad AS SELECT DISTINCT a FROM t WITH CHECK OPTION
SELECT table_name, check_option FROM information_schema.views WHERE table_schema = current_schema ORDER BY 1
SELECT * FROM t ORDER BY a

## MERGE
CREATE TABLE accounts (id int PRIMARY KEY, cents bigint NOT NULL DEFAULT 0, n serial)
CREATE TABLE moves (id int, cents int)
INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30)
INSERT INTO moves VALUES (1, 5), (2, -20), (3, NULL), (4, 40), (5, 0)
MERGE INTO accounts a USING moves m ON a.id = m.id
  WHEN MATCHED AND m.cents IS NULL THEN DO NOTHING WHEN MATCHED AND a.cents + m.cents = 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET cents = a.cents + m.cents + (SELECT count(*) FROM accounts)
  WHEN NOT MATCHED AND cents > 0 THEN INSERT VALUES (id, cents)
SELECT * FROM accounts ORDER BY id
MERGE INTO accounts USING (SELECT $1::int AS k) s ON id = k WHEN NOT MATCHED THEN INSERT (id, cents) VALUES (k, DEFAULT) \bind 9
WITH s AS (SELECT 1 AS k UNION ALL SELECT 1) MERGE INTO accounts USING s ON id = k WHEN MATCHED THEN DELETE
MERGE INTO accounts USING (VALUES (7), (7)) s (k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)
MERGE INTO accounts a USING moves ON true WHEN NOT MATCHED THEN INSERT VALUES (a.id)
MERGE INTO accounts USING moves ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DELETE
MERGE INTO moves m USING (accounts a JOIN accounts b ON a.id = b.id) ON m.id = a.id
  WHEN MATCHED THEN UPDATE SET cents = b.cents WHEN NOT MATCHED THEN INSERT VALUES (a.id, 1 / a.id)
SELECT * FROM moves ORDER BY id
SELECT * FROM accounts ORDER BY id

## several columns from one subquery, and upserts on expressions
CREATE TABLE t (id int PRIMARY KEY, email text, a int, b numeric(5, 1))
CREATE UNIQUE INDEX ON t (lower(email), coalesce(a, 0))
INSERT INTO t VALUES (1, 'A'), (2, 'B')
UPDATE t SET (a, b) = (SELECT x * 2, x / 3.0 FROM generate_series(1, 1) x WHERE x = id) RETURNING *
UPDATE t SET (a, b) = (SELECT x, x FROM generate_series(1, 2) x)
UPDATE t SET (a, b) = (SELECT 1)
UPDATE t SET (b) = ROW(7), (a, email) = ROW(DEFAULT, email || '''') RETURNING *
INSERT INTO t VALUES (3, 'b''') ON CONFLICT (coalesce(a, 0), (lower(email))) DO UPDATE SET (id, b) = (SELECT excluded.id, 1) RETURNING *
INSERT INTO t VALUES (3, 'b') ON CONFLICT (coalesce(a, 1), lower(email)) DO NOTHING
INSERT INTO t VALUES (3, 'b') ON CONFLICT (lower(email)) DO NOTHING
INSERT INTO t VALUES (3, 'b') ON CONFLICT (lower(nothing)) DO NOTHING

## periods that must not overlap (connected to it)
CREATE EXTENSION btree_gist
CREATE TABLE prices (plan text, during daterange, live bool DEFAULT true, EXCLUDE USING gist (plan WITH =, during WITH &&) WHERE (live))
INSERT INTO prices VALUES ('a', '[2026-01-01,2026-02-01)'), ('a', '[2026-02-01,)'), ('b', '(,)'), (NULL, '(,)'), ('a', 'empty')
INSERT INTO prices VALUES ('a', daterange('2026-01-31', '2026-01-31', '[]'))
INSERT INTO prices VALUES ('c', '(,)'), ('c', '(,)')
INSERT INTO prices VALUES ('a', '(,)', false)
INSERT INTO prices VALUES ('a', '(,)'), ('d', '(,)') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO prices VALUES ('a', '(,)') ON CONFLICT ON CONSTRAINT prices_plan_during_excl DO UPDATE SET live = false
UPDATE prices SET live = true
UPDATE prices SET during = during * '[2026-01-05,2027-01-01)' WHERE plan = 'a'
SELECT *, lower(during), during @> date '2026-01-06' FROM prices ORDER BY during, plan
ALTER TABLE prices ADD EXCLUDE USING gist (during WITH &&)
ALTER TABLE prices ALTER plan TYPE varchar USING 'z'
CREATE TABLE stays (id int PRIMARY KEY, since timestamptz, until timestamptz, LIKE prices INCLUDING ALL)
ALTER TABLE stays ADD CONSTRAINT apart EXCLUDE USING gist (tstzrange(since, until) WITH &&)
INSERT INTO stays VALUES (1, '2026-01-01', '2026-01-02'), (2, '2026-01-02', NULL)
UPDATE stays SET until = until + '1 s'
SELECT conname, contype, conkey, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE contype = 'x' ORDER BY 1
ALTER TABLE stays DROP CONSTRAINT apart, DROP plan
SET TimeZone = 'Asia/Tokyo'
SELECT tstzrange(since, until), tstzrange(since, until) && '[2026-01-02 08:00,2026-01-02 08:30)' FROM stays ORDER BY 1
CREATE TABLE amounts (r numrange PRIMARY KEY DEFAULT '[1.0,2)', all_of int4range[])
INSERT INTO amounts VALUES ('[1,2.00)', ARRAY[int4range(1, 2, '[]'), 'empty']) RETURNING *
INSERT INTO amounts DEFAULT VALUES

## unique keys that count NULLs, or wait (connected to it)
CREATE TABLE t (a int, b numeric, UNIQUE NULLS NOT DISTINCT (a, b))
INSERT INTO t VALUES (1, NULL), (NULL, 1.0), (NULL, NULL)
INSERT INTO t VALUES (NULL, 1.00)
INSERT INTO t VALUES (1, NULL) ON CONFLICT (a, b) DO UPDATE SET a = 2 RETURNING *
UPDATE t SET b = b
CREATE UNIQUE INDEX ON t (a) NULLS NOT DISTINCT
CREATE TABLE lines (id int PRIMARY KEY, place int UNIQUE DEFERRABLE, rank int, CONSTRAINT late UNIQUE (rank) INITIALLY DEFERRED)
INSERT INTO lines VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)
UPDATE lines SET place = place + 1
UPDATE lines SET place = 1
UPDATE lines SET rank = 1
INSERT INTO lines VALUES (4, 2, 4) ON CONFLICT DO NOTHING
CREATE TABLE child (place int REFERENCES lines (place))
BEGIN
UPDATE lines SET rank = 2 WHERE id = 1
SELECT count(*) FROM lines WHERE rank = 2
SAVEPOINT s
ALTER TABLE lines DROP rank
ROLLBACK TO s
SET CONSTRAINTS late IMMEDIATE
ROLLBACK TO s
SET CONSTRAINTS lines_place_key DEFERRED
INSERT INTO lines VALUES (4, 2, 4)
UPDATE lines SET rank = 1 WHERE id = 2
DELETE FROM lines WHERE id = 4
COMMIT
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO lines VALUES (4, 2, 4)
COMMIT
ALTER TABLE t ADD UNIQUE (a) DEFERRABLE
ALTER TABLE lines ALTER place TYPE bigint USING 1
SELECT * FROM lines ORDER BY id
SELECT conname, condeferrable, condeferred, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE contype = 'u' AND connamespace = 2200 ORDER BY 1
SELECT constraint_name, is_deferrable, nulls_distinct FROM information_schema.table_constraints WHERE constraint_type = 'UNIQUE' AND table_schema = 'public' ORDER BY 1

## fixtures are loaded with triggers disabled
CREATE TABLE parent (id int PRIMARY KEY)
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE)
ALTER TABLE child DISABLE TRIGGER ALL
INSERT INTO child VALUES (1), (2), (3)
INSERT INTO parent VALUES (1), (2)
DELETE FROM parent WHERE id = 1
ALTER TABLE parent DISABLE TRIGGER ALL
DELETE FROM parent
ALTER TABLE child ENABLE TRIGGER ALL
INSERT INTO child VALUES (4)
ALTER TABLE parent ENABLE TRIGGER ALL
INSERT INTO parent VALUES (3)
DELETE FROM parent
SELECT * FROM child ORDER BY 1

## what ALTER TABLE only records
CREATE TABLE t (id int PRIMARY KEY, note text, parent int CONSTRAINT up REFERENCES t)
COMMENT ON CONSTRAINT up ON t IS 'kept'
ALTER TABLE t ALTER note SET STORAGE external, ALTER id SET STATISTICS 500, REPLICA IDENTITY FULL, CLUSTER ON t_pkey, ALTER parent TYPE bigint
ALTER INDEX t_pkey SET (fillfactor = 50)
ALTER TABLE t ALTER id SET STATISTICS -2
SELECT attname, attstorage, attstattarget FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY 1
SELECT relname, relreplident, reloptions, indisclustered FROM pg_class, pg_index WHERE indrelid = 't'::regclass AND oid IN (indrelid, indexrelid) ORDER BY 1
SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'f'

## subscripts of jsonb
SELECT d['a'][1]['b'], d['a'][-1], d['a']['0'], d[NULL], d['x']['y'], s.d['1'], d[1] FROM (SELECT '{"a": [1, {"b": 2}], "1": 3}'::jsonb AS d) s
SELECT ('[1]'::jsonb)[1.5]

## JSON paths with named arguments
SELECT jsonb_path_query('[{"a": 1}, {"a": 5}, 2]', 'strict $[*].a ? (@ >= $min)', silent => true, vars => '{"min": 2}')
SELECT jsonb_set('{}', '{a}', '1', create_if_missing := false), '{"a": [1, 2]}'::jsonb @? '$.a[*] ? (@ > 1)', jsonb '{"a": 1}' @@ $1 \bind $.a == 1
SELECT jsonb_path_exists('1', silent => true)

## rights on columns
CREATE TABLE t (a int, b int)
ALTER TABLE t DROP b
SELECT has_column_privilege('t', 'a', 'select'), has_column_privilege('t', 2::int2, 'select'), has_column_privilege('t', NULL, 'select')
SELECT has_column_privilege('t', 'b', 'select')

## rows that are only counted, tested or written out
CREATE TABLE t (id int PRIMARY KEY, note text, paid bool, cents numeric(6, 2))
INSERT INTO t VALUES (1, 'a "b"', true, 1), (2, '', NULL, 1.0), (3, NULL, NULL, NULL)
SELECT t::text, (id, note)::varchar(5), ROW(paid, 'x', NULL, ARRAY[1, 2])::text, t IS NOT NULL, (note, paid) IS NULL, ROW(paid) IS NULL FROM t ORDER BY id
SELECT a.id, count(b.*), count(b), count((b.id, b.note)), min(b::text), bool_and(b IS NULL) FROM t a LEFT JOIN t b ON b.id > a.id GROUP BY 1 ORDER BY 1
SELECT count(DISTINCT (paid, cents)), count(DISTINCT t), md5(string_agg(t::text, '' ORDER BY id)) FROM t
SELECT t::text FROM t GROUP BY note

## rows from JSON
CREATE TYPE state AS ENUM ('open', 'paid')
CREATE TABLE t (id int, gone int, tags text[], state state, more jsonb, code char(3), due date[])
ALTER TABLE t DROP gone
INSERT INTO t SELECT * FROM json_populate_recordset(NULL::t, $1) RETURNING * \bind [{"id": "1", "tags": ["a b", null, 2], "state": "paid", "more": "x"}, {"code": "a", "due": "{2026-1-1}", "x": 1}]
SELECT * FROM jsonb_populate_record(NULL::t, '{"id": 2, "tags": []}') AS r (n)
SELECT * FROM jsonb_populate_record(NULL::t, NULL)
SELECT * FROM jsonb_populate_record(NULL::t, '{"tags": 1}')
SELECT * FROM jsonb_populate_record(NULL::t, '{"state": "lost"}')
SELECT * FROM jsonb_to_record('{"a": [1, 2], "b": "open"}') AS r (a int[], b state)

## a row filled from JSON
CREATE DOMAIN cents AS bigint NOT NULL CHECK (VALUE >= 0)
CREATE TABLE t (id int PRIMARY KEY, due cents, tags text[], more jsonb, code varchar(3), at timestamptz, rate numeric(4, 2))
INSERT INTO t VALUES (1, 5, '{a}', '{"b": 1}', 'x y', '2026-01-01 10:00+02', 1), (2, 6, NULL, NULL, '', NULL, NULL)
SELECT jsonb_populate_record(t, '{"due": "7", "code": null, "more": [1], "rate": 1.005, "other": 1}') FROM t ORDER BY id
SELECT (json_populate_record(t, '{"id": 3, "id": 4, "at": "2026-02-01T00:00:00Z", "tags": ["a,b", null]}')).* FROM t ORDER BY t.id
SELECT r.* FROM t, jsonb_populate_record(t, jsonb_build_object('due', id * 10)) r ORDER BY 1
SELECT jsonb_populate_record(t, NULL), jsonb_populate_record(t, '{}'), jsonb_populate_record(NULL::t, NULL) FROM t ORDER BY id
SELECT jsonb_populate_record(NULL::t, to_jsonb(t)) FROM t ORDER BY id
SELECT jsonb_populate_record(NULL::t, '{"id": 1}')
SELECT jsonb_populate_record(t, '{"due": -1}') FROM t
SELECT jsonb_populate_record(t, '{"code": "long"}') FROM t
SELECT jsonb_populate_record(t, '{"id": "x"}') FROM t WHERE id > 9
SELECT jsonb_populate_record(t, '[1]') FROM t
SELECT jsonb_populate_record(t, 'null') FROM t
SELECT jsonb_populate_record(t, '{}'::json) FROM t
SELECT jsonb_populate_record(1, '{}')
CREATE FUNCTION patch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW := jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[0], NEW.id)); RETURN NEW; END $$
CREATE TRIGGER patch BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION patch('code')
INSERT INTO t SELECT (jsonb_populate_record(NULL::t, to_jsonb(t) || jsonb_build_object('id', id + 10))).* FROM t WHERE id = 1 RETURNING *
CREATE OR REPLACE FUNCTION patch() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record := CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END; BEGIN RETURN r; END $$
INSERT INTO t (id, due, code, rate) VALUES (12, 1, 'a', 1.005) RETURNING *
CREATE TYPE bill AS (due cents, b int)
CREATE VIEW v AS SELECT id, jsonb_populate_record(NULL::bill, more || '{"due": 1}') AS bill FROM t
SELECT * FROM v ORDER BY id

## several percentiles at once
CREATE TABLE t (n int, s text)
SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY n) FROM t
INSERT INTO t VALUES (1, 'a'), (4, 'b'), (NULL, NULL), (9, 'c'), (10, 'd')
SELECT percentile_cont(ARRAY[0.9, NULL, 0, 0.5]) WITHIN GROUP (ORDER BY n DESC), percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY s) FROM t
SELECT percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY n), percentile_cont(NULL::float8[]) WITHIN GROUP (ORDER BY n) FROM t
SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY n) FROM t
SELECT percentile_cont('0.5') WITHIN GROUP (ORDER BY n) FROM t
SELECT percentile_cont($1) WITHIN GROUP (ORDER BY n) FROM t \bind 0.5

## periods, moving sums and money
CREATE TABLE t (day date, at timestamp, price money DEFAULT 1.005)
INSERT INTO t VALUES ('2026-01-01', '2026-01-01 10:00', '$1,000'), ('2026-01-07', '2026-01-02 11:00', 2), ('2026-01-09', 'infinity', DEFAULT), (NULL, NULL, -7), ('infinity', '-infinity', 5)
SELECT day, sum(price) OVER (ORDER BY day RANGE BETWEEN INTERVAL '7 days' PRECEDING AND CURRENT ROW), count(*) OVER (ORDER BY at DESC RANGE BETWEEN '25 h' PRECEDING AND '1 day' FOLLOWING) FROM t ORDER BY 1
SELECT day, sum(price) OVER (ORDER BY day DESC RANGE '2 days' PRECEDING), count(*) OVER (ORDER BY at RANGE '1 day 1 h' PRECEDING) FROM t ORDER BY 1
? SELECT day, count(*) OVER (ORDER BY day RANGE BETWEEN '2 days' PRECEDING AND '1 day' PRECEDING) FROM t ORDER BY 1
SELECT (day, INTERVAL '7 days') OVERLAPS (DATE '2026-01-08', DATE '2026-01-09'), price * 1.5, price::numeric, to_json(price) FROM t WHERE price > '0' ORDER BY price
CREATE VIEW v AS SELECT (day, day) OVERLAPS (at, at) AS hit FROM t
SELECT * FROM v ORDER BY 1

## a replica checks no foreign keys
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE)
SET session_replication_role = replica
INSERT INTO t VALUES (1, 9), (2, 1)
DELETE FROM t WHERE id = 1
RESET session_replication_role
INSERT INTO t VALUES (3, 9)
SELECT * FROM t
