//! Telling every writer of a shared file about an error that the kernel tells only one of them.
//!
//! When Lustre fails to write a file's pages back, it drops them, and reports that once: to the next
//! write, sync or close of that file on that node, through any descriptor. The task whose bytes are
//! lost may then sync without error. So a sync here succeeds only if no such call on the file has
//! failed in this process since its writer opened the file. For that:
//!
//! - Every call runs to its end in a task of its own, even if its caller is dropped.
//! - An open is such a call too. If it fails halfway, it closes a descriptor and drops what that says.
//! - A sync waits for the calls that are in progress beside it, since one may hold its error.
//! - Once a call has failed, an open waits too. Otherwise the late errors of writers that have been given
//!   up would fail the ones that replace them, although the cause has passed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use parking_lot::Mutex;
use sheaf_core::extents::Extents;
use sheaf_net::{Buffer, Host, InjectedBug};

use crate::OpenFile;

/// The shared files that one process has open for writing, by path.
#[derive(Default)]
pub struct SharedWrites(Mutex<BTreeMap<String, Weak<Mutex<Calls>>>>);

/// All of a process's calls on one file.
#[derive(Default)]
struct Calls {
    begun: u64,
    /// Each of these ends when its call has, and its failure has been counted.
    running: BTreeMap<u64, Shared<oneshot::Receiver<()>>>,
    failures: u64,
    last_failure: Option<(ErrorKind, String)>,
}

impl Calls {
    fn in_progress(&self) -> Vec<Shared<oneshot::Receiver<()>>> {
        self.running.values().cloned().collect()
    }
}

impl SharedWrites {
    /// No files.
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// The file at `path` that `open` opens. A [`FileSystem`](crate::FileSystem) must pass every
    /// file through here that can have several writers.
    pub async fn open(
        &self,
        host: &Host,
        path: String,
        open: impl Future<Output = io::Result<Arc<dyn OpenFile>>> + Send + 'static,
    ) -> io::Result<Arc<dyn OpenFile>> {
        if host.has_bug(InjectedBug::UnsharedErrors) {
            return open.await;
        }
        let calls = self.calls_on(path);
        let doomed = Some(calls.lock()).filter(|it| it.failures > 0).map(|it| it.in_progress());
        join_all(doomed.unwrap_or_default()).await;
        let (owned_host, shared) = (host.clone(), calls.clone());
        // If the caller is dropped meanwhile, the file's close must be counted all the same.
        let watch = async move {
            let file = open.await?;
            let failures_before = calls.lock().failures;
            let descriptor = Descriptor { host: owned_host, file, calls, failures_before };
            Ok(Arc::new(Writer(Arc::new(descriptor))) as Arc<dyn OpenFile>)
        };
        start(host, shared, watch).await
    }

    fn calls_on(&self, path: String) -> Arc<Mutex<Calls>> {
        let mut files = self.0.lock();
        files.retain(|_, calls| calls.strong_count() > 0);
        let calls = files.get(&path).and_then(Weak::upgrade).unwrap_or_default();
        files.insert(path, Arc::downgrade(&calls));
        calls
    }
}

/// Starts `work` at once. It goes on whether or not its output is awaited.
fn to_its_end<T: Send + 'static, W: Future<Output = T> + Send + 'static>(
    host: &Host,
    work: W,
) -> impl Future<Output = T> + use<T, W> {
    let (sender, output) = oneshot::channel();
    host.spawn(work.map(|output| drop(sender.send(output))).boxed());
    async {
        match output.await {
            Ok(output) => output,
            // The task was dropped, which means that the process is on its way out.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}

/// Starts a `call` that may be given any writer's error, as one of the `calls` on its file.
fn start<T: Send + 'static, C: Future<Output = io::Result<T>> + Send + 'static>(
    host: &Host,
    calls: Arc<Mutex<Calls>>,
    call: C,
) -> impl Future<Output = io::Result<T>> + use<T, C> {
    let (is_running, ended) = oneshot::channel();
    let number = {
        let mut calls = calls.lock();
        calls.begun += 1;
        let number = calls.begun;
        calls.running.insert(number, ended.shared());
        number
    };
    let count = move |result: &io::Result<T>| {
        let mut calls = calls.lock();
        if let Err(error) = result {
            calls.failures += 1;
            calls.last_failure = Some((error.kind(), error.to_string()));
        }
        calls.running.remove(&number);
        drop(is_running);
    };
    to_its_end(host, call.inspect(count))
}

struct Writer(Arc<Descriptor>);

/// One writer's descriptor, which its calls keep open.
struct Descriptor {
    host: Host,
    file: Arc<dyn OpenFile>,
    calls: Arc<Mutex<Calls>>,
    /// Those failures lost nothing of this writer's, since it had written nothing yet.
    failures_before: u64,
}

impl Descriptor {
    fn start<C: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        call: C,
    ) -> impl Future<Output = io::Result<()>> + use<C> {
        start(&self.host, self.calls.clone(), call)
    }

    /// Fails if any writer's call has failed since this one opened the file. The error keeps its
    /// kind, so that a full disk is still known as one.
    fn check(&self) -> io::Result<()> {
        let calls = self.calls.lock();
        match &calls.last_failure {
            Some((kind, error)) if calls.failures > self.failures_before => {
                Err(io::Error::new(*kind, format!("{error}, in another call on the same file")))
            }
            _ => Ok(()),
        }
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let file = self.file.clone();
        drop(self.start(async move { file.close().await }));
    }
}

#[async_trait]
impl OpenFile for Writer {
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()> {
        // The sync is bound to fail, so writing more would only waste time.
        self.0.check()?;
        let descriptor = self.0.clone();
        self.0.start(async move { descriptor.file.write(places, bytes).await }).await
    }

    async fn read(&self, places: Extents, buffer: Buffer) -> io::Result<Buffer> {
        self.0.file.read(places, buffer).await
    }

    fn expect_crowd(&self) {
        self.0.file.expect_crowd();
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        let descriptor = self.0.clone();
        self.0.start(async move { descriptor.file.set_length(length).await }).await
    }

    async fn sync(&self) -> io::Result<()> {
        let descriptor = self.0.clone();
        self.0.start(async move { descriptor.file.sync().await }).await?;
        // A call that begins from now on cannot be given an error about what has just been synced.
        let beside = self.0.calls.lock().in_progress();
        join_all(beside).await;
        self.0.check()
    }

    async fn close(&self) -> io::Result<()> {
        let descriptor = self.0.clone();
        self.0.start(async move { descriptor.file.close().await }).await
    }
}

#[cfg(test)]
mod tests;
