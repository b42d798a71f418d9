//! Recording every invariant that breaks, in whichever process. No fault excuses one.

use std::env;
use std::path::PathBuf;

use crate::record::{Event, Promise, Recorder};

/// Names the folder of records, for the processes that have no `--records`.
pub const VARIABLE: &str = "SHEAF_CHAOS_RECORDS";

/// Records this process's broken invariants, if a chaos run has started it.
pub fn record_broken_invariants() {
    if let Some(records) = env::var_os(VARIABLE) {
        record_in(records.into());
    }
}

/// Each broken invariant gets a file of its own, which is synced before the process goes on.
pub fn record_in(records: PathBuf) {
    sheaf_core::observe_broken_invariants(move |error| {
        let name = format!("invariant-{:016x}", fastrand::u64(..));
        let event = Event::Found(Promise::Progress.broken(error.to_string()));
        if let Err(cause) = Recorder::create(&records, &name).and_then(|file| file.note(event)) {
            // A process that ends by itself fails the run too.
            eprintln!("cannot record a broken invariant: {cause:#}");
            std::process::abort();
        }
    });
}
