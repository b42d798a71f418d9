//! More servers have failed than parity covers. Every call must return, while maintenance runs.

use std::sync::Arc;
use std::thread;

use sheaf::Piece;
use sheaf_core::image::Segment;
use sheaf_core::{FileName, Status};
use sheaf_local::{CommandClient, Process, Role};
use sheaf_server::format::Kind;
use sheaf_store::{Reader, SegmentReader, Servers};

use crate::damage::{rot, rot_file};
use crate::hung_disks::Hang;
use crate::image::{Image, whole};
use crate::rig::*;

const SIZE: u64 = 160 * MIB;

fn server(id: u16) -> Process {
    Role::Server.number(id)
}

/// Runs `calls` side by side, and fails instead of waiting for ever if one does not return.
fn all_return(rig: &Rig, calls: &[&(dyn Fn() + Sync)]) {
    /// A scope waits for its threads, so a call that hangs must be ended.
    struct EndOnPanic<'a>(&'a Rig);
    impl Drop for EndOnPanic<'_> {
        fn drop(&mut self) {
            if thread::panicking() {
                let all = self.0.processes().into_iter();
                let others = all.filter(|process| process.role != Role::Catalog);
                others.for_each(|process| _ = self.0.kill(process));
            }
        }
    }
    thread::scope(|scope| {
        let running: Vec<_> = calls.iter().map(|call| scope.spawn(call)).collect();
        let _end = EndOnPanic(rig);
        eventually("every call returned", || running.iter().all(|call| call.is_finished()));
    });
}

/// A read, a small save and an export of the newest checkpoint, which is `image`.
fn expect_refusals(rig: &Rig, image: &Image, status: Status) {
    let read = || _ = refused(rig.load("f", None, &whole(SIZE, 3), image), status);
    let layout = vec![vec![Piece { offset: 0, length: 100 }]];
    let save = || _ = refused(rig.save("f", image.number + 1, SIZE, &layout), status);
    let export = || _ = fails(&mut rig.sheaf("export f out"));
    // Only a read finds rot, and a save rightly succeeds while none has been found.
    all_return(rig, &[&read, &export]);
    all_return(rig, &[&save, &|| _ = fails(&mut rig.sheaf("verify f"))]);
}

/// The segment of the newest checkpoint that has the most stripes, and of those the last.
fn last_wide_segment(rig: &Rig) -> Arc<Segment> {
    let client = CommandClient::new(rig.site().clone(), 1).unwrap();
    let newest = client.file(&FileName::new("f").unwrap()).unwrap().checkpoints.pop().unwrap();
    let manifest = client.runtime.block_on(async {
        let servers = Servers::new(&client.runtime.host(), &rig.site().cluster, 0, 1);
        Reader::new(&servers, Default::default()).manifest(&newest.root).await.unwrap()
    });
    manifest.segments().into_values().max_by_key(|it| it.parts.len()).unwrap()
}

#[test]
fn with_two_servers_down_calls_are_refused_until_one_is_back() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, SIZE);
    rig.kill(server(2)).unwrap();
    rig.kill(server(5)).unwrap();
    expect_refusals(&rig, &image, Status::Unavailable);
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &image);
}

#[test]
fn with_one_server_down_and_one_rotted_calls_are_refused() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, SIZE);
    rig.kill(server(2)).unwrap();
    rot(&rig, server(5));
    expect_refusals(&rig, &image, Status::Unavailable);
}

#[test]
fn a_job_falls_back_from_a_checkpoint_whose_end_has_rotted_on_two_servers() {
    let rig = Rig::new();
    let older = rig.save_whole("f", 1, SIZE);
    let newest = rig.save_whole("f", 2, SIZE);
    let mut parts = last_wide_segment(&rig).parts.clone();
    // The two largest parts have stripes of the same groups.
    parts.sort_by_key(|part| part.bytes);
    for part in parts.iter().rev().take(2) {
        rot_file(&rig.folder(server(part.server.0)).join(Kind::Sealed.name(part.object)));
    }
    expect_refusals(&rig, &newest, Status::Corrupt);
    rig.load("f", Some(1), &whole(SIZE, 3), &older).unwrap();
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has faults")]
fn with_one_server_dead_and_one_disk_hung_calls_are_refused() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, SIZE);
    rig.kill(server(2)).unwrap();
    let hang = Hang::begin(&rig, server(5), "fault.hang");
    expect_refusals(&rig, &image, Status::Unavailable);
    drop(hang);
    rig.expect("f", &image);
}
