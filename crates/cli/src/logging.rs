//! Logs go to stderr, as `SHEAF_LOG` and `SHEAF_LOG_FORMAT` say.

use std::io::{self, IsTerminal};

use sheaf_net::os::variables::{self, LogFilter, environment};
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::layer::Context;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Layer, Registry, fmt, registry};

use crate::metrics::events::Counting;

pub fn start(default_level: &str) {
    let LogFilter { level, modules } = variables::log_filter();
    let level = level.map_or_else(|| default_level.to_owned(), |level| level.to_string());
    let filter = [vec![level], modules].concat().join(",");
    // A full disk under the log must not take the process down with it.
    let logs = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    // JSON lets a collector parse the log. Nothing was measured. It is off because people read
    // plain lines more easily. Turn it on if a program reads the log. See journal/new-user.md.
    let logs = match variables::logs_json(&environment) {
        Ok(Some(true)) => logs.json().boxed(),
        _ => logs.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    subscriber(&filter, logs).init();
    variables::warn_of_ignored();
}

/// Counts all events, and gives `logs` those that pass the `filter`.
fn subscriber(filter: &str, logs: impl Layer<Registry>) -> impl Subscriber {
    registry().with(logs).with(Gate(EnvFilter::new(filter)))
}

/// Counts an event, and then filters it.
///
/// A filter for each layer, by `with_filter`, loses events. It leaves its answer in the thread for the
/// event that should follow. After `tracing::enabled!` none does, and the next one gets that answer.
struct Gate(EnvFilter);

impl<S: Subscriber> Layer<S> for Gate {
    fn register_callsite(&self, site: &'static Metadata<'static>) -> Interest {
        match Counting::concerns(site) {
            true => Interest::always(),
            false => Layer::<S>::register_callsite(&self.0, site),
        }
    }

    fn enabled(&self, site: &Metadata<'_>, context: Context<'_, S>) -> bool {
        Counting::concerns(site) || self.0.enabled(site, context)
    }

    fn event_enabled(&self, event: &Event<'_>, context: Context<'_, S>) -> bool {
        event.record(&mut Counting);
        self.0.enabled(event.metadata(), context)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tracing::{Dispatch, Level};

    use super::*;
    use crate::metrics::events::count;

    #[test]
    fn no_event_is_lost_after_a_question_about_another() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let logs = fmt::layer().with_writer(file.reopen().unwrap());
        // With two that disagree, each question reaches the subscriber. So does one that a thread
        // asks while another asks it for the first time.
        let _other = Dispatch::new(registry());
        tracing::subscriber::with_default(subscriber("info", logs), || {
            tracing::enabled!(Level::TRACE);
            tracing::info!(event = "logged_in_a_test");
            tracing::debug!(event = "unlogged_in_a_test");
        });
        let log = fs::read_to_string(file.path()).unwrap();
        assert!(log.contains("logged_in_a_test") && !log.contains("unlogged"), "{log}");
        assert_eq!(["logged_in_a_test", "unlogged_in_a_test"].map(count), [1, 1]);
    }
}
