//! The stages of a save: each window is *taken* from the ranks, *encoded*, and given to a writer, which
//! protects and writes it while the next ones are taken.
//!
//! A rank runs this for its strand, and an aggregator for its cell. They differ only in their [`Feed`].
//! Nothing here counts until it is committed.

use std::sync::Arc;

use futures::future::BoxFuture;
use sheaf_core::Cluster;
use sheaf_core::extents::Extents;
use sheaf_core::image::Entry;
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::window::IndexRoom;
use sheaf_net::{Buffer, Host, Step};
use sheaf_store::{Encoder, NewWriter, SegmentWriter, Window};

use crate::pipeline::{Overlap, Pipeline};

/// A window that has been cut, and whose bytes have yet to be taken.
pub struct CutWindow<W = Buffer> {
    /// The bytes of the file that it has.
    pub extents: Extents,
    /// Gives all of those, back to back: in a buffer, or as a [`Window`] that its writer takes bit by bit.
    pub take: BoxFuture<'static, Result<W, AggregatorError>>,
}

/// Where the windows of a save come from, in file order.
pub trait Feed<W = Buffer>: Send {
    /// The next window, once there is room for it.
    fn next(
        &mut self,
    ) -> impl Future<Output = Result<Option<CutWindow<W>>, AggregatorError>> + Send;
}

/// What the windows of one save share.
pub struct Saving<'a> {
    /// Where they run.
    pub host: &'a Host,
    /// The cluster.
    pub cluster: &'a Cluster,
    /// How they follow each other.
    pub overlap: Overlap,
    /// Compresses them, if the save asks for that.
    pub encoder: Encoder,
    /// Makes the writer of each segment, counted from zero.
    pub new_writer: &'a (dyn Fn(u32) -> NewWriter<'a> + Sync),
}

impl Saving<'_> {
    /// Stores all the windows of `feed`. Gives the segments, and the bytes that were sent to storage.
    pub async fn run<W: Into<Window> + Send + 'static>(
        &self,
        mut feed: impl Feed<W>,
    ) -> Result<Done, AggregatorError> {
        let mut done = Done::default();
        while let Some(first) = feed.next().await? {
            let writer = (self.new_writer)(done.segments.len() as u32).await?;
            let entries = self.fill_segment(first, &mut feed, &writer).await?;
            let segment = self.encoder.finish(&*writer, &entries).await?;
            done.sealed.extend(writer.seal_if_at_risk(&segment.parts).await);
            done.segments.push(segment);
            done.traffic.storage += writer.traffic();
        }
        Ok(done)
    }

    /// Stores windows until the feed ends, or the index is as large as a reader should have to hold.
    async fn fill_segment<W: Into<Window> + Send + 'static>(
        &self,
        first: CutWindow<W>,
        feed: &mut impl Feed<W>,
        writer: &Arc<dyn SegmentWriter>,
    ) -> Result<Vec<Entry>, AggregatorError> {
        let mut pipeline =
            Pipeline::new(self.host, self.overlap).trusting(writer.windows_on_trust());
        let mut index_room = IndexRoom::of(self.cluster);
        let mut next = Some(first);
        while let Some(window) = next {
            index_room.take(&window.extents);
            let stages =
                save_window(self.host.clone(), window, self.encoder.clone(), writer.clone());
            pipeline.push(stages).await?;
            next = if index_room.is_used_up() { None } else { feed.next().await? };
        }
        pipeline.drain().await
    }
}

async fn save_window(
    host: Host,
    CutWindow { extents, take }: CutWindow<impl Into<Window>>,
    encoder: Encoder,
    writer: Arc<dyn SegmentWriter>,
) -> Result<Entry, AggregatorError> {
    let window = take.await?;
    host.step(Step::WindowFilled).await;
    let data = encoder.put_window(&*writer, &extents, window).await?;
    Ok(Entry { extents, data })
}
