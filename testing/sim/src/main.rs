//! Runs a range of seeds, or replays one.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use sheaf_net::InjectedBug;
use sheaf_sim::Scenario;
use tracing::Level;

/// Runs Sheaf under simulated faults, and checks its promises. Build it without --release, which
/// leaves out the steps at which faults are injected.
#[derive(Parser)]
struct Options {
    /// The kind of jobs and faults.
    #[arg(long, default_value = "jobs")]
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Stop after this many have failed.
    #[arg(long, default_value_t = 20)]
    enough: usize,
    /// Run only this seed, and print what happens.
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// How much a replay prints: info, debug (steps too) or trace (frames too).
    #[arg(long, default_value_t = Level::INFO)]
    log: Level,
    /// Inject a deliberate bug, such as NoFence.
    #[arg(long, value_parser = parse_bug)]
    bug: Option<InjectedBug>,
}

fn parse_bug(name: &str) -> Result<InjectedBug, String> {
    let all = Vec::from_iter(InjectedBug::every());
    let found = all.iter().copied().find(|bug| format!("{bug:?}") == name);
    found.ok_or_else(|| format!("expected one of {all:?}"))
}

fn main() -> ExitCode {
    let Options { scenario, from, seeds, enough, replay, log, bug } = Options::parse();
    if !cfg!(debug_assertions) {
        eprintln!("a release build has no steps to inject faults at: build without --release");
        return ExitCode::FAILURE;
    }
    let is_sound = if let Some(seed) = replay {
        let record = sheaf_sim::simulate(scenario, seed, bug, Some(log));
        println!("seed {seed} has the trace {:016x}", record.trace);
        record.violation.inspect(|violation| println!("{violation}")).is_none()
    } else {
        let began = Instant::now();
        let sweep = sheaf_sim::sweep(scenario, from..from.saturating_add(seeds), bug, enough);
        let rate = sweep.seeds as f64 / began.elapsed().as_secs_f64();
        println!("{sweep}, at {rate:.0} seeds a second");
        sweep.violations.is_empty()
    };
    if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
