# A reader of the bucket could write through a peer port

Kind: bug. Area: security. Status: fixed.

**How it showed.** Peers asked only for `cluster/key`, which the read-only credential of `status` can fetch.

**Options.** We ask of a bucket nothing that keeps a secret from a reader, so the proof has to be a write.

| Option | Cost | Verdict |
|---|---|---|
| A secret beside the bucket, such as the administrator's password | One more thing to set up, and to keep equal | The bucket is all that a node knows |
| The callee names a nonce, and the caller stores it | A PUT and a GET for each connection: 39,800 of each among 200 nodes. No reconnection while the bucket is out | No |
| A public key in each heartbeat | A GET for each pair, and no peer can be met while `nodes/` is refused | No |
| A public key for each process, in an object's name | One PUT for each start. A node lists once when it meets a new process, four times a second at most | Chosen |

Both ends sign the TLS session's exported secret, so a reader who stands between two nodes cannot pass a proof on, and one who listens at a dead node's address cannot pass for a sequencer.

My first draft ended with a verdict from each side. That made the first frame a round trip later, and detours allow only for the handshakes that there were. Now the callee's proof travels with its first frame, and a refusal is a closed connection. Whoever is refused lists the keys, and so notices that its own is lost.

**Readers** keep what the tools use. Their requests are rebuilt from a few fields rather than checked, so a new field is closed to them by default. Every frame carries a clock, which a reader could have set to the year 300,000, so theirs is dropped. A backup's moment needs none: an owner asks its peers before it calls a moment future. The simulator's backups now run as readers.

**An upgrade.** Nothing new is sent or stored before format 14. Nodes hear of the raise at different moments, so either end may ask: the caller by ALPN, and the callee with its first byte. The other then reads the format from the bucket, and registers. Connections that are open at the raise are left alone. Closing them would fail commits in flight, and whoever held one could already have made itself an administrator.

**Failover.** A node that is cut from the bucket cannot check a process that it has never met, and reaches it by a relay. Those that it knows need no bucket. **Copies.** A node on a copy of the bucket is no longer trusted by the original's.

**Tests.** `a_reader_of_the_bucket_changes_nothing_through_a_peer_port`, and those in `node/src/rpc/writers.rs`.
