//! Logs go to stderr, as `SHEAF_LOG` and `SHEAF_LOG_FORMAT` say.

use std::io::{self, IsTerminal};

use sheaf_net::os::variables::{self, LogFilter, environment};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt, registry};

use crate::metrics::Counting;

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
    registry().with(logs.with_filter(EnvFilter::new(filter))).with(Counting::layer()).init();
    variables::warn_of_ignored();
}
