## A payment by a function
CREATE TABLE accounts (id int PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0), name varchar(10))
CREATE TABLE payments (id serial PRIMARY KEY, key text UNIQUE, payer int REFERENCES accounts, cents bigint)
INSERT INTO accounts VALUES (1, 100, 'ann'), (2, 0, 'bob'), (3, 50, NULL)
CREATE FUNCTION pay(p_key text, p_from int, p_to int, p_cents bigint DEFAULT 1) RETURNS int LANGUAGE plpgsql AS $$
  DECLARE have accounts.cents%TYPE; made int;
  BEGIN
  SELECT id INTO made FROM payments WHERE key = p_key;
  IF FOUND THEN RETURN made; END IF;
  SELECT cents INTO STRICT have FROM accounts WHERE id = p_from FOR UPDATE;
  IF have < p_cents THEN RAISE EXCEPTION 'account % has only %', p_from, have USING ERRCODE = 'BB001'; END IF;
  UPDATE accounts SET cents = cents - p_cents WHERE id = p_from;
  UPDATE accounts SET cents = cents + p_cents WHERE id = p_to;
  IF NOT FOUND THEN RAISE foreign_key_violation; END IF;
  INSERT INTO payments (key, payer, cents) VALUES (p_key, p_from, p_cents) RETURNING id INTO made;
  RETURN made;
  END $$
SELECT pay('a', 1, 2, 10)
SELECT pay('a', 1, 2, 10)
SELECT pay('b', 1, 2, 1000)
SELECT pay('b', 9, 2, 1)
SELECT pay('b', 1, 9, 1)
SELECT pay(p_to => 3, p_from => 1, p_key => 'c') + 100 AS n, 'x'
SELECT * FROM pay('d', 1, p_to := 2)
SELECT p FROM pay('e', 1, 2) p
SELECT coalesce(NULL, pay('f', 1, 2), pay('never', 1, 2))
SELECT id, pay('each' || id, id, 2, cents / 10) FROM accounts ORDER BY id DESC LIMIT 2
SELECT *, pay('star' || id, id, 1) FROM accounts WHERE id = 2
SELECT count(pay('many' || n, 1, 2)) FROM generate_series(1, 3) n
SELECT pay('sub', (SELECT min(id) FROM accounts), 2)
SELECT pay('none', 1, 2) WHERE false
SELECT pay('none', 1, 2) LIMIT 0
? SELECT pay('any', 1, 2) = ANY (SELECT generate_series(1, 99))
SELECT pay('x', 1)
SELECT pay('x', 1, 2, p_from => 3)
? SELECT id FROM accounts WHERE pay('where' || id, 1, 2, 0) < 0 AND false
SELECT * FROM accounts ORDER BY id
SELECT * FROM payments ORDER BY id
BEGIN
SELECT pay('undone', 1, 2, 5)
SELECT cents FROM accounts ORDER BY id
SAVEPOINT s
SELECT pay('undone too', 1, 2, 5)
ROLLBACK TO s
SELECT pay('kept', 1, 2, 5)
COMMIT
BEGIN; SAVEPOINT s; SELECT pay('whole', 1, 2) AS first_sight; ROLLBACK TO s; SELECT cents FROM accounts ORDER BY id; COMMIT
BEGIN READ ONLY
SELECT pay('a', 1, 2, 10)
SELECT pay('read only', 1, 2, 10)
ROLLBACK
SELECT 1; SELECT pay('one', 1, 2); SELECT pay('two', 1, 2, 99999)
SELECT * FROM accounts ORDER BY id
SELECT * FROM payments ORDER BY id

## Gapless numbers, and functions in SQL that write
CREATE TABLE counters (name text PRIMARY KEY, last int NOT NULL)
CREATE FUNCTION next_number(text) RETURNS int LANGUAGE sql AS $$
  INSERT INTO counters VALUES ($1, 1) ON CONFLICT (name) DO UPDATE SET last = counters.last + 1 RETURNING last $$
CREATE TABLE invoices (number int PRIMARY KEY DEFAULT next_number('invoice'), cents int CHECK (cents > 0), other int)
INSERT INTO invoices (cents) VALUES (1), (2) RETURNING *
INSERT INTO invoices (cents) VALUES (3), (-1)
INSERT INTO invoices (cents) SELECT n FROM generate_series(4, 6) n
UPDATE invoices SET other = next_number('other') WHERE cents = 4
SELECT * FROM invoices ORDER BY 1
CREATE FUNCTION reset(name text) RETURNS void LANGUAGE sql AS $$
  DELETE FROM counters WHERE counters.name = reset.name; INSERT INTO counters VALUES (reset.name, 100); $$
SELECT reset('other'), reset('new')
SELECT reset('other') IS NULL
CREATE FUNCTION void_invoices(above int) RETURNS SETOF invoices LANGUAGE sql AS 'DELETE FROM invoices WHERE cents > above RETURNING *'
SELECT number FROM void_invoices(4) ORDER BY 1
CREATE FUNCTION add_invoice(c int) RETURNS invoices LANGUAGE sql AS 'INSERT INTO invoices (cents) VALUES (c) RETURNING *'
SELECT * FROM add_invoice(7)
CREATE FUNCTION totals(OUT n bigint, OUT cents numeric) LANGUAGE sql STABLE AS 'SELECT count(*), sum(cents) FROM invoices'
SELECT * FROM totals()
SELECT totals()
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'DELETE FROM invoices'
CREATE FUNCTION wrong() RETURNS void LANGUAGE sql AS 'DELETE FROM nothing'
SELECT * FROM counters ORDER BY 1
CREATE TABLE lines (n int PRIMARY KEY)
CREATE FUNCTION after_last() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT coalesce(max(n), 0) + 1 FROM lines); END'
INSERT INTO lines VALUES (after_last()), (after_last()), (after_last())
CREATE FUNCTION line_count() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN count(*) FROM lines; END'
INSERT INTO lines SELECT 100 * g + line_count() FROM generate_series(1, 2) g
SELECT * FROM lines ORDER BY 1
BEGIN
? UPDATE lines SET n = after_last()
ROLLBACK

## Variables and their types
CREATE TABLE t (id int PRIMARY KEY, price numeric(6, 2), code char(3), at timestamptz)
INSERT INTO t VALUES (1, 1.5, 'a', '2027-01-01 00:00+00'), (2, NULL, 'b c', NULL)
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE TYPE pair AS (a int, b text)
CREATE FUNCTION casts() RETURNS text LANGUAGE plpgsql AS $$
  DECLARE i int := 2.5; p t.price%TYPE = 1.005; b boolean DEFAULT 1; s text := true; d date := '2027-02-03'; j i%TYPE; m mood := 'glad';
  BEGIN j := '7'::text; RETURN concat_ws('|', i, p, b, s, d + j, m, pg_typeof(p)); END $$
SELECT casts()
DO $$ DECLARE v varchar(2); BEGIN v := 'abc'; END $$
DO $$ DECLARE v smallint := 32767; BEGIN v := v + 1; END $$
DO $$ DECLARE v positive := 1; BEGIN v := v - 1; END $$
DO $$ DECLARE v positive; BEGIN END $$
DO $$ DECLARE v mood; BEGIN v := 'mad'; END $$
DO $$ DECLARE v int NOT NULL := 1; BEGIN v := NULL; END $$
DO $$ DECLARE v int NOT NULL; BEGIN END $$
DO $$ DECLARE v CONSTANT int := 1; BEGIN v := 2; END $$
DO $$ DECLARE v int; v int; BEGIN END $$
DO $$ DECLARE v nothing; BEGIN END $$
DO $$ DECLARE v nothing%ROWTYPE; BEGIN END $$
DO $$ DECLARE v t.nothing%TYPE; BEGIN END $$
DO $$ BEGIN v := 1; END $$
DO $$ DECLARE id int; BEGIN PERFORM id FROM t; END $$
DO $$ DECLARE r record; BEGIN PERFORM r.x; END $$
DO $$ DECLARE r t; BEGIN PERFORM r.x; END $$
DO $$ DECLARE r t; BEGIN r.x := 1; END $$
DO $$ DECLARE v int; BEGIN v := id FROM t; END $$
DO $$ DECLARE v int; BEGIN v := 1, 2; END $$
DO $$ BEGIN SELECT 1; END $$
DO $$ DECLARE v int; BEGIN SELECT id INTO STRICT v FROM t; END $$
DO $$ DECLARE v int; BEGIN UPDATE t SET id = id RETURNING id INTO v; END $$
DO $$ DECLARE v int; BEGIN UPDATE t SET id = id INTO v; END $$
CREATE FUNCTION shadows(id int) RETURNS text LANGUAGE plpgsql AS $$ #variable_conflict use_variable
  <<top>> DECLARE x int := id * 2; first ALIAS FOR $1;
  BEGIN DECLARE x int := x + 1; BEGIN RETURN (SELECT concat(x, top.x, shadows.id, first, code) FROM t WHERE t.id = id); END; END top $$
SELECT shadows(2)
CREATE FUNCTION rows_of() RETURNS SETOF text LANGUAGE plpgsql AS $$
  DECLARE r t%ROWTYPE; o t; a record; p pair := ROW(1, 'x y');
  BEGIN
  RETURN NEXT r::text; RETURN NEXT r IS NULL; RETURN NEXT to_jsonb(r);
  SELECT * INTO r FROM t WHERE id = 9; RETURN NEXT r::text;
  SELECT * INTO r FROM t WHERE id = 1; RETURN NEXT r::text; RETURN NEXT row_to_json(r); RETURN NEXT r::text;
  o := r; RETURN NEXT o IS DISTINCT FROM r; o.price := 7; o.id = 3; RETURN NEXT o.* IS DISTINCT FROM r.*;
  INSERT INTO t VALUES (o.*); o.id := 4; INSERT INTO t SELECT o.*; RETURN NEXT ROW(o.*) IS NOT NULL;
  SELECT 1 AS n, 'two' AS s INTO a; RETURN NEXT a.s; a := r; RETURN NEXT a.price; a := coalesce(r, o); RETURN NEXT a::text;
  RETURN NEXT p::text; p.a := p.a + 1; RETURN NEXT (p).a; p := '(5,z)'; RETURN NEXT p.b; p := NULL; RETURN NEXT p::text;
  END $$
SELECT rows_of()
SELECT * FROM t ORDER BY 1
CREATE FUNCTION swap(p pair) RETURNS pair LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN (length(p.b), p.a::text); END $$
SELECT swap(ROW(10, 'abc')::pair), (swap('(1,)')).b
SELECT * FROM swap('(7,xy)')
CREATE FUNCTION arrays(VARIADIC given int[]) RETURNS int[] LANGUAGE plpgsql STRICT AS $$
  DECLARE a int[]; n int; BEGIN a[1] := 0; FOREACH n IN ARRAY given LOOP a[n] := n * n; END LOOP; RETURN a; END $$
SELECT arrays(2, 5), arrays(1)
SELECT arrays(1, NULL)

## Control flow
CREATE FUNCTION flow(n int) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE s text := ''; k int := 0;
  BEGIN
  <<outer_loop>> FOR i IN 1..n LOOP
  FOR j IN REVERSE 9 .. 1 BY 4 LOOP CONTINUE outer_loop WHEN j < i; EXIT outer_loop WHEN i = 4; s := s || i || j || ' '; END LOOP;
  END LOOP outer_loop;
  s := s || FOUND;
  WHILE k < n LOOP k := k + 2; END LOOP;
  LOOP k := k - 1; EXIT WHEN k % 3 = 0; END LOOP;
  <<part>> BEGIN EXIT part WHEN n > 2; s := s || ' small'; END;
  CASE n WHEN 0, 1 THEN s := s || ' few'; WHEN 2 THEN NULL; ELSE s := s || ' many'; END CASE;
  IF n > 4 THEN RETURN s || k; ELSIF n IS NULL THEN RETURN 'null'; ELSE CASE WHEN n < 3 THEN RETURN s; END CASE; END IF;
  END $$
SELECT n, flow(n) FROM (VALUES (0), (1), (2), (7)) v (n) ORDER BY n
SELECT flow(3)
SELECT flow(NULL)
CREATE FUNCTION fib(n int) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN CASE WHEN n < 2 THEN n ELSE fib(n - 1) + fib(n - 2) END; END'
SELECT fib(15)
SELECT fib(n) AS f, count(*) FROM generate_series(1, 5) n WHERE fib(n) < 5 GROUP BY 1 ORDER BY 1
CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN endless(n + 1); END'
SELECT endless(0)
CREATE FUNCTION falls() RETURNS int LANGUAGE plpgsql AS 'BEGIN END'
SELECT falls()
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN; END'
CREATE FUNCTION wrong() RETURNS void LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; END'
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 +; END'
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN IF true THEN RETURN 1; END'
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN EXIT; END'
CREATE FUNCTION wrong() RETURNS int LANGUAGE plpgsql AS 'BEGIN frobnicate; END'
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$
DO $$ BEGIN FOR i IN 2147483646..2147483647 LOOP END LOOP; END $$
DO $$ BEGIN ASSERT 1 = 1; ASSERT NULL, 'why'; EXCEPTION WHEN OTHERS THEN NULL; END $$
DO $$ DECLARE z int := 0; BEGIN IF z <> 0 AND 1 / z > 0 THEN NULL; END IF; z := CASE WHEN z = 0 THEN 0 ELSE 1 / z END; END $$

## Sets, cursors, overloads and procedures
CREATE TABLE t (id int PRIMARY KEY, name varchar(5))
INSERT INTO t SELECT n, 'n' || n FROM generate_series(1, 5) n
CREATE FUNCTION listed(least_id int) RETURNS TABLE (n int, label text) LANGUAGE plpgsql STABLE AS $$
  BEGIN
  FOR n, label IN SELECT * FROM t WHERE id >= least_id ORDER BY id LOOP RETURN NEXT; END LOOP;
  RETURN QUERY SELECT 0, 'zero'::text WHERE least_id < 5;
  IF NOT FOUND THEN RETURN; END IF;
  RETURN QUERY EXECUTE 'SELECT $1, $2' USING -1, 'dynamic';
  END $$
SELECT * FROM listed(4)
SELECT t.id, l.* FROM t, listed(t.id) l WHERE t.id > 3 ORDER BY 1, 2
SELECT t.name, l.label FROM t LEFT JOIN listed(5) l ON l.n = t.id ORDER BY 1
SELECT id, (SELECT count(*) FROM listed(id)) FROM t ORDER BY 1
CREATE VIEW v AS SELECT * FROM listed(5)
SELECT * FROM v
DROP FUNCTION listed
CREATE FUNCTION mistyped() RETURNS TABLE (name text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT t.name FROM t; END'
SELECT * FROM mistyped()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP INSERT INTO t VALUES (r.id + 5, r.name); END LOOP; END $$
DO $$ DECLARE r t; BEGIN FOR r IN DELETE FROM t WHERE id > 8 RETURNING * LOOP UPDATE t SET name = 'was' WHERE id = r.id - 2; END LOOP; END $$
SELECT * FROM t ORDER BY 1
CREATE FUNCTION cursors() RETURNS SETOF text LANGUAGE plpgsql AS $$
  DECLARE c SCROLL CURSOR (low int, high int) FOR SELECT id FROM t WHERE id BETWEEN low AND high ORDER BY 1; u refcursor; n int; k int;
  BEGIN
  FOR r IN c(high := 2, low := 1) LOOP RETURN NEXT r.id; END LOOP;
  OPEN c(3, 6); FETCH c INTO n; RETURN NEXT n; FETCH LAST FROM c INTO n; RETURN NEXT n; FETCH c INTO n; RETURN NEXT FOUND;
  FETCH RELATIVE -2 FROM c INTO n; RETURN NEXT n; MOVE BACKWARD ALL IN c; GET DIAGNOSTICS k = ROW_COUNT; RETURN NEXT k;
  MOVE FORWARD 2 IN c; GET DIAGNOSTICS k = ROW_COUNT; RETURN NEXT k; CLOSE c;
  OPEN u FOR EXECUTE 'SELECT 42'; FETCH u INTO n; RETURN NEXT n; CLOSE u;
  END $$
SELECT cursors()
DO $$ DECLARE c refcursor; n int; BEGIN FETCH c INTO n; END $$
CREATE FUNCTION kind(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'int'; END $$
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'numeric'; END $$
SELECT kind('1')
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$
SELECT kind(1), kind(1::bigint), kind('1'), kind(name) FROM t WHERE id = 1
SELECT kind(true)
CREATE FUNCTION part(cents int, percent int) RETURNS int LANGUAGE sql AS 'SELECT cents * percent / 100'
SELECT part(8, percent => 50)
CREATE FUNCTION split(whole int, INOUT parts int, OUT rest int) LANGUAGE plpgsql AS 'BEGIN rest := whole % parts; parts := whole / parts; END'
SELECT * FROM split(17, 5)
SELECT split(id, 2) FROM t WHERE id < 3 ORDER BY id
CREATE PROCEDURE rename_row(which int, new_name text, OUT changed int) LANGUAGE plpgsql AS $$
  BEGIN UPDATE t SET name = new_name WHERE id <= which; GET DIAGNOSTICS changed := ROW_COUNT; END $$
CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$ DECLARE n int; r record; BEGIN r := split(9, 4); CALL rename_row(r.parts + 1, 'b', n); CALL rename_row(1, n::text, n); END $$
CALL rename_row(2, 'a', NULL)
CALL twice()
SELECT twice()
CALL kind(1)
CALL nothing()
DROP FUNCTION twice()
SELECT * FROM t ORDER BY 1
DROP PROCEDURE twice, rename_row(int, text)

## Exceptions
CREATE TABLE t (id serial PRIMARY KEY, key text CONSTRAINT one_key UNIQUE)
CREATE FUNCTION add(k text) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE steps int := 0; c text; tab text; d text;
  BEGIN
  INSERT INTO t (key) VALUES (NULL);
  BEGIN
  steps := 1; INSERT INTO t (key) VALUES (NULL); INSERT INTO t (key) VALUES (k); steps := 2; RETURN 'added';
  EXCEPTION WHEN division_by_zero OR integrity_constraint_violation THEN
  GET STACKED DIAGNOSTICS c = CONSTRAINT_NAME, tab = TABLE_NAME, d = PG_EXCEPTION_DETAIL;
  RETURN concat_ws('|', steps, SQLSTATE, SQLERRM, c, tab, d);
  END;
  END $$
SELECT add('a'), add('a'), add('b')
SELECT count(add('k' || n)) FROM generate_series(1, 4) n
SELECT add('k' || n) FROM generate_series(4, 5) n
SELECT upper(said) FROM add('a') said
BEGIN
SELECT add('c')
SELECT add('c')
COMMIT
SELECT * FROM t ORDER BY 1
CREATE FUNCTION as_int(s text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN s::int; EXCEPTION WHEN OTHERS THEN RETURN -1; END'
SELECT s, as_int(s) FROM unnest(ARRAY['1', 'x', NULL, '99999999999']) s
CREATE FUNCTION nested() RETURNS text LANGUAGE plpgsql AS $$
  DECLARE h text; x text;
  BEGIN
  DELETE FROM t;
  BEGIN INSERT INTO t (key) VALUES ('inner'); RAISE 'a % b %% %', 1.50, NULL USING HINT = 'h' || 1;
  EXCEPTION WHEN unique_violation THEN RETURN 'wrong'; WHEN SQLSTATE 'P0001' THEN INSERT INTO t (key) VALUES ('handler'); RAISE; END;
  EXCEPTION WHEN raise_exception THEN GET STACKED DIAGNOSTICS h = PG_EXCEPTION_HINT; RETURN SQLERRM || h || (SELECT count(*) FROM t);
  END $$
SELECT nested()
DO $$ BEGIN RAISE; END $$
DO $$ BEGIN RAISE SQLSTATE '22012'; END $$
DO $$ BEGIN RAISE 'x' USING MESSAGE = 'y'; END $$
DO $$ BEGIN RAISE 'x %'; END $$
DO $$ BEGIN RAISE USING ERRCODE = 'no_such'; END $$
DO $$ BEGIN RAISE NOTICE 'fine'; RAISE feature_not_supported; EXCEPTION WHEN OTHERS THEN NULL; END $$
DO $$ BEGIN NULL; EXCEPTION WHEN no_such THEN NULL; END $$
DO $$ DECLARE n int := 1 / 0; BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END $$
? DO $$ BEGIN PERFORM '(1,1)'::point; RAISE unique_violation; EXCEPTION WHEN unique_violation THEN RAISE; WHEN OTHERS THEN NULL; END $$
INSERT INTO t (key) VALUES ('last') RETURNING id

## Migrations in DO (connected to it)
DO $$ BEGIN CREATE TYPE state AS ENUM ('open'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
DO $$ BEGIN CREATE TYPE state AS ENUM ('open'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
DO LANGUAGE plpgsql $$ BEGIN
  CREATE SCHEMA audit; CREATE TABLE audit.t (id serial PRIMARY KEY, s state); INSERT INTO audit.t (s) VALUES ('open');
  FOR i IN 1..2 LOOP
  IF NOT EXISTS (SELECT FROM information_schema.columns WHERE table_schema = 'audit' AND column_name = 'note') THEN
  ALTER TABLE audit.t ADD note text DEFAULT 'n'; END IF;
  EXECUTE format('CREATE TABLE %I (n int); INSERT INTO %1$I VALUES (%L)', 'part ' || i, i);
  INSERT INTO audit.t (s) VALUES (NULL);
  END LOOP; END $$
SELECT * FROM audit.t, "part 2" ORDER BY 1
DO $$ BEGIN
  INSERT INTO audit.t DEFAULT VALUES;
  BEGIN INSERT INTO audit.t DEFAULT VALUES; CREATE TABLE gone (id serial); INSERT INTO gone DEFAULT VALUES; DROP TABLE "part 1";
  ALTER SEQUENCE audit.t_id_seq RESTART 100; ALTER TABLE audit.t ALTER id TYPE numeric; INSERT INTO audit.t DEFAULT VALUES; PERFORM 1 / 0;
  EXCEPTION WHEN division_by_zero THEN CREATE TABLE kept (id serial); INSERT INTO kept DEFAULT VALUES; END;
  INSERT INTO audit.t DEFAULT VALUES; END $$
SELECT * FROM audit.t, "part 1", kept ORDER BY 1
SELECT * FROM gone
DO $$ BEGIN CREATE TABLE gone (n int); RAISE 'no'; END $$
SELECT * FROM gone
DO $$ BEGIN PERFORM setval('audit.t_id_seq', 500); END $$
INSERT INTO audit.t DEFAULT VALUES RETURNING id
CREATE FUNCTION audit.make(name text) RETURNS bigint LANGUAGE plpgsql SET search_path = audit AS $$
  DECLARE n bigint; BEGIN EXECUTE 'CREATE TABLE ' || quote_ident(name) || ' AS SELECT * FROM t';
  EXECUTE format('SELECT count(*) FROM %I WHERE id > $1', name) INTO n USING 2; RETURN n; END $$
SELECT audit.make('copy' || n) FROM generate_series(1, 2) n
SELECT * FROM audit.make('copy3')
SELECT count(*) FROM audit.copy2
DO $$ BEGIN CREATE TEMP TABLE scratch (n int); INSERT INTO scratch VALUES (1); END $$
SELECT * FROM scratch
CREATE FUNCTION actor() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.actor', true); END $$
SELECT actor()
BEGIN; SET LOCAL app.actor = 'ann'; SELECT actor(); COMMIT
SELECT set_config('app.actor', 'bob', false)
SELECT actor()
RESET app.actor
SELECT actor()
DO $$ BEGIN EXECUTE NULL; END $$
DO $$ BEGIN EXECUTE ''; EXECUTE 'SELECT $1'; END $$
DO $$ BEGIN VACUUM; END $$
CREATE FUNCTION shown(a int, OUT b text, INOUT c numeric DEFAULT 1.5, VARIADIC d int[] DEFAULT '{}') RETURNS SETOF record LANGUAGE plpgsql STABLE AS 'BEGIN END'
CREATE PROCEDURE done(a int, INOUT b int) LANGUAGE sql AS 'SELECT a + b'
CREATE FUNCTION one_row() RETURNS kept LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1); END'
CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CALL done(1, 2)
SELECT pg_get_functiondef(p.oid), pg_get_function_identity_arguments(p.oid), pg_get_function_result(p.oid), prokind, proargmodes, proargnames,
  pronargs, prorettype::regtype, lanname FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE pronamespace = 'public'::regnamespace ORDER BY proname
SELECT routine_name, routine_type, data_type, routine_body, external_language FROM information_schema.routines WHERE routine_schema = 'public' ORDER BY 1

## A function that writes is called as often as in PostgreSQL, or refused (connected to it)
CREATE TABLE calls (n int)
CREATE TABLE three AS SELECT generate_series(1, 3) n
CREATE FUNCTION writes(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO calls VALUES (n); RETURN n; END $$
CREATE FUNCTION reads(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN n; END $$
? WITH w AS (SELECT writes(n) FROM three) SELECT * FROM w LIMIT 1
? WITH w AS (SELECT writes(n) FROM three), v AS (SELECT * FROM w) SELECT (SELECT * FROM v LIMIT 2 OFFSET 5), 1 WHERE false
? WITH w AS (SELECT writes(n) FROM three), v AS (SELECT * FROM w) SELECT (SELECT * FROM v LIMIT 1)
? WITH w AS (SELECT writes(n) FROM three) SELECT EXISTS (SELECT FROM w)
? WITH w AS (SELECT x FROM three, writes(n) x) SELECT * FROM w LIMIT 1
? WITH w AS (SELECT writes(n) FROM generate_series(1, 3) n) INSERT INTO three SELECT * FROM w LIMIT 1
? DO $$ DECLARE x int; BEGIN WITH w AS (SELECT writes(n) FROM three) SELECT * INTO x FROM w; END $$
? SELECT writes(0) < ALL (SELECT n FROM three)
? SELECT writes(0) <> ALL (SELECT n FROM three)
? SELECT writes(9) < ANY (SELECT n FROM three)
? SELECT 5 < ALL (SELECT writes(n) FROM three)
? SELECT 1 IN (SELECT writes(n) FROM three)
? SELECT writes(1) IN (SELECT n FROM three WHERE n > 5)
? SELECT EXISTS (SELECT writes(n) FROM three)
? SELECT * FROM (SELECT writes(n) FROM three) w LIMIT 2
SELECT n, count(*) FROM calls GROUP BY n ORDER BY n
WITH w AS (SELECT writes(7)) SELECT * FROM w LIMIT 1
WITH w AS (SELECT writes(n) FROM three LIMIT 2) SELECT * FROM w
WITH w AS (SELECT writes(n) FROM three) SELECT * FROM w ORDER BY 1 DESC LIMIT 1
WITH w AS (SELECT reads(n) FROM three) SELECT *, reads(0) < ALL (SELECT n FROM three) FROM w LIMIT 1
SELECT n, count(*) FROM calls GROUP BY n ORDER BY n

## Polymorphic functions (connected to it)
CREATE TABLE t (id int, name text)
INSERT INTO t VALUES (1, 'a'), (2, NULL)
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE FUNCTION twice(x anyelement) RETURNS anyarray LANGUAGE plpgsql AS $$ DECLARE pair ALIAS FOR $0; y x%TYPE := x; BEGIN pair := ARRAY[x, y]; RETURN pair; END $$
CREATE FUNCTION ifnull(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT coalesce($1, $2)'
CREATE FUNCTION larger(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT greatest($1, $2)'
CREATE FUNCTION each_of(VARIADIC anyarray) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT unnest($1)'
CREATE FUNCTION ends(r anyrange, OUT low anyelement, OUT high anyelement) LANGUAGE plpgsql AS $$ BEGIN low := lower(r); high := upper(r); END $$
CREATE FUNCTION label(anyenum) RETURNS text LANGUAGE sql AS 'SELECT $1::text'
CREATE FUNCTION label(int) RETURNS text LANGUAGE sql AS $$ SELECT 'number' $$
CREATE FUNCTION rows_like(model anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'SELECT * FROM ' || pg_typeof(model); END $$
CREATE FUNCTION wrong(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION wrong(anyelement) RETURNS anyrange LANGUAGE sql AS 'SELECT 1'
SELECT twice(id), twice(name), twice(1.5), ifnull(name, 'none'), ifnull(NULL, id), larger(id, 1.5), larger('a', 'b') FROM t ORDER BY id
SELECT id FROM t WHERE ifnull(name, 'z') = 'z' AND ifnull(id, 0) = 2
SELECT twice('a')
SELECT ifnull(1, 1.5)
SELECT * FROM each_of(3, 4), each_of(VARIADIC ARRAY['x', 'y']) other ORDER BY 1, 2
SELECT * FROM ends(int4range(1, 5))
SELECT label('glad'::mood), label(5)
SELECT label(true)
SELECT * FROM rows_like(NULL::t) ORDER BY id
SELECT (ifnull(NULL, t)).name FROM t ORDER BY id
SELECT pg_get_functiondef(oid), prorettype, proargtypes::text FROM pg_proc WHERE proname IN ('each_of', 'ends') ORDER BY proname
DROP FUNCTION twice(anyelement)

## What job queues and Sequelize define (connected to it)
CREATE TABLE customers (id serial PRIMARY KEY, email text UNIQUE)
ALTER TABLE customers ENABLE ROW LEVEL SECURITY
SELECT relrowsecurity FROM pg_class WHERE relname = 'customers'
CREATE FUNCTION pg_temp.add(OUT response customers, OUT caught text) RETURNS record LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO customers (email) VALUES ('a') RETURNING * INTO response; EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS caught = PG_EXCEPTION_DETAIL; END $$
SELECT (add.response).id, add.caught FROM pg_temp.add()
SELECT (add.response).id, add.caught FROM pg_temp.add()
SELECT add()
DROP FUNCTION IF EXISTS pg_temp.add()
DROP FUNCTION pg_temp.add()
CREATE FUNCTION first_customer() RETURNS customers LANGUAGE plpgsql AS $$ DECLARE c customers; BEGIN SELECT * INTO c FROM customers; RETURN c; END $$
SELECT (first_customer()).email, to_jsonb(first_customer()), first_customer() IS NULL
SELECT (first_customer()).*
CREATE TYPE spec AS (tries int, name text)
ALTER TYPE spec ALTER ATTRIBUTE tries TYPE smallint
ALTER TYPE spec ALTER ATTRIBUTE absent TYPE smallint
SELECT ('(1,a)'::spec).tries
SELECT ARRAY(SELECT json_populate_recordset(NULL::spec, '[{"tries": 2}, {"name": "it''s"}, {}]'))
