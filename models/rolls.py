"""The rolls of a log's truncation points.

A writer changes its lines, and makes points a request at a time. It may wake after a successor has begun. That one reads the
newest point and its rolls, and creates the next number as the final point. The bucket loses one copy of one roll. The final
point must have the lines of the one before it, and the successor must not call the log damaged.

A roll maps shards to lines. Line 0 strikes out that of an earlier roll.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

Roll = tuple[tuple[int, int], ...]
Request = tuple[str, int, int]  # what, a number, and which copy


class Point(NamedTuple):
    number: int
    rolls: tuple[tuple[int, Roll], ...]  # it has only their numbers, and the bucket has the rest
    lines: Roll  # what it stands for


class State(NamedTuple):
    newest: Point = Point(0, (), ())
    making: Point = Point(0, (), ())
    requests: tuple[Request, ...] = ()  # that the writer has yet to make for it
    copies: frozenset[tuple[int, int]] = frozenset()
    may_lose: bool = True
    read: tuple[Point, int] | None = None  # the successor's point, and how many of its rolls it has
    final: Roll | None = None
    is_called_damaged: bool = False


Step = tuple[str, State]


def merged(*rolls: Roll, keeps_strikes: bool) -> Roll:
    lines = {shard: line for roll in rolls for shard, line in roll}
    return tuple(sorted(it for it in lines.items() if it[1] or keeps_strikes))


class Model:
    def __init__(self, points: int, mistake: str | None) -> None:
        self.points, self.mistake, self.start = points, mistake, State()

    def steps(self, state: State) -> Iterator[Step]:
        yield from self.sending(state) if state.requests else self.beginning(state)
        if state.final is None:
            yield from self.recovering(state)
        if state.may_lose:
            for copy in state.copies:
                yield f"the bucket loses {copy}", state._replace(copies=state.copies - {copy}, may_lose=False)

    def beginning(self, state: State) -> Iterator[Step]:
        last, number = state.making, state.making.number + 1
        if number > self.points or last != state.newest:
            return
        for change in [((shard, line),) for shard in (0, 1) for line in (0, number)]:
            for kept in range(len(last.rolls) + 1):
                gone = last.rolls[kept:]
                strikes = kept > 0 and self.mistake != "strike-forgotten"
                roll = merged(*(roll for _, roll in gone), change, keeps_strikes=strikes)
                point = Point(number, (*last.rolls[:kept], (number, roll)), merged(last.lines, change, keeps_strikes=False))
                puts = [("put", number, copy) for copy in range(1 if self.mistake == "one-copy" else 2)]
                create, deletes = [("create", number, 0)], [("delete", old, 0) for old, _ in gone]
                orders = {"point-first": create + puts + deletes, "delete-first": puts + deletes + create}
                requests = orders.get(self.mistake or "", puts + create + deletes)
                yield f"the writer makes {point}", state._replace(making=point, requests=tuple(requests))

    def sending(self, state: State) -> Iterator[Step]:
        (verb, number, copy), after = state.requests[0], state._replace(requests=state.requests[1:])
        if verb == "put":
            yield f"it stores copy {copy} of roll {number}", after._replace(copies=state.copies | {(number, copy)})
        elif verb == "delete":
            yield f"it deletes roll {number}", after._replace(copies=state.copies - {(number, 0), (number, 1)})
        elif state.final is None:
            yield f"it stores point {number}", after._replace(newest=state.making)
        else:
            yield "it finds its number taken", state._replace(requests=())

    def recovering(self, state: State) -> Iterator[Step]:
        if state.read is None:
            yield "the successor reads the newest point", state._replace(read=(state.newest, 0))
            return
        point, count = state.read
        is_outdated = point != state.newest
        if count == len(point.rolls):
            if is_outdated:
                yield "it finds its number taken", state._replace(read=None)
            else:
                lines = merged(*(roll for _, roll in point.rolls), keeps_strikes=False)
                yield "it stores the final point", state._replace(final=lines)
        elif any((point.rolls[count][0], copy) in state.copies for copy in (0, 1)):
            yield "it reads a roll", state._replace(read=(point, count + 1))
        elif is_outdated and self.mistake != "missing-is-damage":
            yield "it misses a roll, and finds a newer point", state._replace(read=None)
        else:
            yield "it misses a roll", state._replace(is_called_damaged=True)

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.is_called_damaged:
            return "the log is called damaged"
        return None if state.final in (None, state.newest.lines) else f"the final point has {state.final}"


# How many points the writer makes.
CASES = {"three-points": 3}
MISTAKES = {
    "point-first": ("three-points", "store a point before the roll that it names"),
    "delete-first": ("three-points", "delete merged rolls before the point that does without them is stored"),
    "one-copy": ("three-points", "store a roll once"),
    "strike-forgotten": ("three-points", "leave a struck line out of a roll, though an earlier roll has it"),
    "missing-is-damage": ("three-points", "take a missing roll for damage without looking for a newer point"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
