//! An old or wrong cluster file may get a process refused, but loses and weakens nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use sheaf::{Job, Rank, Settings};
use sheaf_core::cluster::ServerConfig;
use sheaf_core::{Cluster, ServerId, Status};
use sheaf_local::{ClusterShape, CommandClient, LocalCluster, NodeRanks, Process, Role};
use sheaf_net::os::Site;

use crate::image::whole;
use crate::operating::{holds_objects, publish};
use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

/// Writes `cluster` as another host's cluster file, and gives its path.
fn other_host(rig: &Rig, cluster: &Cluster) -> PathBuf {
    let dir = rig.dir().join("other");
    fs::create_dir(&dir).unwrap();
    std::os::unix::fs::symlink(rig.site().secret_dir(), dir.join("secret")).unwrap();
    let mut cluster = cluster.clone();
    cluster.servers.iter_mut().for_each(|server| server.dir = rig.dir().join(&server.dir));
    publish(&dir, &cluster);
    dir.join("cluster.toml")
}

fn save_from(file: &Path, name: &str, number: u64, size: u64) -> sheaf_core::Outcome {
    let (layout, share) = (whole(size, 2), NodeRanks::whole(file, 2, 2));
    agreed(play(&share, |job, rank| write(job, name, number, size, &layout[rank])))
}

/// Retires servers 8 and 9, and brings their addresses back as servers 10 and 11. Gives the file
/// from before.
fn renumber(rig: &Rig) -> PathBuf {
    let mut cluster = Cluster::clone(&rig.site().cluster);
    let old = other_host(rig, &cluster);
    cluster.servers[8..].iter_mut().for_each(|server| server.retired = true);
    publish(rig.dir(), &cluster);
    eventually("the retired servers are empty", || !(8..10).any(|id| holds_objects(rig, id)));
    LocalCluster::down(rig.dir()).unwrap();
    for server in &mut cluster.servers[8..] {
        let id = ServerId(server.id.0 + 2);
        let dir = format!("data/server-{id}").into();
        *server = ServerConfig { id, dir, retired: false, ..server.clone() };
    }
    publish(rig.dir(), &cluster);
    succeeds(&mut rig.sheaf("up ."));
    old
}

#[test]
fn a_removal_from_a_host_with_the_old_file_spares_servers_that_have_new_numbers() {
    let rig = Rig::new();
    let old = renumber(&rig);
    let image = rig.save_whole("kept", 1, SIZE);
    rig.save_whole("scratch", 1, SIZE);
    succeeds(rig.sheaf("rm scratch --cluster").arg(&old));
    let CommandClient { store, runtime, .. } =
        &CommandClient::new(Site::load(&old).unwrap(), 1).unwrap();
    runtime.block_on(store.reclaim()).unwrap();
    rig.expect("kept", &image);
    succeeds(&mut rig.sheaf("verify kept"));

    save_from(&old, "new", 1, SIZE).unwrap();
    succeeds(&mut rig.sheaf("verify new"));
    let status = succeeds(rig.sheaf("status --cluster").arg(&old));
    mentions(&status, &["server-8: ", "server 10 of cluster", "out of date"]);
}

#[test]
fn maintenance_with_the_old_file_deletes_nothing_and_leaves_repair_to_another() {
    let rig = Rig::new();
    let old = renumber(&rig);
    let image = rig.save_whole("kept", 1, SIZE);
    LocalCluster::down(rig.dir()).unwrap();

    // Server 0 has the old file, and takes on maintenance while no other server runs.
    let current = LocalCluster::open(rig.dir()).unwrap();
    let current = current.launching_with(|_| Command::new(SHEAF));
    current.revive(&[Role::Catalog.number(0)]).unwrap();
    let outdated = LocalCluster::open(old.parent().unwrap()).unwrap();
    let outdated = Stopped(outdated.launching_with(|_| Command::new(SHEAF)));
    outdated.0.revive(&[server(0)]).unwrap();
    let log = || fs::read_to_string(outdated.0.log_file(server(0))).unwrap();
    eventually("it does maintenance", || log().contains("maintenance_owner"));
    let mut others = current.processes();
    others.retain(|process| *process != server(0));
    fs::remove_dir_all(rig.folder(server(3))).unwrap();
    current.revive(&others).unwrap();

    eventually("the lost server is rebuilt", || rig.degraded_bytes() == 0);
    eventually("it steps aside", || log().contains("leaving maintenance to others"));
    rig.expect("kept", &image);
    succeeds(&mut rig.sheaf("verify kept"));
}

/// Stops a cluster's processes when it is dropped.
struct Stopped(LocalCluster);

impl Drop for Stopped {
    fn drop(&mut self) {
        LocalCluster::down(self.0.dir()).ok();
    }
}

#[test]
fn parity_is_the_clusters_whatever_the_files_of_a_job_and_its_aggregators_say() {
    let rig = Rig::shaped(ClusterShape { servers: 12, parity: 2, ..ClusterShape::default() });
    let weaker = Cluster { parity: 1, ..Cluster::clone(&rig.site().cluster) };
    LocalCluster::down(rig.dir()).unwrap();
    publish(rig.dir(), &weaker);
    succeeds(&mut rig.sheaf("up ."));
    let image = rig.save_whole("f", 1, SIZE);
    for pair in [[0, 1], [4, 9], [2, 11]] {
        pair.into_iter().for_each(|id| rig.kill(server(id)).unwrap());
        rig.expect("f", &image);
        rig.up().unwrap();
    }
}

#[test]
fn keep_is_the_clusters_whatever_a_jobs_file_says() {
    let rig = Rig::shaped(ClusterShape { keep: 10, ..ClusterShape::default() });
    let old = other_host(&rig, &Cluster { keep: 2, ..Cluster::clone(&rig.site().cluster) });
    (1..=10).for_each(|number| _ = rig.save_whole("f", number, MIB));
    save_from(&old, "f", 11, MIB).unwrap();
    let kept = || rig.json("ls f")["files"][0]["checkpoints"].as_array().unwrap().len();
    assert_eq!((kept(), succeeds(&mut rig.sheaf("keep")).trim()), (10, "10"));

    succeeds(&mut rig.sheaf("keep 4"));
    save_from(&old, "f", 12, MIB).unwrap();
    assert_eq!(kept(), 4);
    succeeds(&mut rig.sheaf("up . --keep 5"));
    (13..=15).for_each(|number| _ = save_from(&old, "f", number, MIB).unwrap());
    assert_eq!(kept(), 5);
}

#[test]
fn a_file_that_does_not_know_the_failure_domains_is_refused() {
    let rig = Rig::new();
    let mut cluster = Cluster::clone(&rig.site().cluster);
    let old = other_host(&rig, &cluster);
    for server in &mut cluster.servers {
        server.failure_domain = Some(format!("rack {}", server.id.0 / 2));
    }
    LocalCluster::down(rig.dir()).unwrap();
    publish(rig.dir(), &cluster);
    succeeds(&mut rig.sheaf("up ."));
    mentions(&refused(save_from(&old, "f", 1, MIB), Status::Unavailable), &["failure domain"]);
    rig.save_whole("f", 1, MIB);
}

#[test]
fn a_file_with_another_clusters_catalog_deletes_nothing() {
    let (rig, stranger) = (Rig::new(), Rig::new());
    let image = rig.save_whole("f", 1, SIZE);
    LocalCluster::down(stranger.dir()).unwrap();
    fs::remove_dir_all(stranger.site().secret_dir()).unwrap();
    std::os::unix::fs::symlink(rig.site().secret_dir(), stranger.site().secret_dir()).unwrap();
    succeeds(&mut stranger.sheaf("up ."));

    let catalog = stranger.site().cluster.catalog.clone();
    let mixed = other_host(&rig, &Cluster { catalog, ..Cluster::clone(&rig.site().cluster) });
    let CommandClient { store, runtime, .. } =
        &CommandClient::new(Site::load(&mixed).unwrap(), 1).unwrap();
    runtime.block_on(store.reclaim()).unwrap_err();
    refused(Job::join_with(&Settings::new(&mixed, "job", Rank(0), 1)).map(drop), Status::Invalid);
    mentions(&fails(rig.sheaf("recover --cluster").arg(&mixed)), &["belongs to cluster"]);
    rig.expect("f", &image);
    succeeds(&mut stranger.sheaf("ls"));
}

/// Copies the catalog to a new address, and leaves the original running. Gives a file that names
/// the original, and that cluster.
fn move_the_catalog(rig: &Rig) -> (PathBuf, Stopped) {
    let (catalog, mut cluster) = (Role::Catalog.number(0), Cluster::clone(&rig.site().cluster));
    let member = &mut cluster.catalog.members[0];
    let original = rig.dir().join("original");
    (member.address, member.dir) =
        (member.address.replace("127.0.0.1", "127.0.0.2"), original.clone());
    let old = other_host(rig, &cluster);
    rig.kill(catalog).unwrap();
    succeeds(Command::new("cp").arg("-a").args([rig.folder(catalog), original]));
    rig.up().unwrap();
    let left = LocalCluster::open(old.parent().unwrap()).unwrap();
    let left = Stopped(left.launching_with(|_| Command::new(SHEAF)));
    left.0.revive(&[catalog]).unwrap();
    (old, left)
}

#[test]
fn a_catalog_that_was_left_running_is_not_believed_and_not_recovered() {
    let rig = Rig::new();
    rig.save_whole("f", 1, MIB);
    let (old, _original) = move_the_catalog(&rig);
    let image = rig.save_whole("f", 2, SIZE);

    let CommandClient { store, runtime, .. } =
        &CommandClient::new(Site::load(&old).unwrap(), 1).unwrap();
    runtime.block_on(store.reclaim()).unwrap_err();
    mentions(&fails(rig.sheaf("ls --cluster").arg(&old)), &["lacks change"]);
    mentions(&fails(rig.sheaf("recover --cluster").arg(&old)), &["out of date"]);
    rig.expect("f", &image);
}

#[test]
fn a_recovery_does_not_go_by_a_file_that_lacks_most_servers() {
    let rig = Rig::shaped(ClusterShape { servers: 11, parity: 2, ..ClusterShape::default() });
    let mut short = Cluster::clone(&rig.site().cluster);
    short.servers.truncate(3);
    let old = other_host(&rig, &short);
    rig.save_whole("f", 1, MIB);
    (0..2).for_each(|id| rig.kill(server(id)).unwrap());
    let image = rig.save_whole("f", 2, MIB);
    [Role::Catalog.number(0), server(2)].into_iter().for_each(|lost| rig.destroy(lost));
    succeeds(&mut rig.sheaf("up ."));

    mentions(&fails(rig.sheaf("recover --cluster").arg(&old)), &["lacks server 3"]);
    succeeds(&mut rig.sheaf("recover"));
    rig.expect("f", &image);
}

#[test]
fn an_edit_of_parity_or_keep_is_reported_with_what_to_do() {
    let rig = Rig::new();
    rig.save_whole("f", 1, MIB);
    assert_eq!(rig.json("status")["warnings"], serde_json::json!([]));
    let log = || fs::read_to_string(rig.dir().join("log/server-1.log")).unwrap();
    let of_parity = ["parity = 2", "is ignored", "parity = 1", "sheaf export", "sheaf import"];
    let of_keep = ["keep = 7", "sheaf keep 7"];

    let edited = Cluster { parity: 2, keep: 7, ..Cluster::clone(&rig.site().cluster) };
    let new_file = rig.dir().join("edited.toml");
    fs::write(&new_file, edited.to_toml()).unwrap();
    fs::rename(new_file, &rig.site().path).unwrap();
    let status = succeeds(&mut rig.sheaf("status"));
    mentions(&status, &of_parity);
    mentions(&status, &of_keep);
    mentions(&rig.json("status")["warnings"].to_string(), &of_parity);
    eventually("a running server says so", || log().contains("an edit of `parity` or `keep`"));

    let stderr = |arguments| {
        let output = rig.sheaf(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    rig.kill(server(1)).unwrap();
    mentions(&stderr("up ."), &of_parity);
    eventually("a server that starts says so", || log().contains("sheaf import"));
    mentions(&stderr("import cluster.toml g"), &of_parity);
    mentions(&fails(&mut rig.sheaf("up . --parity 1")), &["sheaf export"]);
}

#[test]
fn a_file_that_lacks_most_servers_does_not_make_a_quorum_of_the_rest() {
    let rig = Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() });
    let image = rig.save_whole("f", 1, MIB);
    let mut short = Cluster::clone(&rig.site().cluster);
    short.servers.truncate(3);
    let old = other_host(&rig, &short);
    (3..10).for_each(|id| rig.kill(server(id)).unwrap());
    mentions(&refused(save_from(&old, "f", 2, MIB), Status::Unavailable), &["out of date"]);
    rig.up().unwrap();
    rig.expect("f", &image);
}

#[test]
fn servers_that_are_gone_for_ever_can_be_retired_without_a_quorum() {
    let rig = Rig::new();
    rig.save_whole("before", 1, MIB);
    (4..10).for_each(|id| rig.destroy(server(id)));
    let mut cluster = Cluster::clone(&rig.site().cluster);
    cluster.servers[4..].iter_mut().for_each(|server| server.retired = true);
    publish(rig.dir(), &cluster);
    eventually("the servers have read the file", || {
        succeeds(&mut rig.sheaf("recover --without 4,5,6,7,8,9"));
        rig.sheaf("rm before").output().unwrap().status.success()
    });
    let image = rig.save_whole("f", 1, MIB);
    rig.expect("f", &image);
}
