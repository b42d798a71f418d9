//! A cluster that lists no aggregator: jobs run their own, and servers rebuild.

use std::fs;

use fastrand::Rng;
use sheaf_local::{Role, Shape, Share};

use crate::image::{Image, dealt, overlapping, same_bytes, scattered, whole};
use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn without_aggregators() -> Rig {
    Rig::shaped(Shape { aggregators: 0, ..Shape::default() })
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
    let share = Share::whole(&rig.site().path, 4, 1);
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
    assert!(rig.save("f", 2, SIZE, &update).unwrap().mended > 0);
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
    mentions(&fails(&mut rig.sheaf("up . --aggregators 2")), &["0 aggregators"]);
}
