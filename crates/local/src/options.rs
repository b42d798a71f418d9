//! What the command lines of all the tools have in common.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::de::{DeserializeOwned, IntoDeserializer, value};
use sheaf_core::cluster::{CatalogKind, Model};
use sheaf_net::os::Site;

use crate::{CLUSTER_FILE, Client};

const CLIENT_THREADS: usize = 4;

#[derive(clap::Args)]
#[allow(missing_docs, reason = "it would become the help of every command that has it")]
pub struct ClusterOption {
    /// The cluster file, or the folder that holds it
    #[arg(long, env = "SHEAF_CLUSTER", value_name = "FILE", hide_env_values = true)]
    cluster: Option<PathBuf>,
}

impl ClusterOption {
    /// The cluster file, as an absolute path, if one was named.
    pub fn path(&self) -> Option<PathBuf> {
        Some(cluster_file(&std::path::absolute(self.cluster.as_ref()?).ok()?))
    }

    /// The cluster that was named.
    pub fn load(&self) -> Result<Site> {
        let path = self.path().context("name a cluster file, with --cluster or SHEAF_CLUSTER")?;
        Ok(Site::load(&path)?)
    }

    /// A client of the cluster that was named.
    pub fn connect(&self) -> Result<Client> {
        Client::new(self.load()?, CLIENT_THREADS)
    }
}

/// The cluster file that a user means by `path`, which may be its folder.
pub fn cluster_file(path: &Path) -> PathBuf {
    if path.is_dir() { path.join(CLUSTER_FILE) } else { path.to_owned() }
}

/// Reads the value of `--catalog`.
pub fn catalog_kind() -> impl TypedValueParser<Value = CatalogKind> {
    one_of(["embedded", "etcd"])
}

/// Reads the value of `--model`.
pub fn model() -> impl TypedValueParser<Value = Model> {
    one_of(["none", "pfs"])
}

/// The `names` are spelt as in the cluster file.
fn one_of<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: [&'static str; 2],
) -> impl TypedValueParser<Value = T> {
    let read =
        |name: String| -> Result<T, value::Error> { T::deserialize(name.into_deserializer()) };
    PossibleValuesParser::new(names).try_map(read)
}
