//! Promise 9: a checkpoint is a directory, which people may copy, mirror and tidy around.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use sheaf::{Format, Status};

use crate::folder::rig;
use crate::folder_tools::*;
use crate::image::{Image, piece, same_bytes, whole};
use crate::rig::*;

#[test]
fn a_copy_of_one_directory_restarts_elsewhere_with_what_it_inherited() {
    in_both_formats(|format| {
        let rig = rig(format);
        let first = rig.save_whole("f", 9, SIZE);
        let second = update(&rig, &first, 10);
        let image = update(&rig, &second, 100);
        let from = rig.store().join("f.sheaf").display().to_string();
        for copy in [format!("cp -r {from}/100 ."), format!("tar -C {from} -c 100 | tar -x")] {
            let other = empty_like(&rig);
            shell(&other, &format!("mkdir store/f.sheaf; cd store/f.sheaf; {copy}"));
            other.load("f", None, &whole(SIZE, 5), &image).unwrap();
            other.expect("f", &update(&other, &image, 101));
        }
    });
}

#[test]
fn a_directory_restarts_under_another_files_name_but_not_under_another_number() {
    let rig = rig(Format::Segments);
    let image = rig.save_whole("f", 1, SIZE);
    shell(
        &rig,
        "cd store; mkdir g.sheaf h.sheaf; cp -r f.sheaf/1 g.sheaf; cp -r f.sheaf/1 h.sheaf/2",
    );
    rig.expect("g", &image);
    let message = refused(rig.load("h", None, &whole(SIZE, 1), &image), Status::Corrupt);
    mentions(&message, &["name its directory 1"]);
}

#[test]
fn all_that_is_not_a_checkpoint_or_a_flat_file_is_in_one_directory() {
    for (format, flat_file) in [(Format::Segments, ""), (Format::Flat, "f ")] {
        let rig = rig(format);
        for number in [9, 10, 11] {
            rig.save_whole("f", number, SIZE);
        }
        let names = shell(&rig, "cd store; export LC_ALL=C; echo $(ls -A) f.sheaf/*");
        assert_eq!(names, format!(".sheaf {flat_file}f.sheaf f.sheaf/10 f.sheaf/11\n"));
    }
}

#[test]
fn losing_all_of_sheafs_own_directory_loses_no_checkpoint() {
    in_both_formats(|format| {
        for purge in ["rm -r store/.sheaf", "find store/.sheaf -type f -delete"] {
            let rig = Rig::folder_keeping(format, 3);
            let images = save_three(&rig);
            shell(&rig, purge);
            leaving_alone(&rig.store().join("f.sheaf"), || {
                rig.expect("f", &images[2]);
                images.iter().for_each(|image| _ = load_numbered(&rig, image).unwrap());
            });
            rig.expect("f", &update(&rig, &images[2], 40));
            assert_eq!(kept_numbers(&rig), [20, 30, 40]);
        }
    });
}

#[test]
fn a_name_that_would_not_have_a_place_of_its_own_is_invalid() {
    in_both_formats(|format| {
        let rig = rig(format);
        let names = ["../f", "a/../f", "/f", ".sheaf/f", "f.sheaf", "f.sheaf/1", "f.sheaf.json/g"];
        for name in names {
            refused(rig.save(name, 1, 10, &whole(10, 2)), Status::Invalid);
            refused(rig.load(name, None, &vec![vec![]], &Image::default()), Status::Invalid);
        }
        assert_eq!(shell(&rig, "ls . store"), ".:\nlog\nstore\n\nstore:\n");
    });
}

const TIDY: &str = "find store -mindepth 1 -type d -empty -delete";

#[test]
fn empty_directories_may_be_tidied_away() {
    in_both_formats(|format| {
        let rig = rig(format);
        let image = rig.save_whole("f", 1, SIZE);
        rig.save("holes", 1, SIZE, &vec![vec![]]).unwrap();
        shell(&rig, TIDY);
        rig.expect("holes", &Image::default().updated(1, SIZE, &vec![vec![]]));
        shell(&rig, TIDY);
        rig.expect("f", &update(&rig, &image, 2));
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn empty_directories_may_be_tidied_away_under_a_running_job() {
    in_both_formats(|format| {
        let rig = rig(format);
        let steps = "RankEntering Opened WindowFilled Written Sealed Confirmed Proposed TurnTaken \
                     Renamed Expiring Decided Reclaiming";
        for (from, step) in (0..).zip(steps.split(' ')) {
            let job = Restart::new(&rig).stopped_at(step);
            shell(&rig, TIDY);
            assert_eq!(job.resume(), format!("from {from}, save 0:"), "at {step}");
            rig.expect("f", &Restart::image(from + 1));
        }
    });
}

#[test]
fn each_checkpoint_in_a_copy_of_a_running_job_is_whole_or_says_that_it_is_not() {
    const COPIES: usize = 20;
    in_both_formats(|format| {
        let rig = rig(format);
        rig.save_whole("f", 1, SIZE);
        let is_over = AtomicBool::new(false);
        let save_on = |job: &mut sheaf::Job, _| {
            for number in (2..).take_while(|_| !is_over.load(SeqCst)) {
                write(job, "f", number, SIZE, &[piece(0, SIZE)]).unwrap();
            }
        };
        let take_copy = |_| {
            let copy = empty_like(&rig);
            // It fails if a file goes from under it.
            let from = rig.store().join(".");
            Command::new("cp").arg("-r").arg(from).arg(copy.store()).output().unwrap();
            copy
        };
        let copies: Vec<_> = thread::scope(|scope| {
            scope.spawn(|| rig.job(1, save_on));
            let copies = (0..COPIES).map(take_copy).collect();
            is_over.store(true, SeqCst);
            copies
        });
        let mut whole_ones = 0;
        for copy in &copies {
            for entry in fs::read_dir(copy.store().join("f.sheaf")).unwrap() {
                let name = entry.unwrap().file_name();
                if name == ".work" {
                    continue;
                }
                let number = name.to_str().unwrap().parse().unwrap();
                let image = Image::default().updated(number, SIZE, &whole(SIZE, 1));
                match load_numbered(copy, &image) {
                    Ok(_) => whole_ones += 1,
                    Err(error) => assert_eq!(error.status, Status::Corrupt, "{error}"),
                }
            }
        }
        assert!(whole_ones > 0);
    });
}

#[test]
fn a_flat_file_that_was_copied_alone_is_not_replaced_until_it_is_imported() {
    let run = rig(Format::Flat);
    let image = run.save_whole("f", 100, SIZE);
    let new = empty_like(&run);
    fs::copy(run.store().join("f"), new.store().join("f")).unwrap();
    fs::write(new.dir().join("other"), "other bytes").unwrap();

    let message = refused(new.load("f", None, &whole(SIZE, 2), &image), Status::Conflict);
    mentions(&message, &["sheaf import", "store/f"]);
    let message = refused(new.save("f", 1, SIZE, &whole(SIZE, 2)), Status::Conflict);
    mentions(&message, &["sheaf import", "store/f"]);
    fails(&mut new.sheaf("import other f"));
    fails(&mut new.sheaf("rm f"));
    same_bytes(&fs::read(new.store().join("f")).unwrap(), &image.bytes);

    succeeds(&mut new.sheaf("import store/f f --checkpoint 100"));
    new.expect("f", &image);
    new.expect("f", &update(&new, &image, 101));
}

#[test]
fn a_folder_in_the_old_layout_is_refused_and_left_alone() {
    let rig = rig(Format::Flat);
    let layout = "cd store; mkdir -p .sheaf/catalog .sheaf/data/1-1; \
                  echo old | tee f .sheaf/catalog/000000000000 .sheaf/data/1-1/0-0";
    shell(&rig, &format!("mkdir mounted new; {layout}"));
    let commands = ["ls", "ls f", "verify f", "export f out", "import store/f f", "rm f"];
    leaving_alone(&rig.store(), || {
        for command in commands.into_iter().chain(["rm f --after 1", "mount mounted"]) {
            mentions(&fails(&mut rig.sheaf(command)), &["unreleased version"]);
        }
        mentions(&Restart::new(&rig).run(), &["join 1:", "unreleased version"]);
        let printed = succeeds(&mut rig.sheaf("run -n 4 --nodes 2 ./program"));
        assert_eq!(printed.matches("join 1:").count(), 4, "{printed}");

        let elsewhere = Restart::new(&rig).env("SHEAF_STORE", "new").env("SHEAF_FROM", "store");
        mentions(&elsewhere.run(), &[" 1:", "unreleased version"]);
    });
}
