#!/usr/bin/env python3
"""Commits across shards, with locks released early, and decided by a sequencer's log.

A transaction locks and runs on each of its shards, appends a prepare to each and releases it. Each
shard votes once the prepare is durable, naming the nearest prepare that it depends on. Then:

- The sequencer of the transaction's term lists it, but only after all that it depends on.
- It commits when an object that lists it is stored.
- It aborts when its term is sealed without it, or when the sequencer lets it expire unlisted.
- A vote waits for the decision of a dependency in another term, in place of naming it.

A term is taken as decision_log.py shows it to be: any object that was sent may land, until the term
is sealed, and each holds all that was listed before. Anyone may seal any term at any time, and its
sequencer goes on listing without knowing. Two terms at once are a replaced sequencer, or a split.
An owner that dies keeps the durable part of its log. A version is the tuple of transactions in it.

A read of one shard runs on the newest durable version. The one named t runs on the tip instead, as a write
that turns out to change nothing does.

Clients begin as late and are answered as early as they could be. Every state is checked, against
what a fresh cluster would recover, for atomicity, durability and strict serializability.
"""

import itertools
from typing import NamedTuple

import search

NOTHING = frozenset()


class Txn(NamedTuple):
    shards: str  # One letter each.
    writes: str
    term: int = 0  # Zero for a transaction on one shard, which needs no decision.


class Case(NamedTuple):
    txns: dict
    deaths: int = 0
    aborts: bool = True  # Whether terms are sealed, and transactions expire.


AUDIT = {"P": Txn("ac", "ac", 1), "R": Txn("ab", "", 1), "w": Txn("b", "b")}
CASES = {
    "chain": Case({"P": Txn("ab", "ab", 1), "Q": Txn("cb", "cb", 1), "r": Txn("c", "")}),
    "audit": Case(AUDIT | {"r": Txn("c", "")}, aborts=False),
    "two-reads": Case({"P": Txn("ab", "ab", 1), "w": Txn("a", "a"), "r": Txn("a", ""), "t": Txn("b", "")}, 1),
    "aborted-audit": Case(AUDIT),
    "rewind": Case({"P": Txn("ab", "ab", 1), "v": Txn("a", "a"), "w": Txn("a", "a"), "r": Txn("b", "")}, 1),
    "takeover": Case({"P": Txn("ab", "ab", 1), "Q": Txn("ba", "a", 1)}, 1),
    "new-sequencer": Case({"P": Txn("ab", "ab", 1), "Q": Txn("ba", "ab", 2)}, 1),
    "split": Case({"P": Txn("ab", "ab", 1), "Q": Txn("cb", "cb", 2), "r": Txn("c", "")}),
}
MISTAKES = {
    "no-empty-prepare": ("audit", "a shard that was only read votes without a prepare"),
    "read-last-settled": ("chain", "a read runs on the settled version, not on the newest durable one"),
    "error-does-not-wait": ("audit", "a transaction that keeps nothing is answered at once"),
    "vote-skips-aborted": ("chain", "a vote leaves out a dependency that has aborted"),
    "vote-before-durable": ("takeover", "a shard votes when it has appended"),
    "reuse-versions": ("rewind", "a version is known by a counter that a rewind takes back"),
    "prepare-without-lock": ("rewind", "a successor prepares for a lock that died with its owner"),
    "no-lock-order": ("takeover", "coordinators lock in different orders"),
    "list-before-dependency": ("chain", "the sequencer lists whatever has all its votes"),
    "listed-is-commit": ("takeover", "the sequencer answers before the object is stored"),
    "no-repeats": ("chain", "an object holds only the newest decision"),
    "expire-listed": ("takeover", "the sequencer lets a listed transaction expire"),
    "list-expired": ("takeover", "the sequencer forgets what has expired"),
    "ignore-other-terms": ("split", "a vote leaves out a dependency in another term"),
}


class Shard(NamedTuple):
    log: tuple = ()  # Pairs of a transaction and the version that it builds on.
    durable: int = 0
    tip: tuple | None = ()  # None while it has no owner.
    lock: str | None = None
    heard: frozenset = NOTHING  # The prepares that its owner knows to have committed.


class State(NamedTuple):
    shards: tuple
    deaths: int
    ran: frozenset = NOTHING  # (transaction, shard, version)
    earlier: frozenset = NOTHING  # (transaction, one that was answered before it began)
    votes: frozenset = NOTHING  # (transaction, shard, dependency or None)
    listed: tuple = ()
    stored: frozenset = NOTHING
    expired: frozenset = NOTHING
    sealed: frozenset = NOTHING
    acknowledged: frozenset = NOTHING
    refused: frozenset = NOTHING


class Model:
    def __init__(self, case, mistake):
        self.txns, self.aborts, self.mistake = case.txns, case.aborts, mistake
        self.names = sorted({name for txn in self.txns.values() for name in txn.shards})
        self.start = State((Shard(),) * len(self.names), case.deaths)
        self.judged = {}

    def shard(self, state, name):
        return state.shards[self.names.index(name)]

    def change(self, state, name, **fields):
        shards = [it._replace(**fields) if name == each else it for each, it in zip(self.names, state.shards)]
        return state._replace(shards=tuple(shards))

    def commits(self, state, txn):
        """The decision, as anyone may come to hear it. None while there is none."""
        if txn in state.stored or (txn in state.listed and self.mistake == "listed-is-commit"):
            return True
        return False if txn in state.expired or self.txns[txn].term in state.sealed else None

    def replay(self, shard, commits, version=()):
        identify = len if self.mistake == "reuse-versions" else tuple
        for txn, base in shard.log[: shard.durable]:
            if identify(base) == identify(version) and (not self.txns[txn].term or commits(txn)):
                version += (txn,)
        return version

    def settled(self, shard, version, commits):
        durable = dict(shard.log[: shard.durable])
        has_settled = lambda txn: txn in durable and (not self.txns[txn].term or commits(txn))
        return tuple(itertools.takewhile(has_settled, version))

    def steps(self, state):
        ran = {(txn, name): version for txn, name, version in state.ran}
        actors = [self.coordinator(state, txn, ran) for txn in self.txns]
        actors += [self.owner(state, name) for name in self.names] + [self.sequencers(state)]
        for event, after in itertools.chain(*actors):
            yield event, self.answer(after)

    def coordinator(self, state, txn, ran):
        shards, writes, term = self.txns[txn]
        order = shards if self.mistake == "no-lock-order" else sorted(shards)
        name = next((name for name in order if (txn, name) not in ran), None)
        if name is None:
            for name in order if term else ():
                yield from self.participant(state, txn, name, ran[txn, name])
            return
        shard = self.shard(state, name)
        version, needs_lock = shard.tip, term or writes
        if version is None or (needs_lock and shard.lock):
            return
        if term:
            state = self.change(state, name, lock=txn)
        elif writes:
            state = self.change(state, name, log=shard.log + ((txn, version),), tip=version + (txn,))
        elif self.mistake == "read-last-settled":
            version = self.settled(shard, version, shard.heard.__contains__)
        elif txn != "t":
            version = self.settled(shard, version, lambda _: True)
        if name == order[0]:
            state = state._replace(earlier=state.earlier | {(txn, it) for it in state.acknowledged})
        yield f"{txn} runs on {name} after {version}", state._replace(ran=state.ran | {(txn, name, version)})

    def participant(self, state, txn, name, base):
        shard = self.shard(state, name)
        position = next((at for at, entry in enumerate(shard.log) if entry[0] == txn), None)
        if self.mistake == "no-empty-prepare" and name not in self.txns[txn].writes:
            if shard.lock != txn or shard.durable < len(shard.log):
                return
            state = self.change(state, name, lock=None)
        elif position is None:
            is_free = shard.tip is not None and not shard.lock
            if shard.lock == txn or (is_free and self.mistake == "prepare-without-lock"):
                tip = base + (txn,) if shard.tip == base else shard.tip
                after = self.change(state, name, log=shard.log + ((txn, base),), tip=tip, lock=None)
                yield f"{txn} prepares on {name}", after
            return
        elif position >= shard.durable and self.mistake != "vote-before-durable":
            return
        if not self.is_open(state, txn) or any(vote[:2] == (txn, name) for vote in state.votes):
            return
        dependency = next((it for it in reversed(base) if self.txns[it].term and it not in shard.heard), None)
        if dependency and self.mistake == "vote-skips-aborted" and self.commits(state, dependency) is False:
            dependency = None
        if dependency and self.txns[dependency].term != self.txns[txn].term:
            if self.mistake != "ignore-other-terms":
                return
            dependency = None
        after = state._replace(votes=state.votes | {(txn, name, dependency)})
        yield f"{name} votes for {txn}, which depends on {dependency}", after

    def is_open(self, state, txn):
        """Whether the sequencer would still list it, and that could matter."""
        is_fenced = self.txns[txn].term in state.sealed and self.mistake != "listed-is-commit"
        is_expired = txn in state.expired and self.mistake != "list-expired"
        return not (txn in state.listed or is_fenced or is_expired)

    def owner(self, state, name):
        shard = self.shard(state, name)
        if shard.tip is None:
            prepares = [txn for txn, _ in shard.log if self.txns[txn].term]
            if all(self.commits(state, txn) is not None for txn in prepares):
                tip = self.replay(shard, lambda txn: self.commits(state, txn))
                yield f"{name} is recovered", self.change(state, name, tip=tip, heard=frozenset(tip) & set(prepares))
            return
        if shard.durable < len(shard.log):
            yield f"an entry of {name} is durable", self.change(state, name, durable=shard.durable + 1)
        for at, txn in enumerate(shard.tip):
            if self.txns[txn].term and txn not in shard.heard:
                if self.commits(state, txn):
                    yield f"{name} hears that {txn} committed", self.change(state, name, heard=shard.heard | {txn})
                elif self.commits(state, txn) is False:
                    yield f"{name} rewinds {txn}", self.change(state, name, tip=shard.tip[:at])
        if state.deaths:
            after = self.change(state, name, log=shard.log[: shard.durable], tip=None, lock=None, heard=NOTHING)
            yield f"the owner of {name} dies", after._replace(deaths=state.deaths - 1)

    def sequencers(self, state):
        prepared = {txn for shard in state.shards for txn, _ in shard.log} | {vote[0] for vote in state.votes}
        for txn, (shards, _, term) in self.txns.items():
            if not term:
                continue
            votes = [dependency for voter, _, dependency in state.votes if voter == txn]
            is_ready = set(votes) <= {None, *state.listed} or self.mistake == "list-before-dependency"
            if len(votes) == len(shards) and is_ready:
                yield f"the sequencer lists {txn}", state._replace(listed=state.listed + (txn,))
            if txn in state.listed and txn not in state.stored and term not in state.sealed:
                before = state.listed[: state.listed.index(txn)] if self.mistake != "no-repeats" else ()
                stored = state.stored | {txn} | {it for it in before if self.txns[it].term == term}
                yield f"the object that first lists {txn} lands", state._replace(stored=stored)
            if txn in prepared and self.commits(state, txn) is None and self.aborts:
                # Before anything is listed, a seal does no more than expiry can.
                if any(self.txns[it].term == term and it not in state.stored for it in state.listed):
                    yield f"term {term} is sealed", state._replace(sealed=state.sealed | {term})
                if txn not in state.listed or self.mistake == "expire-listed":
                    yield f"{txn} expires", state._replace(expired=state.expired | {txn})

    def answer(self, state):
        """Tells each client what it may be told, and drops the votes that no longer matter."""
        acknowledged, refused = set(state.acknowledged), set(state.refused)
        commits = lambda txn: self.commits(state, txn)
        for txn, (shards, writes, term) in self.txns.items():
            versions = [version for runner, _, version in state.ran if runner == txn]
            if len(versions) < len(shards):
                continue
            if any(self.txns[it].term and commits(it) is False for it in sum(versions, (txn,))):
                refused.add(txn)
            if term:
                is_done = commits(txn) or (not writes and self.mistake == "error-does-not-wait")
            else:
                version = versions[0] + ((txn,) if writes else ())
                is_done = self.settled(self.shard(state, shards), version, commits) == version
            if is_done:
                acknowledged.add(txn)
        votes = frozenset(vote for vote in state.votes if self.is_open(state, vote[0]))
        return state._replace(acknowledged=frozenset(acknowledged), refused=frozenset(refused), votes=votes)

    def fault(self, state, is_last):
        # A fresh cluster seals every term, and so commits exactly what is stored.
        is_stored, recovered = state.stored.__contains__, {}
        for name, shard in zip(self.names, state.shards):
            recovered[name] = self.replay(shard, is_stored)
            snapshot = self.settled(shard, shard.tip or (), shard.heard.__contains__)
            if self.replay(shard, is_stored, snapshot) != recovered[name]:
                return f"{name} recovers differently from a snapshot of {snapshot}"
            if is_last and (shard.lock or snapshot != shard.tip):
                return f"{name} is stuck"
        committed = set(state.acknowledged)
        for txn, (_, writes, _) in self.txns.items():
            found = [txn in recovered[name] for name in writes]
            if any(found) and not all(found):
                return f"{txn} is on only some of its shards"
            if any(found) and txn in state.refused:
                return f"{txn} was refused, and is there"
            if txn in state.acknowledged and not all(found):
                return f"{txn} was acknowledged, and is lost"
            if any(found):
                committed.add(txn)
        history = (frozenset(committed), state.ran, state.earlier)
        if history not in self.judged:
            self.judged[history] = any(self.explains(it, state) for it in itertools.permutations(committed))
        return None if self.judged[history] else f"no serial order of {sorted(committed)} explains the answers"

    def explains(self, order, state):
        """Whether running one at a time in this order keeps real time, and shows each the same writes."""
        writes = lambda txns, name: [txn for txn in txns if name in self.txns[txn].writes]
        before = {txn: order[:at] for at, txn in enumerate(order)}
        return all(first in before[txn] for txn, first in state.earlier if txn in before) and all(
            writes(version, name) == writes(before[txn], name) for txn, name, version in state.ran if txn in before
        )


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
