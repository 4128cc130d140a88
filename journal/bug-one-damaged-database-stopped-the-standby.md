# One damaged database stopped the whole standby

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

- A copy of a damaged template could not be read, so no window was shipped. A sound merchant lost 234 of 234 payments in a forced promotion. One large copy on a narrow link did the same for a minute.
- One damaged manifest at the standby stopped applying, so no promotion ended.
- Nothing read an idle database at the standby, so a fence gave up its only sound copy.

A window was shipped and applied whole or not at all.

## The fix

There is one rule: **a change that cannot be had or applied becomes a stand-in with that change's stamp.** The stand-in gives XX001 and can be dropped. It is an ordinary change, so takeovers, the past and the promotion need to know nothing.
A note under `cluster/lacks/` tells the shipper, which sends the database again as of a later moment, a few pieces with each window. It stays unreadable until the last, which comes before its next change.

A database that the standby cannot open can take no stand-in.

| Option | Verdict |
|---|---|
| Give it up at once, as `DROP DATABASE` does | With the primary lost, that destroys a copy which one restored object would have brought back |
| Keep its changes aside, and apply them if it opens again | It needs a second store of windows, with its own tidying. Not built |
| **Its note keeps it closed, and it is given up only for a new image** | Chosen. Without the note, a restored object would bring back old rows with no error |

The model showed that a follower which has fallen behind a rival must not give a database up for its older image, so it looks at the mark first.

A fence now reads every page of the standby's snapshots, notes what is damaged, and waits until nothing is lacking that the primary can read.
To read only what the directories name was not enough: in 4 of 150 storms an owner had a newer snapshot that was damaged. So owners are asked too, where they can be reached.

At first the shipper put a gap before such a database's image. A storm found a second shipper doing that again after the first had mended it, just as the fence ended. The follower now does it, and only while the note is there.

A copy of over 32 MiB that is not half sent in 4 s is left out in the same way, but only while it has not changed, so no payment loses a half to it. Pieces start one at a time and double: what has been handed to a narrow link cannot be called back.

A second test, also by a model, found that a small, busy database never came back. To save appends, the applier passed over whatever came before a change, and so over an image of one piece. No story had written to a database while it was being sent.

## Cost

- A forced promotion can now hold a database that is unreadable, and the other halves of a damaged one's payments. Before, it lost everybody's commits from the damage on.
- A fence takes as much longer as reading the standby does, while the primary serves. It also waits for the last window to be applied before it closes the windows.
- A standby lists one folder for each database that it opens.
- A large database that is written while it is being sent still holds the others back, as a large load does.
- A group whose directory is lost with its copy still stops shipping, since nothing says which databases it had.
- It takes format 15. Before that, a fence refuses a damaged standby.

## Tests

`stories/standbys/damage.rs` has a story for each side, for the fence and for a slow copy, and a storm in which the standby keeps losing objects. Their mistakes are under "Damage" in `standby.toml`. The model's case is `damage`.
