//! The MPI-IO layer.

use std::time::Duration;

/// How long ranks may take to connect to each other or to their hub. A request has no limit: like
/// a call to MPI, it waits for a rank that is paused, and the launcher ends the job if one dies.
pub const HUB_CONNECT: Duration = Duration::from_secs(20);

/// How long the ranks that have started a nonblocking call wait for the rest. It is well above the
/// usual skew between ranks, and running out of it costs only speed.
pub const NONBLOCKING_START: Duration = Duration::from_secs(10);

/// How often a job dates the drafts that it has open at ordinary paths.
pub const PATH_DRAFT_KEEP_ALIVE: Duration = Duration::from_secs(10);

/// A draft that has not been dated for this long belongs to a dead job. This is long because a job
/// whose file system client hangs is silent too.
pub const PATH_DRAFT_SILENCE: Duration = Duration::from_secs(20 * 60);

/// The same, for a job that finds the file system full and would otherwise fail.
pub const PATH_DRAFT_SILENCE_WHEN_FULL: Duration = Duration::from_secs(60);

/// How long a write waits for space on a full file system, after dead jobs' drafts were removed.
/// Freeing the blocks of a large file takes a while, and another rank may be doing it.
pub const PATH_SPACE_FREED: Duration = Duration::from_secs(5);

/// How long another job may be about to replace a file, before its right to do so is revoked.
/// Replacing is one rename, so a job that takes longer is dead or paused.
pub const PATH_REPLACE: Duration = Duration::from_secs(1);

/// A job that other jobs have kept from replacing a file for this long fails.
pub const PATH_BUSY: Duration = PATH_REPLACE.saturating_mul(60);

/// How long a node may fail to see what rank zero sees. NFS remembers a name for up to a minute.
pub const PATH_CACHE_STALE: Duration = Duration::from_secs(70);
