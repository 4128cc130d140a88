-- One statement a line, over tables.sql. A # stands for an id, a ~ for a number, and '@' for a day.

-- Django
SELECT 1 AS a FROM invoices WHERE (customer_id = # AND NOT (status = 'void')) LIMIT 1
SELECT c.id, count(i.id) AS n FROM customers c LEFT OUTER JOIN invoices i ON (c.id = i.customer_id) GROUP BY c.id ORDER BY c.id LIMIT 20
SELECT c.id, c.name, count(i.id) AS n FROM customers c LEFT OUTER JOIN invoices i ON (c.id = i.customer_id) GROUP BY c.id ORDER BY c.id DESC LIMIT 20
SELECT c.id, c.name, sum(i.cents) FROM customers c LEFT OUTER JOIN invoices i ON (c.id = i.customer_id) GROUP BY c.id ORDER BY c.created_at DESC LIMIT 20
SELECT c.id, count(DISTINCT i.id), count(DISTINCT p.id) FROM customers c LEFT JOIN invoices i ON c.id = i.customer_id LEFT JOIN payments p ON i.id = p.invoice_id WHERE c.id IN (#, #) GROUP BY c.id
SELECT count(*) FROM (SELECT c.id AS col1 FROM customers c LEFT OUTER JOIN invoices i ON (c.id = i.customer_id) GROUP BY 1 HAVING count(i.id) > 2) subquery
SELECT DISTINCT c.id, c.email, c.name FROM customers c INNER JOIN invoices i ON (c.id = i.customer_id) WHERE i.status = 'open' ORDER BY c.id LIMIT 20
SELECT DISTINCT c.id, c.email, c.created_at FROM customers c INNER JOIN invoices i ON (c.id = i.customer_id) WHERE i.cents > 100 ORDER BY c.created_at DESC LIMIT 20
SELECT DISTINCT i.id, i.number FROM invoices i LEFT JOIN invoice_tags it ON i.id = it.invoice_id LEFT JOIN tags t ON it.tag_id = t.id WHERE (t.name = 'tag 7' OR i.number = 'INV-~') ORDER BY i.id LIMIT 20
SELECT it.invoice_id AS _prefetch_related_val, t.id, t.name FROM tags t INNER JOIN invoice_tags it ON (t.id = it.tag_id) WHERE it.invoice_id IN (#, #, #, #, #)
SELECT i.id FROM invoices i JOIN invoice_tags a ON i.id = a.invoice_id JOIN tags b ON a.tag_id = b.id JOIN invoice_tags c ON i.id = c.invoice_id JOIN tags d ON c.tag_id = d.id WHERE b.name = 'tag 7' AND d.name = 'tag 10'
SELECT i.id FROM invoices i WHERE NOT (EXISTS (SELECT 1 AS a FROM invoice_tags u1 INNER JOIN tags u2 ON (u1.tag_id = u2.id) WHERE (u2.name = 'tag 7' AND u1.invoice_id = (i.id)) LIMIT 1)) ORDER BY i.created_at DESC LIMIT 20
SELECT i.id FROM invoices i WHERE EXISTS (SELECT 1 AS a FROM invoice_tags u1 INNER JOIN tags u2 ON (u1.tag_id = u2.id) WHERE (u2.name = 'tag 7' AND u1.invoice_id = (i.id)) LIMIT 1) ORDER BY i.id
SELECT c.id FROM customers c LEFT OUTER JOIN invoices i ON (c.id = i.customer_id) WHERE i.id IS NULL ORDER BY c.created_at DESC LIMIT 20
SELECT * FROM (SELECT * FROM (SELECT id AS col1, customer_id AS col2, row_number() OVER (PARTITION BY customer_id ORDER BY created_at DESC) AS qual0 FROM invoices WHERE customer_id IN (#, #, #)) "qualify" WHERE qual0 <= 2) "qualify_mask" ORDER BY 1
SELECT id FROM invoices WHERE (created_at AT TIME ZONE 'UTC')::date = '@'
SELECT DISTINCT date_trunc('month', created_at AT TIME ZONE 'UTC') AS datetimefield FROM invoices WHERE created_at IS NOT NULL ORDER BY 1
SELECT id FROM customers WHERE upper(email::text) LIKE upper('%c~@%') OR upper(name::text) LIKE upper('%c~@%') ORDER BY id DESC LIMIT 100 /* slow */
SELECT i.id, c.email FROM invoices i INNER JOIN customers c ON (i.customer_id = c.id) ORDER BY c.email, i.id DESC LIMIT 20
SELECT i.id, c.email FROM invoices i INNER JOIN customers c ON (i.customer_id = c.id) ORDER BY i.due DESC, i.id DESC LIMIT 20
SELECT id FROM invoices ORDER BY due, id LIMIT 20
SELECT id FROM invoices ORDER BY created_at DESC, id LIMIT 20
SELECT id FROM invoices WHERE status = 'paid' ORDER BY created_at DESC LIMIT 20
SELECT id FROM invoices WHERE status IN ('paid', 'open') ORDER BY id DESC LIMIT 20
SELECT id FROM invoices WHERE status = 'paid' ORDER BY id DESC LIMIT 20
SELECT id FROM invoices WHERE status = 'open' ORDER BY id DESC LIMIT 20
SELECT min(created_at) AS first, max(created_at) AS last FROM invoices WHERE status = 'paid' /* slow */
SELECT min(created_at), max(created_at) FROM invoices WHERE cents > 10 /* slow */
SELECT max(created_at) FROM invoices WHERE status = 'paid' /* slow */
SELECT DISTINCT status FROM invoices ORDER BY status
SELECT count(*) AS __count FROM invoices i LEFT OUTER JOIN customers c ON (i.customer_id = c.id)
SELECT id FROM invoices WHERE id = # LIMIT 21 FOR UPDATE
SELECT i.id FROM invoices i INNER JOIN customers c ON (i.customer_id = c.id) WHERE c.email = 'c~@example.test' ORDER BY i.id LIMIT 1 FOR UPDATE OF i
(SELECT id, created_at FROM invoices) UNION ALL (SELECT id, created_at FROM payments) ORDER BY 2 DESC, 1 LIMIT 20
(SELECT id FROM invoices WHERE customer_id = #) UNION (SELECT id FROM invoices WHERE due = '@') ORDER BY 1
UPDATE invoices SET cents = (CASE WHEN (id = #) THEN 1 WHEN (id = #) THEN 2 ELSE cents END)::bigint WHERE id IN (#, #)
UPDATE invoices SET status = 'void' WHERE id IN (SELECT u0.id FROM invoices u0 INNER JOIN customers u1 ON (u0.customer_id = u1.id) WHERE u1.email = 'c~@example.test')
UPDATE invoices SET cents = (SELECT coalesce(sum(u0.cents), 0) FROM payments u0 WHERE u0.invoice_id = (invoices.id)) WHERE due = '@'
INSERT INTO tags (id, name) SELECT * FROM unnest('{#,#}'::ID_TYPE[], '{a,b}'::varchar[]) ON CONFLICT DO NOTHING
DELETE FROM invoice_tags WHERE (invoice_id = # AND tag_id IN (#, #))
DELETE FROM lines WHERE (invoice_id, position) IN ((#, 0), (#, 1))
SELECT cents FROM lines WHERE (invoice_id, position) IN ((#, 0), (#, 1), (#, 1))

-- Rails
SELECT id FROM customers ORDER BY id ASC LIMIT 1
SELECT id, name FROM customers WHERE deleted_at IS NULL AND id > # ORDER BY id ASC LIMIT 1000
SELECT 1 AS one FROM customers WHERE lower(email) = lower('C~@example.test') AND id != # LIMIT 1
SELECT id FROM comments WHERE subject_type = 'Invoice' AND subject_id IN (#, #, #)
SELECT id FROM comments WHERE subject_type = 'Invoice' AND subject_id = # ORDER BY created_at DESC LIMIT 1
SELECT id FROM comments WHERE subject_id = #
SELECT id FROM comments WHERE (subject_type = 'Invoice' AND subject_id = # OR subject_type = 'Customer' AND subject_id = #)
SELECT i.id, m.id FROM invoices i INNER JOIN comments m ON m.subject_type = 'Invoice' AND m.subject_id = i.id WHERE i.customer_id = #
SELECT i.id, m.id FROM invoices i LEFT OUTER JOIN comments m ON m.subject_type = 'Invoice' AND m.subject_id = i.id ORDER BY i.created_at DESC, m.id LIMIT 20
SELECT id FROM comments WHERE is_read = FALSE ORDER BY created_at DESC LIMIT 20
SELECT id FROM comments WHERE is_read = TRUE ORDER BY created_at DESC LIMIT 20
SELECT count(*) FROM comments WHERE NOT is_read /* slow */
SELECT count(*) FROM comments WHERE is_read IS FALSE
SELECT id FROM comments WHERE data ->> 'ref' = 'r~'
SELECT id FROM comments WHERE data @> '{"ref": "r~"}'
SELECT id FROM comments WHERE parent_id IS NULL ORDER BY created_at LIMIT 5
SELECT id FROM comments WHERE (parent_id IN (#, #) OR parent_id IS NULL)
SELECT id FROM comments ORDER BY created_at DESC NULLS LAST LIMIT 20
SELECT id FROM comments ORDER BY created_at DESC, id DESC LIMIT 20
SELECT DISTINCT i.created_at AS alias_0, i.id FROM invoices i LEFT OUTER JOIN payments p ON p.invoice_id = i.id ORDER BY i.created_at DESC LIMIT 20
SELECT DISTINCT c.id FROM customers c LEFT OUTER JOIN invoices i ON i.customer_id = c.id WHERE i.status = 'paid' ORDER BY c.id LIMIT 20 /* slow */
SELECT count(DISTINCT c.id) FROM customers c LEFT OUTER JOIN invoices i ON i.customer_id = c.id WHERE c.country = 'k3'
SELECT count(*) FROM (SELECT 1 AS one FROM invoices WHERE status = 'paid' LIMIT 25 OFFSET 50) subquery_for_count
SELECT count(*) AS count_all, status FROM invoices GROUP BY status
SELECT id FROM invoices WHERE id IN (#, #, #) ORDER BY CASE WHEN id = # THEN 1 ELSE 2 END, id
SELECT id FROM customers WHERE id NOT IN (SELECT customer_id FROM invoices) ORDER BY created_at DESC LIMIT 5
SELECT id FROM customers WHERE id IN (SELECT customer_id FROM invoices) ORDER BY id LIMIT 20
SELECT id FROM invoices WHERE customer_id IN (SELECT id FROM customers WHERE deleted_at IS NULL) ORDER BY created_at DESC LIMIT 20
SELECT id FROM invoices WHERE number = 'INV-~' AND customer_id IN (SELECT id FROM customers WHERE deleted_at IS NULL)
SELECT id FROM payments WHERE id = # AND invoice_id IN (SELECT id FROM invoices WHERE status = 'paid')
SELECT id FROM payments WHERE created_at BETWEEN '@' AND date '@' + 1 AND invoice_id IN (SELECT id FROM invoices WHERE cents > 10)
SELECT 1 AS one FROM invoices WHERE customer_id IN (SELECT id FROM customers WHERE deleted_at IS NULL) LIMIT 1 /* slow */
UPDATE invoices SET cents = coalesce(cents, 0) + 1 WHERE id = # AND cents >= 0
UPDATE invoices SET status = 'late' WHERE id IN (SELECT id FROM invoices WHERE status = 'open' ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED)
UPDATE invoices SET cents = 0 WHERE id = # AND customer_id IN (SELECT id FROM customers WHERE deleted_at IS NULL)
INSERT INTO lines (invoice_id, position, cents) VALUES (#, 0, 1), (#, 5, 2) ON CONFLICT (invoice_id, position) DO UPDATE SET cents = excluded.cents RETURNING position
DELETE FROM comments WHERE id IN (SELECT id FROM comments WHERE created_at < '@' ORDER BY created_at LIMIT 100)

-- SQLAlchemy
SELECT count(*) AS count_1 FROM (SELECT i.id AS i_id, i.number AS i_number, c.email AS c_email FROM invoices i LEFT OUTER JOIN customers c ON c.id = i.customer_id WHERE i.status = 'open') AS anon_1
SELECT anon_1.id, p.id FROM (SELECT id, created_at FROM invoices ORDER BY created_at DESC LIMIT 10) AS anon_1 LEFT OUTER JOIN payments AS p ON anon_1.id = p.invoice_id ORDER BY anon_1.created_at DESC, p.id
SELECT anon_1.id, t.name FROM (SELECT id FROM invoices WHERE customer_id = # LIMIT 10) AS anon_1 LEFT OUTER JOIN (invoice_tags AS it JOIN tags AS t ON t.id = it.tag_id) ON anon_1.id = it.invoice_id
SELECT i.id, t.name FROM invoices i LEFT OUTER JOIN (invoice_tags AS it JOIN tags AS t ON t.id = it.tag_id) ON i.id = it.invoice_id WHERE i.id = #
SELECT i.id, t.name FROM invoices i LEFT OUTER JOIN (invoice_tags AS it JOIN tags AS t ON t.id = it.tag_id) ON i.id = it.invoice_id WHERE i.due = '@'
SELECT c.id, p.id FROM customers c LEFT OUTER JOIN (invoices i JOIN payments p ON p.invoice_id = i.id) ON c.id = i.customer_id WHERE c.email = 'c~@example.test'
SELECT c.id, p.id FROM customers c JOIN (invoices i JOIN payments p ON p.invoice_id = i.id) ON c.id = i.customer_id WHERE c.email = 'c~@example.test'
SELECT i.id, anon_1.id FROM (SELECT DISTINCT id FROM customers WHERE email = 'c~@example.test') AS anon_1 JOIN invoices i ON anon_1.id = i.customer_id
SELECT id FROM invoices i WHERE EXISTS (SELECT 1 FROM tags t, invoice_tags it WHERE i.id = it.invoice_id AND t.id = it.tag_id AND t.name = 'tag 7')
SELECT id FROM payments p WHERE EXISTS (SELECT 1 FROM invoices i WHERE i.id = p.invoice_id AND (EXISTS (SELECT 1 FROM customers c WHERE c.id = i.customer_id AND c.email = 'c~@example.test')))
SELECT id FROM customers c WHERE (EXISTS (SELECT 1 FROM invoices i WHERE c.id = i.customer_id AND i.number = 'INV-~'))
SELECT id FROM customers c WHERE EXISTS (SELECT 1 FROM invoices i WHERE c.id = i.customer_id AND i.number IN ('INV-~', 'INV-~'))
SELECT id FROM customers c WHERE EXISTS (SELECT 1 FROM invoices i WHERE c.id = i.customer_id AND i.created_at >= '@' AND i.created_at < date '@' + 1) /* slow */
SELECT c.id, anon_1.n FROM customers c LEFT OUTER JOIN (SELECT customer_id, count(*) AS n FROM invoices GROUP BY customer_id) AS anon_1 ON c.id = anon_1.customer_id ORDER BY c.id LIMIT 20
WITH RECURSIVE tree(id) AS (SELECT id FROM comments WHERE id = # UNION ALL SELECT m.id FROM comments m, tree WHERE m.parent_id = tree.id) SELECT m.id FROM comments m JOIN tree ON m.id = tree.id
WITH RECURSIVE up AS (SELECT id, parent_id FROM comments WHERE id = # UNION SELECT m.id, m.parent_id FROM comments m JOIN up ON m.id = up.parent_id) SELECT id FROM up
UPDATE invoices SET status = 'void' FROM customers WHERE customers.id = invoices.customer_id AND customers.email = 'c~@example.test'
UPDATE invoices SET cents = v.cents FROM (VALUES (#::ID_TYPE, 1), (#::ID_TYPE, 2)) AS v (id, cents) WHERE invoices.id = v.id
DELETE FROM payments USING invoices WHERE invoices.id = payments.invoice_id AND invoices.customer_id = #
DELETE FROM payments WHERE EXISTS (SELECT 1 FROM invoices i WHERE i.id = payments.invoice_id AND i.customer_id = #)

-- Prisma
SELECT id FROM invoices WHERE (id = # AND 1=1) LIMIT 1 OFFSET 0
SELECT id FROM invoices WHERE id >= (SELECT id FROM invoices WHERE (id) = (#)) ORDER BY id ASC LIMIT 20 OFFSET 1
SELECT i.id FROM invoices i, (SELECT created_at AS at FROM invoices WHERE (id) = (#)) AS order_cmp WHERE i.created_at <= order_cmp.at ORDER BY i.created_at DESC LIMIT 20 OFFSET 1
SELECT id FROM invoices WHERE ((created_at = (SELECT created_at FROM invoices WHERE number = 'INV-9000') AND id <= (SELECT id FROM invoices WHERE number = 'INV-9000')) OR (created_at < (SELECT created_at FROM invoices WHERE number = 'INV-9000'))) ORDER BY created_at DESC, id DESC LIMIT 20 OFFSET 1
SELECT c.id, coalesce(aggr._aggr_count, 0) FROM customers c LEFT JOIN (SELECT customer_id, count(*) AS _aggr_count FROM invoices WHERE 1=1 GROUP BY customer_id) AS aggr ON (c.id = aggr.customer_id) WHERE (c.email = 'c~@example.test' AND 1=1) LIMIT 1 OFFSET 0
SELECT c.id FROM customers c LEFT JOIN (SELECT customer_id, count(*) AS n FROM invoices GROUP BY customer_id) AS aggr ON (c.id = aggr.customer_id) ORDER BY coalesce(aggr.n, 0) DESC, c.id LIMIT 10
SELECT id FROM customers WHERE (id) IN (SELECT t1.customer_id FROM invoices AS t1 WHERE (t1.status = 'open' AND t1.customer_id IS NOT NULL)) ORDER BY id LIMIT 10
SELECT id FROM customers WHERE id = # AND (id) NOT IN (SELECT t1.customer_id FROM invoices AS t1 WHERE ((NOT t1.status = 'paid') AND t1.customer_id IS NOT NULL))
SELECT id FROM customers WHERE email = 'c~@example.test' AND (id) IN (SELECT t0.id FROM customers AS t0 INNER JOIN invoices AS j0 ON (j0.customer_id) = (t0.id) WHERE (j0.cents > 10 AND t0.id IS NOT NULL))
SELECT i.id FROM invoices i LEFT JOIN customers AS j1 ON (j1.id) = (i.customer_id) WHERE (j1.email = 'c~@example.test' AND (j1.id IS NOT NULL)) OFFSET 0
SELECT i.id FROM invoices i LEFT JOIN customers AS j1 ON (j1.id) = (i.customer_id) WHERE (lower(j1.email) = 'c~@example.test')
SELECT count(*) FROM (SELECT id FROM invoices WHERE customer_id = # OFFSET 0) AS sub
SELECT t1.id, r.n FROM customers AS t1 LEFT JOIN LATERAL (SELECT jsonb_array_length(coalesce(jsonb_agg(data), '[]')) AS n FROM (SELECT t4.data FROM (SELECT jsonb_build_object('id', t3.id) AS data FROM (SELECT t2.* FROM invoices AS t2 WHERE t1.id = t2.customer_id) AS t3) AS t4) AS t5) AS r ON true ORDER BY t1.created_at DESC LIMIT 20
SELECT t1.id, r.data FROM invoices AS t1 LEFT JOIN LATERAL (SELECT jsonb_build_object('email', t2.email) AS data FROM customers AS t2 WHERE t1.customer_id = t2.id LIMIT 1) AS r ON true ORDER BY t1.id LIMIT 20

-- Hibernate
SELECT i1_0.id, c1_0.email FROM invoices i1_0 JOIN customers c1_0 ON c1_0.id = i1_0.customer_id ORDER BY i1_0.created_at DESC OFFSET 40 ROWS FETCH FIRST 20 ROWS ONLY
SELECT count(i1_0.id) FROM invoices i1_0 LEFT JOIN customers c1_0 ON c1_0.id = i1_0.customer_id WHERE i1_0.due = '@'
SELECT p1_0.id FROM payments p1_0 WHERE p1_0.invoice_id = ANY ('{#,#,#}')
SELECT p1_0.id FROM payments p1_0 WHERE p1_0.invoice_id IN (SELECT i1_0.id FROM invoices i1_0 WHERE i1_0.due = '@')
SELECT c.id, i.id, p.id, l.position FROM customers c LEFT JOIN invoices i ON c.id = i.customer_id LEFT JOIN payments p ON i.id = p.invoice_id LEFT JOIN lines l ON i.id = l.invoice_id WHERE c.id = #
SELECT e.id, e.clazz_ FROM (SELECT id, created_at, 1 AS clazz_ FROM invoices UNION ALL SELECT id, created_at, 2 AS clazz_ FROM payments) e WHERE e.id = #
SELECT m.id, e.clazz_ FROM comments m LEFT JOIN (SELECT id, 1 AS clazz_ FROM invoices UNION ALL SELECT id, 2 AS clazz_ FROM customers) e ON e.id = m.subject_id WHERE m.id = #
SELECT c.id FROM customers c WHERE (SELECT count(1) FROM invoices i WHERE c.id = i.customer_id) > 2 ORDER BY c.id FETCH FIRST 10 ROWS ONLY
SELECT i.id FROM invoices i WHERE i.created_at = (SELECT max(j.created_at) FROM invoices j WHERE j.customer_id = i.customer_id) AND i.due = '@'
SELECT i.id FROM invoices i WHERE i.cents >= ALL (SELECT j.cents FROM invoices j WHERE j.status = 'open')
SELECT i.id FROM invoices i WHERE i.number LIKE 'INV-~%' ESCAPE ''
DELETE FROM invoice_tags WHERE invoice_id IN (SELECT i.id FROM invoices i WHERE i.customer_id = #)
DELETE FROM lines l WHERE EXISTS (SELECT 1 FROM invoices i WHERE i.id = l.invoice_id AND (i.due = '@'))
MERGE INTO lines AS t USING (SELECT #::ID_TYPE invoice_id, 1 AS position, 5 cents) AS s ON (t.invoice_id = s.invoice_id AND t.position = s.position) WHEN NOT MATCHED THEN INSERT VALUES (s.invoice_id, s.position, s.cents) WHEN MATCHED THEN UPDATE SET cents = s.cents

-- Reports
SELECT c.country, count(*), sum(i.cents) FROM invoices i JOIN customers c ON c.id = i.customer_id WHERE i.created_at >= '@' GROUP BY 1 ORDER BY 1
SELECT d::date, count(i.id) FROM generate_series(timestamptz '@', timestamptz '@' + interval '30 days', '1 day') d LEFT JOIN invoices i ON i.created_at >= d AND i.created_at < d + interval '1 day' GROUP BY 1 ORDER BY 1
SELECT d::date, count(i.id) FROM generate_series(date '2024-01-01', date '2024-12-31', '1 day') d LEFT JOIN invoices i ON i.created_at::date = d::date GROUP BY 1 ORDER BY 1
SELECT id, sum(cents) OVER (ORDER BY created_at) FROM invoices ORDER BY created_at LIMIT 20
SELECT id, lag(cents) OVER (PARTITION BY customer_id ORDER BY created_at) FROM invoices WHERE customer_id = # ORDER BY created_at
SELECT id, count(*) OVER () FROM invoices WHERE status = 'paid' ORDER BY created_at DESC LIMIT 20
SELECT id, row_number() OVER (ORDER BY created_at DESC) FROM invoices ORDER BY created_at DESC LIMIT 20
SELECT DISTINCT ON (customer_id) customer_id, id FROM invoices ORDER BY customer_id, created_at LIMIT 20 /* slow */
SELECT DISTINCT ON (customer_id) customer_id, id FROM invoices WHERE customer_id IN (#, #) ORDER BY customer_id, created_at DESC
SELECT customer_id, sum(cents) FROM invoices GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10
SELECT customer_id, sum(cents) FROM invoices GROUP BY 1 ORDER BY 1 DESC LIMIT 10
SELECT status, extract(year FROM due), sum(cents) FROM invoices GROUP BY ROLLUP (1, 2) ORDER BY 1, 2
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cents), count(DISTINCT customer_id) FROM invoices
SELECT count(*) FROM invoices i WHERE cents > (SELECT avg(cents) FROM invoices j WHERE j.customer_id = i.customer_id)
SELECT count(*) FROM invoices i JOIN (SELECT invoice_id, sum(cents) AS paid FROM payments GROUP BY 1) p ON p.invoice_id = i.id WHERE p.paid < i.cents
WITH paid AS (SELECT invoice_id, sum(cents) AS cents FROM payments GROUP BY 1) SELECT i.id, paid.cents FROM invoices i LEFT JOIN paid ON paid.invoice_id = i.id WHERE i.customer_id = #
WITH paid AS (SELECT invoice_id, sum(cents) AS cents FROM payments GROUP BY 1) SELECT i.id, paid.cents FROM invoices i LEFT JOIN paid ON paid.invoice_id = i.id ORDER BY i.id, paid.cents
WITH paid AS (SELECT invoice_id, sum(cents) AS cents FROM payments GROUP BY 1) SELECT * FROM paid WHERE invoice_id = ANY ('{#,#}')
WITH firsts AS (SELECT customer_id, min(created_at) AS at FROM invoices GROUP BY 1) SELECT date_trunc('month', f.at), count(DISTINCT i.customer_id) FROM firsts f JOIN invoices i USING (customer_id) GROUP BY 1 ORDER BY 1
SELECT count(*) FROM payments a JOIN payments b ON a.reference = b.reference AND a.id < b.id
SELECT count(*) FROM invoices i FULL JOIN payments p ON p.reference = i.number WHERE i.id IS NULL OR p.id IS NULL
SELECT count(*) FROM invoices i JOIN payments p ON p.invoice_id = i.id OR p.reference = i.number WHERE i.customer_id = #
SELECT count(*) FROM (SELECT id FROM invoices EXCEPT SELECT invoice_id FROM payments) s
SELECT count(*) FROM invoices WHERE (customer_id, created_at) IN (SELECT customer_id, max(created_at) FROM invoices GROUP BY 1)
SELECT count(*) FROM payments p WHERE NOT EXISTS (SELECT 1 FROM payments q WHERE q.cents = p.cents AND q.created_at > p.created_at)
SELECT count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM payments p WHERE lower(p.reference) = lower(c.name))
SELECT count(*) FROM customers c WHERE c.country = 'k3' OR EXISTS (SELECT 1 FROM invoices i WHERE i.cents::text = c.name)
DELETE FROM payments a USING payments b WHERE a.reference = b.reference AND a.created_at < b.created_at
UPDATE invoices i SET cents = p.paid FROM (SELECT invoice_id, sum(cents) AS paid FROM payments GROUP BY 1) p WHERE p.invoice_id = i.id AND i.status = 'open'
INSERT INTO lines SELECT id, 9, cents FROM invoices i WHERE status = 'open' AND NOT EXISTS (SELECT 1 FROM lines l WHERE l.invoice_id = i.id AND l.position = 9)
WITH due AS (SELECT id FROM invoices WHERE status = 'open' ORDER BY due, id LIMIT 10 FOR UPDATE SKIP LOCKED) UPDATE invoices SET status = 'late' FROM due WHERE invoices.id = due.id

-- Pages, searches and batches of any framework
SELECT i.id, c.email FROM invoices i JOIN customers c ON i.customer_id = c.id WHERE i.status = 'paid' ORDER BY i.created_at DESC LIMIT 20
SELECT i.id, c.email FROM invoices i LEFT JOIN customers c ON i.customer_id = c.id WHERE i.status = 'paid' ORDER BY i.id DESC LIMIT 20
SELECT i.id FROM invoices i JOIN customers c ON i.customer_id = c.id WHERE c.deleted_at IS NULL ORDER BY i.id LIMIT 20
SELECT i.id FROM invoices i JOIN customers c ON i.customer_id = c.id WHERE c.country = 'k3' ORDER BY i.created_at DESC LIMIT 20
SELECT i.id, c.email FROM invoices i JOIN customers c ON i.customer_id = c.id ORDER BY c.created_at, i.id LIMIT 20
SELECT i.id, c.email FROM invoices i JOIN customers c ON i.customer_id = c.id ORDER BY c.email LIMIT 20
SELECT i.id, c.email FROM invoices i LEFT JOIN customers c ON i.customer_id = c.id ORDER BY c.email, i.id LIMIT 20
SELECT id FROM invoices WHERE status = 'paid' AND created_at < '@' ORDER BY created_at DESC LIMIT 20
SELECT id FROM invoices WHERE status = 'open' ORDER BY created_at LIMIT 1
SELECT id FROM invoices WHERE status = 'paid' ORDER BY created_at LIMIT 1 FOR UPDATE SKIP LOCKED /* slow */
SELECT id FROM invoices WHERE status = 'paid' AND id > # ORDER BY id LIMIT 1000
SELECT id, notes FROM invoices ORDER BY id
SELECT id FROM invoices WHERE id::text = 'x'
SELECT id FROM invoices WHERE customer_id = # OR customer_id IN (SELECT id FROM customers WHERE email = 'c~@example.test')
SELECT id FROM invoices WHERE customer_id = # AND (status = 'open' OR due < '@') ORDER BY id DESC LIMIT 10
SELECT id FROM invoices WHERE customer_id IN (#, #, #) ORDER BY created_at DESC LIMIT 10
SELECT id FROM invoices WHERE customer_id IN (#, #, #) ORDER BY id LIMIT 10
SELECT id FROM invoices WHERE customer_id = ANY ('{#,#}') ORDER BY id LIMIT 10
SELECT id FROM invoices WHERE due BETWEEN '@' AND date '@' + 1 ORDER BY created_at DESC LIMIT 10
SELECT id FROM invoices WHERE created_at > '2025-09-16' ORDER BY id LIMIT 100
SELECT id FROM invoices WHERE created_at > '2025-09-16' ORDER BY id /* slow */
SELECT customer_id, count(*) FROM invoices WHERE created_at > '2025-09-16' GROUP BY 1 /* slow */
SELECT customer_id, count(*) FROM invoices WHERE created_at >= '@' AND created_at < date '@' + 1 GROUP BY 1
SELECT status, count(*) FROM invoices WHERE created_at >= '@' AND created_at < date '@' + 1 GROUP BY 1
SELECT c.id, count(*) FROM customers c JOIN invoices i ON i.customer_id = c.id WHERE i.created_at >= '@' AND i.created_at < date '@' + 1 GROUP BY c.id
SELECT c.id, count(*) FROM customers c JOIN invoices i ON i.customer_id = c.id WHERE i.status = 'open' GROUP BY c.id ORDER BY c.id
SELECT DISTINCT customer_id FROM invoices WHERE due = '@'
SELECT id FROM payments WHERE invoice_id IS NULL ORDER BY id LIMIT 5
SELECT id FROM payments WHERE invoice_id IS NOT DISTINCT FROM #
SELECT id FROM customers WHERE lower(email) IN ('c~@example.test', 'x') ORDER BY id LIMIT 5
SELECT id FROM customers WHERE lower(email) LIKE 'c~@%'
SELECT id FROM customers WHERE email = ANY (ARRAY['c~@example.test', 'x']::varchar[])
SELECT id FROM customers WHERE email::text = 'c~@example.test'::varchar
SELECT id FROM invoices WHERE (due, id) > ('@', #) ORDER BY due, id LIMIT 20
SELECT id FROM invoices WHERE (customer_id, created_at) > (#, '@') ORDER BY customer_id, created_at LIMIT 20
SELECT id FROM invoices WHERE (customer_id, number) IN (SELECT id, name FROM customers WHERE id = #)
SELECT position FROM lines WHERE (invoice_id, position) IN (VALUES (#::ID_TYPE, 0), (#::ID_TYPE, 1))
SELECT i.id, (SELECT array_agg(t.name ORDER BY t.name) FROM tags t JOIN invoice_tags it ON it.tag_id = t.id WHERE it.invoice_id = i.id) FROM invoices i ORDER BY i.created_at DESC LIMIT 20
SELECT i.id, count(it.id) FROM invoices i LEFT JOIN invoice_tags it ON it.invoice_id = i.id WHERE i.status = 'open' GROUP BY i.id ORDER BY i.created_at DESC LIMIT 20
SELECT c.id, s.n FROM customers c JOIN (SELECT customer_id, count(*) AS n FROM invoices GROUP BY 1) s ON s.customer_id = c.id ORDER BY c.id LIMIT 20 /* slow */
SELECT i.id, s.n FROM customers c JOIN invoices i ON i.customer_id = c.id LEFT JOIN (SELECT invoice_id, count(*) AS n FROM payments GROUP BY 1) s ON s.invoice_id = i.id WHERE c.email = 'c~@example.test'
SELECT i.id, s.n FROM invoices i JOIN customers c ON i.customer_id = c.id LEFT JOIN (SELECT invoice_id, count(*) AS n FROM payments GROUP BY 1) s ON s.invoice_id = i.id ORDER BY i.id LIMIT 20
SELECT id FROM (SELECT id, created_at FROM invoices UNION ALL SELECT id, created_at FROM payments) e WHERE created_at < '@' ORDER BY created_at DESC, id LIMIT 20 /* slow */
SELECT count(*) FROM (SELECT id FROM invoices UNION SELECT id FROM payments) e WHERE id = #
SELECT i.id FROM customers c RIGHT JOIN invoices i ON i.customer_id = c.id WHERE i.number = 'INV-~'
SELECT i.id FROM invoices i WHERE EXISTS (SELECT 1 FROM payments p WHERE p.invoice_id = i.id AND p.id = #) OR i.id = #
SELECT id FROM invoices i WHERE id = # AND NOT id IN (SELECT invoice_id FROM invoice_tags)
WITH s AS (SELECT * FROM invoices) SELECT count(*) FROM s WHERE id = #
WITH page AS (SELECT id FROM customers ORDER BY id LIMIT 20) SELECT page.id, sum(i.cents) FROM page LEFT JOIN invoices i ON i.customer_id = page.id GROUP BY 1
WITH ids AS (SELECT id FROM customers WHERE email = 'c~@example.test') SELECT count(*) FROM invoices WHERE customer_id IN (SELECT id FROM ids)
WITH gone AS (DELETE FROM invoices WHERE customer_id = # RETURNING id) DELETE FROM payments WHERE invoice_id IN (SELECT id FROM gone)
WITH gone AS (DELETE FROM invoices WHERE customer_id = # RETURNING id) DELETE FROM payments USING gone WHERE invoice_id = gone.id
UPDATE invoices i SET cents = u.cents FROM unnest('{#,#}'::ID_TYPE[], '{1,2}'::int[]) u (id, cents) WHERE i.id = u.id
UPDATE invoices i SET cents = p.cents FROM payments p WHERE p.invoice_id = i.id AND p.created_at >= '@' AND p.created_at < date '@' + 1
UPDATE invoices i SET cents = 1 FROM customers c WHERE c.id = i.customer_id AND i.created_at >= '@' AND i.created_at < date '@' + 1
UPDATE customers c SET name = 'x' FROM invoices i WHERE c.id = i.customer_id AND i.status = 'open'
UPDATE customers c SET name = 'x' FROM invoices i WHERE c.id = i.customer_id AND i.id IN (#, #)
UPDATE lines l SET cents = v.cents FROM (VALUES (#::ID_TYPE, 0, 1), (#::ID_TYPE, 1, 2)) v (id, position, cents) WHERE l.invoice_id = v.id AND l.position = v.position
UPDATE invoice_tags l SET tag_id = l.tag_id FROM (VALUES (#::ID_TYPE), (#::ID_TYPE)) v (id) WHERE l.id = v.id
DELETE FROM comments WHERE subject_type = 'Invoice' AND subject_id IN (SELECT id FROM invoices WHERE customer_id = #)
DELETE FROM payments p WHERE created_at < '2024-01-03' AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.id = p.invoice_id)
MERGE INTO invoices i USING (VALUES (#::ID_TYPE, 1), (#::ID_TYPE, 2)) v (id, cents) ON i.id = v.id WHEN MATCHED THEN UPDATE SET cents = v.cents
INSERT INTO tags SELECT #, 'x' WHERE NOT EXISTS (SELECT 1 FROM invoices WHERE number = 'x')
SELECT id FROM customers WHERE id = # AND id IN (SELECT customer_id FROM invoices GROUP BY 1 HAVING sum(cents) > 20000)
SELECT id FROM invoices WHERE customer_id IN (SELECT id FROM customers WHERE email LIKE 'c~@%') ORDER BY id LIMIT 20
