## A check sees what was taken for earlier rows (connected to it)
CREATE TABLE purse (id int PRIMARY KEY, coins int); INSERT INTO purse VALUES (1, 10)
CREATE TABLE wishes (n int PRIMARY KEY, purse int, price int, is_granted boolean); INSERT INTO wishes SELECT n, 1, 4 FROM generate_series(1, 4) n
CREATE FUNCTION spend(own int, amount int) RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE purse SET coins = coins - amount WHERE id = own; RETURN amount; END'
CREATE FUNCTION in_sql(own int) RETURNS int LANGUAGE sql AS 'SELECT coins FROM purse WHERE id = own'
CREATE FUNCTION in_code(own int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN in_sql(own); END'
CREATE FUNCTION at_first(own int) RETURNS int LANGUAGE sql STABLE AS 'SELECT coins FROM purse WHERE id = own'
BEGIN; SELECT spend(purse, price) FROM wishes WHERE in_sql(purse) >= price; TABLE purse; ROLLBACK
BEGIN; SELECT spend(purse, price) FROM wishes WHERE n > 0 AND in_code(purse) >= price AND price = 4; TABLE purse; ROLLBACK
BEGIN; SELECT spend(purse, price) FROM wishes WHERE at_first(purse) >= price; TABLE purse; ROLLBACK
BEGIN; SELECT spend(purse, least(price, in_sql(purse))) FROM wishes ORDER BY n; TABLE purse; ROLLBACK
BEGIN; SELECT in_sql(1), spend(1, 3), in_sql(1), at_first(1); ROLLBACK
BEGIN; DO 'BEGIN PERFORM spend(purse, price) FROM wishes WHERE in_sql(purse) >= price; END'; TABLE purse; ROLLBACK
? SELECT spend(purse, price) FROM wishes WHERE in_sql(purse) >= price LIMIT 3
? WITH able AS (SELECT * FROM wishes WHERE in_code(purse) >= price) SELECT spend(purse, price) FROM able
? SELECT spend(w.purse, price) FROM wishes w JOIN (VALUES (1)) v (id) ON v.id = w.purse WHERE in_code(w.purse) >= price
? SELECT spend(purse, price) FROM wishes, in_sql(purse) AS coins WHERE coins >= price
? SELECT spend(purse, price) FROM wishes WHERE EXISTS (SELECT FROM in_sql(purse) AS coins WHERE coins >= price)
CREATE TABLE bought (purse int, price int)
CREATE FUNCTION buy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM spend(NEW.purse, NEW.price); RETURN NEW; END'
CREATE TRIGGER buy BEFORE INSERT ON bought FOR EACH ROW EXECUTE FUNCTION buy()
CREATE TRIGGER buy BEFORE UPDATE ON wishes FOR EACH ROW EXECUTE FUNCTION buy()
? INSERT INTO bought SELECT purse, price FROM wishes WHERE in_sql(purse) >= price
? UPDATE wishes SET is_granted = true WHERE in_code(purse) >= price
? MERGE INTO bought USING wishes ON false WHEN NOT MATCHED AND in_sql(1) >= 4 THEN INSERT VALUES (1, 4)
INSERT INTO bought SELECT purse, price FROM wishes WHERE n = 1 AND in_sql(purse) >= price
UPDATE wishes SET is_granted = true WHERE n = 2 AND in_code(purse) >= price
INSERT INTO bought VALUES (1, in_sql(1) / 2), (1, in_sql(1))
TABLE purse

## Nothing is worked out for a row that a function rejects (connected to it)
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 4), (2, 0), (3, 5); CREATE SEQUENCE numbers
CREATE FUNCTION is_some(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN n <> 0; END'
CREATE FUNCTION kept(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
CREATE FUNCTION added(a int, b int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END'
CREATE AGGREGATE summed(int) (sfunc = added, stype = int, initcond = 0); CREATE VIEW shares AS SELECT n, 20 / n AS share FROM t
SELECT id, kept(nextval('numbers')), kept(20 / n), kept(coalesce(n, 0)::text::int) FROM t WHERE is_some(n) AND kept(40 / n) > 0
SELECT kept(id), nextval('numbers'), 20 / n FROM t WHERE is_some(n)
SELECT kept((SELECT 20 / u.n FROM t u WHERE u.id = t.id)) FROM t WHERE is_some(n)
SELECT kept(share) FROM shares WHERE is_some(n)
SELECT kept(summed(id)) FROM t WHERE is_some(n)

## A trigger that changes only its row leaves lookups alone (connected to it)
CREATE TABLE t (id int, n int, word text); CREATE TABLE rates AS SELECT 1 AS id, 7 AS rate; INSERT INTO t VALUES (1)
CREATE FUNCTION rate_of(own int) RETURNS int LANGUAGE sql AS 'SELECT rate FROM rates WHERE id = own'
CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.word := upper(NEW.word) || (TG_OP = 'UPDATE'); RETURN NEW; END $$
CREATE TRIGGER shout BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION shout()
UPDATE t SET (n, word) = (SELECT rate_of(t.id), 'a') RETURNING *
INSERT INTO t SELECT 2, sum(rate_of(id)) OVER (ORDER BY id) FROM rates RETURNING *

## What is chosen once may be changed for each row (connected to it)
CREATE TABLE bills (id int PRIMARY KEY, is_paid boolean); INSERT INTO bills SELECT n, false FROM generate_series(1, 3) n
CREATE FUNCTION unpaid() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM bills WHERE NOT is_paid ORDER BY 1; END'
CREATE FUNCTION is_large(n int) RETURNS boolean LANGUAGE sql AS 'SELECT n > min(id) FROM bills'
CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql AS 'UPDATE bills SET is_paid = true WHERE id = n RETURNING id'
BEGIN; SELECT pay(n) FROM unpaid() n; ROLLBACK
BEGIN; WITH batch AS (SELECT n FROM unpaid() n) SELECT pay(n) FROM batch; ROLLBACK
BEGIN; SELECT pay(id) FROM bills WHERE is_large(id) ORDER BY -id; ROLLBACK

## A function that writes is called as often as in PostgreSQL (connected to it)
CREATE TABLE tally (n int); INSERT INTO tally VALUES (0); CREATE TABLE tickets (id int PRIMARY KEY, number int)
CREATE FUNCTION draw() RETURNS int LANGUAGE sql AS 'UPDATE tally SET n = n + 1 RETURNING n'
DO $$ DECLARE first int; count int; BEGIN EXECUTE 'SELECT draw() FROM generate_series(1, 3)' INTO first;
  GET DIAGNOSTICS count = ROW_COUNT; INSERT INTO tickets VALUES (10 * count, first); END $$
WITH next AS (SELECT draw() AS n) INSERT INTO tickets SELECT 1, n FROM next WHERE NOT EXISTS (SELECT FROM tickets WHERE id = 1)
WITH next AS (SELECT draw() AS n) INSERT INTO tickets SELECT 1, n FROM next WHERE NOT EXISTS (SELECT FROM tickets WHERE id = 1)
WITH next AS (SELECT draw() AS n) UPDATE tickets SET number = (SELECT n FROM next) WHERE number IS NULL
WITH next AS (SELECT draw() AS n) UPDATE tickets SET number = number + (SELECT n FROM next) + (SELECT n FROM next)
WITH next AS (SELECT draw() AS n) SELECT n, id FROM next, tickets WHERE id > 0 AND NOT EXISTS (SELECT FROM tickets WHERE id = 1)
WITH next AS (SELECT draw() / 0 AS n) UPDATE tickets SET number = (SELECT n FROM next)
WITH next AS (SELECT draw() AS n) UPDATE tickets SET number = n FROM next WHERE number < 0
SELECT * FROM tally, tickets ORDER BY id
CREATE FUNCTION kept(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
WITH before AS (SELECT kept(id) FROM tickets) INSERT INTO tickets VALUES (2, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET number = (SELECT count(*) FROM before) RETURNING *

## What a deferred trigger defers waits for its end (connected to it)
CREATE TABLE orders (n int); CREATE TABLE halves (n int); CREATE TABLE log (id serial, what text)
CREATE FUNCTION halve() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.n = 7 THEN SET CONSTRAINTS ALL DEFERRED; END IF;
  INSERT INTO halves VALUES (NEW.n); INSERT INTO halves VALUES (-NEW.n); INSERT INTO log (what) VALUES ('halved'); RETURN NULL; END $$
CREATE FUNCTION weigh() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (what) SELECT NEW.n || ' of ' || sum(n) FROM halves; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER halve AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION halve()
CREATE CONSTRAINT TRIGGER weigh AFTER INSERT ON halves INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION weigh()
INSERT INTO orders VALUES (1), (2)
INSERT INTO orders VALUES (7)
BEGIN; INSERT INTO orders VALUES (3); SET CONSTRAINTS halve IMMEDIATE; INSERT INTO log (what) VALUES ('between')
COMMIT
BEGIN; INSERT INTO orders VALUES (4); SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO orders VALUES (5); COMMIT
SELECT what FROM log ORDER BY id

## Deferred keys and triggers take turns (connected to it)
CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE wanted (id int); CREATE TABLE children (parent int REFERENCES parents INITIALLY DEFERRED)
CREATE FUNCTION supply() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO children VALUES (NEW.id); INSERT INTO parents VALUES (NEW.id); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER supply AFTER INSERT ON wanted INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION supply()
INSERT INTO wanted VALUES (1); INSERT INTO children VALUES (1)
INSERT INTO children VALUES (2); INSERT INTO wanted VALUES (2)
BEGIN; INSERT INTO children VALUES (3); SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
BEGIN; INSERT INTO children VALUES (4); INSERT INTO parents VALUES (4); SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO children VALUES (5)
ROLLBACK
TABLE children

## ON COMMIT comes after deferred triggers (connected to it)
CREATE TABLE runs (id int); CREATE TABLE posted (n int)
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO posted SELECT n FROM draft; INSERT INTO draft VALUES (0); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER post AFTER INSERT ON runs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post()
BEGIN; CREATE TEMP TABLE draft (n int) ON COMMIT DROP; INSERT INTO draft VALUES (1); INSERT INTO runs VALUES (1); COMMIT
CREATE TEMP TABLE draft (n int UNIQUE INITIALLY DEFERRED) ON COMMIT DELETE ROWS
CREATE TRIGGER post AFTER TRUNCATE ON draft EXECUTE FUNCTION post()
INSERT INTO draft VALUES (2); INSERT INTO runs VALUES (2)
BEGIN; INSERT INTO draft VALUES (3); SAVEPOINT s; INSERT INTO runs VALUES (3)
ROLLBACK TO s; INSERT INTO runs VALUES (3)
COMMIT
INSERT INTO draft VALUES (4), (4)
TABLE draft
SELECT n FROM posted ORDER BY n

## Triggers under a cascade, and on generated columns (connected to it)
CREATE TABLE heads (id int PRIMARY KEY); CREATE TABLE seen (what text)
CREATE TABLE items (head int REFERENCES heads ON DELETE CASCADE, kind text, price int, twice int GENERATED ALWAYS AS (2 * price) STORED)
CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seen VALUES (TG_NAME || pg_trigger_depth()); RETURN NULL; END $$
CREATE FUNCTION reprice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := length(NEW.kind); RETURN NEW; END'
CREATE TRIGGER direct AFTER DELETE ON items FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION see()
CREATE TRIGGER always AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION see()
CREATE TRIGGER doubled AFTER UPDATE OF twice ON items FOR EACH ROW EXECUTE FUNCTION see()
INSERT INTO heads VALUES (1), (2); INSERT INTO items VALUES (1, 'a', 1), (2, 'b', 1)
UPDATE items SET kind = 'aa' WHERE head = 1
CREATE TRIGGER reprice BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION reprice()
UPDATE items SET kind = 'aaa' WHERE head = 1
DELETE FROM heads WHERE id = 1
DELETE FROM items
SELECT what FROM seen ORDER BY 1

## A trigger's condition keeps its meaning (connected to it)
CREATE TYPE stage AS ENUM ('open', 'shut')
CREATE TABLE books (day date, at timestamptz, stage stage, n int); INSERT INTO books VALUES ('2026-03-20', '2026-06-30 18:00+00', 'open', 1)
CREATE FUNCTION object() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', TG_NAME; END $$
SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Australia/Sydney'
CREATE TRIGGER by_day BEFORE UPDATE OF day ON books FOR EACH ROW WHEN (OLD.day < '03/04/2026') EXECUTE FUNCTION object()
CREATE TRIGGER by_time BEFORE UPDATE OF at ON books FOR EACH ROW WHEN (OLD.at >= '2026-07-01') EXECUTE FUNCTION object()
CREATE TRIGGER listed BEFORE DELETE ON books FOR EACH ROW WHEN (OLD.at IN ('2026-07-01 04:00') AND OLD.day < 'today' AND to_jsonb(OLD) ? 'n') EXECUTE FUNCTION object()
SET DateStyle = 'ISO, MDY'; SET TimeZone = 'UTC'
CREATE TRIGGER in_utc BEFORE UPDATE OF n ON books FOR EACH ROW WHEN (OLD.at < '2026-07-01') EXECUTE FUNCTION object()
CREATE TRIGGER by_stage BEFORE UPDATE ON books FOR EACH ROW WHEN (OLD.stage = 'shut') EXECUTE FUNCTION object()
UPDATE books SET day = day
UPDATE books SET at = at
DELETE FROM books
SET TimeZone = 'Australia/Sydney'
UPDATE books SET n = 2
? ALTER TYPE stage RENAME VALUE 'shut' TO 'closed'
ALTER TYPE stage RENAME TO phase; ALTER TABLE books RENAME stage TO phase
UPDATE books SET phase = phase

## A cascade runs as the owner of the referring table (connected to it)
CREATE ROLE turns_clerk
CREATE TABLE heads (id int PRIMARY KEY); CREATE TABLE items (head int REFERENCES heads ON DELETE CASCADE)
CREATE TABLE secret (what text); CREATE TABLE open (what text)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('INSERT INTO %I VALUES ($1)', TG_ARGV[0]) USING TG_WHEN || (current_user = 'turns_clerk'); RETURN OLD; END $$
CREATE TRIGGER early BEFORE DELETE ON items FOR EACH ROW EXECUTE FUNCTION note('secret')
CREATE TRIGGER late AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION note('open')
INSERT INTO heads VALUES (1); INSERT INTO items VALUES (1); GRANT ALL ON heads, open TO turns_clerk
SET ROLE turns_clerk
DELETE FROM heads
RESET ROLE
SELECT * FROM secret, open

## a default may reach the table of its COPY through a domain (connected to it)
CREATE TABLE orders (id int, batch int)
CREATE FUNCTION is_new(n int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN NOT EXISTS (SELECT FROM orders WHERE batch = n); END'
CREATE DOMAIN fresh AS int CHECK (is_new(VALUE))
CREATE FUNCTION next_batch() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 7::fresh; END'
ALTER TABLE orders ALTER batch SET DEFAULT next_batch()
COPY orders (id) FROM STDIN \data 1|2|3|
SELECT * FROM orders ORDER BY id

## a cascade fires the trigger of a role that owns nothing but tables (connected to it)
CREATE ROLE cascading_owner; CREATE TABLE payers (id int PRIMARY KEY); CREATE TABLE bills (payer int REFERENCES payers ON DELETE SET NULL, who text)
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.who := current_user; RETURN NEW; END'
CREATE TRIGGER stamp BEFORE UPDATE ON bills FOR EACH ROW EXECUTE FUNCTION stamp()
ALTER TABLE bills OWNER TO cascading_owner; INSERT INTO payers VALUES (1); INSERT INTO bills VALUES (1)
DELETE FROM payers
TABLE bills

## What a trigger sees of its own statement (connected to it)
CREATE TABLE orders (customer int) PARTITION BY LIST (customer); CREATE TABLE rest PARTITION OF orders DEFAULT; CREATE TABLE bonuses (customer int)
CREATE FUNCTION reward() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO bonuses VALUES (NEW.customer); RETURN NEW; END'
CREATE FUNCTION is_first(c int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM orders WHERE customer = c * c / c)'
CREATE TRIGGER reward AFTER INSERT ON orders FOR EACH ROW WHEN (is_first(NEW.customer)) EXECUTE FUNCTION reward()
INSERT INTO orders VALUES (7)
INSERT INTO rest VALUES (7), (8), (8)
INSERT INTO orders VALUES (0)
SELECT * FROM bonuses ORDER BY 1
CREATE TABLE entries (cents int, balance int); INSERT INTO entries VALUES (10, 10)
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(sum(cents), 0) FROM entries'
CREATE FUNCTION object() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''overdrawn''; END'
CREATE TRIGGER object AFTER INSERT ON entries FOR EACH STATEMENT WHEN (total() < 0) EXECUTE FUNCTION object()
INSERT INTO entries VALUES (-50)
DROP TRIGGER object ON entries
CREATE FUNCTION carry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.cents + total(); RETURN NEW; END'
CREATE TRIGGER carry BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION carry()
WITH debit AS (INSERT INTO entries VALUES (-3)) INSERT INTO entries VALUES (3)
SELECT * FROM entries ORDER BY 1
? BEGIN; WITH old AS (DELETE FROM entries RETURNING cents) INSERT INTO entries SELECT cents FROM old RETURNING *
ROLLBACK
WITH old AS (DELETE FROM entries RETURNING cents) INSERT INTO entries SELECT sum(cents) FROM old
TABLE entries

## A part of a statement changes no row that its other parts' code has written (connected to it)
CREATE TABLE jobs (id int PRIMARY KEY, tries int); INSERT INTO jobs VALUES (0, 0); CREATE TABLE orders (id int)
CREATE FUNCTION enqueue(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO jobs VALUES (id, 0); RETURN id; END'
CREATE FUNCTION on_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM enqueue(NEW.id); RETURN NEW; END'
CREATE TRIGGER on_order BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION on_order()
? WITH cleared AS (DELETE FROM jobs) SELECT enqueue(1)
? WITH tried AS (UPDATE jobs SET tries = 1) INSERT INTO orders VALUES (2)
TABLE jobs
? WITH placed AS (INSERT INTO orders VALUES (3) RETURNING id) DELETE FROM jobs WHERE id IN (TABLE placed)
WITH added AS (INSERT INTO orders VALUES (4)) INSERT INTO orders VALUES (5)
TABLE jobs

## A foreign key's action is one statement on a partitioned table (connected to it)
CREATE TABLE payers (id int PRIMARY KEY); INSERT INTO payers VALUES (1), (2); CREATE TABLE fired (what text)
CREATE TABLE bills (payer int REFERENCES payers ON DELETE CASCADE) PARTITION BY LIST (payer)
CREATE TABLE firsts PARTITION OF bills FOR VALUES IN (1); CREATE TABLE others PARTITION OF bills DEFAULT; INSERT INTO bills VALUES (1), (2)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired VALUES (TG_TABLE_NAME || TG_LEVEL); RETURN NULL; END'
CREATE TRIGGER note AFTER DELETE ON bills EXECUTE FUNCTION note(); CREATE TRIGGER note BEFORE DELETE ON others EXECUTE FUNCTION note()
CREATE TRIGGER note AFTER DELETE ON firsts EXECUTE FUNCTION note(); CREATE TRIGGER each AFTER DELETE ON firsts FOR EACH ROW EXECUTE FUNCTION note()
DELETE FROM payers WHERE id = 1
TABLE fired

## a member's trigger reads what a later part inserts (connected to it)
CREATE TABLE a (n int, seen int); CREATE TABLE b (n int); CREATE TABLE c (n int)
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.seen := (SELECT count(*) FROM b); RETURN new; END $$
CREATE TRIGGER look BEFORE INSERT OR UPDATE ON a FOR EACH ROW EXECUTE FUNCTION look()
? WITH i AS (INSERT INTO a VALUES (1), (2), (3) RETURNING n) INSERT INTO b SELECT n FROM i
? WITH i AS (INSERT INTO a VALUES (4), (5) RETURNING n) INSERT INTO b SELECT n FROM i WHERE n = 4
? WITH i AS (INSERT INTO a VALUES (6), (7) RETURNING n), j AS (INSERT INTO b SELECT n FROM i RETURNING n) TABLE j
WITH i AS (INSERT INTO a VALUES (8) RETURNING n) INSERT INTO b SELECT n FROM i, generate_series(1, 2)
WITH i AS (INSERT INTO a VALUES (9), (10) RETURNING n) INSERT INTO b SELECT sum(n) FROM i
WITH i AS (INSERT INTO a VALUES (11), (12) RETURNING n) INSERT INTO c SELECT n FROM i
WITH i AS (INSERT INTO a VALUES (13), (14) RETURNING n) UPDATE b SET n = (SELECT sum(n) FROM i)
? WITH u AS (UPDATE a SET n = -n WHERE n IN (9, 10) RETURNING n) INSERT INTO b SELECT n FROM u
TABLE a

## Invoices get their own numbers, wherever the call is (connected to it)
CREATE TABLE readings (id int PRIMARY KEY, customer int, cents int); INSERT INTO readings SELECT n, n % 3, n * 100 FROM generate_series(1, 6) n
CREATE TABLE invoices (number bigint, customer int PRIMARY KEY); CREATE TABLE counters (last int); INSERT INTO counters VALUES (0)
CREATE FUNCTION following() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT coalesce(max(number), 0) + 1 FROM invoices); END'
CREATE FUNCTION counted() RETURNS int LANGUAGE sql AS 'UPDATE counters SET last = last + 1 RETURNING last'
CREATE FUNCTION payer(customer int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN customer; END'
BEGIN; INSERT INTO invoices SELECT following(), payer(customer) FROM readings GROUP BY payer(customer) ORDER BY payer(customer) DESC RETURNING *; ROLLBACK
BEGIN; WITH due AS (SELECT following(), id FROM readings) INSERT INTO invoices TABLE due ON CONFLICT DO NOTHING RETURNING *; ROLLBACK
BEGIN; WITH batch AS (SELECT following() AS number FROM counters) INSERT INTO invoices SELECT number, id FROM batch, readings RETURNING *; ROLLBACK
BEGIN; INSERT INTO invoices SELECT following(), r.id FROM readings r JOIN (SELECT id, payer(customer) FROM readings) p USING (id) ORDER BY r.id RETURNING *; ROLLBACK
BEGIN; WITH due AS (SELECT counted() AS number, id FROM readings) INSERT INTO invoices SELECT number, id FROM due JOIN readings USING (id) RETURNING *; ROLLBACK
BEGIN; WITH a AS (SELECT counted() AS n), b AS (SELECT n, counted() AS m FROM a) SELECT * FROM a, b; ROLLBACK
BEGIN; WITH head AS (INSERT INTO invoices VALUES (counted(), 0) RETURNING *) INSERT INTO invoices SELECT number + counted(), id FROM head, readings RETURNING *; ROLLBACK
BEGIN; MERGE INTO invoices USING (SELECT id FROM readings ORDER BY cents DESC) r ON false WHEN NOT MATCHED THEN INSERT VALUES (counted(), id); TABLE invoices; ROLLBACK
BEGIN; SELECT id FROM (SELECT id, (SELECT counted()) FROM readings) r WHERE id = 9; TABLE counters; ROLLBACK
BEGIN; SELECT counted() + unnest(ARRAY[1, 2]), payer(generate_series(1, 2)); TABLE counters; ROLLBACK

## A trigger sees the draw for its own row (connected to it)
CREATE TABLE t (id serial, n int, seen bigint); CREATE TABLE audit (id serial, n int)
CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (n) VALUES (NEW.n); NEW.seen = lastval(); RETURN NEW; END'
CREATE TRIGGER noted BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION audited()
INSERT INTO t (n) SELECT generate_series(1, 3) RETURNING *
CREATE OR REPLACE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen = currval('t_id_seq'); RETURN NEW; END $$
INSERT INTO t (n) VALUES (4), (5) RETURNING *
? INSERT INTO t (n) SELECT generate_series(6, 8) RETURNING *

## Calls that go by the time or the last draw wait for the sort (connected to it)
CREATE SEQUENCE s; CREATE TABLE t (id int, drawn bigint, again bigint, at timestamptz)
INSERT INTO t (id, at) SELECT n, clock_timestamp() FROM generate_series(1, 200) n ORDER BY -n LIMIT 150
SELECT count(*), min(id), bool_and(at <= later) FROM (SELECT id, at, lag(at) OVER (ORDER BY id) AS later FROM t) s
DO 'BEGIN INSERT INTO t SELECT -n, nextval(''s''), currval(''s'') FROM generate_series(1, 4) n ORDER BY -n; END'
SELECT id, drawn, again FROM t WHERE id < 0
CREATE TYPE mood AS ENUM ('low', 'high'); CREATE TABLE moods (m mood); INSERT INTO moods VALUES ('high'), ('low'), ('high')
SELECT DISTINCT m, random() < 2 FROM moods ORDER BY m

## A query that is planned again reads its variables (connected to it)
CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 9)
CREATE FUNCTION band(n int, width int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n / width; END'
CREATE FUNCTION half(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n / 2; END'
CREATE FUNCTION bands(width int, fewest int) RETURNS TABLE (a int, b int, c bigint) LANGUAGE plpgsql AS
  'BEGIN RETURN QUERY SELECT band(n, width), half(n), count(*) FROM t WHERE n > fewest GROUP BY 1, 2; END'
SELECT * FROM bands(4, 1)

## COPY takes a control character as an escape
CREATE TABLE t (id int, name text)
COPY t FROM STDIN (FORMAT csv, QUOTE E'\b', DELIMITER E'\x3b') \data 1;a "b|2;c" d
COPY t FROM STDIN (DELIMITER E'\073') \data 3;e
COPY t TO STDOUT (DELIMITER E'\u0001', NULL E'\f')
SELECT E'\x41g\1010\u0042\b\f\"\x4'

## VALUES may list the columns of an outer row
CREATE TABLE t (id int PRIMARY KEY, net numeric, tax numeric, word text); INSERT INTO t VALUES (1, 10.0, 9, 'b'), (2, NULL, 1.50, 'A')
SELECT id, part, cents FROM t, LATERAL (VALUES (word, net), ('tax', tax)) v (part, cents) ORDER BY cents, 1
SELECT id, (SELECT max(n) FROM (VALUES (net), (tax)) v (n)) FROM t

## Calls beside sets, grouping sets and subqueries (connected to it)
CREATE TABLE bills (id int PRIMARY KEY, region int, due int); INSERT INTO bills SELECT n, n % 3, 7 - n FROM generate_series(1, 6) n
CREATE TABLE charges (bill int); CREATE TABLE members (team bigint, who int); INSERT INTO members VALUES (7, 0); CREATE SEQUENCE run
CREATE FUNCTION charged(b int) RETURNS int LANGUAGE sql AS 'INSERT INTO charges VALUES (b) RETURNING bill'
CREATE FUNCTION receipts(b int) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT charged(b); END'
CREATE FUNCTION twice(b int) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT b; RETURN NEXT -b; END'
CREATE FUNCTION headcount() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM members); END'
? WITH done AS (SELECT region, charged(id) FROM bills) SELECT region, count(*) FROM done GROUP BY ROLLUP (region)
? SELECT region, count(*) FROM (SELECT region, charged(id) FROM bills) done GROUP BY ROLLUP (region)
? SELECT receipts(id) FROM bills ORDER BY due LIMIT 2
? SELECT unnest(ARRAY[charged(id)]) FROM bills ORDER BY due LIMIT 2
? SELECT DISTINCT ON (region) twice(id) FROM bills ORDER BY region, due
INSERT INTO members SELECT (SELECT charged(1)), unnest(ARRAY[1, 2]) RETURNING *
INSERT INTO members SELECT headcount(), unnest(ARRAY[1, 2]) RETURNING *
INSERT INTO members SELECT (SELECT headcount() + id * 100), id FROM bills ORDER BY due RETURNING *
INSERT INTO members SELECT DISTINCT ON (region) (SELECT charged(id)), id FROM bills ORDER BY region, due RETURNING *
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id FROM r JOIN (SELECT id, headcount() AS heads FROM bills) b ON id = n + 1 AND heads > 0) TABLE r
DO $$ BEGIN PERFORM nextval('run'); INSERT INTO members SELECT currval('run'), region FROM bills GROUP BY ROLLUP (region); END $$
TABLE charges
