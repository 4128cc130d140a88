## a function that a definition calls goes by the session's path (connected to it)
CREATE TABLE known (code text); INSERT INTO known VALUES ('USD'); CREATE SCHEMA app; SET search_path = app, public
CREATE TABLE known (code text); INSERT INTO known VALUES ('EUR')
CREATE FUNCTION is_known(text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM known WHERE code = $1)'
CREATE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 5'
CREATE FUNCTION gross(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + tax($1)'
CREATE TABLE p (net int PRIMARY KEY); INSERT INTO p VALUES (100), (200)
CREATE TABLE t (code text CHECK (is_known(code)), net int REFERENCES p ON UPDATE CASCADE, total int GENERATED ALWAYS AS (gross(net)) STORED)
CREATE UNIQUE INDEX ON t (gross(net))
INSERT INTO t VALUES ('USD', 100)
INSERT INTO t VALUES ('EUR', 100) RETURNING *
INSERT INTO t VALUES ('EUR', 100)
UPDATE p SET net = 300 WHERE net = 100; TABLE t
CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 5 + 0'
SET search_path = public, app
INSERT INTO t VALUES ('EUR', 200)
INSERT INTO t VALUES ('USD', 200) RETURNING *
SET search_path = public
INSERT INTO app.t VALUES ('USD', NULL)
CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1'; ALTER FUNCTION other RENAME TO another
DELETE FROM app.t

## the names of a new definition are found by the session's path (connected to it)
CREATE FUNCTION fee(int) RETURNS numeric LANGUAGE sql AS 'SELECT 30'; CREATE FUNCTION rate(int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE TYPE state AS ENUM ('paid'); CREATE TYPE kind AS ENUM ('a'); CREATE TABLE bills (id serial); INSERT INTO bills DEFAULT VALUES
CREATE SCHEMA app; SET search_path = app, public
CREATE FUNCTION fee(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 0.30'; CREATE FUNCTION rate(int) RETURNS int LANGUAGE sql AS 'SELECT 2'
? CREATE TABLE charges (fee numeric DEFAULT fee(100)); INSERT INTO charges DEFAULT VALUES RETURNING *
CREATE TABLE rates (a int DEFAULT rate(0), b int DEFAULT public.rate(0)); INSERT INTO rates DEFAULT VALUES RETURNING *, rate(0)
ALTER TABLE rates ALTER a TYPE bigint USING public.rate(0); TABLE rates
CREATE MATERIALIZED VIEW bills AS SELECT id FROM bills; REFRESH MATERIALIZED VIEW bills; TABLE app.bills
DROP MATERIALIZED VIEW bills; CREATE TABLE bills (id int GENERATED ALWAYS AS IDENTITY (START 500))
CREATE TABLE notes (id int DEFAULT nextval(pg_get_serial_sequence('bills', 'id'))); INSERT INTO notes DEFAULT VALUES RETURNING id
CREATE TYPE state AS ENUM ('paid'); CREATE VIEW latest AS SELECT s FROM json_to_record('{"s": "paid"}') r (s state)
CREATE VIEW typed AS SELECT 'state'::regtype = pg_typeof(s) AS same FROM latest
DROP TYPE public.state CASCADE; ALTER TYPE state RENAME TO phase; TABLE latest; TABLE typed
SET search_path = app; DROP FUNCTION fee(numeric)
CREATE VIEW v AS SELECT fee(1)
CREATE VIEW v AS SELECT 'a'::kind
CREATE TABLE made AS SELECT fee(1)

## a rename changes only what it names (connected to it)
CREATE TYPE price AS (net int, gross int)
CREATE TABLE t (days int, net int, tiers int[], list price CHECK ((list).net > 0 AND net > 0), CHECK (t.tiers[days] > 0 AND t.net < 9),
  due timestamp GENERATED ALWAYS AS (date '2027-01-01' + make_interval(hours => days, days => days)) STORED, status text CHECK (status = ANY (ARRAY['a', lower('B')])))
CREATE TABLE drafts (LIKE t INCLUDING ALL); INSERT INTO drafts VALUES (1, 1, '{1}', '(5,1)') RETURNING *
ALTER TABLE t RENAME days TO weeks; ALTER TABLE t RENAME net TO gross; ALTER TABLE t RENAME status TO word
INSERT INTO t VALUES (1, 1, '{1}', '(5,-1)') RETURNING *
INSERT INTO t VALUES (1, 1, '{1}', '(-5,1)')
ALTER TABLE drafts RENAME TO old; CREATE SCHEMA app; ALTER TABLE old SET SCHEMA app; INSERT INTO app.old VALUES (1, 1, '{0}')
CREATE TABLE plans (tiers int[], CHECK (plans.tiers[1] > 0)); ALTER TABLE plans RENAME TO tariffs; ALTER TABLE tariffs RENAME tiers TO "Steps"
INSERT INTO tariffs VALUES ('{1}')
CREATE DOMAIN cents AS int CHECK (VALUE > 0); CREATE FUNCTION twice(n cents DEFAULT 1::cents) RETURNS int LANGUAGE sql AS 'SELECT 2 * n'
CREATE VIEW v AS SELECT twice(weeks::cents), t.gross FROM t JOIN tariffs ON "Steps"[1] = weeks; CREATE VIEW w AS TABLE v
ALTER DOMAIN cents RENAME TO pence; ALTER FUNCTION twice RENAME TO doubled; ALTER TABLE t RENAME TO "T"; ALTER VIEW v RENAME TO u; TABLE w
CREATE OR REPLACE VIEW u AS SELECT 1 AS twice, 2 AS gross, 3 AS more; TABLE w
CREATE VIEW named AS SELECT doubled FROM (SELECT doubled(2)) s
? ALTER FUNCTION doubled RENAME TO twice
TABLE named
CREATE TABLE m (a int); INSERT INTO m VALUES (1); CREATE VIEW moved AS SELECT public.m.a FROM m
? ALTER TABLE m SET SCHEMA app
TABLE moved

## a view over a function that returns a table's rows
CREATE TABLE bills (id int PRIMARY KEY, net int, gross int); INSERT INTO bills VALUES (1, 100, 120)
CREATE FUNCTION unpaid() RETURNS SETOF bills LANGUAGE sql STABLE AS 'SELECT * FROM bills'
CREATE VIEW totals AS SELECT gross FROM unpaid()
ALTER TABLE bills DROP gross
? ALTER TABLE bills RENAME gross TO total
ALTER TABLE bills ADD note text; TABLE totals
CREATE VIEW report AS SELECT *, gross - net AS tax FROM unpaid()
? ALTER TABLE bills ADD discount int DEFAULT 7
TABLE report
ALTER TABLE bills DROP gross CASCADE; SELECT * FROM unpaid() u JOIN bills b ON u.id + 0 = b.id + 0

## a function's query is read only when it is called (connected to it)
SET check_function_bodies = off
CREATE FUNCTION rate(text) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT rate FROM rates WHERE code = $1'
CREATE FUNCTION codes() RETURNS TABLE (code text, n int) LANGUAGE sql STABLE AS 'SELECT code, 1 FROM rates'
CREATE VIEW euro AS SELECT rate('EUR'), code FROM codes()
CREATE TABLE t (rate numeric DEFAULT rate('EUR')); INSERT INTO t VALUES (1); CREATE TABLE u (n int CHECK (n < rate('EUR')))
INSERT INTO t DEFAULT VALUES
INSERT INTO u VALUES (1)
TABLE euro
CREATE TABLE rates (code text, rate numeric); INSERT INTO rates VALUES ('EUR', 2); INSERT INTO u VALUES (1); TABLE euro
ALTER TABLE rates RENAME TO old_rates; DELETE FROM u RETURNING n
RESET check_function_bodies; CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM rates'

## indexes as a dump spells them (connected to it)
CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)'; CREATE TYPE plan AS ENUM ('free', 'gold', 'tin')
CREATE TABLE t (id int, email text, status varchar(9), plan plan)
CREATE UNIQUE INDEX ON public.t USING btree (public.folded(email))
CREATE UNIQUE INDEX ON t (id) WHERE ((status)::text = ANY ((ARRAY['active'::character varying, 'trial'::character varying])::text[]))
CREATE INDEX ON t (email) WHERE plan <> ALL (ARRAY['free'::plan, 'tin'::plan]) AND id = ANY ('{1,2}'::integer[])
INSERT INTO t VALUES (1, 'ann', 'active', 'gold'), (1, 'bob', 'gone', NULL)
INSERT INTO t VALUES (2, 'Ann')
INSERT INTO t VALUES (1, 'cy', 'trial')
INSERT INTO t VALUES (1, 'cy', 'trial') ON CONFLICT (id) WHERE status IN ('active', 'trial') DO NOTHING
SELECT id = ANY (ARRAY[2, NULL]), NULL::int = ANY (ARRAY[]::int[]), count(*) <> ALL (ARRAY[]::bigint[]) FROM t GROUP BY id
ALTER TABLE t ALTER status TYPE text
CREATE EXTENSION citext; CREATE TABLE users (name citext CHECK (name OPERATOR(public.=) ANY (ARRAY['ann'::citext, 'bob'::citext])))
INSERT INTO users VALUES ('Ann') RETURNING name OPERATOR(public.<>) ALL (ARRAY['ANN'::citext])
CREATE VIEW everyone AS TABLE users; SET search_path = ''; SELECT pg_get_viewdef('public.everyone') IS NOT NULL

## changes of type are made together
CREATE TABLE lines (net numeric(10, 2), tax numeric(10, 2), total numeric(10, 2), CHECK (total = net + tax)); INSERT INTO lines VALUES (1, 0.2, 1.2)
ALTER TABLE lines ALTER net TYPE bigint USING net * 100, ALTER tax TYPE bigint USING tax * 100
ALTER TABLE lines ALTER net TYPE bigint USING net * 100, ALTER tax TYPE bigint USING tax * 100, ALTER total TYPE bigint USING total * 100; TABLE lines
ALTER TABLE lines ALTER net TYPE int USING tax, ALTER tax TYPE int USING net; TABLE lines
ALTER TABLE lines DROP tax, ALTER net TYPE text USING net + tax; TABLE lines
CREATE TABLE a (id int PRIMARY KEY, parent int REFERENCES a, UNIQUE (id, parent)); INSERT INTO a VALUES (1, NULL), (2, 1)
ALTER TABLE a ALTER id TYPE bigint USING nullif(id, 2)
ALTER TABLE a ALTER id TYPE text, ALTER parent TYPE text; INSERT INTO a VALUES ('3', '4')
ALTER TABLE a ALTER id TYPE text USING 'a' || id, ALTER parent TYPE text USING 'a' || parent; SELECT * FROM a ORDER BY id
CREATE TABLE bills (number int NOT NULL); INSERT INTO bills VALUES (10), (20); CREATE SEQUENCE numbers
ALTER TABLE bills ALTER number TYPE text USING 'B-' || nextval('numbers'); SELECT * FROM bills ORDER BY 1
