## A subquery has effects only for the rows that its reader's conditions leave (connected to it)
CREATE TABLE accounts (id int PRIMARY KEY, kind text); INSERT INTO accounts VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, 'c'), (5, NULL)
CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (2), (3); CREATE TABLE charges (id int); CREATE TABLE receipts (id int, paid int)
CREATE FUNCTION debit(who int) RETURNS int LANGUAGE sql AS 'INSERT INTO charges VALUES (who) RETURNING id'
CREATE FUNCTION share(who int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 12 / (4 - who); END'
CREATE VIEW billed AS SELECT id, share(id) FROM accounts
CREATE VIEW guarded WITH (security_barrier) AS SELECT id, share(id) FROM accounts WHERE id <> 1
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id > 2 AND paid < 5
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id % 2 = 0
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = 1 OR kind = 'c'
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = 1 OR paid = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = ANY ('{1,3}')
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE upper(kind) LIKE 'B%'
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = (SELECT max(id) FROM owners)
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE kind IS NULL
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id + 1 AS n, paid FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s) t WHERE n = 3
DELETE FROM charges RETURNING id
SELECT * FROM billed WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM guarded WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM guarded WHERE id::text = '2' OR id + 1 = 3
DELETE FROM charges RETURNING id
SELECT * FROM owners o JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s ON s.id = o.id WHERE o.id = 2
DELETE FROM charges RETURNING id
SELECT * FROM owners o JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s USING (id) WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM owners o LEFT JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s ON s.id = o.id WHERE s.id = 2
DELETE FROM charges RETURNING id
SELECT * FROM owners o LEFT JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s ON s.id = o.id AND s.kind = 'a'
DELETE FROM charges RETURNING id
SELECT * FROM owners o LEFT JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s ON s.id = o.id WHERE s.kind IS NULL
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT s.* FROM owners o LEFT JOIN (SELECT id, kind, debit(id) AS paid FROM accounts) s ON s.id = o.id) t WHERE kind IS NULL
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s LEFT JOIN owners o ON s.id = o.id AND s.id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s FULL JOIN owners o ON s.id = o.id WHERE coalesce(s.id, 0) = 0
DELETE FROM charges RETURNING id
SELECT o.id, (SELECT paid FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE s.id = o.id) FROM owners o
DELETE FROM charges RETURNING id
SELECT * FROM ((SELECT id, kind, debit(id) AS paid FROM accounts) UNION ALL SELECT id, 'z', debit(-id) FROM owners UNION ALL (SELECT id, kind, debit(id) AS paid FROM accounts)) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM ((SELECT id, kind, debit(id) AS paid FROM accounts) UNION SELECT id, 'z', debit(-id) FROM owners) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM ((SELECT id, kind, debit(id) AS paid FROM accounts) EXCEPT SELECT id, 'z', debit(-id) FROM owners) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id) FROM accounts LIMIT 2) s WHERE id > 1
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id) FROM accounts OFFSET 0) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT kind, debit(max(id)), count(*) FROM accounts GROUP BY kind) s WHERE kind = 'a' AND count > 1
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT DISTINCT kind, debit(length(kind)) FROM accounts) s WHERE kind = 'a'
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id), count(*) OVER () FROM accounts) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT DISTINCT ON (kind) * FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s ORDER BY kind, id) t WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id) FROM accounts WHERE id <> 1) s WHERE 10 / (id - 1) = 10
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id FROM accounts WHERE debit(id) > 0) s WHERE id = 2
DELETE FROM charges RETURNING id
WITH s AS (SELECT id, kind, debit(id) AS paid FROM accounts) SELECT * FROM s WHERE id = 2
DELETE FROM charges RETURNING id
UPDATE owners o SET id = s.id FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE s.id = o.id AND o.id = 2
DELETE FROM charges RETURNING id
INSERT INTO receipts SELECT id, paid FROM (SELECT id, kind, debit(id) AS paid FROM accounts) s WHERE id = 2
DELETE FROM charges RETURNING id
SELECT * FROM owners o LEFT JOIN (SELECT id, debit(id) FROM accounts) s ON s.id = o.id WHERE coalesce(s.id, 0) = 0
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id), count(*) OVER (PARTITION BY id) FROM accounts) s WHERE id = 2
DELETE FROM charges RETURNING id
? SELECT * FROM (SELECT id, debit(id), row_number() OVER (ORDER BY id) AS n FROM accounts) s WHERE n <= 2
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT id, debit(id) AS paid FROM accounts) s JOIN owners o ON o.id = s.id AND o.id = 2
DELETE FROM charges RETURNING id
MERGE INTO owners o USING (SELECT id, debit(id) AS paid FROM accounts) s ON o.id = s.id AND s.id = 2 WHEN MATCHED THEN UPDATE SET id = paid
DELETE FROM charges RETURNING id
MERGE INTO receipts r USING (SELECT id, debit(id) AS paid FROM accounts) s ON r.id = s.id AND s.id = 2 WHEN NOT MATCHED THEN INSERT VALUES (id, paid)
DELETE FROM charges RETURNING id
WITH p AS (SELECT 2 AS id) SELECT * FROM (SELECT id, debit(id) AS paid FROM accounts) s, p WHERE s.id = p.id
DELETE FROM charges RETURNING id
SELECT * FROM (SELECT 1 AS id, debit(1) UNION ALL SELECT 2, debit(2)) s WHERE id = 2
DELETE FROM charges RETURNING id
CREATE FUNCTION bill_all() RETURNS SETOF int LANGUAGE sql AS 'SELECT debit(id) FROM accounts'; SELECT 1 FROM bill_all() LIMIT 1
DELETE FROM charges RETURNING id
SELECT EXISTS (SELECT FROM bill_all())
DELETE FROM charges RETURNING id
DO $$ DECLARE r record; BEGIN SELECT * INTO r FROM bill_all(); END $$
DELETE FROM charges RETURNING id
? SELECT bill_all() LIMIT 1
DELETE FROM charges RETURNING id
SELECT id, sum(paid) FROM (SELECT id, debit(id) AS paid FROM accounts) s GROUP BY id HAVING grouping(id) = 0
CREATE FUNCTION hold(who int) RETURNS int LANGUAGE sql AS 'SELECT id FROM accounts WHERE id = who FOR UPDATE'
SELECT hold(id) FROM owners ORDER BY id
WITH held AS (SELECT hold(id) FROM accounts ORDER BY id) TABLE held

## A condition that goes into a view compares as it would outside (connected to it)
CREATE EXTENSION citext; CREATE TABLE bills (id int PRIMARY KEY, total numeric, terms jsonb, payer citext, code char(4))
INSERT INTO bills VALUES (1, 7.50, '{"days": "9"}', 'Mill', 'a'), (2, 12, '{"days": "30"}', 'farm', 'b')
CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
CREATE VIEW sized AS SELECT *, payer::text AS spelt, CASE WHEN total > 9 THEN 'large' ELSE 'small' END AS size, same(id) FROM bills
SELECT id FROM sized WHERE terms->>'days' < '5'
SELECT id FROM sized WHERE total::text <> '7.5'
SELECT id FROM sized WHERE total = 7.5
SELECT id FROM sized WHERE total BETWEEN 8 AND 100
SELECT id FROM sized WHERE total IN (7.5, 3)
SELECT id FROM sized WHERE total IS NOT DISTINCT FROM 7.5
SELECT id FROM sized WHERE payer = 'MILL'
SELECT id FROM sized WHERE payer::text <> 'mill'
SELECT id FROM sized WHERE spelt <> 'mill'
SELECT id FROM sized WHERE code = 'a'
SELECT id FROM sized WHERE size = 'large'
SELECT id FROM sized WHERE CASE WHEN total > 9 THEN 'large' ELSE 'small' END = 'large'
