//! Copying between the library's buffers and one context's memory.
//!
//! A batch goes through a *lane*: two pinned buffers, each with a stream that waits for none of the
//! application's. The device works on one while the host works on the other.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex, RwLock};
use sheaf_core::message::share::Direction;

use super::driver::{Driver, Handle, Rectangle, Side};
use super::runs::{Part, Run, plan};

/// The bytes of each pinned buffer, and so of the longest part.
pub const BUFFER: usize = 256 << 10;
/// Together they take 2 MiB of the 4 MB that a rank may have.
const LANES: usize = 4;
const NON_BLOCKING_STREAM: u32 = 1;

/// They last as long as the process, since freeing pinned memory waits for the application's kernels.
static GPUS: Mutex<Vec<Arc<Gpu>>> = Mutex::new(Vec::new());

#[derive(Clone, Copy)]
struct Half {
    stream: Handle,
    buffer: usize,
}

type Lane = [Half; 2];

/// One context of the application's.
pub struct Gpu {
    pub driver: &'static Driver,
    pub context: Handle,
    /// The address of the pinned memory, and its id.
    pinned: (usize, u64),
    idle: Mutex<Vec<Lane>>,
    has_idle: Condvar,
    /// Held alone by a load that reads gaps and writes them back, since another's bytes may belong there.
    writing: RwLock<()>,
}

impl Gpu {
    pub fn of(driver: &'static Driver, context: Handle) -> Result<Arc<Self>, String> {
        let mut all = GPUS.lock();
        all.retain(|gpu| gpu.context != context || gpu.is_alive());
        if let Some(known) = all.iter().find(|gpu| gpu.context == context) {
            return Ok(known.clone());
        }
        let new = Arc::new(driver.within(context, || Self::new(driver, context))?);
        all.push(new.clone());
        Ok(new)
    }

    fn new(driver: &'static Driver, context: Handle) -> Result<Self, String> {
        let mut pinned = 0;
        // SAFETY: it writes only `pinned`.
        let code = unsafe { (driver.allocate_pinned)(&mut pinned, LANES * 2 * BUFFER, 0) };
        driver.check("pinning memory", code)?;
        let half = |index: usize| {
            let mut stream = 0;
            // SAFETY: it writes only `stream`.
            let code = unsafe { (driver.new_stream)(&mut stream, NON_BLOCKING_STREAM) };
            let made = driver.check("making a stream", code);
            made.map(|()| Half { stream, buffer: pinned + index * BUFFER })
        };
        let lanes = (0..LANES).map(|lane| Ok([half(2 * lane)?, half(2 * lane + 1)?]));
        Ok(Self {
            driver,
            context,
            pinned: (pinned, driver.attributes_of(pinned)?.id),
            idle: Mutex::new(lanes.collect::<Result<_, String>>()?),
            has_idle: Condvar::new(),
            writing: RwLock::new(()),
        })
    }

    /// A reset of the device frees all that a context has, and its successor may have the same handle.
    pub fn is_alive(&self) -> bool {
        self.driver.attributes_of(self.pinned.0).is_ok_and(|found| found.id == self.pinned.1)
    }

    /// Does `work` with a lane. Whatever it has begun there has ended when this does.
    fn with_lane(&self, work: impl FnOnce(Lane) -> Result<(), String>) -> Result<(), String> {
        let mut idle = self.idle.lock();
        let lane = loop {
            match idle.pop() {
                Some(lane) => break lane,
                None => self.has_idle.wait(&mut idle),
            }
        };
        drop(idle);
        let result = self.driver.within(self.context, || {
            let result = work(lane);
            result.and(self.wait(lane[0])).and(self.wait(lane[1]))
        });
        self.idle.lock().push(lane);
        self.has_idle.notify_one();
        result
    }

    fn wait(&self, half: Half) -> Result<(), String> {
        // SAFETY: the stream is this context's.
        self.driver.check("a copy", unsafe { (self.driver.wait_for_stream)(half.stream) })
    }

    unsafe fn begin(&self, run: &Run, direction: Direction, half: Half) -> Result<(), String> {
        let &Run { address, offset, width, height, pitch, .. } = run;
        let (device, host) =
            (Side::device(address, pitch), Side::host(half.buffer + offset, width));
        let (from, to) = if direction == Direction::Take { (device, host) } else { (host, device) };
        // SAFETY: the run fits the buffer, and the caller keeps the device's memory valid.
        let code = unsafe {
            match height {
                1 => (self.driver.copy)(to.address(), from.address(), width, half.stream),
                _ => (self.driver.copy_rectangle)(
                    &Rectangle { from, to, width, height },
                    half.stream,
                ),
            }
        };
        self.driver.check("a copy", code)
    }

    /// Copies sorted `parts` out of the device.
    ///
    /// # Safety
    /// Their areas must be valid for reading, and their own bytes for writing.
    pub unsafe fn take(&self, parts: &[Part]) -> Result<(), String> {
        let fillings = plan(parts, Direction::Take, BUFFER);
        // SAFETY: the caller's promises are passed on, and a buffer is read only after a wait for its stream.
        self.with_lane(|lane| unsafe {
            let begin = |index: usize| {
                let mut runs = fillings.get(index).into_iter().flatten();
                runs.try_for_each(|run| self.begin(run, Direction::Take, lane[index % 2]))
            };
            begin(0)?;
            for (index, runs) in fillings.iter().enumerate() {
                let half = lane[index % 2];
                begin(index + 1)?;
                self.wait(half)?;
                for (part, offset) in runs.iter().flat_map(|run| run.places(parts)) {
                    copy(half.buffer + offset, part.own, part.length);
                }
            }
            Ok(())
        })
    }

    /// Copies sorted `parts` to the device.
    ///
    /// # Safety
    /// Their own bytes must be valid for reading, and they for writing. So must all of an area without a halo.
    pub unsafe fn give(&self, parts: &[Part]) -> Result<(), String> {
        let fillings = plan(parts, Direction::Give, BUFFER);
        let has_gaps = fillings.iter().flatten().any(|run| run.has_gaps);
        let _alone = has_gaps.then(|| self.writing.write());
        let _shared = (!has_gaps).then(|| self.writing.read());
        // SAFETY: the caller's promises are passed on, and a buffer is written only after a wait for its stream.
        self.with_lane(|lane| unsafe {
            for (runs, &half) in fillings.iter().zip(lane.iter().cycle()) {
                let mut with_gaps = runs.iter().filter(|run| run.has_gaps);
                with_gaps.try_for_each(|run| self.begin(run, Direction::Take, half))?;
                self.wait(half)?;
                for run in runs {
                    for (part, offset) in run.places(parts) {
                        copy(part.own, half.buffer + offset, part.length);
                    }
                    self.begin(run, Direction::Give, half)?;
                }
            }
            Ok(())
        })
    }

    /// Makes `copies` within the device, each of (from, to, length).
    ///
    /// # Safety
    /// All of those must be valid.
    pub unsafe fn copy_within(&self, copies: &[(usize, usize, usize)]) -> Result<(), String> {
        self.with_lane(|[Half { stream, .. }, _]| {
            copies.iter().try_for_each(|&(from, to, length)| {
                // SAFETY: the caller's promise is passed on.
                let code = unsafe { (self.driver.copy)(to as u64, from as u64, length, stream) };
                self.driver.check("a snapshot", code)
            })
        })
    }
}

#[inline]
unsafe fn copy(from: usize, to: usize, length: usize) {
    let from = std::ptr::with_exposed_provenance(from);
    // SAFETY: the caller keeps both valid.
    unsafe { crate::memory::copy(from, std::ptr::with_exposed_provenance_mut(to), length) }
}
