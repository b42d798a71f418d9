//! The checks. Each watches from outside, and takes no process's word for what it has done.

mod durable;
mod fences;
mod flat;
mod folder;
mod history;
mod loan;
mod repaired;
mod rot;
mod users_files;

pub use durable::{check_durability, read_after_losses};
pub use fences::{Fences, WatchedDisk};
pub use flat::FlatFiles;
pub use folder::{check_copy, examine, read_back};
pub use history::{Call, History, Image, check_promptness};
pub use loan::Loan;
pub use repaired::note_repairs;
pub use rot::Rot;
pub use users_files::UsersFiles;
