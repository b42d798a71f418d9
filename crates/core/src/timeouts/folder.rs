//! Time limits in a folder. None decides an outcome: each only says when to try something.

use std::time::Duration;

/// How long a change waits for another that has its file's turn, before it aborts that one. A commit
/// has the turn for a few round trips, so a holder that takes this long has most likely died.
pub const FOLDER_TURN: Duration = Duration::from_secs(2);

/// How long an export waits for another that is renaming files onto the same image, before it overtakes
/// that one. A holder does a few small syncs.
pub const EXPORT_TURN: Duration = Duration::from_secs(5);

/// For how long a job gathers the reports of its calls, before it adds them to the store's history.
pub const HISTORY_DELAY: Duration = Duration::from_secs(2);

/// How long a call that has failed waits for that, and a job that leaves.
pub const HISTORY_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// See [`HISTORY_AFTER_FAILURE`].
pub const HISTORY_AT_LEAVING: Duration = Duration::from_secs(1);

/// How long a command's hold on a checkpoint lasts without a renewal.
pub const FOLDER_HOLD: Duration = Duration::from_secs(60);

/// How long such a command waits for a checkpoint that has expired to arrive where it is kept.
pub const FOLDER_HOLD_MOVE: Duration = Duration::from_secs(5);

/// How long a process waits while another of its machine writes the same file on Lustre. Any user can
/// pretend to be that one.
pub const FOLDER_WRITE_TURN: Duration = Duration::from_secs(10);

/// The coarsest grain of a file's times. Lustre keeps only whole seconds.
pub const FOLDER_TIME_GRAIN: Duration = Duration::from_secs(1);

/// A file server has committed a rename this old, although nobody has asked it to. Lustre does so every
/// 5 s, and the rest allows for other settings and for clocks that differ.
pub const FOLDER_SERVER_COMMIT: Duration = Duration::from_secs(600);

/// The longest pause between two tries at something that must be done, however long it takes.
pub const FOLDER_RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The same, for a coordinator that records an outcome. That takes a dozen calls in a row, so where one call in four
/// fails it needs tens of tries. All ranks wait for it, and no other process is trying.
pub const FOLDER_DECISION_PAUSE: Duration = Duration::from_millis(50);

/// How often a process that waits in that way logs why.
pub const FOLDER_WAIT_LOG: Duration = Duration::from_secs(10);

/// How long a read that has succeeded waits for room to record that, before it fails instead. That is
/// enough to empty the trash.
pub const FOLDER_ROOM_FOR_SUCCESS: Duration = Duration::from_secs(10);

/// For how long the record of a call's outcome must fail before the call is refused without one. That is
/// longer than any outage that a job must survive, and ends within 60 s a call that has itself retried.
pub const FOLDER_UNRECORDED: Duration = Duration::from_secs(22);

/// Failed renewals of a lease that are no further apart count as one outage. One is due every 4 s.
pub const FOLDER_FAILURE_GAP: Duration = Duration::from_secs(5);

/// For how long the read of a description must fail as on a bad disk before the file's other
/// checkpoints are used without it. It is the longest outage that a job is promised to survive.
pub const FOLDER_LASTING_ERROR: Duration = Duration::from_secs(20);

/// A save is suspected after so long a silence of its run, and is aborted after as long again. A job
/// whose file system client hangs should get as much time as one whose ranks are late.
pub const FOLDER_SAVE_SILENCE: Duration = Duration::from_secs(600);

/// A run that has shown no life for this long does so as it begins a call. It is far below
/// [`FOLDER_SAVE_SILENCE`], and far above the time between the calls of a job that makes many.
pub const FOLDER_IDLE_RENEWAL: Duration = Duration::from_secs(60);

/// A run is suspected after so long a silence, and is forgotten after as long again. Its directory
/// is small, and a job that is forgotten is lost.
pub const FOLDER_IDLE_RUN: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// The longest pause of an open that has lost a race to change its draft's record. A change takes one
/// sync, and the pause only keeps many opens from all writing in vain at once.
pub const FOLDER_SWAP_PAUSE: Duration = Duration::from_millis(100);

/// The longest pause between two looks of a voucher for a question. A close of a shared draft may wait
/// that long, and every open for writing lists a directory that often.
pub const FOLDER_VOUCHER_PAUSE: Duration = Duration::from_millis(500);

/// How long a close waits for a voucher's answer. A rank may be paused for its `silence`, and if it is dead
/// the close must have failed within 30 s (promise 7).
pub fn voucher_silence(silence: Duration) -> Duration {
    silence * 5 / 4
}

/// How often a change that belongs to no job shows life. Several in a row can fail within a lease.
pub const FOLDER_LONE_RENEWAL: Duration = Duration::from_secs(4);

/// A write or a sync gets at least this long before its file is given up for a new one. A busy file
/// system has shorter hiccups all the time.
pub const FOLDER_LATE_CALL: Duration = Duration::from_secs(1);

/// The same while too few tasks have ended to compare it with.
pub const FOLDER_FIRST_LATE_CALL: Duration = Duration::from_secs(10);

/// The most by which the restarts of other tasks put off a task's first. A file system that stalls for less
/// makes few tasks begin again.
pub const FOLDER_LONGEST_RESTART_DELAY: Duration = Duration::from_secs(60);

/// How often a save looks for such calls.
pub const FOLDER_LATE_CALL_CHECK: Duration = Duration::from_millis(100);

/// A small file of Sheaf's own that is not written by then gets a rival. That costs only a few requests.
pub const FOLDER_LATE_SMALL_FILE: Duration = Duration::from_millis(400);

/// How long the old files that an expiry looks at may all be silent, if so many expiries have been `missed`.
/// It grows, or a file system that is slow throughout would never see a checkpoint expire.
pub fn folder_expiry_patience(missed: usize) -> Duration {
    FOLDER_LATE_CALL * (1 << missed.min(4))
}

/// How long a save that has found no room waits to learn which checkpoints are pinned, for its message.
pub const LOOK_FOR_PINS: Duration = Duration::from_secs(1);

/// No look at old files is waited for longer than this. One that has taken longer was stuck, and not slow.
pub const FOLDER_SLOWEST_LOOK: Duration = Duration::from_secs(16);

/// How long one process may take to copy so many `bytes` and sync them. Whatever is got round by such a
/// copy is first waited for as long. On ZFS even a sync that has nothing to write can take seconds.
pub fn folder_copy(bytes: u64) -> Duration {
    const LEAST_BYTES_A_SECOND: u64 = 100_000_000;
    FOLDER_FIRST_LATE_CALL + Duration::from_secs(bytes / LEAST_BYTES_A_SECOND)
}
