## Tables that have the names of SQLite's own (connected to it)
CREATE TABLE dbstat (name text, aggregate int, pgsize bigint); CREATE TABLE t (id int PRIMARY KEY)
CREATE TABLE pragma_page_count (n int); CREATE TABLE pragma_freelist_count (n int)
INSERT INTO t VALUES (1); INSERT INTO dbstat VALUES ('t', 1, 5)
SELECT pg_relation_size('t') > 5, pg_total_relation_size('dbstat') > 5, pg_database_size(current_database()) > 5

## Tables that are renamed to the names of SQLite's own (connected to it)
CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (name text PRIMARY KEY, value int); CREATE TABLE c (id int); CREATE TABLE d (id int UNIQUE)
INSERT INTO a VALUES (1); INSERT INTO b VALUES ('a', 1); INSERT INTO c VALUES (1); INSERT INTO d VALUES (1)
ALTER TABLE a RENAME TO dbstat; ALTER TABLE b RENAME TO json_each; ALTER TABLE c RENAME TO pragma_page_count; ALTER TABLE d RENAME TO sqlite_schema
SELECT t, pg_table_size(t) > 0, pg_indexes_size(t) > 0 FROM unnest('{dbstat,json_each,pragma_page_count,sqlite_schema}'::text[]) t ORDER BY 1
SELECT pg_database_size(current_database()) > 5, (SELECT count(*) FROM sqlite_schema)

## A primary key takes room (connected to it)
CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE); INSERT INTO t VALUES (0, 0)
SELECT pg_relation_size('t_pkey') > 0, pg_relation_size('t') > 0, pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t')
INSERT INTO t SELECT n, n FROM generate_series(1, 5000) n
SELECT pg_relation_size('t_pkey') > 0, pg_indexes_size('t') = pg_relation_size('t_pkey') + pg_relation_size('t_n_key'),
  pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t')

## Parameters that have the names of system columns (connected to it)
CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 20)
CREATE FUNCTION span_of(xmin int, xmax int) RETURNS int LANGUAGE sql AS 'SELECT xmax - xmin'
CREATE FUNCTION under(xmax int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE x < under.xmax'
SELECT span_of(2, 9), under(50)
? CREATE FUNCTION by_table(tableoid int) RETURNS int LANGUAGE sql AS 'SELECT x FROM t WHERE id = tableoid'

## A function that has the name of a missing extension's (connected to it)
CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 20)
CREATE FUNCTION skeys(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1'
CREATE VIEW v AS SELECT id, x, skeys(x) FROM t
UPDATE v SET x = 30 RETURNING *
SELECT is_updatable FROM information_schema.views WHERE table_name = 'v'

## A key to a partitioned table blames no sound row
CREATE TABLE bills (id int PRIMARY KEY) PARTITION BY HASH (id)
CREATE TABLE every_bill PARTITION OF bills FOR VALUES WITH (MODULUS 1, REMAINDER 0)
CREATE TABLE items (bill int); INSERT INTO bills VALUES (4); INSERT INTO items VALUES (4)
? ALTER TABLE items ADD FOREIGN KEY (bill) REFERENCES bills

## A setting that no release has is missing, beside a table too
CREATE TABLE t (n int); INSERT INTO t VALUES (1)
SELECT n, current_setting('only_in_a_fork', true) FROM t
SELECT n, current_setting('only_in_a_fork') FROM t

## The order of ctid is never that of a key
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2), (1); CREATE TABLE heap AS SELECT 3 - n AS n FROM generate_series(1, 2) n
? SELECT id FROM t ORDER BY ctid LIMIT 1
? SELECT array_agg(id ORDER BY ctid) FROM t
SELECT n FROM heap ORDER BY ctid LIMIT 1

## A query without a table finds the database's own functions and types (connected to it)
CREATE FUNCTION fee(i int) RETURNS int LANGUAGE sql AS 'SELECT i + 1'; CREATE DOMAIN d AS int
SELECT DISTINCT ON (x) fee(x) FROM unnest(ARRAY[1, 2]) x
? SELECT d '5'
? SELECT fee(1), pg_current_wal_lsn() IS NULL

## A column named oid or _rowid_ is added to, renamed in and dropped from a heap
CREATE TABLE t (id text PRIMARY KEY, note text); INSERT INTO t VALUES ('7', '"oid"'), ('8', 'it''s')
ALTER TABLE t ADD oid int DEFAULT 5, ADD _rowid_ text DEFAULT '"oid" "_rowid_"'
CREATE UNIQUE INDEX only_one ON t (oid, lower(_rowid_)) WHERE note = '"oid"' AND oid > 0
SELECT * FROM t ORDER BY id
BEGIN; ALTER TABLE t RENAME oid TO gone; SELECT gone FROM t; ROLLBACK
SELECT oid, _rowid_ FROM t
ALTER TABLE t RENAME oid TO amount; ALTER TABLE t RENAME note TO oid
INSERT INTO t VALUES ('9', '"oid"')
INSERT INTO t VALUES ('9', '"amount"')
ALTER TABLE t DROP _rowid_; ALTER TABLE t RENAME oid TO _rowid_; ALTER TABLE t ADD oid bigserial
ALTER TABLE t ALTER amount TYPE bigint USING amount + oid
SELECT * FROM t ORDER BY id

## A column named oid or _rowid_ is added to, renamed in and dropped from a table with a number as its key
CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES ('7', '"oid"'), ('8', 'it''s')
ALTER TABLE t ADD oid int DEFAULT 5, ADD _rowid_ text DEFAULT '"oid" "_rowid_"'
CREATE UNIQUE INDEX only_one ON t (oid, lower(_rowid_)) WHERE note = '"oid"' AND oid > 0
SELECT * FROM t ORDER BY id
BEGIN; ALTER TABLE t RENAME oid TO gone; SELECT gone FROM t; ROLLBACK
SELECT oid, _rowid_ FROM t
ALTER TABLE t RENAME oid TO amount; ALTER TABLE t RENAME note TO oid
INSERT INTO t VALUES ('9', '"oid"')
INSERT INTO t VALUES ('9', '"amount"')
ALTER TABLE t DROP _rowid_; ALTER TABLE t RENAME oid TO _rowid_; ALTER TABLE t ADD oid bigserial
ALTER TABLE t ALTER amount TYPE bigint USING amount + oid
SELECT * FROM t ORDER BY id

## A column named oid or _rowid_ is added to, renamed in and dropped from a table of that name with no key
CREATE TABLE oid (id int, note text); INSERT INTO oid VALUES ('7', '"oid"'), ('8', 'it''s')
ALTER TABLE oid ADD oid int DEFAULT 5, ADD _rowid_ text DEFAULT '"oid" "_rowid_"'
CREATE UNIQUE INDEX only_one ON oid (oid, lower(_rowid_)) WHERE note = '"oid"' AND oid > 0
SELECT * FROM oid ORDER BY id
BEGIN; ALTER TABLE oid RENAME oid TO gone; SELECT gone FROM oid; ROLLBACK
SELECT oid, _rowid_ FROM oid
ALTER TABLE oid RENAME oid TO amount; ALTER TABLE oid RENAME note TO oid
INSERT INTO oid VALUES ('9', '"oid"')
INSERT INTO oid VALUES ('9', '"amount"')
ALTER TABLE oid DROP _rowid_; ALTER TABLE oid RENAME oid TO _rowid_; ALTER TABLE oid ADD oid bigserial
ALTER TABLE oid ALTER amount TYPE bigint USING amount + oid
SELECT * FROM oid ORDER BY id
