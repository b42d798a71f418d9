//! Typed keys, and the read-change-swap loop that every rule goes through.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::time::Duration;

use sheaf_core::catalog_log::{Head, LogEntry, LogPosition};
use sheaf_core::last_seen::LastSeen;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{
    File, KeptCheckpoint, MaintenanceOwner, OpenAttempt, Purpose, Rendezvous, Run, RunOutcomes,
};
use sheaf_core::{AttemptId, FileName, RunId, SheafError, timeouts};
use sheaf_format::Stored;
use sheaf_net::{Backoff, InjectedBug};

use super::Ledger;
use crate::{CatalogError, Selector, Swap, Version};

const RUNS: &str = "runs/";
const OPEN: &str = "open/";
pub(super) const FILES: &str = "files/";
const LOG: &str = "log/";
const SEEN: &str = "seen/";

/// The name of the file whose record has this key, if it is a file's.
pub(super) fn file_of(key: &str) -> Option<FileName> {
    FileName::try_from(key.strip_prefix(FILES)?.to_owned()).ok()
}

/// Whether the servers keep a copy of the record with this key.
pub(super) fn is_replicated(key: &str) -> bool {
    key.starts_with(FILES) || key.starts_with(RUNS)
}

/// The key of a record of type `T`.
#[derive(Clone)]
pub(super) struct Key<T>(String, PhantomData<T>);

impl Key<Rendezvous> {
    pub fn job(name: &str) -> Self {
        Self(format!("jobs/{name}"), PhantomData)
    }
}

impl Key<Run> {
    pub fn run(run: RunId) -> Self {
        Self(format!("{RUNS}{run}"), PhantomData)
    }

    pub fn all_runs() -> Selector {
        Selector::Prefix(RUNS.into())
    }
}

impl Key<OpenAttempt> {
    pub fn open(run: RunId) -> Self {
        Self(format!("{OPEN}{run}"), PhantomData)
    }

    pub fn all_open() -> Selector {
        Selector::Prefix(OPEN.into())
    }
}

impl Key<LastSeen> {
    pub fn seen(run: RunId) -> Self {
        Self(format!("{SEEN}{run}"), PhantomData)
    }

    pub fn all_seen() -> Selector {
        Selector::Prefix(SEEN.into())
    }
}

impl Key<File> {
    pub fn file(name: &FileName) -> Self {
        Self(format!("{FILES}{name}"), PhantomData)
    }

    pub fn all_files() -> Selector {
        Selector::Prefix(FILES.into())
    }
}

impl Key<Head> {
    pub fn head() -> Self {
        Self("head".into(), PhantomData)
    }
}

impl Key<LogEntry> {
    pub fn log(index: u64) -> Self {
        Self(format!("{LOG}{index}"), PhantomData)
    }

    /// The entries that are needed in order to judge these `positions`.
    pub fn log_at(positions: &[LogPosition]) -> Vec<Selector> {
        let indexes: BTreeSet<_> = positions.iter().map(|at| at.index).collect();
        indexes.into_iter().map(|index| Self::log(index).into()).collect()
    }

    pub fn all_log() -> Selector {
        Selector::Prefix(LOG.into())
    }
}

impl Key<MaintenanceOwner> {
    pub fn duty() -> Self {
        Self("duty".into(), PhantomData)
    }
}

impl<T> From<Key<T>> for Selector {
    fn from(key: Key<T>) -> Self {
        Self::Key(key.0)
    }
}

/// Records as they were read, and as a rule would have them be.
pub(super) struct Transaction {
    /// The incarnation of the catalog that they were read from.
    pub incarnation: u64,
    versions: BTreeMap<String, Version>,
    pub values: BTreeMap<String, Vec<u8>>,
    pub changed: BTreeMap<String, Option<Vec<u8>>>,
    /// The change to append to the log, if the rule has made one that must outlive the catalog.
    pub entry: Option<LogEntry>,
    /// What the servers must have of the resulting state before the rule's result may be used.
    pub needs: Option<Copies>,
    /// The attempts whose checkpoints the result lets a caller read. Their commits must be durable.
    pub shows: Vec<AttemptId>,
    /// Whether no later change could alter the rule's result, so that a stale read will do.
    pub is_final: bool,
    /// Whether the result rests on the absence of a run's record, which needs a quorum.
    misses_run: bool,
}

fn unreadable(key: &str) -> CatalogError {
    CatalogError::Unreachable(format!("its record {key:?} is damaged"))
}

fn parse<T: Stored>(key: &str, value: &[u8]) -> Result<T, CatalogError> {
    T::decode(value)
        .map_err(|error| CatalogError::Unreachable(format!("at its key {key:?}, {error}")))
}

impl Transaction {
    pub fn get<T: Stored>(&self, key: &Key<T>) -> Result<Option<T>, CatalogError> {
        self.values.get(&key.0).map(|value| parse(&key.0, value)).transpose()
    }

    pub fn put<T: Stored>(&mut self, key: &Key<T>, record: &T) {
        let value = record.encode();
        if self.values.insert(key.0.clone(), value.clone()).as_ref() != Some(&value) {
            self.note_change(&key.0, Some(value));
        }
    }

    /// Writes a record back as it was read, which gives it a new version.
    pub fn touch<T>(&mut self, key: &Key<T>) {
        self.note_change(&key.0, self.values.get(&key.0).cloned());
    }

    pub fn remove<T>(&mut self, key: &Key<T>) {
        if self.values.remove(&key.0).is_some() {
            self.note_change(&key.0, None);
        }
    }

    /// Removes a record that was not read.
    pub fn erase<T>(&mut self, key: &Key<T>) {
        self.note_change(&key.0, None);
    }

    fn note_change(&mut self, key: &str, value: Option<Vec<u8>>) {
        if self.changed.insert(key.to_owned(), value).is_none() && is_replicated(key) {
            self.log().keys.push(key.to_owned());
        }
    }

    /// Has this transaction appended to the log, and gives its entry.
    pub fn log(&mut self) -> &mut LogEntry {
        self.entry.get_or_insert_default()
    }

    pub fn head(&self) -> Result<Head, CatalogError> {
        Ok(self.get(&Key::head())?.unwrap_or_default())
    }

    /// See [`Head::continues`]. The log's entry at `position` must have been read.
    pub fn continues(&self, position: LogPosition) -> Result<bool, CatalogError> {
        Ok(self.head()?.continues(position, self.get(&Key::log(position.index))?.as_ref()))
    }

    /// See [`Head::includes`]. The log's entry at `position` must have been read.
    pub fn includes(&self, position: LogPosition) -> Result<bool, CatalogError> {
        Ok(self.head()?.includes(position, self.get(&Key::log(position.index))?.as_ref()))
    }

    /// Ends the attempt that `run` has open, if it has one.
    pub fn close_attempt(&mut self, run: RunId) -> Result<(), CatalogError> {
        let open = self.get(&Key::open(run))?;
        if let Some(writer) = open.filter(|open| !matches!(open.purpose, Purpose::Load(_))) {
            self.log().ended = Some(writer.id);
        }
        self.remove(&Key::open(run));
        Ok(())
    }

    /// A run without a record is lost, provided that enough servers vouch for this catalog. Any
    /// save that was reported is then in it, with the record of its run.
    pub fn run(&mut self, run: RunId) -> Result<Run, CatalogError> {
        let record = self.get(&Key::run(run))?.unwrap_or_else(|| {
            let lost = "the catalog was restored or recovered, and has no record of the job";
            Run { outcomes: RunOutcomes { decided: None, lost: Some(lost.into()) }, ..Run::new("") }
        });
        // No job has an empty name, so this also holds if an earlier try has stored that record.
        self.misses_run |= record.job.is_empty();
        Ok(record)
    }

    /// The record of this very attempt, if it is open.
    pub fn attempt(&self, id: AttemptId) -> Result<Option<OpenAttempt>, CatalogError> {
        Ok(self.get(&Key::open(id.run))?.filter(|open| open.id == id))
    }

    /// A checkpoint that was `held`, with any repair since, if it is still kept.
    pub fn as_kept_now(
        &self,
        file: &FileName,
        held: &KeptCheckpoint,
    ) -> Result<Option<KeptCheckpoint>, CatalogError> {
        let kept = self.get(&Key::file(file))?.unwrap_or_default().checkpoints;
        Ok(kept.into_iter().find(|kept| kept.attempt == held.attempt))
    }

    /// A file without checkpoints has no record.
    pub fn put_file(&mut self, name: &FileName, file: &File) {
        match file.checkpoints.is_empty() {
            true => self.remove(&Key::file(name)),
            false => self.put(&Key::file(name), file),
        }
    }

    pub fn files(&self) -> Result<BTreeMap<FileName, File>, CatalogError> {
        self.under(FILES, |name| FileName::try_from(name.to_owned()).ok()).collect()
    }

    pub fn runs(&self) -> Result<Vec<(RunId, Run)>, CatalogError> {
        self.under(RUNS, |run| run.parse().ok().map(RunId)).collect()
    }

    pub fn seen(&self) -> Result<BTreeMap<RunId, LastSeen>, CatalogError> {
        self.under(SEEN, |run| run.parse().ok().map(RunId)).collect()
    }

    /// Leaves the `date` on each run whose records it changes.
    fn date_runs(&mut self, date: u64) {
        let run_of = |key: &String| key.strip_prefix(RUNS).or(key.strip_prefix(OPEN))?.parse().ok();
        for run in self.changed.keys().filter_map(run_of).map(RunId).collect::<Vec<_>>() {
            match self.changed.get(&Key::run(run).0) {
                Some(None) => self.erase(&Key::seen(run)),
                _ => self.put(&Key::seen(run), &LastSeen { date, suspected: None }),
            }
        }
    }

    pub fn open(&self) -> Result<Vec<OpenAttempt>, CatalogError> {
        self.under(OPEN, |_| Some(())).map(|found| Ok(found?.1)).collect()
    }

    fn under<N, T: Stored>(
        &self,
        prefix: &str,
        name: impl Fn(&str) -> Option<N>,
    ) -> impl Iterator<Item = Result<(N, T), CatalogError>> {
        self.values.iter().filter_map(move |(key, value)| {
            let name = name(key.strip_prefix(prefix)?).ok_or_else(|| unreadable(key));
            Some(name.and_then(|name| Ok((name, parse(key, value)?))))
        })
    }

    /// Writes the changes, provided that none of the `keys` has changed since it was read.
    pub fn into_swap(self, keys: &[Selector]) -> Swap {
        let version = |key| self.versions.get(key).copied().unwrap_or(Version::ABSENT);
        let expect = keys.iter().filter_map(|selector| match selector {
            Selector::Key(key) => Some((key.clone(), version(key))),
            Selector::Prefix(_) => None,
        });
        Swap { expect: expect.collect(), write: self.changed.into_iter().collect() }
    }
}

impl Ledger {
    /// Reads the head and the selected records, even from a catalog that is outdated.
    pub(super) async fn read(&self, selectors: &[Selector]) -> Result<Transaction, CatalogError> {
        let selectors = [&[Key::head().into()], selectors].concat();
        let (items, incarnation) = self.catalog.read_with_incarnation(&selectors).await?;
        Ok(Transaction {
            incarnation,
            versions: items.iter().map(|item| (item.key.clone(), item.version)).collect(),
            values: items.into_iter().map(|item| (item.key, item.value)).collect(),
            changed: BTreeMap::new(),
            entry: None,
            needs: None,
            shows: Vec::new(),
            is_final: false,
            misses_run: false,
        })
    }

    /// Reads the head and the selected records, unless the catalog is known to be outdated.
    pub(super) async fn look(&self, selectors: &[Selector]) -> Result<Transaction, CatalogError> {
        let found = self.read(selectors).await?;
        found.head()?.outdated.map_or(Ok(found), |why| Err(CatalogError::Outdated(why)))
    }

    /// Applies `rule` to `keys` atomically, trying again for as long as others get in between.
    /// Then waits for the copies on the servers that the rule has said it needs.
    pub(super) async fn try_change<T>(
        &self,
        keys: &[Selector],
        mut rule: impl FnMut(&mut Transaction) -> Result<T, CatalogError>,
    ) -> Result<T, CatalogError> {
        let mut backoff = Backoff::up_to(Duration::from_millis(100));
        loop {
            let mut transaction = self.look(keys).await?;
            let result = rule(&mut transaction)?;
            let needs = transaction.needs.max(transaction.misses_run.then_some(Copies::Quorum));
            if self.catalog.is_in_folder() {
                if self.swap_in_folder(transaction, keys, needs.is_some()).await? {
                    return Ok(result);
                }
                continue;
            }
            let mut head = transaction.head()?;
            let (mut guarded, mut written) = (keys.to_vec(), Vec::new());
            if let Some(entry) = transaction.entry.take() {
                written.clone_from(&entry.keys);
                self.append(&mut transaction, &mut head, entry);
                guarded.push(Key::head().into());
            }
            let shown = std::mem::take(&mut transaction.shows);
            let swap = transaction.into_swap(&guarded);
            if swap.write.is_empty() || self.catalog.swap(&swap).await? {
                if let Some(needs) = needs
                    && self.replicate(&head, written, needs).await? < Copies::Quorum
                {
                    self.require_durable_commits(head.position, &shown).await?;
                }
                return Ok(result);
            }
            backoff.wait(&self.host).await;
        }
    }

    /// A folder has no servers to copy a change. Instead, a result that `is_told` to anyone must
    /// rest on a swap, even if there is nothing to write: a read alone may be stale.
    async fn swap_in_folder(
        &self,
        mut transaction: Transaction,
        keys: &[Selector],
        is_told: bool,
    ) -> Result<bool, CatalogError> {
        transaction.date_runs(self.host.date());
        let is_final = transaction.is_final || self.host.has_bug(InjectedBug::StaleOutcome);
        match (transaction.changed.is_empty(), is_told, is_final) {
            (true, false, _) => Ok(true),
            // Thousands of ranks may ask for the same final outcome at once.
            (true, true, true) => self.catalog.sync().await.map(|()| true),
            _ => self.catalog.swap(&transaction.into_swap(keys)).await,
        }
    }

    /// Adds `entry` to the log, and moves `head` on to it.
    pub(super) fn append(&self, transaction: &mut Transaction, head: &mut Head, entry: LogEntry) {
        let nonce = self.host.random();
        (head.position.index, head.position.nonce) = (head.position.index.saturating_add(1), nonce);
        transaction.put(&Key::log(head.position.index), &LogEntry { nonce, ..entry });
        transaction.put(&Key::head(), head);
    }

    /// As [`Self::try_change`], waiting for as long as it takes.
    pub(super) async fn change<T>(
        &self,
        keys: &[Selector],
        rule: impl Fn(&mut Transaction) -> Result<T, CatalogError>,
    ) -> T {
        self.retry_forever(|| self.try_change(keys, &rule)).await
    }

    /// Asks until the catalog answers or refuses the key, or `patience` runs out.
    ///
    /// No try counts for more than a call may take, so a pause of this process counts for little.
    pub async fn retry_for<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        patience: Duration,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.ask_while(
            patience,
            |unknown| matches!(unknown, CatalogError::Unreachable(_) | CatalogError::NoQuorum),
            ask,
        )
        .await
    }

    /// As [`Self::retry_for`], and an outdated catalog gets the same time to be recovered.
    ///
    /// The first try does not count: it may have waited for servers while the catalog was well.
    pub async fn retry_through_recovery<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        patience: Duration,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let may_pass = |unknown: &CatalogError| {
            !matches!(
                unknown,
                CatalogError::Denied | CatalogError::Foreign(_) | CatalogError::Refused(_)
            )
        };
        match ask().await {
            Err(unknown) if may_pass(&unknown) => self.ask_while(patience, may_pass, ask).await,
            result => Ok(result?),
        }
    }

    async fn ask_while<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        patience: Duration,
        may_pass: fn(&CatalogError) -> bool,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let (mut waited, mut last_mark) = (Duration::ZERO, None);
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        loop {
            let began = self.host.now();
            let answer = ask().await;
            // Each time that it is found outdated, a recovery gets the whole time.
            if let Err(CatalogError::Outdated(mark)) = &answer
                && last_mark.replace(mark.clone()).is_none_or(|last| last != *mark)
            {
                waited = Duration::ZERO;
            }
            match answer {
                Err(unknown) if may_pass(&unknown) && waited < patience => {
                    backoff.wait(&self.host).await
                }
                result => return Ok(result?),
            }
            waited += (self.host.now() - began).min(timeouts::CATALOG_CALL);
        }
    }

    /// Asks until the catalog answers, and logs now and then why it is waiting.
    pub async fn retry_forever<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> T {
        const LOG_EVERY: Duration = Duration::from_secs(10);
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        let mut next_log = self.host.now() + LOG_EVERY / 10;
        loop {
            match ask().await {
                Ok(answer) => return answer,
                Err(unknown) if self.host.now() >= next_log => {
                    tracing::warn!("waiting to learn the outcome, because {unknown}");
                    next_log = self.host.now() + LOG_EVERY;
                }
                Err(_) => {}
            }
            backoff.wait(&self.host).await;
        }
    }
}
