"""Checks a record against each promise. It knows the workload, and nothing of how the database works.

The last read gives every cell's and receipt's history. Each earlier answer must be one version of that history, and
the transactions must fit one order that respects those versions and real time.
"""

import bisect
import collections
import functools
import graphlib
import hashlib
import itertools
import json
import math

import deadlocks
from workload import ALL_CELLS, DATABASES, GUARD, OPENING_CENTS, TENANTS, pad

CHECKS = [
    "lost", "resurrected", "torn", "invented", "answer", "refusal", "stale", "order",
    "sequence", "error", "conflict", "recovery", "overload", "processes", "coverage",
]  # fmt: skip
PROMPT = 5  # Seconds. The documents give no figure for a refusal under overload.
NO_TENANT, TENANT_EXISTS = ("42P01", "3F000", "3D000"), ("42P04", "42P06")
MISTAKES = {
    "append": ["23514"], "claim": ["23505"], "mistake": ["22012"],
    "look": NO_TENANT, "visit": NO_TENANT, "create": TENANT_EXISTS,
}  # fmt: skip


def load(directory):
    lines = (line for path in sorted(directory.glob("clients-*.jsonl")) for line in path.read_text().splitlines())
    return {"transactions": [json.loads(line) for line in lines], **json.loads((directory / "end.json").read_text())}


@functools.cache
def pad_digest(token, size):
    return hashlib.md5(pad({"token": token, "size": size}).encode()).hexdigest()


def target(step):
    """The thing that a step writes."""
    name = {"append": "cell", "claim": "key", "mark": "token"}.get(step["op"])
    return name and (step["db"], step["op"], step[name])


def with_own_writes(transaction):
    """Each step with the writes that stand before it, and last of all None with those that a commit would keep."""
    writes, saved = [], {}
    for step in transaction["steps"]:
        yield step, writes
        if step["op"] == "savepoint":
            saved[step.get("name")] = len(writes)
        elif step["op"] == "undo":
            writes = writes[: saved[step.get("name")]]
        elif target(step):
            writes = [*writes, step]
    yield None, writes


class Checker:
    def __init__(self, record):
        self.record, self.found = record, {name: [] for name in CHECKS}
        self.transactions = {transaction["id"]: transaction for transaction in record["transactions"]}
        self.writes = {s["token"]: (t, s) for t in record["transactions"] for s in t["steps"] if target(s)}
        self.history = collections.defaultdict(list)  # thing -> its tokens, oldest first
        self.states, self.receipts, self.place = {}, {}, {}
        self.before, self.spans = collections.defaultdict(set), {}
        self.counts, self.recoveries, self.slowest_refusal = collections.Counter(), [], 0
        self.effective = set()

    def fail(self, check, text):
        self.found[check].append(text)

    def run(self):
        self.read_the_end()
        for transaction in self.transactions.values():
            self.check_answers(transaction, self.check_outcome(transaction))
            self.check_errors(transaction)
            self.check_doubt(transaction)
        self.check_order()
        self.check_sequences()
        self.check_recovery()
        self.check_overload()
        self.found["processes"] += self.record["troubles"]
        sealers = [event["nodes"] for event in self.record["events"] if event["kind"] == "sealers"]
        self.counts["sealed terms"] = sum(map(bool, sealers))
        return self

    def read_the_end(self):
        for db, end in self.record["end"].items():
            for cell, n, cents, digest, trail in end["cells"]:
                thing = (db, "append", int(cell))
                self.learn(thing, trail.split())
                if [int(n), int(cents), digest] != self.state(thing, len(self.history[thing]), [])[1:]:
                    self.fail("answer", f"at the end, {thing} does not agree with its own trail")
            for serial, key, token, digest in end["receipts"]:
                self.learn((db, "claim", key), [token])
                self.receipts[db, key] = [serial, token, digest]
                if token in self.writes and digest != pad_digest(token, self.writes[token][1]["size"]):
                    self.fail("answer", f"at the end, receipt {key} of {db} is damaged")
            for table in end["tables"]:
                self.learn((db, "mark", table), [table])
        for db, guests in self.record["guests"].items():
            if (guests and sorted(guests)) != self.guests(db, len(self.history[db, "append", GUARD])):
                self.fail("torn", f"at the end, {TENANTS[db]} holds {guests}, which its guard does not explain")

    def learn(self, thing, tokens):
        history = self.history[thing]
        for token in tokens:
            if token in self.place or token not in self.writes or target(self.writes[token][1]) != thing:
                self.fail("invented", f"{thing} holds {token} twice, or nobody wrote it there")
            elif history and thing[1] == "claim":
                self.fail("invented", f"{thing} was claimed twice")
            else:
                if history:
                    self.edge(self.writer(history[-1])["id"], self.writer(token)["id"])
                self.place[token] = len(history)
                history.append(token)

    def writer(self, token):
        return self.writes[token][0]

    def edge(self, first, second):
        if first != second:
            self.before[second].add(first)

    def state(self, thing, version, own):
        """A cell's digest, length, cents and pad at a version, with a transaction's own writes on top."""
        if thing not in self.states:
            steps = (self.writes[token][1] for token in self.history[thing])
            opening = (hashlib.md5(), 0, OPENING_CENTS, ("", 0))
            self.states[thing] = list(itertools.accumulate(steps, appended, initial=opening))
        trail, n, cents, last = functools.reduce(appended, own, self.states[thing][version])
        return [trail.hexdigest(), n, cents, pad_digest(*last)]

    def guests(self, db, version):
        """What a tenant holds at a version of its guard, sorted, or None if it does not exist."""
        guests = []
        for token in reversed(self.history[db, "append", GUARD][:version]):
            effect = self.writes[token][1]["effect"]
            if effect == "drop":
                break
            guests.append(token)
            if effect != "visit":
                return sorted(guests)
        return None

    def check_outcome(self, transaction):
        """All or nothing, and as the client was told. Says whether the transaction took effect."""
        name, told = transaction["id"], transaction["outcome"]
        kept = {step["token"] for step in list(with_own_writes(transaction))[-1][1]}
        present = {step["token"] for step in transaction["steps"] if step.get("token") in self.place}
        if told == "committed" and kept - present:
            self.fail("lost", f"{name} was acknowledged, but {kept - present} are missing")
        if undone := present - (set() if told == "absent" else kept):
            self.fail("resurrected", f"{name} was refused or rolled back, but {undone} are there")
        if present and kept - present:
            self.fail("torn", f"{name} left {present} but not {kept - present}")
        self.counts[told if told != "unknown" or not kept else f"unknown, {'' if present else 'not '}present"] += 1
        if present or told == "committed":
            self.effective.add(name)
            self.spans[name] = (transaction["start"], transaction["end"] if told == "committed" else math.inf)
        return name in self.spans

    def check_answers(self, transaction, took_effect):
        """A transaction that failed must still have heard the truth, all of it about one moment."""
        for index, (step, own) in enumerate(with_own_writes(transaction)):
            if step is None or "answered" not in step:
                continue
            if not took_effect:
                self.spans[transaction["id"]] = (transaction["start"], step["answered"])
            where = f"{transaction['id']} step {index}"
            if "error" in step:
                self.check_refusal(transaction, step, own, where)
                continue
            for thing, version in self.versions(step, own, took_effect, where):
                self.counts["answers"] += 1
                if version is None:
                    self.fail("answer", f"{where} heard {step['rows']}, which {thing} never held")
                else:
                    self.saw(transaction, thing, version, where)

    def versions(self, step, own, took_effect, where):
        """The version of each thing that an answer shows, or None where it shows no version at all."""
        op, db, rows = step["op"], step.get("db"), step["rows"]
        if op in ("append", "read", "scan"):
            expected = len(ALL_CELLS) if op == "scan" else 0 if step.get("blind") else 1
            if len(rows) != expected or (op == "append" and step["tag"] != "UPDATE 1"):
                self.fail("answer", f"{where} heard {step['tag']} and {len(rows)} rows")
            for cell, n, trail, cents, digest in rows:
                thing = (db, "append", int(cell) if op == "scan" else step["cell"])
                mine = [write for write in [*own, step] if target(write) == thing]
                version = int(n) - len(mine)
                known = 0 <= version <= len(self.history[thing])
                true = known and self.state(thing, version, mine) == [trail, int(n), int(cents), digest]
                yield thing, version if true else None
        elif op == "claim" and step.get("blind"):
            if took_effect:  # Only a commit vouches for a count.
                yield target(step), 0 if step["tag"] == "INSERT 0 1" else None
        elif op == "claim":
            kept = took_effect and not step.get("caught")
            true = not kept or self.receipts.get((db, step["key"]), [None])[0] == rows[0][0]
            yield target(step), 0 if true else None
        elif op == "lookup" and (mine := [write for write in own if target(write) == (db, "claim", step["key"])]):
            true = [row[1:] for row in rows] == [[mine[0]["token"], pad_digest(mine[0]["token"], mine[0]["size"])]]
            yield (
                target(mine[0]),
                0 if true and (not took_effect or rows == [self.receipts.get((db, step["key"]))]) else None,
            )
        elif op == "ticket" and len(rows) != step["count"]:
            self.fail("answer", f"{where} heard {len(rows)} values")
        elif op == "lookup":
            yield (
                (db, "claim", step["key"]),
                len(rows) if rows in ([], [self.receipts.get((db, step["key"]))]) else None,
            )
        elif op == "look":
            guests = sorted(token for (token,) in rows)  # Serial values need not be in the order of commits.
            version = max((self.place.get(token, -1) + 1 for token in guests), default=0)
            yield (db, "append", GUARD), version if guests == self.guests(db, version) else None
        elif op == "mistake":
            self.fail("answer", f"{where} divided by zero")

    def saw(self, transaction, thing, version, where):
        history, reader = self.history[thing], transaction["id"]
        if version:
            self.edge(self.writer(history[version - 1])["id"], reader)
        if version < len(history):
            following = self.writer(history[version])
            self.edge(reader, following["id"])
            if following["outcome"] == "committed" and following["end"] < transaction["start"]:
                self.fail("stale", f"{where} missed {following['id']} in {thing}, acknowledged before it began")

    def check_refusal(self, transaction, step, own, where):
        """An error is an answer too: it must have been true at some moment while the client waited."""
        if step["op"] == "mistake" or step["error"] not in MISTAKES.get(step["op"], []):
            return
        self.counts["refusals"] += 1
        thing = target(step) or (step["db"], "append", GUARD)
        writers = [self.writer(token) for token in self.history[thing]]
        acknowledged = (
            n for n, w in enumerate(writers, 1) if w["outcome"] == "committed" and w["end"] < transaction["start"]
        )
        newest = next((n for n, w in enumerate(writers) if w["start"] > step["answered"]), len(writers))
        mine = [write for write in [*own, step] if target(write) == thing]
        explains = {
            "append": lambda version: self.state(thing, version, mine)[2] < 0,
            "claim": lambda version: version == 1,
            "create": lambda version: self.guests(step["db"], version) is not None,
        }.get(step["op"], lambda version: self.guests(step["db"], version) is None)
        versions = list(filter(explains, range(max(acknowledged, default=0), newest + 1)))
        if not versions:
            self.fail("refusal", f"{where} heard {step['error']}, which was never true of {thing} while it waited")
        elif len(versions) == 1:
            self.saw(transaction, thing, versions[0], where)

    def check_errors(self, transaction):
        failed = False
        for step in transaction["steps"]:
            if code := step.get("error"):
                allowed = ["40001", "40003", "57P01", *MISTAKES.get(step["op"], [])]
                allowed += ["57014"] * bool(transaction["interrupt"]) + ["25P02", "3B001"] * failed
                allowed += ["3D000"] * (step["op"] == "lodge" and step["effect"] == "drop")
                # One that stays open locks the rows that it changes. A read waits for no lock.
                if code == "40P01" and not is_whole(transaction) and not step["sql"].startswith("SELECT"):
                    self.counts["deadlocks"] += 1
                    allowed += ["40P01"] * deadlocks.shows_cycle(self.record["transactions"], transaction, step)
                allowed += ["22P03"] * (step.get("format") == "binary")  # A type changed just before COPY began.
                if code not in allowed:
                    self.fail("error", f"{transaction['id']} heard {code} {step['message']} for {step['sql']}")
                calm = transaction["end"] < self.record["events"][1]["at"]
                if code == "40001" and calm and is_whole(transaction):
                    self.fail("conflict", f"{transaction['id']} was sent whole before any fault: {step['message']}")
                elif code == "40001" and is_whole(transaction) and "another transaction changed" in step["message"]:
                    self.fail("conflict", f"{transaction['id']} was sent whole: {step['message']}")
                failed = True

    def check_doubt(self, transaction):
        """After 40003 the rest of a block says it again, since any other answer would claim to know the outcome."""
        answered = [step for step in transaction["steps"] if "answered" in step and step["op"] != "rollback"]
        for step in list(itertools.dropwhile(lambda step: step.get("error") != "40003", answered))[1:]:
            self.counts["answers after 40003"] += 1
            gone = ["3B001"] * (step["op"] == "undo")  # Its savepoints are gone.
            if (heard := step.get("error") or step["tag"]) not in ["40003", "57P01", *gone]:
                self.fail("error", f"{transaction['id']} heard 40003, and then {heard} for {step['sql']}")

    def check_order(self):
        """Real time enters as a chain of moments, one for each ending, which keeps the graph's size linear."""
        ends = sorted((end, name) for name, (_, end) in self.spans.items() if end < math.inf)
        for moment, (_, name) in enumerate(ends):
            self.edge(name, moment)
            self.edge(moment - 1, moment)
        for name, (start, _) in self.spans.items():
            self.edge(bisect.bisect_left(ends, (start, "")) - 1, name)
        try:
            graphlib.TopologicalSorter(self.before).prepare()
        except graphlib.CycleError as error:
            self.fail("order", f"no order fits {[name for name in error.args[1] if isinstance(name, str)][:40]}")

    def check_sequences(self):
        """A value is spent for good if its transaction committed, or if it was drawn before the end was sent."""
        holders = {(db, "claim", serial): token for (db, _), (serial, token, _) in self.receipts.items()}
        for name, transaction in self.transactions.items():
            if name not in self.effective and transaction["style"] != "interactive":
                continue
            for index, step in enumerate(transaction["steps"]):
                for row, (value,) in enumerate(step.get("rows", []) if step["op"] in ("claim", "ticket") else []):
                    holder = step.get("token", f"{name} step {index} row {row}")
                    self.counts["values kept without a commit"] += name not in self.effective
                    if (first := holders.setdefault((step["db"], step["op"], value), holder)) != holder:
                        self.fail("sequence", f"{step['db']} gave {value} to both {first} and {holder} of {name}")

    def check_overload(self):
        """Only the flood's own transactions count: each is one query string, and no other fault is under way."""
        for name, transaction in self.transactions.items():
            if name.startswith("flood") and transaction["steps"][0].get("error") == "40001":
                self.counts["shed"] += 1
                wait = transaction["end"] - transaction["start"]
                self.slowest_refusal = max(self.slowest_refusal, wait)
                if wait > PROMPT:
                    self.fail("overload", f"{name} waited {wait:.1f} s for {transaction['steps'][0]['message']}")
            elif name.startswith("flood") and transaction["lost"]:
                self.fail("overload", f"{name} was never answered")

    def check_recovery(self):
        served = collections.defaultdict(list)
        for transaction, step in self.writes.values():
            if transaction["outcome"] == "committed":
                served[step["db"]].append((transaction["start"], transaction["end"]))
                served[step["db"], transaction["node"]].append((transaction["start"], transaction["end"]))
                if is_across(transaction):
                    served[step["db"], "paying"].append((transaction["start"], transaction["end"]))
        for previous, event in itertools.pairwise(self.record["events"]):
            if event["kind"] == "service due":
                due = [*DATABASES, *itertools.product(DATABASES, event.get("through", []))]
                due += [(db, "paying") for db in DATABASES if event.get("paying")]
                firsts = (min((e for s, e in served[route] if s > event["at"]), default=math.inf) for route in due)
                wait = max(firsts) - event["at"]
                self.recoveries.append((previous["kind"].replace("service due", "its end"), round(wait, 1)))
                if wait > 30:
                    self.fail("recovery", f"after '{previous['kind']}', a database took no write for {wait:.1f} s")


def appended(state, step):
    trail = state[0].copy()
    trail.update(f"{step['token']} ".encode())
    return trail, state[1] + 1, state[2] + step.get("cents", 0), (step["token"], step["size"])


def is_across(transaction):
    return len({step["db"] for step in list(with_own_writes(transaction))[-1][1]}) > 1


def is_whole(transaction):
    """A pipeline may reach its node in pieces, so only a query string is certain to have arrived whole.

    One that undoes a statement with ROLLBACK TO runs a step at a time. Ending in plain ROLLBACK is no excuse.
    """
    ops = {step["op"] for step in transaction["steps"]}
    return transaction["style"] == "string" and "undo" not in ops
