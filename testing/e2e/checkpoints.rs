//! Which checkpoints exist, who may touch them, and what becomes of their space.

use std::fs;
use std::sync::Barrier;

use sheaf::Job;
use sheaf_core::{Checkpoint, Status};
use sheaf_local::{CLUSTER_FILE, ClusterShape, NodeRanks, Role};
use sheaf_net::os::Keys;

use crate::image::{Image, piece, whole};
use crate::rig::*;

const SIZE: u64 = 32 * MIB;

#[test]
pub fn old_numbers_expire_and_unused_ones_were_never_committed() {
    let rig = Rig::shaped(ClusterShape { keep: 3, ..ClusterShape::default() });
    let images = [10, 20, 30, 40, 50].map(|number| rig.save_whole("f", number, MIB));
    let load = |number, image| rig.load("f", Some(number), &whole(MIB, 2), image);
    for expired in &images[..2] {
        refused(load(expired.number, expired), Status::Expired);
    }
    for kept in &images[2..] {
        load(kept.number, kept).unwrap();
    }
    for never in [1, 15, 45, 51] {
        refused(load(never, &images[0]), Status::NotCommitted);
    }
}

#[test]
fn space_follows_what_is_kept() {
    let (rig, one_image) = (Rig::new(), SIZE * 5 / 4);
    for number in 1..=6 {
        rig.save_whole("f", number, SIZE);
    }
    eventually("expired checkpoints are reclaimed", || rig.stored_bytes() < 2 * one_image);
    assert!(rig.stored_bytes() > 2 * SIZE);

    let mut overlapping = whole(SIZE, 4);
    overlapping[3].push(piece(SIZE - 1, 1));
    refused(rig.save("f", 7, SIZE, &overlapping), Status::Invalid);
    let other = rig.save_whole("other", 1, MIB);
    succeeds(&mut rig.sheaf("rm f"));
    eventually("the file and the failed attempt are gone", || rig.stored_bytes() < 4 * MIB);
    rig.expect("other", &other);
}

#[test]
pub fn inherited_bytes_outlive_the_checkpoint_that_wrote_them() {
    let rig = Rig::shaped(ClusterShape { keep: 1, ..ClusterShape::default() });
    let (first, rest) = (rig.save_whole("f", 1, SIZE), vec![vec![piece(5, 10)]]);
    rig.save("f", 2, SIZE, &rest).unwrap();
    // Once this is gone, reclaiming has had its chance to take too much.
    rig.save_whole("marker", 1, SIZE);
    succeeds(&mut rig.sheaf("rm marker"));
    eventually("the marker is reclaimed", || rig.stored_bytes() < SIZE * 3 / 2);
    rig.expect("f", &first.updated(2, SIZE, &rest));
}

#[test]
pub fn a_removed_file_starts_again_from_nothing() {
    let (rig, layout) = (Rig::new(), vec![vec![piece(100, 100)]]);
    let removed = rig.save_whole("f", 9, MIB);
    succeeds(&mut rig.sheaf("rm f"));
    refused(rig.load("f", None, &layout, &removed), Status::NotCommitted);
    rig.save("f", 1, MIB, &layout).unwrap();
    rig.expect("f", &Image::default().updated(1, MIB, &layout));
}

#[test]
pub fn of_two_jobs_that_save_one_number_exactly_one_wins() {
    let (rig, start) = (Rig::new(), Barrier::new(2));
    let mut image = Image::default();
    for number in 1..=5 {
        let layouts = [0, 1].map(|side| vec![vec![piece(side * SIZE / 2 + number, SIZE / 4)]]);
        let race = |layout: &Vec<Vec<_>>| {
            agreed(rig.job(1, |job, _| {
                start.wait();
                write(job, "f", number, SIZE, &layout[0])
            }))
        };
        let mut outcomes = std::thread::scope(|scope| {
            let rival = scope.spawn(|| race(&layouts[1]));
            vec![race(&layouts[0]), rival.join().unwrap()]
        });
        let winner = outcomes.iter().position(Result::is_ok).unwrap();
        refused(outcomes.remove(1 - winner), Status::Conflict);
        image = image.updated(number, SIZE, &layouts[winner]);
        rig.expect("f", &image);
    }
}

#[test]
pub fn a_job_name_serves_again_with_any_number_of_ranks() {
    let rig = Rig::new();
    for (number, ranks) in (1..).zip([4, 4, 7, 1, 3]) {
        let (share, layout) =
            (NodeRanks { job: "ocean".into(), ..rig.share(ranks) }, whole(MIB, ranks));
        agreed(play(&share, |job, rank| write(job, "f", number, MIB, &layout[rank]))).unwrap();
        rig.expect("f", &Image::default().updated(number, MIB, &layout));
    }
}

#[test]
fn odd_file_names_are_just_names() {
    let rig = Rig::new();
    let names = ["/etc/passwd", "a", "a/b", "a b", "-rf", "über/🌊", &"x".repeat(1024)];
    let images: Vec<_> = (1..).zip(names).map(|(n, name)| rig.save_whole(name, n, 1_000)).collect();
    names.iter().zip(&images).for_each(|(name, image)| rig.expect(name, image));
    let largest = rig.save("a", u64::MAX / 2, 1, &vec![vec![]]).unwrap();
    assert_eq!(largest.checkpoint, Checkpoint(u64::MAX / 2));
}

#[test]
fn a_negative_number_is_neither_saved_nor_taken_for_a_first_run() {
    Rig::new().job(2, |job, _| {
        for number in [-1, i64::MIN] {
            let checkpoint = Checkpoint(number.cast_unsigned());
            for outcome in [
                job.write_all("f", checkpoint, 1, &[], &[]),
                job.save("f", checkpoint, &[]),
                job.begin_save("f", checkpoint, &[]).unwrap().wait(),
                job.read_all("f", Some(checkpoint), &[], &mut []),
                job.load("f", Some(checkpoint), &mut []),
            ] {
                mentions(&refused(outcome, Status::Invalid), &[&number.to_string()]);
            }
        }
    });
}

#[test]
fn only_the_cluster_file_and_its_own_key_let_a_client_in() {
    let (rig, elsewhere) = (Rig::new(), tempfile::tempdir_in(SCRATCH).unwrap());
    let (file, secret) = (elsewhere.path().join(CLUSTER_FILE), elsewhere.path().join("secret"));
    let join =
        || NodeRanks::whole(&file, 2, 2).in_threads(|it| Job::join_with(&it).and_then(Job::leave));
    let all_refused = |status| join().into_iter().for_each(|joined| _ = refused(joined, status));
    all_refused(Status::Invalid);

    fs::copy(&rig.site().path, &file).unwrap();
    all_refused(Status::Denied);
    Keys::generate(&secret).unwrap();
    all_refused(Status::Denied);
    mentions(&fails(&mut sheaf(elsewhere.path(), "ls --cluster cluster.toml")), &["key"]);

    fs::remove_dir_all(&secret).unwrap();
    std::os::unix::fs::symlink(rig.dir().join("secret"), &secret).unwrap();
    agreed(join()).unwrap();
}

#[test]
fn joining_needs_a_catalog() {
    let rig = Rig::new();
    rig.kill(Role::Catalog.number(0)).unwrap();
    for joined in rig.share(2).in_threads(|settings| Job::join_with(&settings).and_then(Job::leave))
    {
        refused(joined, Status::Unavailable);
    }
}
