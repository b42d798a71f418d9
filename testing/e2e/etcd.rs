//! The same cluster, with three etcd members as its catalog.

use std::fs;
use std::path::Path;
use std::process::Command;

use sheaf_core::cluster::CatalogKind;
use sheaf_local::{ClusterShape, LocalCluster, Process, Role, Signal};

use crate::image::Image;
use crate::quorum::copy_folder;
use crate::rig::*;

fn rig() -> Rig {
    Rig::shaped(ClusterShape { catalog: CatalogKind::Etcd, ..ClusterShape::default() })
}

#[test]
fn any_one_member_may_be_dead_or_paused() {
    let rig = rig();
    for id in 0..3 {
        rig.kill(Role::Catalog.number(id)).unwrap();
        rig.expect("f", &rig.save_whole("f", u64::from(id) + 1, 3 * MIB));
        assert_eq!(rig.up().unwrap(), [Role::Catalog.number(id)]);
    }
    rig.instance(Role::Catalog.number(0)).unwrap().signal(Signal::SIGSTOP).unwrap();
    rig.expect("f", &rig.save_whole("f", 4, 3 * MIB));
}

#[test]
fn every_member_loses_its_disk_in_turn_and_nothing_is_forgotten() {
    let rig = rig();
    let image = rig.save_whole("f", 1, 3 * MIB);
    for id in 0..3 {
        rig.destroy(Role::Catalog.number(id));
        succeeds(&mut rig.sheaf("up ."));
    }
    LocalCluster::down(rig.dir()).unwrap();
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &image);

    let status = rig.json("status");
    let is_member = |process: &&serde_json::Value| process["role"] == "catalog";
    let members: Vec<_> =
        status["processes"].as_array().unwrap().iter().filter(is_member).collect();
    assert_eq!(members.len(), 3);
    assert!(members.iter().all(|member| member["up"] == true), "{members:?}");
}

/// Kills every process at one moment.
fn cut_the_power(rig: &Rig) {
    let instances: Vec<_> = rig.processes().iter().filter_map(|one| rig.instance(*one)).collect();
    instances.iter().for_each(|instance| instance.signal(Signal::SIGKILL).unwrap());
    LocalCluster::down(rig.dir()).unwrap();
}

fn start_all_but(rig: &Rig, absent: Process) {
    let mut processes = rig.processes();
    processes.retain(|process| *process != absent);
    rig.revive(&processes).unwrap();
}

/// Waits until `member` serves, and shows that the catalog then needs only one other.
fn expect_it_to_rejoin(rig: &Rig, member: Process, newest: &Image) {
    let is_up = |process: &serde_json::Value| process["up"] == true;
    rig.up().unwrap();
    eventually("all are up", || {
        rig.json("status")["processes"].as_array().unwrap().iter().all(is_up)
    });
    rig.kill(Role::Catalog.number((member.id + 1) % 3)).unwrap();
    rig.expect("f", newest);
    rig.expect("f", &rig.save_whole("f", newest.number + 1, MIB));
}

#[test]
fn two_members_are_enough_after_a_power_cut() {
    let rig = rig();
    let absent = Role::Catalog.number(0);
    let image = rig.save_whole("f", 1, 3 * MIB);
    cut_the_power(&rig);
    start_all_but(&rig, absent);
    rig.expect("f", &image);

    let image = rig.save_whole("f", 2, 3 * MIB);
    cut_the_power(&rig);
    start_all_but(&rig, absent);
    rig.expect("f", &image);
    expect_it_to_rejoin(&rig, absent, &image);
}

/// Gives `member` the folder that was copied from it.
fn put_back_old_disk(rig: &Rig, member: Process, old_disk: &Path) {
    rig.destroy(member);
    fs::rename(old_disk, rig.folder(member)).unwrap();
}

/// As when a virtual machine is put back from a snapshot: the folder is the very same, and so are
/// the files by which `member` knows it, but etcd's are older.
fn put_back_snapshot(rig: &Rig, member: Process, old_disk: &Path) {
    let data = rig.folder(member).join("etcd");
    fs::remove_dir_all(&data).unwrap();
    succeeds(Command::new("cp").arg("-r").args([old_disk.join("etcd"), data]));
}

/// Saves a checkpoint that one member misses and another forgets. Those two then start without the
/// third, which `take_away` has made absent. The member forgets by `put_back`.
fn start_two_members_that_lack_a_commit(
    take_away: impl Fn(&Rig, Process),
    put_back: impl Fn(&Rig, Process, &Path),
) -> (Rig, Process, Image) {
    let rig = rig();
    let [faithful, forgetful, lagging] = [0, 1, 2].map(|id| Role::Catalog.number(id));
    rig.save_whole("f", 1, MIB);
    rig.kill(lagging).unwrap();
    let old_disk = copy_folder(&rig, forgetful);
    let image = rig.save_whole("f", 2, MIB);
    take_away(&rig, faithful);
    put_back(&rig, forgetful, &old_disk);
    start_all_but(&rig, faithful);

    mentions(&fails(&mut rig.sheaf("ls")), &["sheaf recover"]);
    (rig, faithful, image)
}

#[test]
fn two_members_that_lack_a_commit_are_refused_until_they_are_recovered() {
    let (rig, third, image) =
        start_two_members_that_lack_a_commit(|rig, _| cut_the_power(rig), put_back_old_disk);
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
    expect_it_to_rejoin(&rig, third, &rig.save_whole("f", 3, MIB));
}

#[test]
fn a_disk_from_a_snapshot_and_a_lagging_one_are_refused_until_they_are_recovered() {
    let (rig, third, image) =
        start_two_members_that_lack_a_commit(|rig, _| cut_the_power(rig), put_back_snapshot);
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
    expect_it_to_rejoin(&rig, third, &rig.save_whole("f", 3, MIB));
}

#[test]
fn a_member_that_was_running_while_two_went_on_without_it_does_no_harm() {
    let signal = |rig: &Rig, member, signal| rig.instance(member).unwrap().signal(signal).unwrap();
    let pause = |rig: &Rig, member| signal(rig, member, Signal::SIGSTOP);
    let (rig, third, _) = start_two_members_that_lack_a_commit(pause, put_back_old_disk);
    succeeds(&mut rig.sheaf("recover"));
    let image = rig.save_whole("f", 3, MIB);
    signal(&rig, third, Signal::SIGCONT);
    (0..10).for_each(|_| rig.expect("f", &image));
    expect_it_to_rejoin(&rig, third, &image);
}

#[test]
fn without_etcd_nothing_is_made() {
    let folder = tempfile::tempdir_in(SCRATCH).unwrap();
    let error = fails(sheaf(folder.path(), "up . --catalog etcd").env("PATH", ""));
    mentions(&error, &["etcd is not installed", "etcd-server"]);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
