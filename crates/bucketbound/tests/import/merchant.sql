-- One merchant's schema, whose name takes the place of each @.
CREATE SCHEMA @;
CREATE TYPE @.state AS ENUM ('open', 'paid');
CREATE TYPE @.price AS (cents bigint, currency char(4));
CREATE SEQUENCE @.unused START 70;
CREATE TABLE @.m1 (id serial PRIMARY KEY, email citext UNIQUE, home text DEFAULT 'm1.m1');
CREATE TABLE @."In""voices" (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer int REFERENCES @.m1,
    total numeric(12, 2) CHECK (total >= 0),
    cents bigint GENERATED ALWAYS AS (total * 100) STORED,
    state @.state DEFAULT 'open'
);
CREATE INDEX unpaid ON @."In""voices" (customer) WHERE state = 'open';
CREATE TABLE @.log (what text);
CREATE TABLE @.kinds (
    a float8, b real, c numeric, d money, e bool, f bytea, g date, h timestamptz, i interval, j json, k jsonb, l text[],
    m inet, n tstzrange, o @.price, p char(3), q uuid, r time, s timestamp
);
CREATE FUNCTION @.note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO @.log VALUES ('m1.log got ' || NEW.total); -- Loading the rows must not come here.
    RETURN NEW;
END $$;
CREATE TRIGGER noted AFTER INSERT ON @."In""voices" FOR EACH ROW EXECUTE FUNCTION @.note();
CREATE FUNCTION @.notes() RETURNS bigint LANGUAGE sql SET search_path = @ AS 'SELECT count(*) FROM log';
CREATE VIEW @.owed AS SELECT m1.id, m1.email, sum(total) FROM @.m1 JOIN @."In""voices" ON customer = m1.id GROUP BY m1.id;
COMMENT ON TABLE @.log IS E'm1.log;\n\\unrestrict x';

INSERT INTO @.m1 (email) VALUES ('A'), (E'm1.m1\t\\.\n\\.\né');
INSERT INTO @."In""voices" (customer, total) SELECT 1 + n % 2, n * 1.01 FROM generate_series(1, 20) n;
INSERT INTO @.kinds VALUES
    (0.1::float8 + 0.2, 1e-30, 1.500, 19.99, true, '\x00ff', '2027-01-02', '2027-01-31 12:00:00.123+05', '-1 mon 2 days -3 s',
     '{"a":  1}', '{"b": [1.0]}', '{"a b",NULL}', '10.0.0.1/8', '[2026-01-01 00:00+00,)', '(5,EUR)', 'a', gen_random_uuid(), '24:00', '0044-03-15 BC'),
    ('-0', 'NaN', 'NaN', -1, false, '', 'infinity', '-infinity', '0', 'null', 'null', '{}', '::1', 'empty', '(,)', '', NULL, NULL, NULL);
INSERT INTO @.kinds DEFAULT VALUES;
CREATE MATERIALIZED VIEW @.totals AS SELECT sum(sum) FROM @.owed;
