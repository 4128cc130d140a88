## text that a comparison of another type has picked
CREATE TABLE bills (id int PRIMARY KEY, late interval, sum numeric); INSERT INTO bills VALUES (1, '3 days', 5), (2, '90 days', 500)
CREATE TABLE ages (name text PRIMARY KEY); INSERT INTO ages VALUES ('new'), ('old')
CREATE TYPE risk AS ENUM ('low', 'mid', 'high'); CREATE TYPE pair AS (a int, b int)
SELECT name, count(id) FROM ages LEFT JOIN bills ON name = CASE WHEN late < '30 days' THEN 'new' ELSE 'old' END GROUP BY 1 ORDER BY 1
SELECT name FROM ages WHERE EXISTS (SELECT FROM bills WHERE id = 1 AND CASE WHEN late < '30 days' THEN 'new' ELSE 'old' END = name)
SELECT DISTINCT x FROM (VALUES (CASE WHEN interval '1 day' > '1 hour' THEN 'debit' END), ('fee'), ('tax')) v (x) ORDER BY 1
SELECT max(CASE WHEN late > '30 days' THEN 'high'::risk ELSE 'mid' END) FROM bills
SELECT id FROM bills ORDER BY CASE WHEN late > '30 days' THEN 'mid'::risk ELSE 'high' END
SELECT id, CASE WHEN late > '30 days' THEN '(1,2)'::pair END IS NULL FROM bills ORDER BY id
SELECT name, n FROM ages LEFT JOIN (SELECT name AS k, count(*) n FROM ages GROUP BY 1) s ON k = name WHERE name = (interval '1 day' > '1 hour')::text
SELECT x, count(*), rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x), min(x), greatest(x, 'o'), nullif(x, 'old'), x IN ('new', 'a'), x = ANY ('{old}')
  FROM (SELECT CASE WHEN late < '30 days' THEN 'new' ELSE 'old' END x FROM bills) s GROUP BY x ORDER BY x
SELECT CASE WHEN late < '30 days' THEN 'new' ELSE 'old' END FROM bills EXCEPT SELECT 'new'
SELECT * FROM ages FULL JOIN (SELECT CASE WHEN sum < 30 THEN 'new' ELSE 'odd' END AS name FROM bills) b USING (name) ORDER BY 1

## names that are like our own
CREATE TABLE a ("Key" int, x text, y text); CREATE TABLE b (LIKE a); INSERT INTO a VALUES (1, 'p', 'q'); INSERT INTO b VALUES (2, 'P', 'Q')
SELECT count(*) FROM a JOIN b ON lower(a.x) = lower(b.x) AND lower(a.y) = lower(b.y)
CREATE TABLE s2 (n int); INSERT INTO s2 VALUES (1)
SELECT n FROM (SELECT n, random() FROM s2) s

## a function reads times in its caller's zone
CREATE TABLE payments (id int PRIMARY KEY, at timestamptz); INSERT INTO payments VALUES (1, '2027-01-01 02:00+00'), (2, '2027-01-01 12:00+00')
CREATE FUNCTION this_year() RETURNS SETOF int LANGUAGE sql STABLE AS $$ SELECT id FROM payments WHERE at >= '2027-01-01' $$
CREATE FUNCTION cutoff(at timestamptz DEFAULT '2027-06-01') RETURNS timestamptz[] LANGUAGE sql STABLE AS $$ SELECT ARRAY[at, '2027-01-01 09:00'] $$
CREATE FUNCTION is_past(at timestamptz) RETURNS bool LANGUAGE sql STABLE AS $$ SELECT at < '2027-01-01' AND date 'today' = current_date $$
CREATE VIEW years AS SELECT cutoff(), timestamptz '2027-01-01' AS fixed; CREATE TABLE old (at timestamptz CHECK (is_past(at)), due timestamptz[] DEFAULT cutoff())
SELECT * FROM this_year() ORDER BY 1
SET TimeZone = 'America/New_York'
SELECT * FROM this_year() ORDER BY 1
TABLE years
INSERT INTO old VALUES ('2027-01-01 02:00+00') RETURNING *
DELETE FROM payments WHERE NOT is_past(at) RETURNING id
CREATE FUNCTION noon() RETURNS timestamptz LANGUAGE sql AS $$ SELECT timestamptz '2027-01-01 12:00' $$; SELECT noon()

## nothing that is stored depends on the zone
CREATE TABLE t (id int PRIMARY KEY, account text, at timestamp, tz timestamptz)
CREATE INDEX by_day ON t ((at::date))
ALTER TABLE t ALTER at TYPE timestamptz
DROP INDEX by_day; CREATE UNIQUE INDEX by_month ON t (account, date_trunc('month', at))
ALTER TABLE t ALTER at TYPE timestamptz
DROP INDEX by_month; CREATE INDEX recent ON t (id) WHERE at > '2027-01-01'
ALTER TABLE t ALTER at TYPE timestamptz
DROP INDEX recent; CREATE INDEX ON t (at); ALTER TABLE t ALTER at TYPE timestamptz
CREATE UNIQUE INDEX ON t ((account || tz))
CREATE INDEX ON t (quote_literal(tz))
CREATE INDEX ON t (quote_nullable(tz))
ALTER TABLE t ADD key text GENERATED ALWAYS AS (tz || account) STORED
CREATE UNIQUE INDEX ON t ((account || id)); CREATE INDEX ON t (quote_literal(id))

## a new generated column whose function has a query in it
CREATE TABLE currencies (code text PRIMARY KEY, digits int); INSERT INTO currencies VALUES ('BHD', 3), ('EUR', 2), ('JPY', 0)
CREATE FUNCTION digits_of(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT digits FROM currencies WHERE code = $1'
CREATE FUNCTION total(prices int[], units int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT sum(p) FROM (SELECT unnest(prices) * units AS p) s'
CREATE TABLE lines (code text, prices int[], value int); INSERT INTO lines VALUES ('EUR', '{10,20}', 5), ('JPY', '{1}', 2)
ALTER TABLE lines ADD digits int GENERATED ALWAYS AS (digits_of(code)) STORED, ADD total bigint GENERATED ALWAYS AS (total(prices, value)) STORED
SELECT * FROM lines ORDER BY code

## keys that name outputs
CREATE TABLE payments (at timestamp); INSERT INTO payments VALUES ('2027-01-02'), ('2027-01-03')
SELECT date_trunc('month', at) AS month, count(*) FROM payments GROUP BY month ORDER BY date_trunc('month', at)
SELECT date_trunc('month', at), date_trunc('month', at) + '1 day' FROM payments GROUP BY date_trunc HAVING date_trunc('month', at) > '2020-01-01'
SELECT DISTINCT ON (month) date_trunc('month', at) AS month, at FROM payments ORDER BY date_trunc('month', at), at

## an aggregate stays with its query
CREATE TABLE t (id int, a int); INSERT INTO t VALUES (1, 10), (2, 20); CREATE TYPE e AS ENUM ('x', 'y')
CREATE FUNCTION fee(volume bigint) RETURNS int LANGUAGE sql AS 'SELECT 30'
SELECT fee(sum(a)) FROM t
SELECT fee(sum(a)) FROM t WHERE id > 5
SELECT enum_last(min('x'::e)) FROM t
SELECT false AND sum(a) > 0 FROM t
SELECT count(*) = ANY (ARRAY[]::bigint[]) FROM t
SELECT (SELECT count(t.a + fee(u.id)) FROM t u) FROM t
SELECT (SELECT max(t.a ORDER BY u.id) FILTER (WHERE t.id > 1) FROM t u) FROM t ORDER BY 1
UPDATE t SET a = (SELECT count(t.a ORDER BY u.id) FROM t u) RETURNING a

## what a write leaves alone, and what it fills in
CREATE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 20 / 100'
CREATE TABLE bills (net int, note text, tax int GENERATED ALWAYS AS (tax(net)) STORED); INSERT INTO bills VALUES (100)
CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 25 / 100'
UPDATE bills SET note = 'paid' RETURNING tax
UPDATE bills SET tax = DEFAULT RETURNING tax
UPDATE bills SET net = net RETURNING tax
CREATE DOMAIN d AS int DEFAULT 9; CREATE TABLE t (id int PRIMARY KEY, days int DEFAULT 30, a d DEFAULT 5, b d DEFAULT 6)
CREATE VIEW v AS SELECT id, days, a FROM t; CREATE VIEW w AS SELECT id FROM v
INSERT INTO v (id) VALUES (1); INSERT INTO w VALUES (2); INSERT INTO v VALUES (3, DEFAULT, DEFAULT), (4, 1, 1); SELECT * FROM t ORDER BY id
UPDATE v SET days = DEFAULT, a = DEFAULT WHERE id = 4 RETURNING *
INSERT INTO v VALUES (1) ON CONFLICT (id) DO UPDATE SET days = DEFAULT RETURNING *
ALTER DOMAIN d ADD CHECK (VALUE < 9) NOT VALID; CREATE TABLE archive (LIKE t)
INSERT INTO archive SELECT * FROM t; UPDATE archive SET b = a
UPDATE archive SET b = a + 0
UPDATE archive SET b = a::int
UPDATE archive SET b = coalesce(a, 1)

## a check that reads its own table
CREATE TABLE shares (id int PRIMARY KEY, percent int); INSERT INTO shares VALUES (1, 50), (2, 50)
CREATE FUNCTION shared() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(percent) FROM shares'; ALTER TABLE shares ADD CHECK (shared() <= 100)
BEGIN; INSERT INTO shares VALUES (3, 10), (4, 10); ROLLBACK
UPDATE shares SET percent = percent + 30 RETURNING percent
UPDATE shares SET percent = 0
INSERT INTO shares VALUES (1, 0) ON CONFLICT DO NOTHING
ALTER FUNCTION shared RENAME TO before; CREATE OR REPLACE FUNCTION before() RETURNS bigint LANGUAGE sql AS 'SELECT sum(percent) FROM shares'
DELETE FROM shares; INSERT INTO shares VALUES (1, 80), (2, 80), (3, 80)

## a value that no row needs is not worked out
CREATE TABLE lines (id int PRIMARY KEY, total int, units int, is_dear bool GENERATED ALWAYS AS (units <> 0 AND total / units > 5) STORED)
CREATE INDEX dear ON lines ((units = 0 OR total / units > 5)); CREATE INDEX some_dear ON lines (id) WHERE units <> 0 AND total / units > 5
INSERT INTO lines VALUES (1, 10, 0), (2, 10, 1), (3, 10, NULL) RETURNING is_dear
CREATE FUNCTION is_dear(total int, units int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT units <> 0 AND total / units > 5'
SELECT id, is_dear(total, units), NOT is_dear(total, units) OR id > 2 FROM lines ORDER BY id
SELECT id FROM lines WHERE (units <> 0 AND total / units > 5) IS NOT TRUE ORDER BY id
SELECT id FROM lines WHERE NOT is_dear(total, units)
SELECT (SELECT v FROM (VALUES (units <> 0 AND total / units > 5)) v (v)) FROM lines ORDER BY id
SELECT id, units = 0 OR (SELECT id FROM lines o WHERE o.id > l.id) > 0 FROM lines l ORDER BY id
SELECT id, units BETWEEN 1 AND total / units, 0 IN (units, total / units), count(*) FILTER (WHERE units <> 0 AND total / units > 5) OVER () FROM lines ORDER BY id
DROP INDEX dear, some_dear; CREATE INDEX ON lines (units); SELECT id FROM lines WHERE id > 0 AND NOT (units <> 0 AND 10 / units > 5)
UPDATE lines l SET total = 10 FROM (SELECT id, units, total / units FROM lines) s WHERE s.id = l.id RETURNING s.units
MERGE INTO lines l USING (SELECT id, units, total / units FROM lines) s ON s.id = l.id WHEN MATCHED THEN UPDATE SET units = s.units
MERGE INTO lines l USING (VALUES (1), (2)) s (id) ON l.id = s.id WHEN MATCHED AND units <> 0 AND total / units > 5 THEN DELETE
CREATE TABLE fields (id int PRIMARY KEY, bill int, kind text, value text); INSERT INTO fields VALUES (1, 1, 'number', '7'), (2, 1, 'text', 'abc')
CREATE TABLE numbers (n int)
WITH f AS (SELECT kind, value::int AS n FROM fields) INSERT INTO numbers SELECT n FROM f WHERE kind = 'number' RETURNING n
WITH f AS (SELECT kind, value::int AS n FROM fields), gone AS (DELETE FROM numbers WHERE n IN (SELECT n FROM f WHERE kind = 'number') RETURNING n) TABLE gone
WITH RECURSIVE p (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM p WHERE 1 / (9 - n) >= 0) INSERT INTO numbers SELECT n FROM p LIMIT 2 RETURNING n
WITH earlier AS (SELECT count(*) FROM numbers) INSERT INTO numbers VALUES (5), (6) RETURNING (SELECT count FROM earlier)
WITH earlier AS (SELECT n FROM numbers) INSERT INTO numbers SELECT n + 10 FROM earlier
SELECT id FROM fields WHERE value::int > 0 AND kind = 'number'
CREATE INDEX ON fields (bill, value)
SELECT id FROM fields WHERE bill = 1 AND kind = 'number' AND value::int > 0
SELECT id FROM fields, LATERAL (SELECT value::int AS n) l ORDER BY id
SELECT id, CASE WHEN kind = 'number' THEN m END FROM fields, LATERAL (SELECT value::int AS n) l, LATERAL (SELECT n + 1 AS m) k ORDER BY id
SELECT id, l.* FROM fields LEFT JOIN LATERAL (SELECT upper(value) AS word, 1 AS one) l ON id = 2 ORDER BY id
SELECT word, count(*) FROM fields CROSS JOIN LATERAL (SELECT bill + 1 AS word) l GROUP BY word

## signs in a chain of powers
? SELECT -3 ^ -2 ^ 3
SELECT -3 ^ -2, (-3 ^ -2) ^ 3

## A constant array need not be a list
CREATE TABLE t (id int, s text); INSERT INTO t VALUES (1, 'a'), (2, NULL)
CREATE VIEW long AS SELECT id FROM t WHERE s = ANY (string_to_array(repeat('a,', 400000), ','))
SELECT * FROM long
CREATE VIEW empty AS SELECT 1 / (id - 1) = ANY ('{}'::int[]) FROM t
SELECT * FROM empty
