//! Stories that steer a cluster into one race each, which random faults would take long to find.
//!
//! A story fixes the order of a few requests and leaves the rest to the seed, so it outlives
//! changes to the code that a failing seed would not. Under some seeds it goes astray, and the run
//! is judged all the same. That it does reach its race is shown by the deliberate mistakes.

mod audits;
pub mod backups;
mod births;
mod bystanders;
mod carrying;
mod chains;
mod closings;
mod collection;
mod company;
mod conversations;
mod copies;
mod counters;
mod crowding;
mod crowds;
mod cursors;
mod dates;
mod deadlines;
mod draws;
mod errands;
mod expiry;
mod failover;
mod feed;
mod fences;
mod following;
mod functions;
mod gray;
pub mod groups;
mod handovers;
mod heaps;
mod indexes;
mod joins;
mod keys;
mod laggards;
mod ledgers;
mod lineages;
mod listings;
mod lives;
mod locks;
mod losses;
mod markers;
mod merging;
mod moments;
mod notifications;
mod observers;
mod ordering;
mod owners;
mod packs;
mod panics;
mod payments;
mod pins;
mod provisional;
mod reach;
mod reads;
mod references;
mod reruns;
mod revokes;
mod rewinds;
mod row_locks;
mod sealing;
mod sequencers;
mod sequences;
mod sharing;
mod sleepers;
mod staging;
mod standbys;
mod starvation;
mod strays;
mod takeovers;
mod tenants;
mod transfers;
mod verdicts;

use std::time::Duration;

use lab::history::{Action, Outcome, Shape};
use stores::Latency;

use crate::{
    Cluster, Halt, Point, Setup, Story, Trap, Verb, aborts, chores, cluster::list, delays, micros, millis,
    overload, past, secs, storm,
};

type Step<T = ()> = Result<T, Halt>;

macro_rules! stories {
    ($($module:ident::$name:ident in $prepare:expr,)*) => {
        [$(Story { name: stringify!($name), prepare: $prepare, play: |it| Box::pin($module::$name(it)) }),*]
    };
}

// A constant would be compiled again, with every story, in each program that names it.
pub static STORIES: &[Story] = &stories![
    storm::storm in |_| {},
    storm::storm_of_short_terms in |setup| setup.node.protocol.gaps_per_term = 0,
    storm::storm_at_the_usual_pace in storm::keep_no_history,
    storm::storm_of_errands in |_| {},
    storm::storm_of_large_transactions in staging::stage_everything,
    errands::aborts_across_terms in errands::aborts_end_terms,
    errands::delays_across_terms in errands::delays_end_terms,
    storm::storm_of_lasting_faults in storm::make_faults_last,
    storm::one_lasting_fault_replaces_no_other_node in storm::make_faults_last,
    storm::storm_of_sick_nodes in storm::make_room_for_verdicts,
    chores::storm_with_chores in |setup| setup.memory_bytes = 512 << 10,
    delays::storm_of_delays in delays::prepare,
    storm::storm_without_shortcuts in |setup| setup.node.takes_shortcuts = false,
    aborts::storm_of_aborts in aborts::prepare,
    audits::storm_of_audits in audits::prepare,
    joins::storm_of_joins in |_| {},
    joins::storm_of_sums in joins::prepare_for_sums,
    joins::a_sum_opens_only_the_databases_that_have_changed_since in joins::prepare_to_close,
    joins::a_table_appears_before_a_statement_that_passed_it_over in |_| {},
    references::storm_of_references in |_| {},
    sharing::storm_of_shared_reads in |_| {},
    sharing::storm_of_rates in |_| {},
    sharing::a_shared_database_changes_beside_a_slow_log in trio_of_owners,
    sharing::a_shared_database_changes_after_its_owner_has_died in trio_of_owners,
    sharing::a_change_to_a_shared_database_dies_with_its_owner in trio_of_owners,
    sharing::a_zombie_keeps_its_copy_of_a_shared_database in trio_of_owners,
    sharing::a_zombie_with_a_damaged_log_keeps_its_copy_of_a_shared_database in eager_trio_of_owners,
    sharing::a_node_with_a_copy_of_a_shared_database_loses_its_heartbeat in trio_of_owners,
    sharing::a_transaction_looks_a_rate_up_and_then_writes in watched_trio,
    sharing::an_open_transaction_is_older_than_its_nodes_copy in watched_trio,
    past::storm_of_the_past in |_| {},
    past::storm_of_past_databases in |_| {},
    past::storm_of_copies in |_| {},
    past::storm_of_copies_and_large_transactions in staging::stage_everything,
    feed::a_storm_is_fed in feed::keep_history,
    feed::a_storm_of_large_transactions_is_fed in |setup| {
        feed::keep_history(setup);
        staging::stage_everything(setup);
    },
    feed::aborts_and_late_prepares_are_fed in |setup| {
        aborts::prepare(setup);
        feed::keep_history(setup);
    },
    feed::a_zombie_is_asked_for_its_changes in watched_trio,
    feed::a_prepare_is_late_for_an_idle_database in |setup| without_shortcuts(setup, watched_trio),
    feed::an_idle_zombie_is_asked_for_its_changes in feed::prepare_loner,
    feed::a_transaction_is_open_when_the_first_slot_is_made in watched_trio,
    overload::an_overload_ends_with_its_trigger in overload::prepare,
    overload::storm_on_a_finite_bucket in overload::prepare,
    copies::a_copy_of_a_copy_outlives_both in copies::keeping_nothing,
    copies::a_copy_is_copied_before_its_first_snapshot in copies::keeping_nothing,
    copies::a_pin_comes_too_late in copies::keeping_nothing,
    copies::a_lent_image_goes_while_pins_are_listed in expiry::keep_for_a_while,
    copies::an_owner_dies_between_its_pin_and_its_entry in copies::keeping_nothing,
    copies::a_write_overtakes_a_copy in copies::keeping_everything,
    copies::a_name_is_given_to_a_copy in copies::keeping_everything,
    copies::a_name_is_copied_from_itself_during_its_drop in copies::keeping_everything,
    backups::backups_are_killed_and_the_last_is_served in copies::keeping_everything,
    backups::a_backup_is_overtaken in copies::keeping_everything,
    backups::a_backup_outlasts_the_owners in copies::keeping_everything,
    keys::a_node_of_a_copied_bucket_changes_nothing_in_its_source in trio,
    standbys::a_storm_is_shipped in |_| {},
    standbys::a_storm_of_large_transactions_is_shipped in staging::stage_everything,
    standbys::a_storm_of_closings_is_shipped in closings::prepare,
    standbys::aborts_and_late_prepares_are_shipped in aborts::prepare,
    standbys::a_storm_ends_in_a_fence in |_| {},
    standbys::a_storm_ends_in_a_forced_promotion in |_| {},
    standbys::a_node_joins_as_its_cluster_is_fenced in copies::keeping_everything,
    standbys::a_gateway_has_not_seen_the_bar in copies::keeping_everything,
    standbys::a_role_is_changed_at_a_retired_owner in copies::keeping_everything,
    standbys::nodes_fence_the_old_primary in copies::keeping_everything,
    standbys::a_busy_shipper_fences in copies::keeping_everything,
    standbys::a_shipper_that_was_cut_off_takes_over in standbys::prepare_distance,
    standbys::a_primary_has_one_successor in |_| {},
    standbys::standbys_of_one_name_are_told_apart in |_| {},
    standbys::any_node_fences_the_old_primary in copies::keeping_everything,
    standbys::an_interrupted_promotion_shuts_no_standby_out in copies::keeping_everything,
    standbys::two_standbys_are_promoted_at_once in copies::keeping_everything,
    standbys::a_copy_of_a_standby_is_not_the_standby in copies::keeping_everything,
    standbys::the_primary_has_a_damaged_database in standbys::prepare_objects_of_their_own,
    standbys::a_damaged_standby_is_promoted_by_force in standbys::prepare_objects_of_their_own,
    standbys::a_damaged_standby_is_mended in standbys::prepare_objects_of_their_own,
    standbys::a_storm_of_damage_ends_in_a_fence in |_| {},
    standbys::a_slow_copy_holds_no_other_database_back in standbys::prepare_objects_of_their_own,
    standbys::the_standby_loses_what_was_shipped in standbys::prepare_objects_of_their_own,
    standbys::a_retention_is_taken_back in copies::keeping_everything,
    standbys::a_standby_has_the_roles_of_its_moment in copies::keeping_everything,
    standbys::a_standbys_owner_is_replaced_before_a_window in copies::keeping_everything,
    standbys::a_fence_is_cut_short in copies::keeping_everything,
    standbys::a_drill_is_promoted_beside_the_standby in copies::keeping_everything,
    standbys::a_distant_standby_takes_over_without_loss in standbys::prepare_distance,
    standbys::a_standby_is_read_while_a_payment_is_half_applied in copies::keeping_everything,
    standbys::a_follower_sleeps_through_the_promotion in copies::keeping_everything,
    standbys::a_standby_is_read_long_after_its_last_window in copies::keeping_everything,
    standbys::a_sleeper_creates_a_window_that_was_deleted in copies::keeping_everything,
    standbys::a_shipper_catches_up_in_slices in standbys::prepare_many_snapshots,
    standbys::a_standby_changes_no_page_itself in standbys::prepare_slow_purges,
    standbys::a_slot_follows_to_the_standby in copies::keeping_everything,
    standbys::a_forced_promotion_loses_every_slot in copies::keeping_everything,
    standbys::a_dropped_database_leaves_the_standby in copies::keeping_everything,
    standbys::a_distant_standby_is_seconds_behind in standbys::prepare_distance,
    failover::an_owner_is_killed in watched_trio,
    failover::an_owner_is_paused in watched_trio,
    failover::an_owner_is_cut_from_its_peers in watched_trio,
    failover::an_owner_is_cut_from_the_bucket in watched_trio,
    failover::a_write_to_an_owner_that_is_cut_from_the_bucket_is_soon_answered in watched_trio,
    failover::two_nodes_are_cut_from_each_other in watched_trio,
    failover::a_suspect_goes_on_committing in eager_trio_of_owners,
    failover::a_refusal_is_prompt_and_names_its_database in trio_of_owners,
    following::open_transactions_outlast_their_owner in following::prepare,
    following::row_locks_are_handed_over in following::prepare,
    sleepers::a_woken_node_runs_no_abandoned_write in trio,
    sleepers::a_healed_link_delivers_no_abandoned_write in trio,
    sleepers::a_healed_link_delivers_a_write_without_its_hang_up in trio,
    gray::one_nodes_bucket_is_slow in gray::prepare,
    gray::one_nodes_bucket_has_any_latency in gray::prepare,
    gray::one_nodes_bucket_slows_gradually in gray::prepare,
    gray::one_nodes_links_have_any_latency in gray::prepare,
    gray::one_nodes_links_carry_only_greetings in gray::prepare,
    gray::an_owner_is_slow_while_two_nodes_vanish in gray::four,
    gray::the_only_judge_meets_many_errors in gray::pair,
    gray::a_node_restarts_on_a_slow_path in gray::prepare,
    gray::an_isolated_owner_cannot_list_its_peers in gray::prepare,
    gray::nobody_can_dial_an_owner in gray::prepare,
    gray::one_nodes_bucket_is_a_little_slow in gray::prepare,
    gray::one_nodes_bucket_is_slow_for_a_spell in gray::prepare,
    gray::the_bucket_recovers_for_everyone in gray::prepare,
    gray::every_nodes_bucket_is_slow in gray::prepare,
    gray::most_nodes_buckets_are_slow in gray::seven_nodes,
    gray::one_nodes_uploads_fail in gray::prepare,
    gray::one_key_is_slow_for_everyone in gray::prepare,
    gray::the_bucket_is_erratic_for_everyone in gray::nine,
    gray::the_bucket_is_erratic_for_four_nodes in gray::four,
    gray::a_large_upload_crawls in gray::with_room_for_megabytes,
    gray::an_upload_is_lost_after_a_stall in gray::with_room_for_megabytes,
    gray::a_download_is_lost_after_a_stall in gray::with_room_for_megabytes,
    gray::the_bucket_blips_under_large_writers in gray::alone_with_room_for_megabytes,
    gray::nine_nodes_split_five_to_four in gray::nine,
    gray::the_owner_of_the_roles_is_paused in gray::prepare,
    gray::a_revoke_reaches_a_node_that_is_cut_off in gray::prepare,
    gray::a_revoke_reaches_nodes_that_are_all_cut_apart in gray::prepare,
    gray::a_revoke_reaches_half_of_a_cluster in gray::prepare,
    bystanders::time_goes_on_while_the_heartbeats_are_throttled in watched_trio,
    bystanders::time_goes_on_while_every_listing_fails in watched_trio,
    bystanders::a_wrong_date_comes_while_every_listing_fails in watched_trio,
    owners::storm_of_maps in owners::keep_changing,
    owners::storm_on_unsteady_hosts in owners::keep_changing,
    owners::spares_take_over_when_every_owner_fails in owners::two_of_six,
    owners::nodes_agree_again_after_a_mishap_of_the_map in owners::two_of_six,
    owners::a_map_that_cannot_be_read_stops_no_node in owners::two_of_six,
    owners::owners_follow_the_load in owners::one_of_six,
    owners::owners_are_added_for_data_that_outgrows_their_caches in owners::one_of_six,
    owners::a_late_owner_is_struck_off in owners::four_of_six,
    owners::owners_that_are_late_together_stay in owners::four_of_six,
    dates::commits_are_dated_rightly_after_an_outage in dates::prepare,
    dates::commits_are_dated_rightly_after_a_pause in dates::prepare,
    dates::a_node_whose_clocks_have_leapt_dates_nothing in dates::prepare,
    dates::a_frozen_node_follows_the_buckets_clock in dates::prepare,
    dates::the_buckets_clock_leaps in dates::prepare,
    dates::history_outlives_a_restart_while_the_buckets_clock_is_ahead in dates::prepare,
    dates::one_of_a_pair_vanishes_while_the_buckets_clock_is_slow in verdicts::pair,
    bystanders::idle_databases_open_while_the_heartbeats_are_throttled in |setup| {
        watched_trio(setup);
        (setup.node.snapshot_after, setup.node.clean_up_after) = (millis(500), millis(150));
    },
    bystanders::nothing_waits_for_a_node_that_stays_cut_off in watched_trio,
    bystanders::a_handover_does_not_wait_for_a_neighbours_upload in gray::with_room_for_megabytes,
    bystanders::a_leaving_node_stops_no_neighbour_of_a_load in gray::with_room_for_megabytes,
    bystanders::a_group_moves_though_its_manifests_are_slow in watched_trio,
    losses::the_end_of_a_log_is_harmed in losses::prepare,
    losses::the_bucket_loses_one_object in losses::prepare,
    markers::every_node_restarts_among_delete_markers in markers::prepare,
    markers::the_time_is_told_among_delete_markers in watched_trio,
    carrying::a_carried_batch_outlives_its_owner in trio,
    carrying::a_carrier_is_answered_late in trio,
    carrying::a_lone_write_is_hedged_on_a_new_key in watched_trio,
    markers::a_recoverys_listings_are_lost_for_a_while in watched_trio,
    markers::signposts_point_past_the_end in trio,
    markers::listings_from_wrong_signposts_are_answered_first in trio,
    strays::strangers_leave_keys_in_every_folder in trio,
    crowding::a_busy_nodes_link_is_cut_to_a_trickle in gray::alone_with_room_for_megabytes,
    crowding::a_node_joins_while_snapshots_are_late in crowding::loner_with_eager_snapshots,
    crowding::a_claim_is_lost_to_a_short_life in gray::alone_with_room_for_megabytes,
    transfers::loads_share_a_narrow_link in gray::with_room_for_megabytes,
    transfers::one_nodes_large_uploads_are_lost in gray::with_room_for_megabytes,
    transfers::a_long_log_is_read_over_a_narrow_link in gray::with_room_for_megabytes,
    transfers::a_long_tail_is_read_over_a_narrow_link in gray::with_room_for_megabytes,
    transfers::an_owner_dies_after_a_long_load_on_a_narrow_link in gray::with_room_for_megabytes,
    transfers::an_owner_leaves_amid_a_load_on_a_narrow_link in gray::with_room_for_megabytes,
    transfers::two_snapshots_are_stuck in transfers::alone_with_eager_snapshots,
    observers::an_owner_limps in gray::four,
    observers::an_owner_hardly_runs in gray::four,
    observers::a_distant_coordinator_is_waited_for in trio_of_owners,
    observers::every_node_limps in gray::four,
    observers::one_database_swamps_its_owner in |setup| {
        gray::four(setup);
        (setup.shape.databases, setup.work_is_free) = (24, true);
    },
    observers::a_clock_races_behind_a_cut in |setup| {
        gray::four(setup);
        setup.bucket_latency = Latency::millis(1, 10);
    },
    observers::a_clock_stops_while_creates_fail in gray::four,
    observers::a_paused_owner_soon_has_its_databases_again in gray::prepare,
    observers::nobody_can_reach_the_heartbeats in gray::prepare,
    observers::links_to_the_sequencer_falter_one_by_one in gray::nine,
    observers::the_last_heartbeat_of_a_pair_lands_late in gray::pair,
    reach::four_nodes_are_linked_in_a_line in gray::four,
    reach::one_nodes_heartbeats_are_throttled in gray::prepare,
    reach::an_owners_port_keeps_refusing in gray::prepare,
    reach::most_nodes_vanish_while_the_heartbeats_are_throttled in reach::two_to_four,
    reach::a_cluster_splits_while_the_heartbeats_are_throttled in reach::two_to_four,
    verdicts::a_delete_hangs_for_everyone in gray::prepare,
    verdicts::an_owners_links_become_very_slow in gray::prepare,
    verdicts::an_owner_stutters in gray::prepare,
    verdicts::an_owner_is_paused_for_two_seconds_at_a_time in gray::prepare,
    verdicts::a_node_stutters_while_it_leaves in gray::prepare,
    verdicts::half_of_the_nodes_stutter in gray::four,
    verdicts::an_owner_keeps_freezing_with_its_clock in gray::four,
    verdicts::several_nodes_keep_freezing_with_their_clocks in gray::four,
    verdicts::a_racing_clock_takes_no_slow_link_for_a_freeze in gray::prepare,
    verdicts::an_owners_creates_all_conflict in gray::prepare,
    verdicts::a_cordoned_node_is_left_with_the_databases in verdicts::eager_pair_and_spare,
    verdicts::a_handover_cannot_store_its_snapshot in verdicts::eager_pair_and_spare,
    verdicts::a_split_heals_except_around_the_last_owner in gray::prepare,
    verdicts::one_of_two_nodes_cannot_dial_the_other in verdicts::pair,
    verdicts::one_of_two_nodes_starts_behind_a_refusing_port in verdicts::pair,
    verdicts::one_nodes_calls_are_refused in gray::prepare,
    verdicts::the_one_link_of_a_pair_is_slow in verdicts::pair,
    verdicts::a_firewall_comes_between_a_pair in verdicts::pair,
    verdicts::one_nodes_clock_races in gray::prepare,
    verdicts::a_trio_with_slow_links_loses_a_node in gray::prepare,
    verdicts::a_clock_races_over_a_scarce_bucket in gray::prepare,
    verdicts::two_nodes_vanish_while_the_buckets_clock_stands in gray::prepare,
    verdicts::the_bucket_is_slow_for_most_nodes in gray::nine,
    verdicts::an_overload_moves_from_node_to_node in gray::nine,
    verdicts::a_server_of_the_bucket_runs_out_of_connections in verdicts::four_busy_owners,
    verdicts::an_owner_stays_stuck_after_an_outage in verdicts::five,
    sealing::the_owner_dies_with_a_gap_in_its_log in carrying::without_room,
    sealing::a_duplicate_is_found_in_a_gap in carrying::without_room,
    sealing::a_deposed_owner_goes_on_serving in trio_without_gets,
    sealing::a_deposed_owner_goes_on_serving_with_gets in trio,
    sealing::a_deposed_owner_is_asked_for_a_step in trio,
    sealing::a_deposed_owner_writes_past_a_slow_position in trio_without_gets,
    sealing::a_deposed_owner_writes_past_a_slow_position_with_gets in trio,
    sealing::writes_land_after_their_log_is_collected in trio_without_gets,
    sealing::writes_land_after_their_log_is_collected_with_gets in trio,
    sealing::an_old_write_is_answered_after_the_seal in trio_without_gets,
    sealing::an_old_write_is_answered_after_the_seal_with_gets in trio,
    sealing::a_write_lands_after_its_log_is_collected in trio,
    sealing::a_sealer_sleeps_while_the_log_is_truncated in trio,
    sealing::a_void_truncation_point_takes_a_freed_key in trio_without_gets,
    sealing::a_void_truncation_point_takes_a_freed_key_with_gets in trio,
    sealing::two_successors_claim in trio,
    sealing::two_successors_claim_by_the_index in trio,
    sealing::only_one_peer_gives_a_node_up in trio,
    collection::the_log_is_truncated_behind_a_listing in trio,
    collection::a_sealed_log_is_collected_before_its_truncation_point_is_read in pair_and_spare,
    collection::a_sealed_log_is_collected_before_its_segment_is_read in pair_and_spare,
    collection::the_owner_dies_before_its_next_truncation in trio,
    collection::a_deposed_owner_publishes_a_snapshot in trio,
    collection::a_deposed_owner_collects_under_its_successor in trio,
    expiry::two_deposed_owners_publish_rival_snapshots in expiry::with_unhurried_snapshots,
    expiry::a_dropped_database_is_erased in expiry::keep_for_a_while,
    expiry::a_dropped_database_is_erased_without_an_owner in expiry::keep_for_a_while,
    fences::storm_with_quick_gets in fences::make_gets_quicker,
    fences::a_fence_is_slow_to_be_stored in trio,
    fences::the_bucket_loses_one_copy_of_a_fence in trio,
    fences::old_gets_are_answered_after_the_fence in trio,
    fences::a_deposed_owner_cannot_read_its_fence in trio,
    fences::an_owner_cannot_read_its_fence in trio,
    fences::a_deposed_owner_reads_after_its_log_is_collected in trio,
    fences::a_cache_remembers_that_there_was_no_fence in trio_without_gets,
    moments::a_moment_is_read_where_gets_confirm in moments::prepare,
    provisional::storm_of_provisional_answers in |_| {},
    provisional::provisional_answers_are_aborted in aborts::prepare,
    provisional::a_provisional_answer_is_lost_with_its_owner in watched_trio,
    provisional::a_provisional_answer_comes_from_a_deposed_owner in watched_trio,
    provisional::provisional_answers_show_half_a_payment in watched_trio,
    provisional::a_provisional_reader_ends_before_what_it_saw_is_stored in watched_trio,
    provisional::an_error_is_never_provisional in watched_trio,
    provisional::a_search_for_free_rows_is_never_provisional in watched_trio,
    provisional::a_right_is_never_provisional in watched_trio,
    provisional::a_lent_row_is_never_provisional in watched_trio,
    provisional::a_setval_is_never_provisional in watched_trio,
    provisional::a_deposed_owner_is_asked_provisionally_after_a_revoke in watched_trio,
    reads::storm_with_leased_reads in |setup| setup.reads = front::Reads::Leased,
    reads::a_deposed_owner_has_a_read_lease in reads::leased_trio,
    reads::an_owner_is_suspended_with_a_read_lease in reads::leased_trio,
    reads::each_style_waits_as_often_as_it_must in reads::steady_trio,
    closings::storm_of_closings in closings::prepare,
    closings::storm_of_closed_copies in closings::prepare,
    closings::storm_of_the_closed_past in closings::prepare,
    closings::twins_come_and_go_and_are_closed in closings::prepare,
    packs::storm_of_packs in packs::prepare,
    packs::storm_of_packs_and_copies in packs::prepare,
    groups::storm_of_neighbours in groups::crowd_a_group,
    groups::a_deposed_owner_is_asked_for_a_new_name in trio,
    handovers::a_handover_is_slow_to_land in loner_and_spare,
    handovers::a_newcomer_is_told_who_holds_its_shards in loner_and_spare,
    handovers::a_shard_arrives_at_a_node_that_is_leaving in loner_and_spare,
    handovers::decisions_arrive_out_of_order_at_a_handover in trio,
    handovers::a_node_with_many_databases_leaves in handovers::pair_with_many_databases,
    handovers::a_mark_lands_after_it_was_taken_back in trio,
    takeovers::first_answers_take_few_round_trips in takeovers::prepare_to_count,
    takeovers::a_restarted_node_gets_its_database_back in watched_trio,
    takeovers::an_index_names_a_snapshot_that_has_expired in takeovers::prepare_to_expire,
    takeovers::an_index_is_older_than_its_databases_last_owner in watched_trio,
    payments::a_decision_comes_too_late in trio,
    payments::a_decision_lands_after_its_term_is_sealed in trio,
    payments::a_decision_lands_after_its_sequencer_is_collected in trio,
    payments::all_die_before_a_decision_lands in trio,
    payments::a_sealer_sleeps_while_its_term_is_trimmed in eager_trio_of_owners,
    payments::a_payment_expires_as_it_is_proposed in trio,
    payments::participants_miss_their_decisions in trio,
    payments::an_abort_overtakes_a_vote in trio,
    payments::an_audit_sees_half_a_prepare in |setup| without_shortcuts(setup, trio),
    payments::an_audit_sees_half_a_durable_prepare in |setup| without_shortcuts(setup, trio),
    payments::an_audit_that_writes_sees_half_a_prepare in |setup| without_shortcuts(setup, trio),
    payments::an_audit_outruns_a_decision in trio_of_owners,
    payments::two_writes_overtake_an_audit in |setup| without_shortcuts(setup, trio),
    payments::a_coordinator_sleeps_on_its_lock in |setup| without_shortcuts(setup, trio),
    payments::a_savepoint_comes_between_a_count_and_an_error in trio,
    payments::each_part_is_larger_than_the_cache in trio,
    rewinds::an_abort_overtakes_an_early_vote in trio_of_owners,
    rewinds::a_duplicate_outlives_its_original in trio_of_owners,
    rewinds::a_debit_outlives_its_funds in trio_of_owners,
    rewinds::an_answer_outlives_what_it_saw in trio_of_owners,
    rewinds::an_abort_overtakes_an_early_vote_without_shortcuts in |setup| without_shortcuts(setup, trio_of_owners),
    rewinds::a_duplicate_outlives_its_original_without_shortcuts in |setup| without_shortcuts(setup, trio_of_owners),
    rewinds::a_debit_outlives_its_funds_without_shortcuts in |setup| without_shortcuts(setup, trio_of_owners),
    rewinds::an_answer_outlives_what_it_saw_without_shortcuts in |setup| without_shortcuts(setup, trio_of_owners),
    rewinds::a_dropped_entry_outlives_a_snapshot in eager_trio_of_owners,
    chains::connections_are_reset_under_a_chain in distant_trio,
    errands::a_recovery_owner_cannot_read_a_log in errands::busy,
    errands::one_log_hangs_and_another_node_dies in errands::busy_four,
    errands::a_recovery_owner_is_stuck_on_a_distant_bucket in errands::distant_eight,
    errands::an_owner_of_many_dies_on_a_slow_bucket in errands::many_on_a_slow_bucket,
    merging::merged_writes_meet_duplicates_payments_and_a_death in merging::prepare,
    merging::queued_writes_wait_for_a_locked_row in merging::prepare,
    merging::queued_writes_keep_to_their_write_rate in merging::prepare,
    chains::a_proposal_is_lost_with_its_connection in trio_of_owners,
    chains::a_voter_dies_before_its_prepare_is_stored in trio_of_owners,
    chains::an_abort_is_lost_with_its_connection in distant_trio,
    chains::a_long_chain_is_decided_at_once in distant_trio,
    chains::a_chain_outlasts_every_deadline in watched_trio,
    chains::a_coordinator_loses_the_bucket_in_mid_payment in watched_trio,
    chains::a_sequencer_loses_the_bucket_in_mid_payment in watched_trio,
    chains::a_sequencer_stores_no_decision in watched_trio,
    chains::a_participant_cannot_read_a_term in trio_of_owners,
    chains::one_decision_hangs_for_ever in watched_trio,
    sequencers::the_sequencer_is_killed in crowds::prepare_nearby,
    sequencers::the_sequencer_is_paused in crowds::prepare_nearby,
    sequencers::the_sequencer_is_cut_from_its_peers in crowds::prepare_nearby,
    sequencers::the_sequencer_is_cut_from_the_bucket in crowds::prepare_nearby,
    sequencers::the_sequencer_shuts_down in crowds::prepare_nearby,
    sequencers::the_busiest_coordinator_is_paused in crowds::prepare_nearby,
    sequencers::the_stall_is_short_whichever_node_fails in crowds::prepare_nearby,
    sequencers::a_node_that_is_cut_off_seals_no_term in sequencers::prepare_payers,
    sequencers::the_sequencers_bucket_slows_gradually in sequencers::prepare_payers,
    sequencers::peers_are_220_ms_apart in sequencers::prepare_payers,
    sequencers::peers_are_700_ms_apart in sequencers::prepare_payers,
    sequencers::a_node_leaves_as_the_sequencer_is_paused in sequencers::prepare_payers,
    sequencers::the_cluster_splits_in_two in errands::eight,
    laggards::a_term_is_sealed_behind_its_sequencers_back in laggards::prepare,
    laggards::a_slow_sequencer_does_not_succeed_itself in laggards::prepare,
    laggards::large_payments_get_over_an_abort_beside_a_slow_node in laggards::prepare,
    laggards::large_payments_beside_a_slow_node_take_turns in laggards::prepare,
    laggards::payments_that_are_slow_at_opposite_ends_take_turns in trio_of_owners,
    laggards::a_slow_nodes_first_large_payment_is_not_aborted in laggards::prepare,
    laggards::a_slow_voter_is_waited_for in laggards::with_one_position_in_flight,
    laggards::a_voter_bears_with_its_own_large_log_writes in trio_of_owners,
    laggards::a_payment_outlasts_a_pause_of_the_bucket in trio_of_owners,
    starvation::payments_wait_for_a_node_that_keeps_stalling in trio_of_owners,
    starvation::no_abort_crosses_into_the_next_term in trio_of_owners,
    starvation::a_backlog_of_payments_starves_no_busy_database in starvation::far_apart,
    crowds::a_wave_of_aborts_dies_out in crowds::prepare,
    crowds::a_wave_of_aborts_dies_out_without_shortcuts in |setup| without_shortcuts(setup, crowds::prepare),
    crowds::few_go_to_the_bucket_for_a_stall in crowds::prepare,
    crowds::successors_share_a_weak_bucket in crowds::prepare_twenty,
    errands::one_key_of_a_dead_log_hangs in errands::eight,
    errands::a_recovery_owner_is_stuck in errands::eight,
    errands::the_recovery_owner_of_a_sleeper_is_stuck in errands::eight,
    errands::a_sleeper_wakes_while_its_recovery_owner_is_stuck in gray::four,
    errands::a_sequencer_shuts_down_during_a_recovery in crowds::prepare_twenty,
    errands::a_sequencer_is_slow_to_say_that_it_leaves in crowds::prepare_twenty,
    errands::a_sequencer_cannot_read_decisions in crowds::prepare_twenty,
    errands::a_sequencer_cannot_read in crowds::prepare_twenty,
    crowds::successors_share_a_weaker_bucket in crowds::prepare_twenty,
    crowds::plain_writes_pass_three_way_payments in crowds::prepare,
    conversations::conversations_follow_the_model in trio,
    conversations::statements_ask_their_session_amid_faults in trio,
    staging::the_owner_dies_during_an_upload in staging::prepare,
    staging::an_upload_hangs in staging::prepare,
    staging::a_large_payment_crosses_a_narrow_link in watched_trio,
    staging::a_large_payment_reaches_a_node_that_is_a_little_slow in watched_trio,
    staging::payments_reach_a_database_that_is_being_loaded in watched_trio,
    staging::small_writes_pass_a_load_in_the_log in trio_of_owners,
    staging::a_crowd_of_loaders_finds_the_link_narrow in watched_trio,
    staging::the_uploads_of_failed_payments_are_collected in staging::with_prompt_snapshots,
    staging::a_successor_collects_what_it_replayed in staging::with_roomy_manifests,
    births::a_database_is_created_behind_a_listing in trio,
    births::a_database_is_created_behind_a_savepoint in trio,
    moments::a_moment_outlives_the_node_that_read_it in moments::prepare,
    moments::a_moment_is_read_just_before_a_handover in moments::prepare_handover,
    moments::a_database_is_created_after_its_absence_was_read in moments::prepare,
    moments::a_moment_is_read_before_a_payment_aborts in moments::prepare,
    moments::moments_are_read_while_payments_cross in moments::prepare,
    company::a_crowd_pays_over_uneven_links in moments::prepare,
    company::a_crowd_pays_from_nearly_empty_accounts in moments::prepare,
    company::a_slow_payer_holds_a_busy_database_for_two_hops in trio_of_owners,
    company::a_stamp_is_lost_with_its_connection in trio_of_owners,
    moments::now_divides_the_writes_of_a_pool in moments::prepare,
    moments::the_time_is_asked_as_the_fastest_node_fails in moments::prepare,
    moments::the_time_is_asked_as_a_fast_node_joins_unheard in moments::prepare_handover,
    moments::a_fast_node_is_first_heard_while_the_time_is_asked in moments::prepare_handover,
    moments::now_outlives_every_node in moments::prepare,
    moments::the_time_is_told_without_a_node_that_is_cut_off in moments::prepare,
    moments::a_node_joins_as_the_time_is_marked in moments::prepare_handover,
    moments::a_node_is_cut_off_from_everything in moments::prepare,
    moments::the_past_waits_as_seldom_as_it_can in moments::prepare_to_count,
    moments::a_clock_is_a_year_ahead in moments::prepare,
    moments::a_moment_expires_under_its_reader in moments::prepare_expiry,
    ordering::a_slow_log_lags_behind_a_moment in moments::prepare,
    ordering::a_joint_snapshot_spans_a_moment in moments::prepare,
    ordering::a_slow_clock_hears_of_a_moment_late in moments::prepare,
    ordering::a_pause_lapses_before_all_have_heard in moments::prepare,
    ordering::a_prepare_arrives_after_its_moment in moments::prepare,
    ordering::a_prepare_arrives_after_a_read_has_gone_on in moments::prepare,
    lineages::names_are_copied_and_restored_at_random in lineages::prepare,
    lives::storm_of_lives in lives::prepare,
    listings::a_deposed_owner_is_asked_about_a_dropped_database in trio,
    listings::two_create_what_the_other_looked_for in trio,
    listings::the_first_grant_races_a_drop in trio,
    listings::twins_come_and_go in trio,
    listings::twins_come_and_go_in_a_storm in |_| {},
    conversations::a_statement_is_typed_by_an_outdated_schema in trio,
    draws::a_setval_comes_before_an_error_under_a_savepoint in trio,
    draws::no_value_is_given_twice in |_| {},
    ledgers::ids_follow_balances_in_a_storm in |_| {},
    functions::the_reply_to_a_function_that_pays_is_lost in trio,
    functions::a_procedure_that_pays_fails_and_is_dropped in trio,
    functions::procedures_pay_in_a_storm in |_| {},
    notifications::listeners_miss_nothing_in_a_storm in |_| {},
    notifications::listeners_hear_nothing_of_an_abort in aborts::prepare,
    notifications::listeners_learn_that_an_owner_has_died in watched_trio,
    notifications::listeners_follow_handovers in notifications::prepare,
    notifications::a_busy_listener_keeps_the_order_of_a_handover in notifications::prepare,
    counters::a_setval_meets_a_silent_bucket in trio,
    counters::a_setval_is_sent_as_its_lock_is_lost in watched_trio,
    counters::a_transaction_runs_again_after_its_setval in watched_trio,
    counters::a_sequence_is_read_while_others_draw in trio,
    reruns::a_whole_transaction_never_conflicts in watched_trio,
    reruns::a_rerun_meets_a_paused_owner in trio_of_owners,
    reruns::a_rerun_stops_hearing_from_its_owner in trio_of_owners,
    reruns::a_rerun_passes_the_writers_that_wait_for_it in watched_trio,
    reruns::slow_reruns_end_in_time in watched_trio,
    reruns::steps_wait_for_no_other_steps in watched_trio,
    reruns::no_rerun_pays_twice in |_| {},
    row_locks::code_that_locks_first_needs_no_retry in trio_of_owners,
    row_locks::storm_with_locks in |_| {},
    row_locks::a_lost_lock_makes_no_deadlock in trio_of_owners,
    revokes::storm_with_revokes in indexes::prepare,
    revokes::a_right_is_revoked_while_its_owner_sleeps in gray::prepare,
    indexes::storm_with_indexes in indexes::prepare,
    indexes::storm_with_indexes_on_disk in indexes::prepare_disks,
    heaps::storm_with_a_heap in heaps::prepare,
    cursors::storm_with_cursors in cursors::prepare,
    cursors::a_commit_checks_the_rows_that_were_fetched in cursors::prepare_calm,
    cursors::a_cursor_outlives_its_owner in cursors::prepare_calm,
    cursors::a_cursor_reads_on_during_a_takeover in cursors::prepare_calm,
    row_locks::a_lock_does_not_outlast_its_holder in trio_of_owners,
    sequences::a_reservation_dies_with_its_owner in trio,
    sequences::a_reservation_is_rewound in trio,
    sequences::a_lost_reservation_is_copied in copies::keeping_everything,
    sequences::a_lost_reservation_is_backed_up in copies::keeping_everything,
    sequences::a_reservation_is_undone_by_a_restore in copies::keeping_everything,
    sequences::a_rewound_reservation_finds_a_later_ceiling in stalling_trio,
    sequences::a_redefinition_outlasts_a_rewound_reservation in trio,
    sequences::a_redefinition_outlasts_a_payment_that_runs_again in trio,
    sequences::a_replay_draws_less_than_currval_has_told in trio,
    sequences::a_sequences_past_outlives_its_owner in copies::keeping_everything,
    locks::an_advisory_lock_is_held_on_a_node_that_has_just_joined in trio,
    pins::a_transaction_ends_while_its_owner_cannot_be_told in trio,
    pins::an_idle_transaction_keeps_its_pin_through_a_cut in trio,
    locks::an_endless_write_takes_no_lock in watched_trio,
    locks::a_slow_write_adopts_its_rehearsal in watched_trio,
    locks::a_leader_holds_no_other_lock in watched_trio,
    locks::a_write_waits_for_a_thread_without_its_lock in watched_trio,
    locks::payments_in_every_order_are_never_refused in watched_trio,
    locks::wide_payments_among_equals_do_not_jam in crowds::prepare_nearby,
    panics::statements_panic_under_locks_and_in_payments in panics::plant_a_bug,
    tenants::a_writer_loses_its_client in watched_trio,
    tenants::a_writer_loses_its_clients_node in watched_trio,
    tenants::a_writers_node_is_paused in watched_trio,
    tenants::a_writers_node_is_cut_off in watched_trio,
    tenants::a_deadline_outlives_its_node in watched_trio,
    tenants::a_clock_jumps_past_a_deadline in watched_trio,
    tenants::a_takeover_outlasts_a_time_limit in watched_trio,
    tenants::storm_of_slow_statements in tenants::make_statements_slow,
    tenants::a_slow_report_holds_no_lock in watched_trio,
    tenants::a_slow_part_holds_no_other_lock in watched_trio,
    tenants::two_slow_parts_commit in watched_trio,
    tenants::a_slow_payment_is_run_again_after_an_abort in watched_trio,
    tenants::a_slow_payment_is_run_again_after_a_late_vote in watched_trio,
    deadlines::a_slow_payment_outlasts_a_silence in watched_trio,
    deadlines::the_waits_before_a_refusal_share_one_deadline in watched_trio,
    deadlines::a_payment_that_is_slow_to_open_is_not_handed_back in |setup| without_shortcuts(setup, trio),
    deadlines::a_stand_in_hands_its_payment_back in |setup| without_shortcuts(setup, watched_trio),
    tenants::a_statement_kills_whoever_runs_it in tenants::make_takeovers_instant,
    tenants::a_snapshot_passes_a_slow_write in |setup| {
        watched_trio(setup);
        setup.node.snapshot_after = secs(2);
    },
];

/// Three nodes that collect eagerly, in fair weather.
fn trio(setup: &mut Setup) {
    let soon = millis(150);
    (setup.running, setup.stagger) = (3, Duration::ZERO);
    setup.shape = Shape {
        nodes: 3,
        databases: 4,
        clients: 5,
        pause: millis(40),
        patience: secs(40),
        probe_interval: secs(5),
    };
    (setup.bucket_latency, setup.network_latency) = (Latency::S3, micros(200));
    (setup.pages, setup.cache_bytes) = (pages::Tuning::tiny(), 48 << 10);
    setup.node = node::Tuning { threads_may_block: false, ..node::Tuning::default() };
    (setup.node.protocol.compact_every, setup.node.protocol.trim_every) = (soon, soon);
    (setup.node.snapshot_after, setup.node.clean_up_after) = (millis(500), soon);
    (setup.node.protocol.retention, setup.node.expire_every) = (Duration::ZERO, millis(20));
}

/// A payment's first lock is held alone and for another node, as it is over slow links and beside the last release.
fn without_shortcuts(setup: &mut Setup, prepare: fn(&mut Setup)) {
    prepare(setup);
    setup.node.takes_shortcuts = false;
}

/// Only their logs confirm their reads, as before format 14.
fn trio_without_gets(setup: &mut Setup) {
    trio(setup);
    setup.remembers_misses = true;
}

/// Default settings, and every database asked often enough to time its outages.
pub(crate) fn watched_trio(setup: &mut Setup) {
    trio(setup);
    (setup.shape.pause, setup.shape.probe_interval) = (millis(200), millis(150));
    (setup.pages, setup.cache_bytes) = (pages::Tuning::default(), 1 << 20);
    setup.node = node::Tuning { threads_may_block: false, ..node::Tuning::default() };
}

/// Enough databases that every node is likely to own one.
fn trio_of_owners(setup: &mut Setup) {
    watched_trio(setup);
    setup.shape.databases = 12;
}

fn eager_trio_of_owners(setup: &mut Setup) {
    trio(setup);
    setup.shape.databases = 12;
}

/// The stall outlasts a forced decision, and another reservation after it.
fn stalling_trio(setup: &mut Setup) {
    trio(setup);
    setup.node.stall_after_reserving = Some(secs(3));
}

fn distant_trio(setup: &mut Setup) {
    watched_trio(setup);
    setup.network_latency = millis(20);
    setup.work_is_free = true;
}

/// With one database, a dead node's log can be collected as soon as that one has a snapshot.
fn pair_and_spare(setup: &mut Setup) {
    trio(setup);
    setup.shape.databases = 1;
    (setup.running, setup.node.snapshot_after) = (2, secs(100));
}

fn loner_and_spare(setup: &mut Setup) {
    trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.pause) = (1, 2, millis(200));
}

/// For databases on healthy nodes, even those in mid-payment with a lost one.
const LONGEST_STALL: Duration = secs(2);
/// Longer than any step of a story takes, and shorter than a lease.
const STEP_LIMIT: Duration = secs(10);

impl Cluster {
    async fn reach(&self, trap: &Trap) -> Step<usize> {
        self.world.timeout(STEP_LIMIT, trap.sprung()).await.ok_or(Halt::Astray)
    }

    async fn expect(&self, condition: impl AsyncFnMut() -> bool) -> Step {
        self.until(STEP_LIMIT, condition).await.then_some(()).ok_or(Halt::Astray)
    }

    /// The owner of database 0, and the two other machines.
    fn cast(&self) -> Step<[usize; 3]> {
        let owner = self.owner(0).ok_or(Halt::Astray)?;
        Ok([owner, (owner + 1) % 3, (owner + 2) % 3])
    }

    fn incarnation(&self, node: usize) -> Step<String> {
        Ok(self.status(node).ok_or(Halt::Astray)?.incarnation)
    }

    /// Has a node given up by its peers, and keeps the news from it until the result is dropped.
    fn make_zombie(&self, node: usize) -> Trap {
        let ignorance = self.traps.stall(Point::before(Verb::List, "nodes/").by(node));
        self.denounce(node);
        ignorance
    }

    /// At a tenth of the speed, none of a node's deadlines passes during a story.
    fn slow_clock(&self, node: usize) {
        self.process(node, |process| process.set_clock_speed(10));
    }

    /// Retries a write to database 0 until it commits.
    async fn commit(&self, node: usize) -> Step {
        self.expect(async || self.serves(node, 0).await).await
    }

    async fn read(&self, node: usize, database: u32) -> Outcome {
        self.run(node, &[Action::Read(list(database))]).await
    }

    /// Retries a read of database 0 until it is answered.
    async fn await_service(&self, node: usize) -> Step {
        self.expect(async || self.read(node, 0).await == Outcome::Committed).await
    }

    /// Starts the workload, and lets it run for a while.
    async fn warm_up(&self) {
        self.workload.start();
        self.sleep(millis(600) + self.dice.up_to(secs(1))).await;
    }
}
