//! The promises hold, the checks can fail, and a seed replays.

mod common;

use common::known::{CRAWLING_AGGREGATOR, Failure, LEADER_DIES_BEFORE_REFUSING, surprises};
use common::{catches, holds, holds_but_for};
use sheaf_net::{InjectedBug, Step};
use sheaf_sim::Scenario::{
    self, DeadAggregators, DiskLosses, Drafts, Jobs, LostRebuild, LostServer, NoCatalog, NoQuorum,
    OldDisk, OldRacks, Outages, Partition, PausedRank, Racks, Recovery, Retiring, SilentNode,
    StalledJobs, TooFew, Wide,
};
use sheaf_sim::{Promise, Violation, simulate, sweep};

/// Two thirds of them have separate aggregators, and seven in eleven disk faults are neither hangs
/// nor failures of the whole disk. That leaves 10,000 seeds' worth of each other fault.
const SEEDS: u64 = 23_700;

/// What the seeds must reach between them, besides a fault at every step.
const WORTH_REACHING: &str = "\
    fault Blackout, fault Cut, fault UnreliableCatalog, fault Isolation, fault Kill, \
    fault CutFromRole, fault OneWayIsolation, \
    fault Pause, fault PowerLoss, fault Reset, fault Rollback, fault Slow, \
    fault Disk(FailingSyncs), fault Disk(FailingWrites), fault Disk(Full), fault Disk(Old), \
    fault Disk(Rot), fault Disk(Wiped), more lost than parity covers, swaps with unknown results, \
    fault Disk(Failed), fault ManyDisks(Failed), \
    fault Disk(Hung), fault Disk(HungSyncs), fault Disk(HungReads), fault ManyDisks(Hung), \
    resets between nodes, injected at Frame, injected at Success, \
    status Ok, status Invalid, status NotCommitted, status Expired, status PeerLost, \
    status Unavailable, status NoSpace, status Corrupt, status Conflict, \
    gathered, updated gathered images, checks for overlaps, \
    compacted, rebuilt, regrouped, repaired, revoked, replaced epochs, \
    memory mapped, memory not mapped, memory not shared, \
    aggregated in the job, replaced in the job, rebuilt without aggregators, \
    losses repaired before a call, a loss besides earlier rot, \
    deaths timed, second rounds, removed files, files gone back, repeated layouts, maps with repeats, \
    trees of two levels";

#[test]
fn every_promise_holds() {
    let steps = Step::ALL.map(|step| format!("injected at Step({step:?})")).join(", ");
    holds(Jobs, SEEDS, &format!("{WORTH_REACHING}, {steps}"));
}

#[test]
fn every_promise_holds_for_drafts() {
    let listed = "\
        begin Ok(()), begin Err(NotCommitted), begin Err(Conflict), begin Err(Unavailable), \
        close Ok(()), close Err(Conflict), close Err(PeerLost), close Err(Unavailable), \
        untouched drafts, removed drafts, aggregated in the job, rebuilt without aggregators";
    holds(Drafts, SEEDS / 4, listed);
}

#[test]
fn every_promise_holds_with_the_widest_groups() {
    holds(
        Wide,
        SEEDS / 10,
        "rebuilt, regrouped, repaired, compacted, fault Disk(Wiped), status Ok",
    );
}

#[test]
fn every_promise_holds_when_ranks_move_their_own_bytes() {
    let listed = "\
        strands saved, strands loaded, checks for overlaps, revoked, status Ok, status Invalid, \
        injected at Step(RankCopying), injected at Step(WindowFilled)";
    holds(Scenario::Strands, SEEDS / 16, &format!("{listed}, rebuilt, replaced in the job"));
    holds(Scenario::FolderStrands, SEEDS / 16, listed);
}

#[test]
fn calls_of_minutes_survive_routine_faults_with_no_room_to_spare() {
    let listed = "strands saved, strands loaded, case PausedNode, case Resets, case CatalogAway";
    holds(Scenario::LongCalls, 100, listed);
}

#[test]
#[should_panic = "known issue"]
fn a_save_of_minutes_takes_no_longer_than_a_restart() {
    holds_but_for(Scenario::TimedLongCalls, 10, Failure(Promise::Progress, "a call took"));
}

/// About one seed in twelve shows it.
#[test]
#[should_panic = "known issue"]
fn calls_of_minutes_need_no_more_room_than_their_bytes_and_parity() {
    holds_but_for(Scenario::TightLongCalls, 100, Failure(Promise::Progress, "status: NoSpace"));
}

#[test]
fn a_save_that_waits_for_a_dead_jobs_room_goes_on_when_other_room_comes() {
    holds(Scenario::RoomReturns, 50, "status Ok");
}

#[test]
fn a_save_that_has_lost_to_a_rival_does_not_wait_for_a_dead_jobs_room() {
    holds(Scenario::RivalAndDeadJob, 50, "status Conflict");
}

#[test]
fn every_promise_holds_in_restarts_on_other_grids() {
    let listed = "\
        surveyed, scattered, updates scattered, cleared before scattering, letters relayed, revoked, \
        cleared with fills, read by both routes, many rounds, updates in many rounds, \
        granted through deputies, fault Kill, fault Pause, status Ok, status PeerLost, \
        injected at Step(RankCopying), injected at Step(WindowFilled)";
    holds(Scenario::Regrid, SEEDS / 24, &format!("{listed}, fault Cut"));
    holds(Scenario::FolderRegrid, SEEDS / 24, &format!("{listed}, fault CutFromNodes"));
}

#[test]
fn a_lost_or_crawling_server_adds_little_to_a_save() {
    let listed =
        "timed Restart, timed PowerLoss, timed Isolation, timed Crawl, aggregated in the job";
    holds(LostServer, 48, listed);
}

#[test]
fn a_save_to_busy_servers_of_uneven_speed_sends_little_twice_and_keeps_all_busy() {
    let listed =
        "timed None, timed DeadServer, timed HungServer, timed CutOffServer, timed TwoAggregators";
    holds(Scenario::Uneven, 15, listed);
}

#[test]
fn a_lost_or_crawling_server_adds_little_to_a_save_whose_disks_have_long_queues() {
    holds(Scenario::LongQueues, 48, "timed Restart, timed PowerLoss, timed Isolation, timed Crawl");
}

#[test]
fn a_lost_server_or_a_stalled_disk_adds_little_to_a_save_that_waits_for_a_slow_node() {
    holds(Scenario::Tail, 21, "timed Loss, timed Absence, timed Return, timed TwoStalls, rebuilt");
}

#[test]
fn restarting_each_server_in_turn_fails_no_call() {
    holds(Scenario::OneRoll, 100, "rebuilt");
}

#[test]
fn servers_that_crash_in_a_loop_keep_what_they_have_confirmed() {
    holds(Scenario::CrashLoops, 200, "parts watched, fault PowerLoss, rebuilt, status Ok");
}

#[test]
fn folders_that_were_moved_without_a_sync_outlive_a_loss_of_power() {
    holds(Scenario::MovedFolders, 200, "inherited from moved folders, status Ok");
}

#[test]
fn every_call_succeeds_even_if_the_roll_never_ends() {
    holds(Scenario::RollingRestart, 100, "rebuilt, endless rolls, single rolls");
}

/// About one seed in forty shows it.
#[test]
#[should_panic = "known issue"]
fn every_call_succeeds_within_30_s_even_if_the_roll_never_ends() {
    let failed = sweep(Scenario::TimedRoll, common::seeds(300), None, usize::MAX).violations;
    let late = Failure(Promise::Progress, "a call took");
    assert!(failed.values().all(|violation| late.matches(violation)), "{failed:?}");
    assert!(failed.len() <= 20, "far more calls are late than usual: {failed:?}");
    assert!(failed.is_empty(), "known issue: {failed:?}");
}

#[test]
#[should_panic = "known issue"]
fn a_draft_survives_a_lost_disk_after_a_loss_of_power_before_a_seal() {
    holds_but_for(Scenario::UnsealedDraft, 50, Failure(Promise::Progress, "status: Corrupt"));
}

#[test]
fn a_silent_node_holds_up_only_its_own_cells() {
    holds(SilentNode, 50, "revoked");
}

#[test]
fn a_job_survives_all_faults_between_its_nodes_but_a_death() {
    let listed = "case Overlapping, case Resets, case Stuck, case Killed, case PowerLoss";
    holds(Outages, 1500, listed);
}

#[test]
fn a_node_that_has_lost_power_is_given_up_in_time_although_it_boots_again() {
    holds(Scenario::Reboot, 100, "deaths timed");
}

#[test]
#[should_panic = "known issue"]
fn a_second_death_does_not_put_off_the_outcome() {
    holds_but_for(Scenario::TwoDeaths, 20, Failure(Promise::Progress, "a rank died at"));
}

#[test]
#[should_panic = "known issue"]
fn a_leader_that_dies_while_it_waits_for_a_quorum_does_not_put_off_the_refusal() {
    holds_but_for(Scenario::DeathAtRefusal, 100, LEADER_DIES_BEFORE_REFUSING);
}

#[test]
fn a_pause_of_a_rank_does_not_make_a_refusal_late() {
    holds(Scenario::PausedRefusal, 200, "paused at the refusal, paused before it");
}

#[test]
fn a_call_that_commits_nothing_ends_in_time_whatever_strikes_between_its_last_steps() {
    let listed = "\
        case StaleLook, case WarnedRoot, case LateConflict, case SlowAggregators, \
        status Conflict, status PeerLost, status Unavailable";
    holds(Scenario::LateEnds, 200, listed);
}

#[test]
fn a_job_whose_coordinator_has_no_catalog_waits() {
    holds(NoCatalog, 300, "one node, several nodes, no servers either");
}

#[test]
fn whatever_holds_a_checkpoint_follows_its_repairs() {
    holds(
        DiskLosses,
        450,
        "held by Load, held by Save, held by Begin, held by Close, held by Listing",
    );
}

#[test]
fn every_promise_holds_while_the_list_of_servers_changes() {
    holds(Retiring, SEEDS / 8, "saved to a borrowed server, repaired");
}

#[test]
fn losing_a_rebuilt_segment_does_not_lose_the_original() {
    holds(LostRebuild, 450, "lost rebuilds");
}

#[test]
fn rot_is_not_inherited() {
    let listed = "a loss besides earlier rot, both stamps rotted, rebuilt, close Ok(())";
    holds(Scenario::InheritedRot, 140, listed);
}

#[test]
fn rot_before_a_read_back_is_caught_by_it() {
    holds(Scenario::UnreadRot, 100, "rot within the round of syncs, rebuilt");
    // With this bug a save asks for no read-back at all.
    catches(Scenario::UnreadRot, 100, InjectedBug::InheritsUnread, Promise::Durable);
}

#[test]
fn aggregators_that_die_together_are_fenced_together() {
    holds(DeadAggregators, 100, "revoked");
}

#[test]
fn a_rank_that_is_paused_in_mid_copy_spoils_no_window() {
    holds(PausedRank, 1000, "memory mapped, memory not mapped, memory not shared, revoked");
}

#[test]
fn jobs_with_a_stopped_rank_hold_up_no_other() {
    holds(StalledJobs, 500, "revoked");
}

#[test]
fn every_promise_holds_while_the_catalog_is_lost_and_recovered() {
    let listed = "\
        lost catalogs, restored catalogs, recoveries, recoveries without a server, purges, \
        fault Disk(Wiped), removed files, files gone back, status Ok, status PeerLost, \
        status Unavailable";
    holds(Recovery, SEEDS / 4, listed);
}

#[test]
fn a_save_or_a_close_moves_its_stripes_off_a_server_that_is_retired_just_before_the_commit() {
    holds(Scenario::LateRetirement, 200, "saves, closes, rebuilt, status Ok");
}

#[test]
fn so_it_does_if_the_catalog_has_restarted_under_its_first_commit() {
    holds(Scenario::RetirementInDoubt, 100, "saves, closes, rebuilt, status Ok");
}

#[test]
fn no_step_of_a_job_fails_for_a_fault_that_may_only_delay_it() {
    let listed =
        "case Reader, case Deletion, case NarrowDraft, case TwoOutages, case BlipAndOutage";
    holds(Scenario::Bearable, 125, listed);
}

#[test]
fn only_a_purge_deletes_a_restored_backup() {
    holds(Scenario::Backups, 300, "lost catalogs, newer catalogs, recoveries, purges");
}

#[test]
fn servers_that_missed_a_commit_do_not_vouch_for_a_catalog_that_has_lost_it() {
    let listed = "lost catalogs, restored catalogs, recoveries, status Ok, status Unavailable";
    holds(Partition, SEEDS / 8, listed);
}

#[test]
fn old_and_empty_disks_do_not_vouch_for_a_catalog_in_a_small_cluster() {
    let listed = "old disks, lost catalogs, restored catalogs, recoveries, status Ok";
    holds(OldDisk, SEEDS / 8, listed);
}

#[test]
fn a_server_that_is_lost_stops_nothing_while_its_rack_has_another() {
    holds(Racks, SEEDS / 8, "fault Disk(Wiped), repaired, status Ok");
}

#[test]
fn racks_of_old_disks_do_not_vouch_for_a_catalog() {
    let listed = "old disks, lost catalogs, restored catalogs, recoveries, status Ok";
    holds(OldRacks, SEEDS / 16, listed);
}

#[test]
fn a_death_has_an_outcome_without_a_quorum_whenever_one_can_be_known() {
    holds(NoQuorum, 500, "case Uncommitted, case Durable, status Ok, status PeerLost");
}

#[test]
fn nobody_is_told_anything_that_rests_on_a_change_which_the_catalog_may_lose() {
    let listed = "\
        case Removal, case GoingBack, case Refusal, case Loss, case ShortFile, case Overruled";
    holds(Scenario::LostChanges, 500, listed);
    catches(Scenario::LostChanges, 500, InjectedBug::NoRollCall, Promise::SameOutcome);
}

#[test]
fn every_call_ends_in_time_when_too_few_servers_are_left() {
    let listed = "\
        fault Dead, fault Dark, fault Hung(None), fault Rotted, fault RottedAtEnd, \
        work Load, work SmallSave, work FullSave, work Draft, work DirectRead, work Listing, \
        work Verify, work Remove, fallbacks, rests, status Unavailable, status Corrupt, \
        direct reads compared";
    holds(TooFew, 2000, listed);
}

#[test]
fn a_read_whose_first_try_is_slow_to_fail_is_refused_in_time() {
    holds(Scenario::SlowFirstTry, 50, "status Unavailable");
}

#[test]
fn a_save_that_needs_a_crawling_server_succeeds_or_is_refused_in_time() {
    holds(Scenario::DeadAndCrawling, 300, "status Ok, status Unavailable");
}

#[test]
fn a_pause_of_a_server_whose_disk_hangs_does_not_put_off_a_refusal() {
    holds(Scenario::HungAndPaused, 100, "status Unavailable");
}

#[test]
fn the_waits_for_servers_and_for_aggregators_do_not_add_up() {
    holds(Scenario::TwoLacks, 100, "status Unavailable");
}

#[test]
fn a_short_stall_refuses_no_call_beside_an_aggregator_that_keeps_failing() {
    holds(Scenario::ShortStall, 100, "revoked");
}

#[test]
fn a_catalog_that_has_started_anew_holds_up_no_more_than_it_must() {
    let listed = "\
        case LostGeneration, case ReturningDisk, case SlowServer, case DeadCoordinator, \
        case DeathInSave, case DeathBeforeSave, case SecondRemoval, case RevivedAttempt, \
        case RestartInSave";
    holds(Scenario::Unverified, 610, listed);
}

#[test]
fn a_call_that_is_only_slow_is_never_refused() {
    let listed = "\
        case NoFault, case DeadServer, case DeadAggregator, case AggregatorWithoutServers, \
        a minute in which no task ended, aggregated in the job";
    holds(Scenario::Crawling, 500, listed);
}

#[test]
fn a_disk_that_is_always_slow_is_not_given_up_for_one_long_operation() {
    holds(Scenario::UnevenCrawl, 30, "status Ok");
}

#[test]
fn every_injected_bug_is_caught_by_the_promise_that_it_breaks() {
    for bug in InjectedBug::ALL {
        let scenario = match bug {
            InjectedBug::NoReplication => Recovery,
            InjectedBug::EarlySlotReuse => PausedRank,
            InjectedBug::InheritsUnread => Scenario::InheritedRot,
            InjectedBug::ForgetsBesideLeftover => Scenario::CrashLoops,
            InjectedBug::TrustsFoundFiles => Scenario::MovedFolders,
            // A save reads its parts back, which finds a failed disk too. A draft's revision does not.
            InjectedBug::TrustsStat => Scenario::Drafts,
            _ => Jobs,
        };
        let promise = match bug {
            InjectedBug::NoReplication => Promise::Recoverable,
            InjectedBug::EarlySlotReuse => Promise::Durable,
            InjectedBug::NoFence => Promise::Fenced,
            InjectedBug::RankGuesses => Promise::SameOutcome,
            InjectedBug::NoDataSync
            | InjectedBug::NoFolderSync
            | InjectedBug::TrustsStat
            | InjectedBug::InheritsUnread
            | InjectedBug::ForgetsBesideLeftover
            | InjectedBug::TrustsFoundFiles
            | InjectedBug::CommitBeforeSync
            | InjectedBug::NoRewrite => Promise::Durable,
            _ => unreachable!("only a folder shows {bug:?}"),
        };
        catches(scenario, SEEDS, bug, promise);
    }
}

#[test]
fn a_broken_invariant_fails_a_seed_although_no_rank_sees_the_error() {
    for scenario in [Jobs, Scenario::Segments, Scenario::Flat] {
        let caught =
            sweep(scenario, common::seeds(200), Some(InjectedBug::IgnoredInvariant), 1).violations;
        assert!(!caught.is_empty(), "{scenario:?} did not notice");
        assert!(caught.values().all(|violation| violation.promise == Promise::Invariants));
    }
}

#[test]
fn a_seed_replays_exactly_on_another_thread() {
    let run = |seeds: &mut dyn Iterator<Item = u64>| {
        seeds
            .map(|seed| (seed, [Jobs, Drafts].map(|scenario| simulate(scenario, seed, None, None))))
            .collect::<std::collections::BTreeMap<_, _>>()
    };
    let backward = std::thread::spawn(move || run(&mut (0..200).rev()));
    let (forward, backward) = (run(&mut (0..200)), backward.join().unwrap());
    forward.iter().zip(&backward).for_each(|(first, again)| assert_eq!(first, again));
    assert_ne!(forward[&0][0].trace, forward[&1][0].trace);
}

#[test]
fn an_open_bug_excuses_only_a_few_seeds_that_show_its_own_evidence() {
    let count = |seeds, failed: &[(Promise, &str)]| {
        let violations = failed.iter().map(|&(promise, words)| Violation {
            promise,
            at: Default::default(),
            description: words.into(),
        });
        surprises(seeds, (0..).zip(violations).collect()).len()
    };
    let Failure(promise, evidence) = CRAWLING_AGGREGATOR;
    assert_eq!(count(10, &[(promise, evidence)]), 0);
    assert_eq!(count(1000, &[(promise, evidence); 2]), 0);
    assert_eq!(count(1000, &[(promise, evidence); 3]), 3);
    assert_eq!(count(1000, &[(promise, evidence), (promise, "a call took 70s, 10s too long")]), 1);
    assert_eq!(count(1000, &[(Promise::Durable, evidence)]), 1);
}
