//! Times that several parts of the simulator share. All are virtual.

use std::time::Duration;

pub const SECOND: Duration = Duration::from_secs(1);
/// How long a rank may be silent before it counts as dead: the default of `SHEAF_SILENCE`.
pub const SILENCE: Duration = Duration::from_secs(20);
/// How soon after a rank's death the other ranks must have an outcome, by promise 7.
pub const OUTCOME_AFTER_DEATH: Duration = Duration::from_secs(30);
/// How soon a call must be refused once too few servers are left, by promise 7.
pub const REFUSAL: Duration = Duration::from_secs(60);
/// How long after the cluster's programs the first job starts.
pub const START_UP: Duration = Duration::from_millis(50);
/// A simulation that lasts this long hangs. All its faults and waits together are far shorter.
pub const FOR_EVER: Duration = Duration::from_secs(4000);
