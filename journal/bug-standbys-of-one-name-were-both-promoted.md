# Two standbys of one name were both promoted

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test, run by a model.

Two standbys had one bucket name and prefix, on two servers. `promote --force` at the first never fenced the primary, and the second was promoted too. One key was paid on all three.

The primary noted each standby under its place, so the second replaced the first. That one then took the primary's bucket for another cluster's.

Each is now noted under its pairing's id. The successor is named by another number, which is drawn only when it claims the primary, and is kept twice in its own bucket. The pairing's id would not do: a copy of the bucket has it, and a standby from format 14 may have none.
A second standby now needs `--additional` even if it has the first one's name. One that is seeded again at the same address does not, as before.

The story is `standbys_of_one_name_are_told_apart`, and the model's cases are `two-standbys` and `copy`. It takes format 15. The note of a standby that has been replaced stays until it is deleted.
