"""Finds in a record the cycle of waits that a 40P01 speaks of."""

from collections.abc import Iterator
from typing import Any, NamedTuple

Entry = dict[str, Any]
Cell = tuple[str, int]


class Wait(NamedTuple):
    """For a while, a transaction may have waited for one cell and held others."""

    transaction: str
    wanted: Cell
    held: frozenset[Cell]
    start: float
    end: float


def waits(transaction: Entry) -> Iterator[Wait]:
    """COMMIT makes each change again, and so may wait for any cell whose lock it does not have."""
    held: list[Cell] = []
    saved: dict[str | None, int] = {}
    for step in (step for step in transaction["steps"] if "sent" in step):
        own = [(step["db"], step["cell"])] if step["op"] == "append" else []
        for cell in held if step["op"] == "commit" else own:
            end = step.get("answered", transaction["end"])
            yield Wait(transaction["id"], cell, frozenset(held), step["sent"], end)
        held += own
        if step["op"] == "savepoint":
            saved[step.get("name")] = len(held)
        elif step["op"] == "undo":
            del held[saved[step.get("name")] :]


def shows_cycle(transactions: list[Entry], victim: Entry, step: Entry) -> bool:
    """Whether at one moment before the step failed, each of a ring with the victim in it wanted a cell of the next."""
    start, end = step["sent"], step["answered"]
    near = (other for other in transactions if other["start"] < end and other["end"] > start and other is not victim)
    others = [wait for other in near for wait in waits(other) if wait.held]
    for own in waits(victim):
        first, last = max(start, own.start), min(end, own.end)
        for moment in {max(first, wait.start) for wait in others if max(first, wait.start) < min(last, wait.end)}:
            waiting = [wait for wait in others if wait.start <= moment < wait.end]
            wanted: set[Cell] = set()
            while more := {wait.wanted for wait in waiting if wait.held & {own.wanted, *wanted}} - wanted:
                wanted |= more
            if wanted & own.held:
                return True
    return False
