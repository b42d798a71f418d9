//! Getting past a storage target that is stuck.
//!
//! A file's bytes and its length are on the targets that it was made on. Only its names are on the
//! metadata server. So between its opening and its outcome, a save in `segments` waits for no one file:
//!
//! | a file that | is got round by |
//! | --- | --- |
//! | is new, and is wanted for its bytes | making another under a new name: [`Folder::first_to_end`] |
//! | is new, and is wanted for its name | going on once it has that: [`Folder::write_for_name`] |
//! | is old | doing without what it says: [`Folder::unless_stuck`] |
//!
//! The exception is what the save inherits, since its success promises those bytes. The files of tasks are
//! watched by the coordinator, which can compare them (`core/hedge/stuck_files.rs`).
//!
//! No call can be taken back, so each that is stuck keeps a thread. An old file is therefore not asked again
//! until it has answered, and new ones are made less and less often.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sheaf_core::{SheafError, timeouts};
use sheaf_net::Watched;

use super::Folder;
use super::outlines::Outlines;

/// So many files are begun at even intervals. From then on each interval is twice the last.
const PROMPT_TRIES: u32 = 4;

/// An old file has not answered in time. That shows it to be neither absent nor damaged, and it may say
/// anything. So this can put a deletion off, and must never be what allows one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Late;

#[derive(Clone, Copy)]
enum Look {
    Awaited,
    GivenUp { since: Duration },
}

/// Keeps other looks away from its `subject`, since each that is stuck keeps a thread.
struct Looking {
    stuck: Arc<Stuck>,
    subject: String,
}

impl Looking {
    fn end_late(self, took: Duration) {
        if took <= timeouts::FOLDER_SLOWEST_LOOK {
            *self.stuck.slow_look.lock() = took;
        }
    }
}

impl Drop for Looking {
    fn drop(&mut self) {
        self.stuck.looks.update(|looks| looks.remove(&self.subject));
    }
}

/// What one process knows that helps it past a stuck target.
#[derive(Default)]
pub(super) struct Stuck {
    /// The looks that have yet to end, by what they are looking at.
    looks: Watched<BTreeMap<String, Look>>,
    /// How long the last took that was given up, and turned out to be only slow.
    slow_look: Mutex<Duration>,
    /// How often an old file has answered. This tells a long look from one that is stuck.
    answers: AtomicU64,
    pub outlines: Outlines,
}

impl Stuck {
    pub fn note_answer(&self) {
        self.answers.fetch_add(1, Relaxed);
    }

    /// At least `patience`, and enough for a storage target that has been slow, but has answered.
    pub fn allowing_for_slowness(&self, patience: Duration) -> Duration {
        (*self.slow_look.lock() * 2).min(timeouts::FOLDER_SLOWEST_LOOK).max(patience)
    }
}

impl Folder {
    /// Has `write` make a small file, and another whenever all so far are late. Gives the result of the
    /// first to end. `write` is told how many came before, and must give each a name of its own.
    pub async fn first_to_end<T, F: Future<Output = T>>(&self, write: impl FnMut(u32) -> F) -> T {
        self.first_to_end_within(timeouts::FOLDER_LATE_SMALL_FILE, write).await
    }

    /// As [`Self::first_to_end`], for a file that is late after `patience`.
    pub(super) async fn first_to_end_within<T, F: Future<Output = T>>(
        &self,
        mut patience: Duration,
        mut write: impl FnMut(u32) -> F,
    ) -> T {
        let mut writes = FuturesUnordered::new();
        let mut begun = 0;
        loop {
            writes.push(write(begun));
            begun += 1;
            if begun >= PROMPT_TRIES {
                patience = patience.saturating_mul(2);
            }
            if let Some(Some(result)) = self.host.timeout(patience, writes.next()).await {
                return result;
            }
        }
    }

    /// Waits for a `write` that makes the file at `path`. If that is late, the name is enough.
    pub(super) async fn write_for_name(
        &self,
        path: &str,
        write: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let named = async {
            loop {
                self.host.sleep(timeouts::FOLDER_LATE_SMALL_FILE).await;
                if self.exists(path).await == Ok(true) {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            written = write => written,
            named = named => named,
        }
    }

    /// Makes an unsynced file whose name says all. Its `contents` only take room, or keep it from being
    /// tidied away as empty.
    pub(super) async fn write_token(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.write_for_name(path, self.files.write_unsynced(path, contents)).await
    }

    /// Gives what a `look` at old files finds, unless none of them answers for as long as `patience`.
    /// `subject` names those files. If an earlier look at them is still silent, its time counts too.
    pub(super) async fn unless_stuck<T: 'static>(
        &self,
        subject: String,
        patience: Duration,
        look: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Late> {
        let looking = self.begin_look(subject, patience).await?;
        let since = self.host.now();
        let mut look = look.boxed();
        tokio::select! {
            biased;
            found = &mut look => return Ok(found),
            () = self.until_silent(patience) => {}
        }
        let shown = self.files.show(&looking.subject);
        tracing::warn!("going on without {shown}, whose storage target may be stuck");
        self.stuck
            .looks
            .update(|looks| looks.insert(looking.subject.clone(), Look::GivenUp { since }));
        let host = self.host.clone();
        self.host
            .spawn(look.map(move |_| looking.end_late(host.now().saturating_sub(since))).boxed());
        Err(Late)
    }

    /// Waits for the end of any other look at `subject`. That one's answer may be out of date by now.
    async fn begin_look(&self, subject: String, patience: Duration) -> Result<Looking, Late> {
        let try_begin = |looks: &mut BTreeMap<String, Look>| {
            let other = looks.get(&subject).copied();
            looks.entry(subject.clone()).or_insert(Look::Awaited);
            other
        };
        while let Some(other) = self.stuck.looks.update(try_begin) {
            let run_out = async {
                match other {
                    Look::Awaited => self.until_silent(patience).await,
                    Look::GivenUp { since } => {
                        let left = (since + patience).checked_sub(self.host.now());
                        OptionFuture::from(left.map(|left| self.host.sleep(left))).await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.stuck.looks.wait_until(|looks| !looks.contains_key(&subject)) => {}
                () = run_out => return Err(Late),
            }
        }
        Ok(Looking { stuck: self.stuck.clone(), subject })
    }

    /// As [`Self::read`], for a file on which only room or time rests. One that is stuck counts as absent.
    ///
    /// Success always means that the file system has answered, if only about the name. A node that is cut
    /// off would otherwise think itself in touch, and blame its neighbours for their silence.
    pub(super) async fn read_hint(&self, path: String) -> Result<Option<Vec<u8>>, SheafError> {
        let (folder, own_path) = (self.clone(), path.clone());
        let read = async move { folder.read(&own_path).await };
        match self.unless_stuck(path.clone(), timeouts::FOLDER_LATE_CALL, read).await {
            Ok(found) => found,
            Err(Late) => self.exists(&path).await.map(|_| None),
        }
    }

    /// Ends once no old file has answered for `patience`.
    pub(super) async fn until_silent(&self, patience: Duration) {
        // Counted in ticks, so that a pause of this process is not blamed on a file.
        const TICKS: u32 = 4;
        let mut quiet = 0;
        while quiet < TICKS {
            let before = self.stuck.answers.load(Relaxed);
            self.host.sleep(patience / TICKS).await;
            quiet = if self.stuck.answers.load(Relaxed) == before { quiet + 1 } else { 0 };
        }
    }
}
