//! Paying for runs and their links out of the budgets for data.
//!
//! A task that pulls from thousands of nodes needs a link to each for every window, so closing idle
//! links would mean a handshake for each parcel. The aggregator has fewer windows on their way instead.
//! Only once the budgets can pay no more is the overhead [full](Overhead::is_full), and links are closed.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_net::Budget;

/// This much is covered by the aggregator's slack: enough for a job of 512 nodes.
const FREE_BYTES: usize = 16 << 20;
/// What the budgets cannot pay for may take this much more of the slack: enough for 6,250 nodes.
const UNPAID_BYTES: usize = 64 << 20;

/// The memory that is in use outside all budgets. Its clones share one sum.
#[derive(Clone)]
pub struct Overhead(Arc<Account>);

struct Account {
    bytes: Mutex<usize>,
    payers: [Budget; 2],
}

/// Counts as overhead until it is dropped.
pub struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl Overhead {
    /// The `payers` shrink in proportion, each to a quarter at the least.
    pub fn out_of(payers: [Budget; 2]) -> Self {
        Self(Arc::new(Account { bytes: Mutex::new(0), payers }))
    }

    /// Never waits, since a task that holds memory may need a link to finish.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.update(|sum| sum + bytes);
        Charge { account: self.0.clone(), bytes }
    }

    /// Whether keeping more links would break the aggregator's limit.
    pub fn is_full(&self) -> bool {
        *self.0.bytes.lock() > FREE_BYTES + self.0.most_owed() + UNPAID_BYTES
    }
}

impl Account {
    fn total(&self) -> usize {
        self.payers.iter().map(Budget::total).sum()
    }

    fn most_owed(&self) -> usize {
        self.total() / 4 * 3
    }

    fn update(&self, change: impl FnOnce(usize) -> usize) {
        let mut bytes = self.bytes.lock();
        let before = std::mem::take(&mut *bytes);
        *bytes = change(before);
        if before.max(*bytes) <= FREE_BYTES {
            return;
        }
        let owed = bytes.saturating_sub(FREE_BYTES).min(self.most_owed());
        for payer in &self.payers {
            payer.withhold(owed * payer.total() / self.total().max(1));
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.update(|sum| sum - self.bytes);
    }
}
