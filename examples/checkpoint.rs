//! Every rank counts how often a job of this size has run, and keeps its count in a checkpoint.
//!
//! ```text
//! cargo build --release --example checkpoint
//! sheaf run -n 4 -- target/release/examples/checkpoint
//! ```

use sheaf::{Checkpoint, Job, Piece, SheafError};

fn main() -> Result<(), SheafError> {
    let mut job = Job::join()?;
    let (rank, ranks) = (u64::from(job.rank().0), u64::from(job.size()));
    let file = format!("counts-of-{ranks}");
    let (pieces, mut count) = ([Piece { offset: 8 * rank, length: 8 }], [0; 8]);

    let newest = job.resume_pieces(&file, &pieces, &mut count)?.0;
    let count = u64::from_le_bytes(count) + 1;
    job.write_all(&file, Checkpoint(newest + 1), 8 * ranks, &pieces, &count.to_le_bytes())?;
    println!("rank {rank} has run {count} times");
    job.leave()?;
    Ok(())
}
