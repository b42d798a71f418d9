//! Copying many bytes into memory that will not be read soon.
//!
//! An ordinary store first fetches the line that it is about to overwrite. One that goes *past the cache* does
//! not, and so is a third faster on some processors, but several times slower on others. So each thread times its
//! copies, a *lap* at a time, and now and then tries the other way. journal/past-the-cache.md has the measurements.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::time::Instant;

/// A shorter piece has too few whole lines to gain by either way.
pub const LEAST: usize = 4 << 10;
/// A lap ends with a fence, which takes as long as copying some kilobytes.
const LAP: usize = 256 << 10;
/// The time of a shorter lap is mostly that of its fence.
const LEAST_TIMED: usize = LAP / 8;
/// The most laps from one trial to the next.
const LONGEST_WAIT: u32 = 256;
/// Ordinary stores cost this part more than their own time. They take memory's bandwidth from the other cores, and
/// their lines are written back later.
const HIDDEN_PART: u128 = 4;

thread_local! {
    static TRIALS: Cell<Trials> = const { Cell::new(Trials::FIRST) };
}

/// Which way a thread copies. The wait for a trial doubles each time that the usual way wins. After a change
/// the next trial comes at once, so a lap that was interrupted misleads only briefly.
#[derive(Clone, Copy)]
struct Trials {
    usually_bypasses: bool,
    /// The cost of the last lap of the usual way.
    usual_cost: u128,
    /// The laps between the last trial and the next, and how many of them are left.
    wait: u32,
    left: u32,
}

impl Trials {
    const FIRST: Self = Self { usually_bypasses: true, usual_cost: 0, wait: 1, left: 1 };

    /// Whether the next lap goes past the cache.
    fn bypasses(self) -> bool {
        self.usually_bypasses != (self.left == 0)
    }

    /// What follows from that lap, if it took so many `nanoseconds`.
    fn after(self, nanoseconds: u128) -> Self {
        let cost = nanoseconds + if self.bypasses() { 0 } else { nanoseconds / HIDDEN_PART };
        if self.left > 0 {
            return Self { usual_cost: cost, left: self.left - 1, ..self };
        }
        if cost < self.usual_cost {
            return Self { usually_bypasses: self.bypasses(), ..Self::FIRST };
        }
        let wait = LONGEST_WAIT.min(2 * self.wait);
        Self { wait, left: wait, ..self }
    }
}

/// Copies long pieces, in the faster way. Their places must not be touched again until this is dropped.
#[derive(Default)]
pub struct Copier {
    lap: Option<Lap>,
}

impl Copier {
    /// Copies `from` to the address `to`.
    ///
    /// # Safety
    /// `to` must be valid for writing so many bytes, none of which is in `from`.
    pub unsafe fn copy(&mut self, from: &[u8], to: *mut u8) {
        for (index, part) in from.chunks(LAP).enumerate() {
            let lap = self.lap.get_or_insert_with(Lap::begin);
            // SAFETY: the caller keeps the place valid, and the lap ends with a fence.
            unsafe {
                match lap.bypasses {
                    true => copy_past_cache(part, to.add(index * LAP)),
                    false => part.as_ptr().copy_to_nonoverlapping(to.add(index * LAP), part.len()),
                }
            }
            lap.bytes += part.len();
            if lap.bytes >= LAP {
                self.lap = None;
            }
        }
    }
}

struct Lap {
    bypasses: bool,
    began: Instant,
    bytes: usize,
}

impl Lap {
    fn begin() -> Self {
        Self { bypasses: TRIALS.get().bypasses(), began: Instant::now(), bytes: 0 }
    }
}

impl Drop for Lap {
    fn drop(&mut self) {
        fence();
        if self.bytes >= LEAST_TIMED {
            let for_whole_lap = self.began.elapsed().as_nanos() * LAP as u128 / self.bytes as u128;
            TRIALS.set(TRIALS.get().after(for_whole_lap));
        }
    }
}

/// As [`Copier::copy`]. A [`fence`] must come before any other access to the place.
#[cfg(target_arch = "x86_64")]
unsafe fn copy_past_cache(from: &[u8], to: *mut u8) {
    use std::arch::x86_64::{__m128i, _mm_stream_si128};
    type Line = [__m128i; 4];
    const LINE: usize = size_of::<Line>();

    let (head, rest) = from.split_at(from.len().min(to.addr().wrapping_neg() % LINE));
    let (lines, tail) = rest.as_chunks::<LINE>();
    // SAFETY: the caller keeps the place valid, and the lines are aligned in it.
    unsafe {
        head.as_ptr().copy_to_nonoverlapping(to, head.len());
        tail.as_ptr().copy_to_nonoverlapping(to.add(from.len() - tail.len()), tail.len());
        for (index, line) in lines.iter().enumerate() {
            // No load comes between the stores of one line, or it might leave the core in parts.
            let [first, second, third, fourth] = line.as_ptr().cast::<Line>().read_unaligned();
            let to = to.add(head.len() + index * LINE).cast::<__m128i>();
            _mm_stream_si128(to, first);
            _mm_stream_si128(to.add(1), second);
            _mm_stream_si128(to.add(2), third);
            _mm_stream_si128(to.add(3), fourth);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
unsafe fn copy_past_cache(from: &[u8], to: *mut u8) {
    // SAFETY: the caller keeps the place valid.
    unsafe { from.as_ptr().copy_to_nonoverlapping(to, from.len()) }
}

fn fence() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_sfence();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_way_changes_just_its_bytes_at_any_alignment() {
        let lengths = [0, 1, 63, 64, 130, 4095, LAP + 5, 2 * LAP];
        for (position, length) in (0..70).flat_map(|at| lengths.map(|length| (at, length))) {
            for usually_bypasses in [true, false] {
                TRIALS.set(Trials { usually_bypasses, ..Trials::FIRST });
                let from: Vec<_> = (0..length).map(|at| (at % 251) as u8 + 1).collect();
                let mut bytes = vec![0; position + length + 70];
                // SAFETY: the vector has room.
                unsafe { Copier::default().copy(&from, bytes.as_mut_ptr().add(position)) };
                assert!(bytes == [vec![0; position], from, vec![0; 70]].concat());
            }
        }
    }

    /// How many of 500 laps go past the cache, if each takes the `time` for its number and its way.
    fn bypassing_laps(time: impl Fn(u32, bool) -> u128) -> usize {
        let mut trials = Trials::FIRST;
        let bypasses = |lap: &u32| {
            let bypasses = trials.bypasses();
            trials = trials.after(time(*lap, bypasses));
            bypasses
        };
        (0..500).filter(bypasses).count()
    }

    #[test]
    fn nearly_all_laps_go_the_faster_way() {
        assert!(bypassing_laps(|_, bypasses| if bypasses { 100 } else { 130 }) >= 490);
        assert!(bypassing_laps(|_, bypasses| if bypasses { 500 } else { 100 }) <= 10);
    }

    #[test]
    fn a_lap_that_is_interrupted_misleads_only_briefly() {
        for interrupted in 0..500 {
            let time = |lap, bypasses| match (lap == interrupted, bypasses) {
                (true, _) => 100_000,
                (false, true) => 500,
                (false, false) => 100,
            };
            assert!(bypassing_laps(time) <= 20, "{interrupted}");
        }
    }
}
