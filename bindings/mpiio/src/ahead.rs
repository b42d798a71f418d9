//! Reading ahead, for the many small reads with which a library finds its way round a file.
//!
//! It is only for a draft that nobody writes, so what is kept can never be stale.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::drafts::Span;
use sheaf::{Memory, Piece};

use crate::error::Result;
use crate::team::Team;

/// How many bytes are read at a time, and how many such blocks are kept.
pub const BLOCK: u64 = 1 << 18;
const KEPT: usize = 8;

/// Blocks by their offsets, the last used last. One at the end of the file is short.
#[derive(Default)]
pub struct Ahead(VecDeque<(u64, Vec<u8>)>);

impl Ahead {
    /// Reads as much of a span as lies within the file, and says how many bytes that was.
    pub fn read(&mut self, alone: &mut Team, span: Span, memory: &dyn Memory) -> Result<u64> {
        let ((Piece { offset, length }, address), mut moved) = (span, 0);
        while moved < length {
            let within = (offset + moved) % BLOCK;
            let block = self.block(alone, offset + moved - within)?;
            let rest = block.get(within as usize..).unwrap_or_default();
            let bytes = &rest[..rest.len().min((length - moved) as usize)];
            if bytes.is_empty() {
                break;
            }
            memory.write(address + moved, bytes);
            moved += bytes.len() as u64;
        }
        Ok(moved)
    }

    fn block(&mut self, alone: &mut Team, offset: u64) -> Result<&[u8]> {
        let kept = self.0.iter().position(|(start, _)| *start == offset);
        let block = match kept.and_then(|index| self.0.remove(index)) {
            Some(block) => block,
            None => (offset, fetch(alone, offset)?),
        };
        if self.0.len() == KEPT {
            self.0.pop_front();
        }
        self.0.push_back(block);
        Ok(&self.0[self.0.len() - 1].1)
    }
}

fn fetch(alone: &mut Team, offset: u64) -> Result<Vec<u8>> {
    let landing = Arc::new(Landing(Mutex::new(vec![0; BLOCK as usize])));
    let length = alone.read([(Piece { offset, length: BLOCK }, 0)].into_iter(), landing.clone())?;
    let mut bytes = std::mem::take(&mut *landing.0.lock());
    bytes.truncate(length as usize);
    Ok(bytes)
}

/// A block while it arrives.
struct Landing(Mutex<Vec<u8>>);

impl Memory for Landing {
    fn read(&self, _: u64, _: &mut [u8]) {
        unreachable!("one piece is never read twice")
    }

    fn write(&self, position: u64, from: &[u8]) {
        self.0.lock()[position as usize..][..from.len()].copy_from_slice(from);
    }
}
