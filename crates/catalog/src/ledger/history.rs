//! The lists of [past calls](sheaf_core::past_calls). Nothing rests on them, so they are outside the log, no
//! server has a copy, and damage to one does not make the catalog outdated.

use super::Ledger;
use crate::{CatalogError, Selector, Swap, Version};

impl Ledger {
    async fn history_item(&self, list: u8) -> Result<(String, Vec<u8>, Version), CatalogError> {
        let key = format!("history/{list}");
        let found = self.catalog.read(&[Selector::Key(key.clone())]).await?.pop();
        let (value, version) =
            found.map_or((Vec::new(), Version::ABSENT), |it| (it.value, it.version));
        Ok((key, value, version))
    }

    /// The bytes of a `list`, which has none at first.
    pub async fn history(&self, list: u8) -> Result<Vec<u8>, CatalogError> {
        self.history_item(list).await.map(|(_, value, _)| value)
    }

    /// Replaces those with what `change` makes of them, unless another does first. Says whether it has.
    pub async fn change_history(
        &self,
        list: u8,
        change: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> Result<bool, CatalogError> {
        // A catalog that waits for a recovery or an upgrade is left as it is.
        self.read_if_current(&[]).await?;
        let (key, old, version) = self.history_item(list).await?;
        let swap =
            Swap { expect: vec![(key.clone(), version)], write: vec![(key, Some(change(&old)))] };
        self.catalog.swap(&swap).await
    }
}
