#!/usr/bin/env python3
"""The bucket that backups go to. It must hold one whole moment, however runs are cut short, paused or raced.

A run is the owner of a new epoch of each database that has changed. It uploads the pages that the target lacks, and
*stages* a manifest where no node looks. It commits by creating the next numbered *record*, which names those manifests.
Then it *installs* them one by one, and deletes what each replaces. Whoever finds a record that is not installed
finishes that first, and needs no source for it. Before a node serves the target, `promote` creates a record that says so.

Every actor may stop for ever at any step, or go on much later. Checked in every state: once a node serves, each
database's newest manifest holds the moment that the node was told of, and all its pages are there. Checked at the
end: the same for a node that starts then.
"""

from typing import NamedTuple

import search

# What the source holds at each moment: for each database, its version, which is the set of its page objects.
MOMENTS = ({"a": "p", "b": "x"}, {"a": "q", "b": "y"}, {"a": "qr", "b": "y"})

# The moment that each run copies, after a whole backup of the first. "node" promotes it and starts a node.
CASES = {"one": (1, "node"), "two": (1, 2), "three": (1, 2, 2), "all": (1, 2, "node")}
MISTAKES = {
    "install-at-once": ("one", "a run puts each manifest in its place as it goes"),
    "node-does-not-install": ("one", "a node serves whatever manifests it finds"),
    "run-does-not-install": ("two", "a run builds on a record that is not installed"),
    "no-served-record": ("one", "a backup can commit under running nodes"),
    "reuse-anything": ("three", "a run counts on any object that it lists, though the last run may be deleting it"),
    "delete-later-epochs": ("two", "a slow run deletes what the next has uploaded"),
    "unstage-first": ("one", "a staged manifest is deleted before it is installed"),
}


class Manifest(NamedTuple):
    shard: str
    epoch: int
    version: str
    needs: frozenset  # Of (shard, epoch, nonce).


class Record(NamedTuple):
    moment: int
    manifests: tuple  # One for each database.
    changed: tuple = ()
    is_served: bool = False


class Actor(NamedTuple):
    moment: int | str
    step: str = "read"
    number: int = 0  # Of the record that it goes by.
    todo: tuple = ()
    holding: frozenset = frozenset()
    staged: tuple = ()


class State(NamedTuple):
    actors: tuple
    records: tuple
    installed: frozenset
    objects: frozenset
    manifests: frozenset
    staged: frozenset = frozenset()


class Model:
    def __init__(self, case, mistake):
        self.mistake = mistake
        first = tuple(Manifest(shard, 0, it, frozenset({(shard, 0, it)})) for shard, it in MOMENTS[0].items())
        objects = frozenset().union(*(it.needs for it in first))
        self.start = State(tuple(map(Actor, case)), (Record(0, first),), frozenset({0}), objects, frozenset(first))

    def steps(self, state):
        for index, actor in enumerate(state.actors):
            if actor.step not in ("done", "serving"):
                after, moved = getattr(self, actor.step)(state, actor)
                actors = state.actors[:index] + (moved,) + state.actors[index + 1 :]
                yield f"{index} ({actor.moment}): {actor.step} {actor.todo[:1]}", after._replace(actors=actors)

    def read(self, state, actor):
        number, is_node = len(state.records) - 1, actor.moment == "node"
        record, actor = state.records[number], actor._replace(number=number)
        skips = self.mistake == ("node-does-not-install" if is_node else "run-does-not-install")
        if record.is_served:
            return state, actor._replace(step="serving" if is_node else "done")
        if number not in state.installed and not skips:
            return state, actor._replace(step="fetch", todo=record.changed)
        if is_node:
            return state, actor._replace(step="serving" if self.mistake == "no-served-record" else "commit")
        if actor.moment <= record.moment:
            return state, actor._replace(step="done")
        changed = tuple(it for it in record.manifests if it.version != MOMENTS[actor.moment][it.shard])
        return state, actor._replace(step="list", todo=changed)

    def list(self, state, actor):
        if not actor.todo:
            return self.commit(state, actor)
        old = actor.todo[0]
        listed = {it for it in state.objects if it[0] == old.shard}
        usable = {it for it in listed if it in old.needs or it[1] > old.epoch or self.mistake == "reuse-anything"}
        return state, actor._replace(step="upload", holding=frozenset(usable))

    def upload(self, state, actor):
        old = actor.todo[0]
        shard, epoch, version = old.shard, old.epoch + 1, MOMENTS[actor.moment][old.shard]
        needs = frozenset(min((it for it in actor.holding if it[2] == nonce), default=(shard, epoch, nonce)) for nonce in version)
        new = Manifest(shard, epoch, version, needs)
        state = state._replace(objects=state.objects | (needs - actor.holding), staged=state.staged | {new})
        if self.mistake == "install-at-once":
            state = state._replace(manifests=state.manifests | {new})
        return state, actor._replace(step="list", todo=actor.todo[1:], holding=frozenset(), staged=actor.staged + (new,))

    def commit(self, state, actor):
        last, is_node = state.records[actor.number], actor.moment == "node"
        if len(state.records) > actor.number + 1:
            return state, Actor(actor.moment, "read" if is_node else "done")
        manifests = tuple({it.shard: it for it in last.manifests + actor.staged}.values())
        record = last._replace(is_served=True) if is_node else Record(actor.moment, manifests, actor.staged)
        return state._replace(records=state.records + (record,)), Actor(actor.moment)

    def fetch(self, state, actor):
        if not actor.todo:
            return state._replace(installed=state.installed | {actor.number}), Actor(actor.moment)
        if actor.todo[0] not in state.staged:
            return state, actor._replace(todo=actor.todo[1:])
        if self.mistake == "unstage-first":
            state = state._replace(staged=state.staged - {actor.todo[0]})
        return state, actor._replace(step="install")

    def install(self, state, actor):
        new = actor.todo[0]
        is_free = all(it[:2] != new[:2] for it in state.manifests)
        return state._replace(manifests=state.manifests | ({new} if is_free else set())), actor._replace(step="choose")

    def choose(self, state, actor):
        new = actor.todo[0]
        is_old = lambda it: it[0] == new.shard and (it[1] <= new.epoch or self.mistake == "delete-later-epochs")
        garbage = {it for it in state.objects if is_old(it)} - new.needs
        garbage |= {it for it in state.manifests if it.shard == new.shard and it.epoch < new.epoch}
        return state, actor._replace(step="delete", holding=frozenset(garbage))

    def delete(self, state, actor):
        new = actor.todo[0]
        staged = frozenset(it for it in state.staged if it.shard != new.shard or it.epoch > new.epoch)
        state = state._replace(objects=state.objects - actor.holding, manifests=state.manifests - actor.holding)
        return state._replace(staged=staged), actor._replace(step="fetch", todo=actor.todo[1:], holding=frozenset())

    def fault(self, state, is_last):
        nodes = [it for it in state.actors if it.step == "serving"]
        if is_last and not nodes:
            node = Actor("node")
            while node.step != "serving":
                state, node = getattr(self, node.step)(state, node)
            nodes = [node]
        for node in nodes:
            moment = state.records[node.number].moment
            for shard, version in MOMENTS[moment].items():
                newest = max((it for it in state.manifests if it.shard == shard), key=lambda it: it.epoch)
                if newest.version != version:
                    return f"{shard} is served as {newest.version}, and held {version} at moment {moment}"
                if missing := newest.needs - state.objects:
                    return f"{shard} needs {sorted(missing)}, which is gone"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
