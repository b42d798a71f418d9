//! The memory that one call reads or writes.

use std::sync::Arc;

use sheaf::RankMemory;

use crate::addresses::Addresses;
use crate::datatype::{Representation, TypeLayout};
use crate::error::{Class, Result};
use crate::external::{Converted, Signature};
use crate::layout::Layout;
use crate::mpi::Datatype;

/// A buffer as the application gives it.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct BufferArguments {
    address: usize,
    count: i64,
    datatype: Datatype,
}

impl BufferArguments {
    /// Puts zeros in the buffer's bytes from `position` on, and gives its size.
    pub fn fill_from(self, position: u64) -> Result<u64> {
        static ZEROS: [u8; 4096] = [0; _];
        let layout = UserBuffer::new(self, Representation::Native)?.layout;
        layout.walk(position, layout.size(), &mut |runs| {
            for address in runs.starts() {
                for done in (0..runs.length).step_by(ZEROS.len()) {
                    let length = ZEROS.len().min((runs.length - done) as usize);
                    Addresses.write(address as u64 + done, &ZEROS[..length]);
                }
            }
        });
        Ok(layout.size())
    }
}

pub struct UserBuffer {
    /// Where in [`Self::memory`] the bytes for the file are.
    pub layout: Layout,
    converted: Option<Arc<Converted>>,
}

impl UserBuffer {
    pub fn new(
        BufferArguments { address, count, datatype }: BufferArguments,
        to: Representation,
    ) -> Result<Self> {
        Class::COUNT.unless(count >= 0, "a count is negative")?;
        let element = TypeLayout::of(datatype, Representation::Native)?;
        let fits = element.layout.size().checked_mul(count as u64).is_some();
        Class::COUNT.unless(fits, "a buffer is larger than any memory")?;
        let layout = element.times(count).shift(address as i64);
        let is_on_gpu = |position| sheaf::is_on_device(layout.run_at(position).0 as usize);
        let is_on_host = layout.size() == 0 || !(is_on_gpu(0) || is_on_gpu(layout.size() - 1));
        Class::ARGUMENT.unless(is_on_host, "a buffer is on a GPU; copy it to the host first")?;
        if to == Representation::Native {
            return Ok(Self { layout, converted: None });
        }
        let signature = Signature::of(datatype)?.times(count as u64);
        Ok(Self {
            layout: Layout::dense(signature.external),
            converted: Some(Converted::new(signature, layout, Arc::new(Addresses)).into()),
        })
    }

    pub fn empty() -> Self {
        Self { layout: Layout::default(), converted: None }
    }

    pub fn memory(&self) -> Arc<dyn RankMemory> {
        self.converted.clone().map_or_else(|| Arc::new(Addresses) as _, |converted| converted as _)
    }

    /// How many bytes of the application's memory correspond to the first `in_file` bytes in the
    /// file. The two counts differ only in `external32`.
    pub fn bytes_in_memory(&self, in_file: u64) -> u64 {
        self.converted.as_ref().map_or(in_file, |converted| converted.bytes_in_memory(in_file))
    }
}
