//! One server has each number: the process that the catalog's [`Policy`] names.
//!
//! A host that was given up for dead may return, with its old folder, its old cluster file and even
//! its successor's name. A folder may be copied. A job would put stripes there, where nobody else
//! looks for them. So:
//!
//! - The catalog records the address and the [`Boot`] of each number's holder, and so does the holder's folder.
//! - A process that starts from that folder, at that address, takes the number over. That ends the
//!   right of every other copy of the folder.
//! - Any other process needs a [vote](Policy::count_votes).
//! - Every confirmation states its process's [`Identity`]. A commit counts it only if, in the same
//!   swap, the catalog has that process in service, or one that has followed it by restarts alone.

#[cfg(test)]
mod tests;
mod vote;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::vote::{Ballot, Vote};
use crate::catalog_log::Policy;
use crate::{Boot, ServerId, SheafError, Status};

/// The servers that have confirmed a commit's parts, each as it has described itself.
pub type Confirmers = BTreeSet<(ServerId, Identity)>;

/// What to tell an operator about servers that are [replaced](Standing::Replaced).
pub const HOW_TO_REINSTATE: &str = "Leave replaced servers off, and use an up-to-date cluster file. \
     If their successors are gone for good, start an empty catalog, and run `sheaf recover`";

/// How often a save has its parts confirmed anew, because a confirmer left service before the swap.
pub const RECONFIRMATIONS: u32 = 3;

const OUT_OF_SERVICE: &str =
    "was retired or replaced after it had confirmed its stripes. Save again";

/// Whether `error` is a refusal of [`Policy::require_in_service`].
pub fn is_out_of_service(error: &SheafError) -> bool {
    error.status == Status::Unavailable && error.message.ends_with(OUT_OF_SERVICE)
}

/// The process that has a number.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// Where it listens.
    pub address: String,
    /// Absent if the number is [vacant](Policy::is_vacant).
    pub boot: Option<Boot>,
}

/// Who a server's process is.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// Where it listens.
    pub address: String,
    /// This run of the process.
    pub boot: Boot,
    /// The last holder of its number that has used its folder.
    pub folder: Option<Holder>,
    /// Its [tenure](Policy::tenures), if it was the holder when it last read the catalog.
    pub tenure: Option<Boot>,
}

/// What right a process has to a number, the least first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It is at another address, and the number has passed on since its folder was used or copied.
    Replaced,
    /// It is at another address, with a folder that never had the number.
    Newcomer,
    /// It states the holder's address, and has an empty or an earlier folder.
    StandIn,
    /// It is at another address, with the holder's folder or a copy of that.
    Moved,
    /// It is the holder, or has been started in its place.
    Holder,
}

impl Policy {
    /// Whether the number `server` is at `address`, in service or not.
    pub fn has_at(&self, server: ServerId, address: &str) -> bool {
        self.addresses.get(&server).is_some_and(|recorded| recorded == address)
    }

    /// Whether any process at its address may take the number `server`. That is so until the first
    /// has done so, and after the operator has given the server up.
    pub fn is_vacant(&self, server: ServerId) -> bool {
        !self.boots.contains_key(&server)
    }

    /// Who has the number `server`.
    pub fn holder(&self, server: ServerId) -> Option<Holder> {
        let address = self.addresses.get(&server)?.clone();
        Some(Holder { address, boot: self.boots.get(&server).copied() })
    }

    /// Makes `process` the holder of the number `server`.
    pub fn give_number(&mut self, server: ServerId, process: &Identity) {
        let has_folder =
            !self.is_vacant(server) && self.standing(server, process) >= Standing::Moved;
        if self.tenures.contains_key(&server) && !has_folder {
            self.losses = self.losses.saturating_add(1);
        }
        if self.is_vacant(server) || !self.counts_on(server, process) {
            self.tenures.insert(server, process.boot);
        }
        self.addresses.insert(server, process.address.clone());
        self.boots.insert(server, process.boot);
    }

    /// As [`Self::give_number`], in a recovery. If that moves the number, the operator has given up
    /// whatever its former host has beyond the backup.
    pub fn restore_number(&mut self, server: ServerId, process: &Identity) {
        if !self.has_at(server, &process.address) {
            self.abandoned.extend(self.tenures.get(&server));
        }
        self.give_number(server, process);
    }

    /// Whether the operator has given up the host that has the number `server` by an `other` policy.
    pub fn has_given_up(&self, server: ServerId, other: &Self) -> bool {
        self.is_vacant(server)
            || other.tenures.get(&server).is_some_and(|tenure| self.abandoned.contains(tenure))
    }

    /// Whether every server in service that is not among those `left` has been given up, or has never run.
    pub fn has_given_up_all_but(&self, left: &BTreeSet<ServerId>) -> bool {
        self.quorums().servers().difference(left).all(|server| self.is_vacant(*server))
    }

    /// The right of `process` to the number `server`.
    pub fn standing(&self, server: ServerId, process: &Identity) -> Standing {
        let is_holder = |boot| self.is_vacant(server) || self.boots.get(&server).copied() == boot;
        let is_current = |it: &Holder| self.has_at(server, &it.address) && is_holder(it.boot);
        let has_folder = process.folder.as_ref().is_some_and(is_current);
        match self.has_at(server, &process.address) {
            true if has_folder || is_holder(Some(process.boot)) => Standing::Holder,
            true => Standing::StandIn,
            // An earlier version recorded no addresses.
            false if has_folder || self.addresses.is_empty() => Standing::Moved,
            false if process.folder.is_none() || self.holder(server).is_none() => {
                Standing::Newcomer
            }
            false => Standing::Replaced,
        }
    }

    /// Whether `process` speaks for the number `server`.
    pub fn counts_on(&self, server: ServerId, process: &Identity) -> bool {
        self.standing(server, process) == Standing::Holder
    }

    /// Whether the number `server` has left the address at which the folder of `process` had it. A
    /// server's copy of the catalog can tell that, although it may lack the others' latest starts.
    pub fn has_moved_away_from(&self, server: ServerId, process: &Identity) -> bool {
        self.standing(server, process) == Standing::Replaced
            && process.folder.as_ref().is_some_and(|it| !self.has_at(server, &it.address))
    }

    /// Those of the `confirmers` that are retired or replaced, or have yet to join.
    pub fn out_of_service(&self, confirmers: &Confirmers) -> BTreeSet<ServerId> {
        let listed = BTreeSet::from_iter(self.roster.servers());
        let serves = |server, process: &Identity| {
            // A restart loses nothing that was confirmed. Otherwise no save could commit while servers restart in turn.
            let is_same_tenure =
                process.tenure.is_some_and(|it| self.tenures.get(server) == Some(&it));
            listed.contains(server) && (is_same_tenure || self.counts_on(*server, process))
        };
        let out = confirmers.iter().filter(|(server, process)| !serves(server, process));
        out.map(|(server, _)| *server).collect()
    }

    /// Checks that a commit may count on the `confirmers`.
    ///
    /// # Errors
    /// If one of them is [out of service](Self::out_of_service).
    pub fn require_in_service(&self, confirmers: &Confirmers) -> Result<(), SheafError> {
        let Some(server) = self.out_of_service(confirmers).pop_first() else { return Ok(()) };
        Err(Status::Unavailable.because(format!("server {server} {OUT_OF_SERVICE}")))
    }
}
