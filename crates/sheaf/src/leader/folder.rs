//! How the root and the other leaders find each other in a folder, and what if they cannot.
//!
//! The root writes a [`JobFile`], and the others look for it. If the folder does not let the root
//! write that, no node can tell another. So a leader that has waited for a while tries to write a
//! file itself. Every leader then meets the same error, and gives that error to its ranks.
//!
//! If the root can write its file but not the catalog, the run's record is kept in memory. That is
//! enough to tell every rank why it cannot join.
//! A job of one rank has nobody to agree with, so it joins and can read.

use std::convert::Infallible;
use std::time::Duration;

use sheaf_catalog::{JobFile, JobFiles, allows_reading};
use sheaf_coordinator::Context;
use sheaf_core::message::job::{JoinTree, TreePosition};
use sheaf_core::{RunId, SheafError, Status, timeouts};
use sheaf_net::{Peer, Secret};

use super::state::{JobFileState, Leader};

/// A leader looks for the root's file again after this part of the time that it has waited.
const POLL_FRACTION: u32 = 4;
const SHORTEST_POLL: Duration = Duration::from_millis(5);
const LONGEST_POLL: Duration = Duration::from_secs(4);

impl Leader {
    /// Records a new run, makes its secret, and tries once to tell the other nodes.
    pub(super) async fn start_run_in(&self, files: &JobFiles, run: RunId) {
        let (Context { host, ledger, .. }, job) = (&self.context, &self.settings.job);
        let secret = Secret::random(host);
        host.set_secret(&secret);
        let catalog_error = self.ask_catalog(|| ledger.start_run_in_folder(job, run)).await.err();
        if let Some(error) = catalog_error.clone() {
            ledger.run_in_memory(job, run, error).await;
        }
        files.remove_old().await;
        if self.settings.size > 1 {
            let file = JobFile { run, address: self.tree_address.clone(), secret, catalog_error };
            self.state.update(|state| state.job_file.contents = Some(file));
            self.publish_in(files).await.ok();
        }
    }

    /// Writes the root's file, unless it is there.
    async fn publish_in(&self, files: &JobFiles) -> Result<(), SheafError> {
        let JobFileState { contents, published, .. } =
            self.state.read(|state| state.job_file.clone());
        let is_missing = match published {
            Some(name) => files.is_gone(&name).await,
            None => true,
        };
        if let Some(file) = contents.filter(|_| is_missing) {
            let name = files.publish(&file).await?;
            self.state.update(|state| state.job_file.published = Some(name));
        }
        Ok(())
    }

    /// Keeps the root's file in the folder. Ends if it cannot be written, with the error that the
    /// other nodes will have met too.
    pub(super) async fn stay_published_in(&self, files: &JobFiles) -> SheafError {
        let warn = self.warn_if_waiting_long("rank 0 is still waiting for other ranks".into());
        tokio::select! {
            biased;
            error = self.keep_trying(|| self.publish_in(files)) => error,
            never = warn => match never {},
        }
    }

    /// Removes the root's file, and with it the only copy of the secret that is not in memory.
    pub(super) async fn withdraw_job_file(&self) {
        let name = self.state.read(|state| state.job_file.published.clone());
        if let (Some(files), Some(name)) = (&self.job_files, name) {
            files.withdraw(&name).await;
            self.state.update(|state| state.job_file.published = None);
        }
    }

    /// Refuses a run that is kept in memory, unless it is one rank with something to read. Several
    /// ranks could not agree on an outcome if their leader died. And a first run should learn now
    /// that it cannot save, and not after it has computed its first checkpoint.
    pub(super) async fn check_usable(&self) -> Result<(), SheafError> {
        let ledger = &self.context.ledger;
        let Some(error) = ledger.read_only_reason() else { return Ok(()) };
        if self.settings.size > 1
            || !allows_reading(&error)
            || self.ask_catalog(|| ledger.snapshot()).await?.files.is_empty()
        {
            return Err(error);
        }
        tracing::info!("this job can read but not save: {error}");
        Ok(())
    }

    /// Whether a run that is kept in memory because of `error` may yet be recorded, and save.
    pub(super) fn may_save_after(&self, error: &SheafError) -> bool {
        error.status == Status::NoSpace && self.settings.size == 1
    }

    /// Gets a position from the root. Fails if the folder cannot be written, since the root could
    /// then not have left its address there.
    pub(super) async fn join_tree_in(
        &self,
        files: &JobFiles,
    ) -> Result<(RunId, TreePosition), SheafError> {
        let warn = self
            .warn_if_waiting_long(format!("node {} is still waiting for rank 0", self.node.name));
        tokio::select! {
            biased;
            joined = self.look_for_root(files) => Ok(joined),
            error = self.keep_trying(|| files.probe()) => Err(error),
            never = warn => match never {},
        }
    }

    async fn look_for_root(&self, files: &JobFiles) -> (RunId, TreePosition) {
        let (host, began) = (&self.context.host, self.context.host.now());
        // The larger the job, the more leaders are looking.
        let shortest = SHORTEST_POLL.max(Duration::from_micros(25) * self.settings.size);
        loop {
            for file in files.read().await {
                if let Some(position) = self.ask_for_position(&file).await {
                    return (file.run, position);
                }
            }
            let pause = ((host.now() - began) / POLL_FRACTION).max(shortest).min(LONGEST_POLL);
            host.sleep(self.with_jitter(pause)).await;
        }
    }

    async fn ask_for_position(&self, file: &JobFile) -> Option<TreePosition> {
        let Context { host, cluster, ledger, .. } = &self.context;
        let (node, tree_address) = (self.node.clone(), self.tree_address.clone());
        host.set_secret(&file.secret);
        let root = Peer::new(host, &file.address, timeouts::link_silence(cluster));
        let answer = root.call(&JoinTree { run: file.run, node, tree_address }).await;
        let error = answer.as_ref().err().map(|error| format!("{}: {error}", file.address));
        self.state.update(|state| state.job_file.dial_error = error);
        let position = answer.ok()??;
        if let Some(error) = file.catalog_error.clone() {
            ledger.run_in_memory(&self.settings.job, file.run, error).await;
        }
        Some(position)
    }

    /// Tries `write` now and then, and ends once it has failed several times in a row.
    async fn keep_trying<F: Future<Output = Result<(), SheafError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> SheafError {
        let (host, silence) = (&self.context.host, self.settings.silence);
        let (mut pause, mut failures) = (timeouts::job_file_retry(silence), 0);
        loop {
            host.sleep(self.with_jitter(pause)).await;
            (pause, failures) = match write().await {
                Ok(()) => (silence, 0),
                Err(error) if failures >= retries_for(error.status) => return error,
                Err(_) => (timeouts::job_file_retry(silence), failures + 1),
            };
        }
    }

    async fn warn_if_waiting_long(&self, message: String) -> Infallible {
        self.context.host.sleep(self.settings.silence).await;
        tracing::warn!("{message}{}", self.advice());
        std::future::pending().await
    }

    /// Between three quarters of `pause` and all of it, so that leaders do not move in step.
    fn with_jitter(&self, pause: Duration) -> Duration {
        pause.mul_f64(0.75 + (self.context.host.random() % 256) as f64 / 1024.0)
    }

    /// What to add to a message that says that ranks have not arrived. From one node, a folder that
    /// is not shared looks just like a rank that is late, so this can only be advice.
    pub(super) fn advice(&self) -> String {
        let Some(files) = &self.job_files else { return String::new() };
        let network =
            format!("a network that all nodes share (this one has {})", self.tree_address);
        match self.state.read(|state| state.job_file.dial_error.clone()) {
            Some(error) => format!(
                "; a rank 0 has left its address, but does not answer at {error}. Unless that is \
                 from an earlier run, set SHEAF_INTERFACE to {network}"
            ),
            None => format!(
                "; if all ranks have started, check that {} is one folder shared by all nodes, \
                 and that SHEAF_INTERFACE is {network}",
                files.folder()
            ),
        }
    }
}

/// An error that may pass by itself is retried for longer than a rank may be silent.
fn retries_for(status: Status) -> u32 {
    if status == Status::Unavailable { 6 } else { 1 }
}
