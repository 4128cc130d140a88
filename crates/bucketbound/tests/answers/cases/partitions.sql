## partitions by range (connected to it)
CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2)
CREATE TABLE entries (id serial, day date, account int REFERENCES accounts ON DELETE CASCADE, cents int CHECK (cents <> 0),
  twice int GENERATED ALWAYS AS (2 * cents) STORED, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
SELECT count(*) FROM entries
INSERT INTO entries (day) VALUES ('2027-01-01')
CREATE TABLE jan PARTITION OF entries FOR VALUES FROM (MINVALUE) TO ('2027-02-01')
CREATE TABLE feb PARTITION OF entries (CHECK (cents < 1000)) FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
CREATE TABLE clash PARTITION OF entries FOR VALUES FROM ('2027-02-28') TO (MAXVALUE)
CREATE TABLE rest PARTITION OF entries DEFAULT
INSERT INTO entries (day, account, cents) SELECT date '2027-01-01' + 10 * g, 1 + g % 2, g FROM generate_series(1, 9) g RETURNING *
SELECT relname, id FROM entries e JOIN pg_class c ON c.oid = e.tableoid ORDER BY id
SELECT id FROM entries WHERE day >= '2027-01-31' AND day < '2027-03-02' ORDER BY day DESC
SELECT (SELECT count(*) FROM entries WHERE day = '2027-02-10'), (SELECT count(*) FROM entries WHERE day <= '2027-02-10'), (SELECT count(*) FROM ONLY entries)
SELECT a.id, sum(cents) FROM accounts a LEFT JOIN entries e ON e.account = a.id AND e.day > '2027-03-25' GROUP BY 1 ORDER BY 1
INSERT INTO jan (day) VALUES ('2027-02-01')
INSERT INTO rest (day) VALUES ('2027-02-01')
UPDATE jan SET day = '2027-02-01'
INSERT INTO entries (day, account) VALUES ('2027-02-01', 3)
INSERT INTO entries (day, cents) VALUES ('2027-02-01', 0)
UPDATE entries SET cents = 1000
UPDATE entries SET day = day + 15, cents = cents + 1 WHERE account = 2
SELECT * FROM feb ORDER BY id
INSERT INTO entries (id, day, cents) VALUES (3, '2027-01-21', 50), (3, '2027-02-21', 60) ON CONFLICT (id, day) DO UPDATE SET cents = entries.cents + excluded.cents RETURNING *
INSERT INTO entries (id, day, cents) VALUES (77, '2027-01-21', 5), (77, '2027-01-21', 6) ON CONFLICT (id, day) DO UPDATE SET cents = 1
CREATE UNIQUE INDEX ON feb (cents)
INSERT INTO entries (id, day, cents) VALUES (40, '2027-02-02', 60), (41, '2027-01-02', 60) ON CONFLICT DO NOTHING RETURNING id
MERGE INTO entries e USING (VALUES (41), (42)) s (id) ON e.id = s.id WHEN MATCHED THEN UPDATE SET day = '2028-01-01' WHEN NOT MATCHED THEN INSERT (id, day) VALUES (s.id, '2027-01-01')
COPY entries (id, day) FROM STDIN CSV \data 50,2027-01-01|51,2027-02-01
COPY entries TO STDOUT
DELETE FROM accounts WHERE id = 1
SELECT * FROM entries ORDER BY id, day FOR UPDATE
CREATE TABLE later PARTITION OF entries FOR VALUES FROM ('2028-01-01') TO ('2029-01-01')
ALTER TABLE entries ADD note text DEFAULT 'n', DROP twice, ALTER cents TYPE bigint
ALTER TABLE entries RENAME note TO memo
ALTER TABLE entries ALTER account SET NOT NULL
ALTER TABLE entries ADD CONSTRAINT small CHECK (id < 50)
ALTER TABLE entries DROP day
ALTER TABLE jan ADD other int
ALTER TABLE jan DROP CONSTRAINT entries_cents_check
CREATE INDEX by_memo ON entries (memo)
DROP INDEX jan_memo_idx
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relispartition OR relkind IN ('p', 'I') ORDER BY 1
SELECT pg_get_partition_constraintdef('feb'::regclass), (SELECT count(*) FROM pg_partition_ancestors('feb')), (SELECT count(*) FROM pg_inherits)
ALTER TABLE entries DETACH PARTITION feb
DROP INDEX by_memo
SELECT indexname FROM pg_indexes WHERE tablename IN ('jan', 'feb') ORDER BY 1
ALTER TABLE entries ATTACH PARTITION feb FOR VALUES FROM ('2027-02-10') TO ('2027-03-01')
ALTER TABLE entries ATTACH PARTITION feb FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
DROP TABLE jan
SELECT * FROM entries ORDER BY id, day
TRUNCATE ONLY entries
TRUNCATE entries
SELECT count(*) FROM feb
DROP TABLE entries
SELECT count(*) FROM feb

## partitions by list and by hash, with triggers and no key (connected to it)
CREATE TABLE events (kind text, n bigint, seen int) PARTITION BY LIST (kind)
CREATE TABLE small PARTITION OF events (PRIMARY KEY (n)) FOR VALUES IN ('a', NULL)
CREATE TABLE large PARTITION OF events FOR VALUES IN ('b', 'c') PARTITION BY HASH (n, kind)
CREATE TABLE even PARTITION OF large FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE odd PARTITION OF large FOR VALUES WITH (MODULUS 2, REMAINDER 1)
CREATE TABLE trail (what text)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trail VALUES (TG_OP || ' ' || TG_LEVEL || ' ' || TG_TABLE_NAME); RETURN NULL; END $$
CREATE TRIGGER each_row AFTER INSERT OR UPDATE OR DELETE ON events FOR EACH ROW EXECUTE FUNCTION note()
CREATE TRIGGER once AFTER UPDATE ON events EXECUTE FUNCTION note()
INSERT INTO events SELECT (ARRAY['a', 'b', 'c'])[g % 4], (g - 6) * 1000000000::bigint FROM generate_series(1, 16) g
SELECT * FROM even ORDER BY n
UPDATE events SET n = n + x FROM (VALUES (1), (1)) v (x) WHERE kind IN ('a', 'b')
DELETE FROM events WHERE kind IS NULL
INSERT INTO large VALUES ('a', 1)
SELECT * FROM events ORDER BY n
SELECT what, count(*) FROM trail GROUP BY 1 ORDER BY 1
DROP TRIGGER each_row ON odd
DROP TRIGGER each_row ON events
SELECT tgname, count(*) FROM pg_trigger GROUP BY 1 ORDER BY 1

## partitions under deferred keys and a leading lock (connected to it)
CREATE TABLE slots (a int UNIQUE DEFERRABLE, n int) PARTITION BY LIST (a)
CREATE TABLE slots_rest PARTITION OF slots DEFAULT
INSERT INTO slots VALUES (1, 0), (2, 0)
BEGIN; SET CONSTRAINTS slots_a_key DEFERRED; INSERT INTO slots VALUES (1, 5); DELETE FROM slots WHERE n = 5; COMMIT
WITH lock AS MATERIALIZED (SELECT pg_try_advisory_xact_lock(hashtext('slots')) AS got) UPDATE slots SET n = 7 WHERE a = 1 AND (SELECT got FROM lock)
SELECT * FROM slots ORDER BY a
CREATE TABLE keyed (a int NOT NULL, n int) PARTITION BY LIST (a)
CREATE TABLE keyed_rest PARTITION OF keyed DEFAULT
SELECT attname, attislocal, attinhcount FROM pg_attribute WHERE attrelid = 'keyed_rest'::regclass AND attnum > 0 ORDER BY 1
CREATE TABLE doubled (a int, b int GENERATED ALWAYS AS (a * 2) STORED) PARTITION BY RANGE (b)

## a primary key on the parent alone needs partitions without NULLs
CREATE TABLE p (a int) PARTITION BY RANGE (a)
CREATE TABLE rest PARTITION OF p DEFAULT
INSERT INTO p VALUES (NULL), (1)
ALTER TABLE ONLY p ADD PRIMARY KEY (a)
SELECT a FROM p ORDER BY a LIMIT 1
DELETE FROM p
ALTER TABLE rest ALTER a SET NOT NULL
ALTER TABLE ONLY p ADD PRIMARY KEY (a)
INSERT INTO p VALUES (NULL)
