## a string or a name is never taken for SQL
CREATE TABLE fees (cents int, "SELECT" text, pg_fold int, "COLLATE" text, pg_kept int); INSERT INTO fees VALUES (5, 'a', 1, 'it''s', 2), (6, 'b', 2, 'count(', 3)
CREATE FUNCTION label(x text) RETURNS text LANGUAGE sql STABLE AS $$ SELECT x || count(*) FROM fees $$
CREATE VIEW labels AS SELECT label('discount(10%)') AS a, label('sum(') AS b, label('x OVER (') AS c, label('pg_fold') AS d
SELECT * FROM labels
SELECT label(pg_fold::text), label(pg_kept::text), label(bit_count(cents::bit(8))::text) FROM fees ORDER BY cents
CREATE VIEW ranked AS SELECT DISTINCT "SELECT" || '(SELECT ' AS a FROM fees ORDER BY "COLLATE" || '(SELECT '
CREATE VIEW grouped AS SELECT cents FROM fees GROUP BY "SELECT" || '(SELECT '
CREATE VIEW twice AS SELECT ' FROM ' || cents AS a, ' FROM ' || pg_fold AS a FROM fees ORDER BY a
CREATE VIEW nested AS SELECT unnest(ARRAY['(s1.value', '(s2.value', '(s3.value']) AS a
SELECT * FROM nested
CREATE VIEW marks AS SELECT * FROM (SELECT cents, 1 / (cents - 5) AS bad, 's1.c1 s2.c1 s3.c1 /* " ' AS note FROM fees) f WHERE note <> '.c1'
SELECT cents, note FROM marks ORDER BY cents
CREATE FUNCTION later(x text) RETURNS text LANGUAGE sql STABLE AS $$ SELECT x || 'pg_kept' || (SELECT max("SELECT") FROM fees) $$
SELECT later('a')
CREATE UNIQUE INDEX ON fees (("COLLATE" || 'It''s (A)')) WHERE "SELECT" <> 'Not ''here'''
INSERT INTO fees VALUES (7, 'c', 3, 'it''s', 4)
INSERT INTO fees VALUES (7, 'Not ''here''', 3, 'it''s', 4)
ALTER TABLE fees ADD "Note $1" text DEFAULT 'A $41 (b)', ADD CHECK ("SELECT" <> 'Z z')
UPDATE fees SET "SELECT" = 'Z z'
SELECT * FROM fees ORDER BY cents

## the operators of pg_trgm are missing only where the extension is (connected to it)
CREATE TABLE customers (name varchar(200)); INSERT INTO customers VALUES ('Ann Smith')
SELECT name FROM customers WHERE name % 'Ann Smyth'
CREATE EXTENSION pg_trgm
? SELECT name FROM customers WHERE name % 'Ann Smyth'
? SELECT name FROM customers WHERE name % ANY (ARRAY['Ann Smyth'])
? SELECT 'Ann' % 'Anne' FROM customers
? SELECT name OPERATOR(public.%) 'Ann' FROM customers
SELECT 7 % 2, name % 2 FROM customers
