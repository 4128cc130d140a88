## a subquery of a star has its column's name (connected to it)
CREATE TABLE vat (percent int); INSERT INTO vat VALUES (20)
CREATE TABLE tags (names text[]); INSERT INTO tags VALUES ('{a,b}')
SELECT (SELECT * FROM vat), (SELECT v.* FROM vat v (rate)), (SELECT * FROM vat)::text, (SELECT (SELECT * FROM vat))
SELECT (SELECT * FROM vat UNION SELECT 20), (WITH w (x) AS (SELECT 1) SELECT * FROM w), (SELECT * FROM generate_series(1, 1))
SELECT CASE WHEN false THEN 1 ELSE (SELECT * FROM vat) END, (SELECT * FROM (VALUES (1)) v), (SELECT * FROM tags)[1]
? SELECT (TABLE vat)
SELECT (SELECT * FROM vat, tags)
SELECT (SELECT * FROM vat), count(*) FROM tags GROUP BY percent
SELECT (SELECT * FROM (SELECT v.percent + 1 AS more) s) FROM vat v ORDER BY more
SELECT row_to_json(r) FROM (SELECT (SELECT * FROM vat)) r
UPDATE tags SET names = names RETURNING (SELECT * FROM vat)
CREATE TABLE copied AS SELECT (SELECT * FROM vat)
CREATE VIEW shown AS SELECT (SELECT * FROM vat)
SELECT * FROM copied, shown
CREATE SEQUENCE numbers
SELECT (SELECT * FROM (SELECT nextval('numbers')) n), nextval('numbers')

## a sorted subquery keeps its order in a join
CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'yew'), (2, 'ash'), (3, 'oak')
CREATE TABLE invoices (id int PRIMARY KEY, customer int, cents int)
INSERT INTO invoices VALUES (1, 1, 100), (2, 1, 900), (3, 2, 200), (4, 2, 800), (5, 1, 500)
CREATE VIEW dearest AS SELECT * FROM invoices ORDER BY cents DESC
CREATE FUNCTION cheapest() RETURNS SETOF invoices STABLE LANGUAGE sql AS 'SELECT * FROM invoices ORDER BY cents'
CREATE TABLE bills (number serial, customer int, due date)
CREATE SEQUENCE numbers
WITH found AS (SELECT id FROM invoices ORDER BY cents DESC), total AS (SELECT count(*) FROM found)
  SELECT * FROM found, total LIMIT 2 /* in order */
WITH found AS (SELECT DISTINCT id, cents FROM invoices ORDER BY cents DESC), total AS (SELECT count(*) FROM found)
  SELECT * FROM total CROSS JOIN found OFFSET 1 /* in order */
WITH run AS (SELECT date '2027-01-31' AS due), sorted AS (SELECT id FROM customers ORDER BY name)
  INSERT INTO bills (customer, due) SELECT id, due FROM run, sorted RETURNING number, customer
SELECT d.id, c.name FROM dearest d JOIN customers c ON c.id = d.customer /* in order */
SELECT d.id, c.name FROM customers c JOIN dearest d ON c.id = d.customer /* in order */
SELECT d.id, c.name FROM (dearest d JOIN customers c ON c.id + 0 = d.customer)
SELECT d.id, c.name FROM dearest d LEFT JOIN customers c ON c.id = d.customer AND c.name < 'b' /* in order */
SELECT d.id, c.name FROM customers c RIGHT JOIN dearest d ON c.id = d.customer WHERE d.cents > 100 /* in order */
SELECT d.id FROM customers c JOIN dearest d ON c.id = d.customer WHERE c.id = 1 /* in order */
SELECT d.id FROM customers c LEFT JOIN dearest d ON c.id = d.customer WHERE c.id = 1 /* in order */
SELECT d.id, n FROM (SELECT count(*) AS n FROM invoices) t LEFT JOIN dearest d ON true /* in order */
SELECT d.id, c.name FROM (SELECT * FROM dearest WHERE id > 1) d JOIN customers c ON c.id = d.customer /* in order */
SELECT d.id, c.name FROM customers c JOIN (SELECT * FROM invoices ORDER BY cents DESC LIMIT 2) d ON c.id = d.customer /* in order */
SELECT d.id, n FROM cheapest() d, (SELECT count(*) AS n FROM invoices) t /* in order */
SELECT d.id, generate_series(1, 2) FROM dearest d /* in order */
SELECT d.id, x FROM dearest d, LATERAL (SELECT d.cents + 1 AS x) l /* in order */
SELECT d.id, x FROM dearest d, unnest(ARRAY[d.id, d.cents]) x /* in order */
SELECT d.id FROM dearest d WHERE EXISTS (SELECT FROM customers c WHERE c.id = d.customer) /* in order */
SELECT u.id, n FROM ((SELECT id FROM dearest) UNION ALL (SELECT id FROM customers ORDER BY name)) u, (SELECT 1 AS n) t /* in order */
SELECT d.id, nextval('numbers'), row_number() OVER () FROM customers c JOIN dearest d ON c.id = d.customer
SELECT d.id, row_number() OVER () FROM dearest d JOIN customers c ON c.id = d.customer ORDER BY 1
SELECT array_agg(d.id) FROM customers c JOIN dearest d ON c.id = d.customer
SELECT d.id, c.id FROM dearest d FULL JOIN (SELECT * FROM customers ORDER BY name) c ON c.id = d.id + 1
SELECT d.id, c.id FROM dearest d FULL JOIN (SELECT * FROM customers ORDER BY name) c ON c.id = d.customer
SELECT d.id, b.number FROM bills b, (customers c JOIN dearest d ON c.id = d.customer) WHERE b.customer = c.id

## a result's columns name their tables (connected to it)
CREATE TABLE invoices (gone int, id serial PRIMARY KEY, cents int NOT NULL, note varchar(9))
ALTER TABLE invoices DROP gone
CREATE TABLE refunds (cents bigint, id int)
CREATE VIEW notes AS SELECT note, id, cents + 1 AS more FROM invoices
CREATE MATERIALIZED VIEW kept AS SELECT cents FROM invoices
CREATE FUNCTION every_invoice() RETURNS SETOF invoices STABLE LANGUAGE sql AS 'SELECT * FROM invoices'
SELECT cents, (id), i.id AS other, cents + 1, id::int, id::bigint, note::text, note::varchar, note COLLATE "C", * FROM invoices i
SELECT * FROM notes, kept, every_invoice(), invoices_id_seq
SELECT * FROM invoices JOIN refunds USING (id, cents)
SELECT id, cents FROM invoices LEFT JOIN refunds USING (id, cents)
SELECT id, * FROM invoices FULL JOIN refunds USING (id)
WITH w (a) AS (SELECT cents FROM invoices) SELECT * FROM w, (SELECT id FROM invoices LIMIT 1) s, LATERAL (SELECT s.id, a) l
SELECT id FROM invoices UNION ALL SELECT id FROM invoices
SELECT DISTINCT ON (cents) id, max(cents) FROM invoices GROUP BY 1 ORDER BY cents
SELECT cents, count(*) FROM invoices GROUP BY ROLLUP (cents)
SELECT relname, tableoid FROM pg_class WHERE false
SELECT id FROM invoices WHERE cents = $1 \bind 1
INSERT INTO invoices (cents) VALUES (1) RETURNING id, note::text, *
UPDATE invoices i SET cents = 2 FROM refunds r RETURNING i.id, r.id, r.*
UPDATE notes SET note = 'x' RETURNING id, *
DELETE FROM invoices RETURNING cents

## small answers of the catalogs (connected to it)
CREATE TABLE bills (id serial PRIMARY KEY, code varchar(8), parent varchar(8), UNIQUE (code, parent))
CREATE VIEW shown AS SELECT id FROM bills
CREATE MATERIALIZED VIEW kept AS SELECT id FROM bills
SELECT relname, attname, attnum, atttypid, attlen, attbyval, attalign, attstorage, attnotnull, atttypmod, attstattarget
  FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname IN ('bills', 'shown', 'kept') OR attnum < 0 AND relname ~ '^bills'
SELECT * FROM pg_tables WHERE tablename IN ('pg_type', 'sql_parts', 'pg_tables')
SELECT schemaname, viewname FROM pg_views WHERE viewname IN ('pg_tables', 'columns', 'pg_type')
SELECT table_schema, table_type, is_insertable_into FROM information_schema.tables WHERE table_name IN ('pg_type', 'pg_tables', 'views')
SELECT table_schema FROM information_schema.views WHERE table_name = 'pg_tables'
SELECT relname FROM pg_stat_all_tables WHERE relname IN ('pg_type', 'bills')
SELECT relname FROM pg_stat_user_tables
SELECT n, pg_function_is_visible(n), pg_operator_is_visible(n), pg_opclass_is_visible(n), pg_opfamily_is_visible(n),
  pg_collation_is_visible(n), pg_conversion_is_visible(n), pg_statistics_obj_is_visible(n), pg_ts_config_is_visible(n),
  pg_ts_dict_is_visible(n), pg_ts_parser_is_visible(n), pg_ts_template_is_visible(n), pg_type_is_visible(n), pg_table_is_visible(n)
  FROM unnest('{0,7,96,100,870,1978,1976,3722,3727,3748,3765,4402}'::oid[]) n
SELECT t, m, format_type(t, m) FROM unnest('{1700,1231,1043,1042,1014,25,23,16,701,1114,1184,1083,1266,1560,1562,2950,18,0,7}'::oid[]) t,
  unnest('{NULL,-2,-1,0,1,4,5,9,655366}'::int[]) m
SELECT n, pg_encoding_to_char(n) FROM generate_series(-1, 43) n
SELECT indkey::int2[], indkey::int4[], indcollation::oid[] FROM pg_index WHERE indrelid = 'bills'::regclass
SELECT indkey::int2[] FROM pg_index WHERE indrelid = 'bills'::regclass AND indnatts = $1 \bind 2
SELECT 1 FROM bills WHERE id = 'pg_nowhere'::regclass::int
SELECT 1 FROM pg_constraint WHERE false AND conrelid = 'pg_catalog.pg_nowhere'::regclass
SELECT 'public.nowhere'::regclass FROM bills
SELECT '"No where"'::regclass FROM bills
SELECT 'nowhere'::regnamespace FROM bills
SELECT 'public.nothing'::regtype FROM bills
SET billing.clerk = 'ada'
SELECT count(*), current_setting('billing.clerk') FROM pg_settings WHERE name = 'billing.clerk'
SET enable_sqescan = off
SET log_nothing = 1
SET enable_seqscan = perhaps
SELECT set_config('jit_nothing', '1', false)
RESET enable_sqescan
SET enable_seqscan = on
RESET enable_seqscan
SET enable_partitionwise_join TO DEFAULT
SHOW enable_partitionwise_join
SELECT sum(1) FILTER (WHERE max(id) > 0) OVER () FROM bills
SELECT sum(max(id)) FILTER (WHERE (SELECT max(id) FROM bills) > 0) OVER () FROM bills
WITH RECURSIVE tree AS (SELECT 'root' AS code UNION ALL SELECT b.code FROM bills b, tree WHERE b.parent = tree.code) SELECT * FROM tree
WITH RECURSIVE tree AS (SELECT NULL AS code UNION SELECT b.code::name FROM bills b, tree) SELECT * FROM tree
WITH RECURSIVE tree AS (SELECT 'root' AS code UNION ALL SELECT b.code::text FROM bills b, tree) SELECT * FROM tree
SELECT unnest(ARRAY[2, 1]), unnest(ARRAY[2, 1]) ORDER BY unnest
SELECT abs(id + 1), abs(id + 1) FROM bills ORDER BY abs
SELECT abs(id + 1), abs(id + 2) FROM bills ORDER BY abs
SELECT DISTINCT ON (abs) abs(id + 1), abs(id + 1) AS abs FROM bills
SELECT abs(id + 1), abs(id + 1) FROM bills GROUP BY abs
