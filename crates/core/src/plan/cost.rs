//! What it costs to move pieces, measured in bytes. Cells are cut and assigned by this measure.

/// Every cell costs each of its servers a file, which is expensive unless the cell has about this
/// many groups.
pub(super) const LEAST_GROUPS: u64 = 4;

/// What handling one piece costs, as the number of bytes that could be moved in that time.
const PIECE_COST: u64 = 64;

/// The cost of moving `bytes` in `pieces`.
pub fn cost(bytes: u64, pieces: u64) -> u64 {
    bytes.saturating_add(pieces.saturating_mul(PIECE_COST))
}
