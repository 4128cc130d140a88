## creating and dropping
CREATE TABLE t (id int PRIMARY KEY, "Mixed Case" text, "select" int)
CREATE TABLE t (id int)
CREATE TABLE IF NOT EXISTS t (other int)
CREATE TABLE "T" (id int)
CREATE TABLE u (x int, X int)
CREATE TABLE u (x nothing)
CREATE TABLE u (x int PRIMARY KEY, y int PRIMARY KEY)
CREATE TABLE u (x int, PRIMARY KEY (y))
CREATE TABLE u (x varchar(0))
CREATE TABLE u (x json PRIMARY KEY)
? CREATE TABLE u (x money, y point)
INSERT INTO T VALUES (1, 'a', 2)
SELECT ID, "Mixed Case", t."select" FROM t
SELECT "ID" FROM t
CREATE INDEX by_select ON t ("select" DESC)
CREATE INDEX by_select ON t (id)
CREATE INDEX IF NOT EXISTS by_select ON t (id)
CREATE INDEX t ON t (id)
CREATE INDEX ON t (nothing)
CREATE INDEX ON t ((random()))
CREATE INDEX ON nothing (id)
DROP INDEX t_pkey
DROP TABLE by_select
DROP INDEX by_select
DROP INDEX by_select
DROP INDEX IF EXISTS by_select
CREATE TABLE copied AS SELECT id, id * 1.5 AS more FROM t
SELECT * FROM copied
DROP TABLE t, nothing
DROP TABLE IF EXISTS t, nothing, "T"
SELECT * FROM t
CREATE TABLE every (a smallint, b int8, c real, d float, e decimal(5), f character varying(4), g char, h time, i timestamp(0) with time zone,
  j text[], k json, l bool, m bytea, n uuid, o interval, p float(10), q timestamp without time zone)
INSERT INTO every VALUES (1, 2, 0.1, 0.1, 1.5, 'v', 'c', '1:02', '2026-01-01 00:00:00.6', '{a,"b c"}', '{"a" : 1}', 'y', 'ab', NULL, '1 week', 1, 'epoch')
SELECT * FROM every
SELECT * FROM every WHERE a = $1 \bind 1

## migrations
CREATE TABLE t (id int, name varchar(10), amount int)
INSERT INTO t VALUES (1, 'one', 10), (2, NULL, 20), (2, 'two', -5)
ALTER TABLE t ADD PRIMARY KEY (id)
UPDATE t SET id = 3 WHERE amount < 0
ALTER TABLE t ADD PRIMARY KEY (id)
ALTER TABLE t ADD COLUMN state text NOT NULL DEFAULT 'open', ADD COLUMN due date
ALTER TABLE t ADD COLUMN state text
ALTER TABLE t ADD COLUMN IF NOT EXISTS state text
ALTER TABLE t ADD COLUMN needed int NOT NULL
ALTER TABLE t ALTER COLUMN name SET NOT NULL
ALTER TABLE t ALTER COLUMN state DROP NOT NULL, ALTER COLUMN state SET DEFAULT 'new'
ALTER TABLE t ALTER COLUMN id DROP NOT NULL
ALTER TABLE t ADD CONSTRAINT positive CHECK (amount > 0)
ALTER TABLE t ADD CONSTRAINT small CHECK (amount < 100)
ALTER TABLE t ADD CONSTRAINT small CHECK (amount < 50)
ALTER TABLE t ADD UNIQUE (name)
INSERT INTO t (id, amount) VALUES (4, 100)
INSERT INTO t (id, name) VALUES (4, 'one')
INSERT INTO t (id) VALUES (4)
SELECT * FROM t
ALTER TABLE t ALTER COLUMN amount TYPE numeric(8,2)
ALTER TABLE t ALTER COLUMN name TYPE varchar(2)
ALTER TABLE t ALTER COLUMN name TYPE int
ALTER TABLE t ALTER COLUMN name TYPE text USING upper(name)
ALTER TABLE t ALTER COLUMN id TYPE bigint
ALTER TABLE t RENAME COLUMN amount TO total
ALTER TABLE t RENAME COLUMN total TO id
INSERT INTO t (id, total) VALUES (5, 100)
ALTER TABLE t DROP CONSTRAINT small
ALTER TABLE t DROP CONSTRAINT small
INSERT INTO t (id, total) VALUES (5, 100.555)
ALTER TABLE t DROP COLUMN name
ALTER TABLE t DROP COLUMN name
ALTER TABLE t ADD COLUMN name int, ALTER COLUMN state DROP DEFAULT
ALTER TABLE t RENAME TO invoices
INSERT INTO invoices VALUES (6, 1, DEFAULT, '2026-01-31', 7)
INSERT INTO invoices (id) VALUES (6)
SELECT * FROM invoices ORDER BY total, id
SELECT * FROM t
CREATE TABLE lines (invoice int)
INSERT INTO lines VALUES (1), (99)
ALTER TABLE lines ADD CONSTRAINT belongs FOREIGN KEY (invoice) REFERENCES invoices (id)
DELETE FROM lines WHERE invoice = 99
ALTER TABLE lines ADD CONSTRAINT belongs FOREIGN KEY (invoice) REFERENCES invoices (id)
DELETE FROM invoices
ALTER TABLE invoices DROP COLUMN id
ALTER TABLE nothing ADD COLUMN x int
ALTER TABLE IF EXISTS nothing ADD COLUMN x int
TRUNCATE invoices, lines
SELECT count(*) FROM invoices

## views
CREATE TABLE t (id int PRIMARY KEY, price numeric(6,2), paid bool)
INSERT INTO t VALUES (1, 5, true), (2, 10, false), (3, 9.5, false)
CREATE VIEW unpaid AS SELECT * FROM t WHERE NOT paid
CREATE VIEW totals (n, total) AS SELECT count(*), sum(price) FROM unpaid
SELECT * FROM unpaid ORDER BY price
SELECT * FROM totals
ALTER TABLE t ADD COLUMN later int
SELECT * FROM unpaid
CREATE VIEW unpaid AS SELECT 1
CREATE OR REPLACE VIEW totals AS SELECT 1 AS n
CREATE OR REPLACE VIEW totals AS SELECT count(*) AS n, sum(price) AS total, 1 AS more FROM t
SELECT * FROM totals
CREATE VIEW twice AS SELECT id, id FROM t
DROP TABLE t
DROP TABLE unpaid
DROP VIEW t
ALTER TABLE t DROP COLUMN price
? ALTER TABLE t RENAME COLUMN price TO cost
SELECT * FROM unpaid
? UPDATE unpaid SET paid = true WHERE id = 2
DROP TABLE t CASCADE
SELECT * FROM totals

## copy
CREATE TABLE t (id int PRIMARY KEY, name text, price numeric(6,2) DEFAULT 1)
COPY t FROM STDIN \data 1	a\tb	1.005|2	\N	2
COPY t (id, name) FROM STDIN WITH (FORMAT csv, HEADER) \data id,name|3,"x,""y"""|4,|5,""
COPY t FROM STDIN \data 6	a	1|1	again	1
COPY t FROM STDIN \data 6	a
COPY t FROM STDIN \data six	a	1
COPY t TO STDOUT
COPY t (name, id) TO STDOUT WITH (FORMAT csv, HEADER)
COPY (SELECT id * 2 FROM t WHERE id > 3) TO STDOUT
COPY nothing FROM STDIN \data 1

## COPY fills a temporary table, and not the lasting one that it hides (connected to it)
CREATE TABLE t (a int)
CREATE TEMP TABLE t (a int)
COPY t FROM STDIN \data 1|2
SELECT (SELECT count(*) FROM public.t), (SELECT count(*) FROM pg_temp.t)

## timestamps gain and lose their zone
CREATE TABLE t (a timestamp(3) PRIMARY KEY CHECK (a > '2000-01-01'), b timestamp DEFAULT '2027-01-01', c timestamp, d timestamptz)
INSERT INTO t SELECT v, v, v, v FROM unnest('{2027-07-01 12:00:00.123456,infinity}'::timestamp[]) v
SET TimeZone = 'UTC'
ALTER TABLE t ALTER a TYPE timestamptz USING a::timestamptz, ALTER d TYPE timestamp
ALTER TABLE t ALTER b TYPE timestamptz(1)
SET TimeZone = 'Europe/Berlin'
ALTER TABLE t ALTER c TYPE timestamptz
SELECT * FROM t WHERE a >= '2027-07-01 14:00:00.123'
