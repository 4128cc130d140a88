## where SQLite alone gives a wrong number
CREATE TABLE m (id int PRIMARY KEY, price numeric(12,2), exact numeric, small int, big bigint, code varchar(3))
INSERT INTO m (id, price, exact) VALUES (1, 10.00, 12345678901234567890.12), (2, 1.005, 0.1), (3, 0, 0.2)
SELECT price, price / 4, exact FROM m ORDER BY id
SELECT 0.1 + 0.2 = 0.3, (SELECT sum(exact) = 0.3 FROM m WHERE id > 1)
INSERT INTO m (id, price) VALUES (4, 12345678901.00)
SELECT CAST(19.99 * 100 AS integer), CAST(2.7 AS integer), 2.5::int, 2.5::float8::int, (-2.5)::int
SELECT 9223372036854775807 + 1
SELECT 2147483647 + 1
SELECT -2147483648, -9223372036854775808, 9223372036854775808, 2147483648, 1e3, 1., .5, -(-2147483648)
SELECT -2147483648::int
SELECT -2 ^ 2
? SELECT 2 ^ -1 ^ 2
? SELECT ~1 + 3
SELECT 2 ^ 3 ^ 2, - 5 % 3, 7 / 2, -7 / 2, 1 + 2 * 3, 1 << 2 + 1, 5 & 3 | 8, 2 * -3
INSERT INTO m (id, small) VALUES (5, 3000000000)
INSERT INTO m (id, code) VALUES (5, 'abcd')
INSERT INTO m (id, code) VALUES (5, 'abc   ') RETURNING code
INSERT INTO m (id, big) VALUES (6, 9223372036854775807), (7, 9223372036854775807)
UPDATE m SET big = big + 1 WHERE id = 6
SELECT sum(big), avg(big), sum(small), avg(id) FROM m
SELECT 1 / 0
SELECT 1 % 0
SELECT 1.0 / 0
SELECT 5.5 % 2
INSERT INTO m (id, big) VALUES (8, 'abc')
INSERT INTO m (id, big) VALUES (8, 10.6) RETURNING big
INSERT INTO m (id, big) VALUES (9, '10.6')
INSERT INTO m (id, big) VALUES (9, 'x'::text)
INSERT INTO m (id, big) VALUES (9, true)
SELECT CAST('12abc' AS integer)
SELECT 'abc' + 1
SELECT '2' + 1, 'a' || 1 + 2, greatest(1, NULL), least(NULL, 2.5, 3)
SELECT $2::int - $1::int \bind 1|10
SELECT id FROM m WHERE price = $1 OR big = $2 \bind 10|11
SELECT id FROM m WHERE id = 1.0 OR id = 2.5 OR id = 3000000000 OR id = '3'
SELECT id FROM m WHERE id = 1.5
SELECT id FROM m WHERE id = $1 \bind 3000000000
SELECT id FROM m WHERE id = ANY ($1) \bind {1,3,99}
SELECT id FROM m WHERE id = 1 FOR UPDATE

## a guard keeps what it guards from being tried
CREATE TABLE g (id int, total int, n int, big bool, CHECK (n = 0 OR total / n >= 0))
INSERT INTO g VALUES (1, 10, 0), (2, 10, 5), (3, 10, NULL)
INSERT INTO g VALUES (4, -10, 5)
ALTER TABLE g ADD CHECK (n = 0 OR total / n < 100)
SELECT id FROM g WHERE n <> 0 AND total / n > 1
SELECT id FROM g WHERE n = 0 OR total / n > 1
SELECT n <> 0 AND total / n > 1, n = 0 OR total / n > 1, CASE WHEN n <> 0 THEN total / n END FROM g
SELECT n <> 0 AND total / n > 1, bool_or(n = 0 OR total / n > 5) FROM g GROUP BY n <> 0 AND total / n > 1
UPDATE g SET big = n <> 0 AND total / n > 1 RETURNING big, n = 0 OR total / n > 1

## equal numbers with different spellings
CREATE TABLE n (x numeric PRIMARY KEY, span interval UNIQUE, f float8 UNIQUE, doc jsonb UNIQUE, code char(3) UNIQUE)
INSERT INTO n VALUES (1.0, '1 day', 0, '[1.0]', 'a'), (10, '1 mon', 'NaN', '{}', 'b '), (9.99, '25 hours', '-Infinity', '2', ''),
  ('NaN', '-1 year', 1e300, '"a"', NULL), (-0.5, NULL, '-1', 'null', 'a a'), (-10, '0', NULL, '[]', 'B')
INSERT INTO n (x) VALUES (1.00)
INSERT INTO n (x, span) VALUES (2, '24 hours')
INSERT INTO n (x, f) VALUES (2, '-0')
INSERT INTO n (x, f) VALUES (2, 'NaN')
INSERT INTO n (x, doc) VALUES (2, '[1]')
INSERT INTO n (x, code) VALUES (2, 'a  ')
SELECT x FROM n ORDER BY x
SELECT span FROM n ORDER BY span DESC
SELECT f FROM n ORDER BY f
SELECT doc FROM n ORDER BY doc
SELECT code FROM n ORDER BY code
SELECT x FROM n WHERE x = 1 OR x IN (10.000, -0.50)
SELECT x FROM n WHERE x BETWEEN 2 AND 10
UPDATE n SET x = 1.000, span = '24 hours' WHERE x = 1
SELECT * FROM n WHERE span = '1 day'
SELECT count(DISTINCT x), count(*) FROM (VALUES (1.0), (1.00), (1), (2)) v(x)
SELECT count(*) FROM (VALUES (1.0), (1.00), (2)) v(x) GROUP BY x
SELECT count(*) FROM (SELECT 1.0 UNION SELECT 1.00 UNION SELECT 1) u
SELECT count(*) FROM (SELECT 1.0 INTERSECT SELECT 1.00) u
SELECT count(*) FROM (SELECT DISTINCT x FROM (VALUES ('1 day'::interval), ('24 hours')) v(x)) d
SELECT '-0'::float8, 0::float8 * -1, 'NaN'::float8 = 'NaN', 1e23::float8, 0.1::float4::float8

## where SQLite alone gives a wrong date or text
SELECT CAST('2026-01-31' AS date), CAST('2026-01-31' AS date) + 30, DATE '2026-01-31' + INTERVAL '1 month'
SELECT TIMESTAMPTZ '2026-01-01 10:00+05' < TIMESTAMPTZ '2026-01-01 06:00+00'
SELECT date_trunc('month', DATE '2026-02-14') + INTERVAL '1 month - 1 day' IS NOT NULL
SELECT INTERVAL '1' MONTH + INTERVAL '2' DAY + INTERVAL '90' MINUTE
SELECT generate_series(DATE '2026-01-31', '2026-05-31', '1 month')
SELECT age(DATE '2026-01-31', DATE '2025-02-02'), extract(dow FROM DATE '2026-01-31'), make_interval(days => 3)
CREATE TABLE t (id int, ok boolean, u uuid, at timestamptz, made timestamptz DEFAULT now())
INSERT INTO t VALUES (1, 'true', '12345678123412341234123456789012', '2026-03-07 12:00'), (NULL, 'f', NULL, NULL), (2, NULL, NULL, 'infinity')
SELECT id, u FROM t WHERE ok
SELECT id FROM t ORDER BY id
SELECT id FROM t ORDER BY id DESC
SET TimeZone = 'America/New_York'
SELECT at, at + '1 day', at + '24 hours', at::date, at AT TIME ZONE 'UTC' FROM t
SELECT '2026-07-01 12:00'::timestamptz, id FROM t WHERE at = '2026-03-07 07:00'
SET TimeZone = 'Asia/Kolkata'
SELECT '2026-07-01 12:00'::timestamptz, id FROM t WHERE at = '2026-03-07 07:00'
SELECT 'ABC' LIKE 'abc', 'ABC' ILIKE 'abc', 'a%' LIKE 'a\%', 'ab' LIKE 'a\%', 'a%' LIKE 'a!%' ESCAPE '!', upper('é'), 'abc' SIMILAR TO '(a|b)%'
SELECT "idd" FROM t
SELECT E'a\n\t\\\'\x41\101\u00e9', 'it''s', $$a'b$$, $x$ $$ $x$, U&'\00e9', 'a\b'
BEGIN
INSERT INTO t (id) VALUES (10)
INSERT INTO t (id) VALUES (11)
SELECT count(DISTINCT made), bool_and(made = now()), now() = current_timestamp, current_date = now()::date FROM t WHERE id >= 10
COMMIT
SELECT (SELECT id FROM t)
SELECT id, count(*) FROM t
SELECT count(DISTINCT gen_random_uuid()), count(DISTINCT random()) FROM generate_series(1, 50)

## Local days and times against instants, through their indexes
CREATE TABLE t (day date, at timestamp); CREATE INDEX ON t (day); CREATE INDEX ON t (at)
INSERT INTO t SELECT at, at FROM generate_series(TIMESTAMP '2026-10-30', '2026-11-04', '30 minutes') at
SET TimeZone = 'America/New_York'
SELECT min(at), max(at) FROM t WHERE at BETWEEN TIMESTAMPTZ '2026-11-01 05:30+00' AND TIMESTAMPTZ '2026-11-01 08:00+00'
SELECT count(*) FROM t WHERE day < TIMESTAMPTZ '2026-11-02 04:30+00' AND TIMESTAMPTZ '2026-10-31 04:00+00' <= day
SET TimeZone = 'Pacific/Kiritimati'
SELECT count(*) FROM t WHERE day = TIMESTAMPTZ '2026-11-01 10:00+00' OR at = TIMESTAMPTZ '2026-10-30 10:00+00'
SELECT min(at) FROM t WHERE at > TIMESTAMP '2026-11-01' AT TIME ZONE 'Asia/Tokyo' + INTERVAL '2' hour
