//! Ordinary files that a close replaces at one stroke: `SHEAF_PATHS`.
//!
//! This crate moves none of a program's bytes. It chooses the path that MPI opens, which is that of
//! a *draft* in `sheaf-incomplete/`, and at the close it gives the draft the file's name.
//!
//! - [`Routes`] says which paths are protected.
//! - [`open`] begins the job's draft of a file, or joins it. The job's opens of one file keep a
//!   `record` of it, under a lock.
//! - A [`Handle`] is told of each access, sync and close. Before the first change to a file that is
//!   not emptied it has to `copy` the file, so that the previous version stays whole.
//! - A file that must keep its inode is its own draft. It is written in place, beside a copy of its
//!   `previous` version. So is one that a close has committed while other handles can write.
//! - A file that can have no draft is left to MPI, and its `guard` keeps such a copy. Without a copy, no write.
//! - The version that a close has `replaced` stays for a while. A rank whose descriptor it has `outdated` is refused.
//! - A `provisional` close leaves its file in `doubt`. That, a `deleted` file and an `unfinished` one leave their `endings` to the job's exit.
//! - `rivals` decides between jobs, and deals with what dead ones have left.
//!
//! Rank zero of an open is its *leader*, which alone changes directories.
//!
//! Every name that is kept beside a file contains a random number, of the job or of the draft. So no
//! job ever takes another's draft for its own, and nobody has to decide whether a job is alive.

mod beginning;
mod closing;
mod copy;
mod debts;
mod deleted;
mod departures;
mod descriptors;
mod doubt;
mod earlier;
mod endings;
mod entry;
mod error;
mod exits;
mod flush;
mod full_disk;
mod guard;
mod handle;
mod kept;
mod offspring;
mod opening;
mod outdated;
mod outsiders;
mod pattern;
mod pattern_list;
mod permissions;
mod place;
mod previous;
mod provisional;
mod reading;
mod record;
mod replaced;
mod rights;
mod rivals;
mod room;
mod room_watch;
mod routes;
mod survey;
#[cfg(test)]
mod tests;
mod trail;
mod undo;
mod unfinished;
mod wildcards;
mod writers;

pub use self::beginning::{Clobber, Request};
pub use self::closing::{Ended, Ending, delete};
pub use self::debts::Span;
pub use self::deleted::{keep_before_delete, kept_by_another};
pub use self::doubt::{check_inode, note_rename};
pub use self::endings::{awaits_good_end, clear_for_removal, end_well, settle_moved};
pub use self::error::{Error, ErrorKind, Result};
pub use self::exits::{exit_with_success, finalize};
pub use self::full_disk::free_room_for_write;
pub use self::guard::{name_launch_by, owner as name_of_job_or_launch};
pub use self::handle::{Alarm, Handle};
pub use self::opening::{MpiFile, Opened, draft_path, is_open_in, open};
pub use self::outsiders::{note_plain_close, note_plain_writer};
pub use self::place::Place;
pub use self::previous::{check_no_other_copy, check_other_jobs, why_missing};
pub use self::provisional::{awaits_error_exit, end_with_error};
pub use self::reading::name_readers;
pub use self::rivals::leftovers;
pub use self::routes::{Route, Routes};
