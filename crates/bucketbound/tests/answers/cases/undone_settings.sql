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
