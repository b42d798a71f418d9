//! What ranks ask for.
//!
//! Patterns and images are made in *dense* offsets, so that an image is a plain array. A [`File`]
//! turns those into real ones by opening a gap, which can be nearly as large as any file may be.

use sheaf_core::arrays::{Block, Element, Map, Order, Rows};
use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, Checkpoint, FileName, MAX_FILE_SIZE, Piece, RunId};

use crate::rng::SharedRng;

/// A save that names an array names one of these.
pub const ARRAY_NAMES: [&str; 2] = ["salinity", "pressure"];

#[derive(Debug, Clone)]
pub struct File {
    pub name: String,
    /// The most dense bytes that it has.
    pub limit: u64,
    gap_at: u64,
    gap: u64,
    /// Whether its saves name an array, unless they inherit.
    pub has_arrays: bool,
    /// Whether a save that inherits nothing makes it one array with a fill value.
    pub has_fill: bool,
}

impl File {
    pub fn draw(rng: &SharedRng, name: &str, stripe: u64) -> Self {
        let limit = stripe * rng.pick(&[2, 6, 12, 24]);
        let gap = if rng.one_in(4) { rng.skewed(1 << 59) } else { 0 };
        Self { gap_at: rng.within(0..=limit), gap, ..Self::dense(name, limit) }
    }

    pub fn dense(name: &str, limit: u64) -> Self {
        Self { name: name.into(), limit, gap_at: limit, gap: 0, has_arrays: false, has_fill: false }
    }

    /// The draft of this file that `owner` keeps.
    pub fn draft(&self, owner: RunId) -> Self {
        Self { name: FileName::of_draft(owner).to_string(), has_arrays: false, ..self.clone() }
    }

    /// Its name in the catalog.
    pub fn key(&self) -> FileName {
        self.name.clone().try_into().expect("these names are good")
    }

    /// The real size of the file that has `size` dense bytes.
    pub fn size(&self, size: u64) -> u64 {
        if size > self.gap_at { size + self.gap } else { size }
    }

    /// The real ranges of its first `size` dense bytes.
    pub fn extents(&self, size: u64) -> Extents {
        let pieces = self.pieces(&[ByteRange::new(0, size)]);
        let ranges = pieces.iter().map(|piece| ByteRange::at(piece.offset, piece.length));
        ranges.filter(|range| !range.is_empty()).collect()
    }

    /// Each range becomes two pieces, of which one is usually empty.
    pub fn pieces(&self, ranges: &[ByteRange]) -> Vec<Piece> {
        let halves = ranges.iter().flat_map(|range| {
            let cut = self.gap_at.clamp(range.start, range.end);
            let after = Piece { offset: cut + self.gap, length: range.end - cut };
            [Piece { offset: range.start, length: cut - range.start }, after]
        });
        halves.collect()
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Verb {
    Save { number: Checkpoint, inherit: bool },
    Load(Option<Checkpoint>),
}

/// What is wrong with the arguments of a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    Overlap,
    PastTheEnd,
    /// The last rank names another file.
    Name(&'static str),
}

/// The ranges of each rank, in the order of its buffer.
pub type Layout = Vec<Vec<ByteRange>>;

/// One collective call.
#[derive(Debug, Clone)]
pub struct Plan {
    pub file: File,
    pub verb: Verb,
    /// In dense bytes.
    pub size: u64,
    pub layout: Layout,
    pub defect: Option<Defect>,
    /// Makes this call's bytes unlike any other's.
    pub salt: u64,
}

impl Plan {
    /// One rank's call on the first `size` bytes of a file.
    pub fn whole(rng: &SharedRng, file: &File, verb: Verb, size: u64) -> Self {
        let layout = vec![vec![ByteRange::new(0, size)]];
        Self { file: file.clone(), verb, size, layout, defect: None, salt: rng.any() }
    }

    /// The array that it names, if it is a save that names one.
    pub fn array(&self) -> Option<&'static str> {
        let is_fresh = matches!(self.verb, Verb::Save { inherit: false, .. });
        (is_fresh && self.file.has_arrays).then(|| ARRAY_NAMES[self.salt as usize % 2])
    }

    /// The cell that it puts wherever no rank has bytes, if it is a save with a fill value. No byte of it is zero.
    pub fn fill(&self) -> Option<Vec<u8>> {
        let is_fresh = matches!(self.verb, Verb::Save { inherit: false, .. });
        let is_array = self.size > 0 && self.file.size(self.size) == self.size;
        let length = 1 << self.size.trailing_zeros().min(2);
        let cell = self.content(ByteRange::at(self.size, length));
        let has_fill = self.file.has_fill && is_fresh && is_array && self.defect.is_none();
        has_fill.then(|| cell.collect())
    }

    /// Whether its ranks say what they hold by a [map](map_of).
    pub fn is_by_map(&self) -> bool {
        (self.salt >> 32).is_multiple_of(2)
    }

    /// The same plan with [content](Self::content) that does not shrink, so that its time can be compared.
    pub fn incompressible(self) -> Self {
        let salt = if self.salt.is_multiple_of(3) { self.salt ^ 1 } else { self.salt };
        Self { salt, ..self }
    }

    /// What a save puts in `range`. No byte of it is zero.
    pub fn content(&self, range: ByteRange) -> impl Iterator<Item = u8> {
        // A third of the plans compress. As in a model's field, each word of theirs has one byte of noise,
        // one that changes slowly, and two that differ only from each other.
        let compresses = self.salt.is_multiple_of(3);
        let byte = move |offset: u64| {
            let varying = match offset % 4 {
                1 if compresses => !(offset / 64 * 4),
                place @ (2 | 3) if compresses => !place,
                _ => offset,
            };
            (sheaf_core::codec::scramble(self.salt ^ varying) as u8).max(1)
        };
        (range.start..range.end).map(byte)
    }

    pub fn ranges(&self) -> impl Iterator<Item = ByteRange> {
        self.layout.iter().flatten().copied()
    }

    /// Makes a save invalid.
    pub fn spoil(&mut self, rng: &SharedRng) {
        let ranges: Vec<_> = self.ranges().collect();
        let rank = rng.below(self.layout.len());
        self.defect = Some(match rng.below(4) {
            0 | 1 if !ranges.is_empty() => {
                let ByteRange { start, end } = rng.pick(&ranges);
                self.layout[rank].push(ByteRange::at(rng.within(start..=end - 1), 1));
                Defect::Overlap
            }
            2 if self.layout.len() > 1 => Defect::Name(rng.pick(&["other", "../up", ""])),
            _ => {
                self.layout[rank].push(ByteRange::at(self.size, 1));
                Defect::PastTheEnd
            }
        });
    }
}

/// Disjoint ranges of `0..size`: from a few long ones to many short ones, with or without holes.
pub fn draw_layout(rng: &SharedRng, ranks: usize, size: u64) -> Layout {
    let (a, b) = (rng.within(0..=size), rng.within(0..=size));
    let (mut start, end) = if rng.one_in(3) { (a.min(b), a.max(b)) } else { (0, size) };
    let longest = (2 * (end - start) / (1 + rng.skewed(96))).max(1);
    let (holes, stickiness) = (rng.pick(&[0, 0, 1, 4, 7]), rng.pick(&[1, 1, 4]));
    let (mut layout, mut rank) = (vec![Vec::new(); ranks], rng.below(ranks));
    while start < end {
        let range = ByteRange::new(start, (start + rng.within(1..=longest)).min(end));
        rank = if rng.one_in(stickiness) { rng.below(ranks) } else { rank };
        layout[rank].extend((rng.below(8) >= holes).then_some(range));
        start = range.end;
    }
    layout.iter_mut().filter(|_| rng.one_in(2)).for_each(|ranges| rng.shuffle(ranges));
    layout
}

/// All of `0..size`, in enough pieces for a restart of several rounds, unless that would be very many.
pub fn many_pieces(rng: &SharedRng, ranks: usize, size: u64, stripe: u64) -> Layout {
    // A page has a piece for every four bytes of a stripe.
    let count = (ranks as u64 * stripe / 4 * rng.within(2..=9)).min(3000);
    let length = (size / count).max(1);
    let mut layout = vec![Vec::new(); ranks];
    for (number, start) in (0..size).step_by(length as usize).enumerate() {
        layout[number % ranks].push(ByteRange::new(start, size.min(start + length)));
    }
    layout
}

/// The same bytes as `pieces` at the same positions, as the cells of a map.
pub fn map_of(pieces: &[Piece]) -> Rows {
    let offsets = pieces.iter().flat_map(|piece| piece.offset..piece.offset + piece.length);
    let ids = Vec::from_iter(offsets.map(u64::cast_signed));
    let map = Map::new(&ids, ids.len()).expect("a simulation's maps are small");
    Block::whole("bytes", Element::Int8, Order::C, &[MAX_FILE_SIZE]).by_map(&map, 0..1).rows(0, 0)
}

/// Has every rank read every other byte of a short range, which is then too crowded to be scattered.
pub fn add_header(rng: &SharedRng, layout: &mut Layout, size: u64, stripe: u64) {
    let start = rng.within(0..=size);
    let bytes = (start..size.min(start + stripe / 4)).step_by(2).map(|at| ByteRange::at(at, 1));
    layout.iter_mut().for_each(|ranges| ranges.extend(bytes.clone()));
}

/// Adds ranges that overlap the others, as a read's may.
pub fn add_overlaps(rng: &SharedRng, layout: &mut Layout, size: u64) {
    for _ in 0..rng.skewed(6) {
        let (start, rank) = (rng.within(0..=size), rng.below(layout.len()));
        layout[rank].push(ByteRange::at(start, rng.skewed(size - start)));
    }
}
