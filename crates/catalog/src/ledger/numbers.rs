//! Recording which process has each [number](sheaf_core::numbers), and judging those that have none.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{Head, LogPosition, Policy};
use sheaf_core::numbers::{Identity, Standing};
use sheaf_core::quorum::Copies;
use sheaf_core::{Cluster, ServerId};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::Key;

/// A server that has lost to so many logged changes logs its own, which gives it a turn among them.
const LOSSES_BEFORE_LOGGING: usize = 3;

/// The processes that a catalog takes for [replaced](Standing::Replaced).
#[derive(Debug, Default)]
pub struct Strangers {
    /// It has all that these have, so it is right.
    pub replaced: BTreeSet<ServerId>,
    /// These have changes that it lacks, among which may be their own move.
    pub with_more: BTreeSet<ServerId>,
}

impl Ledger {
    /// Gives the number `server` to the process with this `identity` and cluster `file`. Changes
    /// nothing unless the catalog still has the holder and the list of servers by which its claim
    /// was `judged`. Says whether the process has the number.
    pub async fn take_number(
        &self,
        server: ServerId,
        identity: &Identity,
        judged: &Policy,
        file: &Cluster,
    ) -> Result<bool, CatalogError> {
        let mut ends_of_log = BTreeSet::new();
        let rule = |transaction: &mut Transaction| {
            let mut head = transaction.head()?;
            let Some(policy) = &mut head.policy else { return Ok(false) };
            if (&policy.cluster, &policy.roster) != (&judged.cluster, &judged.roster)
                || policy.holder(server) != judged.holder(server)
            {
                return Ok(policy.boots.get(&server) == Some(&identity.boot));
            }
            ends_of_log.insert(head.position.index);
            // A start at the same address need not outlive the catalog, since a vote makes up for it.
            // And the start of a large cluster would push all else out of the log.
            if !policy.has_at(server, &identity.address)
                || ends_of_log.len() > LOSSES_BEFORE_LOGGING
            {
                transaction.log();
            }
            // An earlier version recorded none, and hundreds of servers need not each hold a vote.
            if policy.addresses.is_empty() {
                policy.addresses = Policy::of(file).addresses;
            }
            policy.give_number(server, identity);
            transaction.put(&Key::head(), &head);
            Ok(true)
        };
        self.try_change(&[Key::head().into()], rule).await
    }

    /// Gives the servers whose `copies` have changes that the catalog lacks.
    ///
    /// # Errors
    /// If they are a quorum by their own `policy`, and the operator has not given them up. Those changes
    /// were durable, so whoever vouched for the catalog was not the real cluster. It is marked as outdated.
    pub async fn dispute(
        &self,
        policy: &Policy,
        copies: &BTreeMap<ServerId, LogPosition>,
    ) -> Result<BTreeSet<ServerId>, CatalogError> {
        let positions = Vec::from_iter(copies.values().copied());
        let keys = [Key::log_at(&positions), vec![Key::head().into()]].concat();
        let rule = |transaction: &mut Transaction| {
            let head = transaction.head()?;
            let mut with_more = BTreeSet::new();
            for (server, position) in copies {
                let is_given_up =
                    head.policy.as_ref().is_some_and(|it| it.has_given_up(*server, policy));
                if !is_given_up && !transaction.includes(*position)? {
                    with_more.insert(*server);
                }
            }
            if policy.quorums().copies(&with_more) < Copies::Durable {
                return Ok(Ok(with_more));
            }
            let address = with_more.iter().find_map(|server| policy.addresses.get(server));
            let why = format!(
                "it lacks changes that a quorum of servers has, one of them at {}. Other hosts have \
                 vouched for it, so stop those that are not the real servers",
                address.map_or("an unknown address", String::as_str)
            );
            transaction.put(&Key::head(), &Head { outdated: Some(why.clone()), ..head });
            Ok(Err(CatalogError::Outdated(why)))
        };
        self.try_change(&keys, rule).await?
    }

    /// Checks that the catalog has a change which `server` knows to have been `durable`, unless it has
    /// had a later recovery than the one that left this `aside_mark`.
    ///
    /// # Errors
    /// If it lacks the change. It is then marked as outdated.
    pub async fn insist_on(
        &self,
        durable: LogPosition,
        server: ServerId,
        aside_mark: AsideMark,
    ) -> Result<(), CatalogError> {
        let rule = |transaction: &mut Transaction| {
            let head = transaction.head()?;
            if head.aside_mark.is_later_than(aside_mark) || transaction.includes(durable)? {
                return Ok(Ok(()));
            }
            let why = format!(
                "it lacks change {}, which server {server} has and a quorum once had. The other \
                 servers run on old disks, so first put back their real ones, if those are left",
                durable.index
            );
            transaction.put(&Key::head(), &Head { outdated: Some(why.clone()), ..head });
            Ok(Err(CatalogError::Outdated(why)))
        };
        self.try_change(&[Key::head().into(), Key::log(durable.index).into()], rule).await?
    }

    /// Judges the `processes`, whose copies are at these positions, even by a catalog that is outdated.
    pub async fn find_strangers(
        &self,
        processes: &[(ServerId, Identity, LogPosition)],
    ) -> Result<Strangers, CatalogError> {
        let positions = Vec::from_iter(processes.iter().map(|(.., position)| *position));
        let mut strangers = Strangers::default();
        let found = match self.read(&Key::log_at(&positions)).await {
            // It is damaged, and so says nothing about anybody.
            Err(CatalogError::Outdated(_)) => return Ok(strangers),
            found => found?,
        };
        let Some(policy) = found.head()?.policy else { return Ok(strangers) };
        for (server, identity, position) in processes {
            if policy.standing(*server, identity) == Standing::Replaced {
                match found.includes(*position)? {
                    true => strangers.replaced.insert(*server),
                    false => strangers.with_more.insert(*server),
                };
            }
        }
        Ok(strangers)
    }
}
