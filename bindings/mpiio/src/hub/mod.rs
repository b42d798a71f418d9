//! Agreeing without MPI: the shared file pointer, the locks of atomic mode, claims, and nonblocking calls.
//!
//! Each of those needs an answer while other ranks are computing, or on a thread that may not call
//! MPI. So rank zero of a file has a thread, the hub, to which the others connect if they need it.
//! The hub stores nothing that outlasts the open. Bulk data does not pass through it.

mod connection;
mod holders;
mod peers;
mod service;
mod state;
mod wire;

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_file::{Comm, Counter};
use sheaf_net::os::{descriptor_limit, ip_for_job, variables};

pub use self::connection::{Endpoint, HubConnection, HubRequest};
use self::connection::{HubSecret, Invitation};
pub use self::holders::connect_holders;
pub use self::peers::HubPeers;
use self::state::HubState;
pub use self::state::number;
pub use self::wire::random_bytes;
use crate::error::{Class, Result};

/// One rank's access to the hub of one open file.
pub struct Hub {
    invitation: Invitation,
    rank: u32,
    /// Whether every rank can have a connection for nonblocking calls.
    serves_calls: bool,
    connection: HubConnection,
    /// The hub's state, which only rank zero has.
    own: Option<Arc<Mutex<HubState>>>,
}

impl Hub {
    /// Collective. If rank zero cannot listen, only the calls that need the hub fail.
    pub fn new(comm: Comm) -> Self {
        let own = (comm.rank == 0).then(|| Arc::new(Mutex::new(HubState::new(comm.size))));
        let is_one_machine = is_one_machine(comm);
        let offered = own.as_ref().filter(|_| comm.size > 1);
        let invite = || offered.and_then(|group| invite(group, comm.size, is_one_machine).ok());
        let invitation = comm.broadcast(invite().unwrap_or_default());
        // Once nonblocking calls have begun, the ranks could not agree to do without the hub.
        let serves_calls = invitation.has_room_for_all != 0
            && (is_one_machine || !comm.any(!can_reach(invitation, comm.rank)));
        Self {
            invitation,
            serves_calls,
            rank: comm.rank,
            connection: HubConnection::new(invitation, comm.rank),
            own,
        }
    }

    /// Says whether the hub can be reached, and connects ahead of the first request.
    fn greet(&mut self) -> bool {
        let is_reached = can_reach(self.invitation, self.rank)
            && self.connection.ask(HubRequest::Idle, &[]).is_ok();
        self.connection.rest();
        is_reached
    }

    /// Moves the shared pointer, and says how far it had moved in this `epoch` before.
    pub fn advance(&mut self, epoch: u64, by: u64) -> Result<u64> {
        match &self.own {
            Some(group) => Ok(group.lock().advance(epoch, by)),
            None => {
                let before = self.connection.ask(HubRequest::Advance { epoch, by }, &[])?;
                self.connection.rest();
                Ok(number(&before))
            }
        }
    }

    /// Does `work` while no other rank writes those bytes or, if this one `writes`, reads them.
    pub fn locked<T>(
        &mut self,
        bytes: Range<u64>,
        writes: bool,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.lock(bytes, writes)?;
        let result = work();
        self.unlock().and(result)
    }

    fn lock(&mut self, Range { start, end }: Range<u64>, writes: bool) -> Result<()> {
        let lock = match writes {
            true => HubRequest::LockToWrite { start, end },
            false => HubRequest::LockToRead { start, end },
        };
        self.connection.ask(lock, &[]).map(drop)
    }

    fn unlock(&mut self) -> Result<()> {
        let was_held = number(&self.connection.ask(HubRequest::Unlock, &[])?) != 0;
        self.connection.rest();
        Class::IO.unless(was_held, "a call has lost its lock, with its connection to rank 0")
    }

    /// Collective. A count that outlasts the handle. Either all ranks get it, or none.
    pub fn counter(&self, comm: Comm) -> Option<Counter> {
        if !self.serves_calls && comm.any(!can_reach(self.invitation, self.rank)) {
            return None;
        }
        let own = self.own.clone();
        // It hangs up each time, or rank zero would keep a descriptor for every reader of every file.
        let invitation = Invitation { has_room_for_all: 0, ..self.invitation };
        let mut connection = HubConnection::new(invitation, self.rank);
        Some(Box::new(move |by| match &own {
            Some(group) => Ok(group.lock().count(by)),
            None => {
                let before = connection.ask(HubRequest::Count { by }, &[]);
                connection.rest();
                before.map(|before| number(&before)).map_err(peers::unavailable)
            }
        }))
    }

    /// A second connection, for nonblocking calls. Either all ranks get one, or none.
    pub fn connection_for_calls(&self) -> Option<HubConnection> {
        self.serves_calls.then(|| HubConnection::new(self.invitation, self.rank))
    }
}

/// Whether this process can reach a hub. It tries each address once, however many files it opens.
fn can_reach(invitation: Invitation, rank: u32) -> bool {
    static TRIED: Mutex<Vec<(Endpoint, bool)>> = Mutex::new(Vec::new());
    let known = TRIED.lock().iter().find(|(tried, _)| *tried == invitation.endpoint).copied();
    known.map(|(_, is_reached)| is_reached).unwrap_or_else(|| {
        let is_reached = HubConnection::new(invitation, rank).probe();
        TRIED.lock().push((invitation.endpoint, is_reached));
        is_reached
    })
}

/// A number that is the same in all the processes that share a loopback interface. It is not kept,
/// since a process that is short of descriptors for a moment gets a wrong one.
fn network_stack() -> u64 {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    let namespace = std::fs::read_link("/proc/self/ns/net").ok();
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").ok();
    xxhash_rust::xxh3::xxh3_64(format!("{boot:?}{namespace:?}{host:?}").as_bytes())
}

/// Collective. Whether all the ranks share a loopback interface.
pub fn is_one_machine(comm: Comm) -> bool {
    comm.all_have(network_stack())
}

/// Where a rank listens for others.
pub fn listening_ip(is_one_machine: bool) -> io::Result<IpAddr> {
    if is_one_machine {
        return Ok(Ipv4Addr::LOCALHOST.into());
    }
    let interface = variables::parsed(&variables::environment, "SHEAF_INTERFACE");
    ip_for_job(interface.map_err(|error| io::Error::other(error.message))?.as_ref())
}

fn invite(group: &Arc<Mutex<HubState>>, size: u32, is_one_machine: bool) -> io::Result<Invitation> {
    let ip = listening_ip(is_one_machine)?;
    // A value that makes no sense turns nothing off.
    let is_trusted =
        is_one_machine || variables::trusts_network(&variables::environment) == Ok(true);
    let secret: HubSecret = wire::random_bytes()?;
    let (address, key) = service::offer(ip, !is_trusted, secret, group)?;
    // Rank zero may need four descriptors for each rank. Require twice that, to leave as many for
    // the program and for the calls themselves.
    let has_room_for_all = (u64::from(size) <= descriptor_limit() / 8).into();
    Ok(Invitation { endpoint: address.into(), has_room_for_all, key, secret })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secret_lets_a_rank_in_and_its_lock_ends_with_its_connection() {
        let group = Arc::new(Mutex::new(HubState::new(2)));
        let invitation = invite(&group, 2, true).expect("loopback is there");
        let lock = HubRequest::LockToWrite { start: 0, end: 1 };
        let guessed = Invitation { secret: HubSecret::default(), ..invitation };
        assert!(HubConnection::new(guessed, 1).ask(lock, &[]).is_err());
        for rank in 0..2 {
            assert!(HubConnection::new(invitation, rank).ask(lock, &[]).is_ok());
        }
    }
}
