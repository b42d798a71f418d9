use std::fs;
use std::os::unix::fs::symlink;

use sheaf_core::Status;
use sheaf_core::file_errors::file_error;
use sheaf_core::folder::FROM_DIR;
use sheaf_net::os::{Location, Runtime};

use super::*;
use crate::FileSystem;
use crate::names::beneath::FILE_MODE;

/// Runs `test` in `store/`, which is reached through a link. Beside it is `other/file`, which the
/// test must leave alone, and which `store/dir-link` and `store/link` lead to.
fn in_folder(has_from: bool, test: impl AsyncFnOnce(&(dyn FileSystem + 'static), &Path)) {
    let top = tempfile::tempdir().unwrap();
    let [store, other, way_in] = ["store", "other", "way-in"].map(|name| top.path().join(name));
    fs::create_dir(&store).unwrap();
    fs::create_dir(&other).unwrap();
    fs::write(other.join("file"), "theirs").unwrap();
    symlink(&store, &way_in).unwrap();
    symlink(&other, store.join("dir-link")).unwrap();
    symlink(other.join("file"), store.join("link")).unwrap();
    nix::unistd::mkfifo(&store.join("fifo"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    fs::write(store.join("mine"), "mine").unwrap();

    let location = Location::Folder(way_in, Default::default(), has_from.then(|| other.clone()));
    let runtime = Runtime::new(&crate::open_site(&location).unwrap(), 1).unwrap();
    runtime.block_on(test(&*crate::file_system(&runtime.host()).unwrap(), &store));
    assert_eq!(fs::read_dir(&other).unwrap().count(), 1);
    assert_eq!(fs::read(other.join("file")).unwrap(), b"theirs");
}

#[track_caller]
fn failure<T>(result: io::Result<T>) -> ErrorKind {
    result.err().expect("the call succeeded").kind()
}

const ON_THE_WAY: &str = "dir-link is a symbolic link";

#[track_caller]
fn assert_finds<T>(what: &str, result: io::Result<T>) {
    let error = file_error("use", "it", &result.err().expect("the call succeeded"));
    let status = if what == ON_THE_WAY { Status::Invalid } else { Status::Corrupt };
    assert!(error.status == status && error.message.contains(what), "{error}");
}

#[test]
fn no_call_follows_a_link_or_waits_for_a_fifo() {
    in_folder(false, async |files, _| {
        for (path, what) in [("link", "link"), ("dir-link/file", ON_THE_WAY), ("fifo", "FIFO")] {
            assert_finds(what, files.open(path, OpenMode::Read).await);
            assert_finds(what, files.open(path, OpenMode::Write).await);
            assert_finds(what, files.read_whole(path).await);
            assert_finds(what, files.read_private(path).await);
            assert_finds(what, files.kind(path).await);
            assert_finds(what, files.link(path, "new").await);
        }
        assert_finds(ON_THE_WAY, files.list("dir-link").await);
        assert_finds(ON_THE_WAY, files.remove("dir-link/file").await);
        assert_finds(ON_THE_WAY, files.rename("mine", "dir-link/file").await);
        assert_finds(ON_THE_WAY, files.make_dir("dir-link/new").await);
        assert_finds(ON_THE_WAY, files.write_unsynced("dir-link/new", vec![]).await);
        assert_eq!(failure(files.write_new("link", vec![]).await), ErrorKind::AlreadyExists);
        assert_eq!(failure(files.remove("../other/file").await), ErrorKind::InvalidFilename);
        assert!(files.list_dirs("").await.unwrap().is_empty());
    });
}

#[test]
fn nor_does_a_kernel_without_openat2() {
    in_folder(false, async |_, store| {
        let root = Dir::open(store).unwrap().without_openat2();
        for (path, what) in [("link", "link"), ("dir-link/file", ON_THE_WAY), ("fifo", "FIFO")] {
            assert_finds(what, root.open_file(path, OFlags::RDONLY));
            assert_finds(what, root.open_file(path, OFlags::WRONLY));
        }
        assert_finds(ON_THE_WAY, root.subdir("dir-link"));
        assert_finds(ON_THE_WAY, root.list("dir-link"));
        fs::create_dir_all(store.join("a/b")).unwrap();
        root.create("a/b/c", OFlags::empty(), FILE_MODE).unwrap();
        assert!(read_whole(&root, "a/b/c").unwrap().is_empty());
    });
}

#[test]
fn a_tree_is_removed_without_what_its_links_lead_to() {
    in_folder(false, async |files, store| {
        files.make_dirs("tree/a/b").await.unwrap();
        files.link("mine", "tree/a/b/mine").await.unwrap();
        files.remove_tree("tree/missing").await.unwrap();
        symlink(store.join("../other"), store.join("tree/a/link")).unwrap();
        for dir in ["tree", "dir-link"] {
            files.remove_tree(dir).await.unwrap();
            assert_eq!(failure(files.kind(dir).await), ErrorKind::NotFound);
        }
    });
}

#[test]
fn renames_keep_to_posix_and_can_be_foreseen() {
    in_folder(false, async |files, _| {
        for dir in ["a/inner", "full/inner", "empty"] {
            files.make_dirs(dir).await.unwrap();
        }
        assert_eq!(failure(files.rename("a", "full").await), ErrorKind::DirectoryNotEmpty);
        files.rename("a", "empty").await.unwrap();
        assert_eq!(files.list_dirs("empty").await.unwrap(), ["inner"]);

        files.link("mine", "twin").await.unwrap();
        files.rename("mine", "twin").await.unwrap();
        assert!(files.is_same_file("mine", "twin").await.unwrap());
        assert!(!files.is_same_file("mine", "full").await.unwrap());

        for path in ["full", "missing/f", "twin/f", "link"] {
            let foreseen = files.check_replace(path).await.map_err(|error| error.kind());
            assert_eq!(foreseen, files.rename("mine", path).await.map_err(|error| error.kind()));
        }
    });
}

#[test]
fn looking_changes_nothing_and_takes_little() {
    in_folder(false, async |files, store| {
        fs::File::create(store.join("huge")).unwrap().set_len(1 << 40).unwrap();
        fs::File::open(store).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_finds("bytes", files.read_whole("huge").await);
        assert_eq!(failure(files.open("missing", OpenMode::Read).await), ErrorKind::NotFound);
        assert_eq!(failure(files.list(FROM_DIR).await), ErrorKind::NotFound);
        files.refresh("missing/too").await.unwrap();
        files.check_replace("mine").await.unwrap();
        assert_eq!(store.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
    });
}

#[test]
fn the_folder_that_a_job_starts_from_is_only_read() {
    in_folder(true, async |files, _| {
        let file = format!("{FROM_DIR}/file");
        assert_eq!(files.list(FROM_DIR).await.unwrap(), ["file"]);
        assert_eq!(files.read_whole(&file).await.unwrap(), b"theirs");
        assert!(files.show(&file).ends_with("/other/file"));
        let failures = [
            failure(files.open(&file, OpenMode::Write).await),
            failure(files.link(&file, "new").await),
            failure(files.rename("mine", &file).await),
            failure(files.remove_tree(FROM_DIR).await),
        ];
        assert_eq!(failures, [ErrorKind::ReadOnlyFilesystem; 4]);
    });
}

#[test]
fn starting_from_elsewhere_needs_two_folders() {
    for store in ["SHEAF_STORE", "SHEAF_CLUSTER"] {
        let variable = |name: &str| match name {
            "SHEAF_FROM" => Some("/dev/null".to_owned()),
            _ => (name == store).then(|| "/".to_owned()),
        };
        let opened = Location::from_variables(&variable).and_then(|it| crate::open_site(&it));
        let error = opened.err().unwrap();
        assert!(error.status == Status::Invalid && error.message.contains("SHEAF_FROM"), "{error}");
    }
}
