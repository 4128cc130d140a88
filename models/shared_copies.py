#!/usr/bin/env python3
"""Copies of a shared database, by which a node vouches for a transaction without asking anyone.

A *holder* owns a merchant's database, and runs transactions that went by some version of the shared one. The rules:

- The shared database's owner gives a copy of its tip, once that is settled and it is confirmed to be the owner.
- A holder lets a transaction through only if it has a copy of that version. The copy is in use until the transaction has settled.
- No change is appended while a copy may be out. A new owner takes that to be so.
- A recall stops the giving, lists the nodes, and tells each. A holder drops its copy, forgets the request that it has made
  for one, and answers once none is in use. The recovery of a sealed log stands for that answer.
- Each reply carries a clock, and so does a recovered log.

A transaction must take effect while its version is the present one, and be stamped between that version and the next. The model
has one holder, since they do not deal with each other. Each owner makes at most one change, which may be lost with it.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

OWNERS = range(2)
TRANSACTIONS = 2
REQUESTS = 3


class Case(NamedTuple):
    takeover: bool = False
    seal: bool = False


CASES = {"calm": Case(), "takeover": Case(takeover=True), "seals": Case(takeover=True, seal=True)}
MISTAKES = {
    "no-check": ("calm", "a holder trusts the version that a client's node has read"),
    "no-recall": ("calm", "a change is appended while a copy is out"),
    "answer-at-once": ("calm", "a recall is answered while a transaction that went by the copy is unsettled"),
    "keep-request": ("calm", "a reply that a recall has overtaken is used"),
    "give-during-recall": ("calm", "a copy is given between a recall's start and its change"),
    "list-first": ("calm", "the nodes are listed before the giving stops"),
    "answer-without-clock": ("calm", "the answer to a recall carries no clock"),
    "copy-without-clock": ("calm", "a copy carries no clock"),
    "give-unsettled": ("takeover", "a copy is given before its version has settled"),
    "give-unconfirmed": ("takeover", "a copy is given by an owner that has been replaced"),
    "heir-trusts": ("takeover", "a new owner takes it that no copy is out"),
    "pass-the-silent": ("seals", "a holder that does not answer is passed over"),
    "answer-when-sealed": ("seals", "a holder answers because its seal has ended its waits"),
    "recovery-without-clock": ("seals", "a sealed log's clock is not learnt"),
}


class Version(NamedTuple):
    writer: int  # -1 for the first.
    stamp: int


FIRST = Version(-1, 0)


class Owner(NamedTuple):
    tip: Version = FIRST
    clock: int = 0
    is_out: bool = True
    phase: str = "idle"  # Then "stopped" or "listed", "recalling", "told", "recalled" and "changed".
    knows_holder: bool = False


class Txn(NamedTuple):
    version: Version
    stamp: int


class State(NamedTuple):
    owners: tuple[Owner, ...] = (Owner(), Owner())
    owner: int = 0
    history: tuple[Version, ...] = (FIRST,)  # Those that have taken effect.
    has_joined: bool = False
    clock: int = 0
    copy: Version | None = None
    requests: int = 0
    awaited: bool = False  # Whether the reply to its last request would be used.
    taken: tuple[int, Version] | None = None  # Who is answering that request, and with what.
    reply: tuple[Version, int] | None = None
    transactions: int = 0
    unsettled: Txn | None = None
    committed: frozenset[Txn] = frozenset()
    is_sealed: bool = False
    is_recovered: bool = False
    is_late: bool = False  # A transaction has taken effect when its version was not the present one.


Steps = Iterator[tuple[str, State]]


def changed(state: State, index: int, owner: Owner) -> State:
    return state._replace(owners=tuple(owner if at == index else it for at, it in enumerate(state.owners)))


class Model:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.case, self.mistake, self.start = case, mistake, State()

    def steps(self, state: State) -> Steps:
        yield from self.holder(state)
        for index in OWNERS[: state.owner + 1]:
            yield from self.giving(state, index)
            yield from self.changing(state, index)
        if self.case.takeover and state.owner == 0:
            heir = Owner(state.history[-1], state.history[-1].stamp, is_out=self.mistake != "heir-trusts")
            yield "owner 1 takes over", changed(state, 1, heir)._replace(owner=1)

    def holder(self, state: State) -> Steps:
        if not state.has_joined:
            yield "the holder stores its heartbeat", state._replace(has_joined=True)
            return
        if state.reply:
            version, clock = state.reply
            clock = state.clock if self.mistake == "copy-without-clock" else max(state.clock, clock)
            after = state._replace(reply=None, awaited=False, clock=clock)
            yield "the reply arrives", after._replace(copy=version) if state.awaited else after
        if state.transactions < TRANSACTIONS and not state.unsettled and not state.is_sealed:
            for version in state.history if self.mistake == "no-check" else filter(None, [state.copy]):
                for stamp in (state.clock + 1, state.clock + 3):
                    after = state._replace(transactions=state.transactions + 1, clock=stamp)
                    yield f"a transaction goes by {version}", after._replace(unsettled=Txn(version, stamp))
        if state.unsettled:
            is_late = state.unsettled.version != state.history[-1]
            after = state._replace(unsettled=None, committed=state.committed | {state.unsettled}, is_late=is_late)
            yield "it takes effect", after
            if state.is_sealed:
                yield "recovery finds it absent", state._replace(unsettled=None)
        if self.case.seal and not state.is_sealed:
            yield "the holder hears that its log is being sealed", state._replace(is_sealed=True)
        if state.is_sealed and not state.unsettled:
            yield "its log is recovered", state._replace(is_recovered=True)

    def giving(self, state: State, index: int) -> Steps:
        owner = state.owners[index]
        is_giving = owner.phase in ("idle", "listed", "changed") or self.mistake == "give-during-recall"
        if state.has_joined and state.requests < REQUESTS and not state.taken and not state.reply and is_giving:
            after = changed(state, index, owner._replace(is_out=True))
            after = after._replace(requests=state.requests + 1, awaited=True, taken=(index, owner.tip))
            yield f"owner {index} is asked for a copy, and takes its tip", after
        if state.taken and state.taken[0] == index:
            version = state.taken[1]
            is_settled = version in state.history or self.mistake == "give-unsettled"
            if is_settled and (state.owner == index or self.mistake == "give-unconfirmed"):
                yield f"owner {index} sends it", state._replace(taken=None, reply=(version, owner.clock))
            yield "the holder gives up its request", state._replace(taken=None, awaited=False)

    def changing(self, state: State, index: int) -> Steps:
        owner = state.owners[index]

        def then(event: str, after: Owner, base: State = state) -> tuple[str, State]:
            return f"owner {index} {event}", changed(base, index, after)

        lists_first = self.mistake == "list-first"
        if owner.phase == ("listed" if lists_first else "idle"):
            yield then("stops giving", owner._replace(phase="recalling" if lists_first else "stopped"))
        if owner.phase == ("idle" if lists_first else "stopped"):
            phase = "listed" if lists_first else "recalling"
            yield then("lists the nodes", owner._replace(phase=phase, knows_holder=state.has_joined))
        recalled = owner._replace(phase="recalled", is_out=False)
        heard = recalled._replace(clock=max(owner.clock, state.clock))
        if owner.phase == "recalling":
            if not owner.knows_holder or self.mistake == "pass-the-silent":
                yield then("has nobody to wait for", recalled)
            awaited = state.awaited and self.mistake == "keep-request"
            yield then("recalls the copy", owner._replace(phase="told"), state._replace(copy=None, awaited=awaited))
        if owner.phase == "told":
            is_idle = not state.unsettled or self.mistake == "answer-at-once"
            if self.mistake == "answer-when-sealed" if state.is_sealed else is_idle:
                yield then("gets its answer", recalled if self.mistake == "answer-without-clock" else heard)
        if owner.phase in ("recalling", "told") and state.is_recovered:
            yield then("reads the sealed log", recalled if self.mistake == "recovery-without-clock" else heard)
        if owner.phase in ("idle", "recalled") and (not owner.is_out or self.mistake == "no-recall"):
            tip = Version(index, owner.clock + 1)
            yield then("appends a change", owner._replace(phase="changed", tip=tip, clock=tip.stamp))
        if owner.phase == "changed" and state.owner == index and owner.tip not in state.history:
            yield f"the change of owner {index} takes effect", state._replace(history=(*state.history, owner.tip))

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.is_late:
            return "a transaction took effect when its version was not the present one"
        for txn in state.committed:
            later = state.history[state.history.index(txn.version) + 1 :]
            if txn.stamp <= txn.version.stamp or any(it.stamp <= txn.stamp for it in later):
                return "a past moment has a transaction beside another version than it went by"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
