//! The error for two ranks' pieces that share a byte. It travels as text, so it is written and read here.

use crate::{ByteRange, Rank, SheafError, Status};

/// The error for a `piece` of `rank` that begins within a piece of another rank.
pub fn between(rank: Rank, piece: ByteRange, other: Rank, theirs: ByteRange) -> SheafError {
    Status::Invalid
        .because(format!("rank {rank}'s piece at {piece} overlaps rank {other}'s at {theirs}"))
}

/// A byte that two ranks have, if that is what `error` says.
pub fn shared_byte(error: &SheafError) -> Option<u64> {
    let (ours, _) = error.message.split_once(" overlaps rank ")?;
    let (_, piece) = ours.rsplit_once("'s piece at ")?;
    let (offset, _) = piece.split_once('+')?;
    offset.parse().ok().filter(|_| error.status == Status::Invalid)
}

#[test]
fn only_an_overlap_has_a_shared_byte() {
    let error = between(Rank(17), ByteRange::at(4096, 512), Rank(3), ByteRange::at(4000, 200));
    assert_eq!(shared_byte(&error), Some(4096));
    assert_eq!(shared_byte(&Status::Invalid.because("rank 3's piece at 7+1 is too long")), None);
}
