## a function that is not marked, in reports (connected to it)
CREATE TABLE plans (code text PRIMARY KEY, kind text, cents int, price numeric(9, 2)); CREATE TABLE rates (percent int); INSERT INTO rates VALUES (19)
INSERT INTO plans VALUES ('pro', 'a', 900, 9), ('basic', 'a', 100, 10), ('team', 'b', 900, 1.5); CREATE TABLE log (id serial, n bigint); CREATE SEQUENCE s
CREATE FUNCTION tax(cents numeric) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN round(cents * (SELECT percent FROM rates) / 100, 2); END $$
CREATE FUNCTION note(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (n) VALUES (n); RETURN n; END $$
CREATE FUNCTION token(n int) RETURNS uuid LANGUAGE plpgsql AS $$ BEGIN RETURN gen_random_uuid(); END $$
SELECT code, tax(cents) FROM plans ORDER BY 1
SELECT *, tax(cents) FROM plans ORDER BY 4 DESC LIMIT 2
SELECT kind, sum(tax(cents)), tax(sum(price)), tax(count(*)) FROM plans GROUP BY kind ORDER BY kind DESC
SELECT upper(kind), tax(length(upper(kind)) + max(price)) FROM plans GROUP BY 1 ORDER BY sum(cents)
SELECT code, tax(sum(cents) OVER (ORDER BY code)), CASE WHEN cents > 100 THEN tax(cents) END FROM plans ORDER BY price
SELECT tax(cents), count(*) FROM plans GROUP BY 1 ORDER BY 1
SELECT tax(cents) + 1, count(*) FROM plans GROUP BY tax(cents) ORDER BY tax(cents)
SELECT DISTINCT ON (kind) kind, tax(cents) FROM plans ORDER BY kind, cents
SELECT kind, tax(count(*) + (SELECT count(*) FROM rates)), tax((SELECT count(*) FROM rates) + count(*)) FROM plans GROUP BY kind ORDER BY 1
SELECT * FROM (SELECT code, tax(price) FROM plans ORDER BY price LIMIT 2) p ORDER BY code
SELECT u, tax(u) FROM plans, unnest(ARRAY[cents, 1]) u ORDER BY code, u OFFSET 1
SELECT code, tax(cents) FROM plans ORDER BY code OFFSET 1 FOR UPDATE
CREATE VIEW bands AS SELECT tax(cents), count(*) FROM plans GROUP BY 1
ALTER TABLE plans RENAME price TO cost
SELECT * FROM bands ORDER BY 1
CREATE TABLE taxed AS SELECT code, tax(sum(cents)) FROM plans GROUP BY code ORDER BY code
INSERT INTO taxed SELECT 'all', tax(cents) FROM plans GROUP BY 2
SELECT * FROM taxed ORDER BY 1, 2
SELECT code, note(cents) FROM plans ORDER BY 1
SELECT kind, note(sum(cents)) FROM plans GROUP BY kind ORDER BY kind DESC LIMIT 1
SELECT * FROM (SELECT code, note(cents + 1) FROM plans ORDER BY cost LIMIT 2) p
SELECT n FROM log ORDER BY id
SELECT code, code || nextval('s') FROM plans ORDER BY cost DESC
? SELECT count(*) FROM plans GROUP BY token(cents)
? SELECT note(cents), (SELECT count(*) FROM log) * 0 FROM plans GROUP BY 1 ORDER BY 1
