//! The catalog, as a client of etcd.
//!
//! - A client keeps to one member, chosen at random, until that one fails it.
//! - A request that is slow is not yet lost. It is given up when a barrier that was sent after it
//!   comes back before it. So a dead member costs a moment, and an overloaded cluster, where all
//!   is slow, is not sent everything twice.
//! - A swap that was given up may still be waiting inside a paused member. Were it applied after
//!   its second copy had been acknowledged, it could bring back a key that has since been deleted.
//!   So every swap expects the current *era*, and a client ends the era before it sends one again.
//!   A catalog that was replaced or restored may be in an earlier era, so the client takes the era
//!   from each answer, whether it is higher or lower.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{FuturesUnordered, StreamExt};
use sheaf_core::timeouts;
use sheaf_net::os::Site;
use sheaf_net::{Backoff, Host};

use super::channel::{Channel, Fault};
use super::messages::{Condition, Entry, Operation, Outcome, Transaction};
use crate::kv::in_time;
use crate::{Catalog, CatalogError, Item, Selector, Swap, Version};

/// What the catalog's keys start with in etcd.
const ITEMS: &str = "items/";
/// The key whose version is the era.
const ERA: &str = "era";
/// How often every member may fail a call before it ends.
const ROUNDS: usize = 3;

pub struct Client {
    host: Host,
    members: Vec<Channel>,
    favourite: AtomicUsize,
    /// The last that etcd has named. A wrong one only costs a round trip.
    era: AtomicU64,
}

/// One call to the catalog, and what it has learnt.
struct Call<'a> {
    client: &'a Client,
    /// Doubles whenever the request is overtaken, since it may just be a large one.
    head_start: Duration,
    backoff: Backoff,
    faults: usize,
    denials: BTreeSet<usize>,
}

impl Client {
    pub fn new(host: &Host, site: &Site) -> Self {
        let members = &site.cluster.catalog.members;
        Self {
            host: host.clone(),
            members: members.iter().map(|m| Channel::new(host, site, &m.address)).collect(),
            favourite: AtomicUsize::new(host.random() as usize % members.len()),
            era: AtomicU64::new(0),
        }
    }

    fn call(&self) -> Call<'_> {
        let backoff = Backoff::up_to(timeouts::ETCD_HEAD_START);
        Call {
            client: self,
            head_start: timeouts::ETCD_HEAD_START,
            backoff,
            faults: 0,
            denials: BTreeSet::new(),
        }
    }

    /// A connection to a machine that has lost power can stay silent long after it is back.
    async fn limit<T>(
        &self,
        call: impl Future<Output = Result<T, CatalogError>>,
    ) -> Result<T, CatalogError> {
        let result = in_time(&self.host, call).await;
        result.inspect_err(|_| self.members.iter().for_each(Channel::distrust))
    }

    /// Sends barriers to each member in turn, and names the first whose barrier comes back.
    async fn overtake(&self, slow: usize, head_start: Duration) -> usize {
        let mut barriers = FuturesUnordered::new();
        let (mut next, mut pause) = (slow, self.host.sleep(head_start));
        loop {
            tokio::select! {
                biased;
                Some((member, result)) = barriers.next() => if let Ok(()) = result {
                    return member;
                },
                () = &mut pause => {
                    (next, pause) = (self.after(next), self.host.sleep(timeouts::ETCD_HEAD_START));
                    barriers.push(async move { (next, self.members[next].barrier().await) });
                }
            }
        }
    }

    fn after(&self, member: usize) -> usize {
        (member + 1) % self.members.len()
    }

    /// Turns from `member` to `successor`, unless another call has already turned from it.
    fn replace(&self, member: usize, successor: usize) {
        self.favourite.compare_exchange(member, successor, Relaxed, Relaxed).ok();
    }

    /// The catalog's items and the era, from the `outcome` of a transaction that has read the era.
    fn learn(&self, outcome: Outcome) -> (Vec<Item>, Version) {
        let (mut items, mut era) = (Vec::new(), Version::ABSENT);
        for Entry { key, modified, value } in outcome.into_entries() {
            match key.strip_prefix(ITEMS) {
                Some(key) => {
                    items.push(Item { key: key.into(), value, version: Version(modified) })
                }
                None => era = Version(modified),
            }
        }
        self.era.store(era.0, Relaxed);
        (items, era)
    }
}

impl Call<'_> {
    async fn read(mut self, selectors: &[Selector]) -> Result<(Vec<Item>, u64), CatalogError> {
        let reads = selectors.iter().map(|selector| match selector {
            Selector::Key(key) => Operation::read(Selector::Key(stored(key))),
            Selector::Prefix(prefix) => Operation::read(Selector::Prefix(stored(prefix))),
        });
        let transaction = Transaction::through_the_log(reads.chain([read_era()]).collect());
        let outcome = self.retry_forever(&transaction).await?;
        let term = outcome.term();
        Ok((self.client.learn(outcome).0, term))
    }

    async fn swap(mut self, swap: &Swap) -> Result<bool, CatalogError> {
        let client = self.client;
        let mut era = Version(client.era.load(Relaxed));
        loop {
            era = match self.send(&swap_during(era, swap)).await? {
                None => client.learn(self.retry_forever(&end(era)).await?).1,
                Some(outcome) if outcome.conditions_held => return Ok(true),
                Some(outcome) => match client.learn(outcome).1 {
                    now if now == era => return Ok(false),
                    now => now,
                },
            };
        }
    }

    /// For transactions that do no harm if they are applied twice, or late.
    async fn retry_forever(&mut self, transaction: &Transaction) -> Result<Outcome, CatalogError> {
        loop {
            if let Some(outcome) = self.send(transaction).await? {
                return Ok(outcome);
            }
        }
    }

    /// Tries the favourite. `None` means that there was no answer, and another try is in order.
    async fn send(&mut self, transaction: &Transaction) -> Result<Option<Outcome>, CatalogError> {
        let (client, member) = (self.client, self.client.favourite.load(Relaxed));
        tokio::select! {
            biased;
            answer = client.members[member].call(transaction) => match answer {
                Ok(outcome) => return Ok(Some(outcome)),
                Err(fault) => self.bear(member, &fault)?,
            },
            quicker = client.overtake(member, self.head_start) => {
                client.members[member].distrust();
                client.replace(member, quicker);
                self.head_start *= 2;
            }
        }
        self.backoff.wait(&client.host).await;
        Ok(None)
    }

    /// Moves on from a member that failed, or ends the call if there is no point.
    fn bear(&mut self, member: usize, fault: &Fault) -> Result<(), CatalogError> {
        let members = &self.client.members;
        self.client.replace(member, self.client.after(member));
        self.faults += 1;
        self.denials.extend(matches!(fault, Fault::Denied).then_some(member));
        if self.denials.len() > members.len() / 2 {
            Err(CatalogError::Denied)
        } else if matches!(fault, Fault::Rejected(_)) || self.faults == ROUNDS * members.len() {
            Err(CatalogError::Unreachable(format!("etcd at {}: {fault}", members[member].address)))
        } else {
            Ok(())
        }
    }
}

#[async_trait]
impl Catalog for Client {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        Ok(self.read_with_incarnation(selectors).await?.0)
    }

    async fn read_with_incarnation(
        &self,
        selectors: &[Selector],
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        self.limit(self.call().read(selectors)).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.limit(self.call().swap(swap)).await
    }

    /// Members that start from their disks hold an election, in a term above any on those disks.
    async fn incarnation(&self) -> Result<u64, CatalogError> {
        let nothing = Transaction::through_the_log(Vec::new());
        Ok(self.limit(self.call().retry_forever(&nothing)).await?.term())
    }
}

fn stored(key: &str) -> String {
    format!("{ITEMS}{key}")
}

fn read_era() -> Operation {
    Operation::read(Selector::Key(ERA.into()))
}

fn swap_during(era: Version, swap: &Swap) -> Transaction {
    let expected =
        swap.expect.iter().map(|(key, version)| Condition::version(&stored(key), *version));
    let writes =
        swap.write.iter().map(|(key, value)| Operation::write(&stored(key), value.clone()));
    let mut transaction = Transaction::through_the_log(writes.collect());
    transaction.conditions.extend(expected.chain([Condition::version(ERA, era)]));
    transaction.otherwise.push(read_era());
    transaction
}

/// However many clients try to end the same era, it ends once.
fn end(era: Version) -> Transaction {
    Transaction {
        conditions: vec![Condition::version(ERA, era)],
        then: vec![Operation::write(ERA, Some(Vec::new())), read_era()],
        otherwise: vec![read_era()],
    }
}
