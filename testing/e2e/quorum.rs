//! Too few servers neither commit, nor vouch for a catalog, nor recover one.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use sheaf_catalog::Ledger;
use sheaf_core::Status;
use sheaf_local::{ClusterShape, Process, ProcessState, Role, Signal};
use sheaf_net::os::Runtime;

use crate::image::whole;
use crate::rig::*;
use crate::rollback::{back_up_catalog, with_role};

fn kill_all(rig: &Rig, processes: &[Process]) {
    processes.iter().for_each(|process| rig.kill(*process).unwrap());
}

/// Copies the catalog's folder, and leaves the servers that are down as they are.
fn back_up(rig: &Rig) -> PathBuf {
    let backup = back_up_catalog(rig, "backup");
    rig.revive(&[Role::Catalog.number(0)]).unwrap();
    backup
}

fn put_back(rig: &Rig, backup: PathBuf) {
    let catalog = Role::Catalog.number(0);
    rig.destroy(catalog);
    fs::rename(backup, rig.folder(catalog)).unwrap();
    rig.revive(&[catalog]).unwrap();
}

#[test]
fn a_save_is_refused_while_most_servers_are_down_and_never_becomes_visible() {
    let rig = Rig::new();
    let first = rig.save_whole("f", 1, MIB);
    kill_all(&rig, &with_role(&rig, Role::Server)[4..]);
    mentions(&refused(rig.save("f", 2, MIB, &whole(MIB, 2)), Status::Unavailable), &["quorum"]);
    mentions(&succeeds(&mut rig.sheaf("ls")), &["f"]);
    rig.up().unwrap();
    rig.expect("f", &first);
}

#[test]
fn a_restored_catalog_answers_nothing_while_the_servers_that_know_better_are_down() {
    let rig = Rig::new();
    let (servers, backup) = (with_role(&rig, Role::Server), back_up(&rig));
    let image = rig.save_whole("f", 1, MIB);
    kill_all(&rig, &servers);
    put_back(&rig, backup);

    refused(rig.load("f", None, &whole(MIB, 2), &image), Status::Unavailable);
    mentions(&fails(&mut rig.sheaf("ls")), &["quorum"]);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

#[test]
fn a_recovery_waits_for_the_one_server_that_may_have_a_commit_unless_it_is_given_up() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [emptied, faithful, lagging] = [0, 1, 2].map(|id| Role::Server.number(id));
    rig.save_whole("f", 1, MIB);
    rig.kill(lagging).unwrap();
    let backup = back_up(&rig);
    let image = rig.save_whole("f", 2, MIB);
    rig.kill(faithful).unwrap();
    rig.destroy(emptied);
    put_back(&rig, backup);
    rig.revive(&[emptied, lagging]).unwrap();

    mentions(&fails(&mut rig.sheaf("recover")), &["server 1", "--without"]);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);

    let backup = back_up(&rig);
    rig.kill(emptied).unwrap();
    let image = rig.save_whole("f", 3, MIB);
    rig.kill(faithful).unwrap();
    put_back(&rig, backup);
    mentions(&fails(&mut rig.sheaf("recover")), &["--without"]);
    mentions(&succeeds(&mut rig.sheaf("recover --without 0,1")), &["copy on server 2"]);
    rig.expect("f", &image);
}

#[test]
fn an_emptied_server_does_not_vouch_for_a_backup_that_has_no_files() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [emptied, faithful, lagging] = [0, 1, 2].map(|id| Role::Server.number(id));
    rig.save_whole("trial", 1, MIB);
    succeeds(&mut rig.sheaf("rm trial"));
    let runtime = Runtime::new(rig.site(), 1).unwrap();
    let ledger = Ledger::new(&runtime.host(), sheaf_catalog::connect(&runtime.host(), rig.site()));
    eventually("the catalog knows of its copies", || {
        runtime.block_on(ledger.snapshot()).is_ok_and(|snapshot| snapshot.head.copied > 0)
    });
    rig.kill(lagging).unwrap();
    // The catalog is copied while it is paused, since a restart would begin a new generation.
    let (catalog, backup) = (Role::Catalog.number(0), rig.dir().join("backup"));
    rig.instance(catalog).unwrap().signal(Signal::SIGSTOP).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&rig.folder(catalog), &backup]));
    rig.instance(catalog).unwrap().signal(Signal::SIGCONT).unwrap();
    let image = rig.save_whole("f", 1, MIB);
    rig.kill(faithful).unwrap();
    rig.destroy(emptied);
    put_back(&rig, backup);
    rig.revive(&[emptied, lagging]).unwrap();

    refused(rig.load("f", None, &whole(MIB, 2), &image), Status::Unavailable);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

/// Copies the folder of a process, which is paused meanwhile.
fn copy_folder(rig: &Rig, process: Process) -> PathBuf {
    let copy = rig.dir().join(format!("copy of {process}"));
    rig.instance(process).unwrap().signal(Signal::SIGSTOP).unwrap();
    eventually("it is paused", || rig.instance(process).unwrap().state() == ProcessState::Paused);
    succeeds(Command::new("cp").arg("-a").args([&rig.folder(process), &copy]));
    rig.instance(process).unwrap().signal(Signal::SIGCONT).unwrap();
    copy
}

#[test]
fn a_server_with_an_old_disk_does_not_vouch_for_an_old_catalog() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [old, faithful, lagging] = [0, 1, 2].map(|id| Role::Server.number(id));
    rig.save_whole("f", 1, MIB);
    rig.kill(lagging).unwrap();
    let (disk, backup) = (copy_folder(&rig, old), copy_folder(&rig, Role::Catalog.number(0)));
    let image = rig.save_whole("f", 2, MIB);
    rig.kill(faithful).unwrap();
    rig.destroy(old);
    fs::rename(disk, rig.folder(old)).unwrap();
    put_back(&rig, backup);
    rig.revive(&[old, lagging]).unwrap();

    mentions(&fails(&mut rig.sheaf("recover")), &["server 1", "--without"]);
    mentions(&fails(&mut rig.sheaf("ls")), &["quorum", "sheaf recover"]);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

#[test]
fn two_empty_servers_of_three_are_not_taken_for_a_new_cluster() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [emptied, faithful, unused] = [0, 1, 2].map(|id| Role::Server.number(id));
    // To the others, this is a server that has never run.
    rig.destroy(unused);
    let image = rig.save_whole("f", 1, MIB);
    kill_all(&rig, &[faithful]);
    [emptied, Role::Catalog.number(0)].into_iter().for_each(|lost| rig.destroy(lost));
    sheaf_catalog::format(rig.site(), 0).unwrap();
    rig.revive(&[Role::Catalog.number(0), emptied, unused]).unwrap();

    mentions(&fails(&mut rig.sheaf("ls")), &["quorum"]);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

#[test]
fn three_servers_go_on_without_one_when_the_catalog_restarts_and_can_when_all_do() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [first, second, gone] = [0, 1, 2].map(|id| Role::Server.number(id));
    let restart = |processes: &[Process]| {
        kill_all(&rig, processes);
        rig.revive(processes).unwrap();
    };
    let catalog = Role::Catalog.number(0);
    rig.destroy(gone);
    restart(&[catalog]);
    let image = rig.save_whole("f", 1, MIB);

    restart(&[catalog, first, second]);
    mentions(&fails(&mut rig.sheaf("recover")), &["server 2", "--without"]);
    succeeds(&mut rig.sheaf("recover --without 2"));
    rig.expect("f", &image);
    let image = rig.save_whole("f", 2, MIB);

    // An empty replacement does as well, and needs no command.
    kill_all(&rig, &[catalog, first, second]);
    rig.up().unwrap();
    rig.expect("f", &image);
}
