## A function's path has the session's temporary tables (connected to it)
CREATE TABLE bills (id int); INSERT INTO bills VALUES (1), (2), (3)
CREATE FUNCTION plain() RETURNS bigint LANGUAGE sql SET search_path = public AS 'SELECT count(*) FROM bills'
CREATE FUNCTION guarded() RETURNS bigint LANGUAGE sql SET search_path = public, pg_temp AS 'SELECT count(*) FROM bills'
CREATE FUNCTION definer() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS 'BEGIN RETURN (SELECT count(*) FROM bills); END'
CREATE FUNCTION clear() RETURNS void LANGUAGE plpgsql SET search_path = public AS 'BEGIN DELETE FROM bills WHERE id = 1; END'
CREATE FUNCTION take() RETURNS void LANGUAGE plpgsql SET search_path = public, pg_temp AS 'BEGIN INSERT INTO bills SELECT * FROM waiting; END'
CREATE VIEW counts AS SELECT plain(), guarded(), definer()
SELECT plain(), guarded(), definer()
CREATE TEMP TABLE bills AS SELECT * FROM bills WHERE id < 3
CREATE TEMP TABLE waiting AS SELECT 9 AS id
SELECT clear()
SELECT take()
SELECT plain(), guarded(), definer()
SELECT * FROM counts
SELECT array_agg(id ORDER BY id) FROM public.bills
DROP TABLE pg_temp.bills
SELECT plain(), guarded(), definer()

## A function with a path makes the first temporary table (connected to it)
CREATE FUNCTION stage() RETURNS int LANGUAGE plpgsql SET search_path = '' AS $$ BEGIN
  CREATE TEMP TABLE staged (n int); INSERT INTO staged VALUES (4); RETURN (SELECT n FROM staged); END $$
CREATE FUNCTION twice() RETURNS int LANGUAGE plpgsql AS $$ DECLARE first int := stage(); BEGIN RETURN first + (SELECT n FROM staged); END $$
SELECT twice()

## A function's path is names, and not the schemas that had them (connected to it)
CREATE FUNCTION early() RETURNS int LANGUAGE plpgsql SET search_path = live AS 'BEGIN RETURN (SELECT n FROM marks); END'
SELECT early()
CREATE SCHEMA live; CREATE TABLE live.marks AS SELECT 1 AS n
CREATE FUNCTION mark() RETURNS int LANGUAGE sql STABLE SET search_path = live AS 'SELECT n FROM marks'
SELECT early(), mark()
ALTER SCHEMA live RENAME TO retired
SELECT mark()
CREATE SCHEMA live; CREATE TABLE live.marks AS SELECT 2 AS n
SELECT early(), mark()
DROP TABLE live.marks; DROP SCHEMA live; CREATE SCHEMA live; CREATE TABLE live.marks AS SELECT 3 AS n
SELECT early(), mark()

## A function's path is shown as it was written (connected to it)
CREATE SCHEMA "Odd, name"
CREATE FUNCTION a() RETURNS text LANGUAGE plpgsql SET search_path = "Odd, name", pg_temp, "$user" AS $$ BEGIN RETURN current_setting('search_path'); END $$
CREATE FUNCTION b() RETURNS text LANGUAGE plpgsql SET search_path = '' AS $$ BEGIN RETURN current_setting('search_path'); END $$
CREATE FUNCTION c() RETURNS text LANGUAGE plpgsql SET search_path FROM CURRENT AS $$ BEGIN RETURN current_setting('search_path'); END $$
CREATE FUNCTION d() RETURNS int LANGUAGE sql SET search_path TO DEFAULT AS 'SELECT 1'
SELECT a(), b(), c()
SELECT proname, proconfig, pg_get_functiondef(oid) FROM pg_proc WHERE proname IN ('a', 'b', 'c', 'd') ORDER BY 1

## A function with a path may be indexed (connected to it)
CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE sql IMMUTABLE SET search_path FROM CURRENT AS 'SELECT n * 2'
CREATE FUNCTION tripled(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path = '' AS 'BEGIN RETURN n * 3; END'
CREATE TABLE t (n int); CREATE UNIQUE INDEX ON t (doubled(n)); CREATE INDEX ON t (tripled(n))
INSERT INTO t VALUES (1), (2)
INSERT INTO t VALUES (2)
SELECT n FROM t WHERE doubled(n) = 4

## A definer leaves its caller's path as it was (connected to it)
CREATE ROLE paths_ann
CREATE SCHEMA paths_ann; CREATE TABLE paths_ann.t (n int); CREATE TABLE t (n int); GRANT ALL ON SCHEMA paths_ann TO paths_ann; GRANT ALL ON paths_ann.t, t TO paths_ann
CREATE FUNCTION lent() RETURNS int LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS 'BEGIN RETURN 1; END'
CREATE FUNCTION twice() RETURNS void LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN INSERT INTO t VALUES (1); PERFORM lent(); INSERT INTO t VALUES (2); END'
SET ROLE paths_ann
SELECT twice()
SELECT count(*) FROM paths_ann.t

## What a function calls has that function's path (connected to it)
CREATE SCHEMA other; CREATE TABLE other.t AS SELECT 1 AS n; CREATE TABLE t AS SELECT 2 AS n
CREATE FUNCTION innermost() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM t); END'
CREATE VIEW shown AS SELECT innermost() AS n
CREATE FUNCTION direct() RETURNS int LANGUAGE sql SET search_path = other AS 'SELECT public.innermost()'
CREATE FUNCTION viewed() RETURNS SETOF int LANGUAGE sql SET search_path = other AS 'SELECT n FROM public.shown'
SELECT direct(), innermost(), n FROM viewed() n

## a function with a path may stand wherever one without may (connected to it)
CREATE TABLE t (id int PRIMARY KEY, cents int); INSERT INTO t VALUES (1, 5), (2, 7)
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 2'
CREATE FUNCTION gross(int) RETURNS int LANGUAGE sql SET search_path = public AS 'SELECT $1 + fee($1)'
CREATE FUNCTION owed(int) RETURNS int LANGUAGE sql SET search_path = public AS 'SELECT cents + fee(cents) FROM t WHERE id = $1'
SELECT id FROM t WHERE gross(cents) BETWEEN 1 AND 8
SELECT CASE owed(id) WHEN 7 THEN 'a' WHEN 10 THEN 'b' END, (SELECT max(gross(cents)) FROM t u WHERE u.id <= t.id) FROM t ORDER BY id
SELECT id, sum(gross(cents)) OVER (ORDER BY owed(id)) FROM t WHERE owed(id) > ALL (SELECT id FROM t) ORDER BY 1
SELECT gross(cents), count(*) FROM t GROUP BY ROLLUP (1) ORDER BY 1
SELECT a.id FROM t a JOIN t b ON owed(a.id) = b.cents WHERE EXISTS (SELECT FROM t WHERE gross(cents) > 7)

## the current user decides what a path means (connected to it)
CREATE ROLE pathless_clerk; CREATE SCHEMA pathless_clerk AUTHORIZATION pathless_clerk; CREATE SCHEMA private
CREATE TABLE public.marks AS SELECT 'public' AS place; CREATE TABLE private.marks AS SELECT 'private' AS place
CREATE TABLE pathless_clerk.marks AS SELECT 'clerk' AS place; GRANT SELECT ON public.marks, pathless_clerk.marks TO PUBLIC
CREATE FUNCTION public.plain() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT place FROM marks); END'
CREATE FUNCTION public.closed() RETURNS text LANGUAGE plpgsql SET search_path = private, public AS 'BEGIN RETURN (SELECT place FROM marks); END'
CREATE FUNCTION public.lent() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS
  'DECLARE before text := (SELECT place FROM marks); other text := public.closed(); BEGIN RETURN before || other || public.plain(); END'
SET ROLE pathless_clerk
SELECT plain(), lent(), closed(), plain()
SET search_path = private, public
SELECT plain(), lent(), closed(), plain()
RESET ROLE

## built-ins go by the path of the function that calls them (connected to it)
CREATE SCHEMA books; CREATE TABLE books.bills (n int); CREATE SEQUENCE books.numbers
CREATE FUNCTION found(name text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT to_regclass(name) IS NOT NULL'
CREATE FUNCTION drawn(name text) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(name)'
CREATE FUNCTION direct(name text) RETURNS text LANGUAGE sql STABLE SET search_path = books AS 'SELECT name::regclass::text'
CREATE FUNCTION nested(name text) RETURNS bool LANGUAGE sql STABLE SET search_path = books, public AS 'SELECT found(name)'
CREATE FUNCTION draws() RETURNS bigint LANGUAGE sql SET search_path = books, public AS $$ SELECT drawn('num' || 'bers') $$
SELECT direct(name), nested(name), found(name) FROM unnest('{bills}'::text[]) name
SELECT draws()

## every user has the session's temporary tables on its path (connected to it)
CREATE ROLE pathless_sweeper; CREATE TABLE bills AS SELECT 1 AS n; CREATE TEMP TABLE bills AS SELECT 2 AS n
GRANT ALL ON public.bills, pg_temp.bills TO pathless_sweeper
CREATE FUNCTION sweep() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (SELECT n FROM bills); END'
ALTER FUNCTION sweep() OWNER TO pathless_sweeper
SELECT sweep()
SET ROLE pathless_sweeper
SELECT n FROM bills
RESET ROLE
