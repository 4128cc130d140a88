## A ledger kept by triggers (connected to it)
CREATE TABLE accounts (id int PRIMARY KEY, gone int, cents bigint NOT NULL DEFAULT 0 CHECK (cents >= 0), version int NOT NULL,
  twice bigint GENERATED ALWAYS AS (2 * cents + version) STORED, name text UNIQUE)
ALTER TABLE accounts DROP gone
CREATE TABLE entries (id serial PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, cents bigint)
CREATE TABLE audit (n serial, said text)
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN IF NEW.name = 'skip' THEN RETURN NULL; END IF; NEW.version := coalesce(OLD.version, 0) + 1; NEW.name = lower(NEW.name); RETURN NEW; END $$
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO audit (said) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass, TG_NARGS, TG_ARGV[0],
  pg_trigger_depth(), to_jsonb(OLD), row_to_json(NEW.*))); RETURN coalesce(NEW, OLD); END $$
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET cents = cents + NEW.cents WHERE id = NEW.account; RETURN NULL; END $$
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION stamp()
CREATE TRIGGER tell BEFORE INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE PROCEDURE note('it''s', 2, three)
CREATE TRIGGER told AFTER UPDATE OF name, cents OR INSERT OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION note()
CREATE TRIGGER first BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON accounts EXECUTE FUNCTION note()
CREATE TRIGGER last AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON accounts FOR EACH STATEMENT EXECUTE FUNCTION note()
CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.cents <> 0) EXECUTE FUNCTION post()
CREATE TRIGGER moved AFTER UPDATE ON entries FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION note()
CREATE TRIGGER going BEFORE DELETE ON entries FOR EACH ROW EXECUTE FUNCTION note()
CREATE TRIGGER gone AFTER DELETE ON entries FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO accounts (id, name) VALUES (1, 'Ann'), (2, 'skip'), (3, 'Cy') RETURNING *
INSERT INTO accounts (id, name) SELECT id + 10, name || '2' FROM accounts ORDER BY id
INSERT INTO accounts (id, name) VALUES (4, 'ANN')
INSERT INTO accounts (id, name) VALUES (4, 'ANN'), (5, 'Di') ON CONFLICT (name) DO UPDATE SET cents = excluded.version RETURNING *
INSERT INTO accounts (id, name) VALUES (6, 'ANN') ON CONFLICT DO NOTHING
INSERT INTO entries (account, cents) VALUES (1, 100), (3, 0), (1, -30) RETURNING *
INSERT INTO entries (account, cents) VALUES (3, -1)
INSERT INTO entries (account, cents) SELECT id, cents FROM accounts WHERE id = 1
UPDATE accounts SET version = 7 WHERE id = 3 RETURNING *
UPDATE accounts SET name = 'skip' WHERE id = 3
UPDATE accounts SET name = 'none' WHERE id = 99
UPDATE entries SET cents = cents
UPDATE accounts SET id = 30 WHERE id = 3
DELETE FROM accounts WHERE id = 30 RETURNING *
MERGE INTO accounts a USING (VALUES (5)) v (id) ON a.id = v.id WHEN MATCHED THEN UPDATE SET cents = 5 WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id)
SELECT * FROM accounts ORDER BY id
SELECT * FROM audit ORDER BY n
WITH made AS (INSERT INTO entries (account, cents) VALUES (5, 5) RETURNING id) SELECT * FROM made
WITH changed AS (UPDATE accounts SET name = 'EVE' WHERE id = 5 RETURNING *) SELECT * FROM changed
TRUNCATE audit
ALTER TABLE accounts DISABLE TRIGGER USER, ENABLE ALWAYS TRIGGER stamp, ENABLE REPLICA TRIGGER last
UPDATE accounts SET cents = 1 WHERE id = 1 RETURNING *
SET session_replication_role = replica
UPDATE accounts SET cents = 2 WHERE id = 1 RETURNING *
INSERT INTO entries (account, cents) VALUES (1, 100)
RESET session_replication_role
ALTER TABLE accounts DISABLE TRIGGER nothing
SELECT tgname, tgtype, tgenabled, tgnargs, tgattr::text, tgargs, tgisinternal, tgfoid::regproc, pg_get_triggerdef(oid), pg_get_triggerdef(oid, true)
  FROM pg_trigger WHERE NOT tgisinternal ORDER BY tgname
SELECT trigger_name, event_manipulation, action_order, action_condition, action_statement, action_orientation, action_timing FROM information_schema.triggers ORDER BY 1, 2
SELECT trigger_name, event_object_column FROM information_schema.triggered_update_columns ORDER BY 1, 2
ALTER TABLE accounts ENABLE TRIGGER ALL
TRUNCATE accounts CASCADE
SELECT said FROM audit ORDER BY n
CREATE TRIGGER post AFTER INSERT ON entries EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER INSERT ON entries EXECUTE FUNCTION nothing()
CREATE TRIGGER bad AFTER INSERT ON nothing EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER INSERT ON entries FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.nothing = 1) EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.id) EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER INSERT ON entries WHEN (NEW.id = 1) EXECUTE FUNCTION post()
CREATE TRIGGER bad AFTER UPDATE OF nothing ON entries EXECUTE FUNCTION post()
ALTER TABLE entries RENAME cents TO amount
ALTER TABLE entries DROP amount
? ALTER TABLE entries ALTER amount TYPE numeric
DROP FUNCTION note
ALTER TRIGGER post ON entries RENAME TO posted
COMMENT ON TRIGGER posted ON entries IS 'Keeps balances'
DROP FUNCTION note CASCADE
DROP TRIGGER IF EXISTS nothing ON entries
DROP TRIGGER nothing ON entries
CREATE OR REPLACE TRIGGER stamp BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION stamp()
SELECT pg_get_triggerdef(oid), obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE NOT tgisinternal ORDER BY tgname
ALTER TABLE entries DROP amount CASCADE
DROP TRIGGER stamp ON accounts
DROP FUNCTION stamp, post

## Triggers that change their own table
CREATE TABLE t (id int, n int)
CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SELECT coalesce(max(n), 0) + 1 INTO NEW.n FROM t; RETURN NEW; END'
CREATE TRIGGER number BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION number()
CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (NEW.id * 10); RETURN NEW; END'
CREATE TRIGGER again AFTER INSERT ON t FOR EACH ROW WHEN (pg_trigger_depth() < 2) EXECUTE FUNCTION again()
INSERT INTO t SELECT generate_series(1, 2)
SELECT * FROM t ORDER BY n
CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = n + 1 WHERE id = 2; RETURN OLD; END'
CREATE TRIGGER meddle BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle()
? DELETE FROM t WHERE id < 3
DELETE FROM t WHERE id = 2
DELETE FROM t WHERE id = 1
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '% is not allowed', TG_OP USING ERRCODE = 'BB002'; END $$
CREATE TRIGGER forbid BEFORE UPDATE OR TRUNCATE ON t EXECUTE FUNCTION forbid()
UPDATE t SET n = 0 WHERE false
TRUNCATE t
DO $$ BEGIN INSERT INTO t VALUES (3); DELETE FROM t; EXCEPTION WHEN SQLSTATE 'BB002' THEN INSERT INTO t VALUES (4); END $$
SELECT * FROM t ORDER BY n, id
CREATE TABLE parents (id int PRIMARY KEY)
CREATE TABLE children (parent int REFERENCES parents)
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parents VALUES (NEW.parent); RETURN NEW; EXCEPTION WHEN unique_violation THEN RETURN NEW; END'
CREATE TRIGGER adopt BEFORE INSERT ON children FOR EACH ROW EXECUTE FUNCTION adopt()
INSERT INTO children SELECT n / 2 FROM t
SELECT * FROM parents ORDER BY 1

## A BEFORE trigger writes the rows of its own statement (connected to it)
CREATE TABLE t (id int PRIMARY KEY, v int)
CREATE TABLE heap (id int UNIQUE, v int)
CREATE TABLE deed (event text, sql text, goes_on bool DEFAULT true)
CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE d deed; BEGIN
  SELECT * INTO d FROM deed WHERE event = TG_OP AND pg_trigger_depth() = 1;
  IF FOUND THEN BEGIN EXECUTE d.sql USING coalesce(OLD.id, NEW.id); EXCEPTION WHEN division_by_zero THEN END; END IF;
  IF NOT d.goes_on THEN RETURN NULL; END IF; RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER meddle BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION meddle()
CREATE TRIGGER meddle BEFORE INSERT ON heap FOR EACH ROW EXECUTE FUNCTION meddle()
INSERT INTO t VALUES (1, 0), (2, 0)
INSERT INTO deed VALUES ('INSERT', 'INSERT INTO t VALUES ($1, 0)')
INSERT INTO t VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET v = 5
UPDATE deed SET sql = 'INSERT INTO heap VALUES ($1, 0)'
INSERT INTO heap VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET v = 5
INSERT INTO heap VALUES (3, 1) ON CONFLICT DO NOTHING
UPDATE deed SET sql = 'UPDATE t SET v = v WHERE id = $1'
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 5
UPDATE deed SET event = 'UPDATE'
UPDATE t SET v = 1 WHERE id = 1
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 5
MERGE INTO t USING (VALUES (1)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = 5
UPDATE deed SET sql = 'DELETE FROM t WHERE id = $1 + 1; INSERT INTO t VALUES (2, 0) ON CONFLICT DO NOTHING'
? UPDATE t SET v = 1
UPDATE deed SET sql = 'UPDATE t SET v = 7 WHERE id = $1 + 1', goes_on = false
? UPDATE t SET v = 1
UPDATE deed SET event = 'DELETE', sql = 'UPDATE t SET v = 8 WHERE id = $1'
? DELETE FROM t
DELETE FROM t WHERE id = 1
UPDATE deed SET sql = 'UPDATE t SET v = 9 WHERE id = $1; SELECT 1 / (v - 9) FROM t', goes_on = true
DELETE FROM t WHERE id = 2
SELECT * FROM t ORDER BY id

## Entries must balance when their transaction ends (connected to it)
CREATE TABLE entries (id serial PRIMARY KEY, journal int, cents int)
CREATE TABLE seen (n serial, said text)
CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO seen (said) VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD.cents, NEW.cents, now() > '2020-01-01', (SELECT count(*) FROM entries)));
  IF (SELECT sum(cents) FROM entries WHERE journal = coalesce(NEW.journal, OLD.journal)) <> 0 THEN RAISE 'unbalanced' USING ERRCODE = '23514'; END IF; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT OR UPDATE OR DELETE ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced()
CREATE CONSTRAINT TRIGGER large AFTER INSERT ON entries DEFERRABLE FOR EACH ROW WHEN (NEW.cents > 99) EXECUTE FUNCTION balanced()
CREATE CONSTRAINT TRIGGER huge AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.cents > 999) EXECUTE FUNCTION balanced()
INSERT INTO entries (journal, cents) VALUES (1, 5)
INSERT INTO entries (journal, cents) VALUES (1, 5), (1, -5)
BEGIN
INSERT INTO entries (journal, cents) VALUES (2, 7)
SAVEPOINT s
INSERT INTO entries (journal, cents) VALUES (3, 1)
ROLLBACK TO s
INSERT INTO entries (journal, cents) VALUES (2, -7)
COMMIT
BEGIN
DELETE FROM entries WHERE cents = 7
COMMIT
BEGIN; INSERT INTO entries (journal, cents) VALUES (4, 100); INSERT INTO entries (journal, cents) VALUES (4, -100); COMMIT
ROLLBACK
BEGIN; SET CONSTRAINTS large DEFERRED; INSERT INTO entries (journal, cents) VALUES (4, 100); INSERT INTO entries (journal, cents) VALUES (4, -100);
  SET CONSTRAINTS large IMMEDIATE; UPDATE entries SET cents = -cents WHERE journal = 1; COMMIT
BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO entries (journal, cents) VALUES (5, 200); INSERT INTO entries (journal, cents) VALUES (5, -200); COMMIT
BEGIN; SET CONSTRAINTS huge DEFERRED
ROLLBACK
BEGIN; INSERT INTO entries (journal, cents) VALUES (6, 1); SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
BEGIN; INSERT INTO entries (journal, cents) VALUES (6, 1); TRUNCATE entries
ROLLBACK
BEGIN; INSERT INTO entries (journal, cents) VALUES (6, 0); SET CONSTRAINTS ALL IMMEDIATE; TRUNCATE entries; ROLLBACK
DO $$ BEGIN BEGIN INSERT INTO entries (journal, cents) VALUES (7, 1); SET CONSTRAINTS balanced IMMEDIATE; EXCEPTION WHEN check_violation THEN END; END $$
SELECT said FROM seen ORDER BY n
SELECT journal, cents FROM entries ORDER BY id
SELECT pg_get_triggerdef(t.oid), tgdeferrable, tginitdeferred, contype, pg_get_constraintdef(c.oid) FROM pg_trigger t JOIN pg_constraint c ON c.oid = tgconstraint ORDER BY tgname

## Transition tables (connected to it)
CREATE TABLE parents (id int PRIMARY KEY, gone int, name text)
ALTER TABLE parents DROP gone
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE, older int REFERENCES children ON DELETE CASCADE)
CREATE TABLE seen (n serial, said text)
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE was text; BEGIN
  IF TG_OP <> 'INSERT' THEN EXECUTE 'SELECT string_agg(o::text, '' '' ORDER BY id) FROM before o' INTO was; END IF;
  IF TG_OP = 'DELETE' THEN INSERT INTO seen (said) VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, was));
  ELSE INSERT INTO seen (said) SELECT concat_ws(' ', TG_NAME, was, jsonb_agg(to_jsonb(a) ORDER BY id)) FROM after a; END IF; RETURN NULL; END $$
CREATE TRIGGER added AFTER INSERT ON parents REFERENCING NEW TABLE AS after EXECUTE FUNCTION tell()
CREATE TRIGGER added AFTER INSERT ON children REFERENCING NEW TABLE after FOR EACH ROW EXECUTE FUNCTION tell()
CREATE TRIGGER changed AFTER UPDATE ON parents REFERENCING NEW TABLE AS after OLD TABLE AS before EXECUTE FUNCTION tell()
CREATE TRIGGER gone AFTER DELETE ON parents REFERENCING OLD TABLE AS before EXECUTE FUNCTION tell()
CREATE TRIGGER gone AFTER DELETE ON children REFERENCING OLD TABLE AS before EXECUTE FUNCTION tell()
CREATE TRIGGER wrong AFTER DELETE ON children REFERENCING NEW TABLE AS after EXECUTE FUNCTION tell()
CREATE TRIGGER wrong BEFORE UPDATE ON children REFERENCING NEW TABLE AS after EXECUTE FUNCTION tell()
CREATE TRIGGER wrong AFTER UPDATE ON children REFERENCING NEW TABLE AS a OLD TABLE AS a EXECUTE FUNCTION tell()
INSERT INTO parents VALUES (1, 'a'), (2, 'b')
INSERT INTO parents VALUES (2, 'c'), (3, 'd') ON CONFLICT (id) DO UPDATE SET name = excluded.name
COPY parents FROM STDIN \data 4	e|5	f
UPDATE parents SET name = 'none' WHERE false
WITH one AS (INSERT INTO parents VALUES (6, 'g')) INSERT INTO parents VALUES (7, 'h')
INSERT INTO children VALUES (1, 1, NULL), (2, 2, NULL), (3, 3, 1), (4, 3, 3)
DELETE FROM parents WHERE id < 3
SELECT said FROM seen ORDER BY n
SELECT pg_get_triggerdef(oid), tgoldtable, tgnewtable FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1

## Triggers on a view (connected to it)
CREATE TABLE people (id serial PRIMARY KEY, name text)
CREATE TABLE purses (person int, cents int)
CREATE TABLE seen (n serial, said text)
CREATE VIEW accounts AS SELECT id, name, cents FROM people JOIN purses ON person = id
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO seen (said) VALUES (concat_ws(' ', TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, OLD, NEW));
  IF TG_LEVEL = 'STATEMENT' OR NEW.name = 'skip' THEN RETURN NULL;
  ELSIF TG_OP = 'INSERT' THEN INSERT INTO people (name) VALUES (NEW.name) RETURNING id INTO NEW.id; INSERT INTO purses VALUES (NEW.id, NEW.cents);
  ELSIF TG_OP = 'UPDATE' THEN UPDATE purses SET cents = NEW.cents WHERE person = OLD.id;
  ELSE DELETE FROM purses WHERE person = OLD.id; RETURN OLD; END IF; RETURN NEW; END $$
CREATE TRIGGER keep INSTEAD OF INSERT OR UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep()
CREATE TRIGGER last AFTER INSERT OR UPDATE OR DELETE ON accounts EXECUTE FUNCTION keep()
CREATE TRIGGER wrong BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION keep()
CREATE TRIGGER wrong INSTEAD OF INSERT ON people FOR EACH ROW EXECUTE FUNCTION keep()
INSERT INTO accounts (name, cents) VALUES ('ann', 5), ('skip', 6), ('bob', 7) RETURNING *
INSERT INTO accounts (name, cents) SELECT name || '2', cents FROM accounts WHERE id = 1
COPY accounts (name) FROM STDIN \data cy
UPDATE accounts a SET cents = a.cents + 1 WHERE name < 'c' RETURNING id, cents
UPDATE accounts SET cents = v FROM (VALUES (1, 50)) more (who, v) WHERE id = who RETURNING name, v
DELETE FROM accounts WHERE id = 2
CREATE TRIGGER remove INSTEAD OF DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION keep()
CREATE OR REPLACE VIEW accounts AS SELECT id, name, cents, 2 * cents AS twice FROM people JOIN purses ON person = id
ALTER VIEW accounts RENAME TO holders
DELETE FROM holders WHERE id = 2 RETURNING *
SELECT * FROM holders ORDER BY id
SELECT said FROM seen ORDER BY n
SELECT pg_get_triggerdef(oid, true), tgtype FROM pg_trigger ORDER BY 1
SELECT is_updatable, is_trigger_updatable, is_trigger_deletable FROM information_schema.views WHERE table_name = 'holders'
DROP FUNCTION keep
DROP FUNCTION keep CASCADE
DELETE FROM holders

## A volatile function of one query runs for each row (connected to it)
CREATE FUNCTION new_id() RETURNS text LANGUAGE sql AS 'SELECT t || gen_random_uuid() FROM (SELECT clock_timestamp()::text AS t) s'
CREATE TABLE things (id text DEFAULT new_id(), n int)
INSERT INTO things (n) SELECT generate_series(1, 5)
SELECT count(DISTINCT id) FROM things
