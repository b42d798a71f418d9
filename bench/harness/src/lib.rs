//! `sheaf bench`: real rank processes save a series of checkpoints, and restart from them.
//!
//! Each machine runs one *driver*, which starts that machine's ranks and tells them what to do
//! next. The drivers of several machines meet through Sheaf itself, as the ranks of a small job of
//! their own. So the job that is measured makes no call but those that are timed.
//!
//! ```text
//! series ─► rank_processes ─► rank ─► the library, or a baseline
//!    ├────► load: the pieces and their bytes
//!    ├────► machines, observer, fault
//!    └────► results ─► table
//! ```

mod args;
mod baseline;
mod fault;
mod load;
mod machines;
mod observer;
mod orders;
mod piece_list;
mod rank;
mod rank_processes;
mod results;
mod series;
mod table;

use anyhow::{Result, ensure};
use sheaf_local::{LocalCluster, TemporaryCluster};

pub use self::args::Args;
use self::load::Load;
pub use self::load::{Pattern, Placement, Tile, shuffle};
use self::results::Usage;
use self::series::Driver;

/// Runs the benchmark. An error in any call, one wrong byte, or memory past a limit is an error.
///
/// The running program must be `sheaf`, which is started again for each rank and each role.
pub fn run(args: Args) -> Result<()> {
    if args.as_rank {
        return rank::serve_driver();
    }
    if args.as_lister {
        return piece_list::serve();
    }
    let load = args.load()?;
    if let Some(dir) = &args.emit {
        return load.emit(dir);
    }
    if let Some(location) = args.location()? {
        return measure(&args, &load, &LocalCluster::at(sheaf_fs::open_site(&location)?));
    }
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let cluster = TemporaryCluster::start(&parent, &std::env::current_exe()?, args.shape())?;
    cluster.clean_up_on_signal()?;
    measure(&args, &load, &cluster)
}

fn measure(args: &Args, load: &Load, cluster: &LocalCluster) -> Result<()> {
    let mut driver = Driver::join(args, load, cluster)?;
    let mut excesses = Vec::new();
    for method in &args.method {
        let Some(series) = driver.run(*method)? else { continue };
        println!(
            "{}",
            if args.json { serde_json::to_string(&series)? } else { series.to_string() }
        );
        let exceeded = series.memory.usages().filter(|(_, usage)| !usage.holds);
        excesses.extend(exceeded.map(|(role, Usage { peak, limit, .. })| {
            format!("with {method}, {role} took {peak} of {limit} bytes")
        }));
    }
    // The other machines are waiting for this one, so it fails only once they have all left.
    driver.leave()?;
    ensure!(excesses.is_empty(), "MEMORY LIMIT EXCEEDED: {}", excesses.join("; "));
    Ok(())
}
