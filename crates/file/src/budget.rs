//! The memory that all of a process's open files share, for pending writes and for reading ahead.
//!
//! A file that needs room takes it from the file that has most, by saving that file's pending
//! writes or dropping its blocks. It never waits for a file that another thread is using.

use std::collections::BTreeMap;
use std::sync::Weak;

use parking_lot::Mutex;
use sheaf::drafts::RunId;

/// The size of the budget. Promise 6 of `docs/promises.md` (bounded memory) allows a rank 4 MB,
/// of which parcels, threads and connections take about 2.5.
pub const BUDGET: u64 = 1 << 20;

/// An open file, as the budget sees it.
pub trait BudgetUser: Send + Sync {
    /// Frees the file's buffers, unless another thread is using the file.
    fn give_back(&self);
}

struct BudgetAccount {
    user: Weak<dyn BudgetUser>,
    bytes: u64,
}

static ACCOUNTS: Mutex<BTreeMap<RunId, BudgetAccount>> = Mutex::new(BTreeMap::new());

pub fn open(draft: RunId, user: Weak<dyn BudgetUser>) {
    ACCOUNTS.lock().insert(draft, BudgetAccount { user, bytes: 0 });
}

/// Removes the account of `draft`, and returns whether it was the process's last.
pub fn close(draft: RunId) -> bool {
    let mut accounts = ACCOUNTS.lock();
    accounts.remove(&draft);
    accounts.is_empty()
}

/// The budget divided equally among the open files.
pub fn equal_part() -> u64 {
    BUDGET / ACCOUNTS.lock().len().max(1) as u64
}

/// Notes that `draft` holds nothing.
pub fn release(draft: RunId) {
    ACCOUNTS.lock().entry(draft).and_modify(|account| account.bytes = 0);
}

/// Lets `draft` hold `bytes` in all, if room can be made for them.
pub fn reserve(draft: RunId, bytes: u64) -> bool {
    if bytes > BUDGET {
        return false;
    }
    let mut asked = Vec::new();
    loop {
        let mut accounts = ACCOUNTS.lock();
        let others = accounts.iter().filter(|(id, account)| **id != draft && account.bytes > 0);
        if others.clone().map(|(_, account)| account.bytes).sum::<u64>() + bytes <= BUDGET {
            accounts.entry(draft).and_modify(|account| account.bytes = bytes);
            return true;
        }
        let unasked = others.filter(|(id, _)| !asked.contains(*id));
        let Some((id, fullest)) = unasked.max_by_key(|(_, account)| account.bytes) else {
            return false;
        };
        asked.push(*id);
        let user = fullest.user.upgrade();
        drop(accounts);
        user.inspect(|user| user.give_back());
    }
}
