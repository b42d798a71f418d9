//! One life of a server: what its requests share, and how they reach it and its disk.
//!
//! Whatever blocks goes through [`Server::on_disk`], a bounded number of calls at a time. A life
//! ends when its folder is replaced, so all that it vouches for is on one disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sheaf_catalog::Ledger;
use sheaf_core::message::Renew;
use sheaf_core::message::server::{
    Confirm, Counters, Delete, DescribeCopy, ExpectServer, Fence, FetchCopy, Health, Inventory,
    LocateCopy, Probe, Read, Replicate, Scrub, Seal, ServerError, Write,
};
use sheaf_core::{Boot, Cluster, ObjectId, ServerId, SheafError, Status, timeouts};
use sheaf_net::{
    Answer, Budget, DiskAccess, Host, Incoming, Listener, Router, Service, retain_buffers,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::catalog_copy::CatalogCopy;
use crate::damage::refusal;
use crate::disk::Disk;
use crate::fences::Fences;
use crate::folder::{self, FolderSyncs, Unusable};
use crate::format::{Geometry, Stamp, Trailer};
use crate::model::Costs;
use crate::objects::{Object, Objects};
use crate::recent::Recent;
use crate::space::Reserve;
use crate::stall::StallTimer;
use crate::write_queue::WriteQueue;

/// Memory, in stripes, for writes that have arrived, reads not yet sent, and the server's own use.
const INCOMING_STRIPES: usize = 128;
const OUTGOING_STRIPES: usize = 96;
const SCRATCH_STRIPES: usize = 32;
/// Bytes for the trailers of sealed objects.
const TRAILER_MEMORY: usize = 32 << 20;
/// Calls to the disk at once, each with a thread and a descriptor.
pub(crate) const DISK_DEPTH: usize = 32;
/// Reads and writes that may wait at once. Even those without bytes take memory.
const MAX_WAITING: usize = 1 << 15;

/// A storage server that has recovered its folder.
pub struct Server {
    pub(crate) host: Host,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) id: ServerId,
    pub(crate) boot: Boot,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) geometry: Geometry,
    pub(crate) objects: Mutex<Objects>,
    pub(crate) trailers: Mutex<Recent<ObjectId, Arc<Trailer>>>,
    pub(crate) folder_syncs: FolderSyncs,
    pub(crate) reserve: Reserve,
    /// Held while objects are sealed to free memory.
    pub(crate) sealing_early: tokio::sync::Mutex<()>,
    pub(crate) fences: Fences,
    pub(crate) copy: CatalogCopy,
    pub(crate) costs: Costs,
    pub(crate) outgoing: Budget,
    pub(crate) scratch: Budget,
    pub(crate) counters: Mutex<Counters>,
    pub(crate) damage_found: AtomicU64,
    pub(crate) stall_timer: Arc<StallTimer>,
    pub(crate) write_queue: Arc<WriteQueue>,
    degraded_bytes: Mutex<Option<u64>>,
    disk_turns: Budget,
    waiting: Semaphore,
}

impl Server {
    /// Checks whose folder it is, and discards what an earlier life had not sealed.
    pub async fn start(
        host: &Host,
        cluster: Arc<Cluster>,
        id: ServerId,
        disk: Arc<dyn Disk>,
        ledger: Ledger,
    ) -> Result<Arc<Self>, SheafError> {
        let geometry = Geometry::new(cluster.stripe, disk.alignment()).ok_or_else(|| {
            Status::Invalid.because("the stripe size is not a multiple of the disk's alignment")
        })?;
        let stamp = Stamp { cluster: cluster.id.clone(), server: id, geometry };
        let (mounted, followed) = (disk.clone(), ledger.clone());
        let recovered = host.blocking(move || {
            folder::claim(&*mounted, &stamp)?;
            let copy = CatalogCopy::open(&*mounted, followed)?;
            Ok((copy, folder::recover(&*mounted, Objects::new(geometry))?))
        });
        let (copy, objects) = recovered.await.map_err(|error| unusable(id, error))?;
        let stripes = |count| Budget::new(count * geometry.stripe as usize);
        Ok(Arc::new(Self {
            host: host.clone(),
            id,
            boot: Boot(host.random()),
            disk,
            geometry,
            objects: Mutex::new(objects),
            trailers: Mutex::new(Recent::new(TRAILER_MEMORY)),
            folder_syncs: FolderSyncs::default(),
            reserve: Reserve::default(),
            sealing_early: Default::default(),
            fences: Fences::new(host, &cluster, ledger),
            copy,
            costs: Costs::new(host, cluster.model),
            outgoing: stripes(OUTGOING_STRIPES),
            scratch: stripes(SCRATCH_STRIPES),
            counters: Mutex::default(),
            damage_found: AtomicU64::new(0),
            stall_timer: StallTimer::new(host, &cluster),
            write_queue: WriteQueue::new(host, geometry.stripe),
            degraded_bytes: Mutex::default(),
            disk_turns: Budget::new(DISK_DEPTH),
            waiting: Semaphore::new(MAX_WAITING),
            cluster,
        }))
    }

    /// Answers and scrubs, until the folder is removed or replaced. What is there then is not the
    /// disk that this life vouched for, and only a new life can make sense of it.
    pub async fn serve(self: Arc<Self>, listener: Box<dyn Listener>) -> SheafError {
        self.serve_with(listener, &Service::default()).await
    }

    /// As [`Self::serve`], and also answers for a `guest` in the same process.
    pub(crate) async fn serve_with(
        self: Arc<Self>,
        listener: Box<dyn Listener>,
        guest: &Service,
    ) -> SheafError {
        let answer = sheaf_net::serve(
            &self.host,
            listener,
            self.service(guest),
            timeouts::link_silence(&self.cluster),
        );
        tokio::select! {
            biased;
            error = self.folder_lost() => unusable(self.id, error.into()),
            never = answer => match never {},
            never = self.follow_catalog() => match never {},
            never = self.patrol() => match never {},
            never = self.stall_timer.run(self.id) => match never {},
        }
    }

    fn service(self: &Arc<Self>, guest: &Service) -> Service {
        let stripe = self.geometry.stripe as usize;
        retain_buffers((INCOMING_STRIPES + OUTGOING_STRIPES) * stripe);
        Router::new(self.clone())
            .including(guest)
            .identifying(&self.host)
            .admitting(Budget::new(INCOMING_STRIPES * stripe))
            .on(|server, Incoming::<Write> { request, bulk, .. }| server.write(request, bulk))
            .on(|server, asked: Incoming<Read>| async move {
                match server.read(asked.request).await {
                    Ok((bytes, permit)) => {
                        Answer { permit: Some(permit), ..Answer::with_bulk(Ok(()), bytes) }
                    }
                    Err(refusal) => Err(refusal).into(),
                }
            })
            .on(|server, asked: Incoming<Seal>| server.seal(asked.request.0))
            .on(|server, asked: Incoming<Confirm>| server.confirm(asked.request.0))
            .on(|server, asked: Incoming<Scrub>| server.scrub(asked.request.0))
            .on(|server, asked: Incoming<Inventory>| server.inventory(asked.request))
            .on(|server, asked: Incoming<Delete>| server.delete(asked.request))
            .on(|server, asked: Incoming<ExpectServer>| server.hello(asked.request))
            .on(|server, asked: Incoming<Replicate>| server.replicate(asked.request))
            .on(|server, _: Incoming<LocateCopy>| async move { server.locate_copy().await })
            .on(|server, _: Incoming<DescribeCopy>| server.describe_copy())
            .on(|server, asked: Incoming<FetchCopy>| server.fetch_copy(asked.request.after))
            .on(|server, asked: Incoming<Fence>| {
                server.fences.fence(asked.request.attempt, asked.request.epochs);
                std::future::ready(())
            })
            .on(async |server, asked: Incoming<Renew>| server.fences.renew(asked.request.0).await)
            .on(|server, _: Incoming<Probe>| std::future::ready(server.health()))
            .build()
    }

    /// Takes what the keeper in the same process has counted, to pass on to whoever probes.
    pub fn note_degraded(&self, bytes: Option<u64>) {
        *self.degraded_bytes.lock() = bytes;
    }

    pub(crate) fn health(&self) -> Health {
        Health {
            boot: self.boot,
            position: self.copy.position(),
            has_caught_up: self.copy.has_caught_up(),
            damage_found: self.damage_found.load(SeqCst),
            disk_stall: self.stall_timer.stall(),
            degraded_bytes: *self.degraded_bytes.lock(),
            counters: *self.counters.lock(),
        }
    }

    /// Refuses a caller whose cluster file has another server here, or another failure domain.
    async fn hello(self: Arc<Self>, hello: ExpectServer) -> Result<(), String> {
        let domain = |cluster: &Cluster| cluster.server(self.id)?.failure_domain.clone();
        let truth = if (&hello.cluster, hello.server) != (&self.cluster.id, self.id) {
            format!("server {} of cluster {} is at its address", self.id, self.cluster.id)
        } else if hello.failure_domain == domain(&self.cluster) {
            return Ok(());
        } else {
            match domain(&self.host.latest_cluster().await.unwrap_or(self.cluster.clone())) {
                ours if ours == hello.failure_domain => return Ok(()),
                ours => format!("its own cluster file gives it the failure domain {ours:?}"),
            }
        };
        Err(format!("{truth}; one of the two cluster files is out of date"))
    }

    async fn folder_lost(self: &Arc<Self>) -> io::Error {
        loop {
            self.host.sleep(timeouts::data_folder_check(&self.cluster)).await;
            match self.on_disk(|server| server.disk.stat(folder::STAMP)).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return error,
                _ => {}
            }
        }
    }

    /// Counts a read or a write, and gives it a place to wait.
    pub(crate) fn enter(&self) -> Result<SemaphorePermit<'_>, ServerError> {
        self.counters.lock().requests += 1;
        self.waiting.try_acquire().map_err(|_| ServerError::Failed("too many requests".into()))
    }

    /// Runs `work` when the disk has room for it. If this is dropped, all of it runs or none.
    pub(crate) async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        self.on_disk_to(DiskAccess::Other, work).await
    }

    /// As [`Self::on_disk`], for work that reads stripes or syncs.
    pub(crate) async fn on_disk_to<T: Send + 'static>(
        self: &Arc<Self>,
        access: DiskAccess,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (turn, server) = (self.disk_turns.reserve(1).await, self.clone());
        let job = self.stall_timer.begin();
        let work = move || {
            let _held = (job, turn);
            work(&server)
        };
        self.host.disk_job(access, work).await
    }

    /// As [`Self::on_disk`], with a share in an object's gate.
    pub(crate) async fn with_object<T: Send + 'static>(
        self: &Arc<Self>,
        id: ObjectId,
        work: impl FnOnce(&Self, &Object) -> Result<T, ServerError> + Send + 'static,
    ) -> Result<T, ServerError> {
        let object = self.find(id).await?.shared().await;
        self.on_disk(move |server| work(server, &object)).await
    }

    /// Handles `items` side by side, as many as keep the disk busy, and gives the outputs in order.
    pub(crate) fn each<T: Send, F: Future<Output: Send> + Send>(
        self: &Arc<Self>,
        items: Vec<T>,
        handle: fn(Arc<Self>, T) -> F,
    ) -> impl Future<Output = Vec<F::Output>> + Send {
        let handled = stream::iter(items).map(move |item| handle(self.clone(), item));
        handled.buffered(DISK_DEPTH).collect()
    }
}

fn unusable(id: ServerId, error: Unusable) -> SheafError {
    let status = match &error {
        Unusable::Foreign(_) | Unusable::OtherVersion(_) => Status::Invalid,
        Unusable::Disk(error) if refusal(error) == ServerError::NoSpace => Status::NoSpace,
        Unusable::Disk(_) => Status::Unavailable,
    };
    status.because(format!("server {id} cannot use its folder: {error}"))
}
