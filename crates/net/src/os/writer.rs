//! The sending half of a connection. It holds no memory between calls.

use std::collections::VecDeque;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use super::frame::{BULK_MARK, Preamble, Protection};
use super::sealing::{BulkCipher, UnsentBulk};
use super::socket::Stream;
use super::tls::Tls;
use crate::{Frame, Sender};

/// About the most bytes that are encrypted before they are written. Their copy is charged to no budget.
const BURST: usize = 64 << 10;
/// What one record of TLS carries. Each has a block of its own, so small that a full heap's reserve serves it.
const RECORD: usize = 16 << 10;

/// A stretch of the bytes to send.
enum Part {
    Secret(Bytes),
    Clear(Bytes),
    Sealed(UnsentBulk),
}

pub struct FrameWriter {
    stream: Stream,
    pub tls: Tls,
    pub protection: Protection,
    sealer: BulkCipher,
}

impl FrameWriter {
    /// The only writer that `tls` may have.
    pub fn new(stream: Stream, tls: Tls, protection: Protection) -> Self {
        Self { sealer: tls.sealer(), stream, tls, protection }
    }

    /// Sends TLS's own pending records.
    pub async fn flush(&self) -> io::Result<()> {
        self.stream.write_all(&[self.tls.own_records()?], false).await
    }

    fn lay_out(&self, frames: Vec<Frame>) -> io::Result<VecDeque<Part>> {
        let mut parts = VecDeque::new();
        for frame in frames {
            let preamble = Preamble::describe(&frame, self.protection)?;
            // No part may be empty, or the write before it would wait for bytes that never follow.
            let secrets = [preamble.encode(), frame.head.into()];
            parts.extend(secrets.into_iter().filter(|part| !part.is_empty()).map(Part::Secret));
            if preamble.bulk_length == 0 {
                continue;
            }
            parts.push_back(Part::Clear(Bytes::from_static(&[BULK_MARK])));
            if self.protection == Protection::Encrypted {
                parts.push_back(Part::Sealed(UnsentBulk::new(frame.bulk, frame.checksum)));
            } else {
                let bulk = frame.bulk.into_iter().filter(|part| !part.is_empty());
                parts.extend(bulk.map(Part::Clear));
            }
        }
        Ok(parts)
    }

    /// Takes the next parts, as they go on the wire. Neighbouring parts that go through TLS share records.
    fn next_burst(&mut self, parts: &mut VecDeque<Part>) -> io::Result<Vec<Bytes>> {
        let (mut burst, mut room) = (Vec::new(), BURST);
        while room > 0
            && let Some(part) = parts.front_mut()
        {
            match part {
                Part::Secret(_) => burst.push(self.tls.encrypt(&take_plaintext(parts, &mut room))?),
                Part::Clear(bytes) => {
                    burst.push(std::mem::take(bytes));
                    parts.pop_front();
                }
                Part::Sealed(bulk) => {
                    room = room.saturating_sub(bulk.seal_next(&mut self.sealer, &mut burst)?);
                    if bulk.is_done() {
                        parts.pop_front();
                    }
                }
            }
        }
        Ok(burst)
    }
}

/// Takes the bytes for one record from the front of `parts` for as long as there is `room`, which it uses up.
fn take_plaintext(parts: &mut VecDeque<Part>, room: &mut usize) -> Vec<Bytes> {
    let mut secrets = Vec::new();
    let kept = room.saturating_sub(RECORD);
    while *room > kept
        && let Some(Part::Secret(bytes)) = parts.front_mut()
    {
        let length = bytes.len().min(*room - kept);
        *room -= length;
        secrets.push(bytes.split_to(length));
        if bytes.is_empty() {
            parts.pop_front();
        }
    }
    secrets
}

#[async_trait]
impl Sender for FrameWriter {
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()> {
        let mut parts = self.lay_out(frames)?;
        while !parts.is_empty() {
            let burst = self.next_burst(&mut parts)?;
            self.stream.write_all(&burst, !parts.is_empty()).await?;
        }
        Ok(())
    }
}
