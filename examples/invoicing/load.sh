#!/usr/bin/env bash
# Makes 1,000 databases for the pgbench scripts beside this one. They are as unlike `bench` as an ordinary
# application might be. Set PGHOST, PGPORT and PGUSER.
seq 1000 | xargs -P 40 -I @@ psql -Xqc "
CREATE DATABASE b@@; SET search_path = b@@;
CREATE TABLE customers (id uuid PRIMARY KEY, no int NOT NULL UNIQUE, email text NOT NULL,
    balance numeric(14, 2) NOT NULL DEFAULT 0, meta jsonb, created_at timestamp NOT NULL DEFAULT now());
CREATE UNIQUE INDEX ON customers (lower(email));
CREATE TABLE invoices (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer uuid NOT NULL REFERENCES customers,
    status text NOT NULL DEFAULT 'open' CHECK (status IN ('open', 'paid', 'void')), total numeric(14, 2) NOT NULL,
    due date NOT NULL, created_at timestamp NOT NULL DEFAULT now(), idem text UNIQUE);
CREATE INDEX ON invoices (customer, created_at DESC); CREATE INDEX ON invoices (status, id);
CREATE INDEX ON invoices (due) WHERE status = 'open'; CREATE INDEX ON invoices (created_at);
CREATE TABLE lines (id bigserial PRIMARY KEY, invoice bigint NOT NULL REFERENCES invoices, sku text,
    qty int CHECK (qty > 0), amount numeric(14, 2));
CREATE INDEX ON lines (invoice);
CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), kind text, body jsonb, at timestamptz DEFAULT now());
CREATE TABLE daily (day date PRIMARY KEY, n bigint, sum numeric);
INSERT INTO customers SELECT md5(n::text)::uuid, n, 'u' || n || '@x.com', 1000 FROM generate_series(1, 200) n;
INSERT INTO invoices (customer, total, due, created_at)
    SELECT md5((n % 200 + 1)::text)::uuid, n, current_date + n % 60, now() - n * INTERVAL '1 hour'
    FROM generate_series(1, greatest(200, 50000 / @@)) n"
