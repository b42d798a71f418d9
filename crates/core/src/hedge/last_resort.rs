//! How long reads wait for a server that is down, while others need the memory that they hold.
//!
//! Such a server is still worth asking: it may be back, or part of its hung disk may work. But a
//! wait for each read would add up over a queue of them. So all reads share one short wait, and
//! after it they fail at once, until the next is due or the server has answered.

use std::time::Duration;

use crate::{Cluster, timeouts};

/// The reads of one server that is down, in one process.
#[derive(Debug, Default)]
pub struct LastResort {
    /// When the last wait began, unless a read has been answered since.
    began: Option<Duration>,
    /// Whether a read has waited its whole time in vain, and none has been answered since.
    is_unanswered: bool,
}

impl LastResort {
    /// For how long a read may wait from `now` on.
    pub fn patience(&mut self, cluster: &Cluster, now: Duration) -> Duration {
        self.began.take_if(|began| now >= *began + timeouts::last_resort_interval(cluster));
        let began = *self.began.get_or_insert(now);
        (began + timeouts::last_resort_wait(cluster)).saturating_sub(now)
    }

    /// Notes that the server has answered a read.
    pub fn answered(&mut self) {
        *self = Self::default();
    }

    /// Notes that a read has waited its whole time in vain.
    pub fn missed(&mut self) {
        self.is_unanswered = true;
    }

    /// Whether a read has [missed](Self::missed), and none has been answered since.
    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience_at(reads: &mut LastResort, millis: u64) -> u128 {
        reads.patience(&Cluster::default(), Duration::from_millis(millis)).as_millis()
    }

    #[test]
    fn reads_share_one_wait_in_each_interval() {
        let mut reads = LastResort::default();
        let waits = [0, 200, 500, 3999, 4000].map(|at| patience_at(&mut reads, at));
        assert_eq!(waits, [500, 300, 0, 0, 500]);
    }

    #[test]
    fn a_server_that_answers_is_waited_for_afresh() {
        let mut reads = LastResort::default();
        patience_at(&mut reads, 0);
        reads.answered();
        assert_eq!(patience_at(&mut reads, 600), 500);
    }
}
