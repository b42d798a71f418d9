//! The client against stand-ins for servers, on a virtual clock.

#![allow(clippy::unwrap_used)]

mod busy_servers;
mod catalog_away;
mod fencing;
mod hedging;
mod hung_disks;
mod rebuilding;
mod rig;
mod streaming;
