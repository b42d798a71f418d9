//! `sheaf bench`: that it measures what it says, and that it can fail.

use std::os::unix::fs::symlink;
use std::{fs, thread};

use serde_json::Value;

use crate::c_program::compile;
use crate::folder::FORMATS;
use crate::rig::{Rig, SCRATCH, fails, mentions, sheaf, succeeds};

const SMALL: &str = "--ranks 6 --nodes 3 --saves 2";

fn calls(series: &Value) -> &[Value] {
    series["calls"].as_array().unwrap()
}

#[test]
fn every_pattern_is_saved_in_whole_stripes_and_read_by_a_job_of_another_size() {
    let rig = Rig::new();
    for pattern in ["cirrus", "records", "tiny", "tiny8", "skewed", "holes", "mixed"] {
        let load = format!("bench --pattern {pattern} --bytes 3MB --placement shuffled");
        let series = rig.json(&format!("{load} {SMALL}"));
        assert_eq!(calls(&series).len(), 3);
        for call in calls(&series) {
            assert_eq!(call["counters"]["partial_stripe_writes"], 0);
            assert_eq!(call["counters"]["lock_revocations"], 0);
        }
        let later = rig.json(&format!("{load} --ranks 5 --read-only"));
        assert_eq!(calls(&later)[0]["bytes"], series["file_size"]);
    }
}

#[test]
fn a_save_by_itself_is_read_by_a_later_job_whose_requests_can_be_logged() {
    let rig = Rig::new();
    let load = format!("bench --bytes 3MB {SMALL}");
    let saved = rig.json(&format!("{load} --save-only"));
    assert_eq!(Vec::from_iter(calls(&saved).iter().map(|call| &call["kind"])), ["save", "save"]);

    let mut restart = rig.sheaf(&format!("{load} --read-only"));
    restart.env("SHEAF_LOG", "sheaf_requests=trace").env("SHEAF_LOG_FORMAT", "json");
    let output = restart.output().unwrap();
    assert!(output.status.success());
    let log = String::from_utf8(output.stderr).unwrap();
    let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let is_read = |line: &Value| line["fields"]["request"] == "server::Read";
    let read = lines.find(|line| is_read(line) && line["fields"]["answered"] == true).unwrap();
    let fields = &read["fields"];
    assert!(fields["to"].is_string() && fields["bytes"].as_u64() > Some(0), "{read}");
    assert!(fields["seconds"].as_f64() > Some(0.0), "{read}");
}

#[test]
fn a_wrong_byte_fails_the_command() {
    let rig = Rig::new();
    let load = format!("bench --bytes 3MB {SMALL} --update 10");
    succeeds(&mut rig.sheaf(&load));
    mentions(&fails(&mut rig.sheaf(&format!("{load} --read-only --seed 2"))), &["WRONG BYTE"]);
}

#[test]
fn a_short_peak_past_any_limit_on_memory_fails_the_command() {
    let rig = Rig::new();
    let flags = ["-shared".as_ref(), "-fPIC".as_ref()];
    compile(&rig, "testing/e2e/spike.c", &flags, "spike.so");
    let bench = |argument: &str, megabytes: u32| {
        let load = "--servers 3 --aggregators 1 --bytes 8MB --ranks 4 --nodes 2 --saves 1";
        let mut command = sheaf(rig.dir(), &format!("bench --dir . {load}"));
        command.env("LD_PRELOAD", rig.dir().join("spike.so")).env("SPIKE_IN", argument);
        command.env("SPIKE_MB", megabytes.to_string());
        command
    };
    // All four ranks' peaks would be too much for one node, but each node has only two of them.
    mentions(&succeeds(&mut bench("--as-rank", 30)), &["Sum of resident sizes"]);
    for (argument, megabytes, role) in [
        ("--as-rank", 70, "the library on a node"),
        ("aggregator", 260, "an aggregator"),
        ("server", 520, "a server"),
    ] {
        let message = fails(&mut bench(argument, megabytes));
        mentions(&message, &[&format!("MEMORY LIMIT EXCEEDED: with two-phase, {role} took")]);
    }
}

#[test]
fn an_emitted_workload_is_replayed_from_mapped_buffers() {
    let rig = Rig::new();
    succeeds(&mut rig.sheaf("bench --pattern mixed --bytes 3MB --ranks 4 --emit load"));
    let series = rig.json("bench --workload load --saves 2 --remove-between --buffers .");
    assert!(series["ranks"] == 4 && series["mapped_buffers"] == true);
}

#[test]
fn baselines_pay_for_what_they_do() {
    let command =
        format!("bench --json --dir . --bytes 3MB {SMALL} --method unaligned,independent,plain");
    let lines = succeeds(&mut sheaf(SCRATCH.as_ref(), &command));
    let counters = |line| calls(&serde_json::from_str(line).unwrap())[0]["counters"].clone();
    let [unaligned, independent, plain] = &lines.lines().map(counters).collect::<Vec<_>>()[..]
    else {
        panic!("{lines}")
    };
    for shared in [unaligned, independent] {
        assert_eq!(shared["bytes_written"], 3_000_000);
        assert!(shared["partial_stripe_writes"] != 0 && shared["lock_revocations"] != 0);
        assert_eq!(shared["syncs"], 3);
    }
    assert!(plain["bytes_written"].as_u64().unwrap() >= 3_000_000 / 8 * 9);
    assert!(plain["partial_stripe_writes"] == 0 && plain["syncs"] != 0);
}

#[test]
fn a_folder_is_measured_through_a_mount_for_each_node() {
    for rig in FORMATS.map(|format| Rig::folder_keeping(format, 0)) {
        symlink("store", rig.dir().join("mount")).unwrap();
        let load = format!("bench --pattern holes --bytes 3MB {SMALL} --mounts store,mount");
        let series = rig.json(&format!("{load} --update 10 --before-restart pwd>>restarts"));
        assert!(series["format"].is_string() && series["memory"]["node"]["holds"] == true);
        assert_eq!(fs::read_to_string(rig.dir().join("restarts")).unwrap().lines().count(), 2);
        let misread = format!("{load} --update 10 --read-only --seed 2");
        mentions(&fails(&mut rig.sheaf(&misread)), &["WRONG BYTE"]);
        mentions(&fails(&mut rig.sheaf(&format!("{load},absent"))), &["absent"]);

        let plain = rig.json(&format!("{load} --method plain"));
        assert_eq!(calls(&plain).len(), 3);
        assert_eq!(fs::read_dir(rig.store()).unwrap().count(), 1, "only .sheaf is left");
    }
}

#[test]
fn machines_share_a_job_and_the_first_reports() {
    let rig = Rig::new();
    let share = |machine: u32| {
        let job = "bench --json --job two --size 6 --ranks 3 --bytes 3MB --method two-phase,plain";
        succeeds(&mut rig.sheaf(&format!("{job} --first-rank {} --node n{machine}", 3 * machine)))
    };
    let (first, second) = thread::scope(|scope| {
        let second = scope.spawn(|| share(1));
        (share(0), second.join().unwrap())
    });
    assert_eq!((first.lines().count(), second.as_str()), (2, ""));
    for series in first.lines().map(|line| serde_json::from_str(line).unwrap()) {
        assert!(calls(&series).iter().all(|call| call["bytes"] == 3_000_000));
    }
}

#[test]
fn a_process_is_brought_back_after_its_fault() {
    let rig = Rig::new();
    let faults = "--fault kill-aggregator,kill-server --fault-after 0";
    let series = rig.json(&format!("bench --bytes 64MB {SMALL} {faults}"));
    assert_eq!(calls(&series).iter().filter(|call| call["fault"].is_string()).count(), 4);
    assert!(rig.processes().into_iter().all(|process| rig.instance(process).is_some()));
}
