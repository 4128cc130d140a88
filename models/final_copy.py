#!/usr/bin/env python3
"""Those who seal a term agree on it, though the bucket loses one decision at any moment.

decision_log.py shows that a sealed term has one last object. Here the sequencer has sent two, the second
of which may land at any time, and the window is one position. The rules:

- A sealer that finds the final copy goes by it, unless it can then read an object where the seal was.
- Otherwise it seals the position after the last object, and lists again.
- Once a listing shows that the term has ended, it creates the final copy. It acts on what that key holds.

A listing is not atomic: it visits one key at a time, in order. The final copy sorts last.

Checked: no two sealers act on different last objects.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

FREE, SEAL, OBJECT = "free", "seal", "object"
POSITIONS = 3

CASES = {"two-sealers": 2, "three-sealers": 3}
MISTAKES = {
    "no-copy": ("two-sealers", "a sealer acts on the last object alone"),
    "act-first": ("two-sealers", "a sealer acts while its copy is on its way"),
    "furthest-wins": ("two-sealers", "a sealer that finds the key taken keeps its own, if that goes further"),
    "copy-before-end": ("two-sealers", "the copy is stored before a listing shows the seal"),
}


class Sealer(NamedTuple):
    cursor: int = 0
    last: int = -1
    has_ended: bool = False
    is_copying: bool = False
    acted_on: int | None = None


class State(NamedTuple):
    numbered: tuple[str, ...]
    final: int | None  # The position that it is a copy of.
    is_in_flight: bool
    has_lost: bool
    sealers: tuple[Sealer, ...]


def holding(state: State, position: int, held: str) -> State:
    return state._replace(numbered=(*state.numbered[:position], held, *state.numbered[position + 1 :]))


class Model:
    def __init__(self, sealers: int, mistake: str | None) -> None:
        self.mistake = mistake
        self.start = State((OBJECT, FREE, FREE), None, True, False, (Sealer(),) * sealers)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        yield from self.bucket(state)
        for index, sealer in enumerate(state.sealers):
            if sealer.acted_on is None or sealer.is_copying:
                event, after, changed = self.sealer(state, sealer)
                sealers = (*state.sealers[:index], after, *state.sealers[index + 1 :])
                yield f"sealer {index} {event}", changed._replace(sealers=sealers)

    def bucket(self, state: State) -> Iterator[tuple[str, State]]:
        if state.is_in_flight and state.numbered[1] == FREE:
            yield "the second object lands", holding(state, 1, OBJECT)._replace(is_in_flight=False)
        if state.has_lost:
            return
        for position, held in enumerate(state.numbered):
            if held == OBJECT:
                yield f"the bucket loses {position}", holding(state, position, FREE)._replace(has_lost=True)
        if state.final is not None:
            yield "the bucket loses the final copy", state._replace(final=None, has_lost=True)

    def sealer(self, state: State, sealer: Sealer) -> tuple[str, Sealer, State]:
        cursor, last, has_ended, is_copying, acted_on = sealer
        if is_copying:
            final = last if state.final is None else state.final
            if acted_on is None:
                acted_on = max(last, final) if self.mistake == "furthest-wins" else final
            return f"finds or stores a copy of {final}", Sealer(acted_on=acted_on), state._replace(final=final)
        if cursor < POSITIONS:
            if state.numbered[cursor] == OBJECT:
                last, has_ended = cursor, False
            has_ended |= state.numbered[cursor] == SEAL and cursor == last + 1
            return f"lists {cursor}", Sealer(cursor + 1, last, has_ended), state
        if state.final is not None:
            is_restored = last == state.final + 1 and state.numbered[last] == OBJECT
            return "reads the final copy", Sealer(acted_on=last if is_restored else state.final), state
        if has_ended and self.mistake == "no-copy":
            return f"acts on {last}", Sealer(acted_on=last), state
        if has_ended or self.mistake == "copy-before-end":
            acted_on = last if self.mistake == "act-first" else None
            return f"sends a copy of {last}", sealer._replace(is_copying=True, acted_on=acted_on), state
        if state.numbered[last + 1] == FREE:
            state = holding(state, last + 1, SEAL)
        return f"tries to seal {last + 1}", Sealer(), state

    def fault(self, state: State, is_last: bool) -> str | None:
        return "two sealers disagree" if len({it.acted_on for it in state.sealers} - {None}) > 1 else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
