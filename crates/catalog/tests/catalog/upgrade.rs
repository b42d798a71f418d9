//! A catalog that an earlier build has written.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, MemoryCatalog, Selector, Swap};
use sheaf_core::catalog_log::{Head, LogPosition, Policy};
use sheaf_core::testing::cluster;
use sheaf_core::{RunId, ServerId};
use sheaf_format::{Stored, checked};

use crate::rig::Rig;

/// Three members, each of which judges a swap by its own records.
#[derive(Default)]
struct Members {
    all: [MemoryCatalog; 3],
    /// So many of the last members do not answer.
    silent: AtomicUsize,
}

#[async_trait::async_trait]
impl Catalog for Members {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.all[0].read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        for member in &self.all[1..] {
            member.swap(swap).await?;
        }
        self.all[0].swap(swap).await
    }

    async fn read_from_each(&self, selectors: &[Selector]) -> Result<Vec<Vec<Item>>, CatalogError> {
        let up = &self.all[..self.all.len() - self.silent.load(Relaxed)];
        futures::future::try_join_all(up.iter().map(|member| member.read(selectors))).await
    }
}

async fn everything(catalog: &dyn Catalog) -> Vec<Item> {
    catalog.read(&[Selector::Prefix(String::new())]).await.unwrap()
}

/// What an earlier build stores for a cluster of four servers and so many `runs`.
async fn old_records(rig: &Rig, runs: u64) -> Swap {
    let catalog = Arc::new(MemoryCatalog::default());
    let ledger = Ledger::new(&rig.host, catalog.clone());
    ledger.change_policy(|_| Some(Policy::of(&cluster(4, 0)))).await.unwrap();
    ledger.mark_verified(0, 0).await.unwrap();
    for run in 1..=runs {
        ledger.start_run("job", RunId(run), None).await.unwrap();
    }
    let as_it_was = |Item { key, value, .. }| {
        let mut value = checked::unwrap(&key, &value).unwrap().to_vec();
        if key == "head" {
            value = Head { tally: None, run_bytes: None, ..Head::decode(&value).unwrap() }.encode();
        }
        (key, Some(value))
    };
    let write = everything(&*catalog).await.into_iter().map(as_it_was).collect();
    Swap { expect: Vec::new(), write }
}

/// Has the first so many of the four `servers` take over.
async fn take_over(ledger: &Ledger, servers: u16) -> Result<(), CatalogError> {
    let upgraded: BTreeSet<_> = (0..servers).map(ServerId).collect();
    ledger.take_over(&cluster(4, 0).id, &upgraded).await
}

pub async fn an_old_catalog_is_left_alone_until_a_quorum_is_upgraded(rig: &Rig) {
    let catalog = rig.client();
    // These take more than one swap to rewrite.
    let old = old_records(rig, 2500).await;
    rig.eventually(async || catalog.swap(&old).await.ok()).await;
    let ledger = Ledger::new(&rig.host, catalog.clone());
    let all = async || catalog.read(&[Selector::Prefix(String::new())]).await.ok();
    let before = rig.eventually(all).await;

    let refusal = async || match ledger.start_run("stray", RunId(0), Some("node:1")).await {
        Err(CatalogError::Unreachable(_)) => None,
        result => Some(result.map(drop)),
    };
    assert_eq!(rig.eventually(refusal).await, Err(CatalogError::EarlierVersion));
    assert!(take_over(&ledger, 1).await.is_err());
    assert_eq!(rig.eventually(all).await, before);

    rig.eventually(async || take_over(&ledger, 3).await.ok()).await;
    let after = rig.eventually(all).await;
    assert_eq!(after.len(), before.len());
    for (old, new) in before.iter().zip(&after) {
        assert!(!checked::is_bare(&new.value), "{}", new.key);
        assert!(new.key == "head" || new.value == checked::wrap(&old.key, &old.value));
    }
    rig.eventually(async || ledger.start_run("new", RunId(0), None).await.ok()).await;
}

pub async fn a_head_of_the_first_version_is_raised_only_by_a_quorum(rig: &Rig) {
    let mut old = old_records(rig, 1).await;
    for (key, value) in &mut old.write {
        let value = value.as_mut().unwrap();
        value[2] = 1;
        *value = checked::wrap(key, value);
    }
    let catalog = rig.client();
    rig.eventually(async || catalog.swap(&old).await.ok()).await;
    let ledger = Ledger::new(&rig.host, catalog.clone());
    let version = async || {
        let head = catalog.read(&[Selector::Key("head".into())]).await.ok()?.remove(0);
        sheaf_format::version_of(checked::unwrap("head", &head.value).unwrap())
    };

    ledger.start_run("stray", RunId(0), None).await.unwrap_err();
    take_over(&ledger, 1).await.unwrap_err();
    assert_eq!(rig.eventually(version).await, 1);

    rig.eventually(async || take_over(&ledger, 3).await.ok()).await;
    assert_eq!(rig.eventually(version).await, 2);
    rig.eventually(async || ledger.start_run("new", RunId(0), None).await.ok()).await;
}

pub async fn a_flipped_bit_in_one_members_old_record_gets_no_checksum(rig: &Rig) {
    let old = old_records(rig, 1).await;
    for spoiled in (0..old.write.len()).filter(|index| old.write[*index].0 != "head") {
        let mut damaged = old.clone();
        *damaged.write[spoiled].1.as_mut().unwrap().last_mut().unwrap() ^= 1;
        let members = Arc::new(Members::default());
        for (member, records) in members.all.iter().zip([&damaged, &old, &old]) {
            member.swap(records).await.unwrap();
        }
        let ledger = Ledger::new(&rig.host, members.clone());

        // Nothing tells which of two members is right.
        members.silent.store(1, Relaxed);
        take_over(&ledger, 4).await.unwrap_err();
        let copy = ledger.whole_copy(LogPosition::default()).await;
        assert_eq!(copy.unwrap_err(), CatalogError::EarlierVersion);

        members.silent.store(0, Relaxed);
        take_over(&ledger, 4).await.unwrap();
        let (key, right) = &old.write[spoiled];
        for member in &members.all {
            let found = member.read(&[Selector::Key(key.clone())]).await.unwrap().remove(0);
            assert_eq!(found.value, checked::wrap(key, right.as_ref().unwrap()));
        }
        assert_eq!(ledger.is_current(&cluster(4, 0).id, 0, &[]).await, Ok(true));
    }
}

pub async fn a_recovery_gives_old_records_their_checksums(rig: &Rig) {
    let catalog = Arc::new(MemoryCatalog::default());
    let old = old_records(rig, 1).await;
    catalog.swap(&old).await.unwrap();
    let ledger = Ledger::new(&rig.host, catalog.clone());
    assert_eq!(ledger.is_current(&cluster(4, 0).id, 0, &[]).await, Ok(false));

    let copy = old.write.into_iter().map(|(key, value)| (key, value.unwrap().into()));
    let recovery = ledger.begin_recovery().await.unwrap();
    recovery.clear().await.unwrap();
    recovery.restore(&Vec::from_iter(copy)).await.unwrap();
    recovery.finish(&Default::default(), None, 0, 0, 0).await.unwrap();
    let items = everything(&*catalog).await;
    assert!(items.iter().any(|item| item.key.starts_with("runs/")));
    assert!(!items.iter().any(|item| checked::is_bare(&item.value)));
}
