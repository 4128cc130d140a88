-- One of each kind of definition and value. Whatever is added here must also work in the oldest format's build.
CREATE EXTENSION citext;
CREATE TYPE state AS ENUM ('draft', 'paid');
CREATE TYPE price AS (amount numeric, currency text);
CREATE DOMAIN cents AS bigint NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE SEQUENCE numbers START 1000 INCREMENT 10;
CREATE SEQUENCE unused START 7;
CREATE FUNCTION fee(total bigint, percent integer DEFAULT 3) RETURNS bigint
    LANGUAGE sql IMMUTABLE STRICT AS 'SELECT total * percent / 100';

CREATE TABLE customers (
    id serial PRIMARY KEY,
    email citext UNIQUE,
    called text NOT NULL CHECK (called <> ''),
    secret text
);
CREATE TABLE invoices (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    number bigint NOT NULL DEFAULT nextval('numbers'),
    customer integer NOT NULL REFERENCES customers ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    state state NOT NULL DEFAULT 'draft',
    total cents,
    tax bigint GENERATED ALWAYS AS (total / 5) STORED,
    quoted price
);
CREATE TABLE bookings (room integer, during int4range, EXCLUDE USING gist (during WITH &&));
CREATE INDEX by_total ON invoices (total DESC, customer);
CREATE UNIQUE INDEX one_draft ON invoices (customer) WHERE state = 'draft';
CREATE UNIQUE INDEX by_name ON customers (lower(called));
COMMENT ON TABLE invoices IS 'What is owed';

INSERT INTO customers (email, called, secret)
    VALUES ('Ann@example.com', 'Ann', 'a'), ('bob@example.com', 'Bob', 'b'), (NULL, 'Zoë', NULL);
INSERT INTO invoices (customer, state, total, quoted)
    VALUES (1, 'paid', 1999, ROW(19.99, 'USD')), (1, 'draft', 500, NULL), (2, 'paid', 120000, ROW(1100.50, 'EUR'));
INSERT INTO bookings VALUES (1, '[1,5)');

-- These change the definitions, and leave the rows as they were stored.
ALTER TABLE customers RENAME called TO name;
ALTER TABLE customers DROP secret;
ALTER TABLE customers ADD country text NOT NULL DEFAULT 'NO';
ALTER TYPE state ADD VALUE 'sent' BEFORE 'paid';
INSERT INTO invoices (customer, state, total) VALUES (3, 'sent', 42);

CREATE VIEW small AS SELECT id, customer, state, total FROM invoices WHERE total < 1000 WITH CHECK OPTION;
CREATE SCHEMA reports;
CREATE VIEW reports.fees AS
    SELECT name, sum(fee(total)) AS fees FROM customers JOIN invoices ON customer = customers.id GROUP BY name;
CREATE MATERIALIZED VIEW reports.totals AS SELECT state, sum(total) AS total FROM invoices GROUP BY state;
CREATE FUNCTION invoices_of(who integer) RETURNS TABLE (number bigint, tax bigint)
    LANGUAGE sql STABLE AS 'SELECT number, tax FROM invoices WHERE customer = who';

CREATE TABLE kinds (
    exact numeric PRIMARY KEY, small smallint, single real, wide double precision, cash money, flag boolean,
    short varchar(5), padded char(4), bytes bytea, id uuid, day date, noon time, plain timestamp, zoned timestamptz,
    span interval, loose json, tidy jsonb, address inet, days daterange, tags text[]
);
CREATE INDEX by_span ON kinds (span);
CREATE INDEX by_zoned ON kinds (zoned);
INSERT INTO kinds VALUES (
    12345678901234567890.000000001, -32768, 1.5, 'NaN', 12.34, true,
    'naïve', 'ab', '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a12', '2020-02-29', '12:00:00.5',
    '1969-12-31 23:59:59.999999', '2020-01-01 00:00+02',
    '1 month 2 days 3 seconds', '{"b": 1,  "a": 2}', '{"b": [1.50, null], "a": "x"}', '192.0.2.1/24',
    '[2020-01-01,2020-02-01)', '{a,NULL,"b c"}'
);
INSERT INTO kinds (exact, span, zoned) VALUES (-0.50, '40 days', 'infinity'), (9, NULL, NULL), (10, '1 hour', NULL);

-- Each of these fits in the log, but together they are too much for a manifest, so a snapshot stores pages apart.
CREATE TABLE notes (id bigint PRIMARY KEY, note text);
INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 600) n;
INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(601, 1200) n;
