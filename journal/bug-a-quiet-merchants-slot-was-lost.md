# A quiet merchant's slot was lost under a consumer that had every change

Kind: bug. Area: history. Status: fixed.

An independent test of the feed, run by a model, found that Debezium could not reconnect once its merchant had written nothing for as long as the retention. It confirms only the positions of changes, and ours count time.

A stream now stores the stretch in which it has found nothing to send, and for which publications. A consumer that asks for what follows the last row before that stretch goes on from its end. Any other still gets 55000.
The last two stretches are kept. With one, Debezium failed again: it reads a transaction to find its place, and then connects anew from its old offset.
Raising the slot's own position would be simpler, but Debezium refuses a slot that is ahead of its offset, and an unconfirmed transaction would be passed over.

It costs each stream a write to its slot every 10 s, which only those that confirmed keepalives made before.

The test is `a_slot_is_not_lost_while_its_consumer_has_every_change`.
