//! Keeping what has been sealed safe from restarts.
//!
//! A server knows how an earlier boot's sync ended only from its receipts, which a small save or a loss of
//! power leaves it without. The coordinator always knows: it had the answer. So a part is sealed once, by the coordinator or by its
//! writer. From then on it needs only the confirmation that follows every seal, which any boot can give.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::Part;
use sheaf_store::Servers;

/// What one attempt has had sealed. Clones share it.
#[derive(Clone, Default)]
pub struct Seals(Arc<Mutex<BTreeSet<Part>>>);

impl Seals {
    /// Takes note of `parts` that somebody else has had sealed.
    pub fn note_sealed(&self, parts: &[Part]) {
        self.0.lock().extend(parts);
    }

    /// Has those of `parts` sealed that are not yet, and gives the ones for which that failed.
    pub async fn seal(
        &self,
        servers: &Servers,
        mut parts: Vec<Part>,
        spent: Duration,
    ) -> UnconfirmedParts {
        parts.retain(|part| !self.0.lock().contains(part));
        let lacking = servers.seal_after(parts.iter().copied(), spent).await;
        parts.retain(|part| !lacking.contains_key(&(part.server, part.object)));
        self.note_sealed(&parts);
        lacking
    }
}
