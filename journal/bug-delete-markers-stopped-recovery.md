# Delete markers stopped recovery

Kind: bug. Area: bucket. Status: fixed.

## What happened

With versioning on, a cluster on MinIO did not recover from a restart, nor from a second. Each deleted key leaves a marker, and a
listing steps over every marker between its start and the keys that it returns, at about 50 µs each. A sequencer deletes 100 keys a second
in one folder, and whoever sealed its term listed that folder from the start: 72 s after four hours. An attempt was given up after 30 s,
a copy was sent every second, and each began again. So the listing never ended.

## Every listing over deleted keys

| Folder | Markers a second | Who waits | Now |
|---|---|---|---|
| A term's decisions, sealed | 100-300 | Recovery, and every payment in doubt | From the last position that we heard of, or the signpost if that is later |
| The same, trimmed each second | | Nobody, but it loads the bucket | From 512 below the last trim |
| A log, sealed | 100 | Recovery | From its truncation point, as before |
| A log, fenced without its point | | Takeovers of a damaged log | From its milestone |
| A partner's log, for its last batch | | Recovery, after an abort | From its truncation point |
| An owner's log, by `export` and `backup` | | The tool | From its truncation point |
| A log, swept each hour | | Nobody | From where it began two sweeps ago |
| Truncation points | 0.5 | Recovery | From the point that we last read, or the signpost |
| `nodes/`, which holds the time marks | Up to 10 for each node that is asked for `now()` | **Every node, every 1.4 s** | The marks sort first, and the listing begins 20 s before the latest |
| Leases, newest snapshot, retention | None before the key that is wanted | Takeovers | Unchanged |
| A dead node's folders when they are collected; segments; a database's expired pages and snapshots; pins | | Nobody | Whole, but they now end |
| Milestones | 0.2 | Takeovers of a damaged log | Whole: under a second for a day's |

The time marks were not in the report. A day of `SELECT now()` on one node would have made every listing of the nodes take 43 s.

## The options for one who knows no position

| | |
|---|---|
| Only what logs say of a term | A node that paid once, hours ago, names a position from then. And nothing says where truncation points are |
| Search with listings that are cut off by a longer prefix | Deleted and unwritten stretches are both empty, so only their timing tells them apart |
| Number keys downwards | A listing still runs on into the markers unless its page is full, and old clusters' keys run upwards |
| **A signpost: one key, rewritten every 256 positions** | One PUT in 256. Waiting for it added a round trip to every failover, so it is read beside a listing from the best position that we know, and the first to end counts |

A signpost is only a hint. A listing that shows no object is repeated 64, 4,096, ... positions lower, and in the end from the start.
`models/decision_log.py` lets a listing begin anywhere, and catches `empty-is-nothing`.

## Slow listings

A slow listing cannot be told from a lost one, so "no copies" could not be taken to the letter: a lost LIST would stop a recovery for ten minutes.
It gets its one hedge. While other listings are answered, the next copies come at 2.5, 10, 40 and 160 s, in place of one each second.
If someone is waiting for it they came at least every 10 s, [which was too seldom](bug-a-lost-listing-was-waited-for.md). The listing of the nodes is repeated as before.
Our first rule also held back a listing whose copies had all gone into an outage, once any other was answered. A node then could not see its peers for 20 s,
which `an_outage_of_the_whole_bucket_is_not_taken_for_a_slow_server` found. Only a copy that was sent among answers counts now.
The first attempt is kept for ten minutes. S3 answers with empty pages and a token, and attempts now share that token.

## Tests

The stories `every_node_restarts_among_delete_markers`, `the_time_is_told_among_delete_markers` and `signposts_point_past_the_end`, each with
a mistake in `listings.toml` that takes the fix out. `a_slow_listing_is_neither_given_up_nor_copied_again_and_again` and
`a_listing_keeps_its_place_among_empty_pages_when_a_request_fails`. `--versioning` gives the local bucket markers.

Behind a proxy that charged for four hours of markers, three real nodes served again 9 s after a restart. We have not run it on MinIO or S3.
