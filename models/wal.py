#!/usr/bin/env python3
"""A write-ahead log whose positions count as soon as they are stored, in any order.

Each position holds one entry of one shard, built on that shard's entry before it. The rules:

- A position may also carry any earlier entries. An entry is covered once a position that holds it is known to be stored.
- The writer sends a position only if all entries that lie WINDOW or more before it are covered.
- It acknowledges an entry once that entry, and every earlier one of the same shard, is covered.
- Any position that is known to be stored confirms the reads that ran before it was first sent.
- It may publish a truncation point up to its first unknown position, and delete what lies below.
- A sealer reads from the newest truncation point, and seals whatever is free, until it has passed WINDOW
  positions counting from the first seal whose entry it has not found.
  It publishes what it found, unless a newer point exists.
- A successor replays each shard's entries as far as they form a chain.
- After that anything may be deleted, except the seals in that last window.

A PUT that was sent can land at any time, again and again, even after its key was deleted.

Checked: a successor recovers every entry that is ever acknowledged, and no read is confirmed by a position
that was first sent after the successor could serve. That makes a log what commit.py takes it for.
"""

from itertools import combinations
from typing import NamedTuple

import search

BATCH, SEAL = "batch", "seal"


class Case(NamedTuple):
    shards: str  # The shard of the entry at each position.
    window: int
    sealers: int
    carries: bool = False


CASES = {
    "in-order": Case("aba", window=1, sealers=1),
    "pipelined": Case("abab", window=2, sealers=1),
    "wide": Case("aabc", window=3, sealers=1),
    "two-sealers": Case("aba", window=2, sealers=2),
    "carrying": Case("abaa", window=2, sealers=1, carries=True),
    "carrying-wide": Case("aaba", window=3, sealers=1, carries=True),
}
MISTAKES = {
    "short-window": ("pipelined", "a sealer passes one position too few"),
    "window-counts-flights": ("pipelined", "the writer keeps WINDOW positions in flight, however far apart"),
    "taken-is-ours": ("in-order", "the writer takes a seal for its own first try"),
    "ack-with-gap": ("wide", "an entry is acknowledged before the one that it builds on is stored"),
    "stop-at-seal": ("pipelined", "recovery ignores batches after the first seal"),
    "truncate-past-gap": ("pipelined", "a truncation point passes a position that is not yet stored"),
    "no-point-recheck": ("in-order", "a sealer publishes though the truncation point has moved"),
    "keep-one-seal": ("pipelined", "collection keeps only the first seal"),
    "forget-carried": ("carrying", "recovery reads only each position's own entry"),
    "end-at-carried-seal": ("carrying", "the window counts from the lowest seal, though its entry was carried"),
    "sent-is-carried": ("carrying", "an entry counts as covered once a position that carries it is sent"),
}


class Sealer(NamedTuple):
    start: int | None = None  # The truncation point that it read.
    cursor: int = 0
    seals: frozenset[int] = frozenset()
    found: frozenset = frozenset()


class Final(NamedTuple):
    first_seal: int
    found: frozenset
    sent: int  # What the writer had sent by then.


class State(NamedTuple):
    bucket: tuple
    sealers: tuple
    sent: int = 0
    known: frozenset = frozenset()
    point: int = 0  # The positions below it are in segments.
    final: Final | None = None
    holds: tuple[frozenset[int], ...] = ()  # The entries in each position that has been sent.


def replaced(items, index, item):
    return items[:index] + (item,) + items[index + 1 :]


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake = case, mistake
        self.start = State((None,) * (len(case.shards) + case.window), (Sealer(),) * case.sealers)

    def steps(self, state):
        yield from self.writer(state)
        yield from self.bucket(state)
        for index, sealer in enumerate(state.sealers):
            for event, after, changed in self.sealer(state, sealer):
                yield event, changed._replace(sealers=replaced(state.sealers, index, after))

    def writer(self, state):
        prefix = next(at for at in range(state.sent + 1) if at not in state.known)
        exposed = sorted(set(range(state.sent)) - self.covered(state))
        oldest = len(state.known) if self.mistake == "window-counts-flights" else min(exposed, default=state.sent)
        if state.sent < min(len(self.case.shards), oldest + self.case.window):
            for count in range(len(exposed) + 1 if self.case.carries else 1):
                for carried in combinations(exposed, count):
                    holds = (*state.holds, frozenset({state.sent, *carried}))
                    after = state._replace(sent=state.sent + 1, holds=holds)
                    yield f"the writer sends {state.sent}, which carries {carried}", after
        for position in set(range(state.sent)) - state.known:
            held = state.bucket[position]
            if held == BATCH or (held == SEAL and self.mistake == "taken-is-ours"):
                yield f"the writer learns that {position} is stored", state._replace(known=state.known | {position})
        point = max(state.known, default=-1) + 1 if self.mistake == "truncate-past-gap" else prefix
        if point > state.point and not state.final:
            yield f"the writer truncates below {point}", state._replace(point=point)

    def bucket(self, state):
        window = 1 if self.mistake == "keep-one-seal" else self.case.window
        for position, held in enumerate(state.bucket):
            is_kept = held == SEAL and state.final and position - state.final.first_seal in range(window)
            if held is None and position < state.sent:
                yield f"a batch lands at {position}", state._replace(bucket=replaced(state.bucket, position, BATCH))
            if held and not is_kept and (position < state.point or state.final):
                yield f"someone deletes {position}", state._replace(bucket=replaced(state.bucket, position, None))

    def sealer(self, state, sealer):
        start, cursor, seals, found = sealer
        first_seal = min(seals if self.mistake == "end-at-carried-seal" else seals - found, default=None)
        window = self.case.window - (self.mistake == "short-window")
        if start is None:
            if not state.final:
                compacted = frozenset(range(state.point)) & state.known
                yield f"a sealer starts at {state.point}", Sealer(state.point, state.point, frozenset(), compacted), state
        elif first_seal is not None and cursor >= first_seal + window:
            if not state.final and (start == state.point or self.mistake == "no-point-recheck"):
                state = state._replace(final=Final(first_seal, found, state.sent))
            yield "a sealer tries to publish", Sealer(), state
        elif state.bucket[cursor] == BATCH:
            counts = first_seal is None or self.mistake != "stop-at-seal"
            entries = {cursor} if self.mistake == "forget-carried" else state.holds[cursor]
            after = sealer._replace(cursor=cursor + 1, found=found | entries if counts else found)
            yield f"a sealer reads {cursor}", after, state
        else:
            after = sealer._replace(cursor=cursor + 1, seals=seals | {cursor})
            yield f"a sealer seals {cursor}", after, state._replace(bucket=replaced(state.bucket, cursor, SEAL))

    def covered(self, state: State) -> frozenset[int]:
        entries = frozenset(entry for position in state.known for entry in state.holds[position])
        if self.mistake == "sent-is-carried":
            return entries.union(*(holds - {position} for position, holds in enumerate(state.holds)))
        return entries

    def chained(self, positions):
        """The entries among these whose shard has no earlier entry missing."""
        shards = self.case.shards
        return {at for at in positions if all(it in positions for it in range(at) if shards[it] == shards[at])}

    def fault(self, state, is_last):
        if not state.final:
            return None
        acknowledged = state.known if self.mistake == "ack-with-gap" else self.chained(self.covered(state))
        if lost := acknowledged - self.chained(state.final.found):
            return f"{sorted(lost)} was acknowledged, and a successor does not have it"
        if any(position >= state.final.sent for position in state.known):
            return "a read is confirmed after a successor has begun to serve"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
