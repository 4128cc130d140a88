## a trigger reads what an earlier request drew (connected to it)
CREATE TABLE invoices (id serial PRIMARY KEY, cents int); CREATE TABLE lines (id serial, invoice bigint, patience text)
CREATE FUNCTION link() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.invoice := currval('invoices_id_seq');
  NEW.patience := current_setting('lock_timeout'); RETURN NEW; END $$
CREATE TRIGGER link BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION link()
BEGIN
INSERT INTO invoices (cents) VALUES (1)
SET lock_timeout = '1s'; INSERT INTO invoices (cents) VALUES (2); INSERT INTO lines DEFAULT VALUES; SET lock_timeout = '2s'; SAVEPOINT a;
  INSERT INTO invoices (cents) VALUES (3); INSERT INTO lines DEFAULT VALUES; SET lock_timeout = '3s'
COMMIT
SELECT * FROM lines ORDER BY id
SELECT * FROM invoices ORDER BY id

## lastval after its sequence was rolled back (connected to it)
BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); SELECT 1 / (count(*) - 1) FROM s
ROLLBACK
SELECT lastval()

## a function's cursor needs a name that is free (connected to it)
CREATE FUNCTION opened(name refcursor, n int) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN name FOR SELECT n; RETURN name; END $$
CREATE FUNCTION tries(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN opened('c', n); EXCEPTION WHEN duplicate_cursor THEN RETURN 'taken'; END $$
CREATE TABLE t (n int)
BEGIN
SELECT opened('c', 1)
SAVEPOINT a
SELECT opened('c', 2)
ROLLBACK TO a
SELECT tries(3)
FETCH ALL FROM c
CLOSE c
SELECT opened('c', 4); FETCH ALL FROM c; CLOSE ALL; SELECT opened('c', 5); INSERT INTO t VALUES (1); SELECT tries(6)
FETCH ALL FROM c
COMMIT
BEGIN; INSERT INTO t VALUES (2); SELECT opened('c', 1); SELECT opened('c', 2); COMMIT
ROLLBACK
SELECT opened('c', 1); SELECT opened('c', 2)
SELECT opened('ccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc1', 1) IS NULL; SELECT opened('ccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc2', 2) IS NULL
SELECT opened('c', 1); COMMIT; SELECT opened('c', 2)
BEGIN; SAVEPOINT a; SELECT opened('c', 1); ROLLBACK TO a; SELECT opened('c', 2); SAVEPOINT b; SELECT tries(3); FETCH c; COMMIT
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT 7; SELECT tries(1); COMMIT
SELECT opened('c', 1)
FETCH c
CLOSE c
SELECT opened('c', 1)
TABLE t

## so does one in a database that the client names
CREATE FUNCTION opened(name refcursor, n int) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN name FOR SELECT n; RETURN name; END $$
BEGIN; SELECT opened('c', 1); SAVEPOINT a
SELECT opened('c', 2)
ROLLBACK TO a; FETCH c; CLOSE c; SELECT opened('c', 3); FETCH c; COMMIT

## a table stays as it is under its session's cursor (connected to it)
CREATE TABLE t (n int PRIMARY KEY, m int); CREATE TABLE other (n int); CREATE TABLE child (n int REFERENCES t); INSERT INTO t VALUES (1), (2)
CREATE VIEW v AS SELECT n FROM t; CREATE MATERIALIZED VIEW mv AS SELECT n FROM t
CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'f'; BEGIN OPEN c FOR SELECT n FROM other; RETURN c; END $$
BEGIN; DECLARE c CURSOR FOR SELECT n FROM v ORDER BY n; SAVEPOINT a
TRUNCATE t CASCADE
ROLLBACK TO a; DROP TABLE t CASCADE
ROLLBACK TO a; DROP SCHEMA public CASCADE
ROLLBACK TO a; ALTER TABLE t ADD COLUMN more int
ROLLBACK TO a; ALTER TABLE t ALTER m SET DEFAULT 1
ROLLBACK TO a; ALTER TABLE t SET (fillfactor = 70)
ROLLBACK TO a; ALTER TABLE t OWNER TO postgres
ROLLBACK TO a; ALTER TABLE t ENABLE ROW LEVEL SECURITY
ROLLBACK TO a; CREATE INDEX ON t (m)
ROLLBACK TO a; ALTER TABLE child DROP CONSTRAINT child_n_fkey
ROLLBACK TO a; DO $$ BEGIN TRUNCATE t CASCADE; END $$
ROLLBACK TO a; ALTER TABLE t RENAME TO u; DROP TABLE u CASCADE
ROLLBACK TO a; ALTER TABLE t RENAME m TO k; COMMENT ON TABLE t IS 'read'; DROP VIEW v; TRUNCATE other, child; DROP TABLE child
ROLLBACK TO a; FETCH ALL FROM c; TRUNCATE t CASCADE
ROLLBACK TO a; CLOSE c; TRUNCATE t CASCADE; ROLLBACK
BEGIN; DECLARE c CURSOR FOR TABLE mv; REFRESH MATERIALIZED VIEW mv
ROLLBACK
BEGIN; SAVEPOINT a; DECLARE c CURSOR FOR TABLE other; ROLLBACK TO a; TRUNCATE other; COMMIT
BEGIN; DECLARE c CURSOR WITH HOLD FOR TABLE other; TRUNCATE other; COMMIT
ROLLBACK
DECLARE held CURSOR WITH HOLD FOR TABLE other
TRUNCATE other
BEGIN; SELECT opened(); TRUNCATE other; COMMIT
ROLLBACK
BEGIN; SELECT opened(); SAVEPOINT a
TRUNCATE other
ROLLBACK TO a; CLOSE f; TRUNCATE other; COMMIT
BEGIN; CREATE TEMP TABLE mine (n int) ON COMMIT DROP; DECLARE c CURSOR FOR TABLE mine; COMMIT
DO $$ DECLARE c CURSOR FOR TABLE other; BEGIN OPEN c; TRUNCATE other; END $$
DO $$ DECLARE c CURSOR FOR TABLE other; BEGIN OPEN c; CLOSE c; TRUNCATE other; END $$
DO $$ DECLARE r record; BEGIN FOR r IN TABLE t LOOP ALTER TABLE t ADD COLUMN more int; END LOOP; END $$
DO $$ DECLARE r record; BEGIN FOR r IN TABLE t LOOP TRUNCATE other; END LOOP; ALTER TABLE t ADD COLUMN more int; END $$

## and so does a partition
CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)
BEGIN; DECLARE c CURSOR FOR TABLE p1; SAVEPOINT a
TRUNCATE p
ROLLBACK TO a; DROP TABLE p
ROLLBACK TO a; TRUNCATE p2; DROP TABLE p2; CREATE TABLE p3 PARTITION OF p FOR VALUES IN (3)
ROLLBACK TO a; CLOSE c; DECLARE c CURSOR FOR TABLE p; DROP TABLE p2
ROLLBACK

## a deferred trigger reads what its only statement drew (connected to it)
CREATE TABLE t (id serial); CREATE TABLE log (id bigint)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (currval('t_id_seq')); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO t DEFAULT VALUES
INSERT INTO t DEFAULT VALUES
INSERT INTO t DEFAULT VALUES; SELECT nextval('t_id_seq')
SELECT * FROM log ORDER BY id
