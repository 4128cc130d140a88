-- What PostgreSQL's own regression scripts showed, and the generators once they passed no pair of errors.

## A table that is made from the catalog does not list itself
CREATE TABLE old (id int PRIMARY KEY)
CREATE TABLE census AS SELECT relname, relkind FROM pg_class WHERE relnamespace = current_schema()::regnamespace
TABLE census
CREATE MATERIALIZED VIEW kept AS SELECT table_name::text, column_name::text FROM information_schema.columns WHERE table_schema = current_schema()
TABLE kept
CREATE MATERIALIZED VIEW named AS SELECT relname FROM pg_class WHERE relnamespace = current_schema()::regnamespace
TABLE named
REFRESH MATERIALIZED VIEW named
SELECT * FROM named WHERE relname NOT LIKE 'pg%'

## A label waits for the commit of the transaction that adds it
CREATE TYPE stage AS ENUM ('draft'); CREATE TABLE bills (id int PRIMARY KEY, stage stage, past stage[])
CREATE VIEW stages AS SELECT enum_range(NULL::stage)
ALTER TYPE stage ADD VALUE 'sent'; INSERT INTO bills VALUES (1, 'sent')
ALTER TYPE stage ADD VALUE 'sent'; ALTER TABLE bills ALTER stage SET DEFAULT 'sent'
ALTER TYPE stage ADD VALUE 'sent'; INSERT INTO bills VALUES (1, 'draft', '{draft,sent}')
ALTER TYPE stage ADD VALUE 'sent'; INSERT INTO bills VALUES (1, lower('SENT')::stage)
ALTER TYPE stage ADD VALUE 'sent'; SELECT enum_first(NULL::stage); SELECT enum_last(NULL::stage)
ALTER TYPE stage ADD VALUE 'sent'; ALTER TYPE stage RENAME VALUE 'sent' TO 'gone'; SELECT 'gone'::stage
ALTER TYPE stage ADD VALUE 'sent'; ALTER TABLE bills RENAME past TO before; INSERT INTO bills VALUES (1, 'draft')
INSERT INTO bills VALUES (2, 'sent')
BEGIN
ALTER TYPE stage ADD VALUE 'paid'
ALTER TYPE stage ADD VALUE IF NOT EXISTS 'sent'
INSERT INTO bills VALUES (3, 'sent')
SAVEPOINT s
INSERT INTO bills VALUES (4, $1) \bind paid
ROLLBACK TO s
SELECT enum_range(NULL::stage)
ROLLBACK TO s
SELECT id FROM bills
COMMIT
INSERT INTO bills VALUES (4, 'paid')
BEGIN; ALTER TYPE stage ADD VALUE 'void'; COMMIT; INSERT INTO bills VALUES (5, 'void')
BEGIN; ALTER TYPE stage ADD VALUE 'late'
SELECT 1; COMMIT
SELECT 'late'::stage, * FROM bills, stages
CREATE TYPE colour AS ENUM ('red'); SELECT 'red'::colour

## FREEZE fills only a table that has just been emptied
CREATE TABLE items (id int); CREATE TABLE others (id int)
? COPY items FROM STDIN (FREEZE) \data 1
COPY items FROM STDIN (FREEZE off) \data 2
BEGIN; TRUNCATE others
? COPY items FROM STDIN (FREEZE) \data 3
ROLLBACK
BEGIN; TRUNCATE items; SAVEPOINT s
? COPY items FROM STDIN (FREEZE) \data 4
ROLLBACK
BEGIN; SAVEPOINT s; TRUNCATE items; ROLLBACK TO s
? COPY items FROM STDIN (FREEZE) \data 5
ROLLBACK
TABLE items
BEGIN; truncate table others, items; CREATE TABLE "New" (id int)
copy items(id) from stdin with (freeze on) \data 6
COPY "New" FROM STDIN CSV FREEZE \data 7
COMMIT
? COPY items FROM STDIN (FREEZE) \data 8
TABLE items

## A view's definition reads back as what it was
CREATE TABLE bills (id int, total int); CREATE TABLE lines (id int, item int); CREATE TABLE items (item int, name text)
CREATE VIEW sold AS SELECT id, total, item, name FROM bills JOIN lines USING (id) JOIN items USING (item)
CREATE VIEW nested AS SELECT i.name FROM items i JOIN (lines l JOIN bills b USING (id)) USING (item)
ALTER TABLE bills ADD note text
SELECT pg_get_viewdef('sold'), pg_get_viewdef('nested')
ALTER TABLE bills ADD item int
SELECT pg_get_viewdef('sold'), pg_get_viewdef('sold', true), pg_get_viewdef('nested')
CREATE VIEW listed AS SELECT id FROM bills WHERE id = ANY ((SELECT array_agg(item) FROM items)::int[])
  AND total <> ALL ((SELECT array_agg(item) FROM items)::bigint[])
SELECT pg_get_viewdef('listed')
CREATE VIEW unlisted AS SELECT id <> ALL ((SELECT array_agg(item) FROM items)::int[]) AS is_new FROM bills
SELECT pg_get_viewdef('unlisted', true)

## What cannot be locked or normalized
CREATE TABLE t (a int); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW m AS TABLE t
? SELECT * FROM m FOR SHARE
? SELECT * FROM t JOIN m USING (a) FOR UPDATE
SELECT * FROM t JOIN m USING (a) FOR UPDATE OF t
SELECT * FROM t WHERE a IN (TABLE m) FOR UPDATE
? SELECT normalize('a', NFC)

## Of two mistakes, the one that PostgreSQL meets first
CREATE TABLE p (id int PRIMARY KEY, code varchar(2) DEFAULT 'long', n int, twice int GENERATED ALWAYS AS (n * 2) STORED, CONSTRAINT k CHECK (id > 0))
INSERT INTO p VALUES (1, 'a', NULL), (2, 'a', 7); CREATE SEQUENCE s
INSERT INTO p (id) VALUES (3) ON CONFLICT (n) DO NOTHING
INSERT INTO p VALUES (3, 'abc') ON CONFLICT ON CONSTRAINT k DO NOTHING
INSERT INTO p VALUES (3, 'a') ON CONFLICT (n) DO UPDATE SET n = excluded.nothing
INSERT INTO p VALUES (3, 'a') ON CONFLICT (n) DO NOTHING RETURNING nothing
INSERT INTO p VALUES (3, 'a') ON CONFLICT (n) DO NOTHING
INSERT INTO p VALUES ($1, 'a') ON CONFLICT (n) DO NOTHING \bind 3
ALTER TABLE p ADD CONSTRAINT k FOREIGN KEY (n) REFERENCES p (n)
ALTER TABLE p ALTER n SET NOT NULL, ALTER nothing SET NOT NULL
ALTER TABLE p ALTER n SET NOT NULL, ADD UNIQUE (code)
ALTER TABLE p ALTER n SET NOT NULL, ADD UNIQUE (n)
ALTER TABLE p DROP CONSTRAINT p_pkey, ALTER n SET NOT NULL, ADD PRIMARY KEY (id)
ALTER TABLE p ADD FOREIGN KEY (n) REFERENCES p, ADD CHECK (n < 7)
ALTER TABLE p ADD CHECK (n < 7), ALTER n SET DEFAULT true
ALTER TABLE p ADD CHECK (n < 7), SET (fillfactor = 5)
ALTER TABLE p ADD n date COLLATE "C"
ALTER TABLE p ALTER twice TYPE date USING twice::date
CREATE SEQUENCE s MINVALUE 0 INCREMENT -1
CREATE SEQUENCE s OWNED BY p.nothing
CREATE TABLE q (a int, UNIQUE (b, b))
INSERT INTO p VALUES (1, 'a', 0) RETURNING 1 / n
UPDATE p SET id = 1 WHERE id = 2 RETURNING 1 / (n - 7)
INSERT INTO p VALUES (2, 'a') ON CONFLICT (id) DO UPDATE SET id = 1 RETURNING 1 / (n - 7)
UPDATE p SET n = 0 RETURNING 1 / n
TABLE p

## A constant that fails stops a write, though no row needs it
CREATE TABLE t (id int PRIMARY KEY, code varchar(2), n int); INSERT INTO t VALUES (1, 'a', 1)
UPDATE t SET n = (SELECT 1 / 0 FROM t WHERE id = 2)
INSERT INTO t VALUES (2, 'b', (SELECT max($1::int * 2147483647) FROM t WHERE id = 2)) \bind 2
MERGE INTO t USING (SELECT 3 AS k) s ON id = k WHEN MATCHED THEN UPDATE SET code = 'long' WHEN NOT MATCHED THEN INSERT VALUES (k)
MERGE INTO t USING t s ON t.id = s.id WHEN MATCHED AND false THEN UPDATE SET n = 1 / 0 WHEN MATCHED THEN DELETE
MERGE INTO t USING (VALUES (1, 0)) s (k, d) ON id = k WHEN MATCHED THEN UPDATE SET n = CASE WHEN d = 0 THEN 5 ELSE 1 / 0 END
UPDATE t SET n = (SELECT CASE WHEN 0 = 0 THEN n ELSE 1 / 0 END)
UPDATE t SET n = (SELECT a FROM (SELECT 6 AS a, 1 / 0 AS b) s)
UPDATE t SET n = CASE WHEN 0 = 0 THEN n ELSE (SELECT 1 / 0) END
DELETE FROM t WHERE id = (SELECT 1 / 0) AND 0 <> 0
TABLE t

## Columns of two collations are not compared
CREATE TABLE t (c text COLLATE "C", p text COLLATE "POSIX", d text); INSERT INTO t VALUES ('a', 'b', 'c')
? SELECT c < p FROM t
? SELECT c FROM t ORDER BY c || p
? SELECT c FROM t UNION SELECT p FROM t
? DELETE FROM t WHERE (c, d) NOT IN (SELECT p, d FROM t)
? CREATE TABLE u AS SELECT c FROM t UNION ALL SELECT p FROM t
SELECT c < d, p < d, c COLLATE "C" < p, p = p FROM t
CREATE TABLE v AS SELECT p FROM t
SELECT * FROM t JOIN v USING (p)
UPDATE t SET c = p RETURNING *
CREATE TABLE parent (k text COLLATE "C" PRIMARY KEY); CREATE TABLE child (k text COLLATE "POSIX" REFERENCES parent ON UPDATE CASCADE)
INSERT INTO parent VALUES ('a'); INSERT INTO child VALUES ('a')
INSERT INTO child VALUES ('b')
ALTER TABLE child ADD FOREIGN KEY (k) REFERENCES parent

## A pattern on citext does not heed case (connected to it)
CREATE EXTENSION citext; CREATE TABLE tags (list citext); INSERT INTO tags VALUES ('red AND green')
? SELECT regexp_split_to_array(list, ' and ') FROM tags
? SELECT regexp_split_to_table(list, ' and ') FROM tags
? SELECT found FROM tags, regexp_matches(list, 'RED|GREEN', 'g') found
? SELECT citext_cmp(list, 'red and green') FROM tags
SELECT regexp_split_to_table(list::text, ' and ', 'i'), regexp_matches('ab', 'a'), regexp_split_to_array('a b', ' ') FROM tags
