//! The aggregator: the second phase of two-phase I/O.
//!
//! It walks a cell in windows. To save, it pulls each window from the nodes and writes it as one
//! group; to load, the reverse. It holds nothing that cannot be fetched again, so losing it costs
//! only the cells that it was working on.
//!
//! Nothing is sent to it that it did not ask for, and it asks for nothing without room in its
//! memory budgets. Jobs share those budgets, and one that stalls must give its part back ([`stall`]).
//!
//! It is a process of its own ([`run`]), or part of a leader or a server ([`hosted`]).

mod aggregator;

mod exchange;
mod grants;
mod hosted;
mod listings;
mod load;
mod local;
mod memory;
mod meter;
mod nodes;
mod overhead;
mod patience;
mod pipeline;
mod post;
mod resources;
mod save;
mod saving;
mod scatter;
mod stall;
mod standalone;
mod strand_clock;
mod strands;
mod turns;
mod waiting;
mod walker;

pub use crate::hosted::{in_leader, in_server};
pub use crate::local::{Coat, LocalNode};
pub use crate::pipeline::{Overlap, Pipeline};
pub use crate::saving::{CutWindow, Feed, Saving};
pub use crate::standalone::{run, run_while_needed};
