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
