//! The real server, asked over links: on a virtual clock and a disk in memory, and then for real.

#![allow(clippy::unwrap_used)]

mod aside;
mod capacity;
mod copy;
mod crashes;
mod damage;
mod failed_disks;
mod fences;
mod folder;
mod format;
mod real;
mod resuming;
mod rig;
mod sealing;
mod stalls;
mod writing;
