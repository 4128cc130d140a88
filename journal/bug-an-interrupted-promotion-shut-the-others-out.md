# An interrupted promotion shut the other standbys out

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test, run by a model.

`promote --force` got Ctrl-C just after it had named its standby as the primary's successor. Nothing was promoted, and the primary served on. But the other standby's shipper exited, and that standby was refused for good.

One object did two jobs: to keep two promotions from running at once, and to say for ever which had won. They are now two.

- A *turn* is a numbered object at the primary. Whoever finds another's watches it for 10 s by its own clock, and then takes the next.
- The *claim* is for good, and comes last. By force it follows the final window. With a fence it follows the seals.

To move the claim alone would have let two commands that run at once both promote, and the loser take writes until it noticed. To withdraw a claim would need the bucket of the standby that is lost.

No truth rests on the 10 s. A command that sleeps longer than that between its turn and its claim can lose to another, and its standby then retires itself, as one does that was forced during a cut.
After an interrupted command, the next promotion of another standby waits the 10 s, however much later it comes. A fence that is interrupted after it has stopped the primary still needs its own standby, or the manual's undoing.

At first a fence claimed only once its last window was applied, so that another standby could finish it. With the buckets 70 ms apart, that kept both clusters from writing for 1.5 s longer, and 3 seeds in 400 of `a_distant_standby_takes_over_without_loss` missed their 20 s. We first blamed a second claim after the final window, but to drop that gained nothing. It now claims while that window is shipped.

The stories are `an_interrupted_promotion_shuts_no_standby_out` and `two_standbys_are_promoted_at_once`, with the mistakes `claim-before-promoting` and `promote-out-of-turn`. The model's case is `two-in-reach`. It takes format 15.
