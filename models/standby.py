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

`Succession` promotes two standbys, each with a fence or by force, while the primary's bucket comes and goes and shippers die. Only
the one that has created the *claim* there goes on. Nodes do that too, and one that finds another's claim retires itself. A claim is
for good, so it comes only once its standby is promoted or the primary is fenced. Until then a *turn*, which runs out, holds others back.

`Mending` has one database, of which any change may be unreadable on either side. A stand-in then takes its place, until its image
has come again in two pieces. If it cannot even be opened, a note keeps it closed. A rival follower repeats any window.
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
    standbys: int = 1
    cuts: int = 0
    is_copy: bool = False
    damages: int = 0


CASES = {
    "rival-shippers": Case(payments=3, shippers=2),
    "rival-followers": Case(payments=2, followers=2),
    "all-sleep": Case(payments=2, shippers=2, followers=2),
    "takeovers": Case(payments=2, followers=2, takeovers=1),
    "reads": Case(payments=2, reads=2),
    "fence": Case(fences="primary"),
    "drill": Case(fences="nobody"),
    "two-standbys": Case(standbys=2, cuts=1),
    "two-in-reach": Case(standbys=2),
    "copy": Case(standbys=2, cuts=1, is_copy=True),
    "damage": Case(payments=4, damages=2),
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
    "look-only-at-creates": ("rival-shippers", "a shipper learns of a later window only when its create fails"),
    "no-claim": ("two-standbys", "a promotion fences whoever else has"),
    "only-ship-fences": ("two-standbys", "nodes leave the old primary to a shipper"),
    "loser-goes-on": ("two-standbys", "a standby that was promoted by force goes on though another has the claim"),
    "only-the-first-fences": ("two-standbys", "a first in line that is cut off asks no other node to look"),
    "no-turn": ("two-in-reach", "a promotion does not wait for another that has begun"),
    "a-turn-never-ends": ("two-in-reach", "a promotion waits for ever for one that was interrupted"),
    "claim-before-promoting": ("two-in-reach", "a forced promotion creates the claim before the final window"),
    "claim-by-pairing": ("copy", "the claim names what a standby and its copy share"),
    "a-copy-fences": ("copy", "a bucket fences the primary though that has noted a later window"),
    "pass-over-damage": ("damage", "a change that cannot be applied is left out, and the database stays"),
    "stand-in-keeps-its-stamp": ("damage", "a stand-in does not take the stamps of the changes that it passes over"),
    "no-note": ("damage", "a database that could not be opened is served once it can be"),
    "whole-at-first-piece": ("damage", "a database is served while its pieces come"),
    "mend-past-a-change": ("damage", "an image is accepted though a later change has been passed over"),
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
            is_overtaken = any(it.number > last.number for it in state.windows)
            if is_overtaken and not promotes and self.mistake != "look-only-at-creates":
                yield "lists a later window", state, Actor(actor.role)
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
        if is_last and any(it.role == "ship" and it.step != "done" for it in state.actors):
            return "a shipper never learns of the promotion"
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


class Heir(NamedTuple):
    step: str = "follows"
    has_shipper: bool = True
    is_behind: bool = False  # Of the window that the primary has noted for its pairing.


class Regions(NamedTuple):
    heirs: tuple[Heir, ...]
    cuts: int
    turn: int | None = None
    claim: int | None = None
    is_fenced: bool = False
    is_reachable: bool = True
    is_first_cut_off: bool = False
    has_lapsed: bool = False  # A turn has run out, though its holder went on.


class Succession:
    """Both standbys have one name. If the second is a copy of the first, they have one pairing too."""

    WRITING = ("forced", "succeeded")

    def __init__(self, case: Case, mistake: str | None) -> None:
        self.mistake, self.case, self.start = mistake, case, Regions((Heir(),) * case.standbys, case.cuts)

    def steps(self, state: Regions) -> Iterator[tuple[str, Regions]]:
        if not state.is_reachable:
            yield "the primary's bucket is back", state._replace(is_reachable=True)
            yield "it is back for all but the first in line", state._replace(is_reachable=True, is_first_cut_off=True)
        elif state.cuts:
            yield "the primary's bucket is cut off", state._replace(is_reachable=False, cuts=state.cuts - 1)
        if state.turn is not None and self.mistake != "a-turn-never-ends":
            is_early = state.heirs[state.turn].step in ("has the turn", "forced")
            yield "the turn runs out", state._replace(turn=None, has_lapsed=state.has_lapsed or is_early)
        first, second = state.heirs
        if self.case.is_copy and first.has_shipper and first.step == second.step == "follows" and not second.is_behind:
            yield "the original is shipped to", state._replace(heirs=(first, second._replace(is_behind=True)))
        for index, heir in enumerate(state.heirs):
            for event, after, moved in self.act(state, index, heir):
                heirs = (*state.heirs[:index], moved, *state.heirs[index + 1 :])
                yield f"standby {index}: {event}", after._replace(heirs=heirs)

    def act(self, state: Regions, index: int, heir: Heir) -> Iterator[tuple[str, Regions, Heir]]:
        wins = state.claim in (None, index) or self.mistake in ("no-claim", "claim-by-pairing")
        claimed = state._replace(claim=index) if wins else state
        has_turn = state.turn in (None, index) or self.case.is_copy or self.mistake == "no-turn"
        may_fence = not heir.is_behind or self.mistake == "a-copy-fences"
        if heir.has_shipper:
            yield "its shipper dies", state, heir._replace(has_shipper=False)
        if heir.step in ("has the turn", "has fenced") and index == 0:
            yield "its command is interrupted, and its region is lost", state, heir._replace(step="lost")
        if heir.step == "follows" and not (state.is_reachable and may_fence) or heir.step == "has the turn":
            yield "is promoted by force", state, heir._replace(step="forced")
        elif not state.is_reachable:
            return
        elif heir.step in ("follows", "has fenced") and not wins:
            yield "finds another's claim", state, heir._replace(step="refused")
        elif heir.step == "follows":
            yield "fences the primary", state._replace(is_fenced=True), heir._replace(step="has fenced")
            if has_turn:
                after = claimed if self.mistake == "claim-before-promoting" else state
                yield "takes the turn", after._replace(turn=index), heir._replace(step="has the turn")
        elif heir.step == "has fenced" and has_turn:
            yield "claims, and is promoted", claimed, heir._replace(step="succeeded")
        elif heir.step == "forced" and may_fence and self.has_fencer(state, heir):
            if wins and has_turn:
                yield "claims and fences", claimed._replace(is_fenced=True), heir._replace(step="succeeded")
            elif not wins and self.mistake != "loser-goes-on":
                yield "finds another's claim, and retires", state, heir._replace(step="retired")

    def has_fencer(self, state: Regions, heir: Heir) -> bool:
        is_first_alone = self.mistake == "only-the-first-fences" and state.is_first_cut_off
        return heir.has_shipper or not (is_first_alone or self.mistake == "only-ship-fences")

    def fault(self, state: Regions, is_last: bool) -> str | None:
        steps = [it.step for it in state.heirs if not it.is_behind]
        writers = sum(it in self.WRITING for it in steps)
        if [it.step for it in state.heirs].count("succeeded") > 1:
            return "the primary has two successors"
        if any(it.is_behind and it.step == "succeeded" for it in state.heirs):
            return "a copy that is behind has taken the primary's place"
        if "refused" in steps and not any(it.step in self.WRITING for it in state.heirs):
            return "a standby is refused, though none was promoted"
        if writers > 1 and not (self.case.cuts or self.case.is_copy or state.has_lapsed):
            return "two standbys take writes, though nothing was cut off or held up"
        if is_last and any(it in ("follows", "has fenced") for it in steps):
            return "a promotion never ends"
        writers += not state.is_fenced
        is_spent = steps == ["lost"]
        return f"{writers} clusters take writes for good" if is_last and writers != 1 and not is_spent else None


class Change(NamedTuple):
    kind: str  # A "delta", a "gap", or the "first" or "last" piece of an image.
    stamp: int
    follows: int = 0  # The stamp of the change before. For a piece, that of the image's last change.


class Tip(NamedTuple):
    kind: str = "whole"
    stamp: int = 0
    holds: int | None = 0  # The last change, if it has all its pages.


class Mended(NamedTuple):
    damages: int
    windows: tuple[tuple[Change, ...], ...] = ()
    truths: tuple[int, ...] = (0,)  # The primary's last change by the end of each window.
    sending: Change | None = None
    mark: int = 0
    tip: Tip = Tip()
    can_open: bool = True
    closed_through: int = 0


class Mending:
    def __init__(self, case: Case, mistake: str | None) -> None:
        self.windows, self.mistake, self.start = case.payments, mistake, Mended(case.damages)

    def steps(self, state: Mended) -> Iterator[tuple[str, Mended]]:
        if len(state.windows) == state.mark < self.windows:
            yield from self.ship(state)
        for index, run in enumerate(state.windows[: state.mark + 1]):
            for after in self.apply(state, run):
                yield f"{run} is applied, which leaves {after.tip}", after._replace(mark=max(state.mark, index + 1))
        if not state.can_open:
            yield "its object is restored", state._replace(can_open=True)
        elif state.damages:
            yield "the standby loses its object", state._replace(can_open=False, damages=state.damages - 1)

    def ship(self, state: Mended) -> Iterator[tuple[str, Mended]]:
        after, last = len(state.windows), state.truths[-1]
        first, rest = Change("first", after, last), Change("last", after, last)
        # A shipper may take over at any time, and begin again.
        mendings: list[tuple[tuple[Change, ...], Change | None]] = [((), None), ((first,), rest), ((first, rest), None)]
        if state.sending:
            mendings.append(((state.sending,), None))
        for pieces, sending in mendings:
            for kind in ["none"] + (["delta", "gap"] if sending is None else []):
                run = pieces if kind == "none" else (*pieces, Change(kind, after + 1, last))
                truths = (*state.truths, last if kind == "none" else after + 1)
                yield f"{run} is shipped", state._replace(windows=(*state.windows, run), truths=truths, sending=sending)

    def is_closed(self, state: Mended) -> bool:
        return not state.can_open or state.tip.stamp < state.closed_through

    def apply(self, state: Mended, run: tuple[Change, ...]) -> Iterator[Mended]:
        if not run:
            yield state
        elif not self.is_closed(state):
            yield from self.append(state, run)
        elif run[0].kind == "first" and run[0].stamp >= state.mark:
            yield from self.append(state._replace(tip=Tip("left out", 0, None), can_open=True), run)
        else:
            noted = state.closed_through if self.mistake == "no-note" else max(state.closed_through, run[-1].stamp)
            yield state._replace(closed_through=noted)

    def append(self, state: Mended, run: tuple[Change, ...]) -> Iterator[Mended]:
        if not run:
            yield state
            return
        change, tip = run[0], state.tip
        if change.kind in ("delta", "gap"):
            is_in = tip.stamp >= change.stamp
            fits = change.kind == "delta" and tip.kind == "whole" and tip.stamp >= change.follows
            new = Tip("whole", change.stamp, change.stamp if tip.holds == change.follows else None)
        else:
            is_later = tip.stamp > change.stamp and self.mistake != "mend-past-a-change"
            has_first = (tip.kind, tip.stamp) == ("arriving", change.stamp)
            is_in = tip.kind == "whole" or is_later or (change.kind == "first" and has_first)
            fits = change.kind == "first" or has_first
            is_whole = change.kind == "last" or self.mistake == "whole-at-first-piece"
            holds = change.follows if change.kind == "last" else None
            new = Tip("whole" if is_whole else "arriving", change.stamp, holds)
        stays = self.mistake == "pass-over-damage" or (
            self.mistake == "stand-in-keeps-its-stamp" and tip.kind != "whole"
        )
        stand_in = tip if stays else Tip("left out", change.stamp, None)
        yield from self.append(state._replace(tip=tip if is_in else new if fits else stand_in), run[1:])
        if fits and not is_in and state.damages:
            yield from self.append(state._replace(tip=stand_in, damages=state.damages - 1), run[1:])

    def fault(self, state: Mended, is_last: bool) -> str | None:
        is_served = state.tip.kind == "whole" and not self.is_closed(state)
        truth = state.truths[state.mark]
        return f"a client reads {state.tip}, and not {truth}" if is_served and state.tip.holds != truth else None


def model(case: Case, mistake: str | None) -> Standby | Reads | Fence | Succession | Mending:
    if case.standbys > 1:
        return Succession(case, mistake)
    if case.damages:
        return Mending(case, mistake)
    if case.reads:
        return Reads(case, mistake)
    return Fence(case, mistake) if case.fences else Standby(case, mistake)


if __name__ == "__main__":
    search.main(model, CASES, MISTAKES)  # type: ignore[no-untyped-call, unused-ignore]
