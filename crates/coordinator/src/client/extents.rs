//! Listing what a checkpoint holds: its arrays, and in bounded memory where it has data.

use futures::FutureExt;
use sheaf_core::arrays::Contents;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::{ByteRange, Checkpoint, FileName, SheafError};
use sheaf_store::Image;

use super::StoreClient;
use crate::attempt::Attempt;
use crate::hold::Hold;

/// Extents that are read of a layer at a time.
const BATCH: usize = 1 << 16;

impl StoreClient {
    /// The arrays and attributes of `checkpoint`. This tries once, and holds nothing, so that a listing of
    /// thousands of checkpoints changes nothing in the catalog.
    pub async fn peek_arrays(&self, checkpoint: &KeptCheckpoint) -> Result<Contents, SheafError> {
        self.context.reader(&checkpoint.root).arrays(checkpoint).await
    }

    /// Gives `visit` the ranges in which a checkpoint holds data: in order, disjoint, and with
    /// neighbours merged. Everything else in it is zero.
    pub async fn extents(
        &self,
        file: &FileName,
        number: Option<Checkpoint>,
        mut visit: impl AsyncFnMut(ByteRange) -> Result<(), SheafError>,
    ) -> Result<(), SheafError> {
        let (attempt, mut holds) = self.begin_attempt(file, Purpose::Load(number)).await?;
        let list = async {
            let checkpoint = holds.remove(0);
            let rest = ByteRange::new(0, checkpoint.size);
            let mut walk = ExtentListing { attempt: &attempt, image: None, rest };
            let (mut hold, mut growing) =
                (Hold::new(&attempt, file, checkpoint), None::<ByteRange>);
            while !walk.rest.is_empty() {
                for range in hold
                    .with_checkpoint(&mut walk, |walk, checkpoint| walk.step(checkpoint).boxed())
                    .await?
                {
                    if let Some(last) = growing.as_mut().filter(|last| range.start <= last.end) {
                        last.end = last.end.max(range.end);
                    } else if let Some(complete) = growing.replace(range) {
                        visit(complete).await?;
                    }
                }
            }
            match growing {
                Some(last) => visit(last).await,
                None => Ok(()),
            }
        };
        self.end_attempt(attempt.id, attempt.lease().throughout(list).await).await
    }
}

/// How far a listing has come.
struct ExtentListing<'a> {
    attempt: &'a Attempt<'a>,
    /// Used again from step to step. After an error it is read afresh, since repair may have moved
    /// it.
    image: Option<Image>,
    rest: ByteRange,
}

impl ExtentListing<'_> {
    /// The next ranges that any layer holds, sorted. After an error the same step may be made
    /// again.
    async fn step(&mut self, checkpoint: &KeptCheckpoint) -> Result<Vec<ByteRange>, SheafError> {
        let Self { attempt, image: last, rest } = self;
        let image = match last.take() {
            Some(image) => image,
            None => Image::new(
                attempt.context.reader(&checkpoint.root),
                attempt.manifest(&checkpoint.root).await?,
            ),
        };
        let (until, ranges) = attempt.retrying(|| image.list_all(*rest, BATCH)).await?;
        (*last, rest.start) = (Some(image), until);
        Ok(ranges)
    }
}
