//! Finding the bytes that lie in a flat image, at their own offsets.

use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, FileSpan};
use sheaf_core::{ObjectId, SheafError};

use super::{Image, slices_meeting};

impl Image {
    /// The flat image that has some of the `wanted` bytes, if nothing else has any.
    pub async fn sole_flat_image(&self, wanted: &Extents) -> Result<Option<ObjectId>, SheafError> {
        if !self.fills_meeting(wanted.hull()).is_empty() {
            return Ok(None);
        }
        let mut found = None;
        for layer in &self.manifest.layers {
            for slice in slices_meeting(layer, wanted) {
                let stretch = self.stretch(slice).await?;
                for part in stretch.entries_within(slice.range) {
                    match part.entry.data {
                        _ if part.span(wanted).is_none() => {}
                        Blob::File(FileSpan { object, offset: None, .. })
                            if *found.get_or_insert(object) == object => {}
                        _ => return Ok(None),
                    }
                }
            }
        }
        Ok(found)
    }
}
