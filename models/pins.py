#!/usr/bin/env python3
"""A copy pins a snapshot of its template, while the template publishes, expires and changes owner.

- An expiry takes the snapshot that some horizon is read from as its base, and *then* lists the pins. It confirms, and
  deletes the older snapshots that it saw no pin on, at any time afterwards.
- A copy is lent the snapshot that its moment is read from, and pins it. *Then* any owner, deposed or not, vouches: it
  reads the horizon, confirms, and checks that the later of the moment and the horizon is read from that snapshot.

Checked in every state: the snapshot of a copy that has committed is not deleted, and never will be. A copy of a copy
is the same exchange with the first copy as its template.
"""

from typing import NamedTuple

import search

CASES = {"one-owner": (3, 0), "takeover": (2, 1)}  # Snapshots and takeovers.
MISTAKES = {
    "pins-before-base": ("one-owner", "the pins are listed before the base is chosen"),
    "pins-unlisted": ("one-owner", "a template that shows no uploads is taken to have no pins"),
    "no-second-look": ("one-owner", "a copy checks only that the horizon has not passed its moment"),
    "no-horizon": ("one-owner", "the owner vouches for the moment, whatever the horizon"),
    "horizon-before-pin": ("one-owner", "the owner vouches by the horizon that it knew when it lent"),
    "unconfirmed": ("takeover", "a deposed owner vouches"),
}


class Owner(NamedTuple):
    known: int  # How much of the chain. A deposed owner hears of no more.
    base: int | None = None
    pins: frozenset | None = None


class Copy(NamedTuple):
    moment: int
    snapshot: int
    horizon: int | None = None
    is_pinned: bool = False
    confirmed: int | None = None  # The owner that has.
    has_committed: bool = False


class State(NamedTuple):
    left: tuple
    owners: tuple = (Owner(1),)
    stamps: tuple = (0,)  # Of the chain's snapshots. One with no changes repeats the last.
    now: int = 0
    horizon: int = 0
    doomed: frozenset = frozenset()
    copy: Copy | None = None


def read_from(state, owner, moment):
    return max(index for index in range(owner.known) if state.stamps[index] <= moment)


def with_owner(state, index, owner):
    return state._replace(owners=state.owners[:index] + (owner,) + state.owners[index + 1 :])


class Model:
    def __init__(self, case, mistake):
        self.mistake, self.start = mistake, State(case)

    def steps(self, state):
        (snapshots, takeovers), last = state.left, len(state.owners) - 1
        if state.now < 2:
            yield "the template is written", state._replace(now=state.now + 1)
        if state.horizon < state.now:
            yield "the horizon moves", state._replace(horizon=state.horizon + 1)
        for stamp in range(state.stamps[-1], state.now + 1) if snapshots else ():
            after = state._replace(left=(snapshots - 1, takeovers), stamps=state.stamps + (stamp,))
            owner = state.owners[last]._replace(known=len(after.stamps))
            yield f"snapshot {len(state.stamps)} holds {stamp}", with_owner(after, last, owner)
        if takeovers:
            yield "a takeover", state._replace(left=(snapshots, 0), owners=state.owners + (Owner(len(state.stamps)),))
        for index, owner in enumerate(state.owners):
            for what, after in self.expire(state, index, owner):
                yield f"owner {index} {what}", after
            for what, copy in self.lend(state, index, owner):
                yield f"owner {index} {what}", state._replace(copy=copy)

    def expire(self, state, index, owner):
        if owner.pins is None and (owner.base is not None or self.mistake == "pins-before-base"):
            pins = frozenset([state.copy.snapshot] if state.copy and state.copy.is_pinned else [])
            if self.mistake == "pins-unlisted":
                yield "finds no uploads, which are all in packs", with_owner(state, index, owner._replace(pins=frozenset()))
            yield "lists the pins", with_owner(state, index, owner._replace(pins=pins))
        elif owner.base is None:
            for base in {read_from(state, owner, horizon) for horizon in range(state.horizon + 1)}:
                yield f"takes {base} as its base", with_owner(state, index, owner._replace(base=base))
        elif index == len(state.owners) - 1:
            after = state._replace(doomed=state.doomed | (frozenset(range(owner.base)) - owner.pins))
            yield "confirms, and will delete", with_owner(after, index, Owner(owner.known))

    def lend(self, state, index, owner):
        copy = state.copy
        if copy is None:
            horizon = state.horizon if self.mistake == "horizon-before-pin" else None
            for moment in range(state.horizon, state.now + 1):
                yield f"lends moment {moment}", Copy(moment, read_from(state, owner, moment), horizon)
        elif not copy.is_pinned:
            yield "is pinned", copy._replace(is_pinned=True)
        elif not copy.has_committed:
            if copy.horizon is None:
                yield "reads the horizon", copy._replace(horizon=0 if self.mistake == "no-horizon" else state.horizon)
            if copy.confirmed is None and (index == len(state.owners) - 1 or self.mistake == "unconfirmed"):
                yield "confirms", copy._replace(confirmed=index)
            if copy.horizon is not None and copy.confirmed == index:
                is_kept = read_from(state, owner, max(copy.moment, copy.horizon)) == copy.snapshot
                if copy.horizon <= copy.moment if self.mistake == "no-second-look" else is_kept:
                    yield "vouches, and the copy commits", copy._replace(has_committed=True)

    def fault(self, state, is_last):
        if state.copy and state.copy.has_committed and state.copy.snapshot in state.doomed:
            return f"the copy stands on snapshot {state.copy.snapshot}, which is deleted"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
