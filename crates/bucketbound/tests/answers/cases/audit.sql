## hstore (connected to it)
SELECT '{"a": 1}' ? 'a'
CREATE FUNCTION defined(int) RETURNS int LANGUAGE sql AS 'SELECT 1'
SELECT defined(2)
DROP FUNCTION defined
SELECT akeys('a=>1')
CREATE EXTENSION hstore
SELECT 'bb=>1, a => "x \"y\" \\", c=>NULL, "d e"=>"NULL", a=>2,'::hstore, ''::hstore, 'é=>null,zz=>a=b'::hstore
SELECT 'a=>'::hstore
SELECT 'a=>1 b=>2'::hstore
SELECT hstore('a', NULL), hstore(NULL, 'a'), hstore(ARRAY['a', '1', 'b', NULL]), hstore(ARRAY['a', 'b'], NULL), ARRAY['k', 'v']::hstore
SELECT hstore(ARRAY['a'])
SELECT hstore(ARRAY['a'], ARRAY['1', '2'])
SELECT hstore(ARRAY[NULL, 'a'])
CREATE TABLE t (id int PRIMARY KEY, h hstore NOT NULL DEFAULT '' CHECK (NOT h ? 'banned'), paid boolean, due date)
CREATE INDEX ON t USING gin (h)
CREATE INDEX ON t ((h -> 'a'))
INSERT INTO t VALUES (1, 'a=>1, b=>NULL, cc=>t, d=>01, e=>1.5e3', true, '2027-01-31'), (2, DEFAULT, NULL, NULL)
INSERT INTO t VALUES (3, 'banned=>1')
SELECT h -> 'a', h -> ARRAY['a', 'z', NULL], h ? 'b', defined(h, 'b'), h ?& '{a,b}', h ?& '{}', h ?| '{z,b}', h @> 'a=>1', h <@ 'a=>1' FROM t ORDER BY id
SELECT h || 'a=>2, z=>9', h - 'a'::text, h - ARRAY['a', 'b'], h - 'a=>1, cc=>f, b=>NULL'::hstore, slice(h, '{a,z}'), h = '', h IS DISTINCT FROM '' FROM t ORDER BY id
SELECT akeys(h), avals(h), hstore_to_array(h), h::json, h::jsonb, hstore_to_json_loose(h), hstore_to_jsonb_loose(h), to_jsonb(t), to_json(h) FROM t ORDER BY id
SELECT skeys(h), svals(h) FROM t
SELECT id, key, value FROM t, each(h) ORDER BY 2
SELECT * FROM skeys('a=>1')
SELECT hstore(t), hstore(t.*), hstore(ROW(1, 'a')), t #= 'paid=>f, due=>NULL, other=>1', (populate_record(t, 'id=>7')).id FROM t ORDER BY id
? SELECT h['a'] FROM t ORDER BY id
? SELECT %% h FROM t ORDER BY id
? SELECT (each(h)).key FROM t ORDER BY 1
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 2
DROP EXTENSION hstore
DROP EXTENSION hstore CASCADE
SELECT * FROM t ORDER BY id

## unaccent (connected to it)
SELECT unaccent('é')
CREATE EXTENSION unaccent
SELECT unaccent('Œuvre à Łódź, Straße, Việt Nam, Ёлка й, Αθήνα, 東京 €5 “ok”'), unaccent('unaccent', 'é')
SELECT string_agg(chr(n) || unaccent(chr(n)), '' ORDER BY n) FILTER (WHERE unaccent(chr(n)) <> chr(n))
  FROM (VALUES (160, 168), (192, 328), (330, 383), (416, 417), (431, 432), (461, 476), (512, 539), (768, 866), (904, 974), (1024, 7423), (7680, 7833), (7840, 7929),
  (12352, 12543), (127744, 130000)) ranges (low, high), generate_series(low, high) n

## An audit trigger that is put on by a function (connected to it)
CREATE EXTENSION hstore
CREATE SCHEMA log
CREATE TABLE log.events (id serial, relation text, changed hstore, query text, address inet, application text, transaction bigint, process int, port int)
CREATE FUNCTION log.note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, public AS $$ BEGIN
  INSERT INTO log.events VALUES (DEFAULT, TG_RELID::regclass, hstore(NEW.*) - coalesce(hstore(OLD), ''), current_query(), inet_client_addr(),
  current_setting('application_name'), txid_current(), pg_backend_pid(), inet_client_port()); RETURN NULL; END $$
CREATE FUNCTION log.watch(target regclass, also regclass DEFAULT NULL) RETURNS regclass LANGUAGE plpgsql AS $$
  DECLARE number oid := target; name text := target; again regclass := name; r record; BEGIN
  EXECUTE 'CREATE TRIGGER note AFTER INSERT OR UPDATE ON ' || target || format(' FOR EACH ROW EXECUTE FUNCTION log.note(%L)', target);
  SELECT oid::regclass AS own, relname INTO r FROM pg_class WHERE oid = again;
  number := 'log.events'::regclass;
  RAISE NOTICE '% % % % % %', target, name, again = target, r, to_jsonb(r), number::regclass; RETURN r.own; END $$
CREATE TABLE "Accounts" (id int PRIMARY KEY, cents int)
CREATE TABLE log.other (id int)
SELECT log.watch('"Accounts"')
SELECT log.watch(schemaname || '.' || tablename) FROM pg_tables WHERE tablename = 'other'
SELECT log.watch('missing')
SELECT pg_get_function_arguments(oid), pg_get_function_result(oid), oid::regprocedure FROM pg_proc WHERE proname = 'watch'
SELECT to_regprocedure('log.watch(regclass, regclass)'), to_regprocedure('log.watch(int)'), to_regprocedure('pg_catalog.uuidv7()'), to_regproc('log.note')
CREATE FUNCTION columns_of(regclass) RETURNS text LANGUAGE sql AS 'SELECT $1 || '' '' || count(*) FROM pg_attribute WHERE attrelid = $1 AND attnum > 0'
SELECT columns_of('log.events'), columns_of('"Accounts"'::regclass::oid)
SET application_name = 'till'
INSERT INTO "Accounts" VALUES (1, 10)
UPDATE "Accounts" SET cents = 11; UPDATE "Accounts" SET cents = 12
BEGIN
UPDATE "Accounts" SET cents = 13
SELECT count(*) FROM log.events WHERE transaction = txid_current()
COMMIT
SELECT relation, changed, query, address = inet_client_addr() IS NOT FALSE, application, process = pg_backend_pid(), port IS NOT DISTINCT FROM inet_client_port() FROM log.events ORDER BY id
SELECT count(DISTINCT transaction), max(id) FROM log.events
DROP FUNCTION log.watch(regclass, regclass)

## A trigger changes fields by their names (connected to it)
CREATE TABLE t (id int, version int, tags text[], note varchar(3))
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RETURN jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[0], 7, 'tags', ARRAY['a b'], 'other', 1)); END $$
CREATE TRIGGER stamp BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION stamp('version')
INSERT INTO t VALUES (1, 1, NULL, 'x') RETURNING *
SELECT json_populate_record(t, '{"note": null}'), jsonb_populate_record(t, NULL), jsonb_populate_record(NULL::t, NULL), jsonb_populate_record(NULL::t, '{"id": 2}') FROM t
SELECT p.* FROM t, jsonb_populate_record(t, '{"id": 5}') p
SELECT jsonb_populate_record(t, '[1]') FROM t
SELECT jsonb_populate_record(t, '{"note": "long"}') FROM t

## Stored code changes settings (connected to it)
CREATE TABLE t (who text)
CREATE FUNCTION act_as(who text, is_local boolean) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.who', who, is_local) $$
CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.who', true); END $$
BEGIN
INSERT INTO t VALUES (who())
SELECT act_as('ann', false), who()
SELECT act_as('bob', true)
INSERT INTO t VALUES (who())
COMMIT
SHOW app.who
BEGIN; SELECT act_as('cy', true); INSERT INTO t VALUES (who()); SHOW app.who; COMMIT; SELECT who()
BEGIN; SELECT act_as('di', false); ROLLBACK
SELECT act_as('ed', false), 1 / count(*) FROM t WHERE false
SELECT who(), array_agg(who ORDER BY who) FROM t
DO $$ BEGIN BEGIN SET app.who = 'fay'; SET TIME ZONE 'Asia/Tokyo'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '% %', who(), '2027-01-01 00:00+00'::timestamptz; END; END $$
CREATE SCHEMA s
DO $$ BEGIN SET LOCAL search_path = s; SET LOCAL lock_timeout = '5s'; CREATE TABLE a (n int); END $$; CREATE TABLE b (n int)
CREATE TABLE c (n int)
DO $$ BEGIN EXECUTE 'SET search_path = s, public'; COMMIT; CREATE TABLE d (n int); END $$
SHOW search_path
RESET search_path
SELECT schemaname, tablename FROM pg_tables WHERE length(tablename) = 1 ORDER BY 2
CREATE FUNCTION in_tokyo(t timestamptz) RETURNS text LANGUAGE plpgsql SET search_path = public SET timezone = 'Asia/Tokyo' SET app.who = 'gus' SET jit = off AS $$
  DECLARE before text := who(); BEGIN SET LOCAL app.who = 'hal'; RETURN t || before || who(); END $$
SELECT in_tokyo('2027-01-01 00:00+00'), '2027-01-01 00:00+00'::timestamptz, who()
SELECT proconfig, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'in_tokyo'
DO $$ BEGIN RAISE NOTICE '% % %', current_setting('server_version_num')::int / 10000, current_setting('session_replication_role'), current_setting('search_path'); END $$
? DO $$ BEGIN SET ROLE postgres; END $$

## A statement reads a setting that its own calls change (connected to it)
CREATE TABLE t (id int, moment timestamptz DEFAULT '2027-01-01 00:00+00', who text)
INSERT INTO t VALUES (1), (2), (3)
CREATE FUNCTION set_actor(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.actor', id::text, true); END $$
CREATE FUNCTION set_zone(id int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('TimeZone', 'Etc/GMT+' || id, true) $$
CREATE FUNCTION actor() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('app.actor'); END $$
CREATE FUNCTION borrow(id int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE old int := current_setting('app.actor'); seen text; BEGIN
  PERFORM set_actor(id); seen := actor(); PERFORM set_actor(old); RETURN seen; END $$
? SELECT set_actor(id), current_setting('app.actor') FROM t
SET app.actor = ''
? SELECT set_actor(id), current_setting('app.actor')::int FROM t
SET app.actor = 0
? SELECT set_actor(id), current_setting('app.actor') FROM t
? SELECT current_setting('app.actor'), set_actor(id) FROM t
? SELECT set_actor(id), actor() FROM t
? SELECT own, current_setting('app.actor') FROM (SELECT set_actor(id) AS own FROM t) acted
? SELECT set_zone(id), current_setting('TimeZone') FROM t
? SELECT set_zone(id), moment::text, extract(hour FROM moment) FROM t
? SELECT set_zone(id), moment FROM t
? SELECT set_zone(id), (SELECT json_agg(moment) FROM t own WHERE own.id = t.id) FROM t
? UPDATE t SET who = set_actor(id) RETURNING current_setting('app.actor')
? DO $$ DECLARE r record; BEGIN FOR r IN SELECT set_config('app.actor', id::text, true), current_setting('app.actor') FROM t LOOP RAISE NOTICE '%', r; END LOOP; END $$
? SELECT current_setting('app.actor'), set_actor(7), current_setting('app.actor')
SELECT borrow(id), current_setting('app.actor'), actor() FROM t
SELECT set_actor(id), moment::text, current_setting('app.other', true) FROM t
DO $$ BEGIN FOR n IN 1..2 LOOP PERFORM set_config('app.actor', current_setting('app.actor') || n, true); END LOOP; RAISE NOTICE '%', actor(); END $$
CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_actor(NEW.id); RETURN NEW; END $$
CREATE TABLE u (id int, who text)
CREATE TRIGGER late AFTER INSERT ON u FOR EACH ROW EXECUTE FUNCTION act()
INSERT INTO u SELECT id, current_setting('app.actor') FROM t RETURNING who
CREATE TRIGGER early BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION act()
? INSERT INTO u SELECT id, current_setting('app.actor') FROM t RETURNING who

## Stored code uses sequences, locks and temporary tables (connected to it)
CREATE TABLE t (id serial, n int)
CREATE FUNCTION add() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('t')); INSERT INTO t (n) VALUES (0); INSERT INTO t (n) VALUES (1); RETURN currval('t_id_seq') + lastval(); END $$
CREATE FUNCTION last_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN lastval(); END $$
SELECT add()
INSERT INTO t (n) VALUES (2); SELECT last_id()
SELECT id, pg_try_advisory_xact_lock(1, id) FROM t WHERE id = 1
SELECT id, pg_advisory_xact_lock_shared(id) FROM t ORDER BY n DESC
CREATE FUNCTION staged() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  CREATE TEMP TABLE batch ON COMMIT DROP AS SELECT * FROM t; RETURN (SELECT count(*) FROM batch); END $$
SELECT staged()
SELECT staged()
CREATE FUNCTION pg_temp.twice(int) RETURNS int LANGUAGE sql AS 'SELECT 2 * $1'
CREATE TEMP TABLE doubled AS SELECT pg_temp.twice(n) FROM t

## currval in a function, from the platform's connection
CREATE TABLE t (id serial, n int)
CREATE FUNCTION add() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t (n) VALUES (pg_backend_pid()); RETURN currval('t_id_seq'); END $$
SELECT add() = add() - 1

## Aggregates (connected to it)
CREATE TABLE t (k int, n numeric, j jsonb, a int[], s text)
INSERT INTO t VALUES (1, 2, '{"a": 1}', '{1}', 'x'), (1, NULL, '{"a": 2, "b": 3}', '{2,3}', NULL), (1, 3.5, NULL, NULL, 'x'), (2, 4, '{}', '{}', 'y')
CREATE FUNCTION keep(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1'
CREATE AGGREGATE first(anyelement) (sfunc = keep, stype = anyelement, parallel = safe)
CREATE AGGREGATE merged(jsonb) (sfunc = jsonb_concat(jsonb, jsonb), stype = jsonb, initcond = '{}')
CREATE AGGREGATE product(numeric) (sfunc = numeric_mul, stype = numeric)
CREATE AGGREGATE joined(anycompatiblearray) (sfunc = array_cat, stype = anycompatiblearray)
CREATE TYPE sums AS (total numeric, weight numeric)
CREATE FUNCTION weigh(s sums, v numeric, w int) RETURNS sums LANGUAGE plpgsql AS $$ BEGIN RETURN (s.total + coalesce(v, 0) * w, s.weight + w)::sums; END $$
CREATE FUNCTION divide(sums) RETURNS numeric LANGUAGE sql AS 'SELECT round($1.total / nullif($1.weight, 0), 2)'
CREATE AGGREGATE weighted(numeric, int) (sfunc = weigh, stype = sums, finalfunc = divide, initcond = '(0,0)')
CREATE AGGREGATE product(numeric) (sfunc = numeric_mul, stype = numeric)
CREATE AGGREGATE wrong(int) (sfunc = missing, stype = int)
SELECT k, first(n ORDER BY n DESC), first(a ORDER BY n), merged(j ORDER BY n), product(n), joined(a ORDER BY n), weighted(n, k) FROM t GROUP BY k HAVING product(n) > 0 ORDER BY k
SELECT first(s), merged(j), product(n), weighted(n, k) FROM t WHERE false
SELECT product(DISTINCT k) FILTER (WHERE s IS NOT NULL), (first((n, k)::sums ORDER BY n)).total FROM t
SELECT n, product(n) OVER (ORDER BY n), public.first(n) OVER (ORDER BY n ROWS 1 PRECEDING) FROM t ORDER BY n
SELECT k, product(n) FROM t
SELECT 1 FROM t WHERE product(n) > 1
CREATE VIEW v AS SELECT k, product(n) FROM t GROUP BY k
ALTER FUNCTION weigh RENAME TO weigh_in
SELECT weighted(product, k) FROM v
SELECT aggfnoid, aggtransfn, aggfinalfn, aggtranstype::regtype, agginitval, prokind FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid WHERE pronamespace = 'public'::regnamespace ORDER BY proname
DROP FUNCTION keep
DROP FUNCTION product(numeric)
DROP AGGREGATE product(numeric)
DROP AGGREGATE IF EXISTS merged(jsonb), missing(int)
DROP FUNCTION keep CASCADE
SELECT first(1)

## Operators, and functions in SQL that cannot take their call's place (connected to it)
CREATE FUNCTION changed(a jsonb, b jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE STRICT AS $$
  SELECT coalesce(jsonb_object_agg(key, CASE WHEN jsonb_typeof(value) = 'object' AND b ? key THEN changed(value, b -> key) ELSE value END), '{}')
  FROM jsonb_each(a) WHERE value IS DISTINCT FROM b -> key $$
DROP OPERATOR IF EXISTS - (jsonb, jsonb)
CREATE OPERATOR - (leftarg = jsonb, rightarg = jsonb, procedure = changed)
CREATE OPERATOR public.- (leftarg = jsonb, rightarg = jsonb, function = public.changed)
COMMENT ON OPERATOR - (jsonb, jsonb) IS 'what differs'
SELECT '{"a": 1, "b": {"c": 2, "d": 3}, "e": 4}'::jsonb - '{"a": 1, "b": {"c": 2}}'::jsonb - ARRAY['e'], '{"a": 1}'::jsonb - 'a'::text, 3 - 1
SELECT '{"a": 1}'::jsonb - 'a' FROM pg_class
SELECT oprname, oprleft::regtype, oprcode FROM pg_operator WHERE oprnamespace = 'public'::regnamespace
DROP FUNCTION changed
DROP FUNCTION changed CASCADE
SELECT '{"a": 1}'::jsonb - 'a'
CREATE SEQUENCE s
CREATE FUNCTION twice(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT $1 + $1'
SELECT twice(nextval('s')) FROM generate_series(1, 3)
CREATE FUNCTION up_to(bigint) RETURNS SETOF bigint LANGUAGE sql AS 'SELECT generate_series(1, $1)'
CREATE FUNCTION pairs(int) RETURNS TABLE (a bigint, b bigint) LANGUAGE sql AS 'SELECT n, -n FROM up_to($1) n'
CREATE FUNCTION two_pairs() RETURNS TABLE (a bigint, b bigint) LANGUAGE sql AS 'SELECT pairs(2)'
SELECT up_to(2)
SELECT n, up_to(n) AS m FROM generate_series(0, 2) n ORDER BY n, m
SELECT ARRAY(SELECT up_to(nextval('s')))
SELECT pairs(2)
SELECT * FROM two_pairs()
CREATE TYPE leg AS (account text, cents numeric)
CREATE FUNCTION total(VARIADIC legs leg[]) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(cents) FROM unnest(legs)); END $$
SELECT total(('a', '1.50'), ROW('b', '2')), * FROM total(('c', '3'))
CREATE FUNCTION kin(name varchar) RETURNS varchar LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN split_part(kin.name, '-', 1); END; $$
CREATE TABLE streams (name text)
CREATE UNIQUE INDEX ON streams (kin(name))
INSERT INTO streams VALUES ('a-1'), ('b-1')
INSERT INTO streams VALUES ('a-2')
SELECT * FROM streams WHERE kin(name) = 'b'
CREATE TYPE "State" AS ENUM ('new')
ALTER TABLE streams ADD state "State" NOT NULL DEFAULT "State"('new')
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
DO $$ BEGIN EXECUTE E'INSERT INTO streams VALUES (\'c\'\n  \'-1\')'; END $$
CREATE FUNCTION fresh() RETURNS uuid LANGUAGE plpgsql AS 'BEGIN RETURN gen_random_uuid(); END'
SELECT count(DISTINCT id), max(name) FROM (SELECT DISTINCT ON (name) fresh() AS id, name FROM streams, generate_series(1, 3)) firsts
