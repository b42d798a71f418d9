//! A server that answers, but whose disk blocks. Only a debug build's disk can be told to.
//!
//! The disk stays hung until a test has seen what it is looking for, so a wait for it is a failure.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;
use sheaf_core::{FileName, ServerId};
use sheaf_local::{CommandClient, Process, Role};

use crate::rig::*;

const SIZE: u64 = 40 * MIB + 11;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

/// A disk that hangs until this is dropped.
pub struct Hang(PathBuf);

impl Hang {
    pub fn begin(rig: &Rig, server: Process, marker: &str) -> Self {
        let path = rig.folder(server).join(marker);
        fs::write(&path, "").unwrap();
        Self(path)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

/// Runs `call`, and fails instead of waiting for ever if that does not return.
fn returns<T: Send>(hang: Hang, call: impl FnOnce() -> T + Send) -> (T, Hang) {
    std::thread::scope(|scope| {
        let (running, hang) = (scope.spawn(call), hang);
        eventually("the call returned", || running.is_finished());
        (running.join().unwrap(), hang)
    })
}

fn status_of(rig: &Rig, id: u16) -> Value {
    let status = rig.json("status");
    let mut entries = status["processes"].as_array().unwrap().iter();
    entries.find(|entry| entry["role"] == "server" && entry["id"] == id).unwrap().clone()
}

/// The server that has the one data stripe of the newest manifest.
fn holder_of_manifest(rig: &Rig, file: &str) -> ServerId {
    let client = CommandClient::new(rig.site().clone(), 1).unwrap();
    let newest = client.file(&FileName::new(file).unwrap()).unwrap().checkpoints.pop().unwrap();
    assert_eq!(newest.root.blob.groups()[0].width(), 1);
    newest.root.blob.groups()[0].stripes[0].server
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn a_restart_does_without_the_disk_that_has_the_manifest() {
    for marker in ["fault.hang", "fault.hang-read"] {
        let rig = Rig::new();
        let image = rig.save_whole("f", 1, SIZE);
        let hang = Hang::begin(&rig, server(holder_of_manifest(&rig, "f").0), marker);
        returns(hang, || rig.expect("f", &image));
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn a_save_whose_sync_sticks_is_rebuilt_elsewhere() {
    let rig = Rig::new();
    let hang = Hang::begin(&rig, server(3), "fault.hang-sync");
    let (image, _hang) = returns(hang, || rig.save_whole("f", 1, SIZE));
    assert_eq!(rig.degraded_bytes(), 0);
    rig.destroy(server(3));
    rig.destroy(server(5));
    rig.expect("f", &image);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn a_save_does_without_a_hung_disk_and_a_dead_server() {
    for marker in ["fault.hang", "fault.hang-sync"] {
        let rig = Rig::new();
        rig.kill(server(7)).unwrap();
        let hang = Hang::begin(&rig, server(3), marker);
        let (image, _hang) = returns(hang, || rig.save_whole("f", 1, SIZE));
        rig.destroy(server(3));
        rig.destroy(server(5));
        rig.expect("f", &image);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn the_other_servers_go_on_reclaiming() {
    for marker in ["fault.hang", "fault.hang-sync"] {
        let rig = Rig::new();
        rig.save_whole("f", 1, SIZE);
        let one_checkpoint = rig.stored_bytes();
        let hang = Hang::begin(&rig, server(3), marker);
        let save_more = || (2..=8).for_each(|number| _ = rig.save_whole("f", number, SIZE));
        let ((), _hang) = returns(hang, save_more);
        eventually("only two checkpoints take space", || rig.stored_bytes() < 3 * one_checkpoint);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn a_hung_disk_shows_until_it_is_back() {
    let rig = Rig::new();
    rig.save_whole("f", 1, SIZE);
    let hang = Hang::begin(&rig, server(3), "fault.hang");
    eventually("status shows it", || status_of(&rig, 3)["disk_hung"] == true);
    assert_eq!(status_of(&rig, 3)["up"], false);
    mentions(&succeeds(&mut rig.sheaf("status")), &["hung", "server-3: its disk has hung for"]);
    mentions(&succeeds(&mut rig.sheaf("top --once")), &["the disk of server 3 has hung"]);
    eventually("its stripes are rebuilt elsewhere", || rig.degraded_bytes() == 0);

    drop(hang);
    eventually("the server is up again", || status_of(&rig, 3)["up"] == true);
}
