## a key that changes only its spelling
CREATE TABLE p (k numeric PRIMARY KEY, f float8 UNIQUE, span interval UNIQUE)
CREATE TABLE c (k numeric REFERENCES p ON UPDATE CASCADE, f float8 REFERENCES p (f) ON UPDATE CASCADE,
  span interval REFERENCES p (span) ON UPDATE SET NULL)
INSERT INTO p VALUES (1.0, '-0', '1 day'); INSERT INTO c VALUES (1.0, '-0', '1 day')
UPDATE p SET k = 1.00, f = 0, span = '24 hours'; TABLE c
CREATE TABLE strict (k numeric REFERENCES p ON UPDATE RESTRICT); INSERT INTO strict VALUES (1)
UPDATE p SET k = 1.00
UPDATE p SET k = 1.000

## a value is cast to the key that it refers to
CREATE TABLE p (padded char(3) UNIQUE, exact varchar(3) UNIQUE, f real UNIQUE, at timestamp UNIQUE, d date UNIQUE)
INSERT INTO p VALUES ('a', 'b ', 0.1, '2027-01-01', '2027-01-01')
CREATE TABLE c (t text REFERENCES p (padded), c char(3) REFERENCES p (exact), n numeric REFERENCES p (f), at timestamp REFERENCES p (d))
INSERT INTO c (t) VALUES ('a ')
INSERT INTO c (c) VALUES ('b')
INSERT INTO c (n) VALUES (0.1)
INSERT INTO c (at) VALUES ('2027-01-01')
INSERT INTO c (at) VALUES ('2027-01-01 01:00')

## actions cannot assign to generated columns
CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2)
CREATE TABLE c (a int, b int GENERATED ALWAYS AS (a * 2) STORED REFERENCES p ON UPDATE CASCADE)
CREATE TABLE c (a int, b int GENERATED ALWAYS AS (a * 2) STORED REFERENCES p ON DELETE SET NULL)
CREATE TABLE c (a int, b int GENERATED ALWAYS AS (a * 2) STORED REFERENCES p ON DELETE CASCADE)
CREATE TABLE d (id int GENERATED ALWAYS AS IDENTITY REFERENCES p ON UPDATE CASCADE); INSERT INTO d DEFAULT VALUES
UPDATE p SET id = 3 WHERE id = 1

## pending checks keep a table as it is
CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2)
CREATE TABLE c (p int DEFAULT 1 CONSTRAINT owned REFERENCES p INITIALLY DEFERRED)
INSERT INTO c VALUES (9); ALTER TABLE c DROP CONSTRAINT owned
INSERT INTO c VALUES (9); DROP TABLE c
INSERT INTO c VALUES (9); TRUNCATE c
INSERT INTO c VALUES (1); ALTER TABLE c ADD note text
INSERT INTO c VALUES (1); CREATE INDEX ON c (p)
INSERT INTO c VALUES (1); SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE c ADD note text
SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE c ALTER p TYPE bigint
DELETE FROM p WHERE id = 1; ALTER TABLE c DROP CONSTRAINT owned
DELETE FROM p WHERE id = 2; ALTER TABLE p ADD note text
ALTER TABLE c DROP CONSTRAINT owned, ADD FOREIGN KEY (p) REFERENCES p ON DELETE SET DEFAULT INITIALLY DEFERRED
DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (1)
TABLE c

## SET CONSTRAINTS ALL holds for keys that it has not seen
CREATE TABLE p (id int PRIMARY KEY)
SET CONSTRAINTS ALL DEFERRED; CREATE TABLE c (p int REFERENCES p DEFERRABLE); INSERT INTO c VALUES (1); INSERT INTO p VALUES (1)
INSERT INTO c VALUES (2); INSERT INTO p VALUES (2)
CREATE SCHEMA far; CREATE TABLE far.t (id int PRIMARY KEY, up int REFERENCES far.t DEFERRABLE)
BEGIN; SET CONSTRAINTS ALL DEFERRED
INSERT INTO far.t VALUES (1, 2)
INSERT INTO far.t VALUES (2, 1); COMMIT
BEGIN; SAVEPOINT s; SET CONSTRAINTS ALL DEFERRED; ROLLBACK TO s
INSERT INTO far.t VALUES (3, 4)
ROLLBACK

## what a view relies on
CREATE TABLE t (id int PRIMARY KEY, name text, spare int); CREATE TABLE u (id int, other int)
INSERT INTO t VALUES (1, 'a', 5); INSERT INTO u VALUES (7, 8)
CREATE VIEW grouped AS SELECT id, name FROM t GROUP BY id
ALTER TABLE t DROP CONSTRAINT t_pkey
ALTER INDEX t_pkey RENAME TO t_key
CREATE VIEW nested AS SELECT (SELECT name FROM u) FROM t
? ALTER TABLE u RENAME other TO name
TABLE nested
CREATE TABLE w (a int, b int, c int); INSERT INTO w VALUES (1, 2, 3); CREATE VIEW aliased AS SELECT y FROM w AS w (x, y)
? ALTER TABLE w DROP a
TABLE aliased
ALTER TABLE t DROP CONSTRAINT t_key CASCADE
TABLE grouped

## a default keeps its meaning when its column changes type
CREATE TABLE t (d date DEFAULT '2027-1-1', n text DEFAULT '5', k int DEFAULT 1)
ALTER TABLE t ALTER d TYPE text
ALTER TABLE t ALTER n TYPE int USING n::int
ALTER TABLE t ALTER k TYPE boolean USING k > 0
INSERT INTO t DEFAULT VALUES RETURNING *

## checks that PostgreSQL makes
CREATE TABLE t (xmin int)
CREATE TABLE t (a int NULL NOT NULL)
CREATE TABLE t (a serial NULL)
CREATE TABLE t (a int COLLATE "C")
CREATE TABLE t (a int) WITH (fillfactor = 2)
? CREATE TABLE t (a int) TABLESPACE elsewhere
CREATE TABLE t (a int GENERATED ALWAYS AS IDENTITY, b int GENERATED ALWAYS AS (a + 1) STORED, UNIQUE (a) INCLUDE (b))
ALTER TABLE t ALTER b TYPE bigint USING 1
ALTER TABLE t VALIDATE CONSTRAINT t_a_b_key
? ALTER SEQUENCE t_a_seq OWNED BY NONE
COMMENT ON VIEW t IS 'no view'
CREATE SEQUENCE s CACHE 0
CREATE SEQUENCE s START 1 START 2
CREATE SEQUENCE s RESTART 50; SELECT nextval('s')
ALTER SEQUENCE s MAXVALUE 10
CREATE UNLOGGED TABLE fleeting (id int PRIMARY KEY)
CREATE TABLE lasting (id int REFERENCES fleeting)
CREATE TABLE IF NOT EXISTS t AS SELECT 1
LOCK TABLE s
ANALYZE t (nothing)
ATTACH DATABASE 'file' AS other

## definitions in the catalogs
CREATE TABLE t (status varchar(9) DEFAULT 'open' CHECK (status IN ('open', 'paid')), cents bigint DEFAULT -1, doc jsonb DEFAULT '{}',
  at timestamp DEFAULT (now() AT TIME ZONE 'utc'), day date DEFAULT CURRENT_DATE, tags text[] DEFAULT ARRAY[]::text[],
  id uuid DEFAULT gen_random_uuid(), span interval DEFAULT interval '1 day', code char(2) DEFAULT 'us',
  stamp timestamp(3) DEFAULT CURRENT_TIMESTAMP(3), word text CHECK (word COLLATE "C" > 'a'),
  sign int GENERATED ALWAYS AS (CASE WHEN cents < 0 THEN -1 ELSE 1 END) STORED)
CREATE INDEX ON t (cents DESC NULLS LAST, status varchar_pattern_ops NULLS FIRST, (doc ->> 'k')) INCLUDE (day) WHERE cents > 0
SELECT column_name, column_default, generation_expression FROM information_schema.columns WHERE table_schema = current_schema()
SELECT pg_get_indexdef(indexrelid), indoption::text FROM pg_index WHERE indrelid = 't'::regclass
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 't'::regclass
CREATE VIEW plain AS SELECT status, sum(cents) FROM t GROUP BY status
SELECT * FROM pg_views WHERE schemaname = current_schema()
CREATE VIEW compound AS SELECT 1 UNION SELECT 2
SELECT viewname FROM pg_views WHERE schemaname = current_schema()
SELECT pg_get_viewdef('compound')
CREATE VIEW simple AS SELECT cents, cents + 1 AS more FROM t; CREATE VIEW above AS SELECT more FROM simple
SELECT * FROM information_schema.tables WHERE table_schema = current_schema()
SELECT table_name, column_name, is_updatable FROM information_schema.columns WHERE table_schema = current_schema()

## a database that is missing is a schema that is missing
SELECT * FROM nosuch.t
INSERT INTO nosuch.t VALUES ($1) \bind 1
CREATE TABLE nosuch.t (a int)
DROP TABLE nosuch.t
DROP TABLE IF EXISTS nosuch.t
ALTER TABLE IF EXISTS nosuch.t ADD a int
TRUNCATE nosuch.t
CREATE VIEW nosuch.v AS SELECT * FROM nosuch.t
SELECT to_regclass('nosuch.pg_class')
SELECT to_regclass('nosuch.t') IS NULL
SET search_path = nosuch
SELECT current_schema()
SELECT current_schemas(false), current_database()
TABLE t
CREATE TABLE t (a int)

## a deferred check goes with its column
CREATE TYPE mood AS ENUM ('calm')
CREATE TABLE moods (mood mood UNIQUE DEFERRABLE INITIALLY DEFERRED, other int)
BEGIN
INSERT INTO moods VALUES ('calm', 1), ('calm', 2)
DROP TYPE mood CASCADE
COMMIT
SELECT * FROM moods ORDER BY other

## a row is checked before its own statement's cascade can reach it
CREATE TABLE a (id int PRIMARY KEY, parent int REFERENCES a ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO a VALUES (1, NULL), (2, NULL)
WITH closed AS (DELETE FROM a WHERE id = 2) INSERT INTO a VALUES (3, 2)
MERGE INTO a USING (VALUES (1), (2)) s (id) ON a.id = s.id WHEN MATCHED AND s.id = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET parent = 2
MERGE INTO a USING (VALUES (0), (2)) s (id) ON a.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (0, 2)
UPDATE a SET id = id * id, parent = CASE id WHEN 1 THEN 2 END
INSERT INTO a VALUES (7, 2), (2, NULL) ON CONFLICT (id) DO UPDATE SET id = 8
SELECT * FROM a ORDER BY id
UPDATE a SET id = 5, parent = 1 WHERE id = 1; SELECT * FROM a ORDER BY id
WITH closed AS (DELETE FROM a WHERE id = 2 RETURNING id) INSERT INTO a SELECT 3, id FROM closed; SELECT * FROM a ORDER BY id
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int DEFAULT 2 REFERENCES p ON DELETE SET DEFAULT)
CREATE TABLE d (id int PRIMARY KEY REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1), (2), (3); INSERT INTO c VALUES (1); INSERT INTO d VALUES (1), (2)
DELETE FROM p WHERE id < 3
DELETE FROM p WHERE id = 1; TABLE c

## a child's key is compared in its parent's type (connected to it)
CREATE EXTENSION citext; CREATE TABLE customers (email text PRIMARY KEY); CREATE TABLE invoices (email citext REFERENCES customers)
INSERT INTO customers VALUES ('ann'); INSERT INTO invoices VALUES ('ann')
UPDATE invoices SET email = 'Ann'
UPDATE invoices SET email = 'ann'
CREATE TABLE plans (code char(5) PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, plan varchar(5) REFERENCES plans INITIALLY DEFERRED)
INSERT INTO plans VALUES ('gold'); INSERT INTO seats VALUES (1, 'gold'), (2, 'gold ')
DELETE FROM plans; DELETE FROM seats WHERE id = 1
INSERT INTO seats VALUES (3, 'tin'); UPDATE seats SET plan = 'tin ' WHERE id = 3
SELECT * FROM seats ORDER BY id
