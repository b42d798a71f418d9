//! Directories, and what their names stand for.

pub mod beneath;
pub mod client_cache;
pub mod dir_sync;
pub mod flush;
pub mod from_folder;
pub mod marks;
pub mod mount_check;
pub mod no_journal;
pub mod replace;
pub mod users_paths;
pub mod way;
