#!/usr/bin/env python3
"""A joint snapshot that takes no lock and writes nothing.

Every write has a moment at which it takes effect. A transaction across shards does when its sequencer lists
it, provided that it goes on to commit. A write of one shard does when it is durable and all before it on that
shard have taken effect. The reader R finds the versions that were in effect at one moment:

1. It asks each owner for its newest durable version.
2. It asks the sequencer which of the prepares in those are listed. This is its moment.
3. It cuts each version before its first unlisted prepare, and returns to the owner. If there was nothing to
   cut, and a newer version has become durable, it starts again.
4. It answers when the versions are settled.

Reads of one shard run on the newest durable version, and answer when that is settled. Ownership is taken as
confirmed, which wal.py and read_lease.py check. Clients begin as late and are answered as early as they could
be, and every state is checked for strict serializability.
"""

import itertools
from typing import NamedTuple

import search


class Case(NamedTuple):
    writes: dict  # Each one's shards.
    reads: dict = {}
    aborts: bool = False
    snapshot: str = "ab"  # The shards that R reads.


CASES = {
    "payment": Case({"P": "ab", "w": "a"}, {"r": "b"}, aborts=True),
    "two-writes": Case({"v": "a", "w": "b"}, {"r": "a", "s": "b"}),
    "third-shard": Case({"P": "ac", "w": "b"}, {"r": "c"}),
    "one-shard": Case({"P": "ab", "w": "a"}, {"r": "a", "s": "b"}, snapshot="a"),
    "chain": Case({"P": "ac", "Q": "cb"}, aborts=True),
}
MISTAKES = {
    "no-second-look": ("two-writes", "a version is pinned though a newer one has become durable"),
    "durable-is-listed": ("payment", "every durable prepare is taken to be in effect"),
    "listed-is-committed": ("payment", "the reader answers before what was listed is stored"),
    "proposed-is-listed": ("chain", "a prepare counts once it has its votes, whatever it depends on"),
    "sequencer-first": ("third-shard", "the sequencer is asked before the owners"),
    "tips-without-decision": ("third-shard", "the reader takes all tips under their locks, and records nothing"),
}


class State(NamedTuple):
    tips: tuple = ((), (), ())  # A version is the tuple of transactions in it.
    locked: frozenset = frozenset()  # (transaction, shard)
    durable: frozenset = frozenset()  # (transaction, shard)
    listed: frozenset = frozenset()
    stored: frozenset = frozenset()
    aborted: frozenset = frozenset()
    ran: frozenset = frozenset()  # (transaction, shard, the version that it ran on)
    earlier: frozenset = frozenset()  # (transaction, one that was answered before it began)
    looks: tuple = ()  # The reader's, from step 1.
    heard: frozenset | None = None  # From step 2.


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake, self.start = case, mistake, State()
        self.shards = case.writes | case.reads | {"R": self.case.snapshot}

    def spans(self, txn):
        return len(self.case.writes[txn]) > 1

    def tip(self, state, shard):
        return state.tips["abc".index(shard)]

    def with_tip(self, state, shard, tip):
        return state._replace(tips=tuple(tip if it == shard else old for it, old in zip("abc", state.tips)))

    def newest_durable(self, state, shard):
        return tuple(itertools.takewhile(lambda txn: (txn, shard) in state.durable, self.tip(state, shard)))

    def versions(self, state, txn):
        return {shard: version for it, shard, version in state.ran if it == txn}

    def begin(self, state, txn):
        return state._replace(earlier=state.earlier | {(txn, it) for it in self.answered(state)})

    def run(self, state, txn, versions):
        return state._replace(ran=state.ran | {(txn, *it) for it in versions.items()})

    def is_free(self, state, shards):
        return not any(shard in shards for _, shard in state.locked)

    def steps(self, state):
        for txn in self.case.writes:
            yield from self.write(state, txn)
        for txn, shard in self.case.reads.items():
            if not self.versions(state, txn):
                version = self.newest_durable(state, shard)
                yield f"{txn} reads {version} on {shard}", self.run(self.begin(state, txn), txn, {shard: version})
        for shard in "abc":
            tip, durable = self.tip(state, shard), self.newest_durable(state, shard)
            for txn in tip[len(durable) :][:1]:
                yield f"{txn} is durable on {shard}", state._replace(durable=state.durable | {(txn, shard)})
            for at in (at for at, txn in enumerate(tip) if txn in state.aborted):
                yield f"{shard} rewinds past {tip[at]}", self.with_tip(state, shard, tip[:at])
        yield from self.reader(state)

    def write(self, state, txn):
        shards, versions = self.case.writes[txn], self.versions(state, txn)
        if not versions and self.is_free(state, shards):
            after = self.run(self.begin(state, txn), txn, {shard: self.tip(state, shard) for shard in shards})
            yield f"{txn} locks {shards} and runs", after._replace(locked=state.locked | {(txn, it) for it in shards})
        for shard in (shard for shard in shards if (txn, shard) in state.locked):
            after = state._replace(locked=state.locked - {(txn, shard)})
            if self.tip(state, shard) == versions[shard]:
                after = self.with_tip(after, shard, versions[shard] + (txn,))
            yield f"{txn} appends on {shard}", after
        if not versions or not self.spans(txn) or txn in state.stored | state.aborted:
            return
        follows = {it for version in versions.values() for it in version if self.spans(it)}
        if txn not in state.listed and self.is_proposed(state, txn) and follows <= state.listed:
            yield f"{txn} is listed", state._replace(listed=state.listed | {txn})
        if txn in state.listed and follows <= state.stored:
            yield f"{txn} is stored", state._replace(stored=state.stored | {txn})
        if self.case.aborts:
            yield f"{txn} aborts", state._replace(aborted=state.aborted | {txn})

    def is_proposed(self, state, txn):
        return all((txn, shard) in state.durable for shard in self.case.writes[txn])

    def reader(self, state):
        pinned, looks, heard = self.versions(state, "R"), state.looks, state.heard
        if not looks and heard is None and not pinned:
            state = self.begin(state, "R")
        asks_at = 0 if self.mistake == "sequencer-first" else len(self.case.snapshot)
        if self.mistake == "tips-without-decision":
            if not pinned and self.is_free(state, self.case.snapshot):
                yield "R takes both tips", self.run(state, "R", {it: self.tip(state, it) for it in self.case.snapshot})
        elif heard is None and len(looks) == asks_at:
            heard = {
                "durable-is-listed": frozenset(self.case.writes),
                "proposed-is-listed": frozenset(it for it in self.case.writes if self.is_proposed(state, it)),
            }.get(self.mistake, state.listed)
            yield f"R hears that {sorted(heard)} are listed", state._replace(heard=heard)
        elif len(looks) < len(self.case.snapshot):
            look = self.newest_durable(state, self.case.snapshot[len(looks)])
            yield f"R sees {look} on {self.case.snapshot[len(looks)]}", state._replace(looks=looks + (look,))
        else:
            for shard, look in ((shard, look) for shard, look in zip(self.case.snapshot, looks) if shard not in pinned):
                cut = tuple(itertools.takewhile(lambda txn: txn in heard or not self.spans(txn), look))
                if cut != look:
                    stands = look[len(cut)] in self.tip(state, shard)
                else:
                    stands = self.newest_durable(state, shard) == look or self.mistake == "no-second-look"
                if stands:
                    yield f"R pins {cut} on {shard}", self.run(state, "R", {shard: cut})

    def has_settled(self, state, shard, version, decided):
        return all((txn, shard) in state.durable and (txn in decided or not self.spans(txn)) for txn in version)

    def answered(self, state):
        answered = set()
        for txn, shards in self.shards.items():
            own, versions = (txn,) * (txn in self.case.writes), self.versions(state, txn)
            decided = state.listed if (txn, self.mistake) == ("R", "listed-is-committed") else state.stored
            if all(it in versions and self.has_settled(state, it, versions[it] + own, decided) for it in shards):
                answered.add(txn)
        return answered

    def fault(self, state, is_last):
        answered = self.answered(state)

        def fits(txn, before):
            wrote = lambda shard: tuple(it for it in before if shard in self.case.writes.get(it, ""))
            waits_for = {earlier for it, earlier in state.earlier if it == txn}
            return waits_for <= set(before) and all(wrote(x) == v for x, v in self.versions(state, txn).items())

        def extend(order):
            rest = answered - set(order)
            return not rest or any(extend(order + (txn,)) for txn in rest if fits(txn, order))

        return None if extend(()) else f"no order of {sorted(answered)} fits both what they saw and real time"


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
