//! Maintenance: repair, reclaiming, and clearing away what dead jobs have left.

use std::time::Duration;

use super::{lease, suspect_after};
use crate::Cluster;

const DAY: Duration = Duration::from_secs(86_400);

/// How often maintenance looks for something to do. It counts leases in these ticks, so that its
/// own pause does not make them lapse.
pub fn maintenance_tick(cluster: &Cluster) -> Duration {
    suspect_after(cluster) / 4
}

/// How often the maintenance server renews its record as the owner.
pub fn owner_renewal(cluster: &Cluster) -> Duration {
    maintenance_tick(cluster) * 2
}

/// Another server takes over maintenance when the owner's record has not been renewed for this
/// long. One renewal may fail, and repair still starts within 10 s of the owner's death.
pub fn owner_takeover(cluster: &Cluster) -> Duration {
    maintenance_tick(cluster) * 5
}

/// Servers that were seen to do maintenance must have stopped for this long before copies of them all
/// take their numbers. That outlasts a restart of the catalog, and a change of the owner.
pub fn silence_of_live_servers(cluster: &Cluster) -> Duration {
    maintenance_tick(cluster) * 60
}

/// For how long maintenance and the commands keep asking a catalog that does not answer.
pub fn maintenance_catalog_retry(cluster: &Cluster) -> Duration {
    suspect_after(cluster)
}

/// What stands in for `SHEAF_SILENCE` in attempts that have no job, such as a repair or a read
/// through the mount. With the defaults the two are equal.
pub fn silence_without_job(cluster: &Cluster) -> Duration {
    suspect_after(cluster) * 5
}

/// How long a save that has no room waits for other attempts to show that they are alive, or to be
/// ended. That is their usual lease, and time for maintenance to see it lapse.
pub fn silent_attempt_wait(cluster: &Cluster) -> Duration {
    lease(silence_without_job(cluster)) + suspect_after(cluster)
}

/// On a cluster, a run whose record has not changed for this long is declared lost, and is
/// forgotten after as long again. A rank that finds no record could never learn its outcome.
pub const FORGET_RUN: Duration = DAY.saturating_mul(90);

/// While the records of runs take too much of the catalog, the oldest are forgotten once they have not
/// changed for this long. A rank that has yet to learn its outcome has long counted as dead by then.
pub const FORGET_RUN_FOR_ROOM: Duration = Duration::from_secs(600);
