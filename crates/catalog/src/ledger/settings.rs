//! The records of the cluster as a whole: its policy, and its maintenance owner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sheaf_core::catalog_log::{Head, Policy};
use sheaf_core::message::server::CopyPosition;
use sheaf_core::numbers::Confirmers;
use sheaf_core::quorum::Copies;
use sheaf_core::records::MaintenanceOwner;
use sheaf_core::roster::Roster;
use sheaf_core::{Outcome, ServerId};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::Key;

impl Ledger {
    /// The cluster's policy, if it has one yet. No server is asked, so no outcome may rest on it.
    pub async fn peek_policy(&self) -> Result<Option<Policy>, CatalogError> {
        Ok(self.read_if_current(&[]).await?.head()?.policy)
    }

    /// Replaces the cluster's policy with what `change` makes of it, and gives the result.
    pub async fn change_policy(
        &self,
        change: impl Fn(Option<Policy>) -> Option<Policy> + Sync,
    ) -> Result<Option<Policy>, CatalogError> {
        self.try_change(&[], |transaction| {
            let head = transaction.head()?;
            let policy = change(head.policy.clone());
            transaction.needs = Some(Copies::Durable);
            if policy != head.policy {
                transaction.put(&Key::head(), &Head { policy: policy.clone(), ..head });
                transaction.log();
            }
            Ok(policy)
        })
        .await
    }

    /// Takes the cluster's [list of servers](sheaf_core::roster) to the one that is `wanted`, if
    /// enough of those that `ask_servers` reaches have it in their files. Servers that are
    /// `given_up` count as having it.
    pub async fn follow_roster<F: Future<Output = BTreeMap<ServerId, CopyPosition>>>(
        &self,
        wanted: &Roster,
        given_up: &BTreeSet<ServerId>,
        ask_servers: impl FnOnce() -> F,
    ) -> Result<(), CatalogError> {
        let Some(policy) = self.read_if_current(&[]).await?.head()?.policy else { return Ok(()) };
        self.finish_roster_change(&policy).await?;
        if policy.roster == *wanted {
            return Ok(());
        }
        let mut answers = ask_servers().await;
        let staying = BTreeSet::from_iter(wanted.servers());
        let is_lost = |server| !staying.contains(&server) && !answers.contains_key(&server);
        let lost = policy.roster.servers().filter(|server| is_lost(*server)).count() as u64;
        answers.retain(|id, it| it.listed == *wanted && policy.counts_on(*id, &it.identity));
        let in_favour = answers.keys().chain(given_up).copied().collect();
        let with_losses =
            |joint: Policy| Policy { losses: joint.losses.saturating_add(lost), ..joint };
        let begin = |now: Option<Policy>| {
            now.map(|now| now.changed_to(wanted, &in_favour).map_or(now, with_losses))
        };
        match self.change_policy(begin).await? {
            Some(joint) => self.finish_roster_change(&joint).await,
            None => Ok(()),
        }
    }

    /// Drops the former list from the `joint` policy, if it has one.
    async fn finish_roster_change(&self, joint: &Policy) -> Result<(), CatalogError> {
        if joint.former_roster.is_none() {
            return Ok(());
        }
        let head = self.read_if_current(&[]).await?.head()?;
        self.replicate(&head, Vec::new(), Copies::Durable).await?;
        let keys = [Key::head().into(), Key::log(head.position.index).into()];
        self.try_change(&keys, |transaction| {
            let mut now = transaction.head()?;
            // A catalog that has gone back may have the same policy from a change that nobody has.
            if now.policy == head.policy && transaction.has_passed(head.position)? {
                now.policy.iter_mut().for_each(|policy| policy.former_roster = None);
                transaction.put(&Key::head(), &now);
                transaction.log();
            }
            Ok(())
        })
        .await?;
        tracing::info!(event = "servers_changed", "quorums now count in the new list of servers");
        Ok(())
    }

    /// The same ledger, whose commits fail unless all the `confirmers` are still in service.
    pub fn counting_on(&self, confirmers: &Confirmers) -> Self {
        Self { confirmers: Arc::new(confirmers.clone()), ..self.clone() }
    }

    /// Refuses a commit that counts on a server which has been retired or replaced. A commit's swap
    /// expects the head that is read here, so the policy cannot change in between.
    pub(super) fn unless_replaced(
        &self,
        transaction: &Transaction,
        outcome: Outcome,
    ) -> Result<Outcome, CatalogError> {
        let Some(policy) = transaction.head()?.policy else { return Ok(outcome) };
        Ok(outcome.and_then(|report| policy.require_in_service(&self.confirmers).map(|()| report)))
    }

    /// The record of the maintenance owner, if there has been one.
    pub async fn maintenance_owner(&self) -> Result<Option<MaintenanceOwner>, CatalogError> {
        let found = self.read_if_current(&[Key::maintenance_owner().into()]).await?;
        found.get(&Key::maintenance_owner())
    }

    /// Makes `server` the maintenance owner, or renews its record. Another server is replaced only
    /// if its record still equals `lapsed`. Gives the record as it then is.
    ///
    /// A server outside the list changes no record. Renewals keep [others](sheaf_core::numbers::Vote::GrantedIfAlone)
    /// from their numbers, and it has no vote by which to let them in.
    pub async fn claim_maintenance(
        &self,
        server: ServerId,
        lapsed: Option<MaintenanceOwner>,
    ) -> Result<MaintenanceOwner, CatalogError> {
        self.try_change(&[Key::maintenance_owner().into()], |transaction| {
            let policy = transaction.head()?.policy;
            let has_vote = policy.is_none_or(|policy| policy.lists(server));
            let owner = match transaction.get(&Key::maintenance_owner())? {
                Some(owner) if !has_vote => owner,
                Some(owner) if owner.server != server && Some(owner) != lapsed => owner,
                owner => MaintenanceOwner {
                    server,
                    renewals: owner.map_or(0, |owner| owner.renewals.wrapping_add(1)),
                },
            };
            transaction.put(&Key::maintenance_owner(), &owner);
            Ok(owner)
        })
        .await
    }
}
