SELECT lastval()
CREATE TABLE t (id serial, n bigint GENERATED ALWAYS AS IDENTITY (START 10), v int CHECK (v > 0)); CREATE SEQUENCE s START 100
DISCARD SEQUENCES
SELECT currval('s')
INSERT INTO t (v) VALUES (1), (2)
SELECT lastval(), currval('t_id_seq'), currval(pg_get_serial_sequence('t', 'n'))
SELECT nextval('s') FROM generate_series(1, 3)
INSERT INTO t (v) VALUES (currval('s')); SELECT v FROM t WHERE id = currval('t_id_seq')
UPDATE t SET v = v + 1 WHERE id = currval('t_id_seq') RETURNING v, lastval()
BEGIN
SELECT nextval('s')
SAVEPOINT a
SELECT nextval('s')
ROLLBACK TO a
SELECT currval('s')
ROLLBACK
SELECT lastval()
BEGIN; INSERT INTO t (v) VALUES (3); INSERT INTO t (v) VALUES (currval('s')); COMMIT
SELECT id, v, id = currval('t_id_seq') FROM t ORDER BY id
SELECT nextval('s'); SELECT setval('s', 500); SELECT setval('t_id_seq', 50, false); SELECT lastval(), currval('t_id_seq')
SELECT currval('t')
INSERT INTO t (v) VALUES (0)
SELECT lastval()
INSERT INTO t (v) VALUES (1)
SELECT lastval()
SELECT currval('s')
!CREATE TABLE u (a bigint DEFAULT currval('s'))
DISCARD ALL
SELECT lastval()
INSERT INTO t (v) VALUES (1)
!INSERT INTO t (v) VALUES (lastval())
!SELECT nextval('s'), currval('s')
