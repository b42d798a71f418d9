//! The embedded catalog has one disk, and must not pretend when that fails.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_catalog::{Catalog, CatalogError, Ledger, Selector, Version};

use crate::meaning::{get, set};
use crate::rig::Rig;

pub async fn a_failed_write_ends_the_process(rig: &Rig) {
    rig.kill(&[0]);
    rig.start_after(0, "trap '' XFSZ; ulimit -f 32768");
    rig.until_serving(&[0]).await;
    let (catalog, value) = (rig.client(), vec![1; 1 << 19]);
    let mut saved = 0;
    while catalog.swap(&set(&saved.to_string(), Version::ABSENT, Some(&value))).await.is_ok() {
        saved += 1;
        assert!(saved < 100, "the file should be full by now");
    }
    assert!(saved > 0);
    rig.eventually(async || rig.has_ended(0).then_some(())).await;

    rig.kill(&[0]);
    rig.start_and_wait(&[0]).await;
    let catalog = rig.client();
    for key in 0..saved {
        assert!(get(&catalog, &key.to_string()).await.unwrap().unwrap().value == value);
    }
}

pub async fn many_clients_may_connect_at_once(rig: &Rig) {
    let clients: Vec<_> = (0..8192).map(|_| rig.client()).collect();
    let arrive = async |(number, catalog): (usize, &Arc<dyn Catalog>)| {
        let swap = set(&number.to_string(), Version::ABSENT, Some(b""));
        rig.eventually(async || catalog.swap(&swap).await.ok()).await;
    };
    join_all(clients.iter().enumerate().map(arrive)).await;
    let everything = clients[0].read(&[Selector::Prefix(String::new())]).await;
    assert_eq!(everything.unwrap().len(), clients.len());
}

pub async fn an_empty_folder_is_refused(rig: &Rig) {
    rig.kill(&[0]);
    rig.shell("rm 0/catalog.redb");
    assert!(rig.start_error(0).contains("No such file"));
    rig.shell("rm -r 0");
    assert!(rig.start_error(0).contains("not formatted"));
}

/// The try that the pause fell in fails, and so does the next, on a link from before the pause.
pub async fn a_pause_does_not_use_up_a_clients_timeout(rig: &Rig) {
    let (host, timeout, tries) = (rig.runtime.host(), Duration::from_secs(6), Cell::new(0));
    let ask = || async {
        match tries.replace(tries.get() + 1) {
            0 => host.sleep(timeout).await,
            1 => {}
            _ => return Ok(()),
        }
        Err(CatalogError::Unreachable("connection reset".into()))
    };
    assert_eq!(Ledger::new(&host, rig.client()).retry_for(timeout, ask).await, Ok(()));
}
