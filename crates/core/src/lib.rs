//! Sheaf's types, plans and decisions. Nothing here opens a socket, touches a disk or reads a clock.

pub mod cluster;
pub mod codec;
pub mod extents;
mod failure;
mod ids;
pub mod image;
pub mod message;
mod range;
pub mod records;
mod report;

pub use cluster::Cluster;
pub use failure::{Failure, Status};
pub use ids::{
    AggregatorId, AttemptId, Boot, Call, Checkpoint, Commits, Epoch, FileName, NodeId, ObjectId,
    Rank, RunId, ServerId,
};
pub use range::{ByteRange, MAX_FILE_SIZE, Piece};
pub use report::{Outcome, Phases, Report, Traffic};
