# A transaction with the last serial never expired

Kind: bug. Area: committing. Status: fixed.

`mutated_messages` hung on seed 10. A mutation had given a prepare the serial 2^64 - 1. A set of transactions keeps ranges whose ends are exclusive, so it could not hold that one.
The sequencer let it expire, did not find it among the expired, and reported no decision, for ever. Its database then took no writes.

A range that ends at the last number now includes it. No coordinator can count that far, so only a damaged message could cause this.
