//! How the ranks of an HDF5 file claim and recall ranges. Rank zero's hub keeps the claims, and each
//! rank has a hub of its own for recalls.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf::drafts::ByteRange;
use sheaf::{SheafError, Status};
use sheaf_file::{Comm, Peers, SharedState};
use sheaf_net::os::{descriptor_limit, raise_descriptor_limit};

use super::connection::{HubConnection, HubRequest, Invitation};
use super::state::HubState;
use super::{Hub, invite, network_stack};
use crate::error::Error;

/// How many of the ranks that it has recalled from a rank stays connected to.
const MOST_KEPT: usize = 4;
/// So many connections fit beside what a program has open under the usual soft limit.
const FEW_DESCRIPTORS: u64 = 128;

pub struct HubPeers {
    /// Not the handle's, whose locks are those of atomic mode.
    claims: Hub,
    has_turn: bool,
    own: Invitation,
    /// Recalls are answered for as long as this exists.
    _served: Arc<Mutex<HubState>>,
    _descriptors: Descriptors,
    /// By their addresses, the one that was used last first.
    holders: VecDeque<(Vec<u8>, HubConnection)>,
}

impl HubPeers {
    /// Collective. Gives nothing, on all ranks, if any cannot listen or cannot reach rank zero.
    pub fn connect(comm: Comm, state: &SharedState) -> Option<Self> {
        let mut claims = Hub::new(comm);
        let descriptors = Descriptors::count(if comm.rank == 0 { comm.size.into() } else { 0 });
        if comm.any(descriptors.are_scarce()) {
            let invitation = Invitation { has_room_for_all: 0, ..claims.invitation };
            claims.connection = HubConnection::new(invitation, comm.rank);
        }
        let is_one_machine = comm.all_have(network_stack());
        let served = Arc::new(Mutex::new(HubState::for_recalls(Arc::downgrade(state))));
        let own = invite(&served, comm.size, is_one_machine).ok();
        if comm.any(own.is_none() || !claims.greet()) {
            return None;
        }
        Some(Self {
            claims,
            has_turn: false,
            own: own?,
            _served: served,
            _descriptors: descriptors,
            holders: VecDeque::new(),
        })
    }
}

/// The connections that one open has to this process, counted among those of all opens.
struct Descriptors(u64);

static DESCRIPTORS: AtomicU64 = AtomicU64::new(0);

impl Descriptors {
    fn count(connections: u64) -> Self {
        // Left to fill the usual soft limit, they would fail the program's own calls.
        if DESCRIPTORS.fetch_add(connections, Relaxed) + connections > FEW_DESCRIPTORS {
            raise_descriptor_limit();
        }
        Self(connections)
    }

    fn are_scarce(&self) -> bool {
        self.0 > 0 && DESCRIPTORS.load(Relaxed) > descriptor_limit() / 4
    }
}

impl Drop for Descriptors {
    fn drop(&mut self) {
        DESCRIPTORS.fetch_sub(self.0, Relaxed);
    }
}

pub fn unavailable(error: Error) -> SheafError {
    Status::Unavailable.because(error.message.unwrap_or_default())
}

impl Peers for HubPeers {
    fn address(&self) -> Vec<u8> {
        bytemuck::bytes_of(&self.own).to_vec()
    }

    fn ask(&mut self, message: &[u8]) -> Result<Vec<u8>, SheafError> {
        // Rank zero queues too. With a short cut it would overtake writes that were begun long before.
        let answer = self.claims.connection.ask(HubRequest::Claim, message);
        if !self.has_turn {
            self.claims.connection.rest();
        }
        answer.map_err(unavailable)
    }

    fn recall(&mut self, address: &[u8], message: &[u8]) -> Result<Vec<u8>, SheafError> {
        let kept = self.holders.iter().position(|(other, _)| other == address);
        let mut connection = match kept.and_then(|index| self.holders.remove(index)) {
            Some((_, connection)) => connection,
            None => HubConnection::new(bytemuck::pod_read_unaligned(address), self.claims.rank),
        };
        let answer = connection.ask(HubRequest::Recall, message);
        connection.rest();
        self.holders.push_front((address.to_vec(), connection));
        self.holders.truncate(MOST_KEPT);
        answer.map_err(unavailable)
    }

    fn begin_turn(&mut self, range: ByteRange, writes: bool) -> Result<(), SheafError> {
        self.claims.lock(range.start..range.end, writes).map_err(unavailable)?;
        self.has_turn = true;
        Ok(())
    }

    fn end_turn(&mut self) -> Result<(), SheafError> {
        self.has_turn = false;
        self.claims.unlock().map_err(unavailable)
    }
}
