//! Which servers a save takes for lost while it still writes, so that their stripes are rebuilt early.
//!
//! This decides only where stripes lie. What is rebuilt is sealed and confirmed like all else that is new.
//!
//! - A server that is back within [`timeouts::lost_server`] has only restarted, and is never lost.
//! - None is lost unless parity covers those that are, and the others can take full groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::cluster::ServerConfig;
use crate::message::server::Health;
use crate::{Cluster, ServerId, timeouts};

/// Since when each server has been unwell in every round of probes.
#[derive(Debug, Default)]
pub struct Absences(BTreeMap<ServerId, Duration>);

impl Absences {
    /// Takes the `healths` of the servers that have answered in one `round`. Gives those that are lost.
    pub fn note_round(
        &mut self,
        cluster: &Cluster,
        parity: u8,
        healths: &BTreeMap<ServerId, Health>,
        round: Range<Duration>,
    ) -> BTreeSet<ServerId> {
        let is_well = |health: &Health| {
            health.disk_failure.is_none()
                && health.disk_stall < timeouts::hung_disk_at(cluster, health.disk_pace)
        };
        let (well, unwell): (Vec<_>, Vec<_>) =
            cluster.in_service().partition(|server| healths.get(&server.id).is_some_and(is_well));
        let parity_stripes = usize::from(parity);
        if domains(&well) < cluster.width_with(parity) + parity_stripes {
            // This may be a cut of the asker's own, which says nothing of any server.
            self.0.clear();
            return BTreeSet::new();
        }
        // From the end of one round to the start of another, so that a pause of the asker counts once at most.
        let since = |id| self.0.get(&id).copied().unwrap_or(round.end);
        self.0 = unwell.iter().map(|server| (server.id, since(server.id))).collect();
        let mut lost = unwell;
        lost.retain(|server| self.0[&server.id] + timeouts::lost_server(cluster) <= round.start);
        match domains(&lost) <= parity_stripes {
            true => lost.iter().map(|server| server.id).collect(),
            false => BTreeSet::new(),
        }
    }
}

fn domains(servers: &[&ServerConfig]) -> usize {
    BTreeSet::from_iter(servers.iter().map(|server| server.domain())).len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    /// How many of so many `servers` with groups of 8+1 are lost after `rounds`. Each of those has its second,
    /// and how many servers have not answered.
    fn lost_after(servers: u16, rounds: &[(u64, u16)]) -> usize {
        let (cluster, mut absences) = (cluster(servers, 1), Absences::default());
        let round = |&(second, absent): &(u64, u16)| {
            let healths = (absent..servers).map(|id| (ServerId(id), Health::default())).collect();
            let time = Duration::from_secs(second);
            absences.note_round(&cluster, 1, &healths, time..time).len()
        };
        Vec::from_iter(rounds.iter().map(round))[rounds.len() - 1]
    }

    #[test]
    fn a_server_is_lost_only_after_a_long_absence_and_until_it_is_back() {
        assert_eq!(lost_after(16, &[(0, 1), (7, 1)]), 0);
        assert_eq!(lost_after(16, &[(0, 1), (8, 1)]), 1);
        assert_eq!(lost_after(16, &[(0, 1), (8, 1), (9, 0)]), 0);
        assert_eq!(lost_after(16, &[(0, 1), (4, 0), (8, 1), (12, 1)]), 0);
    }

    #[test]
    fn none_is_lost_beyond_parity_or_by_a_cut_of_the_asker() {
        assert_eq!(lost_after(16, &[(0, 2), (8, 2)]), 0);
        assert_eq!(lost_after(16, &[(0, 1), (8, 2)]), 1);
        assert_eq!(lost_after(16, &[(0, 16), (8, 16), (9, 1)]), 0);
    }
}
