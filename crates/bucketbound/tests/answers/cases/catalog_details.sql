## a vector of oids counts from 0 whatever it is cast to (connected to it)
CREATE FUNCTION two(int, text) RETURNS int LANGUAGE sql AS 'SELECT 1'
SELECT (proargtypes::regtype[])[0]::text, (proargtypes::regtype[])[1], (proargtypes::regtype[])[2] FROM pg_proc WHERE proname = 'two'
SELECT (proargtypes::oid[]::regtype[])[1]::text, (proargtypes::regtype[]::text[])[0], (proargtypes::regtype[])[1:1]::text FROM pg_proc WHERE proname = 'two'
SELECT array_lower(proargtypes::regtype[], 1), array_upper(proargtypes::regtype[], 1), proargtypes::regtype[]::text[] FROM pg_proc WHERE proname = 'two'
SELECT array_to_string(proargtypes::regtype[], ', '), to_json(proargtypes::regtype[]) FROM pg_proc WHERE proname = 'two'
SELECT unnest(proargtypes::regtype[]), generate_subscripts(proargtypes::regtype[], 1) FROM pg_proc WHERE proname = 'two'
SELECT a::text FROM pg_proc, unnest(proargtypes::regtype[]) a WHERE proname = 'two' AND 'text'::regtype = ANY (proargtypes::regtype[])
SELECT types[1]::text FROM (SELECT proargtypes::regtype[] AS types FROM pg_proc WHERE proname = 'two') s
? SELECT proargtypes::regtype[]::text FROM pg_proc WHERE proname = 'two'

## the domains of information_schema are checked (connected to it)
SELECT (-1)::information_schema.cardinal_number
SELECT 0::information_schema.cardinal_number, NULL::information_schema.cardinal_number, '7'::information_schema.cardinal_number + 1
SELECT CAST(n AS information_schema.cardinal_number) FROM generate_series(1, -1, -1) n
SELECT 'no'::information_schema.yes_or_no
SELECT 'NO'::information_schema.yes_or_no, 'YESTERDAY'::information_schema.yes_or_no, NULL::information_schema.yes_or_no

## a whole row names its table (connected to it)
CREATE TABLE t (n int); CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT
INSERT INTO t VALUES (1) RETURNING t, (t), (n), *
UPDATE t SET n = 2 RETURNING t, ((t))
SELECT (t) FROM t
DELETE FROM t AS old RETURNING old
INSERT INTO whole VALUES (1) RETURNING (whole), *
UPDATE whole SET n = 2 RETURNING (whole), *

## no file stands for a relation (connected to it)
CREATE TABLE t (n int); ALTER TABLE t ADD id serial
? SELECT relfilenode = oid FROM pg_class WHERE relname = 't'
? SELECT c.relfilenode = c.oid FROM (SELECT * FROM pg_class) c WHERE relname = 't'
SELECT relname FROM (SELECT * FROM pg_class) c WHERE relname = 't'

## a definition's lock has PostgreSQL's mode (connected to it)
CREATE TABLE t (n int PRIMARY KEY); ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0) NOT VALID; CREATE TABLE other (n int)
CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
BEGIN; ALTER TABLE t RENAME TO u
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('u') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER TABLE t ADD b int
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; CREATE INDEX ON t (n)
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; TRUNCATE other
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('other') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER TABLE t SET (fillfactor = 50)
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER TABLE t VALIDATE CONSTRAINT positive
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER TABLE other ADD FOREIGN KEY (n) REFERENCES t NOT VALID
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('other') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER INDEX t_pkey RENAME TO renamed
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t', 'renamed') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; ALTER TABLE whole ATTACH PARTITION other DEFAULT
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('whole', 'other') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK
BEGIN; INSERT INTO t VALUES (1)
SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text IN ('t') AND mode <> 'AccessShareLock' ORDER BY 1, 2; ROLLBACK

## a grant on what everyone may use is checked (connected to it)
CREATE ROLE cd_user; CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN d AS int; CREATE TABLE t (n int)
GRANT USAGE ON TYPE e, public.d, t TO cd_user, PUBLIC
GRANT ALL ON DOMAIN d TO cd_user
GRANT USAGE ON TYPE missing TO PUBLIC
GRANT USAGE ON TYPE nowhere.e TO PUBLIC
GRANT USAGE ON TYPE _e TO PUBLIC
GRANT USAGE ON DOMAIN e TO PUBLIC
GRANT SELECT ON TYPE e TO PUBLIC
GRANT USAGE ON TYPE e TO cd_nobody
GRANT USAGE ON LANGUAGE plpgsql, sql TO cd_user
GRANT USAGE ON LANGUAGE c TO PUBLIC
GRANT USAGE ON LANGUAGE missing TO PUBLIC
GRANT CREATE ON TABLESPACE missing TO PUBLIC
GRANT USAGE ON TABLESPACE pg_default TO PUBLIC
? REVOKE USAGE ON TYPE e FROM PUBLIC

## the catalogs show a role only what it may use (connected to it)
CREATE ROLE cd_clerk; CREATE TABLE t (id int PRIMARY KEY, name text, secret text NOT NULL); CREATE TABLE hidden (n int PRIMARY KEY CHECK (n > 0))
CREATE TABLE emptied (n int); CREATE VIEW v AS SELECT 1 AS a; CREATE SEQUENCE s; CREATE VIEW objects AS SELECT count(*) FROM pg_largeobject
GRANT SELECT (id), UPDATE (name) ON t TO cd_clerk; GRANT DELETE ON emptied TO cd_clerk; GRANT SELECT ON objects TO cd_clerk
SET ROLE cd_clerk
SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2
SELECT table_name FROM information_schema.views WHERE table_schema = 'public'
SELECT sequence_name FROM information_schema.sequences
SELECT count(*) FROM information_schema.table_constraints WHERE table_name = 'hidden'
SELECT count(*) FROM information_schema.key_column_usage WHERE table_name = 'hidden'
SELECT count(*) FROM pg_largeobject
SELECT count(*) FROM pg_statistic
DO 'BEGIN PERFORM FROM pg_user_mapping; END'
SELECT count(subname) FROM pg_subscription
TABLE objects
RESET ROLE; SELECT count(*) FROM pg_largeobject

## a key remembers whether it was made as a copy of its parent's (connected to it)
CREATE TABLE codes (n int PRIMARY KEY); CREATE TABLE t (n int PRIMARY KEY REFERENCES codes) PARTITION BY LIST (n)
CREATE TABLE copied PARTITION OF t FOR VALUES IN (1); CREATE TABLE own (n int PRIMARY KEY REFERENCES codes)
ALTER TABLE t ATTACH PARTITION own FOR VALUES IN (2)
SELECT conrelid::regclass::text, contype, conislocal, connoinherit FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2
ALTER TABLE t DETACH PARTITION own; ALTER TABLE t DETACH PARTITION copied
SELECT conrelid::regclass::text, contype, conislocal, connoinherit FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2
ALTER TABLE t ATTACH PARTITION own FOR VALUES IN (2); ALTER TABLE t ATTACH PARTITION copied FOR VALUES IN (1)
SELECT conrelid::regclass::text, contype, conislocal, connoinherit FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2
CREATE TABLE u (n int NOT NULL) PARTITION BY LIST (n); CREATE TABLE u0 PARTITION OF u DEFAULT; ALTER TABLE u0 ADD PRIMARY KEY (n)
ALTER TABLE ONLY u ADD PRIMARY KEY (n); ALTER INDEX u_pkey ATTACH PARTITION u0_pkey
SELECT conrelid::regclass::text, contype, conislocal, connoinherit FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2
