#!/usr/bin/env python3
"""Commit timestamps, and a read that fixes the past.

Each node has a clock that never goes back, and is otherwise as wrong as it likes. The rules:

- Whatever a node sends or stores carries its clock: a call, a reply, a batch, a truncation point, a lease.
  Whoever reads it moves their own clock up to that.
- A write is stamped above its node's clock. A coordinator stamps its transaction once, while it holds every lock.
- To read a shard as of MOMENT, its owner moves its clock up to that, waits for a lock that a coordinator took
  earlier, waits for the entries up to MOMENT to settle, and answers once a stored batch of its log has such a clock.
- A name that has no lease has no owner to ask. So the reader records MOMENT in the bucket, and then looks for the
  lease. Whoever opens a shard with no history reads that record after claiming it.

A deposed owner goes on running and answering, but stores nothing. The fence and the decisions are taken as given,
which wal.py and commit.py check.

Checked in every state: every moment holds whole transactions with all that they ran on, and each answer ever given
is exactly what has committed up to MOMENT.
"""

import itertools
from typing import NamedTuple

import search

MOMENT = 3
NODES = "ABC"


class Case(NamedTuple):
    owners: dict  # Each shard's first owner, or None if it has no lease yet.
    writes: dict  # Each one's shards. The owner of the first coordinates.
    moves: tuple = ()  # What may happen to shard a, in order: ("takeover" or "handover", to whom).
    aborts: bool = False
    truncates: bool = False


CASES = {
    "payment": Case({"a": "A", "b": "B"}, {"P": "ab", "w": "b"}, aborts=True),
    "two-payments": Case({"a": "A", "b": "B"}, {"P": "ab", "Q": "ba"}),
    "payment-takeover": Case({"a": "A", "b": "B"}, {"P": "ba"}, (("takeover", "C"),), aborts=True),
    "takeover": Case({"a": "A"}, {"v": "a", "w": "a"}, (("takeover", "B"),), truncates=True),
    "two-takeovers": Case({"a": "A"}, {"w": "a"}, (("takeover", "B"), ("takeover", "C"))),
    "handover": Case({"a": "A"}, {"w": "a"}, (("handover", "B"), ("takeover", "C"))),
    "payment-handover": Case({"a": "A", "b": "B"}, {"P": "ba"}, (("handover", "C"),), aborts=True),
    "new-name": Case({"a": None}, {"w": "a"}, (("takeover", "B"),)),
    "new-payee": Case({"a": None, "b": "B"}, {"P": "ba"}),
}
MISTAKES = {
    "own-stamps": ("payment", "each participant stamps its own prepare"),
    "reply-without-clock": ("two-payments", "the coordinator does not learn its participants' clocks"),
    "prepare-without-clock": ("payment", "a participant's clock stays behind the stamp of its prepare"),
    "ignore-lock": ("payment", "the reader passes a lock whose transaction may be stamped already"),
    "newest-durable": ("takeover", "the reader leaves out what is not durable, as a read of the present does"),
    "durable-is-settled": ("payment", "the reader does not wait for decisions"),
    "clock-stays": ("takeover", "the reader only waits for a confirmation, and leaves the clock alone"),
    "fixed-in-memory": ("takeover", "the reader does not wait for a batch to carry the clock"),
    "last-stamp": ("takeover", "a successor starts above the last entry, and ignores the log's clock"),
    "point-without-clock": ("takeover", "truncation deletes the only batch that had the clock"),
    "claim-without-clock": ("two-takeovers", "a successor that stores nothing passes nothing on"),
    "handover-without-clock": ("handover", "the lease of a handover has no clock"),
    "answer-after-leaving": ("handover", "an owner that has handed over still fixes the past"),
    "absent-is-fixed": ("new-name", "a reader that finds no lease has recorded nothing"),
    "record-then-claim": ("new-name", "the creator reads the record before its claim"),
    "only-creator-reads": ("new-name", "the successor of a creator that wrote nothing skips the record"),
}


class Entry(NamedTuple):
    txn: str
    stamp: int


class Node(NamedTuple):
    clock: int = 0
    stored: int = 0  # The highest clock that it knows a stored batch to have had.
    logged: int = 0  # The highest that a successor would find.
    is_sealed: bool = False


class Tenure(NamedTuple):
    """One epoch of a shard: its lease, and its owner's memory."""

    node: str
    lease_clock: int
    tip: tuple = ()
    status: str = "serving"  # Or "opening" before that, or "left" after a handover.
    lock: tuple | None = None  # (transaction, the clock when it was granted)


class State(NamedTuple):
    nodes: tuple
    tenures: tuple  # For each shard, every epoch so far.
    stamps: frozenset = frozenset()  # The entries that coordinators have chosen.
    appended: frozenset = frozenset()  # (shard, entry, the version that it ran on)
    durable: frozenset = frozenset()  # (shard, transaction)
    committed: frozenset = frozenset()
    aborted: frozenset = frozenset()
    has_jumped: bool = False
    recorded: int = 0  # The moment up to which the set of names is fixed.
    answers: frozenset = frozenset()  # (shard, version)


def replaced(items, index, item):
    return items[:index] + (item,) + items[index + 1 :]


def until(moment, version):
    return tuple(itertools.takewhile(lambda entry: entry.stamp <= moment, version))


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake, self.shards = case, mistake, "".join(case.owners)
        tenures = tuple((Tenure(owner, 0),) if owner else () for owner in case.owners.values())
        self.start = State((Node(),) * len(NODES), tenures)

    def node(self, state, name):
        return state.nodes[NODES.index(name)]

    def with_node(self, state, name, **changes):
        node = self.node(state, name)._replace(**changes)
        return state._replace(nodes=replaced(state.nodes, NODES.index(name), node))

    def observe(self, state, name, *clocks):
        return self.with_node(state, name, clock=max(self.node(state, name).clock, *clocks))

    def epochs(self, state, shard):
        return state.tenures[self.shards.index(shard)]

    def with_tenure(self, state, shard, epoch, tenure):
        epochs = replaced(self.epochs(state, shard), epoch, tenure)
        return state._replace(tenures=replaced(state.tenures, self.shards.index(shard), epochs))

    def spans(self, txn):
        return len(self.case.writes[txn]) > 1

    def has_settled(self, state, shard, version):
        is_decided = lambda txn: txn in state.committed or not self.spans(txn)
        return all((shard, txn) in state.durable and is_decided(txn) for txn, _ in version)

    def steps(self, state):
        for name in sorted({tenure.node for epochs in state.tenures for tenure in epochs}):
            yield from self.clock_and_log(state, name)
        for shard in self.shards:
            for epoch, tenure in enumerate(self.epochs(state, shard)):
                for step in (self.write, self.settle, self.read):
                    yield from step(state, shard, epoch, tenure)
        for txn in filter(self.spans, self.case.writes):
            yield from self.coordinate(state, txn)
        yield from self.move(state)
        if self.case.owners["a"] is None:
            yield from self.new_name(state)

    def clock_and_log(self, state, name):
        node = self.node(state, name)
        if not state.has_jumped and node.clock < MOMENT - 1:
            yield f"{name}'s clock jumps", self.observe(state, name, MOMENT - 1)._replace(has_jumped=True)
        if node.is_sealed:
            return
        # Batches with a lower clock change no answer, except those with entries, which are in `settle`.
        if node.stored < MOMENT <= node.clock:
            yield f"{name} stores a batch at {node.clock}", self.store(state, name, node.clock)
        if self.case.truncates:
            kept = 0 if self.mistake == "point-without-clock" else node.logged
            yield f"{name} truncates its log", self.with_node(state, name, logged=kept)

    def store(self, state, name, clock):
        node = self.node(state, name)
        return self.with_node(state, name, stored=max(node.stored, clock), logged=max(node.logged, clock))

    def append(self, state, shard, epoch, tenure, entry):
        state = state._replace(appended=state.appended | {(shard, entry, tenure.tip)})
        return self.with_tenure(state, shard, epoch, tenure._replace(tip=tenure.tip + (entry,), lock=None))

    def locks(self, state, txn):
        held = ((shard, it) for shard in self.shards for it in self.epochs(state, shard))
        return {shard: it for shard, it in held if it.lock and it.lock[0] == txn}

    def write(self, state, shard, epoch, tenure):
        name, clock = tenure.node, self.node(state, tenure.node).clock
        if tenure.lock:
            for entry in (it for it in state.stamps if it.txn == tenure.lock[0]):
                entry = entry._replace(stamp=clock + 1) if self.mistake == "own-stamps" else entry
                after = state if self.mistake == "prepare-without-clock" else self.observe(state, name, entry.stamp)
                yield f"{name} prepares {entry} on {shard}", self.append(after, shard, epoch, tenure, entry)
        elif tenure.status == "serving":
            begun = {entry.txn for entry in state.stamps} | {entry.txn for _, entry, _ in state.appended}
            for txn in (txn for txn, shards in self.case.writes.items() if shard in shards and txn not in begun):
                if not self.spans(txn):
                    entry, after = Entry(txn, clock + 1), self.observe(state, name, clock + 1)
                    yield f"{name} appends {entry} on {shard}", self.append(after, shard, epoch, tenure, entry)
                elif shard not in self.locks(state, txn):
                    locked = tenure._replace(lock=(txn, clock))
                    yield f"{txn} locks {shard} at {name}", self.with_tenure(state, shard, epoch, locked)

    def coordinate(self, state, txn):
        shards, locks = self.case.writes[txn], self.locks(state, txn)
        if not any(entry.txn == txn for entry in state.stamps):
            if len(locks) == len(shards):
                name = locks[shards[0]].node
                heard = [] if self.mistake == "reply-without-clock" else [it.lock[1] for it in locks.values()]
                entry = Entry(txn, max([self.node(state, name).clock, *heard]) + 1)
                after = self.observe(state, name, entry.stamp)
                yield f"{name} chooses {entry}", after._replace(stamps=state.stamps | {entry})
        elif txn not in state.committed | state.aborted:
            ran_on = [(shard, base) for shard, entry, base in state.appended if entry.txn == txn]
            if all((shard, txn) in state.durable for shard in shards):
                if all(self.has_settled(state, *it) for it in ran_on):
                    yield f"{txn} commits", state._replace(committed=state.committed | {txn})
            if self.case.aborts:
                yield f"{txn} aborts", state._replace(aborted=state.aborted | {txn})

    def newest_durable(self, state, shard, tip):
        return tuple(itertools.takewhile(lambda entry: (shard, entry.txn) in state.durable, tip))

    def rewound(self, state, tip):
        return tuple(itertools.takewhile(lambda entry: entry.txn not in state.aborted, tip))

    def settle(self, state, shard, epoch, tenure):
        if not self.node(state, tenure.node).is_sealed:
            for entry in tenure.tip[len(self.newest_durable(state, shard, tenure.tip)) :][:1]:
                after = self.store(state, tenure.node, entry.stamp)
                yield f"{entry} is durable on {shard}", after._replace(durable=state.durable | {(shard, entry.txn)})
        if (tip := self.rewound(state, tenure.tip)) != tenure.tip:
            yield f"{tenure.node} rewinds {shard}", self.with_tenure(state, shard, epoch, tenure._replace(tip=tip))

    def read(self, state, shard, epoch, tenure):
        if tenure.status != "serving" and (tenure.status, self.mistake) != ("left", "answer-after-leaving"):
            return
        name, node, version = tenure.node, self.node(state, tenure.node), until(MOMENT, tenure.tip)
        if self.mistake == "clock-stays":
            is_fixed = not node.is_sealed
        else:
            is_fixed = (node.clock if self.mistake == "fixed-in-memory" else node.stored) >= MOMENT
            yield f"a reader moves {name}'s clock to {MOMENT}", self.observe(state, name, MOMENT)
        is_locked = tenure.lock and tenure.lock[1] < MOMENT and self.mistake != "ignore-lock"
        durable = self.newest_durable(state, shard, version)
        version = durable if self.mistake == "newest-durable" else version
        is_ready = self.has_settled(state, shard, version) or (durable, self.mistake) == (version, "durable-is-settled")
        if is_fixed and is_ready and not is_locked:
            yield f"{name} answers that {shard} held {version}", self.answer(state, shard, version)

    def answer(self, state, shard, version):
        return state._replace(answers=state.answers | {(shard, version)})

    def move(self, state):
        epochs = self.epochs(state, "a")
        if not 0 < len(epochs) <= len(self.case.moves):
            return
        (kind, to), old = self.case.moves[len(epochs) - 1], epochs[-1]
        node, tip = self.node(state, old.node), self.rewound(state, self.newest_durable(state, "a", old.tip))
        if kind == "handover":
            if old.status == "serving" and not old.lock and self.has_settled(state, "a", old.tip):
                clock = 0 if self.mistake == "handover-without-clock" else node.clock
                after = self.with_tenure(state, "a", len(epochs) - 1, old._replace(status="left"))
                after = self.observe(after, to, clock)
                yield f"{old.node} hands a to {to}", self.with_tenure(after, "a", len(epochs), Tenure(to, clock, tip))
        elif not node.is_sealed:
            yield f"{old.node}'s log is sealed", self.with_node(state, old.node, is_sealed=True)
        elif self.has_settled(state, "a", tip):
            logged = 0 if self.mistake == "last-stamp" else node.logged
            after = self.observe(state, to, old.lease_clock, logged, *(entry.stamp for entry in tip))
            clock = 0 if self.mistake == "claim-without-clock" else self.node(after, to).clock
            is_new = not tip and self.case.owners["a"] is None and self.mistake != "only-creator-reads"
            tenure = Tenure(to, clock, tip, "opening" if is_new else "serving")
            yield f"{to} takes a over", self.with_tenure(after, "a", len(epochs), tenure)

    def new_name(self, state):
        epochs = self.epochs(state, "a")
        yield f"a reader records {MOMENT}", state._replace(recorded=MOMENT)
        if not epochs and (state.recorded or self.mistake == "absent-is-fixed"):
            yield "a reader finds no lease for a", self.answer(state, "a", ())
        if not epochs:
            status = "serving" if self.mistake == "record-then-claim" else "opening"
            yield "A claims a", self.with_tenure(state, "a", 0, Tenure("A", 0, status=status))
        for epoch, tenure in enumerate(epochs):
            if tenure.status == "opening":
                after = self.with_tenure(state, "a", epoch, tenure._replace(status="serving"))
                yield f"{tenure.node} reads the record", self.observe(after, tenure.node, state.recorded)

    def fault(self, state, is_last):
        commits = [it for it in state.appended if self.has_settled(state, it[0], it[2] + (it[1],))]
        for shard, entry, base in commits:
            if any(other.txn == entry.txn and other != entry for _, other, _ in commits):
                return f"some moment holds half of {entry.txn}"
            if until(entry.stamp, base) != base:
                return f"the moment {entry.stamp} holds {entry.txn} without all of {base}, which it ran on"
        for shard, version in state.answers:
            truth = {entry for its_shard, entry, _ in commits if its_shard == shard and entry.stamp <= MOMENT}
            if set(version) != truth:
                return f"a reader was told that {shard} held {version}, and what has committed is {sorted(truth)}"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
