## a loop calls its query's functions as it fetches (connected to it)
CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 70); CREATE TABLE log (events text); INSERT INTO log VALUES ('')
CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE log SET events = events || ' ' || n; RETURN n; END $$
CREATE FUNCTION told() RETURNS text LANGUAGE plpgsql AS $$ DECLARE e text := (SELECT events FROM log); BEGIN UPDATE log SET events = ''; RETURN e; END $$
CREATE PROCEDURE up_to(last int) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT note(n) AS n FROM t ORDER BY t.n LOOP PERFORM note(-r.n); EXIT WHEN r.n = last; END LOOP; END $$
CREATE FUNCTION through(last int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN CALL up_to(last); RETURN 2; END $$
CALL up_to(3)
SELECT told()
CALL up_to(99)
SELECT told()
SELECT through(3)
SELECT told()
SELECT through(10)
SELECT told()
SELECT through(11)
SELECT told()
SELECT through(99)
SELECT told()
CALL up_to(through(1))
SELECT told()
BEGIN; CALL up_to(3); COMMIT
SELECT told()
SELECT 1; CALL up_to(3)
SELECT told()
CALL up_to(3); SELECT 1
SELECT told()
BEGIN
CALL up_to(12)
COMMIT
SELECT told()
DO $$ BEGIN CALL up_to(3); END $$
SELECT told()
DO $$ BEGIN EXECUTE 'CALL up_to(3)'; END $$
SELECT told()
DO $$ BEGIN CALL up_to(3); EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t LOOP EXIT; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN EXECUTE 'SELECT note(n + $1) FROM t' USING k LOOP RETURN; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) + k AS n, note(k) FROM generate_series(1, 4) n LOOP k := note(r.n); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t WHERE note(-n) % 3 = 0 LOOP EXIT WHEN r.note = 6; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t WHERE n > 99 LOOP END LOOP; PERFORM note(coalesce(r.note, FOUND::int)); END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n), (SELECT count(*) FROM t) FROM t WHERE n > 67 LOOP DELETE FROM t WHERE n > 67; PERFORM note(r.count::int); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n)::text || n, abs(note(-n)), t FROM t LIMIT 3 LOOP PERFORM note(length(r::text)); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT 1 / (3 - note(n)) FROM t LOOP EXIT; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT 1 / (3 - note(n)) FROM t LOOP k := k + 1; END LOOP; EXCEPTION WHEN division_by_zero THEN PERFORM note(k); END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t LIMIT 5 LOOP PERFORM note(0); IF r.note = 2 THEN COMMIT; END IF; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t LIMIT 5 LOOP PERFORM note(-r.note); IF r.note = 2 THEN ROLLBACK; END IF; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT 1 / (3 - note(n)) FROM t LOOP COMMIT; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t LIMIT 3 LOOP FOR k IN SELECT note(-n) FROM t LOOP EXIT WHEN k = -r.note; END LOOP; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; k int := 100; BEGIN FOR r IN SELECT note(n) FROM t LIMIT 3 LOOP EXECUTE format('CREATE TABLE made%s (a int)', note(r.note)); END LOOP; END $$
SELECT told()
CREATE FUNCTION highest() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(n) FROM t); END $$
DO $$ DECLARE r record; BEGIN FOR r IN SELECT highest() FROM t WHERE n < 4 LOOP INSERT INTO t VALUES (r.highest + 1); END LOOP; END $$
SELECT highest()

## a function that is not volatile never sees a loop's writes (connected to it)
CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 4); CREATE TABLE log (n int); CREATE TABLE seen (size int)
CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (n); RETURN n; END $$
CREATE FUNCTION size(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t); END $$
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n, size(note(n)) v FROM t LOOP DELETE FROM t WHERE n = r.n; INSERT INTO seen VALUES (r.v); END LOOP; END $$
SELECT size FROM seen ORDER BY 1

## calls in other places of a loop's query (connected to it)
CREATE TABLE t (n int PRIMARY KEY, m int DEFAULT 0); CREATE TABLE log (events text); INSERT INTO log VALUES (''); CREATE SEQUENCE s
CREATE TABLE marks (n int); CREATE TABLE keyless (n int); CREATE TABLE parts (n int PRIMARY KEY) PARTITION BY RANGE (n)
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (20); CREATE TABLE high PARTITION OF parts DEFAULT
CREATE FUNCTION note(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN UPDATE log SET events = events || ' ' || n; RETURN n; END $$
CREATE FUNCTION is_marked(k int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN EXISTS (SELECT FROM marks WHERE n = k); END $$
CREATE FUNCTION marked() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM marks $$
CREATE FUNCTION told() RETURNS text LANGUAGE plpgsql AS $$ DECLARE e text := (SELECT events FROM log); BEGIN
  UPDATE log SET events = ''; DELETE FROM marks; DELETE FROM t; DELETE FROM keyless; DELETE FROM parts; ALTER SEQUENCE s RESTART;
  INSERT INTO t SELECT generate_series(1, 70); INSERT INTO keyless SELECT n FROM t; INSERT INTO parts SELECT n FROM t; RETURN e; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM generate_series(1, 30) n WHERE note(n) > 0 LOOP EXIT; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM generate_series(1, 30) n WHERE note(n) > 0 LOOP EXIT; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t WHERE NOT is_marked(n) LOOP PERFORM note(r.n); INSERT INTO marks VALUES (r.n + 1); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t WHERE NOT is_marked(n) LOOP PERFORM note(r.n); INSERT INTO marks VALUES (r.n + 1); END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s') AS n FROM t LOOP PERFORM note(r.n), note(nextval('s')); EXIT WHEN r.n > 30; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s') AS n FROM t LOOP PERFORM note(r.n), note(nextval('s')); EXIT WHEN r.n > 30; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s'), note(currval('s')) FROM t LOOP  END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s'), note(currval('s')) FROM t LOOP  END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s') AS a, currval('s') AS b FROM t LOOP PERFORM note(r.b); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('s') AS a, currval('s') AS b FROM t LOOP PERFORM note(r.b); END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n, CASE WHEN n > 1 THEN note(70 / (n - 1)) END FROM t LOOP PERFORM note(-r.n); EXIT WHEN r.n = 12; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n, CASE WHEN n > 1 THEN note(70 / (n - 1)) END FROM t LOOP PERFORM note(-r.n); EXIT WHEN r.n = 12; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n, coalesce(nullif(n % 2, 0), note(n)), n > 3 AND note(n) > 0 FROM t ORDER BY 1 DESC LOOP EXIT WHEN r.n = 55; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n, coalesce(nullif(n % 2, 0), note(n)), n > 3 AND note(n) > 0 FROM t ORDER BY 1 DESC LOOP EXIT WHEN r.n = 55; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT marked() AS n FROM t LOOP INSERT INTO marks VALUES (1); PERFORM note(r.n); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT marked() AS n FROM t LOOP INSERT INTO marks VALUES (1); PERFORM note(r.n); END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
-- Each turn concerns another row, so the calls that came too early gave the right results.
DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k ON k.n = t.n WHERE NOT is_marked(t.n + k.n - k.n) LOOP INSERT INTO marks VALUES (r.n); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k ON k.n = t.n WHERE NOT is_marked(t.n + k.n - k.n) LOOP INSERT INTO marks VALUES (r.n); END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM (SELECT n, note(n) AS m FROM t) u LOOP INSERT INTO marks VALUES (r.n); END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM (SELECT n, note(n) AS m FROM t) u LOOP INSERT INTO marks VALUES (r.n); END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN WITH u AS (UPDATE t SET m = 1 WHERE n < 15 RETURNING n) SELECT n FROM u LOOP EXIT; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN WITH u AS (UPDATE t SET m = 1 WHERE n < 15 RETURNING n) SELECT n FROM u LOOP EXIT; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
-- They did not.
? DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k ON k.n = t.n WHERE NOT is_marked(t.n + k.n - k.n) LOOP INSERT INTO marks VALUES (r.n + 20); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P00' || marked(); END $$
SELECT told() IS NULL
? DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k ON k.n = t.n WHERE NOT is_marked(t.n + k.n - k.n) LOOP INSERT INTO marks VALUES (r.n + 20); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P00' || marked(); EXCEPTION WHEN division_by_zero THEN END $$
SELECT told() IS NULL
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT * FROM (SELECT n, note(n) AS m FROM t) u LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT * FROM (SELECT n, note(n) AS m FROM t) u LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN WITH u AS (SELECT n, note(n) AS m FROM t) SELECT * FROM u LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN WITH u AS (SELECT n, note(n) AS m FROM t) SELECT * FROM u LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT n, note(n) AS m FROM t UNION ALL SELECT 0, 0 LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT n, note(n) AS m FROM t UNION ALL SELECT 0, 0 LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT n, note(n) AS m FROM t OFFSET 1 LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT n, note(n) AS m FROM t OFFSET 1 LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT * FROM (SELECT n, nextval('s') AS m FROM t) u LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN SELECT * FROM (SELECT n, nextval('s') AS m FROM t) u LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN WITH u AS (SELECT n, nextval('s') AS m FROM t) SELECT * FROM u LOOP EXIT; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
? DO $$ DECLARE r record; BEGIN PERFORM nextval('s'); FOR r IN WITH u AS (SELECT n, nextval('s') AS m FROM t) SELECT * FROM u LOOP PERFORM note(-r.n), note(nextval('s')); END LOOP; RAISE EXCEPTION USING ERRCODE = 'P' || upper(left(md5((SELECT events FROM log) || currval('s')), 4)); END $$
SELECT told()
DO $$ BEGIN PERFORM nextval('s'), note(currval('s')) FROM t; END $$
SELECT told()

## a loop FOR UPDATE passes over the rows that its body has changed (connected to it)
CREATE TABLE t (n int PRIMARY KEY, m int DEFAULT 0); CREATE TABLE log (events text); INSERT INTO log VALUES (''); CREATE SEQUENCE s
CREATE TABLE marks (n int); CREATE TABLE keyless (n int); CREATE TABLE parts (n int PRIMARY KEY) PARTITION BY RANGE (n)
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (20); CREATE TABLE high PARTITION OF parts DEFAULT
CREATE FUNCTION note(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN UPDATE log SET events = events || ' ' || n; RETURN n; END $$
CREATE FUNCTION is_marked(k int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN EXISTS (SELECT FROM marks WHERE n = k); END $$
CREATE FUNCTION marked() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM marks $$
CREATE FUNCTION told() RETURNS text LANGUAGE plpgsql AS $$ DECLARE e text := (SELECT events FROM log); BEGIN
  UPDATE log SET events = ''; DELETE FROM marks; DELETE FROM t; DELETE FROM keyless; DELETE FROM parts; ALTER SEQUENCE s RESTART;
  INSERT INTO t SELECT generate_series(1, 70); INSERT INTO keyless SELECT n FROM t; INSERT INTO parts SELECT n FROM t; RETURN e; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n + 3; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n + 3; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM keyless ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM keyless WHERE n = r.n + 3; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM keyless ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM keyless WHERE n = r.n + 3; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM parts ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM parts WHERE n = r.n + 3; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM parts ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); DELETE FROM parts WHERE n = r.n + 3; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR SHARE LOOP PERFORM note(r.n); UPDATE t SET m = 1 WHERE n = r.n * 2; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR SHARE LOOP PERFORM note(r.n); UPDATE t SET m = 1 WHERE n = r.n * 2; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k USING (n) ORDER BY n FOR UPDATE OF k LOOP PERFORM note(r.n); UPDATE t SET m = 1; DELETE FROM keyless WHERE n > 40; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT t.n FROM t JOIN keyless k USING (n) ORDER BY n FOR UPDATE OF k LOOP PERFORM note(r.n); UPDATE t SET m = 1; DELETE FROM keyless WHERE n > 40; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); BEGIN DELETE FROM t; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n FOR UPDATE LOOP PERFORM note(r.n); BEGIN DELETE FROM t; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n LIMIT 30 FOR UPDATE SKIP LOCKED LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n LIMIT 30 FOR UPDATE SKIP LOCKED LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n LOOP PERFORM note(r.n); DELETE FROM t; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT n FROM t ORDER BY n LOOP PERFORM note(r.n); DELETE FROM t; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
DO $$ DECLARE r record; c CURSOR FOR SELECT n FROM t ORDER BY n FOR UPDATE; BEGIN FOR r IN c LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n + 2; END LOOP; END $$
SELECT told()
DO $$ DECLARE r record; c CURSOR FOR SELECT n FROM t ORDER BY n FOR UPDATE; BEGIN FOR r IN c LOOP PERFORM note(r.n); DELETE FROM t WHERE n = r.n + 2; END LOOP; EXCEPTION WHEN division_by_zero THEN END $$
SELECT told()
? DO $$ DECLARE r record; k int := 0; BEGIN FOR r IN SELECT n FROM t ORDER BY n LIMIT 30 FOR UPDATE LOOP k := k + r.n; DELETE FROM t WHERE n = 20; END LOOP; RAISE EXCEPTION USING ERRCODE = 'P0' || k; END $$

## a loop FOR UPDATE in a database that has no stored code (connected to it)
CREATE TABLE t (n int PRIMARY KEY, m int DEFAULT 0); CREATE TABLE log (n int); INSERT INTO t SELECT generate_series(1, 70)
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t ORDER BY n FOR UPDATE LOOP UPDATE t SET m = 1 WHERE n = r.n * 2; INSERT INTO log VALUES (r.n); END LOOP; END $$
SELECT n FROM log ORDER BY n
BEGIN; DELETE FROM log
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t ORDER BY n FOR UPDATE LOOP DELETE FROM t WHERE n = r.n + 1; INSERT INTO log VALUES (r.n); END LOOP; END $$
SELECT n FROM log ORDER BY n
ROLLBACK; DELETE FROM log
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t ORDER BY n FOR UPDATE LOOP DELETE FROM t WHERE n = r.n + 1; INSERT INTO log VALUES (r.n); END LOOP; END $$
SELECT n FROM log ORDER BY n

## a function takes a field, an element or the whole row (connected to it)
CREATE TYPE price AS (cents int, currency text); CREATE TABLE seen (id int);
  CREATE TABLE bills (id int PRIMARY KEY, total price, parts int[], cents int)
INSERT INTO bills SELECT n, ROW(n * 100, 'EUR')::price, ARRAY[n, -n], 0 FROM generate_series(1, 4) n
CREATE FUNCTION is_large(cents int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN cents > 2; END $$
CREATE FUNCTION is_late(it bills) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN it.id > 1; END $$
CREATE FUNCTION has_id(it jsonb) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN it ->> 'id' = '3'; END $$
CREATE FUNCTION go(test text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE it record; BEGIN DELETE FROM seen;
  FOR it IN EXECUTE 'SELECT id FROM bills b WHERE ' || test LOOP INSERT INTO seen VALUES (it.id); END LOOP;
  RETURN (SELECT sum(id) FROM seen); END $$
SELECT go('is_large((total).cents / 100)')
SELECT go('is_large(cents => (b.total).cents / 100)')
SELECT go('is_large((b).id)')
SELECT go('is_large(b.parts[1])')
SELECT go('is_large(parts[id])')
SELECT go('is_late(b)')
SELECT go('is_late(b.*)')
SELECT go('has_id(to_jsonb(b))')
SELECT go('has_id(to_jsonb(b.*))')
? SELECT go('is_late(ROW(b.*)::bills)')
SELECT id, is_late(b.*), is_large(b.parts[1]), is_large((total).cents) FROM bills b ORDER BY 1
DO $$ DECLARE it record; BEGIN FOR it IN SELECT id, is_late(bills.*) AS late FROM bills WHERE is_large((total).cents / 100) LOOP
  INSERT INTO seen VALUES (it.id * it.late::int); END LOOP; END $$
TABLE seen

## a starred argument is the row, though a column has its name (connected to it)
CREATE TABLE status (id int PRIMARY KEY, status text, cents int); INSERT INTO status VALUES (1, 'paid', 500)
CREATE FUNCTION stamp(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN n + 1; END $$
CREATE FUNCTION shown(it anyelement) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN to_jsonb(it); END $$
CREATE FUNCTION steady(it anyelement) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN to_jsonb(it); END $$
CREATE FUNCTION owed(it status) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN it.cents; END $$
CREATE FUNCTION inlined(it status) RETURNS int LANGUAGE sql AS 'SELECT it.cents'
SELECT jsonb_build_object('n', stamp(id), 'row', status.*) FROM status
SELECT shown(status.*), shown(status), owed(status.*) FROM status
SELECT steady(status.*), steady(status), inlined(status.*) FROM status
SELECT shown(cents.*), shown(to_jsonb(cents.*)) FROM status cents
SELECT shown(n.*) FROM generate_series(1, 2) n
SELECT id FROM status WHERE owed(status.*) = 500
DO $$ DECLARE it record; BEGIN FOR it IN SELECT id FROM status WHERE owed(status.*) = 500 LOOP
  INSERT INTO status SELECT it.id + 1, shown(status.*), 0 FROM status; END LOOP; END $$
SELECT * FROM status ORDER BY id
