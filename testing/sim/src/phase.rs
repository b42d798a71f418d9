//! When faults may begin, and when they must end.

use sheaf_net::Watched;

/// How many faults a simulation waits to inject, at most.
pub const FAULT_COUNTS: [usize; 9] = [0, 1, 2, 3, 4, 6, 8, 12, 20];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Injecting,
    /// No new fault begins.
    Ending,
    /// The faults in progress end early.
    Healing,
}

pub struct CurrentPhase(Watched<Phase>);

impl CurrentPhase {
    pub fn new() -> Self {
        Self(Watched::new(Phase::Injecting))
    }

    pub fn enter(&self, phase: Phase) {
        self.0.update(|current| *current = phase);
    }

    /// Runs `future`, but drops it and returns `None` once `phase` has begun.
    pub async fn before<T>(&self, phase: Phase, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.0.wait_until(|current| *current >= phase) => None,
            output = future => Some(output),
        }
    }
}
