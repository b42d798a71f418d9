//! The sending half of a connection. It holds no memory between calls.

use std::collections::VecDeque;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use super::frame::{CLEAR_MARK, Preamble, Protection};
use super::socket::Stream;
use super::tls::Tls;
use crate::{Frame, Sender};

/// The most bytes that are sealed before they are written. Their copy is charged to no budget.
const BURST: usize = 64 << 10;

/// A stretch of the bytes to send.
enum Part {
    Secret(Bytes),
    Clear(Bytes),
}

pub struct FrameWriter {
    pub stream: Stream,
    pub tls: Tls,
    pub protection: Protection,
}

impl FrameWriter {
    /// Sends what TLS has to say for itself.
    pub async fn flush(&self) -> io::Result<()> {
        self.stream.write_all(&[self.tls.own_records()?]).await
    }

    fn lay_out(&self, frames: Vec<Frame>) -> io::Result<VecDeque<Part>> {
        let mut parts = VecDeque::new();
        for frame in frames {
            let preamble = Preamble::describe(&frame, self.protection)?;
            parts.extend([preamble.encode(), frame.head.into()].map(Part::Secret));
            if self.protection == Protection::Sealed {
                parts.extend(frame.bulk.into_iter().map(Part::Secret));
            } else if preamble.bulk_length > 0 {
                parts.push_back(Part::Clear(Bytes::from_static(&[CLEAR_MARK])));
                parts.extend(frame.bulk.into_iter().map(Part::Clear));
            }
        }
        Ok(parts)
    }

    /// Takes the next parts, as they go on the wire. Neighbouring secrets share records.
    fn next_burst(&self, parts: &mut VecDeque<Part>) -> io::Result<Vec<Bytes>> {
        let (mut burst, mut room) = (Vec::new(), BURST);
        while room > 0
            && let Some(part) = parts.front_mut()
        {
            if let Part::Clear(bytes) = part {
                burst.push(std::mem::take(bytes));
                parts.pop_front();
            } else {
                burst.push(self.tls.seal(&take_secrets(parts, &mut room))?);
            }
        }
        Ok(burst)
    }
}

/// Takes secrets from the front of `parts` for as long as there is `room`, which it uses up.
fn take_secrets(parts: &mut VecDeque<Part>, room: &mut usize) -> Vec<Bytes> {
    let mut secrets = Vec::new();
    while *room > 0
        && let Some(Part::Secret(bytes)) = parts.front_mut()
    {
        let length = bytes.len().min(*room);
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
