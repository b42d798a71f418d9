//! The records of the cluster as a whole: its policy, and its maintenance owner.

use sheaf_core::ServerId;
use sheaf_core::catalog_log::{Head, Policy};
use sheaf_core::quorum::Copies;
use sheaf_core::records::MaintenanceOwner;

use super::Ledger;
use crate::CatalogError;
use crate::keys::Key;

impl Ledger {
    /// Replaces the cluster's policy with what `change` makes of it, and gives the result.
    pub async fn change_policy(
        &self,
        change: impl Fn(Option<Policy>) -> Option<Policy> + Sync,
    ) -> Result<Option<Policy>, CatalogError> {
        self.try_change(&[], |transaction| {
            let head = transaction.head()?;
            let policy = change(head.policy.clone());
            transaction.needs = Some(Copies::Quorum);
            if policy != head.policy {
                transaction.put(&Key::head(), &Head { policy: policy.clone(), ..head });
                transaction.log();
                transaction.needs = Some(Copies::Durable);
            }
            Ok(policy)
        })
        .await
    }

    /// Makes `server` the maintenance owner, or renews its record. Another server is replaced only
    /// if its record still equals `lapsed`. Gives the record as it then is.
    pub async fn claim_maintenance(
        &self,
        server: ServerId,
        lapsed: Option<MaintenanceOwner>,
    ) -> Result<MaintenanceOwner, CatalogError> {
        self.try_change(&[Key::maintenance_owner().into()], |transaction| {
            let owner = match transaction.get(&Key::maintenance_owner())? {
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
