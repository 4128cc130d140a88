## Joins of named databases (brought)
CREATE SCHEMA north; CREATE SCHEMA "South Side"; CREATE SCHEMA reference
CREATE TABLE north.payments (id int PRIMARY KEY, cents bigint NOT NULL, currency char(3), note varchar(9));
  CREATE TABLE "South Side".payments (id int PRIMARY KEY, cents bigint NOT NULL, currency char(3), note varchar(9));
  CREATE TABLE reference.rates (currency char(3) PRIMARY KEY, rate numeric(8, 4), region text COLLATE "C")
INSERT INTO north.payments VALUES (1, 100, 'EUR', 'a'), (2, 250, 'USD', NULL), (3, 70, 'GBP', 'é');
  INSERT INTO "South Side".payments VALUES (2, -250, 'USD', 'b'), (3, -70, NULL, 'c'), (4, 5, 'EUR', NULL);
  INSERT INTO reference.rates VALUES ('EUR', 1, 'é'), ('USD', 0.9, 'x')
SELECT * FROM north.payments a JOIN "South Side".payments b USING (id) ORDER BY id
SELECT * FROM north.payments a FULL JOIN "South Side".payments b USING (id) WHERE id > 1 ORDER BY id
SELECT * FROM north.payments a LEFT JOIN "South Side".payments b ON a.id = b.id WHERE b.note IS NULL ORDER BY a.id
SELECT * FROM north.payments a RIGHT JOIN "South Side".payments b ON a.id = b.id AND b.cents < 0 ORDER BY b.id
SELECT a.id, b.note FROM north.payments a LEFT JOIN "South Side".payments b USING (id) WHERE id = 3
SELECT north.payments.cents, "South Side".payments.cents FROM north.payments, "South Side".payments ORDER BY 1, 2
SELECT payments.cents FROM north.payments, "South Side".payments
SELECT "South Side".payments.* FROM north.payments, "South Side".payments WHERE north.payments.id = 1 ORDER BY 1
SELECT * FROM north.payments NATURAL JOIN reference.rates ORDER BY id
SELECT to_jsonb(r), id FROM north.payments p, reference.rates r WHERE id = 1 ORDER BY 1
SELECT x, y FROM north.payments p, reference.rates r (x, y) WHERE id = 1 AND y < 1
SELECT j.rate FROM (north.payments JOIN reference.rates USING (currency)) j WHERE j.id = 2
SELECT upper(region), pg_typeof(rate) FROM north.payments JOIN reference.rates USING (currency) ORDER BY id
SELECT r.currency, r.rate, count(*) FROM north.payments p, reference.rates r GROUP BY r.currency ORDER BY 1
SELECT r.rate FROM north.payments p, reference.rates r GROUP BY r.region
SELECT count(*) FROM north.payments, ONLY reference.rates
SELECT id FROM north.payments EXCEPT SELECT id FROM "South Side".payments
TABLE north.payments UNION ALL TABLE "South Side".payments ORDER BY 1, 2
SELECT (SELECT sum(cents) FROM north.payments) + (SELECT sum(cents) FROM "South Side".payments)
WITH rates AS (SELECT 2 AS rate) SELECT r.rate, o.rate FROM north.payments, rates r, reference.rates o WHERE id = 1 ORDER BY 2
SELECT b.cents FROM north.payments a, "South Side".payments b WHERE a.id = $1 AND b.id = $1 \bind 2
SELECT b.id FROM north.payments a, "South Side".payments b WHERE a.cents = $1 AND b.id < $1 ORDER BY 1 \bind 100
SELECT b.id FROM north.payments a JOIN "South Side".payments b USING (id) WHERE a.id = ANY ($1) ORDER BY 1 \bind {1,2}
SELECT * FROM north.payments, reference.absent
SELECT * FROM north.payments, absent.rates
SELECT r.absent FROM north.payments, reference.rates r
SELECT 1 / (rate - 1) FROM north.payments, reference.rates
PREPARE both_sides (int) AS SELECT a.cents + b.cents FROM north.payments a JOIN "South Side".payments b USING (id) WHERE id = $1
EXECUTE both_sides(2); EXECUTE both_sides(4)
COPY (SELECT id, rate FROM north.payments JOIN reference.rates USING (currency) ORDER BY 1) TO STDOUT
BEGIN; DECLARE c CURSOR FOR SELECT id, rate FROM north.payments, reference.rates ORDER BY 1, 2; FETCH 2 FROM c
FETCH ALL FROM c; COMMIT
UPDATE north.payments p SET cents = cents * rate FROM reference.rates r WHERE r.currency = p.currency RETURNING p.id, r.*
BEGIN; UPDATE north.payments p SET cents = 1 FROM reference.rates r WHERE id = 1 AND r.currency = 'USD' RETURNING *
ROLLBACK
INSERT INTO north.payments SELECT * FROM "South Side".payments ON CONFLICT (id) DO UPDATE SET note = excluded.note
WITH gone AS (DELETE FROM "South Side".payments p USING reference.rates r WHERE r.currency = p.currency AND rate < 1 RETURNING id)
  SELECT * FROM gone JOIN north.payments USING (id)
MERGE INTO "South Side".payments t USING north.payments s ON t.id = s.id AND s.cents > 10
  WHEN MATCHED THEN UPDATE SET cents = s.cents WHEN NOT MATCHED THEN INSERT VALUES (s.id + 10, 0)
SELECT * FROM north.payments a FULL JOIN "South Side".payments b USING (id) ORDER BY id
-- A transaction's own writes and definitions count, and so does undoing them.
BEGIN; UPDATE reference.rates SET rate = 7; SAVEPOINT s; ALTER TABLE reference.rates ADD fee int DEFAULT 3;
  SELECT id, r.* FROM north.payments JOIN reference.rates r USING (currency) ORDER BY 1
SELECT 1 / (fee - 3) FROM north.payments, reference.rates
ROLLBACK TO s; SELECT id, r.* FROM north.payments JOIN reference.rates r USING (currency) ORDER BY 1
INSERT INTO north.payments SELECT 50 + count(*), sum(rate) FROM reference.rates; COMMIT
TABLE north.payments ORDER BY id
BEGIN; SELECT p.id FROM north.payments p JOIN reference.rates USING (currency) ORDER BY 1 FOR UPDATE OF p; COMMIT
CREATE FUNCTION reference.half(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT $1 / 2'
SELECT reference.half(cents) FROM north.payments ORDER BY id
CREATE SEQUENCE reference.numbers START 5; CREATE VIEW reference.cheap AS SELECT currency FROM reference.rates WHERE rate < 8
SELECT n.last_value, n.is_called, c.* FROM north.payments, reference.numbers n, reference.cheap c WHERE id = 1 ORDER BY 3

## Every type is brought as it is (brought)
CREATE SCHEMA typed; CREATE SCHEMA untyped; CREATE TABLE untyped.one AS SELECT 1 AS one
CREATE DOMAIN typed.amount AS numeric(9, 2); CREATE TYPE typed.state AS ENUM ('open', 'paid')
CREATE TABLE typed.t (a bool, b int2, c oid, d numeric, e float4, f float8, g money, h name, i "char", j bytea, k uuid, l date,
  m time(2), n timestamp(1), o timestamptz, p interval, q json, r jsonb, s jsonpath, t inet, u cidr, v bit(3), w varbit, x int4range,
  y numrange, z tstzrange, aa text[], ab numeric(4, 1)[], ac typed.amount, ad pg_lsn, ae xid8, af char(4), ag daterange)
INSERT INTO typed.t VALUES (true, 2, 3, 1.50, 0.1, '-0', 12.34, 'n', 'c', '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'infinity',
  '10:00:01.25', '2027-01-31 10:00', '2027-01-31 10:00+02', '1 mon -2 days 3 s', '{"b": 1,  "b": 2}', '{"a": [1.0]}', '$.a[*]', '10.0.0.1/8',
  '10.0.0.0/8', B'101', B'1', '[1,5)', '(1.0,2]', 'empty', '{a,NULL,"b c"}', '{1.25}', 7, '0/1', '9', 'ab', '[2027-01-01,)')
INSERT INTO typed.t DEFAULT VALUES; INSERT INTO typed.t (d, e, f) VALUES ('NaN', 'NaN', 'Infinity')
SELECT * FROM untyped.one, typed.t ORDER BY d
CREATE TABLE typed.orders (id int, state typed.state); INSERT INTO typed.orders VALUES (1, 'paid'), (2, 'open')
SELECT id FROM untyped.one, typed.orders ORDER BY 1
SELECT id, state::text FROM untyped.one, typed.orders WHERE state::text <> 'x' ORDER BY 2
? SELECT * FROM untyped.one, typed.orders ORDER BY state
? SELECT id FROM untyped.one, typed.orders WHERE state < 'paid'
SELECT * FROM typed.orders, untyped.one ORDER BY state

## The search path falls through (brought)
CREATE SCHEMA tenant; CREATE SCHEMA common; CREATE SCHEMA last
CREATE TABLE common.users (id serial PRIMARY KEY, name text); CREATE TABLE last.users (id int); CREATE TABLE last.plans AS SELECT 9 AS id;
  CREATE TABLE tenant.notes (id serial PRIMARY KEY, author int); CREATE TABLE common.notes (other text)
SET search_path = absent, tenant, common, last
INSERT INTO users (name) VALUES ('ann'), ('bob') RETURNING id
INSERT INTO notes (author) SELECT id FROM users ORDER BY 1 RETURNING *
SET search_path = tenant, common, last
SELECT count(*) FROM users
SELECT * FROM notes ORDER BY id
SELECT * FROM notes ORDER BY id
SELECT "users"."id", "users"."name", count("notes"."id") FROM "notes" JOIN "users" ON ("notes"."author" = "users"."id") GROUP BY "users"."id" ORDER BY 1
SELECT common.users.name, plans.id FROM users, plans WHERE users.id = $1 \bind 2
UPDATE users SET name = upper(name) WHERE id IN (SELECT author FROM notes WHERE id = 1)
SELECT * FROM absent
SELECT * FROM notes, absent
SELECT * FROM tenant.users
SELECT * FROM users ORDER BY id
BEGIN; CREATE TABLE users (own int); SELECT * FROM users
ROLLBACK; SELECT * FROM users ORDER BY id
-- It has been seen to stay in the first entry.
DROP TABLE tenant.notes
SELECT * FROM notes ORDER BY id
SELECT * FROM notes
BEGIN; DELETE FROM users WHERE id = 2
SELECT * FROM users, plans; COMMIT

## The catalogs show what the whole search path finds (brought)
CREATE SCHEMA near; CREATE SCHEMA yonder; CREATE SCHEMA farther; CREATE SCHEMA bare
CREATE TABLE near.bills (id int PRIMARY KEY); CREATE TABLE near.twice (near int); CREATE VIEW near.masked AS SELECT 1 AS one;
  CREATE TABLE yonder.twice (yonder int); CREATE TABLE yonder.masked (n int); CREATE TABLE yonder.fees (region text PRIMARY KEY, fee numeric);
  CREATE TABLE farther.fees (n int); CREATE TABLE farther.areas (n int); CREATE TYPE yonder.mood AS ENUM ('calm');
  CREATE TYPE near.hue AS ENUM ('red'); CREATE TYPE yonder.hue AS ENUM ('blue'); CREATE FUNCTION yonder.levy() RETURNS int LANGUAGE sql AS 'SELECT 1'
SET search_path = near, nowhere, bare, yonder, farther
SELECT relname FROM pg_class WHERE relname = 'fees' AND pg_table_is_visible(oid)
SELECT count(*) FROM pg_class c WHERE pg_catalog.pg_table_is_visible(c.oid) AND c.relname = $1 \bind areas
SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'absent' AND pg_table_is_visible(oid))
SELECT relname FROM pg_class WHERE relname = 'masked' AND relkind = 'r' AND pg_table_is_visible(oid)
SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname = 'twice' AND pg_table_is_visible(c.oid) AND attnum > 0
SELECT relname, attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
  WHERE relname = ANY ($1) AND pg_table_is_visible(c.oid) AND attnum > 0 ORDER BY relname DESC, attnum \bind {fees,twice,areas}
-- As Django lists them, and as psql does.
SELECT c.relname, c.relkind, obj_description(c.oid, 'pg_class') FROM pg_catalog.pg_class c
  LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relkind IN ('f', 'm', 'p', 'r', 'v')
  AND n.nspname NOT IN ('pg_catalog', 'pg_toast') AND pg_catalog.pg_table_is_visible(c.oid)
SELECT n.nspname AS "Schema", c.relname AS "Name" FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p', '') AND n.nspname <> 'pg_catalog' AND pg_table_is_visible(c.oid) ORDER BY 1, 2
SELECT c.oid::regclass::text FROM pg_class c WHERE relname ~ '^(fees|pg_class|bills)$' AND pg_table_is_visible(c.oid) ORDER BY 1
SELECT DISTINCT relkind FROM pg_class WHERE relname IN ('bills', 'fees') AND pg_table_is_visible(oid)
SELECT relname, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'yonder' ORDER BY 1
SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname = ANY (current_schemas(false)) AND relname IN ('twice', 'fees') ORDER BY 2, 1
SELECT count(*) FROM information_schema.tables WHERE table_name = 'areas' AND table_schema = ANY (current_schemas(false))
SELECT typname, enumlabel FROM pg_type t JOIN pg_enum ON enumtypid = t.oid WHERE pg_type_is_visible(t.oid) ORDER BY 1
SELECT count(*) FROM pg_type WHERE typname = 'mood' AND pg_type_is_visible(oid)
SELECT count(*) FROM pg_proc WHERE proname = 'levy' AND pg_function_is_visible(oid)
SELECT attname FROM pg_attribute WHERE attrelid = 'bills'::regclass AND attnum > 0 AND pg_type_is_visible(atttypid)
SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace AND nspname IN (SELECT unnest(current_schemas(false))) WHERE relname = 'areas'
-- A hidden name is printed with its schema.
SELECT format('TRUNCATE %s', oid::regclass) FROM pg_class WHERE relnamespace = 'yonder'::regnamespace AND relkind = 'r' ORDER BY relname
SELECT format_type(t.oid, NULL) FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = 'yonder' AND typtype = 'e' ORDER BY typname
SELECT 'yonder.twice'::regclass::text, pg_table_is_visible('yonder.twice'::regclass), pg_table_is_visible('yonder.fees'::regclass)
? SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'areas' AND pg_table_is_visible(oid)),
  EXISTS (SELECT FROM pg_tables WHERE tablename = 'bills' AND schemaname = current_schema)
? SELECT n FROM unnest(ARRAY['bills', 'areas', 'absent']) n LEFT JOIN pg_class c ON relname = n AND pg_table_is_visible(c.oid) WHERE c.oid IS NULL
? SELECT relname FROM pg_class WHERE relname = 'twice' AND NOT pg_table_is_visible(oid)
-- As Rails lists enums, and as JDBC ranks types.
SELECT t.typname, n.nspname, count(enumlabel) FROM pg_enum JOIN pg_type t ON t.oid = enumtypid JOIN pg_namespace n ON t.typnamespace = n.oid
  WHERE n.nspname = ANY (current_schemas(false)) GROUP BY t.oid, n.nspname, t.typname
SELECT typname, r FROM pg_type, generate_series(1, array_upper(current_schemas(false), 1)) s (r) WHERE typname = 'hue' ORDER BY r DESC LIMIT 1
? SELECT count(*) = 2 FROM pg_class WHERE relname IN ('bills', 'fees') AND pg_table_is_visible(oid)
? SELECT relname FROM pg_class WHERE relkind = 'r' AND pg_table_is_visible(oid) ORDER BY 1 LIMIT 2
? SELECT relname FROM pg_class WHERE relname IN ('bills', 'fees', 'areas') AND pg_table_is_visible(oid) ORDER BY length(relname), 1
? DO $$ BEGIN ASSERT EXISTS (SELECT FROM pg_class WHERE relname = 'fees' AND pg_table_is_visible(oid)); END $$
BEGIN; CREATE TABLE bare.late (n int); DROP TABLE yonder.fees;
  SELECT relname, relnatts FROM pg_class WHERE relname IN ('late', 'fees') AND pg_table_is_visible(oid) ORDER BY 1
ROLLBACK
-- A name that no entry has is absent.
SELECT to_regclass('absent'), to_regtype('absent'), to_regproc('absent'), to_regprocedure('absent()'), to_regclass('bills')
SELECT typname FROM pg_type WHERE oid = to_regtype($1) \bind hstore
DROP INDEX IF EXISTS absent_like; DROP TABLE IF EXISTS absent; DROP TYPE IF EXISTS absent; DROP FUNCTION IF EXISTS absent()
ALTER TABLE IF EXISTS absent ADD n int
DROP INDEX CONCURRENTLY IF EXISTS absent_like
BEGIN; ALTER TABLE bills DROP CONSTRAINT bills_pkey; DROP INDEX IF EXISTS bills_id_like; COMMIT
DO $$ BEGIN DROP VIEW IF EXISTS absent; END $$
? SELECT to_regclass('fees')
? SELECT to_regclass('fe' || 'es')
? SELECT to_regtype('mood')
? SELECT to_regproc('levy')
? DROP TABLE IF EXISTS areas
? BEGIN; CREATE TABLE yonder.fresh (n int); SELECT to_regclass('fresh')
ROLLBACK
