# TLS between nodes, with one raw key in the bucket

Kind: decision. Area: security. Status: current.

## The problem

A peer can run any statement on any database, so peers must be authenticated, and rows must not cross the network in the
clear. The bucket is all that a node knows of its cluster, and there should be nothing else to set up.

## Options

Only the last was built.

- A certificate in the bucket. It has an expiry date and is checked against a clock, and our clocks may be minutes or
  years out. It also takes a library to make one.
- A Noise handshake on a shared secret. It saves the signatures, but we would write the record layer ourselves.
- TLS 1.3 with a raw Ed25519 key (RFC 7250) that both ends prove. rustls is already there for clients.

It wraps `host::Network`, so the node's code and the simulator know nothing of it. A failed handshake is `Unreachable`,
never `Refused`, which would let a stranger on a reused port have a living node given up.

The price: the key is as readable as the data, so a read-only credential and a route to a peer port can write.

## Measured

`cargo run --release -p node --example peer_security`: CPU of both ends together, two runs on a saturated machine.

| | Plain | TLS |
|---|---|---|
| A call of 700 bytes and its reply of 200, alone in their packets | 6.0 and 5.6 us | 10.4 and 7.3 us |
| A connection, 199 dialing at once | 48 and 38 us | 377 and 314 us |

So a forwarded transaction pays 2 to 4 us. In a `perf` profile of a node under `bench`, rustls and its cryptography were
2.6% of the samples, with the signing of bucket requests counted in. Worked out from the table, and not run: when 200 nodes
start together, each spends about 70 ms on handshakes.

## Found on the way

- Dialing bound its socket first, which takes a port for that connection alone. 200 nodes on one address need 39,800, and
  Linux offers 28,232. We saw it as "address in use" in unrelated tests. It now binds only when that changes the source.
- The peer port's backlog was 128, under the 199 that dial at once.
- The example hung at first: it did not flush, and TLS may hold written bytes back. The node always flushed.
