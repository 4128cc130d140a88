# A second reading of the tests that changed with shared locks and priced moves

Kind: check. Area: testing. Status: done.

A model which wrote none of the changes read them, from 9e25c934 to c4759014, and ran nothing. It read each existing test, story, deliberate mistake and harness that changed, and each new test that a later commit changed. So it has not seen that any mistake is still caught.

Most are as strict, or follow documented behaviour. The first eight rows are weaker. Nothing that is stored or sent takes a new shape before format 15.

| Test | Verdict | Why |
|---|---|---|
| The wave test in `handovers.rs` | **Weaker** | Seed 1 had 80 databases of up to 600 rows and a limit of 0.6 s. It now has 240 of up to 90 rows, and 1 s. The new load is a fair addition, but the old one is left with one seed, and so one link speed. Keep both. |
| `a_busy_database_arrives_with_the_pages_that_it_is_changing` | **Weaker** | It went from 1,000 writes a second to 3,000, in the commit that puts a move off only for a very busy group. Its limit is the same, but a database at 1,000 may now arrive cold unnoticed. Keep both rates. |
| `a_machine_that_has_recovered...` | **Weaker** | It lost `is_large` and kept its figures. It no longer checks when owners beyond memory are spread again, for which docs/deploy.md has a rule of its own. |
| `no_weather_moves_more_to_cold_caches_than_the_budget` | **Weaker** | Spells of 5, 30 and 200 s became 30, 200 and 400. The longer ones are needed to spend the budget, but weather that changes every few seconds is no longer tried. |
| `a_slow_payer_holds_a_busy_database_for_two_hops` | **Weaker,** and since put back | Its other clients were removed, in a commit about the map, on a wrong guess at why 6 seeds of 150 failed. It had been timing logins too. |
| Eight stories that now run only without shortcuts | **Weaker** for format 15 | They are the three audits of half a prepare, `two_writes_overtake_an_audit`, the sleeping coordinator, the feed's late prepare, and the two about handing a payment back. Each is as strict for the old path, but none tries the path that a payment now usually takes. The entry on sharing admits this for five of them. |
| The mistake `no-second-plan` | **Weaker** for format 15 | It moved to the twin without shortcuts. Nothing shows that it is caught with them. The story itself runs both ways. |
| `a_drill_is_promoted_beside_the_standby` | **Weaker** | Its third refusal was of the standby's own bucket under another name. It is now of an empty bucket. An alias is rightly accepted, but so is a copy: see below. The other three refusals are as they were. |
| `lateness_that_goes_from_machine...` | Rightly changed | In memory it is as strict. Beyond memory it now demands that a spell of 20 s moves nothing, as documented. Its bounds on nodes used up are then met trivially, and the next row's test has that job. |
| `spares_that_are_late...`, `data_beyond_memory...`, `the_budget_goes_to_the_latest` | Rightly changed | They follow the documented two minutes and the budget of an eighth. All figures are still exact, and the first two also forbid an early move. `data_beyond_memory` is a planner's case, and no story has that name. |
| `a_cluster_that_has_data...` | Rightly changed | It now holds only after an upgrade, with the same figures. A cluster that starts with data has the next case. We did not find that difference in docs/deploy.md. |
| `databases_that_open_before_the_first_map...`, and the deleted `data_far_beyond_all_caches...` | Rightly changed | The measure of reuse was taken out again. Sixteen owners became the documented forty, and the case now also demands a single map. |
| The planner's harness | As strict | It hashes the nodes' own ids, since the planner now counts moves by them. Groups fall differently, but no limit was widened for that. |
| `a_late_alarm_does_not_wake...` | As strict | It sends the same two false alarms, and checks that the thread woke by the real call. The scheduler's other tests moved, with the same figures. |
| `hidden_rows.rs` | Stricter on the whole | It has more deeds, ways and uses, and the same verdict. `peek` and `spy` lost their `SET search_path`, so that a deed can change the path, and that form of them is no longer tried. Two new ways were replaced: a namesake of `initcap`, which is documented as refused, and an operator `<` on `varchar`. So no way there rivals a built-in operator. |
| The standby's copy test | Stricter | The old case is kept, with the real standby on a server of its own. A copy that is behind is added, and one that lacks nothing is a known bug. |
| `promote_somehow`, and the standbys' harness | As strict | It takes a turn where it made a claim, as `promote --force` now does. There must still be exactly one writer and a successor, and standbys of one name are added. |
| `chaos --standby --force`, and `--apart` | Stricter | The first keeps its seed and checks. The second has the same seed, excuses no time, and needs `ship` to end. It fences only after the load has ended, and takes any error for a refused write. |
| The casts of payments and chains, and the four rewinds | As strict | The casts follow the new coordinator. The rewinds run both ways. The other stories that use those casts run only with shortcuts, so the old path has less beside `storm_without_shortcuts`. |
| The other existing mistakes | As strict | Their edits follow renamed or moved code, and make the same mistake in the same story. None was deleted. |
| Four known bugs that became tests | Rightly changed | The `setval` test keeps its old case, which must succeed. The overload must be visible, the platform's path gets 42501, and a call that writes beside a set may get the documented refusal. |
| `models/standby.py` | Stricter | It keeps its old faults and mistakes, and adds turns, copies and interruptions. It excuses having no writer only where the one real standby is lost. |
| The bench's load of old invoices | No fault test | It has 100 transactions at once, and not 200. That is set-up, but a load which stood still at 176 is no longer tried. |

## One thing to try

`Succession::expect` knows a bucket by its pairing's id, which a copy shares. So by our reading, `ship` to a copy of a standby needs no `--additional`, and the copy becomes a second standby. docs/standby.md says that a second is refused. The drill's story used to catch this.

## Beside e8630075

These all wait for format 15: `LockAnd` and its replies, `ExpectNow`, `LookAtOtherRegions`, a map's heirs, pairings, turns and the successor's id, the merchants in a statement and in the rights, a dropped ledger's note, and the longer listing of neighbours. New variants come last, and a map without heirs has its old bytes.

These do not wait, and have shapes that e8630075 reads: a maker stays on record after a merchant's `REASSIGN OWNED`, a run after a `setval` asks for a position, and a handover sends other page numbers and smaller objects. `migrate` calls a new function, and goes on if a node lacks it.

Format 15 itself has changed since 9e25c934, in the successor, a primary's notes of its standbys, the suspects and that listing. It is unreleased, but a cluster that an earlier build has raised to 15 cannot be relied on to work with this one.
