//! Keeping out of the application's signals: none is handled on our threads, or caused by us.

use std::io;

use nix::sys::signal::Signal::{SIGBUS, SIGFPE, SIGILL, SIGPIPE, SIGSEGV, SIGSYS};
use nix::sys::signal::{SigSet, SigmaskHow};

use super::sys;
use crate::MaskedTraps;

/// Leaves signals to the application's threads, except those that this thread would itself cause.
/// Its floating-point arithmetic causes none.
pub fn block_signals() {
    std::mem::forget(MaskedTraps::begin());
    let mut signals = SigSet::all();
    [SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGSYS].into_iter().for_each(|fault| signals.remove(fault));
    signals.thread_block().ok();
}

/// Standard error, for a library in a program that may die of `SIGPIPE`.
pub struct GuestStderr;

impl io::Write for GuestStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sigpipe = SigSet::from(SIGPIPE);
        let before = sigpipe.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        let written = io::stderr().write(bytes);
        if written.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            // The signal is pending, and would strike as soon as it is unblocked.
            sys::discard_pending(&sigpipe);
        }
        before.thread_set_mask()?;
        written
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
