//! A node's leader, which links the node's ranks to the rest of the job and to the aggregators.
//!
//! The leader runs inside the first rank to arrive on the node. If that process dies, application
//! data has died with it, so nobody takes over: the other ranks only agree on the outcome.
//!
//! The rules of the protocol are the state machines in [`sheaf_core::tree`]. The files here report
//! events to them and carry out their actions. Each file uses only those below it in this list.
//!
//! - [`tasks`]: starting the leader, accepting connections, and routing requests.
//! - [`calls`]: carrying out the protocol for each call.
//! - [`polls`]: agreeing whether the job should stop.
//! - [`joining`] and [`meeting`]: finding a position in the tree, by the catalog or by a folder.
//! - [`reconnect`] and [`silence`]: staying in touch with the neighbouring leaders.
//! - [`exchange`] and [`shares`]: serving piece lists and bytes to aggregators.
//! - [`crew`]: giving work to the ranks that are waiting in a call.
//! - [`census`]: counting who holds how much of each cell.
//! - [`roll_call`]: asking every rank whether it is still waiting for the coordinator.
//! - [`state`], [`neighbour`] and [`memory`]: what all of those share.
//! - [`painter`]: handing the bytes of a scattered restart to the ranks.

mod calls;
mod census;
mod crew;
mod exchange;
mod joining;
mod meeting;
mod memory;
mod neighbour;
mod painter;
mod polls;
mod reconnect;
mod roll_call;
mod shares;
mod silence;
mod state;
mod tasks;

pub use self::state::Leader;
pub use self::tasks::RunningLeader;
