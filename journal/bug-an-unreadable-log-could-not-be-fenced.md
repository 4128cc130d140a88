# A database whose last owner's log was unreadable could not be dropped

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** With one object of a dead node's log damaged, `DROP DATABASE` was refused like any other statement, so the name was lost until the object was restored.

**Cause.** That node may be alive, so it must be fenced first, and only a whole recovery did that. Without the truncation point, nothing even said where its next position was.

**Fix.** A drop can now fence a log without reading it. Before a writer deletes past a multiple of 512, it stores an empty *milestone* with that number. Its next position is then within 512 of its
newest milestone, or follows its last batch. The drop seals all of those and four windows more, until a listing shows none free and the milestone unchanged, and waits out a read lease.
It publishes nothing, so the log's other databases can still be recovered once the object is restored.

We also thought of never deleting a log's last batch. That would keep a dropped database's rows in the bucket.

**Cost.** One PUT in 512 batches, and about 600 for the first such drop from a log. The log of an earlier build has no milestones, so such a node must not be running.

**Tests.** `a_database_whose_last_payment_cannot_be_decided_can_be_dropped`, `a_drop_fences_an_owner_whose_truncation_point_is_damaged`, and
`whichever_object_is_lost_or_damaged_a_database_is_right_or_names_it_and_can_be_dropped`.
