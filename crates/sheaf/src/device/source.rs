//! The [`Source`] for a call that has some of its memory on devices.

use sheaf_core::message::share::Direction;

use super::Devices;
use super::gpu::BUFFER;
use super::runs::Part;
use crate::memory::{Borrowed, RankMemory, Source, Span, copy};

/// As [`Borrowed`], and on the same terms.
pub struct Mixed {
    pub memory: Borrowed,
    pub devices: Devices,
}

impl Mixed {
    /// Each of the `spans` is a position, the address of the library's own bytes, and their length.
    unsafe fn copy(
        &self,
        direction: Direction,
        spans: impl ExactSizeIterator<Item = (u64, usize, usize)>,
    ) -> Result<(), String> {
        let areas = self.devices.areas();
        let mut parts = Vec::with_capacity(spans.len());
        // The first area that ends after the address in hand.
        let mut next = areas.len();
        for (position, mut own, length) in spans {
            let mut address = self.memory.start + position as usize;
            let end = address + length;
            while address < end {
                if !areas.get(next).is_some_and(|area| area.range.contains(&address)) {
                    next = areas.partition_point(|area| area.range.end <= address);
                }
                let length = match areas.get(next) {
                    Some(area) if area.range.start <= address => {
                        let length = BUFFER.min(end.min(area.range.end) - address);
                        let (area, has_halo) = (next as u32, area.has_halo);
                        parts.push(Part { address, own, length, area, has_halo });
                        length
                    }
                    later => {
                        let length = later.map_or(end, |area| area.range.start.min(end)) - address;
                        let [theirs, own] =
                            [address, own].map(std::ptr::with_exposed_provenance_mut);
                        // SAFETY: it is the host's memory, and the creator ensures that it is valid.
                        unsafe {
                            match direction {
                                Direction::Take => copy(theirs, own, length),
                                Direction::Give => copy(own, theirs, length),
                            }
                        }
                        length
                    }
                };
                (address, own) = (address + length, own + length);
            }
        }
        parts.sort_unstable_by_key(|part| part.address);
        let gpu_of = |part: &Part| &areas[part.area as usize].gpu;
        for parts in
            parts.chunk_by(|a, b| a.area == b.area || gpu_of(a).context == gpu_of(b).context)
        {
            // SAFETY: the creator ensures that the areas are valid.
            unsafe {
                match direction {
                    Direction::Take => gpu_of(&parts[0]).take(parts),
                    Direction::Give => gpu_of(&parts[0]).give(parts),
                }?;
            }
        }
        Ok(())
    }
}

impl Source for Mixed {
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String> {
        let spans = batch.iter_mut().map(|Span { position, bytes }| {
            (*position, bytes.as_mut_ptr().expose_provenance(), bytes.len())
        });
        // SAFETY: the spans are borrowed exclusively.
        unsafe { self.copy(Direction::Take, spans) }
    }

    fn give(&self, batch: &[Span<&[u8]>]) -> Result<(), String> {
        let spans = batch.iter().map(|Span { position, bytes }| {
            (*position, bytes.as_ptr().expose_provenance(), bytes.len())
        });
        // SAFETY: the spans are borrowed, and only read.
        unsafe { self.copy(Direction::Give, spans) }
    }

    fn infallible(&self) -> Option<&dyn RankMemory> {
        self.devices.areas().iter().all(|area| area.is_managed).then_some(&self.memory)
    }

    fn may_stall(&self) -> bool {
        true
    }
}
