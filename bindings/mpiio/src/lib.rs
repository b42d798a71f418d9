//! MPI-IO on Sheaf: it translates MPI's calls for [`sheaf_file`], which keeps the promises.
//!
//! This crate is the same for every MPI. The C files in `shim/` are compiled once for each: they
//! export the `MPI_File_` functions and call [`ffi`], and give this crate the functions in [`mpi`].
//!
//! The path of a write: [`datatype`] turns its MPI datatypes into [`layout`]s, which say where the
//! bytes lie. The [`view`] pairs the layout in the file with the layout in memory, to give *spans*:
//! runs of bytes that are contiguous in both. Those go to the [`file`](mod@file).
//!
//! Above the file, a [`handle`] has the view, the file pointers and atomic mode. It leaves
//! nonblocking collective calls to the [`background`], and agrees with other ranks through the
//! [`hub`]. Without a hub, such a call ends in an [`agreement`].
//!
//! No module may import one that imports it, however indirectly. `tests/imports.rs` checks that.

mod addresses;
mod agreement;
mod background;
mod datatype;
mod ending;
mod error;
mod external;
mod ffi;
mod file;
mod handle;
mod hub;
mod layout;
mod looks;
mod mpi;
mod path_writes;
mod routes;
mod routing;
mod settings;
mod unwind;
mod user_buffer;
mod view;
