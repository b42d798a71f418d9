//! What earlier versions stored opens whole, and takes further saves. See `testing/golden`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::rig::*;

fn golden() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden")
}

/// Which archives a test opens. All of them would take too much of one test's time limit.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// Made before there was a `later_files.c`.
    Old,
    Later,
}

impl Age {
    fn of(archive: &Path) -> Self {
        const OLD: [&str; 4] = ["f2a3dec", "3f5e5dc8", "ca33f09e", "58ee616e"];
        let is_old = OLD.iter().any(|name| archive.ends_with(format!("{name}.tar.xz")));
        if is_old { Self::Old } else { Self::Later }
    }
}

/// One version's stores, unpacked beside the programs that know what they hold.
struct Version<'a> {
    dir: &'a Path,
    /// Each has been built against that version's header.
    programs: &'static [&'static str],
    files: Vec<&'static str>,
}

impl<'a> Version<'a> {
    fn unpack(archive: &Path, dir: &'a Path) -> Self {
        succeeds(Command::new("tar").args(["--xattrs", "-xf"]).arg(archive).current_dir(dir));
        let mut version =
            Self { dir, programs: &["files"], files: vec!["run 1/layers", "gathered", "model"] };
        if Age::of(archive) == Age::Later {
            version.programs = &["files", "later_files"];
            version.files.extend(["compressed", "mpiio"]);
        }
        if fs::read_to_string(dir.join("sheaf.h")).unwrap().contains("SHEAF_MAPPED") {
            version.files.extend(["mesh", "deep"]);
        }
        let library = std::env::current_exe().unwrap().with_file_name("libsheaf.so");
        for program in version.programs {
            let mut compiler = Command::new("cc");
            compiler.args(["-I.", "-o", program]).arg(golden().join(format!("{program}.c")));
            succeeds(compiler.arg(&library).current_dir(dir));
        }
        version
    }
}

/// Runs `test` on the stores of each version of that `age`.
///
/// The clusters have fixed ports, and so get a network of their own.
fn for_each_version(age: Age, test: impl Fn(&Version)) {
    in_own_namespaces("--net", || {
        succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
        let paths = fs::read_dir(golden()).unwrap().map(|entry| entry.unwrap().path());
        let archives = paths.filter(|path| path.extension().is_some_and(|it| it == "xz"));
        let archives: Vec<_> = archives.filter(|archive| Age::of(archive) == age).collect();
        assert!(archives.len() >= 2);
        for archive in archives {
            println!("opening {}", archive.display());
            let dir = TempDir::with_prefix_in("sheaf-", SCRATCH).unwrap();
            test(&Version::unpack(&archive, dir.path()));
        }
    });
}

/// `damage` is done once the store has been found whole, and must not show.
fn check_and_continue(version: &Version, settings: &[(&str, &str)], damage: impl FnOnce()) {
    let command = |arguments: &str| {
        let mut command = sheaf(version.dir, arguments);
        command.envs(settings.iter().copied()).env("SHEAF_INTERFACE", "lo");
        command
    };
    let run = |ranks: &str, verb: &str| {
        for program in version.programs {
            succeeds(&mut command(&format!("run {ranks} -- ./{program} {verb}")));
        }
    };
    run("-n 6 --nodes 3", "check");
    for file in &version.files {
        succeeds(command("verify").arg(file));
    }
    if version.files.contains(&"mesh") {
        let listing = succeeds(&mut command("ls mesh"));
        mentions(&listing, &["mesh 1: pinned by hand", "mesh 3: pinned by SHEAF_KEEP_EVERY"]);
    }
    damage();
    run("-n 5 --nodes 2", "check");
    run("-n 4 --nodes 2", "continue");
}

fn open_folder(age: Age, format: &str) {
    for_each_version(age, |version| {
        check_and_continue(version, &[("SHEAF_STORE", format), ("SHEAF_FORMAT", format)], || ());
    });
}

fn open_cluster(age: Age, catalog: &str) {
    for_each_version(age, |version| {
        let dir = version.dir;
        let run = |verb: &str| succeeds(&mut sheaf(dir, &format!("{verb} {catalog}")));
        run("up");
        // The old parity is read only if a server is lost.
        let lose_a_disk = || {
            run("down");
            fs::remove_dir_all(dir.join(catalog).join("data/server-1")).unwrap();
            run("up");
        };
        check_and_continue(
            version,
            &[("SHEAF_CLUSTER", &format!("{catalog}/cluster.toml"))],
            lose_a_disk,
        );
        run("down");
    });
}

#[test]
fn old_folders_of_segments_open_whole() {
    open_folder(Age::Old, "segments");
}

#[test]
fn old_flat_folders_open_whole() {
    open_folder(Age::Old, "flat");
}

#[test]
fn old_clusters_with_the_embedded_catalog_open_whole() {
    open_cluster(Age::Old, "embedded");
}

#[test]
fn old_clusters_with_etcd_open_whole() {
    open_cluster(Age::Old, "etcd");
}

#[test]
fn later_folders_of_segments_open_whole() {
    open_folder(Age::Later, "segments");
}

#[test]
fn later_flat_folders_open_whole() {
    open_folder(Age::Later, "flat");
}

#[test]
fn later_clusters_with_the_embedded_catalog_open_whole() {
    open_cluster(Age::Later, "embedded");
}

#[test]
fn later_clusters_with_etcd_open_whole() {
    open_cluster(Age::Later, "etcd");
}
