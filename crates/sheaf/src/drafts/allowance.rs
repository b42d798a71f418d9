//! The memory with which a rank stores and fetches the bytes of drafts by itself.

use sheaf_net::Budget;
use sheaf_net::os::variables::{self, environment};

/// The part that comes out of the 4 MB that promise 6 of docs/promises.md allows a rank.
const OWN: usize = 1 << 20;
/// The part of the node's 128 MB that its ranks divide equally, and the most that one rank takes.
const OF_NODE: usize = 24 << 20;
const MOST_OF_NODE: usize = 7 << 20;
/// Launchers' names for the number of ranks on this node.
const LOCAL_SIZES: [&str; 4] =
    ["OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS", "PMI_LOCAL_SIZE", "PALS_LOCAL_SIZE"];

/// One allowance serves all of a process's files. At any time it is used either to write or to
/// read.
pub struct Allowance {
    /// Its size.
    pub bytes: usize,
    /// The size of the largest window.
    pub window: usize,
    /// Limits the windows that are being stored.
    pub windows: Budget,
}

impl Allowance {
    pub fn from_env() -> Self {
        let number = |name: &&str| variables::parsed::<usize>(&environment, name).ok().flatten();
        let share =
            LOCAL_SIZES.iter().find_map(number).and_then(|ranks| OF_NODE.checked_div(ranks));
        let bytes = OWN + share.unwrap_or(0).min(MOST_OF_NODE);
        sheaf_net::retain_buffers(bytes * 3 / 2);
        let window = 1 << (bytes / 2).max(OWN).ilog2();
        Self { bytes, window, windows: Budget::new(bytes) }
    }
}
