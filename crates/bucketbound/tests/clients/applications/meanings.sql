-- Definitions whose text is easily dumped with another meaning. NATURAL and POSITION have a text given as it was written.
CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE ROLE clerk; CREATE SCHEMA archive;
CREATE TABLE orders AS SELECT 1 AS id; CREATE TABLE archive.orders AS SELECT generate_series(1, 2) AS id;
CREATE VIEW archived AS SELECT id FROM archive.orders WHERE NOT EXISTS (SELECT 1 FROM orders WHERE orders.id = archive.orders.id);
CREATE TYPE item AS (name text, cents int);
CREATE TABLE bills (id int PRIMARY KEY, items item[], tags jsonb, extra hstore, email citext, "current_date" date, "current_user" text,
    flags bit(3) DEFAULT B'010', mask int DEFAULT x'10'::int,
    is_anns bool GENERATED ALWAYS AS (email = 'ann@x' AND position('@' IN email::text) > 0) STORED);
INSERT INTO bills VALUES (1, '{"(tea,250)"}', '[1]', 'a=>1', 'Ann@x', '2020-01-01', 'nobody', B'101');
CREATE TABLE hidden AS SELECT 'ann@x'::citext AS email;
CREATE VIEW spread AS SELECT i.* FROM bills, unnest(items) i;
CREATE VIEW tested AS SELECT flags = B'101' AS a, "current_date" < current_date AS b, "current_user" = current_user AS c FROM bills;
CREATE VIEW listed AS SELECT k, e, e.value FROM bills, skeys(extra) k, jsonb_array_elements(tags) e;
CREATE VIEW compared AS SELECT email = 'ann@x' AS t0, 'ann@x' <> email AS t1, email LIKE 'ann%' AS t2, email IN ('ann@x', 'b') AS t3, email NOT BETWEEN 'a' AND 'b' AS t4, email = ANY ('{ann@x}') AS t5, email IN (SELECT email FROM hidden) AS t6, email <> ALL (SELECT email FROM hidden) AS t7, email::text = 'ann@x' AS t8 FROM bills;
CREATE VIEW written AS SELECT email = 'ann@x' AS t0, 'ann@x' <> email AS t1, email LIKE 'ann%' AS t2, email IN ('ann@x', 'b') AS t3, email NOT BETWEEN 'a' AND 'b' AS t4, email = ANY ('{ann@x}') AS t5, email IN (SELECT email FROM hidden) AS t6, email <> ALL (SELECT email FROM hidden) AS t7, email::text = 'ann@x' AS t8, extra -> 'a' AS a,
    extra IN ('a=>1', 'b=>2') AS b, email BETWEEN 'a' AND 'z'::text AS c
    FROM bills NATURAL JOIN orders;
CREATE VIEW paired AS SELECT (email, id) = ('ann@x', 1) AS t0, ROW('ann@x', 1) <> ROW(email, id) AS t1, (email, id) > ('ann@x', 0) AS t2,
    (email, id) IN (('ann@x', 1), ('b'::text, 1)) AS t3, (email, id) NOT IN (('b', 1), ('ann@x'::text, 1)) AS t4,
    (email, id) BETWEEN ('ann@x', 0) AND ('ANN@X', 2) AS t5, (email, id) IN (SELECT *, 1 FROM hidden) AS t6,
    (email, id) IN (SELECT * FROM (SELECT 'ann@x'::text, 1) s) AS t7, (email, id) = ANY (SELECT email, 1 FROM hidden) AS t8 FROM bills;
CREATE VIEW grouped AS SELECT bills.*, count(*) FROM bills NATURAL JOIN orders GROUP BY bills.id;
CREATE VIEW open_orders AS SELECT * FROM orders WHERE (id, id) > (0, 0);
CREATE VIEW labelled (number) AS SELECT id FROM orders WHERE (id, id) > (0, 0) WITH CHECK OPTION;
ALTER TABLE bills ADD note text; ALTER TABLE orders ADD memo text;
CREATE TABLE docs AS SELECT n AS id, (CASE n WHEN 4 THEN 'ANN@x' ELSE 'b' END)::citext AS email FROM generate_series(1, 5) n;
GRANT SELECT ON docs, orders, hidden TO clerk; ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
CREATE POLICY spelt ON docs USING (NOT EXISTS (SELECT 1 FROM orders o WHERE o.id = docs.id));
CREATE POLICY written ON docs AS RESTRICTIVE USING (NOT EXISTS (SELECT 1 FROM orders o WHERE (o.id + 1, 1) = (docs.id, 1)));
CREATE POLICY shadowed ON docs AS RESTRICTIVE USING (NOT EXISTS (SELECT 1 FROM orders papers WHERE (papers.id + 2, 1) = (docs.id, 1)));
CREATE POLICY by_email ON docs AS RESTRICTIVE USING (NOT EXISTS (SELECT 1 FROM hidden h WHERE h.email = docs.email));
ALTER TABLE docs RENAME TO papers;
-- Probes
TABLE archived; TABLE spread; TABLE tested; TABLE listed; TABLE compared; TABLE written; TABLE paired; TABLE grouped;
INSERT INTO bills (id, email) VALUES (2, 'ANN@X') RETURNING flags, mask, is_anns;
INSERT INTO open_orders VALUES (20) RETURNING id; INSERT INTO labelled VALUES (30) RETURNING number;
SET ROLE clerk; SELECT id FROM papers;
