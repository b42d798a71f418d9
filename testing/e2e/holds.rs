//! A command's hold on the checkpoint that it reads in a folder.

use std::fs;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf::Format;

use crate::folder_tools::*;
use crate::full_disk::on_tmpfs;
use crate::image::same_bytes;
use crate::rig::*;

const LARGE: u64 = 40 * MIB;

/// A command that is paused once it has its hold, and before it has read any of its checkpoint's data.
struct Reader(Child);

impl Reader {
    fn start(rig: &Rig, arguments: &str) -> Self {
        let mut command = rig.sheaf("");
        let mut shell = Command::new("sh");
        let environment = command.env("SHEAF_TRAPS", ".").get_envs();
        shell.envs(environment.filter_map(|(name, value)| Some((name, value?))));
        shell.args(["-c", &format!("echo stop > $$.Held; exec {SHEAF} {arguments}")]);
        let command = shell.current_dir(rig.dir()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.spawn().unwrap();
        eventually("the command holds its checkpoint", || is_paused(&child));
        Self(child)
    }

    /// Whether it succeeds, and what it says.
    fn finish(self) -> (bool, String) {
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGCONT).unwrap();
        let output = self.0.wait_with_output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }
}

fn save_small(rig: &Rig, numbers: &[u64]) {
    numbers.iter().for_each(|number| drop(rig.save_whole("f", *number, MIB)));
}

fn names(rig: &Rig) -> String {
    shell(rig, "ls store/f.sheaf | sed 's/@.*//' | xargs")
}

#[test]
fn an_export_that_is_killed_outright_leaves_no_draft() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    rig.save_whole("f", 1, MIB);
    let hang = "#include <sys/stat.h>\n#include <unistd.h>\n\
                int fsync(int file) { struct stat it; fstat(file, &it); return S_ISREG(it.st_mode) ? pause() : 0; }";
    fs::write(rig.dir().join("hang.c"), hang).unwrap();
    shell(&rig, "cc -shared -fPIC hang.c -o hang.so; mkdir out");
    let mut export =
        rig.sheaf("export f out/f").env("LD_PRELOAD", rig.dir().join("hang.so")).spawn().unwrap();
    let drafts = || files_under(&rig.dir().join("out"));
    eventually("it has written", || {
        drafts().iter().any(|it| fs::read(it).unwrap().iter().any(|byte| *byte != 0))
    });
    export.kill().unwrap();
    export.wait().unwrap();
    eventually("the draft has gone", || drafts().is_empty());
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_checkpoint_that_expires_is_read_to_its_end_and_goes_with_its_last_reader() {
    in_both_formats(|format| {
        let (rig, archive) = (Rig::folder_keeping(format, 2), Rig::folder_keeping(format, 2));
        let image = rig.save_whole("f", 1, LARGE);
        let digest = succeeds(&mut rig.sheaf("digest f"));
        let copy = format!("copy f --checkpoint 1 --to {}", archive.store().display());
        let readers =
            ["export f out --checkpoint 1", &copy, "digest f@1"].map(|it| Reader::start(&rig, it));
        save_small(&rig, &[2, 3, 4]);
        assert_eq!(kept_numbers(&rig), [3, 4]);
        let [export, copy, digesting] = readers;
        assert!(export.finish().0 && copy.finish().0);
        assert_eq!(digesting.finish(), (true, digest));
        same_bytes(&fs::read(rig.dir().join("out")).unwrap(), &image.bytes);
        load_numbered(&archive, &image).unwrap();
        assert_eq!(names(&rig), "3 4\n");
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn the_hold_of_a_command_that_was_killed_lapses() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    rig.save_whole("f", 1, LARGE);
    let Reader(mut reader) = Reader::start(&rig, "digest f");
    reader.kill().unwrap();
    reader.wait().unwrap();
    save_small(&rig, &[2, 3]);
    assert_eq!(names(&rig), "2 3 sheaf-held-1 sheaf-hold-1\n");
    let removed = copy_of(&rig);
    succeeds(&mut removed.sheaf("rm f"));
    assert!(!removed.store().join("f.sheaf").exists());

    let mut number = 3;
    eventually("a save frees it", || {
        std::thread::sleep(std::time::Duration::from_secs(2));
        number += 1;
        save_small(&rig, &[number]);
        !names(&rig).contains("sheaf-")
    });
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_hold_yields_to_a_save_that_needs_its_room() {
    on_tmpfs(LARGE * 7 / 2, || {
        let rig = Rig::folder_in(SCRATCH.as_ref(), Format::Segments, 2);
        rig.save_whole("f", 1, LARGE);
        let reader = Reader::start(&rig, "digest f@1");
        (2..=3).for_each(|number| drop(rig.save_whole("f", number, LARGE)));
        mentions(&names(&rig), &["sheaf-held-1"]);
        rig.expect("f", &rig.save_whole("f", 4, LARGE));
        let (has_succeeded, said) = reader.finish();
        assert!(!has_succeeded && said.contains("checkpoint 1 of f has been reclaimed"), "{said}");
        assert_eq!(names(&rig), "3 4\n");
    });
}
