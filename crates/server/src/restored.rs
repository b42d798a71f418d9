//! Noticing that this disk, and too many others, have been put back from a backup.
//!
//! To one server that looks like having been away, so it would follow the catalog and delete what
//! has expired since. But the newer checkpoints were on the disks that are gone. So a server that
//! starts without a change which the catalog calls durable asks the others for *witnesses* of it.
//!
//! - If there are as many as the losses that parity covers would leave, all is well. The server is
//!   a witness too from then on. But if the others are more than parity covers, it first makes sure
//!   that no checkpoint [is lost](crate::losses) with them.
//! - If there cannot be so many, it [sets its objects aside](crate::aside).
//! - Until it knows which, it follows the catalog and serves, but deletes nothing. A restart
//!   [changes nothing](crate::gaps) about that.
//! - Each change has its own witnesses. The servers that made it durable are always among them, so
//!   outages set nothing aside while the list of servers stays the same.
//! - The wait ends at the latest when the silent servers are back, are retired, or are given up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::catalog_log::{Changes, Policy};
use sheaf_core::message::server::{Health, ServerError};
use sheaf_core::roster::JointQuorums;
use sheaf_core::{Cluster, ServerId, timeouts};
use sheaf_net::DiskAccess;
use sheaf_store::Servers;

use crate::folder;
use crate::gaps::Gap;
use crate::server::Server;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witnesses {
    TooFew,
    Unknown,
    Enough,
}

/// What the servers have answered to one round of asking.
struct Answers {
    quorums: JointQuorums,
    asker: ServerId,
    /// The changes of which each other server is no witness.
    lacking: BTreeMap<ServerId, Vec<Range<u64>>>,
}

impl Answers {
    fn add(&mut self, server: ServerId, health: Health) {
        // A server that was restored too, and has only followed the catalog sooner, is no witness.
        let mut lacking = health.unwitnessed;
        lacking.push(health.position.index.saturating_add(1)..u64::MAX);
        if server != self.asker {
            self.lacking.insert(server, lacking);
        }
    }

    /// Counts a server as no witness of anything, unless it has answered.
    fn give_up(&mut self, server: ServerId) {
        let everything = 0..u64::MAX;
        self.lacking.entry(server).or_insert(vec![everything]);
    }

    /// The witnesses of the change in `gap` that has the fewest.
    fn witnesses(&self, gap: &Range<u64>) -> Witnesses {
        // Only these changes can have fewer than the one before.
        let starts = self.lacking.values().flatten().map(|lacking| lacking.start);
        let indexes: BTreeSet<_> = starts.chain([gap.start]).filter(|i| gap.contains(i)).collect();
        indexes.into_iter().map(|index| self.witnesses_of(index)).min().unwrap_or(Witnesses::Enough)
    }

    /// Whether parity covers all the servers that are not known to be witnesses of the whole `gap`.
    fn are_few_old(&self, gap: &Range<u64>) -> bool {
        let overlaps = |indexes: &Range<u64>| indexes.start < gap.end && gap.start < indexes.end;
        let mut may_be_old = self.quorums.servers();
        may_be_old.retain(|id| self.lacking.get(id).is_none_or(|it| it.iter().any(overlaps)));
        self.quorums.all(|quorums| quorums.can_lose(&may_be_old))
    }

    fn witnesses_of(&self, index: u64) -> Witnesses {
        let mut witnesses = BTreeSet::new();
        let mut possible = &self.quorums.servers() - &BTreeSet::from([self.asker]);
        for (server, lacking) in &self.lacking {
            match lacking.iter().any(|indexes| indexes.contains(&index)) {
                true => possible.remove(server),
                false => witnesses.insert(*server),
            };
        }
        if self.quorums.may_be_left_of_durable(&witnesses) {
            Witnesses::Enough
        } else if self.quorums.may_be_left_of_durable(&possible) {
            Witnesses::Unknown
        } else {
            Witnesses::TooFew
        }
    }
}

impl Server {
    /// Must succeed before the server first follows a catalog, in which the changes up to `copied`
    /// are durable.
    pub(crate) async fn guard_restored_objects(
        self: &Arc<Self>,
        policy: &Policy,
        copied: u64,
    ) -> Result<(), ServerError> {
        if self.copy.missed.lock().is_known {
            return Ok(());
        }
        let indexes = self.copy.position().index + 1..copied + 1;
        // A server without a copy has no objects, or has dealt with them already.
        let has_no_backup = self.copy.position().index == 0;
        let is_settled = |answers: &Answers| {
            answers.witnesses(&indexes) == Witnesses::Enough
                && (has_no_backup || answers.are_few_old(&indexes))
        };
        let answers = match indexes.is_empty() {
            true => None,
            false => Some(self.ask(policy, is_settled, timeouts::copy_position_answer).await),
        };
        if let Some(answers) = answers.filter(|answers| !is_settled(answers)) {
            let witnesses = answers.witnesses(&indexes);
            let former_copy = self.copy_to_keep().await?;
            let may_be_backup = former_copy.is_some();
            let mut gap = Gap { indexes, may_be_backup, former_copy, is_decided: false };
            if witnesses == Witnesses::TooFew {
                self.set_backup_aside(gap.clone()).await?;
                gap = gap.decided();
            }
            if may_be_backup || witnesses != Witnesses::Enough {
                self.add_gap(gap, witnesses).await?;
            }
        }
        self.copy.missed.lock().is_known = true;
        Ok(())
    }

    async fn add_gap(self: &Arc<Self>, gap: Gap, witnesses: Witnesses) -> Result<(), ServerError> {
        self.on_disk_to(DiskAccess::Sync, move |server| {
            let disk = &*server.disk;
            let (stored, synced) = server.folder_syncs.after(disk, || gap.store(disk));
            if let Err(error) = stored.and(synced) {
                // The next try may find a longer gap, which has another name.
                gap.remove(disk);
                let why = server.handle_other_error(&error);
                // The cluster may need this server to free any space, so memory has to do.
                if why != ServerError::NoSpace || witnesses != Witnesses::Enough {
                    return Err(why);
                }
            }
            let forgotten = server.copy.missed.lock().add(gap);
            forgotten.inspect(|gap| gap.remove(disk));
            Ok(())
        })
        .await
    }

    /// Goes on asking while too few servers have answered, as when they are started one by one.
    pub(crate) async fn await_witnesses(self: &Arc<Self>) -> Infallible {
        loop {
            self.host.sleep(timeouts::catalog_follow(&self.cluster)).await;
            self.ask_witnesses_again(&[]).await;
        }
    }

    /// Decides what can be decided without the servers that are `given_up`.
    pub(crate) async fn give_up(self: Arc<Self>, given_up: Vec<ServerId>) {
        let server = self.clone();
        let (sender, done) = tokio::sync::oneshot::channel();
        let decide = async move {
            // A server that has waited for the recovery finds its gap only now.
            if !server.copy.has_caught_up() {
                server.update_copy(Vec::new()).await.ok();
            }
            server.ask_witnesses_again(&given_up).await;
            sender.send(())
        };
        // In a task of its own, so that a caller who leaves cannot stop a decision half way.
        self.host.task(decide).detach();
        done.await.ok();
    }

    /// Refuses while the objects may be a backup that is not yet set aside.
    pub(crate) fn require_witnesses(&self) -> Result<(), ServerError> {
        match self.copy.missed.lock().gaps.iter().any(|gap| gap.may_be_backup) {
            true => Err(ServerError::Failed(
                "too few servers answer to show that its objects are not from a backup".into(),
            )),
            false => Ok(()),
        }
    }

    async fn ask_witnesses_again(self: &Arc<Self>, given_up: &[ServerId]) {
        let gaps = self.copy.missed.lock().undecided();
        if gaps.is_empty() {
            return;
        }
        let Ok(Some(policy)) = self.copy.ledger.peek_policy().await else { return };
        let is_witnessed =
            |answers: &Answers, gap: &Gap| answers.witnesses(&gap.indexes) == Witnesses::Enough;
        let is_settled = |answers: &Answers| gaps.iter().all(|gap| is_witnessed(answers, gap));
        let mut answers = self.ask(&policy, is_settled, timeouts::slow_copy_position_answer).await;
        given_up.iter().for_each(|server| answers.give_up(*server));
        let may_hide_loss = |gap: &Gap| {
            gap.may_be_backup && is_witnessed(&answers, gap) && !answers.are_few_old(&gap.indexes)
        };
        let has_loss = match gaps.iter().any(may_hide_loss) {
            true => self.has_lost_checkpoint(&policy, given_up).await,
            false => None,
        };
        // Another round may have decided a gap meanwhile, and removed the file that has its copy.
        let _only_one = self.copy.deciding.lock().await;
        let gaps = self.copy.missed.lock().undecided();
        for gap in gaps {
            let indexes = gap.indexes.clone();
            let witnesses = match (may_hide_loss(&gap), has_loss) {
                (true, Some(true)) => Witnesses::TooFew,
                (true, None) => Witnesses::Unknown,
                _ => answers.witnesses(&indexes),
            };
            let left = match witnesses {
                Witnesses::Unknown => continue,
                Witnesses::Enough => {
                    self.on_disk(move |server| gap.remove(&*server.disk)).await;
                    None
                }
                Witnesses::TooFew => {
                    if self.set_backup_aside(gap.clone()).await.is_err() {
                        continue;
                    }
                    let decided = gap.decided();
                    self.on_disk(move |server| gap.store_decision(&*server.disk)).await;
                    Some(decided)
                }
            };
            self.copy.missed.lock().replace(&indexes, left);
        }
    }

    /// Asks the servers, until the matter `is_settled` by their answers or `limit` has passed.
    async fn ask(
        &self,
        policy: &Policy,
        is_settled: impl Fn(&Answers) -> bool,
        limit: fn(&Cluster) -> Duration,
    ) -> Answers {
        let cluster = self.latest_cluster().await;
        let mut answers =
            Answers { quorums: policy.quorums(), asker: self.id, lacking: BTreeMap::new() };
        let note = |server, health| {
            answers.add(server, health);
            is_settled(&answers)
        };
        let peers = Servers::new(&self.host, &cluster, 0, 1);
        self.host.timeout(limit(&cluster), peers.hear_witnesses(note)).await;
        answers
    }

    /// The copy on the disk, if there are objects that it may name.
    async fn copy_to_keep(self: &Arc<Self>) -> Result<Option<Arc<Changes>>, ServerError> {
        // They have been set aside already, for want of a copy.
        if self.copy.has_lost_copy() {
            return Ok(None);
        }
        let files = self.copy.files.clone().lock_owned().await;
        self.on_disk(move |server| {
            let read = || {
                let has_objects = folder::has_sealed_objects(&*server.disk)?;
                has_objects.then(|| files.files.read(&*server.disk).map(Arc::new)).transpose()
            };
            read().map_err(|error| server.handle_other_error(&error))
        })
        .await
    }

    async fn set_backup_aside(self: &Arc<Self>, gap: Gap) -> Result<(), ServerError> {
        if !gap.may_be_backup {
            return Ok(());
        }
        self.on_disk_to(DiskAccess::Sync, move |server| {
            let what =
                "the disks that had its newest checkpoints, as after a restore from a backup";
            let former_copy = gap.read_former_copy(&*server.disk);
            let kept = former_copy.and_then(|copy| server.set_all_aside(copy, what));
            kept.map_err(|error| server.handle_other_error(&error))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::catalog_log::LogPosition;
    use sheaf_core::quorum::Quorums;
    use sheaf_core::testing::cluster;

    use super::*;

    /// What server 0 of seven hears from the first few others, which have each missed some changes.
    fn answers(missed: &[Range<u64>]) -> Answers {
        let quorums = JointQuorums(vec![Quorums::new(&cluster(7, 0), 1)]);
        let mut answers = Answers { quorums, asker: ServerId(0), lacking: BTreeMap::new() };
        for (id, missed) in (1..).zip(missed) {
            let position = LogPosition { index: 99, ..LogPosition::default() };
            let unwitnessed = vec![missed.clone()];
            answers.add(ServerId(id), Health { position, unwitnessed, ..Health::default() });
        }
        answers
    }

    #[test]
    fn servers_that_were_away_in_turns_are_witnesses_of_each_others_changes() {
        let missed = [10..20, 20..30, 30..40, 40..50, 50..60, 60..70];
        assert_eq!(answers(&missed).witnesses(&(10..70)), Witnesses::Enough);
        assert_eq!(answers(&missed[..4]).witnesses(&(10..70)), Witnesses::Unknown);
    }

    #[test]
    fn a_server_that_is_given_up_is_not_waited_for_and_counts_if_it_answers() {
        let mut answers = answers(&[10..20, 0..0, 0..0, 0..0]);
        for server in [2, 5] {
            answers.give_up(ServerId(server));
        }
        assert_eq!(answers.witnesses(&(10..20)), Witnesses::Unknown);
        answers.give_up(ServerId(6));
        assert_eq!(answers.witnesses(&(10..20)), Witnesses::TooFew);
    }

    #[test]
    fn one_change_with_too_few_witnesses_is_found_anywhere_in_a_gap() {
        let answers = answers(&[10..31, 20..40, 30..50, 0..0, 0..0, 0..0]);
        assert_eq!(answers.witnesses(&(1..99)), Witnesses::TooFew);
        assert_eq!(answers.witnesses(&(1..30)), Witnesses::Enough);
        assert_eq!(answers.witnesses(&(31..100)), Witnesses::Enough);
        assert_eq!(answers.witnesses(&(31..101)), Witnesses::TooFew);
    }
}
