//! Connecting this process to a cluster or a folder.

use std::io::ErrorKind;

use sheaf_catalog::Ledger;
use sheaf_coordinator::Context;
use sheaf_core::{SheafError, Status};
use sheaf_net::os::{Location, Runtime, Site};

/// Opens a cluster file or a folder, and starts a thread from which to reach it.
pub fn connect(location: &Location) -> Result<(Site, Runtime, Context), SheafError> {
    sheaf_net::occupy_standard_descriptors();
    let site = Site::for_rank(location)?;
    let runtime = Runtime::new(&site, 1).map_err(|error| match error.kind() {
        ErrorKind::OutOfMemory => Status::NoMemory.because(format!("a rank's thread: {error}")),
        _ => Status::Unavailable
            .because(format!("cannot start a thread: {error}; see ulimit -u and -n")),
    })?;
    Ok(with_context(site, runtime))
}

/// As [`connect`], without a thread. That is enough to make a join fail on all ranks.
pub fn connect_to_refuse(location: &Location) -> Option<(Site, Runtime, Context)> {
    let site = Site::for_rank(location).ok()?;
    let runtime = Runtime::without_workers(&site).ok()?;
    Some(with_context(site, runtime))
}

fn with_context(site: Site, runtime: Runtime) -> (Site, Runtime, Context) {
    let host = runtime.host();
    let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, &site));
    let context = Context::new(&host, site.cluster.clone(), ledger);
    (site, runtime, context)
}
