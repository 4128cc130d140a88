"""Nodes start on a backup's target, and delete what a run that never committed has left there.

A leftover cannot be told from a node's own upload, since both are of an epoch after the backup's. So a node lists them,
and deletes them only if it then finds that the last record, after which nodes serve, does not exist yet. Checked in every
state: no upload of a node is deleted, and no node serves while a leftover is there.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

LEFTOVER = -1
ORDERS = {
    None: ("read", "list", "read", "delete", "record", "upload"),
    "no-second-look": ("read", "list", "delete", "record", "upload"),
    "record-first": ("read", "list", "read", "record", "delete", "upload"),
}


class State(NamedTuple):
    nodes: tuple[tuple[int, frozenset[int]], ...]  # each one's next step, and what it has listed
    objects: frozenset[int] = frozenset({LEFTOVER})
    has_record: bool = False


class Model:
    def __init__(self, nodes: int, mistake: str | None) -> None:
        self.order, self.start = ORDERS[mistake], State(((0, frozenset()),) * nodes)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for n, (index, listed) in enumerate(state.nodes):
            for step in self.order[index : index + 1]:
                objects = {"delete": state.objects - listed, "upload": state.objects | {n}}.get(step, state.objects)
                following = len(self.order) - 1 if step == "read" and state.has_record else index + 1
                node = (following, state.objects if step == "list" else listed)
                nodes = (*state.nodes[:n], node, *state.nodes[n + 1 :])
                yield f"node {n}: {step}", State(nodes, objects, state.has_record or step == "record")

    def fault(self, state: State, is_last: bool) -> str | None:
        serving = {n for n, (index, _) in enumerate(state.nodes) if index == len(self.order)}
        if serving and LEFTOVER in state.objects:
            return "a node serves, and nobody need ever delete the leftover"
        return None if serving <= state.objects else "a node's upload has been deleted"


CASES = {"three-nodes": 3}
MISTAKES = {
    "no-second-look": ("three-nodes", "delete what was listed, though another node may have served by then"),
    "record-first": ("three-nodes", "store the last record before the leftovers are deleted"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
