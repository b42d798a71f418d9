//! The local names at which a node's ranks look for their leader.
//!
//! Any user can take such a name, and a forked child can keep one. Ranks then pass on to the next.
//! If they end up at different names, the node has several leaders. That costs memory, and is safe:
//! the root counts ranks, and tells leaders apart by their addresses.

use std::io::{self, ErrorKind};
use std::time::Duration;

use sheaf_core::timeouts;
use sheaf_net::{Address, Host};

/// How many names all the ranks of a node try. A stranger can work those out, so later ones are random.
const SHARED_NAMES: u32 = 4;

/// One rank's place in the series of names.
pub struct LeaderNames {
    name: u128,
    passed: u32,
    /// Since when the name has been taken, and has refused every dial.
    refuses_since: Option<Duration>,
}

impl LeaderNames {
    pub fn new(first: u128) -> Self {
        Self { name: first, passed: 0, refuses_since: None }
    }

    pub fn current(&self) -> Address {
        Address::Local(format!("sheaf-{:032x}", self.name))
    }

    /// To be told of every dial, with its `error` if it failed although the name was taken. Says
    /// whether there is a new name to try.
    pub fn passes_over(&mut self, host: &Host, error: Option<&io::Error>) -> bool {
        let refuses_since = self.refuses_since.take().unwrap_or_else(|| host.now());
        match error.map(io::Error::kind) {
            Some(ErrorKind::PermissionDenied) => {}
            Some(ErrorKind::ConnectionRefused) => {
                if host.now().saturating_sub(refuses_since) < timeouts::NAME_REFUSES {
                    self.refuses_since = Some(refuses_since);
                    return false;
                }
            }
            _ => return false,
        }
        tracing::info!("{} is held by a process that is no leader of this job", self.current());
        self.passed += 1;
        let step = if self.passed < SHARED_NAMES { 1 } else { host.random() };
        self.name = self.name.wrapping_add(step.into());
        true
    }
}
