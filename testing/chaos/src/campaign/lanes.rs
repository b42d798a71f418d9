//! Running jobs and faults side by side. A *lane* is a thread that repeats one step until the end.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::Result;
use fastrand::Rng;

/// One step of a lane, such as one run of a job or one fault.
pub type Lane<'a> = Box<dyn Fn(&mut Rng) -> Result<()> + Send + 'a>;

/// Repeats every lane until `watch` returns or a lane fails, which sets `is_over`.
pub fn run(
    lanes: Vec<Lane>,
    seed: u64,
    is_over: &AtomicBool,
    watch: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let repeat = |lane: Lane, mut random| {
        while !is_over.load(Relaxed) {
            lane(&mut random).inspect_err(|error| {
                tracing::error!("{error:#}");
                is_over.store(true, Relaxed);
            })?;
        }
        Ok(())
    };
    let mut seeds = Rng::with_seed(seed);
    thread::scope(|scope| {
        let lanes = lanes.into_iter().map(|lane| (lane, seeds.fork()));
        let threads: Vec<_> =
            lanes.map(|(lane, random)| scope.spawn(|| repeat(lane, random))).collect();
        let watched = watch();
        is_over.store(true, Relaxed);
        threads.into_iter().try_for_each(|it| it.join().expect("no lane panics")).and(watched)
    })
}
