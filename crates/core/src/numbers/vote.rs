//! The vote by which a process gets a number that its folder does not give it at that address.
//!
//! - A voter is in favour only if it reaches the claimant itself, at the address in its own cluster
//!   file. So it does not matter what either host takes that address to mean.
//! - A process that is [replaced](Standing::Replaced) has no vote. Nor has a copy of a server while
//!   that server answers.
//! - Newcomers, and the claimant itself, only add to a vote that others have begun, if there are others.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Identity, Standing};
use crate::catalog_log::{LogPosition, Policy};
use crate::quorum::Copies;
use crate::{Boot, ServerId};

/// What one process says about the server that has some number.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ballot {
    /// Who says so.
    pub voter: Identity,
    /// How far the voter's copy of the catalog has come.
    pub position: LogPosition,
    /// Where the voter's cluster file has that server.
    pub listed: Option<String>,
    /// The process that has just answered the voter there.
    pub reached: Option<Boot>,
}

/// What the servers say to a process that claims a number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Vote {
    /// The catalog is to give it the number.
    Granted,
    /// A quorum is in favour, but none of them is in service. That is so after all servers have been
    /// moved or restored, and also among copies that cannot reach the real ones.
    GrantedIfAlone,
    /// Most other servers have the number elsewhere.
    Refused,
    /// Too few have answered, or they disagree.
    Open,
}

impl Policy {
    /// Judges the claim to the number `server`. Several processes may have answered for one number.
    pub fn count_votes(
        &self,
        server: ServerId,
        claimant: &Identity,
        ballots: &[(ServerId, Ballot)],
    ) -> Vote {
        let quorums = self.quorums();
        let mut others = quorums.servers();
        others.remove(&server);
        let is_move = !self.has_at(server, &claimant.address);
        let (mut in_favour, mut against) = (BTreeSet::new(), BTreeSet::new());
        let mut best_backer = self.standing(server, claimant);
        for (voter, (standing, ballot)) in self.best_ballots(ballots) {
            if !others.contains(&voter) && (voter, standing) != (server, Standing::Holder) {
                continue;
            }
            let is_listed_elsewhere = ballot.listed.iter().any(|it| *it != claimant.address);
            if ballot.reached == Some(claimant.boot) {
                in_favour.insert(voter);
                best_backer = best_backer.max(standing);
            } else if ballot.reached.is_some() || is_move && is_listed_elsewhere {
                against.insert(voter);
            }
        }
        if 2 * (&against & &others).len() > others.len() {
            return Vote::Refused;
        }
        // Each of two rivals has its own vote, so on three servers both could have a quorum.
        let is_preferred = against.is_empty() || in_favour.len() > against.len();
        in_favour.insert(server);
        match best_backer {
            _ if !is_preferred || quorums.copies(&in_favour) < Copies::Durable => Vote::Open,
            Standing::Holder => Vote::Granted,
            Standing::Moved | Standing::StandIn => Vote::GrantedIfAlone,
            Standing::Newcomer if others.is_empty() => Vote::GrantedIfAlone,
            Standing::Newcomer | Standing::Replaced => Vote::Open,
        }
    }

    /// For each number, the ballot of the process that has the best right to speak for it.
    fn best_ballots<'a>(
        &self,
        ballots: &'a [(ServerId, Ballot)],
    ) -> BTreeMap<ServerId, (Standing, &'a Ballot)> {
        let ranked = ballots.iter().map(|(id, it)| (*id, (self.standing(*id, &it.voter), it)));
        let mut ranked = Vec::from_iter(ranked);
        ranked.retain(|(_, (standing, _))| *standing != Standing::Replaced);
        ranked.sort_by_key(|(_, (standing, _))| *standing);
        ranked.into_iter().collect()
    }
}
