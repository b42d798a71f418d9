//! A link's outbox, and the task that empties it into the pipe.
//!
//! Frames leave in the order in which they were posted. Posting never waits: the memory of a frame
//! is bounded by whoever made it, whose permit is kept until the frame has been sent.

use std::io::{self, ErrorKind};

use sheaf_core::timeouts;

use super::{Label, Link, LinkError};
use crate::{Frame, Permit, Sender};

/// Frames are sent together until they reach this many bytes.
const BATCH_BYTES: usize = 256 << 10;

pub struct Outgoing {
    label: Label,
    frame: Frame,
    permit: Option<Permit>,
}

impl Outgoing {
    pub fn is_request(&self, wanted: u64) -> bool {
        matches!(self.label, Label::Request { id, .. } if id == wanted)
    }
}

#[derive(Default)]
struct Batch {
    frames: Vec<Frame>,
    permits: Vec<Permit>,
    /// Whether it has more than pings and pongs.
    has_message: bool,
}

impl Link {
    /// Queues a frame, unless the link is closed.
    pub(super) fn post(&self, label: Label, mut frame: Frame, permit: Option<Permit>) {
        label.attach(&mut frame.head);
        let mut state = self.0.state.lock();
        // Any frame that is already waiting will show that we are alive.
        let is_needless = label.is_sign_of_life() && !state.outbox.is_empty();
        if !state.closed && !is_needless {
            state.outbox.push_back(Outgoing { label, frame, permit });
            self.0.outbox_filled.notify_one();
        }
    }

    /// Queues a frame that is only a label.
    pub(super) fn signal(&self, label: Label) {
        self.post(label, Frame::default(), None);
    }

    pub(super) async fn send_all(self, mut sender: Box<dyn Sender>) -> Result<(), LinkError> {
        loop {
            let Batch { frames, permits: _permits, has_message } = self.next_batch();
            if frames.is_empty() {
                self.0.outbox_filled.notified().await;
            } else {
                // A peer that stops reading must not hold our buffers for ever.
                let _keep_alive = has_message.then(|| self.keep_alive());
                let sent = sender.send(frames).await;
                // The other end may have answered before it went, as to a rank that was paused. If a
                // ping closed the link now, that answer would be lost, although it has arrived.
                let kind = sent.as_ref().err().map(io::Error::kind);
                if matches!(kind, Some(ErrorKind::BrokenPipe | ErrorKind::ConnectionReset)) {
                    self.0.host.sleep(timeouts::LINK_DRAIN).await;
                }
                sent?;
            }
        }
    }

    fn next_batch(&self) -> Batch {
        let (mut state, mut batch, mut bytes) = (self.0.state.lock(), Batch::default(), 0);
        while bytes < BATCH_BYTES
            && let Some(Outgoing { label, frame, permit }) = state.outbox.pop_front()
        {
            state.spoke = true;
            bytes += frame.head.len() + frame.bulk_len();
            batch.has_message |= !label.is_sign_of_life();
            batch.frames.push(frame);
            batch.permits.extend(permit);
        }
        batch
    }
}
