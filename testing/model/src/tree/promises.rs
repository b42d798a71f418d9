//! What must hold in every state, and what some state must show so that the check is not vacuous.

use sheaf_core::Call;
use stateright::Property;

use super::TreeScenario;
use super::world::{Activity, History, Tally, TreeWorld};

/// Promise 2 of docs/promises.md.
pub const SAME_OUTCOME: &str = "no call succeeds on one rank and fails on another";
/// Promises 1 and 2: a success is committed, and a call that has failed never will be.
pub const FROM_THE_CATALOG: &str = "a call succeeds on a rank only if it commits, and else fails";
/// A call covers the whole job, however often a request is repeated.
pub const EVERY_RANK_COUNTED: &str = "a committed call has counted every rank exactly once";
/// A rank that has not left may still have to ask the catalog.
pub const RECORD_KEPT: &str = "the run's record is removed only after every rank has left";
/// Promise 7. After a fault, no rank waits for another to enter the call, or for the lateness.
pub const PROGRESS: &str = "a rank waits only for another rank to enter, and only without a fault";
/// The checks inside the state machines raise no false alarm.
pub const INVARIANTS: &str = "no state machine reports a broken invariant";

pub(super) fn all() -> Vec<Property<TreeScenario>> {
    type Check = Property<TreeScenario>;
    vec![
        Check::always(SAME_OUTCOME, |_, world| {
            is_before_any_error(world, world.history.last_success)
        }),
        Check::always(FROM_THE_CATALOG, |_, world| {
            let committed = world.history.committed.map(|(call, _)| call);
            world.history.last_success <= committed && is_before_any_error(world, committed)
        }),
        Check::always(EVERY_RANK_COUNTED, |scenario, world| {
            let all = Tally((0..scenario.ranks.len()).map(|rank| Tally::of_rank(rank).0).sum());
            world
                .history
                .committed
                .is_none_or(|(call, tally)| call == Call(0) || tally == Some(all))
        }),
        Check::always(RECORD_KEPT, |_, world| {
            let have_all_left = world.ranks.iter().all(|rank| rank.activity == Activity::Left);
            !world.history.is_forgotten || have_all_left
        }),
        Check::always(PROGRESS, makes_progress),
        Check::always(INVARIANTS, |_, world| !world.history.is_invariant_broken),
        Check::sometimes("every call succeeds, and the run is forgotten", |scenario, world| {
            let History { last_success, is_forgotten, .. } = world.history;
            is_forgotten && last_success == Some(Call(scenario.calls))
        }),
        Check::sometimes("a call fails", |_, world| world.history.first_error > Some(Call(0))),
        Check::sometimes("a rank must ask the catalog about a committed call", |_, world| {
            let asking = world.history.committed.map(|(call, _)| Activity::AskingCatalog(call));
            world.ranks.iter().any(|rank| Some(rank.activity) == asking)
        }),
    ]
}

/// Every error in this model is a lost peer, which is final. So all successes must come before it.
fn is_before_any_error(world: &TreeWorld, call: Option<Call>) -> bool {
    world.history.first_error.is_none_or(|failed| call < Some(failed))
}

fn makes_progress(scenario: &TreeScenario, world: &TreeWorld) -> bool {
    let is_awaited = |call: Call| {
        let mut computing = world.ranks.iter().filter(|rank| rank.activity == Activity::Computing);
        computing.any(|rank| rank.protocol.next_call() <= call)
    };
    let may_wait = |activity| match activity {
        Activity::AskingLeader(call) => world.faults_left == scenario.faults && is_awaited(call),
        _ => true,
    };
    world.ranks.iter().all(|rank| may_wait(rank.activity)) || !world.due_steps(scenario).is_empty()
}
