//! The limit: a node writes its own bytes as whole stripes with parity, and syncs them.
//!
//! Data goes from the application's buffer to the socket without a copy. It uses the writer that
//! aggregators use, so that the two differ only in the exchange, the index and the commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::image::Blob;
use sheaf_core::{ByteRange, ObjectId};
use sheaf_net::Host;
use sheaf_store::{Reader, SegmentWriter, Servers, Writer, used_by};

use super::require_synced;

/// Groups that a node has in flight.
const GROUPS: usize = 16;

/// Each group's offset in the buffer, and where it went.
pub type Placed = Vec<(usize, Blob)>;

/// Returns once `buffer` is durable.
pub async fn write(
    host: &Host,
    servers: &Arc<Servers>,
    object: ObjectId,
    group_bytes: usize,
    buffer: Bytes,
) -> Result<Placed> {
    let writer = Arc::new(Writer::new(servers, object, BTreeSet::new()));
    let puts = buffer.chunks(group_bytes).enumerate().map(|(index, group)| {
        let (writer, group) = (writer.clone(), buffer.slice_ref(group));
        host.task(async move { writer.put(group).await.map(|blob| (index * group_bytes, blob)) })
    });
    let placed: Placed = stream::iter(puts).buffer_unordered(GROUPS).try_collect().await?;
    let parts = used_by(placed.iter().map(|(_, blob)| blob), writer.close().await?);
    require_synced(servers.seal(parts.into_iter()).await)?;
    Ok(placed)
}

pub async fn read(servers: &Arc<Servers>, placed: &Placed, buffer: &mut [u8]) -> Result<()> {
    let reader = Reader::new(servers, BTreeSet::new());
    let mut reads = stream::iter(placed)
        .map(async |(at, blob)| (*at, reader.read(blob, ByteRange::at(0, blob.length())).await))
        .buffer_unordered(GROUPS);
    while let Some((mut at, stripes)) = reads.next().await {
        for stripe in stripes? {
            buffer[at..][..stripe.len()].copy_from_slice(&stripe);
            at += stripe.len();
        }
    }
    Ok(())
}
