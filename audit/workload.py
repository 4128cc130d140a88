"""What the clients ask for: transactions as lists of steps, and the SQL of each step.

Every write leaves a token that names its transaction. A cell keeps the trail of all its tokens, so the last read of it
gives the order of its writes, and any earlier answer (a length and a digest) names one exact version.

A tenant is a database that is created and dropped under traffic. Whatever changes it also appends to a guard cell in a
lasting database, so that its contents too name a version.
"""

import hashlib
import time

import crates

DATABASES = [f"d{number}" for number in range(20)]
WEIGHTS = [1 / (rank + 1) ** 1.2 for rank in range(len(DATABASES))]
CELLS, LARGE_CELLS, GUARD, PROBE = range(12), range(8, 12), 100, 101
TENANTS = {"d1": "tenant1", "d5": "tenant5", "d9": "tenant9"}
ALL_CELLS = [*CELLS, GUARD, PROBE, *crates.CRATES]
COUNTERS = [f"counter{number}" for number in range(4)]
OPENING_CENTS = 300
STATE = "id, n, md5(trail), cents, md5(pad)"
ALTERATIONS = [
    "CREATE INDEX IF NOT EXISTS by_cents ON {db}.cells (cents, n)",
    "DROP INDEX IF EXISTS {db}.by_cents",
    "ALTER TABLE {db}.cells ADD COLUMN IF NOT EXISTS extra integer NOT NULL DEFAULT 7",
    "ALTER TABLE {db}.cells DROP COLUMN IF EXISTS extra",
    "ALTER TABLE {db}.cells ALTER COLUMN spare TYPE text USING spare::text",
    "ALTER TABLE {db}.cells ALTER COLUMN spare TYPE numeric USING spare::numeric",
]


def schema(db):
    rows = ", ".join(f"({cell})" for cell in ALL_CELLS)
    counters = "; ".join(f"CREATE SEQUENCE {db}.{name}" for name in COUNTERS)
    return f"""CREATE DATABASE {db};
        CREATE TABLE {db}.cells (id integer PRIMARY KEY, n integer NOT NULL DEFAULT 0, spare numeric DEFAULT 1,
            cents bigint NOT NULL DEFAULT {OPENING_CENTS} CHECK (cents >= 0),
            trail text NOT NULL DEFAULT '', pad text NOT NULL DEFAULT '');
        CREATE TABLE {db}.receipts (id bigserial PRIMARY KEY, key text NOT NULL UNIQUE, token text NOT NULL, pad text);
        CREATE SEQUENCE {db}.tickets; {counters}; {crates.TABLE.format(db=db)};
        INSERT INTO {db}.cells (id) VALUES {rows}"""


def pad(step):
    """Bulk that does not compress, and that the checker can make again."""
    return hashlib.shake_128(step["token"].encode()).hexdigest(step.get("size", 0) // 2)


def statement(step):
    """The SQL of a step, and its parameters."""
    prefix = "" if step.get("unqualified") else f"{step.get('db')}."
    match step["op"]:
        case "append":
            change = "n = n + 1, trail = trail || $1 || ' ', cents = cents + $2, pad = $3"
            returning = "" if step.get("blind") else f" RETURNING {STATE}"
            sql = f"UPDATE {prefix}cells SET {change} WHERE id = $4{returning}"
            return sql, [step["token"], step.get("cents", 0), pad(step), step["cell"]]
        case "read":
            return f"SELECT {STATE} FROM {prefix}cells WHERE id = $1", [step["cell"]]
        case "scan":
            return f"SELECT {STATE} FROM {prefix}cells WHERE cents >= 0", []
        case "claim":
            returning = "" if step.get("blind") else " RETURNING id"
            sql = f"INSERT INTO {prefix}receipts (key, token, pad) VALUES ($1, $2, $3){returning}"
            return sql, [step["key"], step["token"], pad(step)]
        case "lookup":
            return f"SELECT id, token, md5(pad) FROM {prefix}receipts WHERE key = $1", [step["key"]]
        case "ticket":
            return f"SELECT nextval('{prefix}tickets') FROM generate_series(1, $1::integer)", [step["count"]]
        case "mark":
            return f"CREATE TABLE {prefix}{step['token']} (x integer)", []
        case "visit":
            return f"INSERT INTO {TENANTS[step['db']]}.guests (token) VALUES ($1)", [step["guest"]]
        case "look":
            return f"SELECT token FROM {TENANTS[step['db']]}.guests ORDER BY id", []
    return step["sql"], []


def plain(sql, op="plain", **more):
    return {"op": op, "sql": sql, **more}


class Planner:
    """Draws one client's transactions."""

    def __init__(self, random, name):
        self.random, self.name, self.tokens = random, name, 0

    def token(self):
        self.tokens += 1
        return f"{self.name}_{self.tokens}"

    def database(self):
        return self.random.choices(DATABASES, WEIGHTS)[0]

    def cell(self):
        return 0 if self.random.random() < 0.3 else self.random.choice(CELLS)

    def key(self):
        """Keys come from the clock, so that clients race for the same ones."""
        return f"k{int(time.monotonic() * 2) - self.random.choice([0, 0, 1, 40])}-{self.random.randrange(12)}"

    def append(self, db, cell=None, **more):
        cell = self.cell() if cell is None else cell
        size = self.random.choice([0, 900, 5_000, 30_000, 200_000]) if cell in LARGE_CELLS else 0
        blind = self.random.random() < 0.4
        return {"op": "append", "db": db, "cell": cell, "token": self.token(), "size": size, "blind": blind, **more}

    def read(self, db):
        op = self.random.choice(["read", "read", "read", "scan", "lookup"])
        return {"op": op, "db": db, "cell": self.cell(), "key": self.key()}

    def reads(self):
        return [self.read(self.database()) for _ in range(self.random.choice([1, 1, 2, 3, 6]))]

    def one_database(self):
        db = self.database()
        return [self.random.choice([self.read, self.append])(db) for _ in range(self.random.randrange(3))] + [
            self.append(db)
        ]

    def skew(self):
        return [self.read(self.database()), self.append(self.database())]

    def payment(self, claim=None):
        claim = claim or {"op": "claim", "db": self.database(), "key": self.key()}
        shares = [self.random.randrange(1, 90) for _ in range(self.random.choice([1, 1, 2, 4]))]
        moves = [self.append(self.database(), cents=cents) for cents in [-sum(shares), *shares]]
        self.random.shuffle(moves)
        size = self.random.choice([0, 0, 300, 9_000])
        return [{"op": "claim", "db": claim["db"], "key": claim["key"], "token": self.token(), "size": size}, *moves]

    def savepoints(self):
        db, other = self.database(), self.database()
        inner = [self.append(db, 0), self.append(self.database())]
        if self.random.random() < 0.3:
            inner.append(self.mistake(other, caught=True))
        ending = self.random.choice([plain("ROLLBACK TO s", "undo"), plain("RELEASE s")])
        ending = plain("ROLLBACK TO s", "undo") if len(inner) == 3 else ending
        return [
            self.append(db, 0),
            plain("SAVEPOINT s", "savepoint"),
            *inner,
            ending,
            self.append(other),
            self.read(db),
        ]

    def mistake(self, db, **more):
        return plain(f"SELECT 1 / (id - id) FROM {db}.cells", "mistake", **more)

    def doomed(self):
        return [self.append(self.database()), self.append(self.database()), self.mistake(self.database())]

    def definition(self):
        db = self.database()
        mark = {"op": "mark", "db": self.database(), "token": self.token()}
        return [self.append(db), plain(self.random.choice(ALTERATIONS).format(db=db)), mark, self.append(db)]

    def tenancy(self):
        db, tenant = self.random.choice(list(TENANTS.items()))
        effect = self.random.choices(["look", "visit", "create", "replace", "drop"], [8, 6, 2, 1, 1])[0]
        if effect == "look":
            return [{"op": "look", "db": db}, *self.random.choice([[], [{"op": "read", "db": db, "cell": GUARD}]])]
        guard = self.append(db, GUARD, effect=effect)
        visit = [{"op": "visit", "db": db, "guest": guard["token"]}]
        drop = [
            plain(self.random.choice([f"DROP DATABASE IF EXISTS {tenant}", f"DROP SCHEMA IF EXISTS {tenant} CASCADE"]))
        ]
        create = [
            plain(f"CREATE DATABASE {tenant}", "create", db=db),
            plain(f"CREATE TABLE {tenant}.guests (id serial PRIMARY KEY, token text)"),
            *visit,
        ]
        replace = [*drop, {**create[0], "op": "plain"}, *create[1:]]
        steps = {"visit": visit, "create": create, "replace": replace, "drop": drop}[effect]
        return self.random.choice([[guard, *steps], [*steps, guard]])

    def draw(self):
        kinds = {
            self.reads: 28, self.one_database: 22, self.skew: 8, self.payment: 22,
            self.savepoints: 5, self.doomed: 3, self.definition: 2, self.tenancy: 10,
        }  # fmt: skip
        steps = self.random.choices(list(kinds), list(kinds.values()))[0]()
        if steps[0]["op"] in ("append", "read", "claim") and self.random.random() < 0.2:
            steps = [plain(f"SET search_path = {steps[0]['db']}"), {**steps[0], "unqualified": True}, *steps[1:]]
        return steps


class Specialist(Planner):
    """Draws the transactions that take unusual paths through a session."""

    def claim(self, db, **more):
        key = self.random.choice([self.key(), self.token()])
        return {"op": "claim", "db": db, "key": key, "token": self.token(), "size": 0, **more}

    def ticket(self, db):
        """Some clients think for long enough that the database changes owner, and some outrun a reservation."""
        think, count = self.random.choice([0, 0, 0, 0.3, 1.5]), self.random.choice([1, 1, 3, 40, 300])
        return {"op": "ticket", "db": db, "count": count, "think": think}

    def tickets(self):
        db = self.database()
        between = self.random.choice([[], [self.append(self.database(), blind=True)], [self.claim(db)]])
        return [self.ticket(db), *between, self.ticket(self.random.choice([db, self.database()]))]

    def key_first(self):
        """Writes whose counts may be given early, and only then the first read."""
        claim = self.claim(db := self.database(), blind=True)
        write = self.append(self.random.choice([db, self.database()]), blind=True)
        reads = [{"op": "lookup", "db": db, "key": claim["key"]}, {**self.read(write["db"]), "cell": write["cell"]}]
        return [claim, write, *self.random.sample(reads, 2), self.append(self.database())]

    def nested(self):
        def savepoint(name):
            inner = self.random.choice([self.append(db, 0), self.append(self.database()), self.ticket(db)])
            return [plain(f"SAVEPOINT {name}", "savepoint", name=name), inner]

        def leave(name):
            return self.random.choice([plain(f"ROLLBACK TO {name}", "undo", name=name), plain(f"RELEASE {name}")])

        db = self.database()
        steps = [self.append(db, 0), *savepoint("a"), *savepoint("b")]
        if self.random.random() < 0.3:
            steps += [self.claim(db, caught=True), plain("ROLLBACK TO b", "undo", name="b")]
        steps += self.random.choice([[], [leave("b"), self.append(db, 0)]])
        return [*steps, leave("a"), {"op": "read", "db": db, "cell": 0}]

    def draw(self):
        return self.random.choice([self.tickets, self.key_first, self.nested])()


class Reader(Planner):
    """Reads the busiest accounts of several databases, comes back to one, and sometimes thinks in between."""

    def draw(self):
        databases = self.random.sample(DATABASES[:6], self.random.choice([1, 2, 2, 3, 5]))
        return [
            {"op": self.random.choice(["read", "scan"]), "db": db, "cell": 0, "think": self.random.choice([0, 0, 0.3])}
            for db in [*databases, databases[0]]
        ]


class Payer(Planner):
    """Draws only payments, among a few small accounts, so that nearly every one builds on another that is undecided."""

    def database(self):
        return self.random.choice(DATABASES[:6])

    def cell(self):
        return self.random.randrange(LARGE_CELLS.start)

    def key(self):
        return super().key() if self.random.random() < 0.25 else self.token()

    def draw(self):
        return self.payment()
