//! Restarts, and further saves, on a cluster that has lost something between calls.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use sheaf_core::Status;
use sheaf_local::{LocalCluster, Process, Role};

use crate::image::{Image, scattered, whole};
use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

/// An image of which checkpoint 2 wrote a third, and inherits the rest.
fn save_two(rig: &Rig) -> Image {
    let first = rig.save_whole("f", 1, SIZE);
    update(rig, &first)
}

fn update(rig: &Rig, image: &Image) -> Image {
    let layout = scattered(&mut Rng::with_seed(image.number), SIZE, 4, 30_000, 0.3);
    rig.save("f", image.number + 1, SIZE, &layout).unwrap();
    image.updated(image.number + 1, SIZE, &layout)
}

/// Turns over one bit in every stripe that a server holds.
pub fn rot(rig: &Rig, server: Process) {
    let is_sealed = |path: &PathBuf| path.extension() == Some("sealed".as_ref());
    rig.files_of(server).filter(is_sealed).for_each(|path| rot_file(&path));
}

/// Turns over one bit in every stripe of one of a server's files.
pub fn rot_file(path: &Path) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    for offset in (5..file.metadata().unwrap().len()).step_by(MIB as usize) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
    file.sync_all().unwrap();
}

#[test]
fn checkpoints_outlive_every_process() {
    let rig = Rig::new();
    let image = save_two(&rig);
    LocalCluster::down(rig.dir()).unwrap();
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &image);
    rig.expect("f", &update(&rig, &image));
}

#[test]
fn a_restart_can_do_without_any_one_server() {
    let rig = Rig::new();
    let image = save_two(&rig);
    for id in 0..10 {
        rig.kill(server(id)).unwrap();
        rig.expect("f", &image);
        succeeds(&mut rig.sheaf("up ."));
    }
}

#[test]
fn disks_are_lost_one_after_another_and_repair_keeps_up() {
    let rig = Rig::new();
    let image = save_two(&rig);
    for id in [0, 7, 3] {
        assert_eq!(rig.degraded_bytes(), 0);
        rig.destroy(server(id));
        assert!(rig.degraded_bytes() > 0);
        rig.expect("f", &image);
        succeeds(&mut rig.sheaf("up ."));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
    rig.expect("f", &image);
    succeeds(&mut rig.sheaf("verify f"));
}

#[test]
fn a_save_with_one_server_gone_survives_the_loss_of_another() {
    let rig = Rig::new();
    let before = save_two(&rig);
    rig.destroy(server(2));
    let image = update(&rig, &before);
    rig.destroy(server(5));
    rig.expect("f", &image);
}

#[test]
fn corrupt_blocks_are_read_around_reported_and_repaired() {
    let rig = Rig::new();
    let image = save_two(&rig);
    succeeds(&mut rig.sheaf("verify f"));
    rot(&rig, server(4));
    fails(&mut rig.sheaf("verify f"));
    eventually("the damage is repaired", || rig.degraded_bytes() == 0);
    succeeds(&mut rig.sheaf("verify f"));

    rot(&rig, server(6));
    rig.expect("f", &image);
}

#[test]
fn damage_beyond_parity_is_an_error_and_never_wrong_bytes() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, SIZE);
    (0..4).for_each(|id| rot(&rig, server(id)));
    refused(rig.load("f", None, &whole(SIZE, 3), &image), Status::Corrupt);
    fails(&mut rig.sheaf("verify f"));
    assert!(rig.degraded_bytes() > 0);
    fails(&mut rig.sheaf("export f out"));
    assert!(!rig.dir().join("out").exists());
    rig.expect("f", &rig.save_whole("f", 2, SIZE));
}

#[test]
fn one_aggregator_is_enough_and_none_is_refused() {
    let rig = Rig::new();
    (0..3).for_each(|id| rig.kill(Role::Aggregator.number(id)).unwrap());
    let image = save_two(&rig);
    rig.expect("f", &image);

    rig.kill(Role::Aggregator.number(3)).unwrap();
    refused(rig.save("f", 3, SIZE, &whole(SIZE, 2)), Status::Unavailable);
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &update(&rig, &image));
}

#[test]
fn a_save_that_could_not_lose_a_server_is_refused() {
    let rig = Rig::new();
    let image = save_two(&rig);
    (1..10).for_each(|id| rig.kill(server(id)).unwrap());
    refused(rig.save("f", 3, SIZE, &whole(SIZE, 2)), Status::Unavailable);
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &image);
}
