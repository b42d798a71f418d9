//! One file that all ranks write in place, striped over the servers as a parallel file system's is.
//!
//! Stripe `s` is on server `s % n`, in slot `s / n` of an object that has one name on all of them.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::message::server::{Read, Write};
use sheaf_core::{ByteRange, Cluster, ObjectId, Piece, Rank, ServerId};
use sheaf_store::Servers;

use crate::load::even_share;
use crate::piece_list::packed;

/// Requests that a rank has in flight.
const DEPTH: usize = 16;

pub struct SharedFile<'a> {
    pub cluster: &'a Cluster,
    pub servers: &'a Servers,
    pub object: ObjectId,
}

/// Where some bytes of a buffer belong. They lie within one stripe.
struct Location {
    server: ServerId,
    offset: u64,
    in_buffer: ByteRange,
}

impl SharedFile<'_> {
    pub async fn write(self, rank: Rank, pieces: &[Piece], buffer: Bytes) -> Result<()> {
        let write = async |Location { server, offset, in_buffer }| {
            let request = Write { object: self.object, offset, client: rank.0.into() };
            let bulk = vec![buffer.slice(in_buffer.indices())];
            let (reply, _) = self.servers.peer(server)?.exchange(&request, bulk).await?;
            reply.map(drop).with_context(|| format!("server {server} refused a write"))
        };
        stream::iter(self.locate(pieces)).map(write).buffer_unordered(DEPTH).try_collect().await
    }

    pub async fn read(self, pieces: &[Piece], buffer: &mut [u8]) -> Result<()> {
        let read = async |Location { server, offset, in_buffer }| {
            let (object, length) = (self.object, in_buffer.len() as u32);
            let request = Read { object, offset, length, checksum: None };
            let (reply, bytes) = self.servers.peer(server)?.exchange(&request, Vec::new()).await?;
            reply.with_context(|| format!("server {server} refused a read"))?;
            anyhow::Ok((in_buffer, bytes))
        };
        let mut reads = stream::iter(self.locate(pieces)).map(read).buffer_unordered(DEPTH);
        while let Some((place, bytes)) = reads.try_next().await? {
            buffer[place.indices()].copy_from_slice(&bytes);
        }
        Ok(())
    }

    /// The pieces, cut where they cross from one server to the next.
    fn locate(&self, pieces: &[Piece]) -> impl Iterator<Item = Location> {
        let (stripe, servers) = (self.cluster.stripe, &self.cluster.servers);
        packed(pieces).flat_map(move |(piece, place)| {
            cut(piece, stripe, 0).map(move |part| {
                let (number, count) = (part.start / stripe, servers.len() as u64);
                Location {
                    server: servers[(number % count) as usize].id,
                    offset: number / count * stripe + part.start % stripe,
                    in_buffer: ByteRange::at(place.start + (part.start - piece.start), part.len()),
                }
            })
        })
    }
}

/// One writer's domain, even by extent, in requests of a window each. No boundary between two
/// requests is that of a stripe, because all are odd.
pub fn unaligned_requests(size: u64, writer: u32, writers: u32, window: u64) -> Vec<ByteRange> {
    let ByteRange { start, end } = even_share(size, writer, writers);
    let [start, end] = [start, end].map(|cut| if cut == 0 { 0 } else { (cut | 1).min(size) });
    cut(ByteRange::new(start, end), window, (window / 3) | 1).collect()
}

/// Cuts `range` wherever an offset plus `shift` is a multiple of `step`.
fn cut(range: ByteRange, step: u64, shift: u64) -> impl Iterator<Item = ByteRange> {
    ((range.start + shift) / step..(range.end + shift).div_ceil(step)).filter_map(move |index| {
        let [start, end] = [index, index + 1].map(|index| (index * step).saturating_sub(shift));
        ByteRange::new(start, end).intersect(range)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unaligned_requests_tile_the_file_and_miss_every_stripe_boundary() {
        let of_writer = |writer| unaligned_requests(1 << 31, writer, 8, 8 << 20);
        let requests: Vec<_> = (0..8).flat_map(of_writer).collect();
        assert_eq!((requests[0].start, requests[requests.len() - 1].end), (0, 1 << 31));
        for pair in requests.windows(2) {
            assert!(pair[0].end == pair[1].start && !pair[0].end.is_multiple_of(1 << 20));
        }
    }
}
