"""Proves that each check can fail: forges one fact at a time in a record that passed, and expects that check to object."""

import collections
import contextlib
import itertools
import os

from check import PROMPT, is_across, is_whole, target
from check_edges import CHECKS, LONGEST_OUTAGE, LONGEST_STALL, Checker
from client import outcome
from workload import GUARD

AT_ONCE = 4  # Each forgery is checked in a process of its own, which comes to take a gigabyte or two.


@contextlib.contextmanager
def forged(thing, **changes):
    original = dict(thing)
    thing.update(changes)
    yield
    thing.clear()
    thing.update(original)


def forgeries(record, truth):
    """Each forgery with the check that must catch it."""
    transactions = record["transactions"]

    def find(outcome, test):
        return next((t, s) for t in transactions if t["outcome"] == outcome for s in t["steps"] if test(t, s))

    def without(token):
        end = record["end"][truth.writes[token][1]["db"]]
        return forged(end, receipts=[row for row in end["receipts"] if row[2] != token])

    def answer(step, version):
        trail, n, cents, digest = truth.state((step["db"], "append", step["cell"]), version, [])
        return forged(step, rows=[[step["cell"], n, trail, cents, digest]])

    payment, claim = find("committed", lambda t, s: s["op"] == "claim" and s["rows"] and not s.get("caught"))
    yield "lost", "an acknowledged receipt is missing", without(claim["token"])
    yield "resurrected", "a refused payment is there", forged(payment, outcome="absent")
    _, undo = find("committed", lambda t, s: s["op"] == "plain" and s["sql"] == "RELEASE s")
    yield "resurrected", "a write undone by a savepoint is there", forged(undo, op="undo")
    _, part = find(
        "unknown",
        lambda t, s: s["op"] == "claim" and s["token"] in truth.place and any("cents" in o for o in t["steps"]),
    )
    yield "torn", "half of an unknown payment is there", without(part["token"])
    yield "torn", "a dropped database's row is back", forged(record["guests"], d1=["ghost"])
    end = record["end"][claim["db"]]
    yield "invented", "a payment is there twice", forged(end, receipts=end["receipts"] + end["receipts"][:1])
    yield "answer", "a serial differs from the one returned", forged(claim, rows=[["-1"]])
    _, first = find("committed", lambda t, s: t["style"] == "interactive" and s["op"] == "append")
    yield "error", "a deadlock has no cycle", forged(first, error="40P01", message="deadlock detected")

    _, read = find("committed", lambda t, s: t["steps"] == [s] and s["op"] == "read" and int(s["rows"][0][1]) > 50)
    cell, n, trail, cents, digest = read["rows"][0]
    yield "answer", "a read is a cent out", forged(read, rows=[[cell, n, trail, int(cents) + 1, digest]])
    yield "stale", "a read is old", answer(read, 0)
    _, leased = find("committed", lambda t, s: t.get("leased") and s["op"] == "read" and int(s["rows"][0][1]) > 50)
    yield "stale", "a leased read is old", answer(leased, 0)
    yield "order", "a read comes from the future", answer(read, len(truth.history[read["db"], "append", read["cell"]]))

    def torn_read(t, s):
        """Two versions back to back, the second from a write that overlaps the reader: only the graph can object."""
        history = truth.history[s.get("db"), "append", GUARD]
        if [step["op"] for step in t["steps"]] != ["look", "read"] or s["op"] != "read" or s["rows"][0][1] == "0":
            return False
        return truth.writer(history[int(s["rows"][0][1]) - 1])["end"] > t["start"]

    _, read = find("committed", torn_read)
    yield (
        "order",
        "a reader sees one database before a commit and another after",
        answer(read, int(read["rows"][0][1]) - 1),
    )

    _, duplicate = find("absent", lambda t, s: s.get("error") == "23505")
    yield "refusal", "a duplicate key that nobody holds", forged(duplicate, key="nobody's")
    _, debit = find(
        "absent", lambda t, s: s.get("error") == "23514" and sum(target(o) == target(s) for o in t["steps"]) == 1
    )
    yield "refusal", "a credit bounces", forged(debit, cents=1)
    yield "error", "an internal error", forged(duplicate, error="XX000")
    calm = record["events"][1]["at"]
    _, early = find("absent", lambda t, s: "error" in s and is_whole(t) and t["end"] < calm)
    yield "conflict", "a whole transaction conflicts", forged(early, error="40001")
    due = next(event for event in record["events"] if event["kind"] == "service due")
    yield "recovery", "31 s without service", forged(due, at=min(t["start"] for t in transactions) - 31)
    cut = [event for event in record["events"] if "through" in event][-1]
    yield "recovery", "a node serves no database", forged(cut, through=["nowhere"])
    paying = [event for event in record["events"] if "paying" in event][-1]
    unanswered = [t | {"outcome": "unknown"} if t["start"] > paying["at"] and is_across(t) else t for t in transactions]
    yield "recovery", "writes resume, but payments do not", forged(record, transactions=unanswered)
    _, commit = find(
        "unknown", lambda t, s: s["op"] == "commit" and s.get("error") == t["steps"][-2].get("error") == "40003"
    )
    yield "error", "COMMIT calls an unknown outcome a failure", forged(commit, error="25P02")
    _, ticket = find("absent", lambda t, s: t["style"] == "interactive" and s["op"] == "ticket" and s.get("rows"))
    _, other = find("committed", lambda t, s: s["op"] == "ticket" and s["db"] == ticket["db"])
    yield (
        "sequence",
        "a value comes again after a rollback",
        forged(ticket, rows=other["rows"][:1] + ticket["rows"][1:]),
    )
    _, own = find(
        "committed",
        lambda t, s: s["op"] == "lookup" and any(o.get("key") == s["key"] and o.get("blind") for o in t["steps"]),
    )
    yield "answer", "a transaction misses its own key", forged(own, rows=[])
    shed, _ = find("absent", lambda t, s: t["id"].startswith("flood") and s.get("error") == "40001")
    yield "overload", "a refusal is slow", forged(shed, start=shed["end"] - PROMPT - 1)
    yield "processes", "a node crashed", forged(record, troubles=["node 0 exited by itself"])
    yield "coverage", "no fault ever hit a client", forged(record, transactions=[payment])


def edge_forgeries(record, truth):
    """The same, for `check_edges.py`."""

    def find(outcome, op, test=lambda t, s: True):
        return next((t, s) for t, s in truth.steps(op) if t["outcome"] == outcome and test(t, s))

    def is_late(t):
        return t["steps"][0]["op"] != "begin" and any(step["op"] == "begin" for step in t["steps"])

    _, credit = find("unknown", "append", lambda t, s: is_late(t) and s["token"] in truth.place)
    end = record["end"][credit["db"]]
    twice = [
        [*row[:4], row[4].replace(f" {credit['token']} ", f" {credit['token']}" * 2 + " ")] for row in end["cells"]
    ]
    yield "invented", "a burst is applied again after an unknown outcome", forged(end, cells=twice)
    _, begin = find("committed", "begin", lambda t, s: "ready" in s)
    yield "session", "a block is left early", forged(begin["ready"], status="I")
    yield "session", "a statement is answered twice", forged(begin["ready"], answers=begin["ready"]["statements"] + 1)
    for interrupt in ("cancel", "timeout"):
        stopped, _ = find(
            "committed", "claim", lambda t, s, how=interrupt: t["interrupt"] == how and s["token"] in truth.place
        )
        steps = [*stopped["steps"][:-1], stopped["steps"][-1] | {"error": "57014", "message": "", "tag": None}]
        told = outcome(steps, stopped["style"], lost=False)
        yield "resurrected", f"a {interrupt} hides a commit", forged(stopped, steps=steps, outcome=told)

    def labels(step):
        return truth.history[step["db"], "append", step["crate"]]

    _, weigh = find(
        "committed",
        "weigh",
        lambda t, s: t["id"].startswith("weigher") and s["rows"] and truth.place[s["rows"][0][0]] > 8,
    )
    token, count, digest = weigh["rows"][0]
    yield "bulk", "COPY stores other values", forged(weigh, rows=[[token, count, digest[::-1]]])
    yield "bulk", "two loads are mixed", forged(weigh, rows=weigh["rows"] + truth.contents(labels(weigh)[:1]))
    yield "stale", "a crate is old", forged(weigh, rows=truth.contents(labels(weigh)[:1]))
    end = record["end"][weigh["db"]]
    yield "bulk", "a load's pages are lost, but not its label", forged(end, crates=[[], []])
    _, load = find("committed", "load")
    yield "bulk", "COPY miscounts", forged(load, tag="COPY 0")

    def life(step):
        return truth.lodgers.get(step["lodger"], {})

    def is_after(t, s, effect):
        return (other := life(s).get(effect)) and other["outcome"] == "committed" and other["end"] < t["start"]

    _, gone = find("committed", "enquire", lambda t, s: is_after(t, s, "drop"))
    yield "listing", "a dropped database is listed", forged(gone, rows=[[gone["lodger"]]])
    _, there = find(
        "committed",
        "enquire",
        lambda t, s: is_after(t, s, "create") and "drop" in life(s) and life(s)["drop"]["start"] > t["end"],
    )
    yield "listing", "a new database is not listed", forged(there, rows=[])
    more = [*record["databases"], gone["lodger"]]
    yield "listing", "a dropped database is back at the end", forged(record, databases=more)
    name, create = next(
        (name, life["create"]) for name, life in truth.lodgers.items() if life["create"]["outcome"] == "committed"
    )
    witness = next(step for step in create["steps"] if step["op"] == "append")
    trail, n, cents, digest = truth.state(target(witness), truth.place[witness["token"]], [])
    half = [
        {"op": "read", "db": witness["db"], "cell": 0, "rows": [[0, n, trail, cents, digest]]},
        {"op": "enquire", "lodger": name, "rows": [[name]]},
    ]
    reader = create | {"id": "forged", "start": 0, "steps": [step | {"answered": create["end"]} for step in half]}
    more = [*record["transactions"], reader]
    yield (
        "order",
        "a reader sees a new database, but not the rest of its transaction",
        forged(record, transactions=more),
    )

    undone, _ = find(
        "absent",
        "setval",
        lambda t, s: s["band"] > 1 and t["steps"][-1].get("tag") == "ROLLBACK" and all("tag" in o for o in t["steps"]),
    )
    drawn = [step for step in undone["steps"] if step["op"] == "nextval"][-1]
    later = undone | {"id": "forged", "steps": [dict(drawn)], "after": None}
    more = [*record["transactions"], later]
    yield "setval", "a value comes again after setval is rolled back", forged(record, transactions=more)
    yield "setval", "setval has no effect", forged(drawn, rows=[["1"]])

    squeeze = next(event for event in record["events"] if event["kind"] == "end of the squeeze")
    yield "squeeze", "a squeezed node loses its lease", forged(squeeze, fenced=["fenced"])
    stalled = [t for t in record["transactions"] if not squeeze["at"] - 8 < t["end"] < squeeze["at"]]
    stalled += [
        t | {"outcome": "unknown"} for t in record["transactions"] if squeeze["at"] - 8 < t["end"] < squeeze["at"]
    ]
    yield "squeeze", "a squeeze stops all commits", forged(record, transactions=stalled)
    yield "verify", "verify rejects the bucket", forged(record["verify"]["sound"], status=1)
    yield "verify", "verify misses a changed bit", forged(record["verify"]["damaged"], status=0)


def watch_forgeries(record, truth):
    """The same, for the courses of `gray.py`."""
    event = [event for event in record["events"] if "watchers" in event][-1]

    def refused_for(seconds, is_bystander):
        watcher = next(
            name for name, dbs in event["watchers"].items() if (set(dbs) <= {*event["spared"]}) == is_bystander
        )
        tries = [t for t in record["transactions"] if t["id"].startswith(f"{watcher}#")]
        first = next(t["start"] for t in tries if t["start"] > event["since"])
        refused = {t["id"] for t in tries if first <= t["start"] and t["end"] <= first + seconds}
        return forged(
            record,
            transactions=[t | {"outcome": "unknown"} if t["id"] in refused else t for t in record["transactions"]],
        )

    yield "outage", "a database is out for too long", refused_for(LONGEST_OUTAGE[record["course"]], False)
    if event["spared"]:
        yield "stall", "a bystander is refused for too long", refused_for(LONGEST_STALL, True)
    yield "coverage", "a fault strikes nothing", forged(event, hits=[0])


def undetected(record, truth):
    is_watched = bool(truth.waits)
    kinds = [watch_forgeries] if is_watched else [forgeries, edge_forgeries]
    missed, tried, running = [], set(), collections.deque()

    def hear_from_the_oldest():
        child, check, story = running.popleft()
        caught = os.waitpid(child, 0)[1] == 0
        print(f"  {'caught' if caught else 'MISSED'} by {check}: {story}", flush=True)
        missed.extend([] if caught else [story])

    for check, story, forgery in itertools.chain(*(kind(record, truth) for kind in kinds)):
        if len(running) == AT_ONCE:
            hear_from_the_oldest()
        if not (child := os.fork()):
            with forgery:
                os._exit(0 if len(Checker(record).run().found[check]) > len(truth.found[check]) else 1)
        running.append((child, check, story))
        tried.add(check)
    while running:
        hear_from_the_oldest()
    untried = set() if is_watched else set(CHECKS) - tried - {"outage", "stall"}
    return missed + [f"nothing tries {check}" for check in untried]
