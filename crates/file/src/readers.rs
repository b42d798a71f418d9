//! The readers of all of a process's open files. Each has a manifest, indexes, blocks and, in a folder,
//! descriptors. So only those that were used last are kept, and the others are opened again when needed.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sheaf::drafts::DirectReader;

/// What the readers may take together, by their own estimates.
const MOST_BYTES: u64 = 1 << 20;
/// So many are kept whatever they take, or a program that reads a few large files by turns would fetch
/// their indexes at every call.
const ALWAYS_KEPT: usize = 4;

/// The one that was used last comes first.
static KEPT: Mutex<VecDeque<Arc<DirectReader>>> = Mutex::new(VecDeque::new());

/// A file's reader, for as long as the process has room for it.
pub struct KeptReader(Weak<DirectReader>);

impl KeptReader {
    pub fn keep(reader: &Arc<DirectReader>) -> Self {
        let mut kept = KEPT.lock();
        kept.push_front(reader.clone());
        let mut bytes: u64 = kept.iter().map(|reader| reader.footprint()).sum();
        while bytes > MOST_BYTES
            && kept.len() > ALWAYS_KEPT
            && let Some(oldest) = kept.pop_back()
        {
            bytes -= oldest.footprint();
        }
        Self(Arc::downgrade(reader))
    }

    /// `None` if it has made way for others.
    pub fn get(&self) -> Option<Arc<DirectReader>> {
        let mut kept = KEPT.lock();
        let reader = self.take_from(&mut kept)?;
        kept.push_front(reader.clone());
        Some(reader)
    }

    fn take_from(&self, kept: &mut VecDeque<Arc<DirectReader>>) -> Option<Arc<DirectReader>> {
        let position = kept.iter().position(|reader| Arc::as_ptr(reader) == self.0.as_ptr())?;
        kept.remove(position)
    }
}

impl Drop for KeptReader {
    fn drop(&mut self) {
        self.take_from(&mut KEPT.lock());
    }
}
