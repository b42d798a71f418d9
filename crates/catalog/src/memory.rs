//! A catalog that forgets everything with its process, for tests and simulations.

use std::collections::BTreeMap;

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::{Catalog, CatalogError, Item, Selector, Swap, Version};

/// A catalog in memory. It always answers, and at once.
#[derive(Default)]
pub struct MemoryCatalog(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    items: BTreeMap<String, Item>,
    newest: Version,
}

/// The selected `items`, in order.
pub(crate) fn select<'a>(
    items: &'a BTreeMap<String, Item>,
    selector: &'a Selector,
) -> impl Iterator<Item = Item> + 'a {
    let onward = items.range(selector.first().to_owned()..).map(|(_, item)| item);
    onward.take_while(|item| selector.matches(&item.key)).cloned()
}

/// Whether `items` have the versions that `swap` expects.
pub(crate) fn meets(items: &BTreeMap<String, Item>, swap: &Swap) -> bool {
    let version = |key| items.get(key).map_or(Version::ABSENT, |item| item.version);
    swap.expect.iter().all(|(key, expected)| version(key) == *expected)
}

#[async_trait]
impl Catalog for MemoryCatalog {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        let state = self.0.lock();
        Ok(selectors.iter().flat_map(|selector| select(&state.items, selector)).collect())
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let mut state = self.0.lock();
        if !meets(&state.items, swap) {
            return Ok(false);
        }
        state.newest.0 += 1;
        let version = state.newest;
        for (key, value) in swap.write.iter().cloned() {
            match value {
                Some(value) => state.items.insert(key.clone(), Item { key, value, version }),
                None => state.items.remove(&key),
            };
        }
        Ok(true)
    }
}
