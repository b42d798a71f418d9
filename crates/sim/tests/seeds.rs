//! The promises hold, the checks can fail, and a seed replays.

use sheaf_net::{Flaw, Step};
use sheaf_sim::{Promise, simulate, sweep};

const SEEDS: u64 = 10_000;

/// What the seeds must reach between them, besides a fault at every step.
const WORTH_REACHING: &str = "\
    fault Blackout, fault Cut, fault Dithering, fault Isolation, fault Kill, \
    fault OneWayIsolation, \
    fault Pause, fault PowerLoss, fault Reset, fault Rollback, fault Slow, \
    fault Disk(FailingSyncs), fault Disk(FailingWrites), fault Disk(Full), fault Disk(Old), \
    fault Disk(Rot), fault Disk(Wiped), more lost than parity covers, swaps with unknown results, \
    struck at Frame, struck at Success, \
    status Ok, status Invalid, status NotCommitted, status Expired, status PeerLost, \
    status Unavailable, status NoSpace, status Corrupt, status Conflict, \
    folded, mended, regrouped, repaired, revoked, replaced epochs, \
    deaths timed, second acts, removed files, repeated layouts, trees of two levels";

#[test]
fn every_promise_holds() {
    let sweep = sweep(0..SEEDS, None, 10);
    println!("{sweep}");
    assert!(sweep.violations.is_empty(), "replay with: cargo run -p sheaf-sim -- --replay SEED");
    let steps = Step::ALL.map(|step| format!("struck at Step({step:?})"));
    for what in WORTH_REACHING.split(", ").chain(steps.iter().map(String::as_str)) {
        assert!(sweep.coverage.contains_key(what), "no seed reached: {what}");
    }
}

#[test]
fn every_flaw_is_caught_by_the_promise_that_it_breaks() {
    for flaw in Flaw::ALL {
        let promise = match flaw {
            Flaw::NoFence => Promise::Fenced,
            Flaw::RankGuesses => Promise::SameOutcome,
            Flaw::NoDataSync | Flaw::NoFolderSync | Flaw::CommitBeforeSync | Flaw::NoRewrite => {
                Promise::Durable
            }
        };
        let caught = sweep(0..SEEDS, Some(flaw), 8).violations;
        let found = caught.iter().find(|(_, violation)| violation.promise == promise);
        let (seed, violation) = found.unwrap_or_else(|| panic!("{flaw:?} gave only {caught:?}"));
        println!("{flaw:?}: seed {seed}: {violation}");
        assert_eq!(simulate(*seed, Some(flaw), None).violation.as_ref(), Some(violation));
        assert_eq!(simulate(*seed, None, None).violation, None);
    }
}

#[test]
fn a_seed_replays_exactly_on_another_thread() {
    let run = |seeds: &mut dyn Iterator<Item = u64>| {
        seeds
            .map(|seed| (seed, simulate(seed, None, None)))
            .collect::<std::collections::BTreeMap<_, _>>()
    };
    let backward = std::thread::spawn(move || run(&mut (0..200).rev()));
    let (forward, backward) = (run(&mut (0..200)), backward.join().unwrap());
    forward.iter().zip(&backward).for_each(|(first, again)| assert_eq!(first, again));
    assert_ne!(forward[&0].trace, forward[&1].trace);
}
