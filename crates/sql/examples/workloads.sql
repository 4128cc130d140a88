/* Each workload has a number of databases, what is put in each, and named transactions.
   In those, :new is a number that has not been used before, and :any is one from 0 to 99. */

-- databases: 1000
CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, billed bigint NOT NULL CHECK (billed >= 0));
CREATE TABLE balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
CREATE TABLE invoices (id bigint PRIMARY KEY, key text NOT NULL UNIQUE, customer bigint NOT NULL REFERENCES customers,
    total bigint NOT NULL CHECK (total > 0), paid boolean NOT NULL DEFAULT false);
CREATE INDEX ON invoices (customer, id, total);
CREATE TABLE items (invoice bigint REFERENCES invoices, item smallint, description text, cents bigint, PRIMARY KEY (invoice, item));
CREATE TABLE payments (key text PRIMARY KEY, invoice bigint, cents bigint NOT NULL);
INSERT INTO customers SELECT n, 'Customer ' || n, 0 FROM generate_series(0, 99) n;
INSERT INTO balances SELECT n, 0 FROM generate_series(0, 99) n;
INSERT INTO invoices SELECT n, 'old-' || n, n % 100, 100 FROM generate_series(0, 189) n
-- billing: three reads
SELECT name, billed FROM customers WHERE id = :any;
SELECT id, total FROM invoices WHERE customer = :any ORDER BY id DESC LIMIT 5;
SELECT count(*), sum(total) FROM invoices WHERE customer = :any
-- billing: a join of two rows
SELECT c.name, i.total * 3 FROM customers c JOIN invoices i ON i.customer = c.id WHERE c.id = :any
-- billing: an invoice
INSERT INTO invoices (id, key, customer, total) VALUES (:new, 'key-:new', :any, 1999);
INSERT INTO items VALUES (:new, 1, 'Subscription', 999), (:new, 2, 'Usage', 1000);
UPDATE customers SET billed = billed + 1999 WHERE id = :any
-- billing: a payment
INSERT INTO payments VALUES ('pay-:new', :any, 1999);
UPDATE invoices SET paid = NOT paid WHERE id = :any;
UPDATE balances SET cents = cents + 1999 WHERE account = :any

-- databases: 1
CREATE TABLE branches (bid int PRIMARY KEY, bbalance int, filler char(88));
CREATE TABLE tellers (tid int PRIMARY KEY, bid int, tbalance int, filler char(84));
CREATE TABLE accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84));
CREATE TABLE history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22));
INSERT INTO branches VALUES (1, 0);
INSERT INTO tellers SELECT n, 1, 0 FROM generate_series(0, 99) n;
INSERT INTO accounts SELECT n, 1, 0, '' FROM generate_series(0, 99999) n
-- pgbench: select only
SELECT abalance FROM accounts WHERE aid = :any123
-- pgbench: its own script
UPDATE accounts SET abalance = abalance + 17 WHERE aid = :any123;
SELECT abalance FROM accounts WHERE aid = :any123;
UPDATE tellers SET tbalance = tbalance + 17 WHERE tid = :any;
UPDATE branches SET bbalance = bbalance + 17 WHERE bid = 1;
INSERT INTO history (tid, bid, aid, delta, mtime) VALUES (:any, 1, :any123, 17, CURRENT_TIMESTAMP)

-- databases: 10
CREATE TYPE state AS ENUM ('open', 'paid', 'void');
CREATE DOMAIN amount AS numeric(14, 2) CHECK (VALUE >= 0);
CREATE TABLE wallets (id int PRIMARY KEY, balance amount NOT NULL, currency varchar(3) CHECK (currency IN ('EUR', 'USD')),
    tags text[], settings jsonb, updated_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE charges (id bigserial PRIMARY KEY, token uuid UNIQUE DEFAULT gen_random_uuid(), wallet int REFERENCES wallets,
    state state NOT NULL DEFAULT 'open', net numeric(14, 2), tax numeric(14, 2), rate float8, due date, note varchar(200),
    details jsonb, is_live boolean DEFAULT true, created_at timestamptz DEFAULT now(), updated_at timestamptz DEFAULT now());
CREATE INDEX ON charges (wallet);
CREATE TABLE usage (wallet int, meter text, units numeric NOT NULL, last_at timestamptz, PRIMARY KEY (wallet, meter));
INSERT INTO wallets SELECT n, 100000000, 'EUR', '{retail,annual}', '{"plan": "team", "seats": 12, "limits": {"api": 1000, "mail": 50}}'
    FROM generate_series(0, 99) n;
INSERT INTO charges (wallet, net, tax, rate, due, note, details)
    SELECT n % 100, n * 1.37, n * 0.21, 0.21, date '2027-01-01' + n % 90, 'Monthly subscription number ' || n,
        jsonb_build_object('order', n, 'country', (ARRAY['DE', 'FR', 'NL'])[1 + n % 3], 'card', '{"brand": "visa", "last4": "4242"}'::jsonb)
    FROM generate_series(1, 2000) n
-- ledger: a guarded numeric debit
UPDATE wallets SET balance = balance - 12.50, updated_at = now() WHERE id = :any AND balance >= 12.50 RETURNING balance
-- ledger: an upsert
INSERT INTO usage VALUES (:any, 'api', 1.5, now()) ON CONFLICT (wallet, meter)
    DO UPDATE SET units = usage.units + excluded.units, last_at = coalesce(excluded.last_at, usage.last_at) WHERE usage.units >= 0
-- ledger: inserting a wide row
INSERT INTO charges (wallet, net, tax, rate, due, note, details, created_at)
    VALUES (:any, 19.99, 4.20, 0.21, '2027-02-28', 'Charge :new', '{"order": :new, "country": "DE"}', '2027-01-31 12:00:00.123456+00') RETURNING *
-- ledger: updating a wide row
UPDATE charges SET state = 'paid', note = 'Paid by :new', updated_at = now() WHERE id = 1:any
-- ledger: a join of 20 rows
SELECT c.id, c.net + c.tax, w.currency FROM charges c JOIN wallets w ON w.id = c.wallet WHERE w.id = :any ORDER BY c.due DESC
-- ledger: jsonb_set
UPDATE wallets SET settings = jsonb_set(settings, '{limits,api}', ':new') WHERE id = :any RETURNING settings->>'plan'
-- ledger: a result of 2000 wide rows
SELECT * FROM charges
-- ledger: numeric sums of 2000 rows
SELECT sum(net), sum(net * 1.21), avg(tax) FROM charges WHERE net > 10
-- ledger: jsonb search of 2000 rows
SELECT count(*) FROM charges WHERE details->>'country' = 'DE' AND details @> '{"card": {"brand": "visa"}}'
-- ledger: updating 2000 rows
UPDATE charges SET is_live = NOT is_live

-- databases: 10
CREATE TABLE jobs (id bigint PRIMARY KEY, queue text, state text, attempts int DEFAULT 0);
CREATE INDEX ON jobs (queue, id) WHERE state = 'ready';
INSERT INTO jobs SELECT n, 'q' || n % 100, 'ready' FROM generate_series(0, 999) n
-- queue: a page beside a partial index
SELECT id FROM jobs WHERE queue = 'q:any' AND state = 'ready' ORDER BY id LIMIT 5


-- databases: 10
CREATE TABLE balances (account bigint PRIMARY KEY, cents bigint NOT NULL CHECK (cents >= 0));
CREATE TABLE payments (id bigint PRIMARY KEY, account bigint, cents bigint NOT NULL);
CREATE TABLE entries (id bigint PRIMARY KEY, account bigint, cents bigint NOT NULL);
INSERT INTO balances SELECT n, 0 FROM generate_series(0, 99) n;
CREATE FUNCTION pay(payment bigint, payee bigint, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint;
BEGIN
    INSERT INTO payments VALUES (payment, payee, amount);
    UPDATE balances SET cents = cents + amount WHERE account = payee RETURNING cents INTO total;
    RETURN total;
END $$;
CREATE FUNCTION pay_once(payment bigint, payee bigint, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN RETURN pay(payment, payee, amount); EXCEPTION WHEN unique_violation THEN RETURN NULL; END $$;
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE balances SET cents = cents + NEW.cents WHERE account = NEW.account; RETURN NULL; END $$;
CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post();
CREATE FUNCTION add_up(last int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0;
BEGIN FOR n IN 1..last LOOP total := total + n; END LOOP; RETURN total; END $$
-- stored: a payment in two statements
INSERT INTO payments VALUES (:new, :any, 1999);
UPDATE balances SET cents = cents + 1999 WHERE account = :any RETURNING cents
-- stored: in a function
SELECT pay(:new, :any, 1999)
-- stored: under a handler
SELECT pay_once(:new, :any, 1999)
-- stored: by a trigger
INSERT INTO entries VALUES (:new, :any, 1999)
-- stored: 1,000 turns of a loop
SELECT add_up(1000)
