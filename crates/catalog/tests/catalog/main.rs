//! One set of tests for every kind of catalog, and then the faults that each kind must survive.

#![allow(clippy::unwrap_used, reason = "all of this is test code")]

mod embedded;
mod etcd;
mod ledger;
mod load;
mod meaning;
mod rig;
mod upgrade;

use std::sync::Arc;

use libtest_mimic::{Arguments, Trial};
use sheaf_catalog::{Catalog, MemoryCatalog};
use sheaf_core::cluster::CatalogKind::{self, Embedded, Etcd};

use crate::rig::Rig;

/// Applies `$make` to each test, with its name.
macro_rules! each {
    ($make:expr; $($test:path),* $(,)?) => { [$($make(stringify!($test), $test)),*] };
}

fn main() {
    rig::become_member_if_asked();
    let everywhere = each!(on_every_kind;
        meaning::a_swap_is_all_or_nothing,
        meaning::a_version_never_recurs,
        meaning::selectors_select_exactly,
        meaning::a_swap_may_be_wide,
        meaning::a_long_answer_is_from_one_moment,
        meaning::racing_increments_are_never_lost,
    );
    let embedded = each!(on_embedded;
        load::a_crash_of_everything_loses_nothing,
        ledger::an_open_call_does_not_hide_a_rollback,
        ledger::a_catalog_that_is_marked_as_outdated_decides_nothing,
        ledger::a_rank_that_reaches_no_server_learns_of_the_copies_from_the_catalog,
        ledger::a_commit_that_may_not_be_durable_is_not_read_without_a_quorum,
        ledger::a_damaged_record_is_never_believed_and_a_recovery_replaces_it,
        ledger::a_missing_run_is_lost_only_once_the_servers_confirm_the_catalog,
        ledger::a_conflict_with_such_a_commit_does_not_wait_for_a_quorum,
        ledger::a_close_that_loses_its_race_does_not_wait_for_a_quorum,
        ledger::nor_is_such_a_commit_read_through_a_draft,
        ledger::a_call_never_takes_over_what_an_earlier_one_holds,
        ledger::a_late_copy_of_a_recovery_step_removes_nothing_that_was_restored,
        upgrade::an_old_catalog_is_left_alone_until_a_quorum_is_upgraded,
        upgrade::a_head_of_the_first_version_is_raised_only_by_a_quorum,
        upgrade::a_flipped_bit_in_one_members_old_record_gets_no_checksum,
        upgrade::a_recovery_gives_old_records_their_checksums,
        embedded::a_failed_write_ends_the_process,
        embedded::many_clients_may_connect_at_once,
        embedded::an_empty_folder_is_refused,
        embedded::a_pause_does_not_use_up_a_clients_timeout,
        meaning::a_folder_that_is_not_ours_is_refused,
        meaning::a_wrong_key_is_denied,
        meaning::a_catalog_that_is_put_back_is_another_incarnation,
    );
    let etcd = each!(on_etcd;
        load::a_crash_of_everything_loses_nothing,
        meaning::a_folder_that_is_not_ours_is_refused,
        meaning::a_wrong_key_is_denied,
        meaning::a_catalog_that_is_put_back_is_another_incarnation,
        upgrade::an_old_catalog_is_left_alone_until_a_quorum_is_upgraded,
        upgrade::a_head_of_the_first_version_is_raised_only_by_a_quorum,
        etcd::each_member_may_die,
        etcd::each_member_may_pause,
        etcd::each_member_may_lose_its_disk,
        etcd::each_member_may_return_with_an_old_disk,
        etcd::a_member_may_die_while_it_rejoins,
        etcd::two_members_may_restart_together,
        etcd::two_members_go_on_once_the_third_is_replaced,
        etcd::any_two_members_go_on_after_a_crash_of_all,
        etcd::a_member_may_restart_while_another_is_away,
        etcd::an_old_disk_and_a_lagging_one_go_on_in_a_new_incarnation,
        etcd::two_disks_that_start_twice_are_two_incarnations,
        etcd::a_member_that_ran_all_along_cannot_mix_its_history_in,
        etcd::a_running_member_keeps_a_write_that_the_two_others_lack,
        etcd::disks_whose_histories_have_forked_never_start_together,
        etcd::an_old_disk_loses_nothing_if_all_three_are_present,
        etcd::a_blank_disk_and_a_lagging_one_wait_for_the_third,
        etcd::a_rollback_that_leaves_no_trace_loses_the_election,
        etcd::a_whole_catalog_may_be_moved,
        etcd::a_swap_inside_a_paused_member_is_void,
        etcd::a_client_that_has_sent_a_swap_twice_can_use_a_new_catalog,
        etcd::reads_go_through_the_log,
        etcd::no_port_serves_a_client_without_the_key,
    );
    let trials = everywhere.into_iter().flatten().chain(embedded).chain(etcd).collect();
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn on_every_kind(
    name: &str,
    test: impl AsyncFn(&Arc<dyn Catalog>) + Copy + Send + 'static,
) -> [Trial; 3] {
    let in_memory = Trial::test(format!("{name}::memory"), move || {
        Rig::bare(Embedded).runtime.block_on(test(&(Arc::new(MemoryCatalog::default()) as _)));
        Ok(())
    });
    let served = async move |rig: &Rig| test(&rig.client()).await;
    [in_memory, on_embedded(name, served), on_etcd(name, served)]
}

fn on_embedded(name: &str, test: impl AsyncFn(&Rig) + Send + 'static) -> Trial {
    on(Embedded, name, test)
}

fn on_etcd(name: &str, test: impl AsyncFn(&Rig) + Send + 'static) -> Trial {
    on(Etcd, name, test)
}

fn on(kind: CatalogKind, name: &str, test: impl AsyncFn(&Rig) + Send + 'static) -> Trial {
    Trial::test(format!("{name}::{kind:?}").to_lowercase(), move || {
        let rig = Rig::new(kind);
        rig.runtime.block_on(test(&rig));
        Ok(())
    })
}
