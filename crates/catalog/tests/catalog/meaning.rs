//! What the trait promises, whatever is behind it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use sheaf_catalog::{Catalog, CatalogError, Item, Selector, Swap, Version, connect, format};
use sheaf_net::MAX_HEAD;
use sheaf_net::os::Runtime;

use crate::rig::Rig;

pub fn set(key: &str, expected: Version, value: Option<&[u8]>) -> Swap {
    Swap { expect: vec![(key.into(), expected)], write: vec![(key.into(), value.map(Vec::from))] }
}

pub async fn get(catalog: &Arc<dyn Catalog>, key: &str) -> Result<Option<Item>, CatalogError> {
    Ok(catalog.read(&[Selector::Key(key.into())]).await?.pop())
}

/// Reads until there is an answer.
async fn read(catalog: &Arc<dyn Catalog>, selectors: &[Selector]) -> Vec<Item> {
    for _ in 0..10 {
        if let Ok(items) = catalog.read(selectors).await {
            return items;
        }
    }
    panic!("the catalog does not answer");
}

async fn put_all(catalog: &Arc<dyn Catalog>, keys: &[impl ToString], value: &[u8]) {
    let write = keys.iter().map(|key| (key.to_string(), Some(value.to_vec()))).collect();
    assert!(catalog.swap(&Swap { expect: Vec::new(), write }).await.unwrap());
}

pub async fn a_swap_is_all_or_nothing(catalog: &Arc<dyn Catalog>) {
    put_all(catalog, &["a", "b"], b"old").await;
    let everything = [Selector::Prefix(String::new())];
    let before = read(catalog, &everything).await;
    let (a, b) = (before[0].version, before[1].version);
    let swap = |versions: [Version; 3]| Swap {
        expect: ["a", "b", "c"].map(String::from).into_iter().zip(versions).collect(),
        write: vec![("a".into(), None), ("c".into(), Some(Vec::new()))],
    };
    let absent = Version::ABSENT;
    for wrong in [[absent, b, absent], [a, Version(b.0 + 1), absent], [a, b, a]] {
        assert_eq!(catalog.swap(&swap(wrong)).await, Ok(false));
        assert_eq!(read(catalog, &everything).await, before);
    }
    catalog.swap(&swap([a, b, absent])).await.unwrap();
    let after = read(catalog, &everything).await;
    assert_eq!((after.len(), &after[0]), (2, &before[1]));
    assert_eq!((after[1].key.as_str(), after[1].value.len()), ("c", 0));
}

pub async fn a_version_never_recurs(catalog: &Arc<dyn Catalog>) {
    let (mut seen, mut version) = (BTreeSet::new(), Version::ABSENT);
    for value in [Some(&b"same"[..]), Some(b"same"), None].into_iter().cycle().take(9) {
        catalog.swap(&set("key", version, value)).await.unwrap();
        let item = get(catalog, "key").await.unwrap();
        assert_eq!(item.as_ref().map(|item| &item.value[..]), value);
        version = item.map_or(Version::ABSENT, |item| item.version);
        assert!(value.is_none() || (version != Version::ABSENT && seen.insert(version)));
    }
}

pub async fn selectors_select_exactly(catalog: &Arc<dyn Catalog>) {
    let all = ["", "a", "a/", "a/\0", "a/z", "a/\u{10ffff}", "a0", "era"];
    put_all(catalog, &all, b"").await;
    let (key, prefix) =
        (|key: &str| Selector::Key(key.into()), |key: &str| Selector::Prefix(key.into()));
    let cases = [
        (vec![], &[][..]),
        (vec![prefix("")], &all),
        (vec![prefix("a/")], &all[2..6]),
        (vec![key("a0"), key("missing"), key(""), prefix("b"), key("a")], &["a0", "", "a"]),
    ];
    for (selectors, expected) in cases {
        let keys: Vec<_> =
            read(catalog, &selectors).await.into_iter().map(|item| item.key).collect();
        assert_eq!(keys, expected);
    }
}

pub async fn a_swap_may_be_wide(catalog: &Arc<dyn Catalog>) {
    let keys: Vec<_> = (0..4000).collect();
    put_all(catalog, &keys, &[7; 1000]).await;
    let selectors: Vec<_> = keys.iter().map(|key| Selector::Key(key.to_string())).collect();
    assert_eq!(read(catalog, &selectors).await.len(), keys.len());
}

pub async fn a_long_answer_is_from_one_moment(catalog: &Arc<dyn Catalog>) {
    let (ballast, count) = (vec![0xa5; 1 << 20], (MAX_HEAD >> 20) + 2);
    for number in 0..count {
        put_all(catalog, &[format!("middle/{number}")], &ballast).await;
    }
    put_all(catalog, &["first", "very last"], b"").await;
    let done = Cell::new(false);
    let write = async {
        for round in (0u64..).take_while(|_| !done.get()) {
            put_all(catalog, &["first", "very last"], &round.to_le_bytes()).await;
            tokio::task::yield_now().await;
        }
    };
    let check = async {
        for _ in 0..5 {
            let items = read(catalog, &[Selector::Prefix(String::new())]).await;
            let [first, middle @ .., last] = items.as_slice() else { panic!("too few items") };
            assert_eq!(first.value, last.value);
            assert!(middle.len() == count && middle.iter().all(|item| item.value == ballast));
        }
        done.set(true);
    };
    tokio::join!(write, check);
}

pub async fn racing_increments_are_never_lost(catalog: &Arc<dyn Catalog>) {
    // The counter is a list of those who have added to it, since `false` does not mean "not me".
    let add = async |name: u8| loop {
        let item = get(catalog, "counter").await.unwrap();
        let (mut names, version) = item.map(|item| (item.value, item.version)).unwrap_or_default();
        if names.contains(&name) {
            return;
        }
        names.push(name);
        tokio::task::yield_now().await;
        if catalog.swap(&set("counter", version, Some(&names))).await.unwrap() {
            return;
        }
    };
    join_all((0..64).map(add)).await;
    let mut names = get(catalog, "counter").await.unwrap().unwrap().value;
    names.sort_unstable();
    assert_eq!(names, (0..64).collect::<Vec<_>>());
}

pub async fn a_folder_that_is_not_ours_is_refused(rig: &Rig) {
    assert!(format(&rig.site, 0).unwrap_err().message.contains("already formatted"));
    let start_error = rig.start_error(0);
    assert!(
        start_error.contains("in use") || start_error.contains("already open"),
        "{start_error}"
    );
    rig.until_serving(&[0]).await;

    rig.kill(&[0]);
    rig.shell("cp 0/stamp stamp");
    for (ours, theirs) in
        [("format [0-9]*", "format 999"), ("test-", "other-"), ("member 0", "member 1")]
    {
        rig.shell(&format!("sed 's/{ours}/{theirs}/' stamp > 0/stamp"));
        assert!(rig.start_error(0).contains(theirs));
        assert!(format(&rig.site, 0).is_err());
    }
}

pub async fn a_wrong_key_is_denied(rig: &Rig) {
    let site = rig.site_with_another_key();
    let intrude = move || {
        let runtime = Runtime::new(&site, 1).unwrap();
        let catalog = connect(&runtime.host(), &site);
        let swap = set("key", Version::ABSENT, Some(b""));
        runtime.block_on(async { (get(&catalog, "key").await, catalog.swap(&swap).await) })
    };
    let answers = std::thread::spawn(intrude).join().unwrap();
    assert_eq!(answers, (Err(CatalogError::Denied), Err(CatalogError::Denied)));
    assert_eq!(get(&rig.client(), "key").await, Ok(None));
}

pub async fn a_catalog_that_is_put_back_is_another_incarnation(rig: &Rig) {
    let incarnation = || rig.eventually(async || rig.client().incarnation().await.ok());
    let (members, before) = (rig.members(), incarnation().await);
    rig.kill(&members);
    rig.shell("mkdir old && cp -a [0-2] old");
    for _ in 0..2 {
        rig.start_and_wait(&members).await;
        assert_ne!(incarnation().await, before);
        rig.kill(&members);
        rig.shell("rm -r [0-2] && cp -a old/* .");
    }
}
