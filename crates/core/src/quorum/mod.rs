//! Which sets of servers are enough to hold a change of the catalog, or to verify a catalog.
//!
//! There is one rule: **every set that may verify shares a server with every set that may hold.** A
//! server follows only its own history, so that server exposes a catalog which has lost the change.
//!
//! - Failure domains are counted, and a domain counts if most of its servers do. So a rack that
//!   fails costs one vote, however many servers it has.
//! - A quorum is so large that two of them share more domains than parity covers. They then still
//!   share a server if that many come back with an old or an empty disk.
//! - But a quorum is never more than all but those domains, since work must go on without them. In
//!   such a small cluster two quorums share less, and [`Quorums::have_heard_enough`] makes up for
//!   it by not counting servers that have yet to catch up.
//!
//! A server cannot tell whether the disk that it starts from is old, or was emptied. It has *caught
//! up* once it has copied a verified catalog since it started.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalog_log::{History, LogPosition};
use crate::{Cluster, ServerId};

/// How safe a position of the catalog is, given the servers that have copied it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copies {
    /// The other servers could have a change that these lack.
    Few,
    /// The servers include a holder of every durable change.
    Quorum,
    /// A quorum, in more failure domains than parity covers. Only in a cluster without a domain to
    /// spare for each parity stripe is that more than any quorum.
    Durable,
}

/// Two servers whose histories differ, although either may have been reported to a job.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fork(pub ServerId, pub ServerId);

/// The quorums of one cluster.
pub struct Quorums {
    /// The servers in service, by failure domain.
    domains: Vec<Vec<ServerId>>,
    parity: u8,
}

impl Quorums {
    /// The quorums of the servers that `cluster` has in service, with the catalog's `parity`.
    pub fn new(cluster: &Cluster, parity: u8) -> Self {
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        cluster.in_service().for_each(|one| domains.entry(one.domain()).or_default().push(one.id));
        Self { domains: domains.into_values().collect(), parity }
    }

    /// Adds servers that the cluster file lacks, each as a failure domain of its own.
    pub fn with_unlisted(mut self, servers: &BTreeSet<ServerId>) -> Self {
        self.domains.extend(servers.iter().map(|server| vec![*server]));
        self
    }

    /// The servers in service.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.domains.iter().flatten().copied()
    }

    /// How many failure domains may be lost.
    fn losses(&self) -> usize {
        self.domains.len().saturating_sub(1).min(self.parity.into())
    }

    /// How many failure domains make a quorum.
    fn quorum(&self) -> usize {
        let (all, losses) = (self.domains.len(), self.losses());
        ((all + losses) / 2 + 1).min(all - losses).max(1)
    }

    /// How many failure domains make a change durable.
    fn durable(&self) -> usize {
        self.quorum().max(self.losses() + 1)
    }

    fn count(&self, counts: impl Fn(ServerId) -> bool) -> usize {
        let members = |domain: &[ServerId]| domain.iter().filter(|one| counts(**one)).count();
        self.domains.iter().filter(|domain| 2 * members(domain) > domain.len()).count()
    }

    /// How safe a position is that these `holders` have copied.
    pub fn copies(&self, holders: &BTreeSet<ServerId>) -> Copies {
        // This is asked after every reply, so the common answer is kept cheap.
        if holders.len() < self.quorum() {
            return Copies::Few;
        }
        match self.count(|server| holders.contains(&server)) {
            domains if domains >= self.durable() => Copies::Durable,
            domains if domains >= self.quorum() => Copies::Quorum,
            _ => Copies::Few,
        }
    }

    /// Whether any quorum includes a holder of every durable change, even if some disks are old.
    pub fn has_slack(&self) -> bool {
        self.quorum() + self.durable() > self.domains.len() + self.losses()
    }

    /// Whether every durable change is on one of the servers that have `answered`. Those that have
    /// not `caught_up` may have lost changes that they once held, in as many domains as parity
    /// covers.
    pub fn have_heard_enough(
        &self,
        answered: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> bool {
        let current = self.count(|id| answered.contains(&id) && caught_up.contains(&id));
        let answered = self.count(|id| answered.contains(&id));
        let reliable = current.max(answered.saturating_sub(self.losses()));
        answered >= self.quorum() && reliable + self.durable() > self.domains.len()
    }

    /// Whether the copies at these `positions` have every durable change even if some disks are
    /// old. Only then may a server that has more be overruled.
    pub fn overrule(&self, positions: &BTreeMap<ServerId, LogPosition>) -> bool {
        let with_copies =
            self.count(|server| positions.get(&server).is_some_and(|at| at.index > 0));
        with_copies + self.durable() > self.domains.len() + self.losses()
    }

    /// Whether a quorum answers and has no copy. That is so in a new cluster, but also after
    /// many disks were lost.
    pub fn is_new_cluster(&self, positions: &BTreeMap<ServerId, LogPosition>) -> bool {
        self.count(|server| positions.get(&server).is_some_and(|at| at.index == 0))
            >= self.durable()
    }

    /// A server whose history has forked from `best` in the same generation, with a change that may
    /// have been durable. Servers that have not `caught_up` may have lost it with an old disk.
    fn rival_of(
        &self,
        best: &History,
        histories: &BTreeMap<ServerId, History>,
        absent: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> Option<ServerId> {
        let is_rival = |rival: &History| {
            let Some(change) = rival.changes().find(|change| !best.may_include(*change)) else {
                return false;
            };
            let is_behind = |other: &History| {
                other.generation < rival.generation || rival.includes(other.position())
            };
            let has_change = |other: &History| other.may_include(change);
            let may_hold = |id| histories.get(&id).map_or(absent.contains(&id), has_change);
            let may_have_lost =
                |id| !caught_up.contains(&id) && histories.get(&id).is_some_and(is_behind);
            let with_old_disks = self.count(|id| may_hold(id) || may_have_lost(id));
            with_old_disks.min(self.count(may_hold) + self.losses()) >= self.durable()
        };
        let mut same_generation = histories.iter().filter(|(_, h)| h.generation == best.generation);
        same_generation.find(|(_, history)| is_rival(history)).map(|(id, _)| *id)
    }

    /// The server whose copy a recovery should use, of those that have these `histories`. It has
    /// every change that may be durable, given that the `absent` may hold anything, and that those
    /// which have not `caught_up` may have old disks.
    ///
    /// # Errors
    /// If no copy has them all. Histories fork when a restored catalog is followed while a server
    /// is away with a change that was not yet durable.
    ///
    /// # Panics
    /// If there are no histories.
    pub fn best_copy(
        &self,
        histories: &BTreeMap<ServerId, History>,
        absent: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> Result<ServerId, Fork> {
        let may_be_durable = |holds: &dyn Fn(&History) -> bool| {
            let may_hold = |server| match histories.get(&server) {
                Some(history) => history.index == 0 || holds(history),
                None => absent.contains(&server),
            };
            self.count(may_hold) >= self.durable()
        };
        // Each change, with its holder in the latest generation.
        let mut changes = BTreeMap::new();
        for (server, history) in histories {
            for change in history.changes() {
                let holder = changes.entry(change).or_default();
                *holder = (history.generation, *server).max(*holder);
            }
        }
        changes.retain(|&change, _| may_be_durable(&|history| history.may_include(change)));
        let holder_of_more = |history: &History| {
            // A recovery that was acted on has already chosen among the earlier generations.
            let is_settled = may_be_durable(&|other| other.generation >= history.generation);
            let lacks = |(change, (generation, _)): &(&_, &(u64, _))| {
                !(history.may_include(**change) || is_settled && *generation < history.generation)
            };
            changes.iter().find(lacks).map(|(_, (_, holder))| *holder)
        };
        let rank = |(server, history): (&ServerId, &History)| {
            let other = holder_of_more(history);
            (other.is_none(), history.generation, history.index, *server, other)
        };
        let (.., best, other) = histories.iter().map(rank).max().expect("a server has answered");
        let rival = |history| self.rival_of(history, histories, absent, caught_up);
        let Some(other) = other.or_else(|| rival(&histories[&best])) else { return Ok(best) };
        // A shorter side of the fork will do if only that one can have been durable.
        let will_do = |history| holder_of_more(history).is_none() && rival(history).is_none();
        let sides = histories.iter().filter(|(_, h)| h.generation == histories[&best].generation);
        let side = sides.filter(|(_, history)| will_do(history)).max_by_key(|(_, h)| h.index);
        side.map(|(server, _)| *server).ok_or(Fork(best, other))
    }
}

#[cfg(test)]
mod tests;
