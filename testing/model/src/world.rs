//! The state of everything, and what can happen to it.

use std::collections::BTreeSet;

use sheaf_core::{AttemptId, Epoch};
use stateright::{Model, Property};

use crate::catalog::CatalogState;
use crate::job::{Job, JobContext, JobStep, Stage};
use crate::reclaimer::Maintenance;
use crate::server::{SERVERS, Server};
use crate::{Faults, Scenario, promises};

/// One state of the model.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) catalog: CatalogState,
    pub(crate) servers: [Server; SERVERS],
    pub(crate) jobs: Vec<Job>,
    pub(crate) maintenance: Maintenance,
    faults: Faults,
    /// Saves, each with a server whose disk was lost only after it had confirmed its parts. That
    /// is "the one loss" that parity is there for.
    pub(crate) excused: BTreeSet<(AttemptId, usize)>,
    /// What the last step showed. The properties see it, and the next step only clears it.
    pub(crate) observation: Option<Observation>,
}

/// An event that leaves no other trace.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Observation {
    FencedWriteTaken,
    FencedWriteRefused,
    WriteUnderOldLease,
    GivingUpFoundSuccess,
    StrayLanded,
    StrayRefused,
    Reclaimed,
}

/// One step from a state to the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// A process of this job takes a step.
    Job(usize, JobStep),
    /// It calls the catalog, and gets no answer.
    Stray(usize, JobStep),
    /// A swap that got no answer arrives.
    Land(usize),
    /// A server loses power.
    Restart(usize),
    /// A server loses its disk.
    Wipe(usize),
    /// The reclaimer takes its next step.
    Reclaim,
    /// The last observation is forgotten, so that states which differ only in it merge.
    ClearObservation,
}

fn spend(faults: &mut u8) -> Option<()> {
    *faults = faults.checked_sub(1)?;
    Some(())
}

impl World {
    /// A cluster in which checkpoint 1 has been saved without incident.
    fn with_a_checkpoint() -> Option<Self> {
        use JobStep::{Finish, Grant, Proceed, Write};
        let mut world = Self::default();
        world.jobs.push(Job::new(&mut world.catalog, 1, false, 1));
        let writing = [Proceed, Grant, Write(Epoch(1)), Write(Epoch(1)), Finish(Epoch(1))];
        for step in writing.into_iter().chain([Proceed; 2 * SERVERS + 1]) {
            world.make(0, step, false, &Scenario::default())?;
        }
        world.jobs.pop().is_some_and(|job| job.told == [None].into()).then_some(world)
    }

    fn make(&mut self, job: usize, step: JobStep, strays: bool, scenario: &Scenario) -> Option<()> {
        let Self { catalog, servers, jobs, observation, faults, excused, .. } = self;
        let job = &mut jobs[job];
        if strays {
            spend(&mut faults.strays)?;
        } else if step == JobStep::GiveUp {
            spend(&mut faults.give_ups)?;
        }
        job.make(step, &mut JobContext { scenario, catalog, servers, observation, strays })?;
        // A new round needs new confirmations.
        excused.retain(|(save, _)| *save != job.id || job.stage != Stage::Writing);
        Some(())
    }

    fn wipe(&mut self, server: usize) {
        let has_confirmed = |job: &&Job| job.stage > Stage::Confirming(server);
        let confirmed = self.jobs.iter().filter(has_confirmed).map(|job| job.id);
        let kept = promises::kept(self).into_iter().map(|kept| kept.attempt);
        self.excused.extend(confirmed.chain(kept).map(|save| (save, server)));
        self.servers[server].wipe();
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::with_a_checkpoint().expect("a save without faults succeeds");
        for (number, inherits, epochs) in
            [(2, true, self.epochs), (3, false, 1)].into_iter().take(self.jobs)
        {
            world.jobs.push(Job::new(&mut world.catalog, number, inherits, epochs));
        }
        // A round's first read only adds candidates that its second adds too, so it has no step.
        world.reclaim(self);
        vec![World { faults: self.faults, ..world }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        if world.observation.is_some() {
            return actions.push(Action::ClearObservation);
        }
        let Faults { restarts, wipes, strays, give_ups } = world.faults;
        for (index, job) in world.jobs.iter().enumerate() {
            for step in job.steps().filter(|step| *step != JobStep::GiveUp || give_ups > 0) {
                actions.push(Action::Job(index, step));
                actions.extend(
                    (strays > 0 && job.calls_catalog(step)).then_some(Action::Stray(index, step)),
                );
            }
        }
        actions.extend((0..world.catalog.strays.len()).map(Action::Land));
        actions.extend((0..SERVERS).filter(|_| restarts > 0).map(Action::Restart));
        actions.extend((0..SERVERS).filter(|_| wipes > 0).map(Action::Wipe));
        actions.extend(self.reclaims.then_some(Action::Reclaim));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::Job(job, step) => world.make(job, step, false, self)?,
            Action::Stray(job, step) => world.make(job, step, true, self)?,
            Action::Land(stray) => {
                let landed = world.catalog.land(stray);
                world.observation =
                    Some(if landed { Observation::StrayLanded } else { Observation::StrayRefused });
            }
            Action::Restart(server) => {
                spend(&mut world.faults.restarts).map(|()| world.servers[server].restart())?;
            }
            Action::Wipe(server) => spend(&mut world.faults.wipes).map(|()| world.wipe(server))?,
            Action::Reclaim => world.reclaim(self)?,
            Action::ClearObservation => world.observation = None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::always().into_iter().chain(promises::sometimes(self)).collect()
    }
}
