//! Going by the cluster's list of servers as it is at the commit.
//!
//! An attempt learns that list when it is opened, which for a draft may be hours earlier. By then
//! the operator may have seen a cluster with full redundancy, and may rely on the new list.

use std::collections::BTreeSet;

use sheaf_catalog::CatalogError;
use sheaf_core::catalog_log::Policy;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::{Part, Root};
use sheaf_core::message::server::ServerError;
use sheaf_core::numbers::{Confirmers, RECONFIRMATIONS};
use sheaf_core::{ServerId, SheafError, Status};

use crate::attempt::Attempt;

impl Attempt<'_> {
    async fn latest_policy(&self) -> Option<Policy> {
        let ledger = &self.context.ledger;
        let ask = || async {
            match ledger.peek_policy().await {
                // Such a catalog takes no commit, and says why.
                Err(
                    CatalogError::Outdated(_) | CatalogError::EarlierVersion | CatalogError::Denied,
                ) => Ok(None),
                answer => answer,
            }
        };
        self.retry.watch(ledger.retry_forever(ask)).await
    }

    /// Adopts the catalog's policy.
    ///
    /// # Errors
    /// If that has another list, or has replaced a server that has confirmed. The parts must then be
    /// confirmed in another round.
    pub(crate) async fn follow_roster(&mut self) -> Result<(), SheafError> {
        let Some(latest) = self.latest_policy().await else { return Ok(()) };
        let former = std::mem::replace(&mut self.policy, latest);
        if former.roster == self.policy.roster {
            return self.policy.require_in_service(&self.confirmers);
        }
        self.has_new_roster = true;
        Err(Status::Unavailable.because("the cluster's list of servers has just changed"))
    }

    /// Moves what `root` has on a server that left service just before the commit, and gives the root
    /// to commit instead. Gives the commit's `refusal` back if that keeps happening.
    pub(crate) async fn confirm_anew(
        &mut self,
        root: &Root,
        refusal: SheafError,
    ) -> Result<Root, SheafError> {
        self.refused_commits += 1;
        if self.refused_commits > RECONFIRMATIONS {
            return Err(refusal);
        }
        tracing::info!(attempt = %self.id, "confirming again, since a server has left service");
        // The round that the new list calls for is the one that follows.
        self.follow_roster().await.ok();
        let manifest = self.manifest(root).await?;
        self.make_durable(manifest, &[]).await
    }

    /// The servers that the cluster's list lacks, whatever this host's cluster file says of them, and
    /// those for which a process has confirmed that is not in service.
    pub(crate) fn find_retired(&self) -> BTreeSet<ServerId> {
        let in_service = BTreeSet::from_iter(self.policy.roster.servers());
        let listed = self.context.cluster.servers.iter().map(|server| server.id);
        let retired = listed.filter(|id| !in_service.contains(id));
        retired.chain(self.policy.out_of_service(&self.confirmers)).collect()
    }

    /// Takes note of who has confirmed the `parts`, and gives those that must not be committed where
    /// they are: a retired server may have been found drained, and nobody looks on a replaced one.
    ///
    /// That includes the parts that a save inherits, or it would undo a repair that has moved them
    /// meanwhile. A repair has its own rule for the parts that it finds.
    pub(crate) async fn count_on(
        &mut self,
        mut confirmers: Confirmers,
        parts: &[&Part],
        is_repair: bool,
    ) -> UnconfirmedParts {
        let id = self.id;
        let counted = || parts.iter().filter(|part| !is_repair || part.object.attempt == id);
        let holders = BTreeSet::from_iter(counted().map(|part| part.server));
        confirmers.retain(|(server, _)| holders.contains(server));
        self.confirmers = confirmers;
        let mut out = self.policy.out_of_service(&self.confirmers);
        // They may have come into service since the attempt was opened.
        if !out.is_empty()
            && let Some(latest) = self.latest_policy().await
        {
            out = latest.out_of_service(&self.confirmers);
        }
        let why = ServerError::Failed("it is not in service at that address".into());
        let misplaced = counted().filter(|part| out.contains(&part.server));
        misplaced.map(|part| ((part.server, part.object), Some(why.clone()))).collect()
    }
}
