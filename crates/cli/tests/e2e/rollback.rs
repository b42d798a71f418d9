//! A catalog that has forgotten a commit is not believed.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_coordinator::Opening;
use sheaf_core::{FileName, Status};
use sheaf_local::{Client, Role};

use crate::image::whole;
use crate::rig::{MIB, Rig, eventually, fails, is_paused, mentions, refused, succeeds};

#[test]
fn a_rolled_back_catalog_is_refused_loudly_and_nothing_is_reclaimed() {
    let (rig, catalog) = (Rig::new(), Role::Catalog.number(0));
    let (folder, old, newest) =
        (rig.folder(catalog), rig.dir().join("old"), rig.dir().join("newest"));
    let servers = || rig.processes().into_iter().filter(|process| process.role == Role::Server);
    let stored = || servers().flat_map(|server| rig.files_of(server)).collect::<BTreeSet<_>>();
    let swap = |out, into| {
        rig.kill(catalog).unwrap();
        fs::rename(&folder, out).and_then(|()| fs::rename(into, &folder)).unwrap();
        rig.up().unwrap();
    };
    let first = rig.save_whole("f", 1, 9 * MIB);
    rig.kill(catalog).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&folder, &old]));
    rig.up().unwrap();
    let second = rig.save_whole("f", 2, 9 * MIB);

    // The servers must remember on their disks.
    servers().for_each(|server| rig.kill(server).unwrap());
    swap(&newest, &old);
    let (before, layout) = (stored(), whole(9 * MIB, 2));
    for outcome in [rig.load("f", None, &layout, &first), rig.save("f", 2, 9 * MIB, &layout)] {
        mentions(&refused(outcome, Status::Unavailable), &["ROLLED BACK"]);
    }
    for command in ["ls", "rm f", "verify f"] {
        mentions(&fails(&mut rig.sheaf(command)), &["ROLLED BACK"]);
    }
    let log = |server| fs::read_to_string(rig.log_file(server)).unwrap();
    eventually("the keeper declined to reclaim", || {
        servers().any(|server| log(server).contains("reclaiming must wait: THE CATALOG HAS BEEN"))
    });
    assert_eq!(stored(), before);

    swap(&old, &newest);
    rig.expect("f", &second);
}

/// Copies the catalog, commits a checkpoint, and puts the copy back.
fn lose_a_commit(rig: &Rig) {
    let catalog = Role::Catalog.number(0);
    let (folder, old) = (rig.folder(catalog), rig.dir().join("old"));
    rig.kill(catalog).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&folder, &old]));
    rig.up().unwrap();
    rig.save_whole("lost", 1, MIB);
    rig.kill(catalog).unwrap();
    fs::remove_dir_all(&folder).and_then(|()| fs::rename(&old, &folder)).unwrap();
    rig.up().unwrap();
}

#[test]
fn a_draft_neither_believes_a_rolled_back_catalog_nor_makes_it_seem_whole() {
    let rig = Rig::new();
    rig.save_whole("f", 1, MIB);
    let Client { keeper, runtime, .. } = &Client::new(rig.site().clone(), 1).unwrap();
    let file = FileName::new("f").unwrap();
    let draft = runtime.block_on(keeper.draft(&file, Opening::default())).unwrap();
    lose_a_commit(&rig);
    // For all that the draft's owner knows, the commit that was lost was a save to the draft.
    let refusal = runtime.block_on(draft.commit(0)).unwrap_err();
    mentions(&refusal.message, &["ROLLED BACK"]);
    mentions(&fails(&mut rig.sheaf("ls")), &["ROLLED BACK"]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_save_that_began_before_the_lost_commit_does_not_take_its_place() {
    let rig = Rig::new();
    fs::write(rig.dir().join("flat"), vec![1; MIB as usize]).unwrap();
    let mut import = Command::new("sh");
    import.args(["-c", "echo stop > $$.Confirmed; exec \"$0\" import flat f"]);
    import.arg(env!("CARGO_BIN_EXE_sheaf")).current_dir(rig.dir()).stderr(Stdio::piped());
    import.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
    let import = import.env("SHEAF_SILENCE", "600").spawn().unwrap();
    eventually("the save is about to commit, and is paused", || is_paused(&import));
    lose_a_commit(&rig);
    kill(Pid::from_raw(import.id().cast_signed()), Signal::SIGCONT).unwrap();
    let output = import.wait_with_output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    mentions(&fails(&mut rig.sheaf("ls")), &["ROLLED BACK"]);
}
