//! `sheaf digest`.
//!
//! Users keep digests for years, so their definition in docs/comparing.md must never change.

use std::fmt;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use sheaf_core::arrays::Array;
use sheaf_core::{Checkpoint, FileName};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use crate::cells::arrays_of;
use crate::shared::{BLOCK, Crew, Named, Part, Region, SharedOptions, Source, scan};

/// Print a digest of each array of a checkpoint
///
/// It depends only on the array's cells, and not on the ranks, maps, format or compression that saved
/// them. A checkpoint without named arrays has one digest, of all its bytes.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf digest ocean
  sheaf digest ocean@100 | diff baseline.txt -")]
pub struct Args {
    /// The file, and which checkpoint [default: the newest]
    #[arg(value_name = "FILE[@N]", value_parser = Named::parse)]
    file: Named,
    #[command(flatten)]
    shared: SharedOptions,
}

#[derive(Serialize)]
struct Digests<'a> {
    file: &'a FileName,
    checkpoint: Checkpoint,
    arrays: Vec<Digested>,
}

#[derive(Serialize)]
struct Digested {
    #[serde(flatten)]
    array: Array,
    digest: String,
}

impl fmt::Display for Digests<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines =
            self.arrays.iter().map(|Digested { array, digest }| format!("{digest}  {array}"));
        formatter.write_str(&Vec::from_iter(lines).join("\n"))
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        let client = self.shared.location.connect()?;
        self.shared.read([(&client, &self.file)], None, |crew, [source]| {
            let arrays = digest(crew, source)?;
            let digests = Digests { file: &source.file, checkpoint: source.kept.number, arrays };
            crew.print(&self.shared.output, &digests, &digests)
        })
    }
}

fn digest(crew: &mut Crew, source: &Source) -> Result<Vec<Digested>> {
    let arrays = arrays_of(source);
    let regions = Vec::from_iter(
        arrays.iter().map(|(it, offset)| Region { length: it.bytes(), offsets: [*offset] }),
    );
    let sums = Mutex::new(vec![0_u128; arrays.len()]);
    scan(crew, "Reading", [source], &regions, |Part { region, range }, [bytes]| {
        let own = sum_of_blocks(range.start / BLOCK, bytes);
        let sum = &mut sums.lock()[region];
        *sum = sum.wrapping_add(own);
        Ok(())
    })?;
    let mut sums = sums.into_inner();
    crew.add_up(&mut sums)?;
    let finish = |((array, _), sum): ((Array, u64), u128)| {
        let digest = xxh3_128(&[&sum.to_le_bytes()[..], &array.bytes().to_le_bytes()].concat());
        Digested { array, digest: format!("{digest:032x}") }
    };
    Ok(arrays.into_iter().zip(sums).map(finish).collect())
}

/// Blocks may be added in any order, by any rank. One of zeros adds nothing, so holes need not be read.
fn sum_of_blocks(first: u64, bytes: &[u8]) -> u128 {
    const ZEROS: [u8; 4096] = [0; BLOCK as usize];
    let blocks =
        (first..).zip(bytes.chunks(ZEROS.len())).filter(|(_, it)| **it != ZEROS[..it.len()]);
    blocks.map(|(number, block)| xxh3_128_with_seed(block, number)).fold(0, u128::wrapping_add)
}
