//! Machines, a network, disks and a catalog, in which the seed decides all that happens.

mod catalog;
mod cluster;
mod conditions;
mod copies;
mod executor;
mod folder;
mod machine;
mod network;
mod paces;
mod throttle;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::{Cluster, ServerId};
use sheaf_net::{Address, Host, InjectedBug, SharedMemory};
use sheaf_server::MemoryDisk;

pub use self::cluster::{
    add_aggregators, add_retired_server, draw_cluster, fill_racks, plain_cluster, widen,
};
pub use self::conditions::{Condition, Trigger};
pub use self::executor::{Death, Process};
pub use self::folder::{
    Actor, Caching, ClientFault, Copying, Damage, Directory, Inode, LONGEST_DELAY, Lustre, Mishap,
    Node, ROOT, Removal, Room, STUCK, StuckTarget, Tree, User, has_whole_block,
};
use crate::check::{Fences, History, Rot};
use crate::fault_log::FaultLog;
use crate::rng::SharedRng;
pub use crate::site::Site;
use crate::{Promise, Record, Violation};

/// A simulation with this many turns is spinning. No other comes near it.
const MOST_TURNS: u64 = 50_000_000;

pub struct World {
    pub rng: SharedRng,
    pub cluster: Arc<Cluster>,
    pub executor: executor::Executor,
    pub conditions: conditions::Conditions,
    pub triggers: conditions::Triggers,
    pub records: catalog::Records,
    pub folder: folder::Folder,
    pub fault_log: FaultLog,
    pub fences: Fences,
    pub history: History,
    pub rot: Rot,
    /// Whether drawn jobs have few ranks and large files, and often repeat a layout.
    pub has_large_shares: AtomicBool,
    /// Whether drawn jobs have many nodes, always gather, and often read.
    pub has_many_nodes: AtomicBool,
    copies: copies::Copies,
    bug: Option<InjectedBug>,
    network: network::Network,
    disks: Vec<MemoryDisk>,
    /// All the memory that was ever shared. Its token is its index.
    shared: Mutex<Vec<SharedMemory>>,
    throttles: throttle::Throttles,
    paces: paces::Paces,
    /// The most that a frame, and a call to a disk, take when nothing is wrong.
    latencies: Mutex<(Duration, Duration)>,
    record: Mutex<Record>,
}

impl World {
    pub fn new(rng: SharedRng, cluster: Arc<Cluster>, bug: Option<InjectedBug>) -> Arc<Self> {
        let latency = || Duration::from_micros(rng.pick(&[100, 1000, 10_000]));
        Arc::new(Self {
            latencies: Mutex::new((latency(), latency())),
            disks: cluster.servers.iter().map(|_| MemoryDisk::default()).collect(),
            fault_log: FaultLog::new(cluster.clone()),
            executor: Default::default(),
            conditions: Default::default(),
            triggers: Default::default(),
            records: Default::default(),
            folder: Default::default(),
            fences: Default::default(),
            history: Default::default(),
            rot: Default::default(),
            has_large_shares: Default::default(),
            has_many_nodes: Default::default(),
            copies: Default::default(),
            network: Default::default(),
            shared: Default::default(),
            throttles: Default::default(),
            paces: Default::default(),
            record: Default::default(),
            rng,
            cluster,
            bug,
        })
    }

    pub fn has_large_shares(&self) -> bool {
        self.has_large_shares.load(Relaxed)
    }

    pub fn has_many_nodes(&self) -> bool {
        self.has_many_nodes.load(Relaxed)
    }

    /// The bytes in which the size of a drawn file is counted.
    pub fn file_unit(&self) -> u64 {
        match self.has_large_shares() {
            true => self.cluster.group_bytes() * self.cluster.traits.least_strand_groups,
            false if self.has_many_nodes() => self.cluster.group_bytes(),
            false => self.cluster.stripe,
        }
    }

    /// Runs until the driver, which is the process that plays the scenario, has finished, or a
    /// promise is broken.
    pub fn run<F>(self: &Arc<Self>, drive: impl FnOnce(Host) -> F) -> Record
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let driver = self.launch("driver".into(), Site::Driver, drive);
        let mut turns = 0;
        while driver.death().is_none() && self.record.lock().violation.is_none() {
            turns += 1;
            if !self.executor.step(&self.rng) || turns > MOST_TURNS {
                self.violate(Promise::Progress, "everything has stopped, or something spins");
            }
        }
        self.finish()
    }

    /// Ends every process, and says what happened.
    pub fn finish(&self) -> Record {
        let record = Record { trace: self.executor.trace(0), ..self.record.lock().clone() };
        self.executor.shut_down();
        record
    }

    /// Starts a process, which ends when its `main` does.
    pub fn launch<F>(
        self: &Arc<Self>,
        name: String,
        site: Site,
        main: impl FnOnce(Host) -> F,
    ) -> Arc<Process>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let process = self.executor.process(name, site);
        let machine = machine::Simulated { world: self.clone(), process: process.clone() };
        let ending = process.clone();
        let main = main(Host::new(Arc::new(machine))).map(move |()| ending.kill(Death::Killed));
        self.executor.spawn(&process, main.boxed());
        process
    }

    pub fn now(&self) -> Duration {
        self.executor.clock.now()
    }

    pub fn sleep(&self, duration: Duration) -> executor::Sleep {
        self.executor.clock.sleep(duration)
    }

    pub fn disk(&self, server: ServerId) -> &MemoryDisk {
        &self.disks[usize::from(server.0)]
    }

    /// Ends the simulation as a failure.
    pub fn violate(&self, promise: Promise, description: impl Into<String>) {
        let violation = Violation { promise, at: self.now(), description: description.into() };
        tracing::error!("{violation}");
        self.record.lock().violation.get_or_insert(violation);
    }

    /// Notes that the simulation has reached a situation. The tests require that some seed reaches
    /// each.
    pub fn count(&self, what: impl Into<String>) {
        self.record.lock().reached.insert(what.into());
    }

    pub fn has_counted(&self, what: &str) -> bool {
        self.record.lock().reached.contains(what)
    }

    /// Imposes `conditions` until the result is dropped. Frames that have arrived are kept.
    pub fn impose(&self, conditions: &[Condition]) -> Vec<conditions::Imposed<'_>> {
        self.receive_what_has_arrived();
        conditions.iter().map(|condition| self.conditions.impose(*condition)).collect()
    }

    /// Ends the simulation as one that hangs, and names the processes on compute nodes.
    pub fn report_hang(&self) {
        let waiting = self.executor.living(|site| matches!(site, Site::Node { .. }));
        let names: Vec<_> = waiting.iter().map(|process| &process.name).collect();
        let is_unverified = self.fault_log.has_restarted_small_catalog_beside_lost_disk();
        let cause = match names.is_empty() && is_unverified {
            true => ", after a recovered catalog of three servers has restarted beside a lost disk",
            false => "",
        };
        let description = format!("it hangs, with these processes alive: {names:?}{cause}");
        self.violate(Promise::Progress, description);
    }

    /// Replaces the latencies that were drawn, of frames and of disks.
    pub fn set_latency(&self, latency: Duration) {
        *self.latencies.lock() = (latency, latency);
    }

    pub fn limit_disk_latency(&self, most: Duration) {
        let (_, of_disks) = &mut *self.latencies.lock();
        *of_disks = most.min(*of_disks);
    }

    fn site_of(&self, address: &Address) -> Site {
        let address = address.to_string();
        address.split(':').next().and_then(Site::parse).expect("an address names its site")
    }

    fn latency(&self, from: Site, to: Site) -> Duration {
        self.up_to(self.latencies.lock().0 + self.conditions.slowness(&[from, to]))
    }

    fn disk_latency(&self, site: Site) -> Duration {
        self.up_to(self.latencies.lock().1 + self.conditions.slowness(&[site]))
    }

    fn up_to(&self, limit: Duration) -> Duration {
        Duration::from_micros(self.rng.within(1..=limit.as_micros() as u64))
    }
}
