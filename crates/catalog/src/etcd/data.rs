//! What an etcd member has on its disk, as seen while etcd is not running.
//!
//! ```text
//! stamp           whose folder this is
//! etcd/           etcd's own data
//! etcd/founder    the member was formatted, and may start a new cluster if it has no log
//! etcd/last-start the incarnation in which etcd last ran, and how far its log went before
//! etcd/peer       the peer address that etcd's data has for this member
//! etcd/failed     etcd ended with an error when it last ran
//! probe           written before each start, to see whether the disk takes writes
//! discarded/      the etcd/ that was last given up, kept for a person to rescue
//! ```

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use prost::Message;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::etcd_start::{MemberDisk, RaftPosition};

use crate::member_folder::{MemberFolder, replace_file, sync};

const LAST_START: &str = "last-start";
const FAILED: &str = "failed";
const PEER: &str = "peer";
const PROBE: &str = "probe";

/// How far a log that went to `before` goes with one more `segment`.
pub fn position_after(before: RaftPosition, segment: &[u8]) -> RaftPosition {
    records(segment).fold(before, WalRecord::advance)
}

/// The incarnation of which all formatted disks are a state.
const FORMATTED: u64 = 0;

/// What the member knew when it last started etcd.
#[derive(Serialize, Deserialize)]
struct LastStart {
    position: RaftPosition,
    /// As in [`MemberDisk`]. The last is the one that it started in.
    incarnations: Vec<u64>,
}

pub struct EtcdData<'a> {
    folder: &'a MemberFolder,
    pub path: PathBuf,
}

impl<'a> EtcdData<'a> {
    pub fn new(folder: &'a MemberFolder) -> Self {
        Self { folder, path: folder.path.join("etcd") }
    }

    /// Formats the folder, for a member of a new cluster.
    pub fn format(&self) -> io::Result<()> {
        self.create()?;
        File::create(self.path.join("founder"))?;
        sync(&self.path)?;
        self.folder.stamp()
    }

    fn create(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)
    }

    pub fn describe(&self, member: u16) -> io::Result<MemberDisk> {
        let position = self.position()?;
        let mut last_start = match fs::read(self.path.join(LAST_START)) {
            Ok(bytes) => decode(&bytes).map_err(io::Error::other)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                LastStart { position, incarnations: vec![FORMATTED] }
            }
            Err(error) => return Err(error),
        };
        if position != last_start.position {
            last_start.incarnations = Vec::from_iter(last_start.incarnations.pop());
        }
        let is_faulty = self.path.join(FAILED).try_exists()?
            || replace_file(&self.folder.path, PROBE, PROBE.as_bytes()).is_err();
        Ok(MemberDisk { member, position, incarnations: last_start.incarnations, is_faulty })
    }

    /// The address at which this data was begun. etcd keeps to that, whatever it is told later.
    pub fn peer_address(&self) -> Option<String> {
        fs::read_to_string(self.path.join(PEER)).ok()
    }

    /// Records that etcd has ended with an error. That counts until it is next started.
    pub fn record_failure(&self) -> io::Result<()> {
        File::create(self.path.join(FAILED)).map(drop)
    }

    /// Records that etcd is about to run in `incarnation`, before it can change the log of `disk`.
    pub fn record_start(
        &self,
        disk: MemberDisk,
        incarnation: u64,
        peer_address: &str,
    ) -> io::Result<()> {
        let MemberDisk { position, mut incarnations, .. } = disk;
        if position == RaftPosition::Blank {
            incarnations.clear();
        }
        incarnations.push(incarnation);
        self.create()?;
        if position <= RaftPosition::Founder {
            replace_file(&self.path, PEER, peer_address.as_bytes())?;
        }
        // A mark that stays only makes the others prefer each other.
        fs::remove_file(self.path.join(FAILED)).ok();
        replace_file(&self.path, LAST_START, &encode(&LastStart { position, incarnations }))
    }

    pub fn position(&self) -> io::Result<RaftPosition> {
        let founder = self.path.join("founder").try_exists()?;
        let mut position = if founder { RaftPosition::Founder } else { RaftPosition::Blank };
        // The newest segment may have no entries yet, but then the one before it is full.
        for segment in self.segments()?.iter().rev().take(2).rev() {
            position = position_after(position, &fs::read(segment)?);
        }
        Ok(position)
    }

    /// Makes the member blank, in one step.
    pub fn discard(&self) -> io::Result<()> {
        let discarded = self.folder.path.join("discarded");
        if self.path.try_exists()? {
            if discarded.try_exists()? {
                fs::remove_dir_all(&discarded)?;
            }
            fs::rename(&self.path, discarded)?;
        }
        sync(&self.folder.path)
    }

    /// Makes a member that began blank so again, and leaves what it had discarded before.
    pub fn forget_identity(&self) -> io::Result<()> {
        let forgotten = self.path.join("forgotten");
        fs::remove_dir_all(&forgotten).ok();
        fs::rename(self.path.join("member"), &forgotten)?;
        sync(&self.path)?;
        fs::remove_dir_all(forgotten)
    }

    /// The files of etcd's write-ahead log, oldest first.
    fn segments(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths: Vec<_> = match fs::read_dir(self.path.join("member/wal")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
        };
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
        paths.sort();
        Ok(paths)
    }
}

/// The records of a segment, up to its unused or torn end. Each follows a word that holds its
/// length in the low seven bytes, and is padded to a whole number of words.
fn records(mut rest: &[u8]) -> impl Iterator<Item = WalRecord> {
    std::iter::from_fn(move || {
        let (word, after) = rest.split_first_chunk()?;
        let length = (u64::from_le_bytes(*word) << 8 >> 8) as usize;
        rest = after.get(length.next_multiple_of(8)..).filter(|_| length > 0)?;
        WalRecord::decode(&after[..length]).ok()
    })
}

#[derive(Message)]
struct WalRecord {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes, tag = "3")]
    body: Vec<u8>,
}

#[derive(Message)]
struct WalEntry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

#[derive(Message)]
struct WalSnapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

impl WalRecord {
    const ENTRY: i64 = 2;
    const SNAPSHOT: i64 = 5;

    /// An entry replaces every entry from its index on. A snapshot is ahead of the entries only if
    /// the leader sent it.
    fn advance(before: RaftPosition, record: Self) -> RaftPosition {
        let after = match record.kind {
            Self::ENTRY => WalEntry::decode(&*record.body)
                .map(|WalEntry { term, index }| RaftPosition::Logged { term, index }),
            Self::SNAPSHOT => {
                WalSnapshot::decode(&*record.body).map(|WalSnapshot { term, index }| {
                    before.max(RaftPosition::Logged { term, index })
                })
            }
            _ => Ok(before),
        };
        after.unwrap_or(before)
    }
}
