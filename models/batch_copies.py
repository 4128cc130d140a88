#!/usr/bin/env python3
"""The log of wal.py, on a bucket that loses or damages one object at any moment. The rules:

- Each batch is created under two keys. The position may carry earlier batches, and its copy the same or none.
- A batch counts once two objects that hold it are known to be stored, of which one is a position.
- A read is confirmed by two such objects that were first sent after it.
- The writer sends a position only if all batches that lie WINDOW or more before it have counted.
- A sealer reads or seals each position, and then its copy unless the position held a sound batch.
  It takes a damaged object for a seal. It stops one window after the first batch that it has not found.
- After that anything may be deleted, except the seals in that window.

A create that was sent can land at any time, again and again.

Checked: a successor has every batch that ever counts, and no read is confirmed after it has begun to serve.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

BATCH, SEAL, DAMAGED = "batch", "seal", "damaged"


class Case(NamedTuple):
    batches: int
    window: int
    sealers: int = 1
    faults: int = 1
    seals_copies: bool = True  # A sealer that has yet to hear of format 13 does not.


CASES = {
    "in-order": Case(2, window=1),
    "carrying": Case(3, window=2),
    "two-sealers": Case(1, window=1, sealers=2),
    "upgrading": Case(3, window=2, faults=0, seals_copies=False),
}
MISTAKES = {
    "one-object": ("in-order", "a batch counts once its position is stored"),
    "copy-unread": ("in-order", "a sealer seals copies, and does not use the batches that it finds there"),
    "copy-unsealed": ("in-order", "a sealer reads copies, and leaves their keys free"),
    "copy-carries": ("carrying", "a copy counts for the batches that its position carries"),
    "copies-alone": ("upgrading", "two copies confirm a read"),
}


class Sealer(NamedTuple):
    key: int = 0  # Position n has key 2n, and its copy the next.
    found: frozenset[int] = frozenset()


class Final(NamedTuple):
    first_seal: int
    found: frozenset[int]
    sent: int  # What the writer had sent by then.


class State(NamedTuple):
    bucket: tuple[str | None, ...]
    sealers: tuple[Sealer, ...]
    faults: int
    holds: tuple[frozenset[int], ...] = ()  # The batches that have been sent to each key.
    known: frozenset[int] = frozenset()
    final: Final | None = None

    def having(self, key: int, body: str | None) -> "State":
        return self._replace(bucket=(*self.bucket[:key], body, *self.bucket[key + 1 :]))


class Model:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.case, self.mistake = case, mistake
        self.start = State((None,) * 2 * (case.batches + case.window), (Sealer(),) * case.sealers, case.faults)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        yield from self.writer(state)
        yield from self.bucket(state)
        if not state.final:
            yield from (self.sealer(state, index) for index in range(self.case.sealers))

    def writer(self, state: State) -> Iterator[tuple[str, State]]:
        sent = len(state.holds) // 2
        exposed = frozenset(range(sent)) - self.counted(state)
        if sent < min(self.case.batches, min(exposed, default=sent) + self.case.window):
            own = frozenset({sent})
            for held, copied in {(own, own), (own | exposed, own), (own | exposed, own | exposed)}:
                event = f"the writer sends {sorted(held)}, with {sorted(copied)} in the copy"
                yield event, state._replace(holds=(*state.holds, held, copied))
        for key in range(len(state.holds)):
            if state.bucket[key] == BATCH and key not in state.known:
                yield f"the writer learns that key {key} is stored", state._replace(known=state.known | {key})

    def bucket(self, state: State) -> Iterator[tuple[str, State]]:
        for key, body in enumerate(state.bucket):
            if body is None and key < len(state.holds):
                yield f"a batch lands at key {key}", state.having(key, BATCH)
            if body and state.faults and not state.final:
                harmed = state._replace(faults=state.faults - 1)
                if body == BATCH:
                    yield f"key {key} is lost", harmed.having(key, None)
                yield f"key {key} is damaged", harmed.having(key, DAMAGED)
            if body and state.final:
                is_in_window = key // 2 - state.final.first_seal in range(self.case.window)
                if body != SEAL or not is_in_window:
                    yield f"someone deletes key {key}", state.having(key, None)

    def sealer(self, state: State, index: int) -> tuple[str, State]:
        key, found = state.sealers[index]
        first_seal = min(set(range(key // 2 + 2)) - found)
        if key // 2 >= first_seal + self.case.window:
            final = Final(first_seal, found, len(state.holds) // 2)
            return "a sealer publishes", state._replace(final=final, sealers=())
        is_copy = key % 2 == 1
        sealer = Sealer(key + 1, found)
        seals_copies = self.case.seals_copies and self.mistake != "copy-unsealed"
        if state.bucket[key] == BATCH and not (is_copy and self.mistake == "copy-unread"):
            sealer = Sealer(key // 2 * 2 + 2, found | state.holds[key])
        elif state.bucket[key] is None and (seals_copies or not is_copy):
            state = state.having(key, SEAL)
        sealers = (*state.sealers[:index], sealer, *state.sealers[index + 1 :])
        return f"a sealer leaves {state.bucket[key]} at key {key}", state._replace(sealers=sealers)

    def are_enough(self, keys: list[int]) -> bool:
        has_position = any(key % 2 == 0 for key in keys) or self.mistake == "copies-alone"
        return has_position and len(keys) >= (1 if self.mistake == "one-object" else 2)

    def counted(self, state: State) -> frozenset[int]:
        holds = {key: state.holds[key // 2 * 2 if self.mistake == "copy-carries" else key] for key in state.known}
        batches = range(len(state.holds) // 2)
        return frozenset(it for it in batches if self.are_enough([key for key in holds if it in holds[key]]))

    def fault(self, state: State, is_last: bool) -> str | None:
        if not state.final:
            return None
        if lost := self.counted(state) - state.final.found:
            return f"{sorted(lost)} was acknowledged, and a successor does not have it"
        if self.are_enough([key for key in state.known if key // 2 >= state.final.sent]):
            return "a read is confirmed after a successor has begun to serve"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
