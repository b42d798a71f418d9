//! Each rank holds some rows of a field, inside a halo. It restarts on any number of ranks.
//!
//! ```text
//! cargo build --release --example arrays
//! sheaf run -n 4 -- target/release/examples/arrays
//! ```

use sheaf::{Block, Checkpoint, Element, Job, Order, SheafError, View, ViewMut};

fn main() -> Result<(), SheafError> {
    let mut job = Job::join()?;
    let (rank, ranks) = (u64::from(job.rank().0), u64::from(job.size()));
    let (first, end) = (60 * rank / ranks, 60 * (rank + 1) / ranks);
    let block = Block::whole("height", Element::Float64, Order::C, &[60, 100])
        .part(&[first, 0], &[end - first, 100])
        .halo(&[1, 1], &[1, 1]);
    let mut height = vec![0f64; (end - first + 2) as usize * 102];

    let step = job.resume("lake", &mut [ViewMut::new(&block, &mut height)])?.0 + 1;
    height.iter_mut().for_each(|cell| *cell += 0.5);
    let saving = job.begin_save("lake", Checkpoint(step), &[View::new(&block, &height)])?;
    // The model would go on here, and may change `height`.
    saving.wait()?;
    println!("saved step {step}, at a height of {}", height[103]);
    job.leave()?;
    Ok(())
}
