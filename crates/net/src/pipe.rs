//! An ordered, authenticated stream of frames between two processes, as a machine provides it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use sheaf_core::codec::RunningSums;

use crate::Buffer;

/// The longest head that a frame may have.
pub const MAX_HEAD: usize = 8 << 20;
/// The most bulk data that a frame may have: the widest window.
pub const MAX_BULK: usize = 16 << 20;

/// Where a process listens.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    /// `host:port`. A listener may leave the choice of port to the machine by asking for zero.
    Network(String),
    /// A name of at most 100 bytes that only processes on the same machine can reach. It has one
    /// listener at a time, and is free again as soon as that one is dropped or dies.
    Local(String),
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Network(text) | Self::Local(text)) = self;
        text.fmt(formatter)
    }
}

/// One message.
#[derive(Debug, Clone, Default)]
pub struct Frame {
    /// What it says.
    pub head: Vec<u8>,
    /// The bytes that it carries, which arrive as one string.
    pub bulk: Vec<Bytes>,
    /// The CRC-32C of those, if the sender has it anyway. A wrong one may break the connection.
    pub checksum: Option<u32>,
}

/// Bulk data for a request. Bare bytes convert into it.
#[derive(Default)]
pub struct Bulk {
    /// See [`Frame::bulk`].
    pub parts: Vec<Bytes>,
    /// See [`Frame::checksum`].
    pub checksum: Option<u32>,
    /// Where the reply's bulk data is received, if it has exactly this length. That may go on after
    /// the request has been withdrawn.
    pub reply_into: Option<Buffer>,
    /// Whether the reply's bulk data is needed even to fail a call. It may then use the process's
    /// headroom, so it must be small.
    pub is_reply_vital: bool,
}

impl From<Vec<Bytes>> for Bulk {
    fn from(parts: Vec<Bytes>) -> Self {
        Self { parts, ..Self::default() }
    }
}

impl Frame {
    /// A frame that says `head` and carries `bulk`.
    pub fn new(head: Vec<u8>, bulk: impl Into<Bulk>) -> Self {
        let Bulk { parts, checksum, .. } = bulk.into();
        Self { head, bulk: parts, checksum }
    }

    /// How many bytes it carries.
    pub fn bulk_len(&self) -> usize {
        self.bulk.iter().map(Bytes::len).sum()
    }
}

/// The checksums of bulk data that has been received. It is intact only if they agree.
pub struct Unchecked {
    /// Its sender's CRC-32C.
    pub sent: u32,
    /// Those of the bytes in the receiver's buffer, which were taken while those were in the cache.
    pub found: RunningSums,
}

/// A connection to a process that holds the cluster's key. Dropping both halves closes it.
pub struct Pipe {
    /// The half that sends.
    pub sender: Box<dyn Sender>,
    /// The half that receives.
    pub receiver: Box<dyn Receiver>,
    /// Rises whenever the receiver takes bytes in, so that a slow frame is not taken for silence.
    pub progress: Arc<AtomicU64>,
}

/// The sending half of a [`Pipe`]. After an error or a cancelled call it is of no more use.
#[async_trait]
pub trait Sender: Send {
    /// Sends frames in order, waiting while the other end is not taking them.
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()>;
}

/// The receiving half of a [`Pipe`]. After an error or a cancelled call it is of no more use.
#[async_trait]
pub trait Receiver: Send {
    /// The next frame's head, and the length of its bulk. Both are within their limits.
    async fn head(&mut self) -> io::Result<(Vec<u8>, usize)>;

    /// That frame's bulk, intact. Must be called next, with that length, unless it is zero.
    async fn bulk(&mut self, into: &mut [u8]) -> io::Result<()>;

    /// As [`Self::bulk`], but if this gives checksums, the caller must compare them.
    async fn unchecked_bulk(
        &mut self,
        into: &mut [u8],
        _block: usize,
    ) -> io::Result<Option<Unchecked>> {
        self.bulk(into).await.map(|()| None)
    }

    /// Lets bytes that have arrived go unnoticed for this long, while more are sure to follow.
    fn allow_unread_for(&mut self, _patience: Duration) {}

    /// In place of [`Self::bulk`], passes over that frame's bulk without holding it.
    async fn skip_bulk(&mut self) -> io::Result<()>;
}

/// Takes connections until it is dropped.
#[async_trait]
pub trait Listener: Send {
    /// Where others can dial it.
    fn address(&self) -> Address;

    /// The next connection that has shown the cluster's key. May be cancelled without loss.
    async fn accept(&mut self) -> Pipe;

    /// Completes, with the reason, once it has had to turn away a caller with the key and has let
    /// nobody in for `duration` since.
    fn shut_out(&self, _duration: Duration) -> BoxFuture<'static, String> {
        Box::pin(std::future::pending())
    }
}
