//! Which sets of servers are enough to hold a change of the catalog, or to verify a catalog.
//!
//! A change is *durable* once a set of servers that may hold it has copied it. The needs are:
//!
//! 1. **Every set that may verify shares a reliable server with every set that may hold.** A server
//!    follows only its own history, so that server exposes a catalog which has lost the change.
//! 2. **Any two sets that may hold share a server**, so two histories cannot both be durable.
//! 3. **A durable change outlives the loss of as many whole failure domains as parity covers.**
//! 4. **Work goes on after any loss within one failure domain**, if enough domains have a server
//!    left for need 3. With a domain to spare, it goes on after any loss that parity covers.
//!
//! So each failure domain has one vote, which its servers share equally. A rack that fails then
//! costs one vote, however large it is, and a server that leaves a neighbour costs less than one.
//!
//! - A set may hold if it has more than half of the votes (need 2), and servers in more domains
//!   than parity covers (need 3).
//! - A set may verify if the other servers could not hold, even with those of its own that may
//!   have forgotten (need 1).
//! - A cluster has *slack* if need 4 leaves room to ask for more votes: so many that two such sets
//!   share more domains than parity covers. Any set that may hold may then verify too.
//!
//! A server cannot tell whether the disk that it starts from is old, or was emptied. It has *caught
//! up* once it has copied a verified catalog since it started.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::catalog_log::{History, LogPosition};
use crate::{Cluster, ServerId};

/// A failure domain's vote, in parts so small that each of its servers has some.
const VOTE: u64 = 1 << 16;

/// How safe a position of the catalog is, given the servers that have copied it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copies {
    /// The other servers could have a change that these lack.
    #[default]
    Few,
    /// The servers include a holder of every durable change.
    Quorum,
    /// The servers may hold a change. That is more than any quorum only in a cluster without a
    /// domain to spare for each parity stripe.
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

    /// Whether any quorum includes a holder of every durable change, even if some disks are old.
    pub fn has_slack(&self) -> bool {
        self.domains.len() > 3 * self.losses()
    }

    /// Each failure domain's votes for the servers that `count`.
    fn votes(&self, count: impl Fn(ServerId) -> bool) -> Vec<u64> {
        let votes_of = |domain: &Vec<ServerId>| {
            let counted = domain.iter().filter(|server| count(**server)).count();
            // Rounded down, so that two parts of a domain never have more than its vote.
            VOTE * counted as u64 / domain.len() as u64
        };
        self.domains.iter().map(votes_of).collect()
    }

    /// Whether servers that have these `votes`, in so many `domains`, may hold a change.
    fn suffice(&self, votes: u64, domains: usize) -> bool {
        let overlap = if self.has_slack() { self.losses() } else { 0 };
        2 * votes > VOTE * (self.domains.len() + overlap) as u64 && domains > self.losses()
    }

    /// Whether a change is durable on the servers that `hold` it.
    fn is_durable(&self, hold: impl Fn(ServerId) -> bool) -> bool {
        let votes = self.votes(hold);
        self.suffice(votes.iter().sum(), count_nonzero(&votes))
    }

    /// Whether a change can have been durable on the servers that `may_hold` it, together with those
    /// that `may_have_lost` it, in as many failure domains as parity covers.
    fn can_have_been_durable(
        &self,
        may_hold: impl Fn(ServerId) -> bool,
        may_have_lost: impl Fn(ServerId) -> bool,
    ) -> bool {
        let held = self.votes(&may_hold);
        let ever_held = self.votes(|server| may_hold(server) || may_have_lost(server));
        let mut lost = Vec::from_iter(ever_held.iter().zip(&held).map(|(ever, now)| ever - now));
        // The worst case is that the domains with the most to lose have lost it.
        lost.sort_unstable_by_key(|votes| Reverse(*votes));
        lost.truncate(self.losses());
        let votes = held.iter().chain(&lost).sum();
        let domains = count_nonzero(&ever_held).min(count_nonzero(&held) + self.losses());
        self.suffice(votes, domains)
    }

    /// Whether these `holders` may be what the losses that parity covers have left of a durable change.
    pub fn may_be_left_of_durable(&self, holders: &BTreeSet<ServerId>) -> bool {
        self.can_have_been_durable(|server| holders.contains(&server), |_| true)
    }

    /// How safe a position is that these `holders` have copied.
    pub fn copies(&self, holders: &BTreeSet<ServerId>) -> Copies {
        // This is asked after every reply, so the common answer is kept cheap.
        let fewest = self.domains.len().div_ceil(2).min(self.domains.len() - self.losses());
        if holders.len() < fewest.max(1) {
            return Copies::Few;
        }
        if self.is_durable(|server| holders.contains(&server)) {
            return Copies::Durable;
        }
        // By need 3, no change is durable within so few domains.
        let incomplete = count_nonzero(&self.votes(|server| !holders.contains(&server)));
        if incomplete <= self.losses() { Copies::Quorum } else { Copies::Few }
    }

    /// Whether every durable change is on one of the servers that have `answered`. Those that have
    /// not `caught_up` may have lost changes that they once held, in as many domains as parity
    /// covers.
    pub fn have_heard_enough(
        &self,
        answered: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> bool {
        self.may_verify(answered, answered, caught_up)
    }

    /// Whether a catalog has every durable change, if it has all that the `agreeing` servers have.
    ///
    /// The others that have `answered` hold changes of an earlier generation, which it lacks. Those
    /// may be durable, so such a server is no better a witness than a silent one. But it has told
    /// its generation, and the quorum is needed so that the next one outranks all that were in use.
    pub fn may_verify(
        &self,
        answered: &BTreeSet<ServerId>,
        agreeing: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> bool {
        let may_have_more = |server| !agreeing.contains(&server);
        let is_unreliable = |server| !caught_up.contains(&server);
        self.copies(answered) >= Copies::Quorum
            && !self.can_have_been_durable(may_have_more, is_unreliable)
    }

    /// Whether the copies at these `positions` have every durable change even if some disks are
    /// old. Only then may a server that has more be overruled.
    pub fn overrule(&self, positions: &BTreeMap<ServerId, LogPosition>) -> bool {
        let is_no_witness = |server| positions.get(&server).is_none_or(|at| at.index == 0);
        !self.domains.is_empty() && !self.can_have_been_durable(is_no_witness, |_| true)
    }

    /// Whether a quorum answers and has no copy. That is so in a new cluster, but also after
    /// many disks were lost.
    pub fn is_new_cluster(&self, positions: &BTreeMap<ServerId, LogPosition>) -> bool {
        self.is_durable(|server| positions.get(&server).is_some_and(|at| at.index == 0))
    }

    /// Whether these servers are in no more failure domains than parity covers.
    pub fn can_lose(&self, servers: &BTreeSet<ServerId>) -> bool {
        count_nonzero(&self.votes(|server| servers.contains(&server))) <= self.parity.into()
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
            self.can_have_been_durable(may_hold, may_have_lost)
        };
        let mut same_generation = histories.iter().filter(|(_, h)| h.generation == best.generation);
        same_generation.find(|(_, history)| is_rival(history)).map(|(id, _)| *id)
    }

    /// The servers of earlier generations that `best` must not outrank. Its own generation has never had
    /// a quorum, so it may be that of a backup which was tried out. And their last change, which it
    /// lacks, may have been durable on the disks that such backups have replaced.
    pub fn elders_of(
        &self,
        best: &History,
        histories: &BTreeMap<ServerId, History>,
        absent: &BTreeSet<ServerId>,
        caught_up: &BTreeSet<ServerId>,
    ) -> BTreeSet<ServerId> {
        let is_later = |id| histories.get(&id).is_some_and(|it| it.generation >= best.generation);
        if self.is_durable(|id| is_later(id) || absent.contains(&id)) {
            return BTreeSet::new();
        }
        let is_elder = |last: LogPosition| {
            let may_hold =
                |id| histories.get(&id).map_or(absent.contains(&id), |it| it.may_include(last));
            last.generation < best.generation
                && !best.may_include(last)
                && self
                    .can_have_been_durable(may_hold, |id| is_later(id) && !caught_up.contains(&id))
        };
        histories.iter().filter(|(_, it)| is_elder(it.position())).map(|(id, _)| *id).collect()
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
            self.is_durable(may_hold)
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
                let is_too_old = history.ancestry.has_forgotten(*generation);
                let has_it = history.may_include(**change) && !is_too_old;
                !(has_it || is_settled && *generation < history.generation)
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

fn count_nonzero(votes: &[u64]) -> usize {
    votes.iter().filter(|votes| **votes > 0).count()
}

#[cfg(test)]
mod tests;
