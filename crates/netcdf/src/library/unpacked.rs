//! The windows that have been read, and that the save has yet to take.
//!
//! A save takes its bytes in about eight runs at once, which lie far apart. Each needs its window until it has passed
//! it. Large windows would not fit in memory together, so those wait in temporary files.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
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

/// An offset in a window, and the bytes that belong there.
type Stretch<'a> = (usize, &'a [u8]);

fn place<'a>(span: &mut [u8], start: usize, stretches: impl Iterator<Item = Stretch<'a>>) {
    for (offset, bytes) in stretches {
        span[offset - start..][..bytes.len()].copy_from_slice(bytes);
    }
}

/// A chunk of one column has a stretch for each cell. So those that lie close are written together, with their gaps.
fn write_in_batches<'a>(
    file: &File,
    stretches: impl Iterator<Item = Stretch<'a>>,
) -> io::Result<()> {
    /// To copy so many bytes takes about as long as a call.
    const LONGEST_GAP: usize = 4096;
    const LONGEST_BATCH: usize = 1 << 20;
    let (mut stretches, mut batch, mut span) = (stretches.peekable(), Vec::new(), Vec::new());
    while let Some((start, bytes)) = stretches.next() {
        let mut end = start + bytes.len();
        while let Some(next) = stretches.next_if(|(offset, bytes)| {
            offset - end <= LONGEST_GAP && offset + bytes.len() - start <= LONGEST_BATCH
        }) {
            end = next.0 + next.1.len();
            batch.push(next);
        }
        if batch.is_empty() {
            file.write_all_at(bytes, start as u64)?;
            continue;
        }
        span.resize(end - start, 0);
        file.read_exact_at(&mut span, start as u64)?;
        place(&mut span, start, batch.drain(..).chain([(start, bytes)]));
        file.write_all_at(&span, start as u64)?;
    }
    Ok(())
}

impl Unpacked {
    pub fn with_room_for(bytes: usize) -> Result<Self> {
        match bytes <= LARGEST_IN_MEMORY {
            true => Ok(Self::Memory(vec![0; bytes])),
            false => {
                let file = tempfile::tempfile().with_context(lack_of_room)?;
                file.set_len(bytes as u64).with_context(lack_of_room)?;
                Ok(Self::File(file))
            }
        }
    }

    /// Puts each of the `stretches`, whose offsets rise, in its place.
    pub fn write<'a>(&mut self, stretches: impl Iterator<Item = Stretch<'a>>) -> Result<()> {
        match self {
            Self::Memory(all) => place(all, 0, stretches),
            Self::File(file) => write_in_batches(file, stretches).with_context(lack_of_room)?,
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

#[test]
fn columns_that_are_written_in_turn_make_up_a_file() -> Result<()> {
    let whole = Vec::from_iter((0..=LARGEST_IN_MEMORY).map(|at| (at % 251) as u8));
    for width in [8, 3000, 5000] {
        let mut unpacked = Unpacked::with_room_for(whole.len())?;
        for column in 0..3 {
            let cells = whole.chunks(width).enumerate().skip(column).step_by(3);
            unpacked.write(cells.map(|(at, bytes)| (at * width, bytes)))?;
        }
        let mut found = vec![0; whole.len()];
        unpacked.read(0, &mut found)?;
        assert!(matches!(unpacked, Unpacked::File(_)) && found == whole);
    }
    Ok(())
}
