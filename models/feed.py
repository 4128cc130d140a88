#!/usr/bin/env python3
"""A window of the change feed holds every change that commits up to its end, and nothing else.

A reader chooses the window's end, and asks each group's owner for the changes up to it. That *closes* the stamp:
nothing may commit at or below it that the window lacks. Clocks and stamps are those of timestamps.py. The rules:

- The owner moves its clock up to the end, and stores that clock in its log, which fails if it has been replaced.
- It waits for a coordinator that took the lock below the end, and for the entries within the window to settle.
- A group that does not exist has no owner. So the reader of a fleet moves every clock up to the end, and only then
  reads the *roll* of groups. The roll is opened before it is filled from a listing. Whoever founds a group looks for a
  roll afterwards, and joins it before the first write.
- Nodes capture rows only once they have been told to. The feed begins after all have been, and a write that
  ran before its node was told is refused.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import search

NODES = range(3)
SPARE = 2  # Holds nothing at first. It is also the number of the group that does not exist.
JUMP = 3


class Case(NamedTuple):
    is_fleet: bool
    writes_to: int  # The group of the one plain write.
    pays: bool = False  # A payment across groups 0 and 1, which node 1 coordinates.
    fails: bool = False  # Node 0 may be replaced, and goes on running.
    switches_on: bool = False


CASES = {
    "one-database": Case(is_fleet=False, writes_to=0, pays=True, fails=True),
    "fleet": Case(is_fleet=True, writes_to=0, pays=True, fails=True),
    "new-group": Case(is_fleet=True, writes_to=SPARE, switches_on=True),
    "first-slot": Case(is_fleet=True, writes_to=0, switches_on=True),
}
MISTAKES = {
    "clock-stays": ("one-database", "the owner does not move its clock up to the end"),
    "clock-not-stored": ("one-database", "the owner answers before its log has stored its clock"),
    "zombie-answers": ("fleet", "an owner that has been replaced answers"),
    "lock-ignored": ("fleet", "the owner does not wait for a coordinator that holds the lock"),
    "unsettled-left-out": ("fleet", "the owner passes over what has not settled"),
    "unsettled-sent": ("fleet", "the owner sends what has not settled"),
    "others-clocks-stay": ("new-group", "only the owners' clocks are moved up to the end"),
    "roll-read-first": ("new-group", "the roll is read before the clocks are moved"),
    "listed-first": ("new-group", "the groups are listed before the roll is opened"),
    "not-enrolled": ("new-group", "a new group does not join the roll"),
    "begins-untold": ("first-slot", "the feed begins before every node has been told"),
    "stale-run-commits": ("first-slot", "a write that ran before its node was told commits"),
}


class Entry(NamedTuple):
    group: int
    stamp: int
    writer: int
    is_prepare: bool
    has_rows: bool = True


class State(NamedTuple):
    clocks: tuple[int, ...] = (0, 0, 0)
    logged_clock: int = 0  # Of node 0.
    owners: tuple[int, ...] = (0, 1)
    appended: frozenset[Entry] = frozenset()
    stored: frozenset[Entry] = frozenset()
    floor: int | None = None  # While the payment holds the lock of group 0.
    stamp: int = 0  # The payment's.
    commits: bool | None = None
    told: frozenset[int] = frozenset(NODES)
    captured: bool = True  # Whether the plain write's node had been told when it ran.
    roll: frozenset[int] | None = frozenset({0, 1})
    listed: frozenset[int] = frozenset()
    since: int = 0
    end: int = 0
    unasked: tuple[int, ...] = ()
    asked: int = 0  # The node that is answering for the first of those.
    window: frozenset[Entry] = frozenset()
    done: tuple[int, ...] = (0, 0, 0)  # How much of the reader's, the writer's and the payer's scripts.


Steps = Iterator[tuple[str, State]]
Step = Callable[[State], Steps]


def put(values: tuple[int, ...], at: int, value: int) -> tuple[int, ...]:
    return (*values[:at], value, *values[at + 1 :])


def raised(state: State, node: int, to: int) -> State:
    return state._replace(clocks=put(state.clocks, node, max(state.clocks[node], to)))


def is_sealed(state: State, node: int) -> bool:
    return node == 0 and state.owners[0] != 0


def has_committed(state: State, entry: Entry) -> bool:
    return entry in state.stored and (not entry.is_prepare or state.commits is True)


class Model:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.case, self.mistake = case, mistake
        self.start = State(told=frozenset(), roll=None) if case.switches_on else State()
        reader: list[Step] = []
        if case.switches_on:
            reader += self.ordered("listed-first", self.open_roll, self.list_groups)
            reader += self.ordered("begins-untold", self.tell, self.begin)
        reader += self.ordered("roll-read-first", self.choose_end, self.read_roll)
        reader += [self.ask, self.confirm, self.answer] * 3
        founding: list[Step] = [self.found, self.enrol] if case.writes_to == SPARE else []
        payer: list[Step] = [self.lock, self.choose_stamp, self.prepare] if case.pays else []
        self.scripts = [reader, [*founding, self.run, self.append], payer]

    def ordered(self, mistake: str, first: Step, second: Step) -> list[Step]:
        return [second, first] if self.mistake == mistake else [first, second]

    def steps(self, state: State) -> Steps:
        for who, (script, done) in enumerate(zip(self.scripts, state.done, strict=True)):
            for step in script[done : done + 1]:
                yield from step(state._replace(done=put(state.done, who, done + 1)))
        for entry in sorted(state.appended - state.stored):
            if not is_sealed(state, entry.writer):
                clock = state.clocks[0] if entry.writer == 0 else state.logged_clock
                yield f"{entry} is stored", state._replace(stored=state.stored | {entry}, logged_clock=clock)
        if state.stamp and state.commits is None:
            yield "the payment aborts", state._replace(commits=False)
            if sum(entry.is_prepare for entry in state.stored) == 2:
                yield "the payment commits", state._replace(commits=True)
        if self.case.fails and not is_sealed(state, 0):
            after = raised(state, SPARE, state.logged_clock)
            yield "group 0 is taken over", after._replace(owners=put(state.owners, 0, SPARE))

    def open_roll(self, state: State) -> Steps:
        yield "the roll is opened", state._replace(roll=frozenset())

    def list_groups(self, state: State) -> Steps:
        yield "the groups are listed", state._replace(listed=frozenset(range(len(state.owners))))

    def tell(self, state: State) -> Steps:
        yield "every node is told to capture", state._replace(told=frozenset(NODES))

    def begin(self, state: State) -> Steps:
        since = max(state.clocks)
        yield f"the feed begins after {since}", state._replace(since=since, clocks=(since,) * len(NODES))

    def choose_end(self, state: State) -> Steps:
        for end in (max(state.clocks), max(state.clocks) + JUMP):
            moves_all = self.case.is_fleet and self.mistake != "others-clocks-stay"
            clocks = (end,) * len(NODES) if moves_all else state.clocks
            yield f"the window will end at {end}", state._replace(end=end, clocks=clocks)

    def read_roll(self, state: State) -> Steps:
        groups = tuple(sorted(state.listed.union(state.roll or ()))) if self.case.is_fleet else (0,)
        yield f"the reader will ask for {groups}", state._replace(unasked=groups)

    def ask(self, state: State) -> Steps:
        if not state.unasked:
            yield "nobody is left to ask", state._replace(done=put(state.done, 0, len(self.scripts[0])))
        for group in state.unasked[:1]:
            for node in sorted({group, state.owners[group]}):
                after = state if self.mistake == "clock-stays" else raised(state, node, state.end)
                yield f"{node} is asked for group {group}", after._replace(asked=node)

    def confirm(self, state: State) -> Steps:
        if not is_sealed(state, state.asked) or self.mistake == "zombie-answers":
            stores = state.asked == 0 and self.mistake != "clock-not-stored"
            clock = state.clocks[0] if stores else state.logged_clock
            yield f"{state.asked} is confirmed", state._replace(logged_clock=clock)

    def answer(self, state: State) -> Steps:
        group, *rest = state.unasked
        is_locked = state.asked == 0 and state.floor is not None and state.floor < state.end
        known = {it for it in state.appended if it.writer == state.asked or (it.writer == 0 and it in state.stored)}
        within = {it for it in known if it.group == group and state.since < it.stamp <= state.end}
        within -= {it for it in within if it.is_prepare and state.commits is False}
        settled = {it for it in within if has_committed(state, it) or self.mistake == "unsettled-sent"}
        if is_locked and self.mistake != "lock-ignored":
            return
        if settled == within or self.mistake == "unsettled-left-out":
            after = state._replace(window=state.window | settled, unasked=tuple(rest))
            yield f"{state.asked} answers with {sorted(settled)}", after

    def found(self, state: State) -> Steps:
        yield "a group is founded", state._replace(owners=(*state.owners, SPARE))

    def enrol(self, state: State) -> Steps:
        if state.roll is None or self.mistake == "not-enrolled":
            yield "it joins no roll", state
        else:
            yield "it joins the roll", state._replace(roll=state.roll | {SPARE})

    def run(self, state: State) -> Steps:
        yield "a write runs", state._replace(captured=state.owners[self.case.writes_to] in state.told)

    def append(self, state: State) -> Steps:
        group = self.case.writes_to
        for node in sorted({group, state.owners[group]}):
            if state.captured or node not in state.told or self.mistake == "stale-run-commits":
                entry = Entry(group, state.clocks[node] + 1, node, is_prepare=False, has_rows=state.captured)
                yield f"{entry} is appended", self.appending(state, entry)

    def appending(self, state: State, entry: Entry) -> State:
        return raised(state, entry.writer, entry.stamp)._replace(appended=state.appended | {entry})

    def lock(self, state: State) -> Steps:
        yield "the payment locks group 0", raised(state, 1, state.clocks[0])._replace(floor=state.clocks[0])

    def choose_stamp(self, state: State) -> Steps:
        stamp = state.clocks[1] + 1
        after = self.appending(state, Entry(1, stamp, 1, is_prepare=True))
        yield f"it is stamped {stamp}, and prepared in group 1", after._replace(stamp=stamp)

    def prepare(self, state: State) -> Steps:
        after = self.appending(state, Entry(0, state.stamp, 0, is_prepare=True))
        yield "it is prepared in group 0", after._replace(floor=None)

    def fault(self, state: State, is_last: bool) -> str | None:
        if any(it.is_prepare and state.commits is False for it in state.window):
            return "the window holds a payment that aborted"
        if any(not it.has_rows for it in state.window):
            return "a change in the window lacks its rows"
        committed = {it for it in state.stored if has_committed(state, it) and state.since < it.stamp <= state.end}
        missing = [it for it in committed - state.window if self.case.is_fleet or it.group == 0]
        return f"the window lacks {missing}" if missing and state.done[0] == len(self.scripts[0]) else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
