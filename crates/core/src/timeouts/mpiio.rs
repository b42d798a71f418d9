//! The MPI-IO layer.

use std::time::Duration;

/// How long ranks may take to connect to their hub. A request has no limit: like a call
/// to MPI, it waits for a rank that is paused, and the launcher ends the job if one dies.
pub const HUB_CONNECT: Duration = Duration::from_secs(20);

/// How long a connection to the hub may stay without showing the secret, if others are waiting for
/// its place. A rank shows the secret as soon as it has connected, and tries again if it was slow.
pub const HUB_GRACE: Duration = Duration::from_millis(50);

/// How long a rank that prepares for its job's end waits for the secret on a connection. A rank of the job has sent
/// that already, so only a stranger's connection takes this long.
pub const ENDING_SECRET: Duration = Duration::from_secs(2);
/// How long an error exit waits for its files to be put in doubt. The exit may have interrupted a call of the
/// layer's, whose locks then stay taken, and a job that has failed must still end.
pub const ERROR_EXIT: Duration = Duration::from_secs(60);

/// The pause before a rank whose connection has broken connects again. It tries
/// a few times, since whatever has reset one connection may reset the next.
pub const HUB_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// How long the ranks that have started a nonblocking call wait for the rest. The call then fails on
/// all of them, so a late rank gets as long as in any other call.
pub const NONBLOCKING_START: Duration = super::DEFAULT_LATENESS;

/// How long a lock of atomic mode outlasts a connection that was reset. Its rank comes back only when
/// it has moved its bytes, so it gets as long as a late rank.
pub const HUB_LOCK_AFTER_RESET: Duration = super::DEFAULT_LATENESS;

/// How often HDF5's only open of a file looks for another, which waits that long. Each look costs the
/// store a read, and every rank may have a file of its own.
pub const HDF5_COMPANY_POLL: Duration = Duration::from_secs(2);

/// How often that other open looks whether it has been noticed.
pub const HDF5_FIRST_OPEN_POLL: Duration = Duration::from_millis(200);

/// The pause between two looks at a signpost that does not stand for its file's newest checkpoint.
pub const SIGNPOST_POLL: Duration = Duration::from_millis(200);

/// For how long that may last if another open of the same job may be closing, and has yet to rewrite it.
pub const OWN_SIGNPOST_PATIENCE: Duration = Duration::from_secs(30);

/// The pause of an open that another has overtaken in saving an unfinished file apart.
pub const INCOMPLETE_RETRY_PAUSE: Duration = Duration::from_millis(200);

/// How long HDF5's open for writing waits to be noticed by the job's earlier readers, which may be paused.
pub const HDF5_READER_WAIT: Duration = super::DEFAULT_LATENESS;

/// The longest pause between tries to leave a draft while the store does not answer. It is short,
/// because the job's other processes may commit that draft as soon as the store is back.
pub const DEPARTURE_RETRY: Duration = Duration::from_millis(100);

/// How long a process waits for another of its job to release the lock on an ordinary file of `size`
/// bytes. The holder may be copying the file, at worst at a megabyte a second.
pub fn path_lock(size: u64) -> Duration {
    super::DEFAULT_LATENESS + Duration::from_micros(size)
}

/// How often the holder of that lock syncs its directory on FUSE. CephFS may hold up all nodes until then.
pub const PATH_FLUSH: Duration = Duration::from_millis(25);

/// The longest pause between two tries for that lock.
pub const PATH_POLL: Duration = Duration::from_millis(500);

/// How often a job opens an ordinary file for reading, when other jobs keep replacing it meanwhile.
pub const PATH_READ_TRIES: u32 = 64;

/// How often a job tries to replace an ordinary file, when other jobs keep stopping it without
/// replacing the file themselves, or the file system fails. That takes a few seconds.
pub const PATH_REPLACE_TRIES: u32 = 64;

/// The pauses between a job's tries to protect an ordinary file, while the file system fails in a way
/// that may pass. After the last the call fails.
pub const PATH_FAULT_PAUSES: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_secs(1)];

/// The pause between two looks at the room beside a replaced version, for each gigabyte that is free.
pub const PATH_ROOM_LOOK: Duration = Duration::from_millis(100);

/// The longest such pause. Every rank may have a file of its own, and all ask one server.
pub const PATH_ROOM_LOOK_AT_MOST: Duration = Duration::from_secs(60);

/// How long a write that finds no room is tried again after replaced versions have been removed.
pub const PATH_ROOM_RETURN: Duration = Duration::from_secs(5);
/// How long it waits on a local disk before it takes a deleted file's room. Only another rank's removal can be late there.
pub const PATH_LOCAL_ROOM_RETURN: Duration = Duration::from_millis(500);

/// The pauses between tries to finish a change to an ordinary file that cannot be taken back: 20 s in
/// all. To give up may leave the file torn, which is worse than a late call.
pub const PATH_OUTAGE_PAUSES: [Duration; 6] = [
    Duration::from_millis(10),
    Duration::from_millis(100),
    Duration::from_secs(1),
    Duration::from_secs(3),
    Duration::from_secs(6),
    Duration::from_secs(10),
];

/// How long one of an open's `ranks` may read without asking whether another has published a write. It grows
/// with their number, since all ask one thread.
pub fn news_lease(ranks: u32) -> Duration {
    Duration::from_millis(2).max(Duration::from_micros(100) * ranks)
}
