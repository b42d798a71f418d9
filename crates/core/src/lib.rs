//! Sheaf's types, plans and decisions.
//!
//! Nothing here opens a socket, touches a disk or reads a clock.

pub mod ancestry;
pub mod arrays;
pub mod aside_mark;
pub mod band;
pub mod catalog_log;
pub mod cluster;
mod cluster_typos;
pub mod codec;
pub mod comm;
pub mod descent;
pub mod digest;
pub mod disk_health;
pub mod draft;
pub mod durable;
pub mod encoded;
mod error;
pub mod etcd_start;
pub mod expiry;
pub mod extents;
pub mod file_errors;
pub mod fills;
pub mod fingerprint;
pub mod folder;
pub mod hedge;
mod ids;
pub mod image;
pub mod last_seen;
pub mod layers;
pub mod layout;
pub mod listing;
pub mod memory;
pub mod message;
pub mod numbers;
pub mod open_file;
pub mod overlap;
pub mod past_calls;
pub mod placement;
pub mod plan;
pub mod provisional;
pub mod quorum;
mod range;
pub mod reclaim;
pub mod records;
mod report;
pub mod retry;
pub mod roster;
pub mod scatter;
pub mod sheets;
pub mod snapshot;
mod spelling;
pub mod strands;
pub mod summary;
pub mod table;
pub mod tally;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod timeouts;
pub mod tree;
pub mod window;

pub use cluster::Cluster;
pub use error::{SheafError, Status, observe_broken_invariants};
pub use ids::{
    AggregatorId, AttemptId, Boot, Call, Checkpoint, Epoch, FileName, NodeId, ObjectId, Rank,
    RunId, ServerId,
};
pub use range::{ByteRange, MAX_FILE_SIZE, Piece};
pub use report::{Outcome, Phases, Report, ReportLists, Traffic};
