"""Several nodes trim one sealed log, for a damaged database that still needs its entries there.

Each reads the newest final point, lists the segments, uploads one of its own, creates the next point, and deletes what it
listed. Any may stop for ever at any step. Checked in every state: the newest point's segment is there.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

STEPS = ("read", "list", "upload", "create", "delete")
ORDERS = {
    "list-after-create": ("read", "upload", "create", "list", "delete"),
    "delete-before-create": ("read", "list", "upload", "delete", "create"),
}


class Node(NamedTuple):
    step: int = 0
    number: int = 0  # of the point that it would create
    listed: frozenset[int] = frozenset()


class State(NamedTuple):
    nodes: tuple[Node, ...]
    points: tuple[int, ...] = (-1,)  # the segment that each names; a node's own has the node's number
    segments: frozenset[int] = frozenset({-1})


class Model:
    def __init__(self, nodes: int, mistake: str | None) -> None:
        self.mistake, self.order, self.start = mistake, ORDERS.get(mistake or "", STEPS), State((Node(),) * nodes)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for n, node in enumerate(state.nodes):
            if node.step < len(self.order):
                after, moved = self.take(self.order[node.step], state, n, node._replace(step=node.step + 1))
                yield f"node {n}: {self.order[node.step]}", after._replace(nodes=(*state.nodes[:n], moved, *state.nodes[n + 1 :]))

    def take(self, step: str, state: State, n: int, node: Node) -> tuple[State, Node]:
        if step == "read":
            return state, node._replace(number=len(state.points))
        if step == "list":
            return state, node._replace(listed=state.segments - {n})
        if step == "upload":
            return state._replace(segments=state.segments | {n}), node
        if step == "delete":
            return state._replace(segments=state.segments - node.listed), node
        if node.number == len(state.points):
            return state._replace(points=(*state.points, n)), node
        return state, node if self.mistake == "loser-deletes" else node._replace(step=len(self.order))

    def fault(self, state: State, is_last: bool) -> str | None:
        return None if state.points[-1] in state.segments else "the newest point names a segment that is gone"


CASES = {"three-nodes": 3}
MISTAKES = {
    "list-after-create": ("three-nodes", "list the garbage once the point exists, and so take the next one's segment for it"),
    "delete-before-create": ("three-nodes", "delete before the point exists"),
    "loser-deletes": ("three-nodes", "delete though another node has made the next point"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
