#!/usr/bin/env python3
"""A new term ends a wave of aborts, however slowly the news of them travels.

A payment locks its shards in turn, and each tells it the term of the nearest prepare that is not known there to have
committed. It then takes the term that its coordinator has heard of, and prepares on each shard. If a shard named an
earlier term, it lets go and begins again. Payments of the first term may abort for any reason, and the news
reaches each shard at any time. No payment of the second term may ever stand on one that aborts.

This is only about progress. commit.py checks what is committed.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

CASES = {"ring": ("ab", "bc", "ac"), "pair": ("ab", "ab", "ab")}
MISTAKES = {
    "no-firebreak": ("ring", "a payment builds on whatever it finds"),
    "last-lock-only": ("ring", "only the last lock's term is compared"),
    "term-as-it-began": ("ring", "they are compared with the term that was known before the locks"),
}


class Payment(NamedTuple):
    heard: int = 1  # The term that its coordinator knows.
    began_in: int = 0
    named: tuple[int, ...] = ()  # By each lock. Zero for no term.
    term: int = 0  # Zero until it has all its locks.
    commits: bool | None = None
    is_doomed: bool = False


class State(NamedTuple):
    payments: tuple[Payment, ...]
    chains: tuple[tuple[int, ...], ...]  # Each shard's prepares whose decisions it has not heard.
    locks: tuple[int | None, ...]


Steps = Iterator[tuple[str, State]]


def with_payment(state: State, at: int, payment: Payment) -> State:
    return state._replace(payments=(*state.payments[:at], payment, *state.payments[at + 1 :]))


def with_shard(state: State, at: int, chain: tuple[int, ...], lock: int | None) -> State:
    chains, locks = state.chains, state.locks
    return state._replace(chains=(*chains[:at], chain, *chains[at + 1 :]), locks=(*locks[:at], lock, *locks[at + 1 :]))


class Model:
    def __init__(self, case: tuple[str, ...], mistake: str | None) -> None:
        self.shards, self.mistake = [["abc".index(it) for it in names] for names in case], mistake
        self.start = State((Payment(),) * len(case), ((),) * 3, (None,) * 3)

    def steps(self, state: State) -> Steps:
        for at, payment in enumerate(state.payments):
            yield from self.decide(state, at, payment) if payment.term else self.lock(state, at, payment)
        for shard, chain in enumerate(state.chains):
            for place, at in enumerate(chain):
                if (commits := state.payments[at].commits) is not None:
                    after = with_shard(
                        state, shard, chain[place + 1 :] if commits else chain[:place], state.locks[shard]
                    )
                    for later in () if commits else chain[place + 1 :]:
                        after = with_payment(after, later, after.payments[later]._replace(is_doomed=True))
                    yield f"shard {shard} hears of payment {at}", after

    def lock(self, state: State, at: int, payment: Payment) -> Steps:
        if payment.heard == 1:
            yield f"payment {at} hears of the new term", with_payment(state, at, payment._replace(heard=2))
        if len(payment.named) < len(self.shards[at]):
            shard = self.shards[at][len(payment.named)]
            if state.locks[shard] is None:
                chain = state.chains[shard]
                named = (*payment.named, state.payments[chain[-1]].term if chain else 0)
                locked = payment._replace(named=named, began_in=payment.began_in or payment.heard)
                yield f"payment {at} locks {shard}", with_payment(with_shard(state, shard, chain, at), at, locked)
            return
        compared = {"no-firebreak": (), "last-lock-only": payment.named[-1:]}.get(self.mistake or "", payment.named)
        ours = payment.began_in if self.mistake == "term-as-it-began" else payment.heard
        if any(0 < term < max(ours, *payment.named) for term in compared):
            released = state._replace(locks=tuple(None if it == at else it for it in state.locks))
            yield f"payment {at} lets go", with_payment(released, at, Payment(2))
        else:
            term = max(payment.heard, *payment.named)
            yield f"payment {at} is in term {term}", with_payment(state, at, Payment(term=term))

    def decide(self, state: State, at: int, payment: Payment) -> Steps:
        for shard in self.shards[at]:
            if state.locks[shard] == at:
                yield f"payment {at} prepares on {shard}", with_shard(state, shard, (*state.chains[shard], at), None)
        if payment.commits is not None:
            return
        if payment.term == 1:
            yield f"payment {at} aborts", with_payment(state, at, payment._replace(commits=False))
        earlier = [it for chain in state.chains if at in chain for it in chain[: chain.index(at)]]
        if at not in state.locks and not payment.is_doomed and all(state.payments[it].commits for it in earlier):
            yield f"payment {at} commits", with_payment(state, at, payment._replace(commits=True))

    def fault(self, state: State, is_last: bool) -> str | None:
        if any(it.is_doomed and it.term == 2 for it in state.payments):
            return "the wave has crossed into the new term"
        return "a payment is stuck" if is_last and any(it.commits is None for it in state.payments) else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
