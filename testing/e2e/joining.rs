//! Jobs that join while the catalog is lost, or put back from a backup.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use sheaf::{Job, Settings};
use sheaf_catalog::Ledger;
use sheaf_core::{Rank, SheafError, Status};
use sheaf_local::{NodeRanks, Role};
use sheaf_net::os::Runtime;

use crate::image::whole;
use crate::rig::*;
use crate::rollback::{back_up_catalog, restore, with_role};

/// Starts one rank, which joins and leaves. If a peer never comes, that fails with `PeerLost`.
fn start(share: &NodeRanks, rank: u32, silence: Duration) -> JoinHandle<Result<(), SheafError>> {
    let lateness = Duration::from_secs(60);
    let settings = Settings { silence, lateness, ..share.settings(Rank(rank)) };
    thread::spawn(move || Job::join_with(&settings).and_then(Job::leave))
}

/// Starts rank 0, and waits until the others could find it.
fn start_root(
    rig: &Rig,
    share: &NodeRanks,
    silence: Duration,
) -> JoinHandle<Result<(), SheafError>> {
    let (root, runtime) = (start(share, 0, silence), Runtime::new(rig.site(), 1).unwrap());
    let ledger = Ledger::new(&runtime.host(), sheaf_catalog::connect(&runtime.host(), rig.site()));
    let job = share.settings(Rank(0)).job;
    let is_found = || runtime.block_on(ledger.rendezvous(&job)).is_ok_and(|at| at.is_some());
    eventually("rank 0 has left its address", is_found);
    // Has the servers copy the run's record.
    succeeds(&mut rig.sheaf("ls"));
    root
}

fn lose_the_catalog(rig: &Rig) {
    rig.destroy(Role::Catalog.number(0));
    succeeds(&mut rig.sheaf("up ."));
    eventually("the loss is noticed", || {
        succeeds(&mut rig.sheaf("status")).contains("ROLLED BACK")
    });
}

const LONG: Duration = Duration::from_secs(40);

#[test]
fn rank_zero_is_found_although_the_catalog_was_recovered_since_it_came() {
    let rig = Rig::new();
    let share = rig.share(2);
    let root = start_root(&rig, &share, LONG);
    lose_the_catalog(&rig);
    succeeds(&mut rig.sheaf("recover"));
    let late = start(&share, 1, LONG);
    assert_eq!([root, late].map(|rank| rank.join().unwrap()), [Ok(()), Ok(())]);
}

#[test]
fn a_rank_that_comes_before_the_recovery_joins_one_that_comes_after_it() {
    let rig = Rig::new();
    rig.save_whole("f", 1, MIB);
    for (first, second) in [(0, 1), (1, 0)] {
        let share = rig.share(2);
        lose_the_catalog(&rig);
        let early = start(&share, first, LONG);
        thread::sleep(Duration::from_secs(1));
        succeeds(&mut rig.sheaf("recover"));
        let late = start(&share, second, LONG);
        assert_eq!([early, late].map(|rank| rank.join().unwrap()), [Ok(()), Ok(())]);
    }
}

#[test]
fn rank_zero_gets_the_status_of_a_rank_that_gave_up_on_the_catalog() {
    let (rig, silence) = (Rig::new(), Duration::from_secs(3));
    let share = rig.share(2);
    let root = start_root(&rig, &share, silence);
    lose_the_catalog(&rig);
    refused(start(&share, 1, silence).join().unwrap(), Status::Unavailable);
    succeeds(&mut rig.sheaf("recover"));
    refused(root.join().unwrap(), Status::Unavailable);
}

#[test]
fn a_job_that_neither_the_catalog_nor_a_server_remembers_is_told_that_it_is_lost() {
    let rig = Rig::new();
    let image = rig.save_whole("f", 1, MIB);
    let settings = rig.share(1).settings(Rank(0));
    // The servers end while the catalog is down, or they could copy a change that the backup lacks.
    let backup = back_up_catalog(&rig, "old");
    with_role(&rig, Role::Server).into_iter().for_each(|server| rig.kill(server).unwrap());
    rig.revive(&with_role(&rig, Role::Catalog)).unwrap();
    let mut job = Job::join_with(&settings).unwrap();
    restore(&rig, &backup);
    mentions(&succeeds(&mut rig.sheaf("recover")), &["lacks nothing"]);
    let reader = thread::spawn(move || image.check(&mut job, "f", None, &whole(MIB, 1)[0]));
    eventually("the read has an outcome", || reader.is_finished());
    refused(reader.join().unwrap(), Status::PeerLost);
}
