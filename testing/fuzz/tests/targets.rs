//! Every fuzz target, on inputs from fixed seeds, so that none can rot between runs of the fuzzer.

use std::panic::catch_unwind;

/// `SHEAF_FUZZ_TIMES=100` makes the runs that many times as long.
fn survives(target: &str, runs: u64) {
    let times = std::env::var("SHEAF_FUZZ_TIMES").ok().and_then(|times| times.parse().ok());
    let runs = runs * times.unwrap_or(1);
    let fails = |seed: &u64| {
        let mut random = fastrand::Rng::with_seed(*seed);
        // Small numbers are the likeliest to decode.
        let (length, largest) = (random.usize(..600), if target == "messages" { 3 } else { 255 });
        let input: Vec<_> = (0..length).map(|_| random.u8(..=largest)).collect();
        catch_unwind(|| sheaf_fuzz::run(target, &input)).is_err()
    };
    let failing: Vec<_> = (0..runs).filter(fails).take(10).collect();
    assert!(failing.is_empty(), "{target} fails with the seeds {failing:?}");
}

macro_rules! runs {
    ($($target:ident: $runs:literal,)*) => {
        $(#[test]
        fn $target() {
            survives(stringify!($target), $runs);
        })*

        #[test]
        fn every_target_is_run_here_and_by_the_fuzzer() {
            let names: Vec<_> = sheaf_fuzz::TARGETS.iter().map(|target| target.name).collect();
            assert_eq!(names, [$(stringify!($target)),*]);
            let manifest = include_str!("../libfuzzer/Cargo.toml");
            assert!(names.iter().all(|name| manifest.contains(&format!("name = \"{name}\""))));
        }
    };
}

runs! {
    frames: 3000,
    messages: 5000,
    floods: 1500,
    etcd: 5000,
    cluster_file: 3000,
    plans: 3000,
    walks: 5000,
    images: 3000,
    blocks: 1000,
    folders: 2000,
    records: 3000,
    server: 1000,
    aggregator: 1000,
    tree: 1000,
    exchange: 1000,
    catalog: 1000,
}
