## advisory locks in one session
SELECT hashtext('invoice 17'), hashtext(''), hashtextextended('a long key of more than twelve bytes', 7)
SELECT pg_advisory_lock(72707369)
SELECT pg_try_advisory_lock(72707369) AS locked, pg_try_advisory_lock_shared(72707369)
SELECT pg_advisory_unlock(72707369), pg_advisory_unlock(72707369), pg_advisory_unlock(72707369)
SELECT pg_advisory_unlock(0, 72707369), pg_catalog.pg_advisory_unlock_shared(72707369)
SELECT pg_try_advisory_lock($1) \bind 5
SELECT pg_try_advisory_lock($1, $2) \bind 5|6
SELECT pg_advisory_lock(hashtext($1)) \bind migrations
SELECT pg_advisory_lock(NULL), pg_try_advisory_lock(1, NULL)
SELECT pg_advisory_lock(5000000000, 1)
SELECT pg_advisory_lock(1::bigint, 1)
SELECT n, pg_try_advisory_lock(n) FROM generate_series(100, 103) n WHERE n <> 102
SELECT pg_advisory_unlock(101), pg_advisory_unlock(102)
SELECT CASE WHEN pg_try_advisory_lock(8) THEN 'mine' ELSE 'theirs' END
SELECT 1, pg_advisory_unlock_all()
SELECT pg_advisory_unlock(5)
CREATE TABLE t (a int PRIMARY KEY)
? SELECT pg_advisory_lock(a) FROM (SELECT 1 AS a UNION SELECT a FROM t) keys
BEGIN
SELECT count(*) FROM t
SELECT pg_advisory_xact_lock(1), pg_try_advisory_xact_lock_shared(2), pg_advisory_lock(3)
SELECT pg_advisory_unlock(1)
SAVEPOINT s
INSERT INTO t VALUES (1)
ROLLBACK TO s
COMMIT
BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; INSERT INTO t VALUES (2); COMMIT
INSERT INTO t VALUES (2)
INSERT INTO t VALUES (3)
BEGIN READ ONLY; SELECT pg_advisory_lock(4); SELECT * FROM t; ROLLBACK
SELECT pg_advisory_unlock(3), pg_advisory_unlock(4), pg_advisory_lock(9)
DISCARD ALL
SELECT pg_advisory_unlock(9)

## cursors
CREATE TABLE t (a int PRIMARY KEY, b numeric(5, 2), c timestamptz, d text[])
INSERT INTO t SELECT n, n / 3.0, '2027-01-31 12:00+02', ARRAY['x', NULL] FROM generate_series(1, 9) n
DECLARE c CURSOR FOR SELECT * FROM t
FETCH c
BEGIN
DECLARE c NO SCROLL CURSOR FOR SELECT * FROM t WHERE a > 1 ORDER BY a
DELETE FROM t WHERE a = 9
FETCH 0 c
FETCH c
FETCH FORWARD 2 FROM c
MOVE 2 IN c
MOVE 0 IN c
FETCH RELATIVE 2 FROM c
FETCH ALL FROM c
FETCH NEXT FROM c
SAVEPOINT s
DECLARE c CURSOR FOR SELECT 1
ROLLBACK TO s
DECLARE d CURSOR FOR VALUES (1), (2)
FETCH d
ROLLBACK TO s
FETCH d
ROLLBACK TO s
FETCH PRIOR FROM c
COMMIT
FETCH c
DECLARE "Held" SCROLL CURSOR WITH HOLD FOR SELECT a, b FROM t WHERE a < $1 ORDER BY a \bind 7
FETCH LAST FROM "Held"
FETCH BACKWARD 2 FROM "Held"
FETCH 0 FROM "Held"
FETCH -10 FROM "Held"
FETCH PRIOR FROM "Held"
FETCH ABSOLUTE 3 FROM "Held"
FETCH ABSOLUTE -2 FROM "Held"
FETCH ABSOLUTE 30 FROM "Held"
FETCH RELATIVE -2 FROM "Held"
MOVE BACKWARD ALL IN "Held"
MOVE ALL IN "Held"
FETCH BACKWARD ALL FROM "Held"
MOVE ABSOLUTE 0 IN "Held"
BEGIN; FETCH FIRST FROM "Held"; DECLARE e CURSOR WITH HOLD FOR TABLE t; ROLLBACK
FETCH "Held"
FETCH e
SELECT 1 / 0 FROM t; FETCH "Held"
FETCH "Held"
CLOSE "Held"
CLOSE "Held"
DECLARE f CURSOR WITH HOLD FOR SELECT * FROM missing
DECLARE f SCROLL NO SCROLL CURSOR WITH HOLD FOR SELECT 1
DECLARE f CURSOR WITH HOLD FOR SELECT a FROM t ORDER BY a
? FETCH LAST FROM f
CLOSE ALL
FETCH f
