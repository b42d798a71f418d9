//! What earlier versions stored opens whole, and takes further saves. See `testing/golden`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::rig::*;

fn golden() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden")
}

/// Runs `test` on each version's stores, beside `files` as built against that version's header.
///
/// The clusters have fixed ports, and so get a network of their own.
fn for_each_version(test: impl Fn(&Path)) {
    in_own_namespaces("--net", || {
        succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
        let paths = fs::read_dir(golden()).unwrap().map(|entry| entry.unwrap().path());
        let archives: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|it| it == "xz")).collect();
        assert!(archives.len() >= 2);
        for archive in archives {
            println!("opening {}", archive.display());
            let dir = TempDir::with_prefix_in("sheaf-", SCRATCH).unwrap();
            succeeds(Command::new("tar").args(["--xattrs", "-xf"]).arg(&archive).current_dir(&dir));
            let library = std::env::current_exe().unwrap().with_file_name("libsheaf.so");
            let mut compiler = Command::new("cc");
            compiler.args(["-I.", "-o", "files"]).arg(golden().join("files.c")).arg(library);
            succeeds(compiler.current_dir(&dir));
            test(dir.path());
        }
    });
}

/// `damage` is done once the store has been found whole, and must not show.
fn check_and_continue(dir: &Path, settings: &[(&str, &str)], damage: impl FnOnce()) {
    let command = |arguments: &str| {
        let mut command = sheaf(dir, arguments);
        command.envs(settings.iter().copied()).env("SHEAF_INTERFACE", "lo");
        command
    };
    let verify =
        || ["run 1/layers", "gathered", "model"].map(|file| succeeds(command("verify").arg(file)));
    succeeds(&mut command("run -n 6 --nodes 3 -- ./files check"));
    verify();
    damage();
    succeeds(&mut command("run -n 5 --nodes 2 -- ./files check"));
    succeeds(&mut command("run -n 4 --nodes 2 -- ./files continue"));
}

fn open_folder(format: &str) {
    for_each_version(|dir| {
        check_and_continue(dir, &[("SHEAF_STORE", format), ("SHEAF_FORMAT", format)], || ());
    });
}

fn open_cluster(catalog: &str) {
    for_each_version(|dir| {
        let run = |verb: &str| succeeds(&mut sheaf(dir, &format!("{verb} {catalog}")));
        run("up");
        // The old parity is read only if a server is lost.
        let lose_a_disk = || {
            run("down");
            fs::remove_dir_all(dir.join(catalog).join("data/server-1")).unwrap();
            run("up");
        };
        check_and_continue(
            dir,
            &[("SHEAF_CLUSTER", &format!("{catalog}/cluster.toml"))],
            lose_a_disk,
        );
        run("down");
    });
}

#[test]
fn old_folders_of_segments_open_whole() {
    open_folder("segments");
}

#[test]
fn old_flat_folders_open_whole() {
    open_folder("flat");
}

#[test]
fn old_clusters_with_the_embedded_catalog_open_whole() {
    open_cluster("embedded");
}

#[test]
fn old_clusters_with_etcd_open_whole() {
    open_cluster("etcd");
}
