//! A folder that several users reach. These tests take root, or `sudo`.

use std::process::Command;
use std::{env, fs};

use sheaf::Format;

use crate::c_program::{compile, library};
use crate::folder_tools::{Restart, in_both_formats, leaving_alone};
use crate::rig::*;

const OWNER: u32 = 54321;
const COLLEAGUE: u32 = 54322;
const ROOT: u32 = 0;

/// A folder of [`OWNER`]'s, in which `./program` is `restarting.c` and `./sheaf` is the command.
struct Shared(Rig);

impl Shared {
    fn new(format: Format) -> Self {
        // Other users may be unable to enter the checkout, so nothing that they use lies in it.
        let shared = Self(Rig::folder_in(&env::temp_dir(), format, 0));
        let dir = shared.0.dir();
        succeeds(Command::new("install").arg(SHEAF).arg(library()).arg(dir));
        let copy = dir.join("libsheaf.so");
        compile(&shared.0, "testing/e2e/restarting.c", &[copy.as_ref()], "program");
        shared.run_as(ROOT, &format!("chmod 777 .; chown {OWNER}:{OWNER} store"));
        shared
    }

    /// What a line of shell prints.
    #[track_caller]
    fn run_as(&self, user: u32, line: &str) -> String {
        let mut command =
            Command::new(if nix::unistd::geteuid().is_root() { "env" } else { "sudo" });
        command.arg("setpriv").args([format!("--reuid={user}"), format!("--regid={user}")]);
        command.args(["--clear-groups", "env"]).current_dir(self.0.dir());
        for (name, value) in self.0.location().to_variables() {
            command.arg(format!("{name}={}", value.display()));
        }
        succeeds(command.args(["sh", "-ec", line])).trim_end().to_owned()
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.run_as(ROOT, "rm -rf store");
    }
}

#[test]
fn a_look_by_a_colleague_or_by_root_does_not_lock_the_owner_out() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        assert_eq!(shared.run_as(OWNER, "./program"), "from 0, save 0:");
        for user in [COLLEAGUE, ROOT] {
            let look = format!("./sheaf ls; ./sheaf verify f; ./sheaf export f out-{user}");
            leaving_alone(&shared.0.store(), || shared.run_as(user, &look));
        }
        assert_eq!(shared.run_as(OWNER, "./program"), "from 1, save 0:");
    });
}

#[test]
fn a_flat_save_that_could_not_replace_its_file_is_denied_before_it_commits() {
    let not_writable = "chmod a-w store";
    let sticky = "chown 0 store; chmod 1777 store; rm store/f; echo theirs > store/f";
    for obstacle in [not_writable, sticky] {
        let shared = Shared::new(Format::Flat);
        assert_eq!(shared.run_as(OWNER, "./program"), "from 0, save 0:");
        shared.run_as(ROOT, obstacle);
        let before = fs::read(shared.0.store().join("f")).unwrap();
        mentions(&shared.run_as(OWNER, "./program"), &["from 1, save 9:", "store/f"]);
        assert_eq!(shared.run_as(OWNER, "ls store/f.sheaf"), "1");
        assert!(fs::read(shared.0.store().join("f")).unwrap() == before);
    }
}

#[test]
fn a_run_starts_from_a_colleagues_folder() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        assert_eq!(shared.run_as(OWNER, "./program"), "from 0, save 0:");
        let start = "SHEAF_FROM=store SHEAF_STORE=own ./sheaf run -n 2 --nodes 2 ./program";
        let line = format!("mkdir own; {start}; rm -r own");
        let printed = leaving_alone(&shared.0.store(), || shared.run_as(COLLEAGUE, &line));
        assert_eq!(printed.matches("from 1, save 0:").count(), 2, "{printed}");
    });
}

/// A job that is left waiting ends with status 4, and so fails the test.
#[test]
fn a_flat_save_is_refused_before_its_commit_if_its_directory_cannot_be_synced() {
    let shared = Shared::new(Format::Flat);
    shared.run_as(OWNER, "./program; chmod 300 store");
    mentions(&shared.run_as(OWNER, "./program"), &["from 1, save 9:", "may not be read"]);
    assert_eq!(shared.run_as(OWNER, "ls store/f.sheaf"), "1");
    assert_eq!(shared.run_as(OWNER, "chmod 700 store; ./program"), "from 1, save 0:");
}

#[test]
fn a_restart_by_another_user_in_a_copy_does_not_lock_the_owner_out() {
    in_both_formats(|format| {
        for (user, mode) in [(ROOT, 755), (COLLEAGUE, 777)] {
            let shared = Shared::new(format);
            shared.run_as(OWNER, &format!("./program; rm -r store/.sheaf; chmod {mode} store"));
            // Its read fails, so it only joins, as a job does that restarts and saves nothing.
            let restart = "umask 022; ./sheaf run -n 2 --nodes 2 ./program";
            shared.run_as(ROOT, "mv store/f.sheaf kept; touch store/f.sheaf");
            shared.run_as(user, restart);
            shared.run_as(ROOT, "test -d store/.sheaf; rm store/f.sheaf; mv kept store/f.sheaf");

            assert_eq!(shared.run_as(OWNER, "./program"), "from 1, save 0:");
            shared.run_as(OWNER, "rm -r store/.sheaf");
        }
    });
}

#[test]
fn going_back_as_root_does_not_lock_the_owner_out() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        shared.run_as(OWNER, "./program; ./program; rm -r store/.sheaf");
        shared.run_as(ROOT, "./sheaf rm f --after 1");
        assert_eq!(shared.run_as(OWNER, "./program"), "from 1, save 0:");
        shared.run_as(OWNER, "rm -r store/.sheaf");
    });
}

#[test]
fn expiry_passes_over_a_read_only_checkpoint_and_says_so() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        shared.run_as(OWNER, "./program; chmod -R a-w store/f.sheaf/1; ./program; ./program");
        mentions(&shared.run_as(OWNER, "./program 2>&1"), &["checkpoint 1 of f", "cannot expire"]);
        assert_eq!(shared.run_as(OWNER, "ls store/f.sheaf"), "1\n3\n4");
    });
}

#[test]
fn rm_removes_nothing_if_it_may_not_remove_everything() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        shared.run_as(OWNER, "for save in 1 2 3; do SHEAF_KEEP=3 ./program; done");
        shared.run_as(OWNER, "chmod a-w store/f.sheaf/2");
        let names = || shared.run_as(OWNER, "ls -Ri store");
        let before = names();
        for arguments in ["rm f", "rm f --after 1"] {
            let refusal = shared.run_as(OWNER, &format!("! ./sheaf {arguments} 2>&1"));
            assert_eq!(names(), before);
            mentions(&refusal, &["f.sheaf/2", "Nothing was removed"]);
        }
    });
}

#[test]
fn a_closed_checkpoint_costs_only_itself() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        shared.run_as(OWNER, "./program; ./program; chmod 000 store/f.sheaf/1");
        let sheaf = |arguments| shared.run_as(OWNER, &format!("./sheaf {arguments} 2>&1 || :"));
        mentions(&sheaf("ls"), &["\nf ", "f.sheaf/1", "Permission denied"]);
        mentions(&sheaf("verify f"), &["intact", "f.sheaf/1", "Permission denied"]);
        shared.run_as(OWNER, "./sheaf export f out");
        assert!(fs::read(shared.0.dir().join("out")).unwrap() == Restart::image(2).bytes);

        // It neither expires nor counts as one of the two that are kept.
        shared.run_as(OWNER, "./program; ./program; chmod 000 store/f.sheaf/3; ./program");
        assert_eq!(shared.run_as(OWNER, "ls store/f.sheaf"), "1\n3\n4\n5");
    });
}

#[test]
fn a_closed_newest_checkpoint_does_not_make_an_older_one_the_newest() {
    in_both_formats(|format| {
        let shared = Shared::new(format);
        shared.run_as(OWNER, "./program; ./program; chmod 000 store/f.sheaf/2");
        mentions(&shared.run_as(OWNER, "./program"), &["f.sheaf/2", "Permission denied"]);
        let refusal = shared.run_as(OWNER, "! ./sheaf export f out 2>&1");
        mentions(&refusal, &["f.sheaf/2", "Permission denied"]);
        assert_eq!(shared.run_as(OWNER, "ls store/f.sheaf"), "1\n2");

        shared.run_as(OWNER, "./sheaf export f out --checkpoint 1");
        assert!(fs::read(shared.0.dir().join("out")).unwrap() == Restart::image(1).bytes);
    });
}
