# A payment was refused for 20 s beside large transactions

Kind: bug. Area: committing. Status: open.

The simulator found it in one fresh sweep of all the long storms on bf7107f3. Every other seed passed.

```sh
cargo run -p sim -- --story storm_of_large_transactions --seed 41002370
```

While one node was faulty, a payment through a healthy one did not commit within 20 s. Its last refusal was 40001, since it depended on a transaction that was aborted.
The cause has not been traced, and no story steers into it, so it has no test. Replay it on that commit.
