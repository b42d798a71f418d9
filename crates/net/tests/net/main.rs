//! The transport and the links on top of it, over real sockets.

#![allow(clippy::unwrap_used)]

mod buffers;
mod dialing;
mod frames;
mod links;
mod process;
mod relay;
mod rig;
mod sealing;
mod strangers;
