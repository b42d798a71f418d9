//! What a driver and its ranks say to each other, over a socket that is the rank's standard input.
//!
//! The driver sends a [`Plan`], and then [`Order`]s. The rank answers each with a [`Reply`].

use std::fmt;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::ValueEnum;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::{Checkpoint, Rank, Report, RunId};
use sheaf_local::footprint::RankFootprint;

use crate::load::Load;

/// A way to get the bytes onto the servers, or into a folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Method {
    /// Sheaf
    TwoPhase,
    /// Baseline: each piece is a request of its own, in place in a shared file
    Independent,
    /// Baseline: the writes of two-phase I/O, with domains and requests off the stripe boundaries
    Unaligned,
    /// Baseline: each node writes whole stripes with parity, or one file in a folder. The limit
    Plain,
}

impl fmt::Display for Method {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_possible_value().ok_or(fmt::Error)?.get_name().fmt(formatter)
    }
}

/// All that a rank needs to know.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan {
    pub method: Method,
    pub load: Load,
    pub file: String,
    pub buffers: Option<PathBuf>,
    /// Whether the file is removed before each save, so that none may count on inheriting.
    pub is_removed_between: bool,
    /// The run whose attempts a baseline writes under.
    pub run: RunId,
    pub rank: Rank,
    pub size: u32,
    /// How many ranks share this machine's processors.
    pub neighbours: u32,
}

/// A call that is timed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Save(Checkpoint),
    Restart(Checkpoint),
}

impl Call {
    pub fn checkpoint(self) -> Checkpoint {
        let (Self::Save(checkpoint) | Self::Restart(checkpoint)) = self;
        checkpoint
    }
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Save(checkpoint) => write!(formatter, "save {checkpoint}"),
            Self::Restart(checkpoint) => write!(formatter, "restart {checkpoint}"),
        }
    }
}

/// Each is a step of its own, so that no rank prepares or checks while another is being timed.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    Prepare(Call),
    Enter(Call),
    Check(Checkpoint),
    Leave,
}

/// Only entering a call has a result.
pub type Reply = Result<Option<RankTiming>, String>;

/// One rank's time in one call.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RankTiming {
    pub entered: SystemTime,
    pub elapsed: Duration,
    pub processor: Duration,
    pub bytes: u64,
    pub pieces: u64,
    /// Without the application's buffer and list, if that can be told.
    pub footprint: Option<RankFootprint>,
    /// Baselines have none.
    pub report: Option<Report>,
}

/// One end of the socket.
pub struct Channel(pub UnixStream);

impl Channel {
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.0.write_all(&framed(message))
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        unframe(&mut self.0)
    }
}

/// A message, preceded by its length.
pub fn framed(message: &impl Serialize) -> Vec<u8> {
    let encoded = encode(message);
    [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat()
}

pub fn unframe<T: DeserializeOwned>(mut source: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    source.read_exact(&mut length)?;
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    source.read_exact(&mut encoded)?;
    decode(&encoded).map_err(io::Error::other)
}
