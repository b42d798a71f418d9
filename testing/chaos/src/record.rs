//! What happened, as JSON lines. Each process has a file of its own.
//!
//! A rank syncs its entry into a call before it makes the call, so no checkpoint can exist that
//! the record does not explain. A last line that was cut short is a line that was never written.

use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sheaf_core::{Checkpoint, Rank, SheafError};
use sheaf_local::footprint::RankFootprint;

use crate::layout::Layout;

/// The node name of the reader that opens flat files without Sheaf.
pub const PLAIN_READER: &str = "plain-reader";

/// Seconds since 1970, on the clock of whoever writes it down.
pub type Time = f64;

pub fn now() -> Time {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Line {
    pub at: Time,
    pub event: Event,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A rank's first line.
    Started(Who),
    Entered(Request),
    Returned(Result<Answer, SheafError>),
    /// What the library has taken at most, and the most pieces that it has been given.
    Library(RankFootprint),
    /// A rank's last line.
    Left,
    /// Written when the fault is over.
    Fault(Fault),
    /// The peak resident size of a process of the cluster.
    Peak {
        role: String,
        bytes: u64,
        limit: u64,
    },
    /// Something for the summary.
    Counted {
        what: String,
        count: u64,
    },
    /// A broken promise that the writer of the line has seen for itself.
    Found(Violation),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Who {
    /// Names one run of a job. The job's own name is used again.
    pub run: u64,
    pub rank: Rank,
    pub size: u32,
    pub node: String,
    /// How many checkpoints of a file the cluster keeps.
    pub keep: u32,
    /// Whether it saves to a folder, where nothing holds a checkpoint for its readers.
    #[serde(default)]
    pub in_folder: bool,
}

/// A collective call. It is the same on every rank, and each rank's pieces follow from it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Join,
    Save {
        file: String,
        number: Checkpoint,
        /// The layout's span is the file's size, and its seed makes the content.
        layout: Layout,
        /// A rank that adds a piece past the end.
        spoiler: Option<Rank>,
    },
    Load {
        file: String,
        number: Option<Checkpoint>,
        layout: Layout,
    },
}

/// What one rank had after a call that succeeded.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub number: Checkpoint,
    pub size: u64,
    /// After a load, the file's first bytes, which tell what save they came from.
    pub signature: u64,
    /// A hash of the whole buffer.
    pub digest: u64,
}

impl Answer {
    /// Stands for the number of what was read without Sheaf. The signature tells which it was.
    pub const UNNUMBERED: Checkpoint = Checkpoint(0);
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    pub victim: String,
    pub since: Time,
    /// The run whose rank it hit.
    pub run: Option<u64>,
    pub effect: Effect,
}

/// What the promises let a fault do to a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// Cost time.
    Delay,
    /// Lose the run, since a rank may have been silent or late for too long.
    Silence,
    /// Lose the run or have its join refused, since a node has had no catalog for as long as a rank
    /// may be silent.
    Disconnection,
    /// Have only a join fail, since a node has had no catalog for that long, but reaches all else.
    NoCatalog,
    /// Have a call refused meanwhile, since a node has reached no process of some role for that
    /// long.
    Isolation,
    /// Lose the run, which the other ranks must learn in time.
    Death,
    /// Have any call refused while it lasts, since too few servers or aggregators are left.
    Outage,
    /// Have any save refused for lack of space while it lasts.
    FullDisks,
    /// Hold up every call, since the catalog is away for less than a rank may be silent.
    ShortCatalogOutage,
    /// Hold up every call or have a join fail, since the catalog is away for longer.
    LongCatalogOutage,
    /// Hold up every call or have a join fail, since a client of the folder is unmounted.
    FileSystemClient,
}

/// The promises of `docs/promises.md`, by their numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durable = 1,
    SameOutcome,
    NoMixing,
    NoCollateralDamage,
    Fenced,
    BoundedMemory,
    Progress,
}

impl Promise {
    pub fn broken(self, how: impl Into<String>) -> Violation {
        Violation { promise: self, how: how.into() }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub how: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "promise {} ({:?}): {}", self.promise as u8, self.promise, self.how)
    }
}

impl std::error::Error for Violation {}

/// One process's file.
pub struct Recorder(File);

impl Recorder {
    pub fn create(folder: &Path, name: &str) -> Result<Self> {
        let path = folder.join(format!("{name}.jsonl"));
        let create = || {
            fs::create_dir_all(folder)?;
            let file = File::options().create_new(true).append(true).open(&path)?;
            File::open(folder)?.sync_all().map(|()| Self(file))
        };
        create().with_context(|| format!("cannot create {}", path.display()))
    }

    pub fn note(&self, event: Event) -> Result<()> {
        self.note_at(now(), event)
    }

    pub fn note_at(&self, at: Time, event: Event) -> Result<()> {
        let line = serde_json::to_string(&Line { at, event })? + "\n";
        (&self.0).write_all(line.as_bytes())?;
        Ok(self.0.sync_data()?)
    }

    pub fn count(&self, what: &str, count: u64) -> Result<()> {
        self.note(Event::Counted { what: what.to_owned(), count })
    }

    /// Notes the error if it is a broken promise, and passes on any other.
    pub fn note_violation(&self, result: Result<()>) -> Result<()> {
        result.or_else(|error| self.note(Event::Found(error.downcast()?)))
    }
}

/// The lines of every record at or below `path`.
pub fn read_all(path: &Path) -> Result<Vec<Vec<Line>>> {
    let read = || {
        let mut files = Vec::new();
        if fs::metadata(path)?.is_dir() {
            for entry in fs::read_dir(path)? {
                files.extend(read_all(&entry?.path())?);
            }
        } else if path.extension().is_some_and(|extension| extension == "jsonl") {
            let text = fs::read_to_string(path)?;
            let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            files.push(whole.map(serde_json::from_str).collect::<Result<_, _>>()?);
        }
        anyhow::Ok(files)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
