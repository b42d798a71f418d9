//! Options that several commands share.

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use sheaf_local::CLUSTER_FILE;
use sheaf_net::os::Site;

use crate::show;

#[derive(clap::Args)]
pub struct ClusterOption {
    /// The cluster file, or the folder that holds it
    #[arg(long, env = "SHEAF_CLUSTER", value_name = "FILE", hide_env_values = true)]
    cluster: Option<PathBuf>,
}

impl ClusterOption {
    /// The cluster file, as an absolute path, if one was named.
    pub fn path(&self) -> Option<PathBuf> {
        let path = std::path::absolute(self.cluster.as_ref()?).ok()?;
        Some(if path.is_dir() { path.join(CLUSTER_FILE) } else { path })
    }

    pub fn load(&self) -> Result<Site> {
        let path = self.path().context("name a cluster file, with --cluster or SHEAF_CLUSTER")?;
        Ok(Site::load(&path)?)
    }
}

#[derive(clap::Args)]
pub struct Output {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Output {
    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Prints a result, for a program or for a person.
    pub fn print(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { show::line(serde_json::to_string(value)?) } else { show::line(text) }
    }
}
