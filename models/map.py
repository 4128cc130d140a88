#!/usr/bin/env python3
"""The map of owners is only advice: stale, lost, damaged and rival maps cost time, and nothing else.

Three nodes rank one group in the order 0, 1, 2. Its home, to each node, is the first living owner of the map that this node
follows, or else the first living node. A node claims a group whose holder is dead if it is asked to, and a holder hands the
group to its home. Both create the next lease, so only the newest lease's holder can write.

The first living node writes maps. Any node may have been paused on its way to store one, even under a number that has since
been deleted. The bucket may lose or damage a map, and nodes die.

From every state, the nodes' own steps must come to rest with all of them on one sound map, and the group at its home.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

NODES = range(3)
DAMAGED = frozenset({-1})
CHOICES = (frozenset({0}), frozenset({1}), frozenset({2}), frozenset({1, 2}))
ROUNDS_TO_REST = 6

Owners = frozenset[int]
Map = tuple[int, Owners]


class Faults(NamedTuple):
    """How many of each may yet happen."""

    rivals: int
    losses: int
    deaths: int


CASES = {"rivals": Faults(2, 0, 1), "losses": Faults(1, 2, 0), "deaths": Faults(0, 1, 2), "all": Faults(1, 1, 1)}
MISTAKES = {
    "only-mapped-own": ("deaths", "no spare claims while the map names only the dead"),
    "newest-ever-seen": ("losses", "a node keeps the highest map that it has seen"),
    "by-number": ("losses", "a node reads a map again only if its number has changed"),
    "never-restored": ("deaths", "a damaged map is not followed by another"),
    "map-decides": ("rivals", "a node serves a group because the map says that it is its home"),
}


class State(NamedTuple):
    stored: frozenset[Map]
    read: tuple[Map | None, ...]
    alive: frozenset[int]
    holder: int
    faults: Faults


class Model:
    def __init__(self, faults: Faults, mistake: str | None) -> None:
        self.mistake = mistake
        first = (1, CHOICES[1])
        self.start = State(frozenset({first}), (first, first, None), frozenset(NODES), 1, faults)

    def home(self, state: State, node: int) -> int | None:
        read = state.read[node]
        if read is None or read[1] == DAMAGED:
            return min(state.alive)
        return min(read[1] & state.alive, default=None if self.mistake == "only-mapped-own" else min(state.alive))

    def lists(self, state: State, node: int) -> State:
        known, newest = state.read[node], max(state.stored, default=None)
        if known and self.mistake == "newest-ever-seen" and (newest is None or newest[0] < known[0]):
            return state
        if known and newest and self.mistake == "by-number" and newest[0] == known[0]:
            return state
        return state._replace(read=(*state.read[:node], newest, *state.read[node + 1 :]))

    def writes(self, state: State, node: int) -> State:
        """It mends the map by what it last listed, which may be out of date. A sound one lets it delete the earlier."""
        if node != min(state.alive):
            return state
        number, owners = state.read[node] or (0, DAMAGED)
        if owners != DAMAGED:
            return state._replace(stored=frozenset(it for it in state.stored if it[0] >= number))
        if number and self.mistake == "never-restored":
            return state
        return created(state, (number + 1, frozenset({max(state.alive)})))

    def moves(self, state: State, node: int) -> State:
        home = self.home(state, node)
        if home is not None and (state.holder == node or state.holder not in state.alive):
            return state._replace(holder=home)
        return state

    def own_steps(self, state: State, node: int) -> Iterator[tuple[str, State]]:
        yield f"node {node} lists", self.lists(state, node)
        yield f"node {node} tends the map", self.writes(state, node)
        yield f"node {node} sends the group home", self.moves(state, node)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for node in state.alive:
            yield from self.own_steps(state, node)
        rivals, losses, deaths = state.faults
        for number in range(1, max(state.stored, default=(0,))[0] + 2) if rivals else ():
            for owners in CHOICES:
                after = created(state, (number, owners))._replace(faults=Faults(rivals - 1, losses, deaths))
                yield f"a rival stores map {number} of {sorted(owners)}", after
        for lost in state.stored if losses else ():
            after = state._replace(stored=state.stored - {lost}, faults=Faults(rivals, losses - 1, deaths))
            yield f"map {lost[0]} is lost", after
            yield f"map {lost[0]} is damaged", created(after, (lost[0], DAMAGED))
        for node in state.alive if deaths else ():
            after = state._replace(alive=state.alive - {node}, faults=Faults(rivals, losses, deaths - 1))
            yield f"node {node} dies", after

    def round(self, state: State, may_write: bool) -> tuple[State, bool]:
        """Each node takes each of its steps. Also says whether any changed anything."""
        has_changed = False
        for node in sorted(state.alive):
            for step in (self.lists, self.writes, self.moves) if may_write else (self.lists, self.moves):
                before, state = state, step(state, node)
                has_changed |= state != before
        return state, has_changed

    def fault(self, state: State, is_last: bool) -> str | None:
        if self.mistake == "map-decides":
            serving = {node for node in state.alive if self.home(state, node) == node}
        else:
            serving = {state.holder} & state.alive
        if len(serving) > 1:
            return "two nodes serve the group"
        if self.round(state, may_write=False)[0].holder not in state.alive:
            return "the group has no owner until a map is written"
        for _ in range(ROUNDS_TO_REST):
            state, has_changed = self.round(state, may_write=True)
        if has_changed:
            return "the group goes back and forth for ever"
        if len(state.stored) != 1 or any(state.read[node] not in state.stored for node in state.alive):
            return "the nodes do not all follow the one map that is stored"
        return "the map stays damaged" if min(state.stored)[1] == DAMAGED else None


def created(state: State, new: Map) -> State:
    return state if any(number == new[0] for number, _ in state.stored) else state._replace(stored=state.stored | {new})


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
