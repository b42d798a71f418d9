//! What the command lines of all the tools have in common.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::de::{DeserializeOwned, IntoDeserializer, value};
use sheaf_core::cluster::{CatalogKind, Model};
pub use sheaf_net::os::cluster_file;
use sheaf_net::os::variables::{self, environment};
use sheaf_net::os::{Location, Site};

use crate::{CLUSTER_FILE, CommandClient};

const CLIENT_THREADS: usize = 4;

/// What a command that needs a cluster says to the user of a folder.
pub const FOR_SERVERS: &str = "this command is for a cluster of Sheaf's servers, and a folder has none. \
    In a folder, `sheaf ls FILE` shows the checkpoints and their saves, `sheaf verify FILE` checks them, \
    and SHEAF_KEEP says how many are kept";

#[derive(clap::Args)]
#[allow(missing_docs, reason = "it would become the help of every command that has it")]
pub struct ClusterOption {
    /// The cluster file, or the folder that holds it [env: SHEAF_CLUSTER]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// It is accepted only so that it can be refused with the reason.
    #[arg(long, hide = true)]
    store: Option<PathBuf>,
}

impl ClusterOption {
    /// A variable that is empty counts as unset, as it does for a job.
    fn named(&self) -> Option<PathBuf> {
        self.cluster.clone().or_else(|| variables::path(&environment, "SHEAF_CLUSTER").ok()?)
    }

    /// The cluster file, as an absolute path, if one was named.
    pub fn path(&self) -> Option<PathBuf> {
        Some(cluster_file(&std::path::absolute(self.named()?).ok()?))
    }

    /// The cluster that was named.
    pub fn load(&self) -> Result<Site> {
        ensure!(self.store.is_none(), FOR_SERVERS);
        if let Some(dir) = self.named().filter(|path| path.is_dir()) {
            let shown = dir.display();
            let has_file = dir.join(CLUSTER_FILE).exists();
            ensure!(has_file, "{shown} has no {CLUSTER_FILE}: {FOR_SERVERS}");
        }
        let path = self.path().context(match environment("SHEAF_STORE") {
            Some(_) => FOR_SERVERS,
            None => "name a cluster file, with --cluster or SHEAF_CLUSTER",
        })?;
        Ok(Site::load(&path)?)
    }

    /// A client of the cluster that was named.
    pub fn connect(&self) -> Result<CommandClient> {
        CommandClient::new(self.load()?, CLIENT_THREADS)
    }
}

#[derive(Debug, Clone, clap::Args)]
#[allow(missing_docs, reason = "it would become the help of every command that has it")]
pub struct LocationOption {
    /// The shared folder that checkpoints are in [env: SHEAF_STORE]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    store: Option<PathBuf>,
    /// Or else the cluster file, or the folder that holds it [env: SHEAF_CLUSTER]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

impl LocationOption {
    /// What the command line names, or else the environment, if either does.
    pub fn location(&self) -> Result<Option<Location>> {
        let is_set = |name| environment(name).is_some();
        let named = match (&self.store, &self.cluster) {
            (Some(dir), _) => Location::folder(dir.clone(), &environment)?,
            (_, Some(file)) => Location::cluster(file.clone(), &environment)?,
            _ if !is_set("SHEAF_STORE") && !is_set("SHEAF_CLUSTER") => return Ok(None),
            _ => Location::from_variables(&environment)?,
        };
        Ok(Some(match named {
            Location::Cluster(path, keep, keep_every) => {
                Location::Cluster(std::path::absolute(path)?, keep, keep_every)
            }
            Location::Folder(dir, options, from) => {
                let from = from.map(std::path::absolute).transpose()?;
                from.as_deref().map(sheaf_fs::check_from).transpose()?;
                Location::Folder(std::path::absolute(dir)?, options, from)
            }
        }))
    }

    /// A client of the folder or the cluster that was named.
    pub fn connect(&self) -> Result<CommandClient> {
        let advice = "name a folder with --store or SHEAF_STORE, or a cluster file with --cluster \
                      or SHEAF_CLUSTER";
        let location = match self.location()?.context(advice)? {
            Location::Folder(dir, options, _) if Location::is_another_store(&dir) => {
                Location::Folder(dir, options, None)
            }
            location => location,
        };
        CommandClient::new(sheaf_fs::open_site(&location)?, CLIENT_THREADS)
    }
}

/// A client of a second store, which is the folder or the cluster file at `path`.
pub fn connect_to(path: &Path) -> Result<CommandClient> {
    // That variable says where the first store's run has started.
    let variable = |name: &str| environment(name).filter(|_| name != "SHEAF_FROM");
    let path = std::path::absolute(path)?;
    ensure!(path.try_exists()?, "there is no folder or cluster file {}", path.display());
    let location = match path.is_dir() && !path.join(CLUSTER_FILE).exists() {
        true => Location::folder(path, &variable)?,
        false => Location::cluster(path, &variable)?,
    };
    CommandClient::new(sheaf_fs::open_site(&location)?, CLIENT_THREADS)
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
