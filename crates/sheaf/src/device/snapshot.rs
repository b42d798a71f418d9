//! Snapshots of memory that is on devices. Each stays on its device if there is room.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::{Outcome, SheafError};

use super::driver::OUT_OF_MEMORY;
use super::gpu::Gpu;
use super::{Area, Devices, failure};
use crate::copies::Copies;
use crate::memory::{Region, Span};

/// As the driver aligns its own allocations.
const ALIGNMENT: usize = 256;
/// A snapshot leaves this part of a device's memory free, for the application's next steps.
const PART_LEFT_FREE: usize = 8;
const BATCH: usize = 16 << 20;

/// Memory of a device, which is freed when this is dropped.
struct Allocation {
    gpu: Arc<Gpu>,
    start: usize,
}

impl Allocation {
    /// `None` if there is no room.
    fn new(gpu: &Arc<Gpu>, bytes: usize) -> Result<Option<Self>, String> {
        let driver = gpu.driver;
        // SAFETY: each writes only the numbers that it is given.
        driver.within(gpu.context, || unsafe {
            let (mut free, mut total, mut start) = (0, 0, 0);
            driver.check("its free memory", (driver.free_and_total)(&mut free, &mut total))?;
            if bytes > free.saturating_sub(total / PART_LEFT_FREE) {
                return Ok(None);
            }
            let code = (driver.allocate)(&mut start, bytes);
            if code == OUT_OF_MEMORY {
                return Ok(None);
            }
            driver.check("a snapshot", code)?;
            Ok(Some(Self { gpu: gpu.clone(), start: start as usize }))
        })
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let Gpu { driver, context, .. } = *self.gpu;
        if self.gpu.is_alive() {
            // SAFETY: it is this allocation, and no copy uses it any more.
            driver.within(context, || Ok(unsafe { (driver.free)(self.start as u64) })).ok();
        }
    }
}

/// What one save's snapshot has on devices.
#[derive(Default)]
pub struct Snapshot(Mutex<Vec<Allocation>>);

impl Snapshot {
    /// Copies `regions`, which all lie on `devices`, and points them at the copies. Gives the devices of those.
    /// What may not `stay` on its device, or finds no room there, goes to the `host`.
    ///
    /// # Safety
    /// The regions must be valid for reading.
    pub unsafe fn take(
        &mut self,
        devices: &Devices,
        mut regions: Vec<&mut Region>,
        stay: bool,
        host: &mut Copies,
    ) -> Result<Devices, SheafError> {
        let context_of = |region: &Region| devices.area_of(*region).map(|area| area.gpu.context);
        let room = |region: &Region| region.length.next_multiple_of(ALIGNMENT);
        let mut areas = Vec::new();
        regions.sort_by_key(|region| context_of(region));
        for regions in regions.chunk_by_mut(|a, b| context_of(a) == context_of(b)) {
            let Some(Area { gpu, .. }) = devices.area_of(*regions[0]) else { continue };
            let bytes = regions.iter().map(|region| room(region)).fold(0, usize::saturating_add);
            let allocation =
                if stay { Allocation::new(gpu, bytes).map_err(failure)? } else { None };
            let start = match &allocation {
                Some(allocation) => allocation.start,
                None => {
                    let reserved = host.reserve(bytes);
                    reserved.map_err(|error| error.needed_for("its snapshot"))?.expose_provenance()
                }
            };
            let mut next = start;
            let copies = Vec::from_iter(regions.iter_mut().map(|region| {
                let copy = (std::mem::replace(&mut region.start, next), next, region.length);
                next += room(region);
                copy
            }));
            let Some(allocation) = allocation else {
                // SAFETY: the caller keeps the regions valid, and there is room for all of them.
                unsafe { copy_to_host(devices, &copies) }.map_err(failure)?;
                continue;
            };
            self.0.get_mut().push(allocation);
            // SAFETY: likewise.
            unsafe { gpu.copy_within(&copies) }.map_err(failure)?;
            let gpu = gpu.clone();
            areas.push(Area { range: start..next, gpu, has_halo: true, is_managed: false });
        }
        Ok(Devices::with(areas))
    }

    /// Gives the devices their memory back, before the application can learn the save's `outcome`.
    pub fn free_after(&self, outcome: Outcome) -> Outcome {
        self.0.lock().clear();
        outcome
    }
}

unsafe fn copy_to_host(devices: &Devices, copies: &[(usize, usize, usize)]) -> Result<(), String> {
    let source = devices.source(0);
    for &(from, to, length) in copies {
        let to = std::ptr::with_exposed_provenance_mut(to);
        // SAFETY: the caller has made room there.
        let copy: &mut [u8] = unsafe { std::slice::from_raw_parts_mut(to, length) };
        for (bytes, position) in copy.chunks_mut(BATCH).zip((from as u64..).step_by(BATCH)) {
            source.take(&mut [Span { position, bytes }])?;
        }
    }
    Ok(())
}
