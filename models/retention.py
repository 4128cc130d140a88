#!/usr/bin/env python3
"""Keeping, sharing and deleting a shard's history.

Each manifest names the one before it, and ends with the entries between the two. A moment is read by following that
chain back to the first manifest at or before it, and applying the entries up to it. The rules:

- The *horizon* is published in the bucket, beside the retention. It never passes the bucket's time less that.
- An owner that has published a snapshot *expires* history. It takes the manifest that the horizon is read from as
  its *base*, and then lists the pins. Older manifests are garbage, and so is every upload below the base's *floor*:
  the epoch and number of the first upload that the base was not past. It spares what the base and the pinned
  manifests own, confirms, and deletes.
- A copy borrows the pages of a manifest. It creates a *pin* on that manifest, and then checks that its moment is
  not below the horizon, and that the confirmed owner still reads the moment from that manifest.
  If the source became a copy itself since that manifest, the pin goes on the next, whose entries say so.
- A pin belongs to the copy as a page object does, and is deleted by the same rule.
- In a *handover*, the successor stands on the owner's last snapshot. That owner publishes no more, but can still confirm.

A deposed owner goes on publishing and expiring, but cannot commit or confirm. An abandoned manifest can land whenever
its key is free. Pages and pins go the instant that they may, and manifests at any time after.

Checked in every state, for the owner and for a successor: every moment within the retention, or above the horizon,
reads rightly, and an older one reads rightly or not at all. A reader of several steps would see no more, since what
it has fetched never changes. Checked at the end: once the horizon has passed everything, no garbage stays.
"""

import itertools
import math
from typing import NamedTuple

import search


class Case(NamedTuple):
    """The clients' `script` runs in order, after one write to y and a snapshot. The counts are the most allowed."""

    script: tuple
    snapshots: int
    expiries: int
    takeovers: int = 0
    handovers: int = 0
    abandons: int = 0
    raises_retention: bool = False
    purges: bool = False  # Whether an owner publishes again though nothing has changed.


CASES = {
    "settings": Case(("write y", "write y"), snapshots=2, expiries=1, raises_retention=True),
    "takeover": Case(("load y", "write y"), snapshots=3, expiries=1, takeovers=1),
    "abandoned": Case(("write y", "write y", "write y"), snapshots=2, expiries=1, abandons=1),
    "abandoned-takeover": Case(("write y",), snapshots=2, expiries=1, takeovers=1, abandons=1),
    "re-created": Case(("drop y", "load y"), snapshots=2, expiries=2),
    "copy": Case(("write y", "copy y x", "drop y"), snapshots=2, expiries=1),
    "copy-dropped": Case(("copy y x", "drop x"), snapshots=2, expiries=2),
    "copy-takeover": Case(("write y", "copy y x"), snapshots=2, expiries=1, takeovers=1),
    "copy-of-copy": Case(
        ("copy y x", "snapshot x", "write x", "snapshot x", "drop y", "snapshot y", "copy x z", "drop x"),
        snapshots=1,
        expiries=2,
    ),
    "copy-of-new-copy": Case(("copy y x", "drop y", "write x", "copy x z"), snapshots=2, expiries=2),
    "copy-dropped-takeover": Case(("copy y x", "drop y"), snapshots=2, expiries=2, takeovers=1),
    "copy-abandoned": Case(("load y", "copy y x"), snapshots=1, expiries=1, takeovers=1, abandons=1),
    "copy-over-dropped": Case(("drop x", "copy y x", "drop y"), snapshots=2, expiries=2),
    "purge": Case(("load y",), snapshots=3, expiries=1, takeovers=1, purges=True),
    "purge-handover": Case(("load y",), snapshots=3, expiries=2, handovers=1, purges=True),
    "copy-handover": Case(("write y", "copy y x"), snapshots=2, expiries=1, handovers=1),
    "copy-purge": Case(("copy y x",), snapshots=3, expiries=2, purges=True),
    "restore-in-place": Case(("drop y", "copy y y"), snapshots=3, expiries=3),
}
MISTAKES = {
    "own-clock": ("settings", "the horizon goes by a fast node's clock"),
    "cached-retention": ("settings", "the horizon goes by a retention that has since been raised"),
    "base-after-horizon": ("settings", "every manifest from before the horizon is deleted, the last one too"),
    "missing-is-empty": ("settings", "a chain that breaks off is taken to begin there"),
    "no-nonce": ("abandoned", "a manifest names the one before it by its key alone"),
    "base-from-listing": ("takeover", "the base is chosen from a listing, and not from the chain"),
    "no-confirmation": ("takeover", "a deposed owner deletes"),
    "publish-after-handover": ("purge-handover", "a purge publishes after the snapshot that the next lease names"),
    "expire-unpublished": ("abandoned-takeover", "an owner expires before it has a snapshot of its own"),
    "sweep-as-today": ("takeover", "an earlier epoch's upload is an orphan, unless a manifest has it as pages"),
    "no-sweep": ("abandoned-takeover", "only what older manifests own is deleted, and so no orphan"),
    "no-floor": ("takeover", "every upload of the base's epoch is garbage, unless the base owns it"),
    "floor-passes-pending": ("copy-over-dropped", "a floor passes an upload whose entry is still to come"),
    "no-pin": ("copy", "a copy pins nothing"),
    "no-horizon-check": ("copy", "a copy trusts a manifest because it is still there"),
    "no-second-look": ("copy", "a copy checks only the horizon"),
    "unconfirmed-look": ("copy-takeover", "a deposed owner vouches for the manifest"),
    "pins-before-base": ("copy", "the pins are listed before the base is chosen"),
    "pins-keep-only-pages": ("copy-of-copy", "a pinned manifest does not keep its own pin"),
    "pins-skip-entries": ("copy-of-new-copy", "a pinned manifest does not keep the pin that its entries own"),
    "own-pins-ignored": ("restore-in-place", "a shard does not look for pins of its own name"),
    "pin-for-ever": ("copy-dropped", "a pin is never deleted"),
}


class Key(NamedTuple):
    kind: str  # "manifest", "pages" or "pin"
    shard: str  # The only one that may delete it.
    epoch: int
    number: int
    target: tuple = ()  # The manifest that a pin keeps.

    def __repr__(self):
        return f"{self.kind}:{self.shard}{self.epoch}.{self.number}"


class Image(NamedTuple):
    rows: tuple = ()
    reads: frozenset = frozenset()  # Page objects, borrowed or not.
    owns: frozenset = frozenset()  # Page objects and pins.


class Entry(NamedTuple):
    shard: str
    stamp: int
    change: Image
    replaces: bool = False


class Manifest(NamedTuple):
    key: Key
    nonce: int
    stamp: int
    image: Image
    previous: tuple | None  # (key, nonce)
    entries: tuple
    floor: int


class Owner(NamedTuple):
    shard: str
    epoch: int = 0
    newest: Manifest | None = None
    entries: tuple = ()  # Since `newest`.
    nonces: int = 0
    base: Manifest | None = None  # These two are set while it expires.
    pinned: frozenset | None = None
    has_handed_over: bool = False


class Copy(NamedTuple):
    epoch: int  # Of the owner that is making it.
    moment: int
    loan: tuple  # (the manifest to pin, the image to borrow)
    pin: Key | None = None
    checks: int = 0


class State(NamedTuple):
    left: Case  # What may still happen.
    owners: tuple
    history: tuple = ()  # Every commit. Their number is also the bucket's time.
    objects: frozenset = frozenset()
    manifests: frozenset = frozenset()
    in_flight: frozenset = frozenset()
    doomed: frozenset = frozenset()
    retention: int = 0
    horizon: int = 1
    promised: int = 1  # The oldest moment that has always been within the retention.
    copy: Copy | None = None
    heeds_pending: bool = True


class Missing(Exception):
    pass


def applied(image, entries):
    for _, _, change, replaces in entries:
        both = Image(image.rows + change.rows, image.reads | change.reads, image.owns | change.owns)
        image = change if replaces else both
    return image


def image_of(manifest):
    return manifest.image if manifest else Image()


def staged(entries):
    return {key for entry in entries for key in entry.change.owns}


def spend(state, what):
    return state._replace(left=state.left._replace(**{what: getattr(state.left, what) - 1}))


def with_owner(state, owner):
    others = (it for it in state.owners if it[:2] != owner[:2])
    return state._replace(owners=tuple(sorted([*others, owner], key=lambda it: it[:2])))


def current(state, shard):
    return [owner for owner in state.owners if owner.shard == shard][-1]


def has_published(owner):
    return owner.newest is not None and owner.newest.key.epoch == owner.epoch


def upload(state, owner, kind, target=()):
    key = Key(kind, owner.shard, owner.epoch, owner.nonces, target)
    return state._replace(objects=state.objects | {key}), owner._replace(nonces=owner.nonces + 1), key


def commit(state, owner, change, replaces=False):
    entry = Entry(owner.shard, len(state.history) + 1, change, replaces)
    promised = max(state.promised, entry.stamp - state.retention)
    state = state._replace(history=state.history + (entry,), promised=promised)
    return with_owner(state, owner._replace(entries=owner.entries + (entry,)))


def draft(state, owner, rewrites):
    """A snapshot either keeps the pages that it has, with its changes inline, or compacts them all into one object."""
    newest, image = owner.newest, applied(image_of(owner.newest), owner.entries)
    if rewrites:
        state, owner, key = upload(state, owner, "pages")
        image = Image(image.rows, frozenset({key}), frozenset({key}))
    first = newest.key.number + 1 if has_published(owner) else 1
    keys = (Key("manifest", owner.shard, owner.epoch, number) for number in itertools.count(first))
    key = next(key for key in keys if all(it.key != key for it in state.manifests))
    stamp = owner.entries[-1].stamp if owner.entries else newest.stamp if newest else 0
    pending = state.copy and state.copy.pin and state.copy.pin[1:3] == owner[:2] and state.heeds_pending
    floor = state.copy.pin.number if pending else owner.nonces
    manifest = Manifest(key, owner.nonces, stamp, image, newest and newest[:2], owner.entries, floor)
    return state, owner._replace(nonces=owner.nonces + 1), manifest


def publish(state, owner, rewrites):
    state, owner, manifest = draft(state, owner, rewrites)
    owner = owner._replace(newest=manifest, entries=())
    return with_owner(state._replace(manifests=state.manifests | {manifest}), owner)


def successor(state, shard):
    newest = max((it for it in state.manifests if it.key.shard == shard), key=lambda it: it.key, default=None)
    entries = tuple(it for it in state.history if it.shard == shard and it.stamp > (newest.stamp if newest else 0))
    return Owner(shard, current(state, shard).epoch + 1, newest, entries)


class Model:
    def __init__(self, case, mistake):
        self.mistake, self.shards = mistake, sorted({shard for line in case.script for shard in line.split()[1:]})
        state = State(case, tuple(Owner(shard) for shard in self.shards), heeds_pending=mistake != "floor-passes-pending")
        state = commit(state, current(state, "y"), Image((1,)))
        self.start = publish(state, current(state, "y"), rewrites=True)

    def find(self, state, owner, moment):
        """The manifest that a moment is read from, the entries to apply, and the manifest that holds those, if any."""
        manifest, later = owner.newest, None
        while manifest and manifest.stamp > moment:
            later, wanted, length = manifest, manifest.previous, 1 if self.mistake == "no-nonce" else 2
            manifest = wanted and next((it for it in state.manifests if it[:length] == wanted[:length]), None)
            if wanted and not manifest and self.mistake != "missing-is-empty":
                raise Missing(wanted[0])
        return manifest, [entry for entry in (later or owner).entries if entry.stamp <= moment], later

    def base(self, state, owner, moment):
        try:
            return self.find(state, owner, moment)[0]
        except Missing:
            return None

    def loan(self, state, owner, moment):
        """The manifest that a copy must pin, and what it borrows. It takes the changes since as its own."""
        try:
            manifest, entries, later = self.find(state, owner, moment)
        except Missing:
            return None
        image, rows = image_of(manifest), applied(image_of(manifest), entries).rows
        for entry in (it for it in entries if it.replaces):
            manifest, image = later, entry.change
        return (manifest, Image(rows, image.reads)) if manifest and rows else None

    def read(self, state, owner, moment):
        manifest, entries, _ = self.find(state, owner, moment)
        image = applied(image_of(manifest), entries)
        for key in image.reads - state.objects:
            raise Missing(key)
        return image.rows

    def steps(self, state):
        yield from self.clients(state)
        yield from self.bucket(state)
        for owner in state.owners:
            yield from self.snapshot(state, owner)
            yield from self.expire(state, owner)
        for shard in self.shards if state.left.takeovers else ():
            yield f"{shard} is taken over", with_owner(spend(state, "takeovers"), successor(state, shard))
        for owner in (current(state, shard) for shard in self.shards) if state.left.handovers else ():
            if has_published(owner) and not owner.entries:
                after = with_owner(spend(state, "handovers"), owner._replace(has_handed_over=True))
                heir = Owner(owner.shard, owner.epoch + 1, owner.newest)
                yield f"{owner.shard} is handed over", with_owner(after, heir)

    def clients(self, state):
        if not state.left.script:
            return
        line, row = state.left.script[0], (len(state.history) + 1,)
        (verb, *shards), done = line.split(), state._replace(left=state.left._replace(script=state.left.script[1:]))
        owner = current(state, shards[-1])
        if verb == "write":
            yield line, commit(done, owner, Image(row))
        elif verb == "load":
            done, owner, key = upload(done, owner, "pages")
            yield line, commit(done, owner, Image(row, frozenset({key}), frozenset({key})))
        elif verb == "drop":
            yield line, commit(done, owner, Image(), replaces=True)
        elif verb == "snapshot":
            yield line, publish(done, owner, rewrites=False)
        else:
            yield from self.copy(state, done._replace(copy=None), shards[0], owner)

    def copy(self, state, done, shard, owner):
        copy, sources = state.copy, [it for it in state.owners if it.shard == shard]
        if copy is None:
            for source, moment in itertools.product(sources, range(state.horizon, len(state.history) + 1)):
                # A deposed owner answers too, for moments before its successor's first write.
                ours = [it for it in state.history if it.shard == shard and it.stamp <= moment]
                known = (source.entries or (source.newest,))[-1]
                if known and all(it.stamp <= known.stamp for it in ours) and (loan := self.loan(state, source, moment)):
                    begun = state._replace(copy=Copy(owner.epoch, moment, loan))
                    yield f"a copy of {shard} as of {moment} begins from {loan[0].key}", begun
        elif copy.epoch != owner.epoch:
            yield "the copy is lost with its owner", done
        elif copy.pin is None:
            after, owner, pin = upload(state, owner, "pin", () if self.mistake == "no-pin" else copy.loan[0].key)
            yield f"the copy creates {pin}", with_owner(after, owner)._replace(copy=copy._replace(pin=pin))
        elif copy.checks < 2:
            if copy.checks == 0:
                what, passes = "the horizon", copy.moment >= state.horizon or self.mistake == "no-horizon-check"
            else:
                asked = sources if self.mistake == "unconfirmed-look" else sources[-1:]
                is_same = any(self.loan(state, it, copy.moment) == copy.loan for it in asked)
                what, passes = "its manifest", is_same or self.mistake == "no-second-look"
            checked = state._replace(copy=copy._replace(checks=copy.checks + 1))
            yield (f"the copy checks {what}", checked) if passes else (f"the copy checks {what}, and gives up", done)
        else:
            rows, reads, _ = copy.loan[1]
            owns = frozenset({copy.pin})
            yield "the copy commits", commit(done, owner, Image(rows, reads, owns), replaces=True)

    def bucket(self, state):
        if state.left.raises_retention:
            yield "the retention is raised", spend(state, "raises_retention")._replace(retention=2)
        now = len(state.history) + (self.mistake == "own-clock")
        if state.horizon < now - (0 if self.mistake == "cached-retention" else state.retention):
            yield f"the horizon moves to {state.horizon + 1}", state._replace(horizon=state.horizon + 1)
        for manifest in state.in_flight:
            if all(it.key != manifest.key for it in state.manifests):
                after = state._replace(in_flight=state.in_flight - {manifest}, manifests=state.manifests | {manifest})
                yield f"the abandoned {manifest.key} lands", after
        for manifest in (it for it in state.manifests if it.key in state.doomed):
            yield f"{manifest.key} is deleted", state._replace(manifests=state.manifests - {manifest})

    def snapshot(self, state, owner):
        if owner.has_handed_over and self.mistake != "publish-after-handover":
            return
        if not owner.entries and (has_published(owner) and not state.left.purges or not owner.newest):
            return
        for rewrites in (False, True) if applied(image_of(owner.newest), owner.entries).rows else (False,):
            what = f"{owner.shard}{owner.epoch} {'compacts and ' * rewrites}"
            if state.left.snapshots:
                yield what + "publishes", publish(spend(state, "snapshots"), owner, rewrites)
            if state.left.abandons:
                after, drafted, manifest = draft(spend(state, "abandons"), owner, rewrites)
                after = with_owner(after, drafted)
                yield what + f"abandons {manifest.key}", after._replace(in_flight=state.in_flight | {manifest})

    def bases(self, state, owner):
        """The owner may know an earlier horizon than the newest."""
        if self.mistake == "base-from-listing":
            old = [it for it in state.manifests if it.key.shard == owner.shard and it.stamp <= state.horizon]
            return sorted(old, key=lambda it: it.key)[-1:]
        late = self.mistake == "base-after-horizon"
        return {self.base(state, owner, horizon + late) for horizon in range(state.horizon + 1)} - {None}

    def pinned(self, state, owner):
        pins = (it for it in state.objects if it.target and it.target.shard == owner.shard)
        return frozenset(it.target for it in pins if (it.shard, self.mistake) != (owner.shard, "own-pins-ignored"))

    def expire(self, state, owner):
        name, may_begin = f"{owner.shard}{owner.epoch}", has_published(owner) or self.mistake == "expire-unpublished"
        if owner.base is None:
            if state.left.expiries and may_begin:
                if self.mistake == "pins-before-base" and owner.pinned is None:
                    yield f"{name} lists the pins", with_owner(state, owner._replace(pinned=self.pinned(state, owner)))
                    return
                for base in self.bases(state, owner):
                    if self.garbage(state, owner, base, frozenset()):
                        after = with_owner(spend(state, "expiries"), owner._replace(base=base))
                        yield f"{name} takes {base.key} as its base", after
        elif owner.pinned is None:
            yield f"{name} lists the pins", with_owner(state, owner._replace(pinned=self.pinned(state, owner)))
        elif owner == current(state, owner.shard) or owner.has_handed_over or self.mistake == "no-confirmation":
            garbage = self.garbage(state, owner, owner.base, owner.pinned)
            after = state._replace(objects=state.objects - garbage, doomed=state.doomed | garbage)
            after = with_owner(after, owner._replace(base=None, pinned=None))
            yield f"{name} confirms, and deletes {sorted(garbage)}", after

    def garbage(self, state, owner, base, pinned):
        ours = [it for it in state.manifests if it.key.shard == owner.shard]
        older = [it for it in ours if it.key < base.key]
        uploads = {it for it in state.objects if it.shard == owner.shard}
        floor = (base.key.epoch, math.inf if self.mistake == "no-floor" else base.floor)
        garbage = {it.key for it in older} | {it for it in uploads if (it.epoch, it.number) < floor}
        if self.mistake == "sweep-as-today":
            garbage |= {it for it in uploads if it.epoch < owner.epoch}.difference(*(it.image.owns for it in ours))
        elif self.mistake == "no-sweep":
            garbage &= staged(base.entries).union(*({it.key} | it.image.owns | staged(it.entries) for it in older))
        garbage -= base.image.owns
        for kept in (it for it in ours if it.key in pinned):
            garbage -= {kept.key} | (kept.image.reads if self.mistake == "pins-keep-only-pages" else kept.image.owns)
            garbage -= set() if self.mistake == "pins-skip-entries" else staged(kept.entries)
        return frozenset(it for it in garbage if (it.kind, self.mistake) != ("pin", "pin-for-ever"))

    def leftovers(self, state):
        """What stays if every shard is dropped, and its history expires. A round frees one link of a chain of pins."""
        for shard in self.shards:
            state = commit(state, current(state, shard), Image(), replaces=True)
            state = publish(state, current(state, shard), rewrites=False)
        for shard in self.shards * (1 + len(self.shards)):
            owner = current(state, shard)
            garbage = self.garbage(state, owner, owner.newest, self.pinned(state, owner))
            manifests = frozenset(it for it in state.manifests if it.key not in garbage)
            state = state._replace(objects=state.objects - garbage, manifests=manifests)
        return state.objects | {it.key for it in state.manifests if it != current(state, it.key.shard).newest}

    def fault(self, state, is_last):
        for shard in self.shards:
            truth, owners = Image(), (current(state, shard), successor(state, shard))
            for entry in state.history:
                truth = applied(truth, [entry] if entry.shard == shard else [])
                for owner in owners:
                    try:
                        if (rows := self.read(state, owner, entry.stamp)) != truth.rows:
                            return f"{shard} as of {entry.stamp} reads {rows}, and held {truth.rows}"
                    except Missing as missing:
                        if entry.stamp >= min(state.horizon, state.promised):
                            return f"{shard} as of {entry.stamp} needs {missing}, which is gone"
        if is_last and (leftovers := self.leftovers(state)):
            return f"{sorted(leftovers)} would never be deleted"
        return None


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
