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
