//! A folder as the [`Storage`] of a process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use sheaf_core::image::Segment;
use sheaf_core::message::aggregator::RunTask;
use sheaf_core::{AttemptId, Epoch, ObjectId, ServerId, SheafError};
use sheaf_net::Host;
use sheaf_store::{
    GivenUp, NewWriter, OthersWait, SegmentReader, SegmentWriter, Servers, Storage, WriteOptions,
};

use crate::Folder;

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
        self.reader_for_task(dir)
    }

    fn writer(&self, object: ObjectId, options: WriteOptions) -> Arc<dyn SegmentWriter> {
        self.new_writer(object, options)
    }

    fn tried_writer<'a>(
        &'a self,
        next_object: &'a (dyn Fn() -> ObjectId + Sync),
        options: WriteOptions,
    ) -> NewWriter<'a> {
        let try_another = move |_| self.new_writer(next_object(), options.clone()).tried();
        self.first_to_end(try_another).boxed()
    }

    fn inherit<'a>(
        &'a self,
        request: &'a RunTask,
        segments: &'a [Arc<Segment>],
        progress: &'a (dyn Fn(u64) + Sync),
    ) -> BoxFuture<'a, Result<Vec<Arc<Segment>>, SheafError>> {
        self.take_over(&request.source, &request.target, segments, progress).boxed()
    }

    fn discard<'a>(&'a self, dir: &'a str, given_up: &'a GivenUp) -> BoxFuture<'a, ()> {
        let remove = async {
            if let Err(why) = self.remove_given_up(dir, given_up).await {
                tracing::info!("files that were given up stay until the commit: {why}");
            }
        };
        remove.boxed()
    }

    fn read_back<'a>(
        &'a self,
        request: &'a RunTask,
        segments: &'a [Arc<Segment>],
        progress: &'a (dyn Fn(u64) + Sync),
    ) -> BoxFuture<'a, Result<(), SheafError>> {
        let cores = self.cores_for_task(segments);
        async move { self.read_back_in_turn(&cores, &request.target, segments, progress).await }
            .boxed()
    }

    fn longest_call(&self, attempt: AttemptId, epoch: Epoch) -> Option<(ObjectId, Duration)> {
        Self::longest_call(self, attempt, epoch)
    }
}
