//! Looking at the cluster between calls, and clearing it up. Nothing here is timed.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, join3};
use sheaf_core::message::Identity;
use sheaf_core::message::server::{Counters, Health};
use sheaf_core::{Boot, Checkpoint, FileName, ServerId, Status};
use sheaf_local::{CommandClient, Process, Role, limits};
use sheaf_net::os::Site;
use sheaf_store::Servers;

use crate::results::{Activity, Memory, Processor, Usage};

/// A process that answered, and the limit on its memory.
struct Seen {
    process: Process,
    identity: Identity,
    limit: u64,
}

pub struct Observer {
    pub servers: Arc<Servers>,
    /// Each server, as it last answered.
    health: BTreeMap<ServerId, Health>,
    /// The processor time of each process, by its pid, when it last answered.
    used: BTreeMap<(Process, u32), Duration>,
    /// The peaks of all instances of the cluster's processes that have been seen.
    pub memory: Memory,
    pub client: CommandClient,
}

impl Observer {
    pub fn new(site: &Site) -> Result<Self> {
        let client = CommandClient::new(site.clone(), 1)?;
        Ok(Self {
            servers: Servers::new(&client.runtime.host(), &site.cluster, 0, 1),
            health: BTreeMap::new(),
            used: BTreeMap::new(),
            memory: Memory::default(),
            client,
        })
    }

    /// Notes the peaks of memory, and says what the cluster has done since the last look.
    pub fn look(&mut self) -> Activity {
        let (answers, servers, aggregators) = self.client.runtime.block_on(join3(
            self.servers.health(),
            self.identify(Role::Server),
            self.identify(Role::Aggregator),
        ));
        self.memory.server = worst(&servers, self.memory.server);
        self.memory.aggregator = worst(&aggregators, self.memory.aggregator);
        let [servers, aggregators] = [servers, aggregators].map(|seen| self.used_since(seen));

        let mut counters = Counters::default();
        for (id, now) in answers {
            let before = self.health.insert(id, now.clone()).filter(|then| then.boot == now.boot);
            add_growth(&mut counters, before.unwrap_or_default().counters, now.counters);
        }
        Activity { counters, processor: Processor { ranks: 0.0, aggregators, servers } }
    }

    async fn identify(&self, role: Role) -> Vec<Seen> {
        let (host, site) = (self.client.runtime.host(), &self.client.site);
        let processes = Process::all(&site.cluster).into_iter().filter(|one| one.role == role);
        let seen = join_all(processes.map(async |process| {
            let limit = limits::of_process(process, &site.cluster)?;
            Some(Seen { process, identity: process.identify(&host, site).await?, limit })
        }));
        seen.await.into_iter().flatten().collect()
    }

    /// The processor seconds that these have used since they were last seen.
    fn used_since(&mut self, seen: Vec<Seen>) -> f64 {
        let used = seen.into_iter().map(|Seen { process, identity, .. }| {
            let before = self.used.insert((process, identity.pid), identity.processor);
            identity.processor.saturating_sub(before.unwrap_or_default()).as_secs_f64()
        });
        used.sum()
    }

    /// The boot that each server was last seen in.
    pub fn boots(&self) -> impl Iterator<Item = (ServerId, Boot)> {
        self.health.iter().map(|(id, health)| (*id, health.boot))
    }

    pub fn newest(&self, file: &str) -> Result<Checkpoint> {
        let record = self.client.file(&FileName::new(file)?)?;
        Ok(record.newest()?.with_context(|| format!("{file} has no checkpoint"))?.number)
    }

    /// Removes a file, if there is one, and frees its space.
    pub fn remove(&self, file: &str) -> Result<()> {
        match self.client.runtime.block_on(self.client.store.remove(&FileName::new(file)?)) {
            Err(failure) if failure.status == Status::NotCommitted => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    pub fn reclaim(&self) -> Result<()> {
        Ok(self.client.runtime.block_on(self.client.store.reclaim()).map(drop)?)
    }

    /// The space that the folder or the servers take once reclaiming is done, if all are here.
    pub fn stored(&self) -> Option<u64> {
        let site = &self.client.site;
        if site.cluster.folder.is_some() {
            self.reclaim().ok()?;
            return disk_usage(&site.path);
        }
        let folders = site.cluster.servers.iter().map(|one| site.resolve(&one.dir));
        if !folders.clone().all(|folder| folder.is_dir()) {
            return None;
        }
        self.reclaim().ok()?;
        folders.map(|folder| disk_usage(&folder)).sum()
    }
}

fn worst(seen: &[Seen], so_far: Option<Usage>) -> Option<Usage> {
    let usages = seen.iter().map(|one| Some(Usage::new(one.identity.peak_memory, one.limit)));
    Usage::worst(usages.chain([so_far]))
}

/// The space that the files in `folder` and below take. A file with several names counts once.
fn disk_usage(folder: &Path) -> Option<u64> {
    let mut blocks = BTreeMap::new();
    let mut unvisited = Vec::from_iter(fs::read_dir(folder).ok()?.flatten());
    while let Some(entry) = unvisited.pop() {
        let Ok(found) = entry.metadata() else { continue };
        if found.is_dir() {
            unvisited.extend(fs::read_dir(entry.path()).into_iter().flatten().flatten());
        } else {
            blocks.insert(found.ino(), found.blocks());
        }
    }
    Some(blocks.values().sum::<u64>() * 512)
}

fn add_growth(total: &mut Counters, then: Counters, now: Counters) {
    total.requests += now.requests - then.requests;
    total.bytes_written += now.bytes_written - then.bytes_written;
    total.bytes_read += now.bytes_read - then.bytes_read;
    total.partial_stripe_writes += now.partial_stripe_writes - then.partial_stripe_writes;
    total.lock_revocations += now.lock_revocations - then.lock_revocations;
    total.syncs += now.syncs - then.syncs;
    total.fenced_writes += now.fenced_writes - then.fenced_writes;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_counts_once_however_deep_it_lies_and_however_many_names_it_has() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["f.sheaf/1", "f.sheaf/2"].map(|dir| folder.path().join(dir));
        [&first, &second].into_iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
        fs::write(first.join("segment"), [1; 1 << 16]).unwrap();
        fs::hard_link(first.join("segment"), second.join("segment")).unwrap();
        let blocks = first.join("segment").metadata().unwrap().blocks();
        assert_eq!(disk_usage(folder.path()), Some(blocks * 512));
    }
}
