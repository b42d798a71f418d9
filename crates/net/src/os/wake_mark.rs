//! How many bytes a TCP socket must hold before its reader is woken.
//!
//! A stripe arrives in packets of at most 64 KiB, and waking for each costs more than copying it. So a reader
//! that awaits a long run of bytes sleeps until many are there. See journal/processor-time.md.

use std::io;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use socket2::Socket;
use tokio::time::{Sleep, sleep};

use super::sys;

/// A read this long must be for bytes that the other end is sure to send, and not for reading ahead.
pub const LONG_READ: usize = 96 << 10;
/// With a whole stripe as the mark, a restart waited in TCP under BBR, and took a third longer. The kernel also
/// makes room for as many bytes as the mark, and no budget knows of those.
const HIGHEST: usize = 256 << 10;
/// The mark of a new socket, which is any byte at all.
const ANY: usize = 1;

/// The mark of one socket, which has one reader.
pub struct WakeMark {
    bytes: usize,
    /// How long a long read waits for all its bytes, before it takes what there is.
    pub patience: Duration,
    /// Runs while a long read waits.
    timer: Option<Pin<Box<Sleep>>>,
}

impl WakeMark {
    pub fn new() -> Self {
        Self { bytes: ANY, patience: Duration::ZERO, timer: None }
    }

    /// Must be called before each wait for `wanted` bytes. A mark that was left high would hide a short frame.
    pub fn set(&mut self, socket: &Socket, wanted: usize, context: &mut Context) -> io::Result<()> {
        let waits_for_all = wanted >= LONG_READ && !self.has_waited_too_long(context);
        let bytes = if waits_for_all { wanted.min(HIGHEST) } else { ANY };
        if bytes != self.bytes {
            // This also wakes the reader, if the socket holds as much already.
            sys::set_low_water_mark(socket, bytes)?;
            self.bytes = bytes;
        }
        Ok(())
    }

    /// Some bytes have been read.
    pub fn note_read(&mut self) {
        self.timer = None;
    }

    /// On a slow network the link must still see bytes arrive, or it would close for silence.
    fn has_waited_too_long(&mut self, context: &mut Context) -> bool {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(self.patience)));
        timer.as_mut().poll(context).is_ready()
    }
}
