//! What an operator does to a cluster that is in use, and what the cluster says back.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::thread;

use sheaf_core::{Cluster, Status};
use sheaf_local::{ClusterShape, CommandClient, LocalCluster, NodeRanks, Process, Role};

use crate::image::{Image, whole};
use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

#[test]
fn a_checkpoint_keeps_the_report_of_its_save() {
    let rig = Rig::new();
    let report = rig.save("f", 1, SIZE, &whole(SIZE, 4)).unwrap();
    let kept = &rig.json("ls f")["files"][0]["checkpoints"][0]["report"];
    assert_eq!(*kept, serde_json::to_value(&report).unwrap());
    let slowest = format!("{}, at", report.slowest.unwrap().0);
    mentions(&succeeds(&mut rig.sheaf("ls f")), &["TRANSFER", &slowest]);
}

#[test]
fn with_two_parity_stripes_two_servers_may_be_lost_at_once() {
    let rig = Rig::shaped(ClusterShape { servers: 12, parity: 2, ..ClusterShape::default() });
    mentions(&fails(&mut rig.sheaf("up . --parity 1")), &["parity 2"]);
    let image = rig.save_whole("f", 1, SIZE);
    for pair in [[0, 1], [4, 9], [2, 11]] {
        pair.into_iter().for_each(|id| rig.destroy(server(id)));
        rig.expect("f", &image);
        succeeds(&mut rig.sheaf("up . --parity 2"));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
    succeeds(&mut rig.sheaf("verify f"));
}

/// Replaces the cluster file in `dir` at once, as an operator should.
pub fn publish(dir: &Path, cluster: &Cluster) {
    fs::write(dir.join("draft"), cluster.to_toml()).unwrap();
    fs::rename(dir.join("draft"), dir.join("cluster.toml")).unwrap();
}

pub fn holds_objects(rig: &Rig, id: u16) -> bool {
    rig.files_of(server(id)).any(|path| path.extension() == Some("sealed".as_ref()))
}

#[test]
fn a_running_job_outlives_every_server_that_it_began_with() {
    let rig = Rig::shaped(ClusterShape { servers: 8, ..ClusterShape::default() });
    let all = Cluster::clone(&rig.site().cluster);
    // Half of the servers cannot simply be left out, since the rest are no quorum.
    let mut halved = all.clone();
    halved.servers[4..].iter_mut().for_each(|server| server.retired = true);
    publish(rig.dir(), &halved);
    eventually("the cluster has four servers", || {
        let log = |id| fs::read_to_string(rig.log_file(server(id))).unwrap();
        (0..8).any(|id| log(id).contains("servers_changed"))
    });
    LocalCluster::down(rig.dir()).unwrap();
    publish(rig.dir(), &Cluster { servers: all.servers[..4].to_vec(), ..all.clone() });
    succeeds(&mut rig.sheaf("up ."));
    let untouched = rig.save_whole("untouched", 1, SIZE);

    let layout = whole(SIZE, 1);
    rig.job(1, |job, _| {
        let mut image = Image::default();
        let mut save_and_check = || {
            if image.number > 0 {
                image.check(job, "f", None, &layout[0]).unwrap();
            }
            write(job, "f", image.number + 1, SIZE, &layout[0]).unwrap();
            image = image.updated(image.number + 1, SIZE, &layout);
        };
        save_and_check();
        let mut cluster = all.clone();
        publish(rig.dir(), &cluster);
        succeeds(&mut rig.sheaf("up ."));
        eventually("the new servers are written to", || {
            save_and_check();
            (4..8).all(|id| holds_objects(&rig, id))
        });
        cluster.servers[..4].iter_mut().for_each(|old| old.retired = true);
        publish(rig.dir(), &cluster);
        save_and_check();
        eventually("the old servers are empty", || !(0..4).any(|id| holds_objects(&rig, id)));
        cluster.servers.drain(..4);
        publish(rig.dir(), &cluster);
        (0..4).for_each(|id| rig.destroy(server(id)));
        save_and_check();
    });
    assert_eq!(rig.degraded_bytes(), 0);
    rig.expect("untouched", &untouched);
}

#[test]
fn a_process_with_an_old_list_of_servers_loses_nothing() {
    let rig = Rig::new();
    let (old, all) = (rig.dir().join("old"), Cluster::clone(&rig.site().cluster));
    fs::create_dir(&old).unwrap();
    std::os::unix::fs::symlink(rig.site().secret_dir(), old.join("secret")).unwrap();
    publish(&old, &Cluster { servers: all.servers[..6].to_vec(), ..all });
    let others = rig.save_whole("others", 1, SIZE);
    rig.save_whole("doomed", 1, SIZE);

    let (layout, share) = (whole(SIZE, 2), NodeRanks::whole(old.join("cluster.toml"), 2, 2));
    agreed(play(&share, |job, rank| write(job, "f", 1, SIZE, &layout[rank]))).unwrap();
    succeeds(&mut rig.sheaf("rm doomed --cluster old"));

    assert_eq!(rig.degraded_bytes(), 0);
    rig.expect("others", &others);
    rig.destroy(server(0));
    rig.expect("f", &Image::default().updated(1, SIZE, &layout));
}

/// Puts in the place of a process one that answers as another version of Sheaf does.
fn upgrade(rig: &Rig, process: Process) {
    const NO_APPLICATION_PROTOCOL: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    rig.kill(process).unwrap();
    let listener = TcpListener::bind(process.address(&rig.site().cluster).unwrap()).unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            stream.read(&mut [0; 4096]).and_then(|_| stream.write(&NO_APPLICATION_PROTOCOL)).ok();
        }
    });
}

#[test]
fn another_protocol_is_named_to_the_user_whichever_role_speaks_it() {
    const NAMED: &str = "does not speak Sheaf's protocol";
    let rig = Rig::shaped(ClusterShape { servers: 2, aggregators: 1, ..ClusterShape::default() });
    let error = || refused(rig.save("f", 1, MIB, &whole(MIB, 1)), Status::Unavailable);
    upgrade(&rig, Role::Aggregator.number(0));
    mentions(&error(), &["aggregator 0", NAMED]);
    upgrade(&rig, server(1));
    mentions(&succeeds(&mut rig.sheaf("status")), &["server-1: ", NAMED]);
    mentions(&error(), &["server 1", NAMED]);
    upgrade(&rig, Role::Catalog.number(0));
    mentions(&fails(&mut rig.sheaf("ls")), &["catalog", NAMED]);
}

#[test]
fn another_disk_format_is_named_to_the_user() {
    let (rig, catalog) = (Rig::new(), Role::Catalog.number(0));
    LocalCluster::down(rig.dir()).unwrap();
    fs::write(rig.folder(catalog).join("stamp"), "format 99").unwrap();
    mentions(&fails(&mut rig.sheaf("catalog --id 0")), &["is stamped \"format 99\" and not"]);

    let mut record = [&[0; 4088][..], &99u32.to_le_bytes()].concat();
    record.extend(sheaf_core::codec::checksum(&record).to_le_bytes());
    fs::write(rig.folder(server(0)).join("stamp"), record.repeat(2)).unwrap();
    mentions(&fails(&mut rig.sheaf("server --id 0")), &["it has disk format 99"]);
}

#[test]
fn the_folders_of_0_2_are_refused_with_advice_and_left_as_they_are() {
    const ADVICE: &str = "run `sheaf export` with 0.2";
    const SERVER_STAMP: &[u8] =
        include_bytes!("../../crates/format/tests/golden/0.2/stamp-file.bin");
    let rig = Rig::new();
    LocalCluster::down(rig.dir()).unwrap();
    let catalog_stamp =
        format!("format 2, embedded member 0 of cluster {}\n", rig.site().cluster.id);
    let stamps = [(Role::Catalog.number(0), catalog_stamp.as_bytes()), (server(0), SERVER_STAMP)];
    let path = |process| rig.folder(process).join("stamp");
    stamps.iter().for_each(|(process, stamp)| fs::write(path(*process), stamp).unwrap());

    mentions(&fails(&mut rig.sheaf("catalog --id 0")), &[ADVICE]);
    mentions(&fails(&mut rig.sheaf("server --id 0")), &[ADVICE]);
    mentions(&fails(rig.sheaf("up").arg(rig.dir())), &[ADVICE]);
    stamps
        .iter()
        .for_each(|(process, stamp)| assert_eq!(&fs::read(path(*process)).unwrap(), stamp));
}

#[test]
fn maintenance_after_a_commit_does_not_read_the_other_files() {
    const FILES: u64 = 300;
    let (rig, pieces) =
        (Rig::shaped(ClusterShape { keep: 1, ..ClusterShape::default() }), whole(100, 1));
    let client = CommandClient::new(rig.site().clone(), 1).unwrap();
    let requests = || -> u64 {
        let healths = client.runtime.block_on(client.store.server_health());
        healths.values().map(|health| health.counters.requests).sum()
    };
    let objects = || (0..10).flat_map(|id| rig.files_of(server(id))).count();
    let costs = rig.job(1, |job, _| {
        (0..FILES)
            .for_each(|file| _ = write(job, &format!("f{file}"), 1, 100, &pieces[0]).unwrap());
        let kept = objects();
        let cost = |number| {
            let before = requests();
            write(job, "f0", number, 100, &pieces[0]).unwrap();
            eventually("its predecessor is reclaimed", || objects() <= kept);
            requests() - before
        };
        (2..8).map(cost).collect::<Vec<_>>()
    });
    // One of them may meet the routine check of everything, or the last check of the new files.
    assert!(costs[0].iter().filter(|cost| **cost >= FILES / 4).count() <= 2, "{costs:?}");
}
