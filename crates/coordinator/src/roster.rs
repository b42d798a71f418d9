//! Going by the cluster's list of servers as it is at the commit.
//!
//! An attempt learns that list when it is opened, which for a draft may be hours earlier. By then
//! the operator may have seen a cluster with full redundancy, and may rely on the new list.

use std::collections::BTreeSet;

use futures::future::join_all;
use sheaf_catalog::CatalogError;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::Part;
use sheaf_core::message::server::{LocateCopy, ServerError};
use sheaf_core::{ServerId, SheafError, Status};

use crate::attempt::Attempt;

impl Attempt<'_> {
    /// Adopts the catalog's policy.
    ///
    /// # Errors
    /// If that has another list, by which the parts must be confirmed in another round.
    pub(crate) async fn follow_roster(&mut self) -> Result<(), SheafError> {
        let ledger = &self.context.ledger;
        let ask = || async {
            match ledger.peek_policy().await {
                // Such a catalog takes no commit, and says why.
                Err(CatalogError::Outdated(_) | CatalogError::EarlierVersion) => Ok(None),
                answer => answer,
            }
        };
        let Some(latest) = self.retry.watch(ledger.retry_forever(ask)).await else { return Ok(()) };
        let former = std::mem::replace(&mut self.policy, latest);
        if former.roster == self.policy.roster {
            return Ok(());
        }
        self.has_new_roster = true;
        Err(Status::Unavailable.because("the cluster's list of servers has just changed"))
    }

    /// The servers that have been retired, whatever this host's cluster file says of them.
    pub(crate) async fn find_retired(&self) -> BTreeSet<ServerId> {
        let in_service = BTreeSet::from_iter(self.policy.roster.servers());
        let listed = self.context.cluster.servers.iter().map(|server| server.id);
        let unless_joining = async |server| (!self.is_joining(server).await).then_some(server);
        let checks =
            Vec::from_iter(listed.filter(|id| !in_service.contains(id)).map(unless_joining));
        join_all(checks).await.into_iter().flatten().collect()
    }

    /// Whether a `server` that the cluster's list lacks is in service by this host's file and its own.
    async fn is_joining(&self, server: ServerId) -> bool {
        if self.context.is_retired(server) {
            return false;
        }
        match self.context.servers.ask(server, LocateCopy).await {
            Some(Ok(answer)) => answer.listed.servers().any(|listed| listed == server),
            _ => false,
        }
    }

    /// Those of the `parts` that must not be committed where they are, since their servers may have
    /// been found drained. That includes those that a save inherits, or it would undo a repair that
    /// has moved them meanwhile. A repair has its own rule for the parts that it finds.
    pub(crate) fn on_retired_servers(&self, parts: &[&Part], is_repair: bool) -> UnconfirmedParts {
        let counts = |part: &Part| !is_repair || part.object.attempt == self.id;
        let found = parts.iter().filter(|part| counts(part) && self.retired.contains(&part.server));
        let why = ServerError::Failed("it has been retired".into());
        found.map(|part| ((part.server, part.object), Some(why.clone()))).collect()
    }
}
