#!/usr/bin/env python3
"""Leased reads, the one part of the system that trusts clocks.

- Once a client has asked for a leased read, the owner marks every log position that it sends.
- A marked position that is stored gives a lease of TERM ticks on the owner's clock, from when it was first sent.
- A leased read takes a version, and then looks at the clock. Within the lease it is answered at once.
- Whoever seals a log with a mark in it waits TERM and a margin, on its own clock, before a successor may serve.
- An owner that hands a shard over stops serving it first, so its successor need not wait.

wal.py shows that no position is stored after the seal is complete. Here time passes in ticks, anyone may be
paused for any number of them, and in all a clock may lose or gain as many ticks as the case says. A read is stale
if it is answered from the old owner's memory, though it began after a successor had acknowledged a write.
"""

from typing import NamedTuple

import search

TERM, MARGIN, END = 3, 1, 7


class Case(NamedTuple):
    drift: int
    hands_over: bool = False


CASES = {"true-clocks": Case(0), "drifting-clocks": Case(MARGIN), "handover": Case(MARGIN, hands_over=True)}
MISTAKES = {
    "no-wait": ("true-clocks", "a successor serves as soon as it has sealed"),
    "wait-before-seal": ("true-clocks", "the wait runs from when the sealer began"),
    "lease-from-reply": ("true-clocks", "the lease runs from when the writer hears that its position is stored"),
    "lease-when-sent": ("true-clocks", "a position gives a lease before it is known to be stored"),
    "lease-without-mark": ("true-clocks", "a position that was sent before anyone asked gives a lease too"),
    "mark-read-before-seal": ("true-clocks", "the sealer looks for a mark when it begins"),
    "clock-before-read": ("true-clocks", "the owner vouches for a read by an earlier look at its clock"),
    "no-margin": ("drifting-clocks", "the successor waits only for the term"),
    "clock-stops": ("drifting-clocks", "the owner's clock stands still while it is paused: what we do trust"),
    "serve-after-handover": ("handover", "the old owner goes on serving for the rest of its lease"),
}


class State(NamedTuple):
    owner_clock: int = 0
    sealer_clock: int = 0
    drift: int = 0
    sent_at: int | None = None  # Of the position in flight.
    is_asked: bool = False
    is_marked: bool = False
    is_stored: bool = False
    has_mark: bool = False  # Whether the bucket has any.
    must_wait: bool = False
    lease_ends: int = 0
    looked: bool = False  # The owner has seen its lease running.
    began_at: int | None = None  # When the sealer began, and then when it had sealed.
    is_sealed: bool = False
    is_handed_over: bool = False
    is_overwritten: bool = False
    is_stale: bool = False


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake, self.start = case, mistake, State()

    def steps(self, state):
        yield from self.time(state)
        yield from self.owner(state)
        yield from self.successor(state)

    def time(self, state):
        if state.sealer_clock < END:
            later = state._replace(sealer_clock=state.sealer_clock + 1)
            yield "a tick passes", later._replace(owner_clock=state.owner_clock + 1)
            if self.mistake == "clock-stops":
                yield "the owner's clock stands still", later
            elif state.drift < self.case.drift:
                yield "the successor's clock gains a tick", later._replace(drift=state.drift + 1)

    def owner(self, state):
        now = state.owner_clock
        yield "a client asks for a leased read", state._replace(is_asked=True)
        if state.sent_at is None:
            lease_ends = now + TERM if self.mistake == "lease-when-sent" else state.lease_ends
            after = state._replace(sent_at=now, is_marked=state.is_asked, lease_ends=lease_ends)
            yield "the owner sends a position", after
        elif state.is_stored:
            start = now if self.mistake == "lease-from-reply" else state.sent_at
            after = state._replace(sent_at=None, is_stored=False)
            if state.is_marked or self.mistake == "lease-without-mark":
                after = after._replace(lease_ends=start + TERM)
            yield "the owner hears that it is stored", after
        elif not state.is_sealed:
            yield "the position is stored", state._replace(is_stored=True, has_mark=state.is_marked)

        is_running = now < state.lease_ends
        if self.mistake == "clock-before-read":
            yield "the owner looks at its clock", state._replace(looked=is_running)
            is_running = state.looked
        if is_running and (not state.is_handed_over or self.mistake == "serve-after-handover"):
            yield "the owner answers a read", state._replace(is_stale=state.is_overwritten)
        if self.case.hands_over and not state.is_sealed:
            yield "the owner hands the shard over", state._replace(is_handed_over=True)

    def successor(self, state):
        now, wait = state.sealer_clock, {"no-wait": 0, "no-margin": TERM}.get(self.mistake, TERM + MARGIN)
        if state.began_at is None:
            yield "a sealer begins", state._replace(began_at=now, must_wait=state.has_mark)
        elif not state.is_sealed:
            began_at = state.began_at if self.mistake == "wait-before-seal" else now
            must_wait = state.must_wait if self.mistake == "mark-read-before-seal" else state.has_mark
            yield "the log is sealed", state._replace(is_sealed=True, began_at=began_at, must_wait=must_wait)
        if state.is_handed_over or (state.is_sealed and now >= state.began_at + wait * state.must_wait):
            yield "a successor acknowledges a write", state._replace(is_overwritten=True)

    def fault(self, state, is_last):
        return "the read is stale" if state.is_stale else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
