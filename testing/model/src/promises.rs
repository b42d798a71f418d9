//! What must hold in every state, and what must happen in some, lest that be true of an idle world.

use sheaf_core::Status;
use sheaf_core::image::Part;
use sheaf_core::records::KeptCheckpoint;
use stateright::Property;

use crate::Scenario;
use crate::job::{GrantState, Job, Remedy};
use crate::world::{Observation, World};

/// All ranks of a job return the same status.
pub const ONE_OUTCOME: &str = "one outcome";
/// A success is never older than the newest checkpoint, and all of that is on stable storage.
pub const DURABLE: &str = "success means durable";
/// No checkpoint comes of an attempt of which any rank was told that it failed.
pub const INVISIBLE: &str = "a failed attempt is never visible";
/// Of two saves over the same checkpoint, at most one succeeds.
pub const ONE_WINNER: &str = "one of two racing jobs wins";
/// From the moment at which an epoch's work may be handed on, no server takes its writes.
pub const FENCED_WRITES: &str = "a fenced epoch's writes are refused";
/// What an epoch wrote before it was revoked counts for nothing.
pub const FENCED_OBJECTS: &str = "no manifest names a revoked epoch's object";
/// Nothing is deleted that is, or later comes to be, kept, held or an open attempt's own.
pub const NOTHING_NEEDED: &str = "nothing needed is reclaimed";

type Promise = Property<Scenario>;

pub fn kept(world: &World) -> Vec<KeptCheckpoint> {
    world.catalog.snapshot().files.into_values().flat_map(|file| file.checkpoints).collect()
}

fn succeeded(job: &Job) -> bool {
    job.told.contains(&None)
}

pub fn always() -> Vec<Promise> {
    vec![
        Promise::always(ONE_OUTCOME, |_, world| world.jobs.iter().all(|job| job.told.len() <= 1)),
        Promise::always("making durable keeps its invariants", |_, world| {
            world.jobs.iter().all(|job| !job.broke_invariant)
        }),
        Promise::always(DURABLE, |_, world| is_durable(world)),
        Promise::always(INVISIBLE, |_, world| {
            let mut failed = world.jobs.iter().filter(|job| job.told.iter().any(Option::is_some));
            failed.all(|job| kept(world).iter().all(|kept| kept.attempt != job.id))
        }),
        Promise::always(ONE_WINNER, |_, world| match &world.jobs[..] {
            [one, other] => !(succeeded(one) && succeeded(other) && one.base == other.base),
            _ => true,
        }),
        Promise::always(FENCED_WRITES, |_, world| {
            world.observation != Some(Observation::FencedWriteTaken)
        }),
        Promise::always(FENCED_OBJECTS, |_, world| {
            !kept(world)
                .iter()
                .flat_map(|kept| &kept.root.parts)
                .any(|part| is_revoked(world, part))
        }),
        Promise::always(NOTHING_NEEDED, |_, world| !has_deleted_needed(world)),
    ]
}

/// This states the promise by itself, and shares no code with the reclaimer that it checks.
fn has_deleted_needed(world: &World) -> bool {
    let deleted = &world.maintenance.deleted;
    if deleted.is_empty() {
        return false;
    }
    let catalog = world.catalog.snapshot();
    let kept = catalog.files.values().flat_map(|file| &file.checkpoints);
    let held = catalog.open.iter().flat_map(|open| &open.holds);
    kept.chain(held).flat_map(|it| &it.root.parts).any(|part| deleted.contains(&part.object))
        || catalog.open.iter().any(|open| deleted.iter().any(|object| object.attempt == open.id))
}

fn is_durable(world: &World) -> bool {
    let Some(newest) = kept(world).pop() else { return false };
    let is_safe = |part: &Part| {
        let server = usize::from(part.server.0);
        world.servers[server].holds_durably(part)
            || world.excused.contains(&(newest.attempt, server))
    };
    let mut successes = world.jobs.iter().filter(|job| succeeded(job));
    successes.all(|job| job.number <= newest.number) && newest.root.parts.iter().all(is_safe)
}

fn is_revoked(world: &World, Part { object, .. }: &Part) -> bool {
    let writer = world.jobs.iter().find(|job| job.id == object.attempt);
    writer.is_some_and(|job| {
        job.grants.aggregators[object.epoch.0 as usize - 1].state >= GrantState::Revoked
    })
}

/// Those that `scenario` has the means for.
pub fn sometimes(scenario: &Scenario) -> impl Iterator<Item = Promise> {
    macro_rules! observation {
        ($name:literal, $observation:ident) => {
            Promise::sometimes($name, |_, world| {
                world.observation == Some(Observation::$observation)
            })
        };
    }
    let Scenario { jobs, epochs, faults, reclaims, .. } = *scenario;
    let success = Promise::sometimes("a save succeeds", |_, world| succeeded(&world.jobs[0]));
    let replaced = Promise::sometimes("a replacement's work is committed", |_, world| {
        succeeded_with(world, [GrantState::Fenced, GrantState::Finished])
    });
    let overtook = Promise::sometimes("a grant beats its rival", |_, world| {
        succeeded_with(world, [GrantState::Finished, GrantState::Fenced])
    });
    let rebuilt = Promise::sometimes("a lost part is rebuilt before the commit", |_, world| {
        succeeded_by(world, Remedy::Rebuild)
    });
    let redone = Promise::sometimes("a cell that lost both copies is saved again", |_, world| {
        succeeded_by(world, Remedy::Redo)
    });
    let hedged = Promise::sometimes("a rebuild overtakes a late seal", |_, world| {
        succeeded_by(world, Remedy::Hedge)
    });
    let one_loss = Promise::sometimes("a disk is lost after it has confirmed", |_, world| {
        succeeded(&world.jobs[0]) && world.excused.iter().any(|(save, _)| *save == world.jobs[0].id)
    });
    let race = Promise::sometimes("a job loses a race at its commit", |_, world| {
        world.jobs[0].base.is_some() && world.jobs[0].told.contains(&Some(Status::Conflict))
    });
    let both = Promise::sometimes("both jobs succeed in turn", |_, world| {
        world.jobs.iter().all(succeeded)
    });
    let gave_up = Promise::sometimes("giving up beats the commit", |_, world| {
        world.jobs[0].stage == crate::job::Stage::Over
            && world.jobs[0].told.contains(&Some(Status::PeerLost))
    });
    let possible = [
        (true, success),
        (true, observation!("a fenced epoch is refused", FencedWriteRefused)),
        (epochs > 1, observation!("a write gets in under an old lease", WriteUnderOldLease)),
        (epochs > 1, replaced),
        (epochs > 1, overtook),
        (epochs > 1 && faults.restarts + faults.wipes > 0, rebuilt),
        (epochs > 1 && faults.restarts + faults.wipes > 1, redone),
        (epochs > 1, hedged),
        (faults.wipes > 0, one_loss),
        (jobs > 1, race),
        (jobs > 1, both),
        (faults.give_ups > 0, gave_up),
        (
            faults.give_ups > 0,
            observation!("a rank that gives up learns of success", GivingUpFoundSuccess),
        ),
        (faults.strays > 0, observation!("a swap lands late", StrayLanded)),
        (faults.strays > 0, observation!("a swap comes too late", StrayRefused)),
        (reclaims, observation!("something is reclaimed", Reclaimed)),
    ];
    possible.into_iter().filter_map(|(is_possible, property)| is_possible.then_some(property))
}

fn succeeded_with(world: &World, states: [GrantState; 2]) -> bool {
    let job = &world.jobs[0];
    succeeded(job) && job.grants.aggregators.iter().map(|aggregator| aggregator.state).eq(states)
}

fn succeeded_by(world: &World, remedy: Remedy) -> bool {
    succeeded(&world.jobs[0]) && world.jobs[0].remedy() == Some(remedy)
}
