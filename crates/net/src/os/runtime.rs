//! The threads of a process, and the [`Machine`] that runs on them.
//!
//! A rank starts with one thread. Only if it comes to lead its node does it start a wider set, and
//! only for a large call a set that is [spread](Spread) over the cores of the node's other ranks.

use std::cell::Cell;
use std::future::poll_fn;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};
use std::{io, process, thread};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use sheaf_core::message::Identity;
use sheaf_core::message::job::SharedName;
use sheaf_core::message::share::SlotName;
use sheaf_core::strands::Cores;
use sheaf_core::{Cluster, timeouts};
use tokio::runtime::{Builder, Handle, Runtime as Threads};
use tokio_util::task::AbortOnDropHandle;

use super::cluster_file::{ClusterFile, Look};
use super::cores::{BorrowedCores, Spread, own_cores};
use super::credentials::Credentials;
use super::descriptors::descriptor_limit;
use super::frugal_threads::{FrugalThreads, Work};
use super::listener::OsListener;
use super::socket::Priority;
use super::usage::memory_figure;
use super::{Site, block_signals, handshake, prepare_for, processor_time, stack_size};
use crate::headroom::{
    has_ample_room, has_limit, has_room_for_messages, has_room_for_thread, leaves_headroom,
    thread_size,
};
use crate::{
    Address, Host, Interface, Listener, Machine, MaskedTraps, Mount, Pipe, Secret, SharedMemory,
    occupy_standard_descriptors,
};

const MAX_BLOCKING_THREADS: usize = 64;
const BLOCKING_THREAD_LINGERS: Duration = Duration::from_secs(5);
const WIDE_THREADS: usize = 4;
/// About as many windows as a leader has memory for.
const MAX_SPREAD_THREADS: usize = 16;
/// Each call that is stuck for good keeps one of these, a few pages of its stack, and up to two descriptors.
/// Once all are taken, further calls wait for one to end, and so open nothing more.
const MAX_ABANDONABLE_THREADS: usize = 1024;

thread_local! {
    /// Whether this thread is running one task alone, for [`Machine::spawn_thread`].
    static BLOCKS_IN_PLACE: Cell<bool> = const { Cell::new(false) };
}

/// Owns the threads. Dropping it stops every task, and waits for blocking work that has begun. Any call
/// to a folder may be stuck for good, so it waits only briefly for those. Such work owns all that it touches.
///
/// The threads block signals, and a program that is started from one inherits that.
pub struct Runtime {
    /// `None` only while it is dropped.
    threads: Option<Threads>,
    shared: Arc<RuntimeState>,
}

struct RuntimeState {
    site: Site,
    cluster_file: ClusterFile,
    mount: Option<Arc<Mount>>,
    borrowed_cores: BorrowedCores,
    started: Instant,
    /// Held for reading while a timer is polled, since tokio panics if its threads are gone.
    stopped: RwLock<bool>,
    wide: Mutex<Option<Threads>>,
    spread: Arc<Spread>,
    /// Threads for [`Machine::spread_over`], once it has been given more cores than the others can use.
    spread_threads: Mutex<Option<Threads>>,
    /// Set when they are first wanted, so that a system which refuses them is asked only once.
    spread_handle: OnceLock<Option<Handle>>,
    /// Whether a leader's new tasks go to those.
    is_spread: AtomicBool,
    /// Threads for [`Machine::spawn_abandonable`], once it has been called.
    abandonable: Mutex<Option<Threads>>,
    frugal: Arc<FrugalThreads>,
    /// Whether tokio has ever failed to start a thread for blocking work. It is not asked again.
    has_lacked_threads: AtomicBool,
    /// See [`Runtime::keep_blocking_threads`].
    keeps_threads: AtomicBool,
}

impl Runtime {
    /// Starts `threads` workers, and at least one. They use no processor while they are idle.
    pub fn new(site: &Site, threads: usize) -> io::Result<Self> {
        Ok(Self::on(site, start_threads(threads.max(1), || ())?))
    }

    /// One whose tasks run only within [`Self::block_on`], for a process without room for a worker.
    pub fn without_workers(site: &Site) -> io::Result<Self> {
        if !has_room_for_messages() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        occupy_standard_descriptors();
        Ok(Self::on(site, Builder::new_current_thread().enable_all().build()?))
    }

    fn on(site: &Site, threads: Threads) -> Self {
        let shared = RuntimeState {
            site: site.clone(),
            cluster_file: ClusterFile::new(site),
            mount: site
                .cluster
                .folder
                .map(|_| Mount::new(site.path.clone(), site.from.clone()).into()),
            borrowed_cores: BorrowedCores::default(),
            started: Instant::now(),
            stopped: RwLock::new(false),
            wide: Mutex::new(None),
            spread: Arc::new(Spread::at_home()),
            spread_threads: Mutex::new(None),
            spread_handle: OnceLock::new(),
            is_spread: AtomicBool::new(false),
            abandonable: Mutex::new(None),
            frugal: Arc::default(),
            has_lacked_threads: AtomicBool::new(false),
            keeps_threads: AtomicBool::new(false),
        };
        Self { threads: Some(threads), shared: Arc::new(shared) }
    }

    fn threads(&self) -> &Threads {
        self.threads.as_ref().expect("the runtime has not been dropped")
    }

    /// Has blocking work done by threads that stay, for a process that hands over some for each stripe.
    /// tokio wakes its threads under a lock that they need at once, which on one core costs two more switches.
    pub fn keep_blocking_threads(&self) {
        self.shared.keeps_threads.store(true, Relaxed);
    }

    /// The machine. Any thread may use it.
    pub fn host(&self) -> Host {
        self.machine(true)
    }

    /// The same machine, except that widening it starts no threads.
    pub fn narrow_host(&self) -> Host {
        self.machine(false)
    }

    fn machine(&self, may_widen: bool) -> Host {
        let handle = self.threads().handle().clone();
        let (shared, credentials) = (self.shared.clone(), Credentials::new(&self.shared.site));
        Host::new(Arc::new(Os {
            handle,
            shared,
            may_widen,
            is_leader: false,
            credentials,
            interface: None,
        }))
    }

    /// Runs `future` on the calling thread. Several threads may do so at once.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        occupy_standard_descriptors();
        let _masked = MaskedTraps::begin();
        self.threads().block_on(future)
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        *self.shared.stopped.write() = true;
        let wide = self.shared.wide.lock().take();
        let spread = self.shared.spread_threads.lock().take();
        let patience = self.shared.mount.as_ref().map(|_| timeouts::FOLDER_LATE_CALL);
        let stop = |threads: Option<Threads>| match (threads, patience) {
            (Some(threads), Some(patience)) => threads.shutdown_timeout(patience),
            (threads, _) => drop(threads),
        };
        stop(wide);
        stop(spread);
        let abandonable = self.shared.abandonable.lock().take();
        if let Some(threads) = abandonable {
            threads.shutdown_timeout(timeouts::FOLDER_LATE_CALL);
        }
        self.shared.frugal.stop(patience);
        stop(self.threads.take());
    }
}

/// Stuck calls must leave half of the descriptors to the program and to the job's links.
fn most_abandonable_threads() -> usize {
    let affordable = usize::try_from(descriptor_limit() / 4).unwrap_or(usize::MAX);
    affordable.clamp(MAX_BLOCKING_THREADS, MAX_ABANDONABLE_THREADS)
}

fn start_threads(
    workers: usize,
    on_waking: impl Fn() + Clone + Send + Sync + 'static,
) -> io::Result<Threads> {
    // A thread that gets its stack, and nothing more, aborts the process as it starts.
    leaves_headroom(workers * stack_size())?;
    occupy_standard_descriptors();
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(workers)
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_keep_alive(BLOCKING_THREAD_LINGERS)
        .thread_name("sheaf")
        .thread_stack_size(prepare_for(workers))
        .on_thread_unpark(on_waking.clone())
        .on_thread_start(move || {
            block_signals();
            on_waking();
        })
        .enable_all();
    // tokio panics if the system will not give it a thread.
    catch_unwind(AssertUnwindSafe(|| builder.build()))
        .unwrap_or_else(|_| Err(io::Error::other("cannot start a thread: see `ulimit -u`")))
}

#[derive(Clone)]
struct Os {
    handle: Handle,
    shared: Arc<RuntimeState>,
    may_widen: bool,
    is_leader: bool,
    credentials: Credentials,
    interface: Option<Interface>,
}

impl Os {
    /// The threads for a new task.
    fn threads(&self) -> &Handle {
        let is_spread = self.is_leader && self.shared.is_spread.load(Relaxed);
        let spread = self.shared.spread_handle.get().and_then(Option::as_ref);
        spread.filter(|_| is_spread).unwrap_or(&self.handle)
    }

    /// Gives `work` back if there is no thread for it.
    fn offer_to_frugal(&self, work: Work) -> Option<Work> {
        let frugal = &self.shared.frugal;
        let left = frugal.run(work, MAX_BLOCKING_THREADS).err();
        if self.shared.mount.is_some() && frugal.takes_a_watcher() {
            self.handle.spawn(frugal.clone().watch(most_abandonable_threads()));
        }
        left
    }

    /// Gives `work` back if there is no thread for it.
    fn offer_to_tokio(&self, work: Work) -> Option<Work> {
        self.offer_to(self.threads(), work)
    }

    fn offer_to(&self, threads: &Handle, work: Work) -> Option<Work> {
        // tokio then panics, and keeps what it was given in its queue.
        let offered = Arc::new(Mutex::new(Some(work)));
        let queued = offered.clone();
        let spread = self.shared.spread.clone();
        let run = move || {
            spread.follow();
            let work = queued.lock().take();
            work.into_iter().for_each(|work| work());
        };
        catch_unwind(AssertUnwindSafe(|| threads.spawn_blocking(run))).err()?;
        self.shared.has_lacked_threads.store(true, Relaxed);
        offered.lock().take()
    }

    /// `None` if the process must be frugal with threads.
    fn abandonable_handle(&self) -> Option<Handle> {
        if has_limit() || self.shared.has_lacked_threads.load(Relaxed) {
            return None;
        }
        let stopped = self.shared.stopped.read();
        let mut threads = self.shared.abandonable.lock();
        if threads.is_none() && !*stopped {
            *threads = Builder::new_current_thread()
                .max_blocking_threads(most_abandonable_threads())
                .thread_keep_alive(BLOCKING_THREAD_LINGERS)
                .thread_name("sheaf")
                .thread_stack_size(stack_size())
                .on_thread_start(block_signals)
                .build()
                .ok();
        }
        threads.as_ref().map(|threads| threads.handle().clone())
    }

    /// The wider set of threads, which is started when it is first asked for.
    fn wide_handle(&self) -> Option<Handle> {
        // More than there are cores, so that a long merge of lists holds up no answer to another node.
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let workers = if cores > 1 { WIDE_THREADS } else { 1 };
        let (stopped, mut wide) = (self.shared.stopped.read(), self.shared.wide.lock());
        if wide.is_none() && workers > 1 && !*stopped && has_ample_room(workers * thread_size()) {
            let warn = |error: &_| tracing::warn!("carrying on with few threads: {error}");
            *wide = start_threads(workers, || ()).inspect_err(warn).ok();
        }
        wide.as_ref().map(|threads| threads.handle().clone())
    }
}

impl Machine for Os {
    fn now(&self) -> Duration {
        self.shared.started.elapsed()
    }

    fn date(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
    }

    fn random(&self) -> u64 {
        let mut bytes = [0; 8];
        let kernel = self.shared.site.keys.dialing.crypto_provider().secure_random;
        kernel.fill(&mut bytes).expect("the kernel has random numbers");
        u64::from_le_bytes(bytes)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _context = self.handle.enter();
        let (mut timer, shared) = (Box::pin(tokio::time::sleep(duration)), self.shared.clone());
        Box::pin(poll_fn(move |context| {
            let stopped = shared.stopped.read();
            if *stopped { Poll::Pending } else { timer.poll_unpin(context) }
        }))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.threads().spawn(task);
    }

    fn spawn_thread(&self, task: BoxFuture<'static, ()>) {
        // There may be only one thread for all blocking work then, which must not be kept for long.
        let Some(threads) = self.abandonable_handle() else { return self.spawn(task) };
        let offered = Arc::new(Mutex::new(Some(task)));
        let taken = offered.clone();
        let handle = threads.clone();
        let run = move || {
            let task = taken.lock().take();
            BLOCKS_IN_PLACE.set(true);
            task.into_iter().for_each(|task| handle.block_on(task));
            BLOCKS_IN_PLACE.set(false);
        };
        if self.offer_to(&threads, Box::new(run)).is_some() {
            offered.lock().take().into_iter().for_each(|task| self.spawn(task));
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        if BLOCKS_IN_PLACE.get() {
            return work();
        }
        let RuntimeState { keeps_threads, has_lacked_threads, .. } = &*self.shared;
        let is_frugal =
            keeps_threads.load(Relaxed) || has_lacked_threads.load(Relaxed) || has_limit();
        let left = match is_frugal {
            true => self.offer_to_frugal(work),
            false => self.offer_to_tokio(work),
        };
        // The system will start no thread. This holds up the caller's other tasks, but ends no job.
        if let Some(work) = left {
            work();
        }
    }

    fn spawn_abandonable(&self, work: Box<dyn FnOnce() + Send>) {
        if BLOCKS_IN_PLACE.get() {
            return work();
        }
        let left = match self.abandonable_handle() {
            Some(threads) => self.offer_to(&threads, work),
            None => Some(work),
        };
        if let Some(work) = left {
            self.spawn_blocking(work);
        }
    }

    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        let site = &self.shared.site;
        let mut catalog = site.cluster.catalog.members.iter().map(|member| &member.address);
        let priority = match address {
            Address::Network(text) if catalog.any(|member| member == text) => Priority::Catalog,
            _ => Priority::Ordinary,
        };
        // As a task, so that the socket belongs to these threads whoever awaits it.
        let dial = handshake::dial(self.credentials.clone(), address.clone(), priority);
        AbortOnDropHandle::new(self.threads().spawn(dial)).map(|dialled| dialled?).boxed()
    }

    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let _context = self.handle.enter();
        Ok(Box::new(OsListener::bind(&self.shared.site, &self.credentials, address)?))
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        let _context = self.handle.enter();
        let (site, interface) = (&self.shared.site, self.interface.as_ref());
        Ok(Box::new(OsListener::bind_anywhere(site, &self.credentials, interface, self.random())?))
    }

    fn widen(self: Arc<Self>) -> Arc<dyn Machine> {
        match self.may_widen.then(|| self.wide_handle()).flatten() {
            Some(handle) => Arc::new(Self { handle, ..Self::clone(&self) }),
            None => self,
        }
    }

    fn for_leader(&self, interface: Option<Interface>) -> Option<Host> {
        let credentials = Credentials::new(&self.shared.site);
        Some(Host::new(Arc::new(Self { credentials, interface, is_leader: true, ..self.clone() })))
    }

    fn set_secret(&self, secret: &Secret) {
        self.credentials.set_secret(secret);
    }

    fn latest_cluster(&self) -> BoxFuture<'static, Option<Arc<Cluster>>> {
        if self.shared.site.cluster.folder.is_some() {
            return std::future::ready(None).boxed();
        }
        // The file may be on a shared file system, and a call must not hang because that does. So
        // it is read by another thread, or not at all.
        if !has_room_for_thread() {
            return std::future::ready(None).boxed();
        }
        let (os, asked) = (self.clone(), Instant::now());
        Box::pin(async move {
            loop {
                let (Look { began, ended }, turn) = os.shared.cluster_file.look();
                if let Some(turn) = turn {
                    let shared = os.shared.clone();
                    os.spawn_blocking(Box::new(move || {
                        shared.cluster_file.read(&shared.site);
                        drop(turn);
                    }));
                }
                let left = timeouts::CLUSTER_FILE_READ.saturating_sub(began.min(asked).elapsed());
                let has_ended = ended.run_until_cancelled(os.sleep(left)).await.is_none();
                // A look that began before the call may have missed an edit.
                if !has_ended || began >= asked {
                    return Some(os.shared.cluster_file.last());
                }
            }
        })
    }

    fn mount(&self) -> Option<Arc<Mount>> {
        self.shared.mount.clone()
    }

    fn share_memory(&self, length: u32) -> Option<SharedMemory> {
        let note = |error: &_| tracing::debug!("cannot share memory: {error}");
        SharedMemory::create(length, self.random()).inspect_err(note).ok()
    }

    fn map_shared(&self, name: SharedName) -> Option<SharedMemory> {
        let note = |error: &_| tracing::debug!("cannot map shared memory: {error}");
        SharedMemory::open(name).inspect_err(note).ok()
    }

    fn read_shared(&self, slot: SlotName, into: &mut [u8]) -> bool {
        let note = |error: &_| tracing::debug!("cannot read shared memory: {error}");
        SharedMemory::read(slot.memory, slot.start.into(), into).inspect_err(note).is_ok()
    }

    fn cores(&self) -> Cores {
        own_cores()
    }

    fn idle_time(&self) -> sheaf_core::encoded::IdleTime {
        super::cores::idle_time(self.now())
    }

    fn spread_over(&self, cores: &[u32]) {
        let RuntimeState { spread, spread_handle, is_spread, .. } = &*self.shared;
        // A thread for each waiting rank, as far as they have cores.
        let workers = spread.set(cores).min(cores.len()).min(MAX_SPREAD_THREADS);
        let is_gain = self.may_widen && workers > self.handle.metrics().num_workers();
        let (stopped, mut threads) =
            (self.shared.stopped.read(), self.shared.spread_threads.lock());
        if is_gain && spread_handle.get().is_none() && !*stopped && !has_limit() {
            let spread = spread.clone();
            *threads = start_threads(workers, move || spread.follow()).ok();
            spread_handle.get_or_init(|| threads.as_ref().map(|threads| threads.handle().clone()));
        }
        is_spread.store(is_gain, Relaxed);
    }

    fn spread_over_borrowed(&self) -> usize {
        let cores = self.shared.borrowed_cores.of_each_rank();
        if cores.is_empty() || has_limit() {
            return 0;
        }
        self.spread_over(&cores);
        self.shared.spread.set(&cores).min(cores.len().max(WIDE_THREADS))
    }

    fn borrow_cores(&self, own: Cores, offered: Vec<Cores>) {
        self.shared.borrowed_cores.set(own, &offered);
    }

    fn on_borrowed_core(&self, work: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        self.shared.borrowed_cores.run(work)
    }

    fn identity(&self) -> Identity {
        let peak_memory = memory_figure("VmHWM:").unwrap_or(0);
        Identity { pid: process::id(), peak_memory, processor: processor_time() }
    }

    #[cfg(debug_assertions)]
    fn reach(&self, step: crate::Step) -> BoxFuture<'static, ()> {
        async move { super::traps::reach(step) }.boxed()
    }

    #[cfg(debug_assertions)]
    fn is_bug_injected(&self, bug: crate::InjectedBug) -> bool {
        super::traps::is_bug_injected(bug)
    }
}
