## An error in a constant fails the statement, though no row needs it
CREATE TABLE t (id serial PRIMARY KEY, v smallint NOT NULL, w text UNIQUE)
SELECT 1 / 0 FROM t
SELECT id FROM t ORDER BY 1 / 0
SELECT sum(v + 2147483647 * 2) FROM t
UPDATE t SET v = 99999
UPDATE t SET v = v + 1 / 0 WHERE id = -1
DELETE FROM t WHERE id = 1 AND v IN (1, 1 / 0)
DELETE FROM t RETURNING 1 / 0
INSERT INTO t (v) VALUES (1), (99999)
INSERT INTO t (v) VALUES (1), (1 / 0)
INSERT INTO t (v, w) VALUES (1, 'a') ON CONFLICT (w) DO UPDATE SET v = 99999
INSERT INTO t (v) VALUES (1) RETURNING id
UPDATE t SET v = CASE WHEN id < 0 THEN 1 / 0 ELSE 3 END
UPDATE t SET v = CASE id WHEN 0 THEN 1 / 0 ELSE 3 END
UPDATE t SET v = coalesce(v, 1 / 0)
UPDATE t SET v = $1::int / $2::int WHERE id < 0 \bind 1|0
CREATE TABLE d (a int, b varchar(2) DEFAULT 'abc')
INSERT INTO d (a) SELECT 1 WHERE false
INSERT INTO d SELECT 1, 'b'
TABLE t

## But not if it is dead
CREATE TABLE t (id int PRIMARY KEY, v int)
INSERT INTO t VALUES (1, 1)
SELECT CASE WHEN 0 = 0 THEN 0 ELSE 1 / 0 END, CASE 1 WHEN 2 THEN 1 / 0 END, coalesce(1, 1 / 0) FROM t
SELECT CASE WHEN v = NULL THEN 1 / 0 END, CASE WHEN v > 0 AND false THEN 1 / 0 END FROM t
SELECT CASE WHEN $1::int = 0 THEN 0 ELSE 10 / $1::int END FROM t \bind 0
SELECT CASE WHEN n = 0 THEN 0 ELSE 1 / 0 END FROM (SELECT 0 n) s
WITH s AS (SELECT 0 n) SELECT coalesce(n, 1 / 0) FROM s
WITH unread AS (SELECT 1 / 0) SELECT 1
SELECT a FROM (SELECT 1 a, 1 / 0 b) s
SELECT EXISTS (SELECT 1 / 0 FROM t)
SELECT true OR 1 / 0 = 1, false AND 1 / 0 = 1
PREPARE p (int) AS SELECT CASE WHEN v = $1 THEN 1 / 0 END FROM t
EXECUTE p (NULL)

## A column's collation says what is a letter
CREATE TABLE t (a text COLLATE "C", b text, c char(2) COLLATE "POSIX", g text GENERATED ALWAYS AS (upper(a)) STORED)
CREATE UNIQUE INDEX ON t (lower(a))
INSERT INTO t VALUES ('éa', 'é', 'x'), ('ÉA', 'É', 'y')
INSERT INTO t VALUES ('éA')
SELECT upper(a), lower(a), upper(b), g, upper(a || b), upper(a COLLATE "default"), upper(b COLLATE "C") FROM t ORDER BY b
SELECT upper(a), upper(coalesce(b, a)) FROM (SELECT a, b FROM t) s ORDER BY 1
SELECT upper(max(a)) FROM t
SELECT a ~ 'a$', a LIKE 'é%', c ILIKE 'X%', c ~ '\w', initcap(c) FROM t ORDER BY b
? SELECT a ILIKE 'ÉA' FROM t ORDER BY b
? SELECT a ~ '^\w' FROM t ORDER BY b
? SELECT initcap(a) FROM t ORDER BY b

## Groups that could be matched in two ways, and powers that could be rounded in two
? SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
? SELECT regexp_replace('Mrs X', '^(Mr|Mrs)(.*)$', '\2')
? SELECT substring('abc' FROM '(?:a|ab)(.*)')
SELECT regexp_replace('Mrs X', '^(Mrs|Mr)(.*)$', '\2'), regexp_match('12', '(\d+)|(\w+)'), regexp_match('b', '(a)|(b)')
? SELECT 1.00000000000000000001 ^ 0.5
SELECT 1000 * power(1 + 0.05 / 12, 360), 1.035 ^ 2.5, 1.21 ^ 1.5, 1.05 ^ -10

## An outer join whose made-up rows are filtered out can be locked
CREATE TABLE a (id int PRIMARY KEY, name text)
CREATE TABLE b (id int PRIMARY KEY, a int)
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE b.id > 0 AND (a.name = 'x') FOR UPDATE
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE a.id IN (1, 2) FOR UPDATE OF a
SELECT b.id FROM b LEFT JOIN a ON a.id = b.a FOR UPDATE OF b
? SELECT b.id FROM b LEFT JOIN a ON a.id = b.a WHERE a.name IS NULL FOR UPDATE

## PREPARE TRANSACTION ends a block that has failed
BEGIN
SELECT 1 / 0
PREPARE TRANSACTION 'x'
SELECT 1
