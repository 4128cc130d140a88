CREATE TABLE a (id int PRIMARY KEY, n numeric(10,2), s varchar(10), d date)
CREATE TABLE b (id int, a_id bigint, t text, at timestamptz)
CREATE VIEW v1 AS SELECT 1, 'x' AS x, NULL AS y UNION ALL SELECT id, s, 'z' FROM a UNION SELECT a_id, t, t FROM b ORDER BY 1 LIMIT 3
CREATE VIEW v2 AS WITH x AS (SELECT id, sum(n) FROM a GROUP BY 1), y (p) AS MATERIALIZED (SELECT id FROM x) SELECT x.*, p FROM x, y WHERE p = id
CREATE VIEW v3 AS SELECT id, CASE WHEN n > 1 THEN 'a' WHEN n < 0 THEN CASE s WHEN 'x' THEN 'b' END ELSE s END AS c, 1 + CASE WHEN true THEN 1 END AS e, sum(CASE WHEN id > 0 THEN n ELSE 0 END) FROM a WHERE CASE WHEN id > 0 THEN true END GROUP BY id
CREATE VIEW v4 AS SELECT id, (SELECT max(at) FROM b WHERE a_id = a.id) AS m, ARRAY(SELECT t FROM b), (SELECT 1) FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.id = a.id) AND id IN (SELECT id FROM a) AND id NOT IN (SELECT id FROM b) AND n > ALL (SELECT id FROM b) AND NOT EXISTS (SELECT * FROM b)
CREATE VIEW v5 AS SELECT * FROM (SELECT id, n FROM a WHERE n > 0) x (i) LEFT JOIN LATERAL (SELECT count(*) FROM b WHERE b.id = i) y ON true CROSS JOIN b
CREATE VIEW v6 AS SELECT id, t, a.id AS k FROM a JOIN b USING (id)
CREATE VIEW v7 AS SELECT row_number() OVER (PARTITION BY s ORDER BY n DESC), sum(n) OVER (ORDER BY d ROWS BETWEEN 2 PRECEDING AND CURRENT ROW), lag(n, 1) OVER w, count(*) OVER (), rank() OVER (ORDER BY n + 1, lower(s)) FROM a WINDOW w AS (ORDER BY id)
CREATE VIEW v8 AS SELECT count(*) FILTER (WHERE n > 0), string_agg(s, ',' ORDER BY id DESC), array_agg(DISTINCT id) FROM a HAVING count(*) > 0 OFFSET 1
CREATE VIEW v9 AS SELECT DISTINCT ON (s, id + 1) s, n FROM a ORDER BY s, id + 1, n DESC LIMIT 5 OFFSET 2
CREATE VIEW v10 AS SELECT g, x, v.* FROM generate_series(1, 3) g, unnest(ARRAY['a']) AS u (x), (VALUES (1, 'a'), (2.5, 'b')) v (p, q)
CREATE VIEW v11 AS WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT n FROM r
CREATE VIEW v12 AS SELECT id FROM a EXCEPT (SELECT id FROM b UNION SELECT 1) INTERSECT (SELECT id FROM a ORDER BY 1 LIMIT 1)
CREATE VIEW v13 AS SELECT x.id FROM a x JOIN (b JOIN a ON a.id = b.id) ON x.id = a_id WHERE x.id IN (SELECT id FROM a UNION SELECT id FROM b WHERE id IN (SELECT id FROM b))
CREATE VIEW v14 (p, q) AS SELECT * FROM (SELECT id, s FROM a UNION ALL SELECT id, t FROM b) u
CREATE VIEW v15 AS VALUES (1, 2)
CREATE VIEW v16 AS SELECT date_trunc('month', d) AS m, id + 1 AS k, count(*), coalesce(sum(n), 0) AS c FROM a GROUP BY 1, id + 1, s::text, d::text ORDER BY count(*) DESC, 1
CREATE VIEW v17 AS SELECT a.id, unnest(ARRAY[1]), t.k FROM a, LATERAL generate_series(1, id) WITH ORDINALITY t (k, o), generate_series(1, 2)
CREATE VIEW v18 AS SELECT (SELECT CASE WHEN id > 0 THEN 1 END FROM b LIMIT 1) + 1 AS z, id = 1 OR id IN (SELECT 1) AS w FROM a LEFT JOIN (SELECT a_id FROM b GROUP BY a_id HAVING count(*) > 1 ORDER BY 1) q ON q.a_id = a.id AND n > 0
CREATE VIEW v20 AS SELECT * FROM (WITH x AS (SELECT id FROM a) SELECT id FROM x UNION SELECT id FROM x) y
CREATE VIEW v21 AS SELECT a.id, E'two\n lines' AS "it's", CASE id WHEN 1 THEN 2 END, lag(n, 1, 0) OVER (PARTITION BY id::bigint) FROM a ORDER BY 3
CREATE VIEW v22 AS SELECT current_user, coalesce(s, 'x'), extract(year FROM d), count(*) FROM a GROUP BY 2, 3, n::int FETCH FIRST 3 ROWS ONLY
CREATE SCHEMA s; CREATE TABLE s.a (id int); CREATE VIEW v23 AS SELECT s.a.id, public.a.n FROM s.a, public.a
ALTER TABLE a ADD later int; ALTER TABLE b RENAME TO renamed
SELECT pg_get_viewdef('v1'), pg_get_viewdef('v1', true)
SELECT pg_get_viewdef('v2'), pg_get_viewdef('v2', true)
SELECT pg_get_viewdef('v3'), pg_get_viewdef('v3', true)
SELECT pg_get_viewdef('v4'), pg_get_viewdef('v4', true)
SELECT pg_get_viewdef('v5'), pg_get_viewdef('v5', true)
SELECT pg_get_viewdef('v6'), pg_get_viewdef('v6', true)
SELECT pg_get_viewdef('v7'), pg_get_viewdef('v7', true)
SELECT pg_get_viewdef('v8'), pg_get_viewdef('v8', true)
SELECT pg_get_viewdef('v9'), pg_get_viewdef('v9', true)
SELECT pg_get_viewdef('v10'), pg_get_viewdef('v10', true)
SELECT pg_get_viewdef('v11'), pg_get_viewdef('v11', true)
SELECT pg_get_viewdef('v12'), pg_get_viewdef('v12', true)
SELECT pg_get_viewdef('v13'), pg_get_viewdef('v13', true)
SELECT pg_get_viewdef('v14'), pg_get_viewdef('v14', true)
SELECT pg_get_viewdef('v15'), pg_get_viewdef('v15', true)
SELECT pg_get_viewdef('v16'), pg_get_viewdef('v16', true)
SELECT pg_get_viewdef('v17'), pg_get_viewdef('v17', true)
SELECT pg_get_viewdef('v18'), pg_get_viewdef('v18', true)
SELECT pg_get_viewdef('v20'), pg_get_viewdef('v20', true)
SELECT pg_get_viewdef('v21'), pg_get_viewdef('v21', true)
SELECT pg_get_viewdef('v22'), pg_get_viewdef('v22', true)
SELECT pg_get_viewdef('v23'), pg_get_viewdef('v23', true)
CREATE VIEW exotic AS SELECT * FROM a FULL JOIN s.a AS other USING (id)
!SELECT pg_get_viewdef('exotic')
