#!/usr/bin/env python3
"""A takeover that starts from a dead node's index, and not from a listing.

Node A holds epoch 0 of one shard. Its truncation points name the shard's newest snapshot, and leave out the
entries that this holds. The rules for its successor, B:

- It seals A's log, which makes the newest truncation point final.
- It then sends three requests at once: the create of epoch 1, a read of the snapshot that the point names,
  and a listing of the shard's snapshots. That goes newest first, and passes one key at a time.
- It serves only if the lease is its own, and the first that the listing shows is that snapshot.

A goes on publishing snapshots after the seal. What it confirmed before the seal can be deleted at any time
after, one object at a time. Either node may hand the shard to C, and B may then be asked for it again.
A create cannot tell its sender's earlier lease from this attempt's. If B does not serve, it starts again from
a listing, which is not modelled here.

Checked: B serves only the newest epoch, with every acknowledged write, on pages that are never deleted.
"""

from typing import NamedTuple

import search


class Case(NamedTuple):
    writes: int
    handovers: bool


CASES = {"collecting": Case(writes=3, handovers=False), "handovers": Case(writes=2, handovers=True)}
MISTAKES = {
    "no-listing": ("collecting", "the index is trusted, though its snapshot's pages may be doomed"),
    "list-before-seal": ("collecting", "the listing is older than the seal"),
    "own-lease-again": ("handovers", "without a listing, a lease that was given up is won again"),
    "no-claim": ("handovers", "the listing is taken to show that the next epoch is free"),
    "index-ahead": ("collecting", "the index leaves out entries for a snapshot that it does not name"),
}


class State(NamedTuple):
    """A snapshot is known by the number of writes in it. The first is there from the start."""

    leases: tuple = ("A",)
    acknowledged: int = 0
    newest: int = 0
    manifests: frozenset = frozenset({0})
    pages: frozenset = frozenset({0})
    doomed: frozenset = frozenset()
    named: int = 0
    dropped_through: int = 0
    sealed: bool = False
    # What B's three requests have returned.
    won: bool | None = None
    found: bool | None = None
    listed: int | None = None
    passed: int = 0  # The keys that the listing has found free.
    serving: bool = False


class Model:
    def __init__(self, case, mistake):
        self.case, self.mistake, self.start = case, mistake, State()

    def steps(self, s):
        yield from self.old_owner(s)
        yield from self.successor(s)
        for it in s.doomed & s.manifests:
            yield f"manifest {it} is deleted", s._replace(manifests=s.manifests - {it})
        for it in s.doomed & s.pages:
            yield f"the pages of {it} are deleted", s._replace(pages=s.pages - {it})
        if s.sealed and len(s.leases) == 1:
            yield "C claims", s._replace(leases=("A", "C"))

    def old_owner(self, s):
        if not s.sealed and s.leases == ("A",) and s.acknowledged < self.case.writes:
            yield "A commits", s._replace(acknowledged=s.acknowledged + 1)
        if s.newest < s.acknowledged:
            it = s.acknowledged
            yield f"A publishes {it}", s._replace(newest=it, manifests=s.manifests | {it}, pages=s.pages | {it})
        if not s.sealed:
            yield "A truncates", s._replace(named=s.newest, dropped_through=s.newest)
            if self.mistake == "index-ahead":
                yield "A truncates further", s._replace(dropped_through=s.acknowledged)
            yield "A confirms its garbage", s._replace(doomed=frozenset(range(s.newest)))
        if self.case.handovers and s.leases == ("A",) and s.newest == s.acknowledged:
            yield "A hands over", s._replace(leases=("A", "C"))

    def successor(self, s):
        if s.serving:
            if self.case.handovers:
                asked_again = s._replace(won=None, found=None, listed=None, passed=0, serving=False)
                own = self.case.writes + 1
                yield "B hands over", asked_again._replace(leases=(*s.leases, "C"), manifests=s.manifests | {own})
            return
        if s.listed is None and (s.sealed or self.mistake == "list-before-seal"):
            key = self.case.writes + 1 - s.passed
            if key in s.manifests or key < 0:
                yield f"B's listing shows {key}", s._replace(listed=key)
            else:
                yield f"B's listing passes {key}", s._replace(passed=s.passed + 1)
        if not s.sealed:
            yield "B seals", s._replace(sealed=True)
            return
        if s.won is None:
            leases = s.leases if len(s.leases) > 1 else ("A", "B")
            yield "B claims", s._replace(leases=leases, won=leases[1] == "B")
        if s.found is None:
            yield f"B reads manifest {s.named}", s._replace(found=s.named in s.manifests)
        is_confirmed = s.listed == s.named
        if self.mistake in ("no-listing", "own-lease-again"):
            is_confirmed = self.mistake == "no-listing" or is_confirmed or len(s.leases) > 2
        if (s.won or self.mistake == "no-claim" and s.won is not None) and s.found and is_confirmed:
            yield "B serves", s._replace(serving=True)

    def fault(self, s, is_last):
        if not s.serving:
            return None
        if s.leases != ("A", "B"):
            return "B serves an epoch that is not its own, or is not the newest"
        if s.named < s.dropped_through:
            return "an acknowledged write is in neither the snapshot nor the log"
        if s.named not in s.pages:
            return "B's pages are gone"


if __name__ == "__main__":
    search.main(Model, CASES, MISTAKES)
