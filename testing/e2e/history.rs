//! `sheaf ls FILE --history`, and `sheaf check`.

use std::fs;
use std::time::Duration;

use serde_json::Value;
use sheaf::{Checkpoint, Format};

use crate::folder_tools::*;
use crate::image::{piece, whole};
use crate::rig::*;

fn calls(rig: &Rig, file: &str) -> Vec<Value> {
    rig.json(&format!("ls {file} --history"))["calls"].as_array().unwrap().clone()
}

fn summary(call: &Value) -> String {
    let status = call["error"]["status"].as_str().unwrap_or("Ok");
    format!(
        "{} {} by {} {status}",
        call["call"].as_str().unwrap(),
        call["checkpoint"],
        call["ranks"]
    )
}

#[test]
pub fn a_slow_save_and_a_failed_one_are_shown_after_their_checkpoints_have_gone() {
    let rig = Rig::new();
    mentions(&fails(&mut rig.sheaf("ls f --history")), &["no record"]);
    let layout = whole(SIZE, 3);
    rig.job(3, |job, rank| {
        job.read_all("f", None, &[], &mut []).unwrap_err();
        for number in [1, 2, 2, 3, 4, 5] {
            if (number, rank) == (1, 2) {
                std::thread::sleep(Duration::from_secs(3));
            }
            write(job, "./f", number, SIZE, &layout[rank]).ok();
        }
        write(job, "other", 1, SIZE, &layout[rank]).unwrap();
    });
    rig.job(1, |job, _| job.read_all("f", None, &[piece(0, 1)], &mut [0]).unwrap());
    assert_eq!(kept_numbers(&rig), [4, 5]);
    let found = calls(&rig, "f");
    let expected = [
        "save 1 by 3 Ok",
        "save 2 by 3 Ok",
        "save 2 by 3 Conflict",
        "save 3 by 3 Ok",
        "save 4 by 3 Ok",
        "save 5 by 3 Ok",
        "load 5 by 1 Ok",
    ];
    assert_eq!(Vec::from_iter(found.iter().map(summary)), expected);
    assert_eq!(found[0]["report"]["last_rank"][0], 2);
    mentions(
        &succeeds(&mut rig.sheaf("ls f --history")),
        &["rank 2, ", "failed with Conflict", "not above the newest"],
    );
    succeeds(&mut rig.sheaf("rm f"));
    assert_eq!(calls(&rig, "f"), found);
}

#[test]
pub fn the_loss_of_a_rank_is_recorded_by_a_job_that_never_leaves() {
    let rig = Rig::new();
    rig.share(2).in_threads(|settings| {
        let mut job = sheaf::Job::join_with(&settings).unwrap();
        if settings.rank.0 == 0 {
            job.write_all("f", Checkpoint(1), 1, &[], &[]).unwrap_err();
            let is_listed = || rig.sheaf("ls f --history").output().unwrap().status.success();
            eventually("the failure is listed", is_listed);
        }
    });
    assert_eq!(Vec::from_iter(calls(&rig, "f").iter().map(summary)), ["save 1 by 2 PeerLost"]);
}

#[test]
fn the_history_stays_small_names_no_file_and_outlives_damage() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    rig.job(1, |job, _| {
        job.write_all("f", Checkpoint(1), 1, &[piece(0, 1)], &[1]).unwrap();
        (0..1200).for_each(|_| drop(job.read_all("f", None, &[piece(0, 1)], &mut [0]).unwrap()));
    });
    let size = shell(&rig, "cat store/.sheaf/history-* | wc -c");
    assert!(size.trim().parse::<u64>().unwrap() <= 64 << 10, "{size}");
    let found = calls(&rig, "f");
    assert!(summary(&found[0]) == "save 1 by 1 Ok" && found.len() > 300, "{}", found.len());

    rig.save_whole("secret", 1, 9);
    rig.save("secret", 1, 9, &whole(9, 1)).unwrap_err();
    mentions(calls(&rig, "secret")[1]["error"]["message"].as_str().unwrap(), &["secret"]);
    shell(&rig, "! grep secret store/.sheaf/history-*");

    // A job was killed as it wrote the list, which has then rotted.
    shell(
        &rig,
        "cd store/.sheaf; for list in history-*; do touch $list.new; truncate -s 999 $list; done",
    );
    mentions(&fails(&mut rig.sheaf("ls f --history")), &["damaged"]);
    rig.job(1, |job, _| {
        job.write_all("f", Checkpoint(2), 1, &[], &[]).unwrap();
        eventually("the list is begun anew", || {
            rig.sheaf("ls f --history").output().unwrap().status.success()
        });
    });
    // A checkpoint that is kept has its own report.
    assert_eq!(
        Vec::from_iter(calls(&rig, "f").iter().map(summary)),
        ["save 1 by null Ok", "save 2 by 1 Ok"]
    );
}

fn verdict<'a>(checked: &'a Value, what: &str) -> &'a Value {
    let findings = checked["findings"].as_array().unwrap();
    &findings.iter().find(|finding| finding["what"] == what).unwrap()["verdict"]
}

#[test]
fn a_check_passes_a_good_folder_times_it_and_leaves_nothing() {
    crate::full_disk::on_tmpfs(200 * MIB, || {
        let rig = Rig::folder_in(SCRATCH.as_ref(), Format::Segments, 2);
        let checked: Value =
            serde_json::from_str(&succeeds(&mut rig.launched(4, "check store --json"))).unwrap();
        assert_eq!(
            [&checked["usable"], &checked["nodes"], &checked["file_system"]],
            [&true.into(), &2.into(), &Value::from("tmpfs")]
        );
        assert_eq!(
            [verdict(&checked, "the mount"), verdict(&checked, "races for a name")],
            ["advice", "ok"]
        );
        let speeds = checked["speeds"].as_array().unwrap();
        assert!(
            speeds.len() == 2 && speeds.iter().all(|it| it["bytes"].as_u64() >= Some(4 * MIB)),
            "{checked}"
        );
        mentions(
            &succeeds(&mut rig.sheaf("check store")),
            &["only one was tried", "Sheaf can keep"],
        );
        assert_eq!(fs::read_dir(rig.store()).unwrap().count(), 0);
        mentions(&fails(&mut rig.sheaf("check absent")), &["cannot use", "absent"]);
    });
}

#[test]
fn a_check_says_what_a_folder_lacks() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    // Its links never fail, as on a file system that copies in their place.
    let shim = "#include <stdio.h>\n#include <unistd.h>\n#include <sys/syscall.h>\n\
                int linkat(int a, const char *from, int b, const char *to, int flags) {\n\
                    unlinkat(b, to, 0); return syscall(SYS_linkat, a, from, b, to, flags); }";
    fs::write(rig.dir().join("shim.c"), shim).unwrap();
    shell(&rig, "cc -shared -fPIC shim.c -o shim.so");
    let output = rig
        .sheaf("check store --json")
        .env("LD_PRELOAD", rig.dir().join("shim.so"))
        .output()
        .unwrap();
    let checked: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &checked["usable"]), (Some(1), &false.into()));
    assert_eq!([verdict(&checked, "hard links"), verdict(&checked, "renames")], ["failed", "ok"]);

    // Each node has a folder of its own.
    let apart = format!("mkdir -p apart/$SHEAF_RANK; cd apart/$SHEAF_RANK; exec {SHEAF} check .");
    let said =
        fails(rig.sheaf("run -n 2 --nodes 2 -- sh -c").arg(apart).env("SHEAF_LATENESS", "3"));
    mentions(&said, &["one folder shared by all nodes"]);
    assert_eq!(shell(&rig, "find store apart -mindepth 1 | sort | xargs"), "apart/0 apart/1\n");
}
