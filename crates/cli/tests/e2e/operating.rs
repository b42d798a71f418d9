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
