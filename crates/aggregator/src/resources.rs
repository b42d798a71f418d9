//! What an aggregator's tasks work with: its memory, and the servers or the folder.

use std::sync::Arc;

use sheaf_core::Cluster;
use sheaf_core::message::aggregator::RunTask;
use sheaf_net::Host;
use sheaf_store::{Folder, Reader, SegmentReader, SegmentWriter, Servers, Writer};

use crate::memory::MemoryBudgets;

/// Its clones share their memory budgets.
#[derive(Clone)]
pub struct Resources {
    pub host: Host,
    pub cluster: Arc<Cluster>,
    pub memory: MemoryBudgets,
    /// Which writer this aggregator is, of how many. Writers start at different servers.
    writer: (usize, usize),
    servers: Arc<Servers>,
    /// Set if the aggregator writes to a folder, and then there are no servers.
    folder: Option<Folder>,
}

impl Resources {
    pub fn new(
        host: &Host,
        cluster: Arc<Cluster>,
        writer: (usize, usize),
        memory: MemoryBudgets,
    ) -> Self {
        let servers = Servers::new(host, &cluster, writer.0, writer.1);
        let folder = Folder::of(host, cluster.stripe);
        Self { host: host.clone(), cluster, memory, writer, servers, folder }
    }

    /// The same resources with the servers that the cluster file has now, if those have changed.
    pub async fn with_new_servers(&self) -> Option<Self> {
        let cluster = self.host.latest_cluster().await;
        let cluster = cluster.filter(|cluster| cluster.servers != self.cluster.servers)?;
        let servers = Servers::new(&self.host, &cluster, self.writer.0, self.writer.1);
        Some(Self { cluster, servers, ..self.clone() })
    }

    pub fn reader(&self, request: &RunTask) -> Arc<dyn SegmentReader> {
        match &self.folder {
            Some(folder) => folder.reader(),
            None => Arc::new(self.server_reader(request)),
        }
    }

    pub fn writer(&self, request: &RunTask, serial: u32) -> Arc<dyn SegmentWriter> {
        match &self.folder {
            Some(folder) => folder.writer(request.object(serial), request.format),
            None => Arc::new(self.server_writer(request, serial)),
        }
    }

    pub fn server_reader(&self, request: &RunTask) -> Reader {
        Reader::new(&self.servers, request.avoid.clone())
    }

    pub fn server_writer(&self, request: &RunTask, serial: u32) -> Writer {
        Writer::new(&self.servers, request.object(serial), request.avoid.clone())
            .with_parity(request.parity)
            .narrowing(request.may_narrow)
    }
}
