//! A server whose disk gives errors, or wrong bytes, while `stat` still answers. Only a debug
//! build's disk can be told to give errors.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::Value;
use sheaf::Piece;
use sheaf_core::Cluster;
use sheaf_local::{Process, Role};

use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

fn status_of(rig: &Rig, id: u16) -> Value {
    let status = rig.json("status");
    let mut entries = status["processes"].as_array().unwrap().iter();
    entries.find(|entry| entry["role"] == "server" && entry["id"] == id).unwrap().clone()
}

/// Restarts the cluster with an edited cluster file.
fn restart_with(rig: &Rig, cluster: Cluster) {
    succeeds(&mut rig.sheaf("down ."));
    fs::write(&rig.site().path, cluster.to_toml()).unwrap();
    succeeds(&mut rig.sheaf("up ."));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn small_saves_after_a_disk_has_died_survive_the_loss_of_another_server() {
    for marker in ["fault.dead", "fault.read"] {
        let rig = Rig::new();
        let mut image = rig.save_whole("f", 1, SIZE);
        fs::write(rig.folder(server(3)).join(marker), "").unwrap();
        for number in 2..=6 {
            let layout = vec![vec![Piece { offset: number * MIB, length: 4096 }]];
            rig.save("f", number, SIZE, &layout).unwrap();
            image = image.updated(number, SIZE, &layout);
        }
        rig.destroy(server(5));
        rig.expect("f", &image);
    }
}

#[test]
fn small_saves_after_a_disk_has_rotted_all_but_its_trailers_survive_the_loss_of_another_server() {
    let rig = Rig::new();
    let mut image = rig.save_whole("f", 1, SIZE);
    for path in rig.files_of(server(3)).filter(|path| path.extension() == Some("sealed".as_ref())) {
        let file = fs::File::options().write(true).open(path).unwrap();
        let before = file.metadata().unwrap();
        // The trailer is in the last page.
        file.write_all_at(&vec![0xEE; before.len() as usize - 4096], 0).unwrap();
        file.sync_all().unwrap();
        file.set_modified(before.modified().unwrap()).unwrap();
    }
    for number in 2..=6 {
        let layout = vec![vec![Piece { offset: number * MIB, length: 4096 }]];
        rig.save("f", number, SIZE, &layout).unwrap();
        image = image.updated(number, SIZE, &layout);
    }
    rig.destroy(server(5));
    rig.expect("f", &image);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn an_idle_cluster_shows_a_failed_disk_and_rebuilds_it_without_waiting() {
    for marker in ["fault.dead", "fault.write", "fault.fsync"] {
        let rig = Rig::new();
        // A repair that waited for the server to return would never begin.
        restart_with(&rig, Cluster { repair_after: 1e6, ..Cluster::clone(&rig.site().cluster) });
        let image = rig.save_whole("f", 1, SIZE);
        let fault = rig.folder(server(0)).join(marker);
        fs::write(&fault, "").unwrap();

        eventually("status shows it", || status_of(&rig, 0)["disk_failed"] == true);
        assert_eq!(status_of(&rig, 0)["up"], false);
        mentions(&succeeds(&mut rig.sheaf("status")), &["server-0: its disk has failed"]);
        mentions(&succeeds(&mut rig.sheaf("top --once")), &["the disk of server 0 has failed"]);
        eventually("its stripes are rebuilt elsewhere", || rig.degraded_bytes() == 0);
        rig.destroy(server(5));
        rig.expect("f", &image);

        fs::remove_file(fault).unwrap();
        eventually("the server is up again", || status_of(&rig, 0)["up"] == true);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn disks_that_fail_beyond_parity_and_work_again_have_lost_nothing() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, SIZE);
    let faults = [2, 3, 4].map(|id| rig.folder(server(id)).join("fault.dead"));
    faults.iter().for_each(|fault| fs::write(fault, "").unwrap());
    assert!(rig.degraded_bytes() > 0);

    faults.iter().for_each(|fault| fs::remove_file(fault).unwrap());
    eventually("nothing is degraded", || rig.degraded_bytes() == 0);
    rig.destroy(server(5));
    rig.expect("f", &image);
}
