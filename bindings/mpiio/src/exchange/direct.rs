//! A rank moves its own bytes, without the other ranks.

use std::ops::Range;

use sheaf::RankMemory;

use super::ExchangeFile;
use crate::mapped::MappedBuffer;
use crate::view::ViewAccess;

/// The longest range of the file that goes through the scratch buffer at a time. A run that is
/// contiguous in memory too needs no buffer, and may be longer.
const STEP: u64 = 1 << 20;
/// A run of this length is worth a system call of its own.
const LONG_RUN: u64 = 16 << 10;
/// The most runs that are taken at a time.
const MOST_RUNS: usize = 1 << 14;
/// The longest gap between two runs of one batch. A read fetches such gaps too, to save requests.
const LONGEST_GAP: u64 = 32 << 10;

/// A scratch buffer. A small one comes from the allocator, since mapping memory would cost more
/// than the small read or write itself. A large one is mapped.
#[derive(Default)]
struct Scratch(Vec<u8>, MappedBuffer);

impl Scratch {
    fn of(&mut self, length: u64) -> &mut [u8] {
        if length <= 4 * LONG_RUN {
            self.0.resize(length as usize, 0);
            return &mut self.0;
        }
        self.1.resize(length as usize);
        &mut self.1
    }
}

/// The next runs of the file, which ascend and lie close together.
#[derive(Default)]
struct CloseRuns {
    runs: Vec<Range<u64>>,
    length: u64,
}

impl CloseRuns {
    fn take(&mut self, access: &ViewAccess, positions: Range<u64>) {
        self.runs.clear();
        self.length = 0;
        while positions.start + self.length < positions.end && self.runs.len() < MOST_RUNS {
            let position = positions.start + self.length;
            let (offset, length) = access.run_at(position);
            let limit = self.runs.first().map_or(offset, |first| first.start) + STEP;
            let run = offset..limit.min(offset + length.min(positions.end - position));
            match self.runs.last_mut() {
                _ if run.is_empty() => break,
                Some(last) if last.end == offset => last.end = run.end,
                Some(last) if !(last.end..=last.end + LONGEST_GAP).contains(&offset) => break,
                _ => self.runs.push(run.clone()),
            }
            self.length += run.end - run.start;
        }
    }

    fn hull(&self) -> Range<u64> {
        self.runs[0].start..self.runs[self.runs.len() - 1].end
    }
}

/// The file offset, address and length of the first run of `positions` that is contiguous in both
/// file and memory, if the run is long or is all that remains. It is then moved without a copy.
fn in_a_row(access: &ViewAccess, positions: &Range<u64>) -> Option<(u64, u64, u64)> {
    let ((offset, in_file), (address, in_memory)) =
        (access.run_at(positions.start), access.address_at(positions.start));
    let rest = positions.end - positions.start;
    let length = in_file.min(in_memory).min(rest);
    (length >= rest.min(LONG_RUN)).then_some((offset, address, length))
}

pub fn write<T: ExchangeFile>(
    file: &mut T,
    access: &ViewAccess,
    mut positions: Range<u64>,
    memory: &dyn RankMemory,
) -> Result<(), T::Error> {
    let (mut batch, mut scratch) = (CloseRuns::default(), Scratch::default());
    while !positions.is_empty() {
        if let Some((offset, address, length)) = in_a_row(access, &positions)
            && let Some(lent) = memory.lend(address, length)
        {
            file.write(offset, lent)?;
            positions.start += length;
            continue;
        }
        batch.take(access, positions.clone());
        let packed = scratch.of(batch.length);
        access.pack(positions.start, memory, packed);
        let mut rest = &*packed;
        let pieces = batch.runs.iter().filter_map(move |run| {
            Some((run.start, rest.split_off(..(run.end - run.start) as usize)?))
        });
        file.write_pieces(batch.hull(), batch.runs.len() as u64, pieces)?;
        positions.start += batch.length;
    }
    Ok(())
}

/// Reads up to the end of the file, and gives the position at which it stopped.
pub fn read<T: ExchangeFile>(
    file: &mut T,
    access: &ViewAccess,
    mut positions: Range<u64>,
    memory: &dyn RankMemory,
) -> Result<u64, T::Error> {
    let (mut batch, mut scratch) = (CloseRuns::default(), Scratch::default());
    while !positions.is_empty() {
        let mut in_place = None;
        if let Some((offset, address, length)) = in_a_row(access, &positions) {
            let mut fill = |into: &mut [u8]| in_place = Some((file.read(offset, into), length));
            memory.lend_mut(address, length, &mut fill);
        }
        let (found, wanted) = match in_place {
            Some((found, wanted)) => (found?, wanted),
            None => {
                batch.take(access, positions.clone());
                let packed = read_batch(file, &batch, &mut scratch)?;
                access.unpack(positions.start, memory, packed);
                (packed.len(), batch.length)
            }
        };
        positions.start += found as u64;
        if (found as u64) < wanted {
            break;
        }
    }
    Ok(positions.start)
}

/// Reads the runs with their gaps in one request, and then closes the gaps.
fn read_batch<'a, T: ExchangeFile>(
    file: &mut T,
    batch: &CloseRuns,
    scratch: &'a mut Scratch,
) -> Result<&'a [u8], T::Error> {
    let hull = batch.hull();
    let buffer = scratch.of(hull.end - hull.start);
    let (found, mut packed) = (file.read(hull.start, buffer)?, 0);
    let within = |offset: u64| found.min((offset - hull.start) as usize);
    for run in batch.runs.iter().map(|run| within(run.start)..within(run.end)) {
        buffer.copy_within(run.clone(), packed);
        packed += run.len();
    }
    Ok(&buffer[..packed])
}
