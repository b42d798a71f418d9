//! Finding the server whose disk has held up a save's writes, for its report.
//!
//! Hundreds of writers each see a little of that, and each server sees all of its own. So the servers
//! are asked, beside the sync. Nothing waits for their answers.

use std::time::Duration;

use futures::FutureExt;
use sheaf_core::message::server::TimeWrites;
use sheaf_core::{ServerId, timeouts};
use sheaf_net::JoinHandle;

use crate::attempt::Attempt;

/// The question to each server, of how long it has had an attempt's writes.
pub struct DiskSurvey(Vec<(ServerId, JoinHandle<Option<Duration>>)>);

impl DiskSurvey {
    /// Asks the servers, unless the transfer was too quick for any to have been notably late.
    pub fn begin(attempt: &Attempt) -> Self {
        if attempt.report.phases.transfer < timeouts::NOTABLE_SERVER_LATENESS {
            return Self(Vec::new());
        }
        let context = attempt.context;
        let ask = |server| {
            let servers = context.servers.clone();
            let request = TimeWrites(attempt.id);
            (server, context.host.task(async move { servers.ask(server, request).await }))
        };
        Self(context.cluster.in_service().map(|server| ask(server.id)).collect())
    }

    /// See [`outlier`]. It goes by the servers that have answered so far.
    pub fn slow_disk(&mut self) -> Option<(ServerId, Duration)> {
        let times = self.0.drain(..).filter_map(|(id, time)| Some((time.now_or_never()??, id)));
        outlier(times.collect())
    }
}

/// The server that took longest, and by how much longer than is usual, if that is half as long again.
fn outlier(mut times: Vec<(Duration, ServerId)>) -> Option<(ServerId, Duration)> {
    // A small save uses only some servers.
    times.retain(|(time, _)| !time.is_zero());
    times.sort_unstable();
    let (longest, server) = times.pop()?;
    let (usual, _) = *times.get(times.len() / 2)?;
    (longest.saturating_sub(usual) > usual / 2).then_some((server, longest.saturating_sub(usual)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outlier_of(seconds: &[u64]) -> Option<(u16, u64)> {
        let times = seconds.iter().copied().map(Duration::from_secs).zip((0..).map(ServerId));
        outlier(times.collect()).map(|(server, excess)| (server.0, excess.as_secs()))
    }

    #[test]
    fn a_server_is_named_only_if_it_took_much_longer_than_the_others_that_were_used() {
        assert_eq!(outlier_of(&[2, 9, 3, 2]), Some((1, 7)));
        assert_eq!(outlier_of(&[50, 60, 55]), None);
        assert_eq!(outlier_of(&[0, 0, 0, 5, 6]), None);
    }
}
