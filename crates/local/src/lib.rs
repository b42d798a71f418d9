//! A Sheaf cluster, and the ranks of a job, as processes of this machine.
//!
//! A [`LocalCluster`] is a folder. No process watches over it, so any number of programs can
//! start, inspect and stop the same cluster.
//!
//! | path | contents |
//! | --- | --- |
//! | `cluster.toml`, `secret/` | all that a client needs |
//! | `data/server-0/` | a process's disk; removing it is the loss of that disk and nothing else |
//! | `log/server-0.log` | what every instance of that process has printed |
//! | `run/server-0.pid` | its latest instance |
//! | `lock` | held by whoever makes, starts or stops the cluster |
//!
//! The command, the benchmark and the fault runs also share from here a [`CommandClient`] of any cluster,
//! some [`options`], the [`limits`] on memory, and how the library's [`footprint`] is counted.

mod client;
mod cluster;
pub mod footprint;
mod hangup;
mod instance;
pub mod limits;
pub mod options;
mod own_folder;
mod ports;
mod process;
mod ranks;
mod shape;
mod start;
mod sys;
mod temporary;

pub use client::CommandClient;
pub use cluster::{CLUSTER_FILE, LocalCluster, write_site};
pub use hangup::unless_nohup;
pub use instance::{Instance, ProcessState};
pub use nix::sys::signal::Signal;
pub use ports::interface_addresses;
pub use process::{Process, Role};
pub use ranks::{NodeRanks, Ranks, fresh_job_name};
pub use shape::{ClusterShape, describe};
pub use temporary::TemporaryCluster;
