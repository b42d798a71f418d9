//! Collecting ranges into extents.

use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;

/// Ranges in file order, of which those that touch are joined.
#[derive(Default)]
pub struct JoinedRanges {
    extents: Extents,
    pub last: ByteRange,
}

impl JoinedRanges {
    pub fn push(&mut self, range: ByteRange) {
        if range.start != self.last.end {
            (!self.last.is_empty()).then(|| self.extents.push(self.last));
            self.last.start = range.start;
        }
        self.last.end = range.end;
    }

    /// How many extents are complete, which is all but the last.
    pub fn complete(&self) -> usize {
        self.extents.count()
    }

    pub fn finish(mut self) -> Extents {
        self.extents.push(self.last);
        self.extents
    }
}
