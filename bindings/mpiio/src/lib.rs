//! MPI-IO on Sheaf. An open file is a *draft*: the file's next version, which other jobs cannot
//! see. Closing the file commits the draft.
//!
//! This crate is the same for every MPI. The C files in `shim/` are compiled once for each: they
//! export the `MPI_File_` functions and call [`ffi`], and give this crate the functions in [`mpi`].
//!
//! The path of a write: [`datatype`] turns its MPI datatypes into [`layout`]s, which say where the
//! bytes lie. The [`view`] pairs the layout in the file with the layout in memory, to give *spans*:
//! runs of bytes that are contiguous in both. The spans go through the process's [`file_state`] to
//! the file's [`contents`], such as a [`draft`]. [`file`](mod@file) opens and closes the state and
//! the contents. All files share one [`budget`] for buffers.
//!
//! Above the file, a [`handle`] has the view, the file pointers and atomic mode. It leaves
//! nonblocking collective calls to the [`background`], and agrees with other ranks through the
//! [`hub`].
//!
//! Collective calls of tiny pieces use an [`exchange`] between the ranks.

mod background;
mod budget;
mod contents;
mod datatype;
mod draft;
mod error;
mod exchange;
mod external;
mod ffi;
mod file;
mod file_state;
mod handle;
mod hub;
mod layout;
mod mapped;
mod memory;
mod mpi;
mod routing;
mod user_buffer;
mod view;

use std::sync::OnceLock;

use sheaf::drafts::Session;

static SESSION: OnceLock<Result<Session, sheaf::SheafError>> = OnceLock::new();

/// The process's connection to the store. It is made when a `sheaf:` path is first used.
fn session() -> error::Result<&'static Session> {
    SESSION.get_or_init(Session::from_env).as_ref().map_err(|error| error.clone().into())
}

/// Waits for the cleanup that closed files have left running in the background, since the process
/// is about to end.
fn finish() {
    if let Some(Ok(session)) = SESSION.get() {
        session.wait_for_closes(0);
    }
}
