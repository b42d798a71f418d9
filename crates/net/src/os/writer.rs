//! The sending half of a connection. It holds no memory between calls.

use std::collections::VecDeque;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use super::frame::{CLEAR_MARK, Preamble, Protection};
use super::socket::Stream;
use super::tls::Tls;
use crate::{Frame, Sender};

/// The most bytes that are encrypted before they are written. Their copy is charged to no budget.
const BURST: usize = 64 << 10;
/// What one record of TLS carries. Each has a block of its own, so small that a full heap's reserve serves it.
const RECORD: usize = 16 << 10;

/// A stretch of the bytes to send.
enum Chunk {
    Secret(Bytes),
    Clear(Bytes),
}

pub struct FrameWriter {
    pub stream: Stream,
    pub tls: Tls,
    pub protection: Protection,
}

impl FrameWriter {
    /// Sends TLS's own pending records.
    pub async fn flush(&self) -> io::Result<()> {
        self.stream.write_all(&[self.tls.own_records()?]).await
    }

    fn lay_out(&self, frames: Vec<Frame>) -> io::Result<VecDeque<Chunk>> {
        let mut parts = VecDeque::new();
        for frame in frames {
            let preamble = Preamble::describe(&frame, self.protection)?;
            parts.extend([preamble.encode(), frame.head.into()].map(Chunk::Secret));
            if self.protection == Protection::Encrypted {
                parts.extend(frame.bulk.into_iter().map(Chunk::Secret));
            } else if preamble.bulk_length > 0 {
                parts.push_back(Chunk::Clear(Bytes::from_static(&[CLEAR_MARK])));
                parts.extend(frame.bulk.into_iter().map(Chunk::Clear));
            }
        }
        Ok(parts)
    }

    /// Takes the next parts, as they go on the wire. Neighbouring parts that are encrypted share records.
    fn next_burst(&self, parts: &mut VecDeque<Chunk>) -> io::Result<Vec<Bytes>> {
        let (mut burst, mut room) = (Vec::new(), BURST);
        while room > 0
            && let Some(part) = parts.front_mut()
        {
            if let Chunk::Clear(bytes) = part {
                burst.push(std::mem::take(bytes));
                parts.pop_front();
            } else {
                burst.push(self.tls.encrypt(&take_plaintext(parts, &mut room))?);
            }
        }
        Ok(burst)
    }
}

/// Takes the bytes for one record from the front of `parts` for as long as there is `room`, which it uses up.
fn take_plaintext(parts: &mut VecDeque<Chunk>, room: &mut usize) -> Vec<Bytes> {
    let mut secrets = Vec::new();
    let kept = room.saturating_sub(RECORD);
    while *room > kept
        && let Some(Chunk::Secret(bytes)) = parts.front_mut()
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
            self.stream.write_all(&self.next_burst(&mut parts)?).await?;
        }
        Ok(())
    }
}
