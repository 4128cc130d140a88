## A session hears its own notifications (connected to it)
NOTIFY news, 'before anyone listens'
LISTEN news
NOTIFY news
NOTIFY News, 'it''s'
NOTIFY "News", 'another channel'
SELECT pg_notify('news', n::text) FROM generate_series(1, 3) n
SELECT pg_notify($1, $2) \bind news|bound
SELECT pg_notify('news', NULL), pg_notify('news', ''), pg_notify('news', 'b'), pg_notify('news', NULL)
SELECT pg_notify(NULL, 'a')
SELECT pg_notify(repeat('c', 64), 'a')
SELECT pg_notify('news', repeat('p', 8000))
SELECT pg_notify('news', repeat('p', 7999))
NOTIFY news, 5
LISTEN a.b
BEGIN
NOTIFY news, 'kept'
SAVEPOINT s
NOTIFY news, 'undone'
NOTIFY news, 'again'
ROLLBACK TO s
NOTIFY news, 'again'
NOTIFY news, 'kept'
COMMIT
BEGIN; NOTIFY news, 'a'; SAVEPOINT s; NOTIFY news, 'b'; ROLLBACK TO s; NOTIFY news, 'c'; COMMIT
BEGIN; NOTIFY news, 'never'; ROLLBACK
NOTIFY news, 'never'; SELECT 1 / 0
NOTIFY late, 'too early'
LISTEN late
BEGIN; NOTIFY other, 'in time'; LISTEN other; COMMIT
BEGIN; LISTEN undone; UNLISTEN news; ROLLBACK
BEGIN; SAVEPOINT s; UNLISTEN *; LISTEN undone; ROLLBACK TO s; COMMIT
RESET ALL
NOTIFY undone; NOTIFY news; NOTIFY late
BEGIN; NOTIFY news; NOTIFY late; UNLISTEN news; COMMIT
? BEGIN READ ONLY; NOTIFY late
? ROLLBACK
DISCARD ALL
NOTIFY late
LISTEN late
NOTIFY late, 'once more'

## Stored code notifies (connected to it)
CREATE TABLE jobs (id int PRIMARY KEY, parent int REFERENCES jobs DEFERRABLE INITIALLY DEFERRED)
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify(TG_TABLE_NAME, to_jsonb(NEW)::text); NOTIFY jobs, 'any'; RETURN NULL; END $$
CREATE TRIGGER announce AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION announce()
CREATE FUNCTION try(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('NOTIFY jobs, %L', 'trying ' || n);
  BEGIN PERFORM pg_notify('jobs', 'inside'); PERFORM 1 / n; EXCEPTION WHEN division_by_zero THEN NOTIFY jobs, 'caught'; END; END $$
CREATE FUNCTION say(text) RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('jobs', $1) $$
CREATE FUNCTION said(text) RETURNS text LANGUAGE sql AS $$ SELECT pg_notify('jobs', $1)::text $$
LISTEN jobs
INSERT INTO jobs VALUES (1), (2)
INSERT INTO jobs VALUES (3), (2)
INSERT INTO jobs VALUES (4, 9)
COPY jobs (id) FROM STDIN \data 5|6
SELECT try(0)
SELECT try(1)
SELECT say('in SQL')
SELECT said('in one query')
DO $$ BEGIN NOTIFY jobs, 'from a block'; END $$
WITH gone AS (DELETE FROM jobs WHERE id < 3 RETURNING id) SELECT pg_notify('jobs', id::text) FROM gone
? WITH said AS (SELECT pg_notify('jobs', id::text) FROM jobs) SELECT * FROM said LIMIT 1
