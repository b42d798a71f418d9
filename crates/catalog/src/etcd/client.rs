//! The catalog, as a client of etcd.
//!
//! - A client uses one member, chosen at random, until a call to that member fails.
//! - A member's database can rot unnoticed. A client leaves a member whose answer is damaged.
//! - No checksum covers a version. A member in which one has rotted judges swaps differently, and
//!   goes on to a history of its own. So a head is believed only once another member *seconds* it.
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
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use sheaf_core::timeouts;
use sheaf_net::os::Site;
use sheaf_net::{Backoff, Host};

use super::channel::{Channel, EtcdError};
use super::messages::{Condition, KeyValue, Operation, Transaction, TransactionReply};
use crate::keys::Key;
use crate::kv::in_time;
use crate::{Catalog, CatalogError, IsSound, Item, Selector, Swap, Version, agreement};

/// What the catalog's keys start with in etcd.
const ITEMS: &str = "items/";
/// The key whose version is the era.
const ERA: &str = "era";
/// A call ends with an error after so many errors for each member.
const ROUNDS: usize = 3;

pub struct EtcdClient {
    host: Host,
    members: Vec<Channel>,
    preferred: AtomicUsize,
    /// The last era that etcd has named. A wrong one only costs a round trip.
    era: AtomicU64,
    /// The last head that was seconded, and in which incarnation.
    seconded: Mutex<Option<(Vec<Item>, u64)>>,
    /// The member that seconded it, which is the first to be asked again.
    seconder: AtomicUsize,
    /// Until when no head is checked, since only one member could be reached.
    alone_until: Mutex<Duration>,
}

/// One call to the catalog, and what it has learnt.
struct EtcdCall<'a> {
    client: &'a EtcdClient,
    /// Doubles whenever the request is overtaken, since it may just be a large one.
    head_start: Duration,
    backoff: Backoff,
    errors: usize,
    denials: BTreeSet<usize>,
    /// The incarnation that gave the last answer.
    incarnation: u64,
    /// The member that gave it.
    member: usize,
}

impl EtcdClient {
    pub fn new(host: &Host, site: &Site) -> Self {
        let members = &site.cluster.catalog.members;
        Self {
            host: host.clone(),
            members: members.iter().map(|m| Channel::new(host, site, &m.address)).collect(),
            preferred: AtomicUsize::new(host.random() as usize % members.len()),
            era: AtomicU64::new(0),
            seconded: Mutex::default(),
            seconder: AtomicUsize::new(host.random() as usize % members.len()),
            alone_until: Mutex::default(),
        }
    }

    fn call(&self) -> EtcdCall<'_> {
        let backoff = Backoff::up_to(timeouts::ETCD_HEAD_START);
        EtcdCall {
            client: self,
            head_start: timeouts::ETCD_HEAD_START,
            backoff,
            errors: 0,
            denials: BTreeSet::new(),
            incarnation: 0,
            member: 0,
        }
    }

    /// After an error all members are dialled afresh, because a connection to a machine that has
    /// lost power can stay silent long after the machine is back.
    async fn with_timeout<T>(
        &self,
        call: impl Future<Output = Result<T, CatalogError>>,
    ) -> Result<T, CatalogError> {
        let result = in_time(&self.host, call).await;
        result.inspect_err(|_| self.members.iter().for_each(Channel::redial))
    }

    /// Sends barriers to each member in turn, and names the first whose barrier comes back.
    async fn first_to_answer(&self, slow: usize, head_start: Duration) -> usize {
        let mut barriers = FuturesUnordered::new();
        let (mut next, mut pause) = (slow, self.host.sleep(head_start));
        loop {
            tokio::select! {
                biased;
                Some((member, result)) = barriers.next() => if let Ok(_incarnation) = result {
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

    /// Prefers `successor` from now on, unless another call has already replaced `member`.
    fn replace(&self, member: usize, successor: usize) {
        self.preferred.compare_exchange(member, successor, Relaxed, Relaxed).ok();
    }

    /// Whether the `head` that `member` had at `revision` is contradicted, and seconded by no other.
    async fn is_disputed(
        &self,
        member: usize,
        head: Vec<Item>,
        revision: u64,
        incarnation: u64,
    ) -> bool {
        let claimed = Some((head.clone(), incarnation));
        let is_alone = self.host.now() < *self.alone_until.lock();
        if is_alone || *self.seconded.lock() == claimed {
            return false;
        }
        // The past cannot be stale, so this need not go through the log.
        let then = vec![Operation::read_at(stored(&Key::head().0), revision)];
        let question = &Transaction { then, ..Transaction::default() };
        let mut unasked = Vec::from_iter((0..self.members.len()).filter(|other| *other != member));
        let last_seconder = self.seconder.load(Relaxed);
        unasked.sort_by_key(|other| *other == last_seconder);
        let mut replies = FuturesUnordered::new();
        let mut is_contradicted = false;
        loop {
            // One at a time, since etcd logs each request that is abandoned.
            if let Some(other) = unasked.pop() {
                replies.push(async move { (other, ask(&self.members[other], question).await) });
            }
            let patience = if unasked.is_empty() {
                timeouts::ETCD_SECONDING
            } else {
                timeouts::ETCD_HEAD_START
            };
            match self.host.timeout(patience, replies.next()).await {
                Some(Some((other, Ok(reply)))) => {
                    let heads = vec![head.clone(), items_and_era(reply).0];
                    if agreement::agree(&agreement::without_rot(heads)) {
                        *self.seconded.lock() = claimed;
                        self.seconder.store(other, Relaxed);
                        return false;
                    }
                    is_contradicted = true;
                }
                Some(Some((_, Err(error)))) => {
                    is_contradicted |= matches!(error, EtcdError::UnknownRevision(_))
                }
                Some(None) => return is_contradicted,
                None if !unasked.is_empty() => {}
                None if is_contradicted => return true,
                None => {
                    // A process that is cut off from two members must not wait so in every read.
                    *self.alone_until.lock() = self.host.now() + timeouts::ETCD_UNSECONDED;
                    return false;
                }
            }
        }
    }

    /// What the member at `address` gives for a read, and then what each of the others does.
    /// Gives nothing unless all answer.
    pub(super) async fn read_from_all(
        &self,
        address: &str,
        selectors: &[Selector],
    ) -> Option<Vec<Vec<Item>>> {
        let transaction = &read_of(selectors);
        let mut members = Vec::from_iter(&self.members);
        members.sort_by_key(|member| member.address != address);
        let replies = try_join_all(members.iter().map(|member| member.call(transaction)));
        let replies = self.with_timeout(async { Ok(replies.await) }).await.ok()?.ok()?;
        Some(replies.into_iter().map(|reply| self.take_era(reply).0).collect())
    }

    /// The catalog's items and the era, from the `outcome` of a transaction that has read the era.
    fn take_era(&self, outcome: TransactionReply) -> (Vec<Item>, Version) {
        let (items, era) = items_and_era(outcome);
        self.era.store(era.0, Relaxed);
        (items, era)
    }
}

impl EtcdCall<'_> {
    async fn read(
        mut self,
        selectors: &[Selector],
        is_sound: IsSound,
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        let client = self.client;
        let transaction = read_of(selectors);
        let head_key = Key::head().0;
        let reads_head = selectors.iter().any(|selector| selector.matches(&head_key));
        let mut damaged = BTreeSet::new();
        let mut disputed = 0;
        loop {
            let reply = self.send_until_answered(&transaction).await?;
            let revision = reply.revision();
            let (items, _) = client.take_era(reply);
            if is_sound(selectors, &items) {
                let head = Vec::from_iter(items.iter().find(|item| item.key == head_key).cloned());
                if !reads_head
                    || !client.is_disputed(self.member, head, revision, self.incarnation).await
                {
                    return Ok((items, self.incarnation));
                }
                disputed += 1;
                if disputed == client.members.len() {
                    return Err(CatalogError::Unreachable(agreement::SPLIT.into()));
                }
            } else {
                // A member is asked again if the others give no answer. One alone proves no loss.
                let is_new = damaged.insert(self.member);
                let members = client.members.len();
                if damaged.len() == members || !is_new && damaged.len() > members / 2 {
                    return Ok((items, self.incarnation));
                }
                if is_new {
                    tracing::warn!(
                        "the catalog's member at {} has a damaged record. Start it with an empty folder",
                        client.members[self.member].address
                    );
                }
            }
            client.replace(self.member, client.after(self.member));
        }
    }

    async fn swap(mut self, swap: &Swap) -> Result<bool, CatalogError> {
        let client = self.client;
        let mut era = Version(client.era.load(Relaxed));
        loop {
            era = match self.send(&swap_during(era, swap)).await? {
                None => client.take_era(self.send_until_answered(&end(era)).await?).1,
                Some(outcome) if outcome.conditions_held => return Ok(true),
                Some(outcome) => match client.take_era(outcome).1 {
                    now if now == era => return Ok(false),
                    now => now,
                },
            };
        }
    }

    /// Only for transactions that do no harm if they are applied twice, or late.
    async fn send_until_answered(
        &mut self,
        transaction: &Transaction,
    ) -> Result<TransactionReply, CatalogError> {
        loop {
            if let Some(outcome) = self.send(transaction).await? {
                return Ok(outcome);
            }
        }
    }

    /// Tries the preferred member. `None` means that there was no answer, and another try is in
    /// order.
    async fn send(
        &mut self,
        transaction: &Transaction,
    ) -> Result<Option<TransactionReply>, CatalogError> {
        let (client, member) = (self.client, self.client.preferred.load(Relaxed));
        tokio::select! {
            biased;
            answer = client.members[member].call_with_incarnation(transaction) => match answer {
                Ok((outcome, incarnation)) => {
                    self.incarnation = incarnation;
                    self.member = member;
                    return Ok(Some(outcome));
                }
                Err(error) => self.note_error(member, &error)?,
            },
            quicker = client.first_to_answer(member, self.head_start) => {
                client.members[member].redial();
                client.replace(member, quicker);
                self.head_start *= 2;
            }
        }
        self.backoff.wait(&client.host).await;
        Ok(None)
    }

    /// Moves on from a member that failed, or ends the call if no other member would do better.
    fn note_error(&mut self, member: usize, error: &EtcdError) -> Result<(), CatalogError> {
        let members = &self.client.members;
        self.client.replace(member, self.client.after(member));
        self.errors += 1;
        self.denials.extend(matches!(error, EtcdError::Denied).then_some(member));
        if self.denials.len() > members.len() / 2 {
            Err(CatalogError::Denied)
        } else if matches!(error, EtcdError::Rejected(_)) || self.errors == ROUNDS * members.len() {
            Err(CatalogError::Unreachable(format!("etcd at {}: {error}", members[member].address)))
        } else {
            Ok(())
        }
    }
}

#[async_trait]
impl Catalog for EtcdClient {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        Ok(self.read_with_incarnation(selectors).await?.0)
    }

    async fn read_with_incarnation(
        &self,
        selectors: &[Selector],
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        self.read_from_sound_member(selectors, |_, _| true).await
    }

    async fn read_from_sound_member(
        &self,
        selectors: &[Selector],
        is_sound: IsSound,
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        self.with_timeout(self.call().read(selectors, is_sound)).await
    }

    async fn read_from_each(&self, selectors: &[Selector]) -> Result<Vec<Vec<Item>>, CatalogError> {
        let transaction = &read_of(selectors);
        let mut replies =
            FuturesUnordered::from_iter(self.members.iter().map(|member| ask(member, transaction)));
        let mut answers = Vec::new();
        let hear_majority = async {
            while answers.len() <= self.members.len() / 2 {
                let too_few = || CatalogError::Unreachable("too few etcd members answer".into());
                answers.extend(replies.next().await.ok_or_else(too_few)?);
            }
            Ok(())
        };
        self.with_timeout(hear_majority).await?;
        while let Some(Some(reply)) =
            self.host.timeout(timeouts::ETCD_LAST_MEMBER, replies.next()).await
        {
            answers.extend(reply);
        }
        Ok(answers.into_iter().map(|outcome| self.take_era(outcome).0).collect())
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.with_timeout(self.call().swap(swap)).await
    }

    async fn incarnation(&self) -> Result<u64, CatalogError> {
        Ok(self.read_with_incarnation(&[]).await?.1)
    }
}

fn items_and_era(outcome: TransactionReply) -> (Vec<Item>, Version) {
    let (mut items, mut era) = (Vec::new(), Version::ABSENT);
    for KeyValue { key, modified, value } in outcome.into_entries() {
        if key == ERA {
            era = Version(modified);
            continue;
        }
        // A key without the prefix has rotted. Left out, its record would pass for absent.
        let key = key.strip_prefix(ITEMS).unwrap_or(&key).into();
        items.push(Item { key, value, version: Version(modified) });
    }
    (items, era)
}

/// Has one particular member answer a `read`.
async fn ask(member: &Channel, read: &Transaction) -> Result<TransactionReply, EtcdError> {
    match member.call(read).await {
        // The connection may have been left over from before the member restarted.
        Err(_) => member.call(read).await,
        reply => reply,
    }
}

fn stored(key: &str) -> String {
    format!("{ITEMS}{key}")
}

fn read_of(selectors: &[Selector]) -> Transaction {
    let reads = selectors.iter().map(|selector| match selector {
        Selector::Key(key) => Operation::read(Selector::Key(stored(key))),
        Selector::Prefix(prefix) => Operation::read(Selector::Prefix(stored(prefix))),
    });
    Transaction::through_the_log(reads.chain([read_era()]).collect())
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
