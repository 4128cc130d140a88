# Rights outlast an outage of the roles

Kind: decision. Area: security. Status: current.

**Problem.** Roles are rows of one database, and a node refused every role but `postgres` once its copy was 4 s old. So when the node that
owned that database paused, all 40,000 merchants were out for 10 to 14 s, though their own databases were well. An outside review measured
that on real processes, and the story `the_owner_of_the_roles_is_paused` failed in every seed that we ran.

While the roles have no working owner, nothing can be revoked, so the copy is as good as a read. The hard part is that a node which is cut off
sees the same silence, and for that node rights *can* be revoked elsewhere. Only the last option was built. The others are reasoned.

| Option | Why not, or what it costs |
|---|---|
| Trust the copy for 30 s, always | A node that is cut off would honour a revoked right for as long as it served anything |
| Make a REVOKE wait until every live node has heard | It keeps the 4 s, but an ordinary transaction would get a second commit protocol, and one paused node would hold up every change of roles |
| Read the roles from the bucket, without an owner | That is a takeover on each of 200 nodes, and without the seal it proves nothing |
| **Trust the copy for 25 s, if we reach the bucket and half of the cluster** | A revoke made on an owner that is cut off or overloaded can take about 30 s to hold everywhere |

A request waits half a second for the read, once. After that the node knows of the outage, and no request waits until a real read has succeeded.
A hint from the owner's memory does not end the outage, since a deposed owner can still give one.

**What we missed at first.** A node's first use of a grant [reads the roles](a-grant-is-for-one-database.md), and that read cannot be excused:
it is what keeps a removed merchant out of its successor's data. So a pooled connection that had not yet been used would still have failed. A login
now resolves the grant on its own database, which costs the first login of each role on each node two more round trips.

**Still out during such an outage:** new logins, and a node's first use of a grant on some other database.

```sh
cargo run -p sim -- --story the_owner_of_the_roles_is_paused --seeds 0..60    # no stall over 1 s, simulated
cargo run -p sim -- --story a_revoke_reaches_a_node_that_is_cut_off --seeds 0..60
cargo run -p mistakes -- catch rights-outlast-a-cut
```
