//! Where a rank's bytes belong in a file. Every interface makes its calls with a [`Layout`].

mod series;

pub use self::series::{MemorySpan, SpanBatch};
use crate::Piece;
use crate::arrays::Rows;
use crate::digest::Digest;
use crate::table::{BadPiece, Overlaps, Table};

/// Which bytes of a file one rank has in a call, and the position of each in its source.
#[derive(Clone, Copy)]
pub enum Layout<'a> {
    /// Pieces whose positions follow each other from zero.
    Pieces(&'a [Piece]),
    /// Blocks of arrays, each with its strides.
    Boxes(&'a [Rows]),
    /// Series of evenly spaced spans, as an MPI-IO file view has them.
    Series(&'a SpanBatch),
}

impl Layout<'_> {
    /// Equal digests show that a call has the layout of the last one, whose table then serves again.
    pub fn digest(self) -> Digest {
        match self {
            Self::Pieces(pieces) => Digest::of_bytes(bytemuck::cast_slice(pieces)),
            // The label keeps rows apart from a list of pieces that has the same bytes.
            Self::Boxes(boxes) => Digest::of_items([("rows", boxes)]),
            Self::Series(batch) => batch.digest(),
        }
    }

    /// The most pieces that its table lists one by one, or that would take as much memory as its table.
    pub fn piece_count(self) -> u64 {
        match self {
            Self::Pieces(pieces) => pieces.len() as u64,
            Self::Boxes(boxes) => Table::weight_of_blocks(boxes),
            Self::Series(batch) => batch.count as u64,
        }
    }

    /// Its pieces in the order of a file of `file_size` bytes.
    pub fn table(self, file_size: u64, overlaps: Overlaps) -> Result<Table, BadPiece> {
        match self {
            Self::Pieces(pieces) => Table::of_buffer(pieces, file_size, overlaps),
            Self::Boxes(boxes) => Table::of_blocks(boxes, file_size, overlaps),
            Self::Series(batch) => Table::new(batch.spans(), batch.count, file_size, overlaps),
        }
    }
}
