//! A line in the log for each request, for whoever measures where a call's time goes.

use std::any::type_name;
use std::time::Duration;

use sheaf_core::message::Request;
use tracing::Level;

use super::Link;

// Gives the times of single requests. It is off because a save makes hundreds of them a second on each
// node. Turn it on with `SHEAF_LOG=sheaf_requests=trace`. See journal/where-the-time-goes.md.
const TARGET: &str = "sheaf_requests";

/// Logs a request when it is dropped, so that one which failed or was withdrawn shows too.
pub(super) struct Timing<'a> {
    link: &'a Link,
    kind: &'static str,
    began: Duration,
    bytes: usize,
    is_answered: bool,
}

impl<'a> Timing<'a> {
    /// For a request with so many `bytes` of bulk data. Nothing, unless the log asks for it.
    pub(super) fn begin<R: Request>(link: &'a Link, bytes: usize) -> Option<Self> {
        tracing::enabled!(target: TARGET, Level::TRACE).then(|| {
            let kind = type_name::<R>().rsplit("message::").next().unwrap_or_default();
            Self { link, kind, began: link.0.host.now(), bytes, is_answered: false }
        })
    }

    /// The reply has come, with so many `bytes` of bulk data.
    pub(super) fn note_reply(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.is_answered = true;
    }
}

impl Drop for Timing<'_> {
    fn drop(&mut self) {
        // No `event` field, since the metrics count every line that has one, whether it is logged or not.
        tracing::trace!(
            target: TARGET,
            request = self.kind,
            to = self.link.0.dialled.get(),
            bytes = self.bytes,
            seconds = self.link.0.host.now().saturating_sub(self.began).as_secs_f64(),
            answered = self.is_answered,
        );
    }
}
