## a sign after an operator belongs to the number
CREATE TABLE t (id int PRIMARY KEY, x int, doc jsonb)
INSERT INTO t VALUES (1, -1, '[1, 2]'), (2, 5, '[3]')
SELECT id FROM t WHERE x>-1
SELECT x>=-1, x<=-1, x<>-1, x>+1, x>=-+-1, x-+1, x<<+1, doc->-1, doc->>-1 FROM t ORDER BY id
ALTER TABLE t ADD CHECK (x>=-1)
INSERT INTO t VALUES (3, -2)
? SELECT 'a' ~ 'a' || 'b'
? SELECT true = 'a' ~ 'a'
? SELECT 'a' ~ 'a' IN (true)
SELECT 'ab' ~ ('a' || 'b'), 'a' || 'b' ~ 'ab', 'a' ~ 'a' = true

## rows are numbered in their sorted order
CREATE TABLE t (id int PRIMARY KEY, name text)
INSERT INTO t VALUES (1, 'c'), (2, 'a'), (3, 'b')
CREATE SEQUENCE numbers
CREATE TABLE invoices (number text, id int)
SELECT id, nextval('numbers') FROM t ORDER BY name
SELECT id, nextval('numbers') FROM t ORDER BY name LIMIT 1
INSERT INTO invoices SELECT 'N-' || nextval('numbers'), id FROM t ORDER BY name RETURNING *
SELECT id, name || nextval('numbers') FROM (SELECT * FROM t ORDER BY name) sorted
SELECT id, nextval('numbers') AS n FROM t ORDER BY n DESC
SELECT * FROM (SELECT id, nextval('numbers') AS n FROM t ORDER BY name) numbered ORDER BY id
? SELECT id, id + nextval('numbers') FROM t ORDER BY name
? SELECT DISTINCT ON (name) nextval('numbers') FROM t ORDER BY name
SELECT nextval('numbers')

## every change of type reads the rows as they were
CREATE TABLE t (a int DEFAULT 1, b int, c int)
INSERT INTO t VALUES (1, 2, 3)
? ALTER TABLE t ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING a
ALTER TABLE t DROP c, ALTER b TYPE bigint USING c
ALTER TABLE t ALTER a DROP DEFAULT, ALTER a TYPE text USING a::text, ALTER b TYPE numeric USING b * 2
ALTER TABLE t ALTER b TYPE numeric(4, 1), ALTER a TYPE text USING a || b
SELECT * FROM t

## COPY leaves generated columns out
CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (a * 2) STORED, "b ""c" text)
INSERT INTO t VALUES (1, DEFAULT, 'x')
COPY t TO STDOUT
COPY t ("b ""c", a) TO STDOUT
COPY nothing TO STDOUT
? COPY (DELETE FROM t) TO STDOUT
SELECT * FROM t

## what we lack is refused, and never answered otherwise
CREATE TABLE t (id int PRIMARY KEY, x int, list int[])
INSERT INTO t VALUES (1, 5, '{1,2}'), (2, 5, NULL)
CREATE VIEW v AS SELECT x FROM t
CREATE UNIQUE INDEX by_x ON t (x) WHERE id > 1
? SELECT ARRAY[list]::text[] FROM t
? SELECT DISTINCT ON (x) x, generate_series(1, 2) FROM t
? SELECT id FROM t WHERE (id, x) < ANY (SELECT 2, 5)
? SELECT id FROM t WHERE x = ANY (VALUES (5), (6))
? SELECT grouping(x) FROM t GROUP BY x
? SELECT (jsonb_each('{"a": 1}')).* FROM t
? SELECT * FROM jsonb_to_record('{"a": 1}') AS (a int)
? INSERT INTO t VALUES (3, 5) ON CONFLICT (x) WHERE id > 2 DO NOTHING
? ALTER TABLE v RENAME x TO y
? CREATE TABLE copy_of_t (more int, LIKE t)
? CREATE TABLE pairs (a, b) AS VALUES (1, 2)
? CREATE DOMAIN cents bigint NOT NULL
? DROP PUBLICATION IF EXISTS nothing
? SET session_replication_role = origin
? SELECT current_setting('geqo', true)
SET no_such_setting = 1
SELECT current_setting('no.such_setting', true)
CREATE TABEL t (a int)
SELECT x FROM t GROUP BY ALL x
DROP INDEX CONCURRENTLY by_x

## a name may be a word that the parser or the scanner knows
CREATE TABLE lock (interval text, trim int, rollup int, length interval DEFAULT INTERVAL '1 day', lengths interval[])
INSERT INTO lock (interval, trim, rollup) VALUES ('month', 1, 2)
SELECT interval, trim + 1, trim(interval), length + '1 day'::interval FROM lock WHERE interval IN ('month') ORDER BY interval
SELECT rollup, CAST('1 hour' AS interval), INTERVAL '2' DAY + '0', max(global.interval) FROM lock global GROUP BY rollup
UPDATE lock SET interval = interval || 'ly' RETURNING *
CREATE VIEW intervals AS SELECT interval, length::interval(0) FROM lock WHERE interval <> 'day'
SELECT * FROM intervals

## words need no space between them and a quote
CREATE TABLE t (key text PRIMARY KEY, n_ int)
INSERT INTO t SELECT 'a', 1 ON CONFLICT DO NOTHING
INSERT INTO t SELECT 'a', (SELECT 2 FROM t) ON CONFLICT (key) DO UPDATE SET n_ = excluded.n_
UPDATE t SET key='b'WHERE key='a'AND'c'LIKE'c'RETURNING'd'x,CAST('1'AS int),position('a'in'ba'),n_
? SELECT ((SELECT max(n_) FROM t) EXCEPT (SELECT 1))
