//! The table of blocks of arrays, which keep their strides and share their maps.
//!
//! Only blocks that interleave in the file are listed row by row, since their rows must be merged.

use std::collections::BTreeMap;

use super::listed::{Growing, Listed};
use super::{BadPiece, MAX_BUFFER, Overlaps, Table};
use crate::arrays::{Rows, Step};
use crate::extents::{Extents, PATTERN_RANGES};
use crate::{ByteRange, MAX_FILE_SIZE, Piece};

/// Rows of this many bytes are spelt out, which takes a thousandth of their size and which every version reads.
const LONG_ROW: u64 = 4 << 10;
/// Fewer rows take less room spelt out than as a repeat.
const FEW_ROWS: u64 = 16;

/// For each axis, the fastest first: how many it has of something, and the bytes from one to the next.
type Steps = Vec<(u64, u64)>;

/// The `blocks` that have any bytes, in file order, in groups that do not interleave.
fn in_groups(blocks: &[Rows]) -> Vec<Vec<&Rows>> {
    let mut sorted = Vec::from_iter(blocks.iter().filter_map(|rows| Some((rows.hull()?, rows))));
    sorted.sort_by_key(|(hull, _)| hull.start);
    let (mut groups, mut end) = (Vec::<Vec<_>>::new(), 0);
    for (hull, rows) in sorted {
        match groups.last_mut().filter(|_| hull.start < end) {
            Some(group) => group.push(rows),
            None => groups.push(vec![rows]),
        }
        end = end.max(hull.end);
    }
    groups
}

fn count_rows(group: &[&Rows]) -> u64 {
    group.iter().map(|rows| rows.count()).fold(0, u64::saturating_add)
}

impl Table {
    /// How many listed pieces take about as much memory as the table of `blocks`.
    pub(crate) fn weight_of_blocks(blocks: &[Rows]) -> u64 {
        /// A repeat takes as much as this many, with the room that its list keeps for growing.
        const REPEAT: u64 = 8;
        let weight = |group: Vec<&Rows>| match group[..] {
            [rows] => {
                Shape::of(rows).list_length().saturating_mul(REPEAT).min(rows.count() + REPEAT)
            }
            _ => count_rows(&group),
        };
        in_groups(blocks).into_iter().map(weight).fold(0, u64::saturating_add)
    }

    /// The table of `blocks`.
    pub(crate) fn of_blocks(
        blocks: &[Rows],
        file_size: u64,
        overlaps: Overlaps,
    ) -> Result<Self, BadPiece> {
        let (mut table, mut extents) = (Self::default(), Growing::default());
        let mut planes = BTreeMap::new();
        for group in in_groups(blocks) {
            let [rows] = group[..] else {
                let pieces = group.iter().flat_map(|rows| rows.pieces());
                let listed = Listed::new(pieces, count_rows(&group) as usize, file_size)?;
                table.has_overlaps |= overlaps.judge(listed.overlap)?;
                extents.close().append(&listed.extents);
                table.places.push(Some(listed.order), 0, 1, Vec::new());
                table.furthest = listed.furthest;
                continue;
            };
            let shape = Shape::of(rows);
            let last = rows.last_row();
            let piece = Piece { offset: last.start, length: last.len() };
            if last.end > file_size.min(MAX_FILE_SIZE) {
                return Err(BadPiece::PastTheEnd(piece, file_size.min(MAX_FILE_SIZE)));
            }
            if table.places.bytes() + shape.bytes() > MAX_BUFFER {
                return Err(BadPiece::TooLong(piece));
            }
            let overlap = shape.map.and_then(|map| map.overlap);
            table.has_overlaps |=
                overlaps.judge(overlap.map(|it| it.map(|ids| rows.range_of(ids))))?;
            shape.list(&mut extents, &mut planes);
            let steps = rows.steps.iter().map(|step| (step.count, step.in_memory)).collect();
            table.places.push(
                shape.map.map(|map| map.order.clone()),
                rows.position,
                rows.length,
                steps,
            );
            table.furthest = Some(last);
        }
        Ok(Self { extents: extents.finish(), ..table })
    }
}

/// A block as the file has it, where rows that only a halo keeps apart are one.
struct Shape<'a> {
    offset: u64,
    /// The bytes in a row, or in a cell of the map.
    length: u64,
    map: Option<&'a Listed>,
    steps: Steps,
}

impl<'a> Shape<'a> {
    fn of(rows: &'a Rows) -> Self {
        let map = rows.map.as_ref().map(|runs| &runs.listed);
        let mut shape = Self { offset: rows.offset, length: rows.length, map, steps: Vec::new() };
        for &Step { count, in_file, .. } in rows.steps.iter().filter(|step| step.count > 1) {
            match shape.steps.last_mut() {
                None if map.is_none() && in_file == shape.length => shape.length *= count,
                Some((before, step)) if *before * *step == in_file => *before *= count,
                _ => shape.steps.push((count, in_file)),
            }
        }
        shape
    }

    fn laps(&self) -> u64 {
        self.steps.iter().map(|(count, _)| count).product()
    }

    fn bytes(&self) -> u64 {
        self.laps() * self.length * self.map.map_or(1, |map| map.extents.bytes())
    }

    fn count(&self) -> u64 {
        self.laps() * self.map.map_or(1, |map| map.extents.count() as u64)
    }

    fn is_spelt_out(&self) -> bool {
        self.count() < FEW_ROWS || self.bytes() / self.count() >= LONG_ROW
    }

    /// How many of the fastest axes go into a box's pattern. The next one repeats it.
    fn axes_in_pattern(&self) -> usize {
        let rows = self.steps.iter().scan(1, |rows, (count, _)| {
            *rows *= count;
            Some(*rows)
        });
        let fitting = rows.take_while(|rows| self.map.is_none() && *rows <= PATTERN_RANGES as u64);
        fitting.count().min(self.steps.len().saturating_sub(1))
    }

    /// About how many repeats its extents take, or as much memory as.
    fn list_length(&self) -> u64 {
        match self.map.map(|map| map.extents.count().div_ceil(PATTERN_RANGES) as u64) {
            _ if self.is_spelt_out() => self.count().div_ceil(FEW_ROWS),
            Some(1) => 1,
            Some(patterns) => patterns * self.laps(),
            None => {
                self.steps[self.axes_in_pattern() + 1..].iter().map(|(count, _)| count).product()
            }
        }
    }

    /// Appends its ranges. `planes` has the patterns of earlier boxes.
    fn list(&self, extents: &mut Growing, planes: &mut BTreeMap<(u64, Steps), Extents>) {
        let Self { offset, length, map, ref steps } = *self;
        if self.is_spelt_out() {
            let row = Extents::from_iter([ByteRange::at(0, 1)]);
            let lap = map.map_or(&row, |map| &map.extents);
            for origin in origins(offset, steps) {
                let in_file =
                    |it: ByteRange| ByteRange::at(origin + it.start * length, it.len() * length);
                lap.iter().for_each(|cells| extents.push(in_file(cells)));
            }
            return;
        }
        let (inner, outer) = steps.split_at(self.axes_in_pattern());
        let plane = || {
            let mut plane =
                Extents::from_iter(origins(0, inner).map(|at| ByteRange::at(at, length)));
            plane.share();
            plane
        };
        let (lap, unit) = match map {
            Some(map) => (&map.extents, length),
            None => (&*planes.entry((length, inner.to_vec())).or_insert_with(plane), 1),
        };
        let (&(count, period), outer) = outer.split_first().unwrap_or((&(1, 0), &[]));
        for origin in origins(offset, outer) {
            extents.close().push_laps(lap, origin, unit, period, count);
        }
    }
}

/// Every offset that `steps` lead to from the `first`, in order.
fn origins(first: u64, steps: &[(u64, u64)]) -> impl Iterator<Item = u64> + '_ {
    (0..steps.iter().map(|(count, _)| count).product()).map(move |index: u64| {
        let step = |(offset, rest), (count, step): &(u64, u64)| {
            (offset + rest % count * step, rest / count)
        };
        steps.iter().fold((first, index), step).0
    })
}
