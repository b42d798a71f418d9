//! One server has each number: the process that listens at the address in the catalog's [`Policy`].
//!
//! A host that was given up for dead may return, with its old folder and its old cluster file. A job
//! that has that file too would put stripes on it, where nobody else looks for them. So:
//!
//! - Every confirmation states the address at which its server listens. A commit counts it only if,
//!   in the same swap, the catalog has that server in service at that address.
//! - A number moves to another address by the cluster files of a quorum, as the list of servers does.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalog_log::Policy;
use crate::quorum::Copies;
use crate::{ServerId, SheafError, Status};

/// The servers that have confirmed a commit's parts, each with the address that it stated.
pub type Confirmers = BTreeSet<(ServerId, String)>;

/// How often a save has its parts confirmed anew, because a confirmer left service before the swap.
pub const RECONFIRMATIONS: u32 = 3;

const OUT_OF_SERVICE: &str =
    "was retired or replaced after it had confirmed its stripes. Save again";

/// Whether `error` is a refusal of [`Policy::require_in_service`].
pub fn is_out_of_service(error: &SheafError) -> bool {
    error.status == Status::Unavailable && error.message.ends_with(OUT_OF_SERVICE)
}

/// What the servers' cluster files say to a process that claims a number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Vote {
    /// The catalog is to have the number at its address.
    Granted,
    /// Most other servers have the number elsewhere.
    Refused,
    /// Too few have answered, or they disagree.
    Open,
}

impl Policy {
    /// Whether the process at `address` has the number `server`, in service or not.
    pub fn has_at(&self, server: ServerId, address: &str) -> bool {
        self.addresses.get(&server).is_some_and(|recorded| recorded == address)
    }

    /// Those of the `confirmers` that are retired or replaced, or have yet to join.
    pub fn out_of_service(&self, confirmers: &Confirmers) -> BTreeSet<ServerId> {
        let listed = BTreeSet::from_iter(self.roster.servers());
        let serves = |server, address| listed.contains(server) && self.has_at(*server, address);
        let out = confirmers.iter().filter(|(server, address)| !serves(server, address));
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

    /// Judges the claim of the process at `address` to the number `server`. The `listings` say where
    /// each server's cluster file has that number.
    pub fn count_votes(
        &self,
        server: ServerId,
        address: &str,
        listings: &BTreeMap<ServerId, String>,
    ) -> Vote {
        let quorums = self.quorums();
        let mut others = quorums.servers();
        others.remove(&server);
        let voters = others.iter().filter(|voter| listings.contains_key(voter));
        let (mut in_favour, against): (BTreeSet<_>, BTreeSet<ServerId>) =
            voters.partition(|voter| listings[voter] == address);
        if 2 * against.len() > others.len() {
            return Vote::Refused;
        }
        // Each of two rivals has its own vote, so on three servers both could have a quorum.
        let is_preferred = against.is_empty() || in_favour.len() > against.len();
        in_favour.insert(server);
        match is_preferred && quorums.copies(&in_favour) == Copies::Durable {
            true => Vote::Granted,
            false => Vote::Open,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    /// The vote on the claim of "new" to the number 0, if the first few others have it at `listed`.
    fn vote(servers: u16, listed: &[&str]) -> Vote {
        let listings = (1..).map(ServerId).zip(listed.iter().map(|it| (*it).to_owned())).collect();
        Policy::of(&cluster(servers, 0)).count_votes(ServerId(0), "new", &listings)
    }

    #[test]
    fn a_number_moves_only_by_the_files_of_a_quorum() {
        assert_eq!(vote(1, &[]), Vote::Granted);
        assert_eq!(vote(4, &["new"]), Vote::Open);
        assert_eq!(vote(4, &["new", "new", "old"]), Vote::Granted);
        assert_eq!(vote(4, &["old"]), Vote::Open);
        assert_eq!(vote(4, &["new", "old", "old"]), Vote::Refused);
    }

    #[test]
    fn a_claimant_does_not_break_a_tie_with_its_own_vote() {
        assert_eq!(vote(3, &["new"]), Vote::Granted);
        assert_eq!(vote(3, &["new", "old"]), Vote::Open);
    }

    #[test]
    fn a_confirmation_counts_only_from_a_listed_server_at_its_recorded_address() {
        let mut file = cluster(4, 0);
        file.servers[3].retired = true;
        let policy = Policy::of(&file);
        let mut confirmers = Confirmers::from_iter(policy.addresses.clone());
        confirmers.insert((ServerId(1), "elsewhere".into()));
        assert_eq!(policy.out_of_service(&confirmers), [1, 3].map(ServerId).into());
    }
}
