//! Logs go to stderr, as `SHEAF_LOG` and `SHEAF_LOG_FORMAT` say.

use std::env;
use std::io::{self, IsTerminal};

use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt, registry};

use crate::metrics::Counting;

pub fn start(default_filter: &str) {
    let filter = env::var("SHEAF_LOG").unwrap_or_else(|_| default_filter.to_owned());
    // A full disk under the log must not take the process down with it.
    let logs = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    // JSON lets a collector parse the log. Nothing was measured. It is off because people read
    // plain lines more easily. Turn it on if a program reads the log. See journal/new-user.md.
    let logs = match env::var("SHEAF_LOG_FORMAT").as_deref() {
        Ok("json") => logs.json().boxed(),
        _ => logs.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    registry().with(logs.with_filter(EnvFilter::new(filter))).with(Counting::layer()).init();
}
