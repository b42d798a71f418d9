//! The checks. Each watches from outside, and takes no process's word for what it has done.

mod durable;
mod fences;
mod flat;
mod folder;
mod history;
mod loan;

pub use durable::check_durability;
pub use fences::{Fences, WatchedDisk};
pub use flat::FlatFiles;
pub use history::{Call, History, Image, check_promptness};
pub use loan::Loan;
