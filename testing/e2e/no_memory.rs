//! Ranks under `ulimit -v` or `-d`. The limit is swept, so that each large allocation in turn is the
//! one that fails. No rank may abort, all get one status, and a small save works afterwards.

use std::collections::BTreeMap;
use std::process::Command;

use sheaf::Format;
use sheaf_local::ClusterShape;

use crate::c_program::{link, rig_with};
use crate::image::{Image, whole};
use crate::rig::*;

const PROGRAM: &str = "testing/e2e/no_memory.c";
const RANKS: usize = 4;
const KINDS_OF_CALL: usize = 8;
/// The victims, as the program numbers them.
const ROOT: i32 = 0;
const OTHER_LEADER: i32 = 2;
const NO_LEADER: i32 = 3;
const EVERY_RANK: i32 = -1;
const NOBODY: i32 = -2;
/// More than any of the calls needs, in KiB.
const PLENTY: u64 = 64 << 20;

/// Runs the job once, and gives the messages of the calls that failed.
fn run(rig: &Rig, limit: &str, victim: i32, kib: u64, scale: u32) -> String {
    let arguments = format!("run -n {RANKS} --nodes 2 -- ./program {limit} {victim} {kib} {scale}");
    let output = succeeds(&mut rig.sheaf(&arguments));
    let mut outcomes = BTreeMap::<_, Vec<_>>::new();
    for line in output.lines() {
        let (call, outcome) = line.split_once(": ").unwrap();
        outcomes.entry(call).or_default().push(outcome);
    }
    assert_eq!(outcomes.len(), if victim == NOBODY { 0 } else { KINDS_OF_CALL }, "{output}");
    let mut failures = String::new();
    for (call, each) in outcomes {
        assert_eq!(each.len(), RANKS, "{arguments}: {output}");
        match agreed(each).split_once(' ').unwrap() {
            ("0", _) => {}
            ("10", message) => failures += &format!("{call}: {message}\n"),
            other => panic!("{arguments}: {call}: {other:?}"),
        }
    }
    failures
}

/// Gives the messages of all the calls that failed.
fn sweep(rig: &Rig, limit: &str, victim: i32) -> String {
    link(rig, PROGRAM);
    run(rig, limit, NOBODY, 0, 1);
    assert_eq!(run(rig, limit, victim, PLENTY, 1), "");
    // From nothing to 500 MiB, each limit about half as much again as the last.
    let limits = std::iter::successors(Some(0), |kib| Some(kib + kib / 2 + 101));
    limits.take(20).map(|kib| run(rig, limit, victim, kib, 1)).collect()
}

fn without_aggregators() -> Rig {
    Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() })
}

/// A test for each victim, which must have run out of memory in each of the places that are named.
macro_rules! sweeps {
    ($($name:ident: $rig:expr, $limit:literal, $victim:expr, $places:expr;)+) => {$(
        #[test]
        fn $name() {
            mentions(&sweep(&$rig, $limit, $victim), &$places);
        }
    )+};
}

const OWN: [&str; 5] = [
    "table of pieces",
    "blocks: cannot",
    "snapshot: cannot",
    "save mixed: a rank",
    "read mixed: a rank",
];
const LEADERS: [&str; 3] = ["leader's copy", "save mixed: a rank", "read mixed: a rank"];
const AGGREGATORS: [&str; 3] =
    ["leader's copy", "save whole: the aggregator", "read whole: the aggregator"];

sweeps! {
    the_root: Rig::new(), "as", ROOT, LEADERS;
    another_leader: Rig::new(), "as", OTHER_LEADER, LEADERS;
    a_rank_that_does_not_lead: Rig::new(), "as", NO_LEADER, OWN;
    every_rank: Rig::new(), "as", EVERY_RANK, ["table of pieces"];
    the_root_with_its_aggregator: without_aggregators(), "as", ROOT, AGGREGATORS;
    every_rank_with_the_aggregators: without_aggregators(), "as", EVERY_RANK, ["the aggregator"];
    every_rank_under_a_limit_on_data: without_aggregators(), "data", EVERY_RANK, ["the aggregator"];
    the_root_in_a_folder: Rig::folder_keeping(Format::Segments, 2), "as", ROOT, AGGREGATORS;
    another_leader_in_a_folder: Rig::folder_keeping(Format::Segments, 2), "as", OTHER_LEADER, AGGREGATORS;
    every_rank_in_a_flat_folder: Rig::folder_keeping(Format::Flat, 2), "as", EVERY_RANK, ["the aggregator"];
}

#[test]
fn eight_million_pieces_are_refused_with_100_megabytes_to_spare() {
    let rig = rig_with(PROGRAM);
    run(&rig, "as", NOBODY, 0, 40);
    mentions(&run(&rig, "as", NO_LEADER, 100 << 10, 40), &["save tiny: rank 3's table of pieces"]);
}

#[test]
fn other_aggregators_stand_in_for_one_outside_the_job_that_has_no_memory() {
    let rig = Rig::new();
    let status = rig.json("status");
    let processes = status["processes"].as_array().unwrap();
    let pid = &processes.iter().find(|process| process["role"] == "aggregator").unwrap()["pid"];
    let sizes = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mapped = sizes.split_once("VmSize:").unwrap().1.split_whitespace().next().unwrap();
    let limit = (mapped.parse::<u64>().unwrap() << 10) + 30 * MIB;
    succeeds(Command::new("prlimit").arg(format!("--pid={pid}")).arg(format!("--as={limit}")));

    let size = 40 * MIB;
    let layout = whole(size, 4);
    assert!(rig.save("f", 1, size, &layout).unwrap().revoked > 0);
    rig.expect("f", &Image::default().updated(1, size, &layout));
}

/// The rank is not in the job yet, so it is the only one that can be told.
#[test]
fn a_join_without_room_for_a_thread_is_refused() {
    let rig = rig_with("examples/checkpoint.c");
    let mut refusals = 0;
    for mebibytes in (24..=320).step_by(4) {
        let mut job = rig.sheaf("run -n 1 -- sh -c");
        let output =
            job.arg(format!("ulimit -v {}; exec ./program", mebibytes << 10)).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        // Under the lowest limits the libraries cannot be mapped, and no code of theirs runs.
        if refusals == 0 && errors.contains("error while loading shared libraries") {
            continue;
        }
        assert!(output.status.success() || output.status.code() == Some(10), "{errors}");
        assert!(!errors.contains("signal") && !errors.contains("panicked"), "{errors}");
        refusals += usize::from(errors.contains("cannot join: a rank's thread"));
    }
    assert!(refusals > 0);
}

/// A heap that took the last of the room made other threads' small allocations abort the process.
#[test]
fn no_threads_heap_takes_the_headroom_even_for_a_moment() {
    let rig = rig_with("testing/e2e/room_for_a_heap.c");
    for mebibytes in (60..=300).step_by(8) {
        let left = succeeds(&mut rig.sheaf(&format!("run -n 1 -- ./program {}", mebibytes << 10)));
        let left: i64 = left.trim().parse().unwrap();
        assert!(left >= 16 << 10, "of {mebibytes} MiB, {left} KiB were left at the peak");
    }
}
