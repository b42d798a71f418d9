//! Looking at the cluster between calls, and clearing it up. Nothing here is timed.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::{join_all, join3};
use sheaf_catalog::Ledger;
use sheaf_coordinator::Keeper;
use sheaf_core::message::server::{Counters, Health};
use sheaf_core::{Boot, Checkpoint, FileName, ServerId, Status};
use sheaf_local::{Process, Role};
use sheaf_net::os::{Runtime, Site};
use sheaf_store::Servers;

use crate::results::{Memory, Usage};

/// The contract's limit.
const SERVER_MEMORY: u64 = 512_000_000;

pub struct Observer {
    site: Site,
    keeper: Keeper,
    pub ledger: Ledger,
    pub servers: Arc<Servers>,
    /// Each server, as it last answered.
    health: BTreeMap<ServerId, Health>,
    /// Over all lives that have been seen of the cluster's processes.
    pub memory: Memory,
    pub runtime: Runtime,
}

impl Observer {
    pub fn new(site: &Site) -> Result<Self> {
        let runtime = Runtime::new(site, 1)?;
        let host = runtime.host();
        let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, site));
        Ok(Self {
            site: site.clone(),
            keeper: Keeper::new(&host, site.cluster.clone(), ledger.clone()),
            ledger,
            servers: Servers::new(&host, &site.cluster, 0, 1),
            health: BTreeMap::new(),
            memory: Memory::default(),
            runtime,
        })
    }

    /// Notes the peaks of memory, and says what the servers have done since the last look.
    pub fn look(&mut self) -> Counters {
        let cluster = &self.site.cluster;
        let servers = cluster.servers.iter().map(|one| (one.id.0, SERVER_MEMORY));
        let servers = self.worst(Role::Server, servers, self.memory.server);
        let aggregators = cluster.aggregators.iter().map(|a| (a.id.0, a.memory_mb * 1_000_000));
        let aggregators = self.worst(Role::Aggregator, aggregators, self.memory.aggregator);
        let (answers, server, aggregator) =
            self.runtime.block_on(join3(self.servers.health(), servers, aggregators));
        self.memory = Memory { aggregator, server, ..self.memory };

        let mut total = Counters::default();
        for (id, now) in answers {
            let before = self.health.insert(id, now.clone()).filter(|then| then.boot == now.boot);
            add_growth(&mut total, before.unwrap_or_default().counters, now.counters);
        }
        total
    }

    async fn worst(
        &self,
        role: Role,
        limits: impl Iterator<Item = (u16, u64)>,
        so_far: Option<Usage>,
    ) -> Option<Usage> {
        let host = self.runtime.host();
        let usages = join_all(limits.map(async |(id, limit)| {
            let identity = Process { role, id }.identify(&host, &self.site).await?;
            Some(Usage::new(identity.peak_memory, limit))
        }));
        Usage::worst(usages.await.into_iter().chain([so_far]))
    }

    /// The life that each server was last seen in.
    pub fn boots(&self) -> impl Iterator<Item = (ServerId, Boot)> {
        self.health.iter().map(|(id, health)| (*id, health.boot))
    }

    pub fn newest(&self, file: &str) -> Result<Checkpoint> {
        let files = self.runtime.block_on(self.ledger.snapshot())?.files;
        let newest = files.get(&FileName::new(file)?).and_then(|file| file.kept.last());
        Ok(newest.with_context(|| format!("{file} has no checkpoint"))?.number)
    }

    /// Removes a file, if there is one, and frees its space.
    pub fn remove(&self, file: &str) -> Result<()> {
        match self.runtime.block_on(self.keeper.remove(&FileName::new(file)?)) {
            Err(failure) if failure.status == Status::NotCommitted => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    pub fn reclaim(&self) -> Result<()> {
        Ok(self.runtime.block_on(self.keeper.reclaim()).map(drop)?)
    }

    /// The space that the servers' folders take once reclaiming is done, if they are all here.
    pub fn stored(&self) -> Option<u64> {
        let folders = self.site.cluster.servers.iter().map(|one| self.site.resolve(&one.dir));
        if !folders.clone().all(|folder| folder.is_dir()) {
            return None;
        }
        self.reclaim().ok()?;
        folders.map(|folder| disk_usage(&folder)).sum()
    }
}

fn disk_usage(folder: &Path) -> Option<u64> {
    let files = fs::read_dir(folder).ok()?.filter_map(|entry| entry.ok()?.metadata().ok());
    Some(files.map(|file| file.blocks() * 512).sum())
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
