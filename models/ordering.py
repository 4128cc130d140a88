#!/usr/bin/env python3
"""A moment that the nodes agree on has a place in the order of the present.

Two nodes own one database each. Each database gets one write and any number of reads, all at any time. The pin of a
joint snapshot counts as a read. Node 0's write may be a prepare, which its coordinator stamps while it holds the lock,
and sends later. Clocks jump ahead at any time, and travel only with the waves and the prepare. The rules:

- Every node pauses its log, and the moment is the highest clock that they answer with.
- Every node is told the moment. From then on its reads take in every write within it, and first wait for a locked
  database's prepare. If they stop waiting, that prepare is refused unless it is beyond the moment.
- Every node resumes. The moment is used only if no pause has lapsed, and no node that kept a write back is replaced.

Whoever reads the moment sees the writes that are stamped within it. So it has a place unless some operation that lacks
one of those writes, or is one, comes after a write that is beyond it.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import search

NODES = range(2)
JUMP = 3
PAUSE, TELL, RESUME = range(3)


class Case(NamedTuple):
    prepares: bool = False
    takes_over: bool = False


CASES = {
    "writes": Case(),
    "prepare": Case(prepares=True),
    "takeover": Case(takes_over=True),
}
MISTAKES = {
    "newest-durable": ("writes", "a read leaves out a write that is not durable, though it is within the moment"),
    "no-pause": ("writes", "a write beyond the moment takes effect before every node has been told"),
    "ignore-lapse": ("writes", "the moment is used though a pause has lapsed"),
    "resume-early": ("writes", "a node resumes as soon as it has been told itself"),
    "ignore-lock": ("prepare", "a read does not wait for a prepare that is on its way"),
    "accept-late": ("prepare", "a prepare within the moment is appended after a read has stopped waiting"),
    "no-confirming": ("takeover", "a node that kept a write back does not check that it still owns it"),
}


class Node(NamedTuple):
    clock: int = 0
    waves: int = 0  # How many have reached it.
    told: int = 0
    is_paused: bool = False
    has_lapsed: bool = False
    is_replaced: bool = False
    write: str = "unsent"  # Or locked, stamped, appended, sent, kept, durable or refused.
    stamp: int = 0
    floor: int = 0  # A prepare must be stamped above it.
    after: frozenset[int] = frozenset()  # The writes that had taken effect when this one began.
    missed: frozenset[int] = frozenset()  # Those that had when a read began that lacked this one.


class State(NamedTuple):
    nodes: tuple[Node, ...] = (Node(),) * len(NODES)
    highest: int = 0
    is_given_up: bool = False


Steps = Iterator[tuple[str, State]]


def put(state: State, at: int, **changes: Any) -> State:
    return state._replace(nodes=tuple(it._replace(**changes) if n == at else it for n, it in enumerate(state.nodes)))


def in_effect(state: State) -> frozenset[int]:
    return frozenset(n for n, it in enumerate(state.nodes) if it.write == "durable")


class Model:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.case, self.mistake, self.start = case, mistake, State()

    def steps(self, state: State) -> Steps:
        for n, node in enumerate(state.nodes):
            yield f"{n}'s clock jumps to {JUMP}", put(state, n, clock=max(node.clock, JUMP))
            yield from self.write(state, n, node)
            yield from self.read(state, n, node)
            yield from self.wave(state, n, node)

    def write(self, state: State, n: int, node: Node) -> Steps:
        match node.write:
            case "unsent" if self.case.prepares and n == 0:
                yield f"{n} is locked", put(state, n, write="locked", floor=node.clock, after=in_effect(state))
            case "unsent":
                stamp = node.clock + 1
                begun = put(state, n, write="appended", stamp=stamp, clock=stamp, after=in_effect(state))
                yield f"{n} appends at {stamp}", begun
            case "locked":
                # The other node coordinates.
                stamp = max(node.floor, state.nodes[1].clock) + 1
                stamped = put(put(state, 1, clock=stamp), n, write="stamped", stamp=stamp)
                yield f"1 stamps {n}'s prepare {stamp}", stamped
            case "stamped" if node.stamp <= node.floor and self.mistake != "accept-late":
                yield f"{n} refuses its prepare", put(state, n, write="refused")
            case "stamped":
                yield f"{n} appends its prepare", put(state, n, write="appended", clock=max(node.clock, node.stamp))
            case "appended":
                yield f"{n} sends its batch", put(state, n, write="kept" if node.is_paused else "sent")
            case "kept" if node.is_paused:
                yield f"{n}'s pause lapses", put(state, n, write="durable", is_paused=False, has_lapsed=True)
                if self.case.takes_over:
                    yield f"a successor serves {n}'s write", put(state, n, write="durable", is_replaced=True)
            case "sent" | "kept":
                yield f"{n}'s write is durable", put(state, n, write="durable")

    def read(self, state: State, n: int, node: Node) -> Steps:
        """A read is one step, which is the latest that it can have begun. Only one that lacks the write matters."""
        is_within = node.stamp <= node.told
        awaits_prepare = node.write in ("locked", "stamped") and node.floor < node.told
        lacks = put(state, n, missed=node.missed | in_effect(state))
        if node.write in ("durable", "refused"):
            return
        if awaits_prepare and self.mistake != "ignore-lock":
            yield f"a read stops waiting for {n}'s prepare", put(state, n, floor=node.told)
        elif node.write in ("unsent", "locked", "stamped") or not is_within or self.mistake == "newest-durable":
            yield f"a read lacks {n}'s write", lacks

    def wave(self, state: State, n: int, node: Node) -> Steps:
        if node.waves > RESUME or node.waves > min(it.waves for it in state.nodes):
            return
        moment, state = state.highest, put(state, n, waves=node.waves + 1)
        if node.waves == PAUSE:
            paused = put(state, n, is_paused=self.mistake != "no-pause")
            yield f"{n} pauses at {node.clock}", paused._replace(highest=max(moment, node.clock))
        elif node.waves == TELL:
            stays_paused = node.is_paused and self.mistake != "resume-early"
            told = put(state, n, clock=max(node.clock, moment), told=moment, is_paused=stays_paused)
            yield f"{n} is told {moment}", told
        else:
            has_lapsed = node.has_lapsed and self.mistake != "ignore-lapse"
            is_replaced = node.is_replaced and self.mistake != "no-confirming"
            resumed = put(state, n, is_paused=False)
            yield f"{n} resumes", resumed._replace(is_given_up=state.is_given_up or has_lapsed or is_replaced)

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.is_given_up or any(it.waves <= RESUME for it in state.nodes):
            return None
        within = {n for n in in_effect(state) if state.nodes[n].stamp <= state.highest}
        for n in within:
            if state.nodes[n].after - within:
                return f"the moment holds {n}'s write, and lacks one that was acknowledged before that began"
            if state.nodes[n].missed - within:
                return f"a reader saw a write beyond the moment, and then lacked {n}'s, which is within it"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
