//! What all the drafts and jobs of one process share.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_coordinator::{Context, Departure, StoreClient};
use sheaf_core::codec::encode;
use sheaf_core::draft::JobDraft;
use sheaf_core::layout::Layout;
use sheaf_core::summary::Intent;
use sheaf_core::{FileName, RunId, timeouts};
use sheaf_net::os::variables::environment;
use sheaf_net::os::{Runtime, Site};
use sheaf_net::{Backoff, JoinHandle};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::SpanBatch;
use super::allowance::Allowance;
use super::cache::{self, Cache};
use super::stream::ReadStream;
use crate::exiting::{block_on, on_a_live_thread};
use crate::permits::{PermitHolder, TransferPermit, TransferPermits};
use crate::{CallArguments, Checkpoint, Member, Outcome, Rank, RankMemory, Settings, SheafError};

/// The most closes that a process clears up after at once.
const MAX_CLOSING: usize = 2;

/// A process's connection to a cluster, which any number of jobs and drafts share.
pub struct Session {
    store: StoreClient,
    pub(super) context: Context,
    permits: TransferPermits,
    pub(super) allowance: Allowance,
    pub(super) cache: Arc<Cache>,
    pub(super) stream: Mutex<Option<ReadStream>>,
    /// What is still being done for files that have been closed, the oldest first.
    closing: Mutex<VecDeque<JoinHandle<()>>>,
    /// The departures from drafts that the store may not know of, each with its file.
    departures: Mutex<Vec<(FileName, Departure)>>,
    site: Site,
    settings: Settings,
    // Declared last, so that it is dropped last.
    runtime: Runtime,
}

impl Session {
    /// Connects to the cluster that the environment names, and logs to standard error unless the
    /// program has a subscriber. The environment's rank and size are not used.
    pub fn from_env() -> Result<Self, SheafError> {
        Self::from_env_in(Path::new(""))
    }

    /// The folder or the cluster.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// Whether this process has `SHEAF_COMPRESS=on`.
    pub fn always_compresses(&self) -> bool {
        self.settings.compression == crate::Compression::On
    }

    /// As [`Self::from_env`], if the relative paths of the settings start at `dir`.
    pub fn from_env_in(dir: &Path) -> Result<Self, SheafError> {
        crate::log_to_stderr();
        let mut settings = Settings::alone()?;
        settings.location = settings.location.starting_at(dir);
        let (site, runtime, mut context) = crate::connect::connect(&settings.location)?;
        let store = StoreClient::new(&context.host, site.cluster.clone(), context.ledger.clone());
        let shared_site = Arc::new(site.clone());
        let store = store.freeing_deleted_files(shared_site.clone());
        context.frees_deleted_files = Some(shared_site);
        // If the launcher names its run, other runs on this node have permits of their own.
        let launched = || Some(Settings::from_variables(&environment).ok()?.job);
        let run = environment("SHEAF_JOB").or_else(launched);
        let name = xxh3_128(&encode(&(site.scope(), run, &settings.node)));
        let timeout = timeouts::memory_holder_answer(&site.cluster);
        let permits = TransferPermits::new(context.host.clone(), name, timeout);
        // The aggregators take permits too, named after the group. Those must not be the same ones.
        let settings = Settings { memory_group: Some(!name), ..settings };
        let allowance = Allowance::from_env();
        let cache = Arc::new(Cache::new(allowance.window));
        Ok(Self {
            store,
            context,
            permits,
            allowance,
            cache,
            stream: Mutex::default(),
            closing: Mutex::default(),
            departures: Mutex::default(),
            site,
            settings,
            runtime,
        })
    }

    /// Waits for one of the library's own futures, such as [`super::Draft::commit`]. This may be
    /// called from an exit handler.
    pub fn wait<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        on_a_live_thread(|| block_on(&self.runtime, future))
    }

    pub(super) fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        on_a_live_thread(|| self.context.host.task(future))
    }

    /// Runs the rest of a close in the background. That work only frees space, so nothing is lost
    /// if the process ends first.
    pub fn after_close(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.wait_for_closes(MAX_CLOSING - 1);
        self.closing.lock().push_back(self.spawn(work));
    }

    /// Waits until at most `most` closes still have work in the background.
    pub fn wait_for_closes(&self, most: usize) {
        let mut closing = self.closing.lock();
        let excess = closing.len().saturating_sub(most);
        closing.drain(..excess).for_each(|work| self.wait(work));
    }

    /// Notes a departure from a draft of `file` that the store may not know of.
    pub fn remember_departure(&self, file: &FileName, departure: Departure) {
        self.departures.lock().push((file.clone(), departure));
    }

    /// Whether any departure from `file` is still remembered.
    pub fn has_departures(&self, file: &FileName) -> bool {
        self.departures.lock().iter().any(|(other, _)| other == file)
    }

    /// Repeats `departure` in the background until the store has it, for the sake of the job's
    /// processes that know nothing of it.
    pub fn keep_departing(&'static self, departure: Departure) {
        let host = &self.context.host;
        let repeat = async move {
            let mut backoff = Backoff::up_to(timeouts::DEPARTURE_RETRY);
            while self.store.up_to_date().await.depart(departure).await.is_err() {
                backoff.wait(host).await;
            }
            self.forget_departure(departure);
        };
        on_a_live_thread(|| host.spawn(Box::pin(repeat)));
    }

    /// Makes sure that the store knows of the departures from `file` that were remembered.
    ///
    /// # Errors
    /// If it cannot be told. The job's draft may then hold a part of what a failed open wrote.
    pub fn finish_departures(&self, file: &FileName) -> Result<(), SheafError> {
        let remembered = self.departures.lock().clone();
        for (_, departure) in remembered.into_iter().filter(|(other, _)| other == file) {
            self.wait(self.store().depart(departure))?;
            self.forget_departure(departure);
        }
        Ok(())
    }

    fn forget_departure(&self, departure: Departure) {
        self.departures.lock().retain(|(_, other)| *other != departure);
    }

    /// The name by which the opens of `file` within one `job` find each other. The job's name must
    /// be random, so that no other job has ever had it.
    pub fn job_draft(job: u64, file: &FileName, writes: bool) -> JobDraft {
        JobDraft { id: RunId(xxh3_64(&encode(&(job, file)))), writes }
    }

    /// Gives back the memory that is kept only to make later calls faster.
    pub fn release_memory(&self) {
        self.make_way_for(usize::MAX);
        sheaf_net::release_buffers();
    }

    /// Drops what has been read ahead, if a window of `length` bytes needs that memory.
    pub(super) fn make_way_for(&self, length: usize) {
        if length as u64 >= cache::LARGE {
            self.cache.clear();
            self.stream.lock().take();
        }
    }

    /// The folder that files are saved to, unless they go to a cluster.
    pub fn folder(&self) -> Option<&Path> {
        self.site.cluster.folder.map(|_| &*self.site.path)
    }

    /// The handle with which to begin drafts and remove files.
    pub fn store(&self) -> StoreClient {
        self.wait(self.store.up_to_date())
    }

    /// A number for [`Self::join`] that no other job has.
    pub fn fresh_job(&self) -> u64 {
        self.context.host.random()
    }

    /// Joins a job, and waits for all its other ranks.
    pub fn join(&self, job: u64, rank: Rank, size: u32) -> Result<Member, SheafError> {
        let settings = Settings { job: format!("{job:016x}"), rank, size, ..self.settings.clone() };
        // Every rank of a node may lead a job of one, and a leader's threads take a megabyte.
        let host = if size == 1 { self.runtime.narrow_host() } else { self.runtime.host() };
        let context = self.context.on(host);
        self.wait(Member::join(context, &settings, &self.site.scope()))
    }

    /// Waits until the node has room for a call that moves bulk data. Whoever holds a permit must
    /// not wait for a rank to enter a call, nor for a permit on a [`Self::node`] with a higher
    /// number. Gives `None` if all the holders are paused.
    pub fn take_permit(&self, holder: PermitHolder) -> Option<TransferPermit> {
        self.wait(self.permits.take(holder))
    }

    /// As [`Self::take_permit`], if there is room now.
    pub fn try_take_permit(&self, holder: PermitHolder) -> Option<TransferPermit> {
        self.wait(async { self.permits.try_take(holder) })
    }

    /// A number above zero for this node, the same in all the processes that share its permits.
    pub fn node(&self) -> u64 {
        (self.permits.name as u64).max(1)
    }

    /// Waits until nobody seems to be writing to a draft, which makes a conflict unlikely.
    pub fn await_turn(&self, draft: RunId) {
        let mut backoff = Backoff::up_to(Duration::from_millis(250));
        while self.wait(self.store.is_draft_busy(draft)) {
            self.wait(backoff.wait(&self.context.host));
        }
    }

    /// A collective call that saves the revision of this `number` and `size`. It fails with a
    /// conflict if another job has saved that revision.
    pub fn write(
        &self,
        member: &mut Member,
        (draft, number, size): (RunId, u64, u64),
        batch: &SpanBatch,
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        let intent = Intent::Save {
            file: FileName::of_draft(draft),
            number: Checkpoint(number),
            size,
            inherit: true,
            arrays: Default::default(),
            copied: None,
        };
        self.call(member, &intent, batch, memory)
    }

    /// A collective call that reads from the newest revision.
    pub fn read(
        &self,
        member: &mut Member,
        draft: RunId,
        batch: &SpanBatch,
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        let intent = Intent::Load {
            file: FileName::of_draft(draft),
            number: None,
            saved_by: None,
            only_finds: false,
        };
        self.call(member, &intent, batch, memory)
    }

    fn call(
        &self,
        member: &mut Member,
        intent: &Intent,
        batch: &SpanBatch,
        memory: Arc<dyn RankMemory>,
    ) -> Outcome {
        let arguments = CallArguments::Draft(intent);
        let call = member.call_on(arguments, Layout::Series(batch), Arc::new(memory));
        self.permits.calls.update(|calls| *calls += 1);
        let outcome = self.wait(call);
        self.permits.calls.update(|calls| *calls -= 1);
        sheaf_net::release_buffers();
        outcome
    }
}
