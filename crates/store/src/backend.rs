//! The traits that every backend implements.
//!
//! Above them are windows, indexes, manifests and images. Below them are stripes and parity on servers,
//! or files in a folder. A backend only stores a string of bytes, and reads a range of it back.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use sheaf_core::arrays::Contents;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, Index, Manifest, Part, Root, Segment};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_format::{Directory, Stored, encode_index};
use sheaf_net::{Buffer, ensure_room};

use crate::Untaken;

/// About how many times its encoding a list of arrays takes in memory, if its items are as short as usual.
pub const LIST_EXPANSION: usize = 8;

/// Reads what a [`SegmentWriter`] of the same backend has stored. No byte comes back unchecked.
#[async_trait]
pub trait SegmentReader: Send + Sync {
    /// The `span` of an entry's data, in order, in one or more chunks. They are received into
    /// `place` if the backend can do that.
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError>;

    /// Whether `blob` is read through the page cache, and so by the reader's own core.
    async fn is_copied(&self, _blob: &Blob) -> bool {
        false
    }

    /// Where `span` of `blob` can be cut into halves that cost no more to read than the whole, if anywhere.
    fn halfway(&self, _blob: &Blob, _span: ByteRange) -> Option<u64> {
        None
    }

    /// All of an index or a manifest.
    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError>;

    /// The most memory that the chunks of `span` of `blob` take.
    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize;

    /// The bytes in a stripe, by which limits on memory are scaled.
    fn stripe(&self) -> u64;

    /// How many bytes it has fetched.
    fn traffic(&self) -> u64;

    /// Does what a reader can to go on reading the checkpoint at `root` after that is removed. On
    /// servers that is nothing, since the caller's attempt holds it.
    async fn keep_readable(&self, _root: &Root) -> Result<(), SheafError> {
        Ok(())
    }

    /// The manifest at `root`.
    async fn manifest(&self, root: &Root) -> Result<Manifest, SheafError> {
        decode_manifest(&self.read_whole(&root.blob).await?)
    }

    /// The encoded list of arrays at `root`, which is empty if there is none.
    async fn list(&self, root: &Root) -> Result<Bytes, SheafError> {
        let Some(list) = root.list.as_deref() else { return Ok(Bytes::new()) };
        // Not by `read_whole`, which may take an attribute of many zeros for a hole in the file.
        let all = ByteRange::at(0, list.length());
        let entry = Entry { extents: Extents::from_iter([all]), data: list.clone() };
        let chunks = self.read_entry(&entry, all, None).await?;
        ensure_room(all.len() as usize)?;
        Ok(chunks.concat().into())
    }

    /// The arrays and attributes of `checkpoint`.
    async fn arrays(&self, checkpoint: &KeptCheckpoint) -> Result<Contents, SheafError> {
        if checkpoint.root.list.is_none() {
            return Ok(checkpoint.arrays.0.clone());
        }
        let list = self.list(&checkpoint.root).await?;
        let room = ensure_room(list.len() * LIST_EXPANSION);
        room.map_err(|error| error.needed_for("a checkpoint's list of arrays"))?;
        Ok(Contents::decode(&list)?)
    }

    /// The entries of `segment`.
    async fn entries(&self, segment: &Segment) -> Result<Vec<Entry>, SheafError> {
        let entries = match &segment.index {
            Index::Inline(encoded) => Vec::decode(encoded),
            Index::Stored(blob) => Vec::decode(&self.read_whole(blob).await?),
        };
        entries.map_err(|error| error.at(format!("segment {}", segment.id)))
    }
}

/// Writes one segment or one manifest, under a name that nothing else has.
#[async_trait]
pub trait SegmentWriter: Send + Sync {
    /// The name under which it writes.
    fn object(&self) -> ObjectId;

    /// Stores an index or a manifest.
    async fn put(&self, bytes: Bytes) -> Result<Blob, SheafError>;

    /// Stores a window, which has the `extents` of the file back to back.
    async fn put_window(&self, _extents: &Extents, bytes: Bytes) -> Result<Blob, SheafError> {
        self.put(bytes).await
    }

    /// Says, before any write, that many cores of this machine write its flat image. That only affects speed.
    fn expect_crowd(&self) {}

    /// Lets its flat image share the blocks of a `range` with the `image` in `dir`, if it can. It must then be
    /// given just those bytes for that range, read after this call, and need only note their checksums.
    async fn share_blocks(&self, _dir: &str, _image: ObjectId, _range: ByteRange) {}

    /// As [`Self::put_window`], for bytes that it may take from a rank as it has room for them.
    async fn put_untaken(&self, extents: &Extents, window: &Untaken) -> Result<Blob, SheafError> {
        let (bytes, _room) = window.take_whole().await?;
        self.put_window(extents, bytes.freeze()).await
    }

    /// Whether it writes through the page cache, and so with the writer's own core. Only a writer that
    /// has bytes to store may ask, since this may create its file.
    async fn is_copying(&self) -> Result<bool, SheafError> {
        Ok(false)
    }

    /// Ends the writing, and gives every part that was written to. In a folder their bytes are now
    /// durable. On servers they are not until the coordinator has had them sealed.
    async fn close(&self) -> Result<Vec<Part>, SheafError>;

    /// Has the `parts` that it has written sealed now, if servers are restarting and would lose them before
    /// the coordinator does so. Gives those that are.
    async fn seal_if_at_risk(&self, _parts: &[Part]) -> Vec<Part> {
        Vec::new()
    }

    /// The bytes in a stripe, by which limits on memory are scaled.
    fn stripe(&self) -> u64;

    /// How many windows to give it before it has stored one. A writer that may be stuck from its start
    /// must not take all the memory that its node has for windows.
    fn windows_on_trust(&self) -> usize {
        usize::MAX
    }

    /// How many bytes it has sent.
    fn traffic(&self) -> u64;

    /// Stores the index of `entries`, which are in file order and use its own or `older` parts.
    async fn finish(&self, entries: &[Entry], older: &[Part]) -> Result<Arc<Segment>, SheafError> {
        let encoded = Bytes::from(encode_index(entries));
        let has_directory = Directory::reach(&encoded).is_some();
        let (index, stored) = if encoded.len() as u64 <= self.stripe() / 1024 + 128 {
            (Index::Inline(encoded), Blob::default())
        } else {
            let blob = self.put(encoded).await?;
            (Index::Stored(blob.clone()), blob)
        };
        let parts = [older, &self.close().await?].concat();
        let hulls = entries.iter().map(|entry| entry.extents.hull());
        let shrinkage = |Entry { data, .. }: &Entry| data.length() - data.stored().length();
        Ok(Arc::new(Segment {
            id: self.object(),
            hull: hulls
                .reduce(|first, last| ByteRange::new(first.start, last.end))
                .unwrap_or_default(),
            bytes: entries.iter().map(|entry| entry.extents.bytes()).sum(),
            shrinkage: entries.iter().map(shrinkage).sum(),
            has_directory,
            index,
            parts: used_by(entries.iter().map(|entry| &entry.data).chain([&stored]), parts),
        }))
    }

    /// Stores the manifest of a checkpoint that has no arrays.
    async fn root(&self, manifest: &Manifest) -> Result<Root, SheafError> {
        self.root_with(manifest, Bytes::new()).await
    }

    /// Stores a manifest, unless it is one that no reader would accept, and an [encoded](encode_list) `list`.
    async fn root_with(&self, manifest: &Manifest, list: Bytes) -> Result<Root, SheafError> {
        if !manifest.is_sound() {
            return Err(Status::Corrupt.because("the new manifest would not be readable"));
        }
        let put_list = async {
            if list.is_empty() { Ok(None) } else { self.put(list).await.map(Box::new).map(Some) }
        };
        let (blob, list) = try_join(self.put(manifest.encode().into()), put_list).await?;
        let mut root = Root {
            blob,
            list,
            has_encoded_entries: manifest.has_encoded_entries(),
            has_directories: manifest.has_directories(),
            attempts: manifest.attempts(),
            ..Root::default()
        };
        root.parts = used_by(root.blobs(), self.close().await?);
        Ok(root)
    }
}

/// What is stored of these `arrays`. That is nothing for a checkpoint of plain pieces.
pub fn encode_list(arrays: &Contents) -> Bytes {
    if *arrays == Contents::default() { Bytes::new() } else { arrays.encode().into() }
}

/// The manifest that was stored as `bytes`.
pub fn decode_manifest(bytes: &[u8]) -> Result<Manifest, SheafError> {
    Ok(Manifest::decode(bytes)?)
}

/// Those of `parts` that have bytes of the `blobs`.
pub fn used_by<'a>(blobs: impl IntoIterator<Item = &'a Blob>, mut parts: Vec<Part>) -> Vec<Part> {
    let used: BTreeSet<_> = blobs.into_iter().flat_map(Blob::places).collect();
    parts.retain(|part| used.contains(&(part.server, part.object)));
    parts.shrink_to_fit();
    parts
}
