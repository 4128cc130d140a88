## shapes that are planned in a way of their own give the same rows (connected to it)
CREATE TABLE c (id bigint PRIMARY KEY, email text UNIQUE, joined date, rate numeric); CREATE INDEX ON c (joined)
INSERT INTO c SELECT n, 'c' || n, CASE WHEN n % 7 > 0 THEN date '2026-03-01' + n END, n / 2.0 FROM generate_series(1, 40) n
CREATE TABLE p (id int PRIMARY KEY, c_id bigint, at timestamptz, cents numeric, sent boolean, status text, priority int NOT NULL, run_at int)
INSERT INTO p SELECT n, nullif(n % 50, 9), timestamptz '2026-03-01' + n * interval '13 min', n % 9 / 2.0, nullif(n % 3, 2) = 1,
  (ARRAY['new', 'retry', 'done'])[n % 4], n % 3, CASE WHEN n % 3 < 2 AND n % 500 > 0 OR n < 9 THEN n * 7 % 5003 END FROM generate_series(1, 5000) n
CREATE INDEX ON p (c_id, at); CREATE INDEX ON p (priority, run_at); CREATE INDEX ON p (at) WHERE NOT sent; CREATE INDEX ON p (at) WHERE status IN ('new', 'retry')
CREATE INDEX ON p (id) WHERE status <> 'done' AND c_id > 3; ANALYZE
CREATE VIEW b AS SELECT c_id, sum(cents) FROM p WHERE id > 3 OR id = 1 GROUP BY c_id
SELECT c.id, s.count FROM c LEFT JOIN (SELECT cents + 0.00 AS k, count(*) FROM p GROUP BY 1) s ON k = rate ORDER BY 1
SELECT c.id, s.count FROM c RIGHT JOIN (SELECT at::date AS k, count(*) FROM p GROUP BY 1) s ON k = joined ORDER BY 1, 2
SELECT u, count(id) FROM unnest(ARRAY[1, 1, NULL, 9, 2.0]) u LEFT JOIN p ON c_id = u GROUP BY 1 ORDER BY 1
SELECT id, count(*), count(u), min(v) FROM c, unnest(ARRAY[nullif(id % 2, 0)], ARRAY[nullif(id % 2, 1)]) x (u, v) GROUP BY 1 ORDER BY 1
SELECT n, count(*) FROM generate_series(5, 12) n JOIN p ON run_at = n AND n <> 7 GROUP BY 1 ORDER BY 1
SELECT id, n FROM c LEFT JOIN generate_series(5, 12) n ON n = id / 2 ORDER BY 1
SELECT id, n FROM c JOIN generate_series(id, 12) n ON n = rate * 4 ORDER BY 1
SELECT id, n FROM generate_series(38, 42) n FULL JOIN c ON n = rate * 2 ORDER BY 1, 2
SET TimeZone = 'America/New_York'
SELECT id, (SELECT max(id) FROM c WHERE joined <= p.at), (SELECT count(*) FROM c WHERE p.at < joined), (SELECT count(*) FROM c WHERE NOT joined > p.at::timestamp) FROM p WHERE id % 37 = 0 ORDER BY 1
SELECT count(*) FROM p WHERE 7::int IS NULL OR c_id = 7
SELECT count(*) FROM p WHERE NOT (7::int IS NOT NULL OR c_id = 3 OR sent)
SELECT count(*) FROM p WHERE c_id = coalesce(7, c_id) AND CASE WHEN 7::int IS NULL THEN sent ELSE c_id <> 0 AND 8 / c_id > 0 END
SELECT count(*) FROM p WHERE NULL::int IS NULL OR c_id = NULL
SELECT count(*) FROM p WHERE NOT (NULL::int IS NOT NULL OR c_id = 3 OR sent)
SELECT count(*) FROM p WHERE c_id = coalesce(NULL, c_id) AND CASE WHEN NULL::int IS NULL THEN sent ELSE c_id <> 0 AND 8 / c_id > 0 END
SELECT count(*) FROM p WHERE 8::int IS NULL OR c_id = 8
SELECT count(*) FROM p WHERE NOT (8::int IS NOT NULL OR c_id = 3 OR sent)
SELECT count(*) FROM p WHERE c_id = coalesce(8, c_id) AND CASE WHEN 8::int IS NULL THEN sent ELSE c_id <> 0 AND 8 / c_id > 0 END
CREATE FUNCTION page(who bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM p WHERE (who IS NULL OR c_id = who) AND c_id = coalesce(who, c_id)); END $$
SELECT page(w) FROM unnest(ARRAY[NULL, 7, 9, NULL, 8]) w
SELECT * FROM b WHERE c_id = ANY ('{7,8,NULL}') ORDER BY 1
SELECT * FROM b WHERE c_id <> ALL ('{7,8}') ORDER BY 1
SELECT * FROM b WHERE c_id IN (SELECT id FROM c WHERE id < 4) ORDER BY 1
SELECT * FROM b WHERE c_id NOT IN (SELECT id FROM c) ORDER BY 1
SELECT * FROM b WHERE c_id > (SELECT max(id) FROM c) ORDER BY 1
SELECT * FROM b WHERE c_id = (SELECT NULL::int) ORDER BY 1
SELECT * FROM b WHERE c_id = ANY ('{7}') OR sum > 200 ORDER BY 1
SELECT * FROM (SELECT * FROM b ORDER BY 1 LIMIT 7) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT c_id, rank() OVER (ORDER BY c_id) FROM b) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT c_id, sum(count(*)) OVER () FROM p GROUP BY 1) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT c_id, count(*) FROM p GROUP BY ROLLUP (c_id)) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT * FROM b UNION ALL SELECT * FROM b) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT c_id FROM b EXCEPT SELECT 8) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM (SELECT DISTINCT ON (sum) c_id, sum FROM b ORDER BY sum, c_id) s WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM c LEFT JOIN b ON c_id = id WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT * FROM c FULL JOIN b ON c_id = id + 3 WHERE c_id = ANY ('{6,7,8,44}') ORDER BY 1
SELECT id, sum FROM c LEFT JOIN b ON c_id = id WHERE id IN (7, 9) ORDER BY 1
SELECT id, sum FROM c LEFT JOIN b ON c_id = id AND id = 7 ORDER BY 1
SELECT id, c_id FROM b LEFT JOIN c ON c_id = id AND email = 'c7' ORDER BY 2
SELECT id, c_id FROM c FULL JOIN b ON c_id = id AND email = 'c7' ORDER BY 1, 2
SELECT d.id, sum FROM c d LEFT JOIN c ON c.id = d.id AND c.email = 'c7' LEFT JOIN b ON c_id = c.id ORDER BY 1
SELECT id FROM c WHERE EXISTS (SELECT FROM p JOIN p q ON q.id = p.id + 1 WHERE p.c_id = c.id AND q.id IN (4, 10, 57)) ORDER BY 1
SELECT id FROM c WHERE EXISTS (SELECT FROM p JOIN p q ON q.run_at = p.id WHERE p.c_id = c.id AND q.id IN (1, 2, 9) AND upper(q.status) = 'NEW') ORDER BY 1
SELECT id FROM c WHERE EXISTS (SELECT FROM p LEFT JOIN p q ON q.run_at = p.id AND q.id = 1 WHERE p.c_id = c.id) ORDER BY 1
SELECT id FROM c WHERE NOT EXISTS (SELECT FROM p, p q WHERE q.run_at = p.id AND q.id = 1 AND p.c_id = c.id) ORDER BY 1
SELECT id FROM c WHERE EXISTS (SELECT count(*) FROM p, p q WHERE q.run_at = p.id AND q.id = 1 AND p.c_id = c.id) ORDER BY 1
SELECT DISTINCT id / 9, c_id / 9, k FROM c LEFT JOIN b ON c_id = id LEFT JOIN (SELECT max(cents) * 3 AS k FROM p GROUP BY id % 9) s ON k = rate ORDER BY 1, 3 DESC, 2
SELECT id / 20, k, count(*) FROM c LEFT JOIN (SELECT DISTINCT cents * 3 AS k FROM p) s ON k = rate GROUP BY 1, 2 ORDER BY 1, k
SELECT id FROM c LEFT JOIN (SELECT DISTINCT cents * 3 AS k FROM p) s ON k = rate ORDER BY id / 30, k, id
WITH s AS (SELECT * FROM b) SELECT * FROM s, (SELECT count(*) FROM s) t WHERE c_id = ANY ('{7}')
SELECT id, sum FROM c LEFT JOIN b ON c_id = id AND c_id = ANY ('{7}') ORDER BY 1
SELECT id FROM p ORDER BY priority, run_at, id LIMIT 5 OFFSET 1660
SELECT id FROM p WHERE run_at > 3 OR sent ORDER BY priority, run_at, id LIMIT 5 OFFSET 1660
SELECT id FROM p WHERE run_at > 3 ORDER BY priority, run_at, id LIMIT 5 OFFSET 1660
SELECT id FROM p ORDER BY priority DESC, run_at DESC, id LIMIT 5
SELECT id FROM p WHERE run_at > 3 OR sent ORDER BY priority DESC, run_at DESC, id LIMIT 5
SELECT id FROM p WHERE run_at > 3 ORDER BY priority DESC, run_at DESC, id LIMIT 5
SELECT id FROM p ORDER BY priority DESC, run_at, id LIMIT 9
SELECT id FROM p WHERE run_at > 3 OR sent ORDER BY priority DESC, run_at, id LIMIT 9
SELECT id FROM p WHERE run_at > 3 ORDER BY priority DESC, run_at, id LIMIT 9
SELECT id FROM p ORDER BY priority, run_at NULLS FIRST, id LIMIT 5
SELECT id FROM p WHERE run_at > 3 OR sent ORDER BY priority, run_at NULLS FIRST, id LIMIT 5
SELECT id FROM p WHERE run_at > 3 ORDER BY priority, run_at NULLS FIRST, id LIMIT 5
SELECT count(*), min(at) FROM p WHERE sent = false
SELECT count(*), min(at) FROM p WHERE sent = true
SELECT count(*), min(at) FROM p WHERE sent IS NOT TRUE
SELECT count(*), min(at) FROM p WHERE status = 'new'
SELECT count(*), min(at) FROM p WHERE status = 'done'
SELECT count(*), min(at) FROM p WHERE status IN ('new', 'done')
SELECT count(*), min(at) FROM p WHERE status NOT IN ('new', 'retry')
SELECT count(*), min(at) FROM p WHERE status = ANY ('{new,NULL}')
SELECT count(*), min(at) FROM p WHERE status = ANY ('{new,done}')
SELECT count(*), min(at) FROM p WHERE status = ANY ('{}')
SELECT count(*), min(at) FROM p WHERE status <> ALL ('{new}')
SELECT count(*), min(at) FROM p WHERE status = 'retry' AND c_id = 3
SELECT count(*), min(at) FROM p WHERE status = 'new' OR c_id = 3
SELECT count(*) FROM p WHERE sent = $1 \bind f
SELECT count(*) FROM p WHERE sent = $1 \bind t
SELECT count(*) FROM p WHERE sent = $1 \bind f
SELECT count(*) FROM p WHERE status = ANY ($1) \bind {new}
SELECT count(*) FROM p WHERE status = ANY ($1) \bind {done}
SELECT count(*) FROM p WHERE status = ANY ($1) \bind {retry,new}
SELECT c.id, count(p.id) FROM c LEFT JOIN p ON c_id = c.id AND status = 'new' GROUP BY 1 ORDER BY 1
CREATE TABLE e (id int, c_id bigint, at timestamptz, cents numeric(9, 1)) PARTITION BY RANGE (id); CREATE INDEX ON e (at); CREATE INDEX ON e (c_id); CREATE INDEX ON e (cents)
CREATE TABLE e1 PARTITION OF e FOR VALUES FROM (0) TO (900); CREATE TABLE e2 PARTITION OF e DEFAULT
SELECT max(at), min(c_id) FROM e
INSERT INTO e SELECT id, c_id, CASE WHEN id > 1 THEN at END, cents * 3 FROM p
SELECT max(at), min(at), max(cents), min(c_id) + 1 FROM e
SELECT max(at), count(*) FROM e
SELECT id FROM e ORDER BY at DESC LIMIT 3
SELECT id FROM e WHERE c_id = 3 ORDER BY at, id LIMIT 3 OFFSET 1 FOR UPDATE
SELECT id, (SELECT email FROM c WHERE c.id = c_id) FROM e ORDER BY cents DESC, at LIMIT 3
SELECT sum(cents) FROM c JOIN e ON c_id = c.id WHERE email = 'c7'
SELECT c.id, count(e.id) FROM c LEFT JOIN e ON c_id = c.id AND email = 'c7' GROUP BY 1 ORDER BY 1
SELECT count(*), count(c.id) FROM e LEFT JOIN c ON c_id = c.id AND email = 'c7'
SELECT count(*) FROM e JOIN c ON c_id = c.id WHERE email = 'c9'
CREATE FUNCTION arrays(a int[]) RETURNS text LANGUAGE plpgsql AS $$ DECLARE i int := 1; b int[] := a; r record; t text[] := '{}'; n numeric(3, 1)[] := '{1}'; BEGIN
  SELECT a AS x INTO r; b := b || a[i + 1]; b := array_append(b, b[1]); b := b || NULL::int[]; b := b || b; b := b || ARRAY[i]; b := 0 || b; n := n || 1.26; t := t || NULL::text; t := t || '{x,y}';
  RETURN concat_ws('|', a[i - 1], a[i], a[NULL], (r.x)[2], cardinality(a), array_length(a, 1), array_upper(a, 2), b, t, n[2], pg_typeof(a[1]), (SELECT count(*) FROM c WHERE id <= a[i] AND id = ANY (a))); END $$
SELECT arrays('{3,NULL}'), arrays('{}'), arrays(NULL), arrays('{5,6,7}')
CREATE ROLE shortcuts_clerk; GRANT SELECT ON p TO shortcuts_clerk; ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON p USING (c_id = 7)
SET ROLE shortcuts_clerk
SELECT id FROM p WHERE upper(status) = 'NEW' AND 1 / (c_id - 8) < 0 ORDER BY at DESC LIMIT 3
SELECT status, id FROM p WHERE upper(status) <> 'NEW' ORDER BY run_at DESC, 2 LIMIT 3
RESET ROLE

## a subscript overflows only where its element is needed (connected to it)
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (6), (7)
CREATE FUNCTION guarded(a int[], i int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN i < 100 THEN a[i + 1] ELSE 0 END; END $$
CREATE FUNCTION fallback(a int[], i int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN coalesce(a[1], a[i + 1]); END $$
CREATE FUNCTION looked_up(a int[], i int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM t WHERE id = a[i + 1]); END $$
SELECT guarded('{5,6}', 1), guarded('{5,6}', 2), guarded('{5,6}', NULL), guarded('{5,6}', 2147483647)
SELECT fallback('{5}', 2147483647), fallback('{NULL,6}', 1), fallback('{NULL,6}', NULL)
SELECT fallback('{NULL}', 2147483647)
SELECT looked_up('{5,6}', 1), looked_up('{5,6}', NULL), looked_up(NULL, 1)
SELECT looked_up('{5,6}', 2147483647)
