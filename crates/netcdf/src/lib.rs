//! Named arrays to and from netCDF files.
//!
//! An [`Export`] says where each byte of a checkpoint belongs in a file of the format CDF-5, so any number of
//! processes can write that side by side. An [`Import`] gives any range of the checkpoint that a file stands for.
//! The classic formats are read here. netCDF-4 is read by the netCDF library and its HDF5, which are loaded only then.

mod attributes;
mod classic;
mod dataset;
mod export;
mod import;
mod library;
#[cfg(test)]
mod tests;

pub use dataset::LeftOut;
pub use export::Export;
pub use import::{Import, MAGIC_BYTES, is_netcdf};
