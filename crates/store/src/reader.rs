//! Stripes become bytes again, from parity where need be.
//!
//! Every read names the checksum that the index has for its stripe, and the server refuses if it
//! holds anything else. So a server with an old or wrong disk can fail a read, but not falsify it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use sheaf_core::image::{Blob, Entry, Group};
use sheaf_core::message::server::{Read, ServerError};
use sheaf_core::{ByteRange, ObjectId, ServerId, SheafError, Status};
use sheaf_net::{Buffer, Bulk};

use crate::group::{GroupRead, Miss, cut, data_lengths};
use crate::{SegmentReader, Servers};

/// Reads blobs.
pub struct Reader {
    pub(crate) servers: Arc<Servers>,
    suspects: BTreeSet<ServerId>,
    traffic: AtomicU64,
}

impl Reader {
    /// A reader that asks `suspects`, like servers that are down, only as a last resort.
    pub fn new(servers: &Arc<Servers>, suspects: BTreeSet<ServerId>) -> Self {
        Self { servers: servers.clone(), suspects, traffic: AtomicU64::new(0) }
    }

    /// The bytes of `blob` in `range`, in order, in several chunks.
    pub async fn read(&self, blob: &Blob, range: ByteRange) -> Result<Vec<Bytes>, SheafError> {
        self.read_into(blob, range, None).await
    }

    /// As [`Self::read`]. What comes straight from a server is received into its part of `place`.
    async fn read_into(
        &self,
        blob: &Blob,
        range: ByteRange,
        mut place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        let Blob::Groups(groups) = blob else {
            return Err(Status::Corrupt.because("an index names bytes that no server can have"));
        };
        let mut chunks = Vec::new();
        for (group, range) in cut(groups.iter().map(|group| group.length.into()), range) {
            let read = GroupRead::new(self, &groups[group]).making_room();
            read.direct_into(range, &mut place);
            chunks.extend(read.data(range).await?);
        }
        Ok(chunks)
    }

    /// Checks that each server has, for its stripe of `blob`, the checksum that the index has.
    pub async fn mismatches(&self, blob: &Blob) -> Vec<(ServerId, ObjectId)> {
        let mut mismatches = Vec::new();
        for group in blob.groups() {
            let reachable =
                (0..group.stripes.len()).filter(|index| !self.is_suspect(group, *index));
            let check = |index| {
                self.fetch(group, index, ByteRange::at(0, 1), None).map(move |read| (index, read))
            };
            for (index, read) in join_all(reachable.map(check)).await {
                let stripe = group.stripes[index];
                mismatches.extend(read.is_err().then_some((stripe.server, stripe.object)));
            }
        }
        mismatches
    }

    pub(crate) fn is_suspect(&self, group: &Group, index: usize) -> bool {
        let server = group.stripes[index].server;
        self.suspects.contains(&server) || self.servers.is_down(server)
    }

    /// What one server stores of a band of one stripe. That is less where the stripe is short.
    pub(crate) async fn fetch(
        &self,
        group: &Group,
        index: usize,
        band: ByteRange,
        reply_into: Option<Buffer>,
    ) -> Result<Bytes, Miss> {
        let Some(band) = band.intersect(ByteRange::at(0, group.stored_length(index))) else {
            return Ok(Bytes::new());
        };
        let stripe = group.stripes[index];
        let offset = u64::from(stripe.slot) * self.servers.cluster.stripe + band.start;
        let checksum = Some(stripe.checksum);
        let request = Read { object: stripe.object, offset, length: band.len() as u32, checksum };
        let bulk = Bulk { parts: Vec::new(), checksum: None, reply_into };
        let reply = async { self.servers.peer(stripe.server)?.exchange(&request, bulk).await };
        let (gone, why) = match reply.await {
            Ok((Ok(()), bytes)) if bytes.len() as u64 == band.len() => {
                self.traffic.fetch_add(band.len(), Relaxed);
                return Ok(bytes);
            }
            Ok((Ok(()), _)) => (false, "a short answer".into()),
            Ok((Err(refusal), _)) => (
                matches!(refusal, ServerError::Missing | ServerError::Damaged),
                refusal.to_string(),
            ),
            Err(error) => (false, error.to_string()),
        };
        Err(Miss { gone, story: format!("server {}: {why}", stripe.server) })
    }
}

#[async_trait]
impl SegmentReader for Reader {
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        self.read_into(&entry.data, span, place).await
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        Ok(self.read(blob, ByteRange::at(0, blob.length())).await?.concat())
    }

    /// Rebuilding has room of its own.
    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        let stripes = blob.groups().iter().flat_map(data_lengths);
        cut(stripes, span).map(|(_, band)| Buffer::footprint(band.len() as usize)).sum()
    }

    fn stripe(&self) -> u64 {
        self.servers.cluster.stripe
    }

    fn traffic(&self) -> u64 {
        self.traffic.load(Relaxed)
    }
}
