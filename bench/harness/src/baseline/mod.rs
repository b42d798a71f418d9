//! Other ways to put the same bytes on the same servers or folder, for Sheaf to be measured against.
//!
//! They use the storage directly, and are no part of the library. All of them sync what they
//! write, and read it back. None commits anything, or survives a failure.

mod attempts;
mod own_file;
mod plain;
mod shared_file;

use std::sync::Arc;
use std::thread::available_parallelism;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use sheaf_core::{AttemptId, ByteRange, Checkpoint, Cluster, Epoch, ObjectId, Piece, RunId};
use sheaf_local::NodeRanks;
use sheaf_net::os::{Runtime, Site};
use sheaf_net::retain_buffers;
use sheaf_store::{Servers, UnconfirmedParts};

pub use self::attempts::Attempts;
use self::own_file::OwnFile;
use self::shared_file::SharedFile;
use crate::load::even_share;
use crate::orders::{Method, Plan};

/// Stripes' worth of buffers that a rank keeps for parity and for reading.
const RETAINED: u64 = 160;

/// What a method leaves out that Sheaf has to do.
pub fn note(method: Method, in_folder: bool) -> Option<&'static str> {
    match method {
        Method::TwoPhase => None,
        Method::Independent => Some("In its favour: no parity and no commit."),
        Method::Unaligned => Some(
            "In its favour: NO EXCHANGE (each node starts out with its domain), no parity and no \
             commit.",
        ),
        Method::Plain if in_folder => {
            Some("The limit: one synced file for each node, no exchange, checksums or commit.")
        }
        Method::Plain => Some("The limit: the same parity and syncs, no exchange and no commit."),
    }
}

/// The processes that a method needs: the ranks, or just one on each node.
pub fn writers(method: Method, share: &NodeRanks) -> NodeRanks {
    if matches!(method, Method::TwoPhase | Method::Independent) {
        return share.clone();
    }
    let scale = |ranks: u32| ranks / share.ranks.len() as u32 * share.nodes.len() as u32;
    let ranks = scale(share.ranks.start)..scale(share.ranks.end);
    NodeRanks { size: scale(share.size), ranks, ..share.clone() }
}

fn object(run: RunId, checkpoint: Checkpoint, serial: u32) -> ObjectId {
    let attempt = AttemptId { run, call: sheaf_core::Call(checkpoint.0) };
    ObjectId { attempt, epoch: Epoch(1), serial }
}

fn require_synced(mut lacking: UnconfirmedParts) -> Result<()> {
    match lacking.pop_first() {
        Some(((server, _), Some(error))) => bail!("server {server} did not sync: {error}"),
        Some(((server, _), None)) => bail!("server {server} did not answer"),
        None => Ok(()),
    }
}

/// One rank of a baseline.
pub struct Baseline {
    plan: Plan,
    cluster: Arc<Cluster>,
    servers: Arc<Servers>,
    /// Where the last plain write went.
    placed: plain::Placed,
    /// Set if it writes to a folder.
    own_file: Option<OwnFile>,
    runtime: Runtime,
}

impl Baseline {
    pub fn new(plan: &Plan, site: &Site) -> Result<Self> {
        let threads = available_parallelism()?.get().div_ceil(plan.neighbours as usize);
        let (runtime, cluster) = (Runtime::new(site, threads.min(8))?, site.cluster.clone());
        retain_buffers((RETAINED * cluster.stripe) as usize);
        let (writer, writers) = (plan.rank.0 as usize, plan.size as usize);
        let servers = Servers::new(&runtime.host(), &cluster, writer, writers);
        let own_file =
            sheaf_fs::file_system(&runtime.host()).map(|files| OwnFile::new(files, plan));
        Ok(Self { plan: plan.clone(), cluster, servers, placed: Vec::new(), own_file, runtime })
    }

    /// Removes what it last wrote to a folder. On servers the driver does that.
    pub fn discard(&self) {
        self.own_file.iter().for_each(|file| self.runtime.block_on(file.remove()));
    }

    /// What this rank writes, and later reads.
    pub fn pieces(&self) -> Result<Vec<ByteRange>> {
        let Plan { method, load, rank, size, .. } = &self.plan;
        match method {
            Method::Plain => Ok(vec![even_share(load.bytes(), rank.0, *size)]),
            Method::Unaligned => {
                let (file_size, window) = (load.file_size(), self.cluster.group_bytes());
                ensure!(file_size / 4 <= load.bytes(), "too sparse for a method that fills holes");
                Ok(shared_file::unaligned_requests(file_size, rank.0, *size, window))
            }
            _ => load.to_save(*rank, Checkpoint(1)),
        }
    }

    pub fn save(&mut self, checkpoint: Checkpoint, pieces: &[Piece], buffer: Bytes) -> Result<()> {
        let Plan { method, run, rank, .. } = self.plan;
        if let Some(file) = &self.own_file {
            return self.runtime.block_on(file.write(buffer));
        }
        if method != Method::Plain {
            return self.runtime.block_on(self.shared_file(checkpoint).write(rank, pieces, buffer));
        }
        let (host, group_bytes) = (self.runtime.host(), self.cluster.group_bytes() as usize);
        let object = object(run, checkpoint, rank.0);
        let writing = plain::write(&host, &self.servers, object, group_bytes, buffer);
        self.placed = self.runtime.block_on(writing)?;
        Ok(())
    }

    pub fn read(&self, checkpoint: Checkpoint, pieces: &[Piece], buffer: &mut [u8]) -> Result<()> {
        if let Some(file) = &self.own_file {
            return self.runtime.block_on(file.read(buffer));
        }
        match self.plan.method {
            Method::Plain => {
                self.runtime.block_on(plain::read(&self.servers, &self.placed, buffer))
            }
            _ => self.runtime.block_on(self.shared_file(checkpoint).read(pieces, buffer)),
        }
    }

    fn shared_file(&self, checkpoint: Checkpoint) -> SharedFile<'_> {
        let object = object(self.plan.run, checkpoint, 0);
        SharedFile { cluster: &self.cluster, servers: &self.servers, object }
    }
}
