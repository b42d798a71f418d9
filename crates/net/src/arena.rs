//! Buffers in shared memory, which other processes of the machine can be asked to fill or to read.
//!
//! An arena cuts *slots* from a few *slabs*. It admits nothing and never waits: a [`crate::Budget`] bounds
//! the buffers, and the arena only says where they lie. Its slabs count as part of the process's pool.
//!
//! A slot is reused once its buffer is gone. So whoever asks another process to touch a slot keeps the
//! buffer until that process has answered, and closes the arena if it never will.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use sheaf_core::memory::NoMemory;
use sheaf_core::message::share::SlotName;

use crate::buffer::withhold;
use crate::unique_bytes::Owner;
use crate::{Buffer, Host, SharedMemory};

/// A shorter buffer than this part of a slab gets no slot. Its message costs more than its copies do.
const MOST_SLOTS_A_SLAB: usize = 256;
/// A slab takes some milliseconds to get its pages. So it gets them only once this part of its size
/// has gone through sockets for lack of it, which keeps small calls from paying that.
const PART_THAT_PAYS: usize = 4;

/// A handle to some shared memory.
#[derive(Clone)]
pub struct Arena {
    host: Host,
    slab_size: usize,
    state: Arc<Mutex<State>>,
}

struct State {
    slabs: Vec<Slab>,
    /// How many more may be made.
    unmade: usize,
    /// The bytes that slots would have spared the sockets, since a slab last got its pages.
    forgone: usize,
    is_closed: bool,
}

struct Slab {
    memory: SharedMemory,
    /// The start and the end of each slot that is in use.
    slots: BTreeMap<usize, usize>,
    pages: Option<CountedPages>,
}

/// Has the pool keep so many bytes fewer, until this is dropped.
struct CountedPages(usize);

impl CountedPages {
    fn new(bytes: usize) -> Self {
        withhold(0, bytes);
        Self(bytes)
    }
}

impl Drop for CountedPages {
    fn drop(&mut self) {
        withhold(self.0, 0);
    }
}

/// A range of a slab, which no other slot has until this is dropped.
pub(crate) struct Slot {
    memory: SharedMemory,
    range: Range<usize>,
    slab: usize,
    state: Arc<Mutex<State>>,
}

impl Slot {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        #[allow(unsafe_code)]
        // SAFETY: the range is this slot's alone, and no other process has been told of it yet.
        unsafe {
            self.memory.bytes_mut(self.range.clone())
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.state.lock().slabs[self.slab].slots.remove(&self.range.start);
    }
}

impl Arena {
    /// At most `bytes` of shared memory, for buffers of up to `longest` bytes.
    pub fn new(host: &Host, bytes: usize, longest: usize) -> Self {
        let slab_size = longest.next_power_of_two();
        let state =
            State { slabs: Vec::new(), unmade: bytes / slab_size, forgone: 0, is_closed: false };
        Self { host: host.clone(), slab_size, state: Arc::new(Mutex::new(state)) }
    }

    /// A buffer, in a slot if there is one. Other processes are to copy `shared` of its bytes.
    /// The caller should hold a permit that covers it.
    pub fn buffer(&self, length: usize, shared: usize) -> Result<Buffer, NoMemory> {
        match self.slot(length.next_power_of_two(), shared) {
            Some(slot) => Ok(Buffer::of(Owner::Arena(slot), length)),
            None => Buffer::new(length),
        }
    }

    fn slot(&self, size: usize, shared: usize) -> Option<Slot> {
        let mut state = self.state.lock();
        let is_suited = (self.slab_size / MOST_SLOTS_A_SLAB..=self.slab_size).contains(&size);
        if state.is_closed || !is_suited {
            return None;
        }
        if let Some((slab, start)) = self.find_room(&state, size) {
            return Some(self.cut(&mut state, slab, start..start + size));
        }
        self.grow(state, size, shared)
    }

    fn cut(&self, state: &mut State, slab: usize, range: Range<usize>) -> Slot {
        state.slabs[slab].slots.insert(range.start, range.end);
        let memory = state.slabs[slab].memory.clone();
        Slot { memory, range, slab, state: self.state.clone() }
    }

    /// A slab that has its pages, and the start of `size` free bytes in it.
    fn find_room(&self, state: &State, size: usize) -> Option<(usize, usize)> {
        let with_pages = state.slabs.iter().enumerate().filter(|(_, slab)| slab.pages.is_some());
        let fitting = with_pages.map(|(index, slab)| (index, slab.first_gap(size)));
        let fitting = fitting.filter(|(_, start)| start + size <= self.slab_size);
        // Small slots are kept together, so that they leave whole slabs to windows.
        fitting.min_by_key(|(index, _)| state.slabs[*index].slots.is_empty())
    }

    /// A slot in one more slab, if it pays to give that its pages. The lock is not held meanwhile, so that
    /// the first windows of a call get theirs side by side.
    fn grow(&self, mut state: MutexGuard<State>, size: usize, shared: usize) -> Option<Slot> {
        state.forgone = state.forgone.saturating_add(shared);
        if state.forgone < self.slab_size / PART_THAT_PAYS {
            return None;
        }
        state.forgone = 0;
        if let Some(index) = state.slabs.iter().position(|slab| slab.pages.is_none()) {
            state.slabs[index].pages = Some(CountedPages::new(self.slab_size));
            let slot = self.cut(&mut state, index, 0..size);
            drop(state);
            slot.memory.refill();
            return Some(slot);
        }
        state.unmade = state.unmade.checked_sub(1)?;
        let pages = Some(CountedPages::new(self.slab_size));
        let make = || self.host.share_memory(self.slab_size as u32);
        let memory = MutexGuard::unlocked(&mut state, make);
        state.is_closed |= memory.is_none();
        let index = state.slabs.len();
        state.slabs.push(Slab { memory: memory?, slots: BTreeMap::new(), pages });
        Some(self.cut(&mut state, index, 0..size))
    }

    /// What another process needs in order to find `bytes`, if they lie in a slot and it is open.
    pub fn name_of(&self, bytes: &[u8]) -> Option<SlotName> {
        let state = self.state.lock();
        let name_in = |Slab { memory, .. }: &Slab| {
            let start = memory.position_of(bytes)? as u32;
            Some(SlotName { memory: memory.name(), start, length: bytes.len() as u32 })
        };
        state.slabs.iter().filter(|_| !state.is_closed).find_map(name_in)
    }

    /// Gives the pages of the slabs that are free now back to the kernel.
    pub fn release(&self) {
        let mut state = self.state.lock();
        state.forgone = 0;
        // A process that has not answered may yet read its slot, and must not find zeros there.
        if state.is_closed {
            return;
        }
        for slab in state.slabs.iter_mut().filter(|slab| slab.slots.is_empty()) {
            if slab.pages.take().is_some() {
                slab.memory.discard();
            }
        }
    }

    /// Gives out no more slots, ever. Those that are out stay good.
    pub fn close(&self) {
        self.release();
        self.state.lock().is_closed = true;
    }
}

impl Slab {
    /// The first multiple of `size` from which so many bytes are in no slot. It may be past the end.
    fn first_gap(&self, size: usize) -> usize {
        let mut gap = 0;
        for (start, end) in &self.slots {
            if gap + size <= *start {
                break;
            }
            gap = end.next_multiple_of(size);
        }
        gap
    }
}
