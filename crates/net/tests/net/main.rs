//! The transport and the links on top of it, over real sockets.

#![allow(clippy::unwrap_used, dead_code)]

mod frames;
mod rig;
