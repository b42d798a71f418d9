//! What the process that has opened an attempt remembers of it.
//!
//! A catalog that goes back may lose a fence before any server has heard of it. Only this process then
//! knows. So each of its renewals brings all its fences, and servers take no write by a catalog that has
//! started anew until it has had such a renewal.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use sheaf_core::{AttemptId, Call, Epoch, RunId};

use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::Key;

/// The latest attempt of each run, with its fenced epochs.
#[derive(Default)]
pub(super) struct OwnAttempts(Mutex<BTreeMap<RunId, (Call, BTreeSet<Epoch>)>>);

/// Renews a lease and says nothing else, as any process may. Says whether the attempt is open.
pub(super) fn prolong(transaction: &mut Transaction, id: AttemptId) -> Result<bool, CatalogError> {
    OwnAttempts::default().renew(transaction, id, &BTreeSet::new())
}

impl OwnAttempts {
    pub fn note_opened(&self, id: AttemptId) {
        if self.fences(id).is_none() {
            self.0.lock().insert(id.run, (id.call, BTreeSet::new()));
        }
    }

    pub fn note_fenced(&self, id: AttemptId, epochs: &BTreeSet<Epoch>) {
        if let Some((_, fenced)) = self.0.lock().get_mut(&id.run).filter(|it| it.0 == id.call) {
            fenced.extend(epochs);
        }
    }

    pub fn forget(&self, run: RunId) {
        self.0.lock().remove(&run);
    }

    fn fences(&self, id: AttemptId) -> Option<BTreeSet<Epoch>> {
        self.0.lock().get(&id.run).filter(|it| it.0 == id.call).map(|it| it.1.clone())
    }

    /// Renews the lease of any process's attempt, and fences `epochs`. Says whether it is open.
    pub fn renew(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        epochs: &BTreeSet<Epoch>,
    ) -> Result<bool, CatalogError> {
        let Some(mut open) = transaction.attempt(id)? else { return Ok(false) };
        open.renewals = open.renewals.wrapping_add(1);
        open.fenced.extend(epochs);
        if let Some(fenced) = self.fences(id) {
            open.fenced.extend(fenced);
            open.renewed_in = transaction.era()?;
        }
        transaction.put(&Key::open(id.run), &open);
        Ok(true)
    }
}
