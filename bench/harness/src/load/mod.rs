//! What is saved, what a restart asks for, and what it must then find.
//!
//! Everything here is a function of the options and the seed. So a rank makes its own pieces without
//! anybody else's, and a later job of another size knows every byte that it should read.

mod cirrus;
mod content;
mod cuts;
mod pattern;
#[cfg(test)]
mod tests;
mod workload;

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::scramble;
use sheaf_core::{ByteRange, Checkpoint, Rank};

pub use self::content::Content;
pub use self::cuts::shuffle;
use self::cuts::{Cuts, draw};
use self::pattern::{CELLS, HOLES};
pub use self::pattern::{Pattern, Tile};
use self::workload::Description;
pub use self::workload::Workload;

/// Which rank takes which part of a pattern.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Placement {
    /// Neighbours in the file are neighbours on the nodes
    Ordered,
    /// At random
    Shuffled,
}

/// Where the pieces come from.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Source {
    /// A pattern that declares about this many bytes.
    Pattern(Pattern, u64),
    Folder(Workload),
}

/// A series of checkpoints, numbered from one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Load {
    pub source: Source,
    pub content: Content,
    pub ranks: u32,
    pub placement: Placement,
    pub seed: u64,
    /// The bytes in a piece of [`Pattern::Records`].
    pub record: u64,
    /// The percentage that each checkpoint after the first rewrites, if not all.
    pub update: Option<f64>,
    /// The percentage of the file, in one stretch, that such an update keeps to.
    pub within: f64,
    /// Whether a restart reads what each rank saved, and not another tiling.
    pub same_grid: bool,
}

/// What one rank asks for in a restart.
pub struct Reading {
    pub pieces: Vec<ByteRange>,
    /// How many of them, at the end, are a workload's holes.
    pub holes: usize,
}

impl Load {
    pub fn name(&self) -> String {
        let name = match &self.source {
            Source::Pattern(pattern, _) => format!("{pattern:?}").to_lowercase(),
            Source::Folder(workload) => workload.description.name.clone(),
        };
        if self.placement == Placement::Shuffled { name + "-shuffled" } else { name }
    }

    /// How many bytes a full save declares. With holes, a pattern only comes close to it.
    pub fn bytes(&self) -> u64 {
        match &self.source {
            Source::Pattern(_, bytes) => *bytes,
            Source::Folder(workload) => workload.bytes,
        }
    }

    pub fn file_size(&self) -> u64 {
        match &self.source {
            Source::Pattern(pattern, bytes) if pattern.has_holes() => bytes * 100 / (100 - HOLES),
            Source::Pattern(_, bytes) => *bytes,
            Source::Folder(workload) => workload.description.file_size,
        }
    }

    /// Writes the first checkpoint's pieces as a workload folder.
    pub fn emit(&self, dir: &Path) -> Result<()> {
        let description =
            Description { name: self.name(), ranks: self.ranks, file_size: self.file_size() };
        Workload::create(dir, &description, |rank| self.to_save(rank, Checkpoint(1)))
    }

    /// What `rank` declares in `checkpoint`, in buffer order.
    pub fn to_save(&self, rank: Rank, checkpoint: Checkpoint) -> Result<Vec<ByteRange>> {
        let place = self.place(rank);
        let pieces = match &self.source {
            Source::Pattern(pattern, _) => pattern.pieces(self.tile(place, self.seed)),
            Source::Folder(workload) => workload.pieces(Rank(place))?,
        };
        if self.is_uniform(checkpoint) {
            return Ok(pieces);
        }
        let parts = pieces.into_iter().flat_map(|piece| self.cells().across(piece));
        let written = parts.filter(|(cell, _)| self.writes(checkpoint, *cell));
        Ok(written.map(|(_, part)| part).collect())
    }

    /// What `rank` reads back. Another tiling has the ranks reversed, and includes the holes.
    pub fn to_restart(&self, rank: Rank) -> Result<Reading> {
        if self.same_grid {
            return Ok(Reading { pieces: self.to_save(rank, Checkpoint(1))?, holes: 0 });
        }
        let place = self.place(rank);
        let workload = match &self.source {
            Source::Folder(workload) => workload,
            Source::Pattern(pattern, _) => {
                let tile = self.tile(self.ranks - 1 - place, scramble(self.seed));
                return Ok(Reading { pieces: pattern.pieces(tile), holes: 0 });
            }
        };
        let mut pieces = Vec::new();
        for writer in workload.ranks().rev().skip(place as usize).step_by(self.ranks as usize) {
            pieces.append(&mut workload.pieces(writer)?);
        }
        let holes = workload.holes(even_share(self.file_size(), place, self.ranks))?;
        pieces.extend(&holes);
        Ok(Reading { pieces, holes: holes.len() })
    }

    /// Fails unless `found` is what `checkpoint` has in `piece`, which is no workload's hole.
    pub fn check(&self, checkpoint: Checkpoint, piece: ByteRange, found: &[u8]) -> Result<()> {
        if self.is_uniform(checkpoint) {
            return self.content.check(Some(checkpoint), piece.start, found);
        }
        self.cells().across(piece).try_for_each(|(cell, part)| {
            let mut history = (1..=checkpoint.0).rev().map(Checkpoint);
            let writer = history.find(|earlier| self.writes(*earlier, cell));
            self.content.check(writer, part.start, &found[part.relative_to(piece.start).indices()])
        })
    }

    fn has_holes(&self) -> bool {
        matches!(self.source, Source::Pattern(pattern, _) if pattern.has_holes())
    }

    /// Whether `checkpoint` writes every cell.
    fn is_uniform(&self, checkpoint: Checkpoint) -> bool {
        !self.has_holes() && (self.update.is_none() || checkpoint.0 == 1)
    }

    fn writes(&self, checkpoint: Checkpoint, cell: u64) -> bool {
        let is_among = |percent: f64, sequence: u64| {
            (draw(scramble(self.seed) ^ sequence, cell, 1_000_000) as f64) < percent * 10_000.0
        };
        let update = self.update.filter(|_| checkpoint.0 > 1);
        !(self.has_holes() && is_among(HOLES as f64, 1))
            && update.is_none_or(|percent| {
                is_among(percent * 100.0 / self.within, checkpoint.0)
                    && self.updated_cells(checkpoint).contains(&cell)
            })
    }

    /// The numbers of the cells among which `checkpoint` chooses those that it rewrites.
    fn updated_cells(&self, checkpoint: Checkpoint) -> Range<u64> {
        let all = self.file_size().div_ceil(CELLS.mean);
        let count = ((all as f64 * self.within / 100.0) as u64).min(all);
        let first = draw(!self.seed, checkpoint.0, all - count + 1);
        first..first + count
    }

    fn cells(&self) -> Cuts {
        Cuts { seed: self.seed, ..CELLS }
    }

    fn tile(&self, place: u32, seed: u64) -> Tile {
        Tile {
            file_size: self.file_size(),
            place: place.into(),
            places: self.ranks.into(),
            seed,
            record: self.record,
        }
    }

    fn place(&self, rank: Rank) -> u32 {
        if self.placement == Placement::Ordered {
            return rank.0;
        }
        let mut places: Vec<_> = (0..self.ranks).collect();
        shuffle(self.seed, &mut places);
        places[rank.0 as usize]
    }
}

/// Part number `index` of `total` bytes that are cut into `parts`.
pub fn even_share(total: u64, index: u32, parts: u32) -> ByteRange {
    let cut = |index| (u128::from(total) * u128::from(index) / u128::from(parts)) as u64;
    ByteRange::new(cut(index), cut(index + 1))
}
