//! Budgets, which bound memory and share it out.
//!
//! - What is free goes to the *borrower* that holds least, and of its requests to the oldest. So one that
//!   is slow to give back cannot make the others as slow. With one borrower, the first to come is served first.
//! - Nobody overtakes a request whose turn it is, so a large one is not starved by small ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use sheaf_core::memory::NoMemory;
use tokio::sync::oneshot;

use crate::{Buffer, buffer};

/// A number of bytes to lend. Its clones lend the same bytes.
///
/// Whoever holds a permit must not wait for another from the same budget.
#[derive(Clone)]
pub struct Budget {
    state: Arc<Mutex<State>>,
    total: usize,
    borrower: u64,
    /// See [`Self::confined_to`].
    most: usize,
}

struct State {
    free: usize,
    withheld: usize,
    next_ticket: u64,
    /// Only of the borrowers that hold something, or are waiting.
    accounts: BTreeMap<u64, Account>,
}

#[derive(Default)]
struct Account {
    held: usize,
    /// By ticket.
    waiting: BTreeMap<u64, Waiter>,
}

struct Waiter {
    price: usize,
    most: usize,
    sender: oneshot::Sender<Permit>,
}

/// Bytes borrowed from a [`Budget`], and returned when this is dropped.
pub struct Permit {
    state: Arc<Mutex<State>>,
    borrower: u64,
    price: usize,
    /// See [`Self::and`].
    other: Option<Box<Permit>>,
}

impl Permit {
    /// One permit that stands for both, which may be of different budgets.
    pub fn and(mut self, other: Self) -> Self {
        self.other = Some(Box::new(match self.other.take() {
            Some(earlier) => earlier.and(other),
            None => other,
        }));
        self
    }
}

/// A request's place in line, which it leaves when this is dropped.
struct Place<'a> {
    budget: &'a Budget,
    ticket: u64,
}

impl Budget {
    /// A budget of `total` bytes.
    pub fn new(total: usize) -> Self {
        let total = total.min(u32::MAX as usize);
        let state = State { free: total, withheld: 0, next_ticket: 0, accounts: BTreeMap::new() };
        Self { state: Arc::new(Mutex::new(state)), total, borrower: 0, most: usize::MAX }
    }

    /// The same budget, for the `borrower` with this number.
    pub fn lent_to(&self, borrower: u64) -> Self {
        Self { borrower, ..self.clone() }
    }

    /// The same budget, but its borrower waits rather than hold more than `most`. It may always have one permit.
    pub fn confined_to(self, most: usize) -> Self {
        Self { most: if most < self.total { most } else { usize::MAX }, ..self }
    }

    /// How many bytes it was made with.
    pub fn total(&self) -> usize {
        self.total
    }

    /// From now on lends `bytes` fewer than its total, and has the process keep that much less in
    /// idle buffers. What has been lent stays so. Set it back to zero before the budget is dropped.
    pub fn withhold(&self, bytes: usize) {
        let mut state = self.state.lock();
        buffer::withhold(std::mem::replace(&mut state.withheld, bytes), bytes);
    }

    /// What is withheld raises the price of the rest. If it were taken out of what is free, somebody
    /// who is already waiting for more than the rest would wait for ever.
    fn price(&self, state: &State, bytes: usize) -> usize {
        let rest = self.total.saturating_sub(state.withheld);
        if rest == self.total { bytes } else { bytes.saturating_mul(self.total) / rest.max(1) }
    }

    /// Waits for `bytes`. Asking for more than there is waits for all of it.
    pub async fn reserve(&self, bytes: usize) -> Permit {
        let (receiver, _place) = {
            let mut state = self.state.lock();
            let price = self.price(&state, bytes).min(self.total);
            if let Some(permit) = self.lend_at_once(&mut state, price) {
                return permit;
            }
            let (sender, receiver) = oneshot::channel();
            let ticket = state.next_ticket;
            state.next_ticket += 1;
            let waiter = Waiter { price, most: self.most, sender };
            state.accounts.entry(self.borrower).or_default().waiting.insert(ticket, waiter);
            // It may come before a larger request that is waiting.
            serve(&self.state, state);
            (receiver, Place { budget: self, ticket })
        };
        receiver.await.expect("a request stays in line until it is served")
    }

    /// Takes `bytes` if they are free now, and nobody is waiting for them.
    pub fn try_reserve(&self, bytes: usize) -> Option<Permit> {
        let mut state = self.state.lock();
        let price = self.price(&state, bytes);
        self.lend_at_once(&mut state, price)
    }

    fn lend_at_once(&self, state: &mut State, price: usize) -> Option<Permit> {
        let is_next = |own: &Account| own.waiting.is_empty() && own.may_take(price, self.most);
        let may_lend = price <= state.free
            && state.accounts.get(&self.borrower).is_none_or(is_next)
            && state.next_in_line().is_none();
        (may_lend || price == 0).then(|| state.lend(&self.state, self.borrower, price))
    }

    /// Whether nothing is free, or somebody is waiting for more than is.
    pub fn is_exhausted(&self) -> bool {
        let state = self.state.lock();
        state.free == 0 || state.next_in_line().is_some()
    }

    /// Whether its borrower holds most, and more than twice as much as another that is waiting.
    pub fn crowds_out_another(&self) -> bool {
        let state = self.state.lock();
        let own = state.accounts.get(&self.borrower).map_or(0, |own| own.held);
        state.accounts.values().all(|other| other.held <= own)
            && state.next_in_line().is_some_and(|next| state.accounts[&next].held * 2 < own)
    }

    /// Waits for room, and gives a buffer that is charged to this budget for as long as it lives.
    pub async fn buffer(&self, length: usize) -> Result<Buffer, NoMemory> {
        let permit = self.reserve(Buffer::footprint(length)).await;
        Ok(Buffer::new(length)?.holding(permit))
    }
}

impl Account {
    fn may_take(&self, price: usize, most: usize) -> bool {
        self.held == 0 || self.held.saturating_add(price) <= most
    }
}

impl State {
    /// The borrower whose oldest request is to be served next.
    fn next_in_line(&self) -> Option<u64> {
        let claims = self.accounts.iter().filter_map(|(borrower, account)| {
            let (ticket, first) = account.waiting.first_key_value()?;
            account.may_take(first.price, first.most).then_some((account.held, *ticket, *borrower))
        });
        claims.min().map(|(_, _, borrower)| borrower)
    }

    /// Takes the request that is next in line, if there is room for it.
    fn take_next(&mut self) -> Option<(u64, Waiter)> {
        let borrower = self.next_in_line()?;
        let first = self.accounts.get_mut(&borrower)?.waiting.first_entry()?;
        (first.get().price <= self.free).then(|| (borrower, first.remove()))
    }

    fn lend(&mut self, shared: &Arc<Mutex<Self>>, borrower: u64, price: usize) -> Permit {
        self.free -= price;
        self.accounts.entry(borrower).or_default().held += price;
        Permit { state: shared.clone(), borrower, price, other: None }
    }

    fn change_account(&mut self, borrower: u64, change: impl FnOnce(&mut Account)) {
        let Some(account) = self.accounts.get_mut(&borrower) else { return };
        change(account);
        if account.held == 0 && account.waiting.is_empty() {
            self.accounts.remove(&borrower);
        }
    }
}

/// Lends to all who are next in line, as far as there is room.
fn serve(shared: &Arc<Mutex<State>>, mut state: MutexGuard<'_, State>) {
    let mut served = Vec::new();
    while let Some((borrower, waiter)) = state.take_next() {
        served.push((waiter.sender, state.lend(shared, borrower, waiter.price)));
    }
    // A permit that nobody wants any more is dropped here, which takes the lock.
    drop(state);
    served.into_iter().for_each(|(sender, permit)| drop(sender.send(permit)));
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.free += self.price;
        state.change_account(self.borrower, |account| account.held -= self.price);
        serve(&self.state, state);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        state.change_account(self.budget.borrower, |own| drop(own.waiting.remove(&self.ticket)));
        // Smaller requests may have been waiting behind this one.
        serve(&self.budget.state, state);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};

    use futures::FutureExt;

    use super::*;

    fn poll(request: &mut Pin<&mut impl Future<Output = Permit>>) -> Option<Permit> {
        request.as_mut().now_or_never()
    }

    #[test]
    fn what_is_given_back_goes_to_the_borrower_that_holds_least() {
        let slow = Budget::new(3);
        let quick = slow.lent_to(1);
        let mut held = Vec::from_iter(std::iter::from_fn(|| slow.try_reserve(1)));
        let mut earlier = pin!(slow.reserve(1));
        let mut later = pin!(quick.reserve(1));
        assert!(poll(&mut earlier).is_none() && poll(&mut later).is_none());
        assert!(slow.crowds_out_another() && !quick.crowds_out_another());
        held.pop();
        let permit = poll(&mut later).unwrap();
        assert!(poll(&mut earlier).is_none() && !slow.crowds_out_another());
        drop(permit);
        assert!(poll(&mut earlier).is_some());
    }

    #[test]
    fn a_small_request_waits_behind_its_own_borrowers_but_not_behind_one_that_holds_more() {
        let large = Budget::new(10);
        let _held = large.try_reserve(8).unwrap();
        let mut behind = pin!(large.reserve(1));
        {
            let mut first = pin!(large.reserve(8));
            assert!(poll(&mut first).is_none() && poll(&mut behind).is_none());
            assert!(large.is_exhausted());
            assert!(large.lent_to(1).reserve(2).now_or_never().is_some());
        }
        assert!(poll(&mut behind).is_some());
    }

    #[test]
    fn a_confined_borrower_has_one_permit_at_least_and_holds_up_nobody() {
        let other = Budget::new(10);
        let confined = other.lent_to(1).confined_to(2);
        let held = confined.try_reserve(3).unwrap();
        let mut second = pin!(confined.reserve(3));
        assert!(poll(&mut second).is_none() && !other.is_exhausted());
        let _rest = other.try_reserve(7).unwrap();
        drop(held);
        assert!(poll(&mut second).is_some());
    }

    #[test]
    fn a_request_that_is_served_and_then_withdrawn_gives_everything_back() {
        let budget = Budget::new(1);
        let held = budget.try_reserve(1);
        {
            let mut request = pin!(budget.reserve(1));
            assert!(poll(&mut request).is_none());
            drop(held);
        }
        assert!(budget.state.lock().accounts.is_empty());
        assert!(budget.try_reserve(1).is_some());
    }
}
