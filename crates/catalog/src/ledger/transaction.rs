//! One read of the catalog, on which a rule makes its changes before they are swapped in.

use std::collections::BTreeMap;

use sheaf_core::catalog_log::{Head, LogEntry, LogPosition};
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, KeptCheckpoint, OpenAttempt, Purpose, Run, RunOutcomes};
use sheaf_core::tally::{RecordSize, Tally, record_bytes};
use sheaf_core::{AttemptId, Checkpoint, FileName, Outcome, RunId};
use sheaf_format::{FormatError, Stored, checked, version_of};

use super::damage::{tally_of, value_of};
use crate::keys::{FILES, Key, OPEN, RUNS, is_replicated};
use crate::{CatalogError, Item, Selector, Swap, Version};

/// Records as they were read, with the changes that a rule has made to them.
pub(super) struct Transaction {
    /// The incarnation of the catalog that they were read from.
    pub incarnation: u64,
    versions: BTreeMap<String, Version>,
    /// Each as it is stored, with its checksum.
    pub values: BTreeMap<String, Vec<u8>>,
    pub changed: BTreeMap<String, Option<Vec<u8>>>,
    /// What those changes add to the head's tally, if every file that they change was read.
    tally_change: Tally,
    /// The size of the records of runs that were read, before any change.
    run_bytes_read: u64,
    /// The change to append to the log, if the rule has made one that must outlive the catalog.
    pub entry: Option<LogEntry>,
    /// What the servers must have of the resulting state before the rule's result may be used.
    pub needs: Option<Copies>,
    /// Whether a checkpoint may have been committed, so that the rule must not be refused.
    pub may_have_committed: bool,
    /// Whether the result rests on the absence of a run's record, which needs a quorum.
    pub misses_run: bool,
    /// Which checkpoints the result says are not there.
    pub denial: Denial,
}

/// What an answer says is not there. A catalog that was replaced while it ran could be wrong about that.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Denial {
    /// It only gives a checkpoint that was asked for by its number, or says nothing of checkpoints.
    Nothing,
    /// It names the newest checkpoint, from which a model may restart.
    OfLater,
    /// It says that the wanted checkpoint is missing, so that a model may start afresh.
    OfWanted,
}

impl Denial {
    /// That of an answer from `record`, to a caller that wants the checkpoint `number`, or else the newest.
    pub fn of(name: &FileName, record: &File, number: Option<Checkpoint>) -> Self {
        let is_wanted = |kept: &KeptCheckpoint| number.is_none_or(|it| it == kept.number);
        if !record.checkpoints.iter().any(is_wanted) {
            return Self::OfWanted;
        }
        // A draft is only what its own open has found or written.
        if number.is_some() || name.draft_owner().is_some() { Self::Nothing } else { Self::OfLater }
    }
}

fn unreadable(key: &str) -> CatalogError {
    CatalogError::Unreachable(format!("its record {key:?} is damaged"))
}

fn parse<T: Stored>(key: &str, stored: &[u8]) -> Result<T, CatalogError> {
    T::decode(value_of(key, stored)?).map_err(|error| match error {
        // The catalog is in order, and no wait would make this one file readable.
        FormatError::TooNew { .. } if T::KIND == File::KIND => {
            CatalogError::Refused(error.at(format!("at the catalog's key {key:?}")))
        }
        _ => CatalogError::Unreachable(format!("at its key {key:?}, {error}")),
    })
}

fn run_bytes_in(values: &BTreeMap<String, Vec<u8>>) -> u64 {
    let runs = values.iter().filter(|(key, _)| key.starts_with(RUNS));
    runs.map(|(key, stored)| record_bytes(key, stored.len())).sum()
}

impl Transaction {
    pub fn new(items: Vec<Item>, incarnation: u64) -> Self {
        let versions = items.iter().map(|item| (item.key.clone(), item.version)).collect();
        let values = items.into_iter().map(|item| (item.key, item.value)).collect();
        Self {
            incarnation,
            versions,
            run_bytes_read: run_bytes_in(&values),
            values,
            changed: BTreeMap::new(),
            tally_change: Tally::default(),
            entry: None,
            needs: None,
            may_have_committed: false,
            misses_run: false,
            denial: Denial::Nothing,
        }
    }

    pub fn get<T: Stored>(&self, key: &Key<T>) -> Result<Option<T>, CatalogError> {
        self.values.get(&key.0).map(|value| parse(&key.0, value)).transpose()
    }

    pub fn put<T: Stored>(&mut self, key: &Key<T>, record: &T) {
        let value = record.encode();
        // The lack of a checksum is no reason to write, or a rule that only reads would do so.
        if self.values.get(&key.0).is_some_and(|old| value_of(&key.0, old) == Ok(&value[..])) {
            return;
        }
        let stored = checked::wrap(&key.0, &value);
        self.tally_change = self.tally_change.with(tally_of(&key.0, &stored));
        if let Some(old) = self.values.insert(key.0.clone(), stored.clone()) {
            self.tally_change = self.tally_change.without(tally_of(&key.0, &old));
        }
        self.note_change(&key.0, Some(stored));
    }

    /// Writes a record back as it was read, which gives it a new version.
    pub fn touch<T>(&mut self, key: &Key<T>) {
        self.note_change(&key.0, self.values.get(&key.0).cloned());
    }

    pub fn remove<T>(&mut self, key: &Key<T>) {
        if let Some(old) = self.values.remove(&key.0) {
            self.tally_change = self.tally_change.without(tally_of(&key.0, &old));
            self.note_change(&key.0, None);
        }
    }

    /// Takes a record for absent, although it is there. A swap still expects its version.
    pub fn disregard(&mut self, key: &str) {
        self.values.remove(key);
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

    /// Whether the head has no checksum.
    pub fn lacks_checksums(&self) -> bool {
        self.values.get(&Key::head().0).is_some_and(|stored| checked::is_bare(stored))
    }

    /// Whether an earlier build has written the head, and so can still use the catalog.
    pub fn is_of_earlier_build(&self) -> bool {
        let key = Key::head().0;
        let head = self.values.get(&key).and_then(|stored| value_of(&key, stored).ok());
        self.lacks_checksums() || head.and_then(version_of).is_some_and(|it| it < Head::VERSION)
    }

    /// The incarnation, as roll calls count them. A recovery loses every outcome that has no copies,
    /// although the catalog runs on, so it begins another.
    pub fn era(&self) -> Result<u64, CatalogError> {
        Ok(self.incarnation ^ self.head()?.recovery)
    }

    /// See [`Head::continues`]. The log's entry at `position` must have been read.
    pub fn continues(&self, position: LogPosition) -> Result<bool, CatalogError> {
        Ok(self.head()?.continues(position, self.get(&Key::log(position.index))?.as_ref()))
    }

    /// See [`Head::includes`]. The log's entry at `position` must have been read.
    pub fn includes(&self, position: LogPosition) -> Result<bool, CatalogError> {
        Ok(self.head()?.includes(position, self.get(&Key::log(position.index))?.as_ref()))
    }

    /// As [`Self::includes`], but not if the catalog has gone too far to tell. A copy that is so old does not
    /// accuse the catalog, and must not vouch for it either.
    pub fn is_known_to_include(&self, position: LogPosition) -> Result<bool, CatalogError> {
        let is_too_old = self.head()?.ancestry.has_forgotten(position.generation);
        let is_in_log = self.get(&Key::log(position.index))?.is_some();
        Ok((position.index == 0 || is_in_log || !is_too_old) && self.includes(position)?)
    }

    /// Whether the catalog is in the generation of `position`, and includes it. The log's entry at
    /// `position` must have been read.
    pub fn has_passed(&self, position: LogPosition) -> Result<bool, CatalogError> {
        Ok(self.head()?.position.generation == position.generation && self.includes(position)?)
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

    /// A run without a record is lost, provided that enough servers confirm this catalog. Any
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
    pub fn current_record(
        &self,
        file: &FileName,
        held: &KeptCheckpoint,
    ) -> Result<Option<KeptCheckpoint>, CatalogError> {
        let kept = self.get(&Key::file(file))?.unwrap_or_default().checkpoints;
        Ok(kept.into_iter().find(|checkpoint| checkpoint.attempt == held.attempt))
    }

    /// A file without checkpoints has no record.
    pub fn put_file(&mut self, name: &FileName, file: &File) {
        match file.checkpoints.is_empty() {
            true => self.remove(&Key::file(name)),
            false => self.put(&Key::file(name), file),
        }
    }

    /// Gives the `outcome` of a commit that leaves a file like `after`, unless the catalog has no
    /// room for that.
    pub fn unless_full(
        &self,
        name: &FileName,
        after: &File,
        outcome: Outcome,
    ) -> Result<Outcome, CatalogError> {
        let size = |file: &File| RecordSize {
            checkpoints: file.checkpoints.len(),
            bytes: file.stored_size(),
        };
        let before = self.get(&Key::file(name))?.unwrap_or_default();
        let tally = self.head()?.tally.unwrap_or_default();
        Ok(outcome
            .and_then(|done| tally.check_room(name, size(&before), size(after)).map(|()| done)))
    }

    /// The tally of the files that were read.
    pub fn tally_of_files(&self) -> Tally {
        let tallies = self.values.iter().map(|(key, stored)| tally_of(key, stored));
        tallies.fold(Tally::default(), Tally::with)
    }

    /// The tally that `head` has after the changes, which were made on the records that were `read`.
    pub fn tally_after(&self, head: &Head, read: &[Selector]) -> Option<Tally> {
        let was_read = |key: &String| read.iter().any(|selector| selector.matches(key));
        let is_known = self.changed.keys().filter(|key| key.starts_with(FILES)).all(was_read);
        // Before its first change, the catalog has no file.
        let before = head.tally.or((head.position.index == 0).then(Tally::default));
        before.filter(|_| is_known).map(|tally| tally.with(self.tally_change))
    }

    /// The size of the records of runs that were read, with the changes.
    pub fn run_bytes(&self) -> u64 {
        run_bytes_in(&self.values)
    }

    /// What `head` says of the size of all runs after the changes. A rule reads a run that it changes.
    pub fn run_bytes_after(&self, head: &Head) -> Option<u64> {
        let before = head.run_bytes.or((head.position.index == 0).then_some(0))?;
        Some(before.saturating_add(self.run_bytes()).saturating_sub(self.run_bytes_read))
    }

    pub fn files(&self) -> Result<BTreeMap<FileName, File>, CatalogError> {
        self.each_file().collect()
    }

    /// As [`Self::files`], but the checkpoints have no arrays or attributes.
    pub fn files_without_arrays(&self) -> Result<BTreeMap<FileName, File>, CatalogError> {
        let strip = |(name, mut file): (FileName, File)| {
            file.checkpoints.iter_mut().for_each(|kept| kept.arrays = Default::default());
            (name, file)
        };
        self.each_file().map(|found| found.map(strip)).collect()
    }

    fn each_file(&self) -> impl Iterator<Item = Result<(FileName, File), CatalogError>> {
        self.under(FILES, |name| FileName::try_from(name.to_owned()).ok())
    }

    pub fn runs(&self) -> Result<Vec<(RunId, Run)>, CatalogError> {
        self.under(RUNS, |run| run.parse().ok().map(RunId)).collect()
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
