//! The coordinator between the first write and the commit. The [`MakeDurable`] that ships decides
//! every step, and this file carries its actions out on the model's servers.
//!
//! A round of grants writes one object, on both servers. That object stands for all that the round
//! is asked to write: the save itself, or the rebuilt segments and the cells that are saved again.
//! A manifest takes no object of its own, and its root lists the parts that it names.

use std::sync::Arc;

use sheaf_core::band::Band;
use sheaf_core::durable::{Action, Event, MakeDurable, Origin, SavedCell, UnconfirmedParts};
use sheaf_core::image::{Index, LostParts, Manifest, Part, Root, Segment};
use sheaf_core::message::aggregator::{Done, Task, TaskResult};
use sheaf_core::message::server::ServerError;
use sheaf_core::retry::may_pass;
use sheaf_core::{AttemptId, ByteRange, ObjectId, ServerId, SheafError, Status};
use sheaf_net::InjectedBug;

use crate::Scenario;
use crate::server::{SERVERS, Server};

/// The file has one byte, which one cell saves.
const CELL: SavedCell = SavedCell { range: ByteRange::new(0, 1), owner: None };

/// What the job must do for the state machine, before that can go on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Next {
    /// Have an aggregator write a new object.
    Write,
    /// Ask this server to seal.
    Seal(usize),
    /// Ask this server to confirm.
    Confirm(usize),
    Commit,
    Fail(SheafError),
}

/// How the job last made up for parts that were lost or late.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Remedy {
    Rebuild,
    Redo,
    Hedge,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Durability {
    /// Most steps of the model leave it as it is, so states share it.
    machine: Arc<MakeDurable>,
    /// What the servers have said so far, in answer to the current action.
    lacking: UnconfirmedParts,
    pub remedy: Option<Remedy>,
}

fn segment(parts: &[Part], serial: u32) -> Arc<Segment> {
    let (id, index) = (ObjectId { serial, ..parts[0].object }, Index::Inline(Default::default()));
    Arc::new(Segment {
        id,
        hull: CELL.range,
        bytes: 1,
        shrinkage: 0,
        has_directory: false,
        index,
        parts: parts.to_vec(),
    })
}

fn done(parts: &[Part], serial: u32) -> Done {
    Done { segments: vec![segment(parts, serial)], ..Done::default() }
}

impl Durability {
    /// Begins with a manifest that has the `written` parts over any `inherited` ones.
    pub fn start(
        attempt: AttemptId,
        written: &[Part],
        inherited: &[Part],
        scenario: &Scenario,
    ) -> (Self, Next) {
        let layers = [written, inherited].into_iter().filter(|parts| !parts.is_empty());
        let layers = layers.map(|parts| vec![Band::whole(segment(parts, 0))]).collect();
        let (manifests, origin) = (vec![Manifest::unfilled(layers)], Origin::Save(vec![CELL]));
        let machine = MakeDurable::new(attempt, &Default::default(), manifests, origin).into();
        let mut this = Self { machine, lacking: UnconfirmedParts::new(), remedy: None };
        let next = this.advance(None, &[], scenario);
        (this, next)
    }

    /// The root that the state machine says to commit.
    pub fn root(&self) -> Option<Root> {
        let Action::Commit([root]) = self.machine.action() else { return None };
        Some(root.clone())
    }

    /// Asks the server at `index` to seal or confirm its parts.
    pub fn ask(&mut self, index: usize, server: &mut Server, scenario: &Scenario) -> Option<Next> {
        let (parts, is_seal) = match self.machine.action() {
            Action::Seal(parts) => (parts, true),
            Action::Confirm(parts) => (parts, false),
            _ => return None,
        };
        for part in parts.into_iter().filter(|part| usize::from(part.server.0) == index) {
            if is_seal {
                server.seal(part, scenario);
            }
            if !server.confirms(part) && !scenario.has_injected(InjectedBug::NoRewrite) {
                self.lacking.insert((part.server, part.object), Some(ServerError::Missing));
            }
        }
        if index + 1 < SERVERS {
            return Some(if is_seal { Next::Seal(index + 1) } else { Next::Confirm(index + 1) });
        }
        let event = answer(is_seal, std::mem::take(&mut self.lacking));
        Some(self.advance(Some(event), &[], scenario))
    }

    /// Whether a seal is going on that may be hedged, and has found nothing lacking so far.
    pub fn may_hedge(&self) -> bool {
        self.lacking.is_empty()
            && self.machine.may_hedge()
            && matches!(self.machine.action(), Action::Seal(_))
    }

    /// Takes a new object, which has been `written` for a rebuild or to hedge the last server's seal.
    pub fn written(&mut self, written: &[Part], scenario: &Scenario) -> Option<Next> {
        let (remedy, event) = match self.machine.action() {
            Action::Rebuild { lost, .. } => {
                (Remedy::Rebuild, Event::Rebuilt(self.rebuild(lost, written)))
            }
            Action::Seal(parts) => {
                let late = parts.iter().filter(|part| part.server == ServerId(SERVERS as u16 - 1));
                let late: LostParts = late.map(|part| (part.server, part.object)).collect();
                let rebuilt = self.rebuild(&late, written).into_iter().flatten().collect();
                (Remedy::Hedge, Event::RebuiltInstead { late, rebuilt })
            }
            _ => return None,
        };
        self.remedy = Some(remedy);
        Some(self.advance(Some(event), written, scenario))
    }

    /// A segment can be rebuilt unless both its copies are `lost`.
    fn rebuild(&self, lost: &LostParts, written: &[Part]) -> Vec<TaskResult> {
        let result = |(serial, task)| match task {
            Task::Rebuild(segment, lost, _) if lost.len() < segment.parts.len() => {
                Ok(done(written, serial))
            }
            _ => Err(Status::Corrupt.because("")),
        };
        (1..).zip(self.machine.rebuild_tasks(lost)).map(result).collect()
    }

    /// Hands over `event`, and then answers the actions that no other process could come between.
    fn advance(&mut self, mut event: Option<Event>, written: &[Part], scenario: &Scenario) -> Next {
        let skips_sync = scenario.has_injected(InjectedBug::CommitBeforeSync);
        let machine = Arc::make_mut(&mut self.machine);
        loop {
            if let Some(Err(broken)) = event.map(|event| machine.handle(event)) {
                return Next::Fail(broken);
            }
            event = Some(match machine.action() {
                Action::Store(manifests) => Event::Stored(manifests.iter().map(root_of).collect()),
                Action::Seal(_) if skips_sync => answer(true, UnconfirmedParts::new()),
                Action::Confirm(_) if skips_sync => answer(false, UnconfirmedParts::new()),
                Action::Seal(_) => return Next::Seal(0),
                Action::Confirm(_) => return Next::Confirm(0),
                Action::CheckQuorum => Event::HasQuorum,
                Action::Rebuild { .. } => return Next::Write,
                Action::Redo(_) => {
                    self.remedy = Some(Remedy::Redo);
                    Event::Redone(vec![done(written, 0)])
                }
                Action::Retry(error) if may_pass(error) => Event::Waited,
                Action::Retry(error) => return Next::Fail(error.clone()),
                Action::Commit(_) => return Next::Commit,
            });
        }
    }
}

fn answer(is_seal: bool, lacking: UnconfirmedParts) -> Event {
    match is_seal {
        true => Event::Sealed(lacking),
        false => Event::Confirmed { lacking, down: [].into(), passed_over: [].into() },
    }
}

fn root_of(manifest: &Manifest) -> Root {
    Root { parts: manifest.parts().into_iter().collect(), ..Root::default() }
}
