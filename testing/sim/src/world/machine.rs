//! The simulated machine, as Sheaf's code sees it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use sheaf_core::Cluster;
use sheaf_core::message::Identity;
use sheaf_core::message::job::SharedName;
use sheaf_fs::simulated_mount;
use sheaf_net::{
    Address, DiskAccess, InjectedBug, Listener, Machine, Mount, Pipe, SharedMemory, Step,
};

use super::folder::Client;
use super::{Process, Trigger, World};

/// The shortest wait: enough for all that is due now to happen first.
const INSTANT: Duration = Duration::from_micros(1);

pub struct Simulated {
    pub world: Arc<World>,
    pub process: Arc<Process>,
}

impl Machine for Simulated {
    fn now(&self) -> Duration {
        self.world.now()
    }

    fn date(&self) -> u64 {
        let skew = self.world.folder.skew(self.process.site);
        (1_800_000_000 + self.now().as_secs()).saturating_add_signed(skew)
    }

    fn random(&self) -> u64 {
        self.world.rng.any()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.world.sleep(duration.max(INSTANT)).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.executor.spawn(&self.process, task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_disk_work(DiskAccess::Other, work);
    }

    fn spawn_disk_work(&self, access: DiskAccess, work: Box<dyn FnOnce() + Send>) {
        let (world, site) = (self.world.clone(), self.process.site);
        let latency = world.sleep(world.disk_latency(site));
        let mut turn = world.join_disk_queue(site);
        self.spawn(Box::pin(async move {
            latency.await;
            turn.wait().await;
            world.conditions.until_disk_works(site, access).await;
            world.until_disk_is_free(site).await;
            work();
        }));
    }

    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Pipe>> {
        self.world.clone().dial(self.process.clone(), address.clone()).boxed()
    }

    fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.world.listen(&self.process, address)
    }

    fn listen_anywhere(&self) -> io::Result<Box<dyn Listener>> {
        let listen = |port| self.listen(&Address::Network(self.process.site.address(port))).ok();
        (1..u16::MAX).find_map(listen).ok_or(io::ErrorKind::AddrInUse.into())
    }

    fn widen(self: Arc<Self>) -> Arc<dyn Machine> {
        self
    }

    fn latest_cluster(&self) -> BoxFuture<'static, Option<Arc<Cluster>>> {
        std::future::ready(Some(self.world.copy_at(self.process.site))).boxed()
    }

    fn mount(&self) -> Option<Arc<Mount>> {
        self.world
            .cluster
            .folder
            .map(|_| simulated_mount(Arc::new(Client::new(&self.world, &self.process))))
    }

    /// Sharing fails now and then, at a leader's first slot or at a later one.
    fn share_memory(&self, length: u32) -> Option<SharedMemory> {
        if self.world.rng.one_in(8) {
            self.world.count("memory not shared");
            return None;
        }
        let mut shared = self.world.shared.lock();
        let name = SharedName { pid: 0, descriptor: 0, token: shared.len() as u64, length };
        shared.push(SharedMemory::simulated(name));
        shared.last().cloned()
    }

    fn map_shared(&self, name: SharedName) -> Option<SharedMemory> {
        let is_allowed = !self.world.rng.one_in(32);
        self.world.count(if is_allowed { "memory mapped" } else { "memory not mapped" });
        self.world.shared.lock().get(name.token as usize).filter(|_| is_allowed).cloned()
    }

    fn identity(&self) -> Identity {
        Identity::default()
    }

    fn reach(&self, step: Step) -> BoxFuture<'static, ()> {
        tracing::debug!("reaches {step:?}");
        if step == Step::Sealed {
            self.process.sealed_at.lock().push(self.now());
        }
        match self.world.triggers.fire(Trigger::Step(step), &self.process) {
            true => self.sleep(INSTANT),
            false => std::future::ready(()).boxed(),
        }
    }

    fn is_bug_injected(&self, bug: InjectedBug) -> bool {
        self.world.bug == Some(bug)
    }
}
