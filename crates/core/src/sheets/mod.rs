//! A node that wants nearly all of a range of the file has that read as it lies, in *sheets*.
//!
//! A byte's place in a sheet follows from its offset. So the segments fill a sheet by their own lists, and each
//! rank copies out of it by its own. Nobody merges, sorts or sends a list, and the leader walks none.
//!
//! - Every byte that a rank wants of the cell is in exactly one sheet.
//! - Little is read that nobody wants. If that cannot be kept, there are no sheets.

#[cfg(test)]
mod tests;

use crate::extents::Extents;
use crate::image::Manifest;
use crate::listing::{NodeLists, RankList};
use crate::message::share::RankRanges;
use crate::{ByteRange, Cluster};

/// No sheet spans a gap of twice this part of a stripe.
const GRAINS_A_STRIPE: u64 = 4;
/// For so many bytes that are wanted, one may be read in vain.
const SLACK: u64 = 8;
/// Merging so many pieces takes longer than clearing a stripe. So for each, sheets may have that much more of holes.
const PIECES_A_STRIPE: u64 = 4096;

/// The sheets of a cell.
#[derive(Debug)]
pub struct Sheets {
    /// Each begins and ends with a byte that is wanted.
    runs: Vec<ByteRange>,
}

impl Sheets {
    /// The sheets in which to read what `lists` have of `cell`, from `image`, if that pays.
    pub fn of(
        cluster: &Cluster,
        lists: &NodeLists,
        cell: ByteRange,
        image: &Manifest,
    ) -> Option<Self> {
        let ranks = Vec::from_iter(lists.iter().map(|(_, list)| list));
        let wanted = lists.bytes_within(cell);
        let pieces: u64 = ranks.iter().map(|list| list.count_within(cell)).sum();
        let most_read = wanted.saturating_add(wanted / SLACK);
        let longest = most_read.saturating_add(pieces * cluster.stripe.div_ceil(PIECES_A_STRIPE));
        let grain = cluster.stripe.div_ceil(GRAINS_A_STRIPE);
        let mut scan = Scan { ranks, rest: cell, grain };
        let (mut runs, mut length, mut stored) = (Vec::new(), 0, 0);
        while let Some(run) = scan.next_run(longest) {
            length += run.len();
            stored += image.cut_to(run).estimated_bytes().min(run.len());
            if length > longest || stored > most_read || runs.len() as u64 > wanted / grain {
                return None;
            }
            runs.push(run);
        }
        Some(Self { runs })
    }

    /// Their ranges in order, if each may have so many bytes at `most`.
    pub fn ranges(&self, most: u64) -> impl Iterator<Item = ByteRange> + '_ {
        self.runs.iter().flat_map(move |run| {
            let sheet = move |start| ByteRange::new(start, run.end.min(start + most));
            (run.start..run.end).step_by(most as usize).map(sheet)
        })
    }
}

/// What each rank that has any bytes in `sheet` has there.
pub fn takers(lists: &NodeLists, sheet: ByteRange) -> Vec<RankRanges> {
    let of_rank = |(rank, list): (_, &RankList)| RankRanges {
        rank,
        range: sheet,
        bytes: list.bytes_within(sheet) as u32,
    };
    lists.iter().map(of_rank).filter(|ranges| ranges.bytes > 0).collect()
}

/// For each rank, the bytes that it wants of `range`.
pub fn wanted_by_each(lists: &NodeLists, range: ByteRange) -> impl Iterator<Item = Extents> + '_ {
    lists.iter().map(move |(_, list)| list.within(range).collect())
}

/// Cuts what a rank takes of a sheet into parts of so many bytes at `most`.
pub fn packets(
    lists: &NodeLists,
    all: RankRanges,
    most: usize,
) -> impl Iterator<Item = RankRanges> + '_ {
    (0..all.bytes).step_by(most).map(move |start| {
        let bytes = (all.bytes - start).min(most as u32);
        let range = lists.part_of(all, ByteRange::at(start.into(), bytes.into()));
        RankRanges { range: range.intersect(all.range).unwrap_or_default(), bytes, ..all }
    })
}

/// Copies a rank's `part` out of `sheet`, which begins at the offset `start`, and lays it back to back.
pub fn pack(lists: &NodeLists, part: RankRanges, sheet: &[u8], start: u64, into: &mut [u8]) {
    let batches = lists.of(part.rank).into_iter().flat_map(|list| list.batches_meeting(part.range));
    batches.fold(into, |into, batch| batch.gather(part.range, sheet, start, into));
}

/// A search for gaps, which takes time for each grain and not for each piece.
struct Scan<'a> {
    /// The one that has last wanted a byte comes first.
    ranks: Vec<&'a RankList>,
    rest: ByteRange,
    grain: u64,
}

impl Scan<'_> {
    /// The next range in each grain of which some byte is wanted. It is cut short once it is `too_long`.
    fn next_run(&mut self, too_long: u64) -> Option<ByteRange> {
        let firsts = self.ranks.iter().filter_map(|list| list.within(self.rest).next());
        let start = firsts.map(|piece| piece.start).min()?;
        self.rest.start = start;
        while self.rest.start - start <= too_long && self.pass_grain().is_some() {}
        let run = ByteRange::new(start, self.rest.start);
        let holders = self.ranks.iter().filter(|list| list.bytes_within(run) > 0);
        let end = holders.map(|list| list.offset_of(list.bytes_before(run.end) - 1) + 1).max()?;
        Some(ByteRange::new(start, end))
    }

    /// Passes the next grain, or a longer piece, if a rank wants some of it.
    fn pass_grain(&mut self) -> Option<()> {
        let grain = ByteRange::at(self.rest.start, self.grain).intersect(self.rest)?;
        let in_grain = |(number, list): (usize, &&RankList)| {
            Some((number, list.within(self.rest).next().filter(|it| it.start < grain.end)?))
        };
        let (number, piece) = self.ranks.iter().enumerate().find_map(in_grain)?;
        self.ranks[..=number].rotate_right(1);
        self.rest.start = grain.end.max(piece.end);
        Some(())
    }
}
