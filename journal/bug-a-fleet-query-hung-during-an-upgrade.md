# A fleet query hung during an upgrade from format 14

Kind: bug. Area: release. Status: fixed.

Found by an independent test of the fixes of names, run by a model. No release had it.

`Gather` had gained a field before format 14 was released without it. So an owner of e8630075 could not read the request, and hung up, which also failed the writes on that link with 40003.
The field now travels as a new kind of request, which is sent only in format 15. `the_last_release_runs_beside_this_one_through_an_upgrade_and_back` reads a fleet table in the mixed cluster.

We had read the changes for such slips, and missed this one. We then compared the fields of every type that derives `Serialize` with those of e8630075. The others are renamed, appended to an enum, tagged or skipped.
