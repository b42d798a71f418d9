//! Logs go to stderr, as `SHEAF_LOG` and `SHEAF_LOG_FORMAT` say.

use std::env;
use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

pub fn start(default_filter: &str) {
    let filter = env::var("SHEAF_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    // A full disk under the log must not take the process down with it.
    let logs = logs.with_writer(io::stderr).log_internal_errors(false);
    match env::var("SHEAF_LOG_FORMAT").as_deref() {
        Ok("json") => logs.json().init(),
        _ => logs.with_ansi(io::stderr().is_terminal()).init(),
    }
}
