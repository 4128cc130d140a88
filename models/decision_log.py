#!/usr/bin/env python3
"""One term of a decision log: a sequencer, those who seal it, late PUTs and deletion.

The sequencer lists one more transaction at each position, and every object repeats all that came
before, so an object is modelled as the set of positions whose transactions it lists. The rules:

- The sequencer may acknowledge an object as soon as it is stored, whatever is missing below it.
  The real one waits for a second, which matters only to a bucket that loses objects.
- It sends a position only if one of the WINDOW before it is known to be stored.
- Anyone may delete anything below a stored object.
- A sealer lists the log. If the WINDOW positions after the last object are seals, that object is
  final. Otherwise it seals the free ones, and lists again.
- A listing may begin anywhere. One that shows no object is repeated from lower down.

A PUT that was sent can land at any time, again and again, even after its key was deleted. A listing
is not atomic: it visits one key at a time, in order.

Checked: whatever a sealer concludes holds every acknowledged transaction, then and later, and
sealers agree. That makes a term what commit.py takes it for.
"""

from typing import NamedTuple

import search

SEAL = "seal"


class Case(NamedTuple):
    positions: int
    window: int
    sealers: int


CASES = {
    "in-order": Case(positions=4, window=1, sealers=1),
    "pipelined": Case(positions=4, window=2, sealers=1),
    "two-sealers": Case(positions=2, window=2, sealers=2),
    "two-sealers-deleting": Case(positions=3, window=1, sealers=2),
}
MISTAKES = {
    "no-repeats": ("pipelined", "an object lists only what is new"),
    "no-window": ("pipelined", "the sequencer sends as far ahead as it likes"),
    "one-seal": ("pipelined", "one seal is taken to end the term"),
    "no-seal": ("in-order", "a free position is taken for the end of the term"),
    "taken-is-stored": ("in-order", "the sequencer takes a seal for its own first try"),
    "no-last-listing": ("in-order", "a sealer trusts its seals, which may be in deleted positions"),
    "delete-last-object": ("in-order", "the last object is deleted too"),
    "empty-is-nothing": ("in-order", "a listing that began too high shows that nothing committed"),
    "delete-seal": ("in-order", "a seal after the last object is deleted"),
    "delete-below-unstored": ("pipelined", "deleting goes up to a position that was only sent"),
}


class Sealer(NamedTuple):
    """While it lists, it keeps the last object seen, and how many seals came directly after."""

    cursor: int = 0
    last: int = -1
    seals: int = 0
    conclusion: frozenset | None = None
    has_skipped: bool = False


class State(NamedTuple):
    bucket: tuple  # None, SEAL or an object at each position
    sent: int  # The sequencer has sent the positions below this.
    known: int  # The highest that it knows to be stored.
    seals_sent: frozenset
    sealers: tuple


def replaced(items, index, item):
    return items[:index] + (item,) + items[index + 1 :]


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake = case, mistake
        self.seals_needed = {"one-seal": 1, "no-seal": 0}.get(mistake, case.window)
        bucket = (None,) * (case.positions + case.window)
        self.start = State(bucket, 0, -1, frozenset(), (Sealer(),) * case.sealers)

    def content(self, position):
        first = max(position, 0) if self.mistake == "no-repeats" else 0
        return frozenset(range(first, position + 1))

    def steps(self, state):
        yield from self.sequencer(state)
        yield from self.bucket(state)
        for index, sealer in enumerate(state.sealers):
            if sealer.conclusion is None:
                for event, after, changed in self.sealer(state, sealer):
                    yield event, changed._replace(sealers=replaced(state.sealers, index, after))

    def sequencer(self, state):
        in_window = state.sent <= state.known + self.case.window or self.mistake == "no-window"
        if in_window and state.sent < self.case.positions:
            yield f"the sequencer sends {state.sent}", state._replace(sent=state.sent + 1)
        # The answer may be slow, and the object deleted by then. A higher one is stored in that case.
        for position in range(state.known + 1, state.sent):
            is_taken = state.bucket[position] == SEAL and self.mistake == "taken-is-stored"
            if is_taken or position <= self.last_object(state):
                yield f"the sequencer acknowledges {position}", state._replace(known=position)

    def last_object(self, state):
        return max((at for at, held in enumerate(state.bucket) if held not in (None, SEAL)), default=-1)

    def bucket(self, state):
        limit = {
            "delete-last-object": self.last_object(state) + 1,
            "delete-below-unstored": state.sent - 1,
        }.get(self.mistake, self.last_object(state))
        for position, held in enumerate(state.bucket):
            outcomes = []
            if held is None and position < state.sent:
                outcomes.append(("an object lands at", self.content(position)))
            if held is None and position in state.seals_sent:
                outcomes.append(("a seal lands at", SEAL))
            if held is not None and (position < limit or (held == SEAL and self.mistake == "delete-seal")):
                outcomes.append(("someone deletes", None))
            for event, now_held in outcomes:
                yield f"{event} {position}", state._replace(bucket=replaced(state.bucket, position, now_held))

    def sealer(self, state, sealer):
        cursor, last, seals, _, has_skipped = sealer
        if cursor == 0:
            for start in range(1, len(state.bucket) + 1):
                yield f"a listing begins at {start}", Sealer(start, has_skipped=True), state
        trusts_seals = self.mistake == "no-last-listing" and seals == self.seals_needed
        if cursor < len(state.bucket) and not trusts_seals:
            held = state.bucket[cursor]
            if held == SEAL and cursor == last + seals + 1:
                seals += 1
            elif held not in (None, SEAL):
                last, seals = cursor, 0
            yield f"a listing passes {cursor}", Sealer(cursor + 1, last, seals, None, has_skipped), state
        elif has_skipped and last < 0 and self.mistake == "empty-is-nothing":
            yield "a sealer concludes that nothing committed", Sealer(conclusion=frozenset()), state
        elif has_skipped and last < 0:
            yield "a sealer lists from lower down", Sealer(), state
        elif seals >= self.seals_needed:
            yield f"a sealer concludes that {last} is final", Sealer(conclusion=self.content(last)), state
        else:
            wanted = state.seals_sent.union(range(last + 1, last + 1 + self.seals_needed))
            yield f"a sealer sends seals after {last}", Sealer(), state._replace(seals_sent=wanted)

    def fault(self, state, is_last):
        conclusions = {it.conclusion for it in state.sealers} - {None}
        if len(conclusions) > 1:
            return "two sealers disagree"
        acknowledged = frozenset(range(state.known + 1))
        for conclusion in conclusions:
            if not acknowledged <= conclusion:
                return f"{sorted(acknowledged - conclusion)} was acknowledged, and a sealer has aborted it"
            if conclusion != self.content(self.last_object(state)):
                return "a later sealer would conclude something else"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
