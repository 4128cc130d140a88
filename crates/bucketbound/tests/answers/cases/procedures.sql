## Procedures that commit (connected to it)
CREATE TABLE t (id serial PRIMARY KEY, a int UNIQUE)
CREATE PROCEDURE fill(n int, INOUT total int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN 1..n LOOP DECLARE twice int := 2 * i; BEGIN INSERT INTO t (a) VALUES (i); RAISE NOTICE 'at %', i; twice := twice + 1;
  IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF; total := total + twice; END; END LOOP; END $$
CALL fill(5)
SELECT currval('t_id_seq')
CALL fill(3)
BEGIN
CALL fill(1)
ROLLBACK
SELECT * FROM t ORDER BY id
DO $$ DECLARE r record; x text; c CURSOR FOR SELECT a FROM t ORDER BY a DESC; BEGIN
  FOR r IN SELECT * FROM t ORDER BY id LOOP UPDATE t SET a = a + 10 WHERE id = r.id; COMMIT; END LOOP;
  <<outer>> FOREACH x IN ARRAY '{a,b,c}'::text[] LOOP CASE x WHEN 'a' THEN x := 'c'; COMMIT; WHEN 'b' THEN LOOP COMMIT; EXIT outer; END LOOP; END CASE; END LOOP;
  FOR k IN c LOOP INSERT INTO t (a) VALUES (-k.a); COMMIT; DELETE FROM t; ROLLBACK; END LOOP;
  RAISE NOTICE '% % %', r, x, FOUND; DELETE FROM t; PERFORM 1 / 0; END $$
DO $$ BEGIN INSERT INTO t (a) VALUES (50); BEGIN INSERT INTO t (a) VALUES (50); EXCEPTION WHEN unique_violation THEN
  ROLLBACK; INSERT INTO t (a) VALUES (SQLSTATE::int); COMMIT; RAISE; END; END $$
DO $$ BEGIN BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN END; END $$
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE t SET a = a RETURNING a LOOP COMMIT; END LOOP; END $$
DO $$ DECLARE began timestamptz := now(); BEGIN CREATE TABLE kept (a int); COMMIT; CREATE TABLE lost (a int); ROLLBACK; ASSERT now() > began; END $$
SELECT to_regclass('kept') IS NULL, to_regclass('lost') IS NULL
CREATE FUNCTION commits() RETURNS int LANGUAGE plpgsql AS 'BEGIN COMMIT; RETURN 1; END'
SELECT commits()
? DO 'BEGIN DO $$ BEGIN COMMIT; END $$; END'
SELECT a FROM t ORDER BY a

## Cursors that leave their function (connected to it)
CREATE TABLE t (id int PRIMARY KEY, name text)
INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL)
CREATE FUNCTION above(c refcursor, least_id int) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT * FROM t WHERE id > least_id ORDER BY id; RETURN c; END'
CREATE FUNCTION next_of(c refcursor) RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FETCH c INTO r; RETURN r.name; END'
CREATE FUNCTION two() RETURNS SETOF refcursor LANGUAGE plpgsql AS $$ DECLARE one CURSOR FOR SELECT id FROM t ORDER BY id; BEGIN
  OPEN one; MOVE one; RETURN NEXT one; RETURN NEXT above('other', 2); END $$
CREATE PROCEDURE report(INOUT c refcursor) LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR EXECUTE 'SELECT count(*) FROM t'; END $$
SELECT next_of(above(NULL, 1))
BEGIN
SELECT above('c', 0)
DELETE FROM t WHERE id = 2
FETCH 2 FROM c
SELECT * FROM two() AS result
FETCH ALL one
FETCH ALL other
CLOSE c
CALL report('c')
FETCH c
COMMIT
FETCH c
SELECT above('c', 0); FETCH ALL c
SELECT above('c', 0), above('c', 1)
SELECT above(1, 1)
? SELECT above('c', 0); SELECT next_of('c')
SELECT pg_get_functiondef(oid), prorettype FROM pg_proc WHERE proname IN ('above', 'two', 'report') ORDER BY proname
