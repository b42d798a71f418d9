//! A cluster that lists no aggregator: jobs run their own, and servers rebuild.

use std::fs;

use fastrand::Rng;
use sheaf_core::Cluster;
use sheaf_local::{ClusterShape, LocalCluster, NodeRanks, Role};

use crate::image::{Image, dealt, overlapping, same_bytes, scattered, whole};
use crate::operating::{holds_objects, publish};
use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn without_aggregators() -> Rig {
    Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() })
}

#[test]
fn saves_and_updates_are_read_by_jobs_of_other_sizes() {
    let (rig, mut rng) = (without_aggregators(), Rng::with_seed(1));
    let mut image = rig.save_whole("f", 1, SIZE);
    for (number, ranks) in (2..).zip([1, 2, 7]) {
        let update = scattered(&mut rng, SIZE, ranks, 100_000, 0.3);
        rig.save("f", number, SIZE, &update).unwrap();
        image = image.updated(number, SIZE, &update);
        rig.load("f", None, &overlapping(&mut rng, SIZE, 9 - ranks), &image).unwrap();
        rig.expect("f", &image);
    }
}

#[test]
fn a_job_on_one_node_exchanges_nothing() {
    let (rig, layout) = (without_aggregators(), dealt(SIZE, 4, 5000));
    let share = NodeRanks::whole(&rig.site().path, 4, 1);
    let saved = play(&share, |job, rank| write(job, "f", 1, SIZE, &layout[rank]));
    let report = agreed(saved).unwrap();
    assert_eq!((report.traffic.exchange, report.slowest.unwrap().0), (0, "n0".into()));
    rig.expect("f", &Image::default().updated(1, SIZE, &layout));
}

#[test]
fn servers_rebuild_what_one_of_them_has_lost() {
    let rig = without_aggregators();
    let image = rig.save_whole("f", 1, SIZE);
    for id in [0, 4, 9] {
        rig.destroy(Role::Server.number(id));
        rig.expect("f", &image);
        succeeds(&mut rig.sheaf("up ."));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
    succeeds(&mut rig.sheaf("verify f"));
    rig.expect("f", &image);
}

#[test]
fn a_job_rebuilds_what_it_inherits_from_a_lost_server() {
    let rig = without_aggregators();
    let image = rig.save_whole("f", 1, SIZE);
    rig.destroy(Role::Server.number(2));
    let update = whole(1000, 3);
    assert!(rig.save("f", 2, SIZE, &update).unwrap().rebuilt > 0);
    rig.destroy(Role::Server.number(5));
    rig.expect("f", &image.updated(2, SIZE, &update));
}

#[test]
fn the_commands_need_no_aggregator() {
    let rig = without_aggregators();
    let image = rig.save_whole("f", 1, SIZE);
    succeeds(&mut rig.sheaf("export f flat"));
    same_bytes(&fs::read(rig.dir().join("flat")).unwrap(), &image.bytes);
    succeeds(&mut rig.sheaf("import flat g"));
    rig.expect("g", &image);
    assert_eq!(rig.json("status")["processes"].as_array().unwrap().len(), 11);
    mentions(&succeeds(&mut rig.sheaf("top --interval 100ms")), &["inside the jobs", "10 of 10"]);
    mentions(&fails(&mut rig.sheaf("up . --aggregators 2")), &["0 aggregators"]);
}

#[test]
fn init_needs_no_aggregator_hosts() {
    let dir = tempfile::tempdir_in(SCRATCH).unwrap();
    let said = succeeds(&mut sheaf(dir.path(), "init . --catalog c0 --servers s0,s1,s2"));
    mentions(&said, &["Jobs run their own aggregators"]);
    let file = fs::read_to_string(dir.path().join("cluster.toml")).unwrap();
    assert_eq!(Cluster::parse(&file).unwrap().aggregators, []);
}

#[test]
fn the_benchmark_allows_a_node_one_aggregator_and_no_more() {
    let rig = without_aggregators();
    let load = "bench --bytes 400MB --ranks 4 --nodes 2 --saves 2";
    let series = rig.json(&format!("{load} --fault kill-server --fault-after 0"));
    let limit = series["memory"]["node"]["limit"].as_u64().unwrap();
    assert!((392_000_000..394_000_000).contains(&limit), "{series}");
    let error = fails(&mut rig.sheaf("bench --bytes 3MB --saves 1 --fault kill-aggregator"));
    mentions(&error, &["needs separate aggregators"]);
}

#[test]
fn a_running_job_follows_the_cluster_file_as_aggregators_and_servers_come() {
    let rig = Rig::shaped(ClusterShape { servers: 6, aggregators: 1, ..ClusterShape::default() });
    let all = Cluster::clone(&rig.site().cluster);
    let bare = Cluster { aggregators: Vec::new(), ..all.clone() };
    LocalCluster::down(rig.dir()).unwrap();
    publish(rig.dir(), &Cluster { servers: all.servers[..4].to_vec(), ..bare.clone() });
    succeeds(&mut rig.sheaf("up ."));
    let layout = whole(SIZE, 1);
    let numbers = rig.job(1, |job, _| {
        let mut number = 0;
        let mut save = || {
            number += 1;
            write(job, "f", number, SIZE, &layout[0]).unwrap();
        };
        save();
        publish(rig.dir(), &bare);
        succeeds(&mut rig.sheaf("up ."));
        eventually("the new servers are written to", || {
            save();
            holds_objects(&rig, 4) && holds_objects(&rig, 5)
        });
        for cluster in [&all, &bare] {
            publish(rig.dir(), cluster);
            succeeds(&mut rig.sheaf("up ."));
            save();
        }
        number
    });
    rig.expect("f", &Image::default().updated(numbers[0], SIZE, &layout));
}
