"""A group's lease and directory, through takeovers and handovers.

One database of one group passes through three nodes, each of which may open and close it at will. Any node may be deposed at
any step, and goes on running. Whoever holds the current lease must be able to rebuild every acknowledged write from the
record in its directory, with no listing. And the newest directory must have the name of a database that has been written.

A version is a count of writes, and a snapshot is (epoch, version). Storing both copies of a directory is one step here:
crates/sim/tests/lost_objects.rs tests the loss of either.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

Snapshot = tuple[int, int]
EMPTY: Snapshot = (-1, 0)


class Record(NamedTuple):
    snapshot: Snapshot = EMPTY
    logs: tuple[int, ...] = ()


class Directory(NamedTuple):
    epoch: int
    revision: int
    holder: int
    record: Record | None  # None until the name is filed


class Log(NamedTuple):
    entries: frozenset[int] = frozenset()
    named: Snapshot = EMPTY  # by its truncation point
    filed: int = 0  # the revision that the point relies on
    is_sealed: bool = False


class Node(NamedTuple):
    found: Directory | None = None  # what it has read, on its way to a claim
    held: Directory | None = None
    tip: int | None = None  # None while the database is closed
    published: Snapshot = EMPTY
    filed: tuple[int, Snapshot] = (0, EMPTY)
    pointed: Snapshot = EMPTY  # what its stored point leads to
    has_left: bool = False
    skipped: int = 0  # how far the numbers of its entries are behind their versions


class State(NamedTuple):
    nodes: tuple[Node, ...]
    logs: tuple[Log, ...]
    newest: Directory  # the one that a listing shows first
    epochs: int  # how many leases exist
    manifests: frozenset[Snapshot]
    acknowledged: int


Step = tuple[str, State]


def with_node(state: State, n: int, node: Node) -> State:
    return state._replace(nodes=state.nodes[:n] + (node,) + state.nodes[n + 1 :])


def with_log(state: State, n: int, log: Log) -> State:
    return state._replace(logs=state.logs[:n] + (log,) + state.logs[n + 1 :])


class Model:
    def __init__(self, case: tuple[int, int], mistake: str | None) -> None:
        nodes, self.writes = case
        self.mistake = mistake
        first = Directory(0, 0, 0, None)
        self.start = State((Node(held=first),) + (Node(),) * (nodes - 1), (Log(),) * nodes, first, 1, frozenset(), 0)

    def store(self, state: State, directory: Directory) -> State:
        first = 1 if self.mistake == "key-without-epoch" else 0
        return state._replace(newest=directory) if directory[first:2] > state.newest[first:2] else state

    def rebuild(self, state: State, record: Record | None) -> int | None:
        snapshot, logs = record or Record()
        if snapshot != EMPTY and snapshot not in state.manifests:
            return None
        version = snapshot[1]
        for log in logs:
            while version + 1 in state.logs[log].entries:
                version += 1
        return version

    def steps(self, state: State) -> list[Step]:
        # Deleting sooner can only do more harm, so nothing else happens while anything may be deleted.
        steps = list(self.every_step(state))
        return [it for it in steps if it[0].endswith(("history", "collected"))][:1] or steps

    def every_step(self, state: State) -> Iterator[Step]:
        for n, node in enumerate(state.nodes):
            if node.held is None:
                steps = self.claiming(state, n, node)
            else:
                steps = self.chores(state, n, node, node.held)
                if not node.has_left:
                    steps = iter([*steps, *self.serving(state, n, node, node.held)])
            yield from ((f"node {n} {event}", after) for event, after in steps if after != state)

    def claiming(self, state: State, n: int, node: Node) -> Iterator[Step]:
        found = node.found
        if found is None:
            if state.newest.holder == n:
                yield "adopts its lease", with_node(state, n, Node(held=state.newest))
            else:
                yield "reads the newest directory", with_node(state, n, Node(found=state.newest))
            return
        log = state.logs[found.holder]
        if not log.is_sealed:
            yield f"seals log {found.holder}", with_log(state, found.holder, log._replace(is_sealed=True))
            if self.mistake != "claim-before-seal":
                return
        is_stale = log.filed > found.revision and self.mistake != "stale-directory"
        if is_stale or state.epochs > found.epoch + 1:
            yield "starts again", with_node(state, n, Node())
            return
        record = found.record
        if log.named > (record or Record()).snapshot and self.mistake != "point-unheeded":
            record = Record(log.named)
        snapshot, logs = record or Record()
        if max(log.entries, default=0) > snapshot[1]:
            record = Record(snapshot, (*logs, found.holder))
        lease = Directory(found.epoch + 1, found.revision + 1, n, record)
        yield "claims", with_node(self.store(state, lease)._replace(epochs=state.epochs + 1), n, Node(held=lease))

    def serving(self, state: State, n: int, node: Node, held: Directory) -> Iterator[Step]:
        log = state.logs[n]
        if held.record is None or node.published > node.filed[1]:
            revision = held._replace(revision=held.revision + 1, record=held.record or Record())
            after = node._replace(held=revision, filed=(revision.revision, node.published))
            yield "files a revision", with_node(self.store(state, revision), n, after)
        if node.tip is None:
            if held.record is not None or self.mistake == "unfiled-name":
                yield "opens the database", with_node(state, n, node._replace(tip=self.rebuild(state, held.record)))
        else:
            if not log.is_sealed and node.tip < self.writes:
                logged = with_log(state, n, log._replace(entries=log.entries | {node.tip + 1 - node.skipped}))
                yield "commits", with_node(logged, n, node._replace(tip=node.tip + 1))._replace(acknowledged=node.tip + 1)
            snapshot = (held.epoch, node.tip)
            if snapshot > node.published:
                after = node._replace(published=snapshot, held=held._replace(record=Record(snapshot)))
                yield "publishes a snapshot", with_node(state, n, after)._replace(manifests=state.manifests | {snapshot})
            if node.published[1] >= max(log.entries, default=0) or self.mistake == "dirty-closing":
                skipped = node.published[1] if self.mistake == "reopened-counts-afresh" else 0
                yield "closes the database", with_node(state, n, node._replace(tip=None, skipped=skipped))
        is_clean = max(log.entries, default=0) <= node.published[1] or self.mistake == "dirty-handover"
        taker = next((it for it, other in enumerate(state.nodes) if other.held is None), None)
        if is_clean and taker is not None and state.epochs == held.epoch + 1:
            record = held.record
            if record and self.mistake == "handover-drops-logs":
                record = Record(record.snapshot)
            lease = Directory(held.epoch + 1, held.revision + 1, taker, record)
            given = self.store(state, lease)._replace(epochs=state.epochs + 1)
            yield f"hands over to {taker}", with_node(given, n, node._replace(has_left=True))

    def chores(self, state: State, n: int, node: Node, held: Directory) -> Iterator[Step]:
        log = state.logs[n]
        if not log.is_sealed:
            entries = frozenset(it for it in log.entries if it > node.published[1])
            point = Log(entries, node.published if node.published > node.filed[1] else EMPTY, node.filed[0])
            yield "stores a truncation point", with_node(with_log(state, n, point), n, node._replace(pointed=node.published))
        base = node.published if self.mistake == "expire-unnamed" else node.pointed
        yield "expires history", state._replace(manifests=frozenset(it for it in state.manifests if it >= base))
        secured = node.published if self.mistake == "collect-unnamed" else node.pointed
        for dead, sealed in enumerate(state.logs):
            theirs = state.nodes[dead].held
            if sealed.is_sealed and secured != EMPTY and theirs and theirs.epoch < held.epoch:
                yield f"lets log {dead} be collected", with_log(state, dead, sealed._replace(entries=frozenset()))

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.acknowledged and state.newest.record is None:
            return "the newest directory lacks the name of a database"
        if state.newest.epoch + 1 < state.epochs:
            return "a deposed owner's directory hides the lease, so every claim starts again for ever"
        for n, (_, held, tip, *_) in enumerate(state.nodes):
            if held and held.epoch + 1 == state.epochs and not state.logs[n].is_sealed:
                version = self.rebuild(state, held.record) if tip is None else tip
                if version != state.acknowledged:
                    return f"node {n} would serve version {version}, and {state.acknowledged} was acknowledged"
        return None


# Nodes, and writes.
CASES = {"two-owners": (2, 2), "three-owners": (3, 1)}
MISTAKES = {
    "claim-before-seal": ("two-owners", "claim the group before its holder's log is sealed"),
    "stale-directory": ("two-owners", "build on a directory older than the one that the sealed log relies on"),
    "point-unheeded": ("two-owners", "ignore the snapshot that the sealed log names"),
    "key-without-epoch": ("three-owners", "order directories by revision alone"),
    "unfiled-name": ("two-owners", "log for a name that no stored directory has"),
    "dirty-handover": ("two-owners", "hand over with entries that no snapshot holds"),
    "dirty-closing": ("two-owners", "close a database with entries that no snapshot holds"),
    "reopened-counts-afresh": ("two-owners", "number a reopened database's entries from the start again"),
    "handover-drops-logs": ("three-owners", "take a handover for the end of the sealed logs of unopened databases"),
    "expire-unnamed": ("two-owners", "expire for the sake of a snapshot that no truncation point leads to"),
    "collect-unnamed": ("three-owners", "collect a sealed log for the sake of such a snapshot"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
