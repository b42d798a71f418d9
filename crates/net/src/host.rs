//! The machine that a process runs on, real or simulated.
//!
//! Time, tasks, randomness and connections all come from a [`Machine`]. A task stops when its
//! handle is dropped, and a panic in it reaches whoever awaits it.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, BoxFuture, abortable};
use serde::{Deserialize, Serialize};
use sheaf_core::Cluster;
use sheaf_core::encoded::IdleTime;
use sheaf_core::message::Identity;
use sheaf_core::message::job::SharedName;
use sheaf_core::message::share::SlotName;
use sheaf_core::strands::Cores;

use crate::{
    Address, DiskAccess, InjectedBug, Interface, Listener, Mount, Pipe, SharedMemory, Step,
};

/// What a machine must provide. Roles use it through [`Host`].
pub trait Machine: Send + Sync + 'static {
    /// Time since some fixed moment. It never runs backwards.
    fn now(&self) -> Duration;
    /// Seconds since 1970, for display and for housekeeping. No promise rests on it.
    fn date(&self) -> u64;
    /// A number that no other process will draw.
    fn random(&self) -> u64;
    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Runs a task until it ends or the process does.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// As [`Self::spawn`], on a thread of its own if there is room for one. That thread also does the
    /// task's blocking work, so none of the task's own timers can end meanwhile.
    fn spawn_thread(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs work that blocks, without holding up tasks.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// As [`Self::spawn_blocking`]. Only a test's machine cares what kind of work it is.
    fn spawn_disk_work(&self, _access: DiskAccess, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }
    /// As [`Self::spawn_blocking`], for work that may never end. It holds up neither other work nor the
    /// end of the process.
    fn spawn_abandonable(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }
    /// Connects. Fails with `PermissionDenied` if the two ends' keys differ, and with
    /// `Unsupported` if their protocols do. It has no time limit of its own.
    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Pipe>>;
    /// Listens. Fails with `AddrInUse` if another does.
    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
    /// Listens on some free port, at an address that the cluster's other machines can reach.
    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>>;
    /// The same machine with more threads, for a process that finds it has more to do.
    fn widen(self: Arc<Self>) -> Arc<dyn Machine>;
    /// The same machine for the leader of one run, if it needs to tell runs apart. It listens on
    /// `interface`, or on its own choice. In a folder it has no key until it is given a secret.
    fn for_leader(&self, _interface: Option<Interface>) -> Option<Host> {
        None
    }
    /// Has a leader's machine show and demand `secret` on new connections over the network.
    fn set_secret(&self, _secret: &Secret) {}
    /// The cluster, with the servers and aggregators that its file has now, if it has a file.
    fn latest_cluster(&self) -> BoxFuture<'static, Option<Arc<Cluster>>> {
        std::future::ready(None).boxed()
    }
    /// The shared folder, if this process saves to one and not to a cluster.
    fn mount(&self) -> Option<Arc<Mount>> {
        None
    }
    /// New memory that other processes of this machine can map, if it has such a thing.
    fn share_memory(&self, _length: u32) -> Option<SharedMemory> {
        None
    }
    /// Maps memory that a process of this machine shares, if that is allowed.
    fn map_shared(&self, _name: SharedName) -> Option<SharedMemory> {
        None
    }
    /// Copies a `slot` of another process of this machine, if that is allowed. Says whether it has.
    fn read_shared(&self, slot: SlotName, into: &mut [u8]) -> bool {
        self.map_shared(slot.memory)
            .map(|memory| memory.copy_out(slot.start as usize, into))
            .is_some()
    }
    /// The cores on which the calling thread may run. A simulated machine has all that anybody wants.
    fn cores(&self) -> Cores {
        Cores { first: 0, count: u32::MAX }
    }
    /// How idle the calling thread and its cores have been. A simulated machine's always are.
    fn idle_time(&self) -> IdleTime {
        IdleTime { thread_busy: Duration::ZERO, of_cores: self.now() }
    }
    /// Lets the tasks that a leader starts from now on run on these `cores` too, in as many threads as that
    /// makes useful. With none, all go back to the process's own.
    fn spread_over(&self, _cores: &[u32]) {}
    /// As [`Self::spread_over`], with the cores of all the ranks that have [lent](Self::borrow_cores) any.
    /// Gives how many tasks are then worth running at once, or 0. A simulated machine says a few.
    fn spread_over_borrowed(&self) -> usize {
        4
    }
    /// Names the cores that each rank of this node has `offered` to its leader, which has its `own`.
    fn borrow_cores(&self, _own: Cores, _offered: Vec<Cores>) {}
    /// Does `work`, which blocks, on the core of another rank of this node, if any has been named.
    fn on_borrowed_core(&self, work: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        work()
    }
    /// This process.
    fn identity(&self) -> Identity;
    /// Lets a test inject a fault at a named moment.
    fn reach(&self, _step: Step) -> BoxFuture<'static, ()> {
        std::future::ready(()).boxed()
    }
    /// Whether a test has asked for this bug.
    fn is_bug_injected(&self, _bug: InjectedBug) -> bool {
        false
    }
}

/// What the leaders of one run in a folder have in place of a cluster's key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub(crate) [u64; 4]);

impl Secret {
    /// A new secret. A real machine's random numbers are the kernel's.
    pub fn random(host: &Host) -> Self {
        Self(std::array::from_fn(|_| host.random()))
    }
}

impl From<[u64; 4]> for Secret {
    /// The words must be the kernel's random numbers.
    fn from(words: [u64; 4]) -> Self {
        Self(words)
    }
}

/// A handle to the machine.
#[derive(Clone)]
pub struct Host(Arc<dyn Machine>);

impl Host {
    /// A handle to `machine`.
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self(machine)
    }

    /// Runs `future` until it ends or the returned handle is dropped.
    pub fn task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let (task, handle) = with_handle(future);
        self.spawn(task);
        handle
    }

    /// As [`Self::task`], by [`Machine::spawn_thread`].
    pub fn thread<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let (task, handle) = with_handle(future);
        self.spawn_thread(task);
        handle
    }

    /// Runs work that blocks. Once this has been polled, the work runs even if it is dropped.
    /// A panic in it is passed on to the caller, who would otherwise wait for ever.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.disk_work(DiskAccess::Other, work).await
    }

    /// As [`Self::blocking`], for work of a known kind.
    pub async fn disk_work<T: Send + 'static>(
        &self,
        access: DiskAccess,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        Self::output_of(work, |work| self.spawn_disk_work(access, work)).await
    }

    /// As [`Self::blocking`], by [`Machine::spawn_abandonable`].
    pub async fn abandonable<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        Self::output_of(work, |work| self.spawn_abandonable(work)).await
    }

    async fn output_of<T: Send + 'static>(
        work: impl FnOnce() -> T + Send + 'static,
        spawn: impl FnOnce(Box<dyn FnOnce() + Send>),
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let work = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
        spawn(Box::new(work));
        match receiver.await {
            Ok(output) => output.unwrap_or_else(|panic| resume_unwind(panic)),
            // The work was dropped unrun, which means that the process is on its way out.
            Err(_) => std::future::pending().await,
        }
    }

    /// The output of `future`, unless it takes longer than `limit`.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep(limit) => None,
        }
    }

    /// See [`Machine::widen`].
    pub fn widened(&self) -> Self {
        Self(self.0.clone().widen())
    }

    /// Marks a moment at which a test may inject a fault.
    pub async fn step(&self, step: Step) {
        if step == Step::Reclaiming && self.has_bug(InjectedBug::IgnoredInvariant) {
            sheaf_core::SheafError::broken_invariant("no bug is injected", file!(), line!());
        }
        if cfg!(debug_assertions) {
            self.reach(step).await;
        }
    }

    /// Whether a test has injected this bug. It is always false in a release build.
    pub fn has_bug(&self, bug: InjectedBug) -> bool {
        cfg!(debug_assertions) && self.is_bug_injected(bug)
    }
}

impl std::ops::Deref for Host {
    type Target = dyn Machine;

    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

/// A running task. Awaiting it gives its output, and dropping it stops it.
#[must_use = "a task stops when its handle is dropped"]
pub struct JoinHandle<T> {
    output: oneshot::Receiver<std::thread::Result<T>>,
    abort: Option<AbortHandle>,
}

fn with_handle<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> (BoxFuture<'static, ()>, JoinHandle<T>) {
    let (sender, output) = oneshot::channel();
    let work = AssertUnwindSafe(future).catch_unwind().map(|output| drop(sender.send(output)));
    let (work, abort) = abortable(work);
    (work.map(drop).boxed(), JoinHandle { output, abort: Some(abort) })
}

impl<T: 'static> JoinHandle<T> {
    /// Lets the task run on by itself.
    pub fn detach(mut self) {
        self.abort = None;
    }
}

impl<T> Drop for JoinHandle<T> {
    fn drop(&mut self) {
        self.abort.as_ref().inspect(|abort| abort.abort());
    }
}

impl<T: 'static> Future for JoinHandle<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(self.output.poll_unpin(context)) {
            Ok(output) => Poll::Ready(output.unwrap_or_else(|panic| resume_unwind(panic))),
            // The task was dropped unfinished, which means that the process is on its way out.
            Err(oneshot::Canceled) => Poll::Pending,
        }
    }
}

/// Pauses between tries, each about twice the last.
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    /// Starts at two milliseconds, and grows to `longest`.
    pub fn up_to(longest: Duration) -> Self {
        Self { next: Duration::from_millis(2), longest }
    }

    /// Waits, for a time uneven enough that many who failed together do not retry together.
    pub async fn wait(&mut self, host: &Host) {
        host.sleep(self.next.mul_f64(0.5 + (host.random() % 512) as f64 / 1024.0)).await;
        self.next = (self.next * 2).min(self.longest);
    }
}
