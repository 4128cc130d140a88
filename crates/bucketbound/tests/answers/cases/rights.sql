## Privileges on tables and columns (connected to it)
CREATE ROLE tc_clerk; CREATE ROLE tc_staff; CREATE ROLE tc_other
CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, cents bigint CHECK (cents >= 0), secret text DEFAULT 'hush')
CREATE TABLE entries (id serial PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, cents bigint)
CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY, x int)
INSERT INTO accounts VALUES (1, 'a', 10, 'one'), (2, 'b', 20, 'two'), (3, 'c', 30, 'three'); INSERT INTO entries (account, cents) VALUES (3, 3)
SELECT id, name FROM accounts WHERE id = 1
SET ROLE tc_clerk
SELECT current_user, session_user, current_role, current_setting('role')
SELECT id, name FROM accounts WHERE id = 1
SELECT count(*) FROM accounts
SELECT 1 FROM accounts WHERE false
INSERT INTO accounts VALUES (9)
TRUNCATE entries
DROP TABLE entries
ALTER TABLE entries ADD x int
CREATE INDEX ON entries (cents)
COMMENT ON TABLE entries IS 'mine'
CREATE TABLE mine (id int)
CREATE SCHEMA mine
GRANT SELECT ON accounts TO tc_clerk
RESET ROLE
GRANT SELECT (id, name), UPDATE (cents), INSERT (id, name, cents) ON accounts TO tc_clerk; GRANT INSERT ON entries, numbered TO tc_staff
SET ROLE tc_clerk
SELECT id, name FROM accounts WHERE id = 1
SELECT count(*) FROM accounts
SELECT * FROM accounts
TABLE accounts
SELECT a FROM accounts a
SELECT to_jsonb(a) FROM accounts a
SELECT row_to_json(a.*) FROM accounts a
SELECT (a).id FROM accounts a WHERE (a).secret = 'one'
SELECT id FROM accounts WHERE secret = 'one'
SELECT id FROM accounts ORDER BY secret
SELECT max(id) FROM accounts GROUP BY secret
SELECT rank() OVER (ORDER BY cents) FROM accounts
SELECT a.id FROM accounts a JOIN accounts b USING (secret)
SELECT a.id FROM accounts a NATURAL JOIN accounts b
SELECT a.id FROM accounts a JOIN accounts b USING (name) ORDER BY 1
SELECT d FROM accounts AS t (a, b, c, d)
SELECT (SELECT a.secret) FROM accounts a
SELECT x FROM accounts a, LATERAL (SELECT a.secret AS x) l
SELECT x FROM accounts a, unnest(ARRAY[a.secret]) x
SELECT 1 WHERE EXISTS (SELECT FROM entries)
WITH w AS (SELECT secret FROM accounts) SELECT * FROM w
SELECT id FROM accounts WHERE id = 1 FOR UPDATE
UPDATE accounts SET cents = 11 WHERE id = 1 RETURNING name
UPDATE accounts SET cents = cents + 1 WHERE id = 1
UPDATE accounts SET cents = 11 WHERE id = 1 RETURNING *
UPDATE accounts SET cents = 11 WHERE id = 1 RETURNING secret
UPDATE accounts SET name = 'z'
UPDATE accounts SET (cents, name) = (1, 'z')
UPDATE accounts SET cents = -1
DELETE FROM accounts WHERE id = 3
WITH gone AS (DELETE FROM accounts RETURNING id) SELECT 1
INSERT INTO accounts (id, name) VALUES (4, 'd') RETURNING id
INSERT INTO accounts VALUES (5, 'e', 5)
INSERT INTO accounts VALUES (6, 'f', 6, 'six')
INSERT INTO accounts (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET cents = 4
INSERT INTO accounts (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET name = 'x'
INSERT INTO accounts (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET cents = length(accounts.secret)
INSERT INTO accounts (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET cents = 4 WHERE accounts.secret = 'hush'
MERGE INTO accounts a USING (VALUES (1)) v (id) ON a.id = v.id WHEN MATCHED THEN UPDATE SET cents = 12
MERGE INTO accounts a USING (VALUES (1)) v (id) ON a.id = v.id WHEN MATCHED AND a.secret = 'one' THEN UPDATE SET cents = 12
MERGE INTO accounts a USING (VALUES (1)) v (id) ON a.id = v.id WHEN MATCHED THEN UPDATE SET name = 'm'
MERGE INTO accounts a USING (VALUES (77)) v (id) ON a.id = v.id WHEN MATCHED THEN DELETE
COPY accounts (id, name) TO STDOUT
COPY accounts TO STDOUT
COPY (SELECT secret FROM accounts) TO STDOUT
BEGIN; DECLARE c CURSOR FOR SELECT secret FROM accounts; FETCH c
ROLLBACK
DO $$ BEGIN PERFORM secret FROM accounts; END $$
INSERT INTO entries (id, account) VALUES (100, 1)
RESET ROLE
GRANT tc_staff TO tc_clerk; GRANT DELETE ON accounts TO PUBLIC
SET ROLE tc_clerk
INSERT INTO entries (id, account) VALUES (100, 1)
INSERT INTO entries (account) VALUES (1)
INSERT INTO numbered (x) VALUES (1)
SELECT nextval('entries_id_seq')
SELECT currval('entries_id_seq')
SELECT setval('entries_id_seq', 50)
SELECT last_value FROM entries_id_seq
SELECT last_value FROM pg_sequences WHERE sequencename = 'entries_id_seq'
DELETE FROM accounts WHERE id = 3
SELECT has_table_privilege('accounts', 'select'), has_table_privilege('accounts', 'select, delete'), has_any_column_privilege('accounts', 'select'),
  has_column_privilege('accounts', 'secret', 'select'), has_column_privilege('accounts', 'cents', 'update'), has_table_privilege('entries', 'insert'),
  has_sequence_privilege('entries_id_seq', 'usage'), has_schema_privilege('public', 'usage'), has_schema_privilege('public', 'create'),
  pg_has_role('tc_staff', 'member')
RESET ROLE
SELECT has_table_privilege('tc_clerk', 'entries', 'insert'), has_table_privilege('tc_other', 'entries', 'insert'), pg_has_role('tc_other', 'tc_staff', 'usage')
SELECT relname, relacl::text FROM pg_class WHERE relname IN ('accounts', 'entries') ORDER BY 1
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attnum > 0 ORDER BY attnum
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO tc_staff; GRANT SELECT, TRUNCATE ON ALL TABLES IN SCHEMA public TO tc_other
REVOKE ALL ON accounts FROM tc_clerk, PUBLIC
GRANT SELECT ON accounts TO tc_nobody
GRANT SELECT (nothing) ON accounts TO tc_clerk
GRANT EXECUTE ON accounts TO tc_clerk
BEGIN; SET LOCAL ROLE tc_clerk; INSERT INTO entries (account) VALUES (1); COMMIT; SELECT current_user
SET ROLE tc_clerk
SELECT id, name FROM accounts WHERE id = 1
SET ROLE tc_other
SELECT * FROM accounts ORDER BY id
TRUNCATE entries
RESET ROLE
REVOKE tc_staff FROM tc_clerk
SET ROLE tc_clerk
INSERT INTO entries (account) VALUES (1)
RESET ROLE
DROP OWNED BY tc_clerk, tc_staff, tc_other
DROP ROLE tc_clerk, tc_staff, tc_other

## Schemas, views, functions and default privileges (connected to it)
CREATE ROLE sv_app; CREATE ROLE sv_owner
CREATE SCHEMA books; CREATE SCHEMA own AUTHORIZATION sv_owner
ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT SELECT ON TABLES TO sv_app
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
CREATE TABLE books.rates (id int PRIMARY KEY, rate int); CREATE TABLE ledger (id int PRIMARY KEY, cents int); CREATE TABLE log (who text, what text)
INSERT INTO books.rates VALUES (1, 5); INSERT INTO ledger VALUES (1, 100), (2, 200)
CREATE VIEW small AS SELECT * FROM ledger WHERE cents < 150; CREATE VIEW invoked WITH (security_invoker) AS SELECT * FROM ledger
CREATE VIEW above AS SELECT * FROM invoked; CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM ledger
CREATE FUNCTION post(a int, c int) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
  BEGIN UPDATE ledger SET cents = cents + 100 / c WHERE id = a; RETURN current_user; END $$
CREATE FUNCTION peek(a int) RETURNS int LANGUAGE sql STABLE AS 'SELECT cents FROM ledger WHERE id = a'
CREATE FUNCTION balance(a int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT cents FROM ledger WHERE id = a'
CREATE FUNCTION twice(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * a'
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (current_user, TG_OP); RETURN NEW; END $$
CREATE PROCEDURE wipe() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN DELETE FROM log; END $$
SELECT peek(1), twice(2)
SET ROLE sv_app
SELECT * FROM books.rates
SELECT * FROM small
SELECT * FROM total
SELECT post(1, 100)
SELECT twice(2)
CALL wipe()
RESET ROLE
GRANT USAGE ON SCHEMA books TO sv_app; GRANT SELECT, UPDATE ON small, invoked, above, total TO sv_app
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO sv_app
SET ROLE sv_app
SELECT * FROM books.rates
SELECT * FROM small
SELECT * FROM total
SELECT * FROM invoked
SELECT * FROM above
SELECT * FROM small, ledger
SELECT * FROM small WHERE id IN (SELECT id FROM ledger)
UPDATE small SET cents = cents + 1 RETURNING *
UPDATE small SET cents = (SELECT max(cents) FROM ledger)
UPDATE invoked SET cents = 0
DELETE FROM small
REFRESH MATERIALIZED VIEW total
SELECT post(1, 100), current_user
DO $$ BEGIN BEGIN PERFORM post(1, 0); EXCEPTION WHEN division_by_zero THEN NULL; END; PERFORM FROM ledger; END $$
SELECT peek(1), twice(2)
SELECT balance(1), twice(2)
SELECT balance((SELECT min(id) FROM ledger))
CALL wipe()
CREATE OR REPLACE FUNCTION twice(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 3 * a'
ALTER FUNCTION peek SECURITY DEFINER
DROP FUNCTION twice
SELECT has_function_privilege('post(int, int)', 'execute'), has_function_privilege('wipe()', 'execute')
RESET ROLE
CREATE TRIGGER note BEFORE UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION note()
SET ROLE sv_app
UPDATE small SET cents = cents + 1
SELECT post(1, 100)
RESET ROLE
ALTER FUNCTION note SECURITY DEFINER
SET ROLE sv_app
UPDATE small SET cents = cents + 1
SET ROLE sv_owner
CREATE TABLE own.things (id serial PRIMARY KEY, x int); INSERT INTO own.things (x) VALUES (1); CREATE INDEX ON own.things (x)
CREATE VIEW own.spy AS SELECT * FROM ledger
SELECT * FROM own.spy
CREATE TABLE own.copied AS SELECT * FROM ledger
CREATE MATERIALIZED VIEW own.kept AS SELECT * FROM ledger
CREATE TABLE own.probe (id int REFERENCES ledger)
CREATE FUNCTION own.spy() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.ledger'
SELECT own.spy()
CREATE TRIGGER spy BEFORE UPDATE ON ledger FOR EACH ROW EXECUTE FUNCTION note()
ALTER TABLE own.things SET SCHEMA public
ALTER TABLE ledger OWNER TO sv_owner
ALTER VIEW own.spy OWNER TO postgres
RESET ROLE
SELECT * FROM own.spy
SELECT own.spy()
SELECT * FROM log
SELECT schemaname, tablename, tableowner FROM pg_tables WHERE schemaname IN ('own', 'books') ORDER BY 1
SELECT nspname, nspacl::text, pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname IN ('own', 'books') ORDER BY 1
SELECT proname, prosecdef, proacl::text FROM pg_proc WHERE proname IN ('post', 'wipe') ORDER BY 1
SELECT defaclobjtype, defaclacl::text FROM pg_default_acl ORDER BY 1
REASSIGN OWNED BY sv_owner TO postgres
SELECT own.spy()
DROP OWNED BY sv_app, sv_owner
DROP ROLE sv_app, sv_owner

## Row security (connected to it)
CREATE ROLE rs_app; CREATE ROLE rs_audit BYPASSRLS; CREATE ROLE rs_owner
CREATE TABLE bills (id int PRIMARY KEY, tenant int NOT NULL, cents numeric, note text, locked bool DEFAULT false); CREATE INDEX ON bills (note)
CREATE TABLE lines (bill int REFERENCES bills ON DELETE CASCADE, n int, what text, PRIMARY KEY (bill, n))
INSERT INTO bills VALUES (1, 1, 10, '1', false), (2, 1, 20, '2', true), (3, 2, 0, 'secret', false), (4, 2, 40, 'hidden', false)
INSERT INTO lines VALUES (1, 1, '5'), (3, 1, 'secret'), (2, 1, '6')
GRANT ALL ON bills, lines TO rs_app, rs_audit
ALTER TABLE bills ENABLE ROW LEVEL SECURITY; ALTER TABLE lines ENABLE ROW LEVEL SECURITY
CREATE VIEW every AS SELECT * FROM bills; CREATE VIEW mine WITH (security_invoker = true) AS SELECT * FROM bills
CREATE VIEW firsts WITH (security_barrier) AS SELECT * FROM bills WHERE tenant + 0 = 1; GRANT ALL ON every, mine, firsts TO rs_app
CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM bills); END $$
CREATE FUNCTION inline() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM bills'
CREATE FUNCTION all_counted() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN counted(); END $$
SELECT counted(), inline(), all_counted()
SET ROLE rs_app
SELECT * FROM bills ORDER BY id
INSERT INTO bills VALUES (5, 1)
CREATE POLICY open ON bills USING (true)
ALTER TABLE bills DISABLE ROW LEVEL SECURITY
RESET ROLE
CREATE POLICY tenant ON bills USING (tenant = current_setting('app.tenant')::int)
CREATE POLICY unlocked ON bills AS RESTRICTIVE FOR UPDATE TO rs_app USING (NOT locked) WITH CHECK (cents >= 0)
CREATE POLICY of_bill ON lines USING (EXISTS (SELECT FROM bills b WHERE b.id = bill))
CREATE POLICY tenant ON bills USING (true)
CREATE POLICY wrong ON bills FOR INSERT USING (true)
CREATE POLICY wrong ON bills FOR SELECT WITH CHECK (true)
CREATE POLICY wrong ON bills USING (tenant)
CREATE POLICY wrong ON bills USING (sum(tenant) > 0)
SELECT * FROM bills ORDER BY id
SET ROLE rs_app; SET app.tenant = 1
SELECT * FROM bills ORDER BY id
SELECT * FROM lines ORDER BY bill
SELECT counted(), inline(), all_counted(), row_security_active('bills')
SELECT count(*), max(id), min(note), sum(cents) FROM bills
SELECT * FROM bills WHERE id = 3
SELECT id FROM bills WHERE id = ANY ('{1,3}') AND cents > 1.5 * 2
SELECT id FROM bills WHERE note::int > 0 ORDER BY id
SELECT id FROM bills WHERE id = 3 AND note::int > 0
SELECT id FROM bills WHERE note > 'a' AND note::int > 0
SELECT id FROM bills WHERE 100 / cents > 0 ORDER BY id
SELECT b.id, l.what::int FROM bills b JOIN lines l ON l.bill = b.id AND l.what::int > b.note::int ORDER BY 1
SELECT v, b.id FROM generate_series(1, 4) v LEFT JOIN bills b ON b.id = v AND b.note::int > 0 ORDER BY 1
SELECT v, b.id FROM generate_series(2, 3) v FULL JOIN bills b ON b.id = v ORDER BY 1
SELECT v, (SELECT note::int FROM bills WHERE id = v), v IN (SELECT id FROM bills) FROM generate_series(1, 4) v ORDER BY 1
SELECT * FROM (SELECT id, note::int AS n FROM bills) s WHERE n > 1
SELECT * FROM (SELECT note FROM bills UNION ALL SELECT what FROM lines) s WHERE note::int > 1 ORDER BY 1
SELECT id FROM every ORDER BY id
SELECT id FROM mine WHERE note::int > 0 ORDER BY id
SELECT id FROM firsts WHERE note > 'a' AND note::int > 0
SELECT id FROM bills ORDER BY id FOR UPDATE
COPY bills TO STDOUT
BEGIN; DECLARE c CURSOR FOR SELECT id FROM bills ORDER BY id; FETCH ALL c; COMMIT
UPDATE bills SET cents = cents + 1 RETURNING id
UPDATE bills SET cents = 11
UPDATE bills SET cents = 12 WHERE note > 'a' AND note::int > 0
UPDATE firsts SET cents = 12 WHERE note > 'a' AND note::int > 0
UPDATE bills SET cents = 12 WHERE id = 3
UPDATE bills SET tenant = 2 WHERE id = 1
UPDATE bills SET cents = -1 WHERE id = 1
UPDATE mine SET cents = 13 RETURNING id
UPDATE mine SET tenant = 2
UPDATE lines SET what = b.note FROM bills b WHERE b.id = 3
DELETE FROM bills WHERE id = 4 RETURNING *
DELETE FROM bills WHERE note > 'a' AND note::int > 0
DELETE FROM lines USING bills b WHERE b.id = bill AND what::int = 6 RETURNING bill
WITH changed AS (UPDATE bills SET cents = 14 RETURNING id) SELECT * FROM changed
INSERT INTO bills VALUES (5, 1, 50, '5') RETURNING id
INSERT INTO bills VALUES (6, 2, 60, '6')
INSERT INTO bills SELECT id + 10, id FROM bills
INSERT INTO bills VALUES (3, 1)
INSERT INTO bills VALUES (3, 2)
INSERT INTO lines VALUES (3, 2, 'x')
INSERT INTO bills VALUES (3, 1) ON CONFLICT DO NOTHING
INSERT INTO bills VALUES (3, 2) ON CONFLICT DO NOTHING
INSERT INTO bills VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET tenant = 1 RETURNING *
INSERT INTO bills VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET cents = bills.note::int
INSERT INTO bills VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET cents = 1
INSERT INTO bills VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET tenant = 2
INSERT INTO bills VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET cents = 51 RETURNING *
MERGE INTO bills b USING (VALUES (5), (7)) v (id) ON b.id = v.id WHEN MATCHED THEN UPDATE SET cents = 52 WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1)
MERGE INTO bills b USING (VALUES (3)) v (id) ON b.id = v.id WHEN MATCHED THEN DELETE
MERGE INTO bills b USING (VALUES (2)) v (id) ON b.id = v.id WHEN MATCHED THEN UPDATE SET cents = 0
MERGE INTO bills b USING (VALUES (5)) v (id) ON b.id = v.id WHEN MATCHED THEN UPDATE SET tenant = 2
MERGE INTO bills b USING (VALUES (8)) v (id) ON b.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, 2)
SET app.tenant = 2
SELECT * FROM bills ORDER BY id
SET row_security = off
SELECT * FROM bills ORDER BY id
SET ROLE rs_audit
SELECT * FROM bills ORDER BY id
RESET ROLE; RESET row_security
ALTER TABLE bills OWNER TO rs_owner
SET ROLE rs_owner
SELECT counted()
ALTER TABLE bills FORCE ROW LEVEL SECURITY
SELECT counted()
ALTER TABLE bills RENAME tenant TO merchant; ALTER POLICY tenant ON bills RENAME TO merchant
SELECT counted()
ALTER TABLE bills DROP locked
ALTER POLICY merchant ON bills USING (id IN (SELECT id FROM bills))
SELECT counted()
DROP POLICY merchant ON bills
SELECT counted()
RESET ROLE
SELECT tablename, policyname, permissive, roles::text, cmd FROM pg_policies ORDER BY 1, 2
SELECT relname, relrowsecurity, relforcerowsecurity FROM pg_class WHERE relname IN ('bills', 'lines') ORDER BY 1
DROP TABLE bills, lines CASCADE
DROP ROLE rs_app, rs_audit, rs_owner

## Row security with triggers, partitions and groups (connected to it)
CREATE ROLE tp_staff; CREATE ROLE tp_ann IN ROLE tp_staff; CREATE ROLE tp_bob NOINHERIT IN ROLE tp_staff
GRANT tp_ann TO tp_staff
CREATE TABLE notes (id int PRIMARY KEY, author text DEFAULT current_user, body text) PARTITION BY RANGE (id)
CREATE TABLE low PARTITION OF notes FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF notes FOR VALUES FROM (10) TO (20)
CREATE TABLE signed (id int PRIMARY KEY, author text)
CREATE FUNCTION sign_it() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.author := CASE WHEN NEW.id < 5 THEN current_user ELSE 'other' END; RETURN NEW; END $$
CREATE TRIGGER sign_it BEFORE INSERT OR UPDATE ON signed FOR EACH ROW EXECUTE FUNCTION sign_it()
ALTER TABLE notes ENABLE ROW LEVEL SECURITY; ALTER TABLE signed ENABLE ROW LEVEL SECURITY; GRANT ALL ON notes, signed TO tp_staff
CREATE POLICY own ON notes TO tp_staff USING (author = current_user); CREATE POLICY own ON signed USING (author = current_user)
INSERT INTO notes VALUES (1, 'x', 'secret'), (11, 'x', 'secret')
SET SESSION AUTHORIZATION tp_ann
SELECT current_user, session_user
INSERT INTO notes (id, body) VALUES (2, '2'), (12, '12') RETURNING *
INSERT INTO notes VALUES (3, 'x', '3')
SELECT * FROM notes WHERE body::int > 0 ORDER BY id
SELECT * FROM notes WHERE id = 1
SELECT * FROM low
INSERT INTO low VALUES (4)
UPDATE notes SET id = 13 WHERE id = 2 RETURNING *
UPDATE notes SET id = 3, author = 'x' WHERE id = 13
UPDATE notes SET body = '7'
INSERT INTO notes (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET author = current_user
DELETE FROM notes WHERE body::int = 7
INSERT INTO signed VALUES (1, 'forged') RETURNING *
INSERT INTO signed VALUES (6, 'tp_ann')
UPDATE signed SET id = 7
SET ROLE tp_bob
SET SESSION AUTHORIZATION tp_bob
SELECT * FROM notes
SET ROLE tp_staff
SELECT count(*), current_user, session_user FROM notes
RESET SESSION AUTHORIZATION
SELECT *, current_user FROM notes ORDER BY id
DROP TABLE notes, signed
DROP ROLE tp_ann, tp_bob, tp_staff

## A definer's cursor has its owner's policies, and the current_user of whoever fetches (connected to it)
CREATE ROLE cu_lender; CREATE ROLE cu_caller; CREATE TABLE t (who text); INSERT INTO t VALUES ('cu_lender'), ('cu_caller'), ('cu_caller')
GRANT SELECT ON t TO cu_lender; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t TO cu_lender USING (who = current_user)
CREATE FUNCTION lend(c refcursor, query text, skip int = 0) RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS
  'BEGIN OPEN c FOR EXECUTE query; FOR i IN 1..skip LOOP MOVE c; END LOOP; RETURN c; END'
CREATE FUNCTION first_of(c refcursor) RETURNS text LANGUAGE plpgsql AS 'DECLARE who text; BEGIN FETCH c INTO who; CLOSE c; RETURN who; END'
CREATE FUNCTION keep(query text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN first_of(lend('kept', query)); END $$
CREATE FUNCTION me() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_user; END'
CREATE FUNCTION counted() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'
ALTER FUNCTION lend OWNER TO cu_lender; ALTER FUNCTION keep OWNER TO cu_lender
SET ROLE cu_caller
BEGIN; SELECT lend('c', 'SELECT who FROM t'), lend('d', 'SELECT me()'), lend('e', 'VALUES (1), (2)', 1)
FETCH ALL c
FETCH ALL d
FETCH ALL e
COMMIT
SELECT first_of(lend('c', 'SELECT who FROM t')), keep('SELECT who FROM t'), keep('SELECT counted()')
SELECT first_of(lend('c', $$ SELECT has_table_privilege('t', 'select')::text $$))
SELECT first_of(lend('c', 'SELECT counted()'))
? SELECT first_of(lend('c', 'SELECT who FROM t', 1))
RESET ROLE

## Some catalogs are not everyone's to read (connected to it)
CREATE ROLE ca_reader
SELECT name, has_table_privilege('ca_reader', name, 'SELECT'), has_table_privilege(name, 'SELECT') FROM unnest('{pg_class,pg_roles,pg_authid,pg_config,pg_file_settings,
  pg_hba_file_rules,pg_largeobject,pg_replication_origin_status,pg_shadow,pg_statistic,pg_statistic_ext_data,pg_subscription,pg_user_mapping}'::text[]) name
