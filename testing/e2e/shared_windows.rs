//! Ranks in processes of their own map their leader's windows, or do without them.

use std::fs;

use sheaf_local::ClusterShape;

use crate::c_program::link;
use crate::rig::*;

fn in_job_and_separate() -> [Rig; 2] {
    [Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() }), Rig::new()]
}

#[test]
fn ranks_map_the_windows_unless_that_is_switched_off_or_impossible() {
    const RANKS: usize = 48;
    // The limit on the size of files applies to shared memory too.
    let cases =
        [("true", true), ("export SHEAF_SHARED_WINDOWS=false", false), ("ulimit -f 1000", false)];
    for rig in in_job_and_separate() {
        link(&rig, "testing/e2e/footprint.c");
        for (setup, expected) in cases {
            let script = format!("{setup}; exec ./program");
            succeeds(rig.sheaf(&format!("run -n {RANKS} --nodes 1 -- sh -c")).arg(script));
            let has_mapped = |rank: &usize| {
                let maps = fs::read_to_string(rig.dir().join(format!("{rank}.called.maps")));
                maps.unwrap().contains("/memfd:sheaf-")
            };
            // One of them is the leader.
            assert_eq!((0..RANKS).filter(has_mapped).count() > 1, expected, "{setup}");
            succeeds(&mut rig.sheaf("rm f"));
        }
    }
}

#[test]
fn what_is_saved_one_way_is_read_the_other() {
    for rig in in_job_and_separate() {
        for (saving, reading) in [("true", "false"), ("false", "true"), ("true", "true")] {
            let bench = "bench --pattern cirrus --bytes 60MB --nodes 1";
            let mut save = rig.sheaf(&format!("{bench} --ranks 6 --saves 1"));
            succeeds(save.env("SHEAF_SHARED_WINDOWS", saving));
            let mut read = rig.sheaf(&format!("{bench} --ranks 5 --read-only"));
            succeeds(read.env("SHEAF_SHARED_WINDOWS", reading));
        }
    }
}
