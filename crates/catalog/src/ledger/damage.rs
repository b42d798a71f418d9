//! Noticing that a member of the catalog does not give back what it was given.
//!
//! Every answer is checked here before a rule or a server's copy sees it. If no member has a sound
//! one, the catalog counts as outdated, and `sheaf recover` rebuilds it from the servers.

use sheaf_format::{FormatError, checked};

use crate::{CatalogError, Item, Selector};

/// Refuses the answer to a read of some selectors, if it is damaged.
pub(super) fn check_answer(_: &[Selector], items: &[Item]) -> Result<(), CatalogError> {
    items.iter().try_for_each(|item| value_of(&item.key, &item.value).map(drop))
}

pub(super) fn is_sound(selectors: &[Selector], items: &[Item]) -> bool {
    check_answer(selectors, items).is_ok()
}

/// Whether a recovery may take the record for lost. One that a later version wrote is not.
pub(super) fn is_damaged(item: &Item) -> bool {
    matches!(value_of(&item.key, &item.value), Err(CatalogError::Outdated(_)))
}

/// The encoded value in what is `stored` under `key`.
pub(super) fn value_of<'a>(key: &str, stored: &'a [u8]) -> Result<&'a [u8], CatalogError> {
    checked::unwrap(key, stored).map_err(|error| match error {
        FormatError::TooNew { .. } => {
            CatalogError::Unreachable(format!("at its key {key:?}, {error}"))
        }
        _ => CatalogError::Outdated(format!("its record {key:?} is damaged")),
    })
}
