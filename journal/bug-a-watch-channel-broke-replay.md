# A watch channel kept seeds from replaying

Kind: bug. Area: testing. Status: fixed.

`a_seed_replays_exactly_on_any_thread` failed once groups came in. Two traces of one seed first differed in the order of expiry's listings.
Expiry waited for a truncation point on a tokio watch channel, which wakes its receivers in a random order. The lint forbade `watch::channel`, but this one was made by `Sender::new`.

It now waits on a `Notify`, and the lint also forbids `subscribe`. Real nodes were not affected.
