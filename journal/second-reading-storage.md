# A second reading of the fixes for lost, damaged and stray objects

Kind: check. Area: testing. Status: done.

Someone who had written none of those fixes read them in order to break them.

## What broke

- [Dropping a damaged template destroyed its sound copies.](bug-a-lost-manifest-unpins-its-pages.md) Fixed.
- [A drop that could never commit gave up a damaged database, and its objects went at once.](bug-a-failed-drop-gives-up-a-damaged-database.md) Fixed.
- No commit waits for its database's witness, and a late repeat of an earlier one can replace it. A lost lease then undoes its epoch with no error, unless a snapshot or a recovered
  log shows it. So it does for a database that has not been opened since before there were witnesses. [Fixed.](bug-a-lost-lease-or-retention-record-went-unmissed.md)

## What held

- **Tried:** a drop that is read-only, in the past, rolled back to a savepoint, or followed by a bad SET gives up nothing.
- **Tried, once, on real processes:** a bucket that the last release wrote under payments and kills was verified, and opened. It then went through kills, drains and eager expiry, with most witnesses
  landing 6 s late, and through a backup on top of that release's, which was then served. No XX001 was given, and the balances added up.
  `verify` refused a few times just after every node was killed, while late writes were still landing. Where we kept its words, it said that the bucket was in use, and not that it was damaged.
- **By reading only:** each check for a loss reads its evidence before the listing that it doubts, or looks again. A drop gives up nothing before the last owner's log, with its payments, is decided.
  The witness holds no rows. The listing's parser takes namespaces, unknown elements, entities and empty results, and we ask for neither `encoding-type` nor a delimiter. Neither real S3 nor versitygw was at hand.
- A proxy's page that has status 200 *and* an ETag passes for an object. It fails its checksum, so it gives XX001 while it lasts, and no wrong rows.

## The three losses that nothing shows

The argument is sound for the objects as they are, and in any format for a log's very last batch, a term's very last decision and a retention record that nothing has yet followed. It claims too much beyond that.
These [have since been built](bug-a-lost-last-object-halved-a-payment.md):

- A batch could say how far its log was stored when it was sent. Of the last 16, only those that no later batch had seen stored could then go unmissed.
- No crash leaves a committed decision without one of its prepares. If a decision gave the furthest position that it relies on in each log, and recovery read the last decisions, half a payment would be an error.
- If a prepare named its transaction's other logs, recovery could find that one of them has noted a commit whose decision is lost, as `verify` does.

## The deliberate mistakes that were mended

Each still drops the rule that it did. This is by reading the edits.

| Mistake | Why it is the same |
|---|---|
| `pins-are-ignored`, `no-second-listing` | The same condition, under a new name |
| `snapshot-before-point`, `one-point-first` | The old edits stand. The new one turns off the check for a lost snapshot, which would make up for the dropped rule |
| `claim-by-index`, `claim-any-epoch` | The old edits stand. The new one turns off the witness, for the same reason |
