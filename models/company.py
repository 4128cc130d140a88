#!/usr/bin/env python3
"""Payments that share a lock, and whose last part is stamped and prepared in one call.

Each shard has an owner of its own, with a clock that counts only stamps and what messages carry. The rules:

- A payment takes a seat at its first shard, with the owner's clock as its floor and a remainder that no awaited stamp there has.
- Its last shard stamps it above that call's clock, with that remainder. It waits while an awaited stamp there has the same.
- A prepare is appended once no other seat can have an earlier stamp. If another was appended since it ran, it runs again.
- One that is tired of waiting raises the others' floors to its stamp. A stamp at or below its seat's floor is refused.
- A coordinator may give a call up at any time. It uses the transaction's id again only if the call was refused.

Checked in every state: each shard's stamps rise, so dependencies close no cycle; each prepare ran on the one before it;
no two payments were prepared under one id; and none is refused its stamp unless somebody got tired.
Votes and decisions are taken as given, which commit.py checks.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

REMAINDERS = 3
CASES = {
    "fan": (("ab", "ac", "ac"), False),
    "triangle": (("ab", "ac", "bc"), False),
    "opposite": (("ab", "ba"), True),
    "faults": (("ab", "ac"), True),
}
MISTAKES = {
    "order-of-arrival": ("triangle", "a prepare is appended as soon as it has its stamp"),
    "one-remainder": ("fan", "those who share a first lock may be given the same stamp"),
    "last-ignores-remainders": ("triangle", "a last lock is stamped with the remainder of a stamp that is awaited there"),
    "first-run-stands": ("fan", "a part that another has passed does not run again"),
    "stamp-below-floor": ("faults", "a prepare that has been passed over is appended all the same"),
    "call-without-clock": ("fan", "the last shard stamps by its own clock alone"),
    "lost-id-again": ("faults", "the id of a call that was given up is used again"),
}


class Seat(NamedTuple):
    payment: int
    floor: int
    remainder: int
    ran_on: int  # How many prepares the shard had.
    stamp: int = 0


class Shard(NamedTuple):
    clock: int = 0
    seats: frozenset[Seat] = frozenset()
    log: tuple[tuple[int, int, int], ...] = ()  # Each prepare's payment, stamp, and what it ran on.


class Payment(NamedTuple):
    id: int = 0  # Zero until it has begun.
    call: tuple[int, int] | None = None  # The clock and the remainder that are on their way.
    reply: int = 0  # The stamp that is.
    is_over: bool = False  # Its coordinator waits for nothing.


class State(NamedTuple):
    shards: tuple[Shard, ...]
    payments: tuple[Payment, ...]
    unused: frozenset[int] = frozenset()
    has_tired: bool = False
    has_refused: bool = False


Steps = Iterator[tuple[str, State]]


def with_shard(state: State, at: int, shard: Shard) -> State:
    return state._replace(shards=(*state.shards[:at], shard, *state.shards[at + 1 :]))


def with_payment(state: State, at: int, payment: Payment) -> State:
    return state._replace(payments=(*state.payments[:at], payment, *state.payments[at + 1 :]))


def awaited(shard: Shard) -> set[int]:
    return {seat.remainder for seat in shard.seats if not seat.stamp}


class Model:
    def __init__(self, case: tuple[tuple[str, ...], bool], mistake: str | None) -> None:
        self.routes = [["abc".index(it) for it in names] for names in case[0]]
        self.has_faults, self.mistake = case[1], mistake
        self.start = State((Shard(),) * 3, (Payment(),) * len(self.routes))

    def steps(self, state: State) -> Steps:
        for at, payment in enumerate(state.payments):
            if not payment.id:
                yield from self.begin(state, at)
            if payment.call:
                yield from self.stamp(state, at, *payment.call)
            if payment.id and not payment.is_over:
                yield from self.hear(state, at)
        for at, shard in enumerate(state.shards):
            for seat in shard.seats:
                if seat.stamp:
                    yield from self.append(state, at, seat)

    def begin(self, state: State, at: int) -> Steps:
        first = self.routes[at][0]
        shard, name = state.shards[first], min(state.unused, default=at + 1)
        for remainder in set(range(REMAINDERS)) - (set() if self.mistake == "one-remainder" else awaited(shard)):
            seats = shard.seats | {Seat(at, shard.clock, remainder, len(shard.log))}
            after = with_shard(state._replace(unused=state.unused - {name}), first, shard._replace(seats=seats))
            yield f"payment {at} runs on {first}", with_payment(after, at, Payment(name, (shard.clock, remainder)))

    def stamp(self, state: State, at: int, clock: int, remainder: int) -> Steps:
        last, payment = self.routes[at][1], state.payments[at]._replace(call=None)
        shard = state.shards[last]
        if self.has_faults and not payment.is_over:
            refused = with_payment(state._replace(unused=state.unused | {payment.id}), at, payment)
            yield f"payment {at} is refused its last lock", self.leave(refused, at)
        if remainder in awaited(shard) and self.mistake != "last-ignores-remainders":
            return
        least = max(shard.clock, 0 if self.mistake == "call-without-clock" else clock) + 1
        stamp = least + (remainder - least) % REMAINDERS
        seats = shard.seats | {Seat(at, stamp - 1, remainder, len(shard.log), stamp)}
        after = with_shard(state, last, shard._replace(clock=stamp, seats=seats))
        yield f"payment {at} is stamped {stamp}", with_payment(after, at, payment._replace(reply=stamp))

    def leave(self, state: State, at: int) -> State:
        first = self.routes[at][0]
        seats = frozenset(seat for seat in state.shards[first].seats if seat.payment != at)
        after = with_shard(state, first, state.shards[first]._replace(seats=seats))
        return with_payment(after, at, state.payments[at]._replace(is_over=True))

    def hear(self, state: State, at: int) -> Steps:
        first, payment = self.routes[at][0], state.payments[at]
        if self.has_faults:
            unused = state.unused | {payment.id} if self.mistake == "lost-id-again" else state.unused
            yield f"payment {at} gives its call up", self.leave(state._replace(unused=unused), at)
        if not (stamp := payment.reply):
            return
        own = next(seat for seat in state.shards[first].seats if seat.payment == at)
        after = self.leave(state, at)
        shard = after.shards[first]._replace(clock=max(state.shards[first].clock, stamp))
        is_taken = any(seat.stamp == stamp for seat in shard.seats)
        if (stamp <= own.floor or is_taken) and self.mistake != "stamp-below-floor":
            yield f"payment {at} is refused its stamp", with_shard(after._replace(has_refused=True), first, shard)
        else:
            seats = shard.seats | {own._replace(floor=stamp - 1, stamp=stamp)}
            yield f"payment {at} hears its stamp", with_shard(after, first, shard._replace(seats=seats))

    def append(self, state: State, at: int, own: Seat) -> Steps:
        shard = state.shards[at]
        others = shard.seats - {own}
        raised = frozenset(it if it.stamp else it._replace(floor=max(it.floor, own.stamp)) for it in others)
        if any(it.floor < own.stamp - 1 for it in others) and self.mistake != "order-of-arrival":
            if self.has_faults and raised != others:
                after = with_shard(state._replace(has_tired=True), at, shard._replace(seats=raised | {own}))
                yield f"payment {own.payment} is tired of waiting", after
            return
        ran_on = own.ran_on if self.mistake == "first-run-stands" else len(shard.log)
        log = (*shard.log, (own.payment, own.stamp, ran_on))
        yield f"payment {own.payment} prepares on {at}", with_shard(state, at, shard._replace(seats=raised, log=log))

    def fault(self, state: State, is_last: bool) -> str | None:
        for shard in state.shards:
            stamps = [stamp for _, stamp, _ in shard.log]
            if stamps != sorted(set(stamps)):
                return "a shard's stamps do not rise"
            if any(ran_on != place for place, (_, _, ran_on) in enumerate(shard.log)):
                return "a prepare lacks the change before it"
        prepared = {payment for shard in state.shards for payment, _, _ in shard.log}
        if len({state.payments[it].id for it in prepared}) < len(prepared):
            return "two payments would commit together, and one may be half"
        if state.has_refused and not state.has_tired:
            return "a payment is aborted though nothing was late"
        return "a payment is stuck" if is_last and any(shard.seats for shard in state.shards) else None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
