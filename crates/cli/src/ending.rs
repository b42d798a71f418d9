//! Doing a last piece of work when a signal ends the process.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

use crate::sys::is_ignored;

/// From now on, `work` is done before one of `signals` ends the process. A file system that hangs must not
/// keep it alive, so that gets only so much `patience`.
pub fn before_ending(
    signals: &[i32],
    patience: Duration,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let mut signals = Signals::new(signals.iter().filter(|signal| !is_ignored(**signal)))?;
    let end_on_signal = move || {
        let Some(signal) = signals.forever().next() else { return };
        let (done, ended) = mpsc::channel();
        let work = move || {
            work();
            done.send(()).ok();
        };
        if thread::Builder::new().spawn(work).is_ok() {
            ended.recv_timeout(patience).ok();
        }
        emulate_default_handler(signal).ok();
    };
    thread::Builder::new().spawn(end_on_signal).map(drop)
}
