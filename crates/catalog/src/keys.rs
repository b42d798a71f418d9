//! The key of each record, with the record's type.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use sheaf_core::catalog_log::{Head, LogEntry, LogPosition};
use sheaf_core::records::{File, MaintenanceOwner, OpenAttempt, Rendezvous, Run};
use sheaf_core::{FileName, RunId};

use crate::Selector;

pub const RUNS: &str = "runs/";
pub const OPEN: &str = "open/";
pub const FILES: &str = "files/";
const JOBS: &str = "jobs/";
const LOG: &str = "log/";

/// The name of the file whose record has this key, if it is a file's.
pub fn file_of(key: &str) -> Option<FileName> {
    FileName::try_from(key.strip_prefix(FILES)?.to_owned()).ok()
}

/// Whether the servers keep a copy of the record with this key.
pub fn is_replicated(key: &str) -> bool {
    key.starts_with(FILES) || key.starts_with(RUNS)
}

/// The key of a record of type `T`.
#[derive(Clone)]
pub struct Key<T>(pub String, PhantomData<T>);

impl Key<Rendezvous> {
    pub fn job(name: &str) -> Self {
        Self(format!("{JOBS}{name}"), PhantomData)
    }

    pub fn all_jobs() -> Selector {
        Selector::Prefix(JOBS.into())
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

impl Key<File> {
    pub fn file(name: &FileName) -> Self {
        Self(format!("{FILES}{name}"), PhantomData)
    }

    /// The records of every spelling of `name`. Only files with odd spellings come with them.
    pub fn spellings(name: &FileName) -> Vec<Selector> {
        let and_below = |start| {
            [Selector::Key(format!("{FILES}{start}")), Selector::Prefix(format!("{FILES}{start}/"))]
        };
        let odd = name.first_departures().into_iter().flat_map(and_below);
        odd.chain([Self::file(&name.plain()).into()]).collect()
    }

    pub fn all_files() -> Selector {
        Selector::Prefix(FILES.into())
    }

    pub fn all_drafts() -> Selector {
        Selector::Prefix(format!("{FILES}{}", FileName::DRAFTS))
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

    /// A caller's claim to make the next entry. Only its nonce counts.
    pub fn claim() -> Self {
        Self("claim".into(), PhantomData)
    }

    /// The entries that are needed in order to check these `positions`.
    pub fn log_at(positions: &[LogPosition]) -> Vec<Selector> {
        let indexes: BTreeSet<_> = positions.iter().map(|at| at.index).collect();
        indexes.into_iter().map(|index| Self::log(index).into()).collect()
    }

    pub fn all_log() -> Selector {
        Selector::Prefix(LOG.into())
    }
}

impl Key<MaintenanceOwner> {
    pub fn maintenance_owner() -> Self {
        // The key is stored, so it keeps an earlier word for this record.
        Self("duty".into(), PhantomData)
    }
}

impl<T> From<Key<T>> for Selector {
    fn from(key: Key<T>) -> Self {
        Self::Key(key.0)
    }
}

/// The keys of `run`, of its open attempt, and perhaps of a `file`.
pub fn keys_of(run: RunId, file: Option<&FileName>) -> Vec<Selector> {
    let mut keys = vec![Key::run(run).into(), Key::open(run).into()];
    keys.extend(file.map(|file| Key::file(file).into()));
    keys
}
