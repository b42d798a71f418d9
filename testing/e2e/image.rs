//! What a file should hold, kept in the plainest way, and ways of sharing it out among ranks.

use fastrand::Rng;
use sheaf::{Job, Piece};
use sheaf_core::codec::scramble;
use sheaf_core::{Checkpoint, Outcome};

/// The pieces of each rank.
pub type Layout = Vec<Vec<Piece>>;

pub const fn piece(offset: u64, length: u64) -> Piece {
    Piece { offset, length }
}

/// The bytes of `pieces` in a checkpoint. A stale or misplaced one shows.
pub fn content(number: u64, pieces: &[Piece]) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(total(pieces));
    for &Piece { offset, length } in pieces {
        let (mut at, end) = (offset, offset + length);
        while at < end {
            let (word, start) = (scramble(scramble(number) ^ (at / 8)).to_le_bytes(), at % 8);
            let taken = (8 - start).min(end - at);
            buffer.extend_from_slice(&word[start as usize..(start + taken) as usize]);
            at += taken;
        }
    }
    buffer
}

pub fn total(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| piece.length as usize).sum()
}

/// Reads into a buffer that does not start out as zeros, and must end up as `expected`.
pub fn read_expecting(
    job: &mut Job,
    file: &str,
    number: Option<u64>,
    pieces: &[Piece],
    expected: &[u8],
) -> Outcome {
    let mut buffer = vec![0xA5; total(pieces)];
    let report = job.read_all(file, number.map(Checkpoint), pieces, &mut buffer)?;
    same_bytes(&buffer, expected);
    Ok(report)
}

/// As `assert_eq!`, without printing megabytes.
#[track_caller]
pub fn same_bytes(found: &[u8], expected: &[u8]) {
    let first_difference = || found.iter().zip(expected).position(|(one, other)| one != other);
    assert_eq!(found.len(), expected.len());
    assert!(found == expected, "the bytes differ from {:?} on", first_difference());
}

/// One checkpoint of a file.
#[derive(Clone, Default)]
pub struct Image {
    pub number: u64,
    pub size: u64,
    pub bytes: Vec<u8>,
}

impl Image {
    /// The checkpoint that follows this one.
    pub fn updated(&self, number: u64, size: u64, layout: &Layout) -> Self {
        let mut bytes = self.bytes.clone();
        bytes.resize(size as usize, 0);
        for piece in layout.iter().flatten().filter(|piece| piece.length > 0) {
            let place = &mut bytes[piece.offset as usize..][..piece.length as usize];
            place.copy_from_slice(&content(number, &[*piece]));
        }
        Self { number, size, bytes }
    }

    /// One rank's part in a read, which must give this image's bytes if it succeeds.
    pub fn check(
        &self,
        job: &mut Job,
        file: &str,
        number: Option<u64>,
        pieces: &[Piece],
    ) -> Outcome {
        let bytes = |piece: &Piece| &self.bytes[piece.offset as usize..][..piece.length as usize];
        let expected = pieces.iter().map(bytes).collect::<Vec<_>>().concat();
        read_expecting(job, file, number, pieces, &expected)
    }
}

/// Records of `record` bytes that cover the file, dealt out in turn.
pub fn dealt(size: u64, ranks: usize, record: u64) -> Layout {
    let records = (0..size).step_by(record as usize).map(|at| piece(at, record.min(size - at)));
    (0..ranks).map(|rank| records.clone().skip(rank).step_by(ranks).collect()).collect()
}

/// Covers the file, with no regard for stripes.
pub fn whole(size: u64, ranks: usize) -> Layout {
    dealt(size, ranks, 47_001)
}

/// Unsorted pieces of up to `longest` bytes that do not overlap, and cover about `share` of the file.
/// Some are empty, and the low ranks have most.
pub fn scattered(rng: &mut Rng, size: u64, ranks: usize, longest: u64, share: f64) -> Layout {
    let (mut layout, mut offset) = (vec![Vec::new(); ranks], 0);
    while offset < size {
        let length = rng.u64(0..=longest).min(size - offset);
        if rng.f64() < share {
            layout[rng.usize(..ranks).min(rng.usize(..ranks))].push(piece(offset, length));
        }
        offset += length;
    }
    layout.iter_mut().for_each(|pieces| rng.shuffle(pieces));
    layout
}

/// Pieces of all sizes, anywhere, that overlap within a rank and between ranks.
pub fn overlapping(rng: &mut Rng, size: u64, ranks: usize) -> Layout {
    let any_piece = |rng: &mut Rng| {
        let (offset, longest) = (rng.u64(0..=size), 1 << rng.u32(0..22));
        piece(offset, rng.u64(0..=longest).min(size - offset))
    };
    (0..ranks).map(|_| (0..rng.usize(0..40)).map(|_| any_piece(rng)).collect()).collect()
}
