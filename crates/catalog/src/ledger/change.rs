//! The loop of reading, changing and swapping that every rule goes through.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::catalog_log::{Head, LogEntry};
use sheaf_core::quorum::Copies;
use sheaf_core::{SheafError, timeouts};
use sheaf_format::{Stored, checked};
use sheaf_net::Backoff;

use super::claim::{Claim, Contender};
use super::own_attempts::prolong;
use super::retry::key_was_changed;
use super::transaction::{Denial, Transaction};
use super::{Ledger, damage};
use crate::keys::{FILES, Key};
use crate::{CatalogError, Selector, Swap, Version};

/// A state of the catalog that the servers must confirm before a rule's result is used.
pub(super) struct Unconfirmed {
    pub head: Head,
    /// The keys that the rule has written.
    pub written: Vec<String>,
    pub needs: Copies,
    pub denial: Denial,
}

fn record_of(claim: Claim) -> LogEntry {
    LogEntry { nonce: claim.0, ..LogEntry::default() }
}

impl Ledger {
    /// Reads the head and the selected records, even from a catalog that is outdated.
    pub(super) async fn read(&self, selectors: &[Selector]) -> Result<Transaction, CatalogError> {
        let selectors = [&[Key::head().into()], selectors].concat();
        let (items, incarnation) =
            self.catalog.read_from_sound_member(&selectors, damage::is_sound).await?;
        damage::check_answer(&selectors, &items)?;
        Ok(Transaction::new(items, incarnation))
    }

    /// Reads the head and the selected records, unless the catalog is known to be outdated, or has
    /// yet to be [taken over](super::upgrade).
    pub(super) async fn read_if_current(
        &self,
        selectors: &[Selector],
    ) -> Result<Transaction, CatalogError> {
        let found = self.read(selectors).await?;
        match found.head()?.outdated {
            Some(why) => Err(CatalogError::Outdated(why)),
            None if found.is_of_earlier_build() => Err(CatalogError::EarlierVersion),
            None => Ok(found),
        }
    }

    /// Applies `rule` to `keys` atomically, trying again for as long as others get in between.
    /// Then waits for the copies on the servers that the rule has said it needs.
    pub(super) async fn try_change<T>(
        &self,
        keys: &[Selector],
        rule: impl FnMut(&mut Transaction) -> Result<T, CatalogError>,
    ) -> Result<T, CatalogError> {
        let changed = self.try_change_within(keys, rule, |_| None).await;
        changed.unwrap_or(Err(CatalogError::NoQuorum))
    }

    /// As [`Self::try_change`], but waits for the copies no longer than the `limit` for its result, if
    /// that has one. Gives nothing if the change was then left unconfirmed.
    pub(super) async fn try_change_within<T>(
        &self,
        keys: &[Selector],
        rule: impl FnMut(&mut Transaction) -> Result<T, CatalogError>,
        limit: impl Fn(&T) -> Option<Duration>,
    ) -> Option<Result<T, CatalogError>> {
        let (result, unconfirmed) = match self.swap_by(keys, rule).await {
            Ok((result, Some(unconfirmed))) => (result, unconfirmed),
            other => return Some(other.map(|(result, _)| result)),
        };
        // On the heap, since nearly every caller's future contains this one, and some live on a thread's stack.
        let confirmed = Box::pin(async {
            tokio::select! {
                biased;
                confirmed = self.confirm(unconfirmed, keys) => confirmed,
                // A server that holds a vote may take longer than a lease to answer.
                never = self.keep_renewing(), if self.deciding.is_some() => match never {},
            }
        });
        let confirmed = match limit(&result) {
            Some(limit) => self.host.timeout(limit, confirmed).await?,
            None => confirmed.await,
        };
        Some(confirmed.map(|()| result))
    }

    /// How long a silent server is waited for, if any server takes copies.
    pub(super) fn replication_limit(&self) -> Option<Duration> {
        self.replicas.as_ref().map(|(_, limit)| *limit)
    }

    /// The part of [`Self::try_change`] that concerns only the catalog.
    pub(super) async fn swap_by<T>(
        &self,
        keys: &[Selector],
        mut rule: impl FnMut(&mut Transaction) -> Result<T, CatalogError>,
    ) -> Result<(T, Option<Unconfirmed>), CatalogError> {
        let mut backoff = Backoff::up_to(Duration::from_millis(100));
        let mut contender = Contender::default();
        let mut renewed_at = self.host.now();
        loop {
            let began = self.host.now();
            let durable = Some(*self.seen_durable.lock()).filter(|seen| seen.index > 0);
            let selectors =
                [keys, &Key::log_at(durable.as_slice()), &[Key::claim().into()]].concat();
            let mut transaction = self.read_if_current(&selectors).await?;
            let result = rule(&mut transaction)?;
            let needs = transaction.needs.max(transaction.misses_run.then_some(Copies::Quorum));
            let mut head = transaction.head()?;
            let (mut guarded, mut written) = (keys.to_vec(), Vec::new());
            let claim = transaction.get(&Key::claim())?.map(|record| Claim(record.nonce));
            let is_logged = transaction.entry.is_some();
            if let Some(entry) = transaction.entry.take() {
                if contender.must_yield(claim, self.host.now()) {
                    backoff.wait(&self.host).await;
                    continue;
                }
                match claim.and_then(|claim| claim.after_change(head.position.index)) {
                    Some(spent) => transaction.put(&Key::claim(), &record_of(spent)),
                    None => transaction.remove(&Key::claim()),
                }
                written.clone_from(&entry.keys);
                // The head is written anyway, so it costs nothing to tell those without a quorum.
                if let Some(durable) = durable
                    && transaction.has_passed(durable)?
                {
                    head.copied = head.copied.max(durable.index);
                }
                head.tally = transaction.tally_after(&head, keys);
                head.run_bytes = transaction.run_bytes_after(&head);
                self.append(&mut transaction, &mut head, entry);
                guarded.push(Key::head().into());
            }
            let Transaction { incarnation, denial, .. } = transaction;
            let is_verified = head.verified == Some(incarnation);
            let swap = transaction.into_swap(&guarded);
            // The servers' copying would show this too, but by then the change has been made.
            if let Some((replicas, _)) = self.replicas.as_ref().filter(|_| !swap.write.is_empty()) {
                head.require_cluster(replicas.cluster()).map_err(CatalogError::Foreign)?;
            }
            if !is_verified && !swap.write.is_empty() {
                self.require_one_head(incarnation).await?;
            }
            // Each member judges a swap by its own records. One that has lost the record of a file
            // would judge otherwise than the others, and differ from them for ever.
            if !is_verified
                && !swap.write.is_empty()
                && swap.expect.iter().any(|(key, _)| key.starts_with(FILES))
                && let Some(why) = self.find_lost_record().await?
            {
                return Err(CatalogError::Outdated(why));
            }
            if swap.write.is_empty() || self.catalog.swap(&swap).await? {
                return Ok((
                    result,
                    needs.map(|needs| Unconfirmed { head, written, needs, denial }),
                ));
            }
            let took = self.host.now().saturating_sub(began);
            // Between two tries, since a renewal beside one would make it lose.
            if self.host.now() >= renewed_at + timeouts::DECIDING_RENEWAL {
                self.renew_while_deciding().await?;
                renewed_at = self.host.now();
            }
            let index = head.position.index;
            let wants_claim = is_logged && contender.note_loss(index, self.host.now());
            let replaces = wants_claim && contender.may_replace(claim, index, self.host.now());
            if replaces || (wants_claim && claim.is_none()) {
                let own = Claim::new(self.host.random(), took);
                contender.own_claim = Some(own);
                if self.post_claim(own, replaces).await? {
                    continue;
                }
            }
            backoff.wait(&self.host).await;
        }
    }

    async fn keep_renewing(&self) -> Infallible {
        loop {
            self.host.sleep(timeouts::DECIDING_RENEWAL).await;
            self.renew_while_deciding().await.ok();
        }
    }

    /// Renews the lease of the attempt whose outcome is being recorded, if there is one. That is no
    /// logged change, so it is in no race with other jobs.
    ///
    /// It must not renew as the opener. The outcome may yet be given on the copies of a change that the catalog
    /// has lost. The attempt then stays on its record, and that lease [must not prove a
    /// death](sheaf_core::records::Run::note_lapse).
    async fn renew_while_deciding(&self) -> Result<(), CatalogError> {
        let Some(id) = self.deciding else { return Ok(()) };
        let keys = [Key::open(id.run).into()];
        let mut transaction = self.read_if_current(&keys).await?;
        if prolong(&mut transaction, id)? {
            self.catalog.swap(&transaction.into_swap(&keys)).await?;
        }
        Ok(())
    }

    /// Fails if there is a claim already, unless this one `replaces` it. Otherwise a crowd of losers
    /// would each cost a synced write.
    async fn post_claim(&self, claim: Claim, replaces: bool) -> Result<bool, CatalogError> {
        let key = Key::claim().0;
        let stored = checked::wrap(&key, &record_of(claim).encode());
        let expect = if replaces { Vec::new() } else { vec![(key.clone(), Version::ABSENT)] };
        self.catalog.swap(&Swap { expect, write: vec![(key, Some(stored))] }).await
    }

    /// Adds `entry` to the log, and moves `head` on to it.
    pub(super) fn append(&self, transaction: &mut Transaction, head: &mut Head, entry: LogEntry) {
        let nonce = self.host.random();
        (head.position.index, head.position.nonce) = (head.position.index.saturating_add(1), nonce);
        transaction.put(&Key::log(head.position.index), &LogEntry { nonce, ..entry });
        transaction.put(&Key::head(), head);
    }

    /// As [`Self::try_change`], waiting for as long as it takes.
    pub(super) async fn change<T>(
        &self,
        keys: &[Selector],
        rule: impl Fn(&mut Transaction) -> Result<T, CatalogError>,
    ) -> T {
        self.retry_forever(|| self.try_change(keys, &rule)).await
    }

    /// The same ledger, for an attempt that first `lacked` something so long ago. It gives up on a quorum
    /// that much sooner.
    pub fn having_lacked(&self, lacked: Duration) -> Self {
        Self { lacked, ..self.clone() }
    }

    /// As [`Self::change`], for a rule that decides no outcome. It waits for the catalog for as long
    /// as that takes, but gives up on a quorum of servers, and on a key that is refused, unless the rule
    /// may have committed.
    pub(super) async fn change_or_refuse<T>(
        &self,
        keys: &[Selector],
        rule: impl Fn(&mut Transaction) -> Result<Result<T, SheafError>, CatalogError>,
    ) -> Result<T, SheafError> {
        let replication = self.replication_limit().unwrap_or_default();
        let patience = timeouts::quorum_wait_after(replication, self.lacked);
        let (lacking_since, is_in_doubt) = (Mutex::new(None), Mutex::new(false));
        let try_once = || async {
            let began = self.host.now();
            let mut may_have_committed = false;
            let noting = |transaction: &mut Transaction| {
                let result = rule(transaction);
                may_have_committed = transaction.may_have_committed;
                *is_in_doubt.lock() |= may_have_committed;
                result
            };
            let answer = self.try_change(keys, noting).await;
            if matches!(answer, Err(CatalogError::Denied)) && !*is_in_doubt.lock() {
                return Ok(Err(key_was_changed()));
            }
            let mut since = lacking_since.lock();
            if !matches!(answer, Err(CatalogError::NoQuorum)) || may_have_committed {
                *since = None;
                return answer;
            }
            match began.saturating_sub(*since.get_or_insert(began)) >= patience {
                true => Ok(Err(CatalogError::NoQuorum.into())),
                false => answer,
            }
        };
        self.retry_forever(try_once).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use async_trait::async_trait;
    use sheaf_core::records::Purpose;
    use sheaf_core::{AttemptId, Call, Checkpoint, FileName, Report, RunId};
    use sheaf_net::Host;
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::{Catalog, Item, MemoryCatalog};

    /// A catalog in which every swap of the head loses.
    struct Crowded(Arc<MemoryCatalog>);

    #[async_trait]
    impl Catalog for Crowded {
        async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
            self.0.read(selectors).await
        }

        async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
            let is_logged = swap.expect.iter().any(|(key, _)| *key == Key::head().0);
            Ok(!is_logged && self.0.swap(swap).await?)
        }
    }

    /// A catalog that is 300 ms away, each way.
    struct Distant(Arc<MemoryCatalog>);

    async fn from_afar<T>(call: impl Future<Output = T>) -> T {
        let one_way = || tokio::time::sleep(Duration::from_millis(300));
        one_way().await;
        let answer = call.await;
        one_way().await;
        answer
    }

    #[async_trait]
    impl Catalog for Distant {
        async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
            from_afar(self.0.read(selectors)).await
        }

        async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
            from_afar(self.0.swap(swap)).await
        }
    }

    /// A distant caller makes a change within `limit`, beside a busy one whose ledger is `adapted`.
    async fn get_in_from_afar(adapted: fn(Ledger) -> Ledger, limit: Duration) {
        let host = Host::new(TestMachine::new(1));
        let catalog = Arc::new(MemoryCatalog::default());
        let near = adapted(Ledger::new(&host, catalog.clone()));
        let distant = Ledger::new(&host, Arc::new(Distant(catalog)));
        let change = async |ledger: &Ledger, run, call| {
            let id = AttemptId { run: RunId(run), call: Call(call) };
            ledger.decide(id, Ok(Report::default())).await.unwrap();
        };
        let keep_changing = async {
            for call in 0.. {
                change(&near, 1, call).await;
                host.sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            () = keep_changing => unreachable!(),
            done = host.timeout(limit, change(&distant, 2, 0)) => done.unwrap(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_very_distant_caller_gets_in_among_busy_ones() {
        get_in_from_afar(|near| near, Duration::from_secs(10)).await;
    }

    /// A catalog in which a near caller always posts a claim as soon as the last one is removed.
    struct AlwaysClaimed(Ledger);

    #[async_trait]
    impl Catalog for AlwaysClaimed {
        async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
            self.0.catalog.read(selectors).await
        }

        async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
            let is_swapped = self.0.catalog.swap(swap).await?;
            // This claim asks for no wait, like one whose caller has had its turn.
            self.0.post_claim(Claim(1 << 8), false).await?;
            Ok(is_swapped)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_very_distant_caller_gets_in_although_near_ones_take_every_claim() {
        let claimed = |near: Ledger| Ledger::new(&near.host.clone(), Arc::new(AlwaysClaimed(near)));
        get_in_from_afar(claimed, Duration::from_secs(30)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_outcome_that_keeps_losing_races_keeps_its_lease() {
        let lease = timeouts::lease(timeouts::DEFAULT_SILENCE);
        let host = Host::new(TestMachine::new(1));
        let catalog = Arc::new(MemoryCatalog::default());
        let ledger = Ledger::new(&host, catalog.clone());
        let id = AttemptId { run: RunId(1), call: Call(1) };
        let file = FileName::new("f").unwrap();
        ledger.start_run("job", id.run, None).await.unwrap();
        ledger.open(id, &file, Purpose::Save(Checkpoint(1)), lease).await.unwrap();

        let crowded = Ledger::new(&host, Arc::new(Crowded(catalog)));
        assert!(host.timeout(lease, crowded.close(id, Ok(Report::default()))).await.is_none());
        assert!(ledger.open_attempts().await.unwrap()[0].renewals >= 6);
    }
}
