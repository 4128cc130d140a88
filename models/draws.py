"""Transactions change one row, and then draw ids from a sequence, which may be in another database.

An open one locks the row before it draws, and keeps its ids. One that arrived whole draws with no lock. Its COMMIT waits for
the row, and has the row and the counter to itself. It keeps its ids only if they are the last ones and follow each other.
Checked in every state: the stored ids rise in the order of the commits, no id is given twice, and every transaction ends.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

# A plain one runs only at its COMMIT.
PROGRAMS = {
    "open": ("lock", "draw", "draw", "commit"),
    "whole": ("draw", "draw", "commit"),
    "plain": ("commit",),
}


class State(NamedTuple):
    transactions: tuple[tuple[int, tuple[int, ...]], ...]  # each one's next step, and its ids
    counter: int = 0
    holder: int | None = None
    stored: tuple[int, ...] = ()


class Model:
    def __init__(self, kinds: tuple[str, ...], mistake: str | None) -> None:
        self.kinds, self.mistake, self.start = kinds, mistake, State(((0, ()),) * len(kinds))

    def keeps(self, ids: tuple[int, ...], counter: int) -> bool:
        if self.mistake == "always-keep":
            return True
        return ids[-1] == counter and (self.mistake == "judge-the-last" or ids[0] == counter - len(ids) + 1)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for n, (kind, (index, ids)) in enumerate(zip(self.kinds, state.transactions, strict=True)):
            for step in PROGRAMS[kind][index : index + 1]:
                _, counter, holder, stored = state
                must_wait = step == "lock" or (step == "commit" and self.mistake != "pass-the-lock")
                if must_wait and holder not in (None, n):
                    continue
                own = ids
                if step == "lock":
                    holder = n
                elif step == "draw":
                    counter, own = counter + 1, (*ids, counter + 1)
                else:
                    if kind == "plain" or (kind == "whole" and not self.keeps(ids, counter)):
                        counter, own = counter + 2, (counter + 1, counter + 2)
                    holder, stored = None if holder == n else holder, stored + own
                transactions = (*state.transactions[:n], (index + 1, own), *state.transactions[n + 1 :])
                yield f"{kind} {n}: {step} {own}", State(transactions, counter, holder, stored)

    def fault(self, state: State, is_last: bool) -> str | None:
        if list(state.stored) != sorted(set(state.stored)):
            return f"the ids were stored as {state.stored}"
        return "a transaction never ends" if is_last and len(state.stored) < 2 * len(self.kinds) else None


CASES = {"every-kind": ("open", "open", "whole", "whole", "plain")}
MISTAKES = {
    "always-keep": ("every-kind", "keep ids that were drawn without a lock"),
    "judge-the-last": ("every-kind", "keep them if the last one is the counter's"),
    "pass-the-lock": ("every-kind", "commit while an open transaction that has drawn holds the row"),
}

if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
