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
