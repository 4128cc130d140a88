#!/usr/bin/env python3
"""Arithmetic for journal/reading-the-past.md: what a day of history would cost at month-end. It checks nothing."""

import math

DATABASES, RATE, ZIPF = 40_000, 60_000, 0.8
ENTRIES_PER_TRANSACTION = 0.4 + 2 * 0.1
ENTRY_BYTES = 540  # Before compression. Fitted to the busiest merchant's snapshot every 4 s.
SNAPSHOT_AFTER, SNAPSHOT_BYTE_SECONDS = 150, 8 << 20  # The node's defaults.
LOG_PUTS = 14.0 / 1000 * RATE  # Measured on 8 nodes, in runs too short for many snapshots.
UPLOADS, LIVE_BYTES = 600e6, 6.7e12  # docs/deploy.md, "Cost".
DOLLARS_PER_BYTE_DAY, ROUND_TRIP = 0.023 / 1e9 / 30, 0.05
HOUR, DAY = 3600, 86_400

weights = [rank**-ZIPF for rank in range(1, DATABASES + 1)]
scale = RATE * ENTRIES_PER_TRANSACTION * ENTRY_BYTES / sum(weights)
logged = [weight * scale for weight in weights]  # Bytes a second.
waits = [min(SNAPSHOT_AFTER, math.sqrt(SNAPSHOT_BYTE_SECONDS / it)) for it in logged]
snapshots = sum(1 / wait for wait in waits)
puts = LOG_PUTS + snapshots
in_memory = sum(rate * wait / 2 for rate, wait in zip(logged, waits))
# Its older manifests, its pins, and its uploads, in eight lanes if it is large. We take one in ten to be.
expiry_lists = sum(math.ceil(HOUR / wait / 1000) + 1 + (0.9 + 0.1 * 8) for wait in waits) / HOUR

print(f"Snapshots: {snapshots:.0f} a second, with {sum(logged) / snapshots / 1e3:.0f} KB of entries each")
print(f"A day has {DAY / waits[0]:,.0f} of the busiest database, and {DAY / waits[-1]:,.0f} of the quietest")
print(f"Entries: {sum(logged) / 1e6:.0f} MB/s, or {sum(logged) * DAY / 1e12:.1f} TB a day")
print(f"In memory: {in_memory / ENTRY_BYTES / 1e6:.1f} million entries, or {in_memory / 1e6:.0f} MB")
print(f"PUTs today: {puts:,.0f} a second. An object for each snapshot's entries adds {snapshots / puts:.0%}")
print(f"An hourly expiry adds {expiry_lists:.0f} LISTs a second, or {expiry_lists / puts:.1%}")

# An object is kept if it lives to see a snapshot that is. We take their lives to be exponential.
life = LIVE_BYTES / UPLOADS
for name, gap in ("every snapshot", 0), ("one an hour", HOUR), ("one a day", DAY):
    share = life / gap * -math.expm1(-gap / life) if gap else 1
    kept, replay = (UPLOADS * share + sum(logged)) * DAY, logged[0] * (gap or waits[0])
    print(f"Keeping {name}: {kept / 1e12:.0f} TB, ${kept * DOLLARS_PER_BYTE_DAY:.0f} a day", end=". ")
    print(f"The busiest replays up to {replay / 1e6:,.0f} MB")

for name, trips in ("owned", 6), ("unowned", 12):
    print(f"Reading every database, all {name}, 1,024 at once: {DATABASES * trips * ROUND_TRIP / 1024:.0f} s")
