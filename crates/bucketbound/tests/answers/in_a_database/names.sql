CREATE TABLE t (id serial PRIMARY KEY)
SELECT '(1)'::t
SELECT 1::nosuch
SELECT current_schema()
SELECT current_schema, current_schemas(true), current_database(), current_catalog, count(*) FROM t
SELECT current_schema(), current_database()
SELECT table_catalog, table_name FROM information_schema.tables WHERE table_schema = 'public'
SELECT indexdef, pg_get_serial_sequence('t', 'id') FROM pg_indexes WHERE schemaname = current_schema()
CREATE SCHEMA IF NOT EXISTS public
CREATE SCHEMA public
CREATE SCHEMA pg_mine
CREATE SCHEMA audit
CREATE SCHEMA IF NOT EXISTS d1
DROP SCHEMA IF EXISTS d0 CASCADE
DROP SCHEMA d0
!DROP DATABASE public
DROP DATABASE d0
!SET search_path = pg_temp, public
CREATE TABLE audit.t (id serial PRIMARY KEY, note text CHECK (note <> ''), parent int REFERENCES t)
CREATE TABLE d1.t (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME d1.counter START 7))
CREATE TABLE nosuch.t (a int)
CREATE TABLE pg_catalog.t (a int)
CREATE INDEX by_note ON audit.t (note)
CREATE INDEX by_note ON nosuch.t (note)
INSERT INTO t DEFAULT VALUES; INSERT INTO audit.t (note, parent) VALUES ('a', 1); INSERT INTO d1.t DEFAULT VALUES
INSERT INTO audit.t (parent) VALUES (2)
INSERT INTO nosuch.t VALUES (1)
TABLE nosuch.t
TABLE d0.t
UPDATE audit.t SET parent = public.t.id FROM public.t RETURNING audit.t.parent
DELETE FROM d1.t USING public.t WHERE d1.t.id = public.t.id
TABLE d0.audit.t
SELECT audit.t.note, public.t.id, d0.d1.t.id, d1.t.* FROM audit.t, public.t, d0.d1.t
SELECT t.id FROM audit.t, public.t
SELECT audit.t.id FROM public.t
SELECT * FROM t, public.t
WITH t AS (SELECT 5 AS id) SELECT * FROM t, d1.t AS other
UPDATE audit.t SET note = 'b' FROM d1.t AS other WHERE audit.t.id < other.id RETURNING audit.t.note
SELECT 'audit.t'::regclass, 'public.t'::regclass, to_regclass('d1.counter'), to_regclass('d0.t'), 'audit'::regnamespace
SELECT 'nosuch.t'::regclass
SELECT nextval('d1.counter'), nextval('d0.audit.t_id_seq'), pg_get_serial_sequence('audit.t', 'id')
SELECT schemaname, indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY 1, 2
SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY 1
SET search_path = nosuch, audit, public
SELECT current_schema(), current_schemas(true), current_database()
TABLE t
SELECT 't'::regclass, 'public.t'::regclass, pg_table_is_visible('public.t'::regclass), to_regclass('counter')
CREATE SEQUENCE numbers; CREATE TABLE public.u (n text DEFAULT 'N' || nextval('numbers'), m int DEFAULT nextval('numbers'))
CREATE VIEW public.v AS SELECT * FROM t
SET search_path = public
CREATE SEQUENCE numbers START 100; INSERT INTO u DEFAULT VALUES RETURNING *
TABLE v
SELECT pg_get_viewdef('v'), pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'u'::regclass ORDER BY adnum
ALTER TABLE audit.t SET SCHEMA d1
ALTER TABLE audit.t RENAME TO events; ALTER TABLE audit.events SET SCHEMA d1; ALTER SEQUENCE audit.numbers SET SCHEMA d1
ALTER SCHEMA d1 RENAME TO audit
DROP SCHEMA audit; ALTER SCHEMA d1 RENAME TO audit; ALTER SCHEMA audit OWNER TO postgres
INSERT INTO audit.events (note) VALUES ('c'); INSERT INTO u DEFAULT VALUES RETURNING *
TABLE v
SELECT relnamespace::regnamespace::text, relname FROM pg_class WHERE oid >= 16384 AND relnamespace <> 99 ORDER BY 1, 2
DROP TABLE nosuch.t
DROP TABLE IF EXISTS nosuch.t
DROP INDEX by_note
DROP INDEX audit.by_note
DROP SCHEMA audit
DROP SCHEMA audit, nosuch CASCADE
DROP SCHEMA audit CASCADE
TABLE v
INSERT INTO u DEFAULT VALUES RETURNING *
SET search_path = ''
TABLE t
CREATE TABLE w (a int)
SELECT current_schema(), 'public.t'::regclass::text
RESET search_path
CREATE SCHEMA AUTHORIZATION postgres; CREATE TABLE t (mine int)
SELECT current_schema(), count(mine) FROM t
DROP SCHEMA postgres, public CASCADE
CREATE TABLE t (a int)
CREATE SCHEMA public; CREATE TABLE t (a int)
TABLE public.t
GRANT ALL ON SCHEMA public TO PUBLIC
