#!/usr/bin/env python3
"""Whether a transaction's first read of a second database can do without a wait of its own. It is not built.

The reader has read shard a, and its owner has confirmed that. It now reads b, and both answers must be true of one moment
since it began. Either owner may have been replaced without knowing, and the successors pay from a to b.

- Today both owners confirm again, after the second read has run.
- They could instead reuse confirmations that they have sent since the reader began. That is safe only if b's version is no newer
  than the reader's beginning, and a's is still the one that it read. Otherwise the reader must wait after all.

A version is the number of payments in it, so the answers are torn if they differ.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

CASES = {"confirm-again": False, "reuse-if-unchanged": True}
MISTAKES = {
    "reuse-always": ("reuse-if-unchanged", "any confirmation that b's owner has sent since the reader began will do"),
    "after-by-stamps": (
        "reuse-if-unchanged",
        "a confirmation counts if its owner's clock dates it after the beginning",
    ),
    "only-b-confirms": ("confirm-again", "the owner of a does not confirm again"),
}
PAYMENTS = 2


class Owner(NamedTuple):
    version: int = 0
    is_replaced: bool = False
    # The steps of the reader after which it has last sent a confirmation that succeeded.
    confirmed_after: int = -1


class State(NamedTuple):
    owners: tuple[Owner, Owner] = (Owner(), Owner())
    paid: int = 0
    step: int = 0
    paid_at_start: int = 0
    b_at_start: int = 0
    seen: tuple[int, ...] = ()
    is_answered: bool = False


class Model:
    def __init__(self, reuses: bool, mistake: str | None) -> None:
        self.reuses, self.mistake, self.start = reuses, mistake, State()

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        a, b = state.owners
        if state.paid < PAYMENTS:
            a2, b2 = (it if it.is_replaced else it._replace(version=state.paid + 1) for it in state.owners)
            yield "a payment commits", state._replace(owners=(a2, b2), paid=state.paid + 1)
        for name, owner in zip("ab", state.owners, strict=True):
            events = {
                "is replaced": owner._replace(is_replaced=True),
                "confirms": owner._replace(confirmed_after=state.step),
            }
            for event, after in () if owner.is_replaced else events.items():
                yield f"the owner of {name} {event}", state._replace(owners=(after, b) if name == "a" else (a, after))
        yield from self.reader(state)

    def reader(self, state: State) -> Iterator[tuple[str, State]]:
        a, b = state.owners
        if state.step == 0:
            after = state._replace(step=1, paid_at_start=state.paid, b_at_start=b.version, seen=(a.version,))
            yield "the reader begins, and reads a", after
        elif state.step == 1 and a.confirmed_after >= 1 and (a.version,) == state.seen:
            yield "it reads b", state._replace(step=2, seen=(a.version, b.version))
        elif state.step == 2:
            has_waited = b.confirmed_after == 2 and (a.confirmed_after == 2 or self.mistake == "only-b-confirms")
            is_since = b.confirmed_after >= (0 if self.mistake == "after-by-stamps" else 1)
            is_unchanged = state.seen[1] == state.b_at_start or self.mistake == "reuse-always"
            if has_waited or (self.reuses and is_since and is_unchanged):
                yield "it is answered", state._replace(step=3, is_answered=True)

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.is_answered and (state.seen[0] != state.seen[1] or min(state.seen) < state.paid_at_start):
            return f"it has seen {state.seen} payments, and {state.paid_at_start} were made before it began"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
