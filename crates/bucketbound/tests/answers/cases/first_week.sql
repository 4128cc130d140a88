## dates as people write them
SELECT '1/5/27'::date, '1.5.2027'::date, '01-05-70'::date, '270105'::date, '1 5 2027'::date, '2027.01.05'::date
SELECT '5 Jan 27'::date, 'Jan 5 27'::date, 'Jan-05-2027'::date, '2027-Jan-05'::date, '5 January, 2027'::date, 'Sept 5, 2027'::date, '05JAN2027'::date
SELECT '1/5/2027, 3:04:05 PM'::timestamp, 'Tue, 5 Jan 27 10:00 +0100'::timestamptz, '05/Jan/2027 10:00'::timestamp
SELECT '31/12/2027'::date
SET DateStyle = 'ISO, DMY'
SHOW DateStyle
SELECT '31/12/2027'::date, '03.02.27'::date, '2027-02-03'::date, '{1/2/27}'::date[], to_char('1/2/27'::date, 'Mon')
SELECT '31/12/2027'::date AS d, count(*) FROM generate_series(1, 2) g GROUP BY 1, g % 1
SET TimeZone = 'Asia/Tokyo'
CREATE TABLE t (a date DEFAULT '03/02/2027', b timestamptz DEFAULT '2027-01-01' CHECK (b >= '1/1/27'))
CREATE VIEW v AS SELECT '03/02/2027 10:00'::timestamptz AS at
SET DateStyle = YMD
SELECT '27/2/3'::date, '27 Feb 3'::date, '3 Feb 2027'::date
SET DateStyle = 'MDY, DMY'
RESET DateStyle
RESET TimeZone
INSERT INTO t DEFAULT VALUES RETURNING *, '03/02/2027'::date
SELECT * FROM v

## the options of COPY
CREATE TABLE t (name text, amount numeric, note text)
COPY t FROM STDIN (FORMAT csv, FORCE_NULL (amount), FORCE_NOT_NULL (note)) \data "","",|,1,""
COPY t FROM STDIN CSV FORCE NOT NULL name, note \data ,,
COPY t FROM STDIN (FORMAT csv, HEADER MATCH) \data name,"amount",note|a,2,b
COPY t FROM STDIN (FORMAT csv, HEADER MATCH) \data name,note,amount|a,2,3
COPY t FROM STDIN (FORMAT csv, HEADER MATCH) \data name,amount|a,2,3
COPY t FROM STDIN (FORMAT csv, HEADER MATCH)
COPY t (name) FROM STDIN (HEADER MATCH)
COPY t FROM STDIN (FORMAT csv, HEADER MATCH) \data \.
COPY t FROM STDIN (FORMAT csv, HEADER)
COPY t FROM STDIN (FORMAT csv, FORCE_NULL (nothing)) \data a,2,3
COPY t FROM STDIN (FORMAT csv, ENCODING 'WIN1252') \data é€,3,x
COPY t FROM STDIN (FORMAT csv, ENCODING 'latin1') \data é,4,x
COPY t FROM STDIN (FORMAT csv, ENCODING 'WIN1252') \data Á,5,x
SELECT name, amount, note, name IS NULL, note IS NULL FROM t ORDER BY amount, name, note
COPY (SELECT * FROM t ORDER BY amount, name, note) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *)
COPY (SELECT * FROM t WHERE amount = 3) TO STDOUT (FORMAT csv, FORCE_QUOTE (amount), ENCODING 'windows-1252')
COPY (UPDATE t SET note = 'ж' RETURNING note) TO STDOUT (ENCODING 'LATIN1')
SELECT count(*) FROM t WHERE note = 'ж'

## frames that rows leave
CREATE TABLE t (id int PRIMARY KEY, n numeric, i int, d interval, at timestamptz)
INSERT INTO t SELECT g, (ARRAY[1.5, 2, NULL, 0.125, 7, 'NaN', 3, 4, 2.50, 'Infinity', 1, 1, NULL, NULL, NULL, 6]::numeric[])[g],
  nullif(g % 5, 0), g * interval '1 day 1 hour', timestamptz '2027-01-01 00:00+00' + g * g * interval '1 day' FROM generate_series(1, 16) g
SELECT sum(n) OVER w, avg(n) OVER w, variance(n) OVER w, sum(i) OVER w, avg(i) OVER w, stddev(i) OVER w, sum(d) OVER w, sum(i::money) OVER w
  FROM t WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id
SELECT sum(n) OVER w, sum(i) OVER w FROM t WINDOW w AS (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) ORDER BY id
SELECT sum(i) OVER (ORDER BY at RANGE interval '30 days' PRECEDING) FROM t ORDER BY id
SELECT i, sum(id), round(100.0 * sum(id) / max(sum(id)) OVER (), 1), rank() OVER w FROM t GROUP BY ROLLUP (1)
  WINDOW w AS (PARTITION BY grouping(i) ORDER BY sum(id)) ORDER BY grouping(i), i

## joins and lists that SQLite would compare pair by pair
CREATE TABLE a (x int, y text); CREATE TABLE b (x int, y text); CREATE TABLE c (x int, z text)
INSERT INTO a VALUES (1, 'a'), (2, 'B'), (2, 'b'), (NULL, 'c'), (4, NULL); INSERT INTO b VALUES (-1, 'A'), (2, 'b'), (NULL, NULL), (5, 'e')
INSERT INTO c VALUES (5, 'p'), (1, 'q'), (NULL, 'r'), (9, 's')
SELECT * FROM a FULL JOIN b ON a.x = 0 - b.x ORDER BY 1, 2, 3, 4
SELECT * FROM a FULL JOIN b ON lower(a.y) = lower(b.y) AND a.x = abs(b.x) ORDER BY 1, 2, 3, 4
SELECT * FROM a FULL JOIN b ON coalesce(a.x, 5) = coalesce(b.x, 4) WHERE a.y IS DISTINCT FROM 'a' ORDER BY 1, 2, 3, 4
SELECT * FROM a FULL JOIN b ON lower(a.y) = lower(b.y) AND b.x > 0 AND a.y <> 'B' ORDER BY 1, 2, 3, 4
SELECT * FROM a FULL JOIN b USING (x) FULL JOIN c USING (x) ORDER BY 1, 2, 3, 4
SELECT x, y, (x, y) NOT IN (SELECT x, y FROM b), (x, y) NOT IN (SELECT x, y FROM b WHERE x > 0), (x, y) NOT IN (SELECT x, y FROM b WHERE false),
  (x, y) NOT IN (SELECT x, nullif(z, 'q') FROM c) FROM a ORDER BY 1, 2
CREATE INDEX ON a (y); CREATE INDEX ON b (y)
SELECT * FROM a JOIN b ON a.x = b.x WHERE a.y = 'B' AND b.y = 'b'
SELECT * FROM a LEFT JOIN b ON a.x = b.x AND b.y = 'b' WHERE a.y = 'a'
UPDATE a SET x = 7 FROM b WHERE a.x = b.x AND a.y = 'B' AND b.y = 'b' RETURNING *

## bits
SELECT ('x' || substr(md5('a'), 1, 16))::bit(64)::bigint, ('x' || md5('b'))::bit(32)::int, 5::bit(4), (-2)::bit(40), 3::bit
SELECT B'101' || X'f', B'1100' & B'1010', ~B'10', B'1011' << 1, substring(B'110010' FROM 2 FOR 3), '101'::bit(5), bit '101', length(B'101')
CREATE TABLE t (a bit(3) DEFAULT B'010', b varbit(4))
INSERT INTO t VALUES ('101', '1'), (DEFAULT, B'0110')
INSERT INTO t VALUES ('10', '1')
INSERT INTO t VALUES ('100', '10101')
SELECT * FROM t WHERE a <> $1 ORDER BY b \bind 111

## system columns, and the clock
CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE heap (a int); CREATE TABLE pair (a text, b int, PRIMARY KEY (a, b))
INSERT INTO t VALUES (1, 0), (2, 0) RETURNING xmax = 0
INSERT INTO t VALUES (1), (3) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING id, xmax = 0, t.xmax::text::bigint > 0
DELETE FROM t WHERE ctid IN (SELECT ctid FROM t ORDER BY id LIMIT 1) RETURNING id
WITH batch AS (SELECT ctid FROM t ORDER BY id LIMIT 1 FOR UPDATE) DELETE FROM t USING batch WHERE t.ctid = batch.ctid RETURNING id
INSERT INTO heap VALUES (1), (1), (2), (2), (2), (3); INSERT INTO pair VALUES ('a', 1), ('a', 2), ('b', 1)
DELETE FROM heap x USING heap y WHERE x.ctid < y.ctid AND x.a = y.a AND x.a = 1
DELETE FROM heap WHERE ctid NOT IN (SELECT min(ctid) FROM heap GROUP BY a)
DELETE FROM pair WHERE ctid = ANY (ARRAY(SELECT ctid FROM pair ORDER BY a, b LIMIT 2))
? SELECT ctid FROM heap WHERE a = 3
? SELECT a FROM heap WHERE ctid = '(0,6)'
? SELECT ctid::text FROM heap WHERE a = 3
? SELECT count(*) FROM pair x, pair y WHERE x.ctid < y.ctid
SELECT clock_timestamp() >= now(), clock_timestamp() <= clock_timestamp()
? SELECT 'nothing'::regproc FROM heap WHERE false
SELECT to_regnamespace('a.b')

## a WITH that writes
CREATE TABLE jobs (id int PRIMARY KEY, tries int); INSERT INTO jobs VALUES (1, 0), (2, 0)
WITH next AS (SELECT 2 AS id), taken AS (WITH next AS (SELECT min(id) AS id FROM jobs) UPDATE jobs SET tries = 1 FROM next WHERE jobs.id = next.id RETURNING jobs.*)
  SELECT * FROM taken, next
WITH gone AS (DELETE FROM jobs RETURNING *), again AS (INSERT INTO jobs SELECT id, tries + 1 FROM gone ON CONFLICT DO NOTHING RETURNING *) SELECT * FROM again ORDER BY 1
SELECT * FROM jobs ORDER BY 1

## parts of a document, copies and renames (connected to it)
CREATE TABLE t (id int PRIMARY KEY, total int, meta jsonb); INSERT INTO t VALUES (1, 5, '{"a": [1], "s": 1}'), (2, 6, NULL)
UPDATE t SET meta['sent'] = 'true', total = 7, meta['b']['c'][1] = to_jsonb(id) RETURNING *
UPDATE t SET meta['a'][3] = NULL, meta['a'][-4] = '0' WHERE id = 1 RETURNING meta
UPDATE t SET meta['s']['x'] = '1'
UPDATE t SET meta['a'][-9] = '1' WHERE id = 1
INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET meta['n'] = '2' RETURNING meta
MERGE INTO t USING (SELECT 2 AS id, '{}'::jsonb AS meta) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET meta['m'] = '3'
SELECT id, meta INTO TEMP before FROM t WHERE id > 0
WITH c AS (SELECT 1 AS one) SELECT * INTO TABLE kept FROM c
SELECT * FROM before, kept ORDER BY id
CREATE VIEW owed AS SELECT id, total, (SELECT max(total) FROM (SELECT x.total FROM t x) s) AS most FROM t WHERE total > 0 ORDER BY total
CREATE VIEW every AS SELECT * FROM t; CREATE VIEW over_it AS SELECT total FROM owed
ALTER TABLE t RENAME total TO amount
ALTER VIEW owed RENAME total TO due
SELECT * FROM owed, every, over_it ORDER BY 1, 4
SELECT pg_get_viewdef('every'), pg_get_viewdef('over_it')
UPDATE every SET total = 8 RETURNING total
SELECT to_number('1,234.50', '9,999.99'), to_number('-12.5', '9G999D99'), to_number('$12', '$999'), to_number('12-', '99S')
SELECT name, abbrev, utc_offset, is_dst FROM pg_timezone_names WHERE name = 'Asia/Tokyo'
