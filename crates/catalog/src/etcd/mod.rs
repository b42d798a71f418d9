//! The catalog as three etcd members.
//!
//! `client` is the catalog, over a `channel` to each member, in the terms of `messages`. `launch`
//! starts a member, once `muster` has decided from everyone's `data` whether it may keep its own.

mod channel;
mod client;
mod data;
mod launch;
mod messages;
mod muster;

pub(crate) use client::Client;
pub(crate) use data::Data;
pub(crate) use launch::{identify, run};
