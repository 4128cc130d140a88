#!/usr/bin/env python3
"""The format is raised only when no node of an older build can acknowledge a write.

A node of the older build reads the format, stores its heartbeat, and lists. It stops if it sees the bar. Once its log is
sealed it begins again as a new incarnation, from the heartbeat. Whoever finishes the upgrade stores the bar, lists, and raises the
format if each heartbeat that it saw belongs to a sealed log. It may start over, and its listing visits one key at a time.

Any incarnation may be given up at any moment. Its log is sealed after that, and its heartbeat deleted later still.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

STARTING, CHECKED, BEATING, SERVING, ENDED = range(5)
TRUSTED, GIVEN_UP, SEALED, REMOVED = range(4)

CASES = {"one-life": 1, "three-lives": 3}
MISTAKES = {
    "no-bar": ("one-life", "a node looks only at the format, when it starts"),
    "list-first": ("one-life", "the bar is stored after the listing"),
    "gone-is-enough": ("one-life", "a node that is given up counts as sealed"),
    "first-life-only": ("three-lives", "a new incarnation does not look for the bar"),
}


class Life(NamedTuple):
    step: int = ENDED
    standing: int = REMOVED


class State(NamedTuple):
    lives: tuple[Life, ...]
    cursor: int = 0
    has_bar: bool = False
    is_raised: bool = False


def changed(state: State, index: int, life: Life) -> State:
    return state._replace(lives=(*state.lives[:index], life, *state.lives[index + 1 :]))


class Model:
    def __init__(self, lives: int, mistake: str | None) -> None:
        self.mistake = mistake
        # Later lives sort first, so that a listing can miss them.
        self.start = State((*(Life(),) * (lives - 1), Life(STARTING)))

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        yield from self.finisher(state)
        for index, life in enumerate(state.lives):
            for event, after in self.node(state, index, life):
                yield f"incarnation {index} {event}", after

    def node(self, state: State, index: int, life: Life) -> Iterator[tuple[str, State]]:
        if life.standing < REMOVED:
            event = ("is given up", "is sealed", "is removed")[life.standing]
            yield event, changed(state, index, life._replace(standing=life.standing + 1))
        if life.step == STARTING:
            yield "reads the format", changed(state, index, Life(ENDED if state.is_raised else CHECKED))
        elif life.step == CHECKED:
            yield "stores its heartbeat", changed(state, index, Life(BEATING, TRUSTED))
        elif life.step == BEATING:
            is_blind = self.mistake == "no-bar" or (self.mistake == "first-life-only" and index < len(state.lives) - 1)
            step = ENDED if state.has_bar and not is_blind else SERVING
            yield "lists", changed(state, index, life._replace(step=step))
        elif life.step == SERVING and life.standing >= SEALED and index > 0:
            ended = changed(state, index, life._replace(step=ENDED))
            yield "finds that it is fenced", changed(ended, index - 1, Life(CHECKED))

    def finisher(self, state: State) -> Iterator[tuple[str, State]]:
        if not state.has_bar and self.mistake != "list-first":
            yield "the bar is stored", state._replace(has_bar=True)
        elif state.cursor == len(state.lives):
            yield "the format is raised", state._replace(has_bar=True, is_raised=True)
        else:
            enough = GIVEN_UP if self.mistake == "gone-is-enough" else SEALED
            is_clear = state.lives[state.cursor].standing >= enough
            yield f"the finisher looks at {state.cursor}", state._replace(cursor=state.cursor + 1 if is_clear else 0)

    def fault(self, state: State, is_last: bool) -> str | None:
        is_serving = any(life.step == SERVING and life.standing < SEALED for life in state.lives)
        return "an older node serves a cluster of the newer format" if state.is_raised and is_serving else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
