//! What the library says on standard error. It never writes to standard output.

use std::io::{self, IsTerminal};

use sheaf_core::{Cluster, Outcome, Rank, SheafError, Status, timeouts};
use sheaf_net::os::{GuestStderr, variables};
use tracing::level_filters::LevelFilter;

use crate::Settings;

/// Logs on standard error at the level in `SHEAF_LOG`, unless there is a subscriber already. A
/// program in another language has no subscriber, and must still be told why a rank is waiting.
pub fn log_to_stderr() {
    let writer = || {
        crate::exiting::note_logging();
        GuestStderr
    };
    let level = variables::log_filter().level;
    let subscriber = tracing_subscriber::fmt().with_ansi(io::stderr().is_terminal());
    let subscriber = subscriber.with_writer(writer).log_internal_errors(false);
    subscriber.with_max_level(level.unwrap_or(LevelFilter::WARN)).try_init().ok();
}

/// Logs a call's error once for the whole job. [`Status::NotCommitted`] is not logged, because
/// every first run begins by finding no checkpoint.
pub(crate) fn log_error(rank: Rank, outcome: &Outcome) {
    let is_news = |error: &&SheafError| rank == Rank(0) && error.status != Status::NotCommitted;
    outcome.as_ref().err().filter(is_news).inspect(|error| tracing::error!("{error}"));
}

/// Warns once for the whole job if its lease is too short. Rank zero does, because it coordinates,
/// and so it is its silence that sets the lease.
pub(crate) fn warn_of_short_lease(cluster: &Cluster, settings: &Settings) {
    let Settings { rank, silence, .. } = *settings;
    if rank == Rank(0) && timeouts::is_lease_too_short(cluster, silence) {
        let (lease, suspect_after) = (timeouts::lease(silence), timeouts::suspect_after(cluster));
        tracing::warn!(
            event = "short_lease",
            "SHEAF_SILENCE ({silence:?}) gives each call a lease of {lease:?}, which is shorter than \
             the cluster's suspect_after ({suspect_after:?}). If a pause or a slow network delays \
             its renewal for that long, this job is taken for dead, and its calls fail with \
             SHEAF_PEER_LOST. Committed checkpoints are safe. Raise SHEAF_SILENCE"
        );
    }
}
