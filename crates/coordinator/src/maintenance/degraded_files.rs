//! Which files a round of repair checks, and which of those it repairs.
//!
//! A file is checked when it changes. All files are checked when a server goes, returns, restarts
//! or finds damage. So a round costs only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sheaf_core::snapshot::{Snapshot, SnapshotUpdate};
use sheaf_core::{Boot, FileName, ServerId};

use super::outages::Outages;
use crate::client::DegradedFile;

/// Each server that is up, with its boot and how much damage it has found on its disk.
pub type ServerStates = BTreeMap<ServerId, (Boot, u64)>;

/// The longest that a file rests, in ticks. What kept it from being mended may pass unseen, as when
/// a full disk gets room.
const LONGEST_REST_TICKS: u32 = 60;

/// The time for which a file is left alone, after a repair that mended nothing.
#[derive(Default)]
struct Rest {
    ticks: u32,
    until: Duration,
}

/// What repair remembers from round to round.
#[derive(Default)]
pub struct DegradedFiles {
    /// The files that lacked redundancy when they were last checked.
    pub files: BTreeMap<FileName, DegradedFile>,
    /// The servers as they were when all files were last checked.
    servers: Option<ServerStates>,
    pub outages: Outages,
    rests: BTreeMap<FileName, Rest>,
}

impl DegradedFiles {
    /// Has the next round check every file.
    pub fn check_all_again(&mut self) {
        self.servers = None;
    }

    /// Gives the files that may have gained or lost redundancy, and forgets what was known of them.
    /// The caller must check them, and put those that are degraded back in [`Self::files`]. A
    /// degraded file for which nothing has changed is included only if the round `retries`.
    pub fn take_files_to_check(
        &mut self,
        snapshot: &Snapshot,
        update: SnapshotUpdate,
        servers: ServerStates,
        retries: bool,
    ) -> BTreeSet<FileName> {
        let checks_all = update.is_whole || self.servers.as_ref() != Some(&servers);
        // Any change to the servers or to a file may make a repair possible.
        if self.servers.as_ref().is_some_and(|known| *known != servers) {
            self.rests.clear();
        }
        self.rests
            .retain(|name, _| self.files.contains_key(name) && !update.files.contains_key(name));
        self.servers = Some(servers);
        let mut names: BTreeSet<_> = update.files.into_keys().collect();
        if checks_all {
            names.extend(snapshot.files.keys().cloned());
        }
        if checks_all || retries {
            names.extend(self.files.keys().cloned());
        }
        self.files.retain(|name, _| !names.contains(name));
        names
    }

    /// Those of the files just `checked` that are due for repair. A file waits if it only lacks the
    /// parts of servers that have been `down` for less than `grace_seconds`, since those may
    /// return.
    pub fn due_for_repair(
        &mut self,
        mut checked: BTreeSet<FileName>,
        down: BTreeSet<ServerId>,
        grace_seconds: f64,
        now: Duration,
    ) -> BTreeSet<FileName> {
        self.outages.note(&down, grace_seconds, now);
        let may_return = |server: &ServerId| self.outages.may_return(*server);
        checked.retain(|name| {
            self.files.get(name).is_some_and(|file| !file.servers.iter().all(may_return))
        });
        checked.retain(|name| self.rests.get(name).is_none_or(|rest| rest.until <= now));
        checked
    }

    /// Leaves a file alone whose repair has mended nothing, for twice as long as the last time.
    pub fn rest(&mut self, name: FileName, tick: Duration, now: Duration) {
        let rest = self.rests.entry(name).or_default();
        rest.ticks = (2 * rest.ticks).clamp(1, LONGEST_REST_TICKS);
        rest.until = now + tick * rest.ticks;
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::records::File;

    use super::*;

    const GRACE: f64 = 60.0;

    fn names(names: &[&str]) -> BTreeSet<FileName> {
        names.iter().map(|name| FileName::new(name).unwrap()).collect()
    }

    fn files(of: &[&str]) -> BTreeMap<FileName, File> {
        names(of).into_iter().map(|name| (name, File::default())).collect()
    }

    /// File `a` lacks parts on these servers.
    fn degrade(degraded: &mut DegradedFiles, servers: &[u16]) {
        let servers = servers.iter().copied().map(ServerId).collect();
        degraded.files.insert(FileName::new("a").unwrap(), DegradedFile { bytes: 1, servers });
    }

    /// One round on a catalog of the files `a` and `b`, with one server in this `state`.
    fn to_check(
        degraded: &mut DegradedFiles,
        changed: &[&str],
        state: (u64, u64),
        retries: bool,
    ) -> BTreeSet<FileName> {
        let snapshot = Snapshot { files: files(&["a", "b"]), ..Snapshot::default() };
        let update = SnapshotUpdate { files: files(changed), ..SnapshotUpdate::default() };
        let servers = [(ServerId(0), (Boot(state.0), state.1))].into();
        degraded.take_files_to_check(&snapshot, update, servers, retries)
    }

    #[test]
    fn after_the_first_round_only_the_files_that_changed_are_checked() {
        let mut degraded = DegradedFiles::default();
        assert_eq!(to_check(&mut degraded, &[], (1, 0), true), names(&["a", "b"]));
        assert_eq!(to_check(&mut degraded, &[], (1, 0), true), names(&[]));
        assert_eq!(to_check(&mut degraded, &["b"], (1, 0), true), names(&["b"]));
    }

    #[test]
    fn all_files_are_checked_when_a_server_restarts_or_finds_damage_or_on_request() {
        let mut degraded = DegradedFiles::default();
        for state in [(1, 0), (2, 0), (2, 1)] {
            assert_eq!(to_check(&mut degraded, &[], state, false), names(&["a", "b"]));
        }
        degraded.check_all_again();
        assert_eq!(to_check(&mut degraded, &[], (2, 1), false), names(&["a", "b"]));
    }

    #[test]
    fn a_degraded_file_is_remembered_until_a_round_retries_it() {
        let mut degraded = DegradedFiles::default();
        to_check(&mut degraded, &[], (1, 0), false);
        degrade(&mut degraded, &[3]);
        assert_eq!(to_check(&mut degraded, &[], (1, 0), false), names(&[]));
        assert_eq!(degraded.files.len(), 1);
        assert_eq!(to_check(&mut degraded, &[], (1, 0), true), names(&["a"]));
        assert!(degraded.files.is_empty());
    }

    fn is_due(degraded: &mut DegradedFiles, down: &[u16], seconds: u64) -> bool {
        let (down, now) =
            (down.iter().copied().map(ServerId).collect(), Duration::from_secs(seconds));
        degraded.due_for_repair(names(&["a", "b"]), down, GRACE, now) == names(&["a"])
    }

    #[test]
    fn a_server_that_is_down_gets_time_to_return_each_time_that_it_goes() {
        let mut degraded = DegradedFiles::default();
        degrade(&mut degraded, &[3]);
        assert!(!is_due(&mut degraded, &[3], 100));
        assert!(!is_due(&mut degraded, &[3], 159));
        assert!(is_due(&mut degraded, &[3], 160));
        assert!(is_due(&mut degraded, &[], 161), "it has returned without its parts");
        assert!(!is_due(&mut degraded, &[3], 162));
    }

    #[test]
    fn a_file_that_cannot_be_mended_rests_ever_longer_until_a_server_changes() {
        let mut degraded = DegradedFiles::default();
        to_check(&mut degraded, &[], (1, 0), false);
        degrade(&mut degraded, &[3]);
        let mut tries = Vec::new();
        for second in 0..200 {
            if is_due(&mut degraded, &[], second) {
                let now = Duration::from_secs(second);
                degraded.rest(FileName::new("a").unwrap(), Duration::from_secs(1), now);
                tries.push(second);
            }
        }
        assert_eq!(tries, [0, 1, 3, 7, 15, 31, 63, 123, 183]);
        to_check(&mut degraded, &[], (2, 0), false);
        degrade(&mut degraded, &[3]);
        assert!(is_due(&mut degraded, &[], 200));
    }

    #[test]
    fn a_loss_on_a_server_that_is_up_is_repaired_while_another_is_down() {
        let mut degraded = DegradedFiles::default();
        degrade(&mut degraded, &[3, 4]);
        assert!(is_due(&mut degraded, &[3], 0));
    }
}
