//! The protocol keeps its promises in every state, and each deliberate bug breaks one.

use sheaf_model::{
    Bug, DURABLE, FENCED_OBJECTS, FENCED_WRITES, Faults, INVISIBLE, NOTHING_NEEDED, ONE_OUTCOME,
    ONE_WINNER, Scenario,
};
use sheaf_net::InjectedBug;
use stateright::Checker;

const CALM: Faults = Faults { restarts: 0, wipes: 0, strays: 0, give_ups: 0 };
const ALONE: Scenario = Scenario { jobs: 1, epochs: 2, faults: CALM, reclaims: false, bug: None };

/// Aggregators are replaced while servers restart and lose their disks.
const STORAGE: Scenario = Scenario { faults: Faults { restarts: 1, wipes: 1, ..CALM }, ..ALONE };
/// A rank gives up while swaps go astray.
const GIVING_UP: Scenario =
    Scenario { epochs: 1, faults: Faults { strays: 2, give_ups: 1, ..CALM }, ..ALONE };
/// Two jobs race, with the reclaimer at their heels.
const RACE: Scenario = Scenario { jobs: 2, epochs: 1, reclaims: true, ..ALONE };
/// One of each fault, and the reclaimer.
const MEDLEY: Scenario = Scenario {
    epochs: 1,
    faults: Faults { restarts: 1, wipes: 1, strays: 1, give_ups: 1 },
    reclaims: true,
    ..ALONE
};

fn holds(scenario: Scenario) {
    let checker = scenario.explore(2);
    println!("{} states of {scenario:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(bug: Bug, scenario: Scenario, promise: &'static str) {
    let run = Scenario { bug: Some(bug), ..scenario }.counterexample(promise);
    let run = run.unwrap_or_else(|| panic!("{bug:?} does not break \"{promise}\""));
    println!("{bug:?} breaks \"{promise}\" in {} steps: {run:?}", run.len());
}

#[test]
fn promises_hold_while_aggregators_and_servers_fail() {
    holds(STORAGE);
}

#[test]
fn promises_hold_while_a_rank_gives_up_and_swaps_land_late() {
    holds(GIVING_UP);
}

#[test]
fn promises_hold_while_jobs_race_each_other_and_the_reclaimer() {
    holds(RACE);
}

#[test]
fn promises_hold_under_one_of_each_fault() {
    holds(MEDLEY);
}

#[test]
fn every_flaw_of_the_real_code_is_caught() {
    for bug in InjectedBug::ALL {
        let (scenario, promise) = match bug {
            InjectedBug::NoFence => (STORAGE, FENCED_WRITES),
            InjectedBug::NoDataSync | InjectedBug::NoFolderSync => (STORAGE, DURABLE),
            InjectedBug::CommitBeforeSync | InjectedBug::NoRewrite => (STORAGE, DURABLE),
            InjectedBug::RankGuesses => (GIVING_UP, ONE_OUTCOME),
            // The model's catalog is never lost. The simulator's is, and catches this.
            InjectedBug::NoReplication => continue,
            // The model has no windows. The simulator catches this too.
            InjectedBug::EarlySlotReuse => continue,
            // Its disks have no cache that could answer for them. The simulator catches this too.
            InjectedBug::TrustsStat => continue,
            // Nothing rots in the model. The simulator catches this too.
            InjectedBug::InheritsUnread => continue,
            // Its servers have no folders. The simulator catches these too.
            InjectedBug::ForgetsBesideLeftover | InjectedBug::TrustsFoundFiles => continue,
            _ => unreachable!("only a folder shows {bug:?}"),
        };
        breaks(Bug::InjectedBug(bug), scenario, promise);
    }
}

#[test]
fn careless_fencing_is_caught() {
    breaks(Bug::NoLeaseWait, STORAGE, FENCED_WRITES);
    breaks(Bug::HeedsRevoked, STORAGE, FENCED_OBJECTS);
}

#[test]
fn careless_committing_is_caught() {
    breaks(Bug::AnyBase, RACE, ONE_WINNER);
    breaks(Bug::UnknownIsFailure, GIVING_UP, INVISIBLE);
}

#[test]
fn careless_reclaiming_is_caught() {
    breaks(Bug::SnapshotBeforeList, RACE, NOTHING_NEEDED);
    breaks(Bug::IgnoresHolds, RACE, NOTHING_NEEDED);
}
