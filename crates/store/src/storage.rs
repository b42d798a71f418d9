//! Making the readers and writers of whichever store a process has opened.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use sheaf_core::folder::Format;
use sheaf_core::image::Segment;
use sheaf_core::message::aggregator::RunTask;
use sheaf_core::roster::Roster;
use sheaf_core::{AttemptId, Epoch, ObjectId, ServerId, SheafError, Status};
use sheaf_net::Host;

use crate::{Folder, OthersWait, Reader, SegmentReader, SegmentWriter, Servers, Writer};

/// How an attempt writes. Each store heeds the fields that mean something to it.
#[derive(Debug, Clone, Default)]
pub struct WriteOptions {
    /// The directory of the attempt's save.
    pub dir: String,
    /// The format of its file.
    pub format: Format,
    /// Servers that must not be written to.
    pub avoid: BTreeSet<ServerId>,
    /// Those of them that are tried all the same if no group can do without them.
    pub restarting: BTreeSet<ServerId>,
    /// Parity stripes in each group.
    pub parity: u8,
    /// Servers that can fail together, whatever the cluster file says.
    pub shared_domains: Roster,
    /// Whether full servers may be worked around with narrower groups.
    pub may_narrow: bool,
    /// Whether nothing that the writer has stored is ever used, once one of its calls has been dropped.
    pub may_abandon: bool,
}

/// Where bytes are kept.
pub trait Storage: Send + Sync {
    /// A reader of the checkpoint that was found in `dir`.
    fn reader(&self, dir: &str) -> Arc<dyn SegmentReader> {
        self.task_reader(dir, BTreeSet::new(), Arc::new(|| false))
    }

    /// The same for an aggregator's task. It does without the servers to `avoid` as far as it can,
    /// and does not wait long for one that is down while `others_wait`.
    fn task_reader(
        &self,
        dir: &str,
        avoid: BTreeSet<ServerId>,
        others_wait: OthersWait,
    ) -> Arc<dyn SegmentReader>;

    /// A writer of `object`.
    fn writer(&self, object: ObjectId, options: WriteOptions) -> Arc<dyn SegmentWriter>;

    /// Makes sure of `segments` that the save of `request` inherits, and gives those that it must copy instead.
    /// `progress` is told the bytes of each. Servers do this themselves, when they confirm their parts.
    fn inherit<'a>(
        &'a self,
        _request: &'a RunTask,
        _segments: &'a [Arc<Segment>],
        _progress: &'a (dyn Fn(u64) + Sync),
    ) -> BoxFuture<'a, Result<Vec<Arc<Segment>>, SheafError>> {
        ready(Err(Status::Invalid.because("only a folder has segments to link"))).boxed()
    }

    /// Which object of a grant has waited longest for one call to a file system, and how long.
    fn longest_call(&self, _: AttemptId, _: Epoch) -> Option<(ObjectId, Duration)> {
        None
    }
}

/// The folder that `host` saves to, or else these `servers`.
pub fn open_storage(host: &Host, servers: &Arc<Servers>) -> Arc<dyn Storage> {
    match Folder::of(host, servers.cluster().stripe) {
        Some(folder) => Arc::new(folder),
        None => Arc::new(servers.clone()),
    }
}

impl Storage for Folder {
    fn task_reader(
        &self,
        dir: &str,
        _: BTreeSet<ServerId>,
        _: OthersWait,
    ) -> Arc<dyn SegmentReader> {
        Self::reader(self, dir)
    }

    fn writer(&self, object: ObjectId, options: WriteOptions) -> Arc<dyn SegmentWriter> {
        self.new_writer(&options.dir, object, options.format, options.may_abandon)
    }

    fn inherit<'a>(
        &'a self,
        request: &'a RunTask,
        segments: &'a [Arc<Segment>],
        progress: &'a (dyn Fn(u64) + Sync),
    ) -> BoxFuture<'a, Result<Vec<Arc<Segment>>, SheafError>> {
        self.take_over(&request.source, &request.target, segments, progress).boxed()
    }

    fn longest_call(&self, attempt: AttemptId, epoch: Epoch) -> Option<(ObjectId, Duration)> {
        Self::longest_call(self, attempt, epoch)
    }
}

impl Storage for Arc<Servers> {
    fn task_reader(
        &self,
        _: &str,
        avoid: BTreeSet<ServerId>,
        others_wait: OthersWait,
    ) -> Arc<dyn SegmentReader> {
        Arc::new(Reader::new(self, avoid).making_way(others_wait))
    }

    fn writer(&self, object: ObjectId, options: WriteOptions) -> Arc<dyn SegmentWriter> {
        let writer = Writer::new(self, object, options.avoid)
            .falling_back_on(options.restarting)
            .with_parity(options.parity)
            .with_domains(options.shared_domains);
        Arc::new(writer.narrowing(options.may_narrow))
    }
}
