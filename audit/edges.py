"""Transactions that go round the usual path: bursts of queries, large loads, the list of databases, and setval."""

import asyncio
import collections

import crates
from wire import WireClient
from workload import COUNTERS, DATABASES, Planner, Specialist, plain

BAND = 1_000_000  # Each setval jumps to a band of its own, so a value says which setval it follows.
LOADED = [DATABASES[rank] for rank in (0, 2, 3, 7, 12)]


class EdgePlanner(Specialist):
    pause, stepwise, several, rollbacks = 0.2, 0, True, 0.05

    def learn(self, entry):
        """Hears how one of its transactions ended."""


class Burster(EdgePlanner):
    """Draws the usual transactions, and above all payments, to be cut into queries that are sent together."""

    def own_payment(self):
        """Its key is its own and its debit comes last, so BEGIN can come after any of the rest."""
        token, cents = self.token(), self.random.randrange(1, 30)
        claim = {"op": "claim", "db": self.database(), "key": token, "token": token, "size": 0}
        return [claim, self.append(self.database(), cents=cents), self.append(self.database(), cents=-cents)]

    def draw(self):
        kinds = {
            self.own_payment: 10, self.payment: 3, self.one_database: 2, self.skew: 1, self.reads: 2,
            self.savepoints: 1, self.nested: 1, self.doomed: 1,
        }  # fmt: skip
        return self.random.choices(list(kinds), list(kinds.values()))[0]()


class QuietBurster(Burster):
    """Keeps off the busiest databases, so that a fault meets its payments at their record and not at a lock."""

    def database(self):
        return self.random.choice(DATABASES[6:])


class Loader(EdgePlanner):
    """Replaces crates of 64 KiB to 6 MB, in one database or two, while their table is altered."""

    pause, stepwise, several = 1.2, 0.2, False

    def weigh(self, db, crate):
        return plain(crates.WEIGH.format(db=db, crate=crate), "weigh", db=db, crate=crate)

    def load(self, db):
        crate, form = self.random.choice(crates.CRATES), self.random.choice(["insert", "text", "csv", "binary"])
        size = self.random.choices([66_000, 150_000, 600_000, 2_000_000, 6_000_000], [30, 30, 25, 12, 3])[0]
        width = max(self.random.choice([100, 1_000, 20_000]), size // 4000 * 2)
        label = self.append(db, crate)
        positional = form == "binary" or (form != "insert" and self.random.random() < 0.4)
        load = {"op": "load", "db": db, "crate": crate, "label": label["token"], "format": form, "width": width}
        load.update(count=-(-size // width), positional=positional, stall=self.random.choice([0, 0.1, 0.6]))
        label["load"] = [str(load["count"]), crates.digest(load)]
        return [
            *([plain(crates.DESCRIBE.format(db=db), "columns")] if positional else []),
            *self.random.choice([[], [self.weigh(db, crate)]]),
            label,
            plain(f"DELETE FROM {db}.crates WHERE crate = {crate}"),
            load,
            *self.random.choice([[], [], [self.weigh(db, crate)]]),
        ]

    def draw(self):
        db, other = self.random.sample(LOADED, 2)
        match self.random.choices(["one", "two", "paid", "doomed", "alter", "endless"], [8, 4, 4, 1, 5, 1])[0]:
            case "one":
                return self.load(db)
            case "two":
                return [*self.load(db), *self.load(other)]
            case "paid":
                return [self.append(self.database()), *self.load(db)]
            case "doomed":
                return [*self.load(db), self.append(other), self.mistake(other)]
            case "alter":
                changes = [plain(sql.format(db=db), "alter", db=db) for sql in self.random.choice(crates.ALTERATIONS)]
                return [self.append(db), *changes]
        return [self.append(other), *endless(self, self.random.choice(DATABASES[12:]))]


class Weigher(Loader):
    pause = 0.5

    def draw(self):
        return [self.weigh(db, self.random.choice(crates.CRATES)) for db in self.random.sample(LOADED, 2)]


class Landlord(EdgePlanner):
    """Creates each name once and drops it again, together with a write that shows whether it did."""

    pause, stepwise, several = 2.5, 0.3, False
    recent, standing = collections.deque(["lodger"], maxlen=6), collections.deque()  # Shared by the process.

    def draw(self):
        if len(self.standing) > 3:
            name = self.standing.popleft()
            self.recent.append(name)
            return [self.read(self.database()), *lodging(self, "drop", name)]
        self.recent.append(name := f"lodger_{self.token()}")
        return [self.read(self.database()), *lodging(self, "create", name)]

    def learn(self, entry):
        step = next(step for step in entry["steps"] if step["op"] == "lodge")
        is_gone = entry["outcome"] == ("absent" if step["effect"] == "create" else "committed")
        if not is_gone and step.get("error") != "3D000":
            self.standing.append(step["lodger"])


class Enquirer(EdgePlanner):
    """Asks `pg_database` about the names that are coming and going, alone and beside reads and writes."""

    pause, stepwise = 0.3, 0.25

    def draw(self):
        asks = [enquiry(self.random.choice(Landlord.recent)) for _ in range(2)]
        whole, db = plain("SELECT datname FROM pg_database", "list"), self.database()
        scan = {"op": "scan", "db": db}
        kinds = [asks[:1], asks, [scan, asks[0]], [asks[0], scan], [asks[0], self.append(db)], [whole], [scan, whole]]
        return self.random.choices(kinds, [4, 2, 3, 3, 4, 1, 1])[0]


class Counter(EdgePlanner):
    """Has a sequence of its own in each database, which it only ever sets forward."""

    pause, stepwise, rollbacks, bands = 0.3, 0.5, 0.7, 0

    def next(self, db):
        return plain(f"SELECT nextval('{db}.{self.name}')", "nextval", sequence=f"{db}.{self.name}")

    def set(self, db):
        self.bands += 1
        sql = f"SELECT setval('{db}.{self.name}', {self.bands * BAND})"
        return plain(sql, "setval", sequence=f"{db}.{self.name}", band=self.bands)

    def draw(self):
        db = self.random.choice(DATABASES[2:6])
        draws = [self.next(db) if self.random.random() < 0.75 else self.set(db), self.next(db)]
        write = self.random.choice([[], [self.append(db)], [self.append(self.database())]])
        save, undo = plain("SAVEPOINT s", "savepoint"), plain("ROLLBACK TO s", "undo")
        return self.random.choice([
            draws, [*write, *draws], [*draws, *write], [*write, *draws, self.mistake(db)],
            [*write, save, *draws, undo, self.next(db)],
            [save, *draws, *write, self.mistake(db, caught=True), undo, self.next(db)],
        ])  # fmt: skip


def lodging(planner, effect, name):
    witness = Planner.append(planner, planner.database(), 0)
    change = plain(f"{effect.upper()} DATABASE {name}", "lodge", effect=effect, lodger=name, witness=witness["token"])
    return planner.random.sample([witness, change], 2)


def enquiry(name):
    return plain(f"SELECT datname FROM pg_database WHERE datname = '{name}'", "enquire", lodger=name)


def endless(planner, db):
    """A write that holds its database's lock until something stops it."""
    toil = f"UPDATE {db}.cells SET spare = (SELECT count(*) FROM generate_series(1, 100000000000)) WHERE id = 0"
    return [planner.append(db, 0, blind=True), plain(toil, "endless")]


def crowd(_number, _size, seed, addresses, path, stop):
    kinds = {Burster: 16, Loader: 5, Weigher: 2, Landlord: 2, Enquirer: 4}
    names = [(f"{kind.__name__.lower()}{index}", kind) for kind, count in kinds.items() for index in range(count)]

    async def all_clients():
        with open(path, "w") as record:
            everyone = [*names, *((name, Counter) for name in COUNTERS)]
            await asyncio.gather(
                *(WireClient(name, seed, record, kind).work(addresses, stop) for name, kind in everyone)
            )

    asyncio.run(all_clients())
