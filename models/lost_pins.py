#!/usr/bin/env python3
"""The life of one pin, on a bucket that loses one object and repeats one PUT at any later time. The rules:

- A copy stores its receipt, then the pin and its twin, and commits if the template still needs the snapshot itself.
- When it lets go, it deletes those two and then the receipt.
- The template's expiry lists the pins. With none, it deletes the manifest and the pages.
- With a pin and no manifest, it looks for the receipt. With none, it deletes the pins and the pages.

Checked: the pages stay while a copy that has committed uses them. pins.py has the race between a pin and an expiry.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

PINS = frozenset({"pin", "twin"})
COPY = [
    ("stores", "receipt"),
    ("stores", "pin"),
    ("stores", "twin"),
    ("commits", "entry"),
    ("drops", "database"),
    ("deletes", "pin"),
    ("deletes", "twin"),
    ("deletes", "receipt"),
]
CASES = {"sound": 0, "one-loss": 1}
MISTAKES = {
    "no-twin": ("one-loss", "a pin is stored once"),
    "receipt-unread": ("one-loss", "a pin whose manifest is gone is deleted, though it has a receipt"),
}


class State(NamedTuple):
    losses: int
    bucket: frozenset[str] = frozenset({"manifest", "pages"})
    done: int = 0  # How many of the copy's steps.
    is_in_use: bool = False
    has_expired: bool = False
    may_repeat: bool = True
    seen: frozenset[str] = frozenset()  # The pins that an expiry has listed.
    lacks_manifest: bool = False
    doomed: frozenset[str] = frozenset()


class Model:
    def __init__(self, case: int, mistake: str | None) -> None:
        self.mistake, self.start = mistake, State(case)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if state.done < len(COPY):
            yield self.copy(state)
        yield from self.template(state)
        for key in sorted(state.bucket - {"pages"}) if state.losses else []:
            yield f"the {key} is lost", state._replace(bucket=state.bucket - {key}, losses=state.losses - 1)
        for verb, key in COPY[: state.done]:
            if verb == "stores" and state.may_repeat:
                yield f"the {key} lands again", state._replace(bucket=state.bucket | {key}, may_repeat=False)

    def copy(self, state: State) -> tuple[str, State]:
        (verb, key), bucket = COPY[state.done], state.bucket
        if verb == "stores" and (key, self.mistake) != ("twin", "no-twin"):
            bucket |= {key}
        elif verb == "deletes":
            bucket -= {key}
        is_in_use = verb == "commits" and not state.has_expired
        return f"the copy {verb} its {key}", state._replace(bucket=bucket, done=state.done + 1, is_in_use=is_in_use)

    def template(self, state: State) -> Iterator[tuple[str, State]]:
        ended = state._replace(seen=frozenset(), lacks_manifest=False)
        if not state.has_expired:
            yield "the snapshot expires", state._replace(has_expired=True)
        elif not state.seen:
            seen = state.bucket & PINS
            doomed = state.doomed if seen else state.doomed | {"manifest", "pages"}
            yield f"an expiry lists {sorted(seen)}", state._replace(seen=seen, doomed=doomed)
        elif not state.lacks_manifest:
            yield "it reads the manifest", ended if "manifest" in state.bucket else state._replace(lacks_manifest=True)
        elif "receipt" in state.bucket and self.mistake != "receipt-unread":
            yield "it finds the receipt", ended
        else:
            yield "it takes the pins for dead", ended._replace(doomed=state.doomed | state.seen | {"pages"})
        for key in sorted(state.doomed):
            yield f"the {key} is deleted", state._replace(bucket=state.bucket - {key}, doomed=state.doomed - {key})

    def fault(self, state: State, is_last: bool) -> str | None:
        return "the copy's pages are deleted" if state.is_in_use and "pages" not in state.bucket else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
