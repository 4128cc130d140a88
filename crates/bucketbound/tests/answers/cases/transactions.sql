## an error spoils the whole transaction
CREATE TABLE b (id int PRIMARY KEY, cents int CHECK (cents >= 0))
INSERT INTO b VALUES (1, 100), (2, 0)
BEGIN
UPDATE b SET cents = cents + 500 WHERE id = 2
UPDATE b SET cents = cents - 500 WHERE id = 1
SELECT 1
COMMIT
SELECT * FROM b
UPDATE b SET cents = cents + 500 WHERE id = 2; UPDATE b SET cents = cents - 500 WHERE id = 1
SELECT * FROM b
BEGIN; UPDATE b SET cents = 1; COMMIT; UPDATE b SET cents = 2; SELECT 1 / 0
SELECT * FROM b
UPDATE b SET cents = 3; BEGIN; UPDATE b SET cents = cents + 1
ROLLBACK
SELECT * FROM b
BEGIN
SELEC 1
ROLLBACK
BEGIN
SELECT nothing
ROLLBACK
COMMIT
ROLLBACK
START TRANSACTION ISOLATION LEVEL SERIALIZABLE
BEGIN
DELETE FROM b
SELECT count(*) FROM b
ABORT
BEGIN; DELETE FROM b WHERE id = 1; END
SELECT * FROM b
;
/* only a comment */

## savepoints
CREATE TABLE t (id int PRIMARY KEY)
SAVEPOINT outside
BEGIN
INSERT INTO t VALUES (1)
SAVEPOINT a
INSERT INTO t VALUES (2)
SAVEPOINT b
INSERT INTO t VALUES (1)
RELEASE b
ROLLBACK TO b
SELECT * FROM t
ROLLBACK TO SAVEPOINT a
SELECT * FROM t
ROLLBACK TO b
ROLLBACK TO a
CREATE TABLE u (x int)
INSERT INTO u VALUES (1)
ROLLBACK TO a
SELECT * FROM u
ROLLBACK TO a
INSERT INTO t VALUES (3)
RELEASE SAVEPOINT a
COMMIT
SELECT * FROM t

## read-only transactions and undone definitions
CREATE TABLE t (id int)
BEGIN READ ONLY
SELECT * FROM t
INSERT INTO t VALUES (1)
ROLLBACK
BEGIN; SET TRANSACTION READ ONLY; CREATE TABLE u (x int)
ROLLBACK
BEGIN
ALTER TABLE t ADD COLUMN x text DEFAULT 'a'
INSERT INTO t VALUES ($1) RETURNING * \bind 1
DROP TABLE t
ROLLBACK
INSERT INTO t VALUES ($1) RETURNING * \bind 1
BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT 'epoch'::timestamptz; COMMIT
SELECT 'epoch'::timestamptz
BEGIN; SET TimeZone = 'Asia/Tokyo'; ROLLBACK
SHOW TimeZone
SET TimeZone = 'Nowhere/Land'

## a statement's clock moves on while its transaction's stands still
CREATE TABLE events (id int PRIMARY KEY, at timestamptz DEFAULT statement_timestamp())
SELECT statement_timestamp() = now()
BEGIN
INSERT INTO events VALUES (1), (2)
INSERT INTO events VALUES (3) RETURNING at > now()
COMMIT
SELECT id, rank() OVER (ORDER BY at) FROM events ORDER BY id

## A transaction reads a sequence that it draws from (connected to it)
CREATE TABLE invoices (id serial PRIMARY KEY, total int); CREATE TABLE lines (invoice int)
BEGIN
SELECT last_value, is_called FROM invoices_id_seq
SELECT last_value FROM pg_sequences
INSERT INTO invoices (total) VALUES (1)
SELECT last_value, is_called FROM invoices_id_seq
INSERT INTO invoices (total) VALUES (2) RETURNING id
INSERT INTO lines SELECT last_value FROM invoices_id_seq RETURNING invoice
COMMIT
BEGIN
TABLE lines; SELECT last_value FROM invoices_id_seq; SELECT nextval('invoices_id_seq'); SELECT last_value FROM pg_sequences;
  SELECT nextval('invoices_id_seq'); SELECT last_value FROM pg_sequences; SELECT nextval('invoices_id_seq')
SAVEPOINT s
SELECT setval('invoices_id_seq', 50, false)
ROLLBACK TO s
SELECT last_value, is_called FROM invoices_id_seq
COMMIT
BEGIN
SAVEPOINT s
ALTER SEQUENCE invoices_id_seq INCREMENT 10
SELECT nextval('invoices_id_seq')
SELECT last_value FROM invoices_id_seq
ROLLBACK TO s
INSERT INTO invoices (total) VALUES (3) RETURNING id
COMMIT
SELECT * FROM invoices ORDER BY id
