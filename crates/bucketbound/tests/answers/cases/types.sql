## enums
CREATE TYPE status AS ENUM ('draft', 'open', 'paid', 'void')
CREATE TYPE status AS ENUM ('a')
CREATE TYPE twice AS ENUM ('a', 'a')
CREATE TYPE "Kind" AS ENUM ('b', 'a', 'it''s $1')
CREATE TABLE status (a int)
CREATE TABLE i (id int PRIMARY KEY, s status NOT NULL DEFAULT 'draft', k "Kind", seen status[])
CREATE INDEX ON i (s)
CREATE UNIQUE INDEX late ON i (k) WHERE s > 'open'
INSERT INTO i VALUES (1, 'paid', 'a', '{draft,open}'), (2, 'open', 'b', NULL), (3, DEFAULT, 'it''s $1', '{}'), (4, 'void', NULL, ARRAY['paid']::status[])
INSERT INTO i VALUES (5, 'lost')
INSERT INTO i VALUES (5, 'open', 'a', '{lost}')
INSERT INTO i VALUES (5, 'open'::text)
INSERT INTO i VALUES (5, 'void', 'a')
INSERT INTO i VALUES ($1, $2) RETURNING s \bind 5|open
INSERT INTO i VALUES ($1, $2) \bind 6|Open
COPY i (id, s) FROM STDIN \data 6	paid|7	lost
COPY i (id, s, seen) FROM STDIN \data 6	draft	{void}
SELECT * FROM i ORDER BY s, id
SELECT k FROM i ORDER BY 1 DESC NULLS LAST
SELECT DISTINCT s FROM i ORDER BY s DESC
SELECT DISTINCT ON (s) s, id FROM i ORDER BY s, id DESC
SELECT s, count(*) FROM i GROUP BY s HAVING s >= 'open' ORDER BY s
SELECT s FROM i UNION SELECT 'void' ORDER BY 1
SELECT id FROM i WHERE s BETWEEN 'open' AND 'paid' AND s IN ('open', 'void') AND s <> ALL ('{paid}')
SELECT id FROM i WHERE (s, id) < ('open', 3) OR s = ANY (seen) OR seen @> '{open}'
SELECT id FROM i WHERE s < $1 \bind paid
SELECT id FROM i WHERE s = 'lost'
SELECT id FROM i WHERE s = k
SELECT id FROM i WHERE s = 'open'::text
SELECT id FROM i WHERE s LIKE 'o%'
SELECT min(s), max(s), max(k), array_agg(DISTINCT s), string_agg(s::text, ',' ORDER BY s DESC) FROM i
SELECT id, rank() OVER (ORDER BY s), max(s) OVER (ORDER BY id), greatest(s, 'open', NULL), least(s, 'open') FROM i ORDER BY id
SELECT s::text, s || '!', upper(s::text), to_jsonb(s), to_json(seen), seen[1], coalesce(k, 'a'), nullif(s, 'open') FROM i
SELECT 'open'::status, CAST('a' AS "Kind"), enum_range(NULL::status), enum_first(NULL::status), enum_last(NULL::"Kind")
SELECT unnest(enum_range(NULL::status))
SELECT word::status FROM unnest(ARRAY['open', 'paid']) word
SELECT word::status FROM unnest(ARRAY['open', 'lost']) word
SELECT '{open,lost}'::text[]::status[]
SELECT 1::status
SELECT s::"Kind" FROM i
SELECT 'a'::kind
? SELECT id FROM i ORDER BY seen
ALTER TYPE status ADD VALUE 'sent' BEFORE 'open'
ALTER TYPE status ADD VALUE 'late' AFTER 'open'
ALTER TYPE status ADD VALUE 'sent'
ALTER TYPE status ADD VALUE IF NOT EXISTS 'sent'
ALTER TYPE status ADD VALUE 'x' AFTER 'nothing'
INSERT INTO i VALUES (8, 'late', 'a')
INSERT INTO i VALUES (8, 'sent', 'a')
ALTER TYPE status RENAME VALUE 'draft' TO 'new'
ALTER TYPE status RENAME VALUE 'new' TO 'paid'
? ALTER TYPE status RENAME VALUE 'open' TO 'due'
INSERT INTO i (id) VALUES (9)
SELECT * FROM i ORDER BY s, id
CREATE VIEW unpaid AS SELECT id, 'open'::status AS next FROM i WHERE s < 'paid'
ALTER TYPE status RENAME TO state
SELECT * FROM unpaid
DROP TYPE state
DROP DOMAIN state
DROP TYPE IF EXISTS status, "Kind" CASCADE
SELECT * FROM i
DROP TYPE state CASCADE
SELECT * FROM unpaid
SELECT * FROM i

## an enum replaced, as Prisma does it (connected to it)
CREATE SCHEMA billing
CREATE TYPE billing."Plan" AS ENUM ('FREE', 'PRO', 'OLD')
SET search_path = billing
CREATE TABLE c (id int PRIMARY KEY, plan "Plan" NOT NULL DEFAULT 'FREE'::"Plan", note text DEFAULT 'PRO')
RESET search_path
INSERT INTO billing.c VALUES (1), (2)
SELECT 'PRO'::"Plan"
BEGIN
CREATE TYPE billing."Plan_new" AS ENUM ('PRO', 'FREE')
ALTER TABLE billing.c ALTER COLUMN plan DROP DEFAULT
ALTER TABLE billing.c ALTER COLUMN plan TYPE billing."Plan_new" USING (plan::text::billing."Plan_new")
ALTER TYPE billing."Plan" RENAME TO "Plan_old"
ALTER TYPE billing."Plan_new" RENAME TO "Plan"
DROP TYPE billing."Plan_old"
ALTER TABLE billing.c ALTER COLUMN plan SET DEFAULT 'PRO'
COMMIT
ALTER TABLE billing.c ALTER COLUMN note TYPE billing."Plan" USING note::billing."Plan"
ALTER TYPE billing."Plan" SET SCHEMA public
INSERT INTO billing.c VALUES (3) RETURNING plan < 'FREE'::"Plan"
DROP SCHEMA public
DROP SCHEMA public CASCADE
SELECT * FROM billing.c

## domains
CREATE DOMAIN cents AS bigint NOT NULL DEFAULT 0 CHECK (VALUE >= 0)
CREATE DOMAIN small AS cents CONSTRAINT at_most CHECK (value < 100)
CREATE DOMAIN currency char(3) CHECK (VALUE ~ '^[A-Z]{3}$') CHECK (VALUE <> 'XXX')
CREATE DOMAIN chance AS float8 CHECK (VALUE < 1)
CREATE DOMAIN bad AS int CHECK (other > 0)
CREATE DOMAIN bad AS int CHECK (VALUE)
CREATE DOMAIN bad AS int DEFAULT 'x'
CREATE DOMAIN bad AS int NULL NOT NULL
CREATE TABLE p (id int PRIMARY KEY, amount cents, fee small DEFAULT 5, c currency, luck chance DEFAULT random())
INSERT INTO p (id, c) VALUES (1, 'EUR') RETURNING id, amount, fee, c, luck < 1
INSERT INTO p VALUES (2, -1)
INSERT INTO p VALUES (2, NULL)
INSERT INTO p VALUES (2, 1, 100)
INSERT INTO p VALUES (2, 1, -1)
INSERT INTO p VALUES (2, 1, 1, 'XXX')
INSERT INTO p VALUES (2, 1, 1, 'EURO')
INSERT INTO p SELECT n, n, 97 + n FROM generate_series(2, 3) n
INSERT INTO p VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET amount = p.amount - 1
COPY p (id, amount) FROM STDIN \data 2	7|3	-7
UPDATE p SET amount = -1 WHERE id = 9
UPDATE p SET amount = amount - 1
UPDATE p SET amount = amount + 50 RETURNING amount, amount - 100
SELECT 5::cents, 'USD'::currency, NULL::currency, 1.6::small
SELECT (-5)::cents
SELECT NULL::small
SELECT sum(amount)::small, max(c) FROM p
SELECT (sum(amount) * 2)::small FROM p
ALTER DOMAIN cents ADD CONSTRAINT odd CHECK (VALUE % 2 = 1)
ALTER DOMAIN cents ADD CONSTRAINT odd CHECK (VALUE % 2 = 1) NOT VALID
UPDATE p SET c = NULL
UPDATE p SET fee = 2
ALTER DOMAIN cents VALIDATE CONSTRAINT odd
ALTER DOMAIN cents DROP CONSTRAINT odd
ALTER DOMAIN cents DROP CONSTRAINT odd
ALTER DOMAIN currency SET NOT NULL
ALTER DOMAIN currency SET DEFAULT 'USD'
ALTER TABLE p ADD COLUMN other currency, ADD COLUMN more cents
SELECT other, more FROM p
ALTER TABLE p ALTER COLUMN id TYPE small
CREATE TABLE copy AS SELECT amount, amount + 0 AS plain FROM p
INSERT INTO copy VALUES (1, -1)
INSERT INTO copy VALUES (-1, 1)
ALTER DOMAIN cents DROP DEFAULT
INSERT INTO copy DEFAULT VALUES
DROP DOMAIN cents
DROP DOMAIN cents CASCADE
SELECT 1::small
SELECT c, other FROM p
? CREATE TABLE q (a currency[])

## functions in SQL
CREATE TABLE t (id int PRIMARY KEY, owner text, amount numeric(8, 2))
INSERT INTO t VALUES (1, 'a', 5), (2, 'a', 7.5), (3, 'b', NULL)
CREATE FUNCTION gross(net numeric, rate numeric DEFAULT 0.2) RETURNS numeric(8, 2) LANGUAGE sql IMMUTABLE AS $$ SELECT net * (1 + $2); $$
CREATE FUNCTION gross(numeric, numeric) RETURNS numeric AS 'SELECT 1' LANGUAGE sql
CREATE FUNCTION balance(owner text) RETURNS numeric STABLE STRICT LANGUAGE sql AS 'SELECT coalesce(sum(amount), 0) FROM t WHERE t.owner = balance.owner'
CREATE FUNCTION shadowed(id int) RETURNS int LANGUAGE sql AS 'SELECT id FROM t ORDER BY id DESC'
CREATE FUNCTION rounded(numeric) RETURNS int LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION rounded(text) RETURNS int LANGUAGE sql AS 'SELECT length($1)'
CREATE FUNCTION owned(who text) RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT * FROM t WHERE owner = who ORDER BY id DESC'
CREATE FUNCTION totals() RETURNS TABLE (who text, total int) LANGUAGE sql AS 'SELECT owner, sum(amount) FROM t GROUP BY 1'
CREATE FUNCTION upto(n int) RETURNS SETOF bigint STRICT LANGUAGE sql AS 'SELECT generate_series(1, coalesce(n, 9))'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT a FROM missing'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELEC 1'
? CREATE FUNCTION bad() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
? CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM t RETURNING id'
SELECT gross(10), gross(10, 0.5), gross(NULL), balance('a'), balance('z'), balance(NULL), shadowed(1), rounded(2.5), rounded('abc'::text)
SELECT gross($1) \bind 3
SELECT gross()
SELECT gross(true)
SELECT missing(1)
SELECT id, gross(amount), balance(owner) FROM t WHERE gross(amount) > 7 OR amount IS NULL
SELECT owner, gross(sum(amount)), balance(owner) FROM t GROUP BY owner
SELECT gross(amount, 1), count(*) FROM t GROUP BY gross(amount, 1)
? SELECT balance(max(owner)) FROM t
SELECT * FROM owned('a')
SELECT * FROM totals()
SELECT t.id, n FROM t, upto(t.id) n
SELECT * FROM upto(NULL)
SELECT * FROM gross(1), balance('a') b
CREATE UNIQUE INDEX ON t (gross(amount))
CREATE INDEX ON t (rounded(amount))
INSERT INTO t VALUES (4, 'c', 5)
CREATE FUNCTION next_id() RETURNS int LANGUAGE sql AS 'SELECT max(id) + 1 FROM t'
INSERT INTO t VALUES (next_id(), 'c', 1) RETURNING id
? INSERT INTO t VALUES (next_id(), 'c', 2), (next_id(), 'c', 3)
CREATE SEQUENCE numbers
CREATE FUNCTION invoice_number() RETURNS text LANGUAGE sql AS $$ SELECT 'INV-' || nextval('numbers') $$
ALTER TABLE t ALTER owner SET DEFAULT invoice_number(), ADD CHECK (gross(amount) < 100)
INSERT INTO t (id) VALUES (7), (8) RETURNING owner
INSERT INTO t VALUES (9, 'c', 90)
CREATE OR REPLACE FUNCTION gross(net numeric, rate numeric DEFAULT 0.2) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION balance(owner text) RETURNS numeric LANGUAGE sql AS 'SELECT 1.0'
CREATE VIEW v AS SELECT id, balance(owner) FROM t
ALTER FUNCTION balance RENAME TO standing
SELECT * FROM v
DROP FUNCTION standing(text)
DROP FUNCTION rounded
DROP FUNCTION IF EXISTS rounded(int), rounded(text)
DROP FUNCTION invoice_number()
DROP FUNCTION gross(numeric, numeric), invoice_number() CASCADE
INSERT INTO t (id, amount) VALUES (9, 900), (10, 900) RETURNING *
DROP VIEW v
DROP TABLE t
DROP TABLE t CASCADE
SELECT * FROM owned('a')
SELECT * FROM totals()
SET check_function_bodies = off
CREATE FUNCTION early() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM later'
CREATE TABLE later (a int)
SELECT early()

## extensions, and indexes that are not built (connected to it)
SELECT uuid_generate_v4()
CREATE TABLE u (email citext)
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog
CREATE EXTENSION citext
CREATE EXTENSION citext
CREATE SCHEMA extensions
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA extensions
CREATE EXTENSION pgcrypto
COMMENT ON EXTENSION pgcrypto IS 'hashes'
? CREATE EXTENSION postgis
SELECT uuid_nil()
SELECT extensions.uuid_generate_v5(extensions.uuid_ns_url(), 'é'), extensions.uuid_generate_v3(extensions.uuid_ns_x500(), '')
SET search_path = public, extensions
SELECT uuid_nil(), uuid_ns_dns(), uuid_ns_oid(), substr(uuid_generate_v1mc()::text, 15, 1), substr(uuid_generate_v4()::text, 15, 1)
SELECT digest('a', 'sha1'), digest('\x00'::bytea, 'SHA384'), public.digest('', 'md5'), hmac('m', 'key', 'sha256'), hmac('m', repeat('k', 70000), 'sha512')
SELECT length(gen_random_bytes(33)), length(public.gen_random_uuid()::text), left(gen_salt('bf', 4), 7), length(gen_salt('bf'))
SELECT crypt('secret é', '$2a$04$abcdefghijklmnopqrstuu'), crypt(repeat('x', 80), '$2a$05$CCCCCCCCCCCCCCCCCCCCC.E5YPO9kmyuRGyh0XouQYb4YMJKvyoeW')
SELECT gen_random_bytes(0)
? SELECT pgp_sym_encrypt('a', 'b')
CREATE TABLE u (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), email public.citext UNIQUE, also citext[], about jsonb, name text)
RESET search_path
INSERT INTO u (email, also) VALUES ('Ann@Example.com', '{A,b}'), ('bob@example.com', NULL), ('ÉVE'::text, NULL), ('_', NULL)
INSERT INTO u (email) VALUES ('ann@example.COM')
SELECT email FROM u WHERE email = $1 \bind ANN@example.com
SELECT email, email = 'éve', email = 'éve'::text, email::text = 'éve', email LIKE 'ANN%', email !~ '^b', email IN ('BOB@example.com', 'x'), 'a' = ANY (also), length(email), email || '!' FROM u ORDER BY email
SELECT t FROM (SELECT email AS e FROM u) s, LATERAL (SELECT e::text AS t) l WHERE t = 'ann@example.com'
SELECT count(DISTINCT word), min(word), max(word) = 'B' FROM unnest('{A,B,b}'::citext[]) word
? SELECT replace(email, 'a', 'b') FROM u
CREATE INDEX ON u USING gin (about)
CREATE INDEX by_path ON u USING gin (about jsonb_path_ops) WITH (fastupdate = off) WHERE name IS NOT NULL
CREATE INDEX ON u USING gin (also)
CREATE INDEX ON u USING brin (name)
CREATE INDEX ON u USING gin (name)
CREATE INDEX ON u USING gin (name gin_trgm_ops)
? CREATE UNIQUE INDEX ON u USING gin (about)
CREATE EXTENSION pg_trgm
CREATE INDEX by_name ON u USING gin (name public.gin_trgm_ops)
UPDATE u SET about = '{"a": 1}', name = email
SELECT count(*) FROM u WHERE about @> '{"a": 1}' AND name ILIKE '%example%'
ALTER TABLE u DROP CONSTRAINT u_pkey
DROP INDEX by_path
DROP EXTENSION pg_trgm
DROP EXTENSION "uuid-ossp"
DROP EXTENSION pg_trgm, citext, "uuid-ossp" CASCADE
DROP INDEX by_name
INSERT INTO u (name) VALUES ('x')

## materialized views
CREATE TABLE t (id int PRIMARY KEY, owner text, amount numeric(8, 2))
INSERT INTO t VALUES (1, 'a', 5), (2, 'a', 7.5), (3, 'b', NULL)
CREATE MATERIALIZED VIEW m (who) AS SELECT owner, sum(amount) FROM t GROUP BY owner
CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT 1
CREATE MATERIALIZED VIEW later AS SELECT * FROM m WITH NO DATA
CREATE VIEW v AS SELECT who FROM later
SELECT * FROM v
INSERT INTO t VALUES (4, 'c', 1)
SELECT * FROM m
REFRESH MATERIALIZED VIEW CONCURRENTLY m
CREATE UNIQUE INDEX ON m (sum)
REFRESH MATERIALIZED VIEW CONCURRENTLY m
REFRESH MATERIALIZED VIEW later
SELECT * FROM v
INSERT INTO t VALUES (5, 'd', 1)
REFRESH MATERIALIZED VIEW m
DELETE FROM m
TRUNCATE m
DROP TABLE m
DROP MATERIALIZED VIEW t
ALTER TABLE t RENAME TO renamed
ALTER MATERIALIZED VIEW m RENAME TO totals
DELETE FROM renamed WHERE id > 3
REFRESH MATERIALIZED VIEW totals
SELECT * FROM totals
ALTER TABLE renamed DROP COLUMN amount
DROP MATERIALIZED VIEW totals
REFRESH MATERIALIZED VIEW totals WITH NO DATA
REFRESH MATERIALIZED VIEW later
DROP TABLE renamed CASCADE
SELECT * FROM v
SELECT * FROM later

## what the catalogs say of them (connected to it)
CREATE EXTENSION citext
CREATE EXTENSION "uuid-ossp"
CREATE EXTENSION pg_trgm
CREATE SCHEMA s
CREATE TYPE s."Status" AS ENUM ('draft', 'paid')
ALTER TYPE s."Status" ADD VALUE 'open' AFTER 'draft'
COMMENT ON TYPE s."Status" IS 'of an invoice'
CREATE DOMAIN cents AS bigint NOT NULL DEFAULT 0 CHECK (VALUE >= 0)
CREATE DOMAIN code AS varchar(3) DEFAULT 'EUR' CONSTRAINT upper CHECK (VALUE = upper(VALUE))
CREATE FUNCTION gross(net numeric, rate numeric DEFAULT 0.2) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE AS 'SELECT net * (1 + rate)'
CREATE FUNCTION s.totals(s."Status") RETURNS TABLE (who citext, total cents) LANGUAGE sql COST 5 SET search_path = s, public AS $$ SELECT 'a'::citext, 1 $$
CREATE TABLE i (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), s s."Status" DEFAULT 'draft', seen s."Status"[] DEFAULT '{}', amount cents CHECK (amount < 100), c code, email citext CHECK (email <> 'x'), about jsonb, CHECK (gross(amount) > 0))
CREATE INDEX ON i USING gin (about jsonb_path_ops)
CREATE INDEX ON i USING gin ((email::text) gin_trgm_ops) WHERE s IN ('open', 'paid')
CREATE MATERIALIZED VIEW m AS SELECT s, amount FROM i WITH NO DATA
SELECT typname, typnamespace::regnamespace, typtype, typcategory, typlen, typnotnull, format_type(typbasetype, typtypmod), typdefault, pg_type_is_visible(oid), obj_description(oid, 'pg_type') FROM pg_type WHERE typname IN ('Status', '_Status', 'cents', 'code')
SELECT enumtypid::regtype, enumlabel, enumsortorder FROM pg_enum
SELECT enumlabel FROM pg_enum WHERE enumtypid = 's."Status"'::regtype
SELECT to_regtype('cents'), to_regtype('citext[]'), to_regtype('"Status"'), pg_typeof(1::cents), pg_typeof(1::cents + 1), 'gross'::regproc, 'gross(numeric, numeric)'::regprocedure
SELECT extname, extversion, extnamespace::regnamespace, obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname <> 'plpgsql'
SELECT proname, provolatile, proisstrict, proretset, procost, prorows, pronargs, pronargdefaults, prorettype::regtype, proargnames, proargmodes, proconfig, prosrc, pg_function_is_visible(oid) FROM pg_proc WHERE proname IN ('gross', 'totals')
SELECT column_name, data_type, udt_schema, udt_name, domain_name, is_nullable, column_default, character_maximum_length, numeric_precision FROM information_schema.columns WHERE table_name IN ('i', 'm')
SELECT domain_name, data_type, domain_default, character_maximum_length, udt_name FROM information_schema.domains WHERE domain_schema = 'public'
SELECT constraint_name, domain_name, check_clause FROM information_schema.domain_constraints JOIN information_schema.check_constraints USING (constraint_name) WHERE domain_schema = 'public'
SELECT routine_name, data_type, routine_definition, is_deterministic FROM information_schema.routines WHERE routine_name IN ('gross', 'totals')
SELECT parameter_name, parameter_mode, data_type, udt_name, parameter_default FROM information_schema.parameters WHERE specific_name LIKE 'gross%'
SELECT matviewname, ispopulated, definition, relkind FROM pg_matviews JOIN pg_class ON relname = matviewname
SELECT tablename FROM pg_tables WHERE schemaname = 'public'
SELECT indexdef FROM pg_indexes WHERE tablename = 'i'
SET search_path = ''
SELECT attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid IN ('public.i'::regclass, 'public.m'::regclass) AND attnum > 0
SELECT conname, contypid::regtype, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace
SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'public.i'::regclass
SELECT oid::regprocedure, pg_get_functiondef(oid), pg_get_function_identity_arguments(oid) FROM pg_proc WHERE proname IN ('gross', 'totals')
SELECT 'a'::public.citext OPERATOR(public.=) 'A'::public.citext

## temporary tables (connected to it)
CREATE TABLE t (id int PRIMARY KEY, lasting bool DEFAULT true)
INSERT INTO t VALUES (1)
SELECT * FROM t WHERE id = $1 \bind 1
SELECT pg_my_temp_schema()
TABLE pg_temp.t
BEGIN; CREATE TEMP TABLE gone (a int); ROLLBACK
TABLE gone
CREATE TEMP TABLE t (id serial PRIMARY KEY, note text CHECK (note <> ''))
CREATE TEMPORARY TABLE t (a int)
CREATE LOCAL TEMP TABLE IF NOT EXISTS t (a int)
INSERT INTO t (note) VALUES ('a'), ('b') RETURNING *
SELECT * FROM t WHERE id = $1 \bind 1
SELECT * FROM pg_temp.t mine, public.t ORDER BY 1
CREATE INDEX ON t (note); CREATE TABLE kept (a int)
SELECT relname, relpersistence, relnamespace = pg_my_temp_schema(), pg_table_is_visible(oid) FROM pg_class
  WHERE oid >= 16384 AND relkind IN ('r', 'i', 'S') AND relname !~ 'toast' ORDER BY 1, 2
SELECT table_name, table_type FROM information_schema.tables WHERE table_name IN ('t', 'kept') ORDER BY 1, 2
SELECT current_schema(), current_schemas(false), cardinality(current_schemas(true)), 't'::regclass, 'public.t'::regclass, 'pg_temp.t'::regclass
CREATE TEMP TABLE public.u (a int)
CREATE TABLE u (a int REFERENCES t)
CREATE TEMP TABLE u (a int REFERENCES public.t)
CREATE TABLE pg_temp.u (a int REFERENCES t)
INSERT INTO u VALUES (3)
CREATE TABLE w (a int) ON COMMIT DROP
? CREATE VIEW v AS TABLE t
CREATE TEMP VIEW v AS SELECT note, lasting FROM pg_temp.t mine JOIN public.t USING (id)
TABLE v
CREATE TEMP SEQUENCE s; CREATE TEMP TABLE drawn (a int DEFAULT nextval('pg_temp.s'))
INSERT INTO drawn DEFAULT VALUES RETURNING a, nextval('s')
? ALTER TABLE drawn SET SCHEMA public
ALTER TABLE drawn RENAME TO renamed; TABLE renamed
BEGIN
CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT generate_series(1, 3) AS a
INSERT INTO kept SELECT * FROM staged
COMMIT
TABLE staged
CREATE TEMP TABLE staged (a int) ON COMMIT DROP
TABLE staged
CREATE TEMP TABLE emptied (a int) ON COMMIT DELETE ROWS
INSERT INTO emptied VALUES (1); TABLE emptied
TABLE emptied
SET search_path = public, pg_temp
TABLE t
TABLE u
RESET search_path
SELECT pg_advisory_unlock_all()
DROP TABLE t CASCADE
TABLE t
DISCARD TEMP
TABLE u
CREATE TEMP TABLE u AS TABLE kept
DISCARD ALL
SELECT count(*) FROM pg_class WHERE relpersistence = 't'

## grouping sets, percentiles, and rows from JSON and patterns
CREATE TABLE s (id int PRIMARY KEY, region text, day date NOT NULL, amount numeric(8, 2), n int)
SELECT region, count(*), sum(amount) FROM s GROUP BY ROLLUP (region)
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n), mode() WITHIN GROUP (ORDER BY n) FROM s
INSERT INTO s VALUES (1, 'a', '2026-01-01', 1.5, 3), (2, 'a', '2026-02-01', 2, 3), (3, NULL, '2026-02-03', 7, 1), (4, 'b', '2026-01-09', NULL, 1), (5, 'b', '2026-01-01', 4, NULL)
SELECT region, day, sum(amount), grouping(region, day) FROM s GROUP BY ROLLUP (region, day) ORDER BY 4, 1, 2
SELECT coalesce(s.region, 'all') AS r, to_char(day, 'YYYY-MM') AS m, count(region), 'x' FROM s WHERE region <> 'c' GROUP BY CUBE (region, m) ORDER BY grouping(region), r, m
SELECT region, n, max(n) FILTER (WHERE region = 'a') FROM s GROUP BY GROUPING SETS ((region), (n), (), ()) HAVING region IS NULL OR count(*) > 1
SELECT region, n + 1, amount FROM s GROUP BY amount, ROLLUP ((1, n)) ORDER BY sum(id) DESC, 1, 2 LIMIT 3
SELECT region FROM s GROUP BY ROLLUP (region)
SELECT region IS NULL, region IN ('a', 'b'), region || 'x', n BETWEEN 1 AND 2, (region, n) = ('a', 3), CASE region WHEN 'a' THEN 1 END, region LIKE 'a%' FROM s GROUP BY CUBE (region, n)
SELECT * FROM (SELECT region, sum(n) AS total FROM s WHERE id > $1 GROUP BY ROLLUP (1)) t WHERE region IS NULL \bind 1
SELECT id, region FROM s GROUP BY ROLLUP (id)
SELECT grouping(n) FROM s GROUP BY ROLLUP (region)
SELECT region, grouping(region) FROM s GROUP BY region
? SELECT region, n FROM s GROUP BY DISTINCT ROLLUP (region), ROLLUP (region, n)
? SELECT n AS one, n AS other FROM s GROUP BY one, ROLLUP (other)
? SELECT region, n FROM s GROUP BY GROUPING SETS (ROLLUP (region, n), n)
? SELECT day FROM s GROUP BY ROLLUP (day + 1, day)
SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY day DESC), mode() WITHIN GROUP (ORDER BY n) FROM s GROUP BY 1
SELECT percentile_cont($1) WITHIN GROUP (ORDER BY amount DESC) FILTER (WHERE id > 1), percentile_disc(0) WITHIN GROUP (ORDER BY region), mode() WITHIN GROUP (ORDER BY n DESC) FROM s \bind 0.95
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY n) FROM s
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY region) FROM s
SELECT * FROM jsonb_to_recordset($1) AS t (a int, b varchar(3), c jsonb, d numeric(4, 1), e bool) \bind [{"a": 1, "b": "x", "c": "s", "d": 1.25, "e": true}, {"a": "2", "c": null, "z": 1}]
SELECT id, t.* FROM s, json_to_record(json_build_object('r', region, 'o', json_build_array(n))) t (r text, o json)
SELECT * FROM jsonb_to_recordset('[{"b": "long"}]') AS t (b varchar(3))
SELECT * FROM jsonb_to_recordset('[1]') AS t (a int)
SELECT * FROM jsonb_to_recordset('{}') AS t (a int)
SELECT * FROM jsonb_to_record('[]') AS t (a int)
SELECT * FROM jsonb_to_record('{}') AS t
SELECT * FROM jsonb_to_record(NULL) AS t (a int)
SELECT * FROM jsonb_to_recordset(NULL) AS t (a int)
SELECT regexp_matches('a1 b22 c', '([a-z])(\d*)', 'g'), regexp_split_to_table('a, b,c', ',\s*')
SELECT regexp_split_to_array('the quick', '\s*'), regexp_count('banana', 'an'), regexp_substr('banana', 'n(a)'), width_bucket(5.35, 0.024, 10.06, 5)
SELECT * FROM string_to_table('a,b,,c', ',', '')
CREATE TABLE l (LIKE s INCLUDING ALL); REINDEX INDEX l_pkey; REINDEX TABLE l

## a table that is like another (connected to it)
CREATE TABLE a (gone int, id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, n serial UNIQUE, note text DEFAULT 'x' CHECK (note <> ''), twice int GENERATED ALWAYS AS (n * 2) STORED, up int REFERENCES a)
ALTER TABLE a DROP gone; CREATE UNIQUE INDEX ON a (lower(note)) INCLUDE (up) WHERE n > 0; COMMENT ON COLUMN a.note IS 'said'; COMMENT ON CONSTRAINT a_note_check ON a IS 'so'
CREATE TABLE b (LIKE a)
CREATE TEMP TABLE c (first int DEFAULT 1, second int, LIKE a INCLUDING ALL, last bool CHECK (last OR n > 0))
CREATE TABLE d (LIKE a INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY, PRIMARY KEY (n))
CREATE TABLE e (id int, LIKE a)
CREATE TABLE e (k int PRIMARY KEY, LIKE a INCLUDING INDEXES)
CREATE TABLE b (LIKE nosuch)
CREATE TABLE f (k int REFERENCES f, LIKE a INCLUDING INDEXES)
CREATE TABLE e (LIKE a_n_seq)
INSERT INTO c DEFAULT VALUES RETURNING *
INSERT INTO c (note) VALUES ('X')
INSERT INTO c (note) VALUES ('')
INSERT INTO b (id) VALUES (1)
ALTER TABLE c DROP second; ALTER TABLE c RENAME note TO remark; INSERT INTO c (remark) VALUES ('y') RETURNING *
SELECT table_name, column_name, column_default, is_nullable, is_identity, generation_expression FROM information_schema.columns WHERE table_name IN ('b', 'c', 'd')
SELECT conname, conkey, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid IN ('b'::regclass, 'c'::regclass, 'd'::regclass)
SELECT indexname, col_description('c'::regclass, 5) FROM pg_indexes WHERE tablename IN ('b', 'c', 'd')
REINDEX TABLE a; REINDEX INDEX a_pkey
REINDEX INDEX a
REINDEX TABLE nosuch
BEGIN; REINDEX TABLE CONCURRENTLY a

## composite types (connected to it)
CREATE TYPE currency AS ENUM ('eur', 'usd'); CREATE TYPE price AS (amount numeric(8, 2), unit currency)
CREATE TYPE address AS (street varchar(12), lines text[], known bool, since date, code char(3))
CREATE TYPE price AS (a int, b int)
CREATE TYPE twice AS (a int, a int)
CREATE TABLE price (a int)
CREATE TABLE p (id int PRIMARY KEY, cost price NOT NULL DEFAULT '(0,eur)' CHECK ((cost).amount >= 0), home address)
INSERT INTO p VALUES (1, ROW(1.005, 'usd'), ('a "b", \c', '{x,"y z"}', true, '2026-01-31', 'x')), (2, ' (2,) ', '("",,f,,)'), (3, DEFAULT, '(,,,,)')
INSERT INTO p VALUES ($1, $2, NULL), (5, ROW($3, 'eur')::price, NULL) RETURNING cost::text \bind 4|("3.1",e\ur)|7
INSERT INTO p VALUES (6, '(1,gbp)')
INSERT INTO p VALUES (6, '(1)')
INSERT INTO p VALUES (6, '(1,eur')
INSERT INTO p VALUES (6, '(1,eur)x')
INSERT INTO p VALUES (6, '(x,eur)')
INSERT INTO p VALUES (6, (-1, 'eur'))
INSERT INTO p VALUES (6, ROW(1))
INSERT INTO p VALUES (6, ROW(true, 'eur'))
INSERT INTO p (id, home) VALUES (6, ('much too long a street', NULL, NULL, NULL, NULL))
INSERT INTO p (id, home) VALUES (6, '(much too long a street,,,,)')
SELECT *, (cost).amount, (p.home).street, (home).lines, (home).code, (home).since + 1, cost::text, pg_typeof(cost) FROM p
SELECT id, cost IS NULL, cost IS NOT NULL, home IS NULL, home IS NOT NULL, coalesce(home, '(a,,,,)') FROM p
SELECT (cost).unit, sum((cost).amount) FROM p GROUP BY 1 ORDER BY (cost).unit DESC
SELECT (cost).nosuch FROM p
SELECT ('(1,' || 'usd)')::price, CASE WHEN id = 1 THEN cost END FROM p
SELECT cost::int FROM p
SELECT cost::address FROM p
UPDATE p SET cost = ROW((cost).amount * 2, 'eur') WHERE (cost).unit = 'usd' RETURNING cost
? CREATE INDEX ON p (((cost).amount))
CREATE VIEW v AS SELECT id, (cost).amount FROM p; SELECT * FROM v WHERE amount = 2
? SELECT * FROM p WHERE cost = '(2.0,)'
? SELECT DISTINCT cost FROM p
? SELECT cost FROM p UNION SELECT cost FROM p
? SELECT id FROM p ORDER BY cost
? SELECT id FROM p WHERE cost IN (SELECT cost FROM p)
? SELECT id FROM p WHERE cost IS NOT DISTINCT FROM '(2.0,)'
? SELECT ARRAY(SELECT cost FROM p WHERE id = 1)
? SELECT ARRAY[cost] FROM p
? SELECT to_jsonb(p), cost || 'x', greatest(cost, cost) FROM p
? SELECT (cost).* FROM p
? UPDATE p SET cost.amount = 1 WHERE false
? INSERT INTO p (id, cost.amount) SELECT 9, 1 WHERE false
? ALTER TABLE p ADD CONSTRAINT k UNIQUE (cost); ALTER TABLE p DROP CONSTRAINT k
? COMMENT ON COLUMN price.amount IS NULL
CREATE TYPE sighting AS (id int, seen timestamptz)
CREATE FUNCTION lines() RETURNS SETOF sighting LANGUAGE sql AS $$SELECT id, timestamptz '2026-01-01 00:00+00' FROM p$$
CREATE FUNCTION costs() RETURNS SETOF price LANGUAGE sql AS 'SELECT cost FROM p'
CREATE FUNCTION cost_of(int) RETURNS price LANGUAGE sql STABLE AS 'SELECT (cost).amount, (cost).unit FROM p WHERE id = $1'
CREATE FUNCTION doubled(it price) RETURNS price LANGUAGE sql IMMUTABLE AS 'SELECT ROW((it).amount * 2, (it).unit)::price'
SELECT * FROM lines(), costs()
SELECT cost_of(1), cost_of(0), doubled(cost), (doubled(cost)).amount FROM p
SELECT * FROM cost_of(1) a, cost_of(0) b
CREATE FUNCTION by_name(it price) RETURNS numeric LANGUAGE sql AS 'SELECT it.amount'; SELECT by_name(cost) FROM p
SELECT typname, typtype, typcategory, typlen, typalign, typstorage, relkind, attname, format_type(atttypid, atttypmod) FROM pg_type t
  JOIN pg_class c ON c.oid = typrelid AND reltype = t.oid JOIN pg_attribute ON attrelid = c.oid WHERE typname IN ('price', 'address')
SELECT column_name, data_type, udt_name, column_default FROM information_schema.columns WHERE table_name = 'p'
SELECT user_defined_type_name FROM information_schema.user_defined_types WHERE user_defined_type_schema = 'public'
DROP TYPE currency
ALTER TYPE address RENAME TO place
DROP TYPE place
DROP TYPE place CASCADE
TABLE p

## a new overload does not change what is already stored
CREATE FUNCTION k(x bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE TABLE u (d int DEFAULT k(3))
CREATE FUNCTION v(x bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE VIEW w AS SELECT v(3)
CREATE FUNCTION k(x int, y int) RETURNS int LANGUAGE sql AS 'SELECT 3'
? CREATE FUNCTION k(x int) RETURNS int LANGUAGE sql AS 'SELECT 2'
? CREATE FUNCTION v(x int) RETURNS int LANGUAGE sql AS 'SELECT 2'
INSERT INTO u DEFAULT VALUES RETURNING *
TABLE w
