//! How far some work has come, and whether it is still wanted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;

use crate::show::{self, Size};

/// A batch job's log gets a line so often, in place of a bar.
const LINE_EVERY: Duration = Duration::from_secs(30);

/// What one rank's threads have done.
#[derive(Default)]
pub struct Progress {
    pub done: AtomicU64,
    pub total: AtomicU64,
    is_given_up: AtomicBool,
}

impl Progress {
    pub fn add(&self, bytes: u64) {
        self.done.fetch_add(bytes, Relaxed);
    }

    pub fn give_up(&self) {
        self.is_given_up.store(true, Relaxed);
    }

    /// Fails once the work has been given up. Whoever did that has the reason.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.is_given_up.load(Relaxed), "the work was given up");
        Ok(())
    }
}

/// Shows progress on standard error.
pub struct Display<'a> {
    doing: &'a str,
    bar: Option<ProgressBar>,
    last_line: Instant,
}

impl<'a> Display<'a> {
    pub fn new(doing: &'a str) -> Self {
        Self { doing, bar: None, last_line: Instant::now() }
    }

    /// Work without a `total` does not say how far it has come.
    pub fn show(&mut self, done: u64, total: u64) {
        let doing = self.doing;
        let start = || if total == 0 { show::spinner(doing) } else { show::bar(doing, total) };
        let bar = self.bar.get_or_insert_with(start);
        bar.set_length(total);
        bar.set_position(done.min(total));
        if bar.is_hidden() && total > 0 && self.last_line.elapsed() >= LINE_EVERY {
            show::remark(format_args!("{doing}: {} of {}", Size(done.min(total)), Size(total)));
            self.last_line = Instant::now();
        }
    }
}
