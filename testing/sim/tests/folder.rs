//! The promises hold in a shared folder, and the checks can fail.

mod common;

use common::known::Failure;
use sheaf_net::{InjectedBug, Step};
use sheaf_sim::Scenario::{self, Flat, FlatUser, LateRestart, Rivals, Segments};
use sheaf_sim::{Promise, simulate};

const SEEDS: u64 = 4000;
/// Some injected bugs show in one seed of 500. A search ends at the first, so a high limit costs nothing.
const SEEDS_TO_SEARCH: u64 = 4 * SEEDS;

/// What the seeds of either format must reach between them, besides a fault at every step.
const WORTH_REACHING: &str = "\
    fault Kill, fault KillJob, fault Pause, fault PauseJob, fault PowerLoss, fault Blackout, \
    fault CutFromNodes, fault Isolation, fault AllClients(FailingData), \
    fault Full, fault Client(Hung), fault Client(Delayed), \
    fault Client(LostReplies), fault Client(Failing(1)), fault Client(Failing(4)), \
    fault Client(FailingSyncs), fault AllClients(Hung), injected at FileCall, injected at Success, \
    stale absences, stale names, stale listings, changes sent twice, \
    changes made after they failed, quotas reported late, calls of the dead, attempts of dead jobs, \
    status Ok, status Invalid, status NotCommitted, status Expired, status PeerLost, \
    status Unavailable, status NoSpace, status Conflict, deaths timed, revoked, \
    fault Closed, rounds in a closed folder, status Denied, status Corrupt, overtaken changes, \
    files removed, files gone back, numbers used again, checkpoints removed by hand, \
    purged files, rotted files, purges of .sheaf, purges under saves, deletions of .sheaf, \
    empty directories removed, copies, copies that are not whole, checkpoints copied alone, \
    listings, verifications, exports, starts from another folder, maps with repeats, \
    removed files, removed drafts, close Ok(()), close Err(Conflict)";

fn holds(scenario: Scenario, listed: &str, unreached: &[Step]) {
    let steps = Step::of_folders().filter(|step| !unreached.contains(step));
    let steps: Vec<_> = steps.map(|step| format!("injected at Step({step:?})")).collect();
    common::holds(scenario, SEEDS, &format!("{listed}, {}", steps.join(", ")));
}

#[test]
fn every_promise_holds_for_segments() {
    holds(Segments, WORTH_REACHING, &[Step::Publishing, Step::Published, Step::Unpublished]);
}

#[test]
fn every_promise_holds_for_flat_files() {
    holds(Flat, &format!("{WORTH_REACHING}, writes after their commit"), &[]);
}

#[test]
fn every_promise_holds_on_lustre() {
    let listed =
        "unknown types, writes lost in silence, fault Blackout, files gone back, close Ok(())";
    common::holds(Scenario::Lustre, SEEDS / 2, listed);
    for bug in InjectedBug::ON_LUSTRE {
        common::catches(Scenario::Lustre, SEEDS, bug, Promise::Durable);
    }
}

#[test]
fn no_file_that_a_person_puts_in_a_flat_files_place_is_destroyed() {
    let deeds = ["replaced", "edited", "touched", "moved away", "linked", "put back", "deleted"];
    let deeds = deeds.map(|deed| format!("files {deed} by a person")).join(", ");
    common::holds(
        FlatUser,
        SEEDS / 4,
        &format!("{deeds}, expired images put back, status Conflict"),
    );
}

#[test]
fn nor_is_one_that_comes_between_the_last_look_and_the_change() {
    common::holds(Scenario::FlatRace, 300, "files of a person displaced");
}

#[test]
fn a_call_that_cannot_be_recorded_is_refused_in_time_and_on_all_ranks() {
    common::holds(Scenario::Unrecorded, SEEDS, "status Unavailable, status PeerLost");
    common::catches(
        Scenario::Unrecorded,
        SEEDS_TO_SEARCH,
        InjectedBug::NoRollCall,
        Promise::SameOutcome,
    );
}

#[test]
fn every_injected_bug_is_caught_by_the_promise_that_it_breaks() {
    for bug in InjectedBug::IN_FOLDER {
        let (scenarios, promise): (&[_], _) = match bug {
            InjectedBug::UnsyncedRename => (&[Flat], Promise::Durable),
            // The copy that follows a failed write finds the lost bytes, and so the save fails.
            InjectedBug::UnsharedErrors => (&[Flat], Promise::Progress),
            InjectedBug::StaleListing => (&[Segments, Flat], Promise::Progress),
            InjectedBug::NoAbort => (&[Segments, Flat], Promise::SameOutcome),
            InjectedBug::NoTurn => (&[Flat], Promise::NoMixing),
            _ => (&[Segments, Flat], Promise::Durable),
        };
        for &scenario in scenarios {
            common::catches(scenario, SEEDS_TO_SEARCH, bug, promise);
        }
    }
}

#[test]
fn of_two_rivals_over_one_base_only_one_commits() {
    common::holds(
        Rivals,
        200,
        "status Conflict, overtaken changes, rivals that died in their turn",
    );
    common::catches(Rivals, 200, InjectedBug::NoTurn, Promise::NoCollateralDamage);
}

#[test]
fn a_restart_that_is_late_never_replaces_a_flat_file_by_an_older_one() {
    common::holds(LateRestart, 50, "status Ok");
    for seed in common::seeds(50) {
        let violation = simulate(LateRestart, seed, Some(InjectedBug::NoTurn), None).violation;
        assert_eq!(violation.map(|it| it.promise), Some(Promise::NoMixing), "seed {seed}");
    }
}

#[test]
fn a_restart_puts_a_flat_file_back_only_if_its_checksums_vouch_for_it() {
    common::holds(Scenario::RottenRestart, 100, "rotted images, rotted checksums, nothing rotted");
}

#[test]
fn a_save_outlasts_two_spells_of_errors_that_are_each_too_short_for_a_refusal() {
    common::holds(Scenario::FailingTwice, 100, "status Conflict");
}

#[test]
fn so_it_does_if_no_renewal_of_its_lease_falls_in_the_break() {
    common::holds(Scenario::MissedBreak, 50, "second spells");
}

#[test]
fn a_join_outlasts_many_short_outages() {
    common::holds(Scenario::ShortOutages, 50, "status Ok");
}

#[test]
fn going_back_takes_no_goal_that_expires_meanwhile_for_damaged() {
    common::holds(Scenario::ExpiringGoal, 300, "goals that expired under a removal");
}

#[test]
fn saves_go_on_whichever_files_a_stuck_target_holds() {
    common::holds(
        Scenario::StuckTarget,
        300,
        "stuck calls on old files, revoked, expiries after the outcome",
    );
}

#[test]
fn a_task_of_many_files_gets_past_a_stuck_target() {
    common::holds(Scenario::StuckLongTasks, 300, "revoked");
}

/// About one seed in five shows it.
#[test]
#[should_panic = "known issue"]
fn one_rank_reads_thousands_of_files_from_a_distant_folder_within_30_s() {
    common::holds_but_for(Scenario::LoneReader, 60, Failure(Promise::Progress, "a call took"));
}

#[test]
fn a_read_back_that_is_only_slow_lets_the_older_checkpoint_expire() {
    common::holds(Scenario::SlowReadBack, 20, "status Ok");
}

#[test]
fn a_draft_begins_in_time_from_a_checkpoint_of_many_files_in_another_folder() {
    common::holds(Scenario::CopiedBase, 20, "copied bases");
}

#[test]
fn an_open_in_a_full_folder_is_refused_in_time_beside_a_dead_jobs_draft() {
    common::holds(Scenario::FullAtOpen, 20, "begin Err(NoSpace)");
}

#[test]
fn every_promise_holds_while_the_nodes_check_what_a_save_inherits() {
    common::holds(Scenario::FolderRegrid, 200, "inherited by the nodes");
}

#[test]
fn leaving_waits_for_the_expiry_that_follows_a_large_save() {
    common::holds(Scenario::LateExpiry, 20, "expiries after the outcome");
}

#[test]
fn going_back_that_has_lost_its_turn_disowns_no_later_image() {
    common::holds(Scenario::LateGoingBack, 50, "overtaken changes, checkpoints removed by hand");
}

#[test]
fn a_close_links_again_from_its_draft_what_a_purge_has_taken() {
    common::holds(Scenario::PurgedClose, 20, "purged links, close Ok(())");
}

#[test]
fn a_purge_of_a_saves_links_is_no_damage_to_its_base() {
    common::holds(Scenario::PurgedSave, 100, "purged links, status Ok");
}

#[test]
fn a_close_commits_over_a_base_that_has_lost_all_its_files() {
    common::holds(Scenario::PurgedBase, 20, "close Ok(())");
}

#[test]
fn a_late_write_of_a_close_does_not_make_a_flat_file_a_strangers() {
    common::holds(Scenario::RetriedClose, 50, "changes made after they failed, status Ok");
}

#[test]
fn a_save_that_has_lost_the_right_to_replace_its_flat_file_does_not_succeed_without_that() {
    let listed = "folders opened again under a restart, commits finished by a restart, status Ok";
    common::holds(Scenario::ClosedAfterCommit, 200, listed);
}

#[test]
fn a_save_is_durable_although_nobody_has_synced_the_way_to_it() {
    common::holds(Scenario::NewWay, 50, "new folders, directories moved in");
    common::catches(Scenario::NewWay, 50, InjectedBug::UnsyncedWay, Promise::Durable);
}

#[test]
fn an_image_that_was_read_unfinished_is_not_published() {
    common::holds(Scenario::EarlyReader, 50, "status Ok");
    common::catches(Scenario::EarlyReader, 50, InjectedBug::UnnoticedReader, Promise::StandsAlone);
}

#[test]
fn verifying_finds_rot_beneath_the_page_cache() {
    common::holds(Scenario::CachedRot, 50, "rotted images");
    common::catches(Scenario::CachedRot, 50, InjectedBug::VerifiesCache, Promise::DamageStays);
}

#[test]
fn an_image_that_is_put_back_after_going_back_is_not_replaced() {
    common::holds(Scenario::ImagePutBack, 50, "files gone back, status Conflict");
    common::catches(Scenario::ImagePutBack, 50, InjectedBug::UnmarkedDirs, Promise::LookingOnly);
}

#[test]
fn a_job_does_not_start_if_a_node_lacks_the_folder_that_it_starts_from() {
    common::holds(Scenario::UnmountedFrom, 50, "joins refused");
    common::catches(Scenario::UnmountedFrom, 50, InjectedBug::UncomparedFrom, Promise::Progress);
}

#[test]
fn what_is_closed_to_other_users_stays_closed() {
    let listed = "closed files, closed directories, files closed under writers, \
                  files closed as they are replaced";
    common::holds(Scenario::Privacy, 400, listed);
    for bug in [
        InjectedBug::OpenImage,
        InjectedBug::OpenList,
        InjectedBug::OpenFlatDraft,
        InjectedBug::OpenDraft,
        InjectedBug::OpenRecords,
        InjectedBug::UnnoticedChmod,
        InjectedBug::RightsNotTaken,
    ] {
        common::catches(Scenario::Privacy, 1000, bug, Promise::StaysPrivate);
    }
}

#[test]
fn a_seed_replays_exactly_on_another_thread() {
    let run = || Vec::from_iter((0..20).map(|seed| simulate(Flat, seed, None, None)));
    assert_eq!(std::thread::spawn(run).join().unwrap(), run());
}
