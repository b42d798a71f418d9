//! Killing and pausing the clients of a distributed file system. These tests need `make test-ceph`.

use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use std::{env, fs, thread};

use nix::unistd::Pid;
use sheaf::Job;
use sheaf_core::Outcome;
use sheaf_local::{NodeRanks, Signal};

use crate::file_system::*;
use crate::folder::FORMATS;
use crate::image::{Image, piece, whole};
use crate::rig::*;

/// The client that is killed or paused. Tests look at their folders through client 0.
const VICTIM: usize = 1;
const SIZE: u64 = 40 * MIB;

fn signal_victim(signal: Signal) {
    let dir = file_system().expect("run this with `make test-ceph`");
    let pid = fs::read_to_string(dir.join(format!("run/n{VICTIM}.pid"))).unwrap();
    nix::sys::signal::kill(Pid::from_raw(pid.trim().parse().unwrap()), signal).unwrap();
}

fn remount_victim() {
    let mut script = Command::new(env::var_os("SHEAF_FS_SCRIPT").unwrap());
    succeeds(script.arg("remount").arg(file_system().unwrap()).arg(VICTIM.to_string()));
}

/// A job that saves again and again, on a node for each client.
struct Saver {
    rig: Rig,
    /// The client of the coordinator's node.
    first_client: usize,
    /// How many of its calls have ended.
    calls: AtomicU64,
}

impl Saver {
    /// Gives the outcomes of checkpoints 1, 2 and so on. Two calls begin after `is_over` is set.
    fn save_until(&self, is_over: &AtomicBool) -> Vec<Outcome> {
        let (share, layout) =
            (NodeRanks::whole(self.rig.location(), 8, COUNT as u32), whole(SIZE, 8));
        let (together, last) = (Barrier::new(layout.len()), AtomicU64::new(u64::MAX));
        agreed(share.in_threads(|settings| {
            let pieces = &layout[settings.rank.0 as usize];
            let mut job = Job::join_with(&through_own_client(settings, self.first_client)).unwrap();
            let mut outcomes = Vec::new();
            for number in (1..).take_while(|number| *number <= last.load(SeqCst)) {
                outcomes.push(write(&mut job, "f", number, SIZE, pieces));
                if together.wait().is_leader() {
                    self.calls.store(number, SeqCst);
                    last.fetch_min(
                        if is_over.load(SeqCst) { number + 2 } else { u64::MAX },
                        SeqCst,
                    );
                }
                together.wait();
            }
            job.leave().unwrap();
            outcomes
        }))
    }

    /// The newest checkpoint must be the last that succeeded, and a later job must carry on from it.
    fn check(&self, outcomes: &[Outcome]) {
        let saved = outcomes.iter().rposition(Result::is_ok).unwrap() as u64 + 1;
        let image = Image::default().updated(saved, SIZE, &whole(SIZE, 1));
        self.rig.expect("f", &image);
        let update = vec![vec![piece(5, MIB)], vec![piece(SIZE - 9, 9)]];
        self.rig.save("f", saved + 1, SIZE, &update).unwrap();
        self.rig.expect("f", &image.updated(saved + 1, SIZE, &update));
    }
}

/// Injects `fault` while four jobs save: in both formats, with the coordinator on the victim and
/// not. Returns the outcomes of all their calls.
fn save_through(fault: impl FnOnce()) -> Vec<Outcome> {
    let saver = |format, first_client| {
        let rig = Rig::folder_keeping(format, 0);
        Saver { rig, first_client, calls: AtomicU64::new(0) }
    };
    let savers = FORMATS.map(|format| [0, VICTIM].map(|first| saver(format, first)));
    let (savers, is_over) = (savers.as_flattened(), AtomicBool::new(false));
    let outcomes: Vec<_> = thread::scope(|scope| {
        let jobs: Vec<_> =
            savers.iter().map(|it| scope.spawn(|| it.save_until(&is_over))).collect();
        eventually("all have saved", || savers.iter().all(|it| it.calls.load(SeqCst) > 0));
        fault();
        is_over.store(true, SeqCst);
        jobs.into_iter().map(|job| job.join().unwrap()).collect()
    });
    savers.iter().zip(&outcomes).for_each(|(saver, outcomes)| saver.check(outcomes));
    outcomes.concat()
}

#[test]
#[ignore = "make test-ceph runs it"]
fn a_client_that_pauses_fails_no_save() {
    let outcomes = save_through(|| {
        signal_victim(Signal::SIGSTOP);
        // Long enough for other aggregators to be given the victim's cells.
        thread::sleep(Duration::from_secs(8));
        signal_victim(Signal::SIGCONT);
    });
    outcomes.into_iter().for_each(|outcome| drop(outcome.unwrap()));
}

#[test]
#[ignore = "make test-ceph runs it"]
fn a_client_that_is_killed_loses_nothing_that_was_saved() {
    save_through(|| {
        signal_victim(Signal::SIGKILL);
        thread::sleep(Duration::from_secs(2));
        remount_victim();
    });
}

#[test]
#[ignore = "make test-ceph runs it"]
fn a_client_that_wakes_after_its_session_has_expired_spoils_nothing() {
    save_through(|| {
        signal_victim(Signal::SIGSTOP);
        thread::sleep(Duration::from_secs(45));
        signal_victim(Signal::SIGCONT);
        thread::sleep(Duration::from_secs(3));
        // A client that Ceph has evicted is of no more use.
        signal_victim(Signal::SIGKILL);
        remount_victim();
    });
}

#[test]
#[ignore = "make test-ceph runs it"]
fn a_job_carries_on_after_other_clients_have_saved_many_checkpoints() {
    assert!(file_system().is_some(), "run this with `make test-ceph`");
    for rig in FORMATS.map(|format| Rig::folder_keeping(format, 0)) {
        let join = |client| {
            let settings = rig.share(1).settings(<_>::default());
            Job::join_with(&through_own_client(settings, client)).unwrap()
        };
        let [mut idle, busy @ ..] = [0, 1, 2, 3].map(join);
        let (mut busy, mut image) = (busy, Image::default());
        let mut save = |job: &mut Job, number| {
            let layout = vec![vec![piece(number * 100, 150)]];
            write(job, "f", number, MIB, &layout[0]).unwrap();
            image = image.updated(number, MIB, &layout);
        };
        save(&mut idle, 1);
        (2..60).for_each(|number| save(&mut busy[number as usize % 3], number));
        assert!(!rig.store().join("f.sheaf/1").exists());
        save(&mut idle, 60);
        busy.into_iter().chain([idle]).for_each(|job| job.leave().unwrap());
        rig.expect("f", &image);
    }
}
