## A syntax error after COMMIT keeps what is before it from committing
CREATE TABLE t (a int)
BEGIN; INSERT INTO t VALUES (1); COMMIT; PREPARE p AS SELECT FROM WHERE
ROLLBACK
INSERT INTO t VALUES (2); COMMIT; COPY (SELECT FROM WHERE) TO STDOUT
SELECT count(*) FROM t
INSERT INTO t VALUES (3); COMMIT; PREPARE q AS SELECT a FROM t
EXECUTE q

## Each of several rows draws in the order in which it is written
CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s'), a bigint, b bigint)
INSERT INTO t (b, a) VALUES (nextval('s'), nextval('s')), (nextval('s'), (SELECT nextval('s')))
INSERT INTO t (b, id) VALUES (nextval('s'), DEFAULT), (nextval('s'), DEFAULT)
INSERT INTO t (b, a) VALUES (nextval('s'), nextval('s'))
SELECT * FROM t ORDER BY id

## A copied column keeps its collation
CREATE TABLE t (a text COLLATE "C", b text); INSERT INTO t VALUES ('é', 'é')
CREATE TABLE u AS SELECT a, b, b COLLATE "POSIX" c, a COLLATE "default" d, length(a) e FROM t
SELECT upper(a), upper(b), upper(c), upper(d), e FROM u
CREATE MATERIALIZED VIEW m AS SELECT a FROM t
SELECT upper(a) FROM m

## A pattern's groups and word boundaries
? SELECT regexp_match('xabc', 'x(a?(ab)?)(.*)')
? SELECT regexp_match('abc', 'a?(?:ab)?(.*)')
? SELECT regexp_replace('aab', '(a*(ab)?)(b?)', '[\1|\3]')
SELECT regexp_match('ann.lee@example.co.uk', '^(\w+)\.?(\w*)@(.*)\.(\w+)$')
SELECT regexp_match('  pad  ', '^\s*(.*)\s*$'), regexp_match('2027-01-31', '(\d+)-(\d+)(-\d+)?')
SELECT regexp_replace('e' || chr(769) || 'x y' || chr(8255) || 'z_1 ²', '\y', '|', 'g')

## Every member of a JSON row is read
CREATE TABLE t (a int); CREATE TABLE documents AS SELECT '{"a": 1, "b": "x"}'::jsonb body
INSERT INTO t SELECT a FROM jsonb_to_recordset('[{"a": 1, "b": "x"}]') AS r (a int, b int)
SELECT count(*) FROM json_to_recordset('[{"a": 1}, {"a": "x"}]') AS r (a int)
SELECT a FROM jsonb_populate_recordset(NULL::t, '[{"a": 1}, {"a": "x"}]') LIMIT 1
SELECT r.a FROM documents, jsonb_to_record(body) AS r (a int, b date)
SELECT r.* FROM documents, jsonb_to_record(body) AS r (a int, b text)
SELECT count(*) FROM t

## A view with LIMIT ALL cannot be written
CREATE TABLE t (a int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT * FROM t LIMIT ALL
DELETE FROM v
SELECT * FROM v

## A key may name two outputs that are the same
SELECT 1 a, 1 a ORDER BY a
SELECT DISTINCT ON (a) n + 1 a, n + 1 a FROM generate_series(1, 2) n
SELECT 1 a, 2 a ORDER BY a

## A write reads only as much of a recursion as its LIMIT asks for
CREATE TABLE t (a int)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) INSERT INTO t SELECT n FROM r LIMIT 3
WITH RECURSIVE r (n) AS (SELECT 2 UNION ALL SELECT n + 2 FROM r WHERE n < 9), few AS (SELECT n FROM r LIMIT 2)
  DELETE FROM t WHERE a IN (SELECT n FROM few) RETURNING (SELECT sum(n) FROM r)
SELECT * FROM t ORDER BY a

## A group that another way to the same match would leave out, or fill in another round
? SELECT regexp_match('INV-12', '(?:INV|INV-)(-)?\d+')
? SELECT regexp_match('abc', 'a?(?:ab)?(b)?c')
? SELECT regexp_match('ab', '(?:(a)|ab)b?')
? SELECT regexp_match('aabc', '(a)*b?(?:bc)?(.*)')
? SELECT regexp_match('ab', '(a|ab|b)*')
? SELECT regexp_match('bba', '(b|)+a')
SELECT regexp_match('1.2-rc1', '(\d+)\.(\d+)(?:\.(\d+))?(?:-(.+))?'), regexp_match('a - b', 'a(\s|-)+(b)?')
SELECT regexp_replace('x&nbsp; y', '(&nbsp;|\s)+', '[\1]', 'g'), regexp_match('ab', 'a(b){0}')

## A view with LIMIT ALL can be shown
CREATE TABLE t (a int); CREATE VIEW v AS SELECT a FROM t ORDER BY a LIMIT ALL OFFSET 1
SELECT pg_get_viewdef('v')

## So does a syntax error that the parser lets through
CREATE TABLE t (a int)
INSERT INTO t VALUES (1); COMMIT; SELECT 1 FROM t WHERE a < a < a
INSERT INTO t VALUES (2); COMMIT; DELETE FROM t USING (SELECT 1)
INSERT INTO t VALUES (3); COMMIT; EXPLAIN (SELECT a FROM t ORDER BY 1) ORDER BY 1
INSERT INTO t VALUES (5); COMMIT; CREATE VIEW v AS SELECT * FROM (SELECT 1)
INSERT INTO t VALUES (6); COMMIT; (SELECT 1 LIMIT 1) LIMIT 1
INSERT INTO t VALUES (4); COMMIT; SELECT * FROM (SELECT 1) s WHERE (1 < 2) < true
SELECT * FROM t

## IN reads only as much of a recursion as its LIMIT asks for
CREATE TABLE t (a int); INSERT INTO t VALUES (1), (7)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT a FROM t WHERE a IN (SELECT n FROM r LIMIT 3)
SELECT a, a NOT IN (WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 3) FROM t
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) DELETE FROM t WHERE a IN (SELECT n FROM r LIMIT 3)

## A cursor gives no row that a write may have changed
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)
CREATE FUNCTION f() RETURNS bigint VOLATILE LANGUAGE sql AS 'SELECT count(*) FROM t'
BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE; UPDATE t SET v = 5 WHERE id = 1
? FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT f() FROM generate_series(1, 2); FETCH c; INSERT INTO t VALUES (3, 3)
? FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE; DECLARE d CURSOR FOR SELECT f(); FETCH d
INSERT INTO t VALUES (3, 3); FETCH c; UPDATE t SET v = 0 WHERE id = 1; FETCH c; DELETE FROM t WHERE id = 2; FETCH c; FETCH d
COMMIT

## An orphan that a replica stored is not updated unchecked
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p, v int); INSERT INTO p VALUES (2)
BEGIN; SET LOCAL session_replication_role = replica; INSERT INTO t VALUES (1, 1), (2, 1); UPDATE t SET v = 2
SET LOCAL session_replication_role = origin; UPDATE t SET v = 3 WHERE id = 2
? UPDATE t SET v = 4
ROLLBACK

## A sequence shows what its transaction has drawn
CREATE SEQUENCE s; CREATE SEQUENCE u; CREATE TABLE t (a bigint)
BEGIN
SELECT nextval('s')
SELECT nextval('s')
SELECT last_value, is_called FROM s
SELECT nextval('u'); SELECT last_value FROM u; SELECT nextval('u'); SELECT last_value FROM u; SELECT nextval('u')
SELECT sequencename, last_value FROM pg_sequences WHERE schemaname = current_schema()
INSERT INTO t SELECT last_value FROM s
SELECT setval('s', 40, false)
SELECT last_value, is_called FROM s
COMMIT
SELECT * FROM t

## Several new columns do not draw one after another
CREATE SEQUENCE s; CREATE SEQUENCE u; CREATE TABLE t (id int)
ALTER TABLE t ADD a int DEFAULT nextval('s'), ADD b int DEFAULT nextval('s')
INSERT INTO t (id) VALUES (1), (2)
ALTER TABLE t ADD c int DEFAULT nextval('s'), ADD d int DEFAULT nextval('u'), ADD e serial
? ALTER TABLE t ADD f int DEFAULT nextval('s'), ADD g int DEFAULT nextval('s')
SELECT * FROM t

## The text of a label is not immutable
CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (e e, s text, CHECK (e::text <> ''))
CREATE INDEX ON t ((e::text))
CREATE INDEX ON t (s) WHERE s || e = 'a'
ALTER TABLE t ADD g text GENERATED ALWAYS AS (e::varchar) STORED
CREATE FUNCTION label(e) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1::text'
CREATE INDEX ON t (label(e)) WHERE e = 'a'

## A deferrable arbiter is an error only for a row that gets to it
CREATE TABLE t (id int PRIMARY KEY, x int NOT NULL UNIQUE DEFERRABLE); INSERT INTO t VALUES (1, 1)
INSERT INTO t VALUES (1, 2) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (2, 2) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (2, NULL) ON CONFLICT DO NOTHING
INSERT INTO t SELECT 2, 2 WHERE false ON CONFLICT (x) DO UPDATE SET id = 3

## A cursor FOR UPDATE gives no row that was changed ahead of it
CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3); CREATE VIEW shown AS TABLE t
CREATE TABLE heap (a int REFERENCES t ON DELETE CASCADE); INSERT INTO heap VALUES (1), (2), (3); CREATE TABLE lone AS TABLE heap
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE; FETCH c; UPDATE t SET v = 0 WHERE id = 2
? FETCH NEXT c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR SHARE; INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 1
? FETCH RELATIVE 2 c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT a FROM heap ORDER BY a FOR UPDATE; FETCH c; DELETE FROM t WHERE id = 3; FETCH c
? MOVE c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t, lone WHERE a = id ORDER BY a FOR UPDATE; FETCH c; DELETE FROM lone WHERE a = 2
? FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM shown ORDER BY id FOR UPDATE; FETCH c; WITH w AS (UPDATE t SET v = 0 WHERE id = 2) SELECT
? FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT v FROM t JOIN heap ON a = id ORDER BY v LIMIT 5 FOR UPDATE; DELETE FROM lone
FETCH c; UPDATE t SET v = 7 WHERE id = 1; FETCH c; DELETE FROM t WHERE id = 2; FETCH ALL c; UPDATE t SET v = -v; FETCH c
COMMIT

## A cursor FOR UPDATE OF one table heeds no write to another
CREATE TABLE bill (id int PRIMARY KEY, total int); CREATE TABLE line (id int PRIMARY KEY, bill int); CREATE VIEW bills AS TABLE bill
INSERT INTO bill VALUES (1, 0); INSERT INTO line VALUES (1, 1), (2, 1), (3, 1)
BEGIN; DECLARE c CURSOR FOR SELECT l.id, total FROM bill b JOIN line l ON b.id = bill ORDER BY 1 FOR UPDATE OF l
DECLARE d CURSOR FOR SELECT line.id, total FROM line JOIN bills ON bills.id = bill ORDER BY 1 FOR UPDATE OF line
FETCH c; FETCH d; UPDATE bill SET total = 5; DELETE FROM line WHERE id IN (1, 3); FETCH c; FETCH d
? FETCH c
ROLLBACK

## An orphan that was made while triggers were off is not updated unchecked
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int REFERENCES p, v int); INSERT INTO p VALUES (2)
BEGIN; ALTER TABLE t DISABLE TRIGGER ALL; INSERT INTO t VALUES (1, 1), (2, 1); UPDATE t SET v = 2; ALTER TABLE t ENABLE TRIGGER ALL
UPDATE t SET v = 3 WHERE id = 2
? UPDATE t SET v = 4
ROLLBACK
ALTER TABLE p DISABLE TRIGGER ALL
BEGIN; INSERT INTO t VALUES (2, 1); DELETE FROM p
? UPDATE t SET v = 2
ROLLBACK

## A syntax error inside a definition comes before an earlier COMMIT
CREATE TABLE t (a int)
INSERT INTO t VALUES (1); COMMIT; ALTER TABLE t ADD CHECK (a IN (SELECT 1 FROM (SELECT 1)))
INSERT INTO t VALUES (1); COMMIT; CREATE TABLE u (a int DEFAULT (SELECT 1 FROM (SELECT 1)))
INSERT INTO t VALUES (1); COMMIT; CREATE INDEX ON t (a) WHERE EXISTS (SELECT FROM (SELECT))
INSERT INTO t VALUES (1); COMMIT; CREATE DOMAIN d int CHECK (EXISTS (SELECT FROM (SELECT)))
TABLE t

## Nor do new columns draw one after another through a function or a domain
CREATE SEQUENCE s; CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('s')$$; CREATE DOMAIN d bigint DEFAULT f()
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
? ALTER TABLE t ADD a bigint DEFAULT f(), ADD b bigint DEFAULT f()
? ALTER TABLE t ADD c d, ADD d bigint DEFAULT nextval('s'::text)
? ALTER TABLE t ADD e d, ALTER id TYPE bigint USING f()
ALTER TABLE t ADD g d, ADD h serial
SELECT * FROM t ORDER BY id

## A name has collation "C"
CREATE TABLE "Été" (n name, t text); INSERT INTO "Été" VALUES ('éA', 'éA')
SELECT upper(n), upper(t), upper(n::text), upper(t::name), upper(n || t), upper('é'::name), upper(n COLLATE "default") FROM "Été"
SELECT n ILIKE 'Éa', n ILIKE 'éa', n NOT ILIKE 'É%', t ILIKE 'Éa', t ILIKE 'É%'::name, upper(coalesce(t, n)) FROM "Été"
SELECT upper(min(n)), upper(nullif(min(t) || 'x', min(n))) FROM "Été"
SELECT lower(relname), relname ILIKE 'é%' FROM pg_class WHERE oid = '"Été"'::regclass
SELECT typname[0] = '_' AND typelem != 0, t.typname[1] <> '_' FROM pg_type t WHERE typname LIKE '%Été' ORDER BY typname
CREATE TABLE copied AS SELECT n, n::text AS t FROM "Été"
SELECT upper(n), upper(t) FROM copied

## PREPARE takes a database's own types
CREATE DOMAIN cents bigint NOT NULL CHECK (VALUE >= 0); CREATE DOMAIN code varchar(3); CREATE DOMAIN amount numeric(5, 2); CREATE TYPE e AS ENUM ('a')
CREATE TABLE t (c cents, e e)
PREPARE p (cents, int, code, amount, e) AS SELECT $1, $1 + $2, $3::text, $4, $5::text, pg_typeof($1)::text
EXECUTE p (1, 2, 'abc', 1.005, 'a')
EXECUTE p (-1, 2, 'abc', 1, 'a')
EXECUTE p (1, 2, 'abcd', 1, 'a')
EXECUTE p (1, 2, 'abc', 1, 'b')
PREPARE q (cents, e[]) AS DELETE FROM t WHERE c=$1 AND e = ANY ($2)
EXECUTE q (1, '{a}')
EXECUTE q (NULL, '{a}')
PREPARE r (absent) AS SELECT $1
PREPARE s (e[]) AS SELECT $1[1]::text AS first
EXECUTE s ('{a}')

## A function that may be elsewhere is not said to be missing
CREATE FUNCTION key() RETURNS bigint LANGUAGE sql AS 'SELECT 7::bigint'
? SELECT pg_try_advisory_xact_lock(key())
? SELECT pg_backend_pid() > 0, key()

## An alias may be called public
CREATE TABLE t (a int); INSERT INTO t VALUES (1)
SELECT public.a, abs(public.a), public.*, to_jsonb(public.*) FROM t public WHERE public.a = 1 ORDER BY public.a
UPDATE t AS public SET a = public.a + 1 RETURNING public.a
SELECT public.a FROM t

## An output that nothing reads is not worked out
CREATE TABLE f (id int PRIMARY KEY, value text); INSERT INTO f VALUES (1, '7'), (2, 'abc')
CREATE VIEW sums AS SELECT id, sum(value::int) AS total, max(value) FROM f GROUP BY id; CREATE VIEW again AS SELECT * FROM sums
SELECT id, max FROM again ORDER BY id
SELECT total FROM again
SELECT count(*) FROM (SELECT sum(value::int), min(value::int) FROM f) s
SELECT count(*) FROM (SELECT DISTINCT length(value) / 9, abs(id) FROM f) s
SELECT count(*) FROM (SELECT 'a' FROM (SELECT abs(id) FROM f) inner_s HAVING count(*) > 9) s
WITH w AS (TABLE f), alarm AS (SELECT 'many', NULL FROM w HAVING count(*) > 9) SELECT id FROM f WHERE EXISTS (SELECT FROM alarm)
SELECT count(*) FROM (SELECT abs(id) FROM f UNION SELECT 7) s
SELECT n FROM (SELECT id + 0 AS n, -id AS key FROM f ORDER BY key LIMIT 1) s
SELECT id, n FROM f, LATERAL (SELECT value::int, g.id + 1 AS n FROM f g WHERE g.id = f.id ORDER BY 2 LIMIT 1) l ORDER BY id
SELECT to_jsonb(l) FROM f, LATERAL (SELECT length(value) FROM f g WHERE g.id = f.id + 1) l ORDER BY id
WITH s AS (TABLE sums), t AS (SELECT id, sum(value::int), count(*) AS n FROM f GROUP BY id), u AS (SELECT * FROM t) SELECT id, n FROM u
WITH t AS (SELECT id + 0 AS a, -id AS b FROM f) SELECT one.a, other.b FROM t one, t other
WITH t AS (SELECT id + 0 AS a, -id AS b FROM f), w AS (DELETE FROM f WHERE false) SELECT b FROM t

## A table that exists is passed over before its LIKE is looked for
CREATE TABLE t (a int)
CREATE TABLE IF NOT EXISTS t (LIKE absent)
CREATE TABLE IF NOT EXISTS u (LIKE absent)
