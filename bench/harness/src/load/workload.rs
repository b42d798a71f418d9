//! Workload folders: `workload.json`, and for each rank a flat file of its pieces.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sheaf_core::{ByteRange, Rank};

/// The contents of `workload.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Description {
    pub name: String,
    pub ranks: u32,
    pub file_size: u64,
}

/// A folder that has been read through once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Workload {
    dir: PathBuf,
    pub description: Description,
    pub bytes: u64,
    count: u64,
}

impl Workload {
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join("workload.json");
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        let description = read().with_context(|| format!("cannot read {}", path.display()))?;
        let mut workload = Self { dir: dir.to_owned(), description, bytes: 0, count: 0 };
        for rank in workload.ranks() {
            for piece in workload.pieces(rank)? {
                workload.bytes = workload.bytes.saturating_add(piece.len());
                workload.count += 1;
            }
        }
        Ok(workload)
    }

    /// Writes a folder, one rank at a time.
    pub fn create(
        dir: &Path,
        description: &Description,
        pieces: impl Fn(Rank) -> Result<Vec<ByteRange>>,
    ) -> Result<()> {
        fs::create_dir_all(dir)?;
        for rank in (0..description.ranks).map(Rank) {
            let mut file = BufWriter::new(File::create(list_path(dir, rank))?);
            for piece in pieces(rank)? {
                file.write_all([piece.start, piece.len()].map(u64::to_le_bytes).as_flattened())?;
            }
            file.flush()?;
        }
        Ok(fs::write(dir.join("workload.json"), serde_json::to_string(description)? + "\n")?)
    }

    pub fn ranks(&self) -> impl DoubleEndedIterator<Item = Rank> + use<> {
        (0..self.description.ranks).map(Rank)
    }

    pub fn pieces(&self, rank: Rank) -> Result<Vec<ByteRange>> {
        let path = list_path(&self.dir, rank);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(bytes.len().is_multiple_of(16), "{} ends within a piece", path.display());
        let pairs = bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter();
        Ok(pairs
            .map(|pair| pair.map(u64::from_le_bytes))
            .map(|[a, b]| ByteRange::at(a, b))
            .collect())
    }

    /// What no rank declares `within` a range. In a file that is mostly holes, which could be far
    /// too large to read, only a piece's length at either end of each.
    pub fn holes(&self, within: ByteRange) -> Result<Vec<ByteRange>> {
        if self.bytes >= self.description.file_size {
            return Ok(Vec::new());
        }
        let mut declared = vec![ByteRange::at(within.start, 0), ByteRange::at(within.end, 0)];
        for rank in self.ranks() {
            declared.extend(self.pieces(rank)?.iter().filter_map(|piece| piece.intersect(within)));
        }
        declared.sort_unstable();
        let is_sparse = self.description.file_size / 4 > self.bytes;
        let edge = if is_sparse { self.bytes / self.count.max(1) } else { u64::MAX / 2 };
        let edges = declared.windows(2).flat_map(|pair| {
            let (start, end) = (pair[0].end, pair[1].start);
            let head = ByteRange::new(start, end.min(start + edge));
            [head, ByteRange::new(end.saturating_sub(edge).max(head.end), end)]
        });
        Ok(edges.filter(|edge| !edge.is_empty()).collect())
    }
}

fn list_path(dir: &Path, rank: Rank) -> PathBuf {
    dir.join(format!("rank-{rank}.pieces"))
}
