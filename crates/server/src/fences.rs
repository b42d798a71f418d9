//! Who may write.
//!
//! Fences live in the catalog, so they hold across a restart, an old disk and an empty one. This is
//! a cache of them, under three rules.
//!
//! - Permission to write comes only from a catalog that has been verified, and lapses one
//!   [fence lease](timeouts::fence_lease) after it was *asked* for.
//! - What is known only grows, so a slow answer cannot undo a fence that overtook it.
//! - When an attempt is evicted from the cache, any answer on its way is dropped too. The catalog
//!   then has to be asked again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_catalog::Ledger;
use sheaf_core::message::server::{MAX_BATCH, ServerError};
use sheaf_core::{AttemptId, Cluster, Epoch, ObjectId, timeouts};
use sheaf_net::{Host, InjectedBug, Watched};

use crate::recent::Recent;

const MAX_ATTEMPTS: usize = 1024;
/// How often in one fence lease a catalog that fails is asked again.
const TRIES_PER_LEASE: u32 = 16;

/// What is known of one attempt.
#[derive(Default)]
struct AttemptFences {
    is_over: bool,
    fenced: BTreeSet<Epoch>,
    trusted_until: Duration,
    asking: bool,
    only_revises: bool,
}

impl AttemptFences {
    fn verdict(&self, epoch: Epoch, now: Duration) -> Option<Result<(), ServerError>> {
        if self.is_over || self.fenced.contains(&epoch) {
            return Some(Err(ServerError::Fenced));
        }
        (now < self.trusted_until).then_some(Ok(()))
    }
}

pub struct Fences {
    host: Host,
    ledger: Ledger,
    lease: Duration,
    lookup_limit: Duration,
    attempts: Mutex<Recent<AttemptId, Arc<Watched<AttemptFences>>>>,
}

impl Fences {
    pub fn new(host: &Host, cluster: &Cluster, ledger: Ledger) -> Self {
        Self {
            host: host.clone(),
            ledger,
            lease: timeouts::fence_lease(cluster),
            lookup_limit: timeouts::fence_lookup(cluster),
            attempts: Mutex::new(Recent::new(MAX_ATTEMPTS)),
        }
    }

    /// Renews an attempt for a coordinator that has no catalog. Says whether the catalog answered.
    pub async fn renew(&self, attempt: AttemptId) -> bool {
        self.ledger.try_renew(attempt, &BTreeSet::new()).await.is_ok()
    }

    /// Whether `object` may be written at this moment, if that is known without asking.
    pub fn verdict(&self, object: ObjectId) -> Option<Result<(), ServerError>> {
        if self.host.has_bug(InjectedBug::NoFence) {
            return Some(Ok(()));
        }
        let attempt = self.attempts.lock().get(object.attempt)?.clone();
        attempt.read(|known| known.verdict(object.epoch, self.host.now()))
    }

    /// Whether `attempt` is known only to revise a draft, so that it will not have its stripes read back.
    pub fn only_revises(&self, attempt: AttemptId) -> bool {
        let known = self.attempts.lock().get(attempt).cloned();
        known.is_some_and(|known| known.read(|known| known.only_revises))
    }

    /// Finds out whether `object` may be written.
    pub async fn admit(&self, object: ObjectId) -> Result<(), ServerError> {
        if self.host.has_bug(InjectedBug::NoFence) {
            return Ok(());
        }
        let attempt = self.attempt(object.attempt);
        let look = |known: &mut AttemptFences| {
            let now = self.host.now();
            // Half way through the lease, so that writes that keep coming never wait.
            let stale = now + self.lease / 2 >= known.trusted_until;
            if stale && !known.is_over && !std::mem::replace(&mut known.asking, true) {
                self.ask(object.attempt, attempt.clone());
            }
            known.verdict(object.epoch, now)
        };
        let verdict = self.host.timeout(self.lookup_limit, attempt.wait_for(look)).await;
        verdict.unwrap_or(Err(ServerError::OutOfTouch))
    }

    /// Refuses these epochs from now on.
    pub fn fence(&self, id: AttemptId, epochs: BTreeSet<Epoch>) {
        let count = self.attempt(id).update(|known| {
            known.fenced.extend(epochs);
            known.fenced.len()
        });
        if count > MAX_BATCH {
            self.attempts.lock().remove(id);
        }
    }

    /// Refuses the whole attempt from now on.
    pub fn close(&self, id: AttemptId) {
        self.attempt(id).update(|known| {
            known.is_over = true;
            known.fenced.clear();
        });
    }

    fn attempt(&self, id: AttemptId) -> Arc<Watched<AttemptFences>> {
        self.attempts.lock().get_or_insert(id, 1, Arc::default).clone()
    }

    /// Asks the catalog in a task of its own, so that a writer who gives up does not stop it.
    fn ask(&self, id: AttemptId, attempt: Arc<Watched<AttemptFences>>) {
        let (host, ledger, lease) = (self.host.clone(), self.ledger.clone(), self.lease);
        self.host.spawn(Box::pin(async move {
            let asked = host.now();
            let answer = ledger.verified_attempt(id).await;
            if let Err(error) = &answer {
                tracing::debug!(attempt = %id, "cannot learn the fences: {error}");
                host.sleep(lease / TRIES_PER_LEASE).await;
            }
            attempt.update(|known| {
                known.asking = false;
                match answer {
                    Ok(Some(open)) => {
                        known.only_revises = open.purpose.only_revises(&open.file);
                        known.fenced.extend(open.fenced);
                        known.trusted_until = asked + lease;
                    }
                    Ok(None) => known.is_over = true,
                    Err(_) => {}
                }
            });
        }));
    }
}
