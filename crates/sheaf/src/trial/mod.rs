//! Two other ways for a leader to get its ranks' bytes, on trial against the socket.
//!
//! `SHEAF_INSIDE=shared` or `readv` chooses one. Where it cannot be set up, the socket is used.

#![allow(unsafe_code)]

pub mod reach;
pub mod tray;

/// Whether the way called `name` is on trial.
pub fn is_chosen(name: &str) -> bool {
    std::env::var("SHEAF_INSIDE").is_ok_and(|chosen| chosen == name)
}
