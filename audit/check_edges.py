"""The checks for the transactions of `edges.py`, and for a squeezed bucket and `verify`.

What a crate or `pg_database` shows becomes edges in the same graph as every other answer.
"""

import collections
import functools
import math

import check
from check import with_own_writes
from crates import CRATES
from edges import BAND
from workload import DATABASES

CHECKS = [*check.CHECKS, "bulk", "listing", "setval", "session", "squeeze", "verify", "outage", "stall"]
USUAL_CASES = [
    "committed", "absent", "unknown, present", "unknown, not present", "answers", "refusals",
    "values kept without a commit", "leased reads that did not wait", "interactive reads across databases",
]  # fmt: skip
EDGE_CASES = [
    "crates weighed", "loads in one database", "loads across databases", "loads beside an alteration",
    "names listed", "names gone", "values after a rolled back setval", "late BEGINs",
    "writes stopped by cancel", "writes stopped by timeout",
]  # fmt: skip
CASES = {  # What a run of each course must have come across.
    "whole": [
        *USUAL_CASES,
        *EDGE_CASES,
        "shed",
        "late BEGINs that heard 40003 and committed",
        "commits in the squeeze",
    ],
    "mass-death": [*USUAL_CASES, *EDGE_CASES, "sealed terms"],
    "gray": [*USUAL_CASES, "loads in one database", "loads across databases", "watched"],
    "bystanders": [*USUAL_CASES, "watched", "bystanders' payments"],
}
LONGEST_OUTAGE = {"gray": 20, "bystanders": 3}  # Seconds, by course.
LONGEST_STALL = 1
QUICKEST_BUCKET = 0.02


class Checker(check.Checker):
    def __init__(self, record):
        super().__init__(record)
        self.found = {name: [] for name in CHECKS}
        self.lodgers = collections.defaultdict(dict)  # name -> the transactions that did create and drop it
        self.waits = []

    def run(self):
        super().run()
        self.check_counters()
        self.check_squeeze()
        self.check_verify()
        self.check_watches()
        for needed in CASES[self.record["course"]]:
            if not self.counts[needed]:
                self.fail("coverage", f"the run has no case of: {needed}")
        return self

    def steps(self, *ops):
        return ((t, step) for t in self.transactions.values() for step in t["steps"] if step["op"] in ops)

    def read_the_end(self):
        super().read_the_end()
        for db, end in self.record["end"].items():
            for crate, rows in zip(CRATES, end["crates"]):
                if rows != self.contents(self.history[db, "append", crate]):
                    self.fail(
                        "bulk", f"at the end, crate {crate} of {db} holds {rows}, which its label does not explain"
                    )
        for transaction, step in self.steps("lodge"):
            life = self.lodgers[step["lodger"]] if step["witness"] in self.place else {}
            if life.setdefault(step["effect"], transaction) is not transaction:
                self.fail("listing", f"{step['lodger']} was dropped twice")
        listed = {name for name in self.record["databases"] if name.startswith("lodger")}
        standing = {name for name, life in self.lodgers.items() if "drop" not in life}
        if wrong := listed ^ standing | {name for name, life in self.lodgers.items() if "create" not in life}:
            self.fail("listing", f"at the end, pg_database disagrees with the commits about {wrong}")

    def contents(self, labels):
        return [[token, *self.writes[token][1]["load"]] for token in labels[-1:]]

    def check_answers(self, transaction, took_effect):
        super().check_answers(transaction, took_effect)
        for index, (step, own) in enumerate(with_own_writes(transaction)):
            where = f"{transaction['id']} step {index}"
            if step is None or "answered" not in step:
                continue
            if step["op"] == "lodge" and step.get("error") == "3D000":
                self.check_listed(transaction, step, step["lodger"], False, where)
            elif "error" in step:
                continue
            elif step["op"] == "weigh":
                self.check_crate(transaction, step, own, where)
            elif step["op"] == "load" and step["tag"].split()[-1] != str(step["count"]):
                self.fail("bulk", f"{where} sent {step['count']} rows and heard {step['tag']}")
            elif step["op"] in ("enquire", "list"):
                self.check_listing(transaction, step, where)
            elif step["op"] == "endless" and took_effect:
                self.fail("answer", f"{where} cannot have finished")
        self.check_session(transaction)
        self.count_cases(transaction, took_effect)

    def check_crate(self, transaction, step, own, where):
        thing, rows = (step["db"], "append", step["crate"]), step["rows"]
        self.counts["crates weighed"] += bool(rows)
        mine = [write["token"] for write in own if check.target(write) == thing]
        version = self.place.get(rows[0][0], -1) + 1 if rows else 0
        if rows != self.contents(mine or self.history[thing][:version]):
            self.fail("bulk", f"{where} heard {rows}, which nobody loaded into {thing}")
        elif not mine:
            self.saw(transaction, thing, version, where)

    def check_listing(self, transaction, step, where):
        names = [name for (name,) in step["rows"]]
        if len(set(names)) < len(names) or (step["op"] == "list" and not set(names) >= {"postgres", *DATABASES}):
            self.fail("listing", f"{where} heard {names}")
        lodgers = {*self.lodgers, *(name for name in names if name.startswith("lodger"))}
        for name in lodgers if step["op"] == "list" else [step["lodger"]]:
            self.check_listed(transaction, step, name, name in names, where)

    def check_listed(self, transaction, step, name, listed, where):
        """A name is absent, then present, then absent. Real time says which absence was seen, if either is certain."""

        def is_past(other):
            return other and other["outcome"] == "committed" and other["end"] < transaction["start"]

        def is_possible(other):
            return other and other["start"] < step["answered"]

        reader, create, drop = transaction["id"], *map(self.lodgers.get(name, {}).get, ("create", "drop"))
        if listed and (not is_possible(create) or is_past(drop)):
            self.fail("listing", f"{where} found {name}, which was not there while it waited")
        elif listed:
            self.counts["names listed"] += 1
            self.edge(create["id"], reader)
            if drop:
                self.edge(reader, drop["id"])
        elif is_past(create) and not is_possible(drop):
            self.fail("listing", f"{where} missed {name}, which was there while it waited")
        elif is_past(create):
            self.counts["names gone"] += 1
            self.edge(drop["id"], reader)
        elif create and not is_possible(drop):
            self.edge(reader, create["id"])

    def check_session(self, transaction):
        """Each query is answered once, the session's status is PostgreSQL's, and a burst keeps its order."""
        name, steps, ops = transaction["id"], transaction["steps"], [step["op"] for step in transaction["steps"]]
        earlier = self.transactions.get(transaction.get("after"))
        if earlier and earlier["outcome"] == "committed" and name in self.effective:
            self.edge(earlier["id"], name)
        for index, step in enumerate(steps):
            if not (ready := step.get("ready")):
                continue
            failed = any("error" in other for other in steps[index + 1 - ready["statements"] : index + 1])
            if ready["answers"] > ready["statements"] or (ready["answers"] < ready["statements"] and not failed):
                self.fail("session", f"{name} step {index} ended a query with {ready}")
            ended = "begin" not in ops or (step["op"] in ("commit", "rollback") and "answered" in step)
            # A query that holds the COMMIT ends the block if it was sent before a 40003 came: see docs/transactions.md.
            doubts = [other for other in steps[: index + 1 - ready["statements"]] if other.get("error") == "40003"]
            ended |= step["op"] == "commit" and bool(doubts) and step["sent"] < doubts[0]["answered"]
            if ready["status"] != ("I" if ended else "E" if failed else "T"):
                self.fail("session", f"{name} step {index} left the status {ready['status']}")

    def count_cases(self, transaction, took_effect):
        steps = transaction["steps"]
        errors = [step["error"] for step in steps if "error" in step]
        if any(step["op"] == "begin" for step in steps[1:]):
            self.counts["late BEGINs"] += 1
            self.counts["late BEGINs that heard 40003 and committed"] += took_effect and errors[:1] == ["40003"]
        if took_effect and (read := {step["db"] for step in steps if step["op"] in ("read", "scan")}):
            quick = transaction["end"] - transaction["start"] < QUICKEST_BUCKET
            self.counts["leased reads that did not wait"] += transaction.get("leased", False) and quick
            self.counts["interactive reads across databases"] += transaction["style"] == "interactive" and len(read) > 1
        if errors[:1] == ["57014"] and any(map(check.target, steps)):
            self.counts[f"writes stopped by {transaction['interrupt']}"] += 1
        if loads := [step for step in steps if step["op"] == "load"]:
            if took_effect:
                self.counts["loads across databases" if check.is_across(transaction) else "loads in one database"] += 1
                self.counts["MB loaded"] += round(sum(step["count"] * step["width"] for step in loads) / 1e6)
                self.counts["loads of unknown outcome, present"] += transaction["outcome"] == "unknown"
            self.counts["loads beside an alteration"] += any(
                "answered" in load and load["sent"] < other["start"] and other["end"] < load["answered"]
                for load in loads
                for other in self.alterations[load["db"]]
            )

    @functools.cached_property
    def alterations(self):
        found = collections.defaultdict(list)
        for transaction, step in self.steps("alter"):
            found[step["db"]] += [transaction] * (transaction["outcome"] == "committed")
        return found

    def check_counters(self):
        """Each has one client, so its values must rise, and never fall behind a setval, however its transaction ended.

        The exception is the band of a setval that is in doubt, which may take effect at any later time.
        """
        doubtful, floor, undone = set(), collections.Counter(), set()
        for transaction, step in self.steps("setval"):
            troubled = any(other.get("error") in ("40001", "40003") for other in transaction["steps"])
            if troubled or transaction["lost"] or "tag" not in step:
                doubtful.add((step["sequence"], step["band"]))
            elif transaction["outcome"] == "absent":
                undone.add((step["sequence"], step["band"]))
        for transaction, step in self.steps("setval", "nextval"):  # The record has each client's in its own order.
            for (value,) in step.get("rows", []):
                sequence, band = step["sequence"], int(value) // BAND
                if (sequence, band) in doubtful:
                    continue
                if int(value) <= floor[sequence]:
                    self.fail("setval", f"{transaction['id']} heard {value} from {sequence} after {floor[sequence]}")
                floor[sequence] = max(floor[sequence], int(value))
                self.counts["values after a rolled back setval"] += (sequence, band) in undone and "band" not in step

    def check_squeeze(self):
        """With no other fault, a squeezed bucket costs no node its lease, and writes go on in each third of it."""
        for event in self.record["events"]:
            if event["kind"] == "end of the squeeze":
                self.found["squeeze"] += event["fenced"]
                since, third = event["since"], (event["at"] - event["since"]) / 3
                ends = [t["end"] for t, _ in self.writes.values() if t["outcome"] == "committed" and t["start"] > since]
                thirds = collections.Counter((end - since) // third for end in set(ends) if end < event["at"])
                self.counts["commits in the squeeze"] += thirds.total()
                if len(thirds) < 3:
                    self.fail("squeeze", f"no write committed in a third of the squeeze: {dict(thirds)}")

    def check_watches(self):
        """A watcher waits from its first try until one commits, however many are refused on the way."""
        course, tries = self.record["course"], collections.defaultdict(list)
        for name, transaction in self.transactions.items():
            tries[name.split("#")[0]].append(transaction)
        for event in (event for event in self.record["events"] if "watchers" in event):
            longest = {"outage": 0, "stall": 0}
            for watcher, databases in event["watchers"].items():
                wait = longest_wait(tries[watcher], event["since"])
                is_bystander = set(databases) <= set(event["spared"])
                self.counts["watched"] += 1
                self.counts["bystanders' payments"] += is_bystander and len(databases) > 1
                name, bar = ("stall", LONGEST_STALL) if is_bystander else ("outage", LONGEST_OUTAGE[course])
                longest[name] = max(longest[name], round(wait, 2))
                if wait > bar:
                    self.fail(name, f"{event['fault']}: {watcher} waited {wait:.2f} s for {databases}")
            if 0 in event["hits"]:
                self.fail("coverage", f"{event['fault']}: the fault struck nothing")
            self.waits.append(longest | {name: event[name] for name in ("fault", "own lag", "load")})

    def check_verify(self):
        sound, damaged = self.record["verify"]["sound"], self.record["verify"]["damaged"]
        if sound["status"] != 0:
            self.fail("verify", f"it rejects the stopped cluster: {sound['output']}")
        if damaged["status"] != 1 or damaged["key"] not in damaged["output"]:
            self.fail("verify", f"it does not name the damaged {damaged['key']}: {damaged['output']}")


def longest_wait(tries, since):
    waits, began = [], None
    for transaction in tries:
        began = began or transaction["start"]
        if transaction["outcome"] == "committed":
            waits += [transaction["end"] - max(began, since)] * (transaction["end"] > since)
            began = None
    return math.inf if began or not waits else max(waits)
