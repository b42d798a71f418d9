//! Buffers that go back to the kernel when they are dropped. The allocator would keep them, and
//! the process would then hold more than its [`budget`](crate::budget).

use memmap2::{Advice, MmapMut};
use sheaf_core::memory::NoMemory;
use sheaf_core::open_file::ByteBuffer;

/// Like a `Vec<u8>`. Only the pages that have been written to take memory.
#[derive(Default)]
pub struct MappedBuffer {
    pages: Option<MmapMut>,
    length: usize,
}

impl MappedBuffer {
    /// An empty buffer that can be resized to `length` bytes.
    pub fn with_room_for(length: u64) -> Result<Self, NoMemory> {
        let mut buffer = Self::default();
        buffer.make_room_for(length as usize)?;
        Ok(buffer)
    }
}

impl ByteBuffer for MappedBuffer {
    fn make_room_for(&mut self, length: usize) -> Result<(), NoMemory> {
        if length > self.pages.as_ref().map_or(0, |pages| pages.len()) {
            let room = length.next_power_of_two().max(crate::budget::BUDGET as usize);
            let mut pages = MmapMut::map_anon(room).map_err(|_| NoMemory { bytes: room })?;
            pages.advise(Advice::NoHugePage).ok();
            pages[..self.length].copy_from_slice(self);
            self.pages = Some(pages);
        }
        Ok(())
    }

    fn resize(&mut self, length: usize) {
        self.length = length;
    }
}

impl std::ops::Deref for MappedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pages.as_ref().map_or(&[], |pages| &pages[..self.length])
    }
}

impl std::ops::DerefMut for MappedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.pages.as_mut().map_or(&mut [], |pages| &mut pages[..self.length])
    }
}
