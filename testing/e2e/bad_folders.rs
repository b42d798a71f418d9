//! A folder that is missing, read-only, full, over its quota, not shared, or without hard links.
//!
//! A rank that is left waiting ends with status 4, so none of these passes by waiting.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf::{Format, Status};

use crate::c_program::{link, refusing_library};
use crate::folder_tools::{Restart, in_both_formats};
use crate::full_disk::{fill_disk, on_tmpfs, on_tmpfs_with};
use crate::image::{Image, whole};
use crate::rig::*;

const RANKS: usize = 6;
/// What `restarting.c` saves.
const SIZE: usize = 12 << 20;

/// A folder, and the conditions under which programs use it.
pub struct Setup {
    pub rig: Rig,
    /// A command that programs are started through.
    wrapper: String,
}

impl Setup {
    pub fn new(format: Format) -> Self {
        let rig = Rig::folder_keeping(format, 0);
        link(&rig, "testing/e2e/restarting.c");
        refusing_library(&rig);
        Self { rig, wrapper: String::new() }
    }

    /// With one checkpoint of `f`.
    fn used(format: Format) -> Self {
        let setup = Self::new(format);
        assert_eq!(setup.run(3), "from 0, save 0: ");
        setup
    }

    fn refusing(&mut self, how: &str) {
        self.wrapper = format!("env LD_PRELOAD={}/refusing.so {how}", self.rig.dir().display());
    }

    fn over_quota_while(&mut self, cause: PathBuf) {
        self.refusing(&format!("OVER_QUOTA_WHILE={}", cause.display()));
    }

    /// Root too is then bound by permissions. The caller must be root, if only in a namespace.
    fn without_write_permission(&mut self) {
        succeeds(Command::new("chmod").args(["-R", "a-w"]).arg(self.rig.store()));
        self.wrapper = "setpriv --bounding-set -all --inh-caps -all".into();
    }

    fn mounted_read_only(&mut self) {
        let store = self.rig.store();
        succeeds(Command::new("mount").args(["--bind", "-o", "ro"]).args([&store, &store]));
    }

    pub fn sheaf(&self, arguments: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec {} {SHEAF} {arguments}", self.wrapper)]);
        command.envs(self.rig.location().to_variables()).current_dir(self.rig.dir());
        command.envs([("SHEAF_SILENCE", "12"), ("SHEAF_LATENESS", "150")]).stdin(Stdio::null());
        command
    }

    /// The line that every rank prints.
    #[track_caller]
    pub fn run(&self, nodes: usize) -> String {
        let printed =
            succeeds(&mut self.sheaf(&format!("run -n {RANKS} --nodes {nodes} ./program")));
        assert_eq!(printed.lines().count(), RANKS, "{printed}");
        agreed(printed.lines().collect()).to_owned()
    }

    /// The commands that only read must find the first checkpoint.
    fn assert_readable(&self) {
        mentions(&succeeds(&mut self.sheaf("ls")), &["\nf "]);
        mentions(&succeeds(&mut self.sheaf("ls f")), &["\nf "]);
        mentions(&succeeds(&mut self.sheaf("verify f")), &["intact"]);
        let out = tempfile::tempdir().unwrap();
        succeeds(&mut self.sheaf(&format!("export f {}/f", out.path().display())));
        assert!(fs::read(out.path().join("f")).unwrap() == vec![1; SIZE]);
    }

    /// A single rank restarts but cannot save, and several cannot join.
    fn assert_only_reads(&self, status: u8, cause: &str) {
        self.assert_readable();
        let alone = succeeds(&mut self.sheaf("run -n 1 ./program"));
        mentions(&alone, &[&format!("from 1, save {status}:"), cause]);
        self.assert_cannot_join(status, cause);
    }

    fn assert_cannot_join(&self, status: u8, cause: &str) {
        for nodes in [1, 3] {
            mentions(&self.run(nodes), &[&format!("join {status}:"), cause, "/store"]);
        }
    }

    /// Starts `program` as a job of one rank, which stops when it has opened its read.
    fn stopped_reader(&self) -> Child {
        let script = "sh -c 'echo stop > $$.Opened; exec ./program'";
        let mut rank = Command::new("sh");
        rank.args(["-c", &format!("exec {} {script}", self.wrapper)]).current_dir(self.rig.dir());
        rank.envs(self.rig.location().to_variables()).env("SHEAF_TRAPS", self.rig.dir());
        rank.envs([("SHEAF_JOB", "j"), ("SHEAF_RANK", "0"), ("SHEAF_SIZE", "1")]);
        let rank = rank.stdout(Stdio::piped()).spawn().unwrap();
        eventually("the rank has stopped", || is_paused(&rank));
        rank
    }
}

#[test]
fn missing() {
    let setup = Setup::new(Format::Segments);
    fs::remove_dir(setup.rig.store()).unwrap();
    setup.assert_cannot_join(1, "does not exist");
    assert!(!setup.rig.store().exists());
}

#[test]
fn without_hard_links() {
    in_both_formats(|format| {
        let mut setup = Setup::new(format);
        setup.refusing("NO_LINKS=1");
        setup.assert_cannot_join(1, "hard links");
        setup.wrapper.clear();
        assert_eq!(setup.run(3), "from 0, save 0: ");
        setup.refusing("NO_LINKS=1");
        setup.assert_only_reads(1, "hard links");
        setup.wrapper.clear();
        assert_eq!(setup.run(3), "from 1, save 0: ");
    });
}

fn read_only(forbid: fn(&mut Setup), cause: &str) {
    on_tmpfs(256 * MIB, || {
        in_both_formats(|format| {
            let mut setup = Setup::new(format);
            forbid(&mut setup);
            setup.assert_cannot_join(9, cause);
            succeeds(&mut setup.sheaf("ls"));

            let mut setup = Setup::used(format);
            forbid(&mut setup);
            setup.assert_only_reads(9, cause);
            mentions(&fails(&mut setup.sheaf("rm f")), &[cause]);
            mentions(&fails(&mut setup.sheaf("import program g")), &[cause]);
            setup.assert_readable();
        });
    });
}

#[test]
fn without_write_permission() {
    read_only(Setup::without_write_permission, "Permission denied");
}

#[test]
fn mounted_read_only() {
    read_only(Setup::mounted_read_only, "Read-only file system");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_reader_that_cannot_hold_its_checkpoint_learns_that_it_has_expired() {
    in_both_formats(|format| {
        let mut setup = Setup::used(format);
        setup.over_quota_while(setup.rig.store());
        let reader = setup.stopped_reader();
        setup.wrapper.clear();
        (1..=2).for_each(|from| assert_eq!(setup.run(1), format!("from {from}, save 0: ")));
        kill(Pid::from_raw(reader.id() as i32), Signal::SIGCONT).unwrap();
        let printed = String::from_utf8(reader.wait_with_output().unwrap().stdout).unwrap();
        mentions(&printed, &["read 3:", "removed while it was read"]);
    });
}

#[test]
fn far_over_its_quota() {
    in_both_formats(|format| {
        let mut setup = Setup::new(format);
        setup.over_quota_while(setup.rig.store());
        setup.assert_cannot_join(6, "quota");

        let mut setup = Setup::used(format);
        setup.over_quota_while(setup.rig.store());
        setup.assert_only_reads(6, "quota");
        mentions(&fails(&mut setup.sheaf("rm f")), &["quota"]);
        setup.wrapper.clear();
        assert_eq!(setup.run(3), "from 1, save 0: ");
    });
}

#[test]
fn over_a_quota_that_only_a_sync_reports() {
    in_both_formats(|format| {
        let mut setup = Setup::used(format);
        for seconds in [0, 3] {
            // Compressed, these bytes would make no large file, and so would fit in the quota.
            setup.refusing(&format!("QUOTA_AT_SYNC={seconds} SHEAF_COMPRESS=off"));
            mentions(&setup.run(3), &["from 1, save 6:", "quota"]);
        }
        setup.wrapper.clear();
        assert_eq!(setup.run(3), "from 1, save 0: ");
    });
}

#[test]
fn a_flat_file_is_the_new_checkpoint_although_its_rename_found_stale_handles() {
    let mut setup = Setup::used(Format::Flat);
    for (from, failures) in [(1, 2), (2, 7)] {
        setup.refusing(&format!("STALE_RENAMES={failures}"));
        assert_eq!(setup.run(3), format!("from {from}, save 0: "));
        assert!(fs::read(setup.rig.store().join("f")).unwrap() == Restart::image(from + 1).bytes);
    }
}

/// As on Lustre, when a storage target evicts a client.
#[test]
fn a_save_does_not_succeed_with_writes_whose_loss_only_another_writers_sync_reported() {
    in_both_formats(|format| {
        let mut setup = Setup::new(format);
        let image = Image::default().updated(1, 200 * MIB, &whole(200 * MIB, 1));
        fs::write(setup.rig.dir().join("in"), &image.bytes).unwrap();
        setup.refusing("FIRST_SYNC_LOSES_WRITES=1");
        let output = setup.sheaf("import in f").output().unwrap();
        mentions(&String::from_utf8_lossy(&output.stderr), &["writes were lost"]);
        match output.status.success() {
            true => setup.rig.expect("f", &image),
            false => assert!(!setup.rig.store().join("f.sheaf/1").exists()),
        }
    });
}

fn full(format: Format) {
    on_tmpfs(96 * MIB, || {
        let setup = Setup::new(format);
        let filler = fill_disk(&setup.rig);
        setup.assert_cannot_join(6, "No space left");
        fs::remove_file(filler).unwrap();
        assert_eq!(setup.run(3), "from 0, save 0: ");

        // Whatever Sheaf frees is taken at once by somebody else.
        for nodes in [3, 1] {
            fill_disk(&setup.rig);
            mentions(&setup.run(nodes), &["from 1, save 6:", "No space left"]);
            fill_disk(&setup.rig);
            setup.assert_readable();
        }
        let filler = fill_disk(&setup.rig);
        succeeds(&mut setup.sheaf("rm f"));
        let filler = fs::File::options().write(true).open(filler).unwrap();
        filler.set_len(filler.metadata().unwrap().len() - 2 * MIB).unwrap();
        assert_eq!(setup.run(3), "from 0, save 0: ");
    });
}

#[test]
fn full_of_segments() {
    full(Format::Segments);
}

#[test]
fn full_of_flat_files() {
    full(Format::Flat);
}

#[test]
fn out_of_inodes() {
    on_tmpfs_with("size=96m,nr_inodes=500", || {
        let setup = Setup::used(Format::Segments);
        let take_all = |round| {
            let create = |n| fs::File::create(setup.rig.dir().join(format!("{round}-{n}")));
            (0..).find_map(|n| create(n).err());
        };
        take_all(1);
        setup.assert_readable();
        for nodes in [3, 1] {
            take_all(1 + nodes);
            mentions(&setup.run(nodes), &["from 1, save 6:", "No space left"]);
        }
        take_all(5);
        succeeds(&mut setup.sheaf("rm f"));
        assert!(!succeeds(&mut setup.sheaf("ls")).contains("\nf "));
    });
}

/// Sooner or later the reserve is gone, at some point in some command or job.
#[test]
fn full_for_longer_than_the_reserve_lasts() {
    on_tmpfs(96 * MIB, || {
        let (rig, layout) = (Rig::folder_keeping(Format::Segments, 0), whole(4096, 1));
        let image = rig.save_whole("f", 1, 4096);
        rig.save_whole("g", 1, 4096);
        for _ in 0..100 {
            fill_disk(&rig);
            rig.load("f", None, &layout, &image).unwrap();
            fill_disk(&rig);
            succeeds(&mut rig.sheaf("verify f"));
        }
        fill_disk(&rig);
        succeeds(&mut rig.sheaf("rm g"));
        fill_disk(&rig);
        rig.job(1, |job, _| {
            refused(write(job, "f", 2, 4096, &layout[0]), Status::NoSpace);
            fs::remove_file(fill_disk(&rig)).unwrap();
            write(job, "f", 2, 4096, &layout[0]).unwrap();
        });
    });
}

/// Each job tries to refill the reserve, and an empty file would keep its name from being refilled.
#[test]
fn jobs_in_a_full_folder_leave_room_for_rm_and_no_empty_files_in_the_reserve() {
    on_tmpfs(96 * MIB, || {
        let (setup, layout) = (Setup::new(Format::Segments), whole(4096, 1));
        let image = setup.rig.save_whole("f", 1, 4096);
        let lengths = || {
            let files = fs::read_dir(setup.rig.store().join(".sheaf/reserve")).unwrap();
            Vec::from_iter(files.map(|file| file.unwrap().metadata().unwrap().len()))
        };
        let full_length = lengths()[0];
        for _ in 0..100 {
            fill_disk(&setup.rig);
            setup.rig.load("f", None, &layout, &image).unwrap();
            let left = lengths();
            assert!(left.iter().all(|length| *length == full_length), "{left:?}");
        }
        // Jobs of several ranks are now refused, which must cost nothing.
        let left = lengths().len();
        fill_disk(&setup.rig);
        setup.assert_cannot_join(6, "No space left");
        assert_eq!(lengths().len(), left);
        fill_disk(&setup.rig);
        succeeds(&mut setup.sheaf("rm f"));
    });
}

#[test]
fn not_shared() {
    let setup = Setup::new(Format::Segments);
    let script = "mkdir -p $SHEAF_NODE; SHEAF_STORE=$SHEAF_NODE SHEAF_SILENCE=3 SHEAF_LATENESS=10";
    let mut run = setup.sheaf(&format!("run -n 4 --nodes 2 sh -c '{script} ./program'"));
    let output = run.output().unwrap();
    let [printed, logged] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert_eq!(printed.lines().count(), 4, "{printed}");
    printed.lines().for_each(|line| mentions(line, &["join 4:", "shared by all nodes"]));
    mentions(&logged, &["rank 0 is still waiting", "node n1 is still waiting"]);
}
