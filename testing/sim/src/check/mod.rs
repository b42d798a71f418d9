//! The checks. Each watches from outside, and takes no process's word for what it has done.

mod aftermath;
mod durable;
mod fences;
mod flat;
mod folder;
mod history;
mod loan;

pub use aftermath::check_aftermath;
pub use durable::check_durability;
pub use fences::{Fences, WatchedDisk};
pub use flat::FlatFiles;
pub use folder::check_aftermath as check_folder_aftermath;
pub use history::{Call, History, check_promptness};
pub use loan::Loan;
