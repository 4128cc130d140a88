/* Each part has the statements that make its tables, and then named reports. :rows is the number of invoices. */

-- tables: joins that no index serves
CREATE TABLE customers (id int PRIMARY KEY, email text, region text, credit numeric(12, 2));
CREATE TABLE invoices (id bigint PRIMARY KEY, customer int, email text, amount numeric(12, 2), issued timestamptz);
CREATE TABLE payments (invoice bigint, amount numeric(12, 2));
CREATE INDEX ON invoices (customer);
CREATE VIEW totals AS SELECT customer, count(*) AS invoices, sum(amount) AS total FROM invoices GROUP BY customer;
INSERT INTO customers SELECT n, 'c' || n || '@example.com', 'r' || n % 7, n % 500 FROM generate_series(1, :rows / 5) n;
INSERT INTO invoices SELECT n, nullif(n % (:rows / 4), 3), 'C' || n % (:rows / 4) || '@example.com', n % 1000 / 4.0,
    timestamptz '2026-01-01 00:00+00' + n % 9000 * interval '1 hour' FROM generate_series(1, :rows) n;
INSERT INTO payments SELECT nullif(n * 3 / 2, 30), n % 1000 / 4.0 FROM generate_series(1, :rows) n;
CREATE TABLE kept AS SELECT * FROM invoices
-- a lookup, which is the least cost
SELECT region FROM customers WHERE id = 17
-- a join on expressions
SELECT count(*), sum(c.id) FROM customers c JOIN invoices i ON lower(i.email) = lower(c.email)
-- a left join on an expression
SELECT count(*), count(i.id) FROM customers c LEFT JOIN invoices i ON lower(i.email) = c.email AND i.id > 9
-- a daily report
SELECT d::date, count(i.id), sum(i.amount) FROM generate_series(date '2026-01-01', date '2026-12-31', '1 day') d
    LEFT JOIN invoices i ON i.issued::date = d::date GROUP BY 1
-- a daily report by date_trunc
SELECT d, count(i.id) FROM generate_series(timestamptz '2026-01-01', '2026-12-31', '1 day') d
    LEFT JOIN invoices i ON date_trunc('day', i.issued) = d GROUP BY d
-- NOT EXISTS
SELECT count(*) FROM invoices i WHERE NOT EXISTS (SELECT 1 FROM payments p WHERE p.invoice = i.id)
-- EXISTS
SELECT count(*) FROM invoices i WHERE EXISTS (SELECT 1 FROM payments p WHERE p.invoice = i.id AND p.amount > 5)
-- a right join
SELECT count(*), count(i.id) FROM invoices i RIGHT JOIN payments p ON p.invoice = i.id
-- a full join
SELECT count(*), count(i.id), count(p.amount) FROM invoices i FULL JOIN payments p ON p.invoice = i.id
-- a full join of subqueries
SELECT count(*), sum(billed), sum(paid) FROM (SELECT id AS invoice, amount AS billed FROM invoices) i
    FULL JOIN (SELECT invoice, sum(amount) AS paid FROM payments GROUP BY invoice) p USING (invoice)
-- a key inside OR
SELECT count(*) FROM invoices i, payments p WHERE (p.invoice = i.id AND i.amount > 200) OR (p.invoice = i.id AND p.amount < 9)
-- a left join to a grouped view
SELECT c.id, total FROM customers c LEFT JOIN totals t ON t.customer = c.id WHERE c.id = 17
-- GROUP BY numeric
SELECT amount, count(*) FROM invoices GROUP BY amount
-- an update joined on an expression
UPDATE customers c SET region = 'x' FROM payments p WHERE p.invoice + 1 = c.id * 50
-- a large delete
DELETE FROM invoices WHERE id > 0

-- tables: a billing system with its usual indexes
CREATE TABLE plans (id int PRIMARY KEY, name text NOT NULL, price numeric(10, 2) NOT NULL, months int NOT NULL);
CREATE TABLE customers (id bigint PRIMARY KEY, parent bigint, name text NOT NULL, email text NOT NULL UNIQUE, country char(2),
    joined date NOT NULL, tags text[], settings jsonb);
CREATE TABLE subscriptions (id bigint PRIMARY KEY, customer bigint NOT NULL, plan int NOT NULL, seats int, began date, ended date);
CREATE TABLE invoices (id bigint PRIMARY KEY, tenant int NOT NULL, customer bigint NOT NULL, number text NOT NULL, status text NOT NULL,
    currency text NOT NULL, total numeric(12, 2) NOT NULL, tax numeric(12, 2), issued timestamptz NOT NULL, due date NOT NULL);
CREATE TABLE lines (invoice bigint, line int, product int NOT NULL, quantity int, price numeric(10, 2), note text, PRIMARY KEY (invoice, line));
CREATE TABLE payments (id uuid PRIMARY KEY, invoice bigint NOT NULL, amount numeric(12, 2) NOT NULL, method text, paid timestamptz, details jsonb);
CREATE TABLE entries (id bigint PRIMARY KEY, book int NOT NULL, transfer bigint NOT NULL, account int NOT NULL, side text NOT NULL, cents bigint NOT NULL, booked timestamptz);
CREATE TABLE rates (currency text, day date, rate numeric(12, 6), PRIMARY KEY (currency, day));
CREATE TABLE usage (customer bigint, meter text, units int, used timestamptz);
CREATE INDEX ON subscriptions (customer);
CREATE INDEX ON invoices (customer, issued);
CREATE INDEX ON invoices (issued);
CREATE INDEX ON invoices (status);
CREATE INDEX ON invoices (tenant);
CREATE INDEX ON payments (invoice);
CREATE INDEX ON entries (account, booked);
CREATE INDEX ON entries (book);
INSERT INTO plans SELECT n, 'Plan ' || n, n * 9.5, 1 + n % 2 * 11 FROM generate_series(1, 12) n;
INSERT INTO customers SELECT n, nullif(n / 10, 0), 'Customer ' || md5(n::text), 'c' || n || '@firm' || n % 97 || '.example',
    (ARRAY['DE', 'FR', 'NL', 'US', 'GB'])[1 + n % 5], date '2025-01-01' + n * 7 % 700, ARRAY['t' || n % 3, 'u' || n % 11],
    jsonb_build_object('terms', n % 4 * 15, 'dunning', n % 3 = 0) FROM generate_series(1, :rows / 10) n;
INSERT INTO subscriptions SELECT n, 1 + n * 7 % (:rows / 10), 1 + n % 12, 1 + n % 9, date '2025-06-01' + n % 500,
    CASE WHEN n % 4 = 0 THEN date '2025-06-01' + n % 500 + n % 300 END FROM generate_series(1, :rows / 8) n;
INSERT INTO invoices SELECT n, 1, 1 + n::bigint * n % 1000003 % (:rows / 11), 'INV-' || lpad((n + n / 390)::text, 8, '0'),
    CASE WHEN n % 17 = 0 THEN 'open' WHEN n % 53 = 0 THEN 'void' ELSE 'paid' END, (ARRAY['EUR', 'EUR', 'USD', 'GBP'])[1 + n % 4],
    n * 37 % 100000 / 100.0, n * 37 % 100000 / 500.0, timestamptz '2026-01-01 00:00+00' + n * (31536000 / :rows) * interval '1 second',
    date '2026-01-31' + (n * 365::bigint / :rows)::int FROM generate_series(1, :rows) n;
INSERT INTO lines SELECT 1 + n / 2, n % 2, n * 13 % 199, 1 + n % 5, n * 11 % 9000 / 100.0, 'Item ' || n % 1000 FROM generate_series(0, 2 * :rows - 1) n;
INSERT INTO payments SELECT md5(id::text)::uuid, id, CASE WHEN id % 29 = 0 THEN total / 2 ELSE total END, (ARRAY['card', 'sepa', 'wire'])[1 + id % 3],
    issued + id % 45 * interval '1 day', jsonb_build_object('brand', (ARRAY['visa', 'amex'])[1 + id % 2], 'fee', id % 300, 'risk', jsonb_build_object('score', id % 100))
    FROM invoices WHERE status = 'paid';
INSERT INTO entries SELECT n, 1, n / 2, n * 31 % 499, CASE n % 2 WHEN 0 THEN 'debit' ELSE 'credit' END, n / 2 * 17 % 50000,
    timestamptz '2026-01-01 00:00+00' + n * (15768000 / :rows) * interval '1 second' FROM generate_series(0, 2 * :rows - 1) n;
INSERT INTO rates SELECT c, date '2025-12-30' + n, 1 + n % 40 / 200.0 FROM unnest(ARRAY['EUR', 'USD', 'GBP']) c, generate_series(0, 370) n WHERE n % 7 < 5;
INSERT INTO usage SELECT 1 + n * 3 % (:rows / 10), 'm' || n % 4, n % 250, timestamptz '2026-01-01 00:00+00' + n * (31536000 / :rows) * interval '1 second'
    FROM generate_series(1, :rows) n
-- revenue by month
SELECT date_trunc('month', issued), count(*), sum(total) FROM invoices WHERE status <> 'void' GROUP BY 1 ORDER BY 1
-- revenue by to_char
SELECT to_char(issued, 'YYYY-MM'), currency, sum(total) FROM invoices GROUP BY 1, 2 ORDER BY 1, 2
-- tax by quarter
SELECT extract(year FROM issued), extract(quarter FROM issued), sum(tax) FROM invoices GROUP BY 1, 2
-- one month's totals
SELECT count(*), sum(total), avg(total), min(total), max(total) FROM invoices WHERE issued >= '2026-03-01' AND issued < '2026-04-01'
-- the grand total
SELECT sum(total), sum(total - tax), round(avg(total), 2) FROM invoices
-- the first and last invoice
SELECT min(issued), max(issued) FROM invoices
-- totals by status
SELECT status, count(*), sum(total) FROM invoices GROUP BY status
-- a pivot by FILTER
SELECT currency, sum(total) FILTER (WHERE status = 'paid'), sum(total) FILTER (WHERE status = 'open'), count(*) FILTER (WHERE status = 'void') FROM invoices GROUP BY 1
-- revenue by country
SELECT c.country, count(*), sum(i.total) FROM invoices i JOIN customers c ON c.id = i.customer GROUP BY 1
-- the best customers
SELECT c.id, c.name, sum(i.total) AS billed FROM customers c JOIN invoices i ON i.customer = c.id GROUP BY c.id ORDER BY billed DESC, c.id LIMIT 20
-- the largest invoices
SELECT id, total FROM invoices ORDER BY total DESC, id LIMIT 50
-- aged receivables
SELECT CASE WHEN date '2027-01-31' - due <= 30 THEN '0-30' WHEN date '2027-01-31' - due <= 90 THEN '31-90' ELSE 'older' END, count(*), sum(total)
    FROM invoices WHERE status = 'open' GROUP BY 1
-- underpaid invoices
SELECT count(*), sum(owed) FROM (SELECT i.id, i.total - coalesce(sum(p.amount), 0) AS owed FROM invoices i LEFT JOIN payments p ON p.invoice = i.id
    GROUP BY i.id HAVING i.total > coalesce(sum(p.amount), 0)) short
-- balances by subqueries
SELECT c.id, (SELECT sum(total) FROM invoices WHERE customer = c.id), (SELECT max(issued) FROM invoices WHERE customer = c.id) FROM customers c WHERE country = 'NL'
-- days to pay
SELECT p.method, avg(p.paid - i.issued), count(*) FROM payments p JOIN invoices i ON i.id = p.invoice GROUP BY 1
-- revenue by product
SELECT product, sum(quantity), sum(quantity * price) AS revenue FROM lines GROUP BY product ORDER BY revenue DESC, product LIMIT 10
-- products by country in a quarter
SELECT c.country, l.product, sum(l.quantity * l.price) FROM lines l JOIN invoices i ON i.id = l.invoice JOIN customers c ON c.id = i.customer
    WHERE i.issued >= '2026-04-01' AND i.issued < '2026-07-01' GROUP BY 1, 2
-- invoices that differ from their lines
SELECT count(*) FROM invoices i JOIN (SELECT invoice, sum(quantity * price) AS total FROM lines GROUP BY invoice) l ON l.invoice = i.id WHERE l.total <> i.total
-- recurring revenue by month
SELECT m::date, count(*), round(sum(p.price * s.seats / p.months), 2) FROM generate_series(date '2026-01-01', date '2026-12-01', '1 month') m
    JOIN subscriptions s ON s.began <= m AND (s.ended IS NULL OR s.ended > m) JOIN plans p ON p.id = s.plan GROUP BY 1
-- churn by plan
SELECT p.name, round(100.0 * count(s.ended) / count(*), 1) FROM subscriptions s JOIN plans p ON p.id = s.plan GROUP BY p.name
-- cohorts
SELECT date_trunc('quarter', c.joined)::date, date_trunc('month', i.issued), count(DISTINCT c.id) FROM customers c JOIN invoices i ON i.customer = c.id GROUP BY 1, 2
-- active customers
SELECT count(DISTINCT customer) FROM invoices WHERE issued >= '2026-07-01'
-- customers without invoices
SELECT count(*) FROM customers c LEFT JOIN invoices i ON i.customer = c.id WHERE i.id IS NULL
-- NOT IN
SELECT count(*) FROM customers WHERE id NOT IN (SELECT customer FROM invoices WHERE status = 'open')
-- a pair NOT IN
SELECT count(*) FROM invoices WHERE (id, total) NOT IN (SELECT invoice, amount FROM payments WHERE invoice < 30000)
-- customers with an overdue invoice
SELECT count(*) FROM customers c WHERE EXISTS (SELECT FROM invoices i WHERE i.customer = c.id AND i.status = 'open' AND i.due < '2026-06-01')
-- one customer's invoices by EXISTS
SELECT i.id FROM invoices i WHERE EXISTS (SELECT FROM customers c WHERE c.id = i.customer AND c.email = 'c5@firm5.example')
-- lost customers
SELECT count(*) FROM (SELECT customer FROM invoices WHERE issued < '2026-07-01' EXCEPT SELECT customer FROM invoices WHERE issued >= '2026-10-01') lost
-- the latest invoice by DISTINCT ON
SELECT count(*), sum(total) FROM (SELECT DISTINCT ON (customer) customer, total FROM invoices ORDER BY customer, issued DESC) latest
-- the latest three by row_number
SELECT count(*), sum(total) FROM (SELECT total, row_number() OVER (PARTITION BY customer ORDER BY issued DESC) AS n FROM invoices) ranked WHERE n <= 3
-- the latest invoice by LATERAL
SELECT count(*), sum(i.total) FROM customers c, LATERAL (SELECT total FROM invoices WHERE customer = c.id ORDER BY issued DESC LIMIT 1) i
-- the latest rate by LATERAL
SELECT i.currency, sum(round(i.total * r.rate, 2)) FROM invoices i,
    LATERAL (SELECT rate FROM rates WHERE currency = i.currency AND day <= i.issued::date ORDER BY day DESC LIMIT 1) r GROUP BY 1
-- the day's rate by a join
SELECT sum(i.total * r.rate) FROM invoices i JOIN rates r ON r.currency = i.currency AND r.day = i.issued::date
-- growth from month to month
WITH months AS (SELECT date_trunc('month', issued) AS month, sum(total) AS total FROM invoices GROUP BY 1)
    SELECT month, round(100 * (total / lag(total) OVER (ORDER BY month) - 1), 2) FROM months
-- a running balance
SELECT id, sum(CASE side WHEN 'debit' THEN cents ELSE -cents END) OVER (ORDER BY booked, id) FROM entries WHERE book = 1 AND account = 7
-- the lowest balance of each account
SELECT account, min(balance) FROM (SELECT account, sum(CASE side WHEN 'debit' THEN cents ELSE -cents END) OVER (PARTITION BY account ORDER BY id) AS balance
    FROM entries) running GROUP BY account
-- a moving sum
SELECT max(recent) FROM (SELECT sum(total) OVER (ORDER BY id ROWS 999 PRECEDING) AS recent FROM invoices) moving
-- each invoice's share
SELECT count(*) FROM (SELECT total, sum(total) OVER (PARTITION BY customer) AS billed FROM invoices) shares WHERE total > billed / 4
-- deciles
SELECT decile, sum(total) FROM (SELECT total, ntile(10) OVER (ORDER BY total) AS decile FROM invoices) ranked GROUP BY 1
-- the median invoice
SELECT currency, percentile_cont(0.5) WITHIN GROUP (ORDER BY total), round(stddev(total), 4) FROM invoices GROUP BY 1
-- gaps in invoice numbers
SELECT count(*) FROM (SELECT substr(number, 5)::int - lag(substr(number, 5)::int) OVER (ORDER BY number) AS step FROM invoices) steps WHERE step > 1
-- a trial balance
SELECT account, sum(cents) FILTER (WHERE side = 'debit'), sum(cents) FILTER (WHERE side = 'credit') FROM entries WHERE book = 1 GROUP BY account
-- unbalanced transfers
SELECT transfer FROM entries GROUP BY transfer HAVING sum(CASE side WHEN 'debit' THEN cents ELSE -cents END) <> 0
-- each debit with its credit
SELECT count(*), sum(d.cents) FROM entries d JOIN entries c ON c.transfer = d.transfer AND c.book = d.book AND c.side = 'credit' WHERE d.side = 'debit' AND d.account < 50
-- an index with one value, beside a range
SELECT count(*), sum(total) FROM invoices WHERE tenant = 1 AND issued >= '2026-05-01' AND issued < '2026-05-02'
-- an index with one value, beside an open range
SELECT count(*), sum(total) FROM invoices WHERE tenant = 1 AND issued >= '2026-12-30'
-- an index with one value, beside an order
SELECT id, total FROM invoices WHERE tenant = 1 ORDER BY issued DESC LIMIT 20
-- a customer's statement
SELECT issued, number, total FROM invoices WHERE tenant = 1 AND customer = 5 UNION ALL
    SELECT p.paid, i.number, -p.amount FROM payments p JOIN invoices i ON i.id = p.invoice WHERE i.tenant = 1 AND i.customer = 5 ORDER BY 1, 2, 3
-- payments that look alike
SELECT count(*) FROM (SELECT amount, paid::date FROM payments GROUP BY 1, 2 HAVING count(*) > 1) alike
-- fees from jsonb
SELECT details->>'brand', sum((details->>'fee')::numeric) FROM payments GROUP BY 1
-- risky payments in jsonb
SELECT count(*) FROM payments WHERE details @> '{"brand": "amex"}' AND (details->'risk'->>'score')::int > 90
-- invoices as JSON
SELECT i.id, jsonb_agg(jsonb_build_object('product', l.product, 'price', l.price) ORDER BY l.line) FROM invoices i JOIN lines l ON l.invoice = i.id
    WHERE i.issued >= '2026-02-01' AND i.issued < '2026-02-15' GROUP BY i.id
-- reminders
SELECT c.email, string_agg(i.number, ', ' ORDER BY i.number) FROM customers c JOIN invoices i ON i.customer = c.id
    WHERE i.status = 'open' AND (c.settings->>'dunning')::boolean GROUP BY c.email
-- revenue by tag
SELECT tag, sum(i.total) FROM customers c, unnest(c.tags) tag, invoices i WHERE i.customer = c.id GROUP BY tag
-- a search by ILIKE
SELECT count(*) FROM lines WHERE note ILIKE '%item 77%'
-- usage in tiers
SELECT meter, sum(least(units, 500) * 0.02 + greatest(units - 500, 0) * 0.01) FROM (SELECT customer, meter, sum(units) AS units FROM usage GROUP BY 1, 2) used GROUP BY 1
-- usage within subscriptions
SELECT s.plan, sum(u.units) FROM subscriptions s JOIN usage u ON u.customer = s.customer AND u.used >= s.began AND u.used < coalesce(s.ended, 'infinity') GROUP BY 1
-- sales by local hour
SELECT extract(hour FROM issued AT TIME ZONE 'Europe/Berlin'), count(*) FROM invoices GROUP BY 1
-- a histogram
SELECT width_bucket(total, 0, 1000, 20), count(*) FROM invoices GROUP BY 1
-- a deep page
SELECT id, number, total FROM invoices ORDER BY issued DESC LIMIT 50 OFFSET :rows / 2
-- an export of a quarter
SELECT i.*, c.name, c.country FROM invoices i JOIN customers c ON c.id = i.customer WHERE i.issued < '2026-04-01' ORDER BY i.id
-- subtotals by ROLLUP
SELECT currency, status, date_trunc('quarter', issued), count(*), sum(total) FROM invoices GROUP BY ROLLUP (currency, status, date_trunc('quarter', issued))
-- a cube over a join
SELECT c.country, i.currency, i.status, sum(i.total), max(i.total) FROM invoices i JOIN customers c ON c.id = i.customer GROUP BY CUBE (c.country, i.currency, i.status)
-- the tree of customers
WITH RECURSIVE tree AS (SELECT id, id AS root, 0 AS depth FROM customers WHERE parent IS NULL
    UNION ALL SELECT c.id, t.root, t.depth + 1 FROM tree t JOIN customers c ON c.parent = t.id) SELECT root, count(*), max(depth) FROM tree GROUP BY root
-- invoices above their customer's mean
SELECT count(*) FROM invoices i WHERE status = 'open' AND total > (SELECT avg(total) FROM invoices WHERE customer = i.customer)
-- several distinct counts
SELECT meter, count(DISTINCT customer), count(DISTINCT used::date), sum(DISTINCT units) FROM usage GROUP BY meter
-- a moving maximum
SELECT sum(peak) FROM (SELECT max(total) OVER (ORDER BY id ROWS 500 PRECEDING) AS peak FROM invoices) moving
-- a week's moving mean
SELECT round(max(mean), 2) FROM (SELECT avg(total) OVER (ORDER BY issued RANGE interval '7 days' PRECEDING) AS mean FROM invoices) moving
-- streaks of days in use
SELECT max(days) FROM (SELECT count(*) AS days FROM (SELECT customer, day - row_number() OVER (PARTITION BY customer ORDER BY day)::int AS streak
    FROM (SELECT DISTINCT customer, used::date AS day FROM usage) d) s GROUP BY customer, streak) streaks
-- several windows
SELECT sum(r), max(gap), sum(first) FROM (SELECT rank() OVER (PARTITION BY currency ORDER BY total DESC) AS r, issued - lag(issued) OVER own AS gap,
    first_value(total) OVER own AS first FROM invoices WINDOW own AS (PARTITION BY customer ORDER BY issued)) ranked
-- overlapping subscriptions
SELECT count(*) FROM subscriptions a JOIN subscriptions b ON a.customer = b.customer AND a.id < b.id AND daterange(a.began, a.ended) && daterange(b.began, b.ended)
-- invoices in bands
SELECT low, count(*), sum(i.total) FROM generate_series(0, 900, 100) low JOIN invoices i ON i.total >= low AND i.total < low + 100 GROUP BY low
-- subscribers on each day
SELECT d::date, (SELECT count(*) FROM subscriptions s WHERE d::date BETWEEN s.began AND coalesce(s.ended, '2099-01-01'))
    FROM generate_series(date '2026-03-01', date '2026-03-31', '1 day') d
-- products bought together
SELECT a.product, b.product, count(*) FROM lines a JOIN lines b ON b.invoice = a.invoice AND b.product > a.product GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10
-- payments matched by amount and day
SELECT count(*) FROM payments p JOIN invoices i ON i.total = p.amount AND p.paid::date BETWEEN i.issued::date AND i.due
-- an anti-join without an index
SELECT count(*) FROM customers c LEFT JOIN usage u ON u.customer = c.id AND u.meter = 'm1' WHERE u.customer IS NULL
-- EXISTS inside OR
SELECT count(*) FROM customers c WHERE country = 'DE' OR EXISTS (SELECT FROM usage u WHERE u.customer = c.id AND u.units > 245)
-- EXISTS as an output
SELECT EXISTS (SELECT FROM usage u WHERE u.customer = c.id AND u.units > 245), count(*) FROM customers c GROUP BY 1
-- a chain of common tables
WITH billed AS (SELECT customer, sum(total) AS total FROM invoices GROUP BY 1), used AS (SELECT customer, sum(units) AS units FROM usage GROUP BY 1),
    paid AS (SELECT i.customer, sum(p.amount) AS amount FROM payments p JOIN invoices i ON i.id = p.invoice GROUP BY 1)
    SELECT c.country, sum(b.total - coalesce(p.amount, 0)), sum(u.units) FROM customers c LEFT JOIN billed b ON b.customer = c.id
    LEFT JOIN paid p ON p.customer = c.id LEFT JOIN used u ON u.customer = c.id GROUP BY 1
-- retention from month to month
WITH active AS (SELECT DISTINCT customer, date_trunc('month', issued) AS month FROM invoices)
    SELECT a.month, count(*), count(b.customer) FROM active a LEFT JOIN active b ON b.customer = a.customer AND b.month = a.month + interval '1 month' GROUP BY 1
-- a ledger from a union
SELECT customer, sum(amount) FROM (SELECT customer, total AS amount FROM invoices UNION ALL
    SELECT i.customer, -p.amount FROM payments p JOIN invoices i ON i.id = p.invoice) moves GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
-- IN a grouped subquery
SELECT count(*), sum(total) FROM invoices WHERE customer IN (SELECT customer FROM usage GROUP BY 1 HAVING sum(units) > 2000)
-- above ALL
SELECT count(*) FROM invoices WHERE total > ALL (SELECT price * 8 FROM plans)
-- revenue by domain
SELECT split_part(c.email, '@', 2), sum(i.total) FROM customers c JOIN invoices i ON i.customer = c.id GROUP BY 1
-- a search by a regular expression
SELECT substring(note FROM '\d$'), count(*) FROM lines WHERE note ~ '^Item [1-3]\d+$' GROUP BY 1
-- the keys of jsonb
SELECT key, count(*) FROM payments, jsonb_each(details) GROUP BY key
-- arrays of products
SELECT count(*) FROM (SELECT array_agg(product) AS products FROM lines GROUP BY invoice) baskets WHERE products && ARRAY[1, 2, 3]
-- statistics of amounts
SELECT method, mode() WITHIN GROUP (ORDER BY amount), percentile_disc(0.9) WITHIN GROUP (ORDER BY amount), round(variance(amount), 2) FROM payments GROUP BY 1
-- revenue spread over months
SELECT date_trunc('month', i.issued) + n * interval '1 month', sum(round(i.total / 3, 2)) FROM invoices i, generate_series(0, 2) n GROUP BY 1
-- each subscription's months
SELECT m::date, sum(s.seats) FROM subscriptions s, generate_series(date_trunc('month', s.began), coalesce(s.ended, '2026-12-31'), '1 month') m GROUP BY 1
-- a star of five tables
SELECT p.name, c.country, sum(l.quantity) FROM plans p JOIN subscriptions s ON s.plan = p.id JOIN customers c ON c.id = s.customer
    JOIN invoices i ON i.customer = c.id JOIN lines l ON l.invoice = i.id WHERE l.product = 7 GROUP BY 1, 2
-- fees from a list
SELECT p.method, sum(round(p.amount * f.share + f.fixed, 2)) FROM payments p JOIN (VALUES ('card', 0.029, 0.30), ('sepa', 0.008, 0), ('wire', 0, 8)) f (method, share, fixed) USING (method) GROUP BY 1
-- a pivot by CASE
SELECT extract(dow FROM issued), sum(CASE WHEN currency = 'EUR' THEN total ELSE 0 END), sum(CASE WHEN currency = 'USD' THEN total ELSE 0 END),
    avg(CASE WHEN total > 500 THEN 1 ELSE 0 END), bool_or(tax > 199) FROM invoices GROUP BY 1
-- counts by a small key
SELECT quantity, count(*) FROM lines GROUP BY 1
-- the last entry of each account
SELECT count(*), sum(cents) FROM entries WHERE (account, booked) IN (SELECT account, max(booked) FROM entries GROUP BY 1)
-- first invoices by NOT EXISTS
SELECT date_trunc('month', issued), count(*) FROM invoices i WHERE NOT EXISTS (SELECT FROM invoices e WHERE e.customer = i.customer AND e.issued < i.issued) GROUP BY 1
-- a filter on an amount
SELECT count(*) FROM lines WHERE price * quantity > 400
-- a whole table as JSON
SELECT length(json_agg(i ORDER BY id)::text) FROM invoices i WHERE currency = 'USD'
-- INTERSECT
SELECT count(*) FROM (SELECT customer, issued::date FROM invoices INTERSECT SELECT customer, used::date FROM usage) busy
