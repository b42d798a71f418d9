//! Room that the log sets aside, so that it can go on when the file system is full.
//!
//! A job must still be able to record that its save failed, to read an older checkpoint, and to
//! remove a file. All of this is best effort: nothing but progress rests on it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sheaf_core::ByteRange;
use sheaf_core::codec::scramble;
use sheaf_net::{FileKind, FileSystem, OpenMode, if_present};

const PATH: &str = ".sheaf/catalog/reserve";
/// Four times what two generations of small entries take.
const SIZE: u64 = 1 << 20;
/// How much is given up at a time. Whoever filled the file system may take what the log leaves.
const STEP: u64 = 16 << 10;

/// A file that only takes up space.
pub struct Reserve {
    files: Arc<dyn FileSystem>,
    /// Whether this process has taken from it.
    is_short: AtomicBool,
}

impl Reserve {
    pub fn new(files: Arc<dyn FileSystem>) -> Self {
        Self { files, is_short: AtomicBool::new(false) }
    }

    async fn length(&self) -> io::Result<Option<u64>> {
        Ok(match if_present(self.files.kind(PATH).await)? {
            Some(FileKind::File(length)) => Some(length),
            _ => None,
        })
    }

    /// Frees some space, and says whether there was any to free.
    pub async fn release(&self) -> bool {
        self.is_short.store(true, Relaxed);
        let shrink = async {
            let length = self.length().await.ok()?.filter(|length| *length > 0)?;
            let file = self.files.open(PATH, OpenMode::Write).await.ok()?;
            file.set_length(length.saturating_sub(STEP)).await.ok()?;
            file.sync().await.ok()
        };
        shrink.await.is_some()
    }

    /// Takes back what space it can, if this process has freed some or a check `is_due`.
    pub async fn refill(&self, is_due: bool) {
        if is_due || self.is_short.load(Relaxed) {
            self.is_short.store(self.grow().await.is_err(), Relaxed);
        }
    }

    async fn grow(&self) -> io::Result<()> {
        let (length, mode) = match self.length().await? {
            Some(SIZE..) => return Ok(()),
            Some(length) => (length, OpenMode::Write),
            None => (0, OpenMode::Create),
        };
        // Zeros would take no space on a file system that compresses.
        let noise = (length..).flat_map(|word| scramble(word).to_le_bytes());
        let bytes: Vec<_> = noise.take((SIZE - length) as usize).collect();
        let file = self.files.open(PATH, mode).await?;
        file.write([ByteRange::new(length, SIZE)].into_iter().collect(), bytes.into()).await?;
        file.sync().await
    }
}
