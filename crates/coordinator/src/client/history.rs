//! Recording [past calls](sheaf_core::past_calls), and reading them.
//!
//! No call waits for its record, except a failed one for a moment: its program may be about to exit. Calls
//! that follow each other closely are written together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::past_calls::{MAX_LIST_BYTES, PastCall, PastCalls, list_of};
use sheaf_core::{FileName, SheafError, Status, timeouts};
use sheaf_format::{Stored, checked};
use sheaf_net::{Backoff, ensure_room};

use super::StoreClient;
use crate::Context;

/// What the checksum of a list covers, beside the list.
const LABEL: &str = "history";
/// A writer that meets others tries so often.
const TRIES: u32 = 8;
/// More calls than this never wait to be written.
const MOST_WAITING: usize = 1024;

fn decode(stored: &[u8]) -> Option<PastCalls> {
    match stored {
        [] => Some(PastCalls::default()),
        _ if checked::is_bare(stored) => None,
        _ => checked::unwrap(LABEL, stored).and_then(PastCalls::decode).ok(),
    }
}

impl StoreClient {
    /// The recent calls on `file`, the oldest first. In a folder they are those of this user's jobs.
    pub async fn history(&self, file: &FileName) -> Result<Vec<PastCall>, SheafError> {
        let (context, list) = (&self.context, list_of(file));
        let stored = match context.folder() {
            Some(folder) => folder.history(sheaf_net::os::user(), list).await?,
            None => context.retry_catalog(|| context.ledger.history(list)).await?,
        };
        let damaged = || {
            Status::Corrupt
                .because("the list of past calls is damaged, and the next call begins it anew")
        };
        let calls = decode(&stored).ok_or_else(damaged)?.0;
        Ok(calls.into_iter().filter_map(|call| call.if_on(file)).collect())
    }

    /// Adds `calls`, which belong in this `list`.
    async fn add_to_history(&self, list: u8, calls: &[PastCall]) -> Result<(), SheafError> {
        let calls = &Vec::from_iter(calls.iter().cloned().map(PastCall::anonymous));
        let add = |stored: &[u8]| {
            let mut all = decode(stored).unwrap_or_default();
            // An earlier try may have been made, although it seemed to fail.
            all.0.retain(|old| {
                !calls
                    .iter()
                    .any(|new| new.took == old.took && new.time == old.time && new.file == old.file)
            });
            all.0.extend_from_slice(calls);
            all.trim(|call| PastCalls(vec![call.clone()]).stored_size());
            checked::wrap(LABEL, &all.encode())
        };
        let (context, mut backoff) =
            (&self.context, Backoff::up_to(timeouts::HISTORY_AFTER_FAILURE));
        for tries in 1..=TRIES {
            let is_added = match context.folder() {
                Some(folder) => {
                    folder
                        .change_history((sheaf_net::os::user(), list), tries == TRIES, add)
                        .await?
                }
                None => {
                    let changed = context.ledger.change_history(list, add).await;
                    changed.map_err(|why| Status::Unavailable.because(why.to_string()))?
                }
            };
            if is_added {
                return Ok(());
            }
            backoff.wait(&context.host).await;
        }
        Err(Status::Conflict.because("other jobs keep writing the same list"))
    }
}

/// Records the calls of one job. Clones share what has yet to be written.
#[derive(Clone)]
pub struct Recorder {
    client: StoreClient,
    /// Their files are as the program has spelt them.
    waiting: Arc<Mutex<Vec<PastCall>>>,
    is_scheduled: Arc<Mutex<bool>>,
    /// The stored name of each spelling. Whoever writes has this lock.
    names: Arc<futures::lock::Mutex<BTreeMap<FileName, FileName>>>,
}

impl Recorder {
    /// Nothing is read or written until there is a call.
    pub fn new(context: &Context) -> Self {
        let client = StoreClient::within(context.clone());
        Self {
            client,
            waiting: Arc::default(),
            is_scheduled: Arc::default(),
            names: Arc::default(),
        }
    }

    /// Has a `call` written soon.
    pub async fn note(&self, call: PastCall) {
        let has_failed = call.decision.1.is_err();
        {
            let mut waiting = self.waiting.lock();
            waiting.push(call.abridged());
            let surplus = waiting.len().saturating_sub(MOST_WAITING);
            waiting.drain(..surplus);
        }
        if has_failed {
            self.write_within(timeouts::HISTORY_AFTER_FAILURE).await;
        }
        if !std::mem::replace(&mut *self.is_scheduled.lock(), true) {
            let (recorder, host) = (self.clone(), &self.client.context.host);
            let later = async move {
                recorder.client.context.host.sleep(timeouts::HISTORY_DELAY).await;
                *recorder.is_scheduled.lock() = false;
                recorder.write().await;
            };
            host.task(later).detach();
        }
    }

    /// Writes what is left, as the job ends.
    pub async fn finish(&self) {
        self.write_within(timeouts::HISTORY_AT_LEAVING).await;
    }

    /// A write that takes longer goes on by itself.
    async fn write_within(&self, limit: Duration) {
        let (recorder, host) = (self.clone(), &self.client.context.host);
        let mut writing = host.task(async move { recorder.write().await });
        host.timeout(limit, &mut writing).await;
        writing.detach();
    }

    /// What cannot be written now waits for the next call.
    async fn write(&self) {
        let mut names = self.names.lock().await;
        // Lists take more room in memory than in storage, and no program may be aborted for their sake.
        if self.waiting.lock().is_empty() || ensure_room(64 * MAX_LIST_BYTES).is_err() {
            return;
        }
        if names.len() > MOST_WAITING {
            names.clear();
        }
        let calls = std::mem::take(&mut *self.waiting.lock());
        let (mut lists, mut left) = (BTreeMap::<u8, Vec<PastCall>>::new(), Vec::new());
        for call in calls {
            let name = match names.get(&call.file) {
                Some(name) => Ok(name.clone()),
                None if left.is_empty() => self.client.stored_name(&call.file).await,
                None => Err(Status::Unavailable.because("the store does not answer")),
            };
            match name {
                Ok(file) => {
                    names.insert(call.file.clone(), file.clone());
                    lists.entry(list_of(&file)).or_default().push(PastCall { file, ..call });
                }
                Err(why) if why.status == Status::Unavailable => left.push(call),
                // No file can have that name.
                Err(_) => {}
            }
        }
        for (list, calls) in lists {
            if let Err(why) = self.client.add_to_history(list, &calls).await {
                tracing::debug!("cannot record past calls yet: {why}");
                left.extend(calls);
            }
        }
        self.waiting.lock().splice(..0, left);
    }
}
