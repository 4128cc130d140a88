# A copy lost the manifest that it had pinned

Kind: bug. Area: storage. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A copy was acknowledged, and a minute later every read of it gave XX001. There was no fault. The retention was short, and the template was young and shared its group with others.

**Cause.** Expiry saved the listing of a shard's pins when it had listed no uploads, since whatever can be pinned has some. Packs broke that inference: no listing shows their members.
So the pinned manifest was deleted. When its pack was dissolved, the copy in there passed for garbage too, because a pinned manifest that is missing spared its pages and not itself.

**Fix.** Nothing is deleted before the pins have been listed. The listing is saved only when there is nothing to delete. A pinned manifest is spared even if it is missing under its own key, so a pack that still holds it gives it back.

**Cost.** One more LIST when a small database's manifest expires, and one fewer when a large one has nothing to delete. Nothing on a transaction's path.

**Tests.** `a_copy_outlives_the_packs_that_held_all_of_its_template`, the mistake `pins-need-uploads`, `pins-unlisted` in `models/pins.py`, and [`storm_of_lives`](a-storm-of-everything-that-deletes.md).
