//! Two-phase I/O among the ranks of a collective call, for pieces too small to move one by one, and
//! for reads whose pieces are stored among those of other ranks.
//!
//! That is much faster than a save or a load, in which the aggregators list and merge every piece,
//! and in a folder have only their leader's core.
//!
//! The range of the call is cut into one contiguous *domain* for each rank, in whole windows. Each
//! rank reads or writes its own domain for all ranks, one *window* of [`WINDOW`] bytes in each
//! round. In a round it swaps bytes with the other ranks one at a time. So it needs room for one
//! window and two messages, whatever the pattern and however many ranks there are.

mod window;

use std::ops::Range;

use sheaf::drafts::ByteRange;
use sheaf::{RankMemory, SheafError};
use sheaf_core::open_file::ByteBuffer;

pub use self::window::ExchangeFile;
use self::window::{ExchangeWindow, Strided, WINDOW};
use crate::Result;
use crate::access::Access;
use crate::mapped::MappedBuffer;
use sheaf_core::comm::Comm;

/// The fewest pieces that each rank must have for an exchange. Promise 6 (bounded memory) allows a
/// rank 32 bytes a piece, and for this many pieces that covers the exchange's buffers.
const LEAST_RUNS: usize = 1 << 17;
/// The most bytes in a message of a [lean read](ExchangeKind::LeanRead).
const LEAN_MESSAGE: u64 = 128 << 10;
/// Stands for the next offset of a domain in which nothing is left.
const NONE: u64 = u64::MAX;

/// Collective. Whether every rank has many pieces, which ascend, and together they leave no gap.
pub fn is_suitable(comm: Comm, access: &dyn Access) -> bool {
    let has_few_runs = access.spans().nth(LEAST_RUNS - 1).is_none();
    !comm.any(has_few_runs) && covers(comm, access, 1)
}

/// Collective. Whether every rank's pieces ascend, and together they span at most so many `times` their bytes.
pub fn covers(comm: Comm, access: &dyn Access, times: u64) -> bool {
    if !comm.can_swap() || comm.any(!access.ascends()) {
        return false;
    }
    comm.sum(access.length()) >= access.hull_of_all(comm).len().div_ceil(times)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExchangeKind {
    Write,
    Read,
    /// A read with too few pieces to pay for large messages. It reads nothing ahead either.
    LeanRead,
}

/// A part of this rank's access, on its way to or from the window of another `rank`.
struct Delivery {
    rank: u32,
    window: u64,
    positions: Range<u64>,
}

pub struct Exchange<'a, T: ExchangeFile> {
    comm: Comm,
    file: &'a mut T,
    access: &'a dyn Access,
    memory: &'a dyn RankMemory,
    kind: ExchangeKind,
    /// Where the last byte of any rank's access ends.
    end: u64,
    /// For each domain, the positions of the access that are still to be moved.
    rest: Vec<Range<u64>>,
    window: ExchangeWindow,
    /// The runs that this rank is delivering, and their bytes.
    own_list: Vec<Strided>,
    own_bytes: MappedBuffer,
    /// The same, of the rank that it is serving.
    other_list: Vec<Strided>,
    other_bytes: MappedBuffer,
    /// The first error. A rank that has failed goes on, since the others wait for it.
    outcome: Result<()>,
}

impl<'a, T: ExchangeFile> Exchange<'a, T> {
    /// Moves the bytes of each rank's access, which must [ascend](covers).
    pub fn run(
        comm: Comm,
        file: &'a mut T,
        access: &'a dyn Access,
        memory: &'a dyn RankMemory,
        kind: ExchangeKind,
    ) -> Result<()> {
        // No rank can leave once the rounds have begun, so each gets its memory now.
        let message = || comm.agree(MappedBuffer::with_room_for(WINDOW).map_err(SheafError::from));
        let hull = access.hull_of_all(comm);
        let mut exchange = Self {
            comm,
            file,
            access,
            memory,
            kind,
            end: hull.end,
            rest: domains(comm, access, hull),
            window: comm.agree(ExchangeWindow::new())?,
            own_list: Vec::new(),
            own_bytes: message()?,
            other_list: Vec::new(),
            other_bytes: message()?,
            outcome: Ok(()),
        };
        // A read that went on would wait out the same fault for each window.
        let writes = kind == ExchangeKind::Write;
        while exchange.round() && (writes || !comm.any(exchange.outcome.is_err())) {}
        exchange.outcome
    }

    fn note(&mut self, result: Result<()>) {
        if self.outcome.is_ok() {
            self.outcome = result;
        }
    }

    /// Moves the next window of each domain that still has bytes to move. Returns false if none
    /// had.
    fn round(&mut self) -> bool {
        let Comm { rank, size, .. } = self.comm;
        let next = |rest: &Range<u64>| {
            if rest.is_empty() { NONE } else { self.access.offset_at(rest.start) }
        };
        // The complement of the largest complement is the least offset.
        let mut firsts: Vec<_> = self.rest.iter().map(|rest| !next(rest)).collect();
        self.comm.max_in_place(&mut firsts);
        firsts.iter_mut().for_each(|first| *first = !*first);
        if firsts.iter().all(|first| *first == NONE) {
            return false;
        }
        let windows: Vec<_> = firsts.iter().map(|first| first / WINDOW * WINDOW).collect();
        let mine: Vec<_> =
            (0..size as usize).map(|domain| self.length_in(domain, windows[domain])).collect();
        let theirs = self.comm.transpose(&mine);
        let first = firsts[rank as usize];
        let own = windows[rank as usize];
        let (writes, is_lean) =
            (self.kind == ExchangeKind::Write, self.kind == ExchangeKind::LeanRead);
        if !writes && first != NONE {
            let loaded =
                self.window.load(self.file, own, ByteRange::new(first, self.end), !is_lean);
            self.note(loaded);
        }
        let most = if is_lean { LEAN_MESSAGE } else { WINDOW };
        for step in 0..size {
            let to = ((rank + step) % size) as usize;
            let from = ((rank + size - step) % size) as usize;
            for done in (0..mine[to].max(theirs[from])).step_by(most as usize) {
                let length = mine[to].saturating_sub(done).min(most);
                let positions = self.rest[to].start..self.rest[to].start + length;
                self.rest[to].start = positions.end;
                let delivery = Delivery { rank: to as u32, window: windows[to], positions };
                self.meet(delivery, from as u32, theirs[from] > done);
            }
        }
        if writes {
            let stored = self.window.store(self.file, own);
            self.note(stored);
        }
        true
    }

    /// How many of this rank's next bytes for `domain` are in its window.
    fn length_in(&self, domain: usize, window: u64) -> u64 {
        let rest = self.rest[domain].clone();
        if rest.is_empty() || self.access.offset_at(rest.start) >= window + WINDOW {
            return 0;
        }
        let candidates = rest.start + 1..rest.end.min(rest.start + WINDOW);
        self.access.position_of(window + WINDOW, candidates) - rest.start
    }

    /// Makes a `delivery`, which may be empty, and serves rank `from` if that `is_coming`.
    fn meet(&mut self, delivery: Delivery, from: u32, is_coming: bool) {
        let Delivery { rank: to, window, positions } = delivery;
        let listed = Strided::list(&mut self.own_list, window, self.access, positions.clone());
        self.note(listed);
        let Self { comm, own_list, own_bytes, .. } = self;
        own_bytes.resize((positions.end - positions.start) as usize);

        // Each side first learns how long the other's list and bytes are.
        let own_sizes = [own_list.len(), own_bytes.len()];
        let mut other_sizes = [0; 2];
        let sent = if positions.is_empty() { &[] } else { &own_sizes[..] };
        let received = if is_coming { &mut other_sizes[..] } else { &mut [] };
        comm.swap(to, bytemuck::cast_slice(sent), from, bytemuck::cast_slice_mut(received));
        self.swap_lists(to, from, other_sizes[0]);
        let Self { comm, access, own_bytes, other_list, other_bytes, .. } = self;
        other_bytes.resize(other_sizes[1]);

        if self.kind == ExchangeKind::Write {
            access.pack(positions.start, self.memory, own_bytes);
            comm.swap(to, own_bytes, from, other_bytes);
            self.window.put(other_list, other_bytes);
        } else {
            self.window.get(other_list, other_bytes);
            comm.swap(from, other_bytes, to, own_bytes);
            access.unpack(positions.start, self.memory, own_bytes);
        }
    }

    /// Sends this rank's list, and receives one with so many `entries`. They go in parts that fit a
    /// message's buffer, so that a rank without the memory for a list can still take it, and drop it.
    fn swap_lists(&mut self, to: u32, from: u32, entries: usize) {
        const PART: usize = WINDOW as usize / size_of::<Strided>();
        self.other_list.clear();
        let reserved = Strided::reserve(&mut self.other_list, entries);
        let is_kept = reserved.is_ok();
        self.note(reserved);
        let Self { comm, own_list, other_list, other_bytes, .. } = self;
        let mut parts = own_list.chunks(PART);
        for done in (0..own_list.len().max(entries)).step_by(PART) {
            let sent = bytemuck::cast_slice(parts.next().unwrap_or_default());
            let count = entries.saturating_sub(done).min(PART);
            let received = if is_kept {
                let start = other_list.len();
                other_list.resize(start + count, bytemuck::Zeroable::zeroed());
                bytemuck::cast_slice_mut(&mut other_list[start..])
            } else {
                other_bytes.resize(count * size_of::<Strided>());
                &mut other_bytes[..]
            };
            comm.swap(to, sent, from, received);
        }
    }
}

/// The positions of `access` that are in each rank's domain.
fn domains(comm: Comm, access: &dyn Access, hull: ByteRange) -> Vec<Range<u64>> {
    let start = hull.start / WINDOW * WINDOW;
    let each = (hull.end - start).div_ceil(comm.size.into()).next_multiple_of(WINDOW);
    let mut done = 0;
    let domain = |number: u32| {
        let end = access.position_of(start + u64::from(number) * each, done..access.length());
        std::mem::replace(&mut done, end)..end
    };
    (1..=comm.size).map(domain).collect()
}
