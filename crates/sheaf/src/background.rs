//! Saving while the application goes on computing.
//!
//! A save in the background is the ordinary call, made by another thread, so it keeps the same
//! promises. A job has one at a time: whatever it is asked to do next waits for that to end.
//!
//! No failure goes unheard. One that nobody has waited for is returned by the next begin, or by the leave.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use memmap2::MmapMut;
use sheaf_core::arrays::Block;
use sheaf_core::memory::NoMemory;
use sheaf_core::{Outcome, Rank, SheafError};
use sheaf_net::ensure_room;
use sheaf_net::os::{stack_size, thread_builder};

use crate::copies::Copies;
use crate::fresh_pages::fresh_pages;
use crate::log::log_error;
use crate::memory::{Borrowed, Region, Span};
use crate::unwind::catch_panic;

/// The copies in a snapshot begin at multiples of this, which suits every type and the processor's
/// cache.
const ALIGNMENT: usize = 64;

/// What a save in the background reads from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Buffers {
    /// The caller's own memory, which must stay as it is until the save has ended.
    Lent,
    /// A copy, in memory that the job keeps for the next time.
    Snapshot,
}

/// A save that has begun. Until it has ended with success, nothing may be assumed to be saved.
#[derive(Debug, Clone, Default)]
#[must_use = "only its outcome says whether the checkpoint was saved"]
pub struct Saving(Arc<Ending>);

#[derive(Debug, Default)]
struct Ending {
    outcome: OnceLock<Outcome>,
    /// Whether the application has been given the outcome.
    is_heard: AtomicBool,
}

impl Saving {
    /// Whether [`Self::wait`] would return at once. Another rank may not know yet.
    pub fn has_ended(&self) -> bool {
        self.0.outcome.get().is_some()
    }

    /// Its outcome, if it has ended. This is not collective: another rank may not know yet.
    pub fn test(&self) -> Option<Outcome> {
        self.has_ended().then(|| self.wait())
    }

    /// Waits for its outcome, which is the same on all ranks.
    pub fn wait(&self) -> Outcome {
        self.0.is_heard.store(true, Relaxed);
        self.0.outcome.wait().clone()
    }
}

/// A job's last save in the background. Dropping this waits for it.
#[derive(Default)]
pub(crate) struct Background {
    pub last: Option<Saving>,
    thread: Option<JoinHandle<()>>,
    snapshot: Option<MmapMut>,
    pub copies: Copies,
    /// The calls that are making copies. There are several if the application's code within one makes another.
    copying_calls: usize,
    /// An earlier failure that a begin could not return.
    pub unheard: VecDeque<SheafError>,
}

impl Drop for Background {
    fn drop(&mut self) {
        self.finish();
    }
}

impl Background {
    /// Waits for the last save, and then begins to run `save` on a thread of its own.
    pub fn begin(
        &mut self,
        rank: Rank,
        save: impl Fn() -> Outcome + Send + Sync + 'static,
    ) -> Saving {
        self.finish();
        let saving = Saving::default();
        let ending = saving.0.clone();
        let work = Arc::new(move || {
            let ended = catch_panic(&save);
            // The error is logged here because the application may never ask for the outcome.
            log_error(rank, &ended);
            ending.outcome.set(ended).ok();
        });
        let shared = work.clone();
        // A thread that gets its stack, and nothing more, aborts the process as it starts.
        let spawned = ensure_room(stack_size()).map_err(io::Error::from).and_then(|()| {
            thread_builder().name("sheaf-save".into()).spawn(move || {
                sheaf_net::os::block_signals();
                shared();
            })
        });
        // The other ranks are waiting for this one, so if no thread can be started it saves at
        // once.
        self.thread = spawned.inspect_err(|_| work()).ok();
        self.last.insert(saving).clone()
    }

    /// Waits for the last save, and gives the oldest failure that the application has not had.
    pub fn unheard_failure(&mut self) -> Result<(), SheafError> {
        self.finish();
        let last = self.last.as_ref().filter(|last| !last.0.is_heard.load(Relaxed));
        if let Some(Err(SheafError { status, message })) = last.map(Saving::wait) {
            // A model that never asks must not pile them up. Each has been logged.
            if self.unheard.iter().all(|earlier| earlier.status != status) {
                self.unheard.push_back(status.because(format!(
                    "an earlier save in the background failed, and nobody waited for it: {message}"
                )));
            }
        }
        self.unheard.pop_front().map_or(Ok(()), Err)
    }

    /// Waits for the last save.
    pub fn finish(&mut self) {
        self.thread.take().map(JoinHandle::join);
    }

    /// Waits for the last save, which may be reading its [`Self::copies`], and makes room for a new call's.
    pub fn begin_copying(&mut self) {
        self.finish();
        if self.copying_calls == 0 {
            self.copies.forget();
        }
        self.copying_calls += 1;
    }

    /// Frees that call's copies, unless it `has_begun` a save, whose snapshot they then are.
    pub fn end_copying(&mut self, has_begun: bool) {
        self.copying_calls = self.copying_calls.saturating_sub(1);
        if self.copying_calls == 0 && !has_begun {
            self.finish();
            self.copies.forget();
        }
        self.copies.free_unused();
    }

    /// Waits for the last save. For a snapshot, then copies `regions` and points them at the
    /// copies. Those that are [`Self::copies`] already stay where they are. If the regions are those of
    /// `blocks`, their halos are left behind.
    ///
    /// # Safety
    /// The regions must be valid for reading, and each must be as long as its block.
    pub unsafe fn prepare(
        &mut self,
        regions: &mut [Region],
        blocks: &mut [Block],
        buffers: Buffers,
    ) -> Result<(), SheafError> {
        self.finish();
        if buffers == Buffers::Lent {
            return Ok(());
        }
        let kept = |(index, region): (usize, &Region)| {
            let inside = blocks.get(index).and_then(Block::bytes_inside_halo);
            let length = inside.map_or(region.length, |bytes| bytes as usize);
            (!self.copies.contain(*region)).then_some((index, length))
        };
        let lengths = Vec::from_iter(regions.iter().enumerate().filter_map(kept));
        let rooms = lengths.iter().map(|(_, length)| length.next_multiple_of(ALIGNMENT));
        let bytes = rooms.fold(0, usize::saturating_add);
        let mut next = self.reserve(bytes).map_err(|error| error.needed_for("its snapshot"))?;
        for (index, length) in lengths.into_iter().filter(|(_, length)| *length > 0) {
            let copy = Region::new(next, length);
            let original = std::mem::replace(&mut regions[index], copy);
            // SAFETY: the snapshot has room for all the copies, and no save is reading it.
            unsafe { copy_cells(original, blocks.get_mut(index), copy) };
            next = next.wrapping_add(length.next_multiple_of(ALIGNMENT));
        }
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<*mut u8, NoMemory> {
        let memory = match self.snapshot.take().filter(|memory| memory.len() >= bytes) {
            Some(memory) => memory,
            None => fresh_pages(bytes.max(ALIGNMENT))?,
        };
        Ok(self.snapshot.insert(memory).as_mut_ptr())
    }
}

/// Fills `copy` with all of `original`, or with what lies inside the halo of its `block`.
///
/// # Safety
/// `original` must be valid for reading, and `copy` for writing just so many bytes.
unsafe fn copy_cells(original: Region, block: Option<&mut Block>, copy: Region) {
    // SAFETY: the caller keeps it valid.
    let from = unsafe { std::slice::from_raw_parts(original.pointer(), original.length) };
    let to = Borrowed { start: copy.start };
    let Some(block) = block.filter(|block| block.bytes_inside_halo().is_some()) else {
        return to.write_all([Span { position: 0, bytes: from }]);
    };
    let mut copied = 0;
    to.write_all(block.rows(0, 0).pieces().map(|(row, position)| {
        let bytes = &from[position as usize..][..row.length as usize];
        let span = Span { position: copied, bytes };
        copied += row.length;
        span
    }));
    block.drop_halo();
}

#[cfg(test)]
mod tests {

    use std::sync::Barrier;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::SeqCst;

    use sheaf_core::arrays::{Element, Order};
    use sheaf_core::{Report, Status};

    use super::*;

    fn prepare(background: &mut Background, data: &[&[u8]], buffers: Buffers) -> Vec<Region> {
        let mut regions: Vec<_> = data.iter().map(|bytes| Region::of(bytes)).collect();
        // SAFETY: the data is borrowed.
        unsafe { background.prepare(&mut regions, &mut [], buffers) }.unwrap();
        regions
    }

    fn bytes_of(region: Region) -> Vec<u8> {
        // SAFETY: the tests keep each region's memory until they have read it.
        unsafe { std::slice::from_raw_parts(region.pointer(), region.length) }.to_vec()
    }

    #[test]
    fn a_snapshot_is_an_aligned_copy_in_memory_that_is_used_again() {
        let (mut background, mut field) = (Background::default(), vec![1; 100]);
        let copies = prepare(&mut background, &[&[7; 3], &[], &field], Buffers::Snapshot);
        field.fill(2);
        assert_eq!((bytes_of(copies[0]), bytes_of(copies[2])), (vec![7; 3], vec![1; 100]));
        assert_eq!(copies[2].start % ALIGNMENT, 0);
        assert_eq!(
            prepare(&mut background, &[&field], Buffers::Snapshot)[0].start,
            copies[0].start
        );
    }

    #[test]
    fn a_snapshot_leaves_out_halos() {
        let inside = Block::whole("sea", Element::Uint8, Order::C, &[9, 9]).part(&[4, 5], &[2, 3]);
        let plain = Block::whole("ice", Element::Uint8, Order::C, &[2]);
        let mut blocks = [inside.clone().halo(&[1, 1], &[0, 2]), plain.clone()];
        let field = Vec::from_iter(0..18u8);
        let (mut background, mut regions) =
            (Background::default(), [Region::of(&field), Region::of(&field[..2])]);
        // SAFETY: the field is borrowed.
        unsafe { background.prepare(&mut regions, &mut blocks, Buffers::Snapshot) }.unwrap();
        assert_eq!(regions.map(bytes_of), [vec![7, 8, 9, 13, 14, 15], vec![0, 1]]);
        assert_eq!(blocks, [inside, plain]);
    }

    #[test]
    fn a_bindings_copy_is_its_own_snapshot() {
        let mut background = Background::default();
        background.begin_copying();
        let copy = Region::new(background.copies.reserve(100).unwrap(), 100);
        let mut regions = [copy];
        // SAFETY: the copy is kept.
        unsafe { background.prepare(&mut regions, &mut [], Buffers::Snapshot) }.unwrap();
        background.end_copying(true);
        assert_eq!(regions[0].start, copy.start);
        assert!(background.copies.contain(copy));
    }

    #[test]
    fn lent_memory_is_not_copied() {
        let (mut background, field) = (Background::default(), [1; 100]);
        assert_eq!(prepare(&mut background, &[&field], Buffers::Lent)[0].pointer(), field.as_ptr());
        assert!(background.snapshot.is_none());
    }

    #[test]
    fn a_snapshot_that_is_too_large_is_an_error() {
        let error = Background::default().reserve(usize::MAX / 2).unwrap_err();
        assert_eq!(error, NoMemory { bytes: usize::MAX / 2 });
    }

    #[test]
    fn a_save_has_no_outcome_until_it_ends_and_then_keeps_it() {
        let (mut background, may_end) = (Background::default(), Arc::new(Barrier::new(2)));
        let (waits, error) = (may_end.clone(), || Err(Status::NotCommitted.because("no")));
        let saving = background.begin(Rank(1), move || {
            waits.wait();
            error()
        });
        let early = saving.test();
        may_end.wait();
        assert_eq!((early, saving.wait(), saving.test()), (None, error(), Some(error())));
    }

    #[test]
    fn whatever_comes_next_waits_for_the_save() {
        let next_steps: [fn(Background) -> Option<Background>; 3] = [
            |mut it| Some(it.begin(Rank(1), || Ok(Report::default()))).map(|_| it),
            |mut it| Some(prepare(&mut it, &[&[1]], Buffers::Snapshot)).map(|_| it),
            |_dropped| None,
        ];
        for next_step in next_steps {
            let (mut background, has_ended) =
                (Background::default(), Arc::new(AtomicBool::new(false)));
            let ends = has_ended.clone();
            _ = background.begin(Rank(1), move || {
                std::thread::sleep(std::time::Duration::from_millis(20));
                ends.store(true, SeqCst);
                Ok(Report::default())
            });
            let _kept = next_step(background);
            assert!(has_ended.load(SeqCst));
        }
    }

    #[test]
    fn a_failure_is_given_once_and_only_if_nobody_has_had_it() {
        type Hearer = fn(&Saving);
        let hearers: [(Hearer, bool); 4] = [
            (|_| (), false),
            (|saving| _ = saving.has_ended(), false),
            (|saving| _ = saving.test(), true),
            (|saving| _ = saving.wait(), true),
        ];
        for (hear, is_heard) in hearers {
            let mut background = Background::default();
            let saving = background.begin(Rank(1), || Err(Status::NoSpace.because("full")));
            background.finish();
            hear(&saving);
            let status = background.unheard_failure().err().map(|error| error.status);
            assert_eq!(status, (!is_heard).then_some(Status::NoSpace));
            assert_eq!(background.unheard_failure(), Ok(()));
        }
    }

    #[test]
    fn a_panic_in_a_save_becomes_its_error() {
        let saving = Background::default().begin(Rank(1), || panic!("deliberately"));
        assert_eq!(saving.wait().unwrap_err().status, Status::PeerLost);
    }
}
