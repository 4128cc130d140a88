"""Writes the files beside it from a new PostgreSQL 15 database, which the usual PG* variables lead to."""

import subprocess
import textwrap
from pathlib import Path

# We hold a value of each of these types as one of another.
HELD_AS = {
    "xid": "oid", "cid": "oid", "pg_node_tree": "text", "aclitem[]": "text[]", "anyarray": "text[]",
    "pg_ndistinct": "text", "pg_dependencies": "text", "pg_mcv_list": "text", "pg_statistic[]": "text[]", "inet": "text",
    "sql_identifier": "name", "character_data": "varchar", "cardinal_number": "int4", "time_stamp": "timestamptz",
}


def rows(query):
    printed = subprocess.check_output(["psql", "-XAt", "-F\t", "-c", query], text=True)
    return [line.split("\t") for line in printed.splitlines()]


def write(name, lines):
    wrapped = (textwrap.fill(line, 120, subsequent_indent=" ", break_on_hyphens=False) for line in lines)
    Path(__file__).with_name(name).write_text("\n".join(wrapped) + "\n")


relations = {}
for *relation, column, type_name, not_null in rows("""
    SELECT relnamespace::regnamespace, relname, c.oid, relkind, attname, typname, attnotnull
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
    WHERE relkind IN ('r', 'v') AND attnum > 0 AND c.oid < 16384 AND relname !~ '^_' ORDER BY 1, 2, attnum"""):
    type_name = type_name[1:] + "[]" if type_name.startswith("_") else type_name
    mark = "!" if not_null == "t" else ""
    relations.setdefault(" ".join(relation), []).append(f"{column}:{HELD_AS.get(type_name, type_name)}{mark}")
write("relations.txt", (f"{relation} {' '.join(columns)}" for relation, columns in relations.items()))

write("types.txt", map(" ".join, rows("""
    SELECT oid, typname, typlen, typtype, typcategory, typispreferred, typalign, typstorage, typelem, typarray,
        typcollation, typinput::oid, typoutput::oid, typreceive::oid, typsend::oid, format_type(oid, NULL)
    FROM pg_type t WHERE typnamespace = 11 AND typtype IN ('b', 'p', 'r') AND typname !~ '^_' ORDER BY 1""")))

write("functions.txt", (" ".join(row).strip() for row in rows("""
    SELECT oid, proname, prorettype, provolatile, proargtypes FROM pg_proc WHERE oid IN (
        SELECT unnest(ARRAY[typinput, typoutput, typreceive, typsend]) FROM pg_type WHERE typtype <> 'm')
        OR proname ~ '^enum_(in|out|recv|send)$'
    ORDER BY 1""")))

write("operator_classes.txt", map(" ".join, rows(
    "SELECT oid, opcname, opcmethod, opcfamily, opcintype, opcdefault FROM pg_opclass ORDER BY 1")))

write("keywords.txt", map(" ".join, rows(
    "SELECT catcode, barelabel, string_agg(word, ' ') FROM pg_get_keywords() GROUP BY 1, 2 ORDER BY 1, 2")))

# The oids from 10000 on differ from one installation to the next.
CATALOGS = "proc operator opclass opfamily conversion collation ts_config ts_dict ts_parser ts_template"
write("oids.txt", (f"pg_{name} " + " ".join(span for span, in rows(f"""
    SELECT min(oid) || '-' || max(oid)
    FROM (SELECT oid, oid::int - row_number() OVER (ORDER BY oid) AS run FROM pg_{name} WHERE oid < 10000) numbered
    GROUP BY run ORDER BY run""")) for name in CATALOGS.split()))
