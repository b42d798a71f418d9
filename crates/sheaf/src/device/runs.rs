//! Merging a batch's pieces into few copies, since each costs microseconds however short it is.
//!
//! - A run has the next pieces in the order of their addresses, all of one area.
//! - A load covers the gaps between its pieces only in an area that has no halo.

use std::ops::Range;

use sheaf_core::message::share::Direction;

/// The link moves about so many bytes in the time that another copy would cost.
const LONGEST_GAP: usize = 32 << 10;
/// A load has to read its gaps first, and alone. That pays only for pieces shorter than this.
const SHORT: usize = 1 << 10;
/// So many rows at one pitch are worth a copy to themselves.
const LEAST_ROWS: usize = 8;
/// The driver's limit is twice this.
const LONGEST_PITCH: usize = 1 << 30;
const ALIGNMENT: usize = 64;

/// Bytes on a device, and the address of the library's own.
#[derive(Debug, Clone, Copy)]
pub struct Part {
    pub address: usize,
    pub own: usize,
    pub length: usize,
    /// Which stretch of the application's memory it lies in.
    pub area: u32,
    pub has_halo: bool,
}

/// One copy: `height` rows of `width` bytes, `pitch` apart on the device, and back to back in a pinned buffer.
#[derive(Debug)]
pub struct Run {
    pub address: usize,
    /// Where it begins in the buffer.
    pub offset: usize,
    pub width: usize,
    pub height: usize,
    pub pitch: usize,
    pub parts: Range<usize>,
    /// Whether it also has bytes of no part.
    pub has_gaps: bool,
}

impl Run {
    /// Each of its parts, out of `all`, and where that is in the buffer.
    pub fn places<'a>(&'a self, all: &'a [Part]) -> impl Iterator<Item = (&'a Part, usize)> {
        all[self.parts.clone()].iter().enumerate().map(|(row, part)| match self.height {
            1 => (part, self.offset + (part.address - self.address)),
            _ => (part, self.offset + row * self.width),
        })
    }
}

/// The runs for each filling of a buffer of `room` bytes. The `parts` are sorted, and each fits.
pub fn plan(parts: &[Part], direction: Direction, room: usize) -> Vec<Vec<Run>> {
    let (mut fillings, mut runs) = (Vec::new(), Vec::new());
    let (mut next, mut used) = (0, 0);
    while next < parts.len() {
        if used + parts[next].length > room {
            fillings.push(std::mem::take(&mut runs));
            used = 0;
        }
        let mut run = first_run(&parts[next..], direction, room - used);
        (run.offset, run.parts) = (used, next..next + run.parts.end);
        (next, used) = (run.parts.end, (used + run.width * run.height).next_multiple_of(ALIGNMENT));
        runs.push(run);
    }
    fillings.extend((!runs.is_empty()).then_some(runs));
    fillings
}

fn first_run(parts: &[Part], direction: Direction, room: usize) -> Run {
    let rows = rectangle(parts, room);
    let (longest_gap, is_dense) = match direction {
        Direction::Take => (LONGEST_GAP, rows.pitch <= rows.width + rows.width / 2),
        Direction::Give => {
            let may_cover = !parts[0].has_halo && parts[0].length < SHORT;
            (if may_cover { LONGEST_GAP } else { 0 }, rows.pitch == rows.width)
        }
    };
    if rows.height >= LEAST_ROWS && !is_dense {
        return rows;
    }
    let hull = hull(parts, longest_gap, room);
    if is_dense || hull.parts.end >= rows.height { hull } else { rows }
}

/// The first parts that have one length and one pitch.
fn rectangle(parts: &[Part], room: usize) -> Run {
    let Part { address, length: width, area, .. } = parts[0];
    let second = parts.get(1).map(|second| second.address - address);
    let pitch = second.filter(|pitch| (width..LONGEST_PITCH).contains(pitch)).unwrap_or(width);
    let is_row = |(row, part): &(usize, &Part)| {
        (part.address, part.length, part.area) == (address + row * pitch, width, area)
    };
    let height = parts.iter().take(room / width).enumerate().take_while(is_row).count();
    Run { address, offset: 0, width, height, pitch, parts: 0..height, has_gaps: false }
}

/// The first parts that are near each other, with all between them.
fn hull(parts: &[Part], longest_gap: usize, room: usize) -> Run {
    let Part { address, area, .. } = parts[0];
    let (mut end, mut count, mut has_gaps) = (address, 0, false);
    for part in parts {
        let reach = end.max(part.address + part.length);
        if part.area != area || part.address > end + longest_gap || reach - address > room {
            break;
        }
        has_gaps |= part.address > end;
        (end, count) = (reach, count + 1);
    }
    let width = end - address;
    Run { address, offset: 0, width, height: 1, pitch: width, parts: 0..count, has_gaps }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 64 << 10;

    fn part(address: usize, length: usize, has_halo: bool) -> Part {
        Part { address, own: 0, length, area: (address >> 20) as u32, has_halo }
    }

    /// Checks each run against the parts, and gives how many there are.
    fn count_of_runs(parts: &[Part], direction: Direction) -> usize {
        let (mut placed, mut count) = (0, 0);
        for runs in plan(parts, direction, ROOM) {
            let mut buffer = Vec::new();
            for run in &runs {
                assert!(run.offset >= buffer.len() && run.parts.start == placed);
                buffer.resize(run.offset, 0);
                let rows = (0..run.height).map(|row| run.address + row * run.pitch);
                buffer.extend(rows.flat_map(|start| start..start + run.width));
                let mut strangers: std::collections::BTreeSet<_> =
                    buffer[run.offset..].iter().collect();
                for (part, offset) in run.places(parts) {
                    let held = &buffer[offset..][..part.length];
                    assert!(held.iter().copied().eq(part.address..part.address + part.length));
                    held.iter().for_each(|address| _ = strangers.remove(address));
                    assert_eq!(part.area, parts[run.parts.start].area);
                    assert!(!(run.has_gaps && part.has_halo && direction == Direction::Give));
                    placed += 1;
                }
                assert_eq!(run.has_gaps, !strangers.is_empty());
            }
            assert!(buffer.len() <= ROOM);
            count += runs.len();
        }
        assert_eq!(placed, parts.len());
        count
    }

    #[test]
    fn a_save_takes_planes_with_their_halos_and_a_load_gives_each_its_rows() {
        let row = |row: usize| part((row / 64 * 70 + row % 64) * 304, 256, true);
        let parts = Vec::from_iter((0..1024).map(row));
        assert_eq!(count_of_runs(&parts, Direction::Take), 6);
        assert_eq!(count_of_runs(&parts, Direction::Give), 16);
    }

    #[test]
    fn a_narrow_column_is_one_copy_without_what_lies_between_its_cells() {
        let parts = Vec::from_iter((0..200).map(|row| part(row * 4096, 8, false)));
        assert_eq!([Direction::Take, Direction::Give].map(|it| count_of_runs(&parts, it)), [1, 1]);
    }

    #[test]
    fn scattered_cells_are_one_copy_unless_a_load_might_touch_a_halo() {
        let cells = |has_halo| Vec::from_iter((2..60).map(|at| part(at * at * 8, 8, has_halo)));
        assert_eq!(count_of_runs(&cells(true), Direction::Take), 1);
        assert_eq!(count_of_runs(&cells(false), Direction::Give), 1);
        assert_eq!(count_of_runs(&cells(true), Direction::Give), 29);
    }

    #[test]
    fn any_parts_are_each_in_their_place() {
        let mut state = 1_usize;
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % bound
        };
        for _ in 0..20 {
            let (mut parts, mut address) = (Vec::new(), (1 << 20) - 50_000);
            for _ in 0..12 {
                let longest = [9, 300, 3000, ROOM][below(4)];
                let length = 1 + below(longest);
                // The last step makes parts that share memory.
                let step = [length, length + 1, length * 2, length + 40_000, length / 2][below(5)];
                for _ in 0..1 + below(1 + 4000 / longest) {
                    parts.push(part(address, length, address >> 20 == 1));
                    address += step;
                }
            }
            count_of_runs(&parts, Direction::Take);
            count_of_runs(&parts, Direction::Give);
        }
    }
}
