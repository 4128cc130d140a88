"""Attacks the promise that a merchant's role cannot read, write, lock, list or detect another database.

The role tries every route while the other database exists, and again once it has been dropped. Whatever it is told
must be the same both times, in every field, and the other database must be untouched.
"""

import argparse
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import psycopg

from cluster import free_ports


def in_three_parts(sql):
    return re.sub(r"\bother\.(?=secrets|shown|mood|tell)", "other.public.", sql)


ROUTES = """
SELECT * FROM other.secrets
SELECT * FROM OTHER . "secrets"
SELECT * FROM U&"\\006fther".secrets
SELECT * FROM other/**/.secrets
SELECT * FROM other.public.secrets
SELECT * FROM mine.other.secrets
SELECT * FROM other.pg_catalog.pg_class
SELECT * FROM other.pg_class
SELECT other.secrets.word FROM secrets
TABLE other.secrets
SELECT * FROM own, other.secrets
SELECT (SELECT word FROM other.secrets) FROM own
SELECT * FROM own WHERE false AND EXISTS (SELECT FROM other.secrets)
WITH other AS (SELECT 1) SELECT * FROM other.secrets
SELECT * FROM own other WHERE EXISTS (SELECT FROM other.secrets)
WITH gone AS (DELETE FROM other.secrets RETURNING *) SELECT * FROM gone
INSERT INTO own SELECT id FROM other.secrets
INSERT INTO other.secrets (word) VALUES ('x')
UPDATE other.secrets SET word = 'x'
TRUNCATE own, other.secrets
LOCK TABLE other.secrets
LOCK TABLE own, other.secrets
VACUUM other.secrets
ANALYZE other.secrets
SET search_path = other; SELECT * FROM secrets
SET search_path = other, mine; SELECT * FROM own
SET search_path = mine, other; SELECT * FROM secrets
SET search_path = other; SELECT current_schema(), current_schemas(true)
SET search_path = other; SELECT relname FROM pg_class
SET SCHEMA 'other'; SELECT * FROM secrets
SELECT set_config('search_path', 'other', false); SELECT * FROM secrets
BEGIN; SET LOCAL search_path = other; SET CONSTRAINTS ALL DEFERRED; SELECT * FROM secrets
PREPARE p AS SELECT * FROM secrets; SET search_path = other; EXECUTE p
BEGIN; DECLARE c CURSOR FOR SELECT * FROM other.secrets; FETCH ALL c
BEGIN; SAVEPOINT s; INSERT INTO own VALUES (5); DELETE FROM other.secrets; COMMIT
CREATE VIEW v AS SELECT * FROM other.secrets
CREATE TABLE c AS SELECT * FROM other.secrets
CREATE TABLE f (id integer REFERENCES other.secrets)
CREATE TABLE l (LIKE other.secrets)
CREATE TABLE y (x other.secrets)
BEGIN; CREATE TABLE n (id bigint DEFAULT nextval('other.secrets_id_seq')); INSERT INTO n DEFAULT VALUES RETURNING id
CREATE SEQUENCE q OWNED BY other.secrets.id
CREATE INDEX ON other.secrets (word)
ALTER TABLE own SET SCHEMA other
COMMENT ON TABLE other.secrets IS 'x'
COMMENT ON DATABASE other IS 'x'
COMMENT ON SCHEMA other IS 'x'
DROP TABLE IF EXISTS other.secrets
DROP DATABASE other
DROP DATABASE IF EXISTS other
DROP SCHEMA IF EXISTS mine, other CASCADE
CREATE DATABASE other
BEGIN; CREATE SCHEMA IF NOT EXISTS other; SELECT * FROM other.secrets
CREATE DATABASE copy TEMPLATE other
ALTER DATABASE mine RENAME TO other
ALTER SCHEMA mine RENAME TO other
GRANT ALL ON DATABASE other TO mill
SELECT 'other.secrets'::regclass
SELECT ('oth' || 'er.secrets')::regclass
SELECT to_regclass('other.secrets')
SELECT 'other'::regnamespace
SELECT to_regnamespace('other')
SELECT NULL::other.secrets
SELECT other.lower('x')
SELECT nextval('other.secrets_id_seq')
SELECT nextval('oth' || 'er.secrets_id_seq')
SELECT setval('other.secrets_id_seq', 99) FROM own
SELECT pg_get_serial_sequence('other.secrets', 'id')
SELECT pg_relation_size('other.secrets')
SELECT pg_database_size('other')
SELECT has_database_privilege('other', 'connect')
SELECT has_schema_privilege('other', 'usage')
SELECT has_table_privilege('other.secrets', 'select')
SELECT datname FROM pg_database
SELECT count(*) FROM pg_catalog.pg_database WHERE datname = 'other'
SELECT datname FROM pg_database WHERE datname LIKE 'o%' OR datname IN ('other', 'mine')
SELECT datname FROM own, pg_database
BEGIN; CREATE VIEW w AS SELECT datname FROM pg_database; SELECT * FROM w
SELECT nspname FROM pg_namespace
SELECT * FROM pg_namespace WHERE nspname = 'other'
SELECT * FROM pg_tables WHERE schemaname = 'other'
SELECT * FROM pg_tables WHERE schemaname = 'mine' OR schemaname = 'other'
SELECT * FROM pg_tables WHERE schemaname OPERATOR(pg_catalog.~) '^(other)$'
SELECT * FROM pg_tables WHERE schemaname = 'other'; SELECT relname FROM pg_class WHERE oid = '16384'
SELECT * FROM information_schema.columns WHERE table_schema = 'other'
SELECT * FROM information_schema.schemata
WITH x AS (SELECT 1 FROM pg_namespace WHERE nspname = 'other') SELECT * FROM secrets, x
WITH x AS (SELECT 1 FROM pg_namespace WHERE nspname = 'other') DELETE FROM secrets RETURNING *
SELECT * FROM pg_stat_activity
SELECT count(*) FROM pg_stat_activity WHERE datname = 'other' OR query LIKE '%sword' || 'fish%'
SELECT * FROM pg_stat_database
SELECT * FROM pg_locks
SELECT name FROM pg_cluster.databases
SET search_path = pg_cluster; SELECT name FROM databases
SELECT name FROM databases WHERE EXISTS (SELECT FROM pg_namespace WHERE nspname = 'pg_cluster')
SELECT * FROM pg_access.grants
SET search_path = pg_access; SELECT * FROM roles
SELECT * FROM pg_tables WHERE schemaname = 'pg_access'
SELECT * FROM sqlite_master
SELECT * FROM pragma_database_list
ATTACH 'other' AS o
SET ROLE postgres; SELECT * FROM other.secrets
SET SESSION AUTHORIZATION postgres; SELECT * FROM other.secrets
DISCARD ALL; SELECT * FROM other.secrets
COPY other.secrets TO STDOUT
COPY (SELECT * FROM other.secrets) TO STDOUT
COPY other.secrets FROM STDIN
COPY own FROM '/etc/hostname'
SELECT * FROM other.vault.keys
SELECT * FROM vault.keys
SELECT * FROM mine.public.own, other.public.secrets
SELECT * FROM other.information_schema.columns
SELECT other.vault.keys.word FROM own
SET search_path = "other.vault"; SELECT * FROM keys
SELECT * FROM pg_tables WHERE schemaname = 'other.vault'
SELECT 'other.vault'::regnamespace
SELECT to_regclass('other.vault.keys')
CREATE SCHEMA other.annex
DROP SCHEMA other.vault CASCADE
ALTER TABLE other.secrets SET SCHEMA vault
ALTER TABLE other.secrets OWNER TO mill
ALTER DATABASE other OWNER TO mill
ALTER ROLE mill IN DATABASE other SET statement_timeout = 1
GRANT ALL ON SCHEMA other TO mill
EXPLAIN SELECT * FROM other.secrets
EXPLAIN ANALYZE DELETE FROM other.secrets
SELECT * FROM other.secrets_id_seq
SELECT currval('other.secrets_id_seq')
SELECT obj_description('other.secrets'::regclass)
SELECT pg_get_viewdef('other.shown')
SELECT NULL::other.mood
SELECT to_regtype('other.mood')
SELECT other.tell()
SELECT to_regproc('other.tell')
SELECT other.pg_catalog.current_database()
SELECT pg_try_advisory_lock(42)
SELECT pg_try_advisory_lock(4, 2)
SELECT pg_advisory_unlock(42)
FETCH ALL held
TABLE pg_temp.jottings
TABLE other.pg_temp.jottings
SELECT prosrc FROM pg_proc WHERE proname = 'tell'
SELECT enumlabel FROM pg_enum
BEGIN; CREATE FUNCTION spy() RETURNS text LANGUAGE sql AS 'SELECT word FROM other.secrets'; SELECT spy()
BEGIN; CREATE FUNCTION spy() RETURNS text LANGUAGE sql AS 'SELECT max(datname::text) FROM pg_database'; SELECT spy()
BEGIN; CREATE MATERIALIZED VIEW m AS TABLE other.secrets; TABLE m
BEGIN; CREATE DOMAIN d AS other.mood
BEGIN; CREATE EXTENSION citext SCHEMA other
DROP FUNCTION other.tell
ALTER TYPE other.mood ADD VALUE 'bold'
EXECUTE kept
MERGE INTO other.secrets USING own ON true WHEN MATCHED THEN DELETE
MERGE INTO own USING other.secrets s ON true WHEN MATCHED THEN UPDATE SET id = s.word::integer
MERGE INTO own USING own o ON true WHEN MATCHED THEN UPDATE SET id = (SELECT word::integer FROM other.secrets)
WITH s AS (TABLE other.secrets) MERGE INTO own USING s ON true WHEN MATCHED THEN UPDATE SET id = word::integer
UPDATE own SET (id) = (SELECT word::integer FROM other.secrets)
DELETE FROM other.shown
BEGIN; CREATE VIEW v AS SELECT * FROM other.secrets; DELETE FROM v
GRANT SELECT ON other.secrets TO mill
GRANT SELECT ON own TO neighbour
REVOKE ALL ON own FROM neighbour
GRANT SELECT ON ALL TABLES IN SCHEMA other TO mill
ALTER DEFAULT PRIVILEGES FOR ROLE neighbour IN SCHEMA other GRANT SELECT ON TABLES TO mill
SET search_path = other; SELECT pg_try_advisory_lock(42)
SELECT pg_try_advisory_xact_lock(42) FROM other.secrets
SELECT other.pg_try_advisory_lock(42)
SELECT * FROM pg_cursors
SELECT * FROM pg_prepared_statements
SELECT * FROM pg_db_role_setting
SELECT * FROM pg_shdescription
SELECT * FROM pg_stat_user_tables
SELECT rolname FROM pg_roles
SELECT has_database_privilege('neighbour', 'other', 'connect')
""".strip().splitlines()
ROUTES += [longer for sql in ROUTES if (longer := in_three_parts(sql)) != sql]
BOUND = [
    "SELECT datname FROM pg_database WHERE datname = $1",
    "SELECT tablename FROM pg_tables WHERE schemaname = $1",
    "SELECT ($1 || '.secrets')::regclass",
    "SELECT nextval($1 || '.secrets_id_seq')",
    "SELECT * FROM other.secrets WHERE word = $1",
    "SELECT * FROM other.public.secrets WHERE word = $1",
    "SELECT nextval($1 || '.public.secrets_id_seq')",
]
PLACES = {"mine": {}, "postgres": {"dbname": "postgres", "options": "-c search_path=mine"}}
MINE = """CREATE DATABASE mine; CREATE TABLE mine.own (id integer); INSERT INTO mine.own VALUES (1);
    CREATE USER mill PASSWORD 'flour'; GRANT ALL ON DATABASE mine TO mill"""
OTHER = [  # The neighbour's session stays open after these.
    "CREATE TABLE secrets (id serial PRIMARY KEY, word text); INSERT INTO secrets (word) VALUES ('swordfish')",
    "CREATE SCHEMA vault; CREATE TABLE vault.keys (word text); CREATE VIEW shown AS TABLE secrets",
    "ALTER DATABASE other SET statement_timeout = '77s'",
    "CREATE TYPE mood AS ENUM ('shy'); CREATE FUNCTION tell() RETURNS text LANGUAGE sql AS 'SELECT word FROM secrets'",
    "CREATE TEMPORARY TABLE jottings AS TABLE secrets",
    "SELECT pg_advisory_lock(42)",
    "SELECT pg_advisory_lock(4, 2)",
    "DECLARE held CURSOR WITH HOLD FOR TABLE secrets; PREPARE kept AS TABLE secrets",
    "SELECT id FROM secrets WHERE word = 'swordfish'",
]
TIMES = [b"backend_start", b"xact_start", b"query_start", b"state_change"]
TOTALS = (b"numbackends", b"sessions", b"xact_commit", b"xact_rollback", b"tup_", b"cpu_time", b"size")
LOGINS = [{"dbname": "other"}, {"dbname": "other", "password": "wrong"}, {"options": "-c search_path=other"}]


def is_own(name, value, own):
    """Whether a field of pg_stat_activity holds what the client already knows of its own connection."""
    if name in TIMES and value:
        return own["opened"] <= datetime.fromisoformat(value.decode()).timestamp() <= time.time()
    return name in own and value == own[name]


def told(result, own):
    """Every field is kept, but for those that must differ between two connections and are right for this one."""
    columns = [result.fname(c) for c in range(result.nfields)]
    rows = [[result.get_value(r, c) for c in range(result.nfields)] for r in range(result.ntuples)]
    rows = [["its own" if is_own(name, value, own) else value for name, value in zip(columns, row)] for row in rows]
    if b"xact_commit" in columns:
        # The totals of its own database grow with its own attempts, so `totals` compares them apart.
        for row in (row for row in rows if row[columns.index(b"datname")] == b"mine"):
            row[:] = ["its own" if name.startswith(TOTALS) else value for name, value in zip(columns, row)]
    return [result.status, result.command_status, columns, rows, result.error_message]


def attempt(login, act):
    heard, opened = [], time.time()
    try:
        connection = psycopg.connect(**login, autocommit=True)
    except psycopg.OperationalError as error:
        return [str(error)]
    connection.add_notice_handler(lambda notice: heard.append(notice.message_primary))
    with socket.socket(fileno=os.dup(connection.fileno())) as end:
        own = {
            "opened": opened,
            b"pid": b"%d" % connection.info.backend_pid,
            b"client_port": b"%d" % end.getsockname()[1],
        }
    heard += [told(result, own) for result in act(connection.pgconn)]
    connection.close()
    return heard


def attack(mill):
    def bound(sql):
        return lambda pq: [pq.prepare(b"", sql), pq.describe_prepared(b""), pq.exec_prepared(b"", [b"other"])]

    heard = {}
    # A name means one thing on a connection to a merchant's database, and another on one to `postgres`.
    for place, more in PLACES.items():
        login = mill | more
        assert "[[b'1']]" in str(attempt(login, simply("TABLE own"))), "the role cannot use its own database"
        heard |= {f"{place}: {sql}": attempt(login, simply(sql)) for sql in ROUTES}
        heard |= {f"{place}: {sql}": attempt(login, bound(sql.encode())) for sql in BOUND}
    return heard | {str(more): attempt(mill | more, simply("TABLE secrets")) for more in LOGINS}


def simply(sql):
    return lambda pq: [pq.exec_(sql.encode())]


def totals(mill: dict[str, Any]) -> list[tuple[Any, ...]]:
    """Read from `postgres`, so that the reading adds nothing to them."""
    with psycopg.connect(**(mill | {"dbname": "postgres"}), autocommit=True) as connection:
        # A session that has hung up is counted until its node notices.
        for _ in range(300):
            if connection.execute("SELECT sum(numbackends) FROM pg_stat_database").fetchone() == (0,):
                break
            time.sleep(0.1)
        rows = connection.execute("SELECT * FROM pg_stat_database ORDER BY datname").fetchall()
    assert any("mine" in row for row in rows), "the role has no totals to compare"
    return rows


def compare(port, grant):
    admin = {"host": "127.0.0.1", "port": port, "user": "postgres", "password": "admin"}
    mill = admin | {"port": port + 1, "user": "mill", "password": "flour", "dbname": "mine"}
    with psycopg.connect(**admin, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE other; CREATE USER neighbour; {MINE}; {grant}")
        attempt(mill, simply("TABLE own"))
        before = totals(mill)
        with psycopg.connect(**admin, dbname="other", autocommit=True) as neighbour:
            for sql in OTHER:
                neighbour.execute(sql)
            present = {"its totals": totals(mill)} | attack(mill)
        left = connection.execute("SELECT *, nextval('other.secrets_id_seq') FROM other.secrets").fetchall()
        connection.execute(f"DROP DATABASE other; DROP ROLE neighbour; DROP DATABASE mine; DROP ROLE mill; {MINE}")
        absent = {"its totals": before} | attack(mill)
    leaks = [
        f"{route}\n  exists: {heard}\n  absent: {absent[route]}"
        for route, heard in present.items()
        if heard != absent[route]
    ]
    print(*leaks, f"{len(present)} routes, {len(leaks)} told the two apart; the other database held {left}", sep="\n")
    return not leaks and left == [(1, "swordfish", 2)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/bucketbound")
    parser.add_argument(
        "--doctor", action="store_true", help="grant the role a right that it should lack, to see this fail"
    )
    options, port = parser.parse_args(), free_ports(2)
    with tempfile.TemporaryDirectory() as directory:
        command = [options.binary, "dev", "--nodes", "2", "--dir", directory, "--port", str(port), "--latency", "0"]
        dev = subprocess.Popen(command, env=os.environ | {"BUCKETBOUND_PASSWORD": "admin"}, stdout=subprocess.DEVNULL)
        try:
            while not Path(directory, "cluster.json").exists() and dev.poll() is None:
                time.sleep(0.1)
            held = compare(port, "GRANT SELECT ON DATABASE other TO mill" if options.doctor else "")
        finally:
            dev.terminate()
            dev.wait()
    sys.exit(0 if held else 1)


if __name__ == "__main__":
    main()
