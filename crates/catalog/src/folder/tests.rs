#![allow(clippy::unwrap_used)]

use std::fs;

use sheaf_core::folder::FolderOptions;
use sheaf_net::os::{Location, Runtime, Site};
use tempfile::TempDir;

use super::*;

/// Runs `test` with a way to make clients of one real folder.
fn in_folder(test: impl AsyncFnOnce(&dyn Fn() -> FolderCatalog)) {
    let dir = TempDir::new().unwrap();
    let site = Site::open(&Location::Folder(dir.path().into(), FolderOptions::default())).unwrap();
    let runtime = Runtime::new(&site, 2).unwrap();
    let host = runtime.host();
    runtime.block_on(test(&|| FolderCatalog::new(&host, host.file_system().unwrap())));
}

/// The counter, and a swap that adds one to it.
async fn next_count(catalog: &FolderCatalog) -> (u8, Swap) {
    let found = catalog.read(&[Selector::Key("count".into())]).await.unwrap().pop();
    let (count, version) = found.map_or((0, Version::ABSENT), |it| (it.value[0], it.version));
    let write = vec![("count".into(), Some(vec![count + 1]))];
    (count, Swap { expect: vec![("count".into(), version)], write })
}

async fn count_up(catalog: &FolderCatalog, times: u64) {
    for _ in 0..times {
        while !catalog.swap(&next_count(catalog).await.1).await.unwrap() {}
    }
}

#[test]
fn racing_clients_lose_no_swap_and_the_log_stays_short() {
    in_folder(async |client| {
        let clients: Vec<_> = (0..8).map(|_| client()).collect();
        join_all(clients.iter().map(|catalog| count_up(catalog, 25))).await;
        assert_eq!(next_count(&client()).await.0, 200);
        let names = clients[0].files.list(CATALOG_DIR).await.unwrap();
        assert!(names.len() as u64 <= 3 * GENERATION, "{names:?}");
    });
}

#[test]
fn a_writer_that_was_paused_does_not_win_a_number_that_has_been_removed() {
    for before in [1, 5, GENERATION - 1, GENERATION, GENERATION + 1] {
        in_folder(async |client| {
            let (paused, other) = (client(), client());
            count_up(&paused, before).await;
            let (_, swap) = next_count(&paused).await;
            let log = &mut *paused.log.lock().await;
            let private = staging_dir(before - 1, log.staging[0]) + "/private";
            paused.files.write_new(&private, Vec::new()).await.unwrap();

            count_up(&other, 4 * GENERATION).await;
            assert!(paused.files.kind(&entry_path(before)).await.is_err());
            // Whether it was paused before it had made its file, or after.
            assert!(!paused.append(log, &swap).await.unwrap());
            assert!(paused.files.link(&private, &entry_path(before)).await.is_err());
        });
    }
}

#[test]
fn a_client_that_has_fallen_behind_starts_afresh() {
    in_folder(async |client| {
        let (idle, busy) = (client(), client());
        count_up(&idle, 3).await;
        count_up(&busy, 5 * GENERATION).await;
        assert_eq!(u64::from(next_count(&idle).await.0), 3 + 5 * GENERATION);
    });
}

#[test]
fn an_entry_that_looks_empty_at_first_is_waited_for() {
    in_folder(async |client| {
        let (reader, writer) = (client(), client());
        count_up(&reader, 2).await;
        count_up(&writer, 1).await;
        let path = writer.files.show(&entry_path(2));
        let file = fs::read(&path).unwrap();
        fs::write(&path, "").unwrap();
        let appear = async {
            writer.host.sleep(Duration::from_millis(300)).await;
            fs::write(format!("{path}.whole"), file).unwrap();
            fs::rename(format!("{path}.whole"), &path).unwrap();
        };
        assert_eq!(join(next_count(&reader), appear).await.0.0, 3);
    });
}

#[test]
fn a_damaged_entry_is_reported_and_not_skipped() {
    in_folder(async |client| {
        count_up(&client(), 5).await;
        let path = client().files.show(&entry_path(3));
        let mut file = fs::read(&path).unwrap();
        file[10] ^= 1;
        fs::write(&path, file).unwrap();
        let error = sheaf_core::SheafError::from(client().read(&[]).await.unwrap_err());
        assert_eq!(error.status, Status::Corrupt, "{error}");
    });
}
