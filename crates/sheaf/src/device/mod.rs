//! The application's memory on CUDA devices. docs/gpu.md is the guide, and journal/gpu.md has the reasons.
//!
//! - The host never touches an address on a device. [`Devices`] finds those of a call.
//! - No copy overtakes a kernel that was launched before its call. The application's own thread waits for
//!   those before it enters the call, so a long one makes its rank late, and not silent.
//! - Nothing waits for the kernels that are launched during a save in the background, except the freeing of its
//!   snapshot.

#![allow(unsafe_code)]

mod driver;
mod gpu;
mod runs;
mod snapshot;
mod source;

use std::ops::Range;
use std::sync::Arc;

use sheaf_core::{Piece, SheafError, Status};

use self::gpu::Gpu;
pub(crate) use self::snapshot::Snapshot;
use self::source::Mixed;
use crate::memory::{Borrowed, Region, Source};

/// Whether `address` is in a GPU's memory that the host cannot touch.
#[doc(hidden)]
pub fn is_on_device(address: usize) -> bool {
    driver::loaded().is_some_and(|driver| {
        driver.attributes_of(address).map_or(true, |it| it.is_on_device() && !it.is_managed())
    })
}

/// Whether no GPU has a claim on `address`. Managed memory is neither this nor [`is_on_device`].
#[doc(hidden)]
pub fn is_on_host(address: usize) -> bool {
    driver::loaded()
        .is_none_or(|driver| driver.attributes_of(address).is_ok_and(|it| !it.is_on_device()))
}

/// Whether the host may now touch `address`. For managed memory, that takes a wait for its kernels.
#[doc(hidden)]
pub fn make_ready_for_host(address: usize) -> bool {
    let region = Region { start: address, length: 1 };
    Devices::of([(region, true)]).is_ok_and(|found| found.areas().iter().all(|it| it.is_managed))
}

pub(crate) fn failure(why: String) -> SheafError {
    Status::Invalid.because(format!("its GPU's memory cannot be reached: {why}"))
}

/// A stretch of a device's memory that a call has been given.
struct Area {
    range: Range<usize>,
    gpu: Arc<Gpu>,
    /// Whether a load has no right to some of it.
    has_halo: bool,
    is_managed: bool,
}

/// The parts of a call's memory that are on devices. They are sorted, and do not overlap.
#[derive(Clone, Default)]
pub(crate) struct Devices(Option<Arc<[Area]>>);

impl Devices {
    /// Looks at `regions`, each with whether it has a halo, and [waits](Self::wait_for_kernels).
    pub fn of(regions: impl IntoIterator<Item = (Region, bool)>) -> Result<Self, SheafError> {
        let mut regions = regions.into_iter().filter(|(region, _)| region.length > 0).peekable();
        let Some(driver) = regions.peek().and_then(|_| driver::loaded()) else {
            return Ok(Self::default());
        };
        let mut areas: Vec<Area> = Vec::new();
        for (Region { start, length }, has_halo) in regions {
            let found = driver.attributes_of(start).map_err(failure)?;
            if !found.is_on_device() {
                continue;
            }
            let context = driver.context_for(&found).map_err(failure)?;
            let gpu = match areas.last().filter(|last| last.gpu.context == context) {
                Some(last) => last.gpu.clone(),
                None => Gpu::of(driver, context).map_err(failure)?,
            };
            let range = start..start.saturating_add(length);
            areas.push(Area { range, gpu, has_halo, is_managed: found.is_managed() });
        }
        let devices = Self::with(areas);
        devices.wait_for_kernels().map(|()| devices)
    }

    /// As [`Self::of`], for a `buffer` that begins with these `pieces`.
    pub fn of_buffer(buffer: Region, pieces: &[Piece]) -> Result<Self, SheafError> {
        if pieces.is_empty() || driver::loaded().is_none() {
            return Ok(Self::default());
        }
        let used =
            pieces.iter().fold(0_usize, |sum, piece| sum.saturating_add(piece.length as usize));
        Self::of([(Region { length: buffer.length.min(used), ..buffer }, false)])
    }

    fn with(mut areas: Vec<Area>) -> Self {
        areas.sort_by_key(|area| area.range.start);
        areas.dedup_by(|later, earlier| {
            let overlaps = later.range.start < earlier.range.end;
            if overlaps {
                earlier.range.end = earlier.range.end.max(later.range.end);
                earlier.has_halo |= later.has_halo;
            }
            overlaps
        });
        Self((!areas.is_empty()).then(|| areas.into()))
    }

    fn areas(&self) -> &[Area] {
        self.0.as_deref().unwrap_or_default()
    }

    fn area_of(&self, region: Region) -> Option<&Area> {
        let next = self.areas().partition_point(|area| area.range.end <= region.start);
        self.areas().get(next).filter(|area| area.range.start <= region.start && region.length > 0)
    }

    /// Whether `region`, which is one of those that were looked at, is on a device.
    pub fn hold(&self, region: Region) -> bool {
        self.area_of(region).is_some()
    }

    /// Waits for all that has been launched on these devices, and on that of the calling thread, which may be
    /// writing to the others.
    pub fn wait_for_kernels(&self) -> Result<(), SheafError> {
        let Some(driver) = self.areas().first().map(|area| area.gpu.driver) else { return Ok(()) };
        let contexts = self.areas().iter().map(|area| area.gpu.context);
        let mut contexts = Vec::from_iter(contexts.chain(driver.context_of_thread()));
        contexts.sort_unstable();
        contexts.dedup();
        contexts
            .into_iter()
            .try_for_each(|context| driver.wait_for_kernels(context).map_err(failure))
    }

    /// All the application's memory, on the terms of [`Borrowed`], with position zero at `start`.
    pub fn source(&self, start: usize) -> Arc<dyn Source> {
        let memory = Borrowed { start };
        match self.0 {
            Some(_) => Arc::new(Mixed { memory, devices: self.clone() }),
            None => Arc::new(memory),
        }
    }
}
