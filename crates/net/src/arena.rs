//! Buffers in shared memory, which other processes of the machine can be asked to fill or to read.
//!
//! An arena has a few slots of one size, each made when it is first needed. A slot is reused only
//! once its buffer and all its [`SlotGuard`]s are gone. So whoever asks another process to touch a slot
//! keeps a guard until that process has answered, and closes the arena if it never will.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::slot_bytes::SlotBytes;
use crate::slot_guard::{SlotGuard, SlotUse};
use crate::{Buffer, Host, SharedMemory};

/// A handle to some slots of shared memory.
#[derive(Clone)]
pub struct Arena {
    host: Host,
    slot_size: usize,
    free: Arc<Semaphore>,
    slots: Arc<Mutex<Vec<Slot>>>,
}

struct Slot {
    memory: SharedMemory,
    current_use: Weak<SlotUse>,
    is_discarded: bool,
}

impl Arena {
    /// At most `slots` slots of `slot_size` bytes.
    pub fn new(host: &Host, slots: usize, slot_size: usize) -> Self {
        let free = Arc::new(Semaphore::new(slots));
        Self { host: host.clone(), slot_size, free, slots: Arc::default() }
    }

    /// Waits for a slot. Gives `None` if `length` is too much for one, or the arena is closed.
    pub async fn buffer(&self, length: usize) -> Option<Buffer> {
        let free = (length <= self.slot_size).then(|| self.free.clone())?;
        self.occupy(free.acquire_owned().await.ok()?, length)
    }

    /// As [`Self::buffer`], if a slot is free now.
    pub fn try_buffer(&self, length: usize) -> Option<Buffer> {
        let free = (length <= self.slot_size).then(|| self.free.clone())?;
        self.occupy(free.try_acquire_owned().ok()?, length)
    }

    /// Takes the first free slot, so that as few as possible are ever made.
    fn occupy(&self, permit: OwnedSemaphorePermit, length: usize) -> Option<Buffer> {
        let mut slots = self.slots.lock();
        if self.free.is_closed() {
            return None;
        }
        let is_free = |slot: &Slot| slot.current_use.strong_count() == 0;
        if !slots.iter().any(is_free) {
            let Some(memory) = self.host.share_memory(self.slot_size as u32) else {
                self.free.close();
                return None;
            };
            slots.push(Slot { memory, current_use: Weak::new(), is_discarded: false });
        }
        let slot = slots.iter_mut().find(|slot| is_free(slot))?;
        if std::mem::take(&mut slot.is_discarded) {
            slot.memory.refill();
        }
        let current_use = Arc::new(SlotUse { name: slot.memory.name(), _permit: permit });
        slot.current_use = Arc::downgrade(&current_use);
        #[allow(unsafe_code)]
        // SAFETY: the slot was free, so the bytes of its last use are gone.
        let bytes = unsafe { SlotBytes::new(slot.memory.clone(), SlotGuard(current_use), length) };
        Some(Buffer::shared(bytes))
    }

    /// A guard of the slot that `bytes` are the start of, if there is one.
    pub fn slot_guard(&self, bytes: &[u8]) -> Option<SlotGuard> {
        let slots = self.slots.lock();
        slots.iter().find(|slot| slot.memory.starts(bytes))?.current_use.upgrade().map(SlotGuard)
    }

    /// Gives the pages of the slots that are free now back to the kernel.
    pub fn release(&self) {
        let is_idle = |slot: &&mut Slot| slot.current_use.strong_count() == 0 && !slot.is_discarded;
        for slot in self.slots.lock().iter_mut().filter(is_idle) {
            slot.memory.discard();
            slot.is_discarded = true;
        }
    }

    /// Gives out no more buffers, ever. Those that are out stay good.
    pub fn close(&self) {
        let _slots = self.slots.lock();
        self.free.close();
    }
}
