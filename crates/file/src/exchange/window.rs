//! The part of the file that one rank holds in a round of an exchange.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use sheaf::drafts::ByteRange;
use sheaf_core::memory::{NoMemory, try_vec};
use sheaf_core::open_file::ByteBuffer;

use crate::Result;
use crate::access::{Access, Strides};
use crate::mapped::MappedBuffer;

/// Bytes in a window. Windows start at multiples of this.
pub const WINDOW: u64 = 1 << 20;

/// The file that an exchange reads or writes.
pub trait ExchangeFile {
    /// Fills `into` as far as the file goes, and says how far that was.
    fn read(&mut self, offset: u64, into: &mut [u8], may_stream: bool) -> Result<usize>;

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()>;
}

/// [`Strides`] that lie within a window, as they are sent.
#[repr(C)]
#[derive(Debug, Clone, Copy, Pod, Zeroable)]
pub struct Strided {
    start: u32,
    length: u32,
    stride: u32,
    count: u32,
}

impl Strided {
    /// Lists the runs that these `positions` of an `access` have in the window at offset `window`.
    /// After an error the `list` is empty.
    pub fn list(
        list: &mut Vec<Self>,
        window: u64,
        access: &dyn Access,
        positions: Range<u64>,
    ) -> Result<()> {
        list.clear();
        let mut outcome = Ok(());
        access.walk(positions, &mut |runs| {
            if outcome.is_ok() && list.len() == list.capacity() {
                outcome = Self::reserve(list, list.len().max(16));
            }
            if outcome.is_ok() {
                Self::append(list, window, runs);
            }
        });
        outcome.inspect_err(|_| list.clear())
    }

    /// Makes room for so many `more` entries.
    pub fn reserve(list: &mut Vec<Self>, more: usize) -> Result<()> {
        let bytes = more * size_of::<Self>();
        Ok(list.try_reserve_exact(more).map_err(|_| NoMemory { bytes })?)
    }

    /// Adds `runs`, which ascend within the window at offset `window`, to a list for that window.
    fn append(list: &mut Vec<Self>, window: u64, runs: Strides) {
        let start = (runs.start as u64 - window) as u32;
        let length = runs.length as u32;
        let count = runs.count as u32;
        let stride = if count > 1 { runs.stride as u32 } else { 0 };
        match list.last_mut().filter(|last| count == 1 && last.length == length) {
            Some(last) if last.count == 1 && start > last.start => {
                last.stride = start - last.start;
                last.count = 2;
            }
            Some(last) if last.start + last.count * last.stride == start => last.count += 1,
            _ => list.push(Self { start, length, stride, count }),
        }
    }

    /// Calls `copy` with the range of each run in the window, and its range in the packed message.
    fn each(list: &[Self], mut copy: impl FnMut(Range<usize>, Range<usize>)) {
        let mut packed = 0;
        for runs in list {
            let mut each_of_length = |length: usize| {
                for index in 0..runs.count as usize {
                    let start = runs.start as usize + index * runs.stride as usize;
                    copy(start..start + length, packed..packed + length);
                    packed += length;
                }
            };
            // A copy whose length is a constant is one instruction, and not a call.
            match runs.length {
                4 => each_of_length(4),
                8 => each_of_length(8),
                length => each_of_length(length as usize),
            }
        }
    }
}

pub struct ExchangeWindow {
    bytes: MappedBuffer,
    /// A bit for each byte of the window, which is set once some rank has sent that byte.
    given: Vec<u64>,
}

impl ExchangeWindow {
    pub fn new() -> Result<Self> {
        let mut bytes = MappedBuffer::with_room_for(WINDOW)?;
        bytes.resize(WINDOW as usize);
        let mut given = try_vec(WINDOW as usize / 64)?;
        given.resize(WINDOW as usize / 64, 0);
        Ok(Self { bytes, given })
    }

    pub fn put(&mut self, list: &[Strided], packed: &[u8]) {
        let bytes = &mut *self.bytes;
        let given = &mut *self.given;
        Strided::each(list, |place, part| {
            bytes[place.clone()].copy_from_slice(&packed[part]);
            let mut at = place.start;
            while at < place.end {
                let bits = (place.end - at).min(64 - at % 64);
                given[at / 64] |= u64::MAX >> (64 - bits) << (at % 64);
                at += bits;
            }
        });
    }

    pub fn get(&self, list: &[Strided], packed: &mut [u8]) {
        let bytes = &*self.bytes;
        Strided::each(list, |place, part| packed[part].copy_from_slice(&bytes[place]));
    }

    /// Loads the window that starts at `offset` of the file, as far as it lies in `wanted`.
    pub fn load<T: ExchangeFile>(
        &mut self,
        file: &mut T,
        offset: u64,
        wanted: ByteRange,
        may_stream: bool,
    ) -> Result<()> {
        let end = (wanted.end - offset).min(WINDOW);
        let part = &mut self.bytes[(wanted.start - offset) as usize..end as usize];
        let found = file.read(wanted.start, part, may_stream)?;
        part[found..].fill(0);
        Ok(())
    }

    /// Writes the bytes that have been given, and no others, to the window at `offset`.
    pub fn store<T: ExchangeFile>(&mut self, file: &mut T, offset: u64) -> Result<()> {
        let write = |run: Range<usize>| file.write(offset + run.start as u64, &self.bytes[run]);
        let stored = self.runs().try_for_each(write);
        self.given.fill(0);
        stored
    }

    fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = self.find(end, 0)?;
            end = self.find(start, u64::MAX).unwrap_or(WINDOW as usize);
            Some(start..end)
        })
    }

    /// The index of the first bit of `given`, from `from` on, that is set if `skipped` is zero, or
    /// clear if `skipped` is all ones.
    fn find(&self, from: usize, skipped: u64) -> Option<usize> {
        let words = self.given.get(from / 64..)?.iter().map(|word| word ^ skipped).enumerate();
        let mut words =
            words.map(|(at, it)| (at, if at == 0 { it >> (from % 64) << (from % 64) } else { it }));
        let (index, word) = words.find(|(_, word)| *word != 0)?;
        Some((from / 64 + index) * 64 + word.trailing_zeros() as usize)
    }
}
