//! Promise 5: no disk takes a write of an epoch that has been replaced.
//!
//! Grants are overheard on the network, fences are seen in the catalog, and writes on the disks.
//! A fenced epoch is shut out from when its work is granted again, or one lease after its fence,
//! whichever comes first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_catalog::Snapshot;
use sheaf_core::codec::decode;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::{PassOn, RunTask, Task};
use sheaf_core::message::post::Relay;
use sheaf_core::message::rank::{RunStrand, StrandWork};
use sheaf_core::plan::NodeSet;
use sheaf_core::scatter::LIVE_ROUNDS;
use sheaf_core::{AttemptId, ByteRange, Epoch, ServerId, timeouts};
use sheaf_net::Frame;
use sheaf_server::format::Kind;
use sheaf_server::{Disk, Space, Stat};

use crate::Promise;
use crate::world::Trigger;
use crate::world::World;

#[derive(Default)]
pub struct Fences(Mutex<BTreeMap<AttemptId, Epochs>>);

#[derive(Default)]
struct Epochs {
    /// The range of the file that each epoch was granted, and of which nodes.
    granted: BTreeMap<Epoch, (ByteRange, NodeSet)>,
    fenced_at: BTreeMap<Epoch, Duration>,
    replaced: BTreeSet<Epoch>,
    is_read_by_ranges: bool,
    is_scattered: bool,
}

/// The request in a frame, if it is one of this kind.
pub(super) fn request<R: Request>(frame: &Frame) -> Option<R> {
    let (body, [tag, kind, ..]) = frame.head.split_last_chunk::<10>()?;
    ((*tag, *kind) == (0, R::KIND)).then(|| decode(body).ok())?
}

impl Fences {
    pub fn observe(&self, world: &World, snapshot: &Snapshot) {
        for open in &snapshot.open {
            let mut attempts = self.0.lock();
            let fenced_at = &mut attempts.entry(open.id).or_default().fenced_at;
            open.fenced.iter().for_each(|epoch| _ = fenced_at.entry(*epoch).or_insert(world.now()));
        }
    }

    /// `first_grant` is when the frame's connection first carried one. Only from then on are
    /// grants sent at the moment at which they are made.
    pub fn overhear(&self, world: &World, frame: &Frame, first_grant: &mut Option<Duration>) {
        match request(frame) {
            Some(RunStrand { work: StrandWork::Save { .. }, .. }) => world.count("strands saved"),
            Some(RunStrand { work: StrandWork::Load(_), .. }) => world.count("strands loaded"),
            None => {}
        }
        if request::<Relay>(frame).is_some() {
            world.count("letters relayed");
        }
        let to_deputy = request(frame).map(|PassOn(_, grant)| grant);
        let to_deputy = to_deputy.inspect(|_| world.count("granted through deputies"));
        let Some(RunTask { attempt, epoch, task, .. }) = to_deputy.or_else(|| request(frame))
        else {
            return;
        };
        // A deputy passes a grant on later than it was made.
        if self.0.lock().get(&attempt).is_some_and(|epochs| epochs.granted.contains_key(&epoch)) {
            return;
        }
        let prompt_since = *first_grant.get_or_insert(world.now());
        if world.cluster.aggregators.is_empty() {
            let is_rebuild = matches!(*task, Task::Rebuild(..));
            world.count(if is_rebuild {
                "rebuilt without aggregators"
            } else {
                "aggregated in the job"
            });
        }
        match &*task {
            Task::Check(_) => world.count("checks for overlaps"),
            Task::Inherit(_) => world.count("inherited by the nodes"),
            Task::ReadBack(_) => world.count("read back by the nodes"),
            Task::Clear(_, clearing) => {
                world.count("cleared before scattering");
                if clearing.fills.iter().any(|fill| fill.pattern != [0]) {
                    world.count("cleared with fills");
                }
            }
            Task::Scatter(cell, ..) if cell.image.fingerprint_key().is_some() => {
                world.count("scattered")
            }
            Task::Survey(..) => world.count("surveyed"),
            Task::Scatter(..) => world.count("updates scattered"),
            _ => {}
        }
        if let Task::Scatter(cell, _, pages) = &*task {
            let last_page = pages.iter().last().map_or(0, |(number, _)| number as usize);
            if last_page >= LIVE_ROUNDS * cell.nodes.iter().count() {
                let is_update = cell.image.fingerprint_key().is_none();
                world.count(if is_update { "updates in many rounds" } else { "many rounds" });
            }
        }
        let (range, nodes) = match &*task {
            Task::Save(cell) => {
                (!cell.image.layers.is_empty()).then(|| world.count("compacted"));
                (cell.range, cell.nodes.clone())
            }
            _ => Default::default(),
        };
        let mut attempts = self.0.lock();
        let Epochs { granted, fenced_at, replaced, is_read_by_ranges, is_scattered } =
            attempts.entry(attempt).or_default();
        *is_read_by_ranges |= matches!(*task, Task::Load(_));
        *is_scattered |= matches!(*task, Task::Scatter(..));
        if *is_read_by_ranges && *is_scattered {
            world.count("read by both routes");
        }
        // A grant that races one still running replaces nothing. A grant that was not overheard may
        // be running.
        let has_heard_all = granted.range(..epoch).count() + 1 == epoch.0 as usize;
        let earlier = granted
            .iter()
            .filter(|(_, (other, of))| other.intersect(range).is_some() && *of == nodes);
        let earlier: Vec<_> = earlier.map(|(epoch, _)| *epoch).collect();
        let is_fenced = |epoch| fenced_at.get(epoch).is_some_and(|at| *at > prompt_since);
        if has_heard_all && !earlier.is_empty() && earlier.iter().all(is_fenced) {
            world.count("replaced epochs");
            world.cluster.aggregators.is_empty().then(|| world.count("replaced in the job"));
            replaced.extend(earlier);
        }
        granted.insert(epoch, (range, nodes));
    }

    /// How many changes to the catalog have fenced only epochs that came after this `epoch`.
    pub fn batches_after(&self, epoch: Epoch) -> u64 {
        let attempts = self.0.lock();
        let mut lowest = BTreeMap::new();
        for (fenced, at) in attempts.values().flat_map(|epochs| &epochs.fenced_at) {
            lowest.entry(at).or_insert(*fenced);
        }
        lowest.values().filter(|lowest| **lowest > epoch).count() as u64
    }

    fn judge_write(&self, world: &World, file: &str) {
        let Some((object, Kind::Open)) = Kind::parse(file) else { return };
        let attempts = self.0.lock();
        let Some(epochs) = attempts.get(&object.attempt) else { return };
        if let Some(at) = epochs.fenced_at.get(&object.epoch)
            && (epochs.replaced.contains(&object.epoch)
                || world.now() > *at + timeouts::fence_lease(&world.cluster))
        {
            world.violate(Promise::Fenced, format!("{file} was written, and fenced at {at:?}"));
        }
    }
}

/// A disk whose writes are checked against the fences, and whose reads are noted.
pub struct WatchedDisk {
    pub world: Arc<World>,
    pub server: ServerId,
    pub disk: Arc<dyn Disk>,
}

/// Passes methods on to the disk within.
macro_rules! forward {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> $output {
            self.disk.$name($($argument),*)
        }
    )*};
}

impl Disk for WatchedDisk {
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.world.fences.judge_write(&self.world, name);
        self.world.charge_disk(bytes.len() as u64);
        self.disk.write(name, offset, bytes)
    }

    fn create(&self, name: &str) -> io::Result<()> {
        if let Some(((_, Kind::Open), server)) =
            Kind::parse(name).zip(self.world.executor.running())
        {
            self.world.triggers.fire(Trigger::NewObject, &server);
        }
        self.disk.create(name)
    }

    fn read(&self, name: &str, offset: u64, length: u64) -> io::Result<Bytes> {
        self.world.charge_disk(length);
        let bytes = self.disk.read(name, offset, length)?;
        self.world.rot.note_read(self.server, name, ByteRange::at(offset, length));
        Ok(bytes)
    }

    forward! {
        alignment() -> u64;
        space() -> Option<Space>;
        list(visit: &mut dyn FnMut(&str)) -> io::Result<()>;
        append(name: &str, bytes: &[u8]) -> io::Result<()>;
        read_appended(name: &str, most: usize) -> io::Result<Vec<u8>>;
        shorten(name: &str, length: u64) -> io::Result<()>;
        stat(name: &str) -> io::Result<Stat>;
        sync(name: &str) -> io::Result<()>;
        rename(from: &str, to: &str) -> io::Result<()>;
        remove(name: &str) -> io::Result<()>;
        sync_all_files() -> io::Result<()>;
        sync_folder() -> io::Result<()>;
    }
}
