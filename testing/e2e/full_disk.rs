//! A cluster whose roles share one small file system, which fills up.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use nix::sys::statvfs::statvfs;
use sheaf_catalog::{Ledger, Selector, Swap};
use sheaf_core::cluster::CatalogKind;
use sheaf_core::{AttemptId, Call, Checkpoint, RunId, Status};
use sheaf_local::{ClusterShape, LocalCluster, Role};
use sheaf_net::os::Runtime;

use crate::image::{Image, whole};
use crate::rig::*;

const FILLER: &str = "something-else";

/// Runs `body` where it finds a tmpfs of `size` at [`SCRATCH`].
pub fn on_tmpfs(size: u64, body: impl FnOnce()) {
    on_tmpfs_with(&format!("size={size}"), body);
}

pub fn on_tmpfs_with(options: &str, body: impl FnOnce()) {
    // Ports are claimed by a link to a cluster's folder. The tmpfs hides other tests' folders from
    // this one, and its folder from them, so it needs ports of its own.
    in_own_namespaces("--net", || {
        succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
        succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", options, "none", SCRATCH]));
        body();
    });
}

fn free_bytes() -> u64 {
    let space = statvfs(SCRATCH).unwrap();
    space.blocks_available() * space.fragment_size()
}

/// Takes all the space that is left, as another program might, with the file that it gives.
pub fn fill_disk(rig: &Rig) -> PathBuf {
    let path = rig.dir().join(FILLER);
    let mut file = File::options().create(true).append(true).open(&path).unwrap();
    let error = (0..).find_map(|_| file.write_all(&[1; 1 << 16]).err()).unwrap();
    assert_eq!((error.kind(), free_bytes()), (ErrorKind::StorageFull, 0));
    path
}

fn assert_all_alive(rig: &Rig) {
    for process in rig.processes() {
        let log = || fs::read_to_string(rig.log_file(process)).unwrap();
        assert!(rig.instance(process).is_some(), "{process} has ended: {}", log());
    }
}

/// Removes `file`, after which there must be room for `size` bytes.
fn remove_and_save(rig: &Rig, file: &str, size: u64) {
    succeeds(&mut rig.sheaf(&format!("rm {file}")));
    rig.expect("after", &rig.save_whole("after", 1, size));
    assert_all_alive(rig);
}

/// Saves `size` bytes again and again, each time to a new file, until that is refused.
fn fill_with_checkpoints(catalog: CatalogKind, size: u64) {
    let rig = Rig::shaped(ClusterShape { catalog, servers: 10, ..ClusterShape::default() });
    let (first, layout) = (rig.save_whole("first", 1, size), whole(size, 4));
    let mut least_free = u64::MAX;
    let error = thread::scope(|scope| {
        let saving =
            scope.spawn(|| (0..).find_map(|n| rig.save(&format!("f{n}"), 1, size, &layout).err()));
        while !saving.is_finished() {
            least_free = least_free.min(free_bytes());
            thread::sleep(Duration::from_millis(1));
        }
        saving.join().unwrap().unwrap()
    });
    assert_eq!(error.status, Status::NoSpace, "{error}");
    assert!(least_free >= MIB, "the servers left only {least_free} bytes free");
    assert_all_alive(&rig);
    rig.expect("first", &first);
    remove_and_save(&rig, "first", size);
}

#[test]
fn checkpoints_never_fill_the_disk_under_the_embedded_catalog() {
    on_tmpfs(160 * MIB, || fill_with_checkpoints(CatalogKind::Embedded, 48 * MIB));
}

/// Each of the three members sets 128 MB aside for its log.
#[test]
fn checkpoints_never_fill_the_disk_under_etcd() {
    on_tmpfs(600 * MIB, || fill_with_checkpoints(CatalogKind::Etcd, 48 * MIB));
}

#[test]
fn the_embedded_catalog_works_on_a_disk_that_something_else_has_filled() {
    on_tmpfs(96 * MIB, || {
        let rig = Rig::new();
        let image = rig.save_whole("f", 1, 32 * MIB);
        fill_disk(&rig);
        refused(rig.save("g", 1, MIB, &whole(MIB, 2)), Status::NoSpace);
        rig.expect("f", &image);

        // Each job has records in the catalog while it runs, and these all run at once.
        let (jobs, pieces) = (Barrier::new(24), whole(4096, 1).remove(0));
        let read = |job: &mut sheaf::Job, _| {
            jobs.wait();
            image.check(job, "f", None, &pieces).unwrap().checkpoint
        };
        thread::scope(|scope| {
            (0..24).for_each(|_| _ = scope.spawn(|| assert_eq!(rig.job(1, read), [Checkpoint(1)])));
        });
        assert_all_alive(&rig);

        rig.kill(Role::Catalog.number(0)).unwrap();
        fill_disk(&rig);
        succeeds(&mut rig.sheaf("up ."));
        LocalCluster::down(rig.dir()).unwrap();
        fill_disk(&rig);
        succeeds(&mut rig.sheaf("up ."));
        rig.expect("f", &image);
        remove_and_save(&rig, "f", 16 * MIB);
    });
}

#[test]
fn the_embedded_catalog_waits_for_space_once_it_has_outgrown_what_it_set_aside() {
    on_tmpfs(96 * MIB, || {
        let rig = Rig::new();
        let image = rig.save_whole("f", 1, MIB);
        let runtime = Runtime::new(rig.site(), 2).unwrap();
        let catalog = sheaf_catalog::connect(&runtime.host(), rig.site());
        let value = vec![7; 100_000];
        let put = |key: usize| {
            let write = vec![(format!("test/{key:04}"), Some(value.clone()))];
            runtime.block_on(catalog.swap(&Swap { expect: Vec::new(), write })).is_ok()
        };
        fill_disk(&rig);
        let stored = (0..).take_while(|key| put(*key)).count();
        assert!(stored >= 10, "only {stored} records fitted");
        assert_all_alive(&rig);

        fs::remove_file(rig.dir().join(FILLER)).unwrap();
        eventually("the catalog writes again", || put(stored));
        let items = runtime.block_on(catalog.read(&[Selector::Prefix("test/".into())])).unwrap();
        assert!(items.len() == stored + 1 && items.iter().all(|item| item.value == value));
        rig.expect("f", &image);
    });
}

/// The guide asks for room for `keep + 1` checkpoints with their parity.
#[test]
fn saves_that_come_faster_than_maintenance_reclaims_find_room() {
    const SIZE: u64 = 128 * MIB;
    on_tmpfs(3 * SIZE * 9 / 8 * 112 / 100, || {
        let (rig, layout) = (Rig::new(), whole(SIZE, 4));
        rig.job(4, |job, rank| {
            (1..=15).for_each(|number| _ = write(job, "f", number, SIZE, &layout[rank]).unwrap())
        });
        rig.expect("f", &Image::default().updated(15, SIZE, &layout));
    });
}

#[test]
fn a_file_can_be_removed_after_thousands_of_jobs_have_crashed_on_a_full_disk() {
    on_tmpfs(320 * MIB, || {
        let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
        rig.save_whole("f", 1, 96 * MIB);
        let runtime = Runtime::new(rig.site(), 2).unwrap();
        let catalog = sheaf_catalog::connect(&runtime.host(), rig.site());
        let ledger = Ledger::new(&runtime.host(), catalog);
        fill_disk(&rig);
        // This is what a job leaves behind if its call is refused and it then exits.
        for run in (0..3000).map(RunId) {
            let error = Status::NoSpace.because("the disk of every server is full");
            runtime.block_on(ledger.start_run(&format!("job-{run}"), run, None)).unwrap();
            let id = AttemptId { run, call: Call(1) };
            runtime.block_on(ledger.decide(id, Err(error))).unwrap_err();
        }
        remove_and_save(&rig, "f", 16 * MIB);
    });
}
