//! The settings that the shim asks for. `shim/settings.h` declares this.

#![allow(unsafe_code)]

use parking_lot::Mutex;
use sheaf::SrunProgram;
use sheaf_core::timeouts;
use sheaf_export::c_function;
use sheaf_net::os::variables::{self, environment};
use tracing::level_filters::LevelFilter;

static SRUN_PROGRAM: Mutex<Option<SrunProgram>> = Mutex::new(None);

#[c_function]
extern "C" fn warn_of_ignored_settings() {
    sheaf::log_to_stderr();
    variables::warn_of_ignored();
}

#[c_function(on_panic = timeouts::DEFAULT_LATENESS.as_secs_f64())]
extern "C" fn lateness_seconds() -> f64 {
    let lateness = variables::time(&environment, "SHEAF_LATENESS").ok().flatten();
    lateness.unwrap_or(timeouts::DEFAULT_LATENESS).as_secs_f64()
}

/// Whether the job gets its name by a broadcast in `MPI_Init`, and so needs no name service.
///
/// It is off because that broadcast waits in vain for a program of a coupled run that does not load the
/// layer. Turn it on if all ranks load it, and an open is refused for lack of that service. See journal/job-names.md.
#[c_function(on_panic = false)]
extern "C" fn is_on_every_rank() -> bool {
    variables::switch(&environment, "SHEAF_EVERY_RANK") == Ok(Some(true))
}

#[c_function(on_panic = false)]
extern "C" fn is_summary_silenced() -> bool {
    variables::log_filter().level.is_some_and(|level| level <= LevelFilter::WARN)
}

#[c_function]
extern "C" fn count_program() {
    *SRUN_PROGRAM.lock() = SrunProgram::count();
}

#[c_function(on_panic = true)]
extern "C" fn is_started_by_srun(ranks: u32, name: &mut u64) -> bool {
    let Some(program) = SRUN_PROGRAM.lock().take() else { return false };
    *name = program.name(ranks).unwrap_or(0);
    true
}
