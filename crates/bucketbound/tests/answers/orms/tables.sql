
CREATE TABLE customers (id ID_TYPE PRIMARY KEY, email text NOT NULL UNIQUE, name text, country text NOT NULL, created_at timestamptz NOT NULL, deleted_at timestamptz, notes text);
CREATE TABLE invoices (id ID_TYPE PRIMARY KEY, customer_id ID_TYPE NOT NULL, number text NOT NULL UNIQUE, status text NOT NULL, cents bigint NOT NULL, created_at timestamptz NOT NULL, due date, notes text);
CREATE TABLE payments (id ID_TYPE PRIMARY KEY, invoice_id ID_TYPE, reference text, cents bigint NOT NULL, created_at timestamptz NOT NULL, notes text);
CREATE TABLE tags (id ID_TYPE PRIMARY KEY, name varchar(40) NOT NULL UNIQUE);
CREATE TABLE invoice_tags (id ID_TYPE PRIMARY KEY, invoice_id ID_TYPE NOT NULL, tag_id ID_TYPE NOT NULL, UNIQUE (invoice_id, tag_id));
CREATE TABLE lines (invoice_id ID_TYPE, position int, cents numeric(12, 2) NOT NULL, PRIMARY KEY (invoice_id, position));
CREATE TABLE comments (id ID_TYPE PRIMARY KEY, subject_type varchar NOT NULL, subject_id ID_TYPE NOT NULL, parent_id ID_TYPE, is_read boolean NOT NULL, data jsonb, created_at timestamp);
INSERT INTO customers SELECT key(n), 'c' || n || '@example.test', 'Name ' || n % 7000, 'k' || n % 20, timestamptz '2024-01-01 UTC' + n * interval '1 hour', CASE WHEN n % 50 = 0 THEN timestamptz '2026-01-01 UTC' END, PADDING FROM generate_series(1, 15000) n;
INSERT INTO invoices SELECT key(n), key(1 + n * 7 % 12000), 'INV-' || n, CASE WHEN n % 100 = 0 THEN 'open' ELSE 'paid' END, n * 13 % 9000, timestamptz '2024-01-01 UTC' + n * interval '30 min', date '2024-02-01' + n / 48, PADDING FROM generate_series(1, 30000) n;
INSERT INTO payments SELECT key(n), key(nullif(1 + n * 3 % 29000, 4)), 'INV-' || n, n * 11 % 9000, timestamptz '2024-01-02 UTC' + n * interval '30 min', PADDING FROM generate_series(1, 30000) n;
INSERT INTO tags SELECT key(n), 'tag ' || n FROM generate_series(1, 400) n;
INSERT INTO invoice_tags SELECT key(n), key(1 + n / 2), key(1 + n * 3 % 400) FROM generate_series(1, 24000) n;
INSERT INTO lines SELECT key(1 + n / 2), n % 2, n % 700 / 4.0 FROM generate_series(1, 24000) n;
INSERT INTO comments SELECT key(n), CASE n % 3 WHEN 0 THEN 'Customer' ELSE 'Invoice' END, key(1 + n / 2), CASE WHEN n > 10 THEN key(n / 3) END, n % 200 <> 0, jsonb_build_object('ref', 'r' || n), timestamp '2024-01-01' + n * interval '30 min' FROM generate_series(1, 24000) n;
CREATE INDEX ON customers (created_at); CREATE INDEX ON invoices (customer_id, created_at); CREATE INDEX ON invoices (created_at);
CREATE INDEX ON invoices (status); CREATE INDEX ON invoices (due); CREATE INDEX ON payments (invoice_id); CREATE INDEX ON payments (created_at);
CREATE INDEX ON customers (lower(email)); CREATE INDEX ON invoice_tags (tag_id); CREATE INDEX ON comments (subject_type, subject_id);
CREATE INDEX ON comments (parent_id); CREATE INDEX ON comments (created_at); CREATE INDEX ON comments ((data ->> 'ref')); CREATE INDEX ON comments (is_read)
