"""Packs, from a snapshot's upload until its pack is dissolved.

One database has an owner that publishes, abandons uploads, and dissolves packs a step at a time. It may lose its place at any
step, as a successor would, and any request that it has sent may land at any later time. A reader goes for one manifest, a
request at a time. No manifest from the base on may ever be missed or be another, and in the end nothing older may be left.

A manifest is (name, nonce). Page objects are members like any other, but their keys are never used twice.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

Manifest = tuple[int, int]


class Link(NamedTuple):
    manifest: Manifest
    is_packed: bool  # in a pack of its own


class State(NamedTuple):
    chain: tuple[Link, ...] = (Link((0, 0), False),)
    base: int = 0  # the name of the oldest that is needed
    own: frozenset[Manifest] = frozenset({(0, 0)})  # under their own keys
    packs: frozenset[Manifest] = frozenset()
    sent: frozenset[Link] = frozenset()  # each may yet land
    attempts: int = 0
    publishing: Link | None = None
    is_stored: bool = False  # its pack is, and the owner has yet to hear
    is_name_free: bool = True
    vacated: Manifest | None = None  # its pack may now be deleted
    reader: tuple[Link, str] | None = None  # with where it has yet to look: P for the pack, K for the key
    misread: str | None = None


Step = tuple[str, State]


def landed(state: State, link: Link) -> State:
    if link.is_packed:
        return state._replace(packs=state.packs | {link.manifest})
    is_taken = any(name == link.manifest[0] for name, _ in state.own)
    return state if is_taken else state._replace(own=state.own | {link.manifest})


class Model:
    def __init__(self, attempts: int, mistake: str | None) -> None:
        self.attempts, self.mistake, self.start = attempts, mistake, State()

    def steps(self, state: State) -> list[Step]:
        steps = [*self.publishing(state), *self.dissolving(state), *self.reading(state)]
        return [(event, after) for event, after in steps if after != state]

    def publishing(self, state: State) -> Iterator[Step]:
        for late in state.sent:
            yield f"{late} lands", landed(state, late)._replace(sent=state.sent - {late})
        link = state.publishing
        if link is None:
            if state.attempts < self.attempts:
                manifest = (state.chain[-1].manifest[0] + 1, state.attempts + 1)
                for packs in {False, state.is_name_free or self.mistake == "name-packed-again"}:
                    link = Link(manifest, packs)
                    yield f"sends {link}", state._replace(publishing=link, attempts=state.attempts + 1)
            return
        if link.is_packed and not state.is_stored:
            yield f"{link} is stored", landed(state, link)._replace(is_stored=True)
        was_stored, state = state.is_stored, state._replace(is_stored=False)
        yield f"abandons {link}", state._replace(publishing=None, is_name_free=False, sent=state.sent | {link})
        after = landed(state, link)
        if not link.is_packed and link.manifest not in after.own:
            name, nonce = link.manifest
            yield "finds its name taken", state._replace(publishing=Link((name + 1, nonce), False))
            return
        after = state if was_stored or (link.is_packed and self.mistake == "pack-unawaited") else after
        after = after._replace(publishing=None, is_name_free=True, chain=(*state.chain, link))
        yield f"has published {link}", after._replace(sent=state.sent | {link}) if link.is_packed else after

    def dissolving(self, state: State) -> Iterator[Step]:
        for link in state.chain:
            if link.manifest[0] > state.base:
                yield "the horizon moves", state._replace(base=link.manifest[0])
        yield "deletes older manifests", state._replace(own=frozenset(it for it in state.own if it[0] >= state.base))
        if state.vacated:
            yield f"deletes the pack of {state.vacated}", state._replace(packs=state.packs - {state.vacated}, vacated=None)
            yield "loses its place", state._replace(vacated=None)
            return
        for member in state.packs:
            alone, vacated = Link(member, False), state._replace(vacated=member)
            searched = state.chain[-1:] if self.mistake == "salvage-without-the-past" else state.chain
            is_settled = state.publishing is None or self.mistake == "salvage-while-publishing"
            if is_settled and Link(member, True) not in searched:
                yield f"finds the table of {member} damaged, and no link to it", vacated
            if member[0] < state.base + (self.mistake == "pack-deleted-whole"):
                yield f"finds that {member} is garbage", vacated
            elif self.mistake == "pack-deleted-early":
                yield f"begins to unpack {member}", vacated._replace(sent=state.sent | {alone})
            elif self.mistake == "unpack-overwrites":
                others = frozenset(it for it in state.own if it[0] != member[0])
                yield f"unpacks {member}", vacated._replace(own=others | {member})
            else:
                yield f"unpacks {member}", landed(vacated, alone)

    def reading(self, state: State) -> Iterator[Step]:
        if state.reader is None:
            orders = {"pack-only": ["P"], "key-first": ["KP"]}.get(self.mistake or "", ["PK", "KPK"])
            for link in state.chain:
                for order in orders if link.is_packed else ["K"]:
                    yield f"a reader goes for {link}", state._replace(reader=(link, order))
            return
        link, places = state.reader
        name = link.manifest[0]
        found = {it for it in state.own if it[0] == name} if places[0] == "K" else state.packs & {link.manifest}
        if found == {link.manifest} or name < state.base:
            yield "the reader is done", state._replace(reader=None)
        elif found or len(places) == 1:
            yield "the reader looks", state._replace(misread=f"it finds {set(found) or 'nothing'} for {link}")
        else:
            yield f"the reader misses it at {places[0]}", state._replace(reader=(link, places[1:]))

    def fault(self, state: State, is_last: bool) -> str | None:
        is_at_rest = all(after == state for _, after in self.dissolving(state))
        if is_at_rest and (state.packs or any(name < state.base for name, _ in state.own)):
            return "something has outlived the horizon"
        return state.misread


# How many snapshots are begun.
CASES = {"three-snapshots": 3}
MISTAKES = {
    "pack-unawaited": ("three-snapshots", "count a snapshot as published before its pack is stored"),
    "pack-deleted-whole": ("three-snapshots", "take every member that the horizon has passed for garbage"),
    "pack-deleted-early": ("three-snapshots", "delete a pack while a member is on its way to its own key"),
    "pack-only": ("three-snapshots", "look for a member only in its pack"),
    "key-first": ("three-snapshots", "look under the key, then in the pack, and no more"),
    "name-packed-again": ("three-snapshots", "give a packed manifest the name of one that was abandoned"),
    "salvage-without-the-past": ("three-snapshots", "without a pack's table, keep only the newest manifest"),
    "salvage-while-publishing": ("three-snapshots", "without a pack's table, overlook a snapshot that is under way"),
    "unpack-overwrites": ("three-snapshots", "unpack with a PUT that has no condition"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
