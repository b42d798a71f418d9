//! `sheaf up`, `down`, `status` and `init`, and the roles in the foreground.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::{fs, thread};

use serde_json::Value;
use sheaf_core::cluster::{CatalogKind, Model};
use sheaf_local::{Instance, LocalCluster, Process, ProcessState, Role, Signal};
use tempfile::TempDir;

use crate::rig::*;

/// A folder in which the command is to make a cluster.
struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir_in(SCRATCH).unwrap())
    }

    fn run(&self, arguments: &str) -> String {
        succeeds(&mut sheaf(self.0.path(), arguments))
    }

    fn cluster(&self) -> LocalCluster {
        LocalCluster::open(self.0.path()).unwrap()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        LocalCluster::down(self.0.path()).unwrap();
    }
}

fn instances(cluster: &LocalCluster) -> BTreeMap<Process, Instance> {
    cluster.processes().into_iter().filter_map(|one| Some((one, cluster.instance(one)?))).collect()
}

fn entry(status: &Value, process: Process) -> &Value {
    let is_it = |one: &&Value| one["role"] == process.role.to_string() && one["id"] == process.id;
    status["processes"].as_array().unwrap().iter().find(is_it).unwrap()
}

fn pause(cluster: &LocalCluster, process: Process) {
    let instance = cluster.instance(process).unwrap();
    instance.signal(Signal::SIGSTOP).unwrap();
    eventually("it is paused", || instance.state() == ProcessState::Paused);
}

#[test]
fn up_makes_what_it_is_asked_for_and_down_stops_it() {
    let folder = Folder::new();
    let said = folder.run("up . --servers 3 --aggregators 2 --model pfs --keep 5");
    let cluster = folder.cluster();
    let file = &cluster.site().cluster;
    mentions(&said, &["SHEAF_CLUSTER=/", "cluster.toml"]);
    assert_eq!((file.servers.len(), file.model, file.keep), (3, Model::Pfs, 5));
    assert_eq!(file.aggregators.iter().map(|it| &it.node).collect::<Vec<_>>(), ["n0", "n1"]);

    let status: Value = serde_json::from_str(&folder.run("status --json --cluster .")).unwrap();
    assert_eq!(status["degraded_bytes"], 0);
    let running = instances(&cluster);
    assert_eq!(running.len(), 6);
    for (process, instance) in &running {
        let entry = entry(&status, *process);
        assert_eq!((&entry["up"], &entry["pid"]), (&true.into(), &instance.pid().into()));
        assert!(entry["address"].as_str().unwrap().starts_with("127.0.0.1:"));
        let dir = entry["dir"].as_str().map(Path::new);
        let has_dir = dir.is_some_and(|dir| dir.is_absolute() && dir.is_dir());
        assert_eq!(has_dir, process.role != Role::Aggregator);
    }
    mentions(&folder.run("status --cluster ."), &["ROLE", "aggregator", "full redundancy"]);

    pause(&cluster, Role::Server.number(1));
    mentions(&folder.run("down ."), &["Stopped 6"]);
    assert!(running.values().all(|instance| instance.state() == ProcessState::Dead));
    mentions(&folder.run("down ."), &["Stopped 0"]);
}

#[test]
fn up_starts_only_what_has_died() {
    let rig = Rig::new();
    let [killed, emptied, paused] = [1, 2, 3].map(|id| Role::Server.number(id));
    let zombie = Role::Aggregator.number(0);
    let before = instances(&rig);
    pause(&rig, paused);
    fs::remove_dir_all(rig.folder(emptied)).unwrap();
    before[&zombie].signal(Signal::SIGKILL).unwrap();
    rig.kill(killed).unwrap();

    let status = rig.json("status");
    assert_eq!(entry(&status, killed)["up"], false);
    assert_eq!(entry(&status, paused)["up"], false);
    assert_eq!(entry(&status, paused)["pid"], before[&paused].pid());

    mentions(&succeeds(&mut rig.sheaf("up .")), &["Started 3 of 15"]);
    let after = instances(&rig);
    let changed: Vec<_> =
        rig.processes().into_iter().filter(|it| before[it] != after[it]).collect();
    assert_eq!(changed, [killed, emptied, zombie]);
    assert_eq!(after[&paused].state(), ProcessState::Paused);
    let status = rig.json("status");
    assert!(changed.iter().all(|process| entry(&status, *process)["up"] == true));
}

#[test]
fn many_ups_at_once_start_each_process_once() {
    let folder = Folder::new();
    let said = thread::scope(|scope| {
        [(); 6].map(|()| scope.spawn(|| folder.run("up ."))).map(|up| up.join().unwrap())
    });
    let started = |said: &String| said.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    assert_eq!(said.iter().map(started).sum::<usize>(), 15);
}

#[test]
fn a_cluster_that_is_down_keeps_its_ports_and_has_its_own_key() {
    let folders = [Folder::new(), Folder::new()];
    let (mut addresses, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for folder in &folders {
        folder.run("up . --servers 32 --aggregators 256");
        folder.run("down .");
        let cluster = folder.cluster();
        let address = |one: Process| one.address(&cluster.site().cluster).unwrap().to_owned();
        addresses.extend(cluster.processes().into_iter().map(address));
        keys.insert(fs::read(cluster.dir().join("secret/key.pem")).unwrap());
    }
    assert_eq!((addresses.len(), keys.len()), (2 * 289, 2));
}

#[test]
fn up_applies_a_change_or_says_why_not() {
    let rig = Rig::new();
    succeeds(&mut rig.sheaf("up . --keep 3 --servers 10"));
    succeeds(&mut rig.sheaf("up ."));
    (1..=4).for_each(|number| _ = rig.save_whole("f", number, 100));
    assert_eq!(rig.json("ls f")["files"][0]["checkpoints"].as_array().unwrap().len(), 3);

    mentions(&fails(&mut rig.sheaf("up . --servers 11")), &["made with 10 servers"]);
    mentions(&fails(&mut rig.sheaf("up . --keep 0")), &["at least one"]);
    mentions(&fails(&mut rig.sheaf("up . --model pfs")), &["sheaf down"]);
    succeeds(&mut rig.sheaf("down ."));
    succeeds(&mut rig.sheaf("up . --model pfs"));
    assert_eq!(LocalCluster::open(rig.dir()).unwrap().site().cluster.model, Model::Pfs);
}

#[test]
fn a_lost_embedded_catalog_is_never_taken_for_an_empty_one() {
    let (rig, catalog) = (Rig::new(), Role::Catalog.number(0));
    rig.save_whole("f", 1, MIB);
    rig.destroy(catalog);
    mentions(&fails(&mut rig.sheaf("catalog --id 0")), &["not formatted"]);

    let status = rig.json("status");
    assert_eq!(entry(&status, catalog)["up"], false);
    assert_eq!(entry(&status, Role::Server.number(0))["up"], true);
    assert!(status["degraded_bytes"].as_u64().unwrap() > 0);
    assert!(status["degraded_unknown"].is_string());

    let started = rig.sheaf("up .").output().unwrap();
    mentions(&String::from_utf8_lossy(&started.stderr), &["CATALOG IS LOST", "sheaf recover"]);
    mentions(&fails(&mut rig.sheaf("ls")), &["LOST OR ROLLED BACK"]);
    assert!(rig.degraded_bytes() > 0);

    fs::remove_file(&rig.site().path).unwrap();
    mentions(&fails(&mut rig.sheaf("up .")), &["remains"]);
}

#[test]
fn up_shows_why_a_process_cannot_start() {
    let (rig, server) = (Rig::new(), Role::Server.number(4));
    rig.kill(server).unwrap();
    let _squatter =
        std::net::TcpListener::bind(server.address(&rig.site().cluster).unwrap()).unwrap();
    mentions(&fails(&mut rig.sheaf("up .")), &["server-4.log", "cannot listen"]);
}

#[test]
fn init_describes_real_machines_and_starts_nothing() {
    let folder = Folder::new();
    let init = "init . --catalog c0,c1,s0 --servers s0,s0,s1,s2 --aggregators n7 --port 9000";
    folder.run(init);
    let file = folder.cluster().site().cluster.clone();
    assert_eq!(file.catalog.kind, CatalogKind::Etcd);
    let addresses: Vec<_> = file.servers.iter().map(|server| &server.address).collect();
    assert_eq!(addresses, ["s0:9002", "s0:9003", "s1:9000", "s2:9000"]);
    assert_eq!(file.servers[0].failure_domain, file.servers[1].failure_domain);
    assert_eq!(file.aggregators[0].node, "n7");
    assert_eq!(folder.0.path().read_dir().unwrap().count(), 2);

    mentions(&fails(&mut sheaf(folder.0.path(), init)), &["holds a cluster"]);
    mentions(&fails(&mut sheaf(folder.0.path(), "server --cluster .")), &["--id"]);
    mentions(&fails(&mut sheaf(folder.0.path(), "server --cluster . --id 4")), &["no server-4"]);
}

#[test]
fn init_hides_the_key_and_nothing_else() {
    let folder = Folder::new();
    folder.run("init etc/sheaf --catalog c0 --servers s0,s1 --aggregators n0");
    fs::create_dir(folder.0.path().join("usual")).unwrap();
    let mode = |name| folder.0.path().join(name).metadata().unwrap().mode() & 0o777;
    assert_eq!(["etc", "etc/sheaf"].map(mode), [mode("usual"); 2]);
    assert_eq!(["etc/sheaf/secret", "etc/sheaf/secret/key.pem"].map(mode), [0o700, 0o600]);
}

#[test]
fn roles_run_in_the_foreground_in_any_order() {
    let folder = Folder::new();
    let shape = sheaf_local::ClusterShape { servers: 3, aggregators: 1, ..Default::default() };
    let file = shape.on_loopback(folder.0.path()).unwrap();
    sheaf_local::write_site(folder.0.path(), &file, |_| Ok(())).unwrap();
    let roles = [
        "aggregator --id 0",
        "server --id 2",
        "server --id 1",
        "server --id 0",
        "catalog --id 0 --format",
    ];
    // Started as ranks, only so that they end with the test.
    let share = sheaf_local::NodeRanks::whole(&folder.cluster().site().path, 5, 1);
    let _roles = share.start(|rank| {
        let mut role = sheaf(folder.0.path(), roles[rank.0 as usize]);
        role.env("SHEAF_LOG_FORMAT", "json").stdout(Stdio::null());
        role.stderr(fs::File::create(folder.0.path().join(format!("{rank}.log"))).unwrap());
        role
    });
    eventually("all are up", || !folder.run("status --json --cluster .").contains("\"up\":false"));
    mentions(&folder.run("import cluster.toml f --cluster ."), &["checkpoint 1 of f"]);

    let log = fs::read_to_string(folder.0.path().join("1.log")).unwrap();
    let first: Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    mentions(first["fields"]["message"].as_str().unwrap(), &["starting server-2"]);
}
