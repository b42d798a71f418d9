//! The catalog as three etcd members.
//!
//! `client` is the catalog, over a `channel` to each member, in the terms of `messages`. `launch`
//! starts a member, once `startup_check` has decided from everyone's `data` whether it may keep its own.

mod channel;
mod client;
mod data;
mod launch;
mod messages;
mod startup_check;

pub(crate) use client::Client;
pub(crate) use data::Data;
pub(crate) use launch::{identify, run};

/// Reads `bytes` as each thing that comes from etcd: a reply to a transaction, a list of members,
/// and a segment of its log. This is the fuzzer's way in.
pub fn decode_as_etcd(bytes: &[u8]) -> impl std::fmt::Debug {
    use messages::{ListMembers, Method, Transaction};
    (Transaction::reply(bytes), ListMembers::reply(bytes), data::Position::Blank.after(bytes))
}
