//! The bytes in files.

pub mod checked_file;
pub mod file_io;
pub mod layout;
pub mod leases;
pub mod readers;
pub mod shared_writes;
pub mod write_turn;
