//! Fetching some bytes of an image.

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::SheafError;
use sheaf_core::extents::Extents;
use sheaf_net::{Budget, Buffer};
use sheaf_store::Image;

/// The most that is fetched for a window.
pub const WINDOW: u64 = 1 << 20;

/// The `wanted` bytes, in order.
pub async fn fetch(image: &Image, wanted: &Extents) -> Result<Vec<Bytes>, SheafError> {
    let budget = Budget::new(WINDOW as usize);
    if let Some((chunks, _)) = image.read_runs(wanted, None, &budget).await? {
        return Ok(chunks);
    }
    let mut assembled = Buffer::new(wanted.bytes() as usize)?;
    image.read(wanted, &mut assembled, &budget).await?;
    Ok(vec![assembled.freeze()])
}

/// Fetches `wanted` at once if it is stored back to back. Otherwise each range is fetched by
/// itself, since what lies between them would be fetched too.
pub async fn fetch_apart(image: &Image, wanted: Extents) -> Result<Vec<Bytes>, SheafError> {
    if let Some((chunks, _)) = image.read_runs(&wanted, None, &Budget::new(WINDOW as usize)).await?
    {
        return Ok(chunks);
    }
    let fetch_one = async |range| fetch(image, &Extents::from_iter([range])).await;
    Ok(try_join_all(wanted.iter().map(fetch_one).collect::<Vec<_>>()).await?.concat())
}
