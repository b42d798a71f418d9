//! What a rank does for its leader while it waits in a call: it moves [strands](sheaf_core::strands)
//! of its own bytes.
//!
//! The application's buffer is reached only through the [`Lender`], and storage is given only copies. So a
//! call can return while one of its writes or reads is stuck.

mod load;
mod save;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sheaf_aggregator::Overlap;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::{Blob, Entry};
use sheaf_core::message::aggregator::{AggregatorError, TaskResult};
use sheaf_core::message::rank::{
    RunStrand, StrandBytes, StrandProgress, StrandWork, TakeFingerprint,
};
use sheaf_core::strands::{Room, servers_checksum};
use sheaf_core::table::Table;
use sheaf_core::{ByteRange, Cluster, ObjectId};
use sheaf_folder::open_storage;
use sheaf_net::{ExtraBuffers, Host, Incoming, Router, Service};
use sheaf_store::{Encoder, Progress, SegmentReader, Servers, WriteOptions};

use crate::Format;
use crate::loan::Lender;

/// A window that the page cache copies has this part of a stripe. See journal/strands.md.
const COPIED_WINDOWS_A_STRIPE: u64 = 2;
/// A window of encoded bytes is halved no further than to this part of a stripe.
const LEAST_WINDOWS_A_STRIPE: u64 = 8;

pub struct Worker {
    host: Host,
    cluster: Arc<Cluster>,
    lender: Arc<Lender>,
    encoder: Encoder,
    strands: Mutex<BTreeMap<ObjectId, Weak<RunningStrand>>>,
}

/// What the windows of one strand share.
struct RunningStrand {
    host: Host,
    cluster: Arc<Cluster>,
    lender: Arc<Lender>,
    table: Arc<Table>,
    id: ObjectId,
    range: ByteRange,
    room: Room,
    moved: AtomicU64,
    stored: Arc<AtomicU64>,
    _buffers: ExtraBuffers,
}

impl RunningStrand {
    /// How its windows follow each other, and the most bytes in each. If the file `is_copied` through the
    /// page cache, they are small enough for a core's cache. Otherwise they fill the strand's room.
    fn pace(&self, is_copied: bool) -> (Overlap, u64) {
        let most = u64::from(self.room.window);
        match is_copied {
            true => (Overlap::InTurn, most.min(self.cluster.stripe / COPIED_WINDOWS_A_STRIPE)),
            false => (Overlap::AtMost(self.room.windows as usize), most),
        }
    }

    /// The most bytes to read of `entry` at once, in place of a `window`. Decoding needs room of its own.
    fn fitted(&self, reader: &dyn SegmentReader, entry: &Entry, mut window: u64) -> u64 {
        let room = self.room.window.next_power_of_two() as usize;
        let is_encoded = matches!(entry.data, Blob::Encoded(_));
        let fits = |window| reader.footprint(&entry.data, ByteRange::at(0, window)) <= room;
        while is_encoded && window > self.cluster.stripe / LEAST_WINDOWS_A_STRIPE && !fits(window) {
            window /= 2;
        }
        window
    }
}

impl Worker {
    pub fn new(host: &Host, cluster: Arc<Cluster>, lender: Arc<Lender>) -> Arc<Self> {
        let host = host.clone();
        Arc::new(Self {
            encoder: Encoder::new(&host),
            host,
            cluster,
            lender,
            strands: Mutex::default(),
        })
    }

    pub fn service(self: &Arc<Self>) -> Service {
        Router::new(self.clone())
            .on(Self::on_run_strand)
            .on(Self::on_progress)
            .on(Self::on_take_fingerprint)
            .build()
    }

    async fn on_take_fingerprint(
        self: Arc<Self>,
        Incoming { request: TakeFingerprint(attempt, key), .. }: Incoming<TakeFingerprint>,
    ) -> Option<Fingerprint> {
        /// Between so many ranges, the rank answers its leader.
        const AT_ONCE: usize = 1 << 20;
        let table = self.lender.table(attempt).ok()?;
        let (extents, mut start) = (table.extents(), 0);
        let mut all = key.fingerprint([]);
        while start < extents.bytes() {
            let end = extents.end_of_ranges(start, AT_ONCE);
            let part = key.fingerprint(extents.within(extents.unpack(ByteRange::new(start, end))));
            (all, start) = (Fingerprint::of_all([all, part])?, end);
            tokio::task::yield_now().await;
        }
        Some(all)
    }

    async fn on_run_strand(self: Arc<Self>, asked: Incoming<RunStrand>) -> TaskResult {
        // The leader has given up its slots to make room for this.
        sheaf_net::after_unsharing();
        // A rank that has several strands may have as many cores.
        let host =
            if asked.request.is_one_of_several { self.host.widened() } else { self.host.clone() };
        host.task(self.run_strand(host.clone(), asked.request)).await
    }

    async fn run_strand(self: Arc<Self>, host: Host, request: RunStrand) -> TaskResult {
        let RunStrand { id, range, work, dir, avoid, writer: (place, writers), room, .. } = request;
        let cluster = self.cluster_with(request.servers_checksum).await;
        // The links close with the strand, so that servers keep none for ranks that are computing.
        let servers = Servers::new(&host, &cluster, place as usize, writers as usize);
        let storage = open_storage(&host, &servers);
        let strand = Arc::new(RunningStrand {
            host,
            lender: self.lender.clone(),
            table: self.lender.table(id.attempt)?,
            id,
            range,
            room,
            moved: AtomicU64::new(0),
            stored: Arc::default(),
            _buffers: ExtraBuffers::of(room.bytes() + room.bytes() / cluster.width() * 2),
            cluster,
        });
        self.strands.lock().retain(|_, other| other.strong_count() > 0);
        self.strands.lock().insert(id, Arc::downgrade(&strand));
        let done = match work {
            StrandWork::Save { parity, shared_domains, may_narrow, restarting, compression } => {
                let format = Format::Segments;
                let stored = strand.stored.clone();
                let options = WriteOptions {
                    dir,
                    format,
                    avoid,
                    parity,
                    shared_domains,
                    may_narrow,
                    restarting,
                    may_abandon: true,
                    progress: Progress::to(move |bytes| _ = stored.fetch_add(bytes, Relaxed)),
                };
                strand.save(&*storage, options, self.encoder.with(compression)).await
            }
            StrandWork::Load(segments) => {
                strand.load(storage.task_reader(&dir, avoid, Arc::new(|| false)), &segments).await
            }
        };
        done.map_err(AggregatorError::into_sheaf_error)
    }

    /// The cluster, whose file is read again only if the aggregator has other servers.
    async fn cluster_with(&self, checksum: u32) -> Arc<Cluster> {
        if servers_checksum(&self.cluster) == checksum {
            return self.cluster.clone();
        }
        self.host.latest_cluster().await.unwrap_or_else(|| self.cluster.clone())
    }

    async fn on_progress(self: Arc<Self>, asked: Incoming<StrandProgress>) -> StrandBytes {
        let strand = self.strands.lock().get(&asked.request.0).and_then(Weak::upgrade);
        let Some(strand) = strand else { return StrandBytes::default() };
        StrandBytes { moved: strand.moved.load(Relaxed), stored: strand.stored.load(Relaxed) }
    }
}
