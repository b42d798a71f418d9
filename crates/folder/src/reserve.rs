//! Room that is set aside for when the file system is full.
//!
//! A job must then still be able to join, to read a checkpoint and to record that its save has
//! failed, and `sheaf rm` must work. All of this is best effort: nothing but progress rests on it.
//!
//! Quotas count both bytes and files, so the reserve is many small files. They are only ever created
//! and removed, never opened again, so that nothing which is planted among them can be harmed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::codec::scramble;
use sheaf_core::folder::RESERVE_DIR;
use sheaf_core::{SheafError, Status};

use super::Folder;
use super::objects::AT_ONCE;

const FILES: usize = 80;
/// Room for a few directories and records. Whoever has filled the file system may take what is left.
const FILE_BYTES: u64 = 16 << 10;
/// So many files are kept for removing checkpoints, which is the way out of a full folder. Jobs that
/// run on would otherwise use them up, one outcome at a time.
const KEPT_FOR_REMOVAL: usize = FILES / 5;
/// So many, with those, are kept from runs that have yet to begin.
const KEPT_FOR_RUNS: usize = 2 * KEPT_FOR_REMOVAL;

/// The paths of the reserve's files, in order.
#[derive(Default)]
struct Reserve {
    whole: Vec<String>,
    /// These hold less room than their names promise: a refill is under way, or was cut short.
    short: Vec<String>,
}

impl Folder {
    /// Does `step`, and again with more room for as long as it lacks some and the reserve has any.
    pub(super) async fn with_room<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.with_room_above(KEPT_FOR_REMOVAL, step).await
    }

    /// As [`Self::with_room`], for the removal of checkpoints.
    pub(super) async fn with_room_to_remove<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.with_room_above(0, step).await
    }

    /// As [`Self::with_room`], for a step of a run that has yet to begin. It is better refused now
    /// than left to wait for room in which to record an outcome.
    pub(super) async fn with_room_to_start<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.with_room_above(KEPT_FOR_RUNS, step).await
    }

    async fn with_room_above<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        kept: usize,
        step: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        for _ in 0..FILES {
            match step().await {
                Err(error) if error.status == Status::NoSpace && self.release(kept).await => {}
                result => return result,
            }
        }
        step().await
    }

    /// Whether a run that has yet to begin would find some reserve to use.
    pub(super) async fn has_reserve(&self) -> bool {
        self.look_at_reserve().await.whole.len() > KEPT_FOR_RUNS
    }

    /// Frees some room unless only `kept` whole files are left, and says whether there was any to free.
    async fn release(&self, kept: usize) -> bool {
        let Reserve { whole, short } = self.look_at_reserve().await;
        let mut has_freed = false;
        for path in short {
            has_freed |= self.files.remove(&path).await.is_ok();
        }
        // All spare the same files, or runs that start at once would each take one of the last.
        let spare = whole.get(kept..).unwrap_or_default();
        if spare.is_empty() {
            return has_freed;
        }
        self.files.remove(&spare[self.host.random() as usize % spare.len()]).await.ok();
        true
    }

    async fn look_at_reserve(&self) -> Reserve {
        let mut names = self.list(RESERVE_DIR).await.unwrap_or_default();
        names.sort();
        let look = async |name: String| {
            let path = format!("{RESERVE_DIR}/{name}");
            let stamp = self.files.stamp(&path).await;
            (path, stamp)
        };
        // One step may look once for each file that it frees. Taken in turn, that is thousands of round trips.
        let looks: Vec<_> = stream::iter(names).map(look).buffered(AT_ONCE).collect().await;
        let mut reserve = Reserve::default();
        for (path, stamp) in looks {
            match stamp {
                Ok(stamp) if stamp.length < FILE_BYTES => reserve.short.push(path),
                Ok(_) => reserve.whole.push(path),
                // Another has just released it.
                Err(_) => {}
            }
        }
        reserve
    }

    /// Takes back what room it can.
    pub(super) async fn refill_reserve(&self) {
        let Ok(present) = self.list(RESERVE_DIR).await else { return };
        if present.is_empty() && self.make_own_dir(RESERVE_DIR).await.is_err() {
            return;
        }
        // Zeros would take no room on a file system that compresses.
        let noise =
            Vec::from_iter((0..FILE_BYTES / 8).flat_map(|word| scramble(word).to_le_bytes()));
        let is_full = AtomicBool::new(false);
        let create = async |name: String| {
            if is_full.load(Relaxed) {
                return Ok(());
            }
            let path = format!("{RESERVE_DIR}/{name}");
            let written = self.write_token(&path, noise.clone()).await;
            if written.as_ref().is_err_and(sheaf_fs::is_full) {
                is_full.store(true, Relaxed);
                self.files.remove(&path).await.ok();
            }
            // An error would drop the other writes before they have removed their empty files.
            if is_full.load(Relaxed) {
                return Ok(());
            }
            written.map_err(self.cannot("write", &path))
        };
        let names = (0..FILES).map(|number| number.to_string());
        let missing = Vec::from_iter(names.filter(|name| !present.contains(name)));
        // All the futures together would be too large a block to ask for in a way that cannot fail.
        stream::iter(missing).map(create).buffered(AT_ONCE).try_collect::<()>().await.ok();
    }
}
