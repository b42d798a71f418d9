//! The catalog as three etcd members.
//!
//! `client` implements the catalog, by sending `messages` over a `channel` to each member. `launch`
//! starts a member. Before that, `startup_check` compares the `data` of all members, and decides
//! whether this one may keep its own. Afterwards, `supervise` ends an etcd that is left behind.

mod channel;
mod client;
mod compaction;
mod data;
mod lagging_leader;
mod launch;
mod messages;
mod startup_check;
mod supervise;

pub(crate) use client::EtcdClient;
pub(crate) use data::EtcdData;
pub(crate) use launch::{identify, run};

/// Reads `bytes` as each thing that comes from etcd: a reply to a transaction, a list of members,
/// and a segment of its log. The fuzzer calls this.
pub fn decode_as_etcd(bytes: &[u8]) -> impl std::fmt::Debug {
    use messages::{ListMembers, Method, Transaction};
    let position = data::position_after(sheaf_core::etcd_start::RaftPosition::Blank, bytes);
    (Transaction::reply(bytes), ListMembers::reply(bytes), position)
}
