//! `SHEAF_FROM`: a run that starts from another's folder.

use std::fs;
use std::process::Command;

use sheaf::{Format, Job, Location, Status};
use sheaf_core::{Checkpoint, Outcome};
use sheaf_local::NodeRanks;

use crate::folder::{FORMATS, largest_file, rig};
use crate::folder_tools::*;
use crate::image::{Image, Layout, piece, whole};
use crate::rig::*;

const RANKS: usize = 6;

/// Runs a job in `rig` that starts from `other`.
fn job_from(rig: &Rig, other: &Rig, part: impl Fn(&mut Job, usize) -> Outcome + Sync) -> Outcome {
    let Location::Folder(store, options, _) = rig.location() else { unreachable!() };
    let location = Location::Folder(store, options, Some(other.store()));
    agreed(play(&NodeRanks::whole(location, RANKS as u32, 3), part))
}

/// A few bytes from each rank.
fn few_bytes() -> Layout {
    (0..RANKS as u64).map(|rank| vec![piece(rank * 500_000 + 1, 700)]).collect()
}

fn read(job: &mut Job, rank: usize, number: Option<u64>, image: &Image) -> Outcome {
    image.check(job, "f", number, &whole(image.size, RANKS)[rank])
}

fn save_few(job: &mut Job, rank: usize, number: u64) -> Outcome {
    write(job, "f", number, SIZE, &few_bytes()[rank])
}

#[test]
fn a_run_starts_from_a_read_only_archive_in_any_format_and_then_stands_alone() {
    in_own_namespaces("", || {
        for (theirs, ours) in FORMATS.into_iter().flat_map(|it| FORMATS.map(|ours| (it, ours))) {
            let archive = rig(theirs);
            let first = archive.save_whole("f", 10, SIZE);
            let image = update(&archive, &first, 20);
            shell(&archive, "rm -r store/.sheaf; mount --bind -o ro store store");

            let rig = rig(ours);
            let restart = |job: &mut Job, rank| {
                assert_eq!(read(job, rank, None, &image)?.checkpoint, Checkpoint(20));
                save_few(job, rank, 21)
            };
            job_from(&rig, &archive, restart).unwrap();
            succeeds(Command::new("umount").arg(archive.store()));
            drop(archive);
            rig.expect("f", &image.updated(21, SIZE, &few_bytes()));
            succeeds(&mut rig.sheaf("verify f"));
        }
    });
}

#[test]
fn the_other_folder_is_never_changed_although_it_could_be() {
    in_both_formats(|format| {
        let other = rig(format);
        let image = other.save_whole("f", 10, SIZE);
        let rig = rig(format);
        leaving_alone(&other.store(), || {
            fails(rig.sheaf("rm f").env("SHEAF_FROM", other.store()));
            let restart = |job: &mut Job, rank| {
                read(job, rank, None, &image)?;
                (11..15).try_for_each(|number| save_few(job, rank, number).map(drop))?;
                save_few(job, rank, 15)
            };
            job_from(&rig, &other, restart).unwrap();
            succeeds(rig.sheaf("rm f").env("SHEAF_FROM", other.store()));
        });
    });
}

#[test]
fn only_a_file_that_has_no_checkpoint_is_read_from_the_other_folder() {
    let other = rig(Format::Segments);
    let theirs = other.save_whole("f", 10, SIZE);
    let rig = rig(Format::Segments);
    let ours = rig.save_whole("f", 5, SIZE);
    let load = |number, image| job_from(&rig, &other, |job, rank| read(job, rank, number, image));
    assert_eq!(load(None, &ours).unwrap().checkpoint, Checkpoint(5));
    refused(load(Some(10), &theirs), Status::NotCommitted);

    fs::remove_file(rig.store().join("f.sheaf/5/description")).unwrap();
    refused(load(None, &theirs), Status::Corrupt);
    succeeds(&mut rig.sheaf("rm f"));
    assert_eq!(load(None, &theirs).unwrap().checkpoint, Checkpoint(10));
}

#[test]
fn the_first_save_follows_the_checkpoint_that_was_last_read_there() {
    in_both_formats(|format| {
        let other = Rig::folder_keeping(format, 3);
        let [first, _, third] = save_three(&other);
        let rig = rig(format);
        let restart = |job: &mut Job, rank| {
            read(job, rank, None, &third)?;
            read(job, rank, Some(10), &first)?;
            refused(save_few(job, rank, 10), Status::Conflict);
            save_few(job, rank, 11)
        };
        job_from(&rig, &other, restart).unwrap();
        rig.expect("f", &first.updated(11, SIZE, &few_bytes()));
    });
}

#[test]
fn the_first_save_follows_the_newest_if_none_was_read() {
    in_both_formats(|format| {
        let other = Rig::folder_keeping(format, 3);
        let [.., third] = save_three(&other);
        let rig = rig(format);
        refused(job_from(&rig, &other, |job, rank| save_few(job, rank, 30)), Status::Conflict);
        job_from(&rig, &other, |job, rank| save_few(job, rank, 31)).unwrap();
        rig.expect("f", &third.updated(31, SIZE, &few_bytes()));
    });
}

#[test]
fn the_first_save_has_expired_if_its_parent_has_gone_meanwhile() {
    let expire = |other: &Rig| (11..=12).for_each(|number| _ = other.save_whole("f", number, SIZE));
    let remove = |other: &Rig| _ = succeeds(&mut other.sheaf("rm f"));
    let replace = |other: &Rig| {
        remove(other);
        other.save_whole("f", 10, SIZE);
    };
    let changes: [&(dyn Fn(&Rig) + Sync); 3] = [&expire, &remove, &replace];
    in_both_formats(|format| {
        for change in changes {
            let other = rig(format);
            let image = other.save_whole("f", 10, SIZE);
            let rig = rig(format);
            let restart = |job: &mut Job, rank| {
                read(job, rank, None, &image)?;
                if rank == 0 {
                    change(&other);
                }
                save_few(job, rank, 20)
            };
            refused(job_from(&rig, &other, restart), Status::Expired);
            assert!(!rig.store().join("f.sheaf").exists());
        }
    });
}

#[test]
fn damage_in_the_other_folder_is_neither_read_nor_inherited() {
    in_both_formats(|format| {
        let other = Rig::folder_keeping(format, 3);
        let [.., third] = save_three(&other);
        let damaged = largest_file(&other, "f.sheaf/30");
        flip_bit(&damaged, 70_000);
        let rig = rig(format);
        let read = job_from(&rig, &other, |job, rank| read(job, rank, None, &third));
        mentions(&refused(read, Status::Corrupt), &[damaged.to_str().unwrap(), "checkpoint 20"]);
        refused(job_from(&rig, &other, |job, rank| save_few(job, rank, 31)), Status::Corrupt);
    });
}

#[test]
fn another_folder_that_is_missing_is_not_taken_for_empty() {
    let rig = rig(Format::Segments);
    mentions(&Restart::new(&rig).env("SHEAF_FROM", "absent").run(), &[" 1:", "SHEAF_FROM"]);
    assert!(!rig.store().join("f.sheaf").exists());
}
