"""A crate is a set of rows that one large transaction replaces whole, by INSERT or by COPY in any format.

Its rows follow from the token that the same transaction appends to the crate's label, a cell. So the digest of a crate
names one version of that cell, or shows that the rows are not those that were sent.
"""

import hashlib
import struct

CRATES = range(200, 202)  # The cells that label them.
COLUMNS = ["crate", "i", "token", "cents", "body", "port", "starboard"]
TABLE = """CREATE TABLE {db}.crates (crate integer, i integer, token text, cents bigint, body text,
    port text, starboard text, PRIMARY KEY (crate, i))"""
WEIGH = """SELECT token, count(*), md5(string_agg(md5(concat_ws(',', crate, i, token, cents, body, port, starboard)), ''
    ORDER BY i)) FROM {db}.crates WHERE crate = {crate} GROUP BY token"""
DESCRIBE = """SELECT column_name, data_type FROM information_schema.columns
    WHERE table_schema = '{db}' AND table_name = 'crates' ORDER BY ordinal_position"""


def moved_last(column):
    """Keeps every value and the number of columns, but changes which column a field of COPY goes to."""
    changes = ["ADD COLUMN moved text", None, f"DROP COLUMN {column}", f"RENAME COLUMN moved TO {column}"]
    return [f"ALTER TABLE {{db}}.crates {c}" if c else f"UPDATE {{db}}.crates SET moved = {column}" for c in changes]


ALTERATIONS = [
    moved_last("port"),
    moved_last("starboard"),
    ["ALTER TABLE {db}.crates ALTER COLUMN cents TYPE numeric"],
    ["ALTER TABLE {db}.crates ALTER COLUMN cents TYPE bigint"],
]


def rows(step):
    token, width = step["label"], step["width"]
    bulk = hashlib.shake_128(token.encode()).hexdigest(step["count"] * width // 2)
    for i in range(step["count"]):
        fields = [step["crate"], i, token, 1 + i % 9000, bulk[i * width : (i + 1) * width], f"p{i}", f"s{i}"]
        yield dict(zip(COLUMNS, map(str, fields)))


def digest(step):
    each = (hashlib.md5(",".join(row.values()).encode()).hexdigest() for row in rows(step))
    return hashlib.md5("".join(each).encode()).hexdigest()


def is_copy(step):
    return step["op"] == "load" and step["format"] != "insert"


def statement(step):
    table = f"{step['db']}.crates" + ("" if step["positional"] else f" ({', '.join(COLUMNS)})")
    if is_copy(step):
        return f"COPY {table} FROM STDIN (FORMAT {step['format']})"
    return f"INSERT INTO {table} VALUES " + ", ".join(str(tuple(row.values())) for row in rows(step))


def stream(step):
    """COPY's data. Without a list of columns, it follows what the catalog told the same transaction."""
    columns = step["columns"] if step["positional"] else [(name, "text") for name in COLUMNS]
    if step["format"] != "binary":
        separator = "," if step["format"] == "csv" else "\t"
        return "".join(separator.join(row[name] for name, _ in columns) + "\n" for row in rows(step)).encode()
    encoders = {
        "text": str.encode,
        "integer": lambda value: struct.pack("!i", int(value)),
        "bigint": lambda value: struct.pack("!q", int(value)),
        "numeric": lambda value: struct.pack("!5h", 1, 0, 0, 0, int(value)),
    }
    data = [b"PGCOPY\n\xff\r\n\0" + bytes(8)]
    for row in rows(step):
        fields = [encoders[kind](row[name]) for name, kind in columns]
        data += [struct.pack("!h", len(fields)), *(struct.pack("!i", len(field)) + field for field in fields)]
    return b"".join([*data, b"\xff\xff"])
