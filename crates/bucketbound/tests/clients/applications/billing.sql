-- A schema with one of each thing that a dump must carry.
CREATE SCHEMA audit;
COMMENT ON SCHEMA audit IS 'What happened';
CREATE SEQUENCE audit.numbers START 1000 INCREMENT 10 CACHE 1;
CREATE TABLE customers (
    id serial PRIMARY KEY,
    email varchar(100) NOT NULL UNIQUE CHECK (email LIKE '%@%'),
    gone int,
    "Display Name" text COLLATE "C" DEFAULT 'none',
    tags text[] DEFAULT '{}',
    details jsonb,
    created timestamptz NOT NULL DEFAULT '2027-01-01 00:00+00'
) WITH (fillfactor = 80);
ALTER TABLE customers DROP gone;
CREATE TABLE invoices (
    id bigint GENERATED ALWAYS AS IDENTITY (START 7) PRIMARY KEY,
    customer int NOT NULL REFERENCES customers ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    number text DEFAULT 'INV-' || nextval('audit.numbers'),
    total numeric(12, 2) NOT NULL CONSTRAINT positive CHECK (total >= 0),
    cents bigint GENERATED ALWAYS AS (total * 100) STORED,
    status text DEFAULT 'open' CHECK (status IN ('open', 'paid')),
    terms interval DEFAULT '30 days',
    scan bytea,
    UNIQUE (customer, number) INCLUDE (total)
);
CREATE TABLE audit.invoices (invoice bigint, at timestamp(3), rate float8, reference uuid);
CREATE UNIQUE INDEX by_email ON customers (lower(email));
CREATE INDEX unpaid ON invoices (customer, total DESC NULLS LAST) WHERE status = 'open';
CREATE INDEX by_number ON invoices (number text_pattern_ops);
COMMENT ON TABLE customers IS 'Who pays';
COMMENT ON COLUMN invoices.total IS 'With tax';
COMMENT ON CONSTRAINT positive ON invoices IS 'Refunds are separate';
COMMENT ON INDEX unpaid IS 'For reminders';
CREATE VIEW owed AS SELECT c.id, c.email, sum(i.total) FROM customers c JOIN invoices i ON i.customer = c.id GROUP BY c.id;
CREATE VIEW audit.a_large AS SELECT * FROM owed WHERE sum > 10;
CREATE TYPE audit.cadence AS ENUM ('monthly', 'yearly');
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE FUNCTION with_tax(amount numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT amount * 1.2';
CREATE TABLE plans (cadence audit.cadence DEFAULT 'monthly' CHECK (cadence <> 'yearly'), price cents, origin inet, features jsonb);
CREATE INDEX by_feature ON plans USING gin (features);
CREATE MATERIALIZED VIEW monthly AS SELECT with_tax(sum(price)) AS total FROM plans WHERE cadence = 'monthly';

INSERT INTO plans (price, origin) VALUES (1999, '10.0.0.1');
INSERT INTO customers (email, tags, details) VALUES ('a@example.com', '{new,"a b"}', '{"plan": "gold"}'), (E'b@\t\\', NULL, NULL);
INSERT INTO invoices (customer, total, scan) SELECT 1 + n % 2, n * 1.01, '\x00ff' FROM generate_series(1, 20) n;
INSERT INTO audit.invoices VALUES (7, '2027-01-31 12:00:00.123', 0.1, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'), (99, NULL, 'NaN', NULL);
ALTER TABLE audit.invoices ADD FOREIGN KEY (invoice) REFERENCES invoices NOT VALID;

-- Constraints and settings that a dump must carry over.
CREATE EXTENSION btree_gist;
CREATE TABLE tariffs (
    plan text,
    during tstzrange NOT NULL DEFAULT '(,)',
    place int UNIQUE DEFERRABLE INITIALLY DEFERRED,
    code text UNIQUE NULLS NOT DISTINCT,
    picks jsonpath DEFAULT '$.lines[*] ? (@.cents > 0)',
    EXCLUDE USING gist (plan WITH =, during WITH &&) WHERE (place > 0)
);
ALTER TABLE tariffs ALTER code SET STORAGE external, ALTER plan SET STATISTICS 500, REPLICA IDENTITY FULL, CLUSTER ON tariffs_code_key;
CREATE VIEW placed_tariffs AS SELECT plan, during, place, code FROM tariffs WHERE place > 0 WITH LOCAL CHECK OPTION;
INSERT INTO placed_tariffs VALUES ('basic', '[2026-01-01 00:00+00,2026-02-01 00:00+00)', 1, NULL), ('basic', '[2026-02-01 00:00+00,)', 2, 'b');

-- Stored code. Restoring the rows must not fire the triggers again.
CREATE TABLE audit.changes (n serial PRIMARY KEY, what text, seen int DEFAULT 0);
CREATE FUNCTION audit.note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = audit AS $$
DECLARE
    made changes%ROWTYPE; -- The table comes later in a dump.
BEGIN
    INSERT INTO changes (what) VALUES (format('%s %s %s', TG_OP, TG_ARGV[0], NEW.price)) RETURNING * INTO made;
    RETURN NEW;
END $$;
CREATE TRIGGER noted AFTER INSERT OR UPDATE OF price ON plans FOR EACH ROW WHEN (NEW.cadence = 'monthly') EXECUTE FUNCTION audit.note('it''s');
CREATE TRIGGER "Unused" BEFORE UPDATE ON plans FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION audit.note();
ALTER TABLE plans DISABLE TRIGGER "Unused";
COMMENT ON TRIGGER noted ON plans IS 'For the auditor';
CREATE FUNCTION audit.pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON plans DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit.pass();
CREATE TRIGGER summed AFTER UPDATE ON plans REFERENCING OLD TABLE AS was NEW TABLE AS "Is" EXECUTE FUNCTION audit.pass();
CREATE VIEW audit.prices AS SELECT price FROM plans;
CREATE TRIGGER kept INSTEAD OF INSERT OR DELETE ON audit.prices FOR EACH ROW EXECUTE FUNCTION audit.pass();
CREATE FUNCTION audit.pair(x anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[x, x]';
ALTER TABLE audit.changes ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION audit.see(VARIADIC which int[], OUT n int, OUT what text) RETURNS SETOF record LANGUAGE sql
    AS 'UPDATE audit.changes SET seen = seen + 1 WHERE n = ANY (which) RETURNING n, what';
CREATE FUNCTION audit.latest() RETURNS audit.changes LANGUAGE sql STABLE AS 'SELECT * FROM audit.changes ORDER BY n DESC';
CREATE PROCEDURE raise_prices(INOUT amount int DEFAULT 1) LANGUAGE plpgsql AS 'BEGIN UPDATE plans SET price = price + amount; END';
CALL raise_prices();
SELECT * FROM audit.see(1, 2);

CREATE TABLE readings (id bigint, at timestamptz, meter text CHECK (meter <> ''), PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
CREATE INDEX ON readings (meter);
CREATE TABLE readings_2027 PARTITION OF readings FOR VALUES FROM ('2027-01-01') TO ('2028-01-01') PARTITION BY HASH (id);
CREATE TABLE readings_2027_a PARTITION OF readings_2027 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE readings_2027_b PARTITION OF readings_2027 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE readings_other PARTITION OF readings DEFAULT;
INSERT INTO readings SELECT n, timestamptz '2027-06-01' + n * interval '1 month', 'gas' FROM generate_series(1, 9) n;

CREATE EXTENSION hstore;
CREATE EXTENSION unaccent;
CREATE TABLE labelled (labels hstore NOT NULL DEFAULT '' CHECK (NOT labels ? 'banned'));
CREATE INDEX ON labelled USING gin (labels);
INSERT INTO labelled VALUES ('plan=>"gold \"plus\"", seats=>NULL');
CREATE FUNCTION name_of(relation regclass) RETURNS text LANGUAGE plpgsql SET timezone = 'UTC' SET app.actor = 'system'
    AS $$ BEGIN RETURN relation; END $$;
CREATE FUNCTION without_keys(jsonb, jsonb) RETURNS jsonb LANGUAGE sql AS $$ SELECT $1 - ARRAY(SELECT jsonb_object_keys($2)) $$;
CREATE OPERATOR - (LEFTARG = jsonb, RIGHTARG = jsonb, FUNCTION = without_keys);
CREATE AGGREGATE only_in_first(jsonb) (SFUNC = without_keys, STYPE = jsonb, INITCOND = '{}');
CREATE AGGREGATE product(numeric) (SFUNC = numeric_mul, STYPE = numeric, PARALLEL = safe);
