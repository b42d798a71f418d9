//! Room that the log sets aside, so that it can go on when the file system is full.
//!
//! A job must still be able to record that its save failed, to read an older checkpoint, and to
//! remove a file. All of this is best effort: nothing but progress rests on it.
//!
//! Quotas count both bytes and files, so the reserve has both: one large file, and many empty ones.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join_all;
use sheaf_core::ByteRange;
use sheaf_core::codec::scramble;
use sheaf_net::{FileKind, FileSystem, OpenMode, if_present, is_full};

const PATH: &str = ".sheaf/catalog/reserve";
const SPARE_DIR: &str = ".sheaf/catalog/spare";
/// The log keeps two [generations](super) of entries. This is room for four times that, if the
/// entries are small.
const SIZE: u64 = 1 << 20;
/// How much is given up at a time. Whoever filled the file system may take what the log leaves.
const STEP: u64 = 16 << 10;
/// Three generations of entries.
const SPARE_FILES: usize = 96;
/// Enough for one try at an entry that starts a generation. A try that fails keeps its directory.
const FILES_A_STEP: usize = 4;
/// The reserve divided by this is kept for the runs that have begun, and for removing files.
const KEPT_DIVISOR: u64 = 4;

/// Files that only take up space.
pub struct SpaceReserve {
    files: Arc<dyn FileSystem>,
    /// Whether this process has freed some of the reserve.
    is_short: AtomicBool,
}

impl SpaceReserve {
    pub fn new(files: Arc<dyn FileSystem>) -> Self {
        Self { files, is_short: AtomicBool::new(false) }
    }

    async fn length(&self) -> io::Result<Option<u64>> {
        Ok(match if_present(self.files.kind(PATH).await)? {
            Some(FileKind::File(length)) => Some(length),
            _ => None,
        })
    }

    async fn spare_files(&self) -> io::Result<Vec<String>> {
        Ok(if_present(self.files.list(SPARE_DIR).await)?.unwrap_or_default())
    }

    /// Whether [`Self::release`] would find anything to free.
    pub async fn is_left(&self) -> bool {
        matches!(self.length().await, Ok(Some(1..)))
            || self.spare_files().await.is_ok_and(|names| !names.is_empty())
    }

    /// Fails if the reserve is nearly used up, and the file system is too full to refill it.
    pub async fn check(&self) -> io::Result<()> {
        let is_low = async || {
            let (length, spare) = (self.length().await.ok()?, self.spare_files().await.ok()?);
            let few = SPARE_FILES / KEPT_DIVISOR as usize;
            Some(length.unwrap_or(0) < SIZE / KEPT_DIVISOR || spare.len() < few)
        };
        if is_low().await != Some(true) {
            return Ok(());
        }
        match self.grow().await {
            Err(error) if is_full(&error) && is_low().await == Some(true) => Err(error),
            _ => Ok(()),
        }
    }

    /// Frees some bytes and some files, and says whether there were any to free.
    pub async fn release(&self) -> bool {
        self.is_short.store(true, Relaxed);
        let shrink = async {
            let length = self.length().await.ok()?.filter(|length| *length > 0)?;
            let file = self.files.open(PATH, OpenMode::Write).await.ok()?;
            file.set_length(length.saturating_sub(STEP)).await.ok()?;
            file.sync().await.ok()
        };
        let remove = async {
            let mut removed = None;
            for name in self.spare_files().await.ok()?.iter().take(FILES_A_STEP) {
                removed = self.files.remove(&format!("{SPARE_DIR}/{name}")).await.ok().or(removed);
            }
            removed
        };
        shrink.await.is_some() | remove.await.is_some()
    }

    /// Takes back what space it can, if this process has freed some or a check `is_due`.
    pub async fn refill(&self, is_due: bool) {
        if is_due || self.is_short.load(Relaxed) {
            self.is_short.store(self.grow().await.is_err(), Relaxed);
        }
    }

    async fn grow(&self) -> io::Result<()> {
        // The directory comes first, because it needs a block.
        let made = self.make_spare_files().await;
        self.lengthen().await.and(made)
    }

    async fn make_spare_files(&self) -> io::Result<()> {
        let present = self.spare_files().await?;
        if present.is_empty() {
            self.files.ensure_dir(SPARE_DIR).await?;
        }
        let names = (0..SPARE_FILES).map(|number| number.to_string());
        let missing: Vec<_> = names.filter(|name| !present.contains(name)).collect();
        let create = async |name: String| {
            self.files.open(&format!("{SPARE_DIR}/{name}"), OpenMode::Create).await.map(drop)
        };
        for batch in missing.chunks(8) {
            try_join_all(batch.iter().cloned().map(create)).await?;
        }
        Ok(())
    }

    async fn lengthen(&self) -> io::Result<()> {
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
