//! Two-phase I/O among the ranks of a collective call, for pieces too small to move one by one.
//!
//! The range of the call is cut into one contiguous *domain* for each rank, in whole windows. Each
//! rank reads or writes its own domain for all ranks, one *window* of [`WINDOW`] bytes in each
//! round. In a round it swaps bytes with the other ranks one at a time. So it needs room for one
//! window and two messages, whatever the pattern and however many ranks there are.

mod window;

use std::ops::Range;

use sheaf::RankMemory;

use self::window::{ExchangeWindow, Strided, WINDOW};
use crate::error::Result;
use crate::mapped::MappedBuffer;
use crate::mpi::Comm;
use crate::view::ViewAccess;

/// Stands for the next offset of a domain in which nothing is left.
const NONE: i64 = i64::MAX;

/// The file that an exchange reads or writes.
pub trait ExchangeFile {
    /// Fills `into` as far as the file goes, and says how far that was.
    fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<usize>;

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()>;
}

pub struct Exchange<'a, T: ExchangeFile> {
    comm: Comm,
    file: &'a mut T,
    access: &'a ViewAccess,
    memory: &'a dyn RankMemory,
    writes: bool,
    /// For each domain, the positions of the access that are still to be moved.
    rest: Vec<Range<u64>>,
    window: ExchangeWindow,
    /// The lists of runs of this rank, and of the rank that it is serving.
    lists: [Vec<Strided>; 2],
    /// The bytes of those two lists' runs.
    packed: [MappedBuffer; 2],
    /// The first error. A rank that has failed goes on, since the others wait for it.
    outcome: Result<()>,
}

impl<'a, T: ExchangeFile> Exchange<'a, T> {
    /// Moves the bytes of each rank's access, which must ascend.
    pub fn run(
        comm: Comm,
        file: &'a mut T,
        access: &'a ViewAccess,
        memory: &'a dyn RankMemory,
        writes: bool,
    ) -> Result<()> {
        let mut exchange = Self {
            comm,
            file,
            access,
            memory,
            writes,
            rest: domains(comm, access),
            window: ExchangeWindow::new(),
            lists: Default::default(),
            packed: Default::default(),
            outcome: Ok(()),
        };
        while exchange.round() {}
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
            if rest.is_empty() { NONE } else { self.access.run_at(rest.start).0 as i64 }
        };
        let mut firsts: Vec<_> = self.rest.iter().map(next).collect();
        self.comm.least(&mut firsts);
        if firsts.iter().all(|first| *first == NONE) {
            return false;
        }
        let windows: Vec<_> = firsts.iter().map(|first| *first as u64 / WINDOW * WINDOW).collect();
        let mine: Vec<_> =
            (0..size as usize).map(|domain| self.length_in(domain, windows[domain])).collect();
        let theirs = self.comm.transpose(&mine);
        let (first, own) = (firsts[rank as usize], windows[rank as usize]);
        if !self.writes && first != NONE {
            let loaded = self.window.load(self.file, own, (first as u64 - own) as usize);
            self.note(loaded);
        }
        for step in 0..size {
            let (to, from) =
                (((rank + step) % size) as usize, ((rank + size - step) % size) as usize);
            if mine[to] > 0 || theirs[from] > 0 {
                let start = self.rest[to].start;
                self.rest[to].start += mine[to];
                self.meet(
                    (to as u32, windows[to], start..start + mine[to]),
                    (from as u32, theirs[from] > 0),
                );
            }
        }
        if self.writes {
            let stored = self.window.store(self.file, own);
            self.note(stored);
        }
        true
    }

    /// How many of this rank's next bytes for `domain` are in its window.
    fn length_in(&self, domain: usize, window: u64) -> u64 {
        let rest = self.rest[domain].clone();
        if rest.is_empty() || self.access.run_at(rest.start).0 >= window + WINDOW {
            return 0;
        }
        let candidates = rest.start + 1..rest.end.min(rest.start + WINDOW);
        self.access.position_of(window + WINDOW, candidates) - rest.start
    }

    /// Moves this rank's `positions` to or from the window of rank `to`, and serves rank `from`.
    fn meet(
        &mut self,
        (to, window, positions): (u32, u64, Range<u64>),
        (from, is_coming): (u32, bool),
    ) {
        let (comm, access, is_going) = (self.comm, self.access, !positions.is_empty());
        let length = self.list(window, positions.clone());
        let ([own_list, other_list], [own, other]) = (&mut self.lists, &mut self.packed);

        let (sent, mut received) = ([own_list.len() as u64, length], [0u64; 2]);
        let (sent, into) =
            (&sent[..2 * usize::from(is_going)], &mut received[..2 * usize::from(is_coming)]);
        comm.swap(to, bytemuck::cast_slice(sent), from, bytemuck::cast_slice_mut(into));
        other_list.resize(received[0] as usize, bytemuck::Zeroable::zeroed());
        comm.swap(to, bytemuck::cast_slice(own_list), from, bytemuck::cast_slice_mut(other_list));

        own.resize(length as usize);
        other.resize(received[1] as usize);
        if self.writes {
            access.pack(positions.start, self.memory, own);
            comm.swap(to, own, from, other);
            self.window.put(other_list, other);
        } else {
            self.window.get(other_list, other);
            comm.swap(from, other, to, own);
            access.unpack(positions.start, self.memory, own);
        }
    }

    /// Lists the runs of `positions`, and says how many bytes they have.
    fn list(&mut self, window: u64, positions: Range<u64>) -> u64 {
        let list = &mut self.lists[0];
        list.clear();
        self.access.walk(positions.clone(), |runs| Strided::append(list, window, runs));
        positions.end - positions.start
    }
}

/// The positions of `access` that are in each rank's domain.
fn domains(comm: Comm, access: &ViewAccess) -> Vec<Range<u64>> {
    let length = access.length;
    let offset = |position| access.run_at(position).0 as i64;
    let mut hull = if length == 0 { [NONE, 0] } else { [offset(0), -offset(length - 1)] };
    comm.least(&mut hull);
    let (start, last) = (hull[0] as u64 / WINDOW * WINDOW, -hull[1] as u64);
    let each = (last.saturating_sub(start) + 1).div_ceil(comm.size.into()).next_multiple_of(WINDOW);
    let mut done = 0;
    let domain = |number: u32| {
        let end = match number == comm.size {
            true => length,
            false => access.position_of(start + u64::from(number) * each, done..length),
        };
        std::mem::replace(&mut done, end)..end
    };
    (1..=comm.size).map(domain).collect()
}
