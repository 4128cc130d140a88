"""A database's record, and the snapshots for whose sake its owner truncates the log and deletes history.

One owner writes, publishes, closes and opens the database. A snapshot may take two manifests, and the record hears only of
the second. Its maker may be stopped between the two. The bucket may lose the snapshot of a closed database, which is then
dropped through a stand-in that counts from the start. Checked in every state: a successor would rebuild the last version,
or the database has been damaged and not dropped yet.

A snapshot is (epoch, count, version). Truncation points are left to groups.py, so the record counts as stored.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

Snapshot = tuple[int, int, int]
FIRST: Snapshot = (0, 1, 0)


class State(NamedTuple):
    epoch: int = 0
    tip: int = 0
    log: frozenset[int] = frozenset()
    manifests: frozenset[Snapshot] = frozenset({FIRST})
    record: Snapshot = FIRST
    newest: Snapshot | None = FIRST  # in the owner's memory, and None for a stand-in
    is_open: bool = True
    is_damaged: bool = False
    dropped_at: int | None = None  # the version that a stand-in's drop gave


class Model:
    def __init__(self, most: int, mistake: str | None) -> None:
        self.most, self.mistake, self.start = most, mistake, State()

    def steps(self, state: State) -> list[tuple[str, State]]:
        steps = self.serving(state) if state.is_open else self.closed(state)
        return [(event, after) for event, after in steps if after != state]

    def serving(self, state: State) -> Iterator[tuple[str, State]]:
        if state.tip < self.most:
            yield "commits", state._replace(tip=state.tip + 1, log=state.log | {state.tip + 1})
        count = state.newest[1] if state.newest and state.newest[0] == state.epoch else 0
        if count < self.most:
            new = (state.epoch, count + 1, state.tip)
            stored = state._replace(newest=new, manifests=state.manifests | {new})
            yield "stores a manifest, and stops", stored
            record = new if new[:2] > state.record[:2] else state.record
            yield "stores a manifest, notes it, and truncates", stored._replace(record=record, log=frozenset())
        if state.newest and (state.newest == state.record or self.mistake == "expire-unrecorded"):
            kept = frozenset(it for it in state.manifests if it[:2] >= state.newest[:2])
            yield "expires history", state._replace(manifests=kept)
        if not state.log:
            yield "closes it", state._replace(is_open=False)

    def closed(self, state: State) -> Iterator[tuple[str, State]]:
        if not state.is_damaged:
            yield "opens it", state._replace(is_open=True, newest=state.record)
            if state.dropped_at is None:
                yield "its snapshot is lost", state._replace(manifests=state.manifests - {state.record}, is_damaged=True)
        elif state.record[0] == state.epoch and self.mistake != "stand-in-in-a-used-epoch":
            yield "hands the group to itself", state._replace(epoch=state.epoch + 1)
        else:
            tip = state.tip + 1
            dropped = state._replace(tip=tip, log=frozenset({tip}), dropped_at=tip, is_damaged=False)
            yield "drops a stand-in", dropped._replace(is_open=True, newest=None)

    def fault(self, state: State, is_last: bool) -> str | None:
        version = state.record[2] if state.record in state.manifests else None
        if state.dropped_at in state.log:
            version = state.dropped_at
        while version is not None and version + 1 in state.log:
            version += 1
        if version != state.tip and not state.is_damaged:
            return f"a successor would find version {version}, and {state.tip} was acknowledged"
        return None


# How many versions there are, and how many snapshots in an epoch.
CASES = {"four": 4}
MISTAKES = {
    "expire-unrecorded": ("four", "expire for the sake of a manifest that the record does not name"),
    "stand-in-in-a-used-epoch": ("four", "count a stand-in's snapshots from 1, though its epoch has had some"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
