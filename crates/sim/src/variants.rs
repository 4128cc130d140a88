//! The deliberate mistakes that [`host::broken`] can switch on, and a story that catches each.
//!
//! They test the tests: a rule whose absence no run notices is a rule that no run is checking.

pub struct Variant {
    pub name: &'static str,
    pub mistake: &'static str,
    pub story: &'static str,
}

macro_rules! variants {
    ($($name:literal: $mistake:literal, $story:ident;)*) => {
        [$(Variant { name: $name, mistake: $mistake, story: stringify!($story) }),*]
    };
}

pub const VARIANTS: &[Variant] = &variants![
    // Logs.
    "ack-with-gap": "acknowledge a position while an earlier one is unknown",
        the_owner_dies_with_a_gap_in_its_log;
    "taken-is-ours": "take a position that is taken for our own first try",
        a_deposed_owner_goes_on_serving;
    "unconfirmed-read": "answer a read without writing to the log",
        a_deposed_owner_goes_on_serving;
    "resend-confirms": "let a position that was first sent before a read confirm it",
        an_old_write_is_answered_after_the_seal;
    "read-past-deferred": "answer a read of a version whose entry is still waiting for its upload",
        the_owner_dies_during_an_upload;
    "collect-staged-early": "collect the objects of a large transaction that no snapshot has passed",
        storm_of_large_transactions;
    "trust-own-seal": "step over others' seals, to the first position that was free",
        a_write_lands_after_its_log_is_collected;
    "no-point-recheck": "trust our final truncation point without looking for a newer one",
        a_sealer_sleeps_while_the_log_is_truncated;
    "no-second-listing": "trust a final truncation point because its key was the newest when listed",
        a_void_truncation_point_takes_a_freed_key;
    "snapshot-before-point": "choose the snapshot first, then read the truncation points",
        the_log_is_truncated_behind_a_listing;
    "missing-is-end": "take a missing segment for the end of the log",
        a_sealed_log_is_collected_before_its_segment_is_read;
    "truncate-past-seal": "truncate a dead log past its seal, and delete all below",
        a_write_lands_after_its_log_is_collected;
    "delete-seal": "delete a seal with the rest of its log",
        a_write_lands_after_its_log_is_collected;

    // Leases and snapshots.
    "claim-without-seal": "take the first free position for the end of a log, without sealing it",
        a_deposed_owner_goes_on_serving;
    "claim-any-epoch": "on losing a claim, take the next epoch",
        two_successors_claim;
    "last-log-only": "replay only the previous epoch",
        storm;
    "one-point-first": "read only the previous holder's truncation point before choosing the snapshot",
        a_sealed_log_is_collected_before_its_truncation_point_is_read;
    "unnamed-segments": "delete segments before publishing the truncation point that no longer names them",
        the_owner_dies_before_its_next_truncation;
    "no-confirm": "delete pages without confirming",
        a_deposed_owner_collects_under_its_successor;
    "confirm-then-list": "confirm before the snapshot that fixes the list of garbage",
        a_deposed_owner_collects_under_its_successor;
    "inherited-snapshot": "collect against a snapshot of an earlier epoch",
        a_deposed_owner_publishes_a_snapshot;
    "list-own-upload": "take our own uploads for garbage",
        storm;
    "order-by-version": "order snapshots by their count, not by their epoch",
        storm;
    "replay-handed-epoch": "look for the end of an epoch that was handed over in its log",
        a_handover_is_slow_to_land;
    "adopt-again": "adopt a lease that names us, though we have held it before",
        a_handover_is_slow_to_land;
    "serve-until-stored": "go on serving while a handover's outcome is unknown",
        a_handover_is_slow_to_land;
    "collect-after-handover": "go on collecting a shard that was handed over",
        a_handover_is_slow_to_land;

    // Cross-shard commits.
    "no-empty-prepare": "a participant that only read votes, but appends nothing",
        an_audit_sees_half_a_prepare;
    "read-last-settled": "read the last settled version, not the tip",
        participants_miss_their_decisions;
    "error-does-not-wait": "a failed transaction tells at once what it saw",
        a_decision_comes_too_late;
    "vote-skips-aborted": "a vote names only a prepare whose decision is unknown",
        an_abort_overtakes_an_early_vote;
    "vote-before-durable": "vote as soon as the prepare is appended",
        the_owner_dies_with_a_gap_in_its_log;
    "reuse-versions": "a rewind takes its version numbers back",
        a_decision_comes_too_late;
    "prepare-without-lock": "accept a prepare whose lock has lapsed",
        a_coordinator_sleeps_on_its_lock;
    "no-second-run": "refuse the prepare of a lock whose version was rewound",
        a_wave_of_aborts_dies_out;
    "first-answers-stand": "run a part again after a rewind, and give its first answers",
        a_wave_of_aborts_dies_out;
    "second-run-may-fail": "prepare a part that failed on its second run, and not its first",
        a_debit_outlives_its_funds;
    "second-run-may-succeed": "prepare a part that failed on its first run, and not its second",
        a_duplicate_outlives_its_original;
    "no-second-plan": "grant a lock to a payment that took this shard for quieter than it is",
        a_wave_of_aborts_dies_out;
    "impatient-heirs": "do an errand ourselves if it takes 5 s, however slow the bucket",
        successors_share_a_weaker_bucket;
    "endless-chains": "go on preparing on a shard that has long been stalled",
        a_participant_cannot_read_a_term;
    "no-sounding": "take one key that hangs for the loss of the bucket",
        one_key_of_a_dead_log_hangs;
    "no-lock-order": "each coordinator locks in an order of its own, and waits for ever",
        storm;

    // The decision log.
    "list-before-dependency": "list whatever has all its votes, whatever it depends on",
        storm_of_aborts;
    "ignore-other-terms": "leave a dependency in another term out of a vote",
        aborts_across_terms;
    "listed-is-commit": "announce a commit before its object is stored",
        all_die_before_a_decision_lands;
    "list-expired": "list a transaction that has expired",
        a_payment_expires_as_it_is_proposed;
    "expire-listed": "let a transaction expire though it is listed",
        a_payment_expires_as_it_is_proposed;
    "one-seal": "take one seal for the end of a term",
        a_decision_lands_after_its_term_is_sealed;
    "no-last-listing": "trust our seals without listing the term again",
        a_sealer_sleeps_while_its_term_is_trimmed;
    "delete-last-decisions": "trim a term's last object too",
        participants_miss_their_decisions;
    "delete-term-seals": "trim the seals after a term's last object",
        a_decision_lands_after_its_sequencer_is_collected;
    "endless-trust": "wait for a sequencer that answers, though it cannot write",
        a_sequencer_loses_the_bucket_in_mid_payment;

    // Sessions.
    "reread-in-doubt": "after an unknown outcome, read the transaction's later messages again",
        conversations_follow_the_model;
    // Sequences.
    "grant-above-ceiling": "grant a sequence value at once though no settled ceiling is above it",
        a_reservation_dies_with_its_owner;
    "era-outlives-owner": "go on from a recovered counter without skipping to its ceiling",
        a_reservation_dies_with_its_owner;
    "era-outlives-rewind": "go on from a rewound counter without skipping to its ceiling",
        a_reservation_is_rewound;
];
