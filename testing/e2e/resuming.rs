//! A job looks after its own restart: resuming, listing, going back and pinning.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;

use sheaf::{Checkpoint, Job, Piece, SheafError, Status};
use sheaf_core::AttemptId;
use sheaf_core::folder::Format;
use sheaf_local::ClusterShape;

use crate::c_program::rig_with;
use crate::damage::rot_file;
use crate::folder_tools::*;
use crate::full_disk::{fill_disk, on_tmpfs};
use crate::image::{Image, piece, same_bytes, total, whole};
use crate::rig::*;

const RANKS: usize = 3;

fn keeping_three() -> Rig {
    Rig::shaped(ClusterShape { keep: 3, ..ClusterShape::default() })
}

/// Saves all of each of these checkpoints of `f`, and then spoils them beyond repair.
fn save_damaged(rig: &Rig, numbers: &[u64], size: u64) {
    let save = |number: &u64| rig.save("f", *number, size, &whole(size, 4)).unwrap().saved_by;
    let attempts = Vec::from_iter(numbers.iter().flat_map(save));
    attempts.into_iter().for_each(|saved_by| spoil(rig, saved_by));
}

fn spoil(rig: &Rig, saved_by: AttemptId) {
    let run = format!("{:016x}", saved_by.run.0);
    let is_its_own = |path: &PathBuf| {
        let is_object = path.file_name().unwrap().to_string_lossy().contains(&run);
        is_object && path.metadata().is_ok_and(|found| found.len() > 100_000)
    };
    let objects = BTreeSet::from_iter(files_under(rig.dir()).into_iter().filter(is_its_own));
    assert!(!objects.is_empty());
    for object in objects {
        // Rot changes no time. A flat image with another time would count as edited.
        let file = std::fs::File::open(&object).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        rot_file(&object);
        file.set_modified(modified).unwrap();
    }
}

/// One rank's part in resuming. What it gets must be `image`.
fn resume(job: &mut Job, rank: usize, image: &Image) -> Result<u64, SheafError> {
    let pieces = &whole(image.size, RANKS)[rank];
    let mut buffer = vec![0; total(pieces)];
    let number = job.resume_pieces("f", pieces, &mut buffer)?;
    let expected =
        pieces.iter().flat_map(|it| &image.bytes[it.offset as usize..][..it.length as usize]);
    same_bytes(&buffer, &Vec::from_iter(expected.copied()));
    Ok(number.0)
}

fn numbers(job: &mut Job) -> Vec<u64> {
    job.checkpoints("f").unwrap().into_iter().map(|number| number.0).collect()
}

/// Saves a few bytes as checkpoint `number`, as [`update`] does.
fn save_a_little(job: &mut Job, rank: usize, number: u64, size: u64) -> Result<(), SheafError> {
    let pieces = [piece(number * 10_000, 5_000)];
    write(job, "f", number, size, if rank == 0 { &pieces } else { &[] }).map(drop)
}

fn after_a_little(image: &Image, number: u64) -> Image {
    image.updated(number, image.size, &vec![vec![piece(number * 10_000, 5_000)]])
}

/// How many checkpoints have been set aside.
fn set_aside(rig: &Rig) -> usize {
    if let Rig::Folder(..) = rig {
        return std::fs::read_dir(rig.store().join("f.sheaf/set-aside")).map_or(0, Iterator::count);
    }
    let listing = rig.json("ls");
    let files = listing["files"].as_array().unwrap().iter();
    let aside = files.filter(|file| file["name"].as_str().unwrap().starts_with("f.set-aside-"));
    aside.map(|file| file["checkpoints"].as_array().unwrap().len()).sum()
}

#[test]
pub fn a_job_passes_over_damage_and_its_first_save_sets_that_aside() {
    let rig = keeping_three();
    let first = rig.save_whole("f", 10, SIZE);
    save_damaged(&rig, &[20, 30], SIZE);
    succeeds(&mut rig.sheaf("pin f 20"));
    if let Rig::Folder(..) = rig {
        shell(&rig, "rm store/f.sheaf/30/description");
    }
    rig.job(RANKS, |job, rank| {
        assert_eq!(resume(job, rank, &first), Ok(10));
        refused(save_a_little(job, rank, 10, SIZE), Status::Conflict);
        assert_eq!(numbers(job), [10, 20, 30]);
        save_a_little(job, rank, 20, SIZE).unwrap();
        assert_eq!(numbers(job), [10, 20]);
    });
    let mut image = after_a_little(&first, 20);
    rig.expect("f", &image);
    for number in [30, 40, 50, 60] {
        image = update(&rig, &image, number);
    }
    assert_eq!(rig.job(RANKS, |job, rank| resume(job, rank, &image)), vec![Ok(60); RANKS]);
    assert_eq!(set_aside(&rig), 2);
}

/// The file in a folder that has the byte of `image` at this `offset`, and where it has that.
fn stored_at(rig: &Rig, image: &Image, offset: u64) -> (PathBuf, u64) {
    let bytes = &image.bytes[offset as usize..][..32];
    let within = |path: PathBuf| {
        let stored = std::fs::read(&path).ok()?;
        Some((path, stored.windows(bytes.len()).position(|it| it == bytes)? as u64))
    };
    files_under(&rig.store().join("f.sheaf")).into_iter().find_map(within).unwrap()
}

/// Spoils the byte of `image` at this `offset`, in a folder.
pub fn rot_at(rig: &Rig, image: &Image, offset: u64) {
    let (path, position) = stored_at(rig, image, offset);
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[!image.bytes[offset as usize]], position).unwrap();
    file.set_modified(modified).unwrap();
}

/// Resumes these `pieces` in a job of one rank, which then does `more`.
fn resume_pieces(rig: &Rig, pieces: &[Piece], more: impl Fn(&mut Job) + Sync) -> u64 {
    agreed(rig.job(1, |job, _| {
        let number = job.resume_pieces("f", pieces, &mut vec![0; total(pieces)]).unwrap();
        more(job);
        number.0
    }))
}

#[test]
fn damage_counts_only_in_the_bytes_that_a_job_asks_for() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 2);
        rig.save_whole("f", 1, SIZE);
        let image = rig.save_whole("f", 2, SIZE);
        rot_at(&rig, &image, 200_000);
        let around = [piece(0, 100_000), piece(300_000, 1000)];
        agreed(rig.job(1, |job, _| image.check(job, "f", None, &around))).unwrap();
        assert_eq!(resume_pieces(&rig, &around, |_| ()), 2);
        assert_eq!(resume_pieces(&rig, &[piece(0, 300_000)], |_| ()), 1);
    });
}

#[test]
fn a_missing_file_counts_only_if_a_job_asks_for_its_bytes() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    let first = rig.save_whole("f", 1, SIZE);
    rig.job(RANKS, |job, rank| save_a_little(job, rank, 20, SIZE).unwrap());
    std::fs::remove_file(stored_at(&rig, &after_a_little(&first, 20), 200_000).0).unwrap();
    assert_eq!(resume_pieces(&rig, &[piece(0, 100_000)], |_| ()), 20);
    assert_eq!(resume_pieces(&rig, &[piece(0, 300_000)], |_| ()), 1);
}

#[test]
fn a_flat_file_is_saved_again_although_the_loaded_checkpoint_has_rot_elsewhere() {
    let rig = Rig::folder_keeping(Format::Flat, 3);
    let (first, second) = (rig.save_whole("f", 1, SIZE), rig.save_whole("f", 2, SIZE));
    rot_at(&rig, &first, SIZE - 100);
    rot_at(&rig, &second, 100);
    let all = vec![vec![piece(0, SIZE)]];
    let save = |job: &mut Job| _ = write(job, "f", 3, SIZE, &all[0]).unwrap();
    assert_eq!(resume_pieces(&rig, &[piece(0, 1000)], save), 1);
    same_bytes(&std::fs::read(rig.store().join("f")).unwrap(), &first.updated(3, SIZE, &all).bytes);
    assert_eq!(set_aside(&rig), 1);
}

#[test]
fn a_flat_file_whose_checkpoint_has_lost_its_name_for_it_is_set_aside_too() {
    let rig = Rig::folder_keeping(Format::Flat, 2);
    rig.save_whole("f", 1, SIZE);
    let second = rig.save_whole("f", 2, SIZE);
    std::fs::remove_file(stored_at(&rig, &second, 0).0).unwrap();
    let save = |job: &mut Job| save_a_little(job, 0, 3, SIZE).unwrap();
    assert_eq!(resume_pieces(&rig, &[piece(0, SIZE)], save), 1);
    assert!(stored_at(&rig, &second, 0).0.starts_with(rig.store().join("f.sheaf/set-aside")));
}

#[test]
fn a_misplaced_later_checkpoint_is_refused_past_damage_too() {
    let rig = Rig::folder_keeping(Format::Segments, 3);
    let first = rig.save_whole("f", 1, SIZE);
    (2..=3).for_each(|number| _ = rig.save_whole("f", number, SIZE));
    shell(&rig, "mv store/f.sheaf/3 store/3 && rm store/f.sheaf/2/description");
    let resumed = agreed(rig.job(RANKS, |job, rank| resume(job, rank, &first)));
    // INVALID would say that no memory has been touched.
    mentions(&refused(resumed, Status::Corrupt), &["seems to hold a checkpoint of f"]);
}

#[test]
pub fn a_file_without_a_whole_checkpoint_is_no_first_run() {
    let rig = Rig::new();
    let nothing = Image::default().updated(0, SIZE, &Vec::new());
    assert_eq!(agreed(rig.job(RANKS, |job, rank| resume(job, rank, &nothing))), Ok(0));
    save_damaged(&rig, &[1, 2], SIZE);
    let resumed = agreed(rig.job(RANKS, |job, rank| resume(job, rank, &nothing)));
    mentions(&refused(resumed, Status::Corrupt), &["no checkpoint of f is whole"]);
    assert_eq!(kept_numbers(&rig), [1, 2]);
}

#[test]
pub fn what_another_job_has_saved_since_is_not_set_aside() {
    let rig = keeping_three();
    let first = rig.save_whole("f", 10, SIZE);
    save_damaged(&rig, &[20], SIZE);
    rig.job(RANKS, |job, rank| {
        assert_eq!(resume(job, rank, &first), Ok(10));
        if rank == 0 {
            // Another job resumes too, and is the first to save.
            rig.job(RANKS, |other, rank| {
                resume(other, rank, &first).unwrap();
                save_a_little(other, rank, 20, SIZE).unwrap();
            });
        }
        refused(save_a_little(job, rank, 20, SIZE), Status::Conflict);
    });
    rig.expect("f", &after_a_little(&first, 20));
    assert_eq!(set_aside(&rig), 1);
}

#[test]
pub fn what_is_set_aside_is_freed_only_for_lack_of_room() {
    on_tmpfs(400 * MIB, || {
        let rig = Rig::new();
        let first = rig.save_whole("f", 10, SIZE);
        save_damaged(&rig, &[20], 80 * MIB);
        rig.job(RANKS, |job, rank| {
            resume(job, rank, &first).unwrap();
            save_a_little(job, rank, 20, SIZE).unwrap();
        });
        assert_eq!(set_aside(&rig), 1);
        fill_disk(&rig);
        rig.save("first", 1, 10 * MIB, &whole(10 * MIB, 4)).unwrap();
        assert_eq!(set_aside(&rig), 0);
        rig.expect("other", &rig.save_whole("other", 1, 10 * MIB));
    });
}

#[test]
pub fn a_job_lists_pins_and_goes_back() {
    let rig = Rig::new();
    let first = rig.save_whole("f", 1, SIZE);
    rig.job(RANKS, |job, rank| {
        assert_eq!(job.checkpoints("absent"), Ok(Vec::new()));
        job.pin_checkpoint("f", Checkpoint(1)).unwrap();
        (2..=5).for_each(|number| save_a_little(job, rank, number, SIZE).unwrap());
        assert_eq!(numbers(job), [1, 4, 5]);
        refused(job.pin_checkpoint("f", Checkpoint(3)), Status::Expired);
        let disagreement = job.go_back("f", Checkpoint(if rank == 0 { 1 } else { 4 }));
        mentions(&refused(disagreement, Status::Invalid), &["goes back to checkpoint 4 of f"]);
        job.pin_checkpoint("f", Checkpoint(5)).unwrap();
        mentions(&refused(job.go_back("f", Checkpoint(1)), Status::Conflict), &["pinned by hand"]);
        job.unpin("f", Checkpoint(5)).unwrap();
        job.go_back("f", Checkpoint(1)).unwrap();
        // The job has saved later ones, and may still build on this.
        save_a_little(job, rank, 3, SIZE).unwrap();
        assert_eq!(numbers(job), [1, 3]);
    });
    rig.expect("f", &after_a_little(&first, 3));
}

#[test]
pub fn survivors_agree_if_a_rank_dies_while_it_resumes() {
    let rig = Rig::new();
    rig.save_whole("f", 10, SIZE);
    save_damaged(&rig, &[20], SIZE);
    let pieces = whole(SIZE, RANKS);
    for (dying, dies_at) in [(0, 20), (0, 10), (2, 10)] {
        let results = rig.share(RANKS).in_threads(|settings| {
            let rank = settings.rank.0 as usize;
            let mut job = Job::join_with(&settings).unwrap();
            let mut buffer = vec![0; total(&pieces[rank])];
            let resumed = job.resume_with("f", |job, found| {
                let read = job.read_pinned(found, &pieces[rank], &mut buffer);
                // With this status it makes no further call, and its job is dropped without leaving.
                let dies = rank == dying && found.number == Checkpoint(dies_at);
                if dies { Err(Status::PeerLost.because("it dies")) } else { read }
            });
            resumed.map_err(|error| error.status)
        });
        assert_eq!(agreed(results), Err(Status::PeerLost));
    }
    assert_eq!(kept_numbers(&rig), [10, 20]);
}

#[test]
pub fn the_calls_for_a_restart_work_in_c() {
    let rig = rig_with("testing/e2e/resuming.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 4 --nodes 2 -- ./program")), "");
}
