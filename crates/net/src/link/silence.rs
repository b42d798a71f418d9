//! Noticing that the other end has stopped, when its connection has not closed.
//!
//! - A link is *engaged* while either end waits for anything on it. An engaged link sends pings,
//!   and closes if it hears nothing for too long. An idle link costs nothing.
//! - Silence is counted in ticks that this process was awake to see. So a process that is paused
//!   and resumed does not blame its peers for the time that it missed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use sheaf_core::timeouts;

use super::{Label, Link, LinkError};

/// Keeps a link engaged until it is dropped.
pub struct KeepAlive(Link);

impl Drop for KeepAlive {
    fn drop(&mut self) {
        self.0.0.state.lock().keep_alives -= 1;
    }
}

impl Link {
    /// Keeps the link engaged, so that it closes if the other end falls silent.
    pub fn keep_alive(&self) -> KeepAlive {
        let mut state = self.0.state.lock();
        state.keep_alives += 1;
        if state.keep_alives == 1 {
            self.0.engaged.notify_waiters();
        }
        KeepAlive(self.clone())
    }

    pub(super) async fn watch_for_silence(
        self,
        progress: Arc<AtomicU64>,
        silence: Duration,
    ) -> Result<(), LinkError> {
        let (tick, mut quiet) = (timeouts::link_tick(silence), Duration::ZERO);
        while quiet + tick / 2 < silence {
            let engaged = self.0.engaged.notified();
            if self.0.state.lock().keep_alives == 0 {
                engaged.await;
            }
            let before = progress.load(Relaxed);
            self.0.host.sleep(tick).await;
            let (engaged, spoke) = {
                let mut state = self.0.state.lock();
                (state.keep_alives > 0, std::mem::take(&mut state.spoke))
            };
            let heard = progress.load(Relaxed) != before || self.0.admitting.load(Relaxed);
            quiet = if heard || !engaged { Duration::ZERO } else { quiet + tick };
            if engaged && !(heard && spoke) {
                self.signal(Label::Ping);
            }
        }
        Err(LinkError::Silent(silence))
    }
}
