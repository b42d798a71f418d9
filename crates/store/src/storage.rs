//! Making the readers and writers of whichever store a process has opened.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use sheaf_core::folder::Format;
use sheaf_core::image::Segment;
use sheaf_core::message::aggregator::RunTask;
use sheaf_core::roster::Roster;
use sheaf_core::{AttemptId, Epoch, ObjectId, ServerId, SheafError, Status};

use crate::{OthersWait, Reader, SegmentReader, SegmentWriter, Servers, Writer};

/// How an attempt writes. Each store heeds the fields that mean something to it.
#[derive(Clone, Default)]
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
    /// Is told of all that is stored.
    pub progress: Progress,
}

/// Whom a writer tells the length of each stripe or window that has been stored. By default that is nobody.
#[derive(Clone, Default)]
pub struct Progress(Option<Arc<dyn Fn(u64) + Send + Sync>>);

impl Progress {
    /// Tells `listener`.
    pub fn to(listener: impl Fn(u64) + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(listener)))
    }

    /// Tells that so many more `bytes` have been stored.
    pub fn note_stored(&self, bytes: u64) {
        self.0.iter().for_each(|listener| listener(bytes));
    }
}

/// Objects that no result names and none ever will, since their grants or strands have been given up.
#[derive(Debug, Clone)]
pub struct GivenUp {
    /// The attempt that wrote them.
    pub attempt: AttemptId,
    /// Their grants.
    pub epochs: BTreeSet<Epoch>,
    /// Their serials in each of those.
    pub serials: RangeInclusive<u32>,
}

impl GivenUp {
    /// All that was written under these `epochs`.
    pub fn grants(attempt: AttemptId, epochs: BTreeSet<Epoch>) -> Self {
        Self { attempt, epochs, serials: 0..=u32::MAX }
    }

    /// Whether `object` is one of them.
    pub fn contains(&self, object: ObjectId) -> bool {
        object.attempt == self.attempt
            && self.epochs.contains(&object.epoch)
            && self.serials.contains(&object.serial)
    }
}

/// A writer that is being made.
pub type NewWriter<'a> = BoxFuture<'a, Result<Arc<dyn SegmentWriter>, SheafError>>;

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

    /// A writer whose place has just been seen to store bytes. Each place that is tried takes the
    /// `next_object`. Servers need no such trial, since each stripe goes round one that is late.
    fn tried_writer<'a>(
        &'a self,
        next_object: &'a (dyn Fn() -> ObjectId + Sync),
        options: WriteOptions,
    ) -> NewWriter<'a> {
        ready(Ok(self.writer(next_object(), options))).boxed()
    }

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

    /// Frees the room of objects in the directory `dir`, as far as that can be done now.
    fn discard<'a>(&'a self, dir: &'a str, given_up: &'a GivenUp) -> BoxFuture<'a, ()>;

    /// Fails unless the `segments` that the save of `request` has written are whole. `progress` is as
    /// for [`Self::inherit`], and servers do this themselves too.
    fn read_back<'a>(
        &'a self,
        _request: &'a RunTask,
        _segments: &'a [Arc<Segment>],
        _progress: &'a (dyn Fn(u64) + Sync),
    ) -> BoxFuture<'a, Result<(), SheafError>> {
        ready(Err(Status::Invalid.because("only in a folder do tasks read back"))).boxed()
    }

    /// Which object of a grant has waited longest for one call to a file system, and how long.
    fn longest_call(&self, _: AttemptId, _: Epoch) -> Option<(ObjectId, Duration)> {
        None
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
            .reporting_to(options.progress)
            .with_domains(options.shared_domains);
        Arc::new(writer.narrowing(options.may_narrow))
    }

    fn discard<'a>(&'a self, _: &'a str, given_up: &'a GivenUp) -> BoxFuture<'a, ()> {
        Servers::discard(self, given_up).boxed()
    }
}
