#!/usr/bin/env python3
"""What `as_of` an earlier `now()` holds.

A client commits a write, asks for `now()`, and commits another. It expects that moment to hold the first and not
the second. Clocks and stamps are those of timestamps.py, and any clock may jump ahead at any time. The rules:

- `now()` is the clock of the client's node. Calls and replies carry clocks, which is enough if the client stays there.
- A `SELECT now()` that touches no database first asks every peer for its clock, and tells every peer the result
  before it answers. That is enough wherever the client goes, as through a pool of connections.

Every peer answers here. While one does not, `now()` is refused, until its log is sealed and its clock read from there.
"""

import itertools
from typing import NamedTuple

import search

NODES = range(3)
JUMPS = (3, 6)


class Case(NamedTuple):
    stays: bool  # Whether the client uses one node throughout.
    exchanges: bool


CASES = {
    "one-node": Case(stays=True, exchanges=False),
    "pool": Case(stays=False, exchanges=True),
}
MISTAKES = {
    "wall-clock": ("one-node", "now() is the node's wall clock, as it is today"),
    "call-without-clock": ("one-node", "an owner does not learn the clock of the client's node"),
    "reply-without-clock": ("one-node", "the client's node does not learn the owner's clock"),
    "no-asking": ("pool", "now() does not ask the peers"),
    "no-telling": ("pool", "now() does not tell the peers"),
}


class State(NamedTuple):
    walls: tuple = (0,) * len(NODES)
    clocks: tuple = (0,) * len(NODES)
    done: int = 0  # How much of the script.
    times: tuple = ()  # The first write's stamp, now(), and the second write's stamp.


def raised(clocks, node, to):
    return tuple(max(clock, to) if it == node else clock for it, clock in enumerate(clocks))


class Model:
    """The client asks node 0 for the time."""

    def __init__(self, case, mistake):
        self.case, self.mistake, self.start = case, mistake, State()
        peers = NODES[1:] if case.exchanges else ()
        asking = [(self.ask, peer) for peer in peers if mistake != "no-asking"]
        telling = [(self.tell, peer) for peer in peers if mistake != "no-telling"]
        self.script = [(self.write,), *asking, (self.now,), *telling, (self.write,)]

    def steps(self, state):
        for node, to in itertools.product(NODES, JUMPS):
            walls, clocks = raised(state.walls, node, to), raised(state.clocks, node, to)
            yield f"{node}'s clock jumps to {to}", state._replace(walls=walls, clocks=clocks)
        for step, *arguments in self.script[state.done :][:1]:
            yield from step(state._replace(done=state.done + 1), *arguments)

    def write(self, state):
        for gateway, owner in itertools.product([0] if self.case.stays else NODES, NODES):
            heard = 0 if self.mistake == "call-without-clock" else state.clocks[gateway]
            stamp = max(state.clocks[owner], heard) + 1
            clocks = raised(state.clocks, owner, stamp)
            clocks = clocks if self.mistake == "reply-without-clock" else raised(clocks, gateway, stamp)
            after = state._replace(clocks=clocks, times=state.times + (stamp,))
            yield f"a write through {gateway} is stamped {stamp} by {owner}", after

    def ask(self, state, peer):
        yield f"0 asks {peer}", state._replace(clocks=raised(state.clocks, 0, state.clocks[peer]))

    def now(self, state):
        now = (state.walls if self.mistake == "wall-clock" else state.clocks)[0]
        yield f"now() is {now}", state._replace(times=state.times + (now,))

    def tell(self, state, peer):
        yield f"0 tells {peer}", state._replace(clocks=raised(state.clocks, peer, state.times[1]))

    def fault(self, state, is_last):
        match state.times:
            case (first, now, *_) if first > now:
                return "the moment lacks a write that was acknowledged before it"
            case (_, now, second) if second <= now:
                return "the moment holds a write that began after it"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
