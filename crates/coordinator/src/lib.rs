//! Driving an attempt to its outcome, and looking after what was committed.
//!
//! A [`Coordinator`] runs in the root of a job's tree, and a [`Maintenance`] in each server. A
//! [`StoreClient`] serves any other process. All work through attempts: open one in the catalog, have
//! the aggregators run its tasks, make what they wrote durable, and commit. None holds anything that
//! others need in order to learn the outcome.
//!
//! To follow a save, read `call`, and then `open`, `planner`, `dispatch`, `durable` and `commit`.

#![recursion_limit = "256"]

mod attempt;
mod backend;
mod branches;
mod call;
mod client;
mod commit;
mod context;
mod coordinator;
mod copiers;
mod crowding;
mod deputy;
mod dispatch;
mod durable;
mod events;
mod flatten;
mod hold;
mod known_files;
mod late_seal;
mod lease;
mod lost_run;
mod maintenance;
mod managing;
mod naming;
mod open;
mod pins;
mod planner;
mod pool;
mod proxies;
mod queries;
mod reclaim;
mod replicas;
mod restarts;
mod retry;
mod roster;
mod runs;
mod slow_disk;
mod space;
mod task;
#[cfg(test)]
mod testing;
mod tree;

pub use client::{
    AsideSurvey, Departure, Draft, DraftAccess, DraftChange, DraftSegment, DraftTicket, Enrolment,
    FolderHold, HoldTicket, OpenCheckpoint, Recorder, RecoveryReport, Share, StoreClient,
    VerifyReport, Vouching,
};
pub use context::Context;
pub use coordinator::Coordinator;
pub use copiers::{CopiedShare, Copiers, CopyOrder, CopyShare};
pub use deputy::deputy_service;
pub use maintenance::Maintenance;
pub use sheaf_core::draft::OpenFlags;
pub use tree::{JobTree, Proxy};
