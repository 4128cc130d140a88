## rare syntax is understood or refused, and never called a mistake
CREATE TABLE t (id int PRIMARY KEY, x int, s text, at timestamptz, doc jsonb, list int[])
INSERT INTO t VALUES (1, 5, 'a', '2026-01-31', '{"a": [1]}', '{1,2}'), (2, 5, 'B', NULL, '[]', NULL)
? SELECT sum(x) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM t
? SELECT * FROM (SELECT sum(x) OVER (ROWS UNBOUNDED PRECEDING EXCLUDE TIES) FROM t) z
? SELECT x ISNULL, x NOTNULL FROM t
? SELECT 3 BETWEEN ASYMMETRIC 1 AND 5, 3 NOT BETWEEN SYMMETRIC 5 AND 1
? SELECT (DATE '2026-01-01', DATE '2026-02-01') OVERLAPS (DATE '2026-01-15', DATE '2026-03-01')
? SELECT s IS NORMALIZED, s IS NFC NORMALIZED FROM t
? SELECT substring(s SIMILAR 'a' ESCAPE '#') FROM t
? SELECT substring(s FOR 1 FROM 1) FROM t
? SELECT trim(BOTH FROM s), trim(FROM s), trim(LEADING FROM s), trim(TRAILING 'a' FROM s) FROM t
? SELECT overlay(s PLACING 'x' FROM 1) FROM t
? SELECT COLLATION FOR (s) FROM t
? SELECT s COLLATE "C" < 'a', s OPERATOR(pg_catalog.||) 'x' FROM t
? SELECT * FROM ONLY t
? SELECT * FROM t *
? SELECT * FROM t TABLESAMPLE SYSTEM (100)
? SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3))
? SELECT * FROM jsonb_each('{"a": 1}')
? SELECT * FROM jsonb_to_record('{"a": 1}') AS r(a int)
? SELECT * FROM upper('a')
? SELECT * FROM t ORDER BY id USING >
? SELECT id FROM t ORDER BY x FETCH FIRST 1 ROW WITH TIES
? SELECT id FROM t ORDER BY id FETCH FIRST (1 + 0) ROWS ONLY
? SELECT id FROM t ORDER BY id OFFSET 1 LIMIT ALL
? SELECT id FROM t ORDER BY id FOR UPDATE LIMIT 1
SELECT id FROM t ORDER BY id LIMIT 1 FOR NO KEY UPDATE OF t SKIP LOCKED
SELECT id FROM t FOR KEY SHARE NOWAIT
? SELECT x FROM t GROUP BY DISTINCT x
? SELECT x, grouping(x) FROM t GROUP BY GROUPING SETS ((x), ())
? SELECT count(*) FROM t GROUP BY ()
? SELECT ALL x FROM t
? SELECT count(ALL x), count(t.*), count(t) FROM t
? SELECT (t).id, (t.*).x FROM t
? SELECT doc['a'], list[1:], list[:1] FROM t
? SELECT doc @? '$.a', doc @@ '$.a[0] == 1' FROM t
? SELECT ARRAY[[1, 2], [3, 4]]
? SELECT ROW(1, 2), (1, 2) IS NULL
? SELECT concat(VARIADIC ARRAY['a', 'b'])
? SELECT make_date(year := 2026, month := 1, day := 2)
? SELECT B'101', X'1f'
? SELECT N'a'
? SELECT U&'d!0061t' UESCAPE '!'
? SELECT 1 AS U&"a\0062"
? SELECT int4 '1', numeric(4,1) '1.25', double precision '1', varchar 'a', bpchar 'a', uuid 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'
? SELECT char 'abc', timestamp(0) with time zone '2026-01-01 00:00:00.6'
? SELECT INTERVAL '1-2' YEAR TO MONTH
? SELECT INTERVAL '1.5' SECOND(0) + '0'
? SELECT INTERVAL(0) '1.5 s' + '0'
? SELECT '1 day 01:00'::interval day + '0'
? SELECT '1'::national character varying(3), '{1}'::int ARRAY, '{1}'::int[3]
? SELECT current_timestamp(0) = date_trunc('second', current_timestamp(0)), localtimestamp(0) IS NULL
? SELECT extract('year' FROM at), extract(YEARS FROM at), extract(isodow FROM at) FROM t
? SELECT |/ 16, ||/ 27, @ -1
? SELECT 5 % -2, 1 !=2, 1<-1, 2*-1, 1+-1, 1=-1
? SELECT s LIKE ANY (ARRAY['a%']), s NOT ILIKE ALL (ARRAY['b%']), x = SOME (ARRAY[5]) FROM t
? SELECT x IN (VALUES (5)), x = ANY (VALUES (5)), x IN ((SELECT 5)), x IN ((SELECT 5) UNION (SELECT 6)) FROM t
? SELECT 1 value, 2 name, 3 AS from, 4 key, 5 "x"
? SELECT top.id, offset_.x FROM t top, t offset_ WHERE top.id = 1
? SELECT 1 FROM t AS z(a) JOIN t y ON true JOIN t w JOIN t v ON v.id = w.id ON w.id = a
? SELECT * FROM (t JOIN t z USING (id) AS j)
? SELECT * FROM ((SELECT 1)) z
? WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2) SEARCH DEPTH FIRST BY i SET o SELECT i FROM n
? WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) CYCLE i SET c USING p SELECT i FROM n
? WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT 1) SELECT * FROM a
? WITH a AS NOT MATERIALIZED (TABLE t) SELECT id FROM a
? SELECT xmlelement(NAME a)
? SELECT ctid IS NULL, xmin IS NULL FROM t
? SELECT 'a'::inet IS NULL WHERE false
? SELECT '1'::tsvector, '(1,1)'::box, '0/0'::pg_lsn
? SELECT NULL::int4multirange, NULL::macaddr8, NULL::xid
? SELECT id INTO other FROM t
? UPDATE ONLY t SET x = 5
? UPDATE t SET list[1] = 9 WHERE id = 1 RETURNING list
? UPDATE t SET (x, s) = (SELECT 6, 'c') WHERE id = 1 RETURNING x
? UPDATE t SET (x) = ROW(5)
? DELETE FROM ONLY t WHERE false
? DELETE FROM t WHERE CURRENT OF c
? INSERT INTO t (id) OVERRIDING USER VALUE VALUES (7)
? INSERT INTO t (id) (SELECT 8)
? INSERT INTO t (id) VALUES (1) ON CONFLICT ((id)) WHERE true DO NOTHING
? INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET (x, s) = (excluded.x, 'z')
? MERGE INTO t USING t z ON t.id = z.id WHEN MATCHED THEN DO NOTHING
SELECT * FROM t

## rare definitions are understood or refused
CREATE TABLE t (id int PRIMARY KEY, x int, s text)
? CREATE TABLE a (LIKE t INCLUDING ALL)
? CREATE TABLE b (id int) INHERITS (t)
? CREATE TABLE c (id int) PARTITION BY RANGE (id)
? CREATE UNLOGGED TABLE d (id int) WITH (fillfactor = 70) TABLESPACE pg_default
? CREATE TEMP TABLE e (id int) ON COMMIT DROP
? CREATE TABLE f (id int, EXCLUDE USING btree (id WITH =))
? CREATE TABLE g (id int, x int, UNIQUE (id) INCLUDE (x) WITH (fillfactor = 70))
? CREATE TABLE h (id int UNIQUE DEFERRABLE, s text COMPRESSION pglz COLLATE "C", CHECK (id > 0) NO INHERIT)
? CREATE TABLE i ()
? CREATE TABLE j (id int REFERENCES t MATCH FULL ON DELETE SET NULL (id))
? CREATE TABLE k (a, b) AS SELECT 1, 2 WITH NO DATA
? CREATE TABLE l (key int, value int, index int, type text, name text, period int, fulltext int)
? CREATE TABLE m (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME m_ids MINVALUE 5 START 6))
? CREATE INDEX CONCURRENTLY ON t USING hash (x)
? CREATE INDEX ON ONLY t (s text_pattern_ops, x NULLS FIRST) INCLUDE (id)
? CREATE MATERIALIZED VIEW n AS SELECT 1
? CREATE RECURSIVE VIEW o (i) AS SELECT 1
? CREATE VIEW p AS SELECT * FROM t WITH CHECK OPTION
? CREATE TYPE mood AS ENUM ('a')
? CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0)
? CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1
? CREATE PROCEDURE nothing() LANGUAGE sql AS 'SELECT 1'
? CREATE RULE r AS ON DELETE TO t DO INSTEAD NOTHING
? CREATE STATISTICS st ON id, x FROM t
? CREATE SEQUENCE q AS int CACHE 1 NO CYCLE INCREMENT -1 OWNED BY t.x
? ALTER TABLE ONLY t ADD CHECK (x > 0) NOT VALID
? ALTER TABLE t VALIDATE CONSTRAINT t_x_check
? ALTER TABLE t ALTER x SET STATISTICS 10
? ALTER TABLE t ENABLE ROW LEVEL SECURITY
? COMMENT ON COLUMN t.x IS 'a'
? DROP AGGREGATE IF EXISTS nothing(int)
? DROP RULE IF EXISTS nothing ON t
? TRUNCATE ONLY t CONTINUE IDENTITY RESTRICT
? DO 'BEGIN END'
LISTEN news
? SECURITY LABEL ON TABLE t IS NULL
? REASSIGN OWNED BY pg_monitor TO pg_monitor
PREPARE p1 (int) AS SELECT $1
EXECUTE p1 (-3)
EXECUTE p1 (3000000000)
? EXECUTE p1 (1.5)
? EXECUTE p1 (1 + 1)
DEALLOCATE p1
BEGIN; DECLARE c1 CURSOR FOR SELECT 1; FETCH c1; COMMIT

## only PostgreSQL's grammar says what is a syntax error
CREATE TABLE t (a int, b int[])
SELECT DISTINCT FROM t
SELECT a FROM t AS select
SELECT a year FROM t
SELECT a FROM t WHERE a == 1 QUALIFY true
SELECT * EXCEPT (a) FROM t
SELECT ceil(1.5 TO DAY), {}
CREATE TABLE u (order int)
INSERT t VALUES (1)
INSERT INTO t VALUE (1)
DELETE t
PRAGMA foreign_keys
ALTER TABLE t ADD
SELECT a AS json, a source, a system_user FROM t
? INSERT INTO t (b[1]) VALUES (1)
? SELECT 3 * ANY (b) FROM t
? SELECT @#@ 1
? CREATE RULE r AS ON INSERT TO t DO INSTEAD NOTHING
