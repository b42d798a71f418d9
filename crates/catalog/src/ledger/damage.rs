//! Noticing that a member of the catalog does not give back what it was given.
//!
//! Every answer is checked here before a rule or a server's copy sees it. If no member has a sound
//! one, the catalog counts as outdated, and `sheaf recover` rebuilds it from the servers.

use std::collections::BTreeMap;

use sheaf_core::catalog_log::Head;
use sheaf_core::tally::Tally;
use sheaf_format::{FormatError, Stored, checked};

use super::Ledger;
use crate::error::MEMBERS_DISAGREE;
use crate::keys::{FILES, Key};
use crate::{CatalogError, Item, Selector, agreement};

/// What the record that is `stored` under `key` adds to the head's tally.
pub(super) fn tally_of(key: &str, stored: &[u8]) -> Tally {
    match key.starts_with(FILES) {
        true => Tally::of(key, checked::label(stored), stored.len()),
        false => Tally::default(),
    }
}

/// Refuses `items` that should be the head and every file, if they do not add up.
fn check_tally(items: &[Item]) -> Result<(), CatalogError> {
    let head = items.iter().find(|item| item.key == Key::head().0);
    let head = head.and_then(|item| Head::decode(value_of(&item.key, &item.value).ok()?).ok());
    // A recovery replaces the records first, and the tally last.
    let expected = head.filter(|head| head.outdated.is_none()).and_then(|head| head.tally);
    // A record comes twice if two selectors match it.
    let records = BTreeMap::from_iter(items.iter().map(|item| (&item.key, &item.value)));
    let tallies = records.into_iter().map(|(key, stored)| tally_of(key, stored));
    if expected.is_some_and(|expected| expected != tallies.fold(Tally::default(), Tally::with)) {
        return Err(CatalogError::Outdated("the record of some file is missing or old".into()));
    }
    Ok(())
}

/// Whether two members' answers have the same head, and yet another version for some record. No
/// checksum covers a version, and those members would judge a swap on that record differently.
fn differ(one: &[Item], other: &[Item]) -> bool {
    let head = Key::head().0;
    let head_of = |items: &[Item]| items.iter().find(|item| item.key == head).cloned();
    // Every change to a file or a run rewrites the head, so the two were read in the same state.
    // Its version alone would not show that, since an old head's may have rotted to the new one's.
    head_of(one) == head_of(other)
        && one.iter().zip(other).any(|(a, b)| a.key == b.key && a.version != b.version)
}

impl Ledger {
    /// Says why, if some member has lost the record of a file, or differs from another. A read of
    /// that one file cannot tell, and would take it for never saved.
    pub(super) async fn find_lost_record(&self) -> Result<Option<String>, CatalogError> {
        let compared = [Key::head().into(), Key::all_files(), Key::all_runs()];
        let answers = self.catalog.read_from_each(&compared).await?;
        let lacking = answers.iter().filter(|items| check_tally(items).is_err()).count();
        if lacking > 0 {
            return Ok(Some(match lacking < answers.len() {
                true => format!("{MEMBERS_DISAGREE} on the record of some file"),
                false => "it lacks the record of some file".into(),
            }));
        }
        let is_split = answers.iter().any(|one| answers.iter().any(|other| differ(one, other)));
        Ok(is_split.then(|| format!("{MEMBERS_DISAGREE} on the version of some record")))
    }

    /// Fails while the members of this `incarnation` differ in the head. Only some of them would
    /// apply a swap, and the servers would then copy two histories.
    pub(super) async fn require_one_head(&self, incarnation: u64) -> Result<(), CatalogError> {
        if *self.agreed_in.lock() == Some(incarnation) {
            return Ok(());
        }
        self.compare_heads().await?;
        *self.agreed_in.lock() = Some(incarnation);
        Ok(())
    }

    /// As [`Self::require_one_head`], even if the members have agreed before.
    pub(super) async fn compare_heads(&self) -> Result<(), CatalogError> {
        let head = agreement::compared();
        let read = async || self.catalog.read_from_each(&head).await.map(agreement::without_rot);
        let first = read().await?;
        if !agreement::agree(&first) && agreement::are_split(&first, &read().await?) {
            return Err(CatalogError::Unreachable(agreement::SPLIT.into()));
        }
        Ok(())
    }

    /// Gives a head that lacks it its tally, unless another change comes in between.
    pub(super) async fn add_tally(&self) -> Result<(), CatalogError> {
        let mut found = self.read_if_current(&[Key::all_files(), Key::all_runs()]).await?;
        let run_bytes = Some(found.run_bytes());
        let head = Head { tally: Some(found.tally_of_files()), run_bytes, ..found.head()? };
        found.put(&Key::head(), &head);
        self.catalog.swap(&found.into_swap(&[Key::head().into()])).await.map(drop)
    }
}

/// Refuses the answer to a read of some selectors, if it is damaged.
pub(super) fn check_answer(selectors: &[Selector], items: &[Item]) -> Result<(), CatalogError> {
    items.iter().try_for_each(|item| value_of(&item.key, &item.value).map(drop))?;
    if selectors.contains(&Key::all_files()) { check_tally(items) } else { Ok(()) }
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
