//! The pieces with which a rank fills gaps in arrays, and the memory that they repeat.

use std::collections::{BTreeMap, BTreeSet};

use sheaf_core::SheafError;
use sheaf_core::arrays::{Contents, Gap, Rows, Survey};
use sheaf_net::ensure_room;

use crate::blocks::{ensure_room_for_blocks, invalid};

/// What all fill values together take of a rank's memory. No piece is longer than its value's part.
const ROOM: usize = 1 << 20;

/// A rank's part of the cells that no rank holds.
#[derive(Default)]
pub(crate) struct Fills {
    /// Their positions are addresses in `_repeated`, and so are valid for as long as this lives.
    pub rows: Vec<Rows>,
    /// Each fill value, many times over.
    _repeated: Vec<Vec<u8>>,
}

impl Fills {
    /// Fills the gaps that a complete `survey` has found, in a file of these `arrays`.
    pub fn new(survey: &Survey<'_>, arrays: &Contents) -> Result<Self, SheafError> {
        let count = survey.gaps().count();
        if count == 0 {
            return Ok(Self::default());
        }
        ensure_room_for_blocks(count)?;
        let gaps: Vec<Gap<'_>> = survey.gaps().collect::<Result<_, _>>().map_err(invalid)?;
        let offsets = arrays.locate(gaps.iter().map(|gap| gap.block.array())).map_err(invalid)?;

        ensure_room(ROOM).map_err(|error| error.needed_for("its fill values"))?;
        let values: BTreeSet<&[u8]> = gaps.iter().map(|gap| gap.fill).collect();
        let room = ROOM / values.len();
        let repeated: BTreeMap<_, _> =
            values.into_iter().map(|cell| (cell, cell.repeat(room / cell.len()))).collect();
        let rows = gaps.iter().zip(offsets).flat_map(|(gap, offset)| {
            let memory = &repeated[gap.fill];
            let address = memory.as_ptr().expose_provenance();
            gap.block.rows(offset, 0).repeating(address as u64, memory.len() as u64)
        });
        Ok(Self { rows: rows.collect(), _repeated: repeated.into_values().collect() })
    }
}
