//! How long a snapshot holds a model up, against a plain copy into memory that is reused.
//!
//! ```text
//! cargo build --release --example stall
//! sheaf run -n 1 -- target/release/examples/stall ARRAYS CELLS_ALONG_AN_EDGE
//! ```

use std::hint::black_box;
use std::time::Instant;

use sheaf::{Block, Checkpoint, Element, Job, Order, SheafError, View};

const ROUNDS: u64 = 9;

fn main() -> Result<(), SheafError> {
    let argument = |index| std::env::args().nth(index).and_then(|word| word.parse::<u64>().ok());
    let (arrays, edge) = (argument(1).unwrap_or(16), argument(2).unwrap_or(126));
    let mut job = Job::join()?;
    let (rank, ranks) = (u64::from(job.rank().0), u64::from(job.size()));
    let block = |index| {
        Block::whole(
            &format!("a{index}"),
            Element::Float64,
            Order::Fortran,
            &[edge, edge, edge * ranks],
        )
        .part(&[0, 0, edge * rank], &[edge; 3])
        .halo(&[1; 3], &[1; 3])
    };
    let blocks: Vec<_> = (0..arrays).map(block).collect();
    let fields = vec![vec![1f64; (edge + 2).pow(3) as usize]; blocks.len()];
    let (mut copies, file) = (fields.clone(), format!("stall-{arrays}-{edge}-{ranks}"));
    let views: Vec<_> =
        blocks.iter().zip(&fields).map(|(block, cells)| View::new(block, cells)).collect();

    let mut times = [Vec::new(), Vec::new()];
    let newest = job.pin(&file, None).map_or(0, |pinned| pinned.number.0);
    for round in 1..=ROUNDS {
        let began = Instant::now();
        copies
            .iter_mut()
            .zip(&fields)
            .for_each(|(copy, field)| black_box(copy).copy_from_slice(field));
        times[0].push(began.elapsed());
        // All ranks start each copy together, so that they contend alike.
        job.pin(&file, None).ok();
        let began = Instant::now();
        let saving = job.begin_save(&file, Checkpoint(newest + round), &views)?;
        times[1].push(began.elapsed());
        saving.wait()?;
    }
    let [copy, stall] = times.map(|mut times| {
        let first = times.remove(0);
        times.sort();
        [first, times[times.len() / 2], times[times.len() - 1]].map(|time| time.as_secs_f64() * 1e3)
    });
    if rank == 0 {
        let megabytes = (arrays * (edge + 2).pow(3) * 8) as f64 / 1e6;
        println!(
            "{ranks} x {megabytes:.1} MB in {arrays}: first, median, worst ms: copy {copy:.2?} stall {stall:.2?} ratio {:.2}",
            stall[1] / copy[1]
        );
    }
    job.leave()?;
    Ok(())
}
