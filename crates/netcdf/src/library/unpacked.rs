//! The windows that have been read, and that the save has yet to take.
//!
//! A save takes its bytes in about eight runs at once, which lie far apart. Each needs its window until it has passed
//! it. Large windows would not fit in memory together, so those wait in temporary files.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};

/// With one read beside them, so many of the largest that stay in memory take 256 MiB.
const MOST_KEPT: usize = 14;
const LARGEST_IN_MEMORY: usize = 16 << 20;

/// The bytes of one window.
pub enum Unpacked {
    Memory(Vec<u8>),
    File(File),
}

fn lack_of_room() -> String {
    format!(
        "its chunks are unpacked in {}, which has failed. Name a folder with more room in TMPDIR",
        std::env::temp_dir().display()
    )
}

impl Unpacked {
    pub fn with_room_for(bytes: usize) -> Result<Self> {
        match bytes <= LARGEST_IN_MEMORY {
            true => Ok(Self::Memory(vec![0; bytes])),
            false => tempfile::tempfile().map(Self::File).with_context(lack_of_room),
        }
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) -> Result<()> {
        match self {
            Self::Memory(all) => all[offset..][..bytes.len()].copy_from_slice(bytes),
            Self::File(file) => {
                file.write_all_at(bytes, offset as u64).with_context(lack_of_room)?
            }
        }
        Ok(())
    }

    fn read(&self, offset: usize, into: &mut [u8]) -> Result<()> {
        match self {
            Self::Memory(all) => into.copy_from_slice(&all[offset..][..into.len()]),
            Self::File(file) => {
                file.read_exact_at(into, offset as u64).with_context(lack_of_room)?
            }
        }
        Ok(())
    }
}

/// Which window is meant: `length` bytes of a `variable`, from its byte `start` on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub variable: usize,
    pub start: usize,
    pub length: usize,
}

struct Window {
    place: Place,
    bytes: Unpacked,
    untaken: usize,
}

/// The window that was used last is at the back.
#[derive(Default)]
pub struct Kept(VecDeque<Window>);

impl Kept {
    /// Fills `into` from `offset` within the window at `place`. If that is not kept, `unpack` gives it.
    pub fn take(
        &mut self,
        place: Place,
        offset: usize,
        into: &mut [u8],
        unpack: impl FnOnce() -> Result<Unpacked>,
    ) -> Result<()> {
        let found = self.0.iter().position(|window| window.place == place);
        let mut window = match found.and_then(|at| self.0.remove(at)) {
            Some(window) => window,
            None => {
                self.0.retain(|window| window.untaken > 0);
                self.0.drain(..(self.0.len() + 1).saturating_sub(MOST_KEPT));
                Window { place, bytes: unpack()?, untaken: place.length }
            }
        };
        window.bytes.read(offset, into)?;
        window.untaken = window.untaken.saturating_sub(into.len());
        self.0.push_back(window);
        Ok(())
    }
}
