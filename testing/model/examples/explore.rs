//! Explores a scenario that is too large for the tests.
//!
//! `explore THREADS JOBS EPOCHS RESTARTS WIPES STRAYS GIVE_UPS RECLAIMS`

use sheaf_model::{Faults, Scenario};
use stateright::Checker;

fn main() {
    let numbers: Result<Vec<u8>, _> = std::env::args().skip(1).map(|word| word.parse()).collect();
    let Ok(&[threads, jobs, epochs, restarts, wipes, strays, give_ups, reclaims]) =
        numbers.as_deref()
    else {
        eprintln!("usage: explore THREADS JOBS EPOCHS RESTARTS WIPES STRAYS GIVE_UPS RECLAIMS");
        std::process::exit(2);
    };
    let faults = Faults { restarts, wipes, strays, give_ups };
    let (jobs, epochs, reclaims) = (jobs.into(), epochs.into(), reclaims > 0);
    let scenario = Scenario { jobs, epochs, faults, reclaims, bug: None };
    let checker = scenario.explore(threads.into());
    checker.assert_properties();
    println!("{scenario:?}: {} states", checker.unique_state_count());
}
