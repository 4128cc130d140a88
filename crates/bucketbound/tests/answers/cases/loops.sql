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
