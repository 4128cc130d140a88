#!/usr/bin/env python3
"""A promoted standby holds one moment of its primary, however shippers, followers and promotions race or sleep.

Each payment has one stamp, and changes both databases. feed.py shows that a *window* holds all payments between two moments.

- A shipper creates the next numbered window, which begins where the last one ended. `promote` creates an empty one, the *final*.
- A follower reads the window after the *mark*, and has each owner append the changes that its database lacks. Once those are
  durable it raises the mark, and deletes the windows below it.
- That frees their numbers, so a sleeper's create can succeed. A follower therefore reads the mark again after the window, and
  `promote` ends only when the final window is the newest.
- Clients are served once the final window has been applied.

`Reads` has a client of a node that hears of the promotion late. It looks at the mark once it has begun, and reads that moment
unless the mark is final.

`Fence` is a promotion that loses nothing. It stores a bar in the primary's bucket, lists the heartbeats, seals each log, and
only then ships a last window. It may die anywhere, and another begins again, unless a mark says that the logs are sealed.
A shipper that meets a final window does the same, unless the standby is a drill.
"""

from collections.abc import Iterator
from typing import NamedTuple

import search

SHARDS = range(2)
OWN_WRITE = 9


class Case(NamedTuple):
    payments: int = 0
    shippers: int = 1
    followers: int = 1
    takeovers: int = 0
    reads: int = 0
    fences: str | None = None  # Whom the standby was made to replace.


CASES = {
    "rival-shippers": Case(payments=3, shippers=2),
    "rival-followers": Case(payments=2, followers=2),
    "all-sleep": Case(payments=2, shippers=2, followers=2),
    "takeovers": Case(payments=2, followers=2, takeovers=1),
    "reads": Case(payments=2, reads=2),
    "fence": Case(fences="primary"),
    "drill": Case(fences="nobody"),
}
MISTAKES = {
    "overwrite": ("rival-shippers", "a window is stored with PUT"),
    "ship-past-final": ("rival-shippers", "a shipper builds on the final window"),
    "create-is-enough": ("rival-shippers", "promote ends when its create succeeds"),
    "trust-any-window": ("all-sleep", "a follower applies what it finds at a number that has been freed"),
    "delete-the-marked": ("rival-shippers", "the window at the mark is deleted too"),
    "serve-at-once": ("rival-shippers", "clients are served as soon as the final window exists"),
    "apply-again": ("rival-followers", "an owner appends a change that its database has"),
    "mark-early": ("takeovers", "an owner answers before what it has appended is durable"),
    "skip-is-durable": ("takeovers", "an owner answers at once if another follower's call has appended the change"),
    "read-the-tips": ("reads", "a client reads what each database has applied"),
    "remember-the-mark": ("reads", "a client reads the moment that its node saw last"),
    "no-bar": ("fence", "a node can join the old primary after the listing"),
    "list-first": ("fence", "the bar is stored after the listing"),
    "window-first": ("fence", "the last window is taken before the logs are sealed"),
    "bar-is-enough": ("fence", "a second promotion seals nothing if it finds the bar"),
    "fence-any": ("drill", "a shipper fences its source whatever the standby was made for"),
}


class Window(NamedTuple):
    number: int
    after: int
    through: int
    is_final: bool = False


class Actor(NamedTuple):
    role: str
    step: str = "read"
    window: Window = Window(0, 0, 0)  # Number 0 is the seed, and is not stored.
    shard: int = 0
    mark: int = 0


class Shard(NamedTuple):
    stamps: tuple[int, ...] = ()
    durable: int = 0  # How many of them.


class State(NamedTuple):
    actors: tuple[Actor, ...]
    takeovers: int
    windows: frozenset[Window] = frozenset()
    mark: int = 0
    shards: tuple[Shard, ...] = (Shard(), Shard())
    served_as_of: int | None = None


Steps = Iterator[tuple[str, State, Actor]]


def with_shard(state: State, index: int, shard: Shard) -> State:
    return state._replace(shards=(*state.shards[:index], shard, *state.shards[index + 1 :]))


def window_at(state: State, number: int) -> Window | None:
    return next((it for it in state.windows if it.number == number), None)


class Standby:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.payments, self.mistake = case.payments, mistake
        roles = ["promote"] + ["ship"] * case.shippers + ["follow"] * case.followers
        self.start = State(tuple(Actor(role) for role in roles), case.takeovers)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        for index, actor in enumerate(state.actors):
            moves = self.follow(state, actor) if actor.role == "follow" else self.append(state, actor)
            for event, after, moved in moves:
                # Those of one role are alike, so their order is of no account.
                actors = tuple(sorted((*state.actors[:index], moved, *state.actors[index + 1 :])))
                yield f"{actor.role}: {event}", after._replace(actors=actors)
        for index, shard in enumerate(state.shards):
            if shard.durable < len(shard.stamps):
                yield f"the log of {index} is stored", with_shard(state, index, Shard(shard.stamps, len(shard.stamps)))
                if state.takeovers:
                    lost = with_shard(state, index, Shard(shard.stamps[: shard.durable], shard.durable))
                    calls = (
                        it._replace(step="send") if (it.step, it.shard) == ("wait", index) else it
                        for it in state.actors
                    )
                    yield (
                        f"{index} is taken over",
                        lost._replace(actors=tuple(sorted(calls)), takeovers=state.takeovers - 1),
                    )
        if state.served_as_of is not None and OWN_WRITE not in state.shards[0].stamps:
            stamps = (*state.shards[0].stamps, OWN_WRITE)
            yield "a client writes", with_shard(state, 0, Shard(stamps, len(stamps)))

    def append(self, state: State, actor: Actor) -> Steps:
        last, promotes = actor.window, actor.role == "promote"
        if actor.step == "read":
            newest = max(state.windows, default=Window(0, 0, 0))
            ends = newest.is_final and (promotes or self.mistake != "ship-past-final")
            yield f"finds {newest}", state, actor._replace(step="done" if ends else "create", window=newest)
        elif actor.step == "create":
            for through in [last.through] if promotes else range(last.through + 1, self.payments + 1):
                new, taken = Window(last.number + 1, last.through, through, promotes), window_at(state, last.number + 1)
                if taken and self.mistake != "overwrite":
                    yield "loses the race", state, Actor(actor.role)
                    continue
                after = state._replace(windows=frozenset(it for it in state.windows if it != taken) | {new})
                if not promotes:
                    yield f"creates {new}", after, actor._replace(window=new)
                elif self.mistake == "create-is-enough":
                    yield f"creates {new}", after, actor._replace(step="done", window=new)
                else:
                    served = through if self.mistake == "serve-at-once" else state.served_as_of
                    yield f"creates {new}", after._replace(served_as_of=served), Actor(actor.role)

    def follow(self, state: State, actor: Actor) -> Steps:
        window, shard = actor.window, state.shards[actor.shard]
        if actor.step == "read":
            marked = window_at(state, state.mark)
            if (marked and marked.is_final) or window_at(state, state.mark + 1):
                yield f"finds the mark at {state.mark}", state, Actor(actor.role, "get", mark=state.mark)
        elif actor.step == "get":
            marked = window_at(state, actor.mark)
            found = marked if marked and marked.is_final else window_at(state, actor.mark + 1)
            yield f"gets {found}", state, actor._replace(step="check", window=found) if found else Actor(actor.role)
        elif actor.step == "check":
            if state.mark != actor.mark and self.mistake != "trust-any-window":
                yield "finds that the mark has moved", state, Actor(actor.role)
            elif window.number == actor.mark:
                yield "lets clients in", state._replace(served_as_of=window.through), Actor(actor.role, "done")
            else:
                yield "finds the mark where it was", state, actor._replace(step="send", mark=0)
        elif actor.step == "send":
            tip = 0 if self.mistake == "apply-again" else max(shard.stamps, default=0)
            new = tuple(range(max(tip, window.after) + 1, window.through + 1))
            waits = self.mistake != "mark-early" and (bool(new) or self.mistake != "skip-is-durable")
            after = with_shard(state, actor.shard, shard._replace(stamps=shard.stamps + new))
            yield f"has {actor.shard} append {new}", after, actor._replace(step="wait") if waits else self.next(actor)
        elif actor.step == "wait" and shard.durable == len(shard.stamps):
            yield f"hears from {actor.shard}", state, self.next(actor)
        elif actor.step == "mark":
            yield (
                f"marks {window.number}",
                state._replace(mark=max(state.mark, window.number)),
                actor._replace(step="delete"),
            )
        elif actor.step == "delete":
            kept_from = window.number + (self.mistake == "delete-the-marked")
            kept = frozenset(it for it in state.windows if it.number >= kept_from)
            yield "deletes", state._replace(windows=kept), Actor(actor.role)

    def next(self, actor: Actor) -> Actor:
        return (
            actor._replace(step="send", shard=actor.shard + 1)
            if actor.shard + 1 in SHARDS
            else actor._replace(step="mark", shard=0)
        )

    def fault(self, state: State, is_last: bool) -> str | None:
        if state.served_as_of is None:
            return "the promotion never ends" if is_last else None
        told = next(it for it in state.actors if it.role == "promote")
        if told.step == "done" and told.window.through != state.served_as_of:
            return f"promote has named moment {told.window.through}, and clients see {state.served_as_of}"
        for index, shard in enumerate(state.shards):
            shipped = [it for it in shard.stamps if it != OWN_WRITE]
            if shipped != list(range(1, state.served_as_of + 1)) or shard.durable < len(shipped):
                return f"database {index} is {shard}, and is served as of {state.served_as_of}"
        return None


class Reading(NamedTuple):
    tips: tuple[int, ...] = (0, 0)
    mark: int = 0  # One beyond the payments is the final window's.
    has_own_write: bool = False
    remembered: tuple[int, ...] = (0, 0)  # By each node.
    left: int = 0
    moment: int | None = None  # Of the transaction that is open.
    least: int = 0  # What had been seen or acknowledged when that began.
    seen: tuple[int, ...] = ()
    newest: int = 0


class Reads:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.payments, self.mistake, self.start = case.payments, mistake, Reading(left=case.reads)

    def steps(self, state: Reading) -> Iterator[tuple[str, Reading]]:
        for index, tip in enumerate(state.tips):
            if tip < self.payments:
                tips = (*state.tips[:index], tip + 1, *state.tips[index + 1 :])
                yield f"{index} applies {tip + 1}", state._replace(tips=tips)
        if state.mark < min(state.tips) or state.mark == self.payments:
            yield "the mark rises", state._replace(mark=state.mark + 1)
        if state.mark > self.payments and not state.has_own_write:
            yield "a promoted node acknowledges a write", state._replace(has_own_write=True, newest=OWN_WRITE)
        if state.moment is None:
            yield from self.begin(state)
        elif len(state.seen) < len(SHARDS):
            tip = state.tips[len(state.seen)]
            found = tip if self.mistake == "read-the-tips" else min(tip, state.moment)
            yield f"the client reads {found}", state._replace(seen=(*state.seen, found))
        else:
            yield "its transaction ends", state._replace(moment=None, seen=(), newest=max(state.newest, *state.seen))

    def begin(self, state: Reading) -> Iterator[tuple[str, Reading]]:
        for node, remembered in enumerate(state.remembered):
            marks = (*state.remembered[:node], state.mark, *state.remembered[node + 1 :])
            yield f"node {node} looks at the mark", state._replace(remembered=marks)
            moment = remembered if self.mistake == "remember-the-mark" else state.mark
            if state.left and moment <= self.payments:
                begun = state._replace(left=state.left - 1, moment=moment, least=state.newest)
                yield f"a transaction begins at node {node}, as of {moment}", begun

    def fault(self, state: Reading, is_last: bool) -> str | None:
        if len(set(state.seen)) > 1:
            return "a client sees half a payment"
        return "a client goes back in time" if any(it < state.least for it in state.seen) else None


STARTING, BEATING, SERVING, SEALED, BARRED = range(5)
BAR, LIST, SEAL, SHIP = range(4)


class Primary(NamedTuple):
    nodes: tuple[int, ...] = (SERVING, STARTING)
    acknowledged: int = 0
    has_bar: bool = False
    step: int = 0
    listed: tuple[int, ...] = ()
    shipped: int | None = None
    is_marked_sealed: bool = False
    deaths: int = 1


def with_node(state: Primary, index: int, standing: int) -> Primary:
    return state._replace(nodes=(*state.nodes[:index], standing, *state.nodes[index + 1 :]))


class Fence:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.start, self.is_replaced = Primary(), case.fences == "primary"
        self.trusts_bar = mistake == "bar-is-enough"
        orders: dict[str | None, list[int]] = {
            "no-bar": [LIST, SEAL, SHIP],
            "list-first": [LIST, BAR, SEAL, SHIP],
            "window-first": [BAR, LIST, SHIP, SEAL],
        }
        self.order = orders.get(mistake, [BAR, LIST, SEAL, SHIP]) if self.is_replaced or mistake == "fence-any" else []

    def steps(self, state: Primary) -> Iterator[tuple[str, Primary]]:
        for index, standing in enumerate(state.nodes):
            if standing == STARTING:
                yield f"node {index} stores its heartbeat", with_node(state, index, BEATING)
            elif standing == BEATING:
                yield f"node {index} lists", with_node(state, index, BARRED if state.has_bar else SERVING)
            elif standing == SEALED:
                yield f"node {index} begins a new incarnation", with_node(state, index, STARTING)
            elif standing == SERVING and state.acknowledged < 2:
                yield f"node {index} acknowledges a payment", state._replace(acknowledged=state.acknowledged + 1)
        if state.step == len(self.order):
            return
        if state.deaths:
            is_done = state.is_marked_sealed or (self.trusts_bar and state.has_bar)
            first = self.order.index(SHIP) if is_done else 0
            yield "the promotion dies, and is run again", state._replace(step=first, listed=(), deaths=0)
        step, after = self.order[state.step], state._replace(step=state.step + 1)
        if step == BAR:
            yield "the bar is stored", after._replace(has_bar=True)
        elif step == LIST:
            listed = tuple(index for index, standing in enumerate(state.nodes) if standing != STARTING)
            yield "the heartbeats are listed", after._replace(listed=listed)
        elif step == SEAL and state.listed:
            yield (
                f"log {state.listed[0]} is sealed",
                with_node(state, state.listed[0], SEALED)._replace(listed=state.listed[1:]),
            )
        elif step == SEAL:
            yield "every log is sealed", after._replace(is_marked_sealed=True)
        else:
            yield "the last window is shipped", after._replace(shipped=state.acknowledged)

    def fault(self, state: Primary, is_last: bool) -> str | None:
        if not self.is_replaced:
            return "a drill has fenced the primary" if state.has_bar else None
        is_lost = state.shipped is not None and state.acknowledged > state.shipped
        return "a payment was acknowledged that the standby lacks" if is_lost else None


def model(case: Case, mistake: str | None) -> Standby | Reads | Fence:
    if case.reads:
        return Reads(case, mistake)
    return Fence(case, mistake) if case.fences else Standby(case, mistake)


if __name__ == "__main__":
    search.main(model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
