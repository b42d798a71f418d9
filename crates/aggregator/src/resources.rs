//! What an aggregator's tasks work with: its memory, and the servers or the folder.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::message::aggregator::{CheckGrant, RunTask};
use sheaf_core::{Cluster, ObjectId, RunId};
use sheaf_folder::open_storage;
use sheaf_net::Host;
use sheaf_store::{
    Encoder, NewWriter, OthersWait, Progress, Reader, SegmentReader, Servers, Storage,
    WriteOptions, Writer,
};

use crate::memory::MemoryBudgets;
use crate::meter::ByteCounter;
use crate::strand_clock::StrandClocks;

/// Its clones share their memory budgets.
#[derive(Clone)]
pub struct Resources {
    pub host: Host,
    pub cluster: Arc<Cluster>,
    pub memory: MemoryBudgets,
    /// Which writer this aggregator is, of how many. Writers start at different servers.
    pub writer: (usize, usize),
    pub encoder: Encoder,
    pub strand_clocks: StrandClocks,
    servers: Arc<Servers>,
    storage: Arc<dyn Storage>,
}

impl Resources {
    pub fn new(
        host: &Host,
        cluster: Arc<Cluster>,
        writer: (usize, usize),
        memory: MemoryBudgets,
    ) -> Self {
        let servers = Servers::new(host, &cluster, writer.0, writer.1);
        let storage = open_storage(host, &servers);
        let encoder = Encoder::new(host);
        let strand_clocks = StrandClocks::default();
        Self {
            host: host.clone(),
            cluster,
            memory,
            writer,
            encoder,
            strand_clocks,
            servers,
            storage,
        }
    }

    /// The same resources with the servers that the cluster file has now, if those have changed.
    pub async fn with_new_servers(&self) -> Option<Self> {
        let cluster = self.host.latest_cluster().await;
        let cluster = cluster.filter(|cluster| cluster.servers != self.cluster.servers)?;
        let servers = Servers::new(&self.host, &cluster, self.writer.0, self.writer.1);
        let storage = open_storage(&self.host, &servers);
        Some(Self { cluster, servers, storage, ..self.clone() })
    }

    /// The same resources for the tasks of one run. See [`MemoryBudgets::for_run`].
    pub fn for_run(&self, run: RunId, is_confined: bool) -> Self {
        Self { memory: self.memory.for_run(run, is_confined), ..self.clone() }
    }

    pub fn reader(&self, request: &RunTask, others_wait: OthersWait) -> Arc<dyn SegmentReader> {
        self.storage.task_reader(&request.source, request.avoid.clone(), others_wait)
    }

    /// The writer of a new segment, which is named by one of the results of `next_object`.
    pub fn writer<'a>(
        &'a self,
        request: &RunTask,
        next_object: &'a (dyn Fn() -> ObjectId + Sync),
        counter: ByteCounter,
    ) -> NewWriter<'a> {
        let options = WriteOptions {
            dir: request.target.clone(),
            format: request.format,
            avoid: request.avoid.clone(),
            restarting: request.restarting.clone(),
            parity: request.parity,
            shared_domains: request.shared_domains.clone(),
            may_narrow: request.may_narrow,
            may_abandon: true,
            progress: Progress::to(move |_| counter.note_move()),
        };
        match request.tries_files {
            true => self.storage.tried_writer(next_object, options),
            false => Box::pin(ready(Ok(self.storage.writer(next_object(), options)))),
        }
    }

    /// The file of a grant that has waited longest, in this process or in its ranks, and how long.
    pub fn late_file(&self, grant: &CheckGrant) -> Option<(ObjectId, Duration)> {
        let own = self.storage.longest_call(grant.attempt, grant.epoch);
        let of_ranks = self.strand_clocks.last_move(grant);
        let of_ranks = of_ranks.map(|(object, at)| (object, self.host.now().saturating_sub(at)));
        own.into_iter().chain(of_ranks).max_by_key(|(_, waited)| *waited)
    }

    pub fn storage(&self) -> &dyn Storage {
        &*self.storage
    }

    pub fn servers(&self) -> &Servers {
        &self.servers
    }

    pub fn server_reader(&self, request: &RunTask, others_wait: OthersWait) -> Reader {
        Reader::new(&self.servers, request.avoid.clone()).making_way(others_wait)
    }

    pub fn server_writer(&self, request: &RunTask, serial: u32) -> Writer {
        Writer::new(&self.servers, request.object(serial), request.avoid.clone())
            .falling_back_on(request.restarting.clone())
            .with_parity(request.parity)
            .with_domains(request.shared_domains.clone())
            .narrowing(request.may_narrow)
    }
}
