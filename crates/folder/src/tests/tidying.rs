//! Empty directories that are tidied away between two calls of the step that makes them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use async_trait::async_trait;
use sheaf_core::folder::{FromSight, Stamp};
use sheaf_core::{Checkpoint, RunId, SheafError, Status};
use sheaf_fs::{
    Data, FileKind, FileSystem, Names, OpenFile, OpenMode, Readers, Rights, TakenRights,
};

use super::file;
use crate::Folder;
use crate::testing::{TempFolder, attempt};

/// A file system that is tidied before the calls whose numbers `is_due` picks.
struct Tidied {
    files: Arc<dyn FileSystem>,
    root: PathBuf,
    calls: AtomicUsize,
    is_due: Box<dyn Fn(usize) -> bool + Send + Sync>,
}

fn remove_empty_dirs(dir: &Path) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        remove_empty_dirs(&entry.path());
        fs::remove_dir(entry.path()).ok();
    }
}

macro_rules! forward {
    ($part:ident { $($written_out:tt)* } $($name:ident($($argument:ident: $(&$borrowed:ident)? $([$owned:ty])?),*) -> $output:ty;)*) => {
        #[async_trait]
        impl $part for Tidied {
            $($written_out)*

            $(async fn $name(&self, $($argument: $(&$borrowed)? $($owned)?),*) -> io::Result<$output> {
                if (self.is_due)(self.calls.fetch_add(1, SeqCst)) {
                    remove_empty_dirs(&self.root);
                }
                self.files.$name($($argument),*).await
            })*
        }
    };
}

forward! {
    Data {
        fn most_open_files(&self) -> usize {
            self.files.most_open_files()
        }

        async fn watch_readers(&self, dir: &str) -> Option<Box<dyn Readers>> {
            self.files.watch_readers(dir).await
        }
    }
    open(path: &str, mode: [OpenMode]) -> Arc<dyn OpenFile>;
    write_new(path: &str, contents: [Vec<u8>]) -> ();
    write_unsynced(path: &str, contents: [Vec<u8>]) -> ();
    read_whole(path: &str) -> Vec<u8>;
    drop_cached(path: &str) -> ();
    stripe(path: &str) -> u64;
}

forward! {
    Names {
        fn show(&self, path: &str) -> String {
            self.files.show(path)
        }

        async fn look_at_from(&self) -> FromSight {
            self.files.look_at_from().await
        }

        async fn may_exchange(&self) -> io::Result<bool> {
            Ok(false)
        }
    }
    kind(path: &str) -> FileKind;
    list(dir: &str) -> Vec<String>;
    list_dirs(dir: &str) -> Vec<String>;
    refresh(dir: &str) -> ();
    is_same_file(a: &str, b: &str) -> bool;
    stamp(path: &str) -> Stamp;
    set_mark(path: &str, mark: [Vec<u8>]) -> ();
    date_after(path: &str, earlier: [Vec<i128>]) -> ();
    mark(path: &str) -> Vec<u8>;
    check_replace(path: &str) -> ();
    link(from: &str, to: &str) -> ();
    rename(from: &str, to: &str) -> ();
    exchange(a: &str, b: &str) -> ();
    remove(path: &str) -> ();
    make_dir(dir: &str) -> ();
    remove_dir(dir: &str) -> ();
    sync_dir(dir: &str) -> ();
    sync_dir_to_read(dir: &str) -> bool;
    is_data_file(path: &str) -> bool;
    path_within(whole: &str) -> Option<String>;
    rename_unreachable(dir: &str) -> ();
    set_dir_mark(dir: &str, mark: [Vec<u8>]) -> ();
    dir_mark(dir: &str) -> Vec<u8>;
    set_spare_mark(dir: &str, mark: [Vec<u8>]) -> ();
    spare_mark(dir: &str) -> Vec<u8>;
    sync_way_to(path: &str) -> ();
    find_name(path: &str) -> ();
}

forward! {
    Rights {}
    create_like(path: &str, model: &str) -> Arc<dyn OpenFile>;
    private_rights(path: &str) -> Option<Vec<u8>>;
    close_dir(dir: &str) -> ();
    make_read_only(path: &str) -> ();
    close_image(path: &str, saver: [Option<u32>]) -> bool;
    write_closed(path: &str, contents: [Vec<u8>]) -> ();
    restrict_like(path: &str, model: &str) -> ();
    take_rights(path: &str, model: &str) -> TakenRights;
    write_like(path: &str, model: &str, contents: [Vec<u8>]) -> ();
    write_private(path: &str, contents: [Vec<u8>]) -> ();
    read_private(path: &str) -> Vec<u8>;
}

impl TempFolder {
    /// Runs `act` before each call to the file system.
    pub(super) fn before_each_call(&mut self, act: impl Fn() + Send + Sync + 'static) {
        let (files, root) = (self.folder.files.clone(), self.path(""));
        let is_due = Box::new(move |_| {
            act();
            false
        });
        self.folder.files = Arc::new(Tidied { files, root, calls: 0.into(), is_due });
    }
}

/// Runs `step` in a new folder, and gives its result and how many calls it has made.
fn tidied_at(
    is_due: impl Fn(usize) -> bool + Send + Sync + 'static,
    step: impl AsyncFn(&Folder) -> Result<(), SheafError>,
) -> (Result<(), SheafError>, usize) {
    let temp = TempFolder::new();
    // A folder that is quite empty would be taken for one that is not mounted.
    fs::write(temp.path("other"), "").unwrap();
    let (files, root) = (temp.folder.files.clone(), temp.path(""));
    let tidied = Arc::new(Tidied { files, root, calls: 0.into(), is_due: Box::new(is_due) });
    let folder = Folder { files: tidied.clone(), ..temp.folder.clone() };
    (temp.run(step(&folder)), tidied.calls.load(SeqCst))
}

fn survives_any_two_tidyings(step: impl AsyncFn(&Folder) -> Result<(), SheafError>) {
    for first in 0..tidied_at(|_| false, &step).1 {
        for second in first..tidied_at(move |call| call == first, &step).1 {
            let (result, _) = tidied_at(move |call| call == first || call == second, &step);
            assert_eq!(result, Ok(()), "tidied before calls {first} and {second}");
        }
    }
}

#[test]
fn a_run_starts() {
    survives_any_two_tidyings(async |folder| folder.start_run(RunId(1), true).await);
}

#[test]
fn a_change_begins() {
    survives_any_two_tidyings(async |folder| {
        folder.begin_change(&file(), attempt(1)).await.map(drop)
    });
}

#[test]
fn a_draft_is_made() {
    survives_any_two_tidyings(async |folder| {
        folder.make_draft(RunId(2), attempt(1), &file(), crate::DraftUse::Creates).await.map(drop)
    });
}

#[test]
fn a_read_is_noted() {
    survives_any_two_tidyings(async |folder| {
        folder.note_read(RunId(2), (Checkpoint(1), attempt(1))).await
    });
}

#[test]
fn tidying_without_rest_gives_an_error_that_may_pass() {
    let (result, _) = tidied_at(|_| true, async |folder| folder.start_run(RunId(1), true).await);
    assert_eq!(result.unwrap_err().status, Status::Unavailable);
}
