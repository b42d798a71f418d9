//! The manifests that one repair holds in memory together.
//!
//! A file's checkpoints often inherit most of their segments from each other. Such a segment is
//! held once, so that those checkpoints fit in one batch, in which it is also rebuilt once.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::ObjectId;
use sheaf_core::image::{Manifest, Segment};

/// The memory that a batch may take beyond its first manifest. A repair holds a rebuilt copy of
/// each segment as well.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct ManifestBatch {
    manifests: Vec<Manifest>,
    segments: BTreeMap<ObjectId, Arc<Segment>>,
    /// The first manifest does not count. If it filled the batch, all that the others share with it
    /// would be rebuilt once for each of them.
    bytes: usize,
}

impl ManifestBatch {
    /// Adds a `manifest`, beside which the repair holds a list of arrays of `list_bytes`.
    pub fn push(&mut self, mut manifest: Manifest, list_bytes: usize) {
        // Making a manifest durable lists the name and the parts of each segment, shared or not.
        let listed = |it: &Segment| size_of::<ObjectId>() + it.parts.len() * size_of::<usize>();
        let mut bytes = manifest.footprint(listed) + list_bytes;
        let mut shared = BTreeMap::new();
        for (id, segment) in manifest.segments() {
            if let Some(known) = self.segments.get(&id).filter(|known| **known == segment) {
                shared.insert(id, known.clone());
            } else {
                bytes += segment.footprint();
                self.segments.insert(id, segment);
            }
        }
        manifest.replace(&shared);
        if !self.manifests.is_empty() {
            self.bytes += bytes;
        }
        self.manifests.push(manifest);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    pub fn into_manifests(self) -> Vec<Manifest> {
        self.manifests
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::ByteRange;
    use sheaf_core::band::Band;
    use sheaf_core::image::Index;
    use sheaf_core::testing::segment;

    use super::*;

    /// A manifest of one segment, which takes a MiB.
    fn manifest(serial: u32) -> Manifest {
        let small = segment(serial, ByteRange::new(0, 100), 100);
        let index = Index::Inline(vec![0; 1 << 20].into());
        Manifest::of([vec![Band::whole(Arc::new(Segment { index, ..Segment::clone(&small) }))]])
    }

    #[test]
    fn manifests_with_segments_of_their_own_fill_a_batch() {
        let mut batch = ManifestBatch::default();
        for serial in 0..33 {
            assert!(!batch.is_full());
            batch.push(manifest(serial), 0);
        }
        assert!(batch.is_full());
    }

    #[test]
    fn lists_of_arrays_fill_a_batch_too() {
        let mut batch = ManifestBatch::default();
        for _ in 0..3 {
            assert!(!batch.is_full());
            batch.push(Manifest::default(), 16 << 20);
        }
        assert!(batch.is_full());
    }

    #[test]
    fn a_segment_that_manifests_share_is_held_once() {
        let mut batch = ManifestBatch::default();
        (0..40).for_each(|_| batch.push(manifest(0), 0));
        assert!(!batch.is_full());
        let manifests = batch.into_manifests();
        let held = Vec::from_iter(manifests.iter().flat_map(|it| it.segments().into_values()));
        assert!(held.iter().all(|segment| Arc::ptr_eq(segment, &held[0])));
    }
}
