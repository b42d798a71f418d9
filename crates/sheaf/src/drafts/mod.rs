//! Building one checkpoint out of many writes, for interfaces that open, write and close.
//!
//! One process owns a [`Draft`], and tells the others its [`Draft::owner`]. Any job can then write
//! to it and read from it. Each write is an ordinary save, so of two at once the second conflicts.
//! Nothing shows in the real file until the owner commits.
//!
//! Any process may come to lead one of those jobs, so none keeps a leader's buffers between calls.

pub(crate) mod places;

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::{Context, Keeper};
pub use sheaf_coordinator::{Draft, Opening};
use sheaf_core::codec::encode;
use sheaf_core::summary::Intent;
use sheaf_core::table::Table;
pub use sheaf_core::{FileName, MAX_FILE_SIZE, RunId};
use sheaf_net::Backoff;
use sheaf_net::os::{Runtime, Site};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use self::places::Places;
pub use self::places::{Holder, Place};
use crate::exiting::{block_on, on_a_live_thread};
use crate::{Checkpoint, Failure, Member, Memory, Outcome, Piece, Rank, Request, Settings};

/// A piece, and its position in a [`Memory`].
pub type Span = (Piece, u64);

/// One state of a draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Revision {
    /// One more with every write.
    pub number: u64,
    /// The size of the file.
    pub size: u64,
}

/// A process's connection to a cluster, which any number of jobs and drafts share.
pub struct Session {
    keeper: Keeper,
    context: Context,
    places: Places,
    site: Site,
    settings: Settings,
    // Declared last, so that it is dropped last.
    runtime: Runtime,
}

impl Session {
    /// Connects to the cluster that the environment names, and logs to standard error unless the
    /// program has a subscriber. The environment's rank and size are not used.
    pub fn from_env() -> Result<Self, Failure> {
        crate::log_to_stderr();
        let settings = Settings::alone()?;
        let (site, runtime, context) = crate::job::connect(&settings.location)?;
        let keeper = Keeper::new(&context.host, site.cluster.clone(), context.ledger.clone());
        // If the launcher names its run, other runs on this node have places of their own.
        let run = Settings::from_env().ok().map(|launched| launched.job);
        let name = xxh3_128(&encode(&(site.scope(), run, &settings.node)));
        let (host, patience) = (context.host.clone(), site.cluster.suspicion());
        let places = Places { host, name, patience, calls: Arc::default() };
        let settings = Settings { memory_group: Some(!name), ..settings };
        Ok(Self { keeper, context, places, site, settings, runtime })
    }

    /// Waits for one of the library's own futures, such as [`Draft::commit`]. An exit handler may.
    pub fn wait<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        on_a_live_thread(|| block_on(&self.runtime, future))
    }

    /// What begins drafts, and removes files.
    pub fn keeper(&self) -> Keeper {
        self.wait(self.keeper.up_to_date())
    }

    /// A number for [`Self::join`] that no other job has.
    pub fn fresh_job(&self) -> u64 {
        self.context.host.random()
    }

    /// Joins a job, and waits for all its other ranks.
    pub fn join(&self, job: u64, rank: Rank, size: u32) -> Result<Member, Failure> {
        let settings = Settings { job: format!("{job:016x}"), rank, size, ..self.settings.clone() };
        // Every rank of a node may lead a job of one, and a leader's threads take a megabyte.
        let host = if size == 1 { self.runtime.narrow_host() } else { self.runtime.host() };
        let context = Context { host, ..self.context.clone() };
        self.wait(Member::join(context, &settings, &self.site.scope()))
    }

    /// Waits until the node has room for a call that moves bulk data. Whoever holds a place must not
    /// wait for a rank to enter a call, nor for a place on a [`Self::node`] with a higher number.
    pub fn take_place(&self, holder: Holder) -> Place {
        self.wait(self.places.take(holder))
    }

    /// As [`Self::take_place`], if there is room now.
    pub fn try_take_place(&self, holder: Holder) -> Option<Place> {
        self.wait(async { self.places.try_take(holder) })
    }

    /// A number above zero for this node, the same in all the processes that share its places.
    pub fn node(&self) -> u64 {
        (self.places.name as u64).max(1)
    }

    /// The newest revision of a draft.
    pub fn revision(&self, draft: RunId) -> Result<Revision, Failure> {
        let newest = self.wait(self.context.ledger.draft(draft))?;
        Ok(Revision { number: newest.number.0, size: newest.size })
    }

    /// Waits until nobody seems to be writing to a draft, which makes a conflict unlikely.
    pub fn await_turn(&self, draft: RunId) {
        let mut backoff = Backoff::up_to(Duration::from_millis(250));
        while self.wait(self.context.ledger.is_draft_busy(draft)) {
            self.wait(backoff.wait(&self.context.host));
        }
    }

    /// A collective call that makes revision `next`. It conflicts if another job has made that.
    pub fn write(
        &self,
        member: &mut Member,
        (draft, next): (RunId, Revision),
        spans: &[Span],
        memory: Arc<dyn Memory>,
    ) -> Outcome {
        let (file, number) = (FileName::of_draft(draft), Checkpoint(next.number));
        let (size, arrays) = (next.size, Default::default());
        self.call(
            member,
            &Intent::Save { file, number, size, inherit: true, arrays, replicated: 0 },
            spans,
            memory,
        )
    }

    /// A collective call that reads from the newest revision.
    pub fn read(
        &self,
        member: &mut Member,
        draft: RunId,
        spans: &[Span],
        memory: Arc<dyn Memory>,
    ) -> Outcome {
        let intent = Intent::Load { file: FileName::of_draft(draft), number: None, saved_by: None };
        self.call(member, &intent, spans, memory)
    }

    fn call(
        &self,
        member: &mut Member,
        intent: &Intent,
        spans: &[Span],
        memory: Arc<dyn Memory>,
    ) -> Outcome {
        let mut digest = Xxh3::new();
        for (piece, position) in spans {
            digest.update(bytemuck::bytes_of(&[piece.offset, piece.length, *position]));
        }
        let build = |size, overlaps| Table::new(spans.iter().copied(), spans.len(), size, overlaps);
        let call = member.call_with(Request::Draft(intent), digest.digest128(), build, memory);
        self.places.calls.update(|calls| *calls += 1);
        let outcome = self.wait(call);
        self.places.calls.update(|calls| *calls -= 1);
        sheaf_net::release_buffers();
        outcome
    }
}
