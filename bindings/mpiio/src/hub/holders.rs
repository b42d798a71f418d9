//! How a rank gets the collective writes that the others of its file still hold. Each has a hub for that.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sheaf::SheafError;
use sheaf_file::{Comm, HeldPart, Holders};

use super::connection::{HubConnection, HubRequest, Invitation};
use super::peers::unavailable;
use super::state::HubState;
use super::{can_reach, invite, is_one_machine};

struct HubHolders {
    rank: u32,
    others: Vec<Invitation>,
    /// The others are answered for as long as this exists.
    _served: Arc<Mutex<HubState>>,
}

/// Collective. Gives nothing, on all ranks, unless each can reach all the others.
pub fn connect_holders(comm: Comm, own: Weak<HeldPart>) -> Option<Box<dyn Holders>> {
    let is_one_machine = is_one_machine(comm);
    let served = Arc::new(Mutex::new(HubState::for_held_part(own)));
    let own = invite(&served, comm.size, is_one_machine).ok();
    let mut others = comm.gather(own.unwrap_or_default());
    // Ranks that ask at once then begin with different holders.
    others.rotate_left(comm.rank as usize);
    others.remove(0);
    // Any rank could still be stopped from listening, so the next is tried even on one machine.
    let tried = if is_one_machine { &others[..1] } else { &others[..] };
    let is_cut_off = own.is_none() || !tried.iter().all(|other| can_reach(*other, comm.rank));
    let holders = HubHolders { rank: comm.rank, others, _served: served };
    (!comm.any(is_cut_off)).then(|| Box::new(holders) as _)
}

impl Holders for HubHolders {
    fn ask_all(&self, message: &[u8]) -> Result<Vec<Vec<u8>>, SheafError> {
        let ask = |other: &Invitation| {
            // It hangs up each time, or every rank would keep a descriptor for every other.
            let invitation = Invitation { has_room_for_all: 0, ..*other };
            let mut connection = HubConnection::new(invitation, self.rank);
            let answer = connection.ask(HubRequest::Held, message);
            connection.rest();
            answer.map_err(unavailable)
        };
        self.others.iter().map(ask).collect()
    }
}
