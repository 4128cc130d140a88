\set VERBOSITY sqlstate
SET client_min_messages = warning;
CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE customers (id int PRIMARY KEY, name varchar(20), mood mood, tags text[], twice int GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE invoices (id bigint, customer int REFERENCES customers ON DELETE CASCADE ON UPDATE CASCADE, total numeric(12, 2),
    due timestamptz, extra jsonb, scan bytea, ratio float8, paid boolean, PRIMARY KEY (customer, id));
CREATE TABLE unpublished (n int);
CREATE SCHEMA audit;
CREATE TABLE audit.log (line text);
CREATE TABLE events (day int, what text, PRIMARY KEY (day)) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
CREATE UNLOGGED TABLE scratch (n int);
CREATE VIEW names AS SELECT id, name FROM customers;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit.log VALUES (TG_OP); RETURN NULL; END $$;
CREATE TRIGGER noted AFTER INSERT ON customers FOR EACH ROW EXECUTE FUNCTION note();

CREATE PUBLICATION books FOR TABLE customers, public.invoices, TABLE events;
CREATE PUBLICATION "Logs" FOR TABLES IN SCHEMA audit WITH (publish = 'insert, truncate');
CREATE PUBLICATION books;
CREATE PUBLICATION other FOR TABLE names;
CREATE PUBLICATION other FOR TABLE scratch;
CREATE PUBLICATION other FOR TABLE absent;
CREATE PUBLICATION other WITH (publish = 'select');
ALTER PUBLICATION books ADD TABLE customers;
ALTER PUBLICATION books DROP TABLE unpublished;
ALTER TABLE invoices SET UNLOGGED;
DROP PUBLICATION other;
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1;
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3;
\dRp+
SELECT slot_name FROM pg_create_logical_replication_slot('slot', 'pgoutput');
SELECT pg_create_logical_replication_slot('slot', 'pgoutput');
SELECT pg_create_logical_replication_slot('Slot', 'pgoutput');
SELECT pg_drop_replication_slot('absent');
SELECT slot_name, plugin, slot_type, database, temporary, active, wal_status, confirmed_flush_lsn <= pg_current_wal_lsn() FROM pg_replication_slots;

INSERT INTO customers VALUES (1, 'Zoë', 'calm', '{a,"b c"}'), (2, NULL, NULL, NULL);
INSERT INTO invoices VALUES (1, 1, 19.9, '2027-01-31 12:00+02', '{"b": 1, "a": []}', '\x00ff', 0.1, false);
COPY invoices (id, customer) FROM STDIN;
2	1
3	2
\.
UPDATE invoices SET paid = true WHERE id = 1;
UPDATE invoices SET paid = paid WHERE id = 1;
UPDATE customers SET id = 3 WHERE id = 2;
UPDATE names SET name = 'Ann' WHERE id = 3;
INSERT INTO customers VALUES (3, 'Bo') ON CONFLICT (id) DO UPDATE SET name = excluded.name;
INSERT INTO customers VALUES (3, 'Cy') ON CONFLICT DO NOTHING;
MERGE INTO customers USING (VALUES (3)) AS given (id) ON customers.id = given.id WHEN MATCHED THEN UPDATE SET mood = 'cross';
WITH gone AS (DELETE FROM unpublished)
INSERT INTO customers VALUES (3, 'Di'), (4, 'Ed') ON CONFLICT (id) DO UPDATE SET name = excluded.name;
INSERT INTO unpublished VALUES (1);
DELETE FROM audit.log;
BEGIN;
INSERT INTO audit.log VALUES ('kept');
SAVEPOINT s;
INSERT INTO events VALUES (5, 'undone');
ROLLBACK TO s;
INSERT INTO events VALUES (1, 'kept');
ALTER TABLE audit.log ADD COLUMN level int DEFAULT 3;
INSERT INTO audit.log VALUES ('wider');
COMMIT;
BEGIN;
INSERT INTO audit.log VALUES ('rolled back');
ROLLBACK;
DO $$ BEGIN
    INSERT INTO audit.log VALUES ('before');
    BEGIN INSERT INTO audit.log VALUES ('caught'); PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN INSERT INTO audit.log VALUES ('handled'); END;
END $$;
UPDATE events SET day = 15;
CREATE TABLE audit.copied AS SELECT n FROM generate_series(1, 2) n;
ALTER TABLE invoices DROP COLUMN scan, REPLICA IDENTITY FULL;
UPDATE invoices SET total = 5 WHERE id = 1;
DELETE FROM customers WHERE id = 3;
ALTER PUBLICATION books ADD TABLE unpublished;
INSERT INTO unpublished VALUES (2);
UPDATE unpublished SET n = 3;
ALTER TABLE unpublished RENAME TO published;
INSERT INTO published VALUES (4);
ALTER PUBLICATION books SET (publish = 'truncate');
INSERT INTO published VALUES (5);
TRUNCATE customers, events CASCADE;
