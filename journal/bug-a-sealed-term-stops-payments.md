# A sealed term stopped large payments for good

Kind: bug. Area: committing. Status: fixed.

**How it showed.** The sequencer was 280 ms slow for 5 s. Afterwards every payment of 100 KB that it coordinated got 40001, until some small payment came by.
While it stayed slow, it began term after term, and its peers sealed each: ten in 11 s, in one storm.

**Cause.** A sequencer finds seals only by writing. A participant that had sealed the term dropped each large prepare at once, and said only "rewound", so nothing was
proposed and nothing written. And a sequencer that did meet the seals began the next term for whoever asked, itself included.

**Fix.** `Reply::Sealed` names the term. A participant gives it in place of a vote, and a sequencer in place of a new term, unless the asker already knows. Whoever hears it
passes over that sequencer for 20 s, so two slow nodes do not take turns either. It costs nothing while no term is sealed. The peer format goes from 16 to 17.

**Tests.** `a_term_is_sealed_behind_its_sequencers_back` failed in 52 seeds of 60 before, and `a_slow_sequencer_does_not_succeed_itself` in 26.
