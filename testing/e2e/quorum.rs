//! Too few servers neither commit, nor vouch for a catalog, nor recover one.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};

use sheaf_catalog::Ledger;
use sheaf_core::{Cluster, FileName, Status};
use sheaf_local::{ClusterShape, LocalCluster, Process, ProcessState, Role, Signal};
use sheaf_net::os::Runtime;

use crate::c_program::rig_with;
use crate::image::whole;
use crate::operating::publish;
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
    mentions(&fails(&mut rig.sheaf("ls")), &["quorum"]);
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
    let backup = copy_folder(&rig, Role::Catalog.number(0));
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
pub fn copy_folder(rig: &Rig, process: Process) -> PathBuf {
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

#[test]
fn a_small_cluster_that_waits_for_a_server_logs_which_and_what_to_do() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [first, second, _] = [0, 1, 2].map(|id| Role::Server.number(id));
    kill_all(&rig, &rig.processes());
    rig.revive(&[Role::Catalog.number(0), first, second]).unwrap();

    let log = || fs::read_to_string(rig.log_file(first)).unwrap();
    eventually("the server explains the wait", || log().contains("sheaf recover --without 2"));
    mentions(&log(), &["Start server 2", "empty folder"]);
}

/// A cluster of two servers in each rack, with no more racks than a group needs.
fn pairs(parity: u8) -> Rig {
    let servers = 2 * (u16::from(parity) + 1);
    let rig = Rig::shaped(ClusterShape { servers, parity, ..ClusterShape::default() });
    let mut cluster = Cluster::clone(&rig.site().cluster);
    cluster.repair_after = 1.0;
    for server in &mut cluster.servers {
        server.failure_domain = Some(format!("rack {}", server.id.0 / 2));
    }
    LocalCluster::down(rig.dir()).unwrap();
    publish(rig.dir(), &cluster);
    succeeds(&mut rig.sheaf("up ."));
    rig
}

#[test]
fn a_rack_of_two_goes_on_with_one_server_which_takes_over_what_the_other_had() {
    for parity in [1, 2] {
        let rig = pairs(parity);
        let before = rig.save_whole("before", 1, 8 * MIB);
        rig.destroy(Role::Server.number(0));
        let after = rig.save_whole("after", 1, 8 * MIB);
        eventually("all is repaired", || rig.degraded_bytes() == 0);

        // Every group had a stripe in each of these racks, so only server 1 has any left.
        with_role(&rig, Role::Server)[2..].iter().for_each(|server| rig.destroy(*server));
        // It is no quorum, so the checkpoints are read by their number.
        for (file, image) in [("before", &before), ("after", &after)] {
            rig.load(file, Some(1), &whole(image.size, 5), image).unwrap();
        }
    }
}

#[test]
fn a_tiny_cluster_with_full_redundancy_can_lose_a_rack_just_after_a_change() {
    let rig = pairs(1);
    rig.save_whole("removed", 1, MIB);
    rig.save_whole("kept", 1, MIB);
    let runtime = Runtime::new(rig.site(), 1).unwrap();
    let ledger = Ledger::new(&runtime.host(), sheaf_catalog::connect(&runtime.host(), rig.site()));
    eventually("the catalog has the racks", || {
        let policy = runtime.block_on(ledger.peek_policy()).unwrap().unwrap();
        policy.roster.0.len() == 2 && policy.former_roster.is_none()
    });
    let name = FileName::new("removed").unwrap();
    let seen = runtime.block_on(ledger.file(&name)).unwrap();
    // This ledger has no servers, so it stops where a repair is between its two swaps.
    runtime.block_on(ledger.remove(&name, None, &seen)).unwrap().unwrap();
    assert_eq!(rig.degraded_bytes(), 0);

    kill_all(&rig, &with_role(&rig, Role::Server)[2..]);
    mentions(&succeeds(&mut rig.sheaf("ls")), &["kept"]);
}

#[test]
fn a_removal_that_no_quorum_has_is_shown_to_nobody() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, MIB);
    let backup = copy_folder(&rig, Role::Catalog.number(0));
    let runtime = Runtime::new(rig.site(), 1).unwrap();
    let ledger = Ledger::new(&runtime.host(), sheaf_catalog::connect(&runtime.host(), rig.site()));
    let name = FileName::new("f").unwrap();
    let seen = runtime.block_on(ledger.file(&name)).unwrap();
    kill_all(&rig, &with_role(&rig, Role::Server));
    // This ledger has no servers to wait for, so it does what `sheaf rm` does before that wait.
    runtime.block_on(ledger.remove(&name, None, &seen)).unwrap().unwrap();

    mentions(&fails(&mut rig.sheaf("ls")), &["quorum"]);
    refused(rig.load("f", None, &whole(MIB, 2), &image), Status::Unavailable);
    put_back(&rig, backup);
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

#[test]
fn one_server_of_two_gives_what_was_reported_and_hides_what_was_not() {
    let rig = Rig::shaped(ClusterShape { servers: 2, ..ClusterShape::default() });
    let image = rig.save_whole("f", 1, MIB);
    rig.kill(Role::Server.number(1)).unwrap();
    rig.expect("f", &image);

    mentions(&fails(&mut rig.sheaf("rm f")), &["may have been removed"]);
    mentions(&fails(&mut rig.sheaf("ls")), &["quorum"]);
}

/// A rank of the example, which is killed at the end of the test.
struct Rank(Child);

impl Drop for Rank {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_rank_does_not_guess_an_outcome_that_had_no_copies_and_was_lost() {
    let rig = rig_with("examples/checkpoint.c");
    rig.save_whole("f", 1, MIB);
    kill_all(&rig, &with_role(&rig, Role::Server));
    let backup = copy_folder(&rig, Role::Catalog.number(0));
    let log = |rank| rig.dir().join(format!("rank {rank}.log"));
    let start = |rank, prelude| {
        let who = format!("SHEAF_JOB=j SHEAF_RANK={rank} SHEAF_SIZE=2 SHEAF_NODE=n{rank}");
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{prelude}; {who} SHEAF_SILENCE=600 exec ./program")]);
        shell.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
        shell.stderr(fs::File::create(log(rank)).unwrap());
        Rank(shell.current_dir(rig.dir()).spawn().unwrap())
    };
    let root = start(0, "echo stop > $$.LeaderAnnouncing");
    let mut other = start(1, ":");
    eventually("rank 0 knows that the job has joined", || is_paused(&root.0));
    put_back(&rig, backup);
    rig.up().unwrap();
    drop(root);

    eventually("rank 1 says why it waits", || {
        assert_eq!(other.0.try_wait().unwrap(), None, "rank 1 has guessed");
        fs::read_to_string(log(1)).unwrap().contains("may have lost an outcome")
    });
}

/// The names in the folder of `server` that end in `suffix`.
fn names_in(rig: &Rig, server: Process, suffix: &str) -> Vec<String> {
    let entries = fs::read_dir(rig.folder(server)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.ends_with(suffix)).collect()
}

#[test]
fn servers_that_were_given_up_set_aside_what_only_they_had() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [first, second, lagging] = [0, 1, 2].map(|id| Role::Server.number(id));
    let catalog = Role::Catalog.number(0);
    let lose_catalog = || {
        rig.destroy(catalog);
        sheaf_catalog::format(rig.site(), 0).unwrap();
    };
    rig.kill(lagging).unwrap();
    let image = rig.save_whole("f", 1, MIB);
    kill_all(&rig, &[first, second]);
    lose_catalog();
    rig.revive(&[catalog, lagging]).unwrap();
    succeeds(&mut rig.sheaf("recover --without 0,1"));

    rig.up().unwrap();
    let is_reclaimed =
        |server| names_in(&rig, server, ".sealed").iter().all(|name| name.starts_with("aside."));
    eventually("the objects are out of use", || is_reclaimed(first) && is_reclaimed(second));
    assert_ne!(names_in(&rig, first, ".sealed"), [""; 0]);
    mentions(&succeeds(&mut rig.sheaf("status")), &["server-0: ", "set aside"]);
    mentions(&fs::read_to_string(rig.log_file(first)).unwrap(), &["set_aside"]);

    // The steps of docs/deploy.md, which takes them on copies of the folders.
    kill_all(&rig, &[first, second]);
    rig.destroy(lagging);
    lose_catalog();
    let bring_back = "rm -f catalog.? aside.*.keep && mv aside.*.catalog catalog.0 && \
                      for file in aside.*.sealed; do mv $file ${file#aside.}; done";
    for server in [first, second] {
        succeeds(Command::new("sh").args(["-c", bring_back]).current_dir(rig.folder(server)));
    }
    rig.up().unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
    succeeds(&mut rig.sheaf("purge --yes"));
    rig.expect("f", &image);
    assert!(!succeeds(&mut rig.sheaf("status")).contains("set aside"));
}
