//! What an operator does to a cluster that is in use, and what the cluster says back.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::thread;

use sheaf_core::{Cluster, Status};
use sheaf_local::{LocalCluster, Process, Role, Shape, Share};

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
    let rig = Rig::shaped(Shape { servers: 12, parity: 2, ..Shape::default() });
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
