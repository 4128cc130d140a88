-- One schema of the source that `measure` imports. With 17,500 invoices it takes 10 MB.
CREATE SCHEMA :"schema"; SET search_path = :"schema";
CREATE TABLE customers (id bigserial PRIMARY KEY, email text UNIQUE NOT NULL, details jsonb);
CREATE TABLE balances (account bigint PRIMARY KEY, cents bigint NOT NULL);
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer bigint NOT NULL, total numeric(12, 2), paid bool, at timestamptz);
CREATE TABLE lines (invoice bigint, n int, what text, cents bigint, PRIMARY KEY (invoice, n));
CREATE TABLE payments (key text PRIMARY KEY, invoice bigint, cents bigint);
INSERT INTO customers (email, details) SELECT md5(n::text) || '@example.com', jsonb_build_object('plan', n % 5) FROM generate_series(1, :invoices / 10) n;
INSERT INTO balances SELECT id, 0 FROM customers;
INSERT INTO invoices (customer, total, paid, at) SELECT 1 + n * 7 % (:invoices / 10), random() * 1000, n % 3 = 0, now() - n * interval '1 min' FROM generate_series(1, :invoices) n;
INSERT INTO lines SELECT id, n, 'Usage of ' || md5(random()::text), total * 50 FROM invoices, generate_series(1, 3) n;
INSERT INTO payments SELECT md5(random()::text), id, total * 100 FROM invoices WHERE paid;
CREATE INDEX ON invoices (customer); ALTER TABLE invoices ADD FOREIGN KEY (customer) REFERENCES customers;
ALTER TABLE lines ADD FOREIGN KEY (invoice) REFERENCES invoices;
