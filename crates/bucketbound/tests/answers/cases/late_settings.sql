## a deferred trigger has the settings of its COMMIT (connected to it)
CREATE TABLE t (n int); CREATE TABLE log (n int, actor text, shown text, application text)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.n, current_setting('app.actor'),
  timestamptz '2026-01-01 00:00Z'::text, current_setting('application_name')); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
CREATE FUNCTION act(who text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.actor', who, true); END $$
SET app.actor = 'nobody'; SET application_name = 'till'
BEGIN; SET LOCAL app.actor = 'ann'; INSERT INTO t VALUES (1)
SET LOCAL app.actor = 'bob'
COMMIT
BEGIN; INSERT INTO t VALUES (2); SET LOCAL app.actor = 'cy'; SET LOCAL TIME ZONE 'Asia/Tokyo'; COMMIT
INSERT INTO t VALUES (3); SET application_name = 'back office'
BEGIN; SAVEPOINT a; INSERT INTO t VALUES (4); SAVEPOINT b; SET LOCAL app.actor = 'dee'; INSERT INTO t VALUES (5)
ROLLBACK TO b
COMMIT
BEGIN; INSERT INTO t VALUES (6); SET LOCAL app.actor = 'eve'; SELECT act('fay'); COMMIT
BEGIN; INSERT INTO t VALUES (7); SET LOCAL app.actor = 'gus'; SELECT count(*) FROM t; COMMIT
BEGIN; INSERT INTO t VALUES (8)
SELECT act('hal')
SET LOCAL app.actor = 'ida'
COMMIT
BEGIN; INSERT INTO t VALUES (9)
SELECT act('jo')
COMMIT
BEGIN; INSERT INTO t VALUES (10)
CREATE TEMP TABLE log (n int, actor text, shown text, application text)
COMMIT
SELECT * FROM public.log ORDER BY n
SELECT * FROM log ORDER BY n

## a merchant's deferred trigger has the settings of the platform's COMMIT
CREATE TABLE t (n int); CREATE TABLE log (n int, actor text, shown text, application text)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.n, current_setting('app.actor'),
  timestamptz '2026-01-01 00:00Z'::text, current_setting('application_name')); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
CREATE FUNCTION act(who text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.actor', who, true); END $$
SET app.actor = 'nobody'; SET application_name = 'till'
BEGIN; SET LOCAL app.actor = 'ann'; INSERT INTO t VALUES (1)
SET LOCAL app.actor = 'bob'
COMMIT
BEGIN; INSERT INTO t VALUES (2); SET LOCAL app.actor = 'cy'; SET LOCAL TIME ZONE 'Asia/Tokyo'; COMMIT
INSERT INTO t VALUES (3); SET application_name = 'back office'
BEGIN; SAVEPOINT a; INSERT INTO t VALUES (4); SAVEPOINT b; SET LOCAL app.actor = 'dee'; INSERT INTO t VALUES (5)
ROLLBACK TO b
COMMIT
BEGIN; INSERT INTO t VALUES (6); SET LOCAL app.actor = 'eve'; SELECT act('fay'); COMMIT
BEGIN; INSERT INTO t VALUES (7); SET LOCAL app.actor = 'gus'; SELECT count(*) FROM t; COMMIT
SELECT * FROM log ORDER BY n

## A deferred trigger sees the role, the draws and the mode of its COMMIT (connected to it)
CREATE ROLE lt_clerk; CREATE SEQUENCE q; CREATE TABLE t (n int, asked text); CREATE TABLE log (n int, seen text); GRANT ALL ON t, log TO lt_clerk
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO log VALUES (%s, %s)', NEW.n, NEW.asked); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER f AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()
BEGIN; SET ROLE lt_clerk; INSERT INTO t VALUES (1, 'current_user'); RESET ROLE; COMMIT
BEGIN; INSERT INTO t VALUES (2, 'current_user'); SET LOCAL ROLE lt_clerk; COMMIT
BEGIN; INSERT INTO t VALUES (3, 'nextval(''q'')'); SET LOCAL ROLE lt_clerk; COMMIT
INSERT INTO t VALUES (4, 'current_user'); SET ROLE lt_clerk
RESET ROLE
BEGIN; SELECT nextval('q'); INSERT INTO t VALUES (4 + currval('q'), 'currval(''q'')'); SELECT nextval('q'); COMMIT
BEGIN; INSERT INTO t VALUES (6, 'lastval()'), (7, 'statement_timestamp() > now()'), (8, 'current_query()')
SELECT nextval('q')
COMMIT
BEGIN; INSERT INTO t VALUES (9, '1'); SET TRANSACTION READ ONLY; COMMIT
TABLE log ORDER BY 1

## A procedure keeps its session across a COMMIT (connected to it)
CREATE SEQUENCE q; CREATE TABLE t (n int, seen text)
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'drew %', nextval('q'); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER f AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.n = 3) EXECUTE FUNCTION f()
CREATE PROCEDURE p(n int) LANGUAGE plpgsql AS $$ BEGIN IF n = 2 THEN PERFORM currval('q'); END IF;
  INSERT INTO t VALUES (n, nextval('q')); COMMIT; INSERT INTO t VALUES (-n, currval('q') || current_setting('DateStyle')); END $$
CALL p(1)
CALL p(2)
SELECT pg_advisory_lock(1)
CALL p(3)
TABLE t ORDER BY 1

## READ ONLY ends with its savepoint, before deferred triggers fire (connected to it)
CREATE TABLE bills (id int); CREATE TABLE seen (id int)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (NEW.id); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON bills INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
BEGIN; INSERT INTO bills VALUES (1); SAVEPOINT inner_work; SET TRANSACTION READ ONLY; COMMIT
TABLE seen

## A deferred trigger runs as the role that a query without BEGIN ends with (connected to it)
CREATE ROLE late_clerk; CREATE TABLE loans (cents int); CREATE TABLE checked (who text); GRANT ALL ON loans, checked TO late_clerk
DO $$ BEGIN EXECUTE format('GRANT CONNECT ON DATABASE %I TO late_clerk', current_database()); END $$
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO checked VALUES (current_user); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON loans INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
SET ROLE late_clerk; INSERT INTO loans VALUES (1); RESET ROLE
TABLE checked
