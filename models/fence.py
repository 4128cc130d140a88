#!/usr/bin/env python3
"""A read is confirmed by finding no fence, with no clock and no write.

- Whoever has sealed a log stores three copies of its fence, and only then publishes the final point, or drops a database
  whose log cannot be read. Nothing deletes a fence.
- The owner answers a read once GETs of two copies, first sent after the read ran, have found no such key.
- It does so only at a bucket that shows a new object to one who has asked for it before.
- It begins once it has heard of format 14, and a batch that it has sent since is stored.
- A sealer that has yet to hear of format 14 asks the bucket after it has sealed, and stores no fence in format 13.
- A sealer of the older build stores none either, and may sleep through the upgrade. It stops when it reads a newer batch.

wal.py shows that no batch is stored after the seal is complete. A read is stale if it is answered from the old owner's memory,
though it ran after a successor had acknowledged a write. A GET shows less than a stored batch does. So the owner also deletes
its sealer's segment, or fixes a moment, and those must not happen once the log is sealed.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

COPIES = (0, 1, 2)
IDLE, SENT, STORED, HEARD = range(4)
# Of a sealer. It knows whether to store a fence from ASKED on.
WAITING, SEALED, ASKED, DONE, STOPPED = range(5)
UNSENT, FLYING, ABSENT, FOUND, FAILED = range(5)


class Case(NamedTuple):
    upgrades: bool = False
    is_sealer_old: bool = False
    is_log_damaged: bool = False
    loses: bool = False
    remembers_misses: bool = False


CASES = {
    "takeover": Case(),
    "lost-copy": Case(loses=True),
    "damaged-log": Case(is_log_damaged=True),
    "caching-bucket": Case(remembers_misses=True),
    "upgrade": Case(upgrades=True, loses=True),
    "older-sealer": Case(upgrades=True, is_sealer_old=True),
    "older-sealer-damaged-log": Case(upgrades=True, is_sealer_old=True, is_log_damaged=True),
}
MISTAKES = {
    "serve-before-fence": ("takeover", "the final point is published while the fence is on its way"),
    "two-copies-stored": ("lost-copy", "the sealer waits for only two copies"),
    "one-copy-asked": ("lost-copy", "one copy's absence confirms a read"),
    "earlier-get": ("takeover", "a GET that was sent before the read ran confirms it"),
    "failure-is-absence": ("takeover", "a GET that fails has found no fence"),
    "unchecked-bucket": ("caching-bucket", "the owner believes any bucket"),
    "collect-fence": ("takeover", "the fence is deleted with its log"),
    "get-confirms-all": ("takeover", "a GET also lets the owner delete, or fix a moment"),
    "no-fence-if-damaged": ("damaged-log", "a log that cannot be read is only sealed"),
    "before-format-14": ("older-sealer", "the owner uses GETs while older builds may still seal"),
    "no-first-batch": ("upgrade", "the owner uses GETs as soon as it hears of format 14"),
    "earlier-first-batch": ("older-sealer", "a batch of format 13 will do for the first"),
    "sealer-trusts-its-format": ("upgrade", "a sealer goes by the format that it has last heard of"),
    "format-before-seal": ("upgrade", "a sealer asks for the format before it seals"),
    "drop-trusts-claim": ("older-sealer-damaged-log", "a drop takes it that the group's claimant has stored the fence"),
}


class State(NamedTuple):
    format: int = 14
    is_sealed: bool = False
    has_new_batch: bool = False  # Whether the log holds one of format 14.
    fence: frozenset[int] = frozenset()
    has_lost: bool = False
    missed: frozenset[int] = frozenset()  # The copies that a caching bucket remembers to be absent.
    # The owner.
    owner_format: int = 14
    batch: int = IDLE
    batch_format: int = 0
    gets: tuple[int, ...] = (UNSENT,) * 3
    are_gets_late: bool = False  # Whether they were sent after the read ran.
    read: bool | None = None  # Whether it ran after the successor's write.
    has_sealed_first: bool = False  # Whether it ran after the seal.
    # The sealer, and the successor.
    sealer: int = WAITING
    sealer_format: int = 14
    has_asked_early: bool = False
    stored: frozenset[int] = frozenset()
    is_overwritten: bool = False
    wrong: str | None = None


class Model:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.case, self.mistake = case, mistake
        first = 13 if case.upgrades else 14
        self.start = State(format=first, owner_format=first, sealer_format=first)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if state.format == 13:
            yield "the upgrade is finished", state._replace(format=14)
        for copy in state.fence if self.case.loses and not state.has_lost else ():
            yield f"the bucket loses copy {copy}", state._replace(fence=state.fence - {copy}, has_lost=True)
        yield from self.first_batch(state)
        yield from self.reader(state)
        yield from self.sealer(state)
        yield from self.successor(state)

    def first_batch(self, state: State) -> Iterator[tuple[str, State]]:
        yield "the owner hears of the format", state._replace(owner_format=state.format)
        may_be_old = self.mistake in ("before-format-14", "earlier-first-batch")
        if state.batch == IDLE and (state.owner_format == 14 or may_be_old):
            yield "the owner sends a batch", state._replace(batch=SENT, batch_format=state.owner_format)
        elif state.batch == SENT and not state.is_sealed:
            yield "the batch is stored", state._replace(batch=STORED, has_new_batch=state.batch_format == 14)
        elif state.batch == STORED:
            yield "the owner hears that it is stored", state._replace(batch=HEARD)

    def may_use_gets(self, state: State) -> bool:
        return (
            (state.owner_format == 14 or self.mistake == "before-format-14")
            and (state.batch == HEARD or self.mistake == "no-first-batch")
            and (not self.case.remembers_misses or self.mistake == "unchecked-bucket")
        )

    def reader(self, state: State) -> Iterator[tuple[str, State]]:
        if state.read is None:
            yield "a read runs", state._replace(read=state.is_overwritten, has_sealed_first=state.is_sealed)
        if self.may_use_gets(state) and FLYING not in state.gets:
            yield "the GETs are sent", state._replace(gets=(FLYING,) * 3, are_gets_late=state.read is not None)
        for copy in (it for it in COPIES if state.gets[it] == FLYING):
            is_absent = copy not in state.fence or copy in state.missed
            missed = state.missed | {copy} if is_absent and self.case.remembers_misses else state.missed
            for outcome, word in ((ABSENT, "finds nothing") if is_absent else (FOUND, "finds it"), (FAILED, "fails")):
                gets = (*state.gets[:copy], outcome, *state.gets[copy + 1 :])
                yield f"the GET of copy {copy} {word}", state._replace(gets=gets, missed=missed)

        good = (ABSENT, FAILED) if self.mistake == "failure-is-absence" else (ABSENT,)
        enough = 1 if self.mistake == "one-copy-asked" else 2
        is_in_time = state.are_gets_late or self.mistake == "earlier-get"
        if state.read is not None and is_in_time and sum(it in good for it in state.gets) >= enough:
            if state.read:
                yield "the read is answered", state._replace(wrong="the read is stale")
            elif state.has_sealed_first and self.mistake == "get-confirms-all":
                yield "the owner deletes", state._replace(wrong="it acts as an owner whose log is not sealed")

    def sealer(self, state: State) -> Iterator[tuple[str, State]]:
        if state.sealer == WAITING:
            if self.mistake == "format-before-seal" and not state.has_asked_early:
                yield "the sealer asks", state._replace(sealer_format=state.format, has_asked_early=True)
            else:
                yield "the log is sealed", state._replace(sealer=SEALED, is_sealed=True)
        elif state.sealer == SEALED and self.case.is_sealer_old:
            stops = state.has_new_batch and not self.case.is_log_damaged
            yield "the older sealer reads what it can", state._replace(sealer=STOPPED if stops else DONE)
        elif state.sealer == SEALED:
            trusts = self.mistake in ("sealer-trusts-its-format", "format-before-seal")
            heard = state.sealer_format if trusts else state.format
            yield f"the sealer takes the format to be {heard}", state._replace(sealer=ASKED, sealer_format=heard)
        elif state.sealer == ASKED:
            needed = {"serve-before-fence": 0, "two-copies-stored": 2, "no-fence-if-damaged": 0}.get(
                self.mistake or "", 3
            )
            if state.sealer_format == 14:
                yield from self.store(state, "sealer")
            if state.sealer_format == 13 or len(state.stored) >= needed:
                yield "the sealer has done", state._replace(sealer=DONE)

    def store(self, state: State, who: str) -> Iterator[tuple[str, State]]:
        for copy in (it for it in COPIES if it not in state.stored):
            after = state._replace(fence=state.fence | {copy}, stored=state.stored | {copy})
            yield f"the {who} stores copy {copy}", after

    def successor(self, state: State) -> Iterator[tuple[str, State]]:
        if state.sealer != DONE:
            return
        # The only write to a database whose log cannot be read is its drop.
        trusts_claim = self.mistake in ("drop-trusts-claim", "no-fence-if-damaged")
        if self.case.is_log_damaged and state.format == 14 and len(state.stored) < len(COPIES) and not trusts_claim:
            yield from self.store(state, "successor")
        elif not state.is_overwritten:
            yield "a successor acknowledges a write", state._replace(is_overwritten=True)
        elif self.mistake == "collect-fence":
            yield "the log is collected", state._replace(fence=frozenset())

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.format == 13 and state.fence:
            return "something new is stored before the upgrade is finished"
        return state.wrong


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
