//! What is stored: golden files, later versions' bytes, and hostile ones.
#![allow(clippy::unwrap_used)]

mod golden;
mod limits;
mod samples;
mod versions;
