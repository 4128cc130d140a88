#!/usr/bin/env python3
"""Provisional answers, and the ending that vouches for them.

Payments go from shard a to shard b. Each is prepared in the two owners' memories, in either order, and then commits or is
aborted. An owner may be replaced without knowing, and its successor then takes its part in them. A reader is shown one shard
or both, at once, from the tip of whichever owner it reaches. It may also be given an error. Then it ends.

- If it has been shown one shard, it waits until that version has settled and its owner is confirmed.
- Otherwise it waits until each version has taken effect or been rewound, and compares what it was shown with a joint snapshot.
- An error comes only after the same wait.
- A pin that has not settled is not made again at a successor.

A version is the list of the payments in it. The joint snapshot is `joint_snapshot.py`'s, and is one step here.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

CASES = {"one-shard": (0,), "two-shards": (0, 1)}
MISTAKES = {
    "ending-does-not-wait": ("one-shard", "an ending that has written nothing succeeds at once, as it does by default"),
    "ending-does-not-confirm": ("one-shard", "it waits for the version to settle, but not for its owner to be confirmed"),
    "ending-only-waits": ("two-shards", "each version settles and is confirmed, but they are not compared at one moment"),
    "unsettled-pin-remade": ("one-shard", "a successor pins its own tip in place of a lost pin"),
    "error-is-provisional": ("one-shard", "an error is sent at once"),
    "snapshot-comes-first": ("two-shards", "the joint snapshot does not wait for what was shown to take effect"),
}
PAYMENTS = 2

Version = tuple[int, ...]


class Shown(NamedTuple):
    version: Version
    pin: Version
    # Whether the pin is at the shard's first owner.
    is_at_first: bool


class State(NamedTuple):
    committed: Version = ()
    # The number of the payment under way, and the shards that have prepared it.
    payment: int = 0
    prepared: frozenset[int] = frozenset()
    # For each shard, the tip that its first owner had when it was replaced.
    zombies: tuple[Version | None, ...] = (None, None)
    # How many payments had committed when the reader began.
    began: int | None = None
    shown: tuple[Shown, ...] = ()
    ending: str = ""

    def tip(self, shard: int) -> Version:
        return (*self.committed, self.payment) if shard in self.prepared else self.committed

    def has_settled(self, version: Version) -> bool:
        return version == self.committed[: len(version)]

    def is_undecided(self, version: Version) -> bool:
        return self.payment in version


class Model:
    def __init__(self, shards: tuple[int, ...], mistake: str | None) -> None:
        self.shards, self.mistake, self.start = shards, mistake, State()

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if not state.ending:
            yield from self.cluster(state)
            yield from self.reader(state)

    def cluster(self, state: State) -> Iterator[tuple[str, State]]:
        aborted = state._replace(payment=state.payment + 1, prepared=frozenset())
        for shard, name in enumerate("ab"):
            if state.payment < PAYMENTS and shard not in state.prepared:
                yield f"{name} prepares payment {state.payment}", state._replace(prepared=state.prepared | {shard})
            if state.zombies[shard] is None and shard not in state.prepared:
                zombies = tuple(state.tip(at) if at == shard else it for at, it in enumerate(state.zombies))
                yield f"the owner of {name} is replaced", state._replace(zombies=zombies)
        if state.prepared:
            yield "it is aborted", aborted
        if len(state.prepared) == 2:
            yield "it commits", aborted._replace(committed=state.tip(0))

    def reader(self, state: State) -> Iterator[tuple[str, State]]:
        if state.began is None:
            yield "the reader begins", state._replace(began=len(state.committed))
        elif len(state.shown) < len(self.shards):
            shard = self.shards[len(state.shown)]
            tip, stale = state.tip(shard), state.zombies[shard]
            for version, is_at_first in [(tip, stale is None)] + ([] if stale is None else [(stale, True)]):
                shown = (*state.shown, Shown(version, version, is_at_first))
                yield f"it is shown {version} in {'ab'[shard]}", state._replace(shown=shown)
        else:
            yield from self.ending(state)

    def ending(self, state: State) -> Iterator[tuple[str, State]]:
        if self.mistake == "ending-does-not-wait":
            yield "it ends", state._replace(ending="vouched")
        if self.mistake == "error-is-provisional":
            yield "it gets an error", state._replace(ending="vouched")
        first = state.shown[0]
        if self.mistake == "unsettled-pin-remade" and first.is_at_first and state.zombies[0] is not None:
            remade = first._replace(pin=state.tip(0), is_at_first=False)
            yield "its pin is made again", state._replace(shown=(remade,))
        if any(state.is_undecided(it.pin) for it in state.shown) and self.mistake != "snapshot-comes-first":
            return

        def is_proven(shard: int, it: Shown) -> bool:
            is_confirmed = not it.is_at_first or state.zombies[shard] is None
            return state.has_settled(it.pin) and (is_confirmed or self.mistake == "ending-does-not-confirm")

        may_only_wait = len(state.shown) == 1 or self.mistake == "ending-only-waits"
        if may_only_wait and all(is_proven(*it) for it in zip(self.shards, state.shown, strict=True)):
            yield "its pins are proven", state._replace(ending="vouched")
        elif all(it.version == state.committed for it in state.shown):
            yield "a joint snapshot gives the same answers", state._replace(ending="vouched")
        else:
            yield "a joint snapshot gives other answers", state._replace(ending="refused")

    def fault(self, state: State, is_last: bool) -> str | None:
        versions = {it.version for it in state.shown}
        if state.ending == "vouched":
            version = min(versions)
            if len(versions) > 1 or not state.has_settled(version) or len(version) < (state.began or 0):
                return f"it may act on {versions}, but {state.committed} committed, {state.began} of them before it began"
        if state.ending == "refused" and len(versions) == 1 and state.is_undecided(min(versions)):
            return "it is refused only for having seen the whole of a payment that may yet commit"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
