//! The stage between taking a window and protecting it: [compressing](sheaf_core::encoded) it, if that is wanted.
//!
//! A window is encoded in its own memory, by the task that holds it. So it needs no more room than a plain one,
//! and uses the core of whichever rank or aggregator has its bytes. Every [`SegmentReader`](crate::SegmentReader)
//! decodes, so no reader needs to know.

mod blocks;
mod pacing;
mod planes;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf_core::SheafError;
use sheaf_core::encoded::{Compression, Encoded};
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, Segment};
use sheaf_net::Host;

pub(crate) use self::blocks::encode_again;
use self::blocks::{Shrunk, block_length, encode_in_place};
pub use self::blocks::{encoded_footprint, read_encoded};
use self::pacing::{Advice, LOOK_EVERY, Pacing};
use self::planes::{Aim, Compressor};
use crate::{SegmentWriter, Window};

static THREADS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Tells this thread's clocks from those of the others that share an encoder.
    static THREAD: u64 = THREADS.fetch_add(1, Relaxed);
}

/// Stores windows, and compresses them as a save has asked. Its clones share what they learn.
#[derive(Clone)]
pub struct Encoder {
    host: Host,
    compression: Compression,
    pacing: Arc<Mutex<Pacing>>,
}

/// Tells the pacing how long a write took, also if it is abandoned.
struct TimedWrite<'a> {
    encoder: &'a Encoder,
    stored: u64,
}

impl Drop for TimedWrite<'_> {
    fn drop(&mut self) {
        self.encoder.pacing.lock().end_write(self.encoder.host.now(), self.stored);
    }
}

impl Encoder {
    /// One that compresses nothing. Keep it from save to save, so that each starts with what the last has learnt.
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), compression: Compression::Off, pacing: Arc::default() }
    }

    /// The same encoder, for a save that asks for this `compression`. In a flat image that must be off.
    pub fn with(&self, compression: Compression) -> Self {
        Self { compression, ..self.clone() }
    }

    /// As [`SegmentWriter::put_window`].
    pub async fn put_window(
        &self,
        writer: &dyn SegmentWriter,
        extents: &Extents,
        window: impl Into<Window>,
    ) -> Result<Blob, SheafError> {
        let mut window = window.into();
        let mut shrunk = None;
        if self.should_encode(&window, writer.stripe())? {
            shrunk = self.encode(window.bytes().await?, writer.stripe());
        }
        let mut timed = self.time_write();
        let data = match (window, shrunk) {
            (Window::Untaken(window), _) => writer.put_untaken(extents, &window).await?,
            (Window::Taken(window, _room), None) => {
                writer.put_window(extents, window.freeze()).await?
            }
            (Window::Taken(window, _room), Some(Shrunk { blocks, length })) => {
                let stored = writer.put(window.freeze().slice(..length)).await?;
                Blob::Encoded(Box::new(Encoded { blocks, stored }))
            }
        };
        timed.stored = data.stored().length();
        Ok(data)
    }

    /// As [`SegmentWriter::finish`]. The time that this takes is storage's too.
    pub async fn finish(
        &self,
        writer: &dyn SegmentWriter,
        entries: &[Entry],
    ) -> Result<Arc<Segment>, SheafError> {
        let _timed = self.time_write();
        let mut finish = pin!(writer.finish(entries, &[]));
        if self.compression != Compression::Auto {
            return finish.await;
        }
        if let Some(segment) = self.host.timeout(LOOK_EVERY, &mut finish).await {
            return segment;
        }
        let began = self.host.now();
        let before = self.host.idle_time();
        let segment = finish.await;
        let idle = self.host.idle_time().of_cores.saturating_sub(before.of_cores);
        self.pacing.lock().note_long_sync(idle, self.host.now().saturating_sub(began));
        segment
    }

    fn aim(&self) -> Aim {
        if self.compression == Compression::On { Aim::Size } else { Aim::Speed }
    }

    fn time_write(&self) -> TimedWrite<'_> {
        self.pacing.lock().begin_write(self.host.now());
        TimedWrite { encoder: self, stored: 0 }
    }

    fn encode(&self, window: &mut [u8], stripe: u64) -> Option<Shrunk> {
        let began = self.host.now();
        // Memory is asked for before any byte changes, so without it the window is stored as it is.
        let shrunk = encode_in_place(window, stripe, self.aim()).ok().flatten();
        let stored = shrunk.as_ref().map_or(window.len(), |shrunk| shrunk.length);
        self.pacing.lock().note_encoded(
            window.len(),
            stored,
            self.host.now().saturating_sub(began),
            stripe,
        );
        shrunk
    }

    fn should_encode(&self, window: &Window, stripe: u64) -> Result<bool, SheafError> {
        let length = window.length() as u64;
        if length == 0 || self.compression != Compression::Auto {
            return Ok(length > 0 && self.compression == Compression::On);
        }
        let thread = THREAD.with(|number| *number);
        loop {
            let advice = self.pacing.lock().advise(self.host.now(), thread, length);
            match advice {
                Advice::Skip => return Ok(false),
                Advice::Encode => return Ok(true),
                Advice::Probe => self.probe(&window.middle(block_length(stripe))?, stripe),
                Advice::Look => {
                    let idle = self.host.idle_time();
                    self.pacing.lock().note_look(self.host.now(), thread, idle);
                }
            }
        }
    }

    /// Finds what encoding would do to a `block` of a window.
    fn probe(&self, block: &[u8], stripe: u64) {
        let length = block.len();
        let mut compressor = Compressor::new(length, self.aim()).ok();
        let began = self.host.now();
        let stored =
            compressor.as_mut().and_then(|it| it.compress(block)).map_or(length, <[u8]>::len);
        self.pacing.lock().note_encoded(
            length,
            stored,
            self.host.now().saturating_sub(began),
            stripe,
        );
    }
}
