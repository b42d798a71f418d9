//! Where an aggregator's memory goes. The rest of its limit is slack, and the program itself.
//!
//! Room is always taken in the order of the fields, so no two tasks can wait for each other.

use sheaf_net::Budget;

pub struct Memory {
    /// One unit for each task, which pays for its piece lists and indexes.
    pub tasks: Budget,
    /// Windows, with their descriptions and parity.
    pub windows: Budget,
    /// Bytes on their way into or out of a window.
    pub transit: Budget,
    /// Piece lists that are kept from call to call. Nothing waits for this.
    pub listings: Budget,
}

impl Memory {
    pub fn within(limit_mb: u64, stripe: u64) -> Self {
        // The shares are those of the default 256 MB, of which 64 are for the program and slack.
        let scaled = |share: u64| (share * (limit_mb - 64) / 192) as usize;
        let (windows, transit) = (scaled(76) * stripe as usize, scaled(52) * stripe as usize);
        sheaf_net::retain_buffers(windows + transit);
        Self {
            tasks: Budget::new(scaled(6)),
            windows: Budget::new(windows),
            transit: Budget::new(transit),
            listings: Budget::new(scaled(20) * stripe as usize),
        }
    }

    /// Whether one of the budgets that tasks wait for has nothing left.
    pub fn is_exhausted(&self) -> bool {
        [&self.tasks, &self.windows, &self.transit].into_iter().any(Budget::is_exhausted)
    }
}
