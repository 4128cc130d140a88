## An application's setting is empty once it has been undone (connected to it)
CREATE TABLE t AS SELECT 1 AS a; CREATE FUNCTION seen(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN current_setting(name, true); END'
SET app.a = '1'
RESET ALL
SELECT current_setting('app.a', true), seen('app.a'), seen('app.never') FROM t
BEGIN; SET LOCAL app.b = '1'; COMMIT
SHOW app.b
BEGIN; SET app.c = '1'; ROLLBACK
SELECT current_setting('app.c')
BEGIN; SAVEPOINT s; SET app.d = '1'; ROLLBACK TO s; SELECT seen('app.d'); COMMIT
SELECT set_config('app.e', '1', true)
SET app.f = '1'; SELECT a / 0 FROM t; SET app.never = '1'
DO $$ BEGIN PERFORM set_config('app.g', '1', true); END $$
SET app.h = 'kept'
BEGIN; SET app.h = 'undone'; SET app.i = '1'; ROLLBACK
SELECT name, seen('app.' || name) FROM unnest('{a,b,c,d,e,f,h,i,never}'::text[]) name ORDER BY 1
DISCARD ALL
SELECT name, seen('app.' || name) FROM unnest('{a,b,c,d,e,f,h,i,never}'::text[]) name ORDER BY 1
SELECT seen('app.g')

## So is one that only stored code has set (connected to it)
CREATE FUNCTION seen(name text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN current_setting(name, true); END'
DO $$ BEGIN PERFORM set_config('app.actor', 'ann', false); RAISE 'no'; END $$
SELECT current_setting('app.actor', true)
CREATE FUNCTION caught(name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
  BEGIN PERFORM set_config(name, '1', true); RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN current_setting(name); END $$
SELECT caught('app.a')
BEGIN; SELECT caught('app.b'); SELECT seen('app.b'); ROLLBACK
CREATE FUNCTION c() RETURNS text LANGUAGE plpgsql SET app.c = '1' AS $$ BEGIN RETURN seen('app.c'); END $$
CREATE FUNCTION failing(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(name, '1', true); RAISE 'no'; END $$
SELECT c(); SELECT current_setting('app.c', true), seen('app.c')
BEGIN; SAVEPOINT s
SELECT failing('app.d')
ROLLBACK TO s; SELECT seen('app.d'); COMMIT
SELECT caught('app.e'); SELECT failing('app.f'); SELECT caught('app.never')
CREATE TABLE t (a int); CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM caught('app.g'); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()
INSERT INTO t VALUES (1)
DO $$ BEGIN PERFORM set_config('app.h', '1', false); ROLLBACK; INSERT INTO t VALUES (length(seen('app.h'))); END $$
TABLE t ORDER BY 1
SELECT name, seen('app.' || name) FROM unnest('{actor,a,b,c,d,e,f,g,h,never}'::text[]) name ORDER BY 1
