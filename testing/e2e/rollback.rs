//! A catalog that has lost commits is not believed, and `sheaf recover` rebuilds it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::{env, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf::Job;
use sheaf_coordinator::OpenFlags;
use sheaf_core::cluster::CatalogKind;
use sheaf_core::{FileName, Status};
use sheaf_local::{ClusterShape, CommandClient, LocalCluster, Process, Role};

use crate::image::{Image, whole};
use crate::rig::*;

pub fn with_role(rig: &Rig, role: Role) -> Vec<Process> {
    rig.processes().into_iter().filter(|process| process.role == role).collect()
}

/// Copies the embedded catalog's folder to `name`, and starts whatever is down.
pub fn back_up(rig: &Rig, name: &str) -> PathBuf {
    let backup = back_up_catalog(rig, name);
    rig.up().unwrap();
    backup
}

/// As [`back_up`], but leaves the catalog down, and everything else as it is.
pub fn back_up_catalog(rig: &Rig, name: &str) -> PathBuf {
    let (catalog, backup) = (Role::Catalog.number(0), rig.dir().join(name));
    rig.kill(catalog).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&rig.folder(catalog), &backup]));
    backup
}

pub fn restore(rig: &Rig, backup: &PathBuf) {
    let catalog = Role::Catalog.number(0);
    rig.destroy(catalog);
    fs::rename(backup, rig.folder(catalog)).unwrap();
    rig.up().unwrap();
}

/// Copies the catalog, commits a checkpoint, and puts the copy back.
fn lose_a_commit(rig: &Rig) -> Image {
    let backup = back_up(rig, "old");
    let lost = rig.save_whole("lost", 1, MIB);
    restore(rig, &backup);
    lost
}

fn checkpoints(rig: &Rig) -> Vec<(String, u64)> {
    let listing = rig.json("ls");
    let of_file = |file: &serde_json::Value| {
        let (name, kept) =
            (file["name"].as_str().unwrap(), file["checkpoints"].as_array().unwrap());
        kept.iter()
            .map(|one| (name.to_owned(), one["number"].as_u64().unwrap()))
            .collect::<Vec<_>>()
    };
    listing["files"].as_array().unwrap().iter().flat_map(of_file).collect()
}

#[test]
fn a_rolled_back_catalog_is_refused_loudly_and_nothing_is_reclaimed() {
    let rig = Rig::new();
    let servers = with_role(&rig, Role::Server);
    let stored =
        || servers.iter().flat_map(|server| rig.files_of(*server)).collect::<BTreeSet<_>>();
    rig.save_whole("f", 1, 9 * MIB);
    let old = back_up(&rig, "old");
    let second = rig.save_whole("f", 2, 9 * MIB);

    // The servers must remember on their disks.
    servers.iter().for_each(|server| rig.kill(*server).unwrap());
    let newest = back_up_catalog(&rig, "newest");
    restore(&rig, &old);
    let before = stored();
    for joined in rig.share(2).in_threads(|settings| Job::join_with(&settings).map(drop)) {
        mentions(&refused(joined, Status::Unavailable), &["ROLLED BACK", "sheaf recover"]);
    }
    for command in ["ls", "rm f", "verify f"] {
        mentions(&fails(&mut rig.sheaf(command)), &["ROLLED BACK"]);
    }
    for command in ["status", "top --once"] {
        mentions(&succeeds(&mut rig.sheaf(command)), &["ROLLED BACK"]);
    }
    let CommandClient { store, runtime, .. } = &CommandClient::new(rig.site().clone(), 1).unwrap();
    mentions(&refused(runtime.block_on(store.reclaim()), Status::Unavailable), &["ROLLED BACK"]);
    let log = |server: &Process| fs::read_to_string(rig.log_file(*server)).unwrap();
    eventually("maintenance declined to reclaim", || {
        servers
            .iter()
            .any(|server| log(server).contains("reclaiming must wait: THE CATALOG HAS BEEN"))
    });
    assert_eq!(stored(), before);

    restore(&rig, &newest);
    rig.expect("f", &second);
}

#[test]
fn an_empty_and_a_lagging_server_do_not_outvote_the_one_that_has_a_commit() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    let [emptied, faithful, lagging] = [0, 1, 2].map(|id| Role::Server.number(id));
    let catalog = Role::Catalog.number(0);
    rig.save_whole("f", 1, MIB);
    rig.kill(lagging).unwrap();
    rig.kill(catalog).unwrap();
    let backup = rig.dir().join("backup");
    succeeds(Command::new("cp").arg("-a").args([&rig.folder(catalog), &backup]));
    rig.revive(&[catalog]).unwrap();
    let image = rig.save_whole("f", 2, MIB);

    rig.kill(faithful).unwrap();
    [emptied, catalog].into_iter().for_each(|lost| rig.destroy(lost));
    fs::rename(backup, rig.folder(catalog)).unwrap();
    rig.revive(&[catalog, emptied, lagging]).unwrap();
    // Each of these is a change in the catalog, which would make its history the longest.
    for _ in 0..5 {
        rig.share(1).in_threads(|settings| drop(Job::join_with(&settings).and_then(Job::leave)));
    }
    rig.revive(&[faithful]).unwrap();
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

/// After the backup, if one is taken, there are commits, an expiry, a failed save and a removal.
/// Then the catalog goes back or is lost, together with a server.
fn recovers(rig: &Rig, has_backup: bool) {
    let first = rig.save_whole("f", 1, 9 * MIB);
    rig.save_whole("removed", 1, 9 * MIB);
    let backup = has_backup.then(|| back_up(rig, "old"));
    rig.kill(Role::Server.number(7)).unwrap();
    let (some, overlapping) =
        (vec![whole(9 * MIB, 3).remove(1)], [0, 0].map(|_| whole(MIB, 1).remove(0)));
    rig.save("f", 2, 9 * MIB, &some).unwrap();
    rig.save("f", 3, 9 * MIB, &some).unwrap();
    refused(rig.save("f", 4, 9 * MIB, &overlapping.to_vec()), Status::Invalid);
    succeeds(&mut rig.sheaf("rm removed"));
    let new = rig.save_whole("new", 5, MIB);

    LocalCluster::down(rig.dir()).unwrap();
    rig.destroy(Role::Server.number(2));
    with_role(rig, Role::Catalog).into_iter().for_each(|member| rig.destroy(member));
    backup.inspect(|backup| fs::rename(backup, rig.folder(Role::Catalog.number(0))).unwrap());
    succeeds(&mut rig.sheaf("up ."));
    mentions(&succeeds(&mut rig.sheaf("recover")), &["Rebuilt the catalog", "Checkpoints: 3"]);

    assert_eq!(checkpoints(rig), [("f".into(), 2), ("f".into(), 3), ("new".into(), 5)]);
    rig.expect("f", &first.updated(3, 9 * MIB, &some));
    rig.expect("new", &new);
    refused(rig.load("f", Some(1), &some, &first), Status::Expired);
    refused(rig.load("f", Some(4), &some, &first), Status::NotCommitted);
    mentions(&succeeds(&mut rig.sheaf("recover")), &["lacks nothing"]);
    eventually("the lost server is rebuilt", || rig.degraded_bytes() == 0);
    rig.expect("f", &rig.save_whole("f", 4, 9 * MIB));
}

#[test]
fn a_pin_survives_a_recovery() {
    let rig = Rig::new();
    let pinned = rig.save_whole("f", 1, MIB);
    succeeds(&mut rig.sheaf("pin f 1"));
    LocalCluster::down(rig.dir()).unwrap();
    rig.destroy(Role::Catalog.number(0));
    succeeds(&mut rig.sheaf("up ."));
    succeeds(&mut rig.sheaf("recover"));
    (2..=4).for_each(|number| drop(rig.save_whole("f", number, MIB)));
    assert_eq!(crate::pins::pins(&rig), [(1, "by_hand".into())]);
    rig.load("f", Some(1), &whole(MIB, 2), &pinned).unwrap();
}

#[test]
fn an_old_catalog_is_recovered_although_a_server_is_lost_too() {
    recovers(&Rig::new(), true);
}

#[test]
fn a_lost_catalog_is_recovered_although_a_server_is_lost_too() {
    recovers(&Rig::new(), false);
}

#[test]
fn three_lost_etcd_members_are_recovered_although_a_server_is_lost_too() {
    recovers(
        &Rig::shaped(ClusterShape { catalog: CatalogKind::Etcd, ..ClusterShape::default() }),
        false,
    );
}

#[test]
fn a_recovery_is_refused_while_most_servers_are_away() {
    let rig = Rig::new();
    let lost = lose_a_commit(&rig);
    with_role(&rig, Role::Server)[5..].iter().for_each(|server| rig.kill(*server).unwrap());
    mentions(&fails(&mut rig.sheaf("recover")), &["only 5 of 10 servers"]);
    rig.revive(&[Role::Server.number(5)]).unwrap();
    mentions(&succeeds(&mut rig.sheaf("recover")), &["Server 9 did not answer"]);
    rig.up().unwrap();
    rig.expect("lost", &lost);
}

fn worker_log(rig: &Rig) -> PathBuf {
    rig.dir().join("worker.log")
}

fn worker_logger(rig: &Rig) -> impl tracing::Subscriber + use<> {
    tracing_subscriber::fmt().with_writer(File::create(worker_log(rig)).unwrap()).finish()
}

/// Runs the calling test again in a process of its own, in which no other test logs.
fn in_own_process(body: impl FnOnce()) {
    const INSIDE: &str = "SHEAF_TEST_IN_OWN_PROCESS";
    if env::var_os(INSIDE).is_some() {
        return body();
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).env(INSIDE, "1");
    mentions(&succeeds(&mut command), &["1 passed"]);
}

/// Runs `work` while the catalog is outdated. Recovers the catalog only once `work` has met it:
/// it has ended, or says in the [`worker_log`] that it is waiting.
fn while_recovering<T: Send>(rig: &Rig, work: impl FnOnce() -> T + Send) -> T {
    const WAITING: &str = "waiting to learn the outcome, because THE CATALOG HAS BEEN";
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        eventually("the worker has met the old catalog", || {
            worker.is_finished() || fs::read_to_string(worker_log(rig)).unwrap().contains(WAITING)
        });
        mentions(&fails(&mut rig.sheaf("ls")), &["ROLLED BACK"]);
        succeeds(&mut rig.sheaf("recover"));
        worker.join().unwrap()
    })
}

#[test]
fn a_job_that_joined_after_the_backup_waits_for_the_recovery_and_goes_on() {
    in_own_process(waits_for_the_recovery_and_goes_on);
}

fn waits_for_the_recovery_and_goes_on() {
    let rig = Rig::new();
    tracing::subscriber::set_global_default(worker_logger(&rig)).unwrap();
    rig.save_whole("f", 1, MIB);
    let (backup, pieces) = (back_up(&rig, "old"), whole(MIB, 1));
    rig.job(1, |job, _| {
        write(job, "f", 2, MIB, &pieces[0]).unwrap();
        restore(&rig, &backup);
        let second = Image::default().updated(2, MIB, &pieces);
        let report = while_recovering(&rig, || second.check(job, "f", None, &pieces[0]));
        assert_eq!(report.unwrap().checkpoint.0, 2);
        write(job, "f", 3, MIB, &pieces[0]).unwrap();
    });
}

#[test]
fn a_draft_neither_believes_a_rolled_back_catalog_nor_makes_it_seem_whole() {
    in_own_process(draft_meets_a_rolled_back_catalog);
}

fn draft_meets_a_rolled_back_catalog() {
    let rig = Rig::new();
    rig.save_whole("f", 1, MIB);
    let CommandClient { store, runtime, .. } = &CommandClient::new(rig.site().clone(), 1).unwrap();
    let file = FileName::new("f").unwrap();
    let draft = runtime.block_on(store.draft(&file, OpenFlags::default())).unwrap();
    let lost = lose_a_commit(&rig);
    // For all that the draft's owner knows, the commit that was lost was a save to the draft.
    tracing::subscriber::set_global_default(worker_logger(&rig)).unwrap();
    while_recovering(&rig, || runtime.block_on(draft.commit(0))).unwrap_err();
    assert_eq!(checkpoints(&rig), [("f".into(), 1), ("lost".into(), 1)]);
    rig.expect("lost", &lost);
}

/// Starts an import, and waits until it has paused itself just before its commit.
fn paused_import(rig: &Rig) -> Child {
    fs::write(rig.dir().join("flat"), vec![1; MIB as usize]).unwrap();
    let mut import = Command::new("sh");
    import.args(["-c", "echo stop > $$.Confirmed; exec \"$0\" import flat f"]);
    import.arg(env!("CARGO_BIN_EXE_sheaf")).current_dir(rig.dir());
    import.stderr(File::create(worker_log(rig)).unwrap());
    import.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
    let import = import.env("SHEAF_SILENCE", "600").spawn().unwrap();
    eventually("the save is about to commit, and is paused", || is_paused(&import));
    import
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_save_that_began_before_the_lost_commit_does_not_take_its_place() {
    let rig = Rig::new();
    let import = paused_import(&rig);
    let lost = lose_a_commit(&rig);
    kill(Pid::from_raw(import.id().cast_signed()), Signal::SIGCONT).unwrap();
    let output = while_recovering(&rig, || import.wait_with_output().unwrap());
    assert!(!output.status.success(), "{:?}", fs::read_to_string(worker_log(&rig)));
    assert_eq!(checkpoints(&rig), [("lost".into(), 1)]);
    rig.expect("lost", &lost);
}
