//! Promise 11: looking at a folder changes nothing, and no symbolic link in it is followed.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use sheaf::Format;

use crate::folder::rig;
use crate::folder_tools::*;
use crate::image::{Image, same_bytes};
use crate::mount::Mount;
use crate::rig::*;

/// Looks at `f` in every way. Its newest checkpoint must be `image`.
fn look(rig: &Rig, image: &Image) {
    leaving_alone(&rig.store(), || {
        for command in ["ls", "ls f", "verify f", "export f out"] {
            succeeds(&mut rig.sheaf(command));
        }
        same_bytes(&fs::read(rig.dir().join("out")).unwrap(), &image.bytes);
        for command in ["ls absent", "verify absent", "export absent out"] {
            fails(&mut rig.sheaf(command));
        }
        let mut mount = Mount::new(rig);
        same_bytes(&fs::read(mount.path("f")).unwrap(), &image.bytes);
        mount.signal(sheaf_local::Signal::SIGTERM);
        assert!(mount.process.wait().unwrap().success());
    });
}

#[test]
fn ls_verify_export_and_mount_write_nothing() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        leaving_alone(&rig.store(), || succeeds(&mut rig.sheaf("ls")));
        let [.., image] = save_three(&rig);
        look(&rig, &image);
        shell(&rig, "rm -r store/.sheaf");
        look(&rig, &image);
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn looking_neither_finishes_nor_frees_what_a_dead_job_has_left() {
    in_both_formats(|format| {
        let rig = rig(format);
        Restart::new(&rig).run();
        drop(Restart::new(&rig).stopped_at("Confirmed"));
        look(&rig, &Restart::image(1));
        drop(Restart::new(&rig).stopped_at("Renamed"));
        look(&rig, &Restart::image(2));
        rig.expect("f", &Restart::image(2));
    });
}

#[test]
fn a_mirror_that_is_looked_at_between_two_updates_restarts_from_the_newest() {
    in_both_formats(|format| {
        let rig = rig(format);
        let mirror = empty_like(&rig);
        let mut image = rig.save_whole("f", 1, SIZE);
        for number in 2..=4 {
            image = update(&rig, &image, number);
            // As `rsync -aH` does it: files are replaced and not overwritten, and none is deleted.
            shell(
                &mirror,
                &format!("cp -a --remove-destination {}/. store", rig.store().display()),
            );
            look(&mirror, &image);
        }
        mirror.expect("f", &image);
    });
}

#[test]
fn a_restored_backup_still_restarts_after_it_has_been_mounted() {
    in_both_formats(|format| {
        let rig = Rig::folder_keeping(format, 3);
        let images = save_three(&rig);
        let restored = empty_like(&rig);
        shell(&restored, &format!("tar -C {} -c . | tar -C store -x", rig.store().display()));
        look(&restored, &images[2]);
        images.iter().for_each(|image| _ = load_numbered(&restored, image).unwrap());
        restored.expect("f", &update(&restored, &images[2], 40));
    });
}

/// Does all that can be done with a folder, and accepts any outcome but a hang or a crash.
fn use_in_every_way(rig: &Rig) {
    let commands = ["ls", "verify f", "export f out", "run -n 2 --nodes 2 ./program"];
    for command in commands.into_iter().chain(["import program f", "rm f --after 2", "rm f"]) {
        let output = rig.sheaf(command).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{command}: {output:?}");
    }
}

/// Each link leads to a copy of what it replaces, so that following it would work.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn no_symbolic_link_leads_sheaf_to_change_other_files() {
    in_both_formats(|format| {
        let original = rig(format);
        (0..2).for_each(|_| drop(Restart::new(&original).run()));
        drop(Restart::new(&original).stopped_at("TurnTaken"));
        let is_tried = |name: &PathBuf| {
            let is_in_reserve = name.parent() == Some(Path::new(".sheaf/reserve"));
            name != Path::new("") && (!is_in_reserve || name.ends_with("0"))
        };
        let names: Vec<_> = snapshot(&original.store()).into_keys().filter(is_tried).collect();
        let plant = |name: &PathBuf| {
            let rig = copy_of(&original);
            fs::copy(original.dir().join("program"), rig.dir().join("program")).unwrap();
            let name = name.display();
            shell(&rig, &format!("mkdir own; cp -r store/{name} own/it; rm -r store/{name}"));
            symlink(rig.dir().join("own/it"), rig.store().join(name.to_string())).unwrap();
            eprintln!("a link is planted as {name}");
            leaving_alone(&rig.dir().join("own"), || use_in_every_way(&rig));
        };
        std::thread::scope(|scope| {
            for some in names.chunks(names.len().div_ceil(6)) {
                scope.spawn(|| some.iter().for_each(plant));
            }
        });
    });
}

#[test]
fn a_checkpoint_is_not_read_through_a_symbolic_link() {
    let rig = rig(Format::Segments);
    rig.save_whole("f", 1, SIZE);
    shell(&rig, "mv store/f.sheaf/1 moved; ln -s ../../moved store/f.sheaf/1");
    mentions(&fails(&mut rig.sheaf("export f out")), &["symbolic link"]);
}
