//! New memory for a snapshot or a copy, for which the application is waiting.
//!
//! Huge pages come several times as fast as small ones, unless the kernel has to compact memory to find them.
//! Then they can take twenty times as long. So they are asked for a step at a time, for as long as that pays.
//! journal/every-core.md has the numbers.

use std::ops::Range;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut, MmapOptions};
use sheaf_core::memory::NoMemory;
use sheaf_net::ensure_room;

/// A huge page, on most machines.
const STEP: usize = 2 << 20;
/// In fewer bytes, no whole step may be left after the one that is timed.
const LEAST_FOR_HUGE_PAGES: usize = 3 * STEP;
/// Huge pages are given up once they have lost the time that small ones take for so many steps.
const STEPS_TO_LOSE: u32 = 4;
const SMALLEST_PAGE: usize = 4 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Pages {
    Usual,
    Huge,
}

/// So many `bytes`, which are not 0, with all their pages in place.
pub fn fresh_pages(bytes: usize) -> Result<MmapMut, NoMemory> {
    ensure_room(bytes)?;
    let map = |options: &mut MmapOptions| options.len(bytes).map_anon().or(Err(NoMemory { bytes }));
    if bytes < LEAST_FOR_HUGE_PAGES {
        return map(MmapOptions::new().populate());
    }
    let mut memory = map(&mut MmapOptions::new())?;
    let first_step = memory.as_ptr().addr().wrapping_neg() % STEP;
    in_steps(first_step, bytes, |range, pages| {
        let began = Instant::now();
        populate(&mut memory, range, pages);
        began.elapsed()
    });
    Ok(memory)
}

/// Has `populate` give pages to all the `bytes`, of which those from `first_step` on are aligned.
fn in_steps(
    first_step: usize,
    bytes: usize,
    mut populate: impl FnMut(Range<usize>, Pages) -> Duration,
) {
    populate(0..first_step, Pages::Usual);
    let mut done = first_step + STEP;
    let usual = populate(first_step..done, Pages::Usual);
    let mut gained = Some(STEPS_TO_LOSE * usual);
    while let Some(so_far) = gained.filter(|_| done + STEP <= bytes) {
        gained = (so_far + usual).checked_sub(populate(done..done + STEP, Pages::Huge));
        done += STEP;
    }
    populate(done..bytes, Pages::Usual);
}

fn populate(memory: &mut MmapMut, range: Range<usize>, pages: Pages) {
    if pages == Pages::Huge {
        memory.advise_range(Advice::HugePage, range.start, range.len()).ok();
    }
    // Linux has that advice since 5.14.
    if memory.advise_range(Advice::PopulateWrite, range.start, range.len()).is_err() {
        memory[range].iter_mut().step_by(SMALLEST_PAGE).for_each(|byte| *byte = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many steps of 100 get huge pages, if a usual one takes 10 ms and they take these milliseconds.
    fn huge_steps(time_of: impl Fn(usize) -> u64) -> usize {
        let (bytes, mut end, mut steps) = (100 * STEP + 5, 0, 0);
        in_steps(SMALLEST_PAGE, bytes, |range, pages| {
            assert_eq!(std::mem::replace(&mut end, range.end), range.start);
            steps += usize::from(pages == Pages::Huge);
            Duration::from_millis(if pages == Pages::Huge { time_of(steps) } else { 10 })
        });
        assert_eq!(end, bytes);
        steps
    }

    #[test]
    fn huge_pages_are_asked_for_until_they_have_lost_time() {
        assert_eq!(huge_steps(|_| 3), 98);
        assert_eq!(huge_steps(|_| 200), 1);
        assert_eq!(huge_steps(|step| if step == 50 { 200 } else { 3 }), 98);
        assert_eq!(huge_steps(|step| if step > 50 { 200 } else { 3 }), 53);
    }

    #[test]
    fn fresh_pages_are_zeros_of_the_length_asked_for() {
        for bytes in [1, LEAST_FOR_HUGE_PAGES, 5 * STEP + 1] {
            assert!(fresh_pages(bytes).unwrap()[..] == vec![0; bytes]);
        }
    }
}
