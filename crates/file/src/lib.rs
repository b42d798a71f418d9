//! Files that ranks open, write in many calls, and close. An open file is a *draft*: the file's
//! next version, which other jobs cannot see. Closing the file commits the draft.
//!
//! The rules are in [`sheaf_core::open_file`], and this crate applies them. It knows nothing of
//! MPI: the caller gives it the ranks' [`Collectives`], and an [`Access`] for each read or write.
//!
//! An [`OpenFile`] is one handle. A process's handles on one open share a [`FileState`], which
//! decides what each close does. Below that, `draft` chooses the route of each call:
//!
//! | route | for |
//! | --- | --- |
//! | `buffer`, within the `budget` of all files | small writes |
//! | `stored` | what a rank stores or fetches by itself |
//! | `held` | collective writes, which stay with their ranks until somebody needs them |
//! | `exchange` | collective calls whose tiny pieces leave no gap, and reads on another grid |
//! | `team` | bulk data, which the aggregators save or load |
//!
//! In an open of HDF5's, `coherence` comes before each independent call, and `audience` shows its writes
//! to the job's other opens. An `early_reader` is one that came before it.

mod access;
mod audience;
mod budget;
mod buffer;
mod coherence;
mod deleting;
mod draft;
mod early_reader;
mod endings;
mod exchange;
mod file;
mod going_back;
mod held;
mod holdings;
mod incomplete;
mod last_read;
mod looks;
mod mapped;
mod memory;
mod messages;
mod news;
mod other_opens;
mod overlay;
mod pending;
mod read_ahead;
mod readers;
mod second_look;
mod session;
mod state;
mod stored;
mod team;
mod watching;

pub use sheaf_core::open_file::HandleId;
pub use sheaf_fs::{Signpost, SignpostText, has_writers, if_present};

pub use self::access::{Access, AccessRuns, Strides};
pub use self::coherence::{answer_claims, answer_recall, lock_for_access, lock_for_resize, size};
pub use self::deleting::{clear_for_removal, delete, note_under_name};
pub use self::draft::OpenOptions;
pub use self::endings::{
    awaits_error_exit, awaits_good_end, end_well, end_with_error, settle_moved,
};
pub use self::file::OpenFile;
pub use self::held::{ConnectHolders, HeldPart, Holders, answer_without_a_thread};
pub use self::holdings::Peers;
pub use self::incomplete::{Incomplete, find_incomplete};
pub use self::looks::{insist, is_readable, note_removal};
pub use self::news::Counter;
pub use self::other_opens::OtherOpens;
pub use self::second_look::{
    Sight, UNKNOWN_SIZE, judge_flat_path, judge_image, look_at_found, look_for_missing,
};
pub use self::session::{finish, start};
pub use self::state::{Closing, FileState, SharedState, lock_together};
pub use sheaf_core::comm::{Collectives, Comm, Failure};

type Result<T, E = sheaf::SheafError> = std::result::Result<T, E>;
