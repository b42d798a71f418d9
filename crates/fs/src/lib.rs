//! The file system: the bytes in files, their names, and the rights to them.
//!
//! The folder backend is written against [`FileSystem`]. A real folder is one and the simulator's is
//! another, so the simulator runs the code that ships.

mod attribute;
mod data;
mod driver;
mod durable;
mod file_system;
mod folder;
mod names;
mod rights;
mod signpost;
mod site;
mod sys;

pub use data::checked_file::CheckedFile;
pub use data::crowded::CROWD;
pub use data::file_io::has_large_sectors;
pub use data::leases::has_writers;
pub use data::shared_writes::SharedWrites;
pub use data::{Data, OpenMode, Readers};
pub use driver::{file_system, simulated_mount};
pub use durable::{DirCalls, ReadBack, make_names_durable, make_names_durable_to_read};
pub use file_system::{
    FileSystem, OpenFile, if_present, is_full, may_be_bad_medium, parent_dir, path_in, within_from,
};
pub use names::client_cache::{find_lost_names, is_coherent, is_on_local_disk};
pub use names::dir_sync::sync_dir;
pub use names::marks::{mark_of, stamp_of};
pub use names::{FileKind, Names};
pub use rights::heir::Heir;
pub use rights::privacy::pass_on_rights;
pub use rights::private_dir::make_private_dir;
pub use rights::unmapped::is_own_path;
pub use rights::{LateRights, MissedRights, Rights, TakenRights};
pub use signpost::{Signpost, SignpostText};
pub use site::{check_from, open_site};
