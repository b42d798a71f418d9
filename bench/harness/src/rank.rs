//! A rank process: the application that the benchmark stands in for.

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::{Instant, SystemTime};
use std::{fs, io, mem};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use memmap2::MmapMut;
use sheaf::{Job, Location};
use sheaf_core::{Checkpoint, Report};
use sheaf_local::footprint::{RankFootprint, Sizes};
use sheaf_net::os::processor_time;

use crate::baseline::Baseline;
use crate::load::Reading;
use crate::orders::{Call, Channel, Method, Order, Plan, RankTiming, Reply};
use crate::piece_list::{PieceList, packed};

/// What a buffer holds before a restart, so that a hole that is left unfilled shows.
const POISON: u8 = 0xa5;

/// Carries out the driver's orders, until it says to leave.
pub fn serve_driver() -> Result<()> {
    let mut driver = Channel(io::stdin().as_fd().try_clone_to_owned()?.into());
    let (mut rank, mut outcome) = match Application::join(driver.receive()?) {
        Ok(rank) => (rank, Ok(None)),
        Err(error) => return Ok(driver.send(&reply(Err(error)))?),
    };
    loop {
        driver.send(&reply(outcome))?;
        outcome = match driver.receive()? {
            Order::Prepare(call) => rank.prepare(call).map(|()| None),
            Order::Enter(call) => rank.enter(call).map(Some),
            Order::Check(checkpoint) => rank.check(checkpoint).map(|()| None),
            Order::Leave => break,
        };
    }
    match rank.route {
        Route::Library(job) => job.leave()?,
        Route::Baseline(baseline) => baseline.discard(),
    }
    Ok(driver.send(&reply(Ok(None)))?)
}

fn reply(outcome: Result<Option<RankTiming>>) -> Reply {
    outcome.map_err(|error| format!("{error:#}"))
}

enum Route {
    Library(Box<Job>),
    Baseline(Box<Baseline>),
}

struct Application {
    plan: Plan,
    route: Route,
    pieces: PieceList,
    buffer: Memory,
    /// This process's memory just before the call.
    prepared: Sizes,
    /// What the next call is also charged with. That is the peak of joining, at first. Later it is
    /// the last call's pieces, whose table the library still has when the next call begins.
    carried: RankFootprint,
}

impl Application {
    fn join(mut plan: Plan) -> Result<Self> {
        plan.load.content.read_sample()?;
        let site = sheaf_fs::open_site(&Location::at_or_from_env(None)?)?;
        let route = match plan.method {
            Method::TwoPhase => Route::Library(Box::new(Job::join()?)),
            _ => Route::Baseline(Box::new(Baseline::new(&plan, &site)?)),
        };
        let (prepared, buffer) = (Sizes::now()?, Memory::new(0, None)?);
        let carried = RankFootprint::of_joining(&prepared).using(&site.cluster);
        Ok(Self { plan, route, pieces: PieceList::zeroed(0, 0)?, buffer, prepared, carried })
    }

    fn prepare(&mut self, call: Call) -> Result<()> {
        if let (Route::Baseline(baseline), Call::Save(_)) = (&self.route, call) {
            baseline.discard();
        }
        self.pieces = match &self.route {
            Route::Library(_) => PieceList::of_call(&self.plan, call)?,
            Route::Baseline(baseline) => {
                PieceList::copy_of(&Reading { pieces: baseline.pieces()?, holes: 0 })?
            }
        };
        let length = self.pieces.iter().map(|piece| piece.length as usize).sum();
        if length != self.buffer.0.len() {
            self.buffer = Memory::new(length, self.plan.buffers.as_deref())?;
        }
        let buffer = self.buffer.exclusive();
        match call {
            Call::Save(checkpoint) => packed(&self.pieces).for_each(|(piece, place)| {
                self.plan.load.content.fill(checkpoint, piece.start, &mut buffer[place.indices()]);
            }),
            Call::Restart(_) => buffer.fill(POISON),
        }
        // A mapped file must not be written back while the call is timed.
        buffer.flush()?;
        // Forgets the peak that preparing made. Without this the figure is only too high.
        fs::write("/proc/self/clear_refs", "5").ok();
        self.prepared = Sizes::now()?;
        Ok(())
    }

    fn enter(&mut self, call: Call) -> Result<RankTiming> {
        let (entered, started, used) = (SystemTime::now(), Instant::now(), processor_time());
        let report = self.call(call).with_context(|| format!("{call} failed"))?;
        let (elapsed, processor) = (started.elapsed(), processor_time().saturating_sub(used));
        let bytes = self.buffer.0.len() as u64;
        let own = bytes + mem::size_of_val(&self.pieces[..]) as u64;
        let pieces = self.pieces.len() as u64;
        // Nothing says how much of a mapped file was resident at the peak.
        let is_measured = report.is_some() && self.plan.buffers.is_none();
        let footprint = is_measured.then(|| self.footprint(own, pieces)).transpose()?;
        Ok(RankTiming { entered, elapsed, processor, bytes, pieces, footprint, report })
    }

    fn footprint(&mut self, own: u64, pieces: u64) -> Result<RankFootprint> {
        let mut footprint = RankFootprint::between(&self.prepared, &Sizes::now()?, own, pieces);
        let has_aggregators = self.carried.has_aggregators;
        let next = RankFootprint { pieces, has_aggregators, ..RankFootprint::default() };
        footprint.include(&mem::replace(&mut self.carried, next));
        Ok(footprint)
    }

    fn call(&mut self, call: Call) -> Result<Option<Report>> {
        let Self { plan: Plan { file, load, is_removed_between, .. }, pieces, buffer, .. } = self;
        match (&mut self.route, call) {
            (Route::Library(job), Call::Save(checkpoint)) => {
                let save = if *is_removed_between { Job::replace_all } else { Job::write_all };
                Ok(Some(save(job, file, checkpoint, load.file_size(), pieces, &buffer.0)?))
            }
            (Route::Library(job), Call::Restart(checkpoint)) => {
                let report = job.read_all(file, Some(checkpoint), pieces, buffer.exclusive())?;
                let (found, expected) = (report.file_size, load.file_size());
                ensure!(found == expected, "{file} has {found} bytes, and not {expected}");
                Ok(Some(report))
            }
            (Route::Baseline(baseline), Call::Save(checkpoint)) => {
                baseline.save(checkpoint, pieces, Bytes::from_owner(buffer.clone())).map(|()| None)
            }
            (Route::Baseline(baseline), Call::Restart(checkpoint)) => {
                baseline.read(checkpoint, pieces, buffer.exclusive()).map(|()| None)
            }
        }
    }

    fn check(&self, checkpoint: Checkpoint) -> Result<()> {
        let content = &self.plan.load.content;
        let first_hole = self.pieces.len() - self.pieces.holes;
        packed(&self.pieces).enumerate().try_for_each(|(index, (piece, place))| {
            let found = &self.buffer.0[place.indices()];
            match self.route {
                Route::Baseline(_) => content.check(Some(checkpoint), piece.start, found),
                Route::Library(_) if index >= first_hole => content.check(None, piece.start, found),
                Route::Library(_) => self.plan.load.check(checkpoint, piece, found),
            }
        })
    }
}

/// The application's buffer. Baselines send straight from it, by sharing it.
#[derive(Clone)]
struct Memory(Arc<MmapMut>);

impl Memory {
    /// Anonymous memory, or a nameless file in `folder`.
    fn new(length: usize, folder: Option<&Path>) -> Result<Self> {
        let Some(folder) = folder else { return Ok(Self(MmapMut::map_anon(length)?.into())) };
        let file = tempfile::tempfile_in(folder)
            .with_context(|| format!("cannot make a file in {}", folder.display()))?;
        file.set_len(length as u64)?;
        #[allow(unsafe_code)]
        // SAFETY: The file has no name, so nothing else changes it.
        Ok(Self(unsafe { MmapMut::map_mut(&file) }?.into()))
    }

    /// A reply can arrive a moment before the sender has dropped its reference to the buffer, so
    /// this waits.
    fn exclusive(&mut self) -> &mut MmapMut {
        while Arc::strong_count(&self.0) > 1 {
            std::thread::yield_now();
        }
        Arc::get_mut(&mut self.0).expect("it is shared no more")
    }
}

impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
