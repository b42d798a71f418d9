//! How the root and the other leaders find each other in a folder, and what if they cannot.
//!
//! The root writes a [`JobFile`], and the others look for it. If the folder does not let the root
//! write that, no node can tell another. So a leader that has waited for a while tries to write a
//! file itself. Each then meets the same error, and gives its ranks the same failure.
//!
//! If only the catalog refuses the root, the run is kept in memory. That is enough to tell every rank
//! why it cannot join. A job of one rank has nobody to agree with, so it joins and can read.

use std::convert::Infallible;
use std::time::Duration;

use sheaf_catalog::{JobFile, JobFiles, allows_reading};
use sheaf_coordinator::Context;
use sheaf_core::message::job::{JoinTree, TreePosition};
use sheaf_core::{RunId, SheafError, Status, timeouts};
use sheaf_net::{Peer, Secret};

use super::Leader;

/// A leader looks for the root's file again after this part of the time that it has waited.
const POLL_FRACTION: u32 = 4;
const SHORTEST_POLL: Duration = Duration::from_millis(5);
const LONGEST_POLL: Duration = Duration::from_secs(4);

/// What one leader knows of its job's file.
#[derive(Clone, Default)]
pub struct Meeting {
    /// What the root has to tell other nodes, if there may be any.
    file: Option<JobFile>,
    /// The name of the file that the root has written, and has yet to remove.
    published: Option<String>,
    /// Why another leader could not reach the root whose file it last found.
    dial_error: Option<String>,
}

impl Leader {
    /// Records a new run, makes its secret, and tries once to tell the other nodes.
    pub(super) async fn found_run_in(&self, files: &JobFiles, run: RunId) {
        let (Context { host, ledger, .. }, job) = (&self.context, &self.settings.job);
        let secret = Secret::random(host);
        host.set_secret(&secret);
        let refusal = self.ask_catalog(|| ledger.start_run_in_folder(job, run)).await.err();
        if let Some(refusal) = refusal.clone() {
            ledger.run_in_memory(job, run, refusal).await;
        }
        files.remove_old().await;
        if self.settings.size > 1 {
            let file = JobFile { run, address: self.tree_address.clone(), secret, refusal };
            self.state.update(|state| state.meeting.file = Some(file));
            self.publish_in(files).await.ok();
        }
    }

    /// Writes the root's file, unless it is there.
    async fn publish_in(&self, files: &JobFiles) -> Result<(), SheafError> {
        let Meeting { file, published, .. } = self.state.read(|state| state.meeting.clone());
        let is_missing = match published {
            Some(name) => files.is_gone(&name).await,
            None => true,
        };
        if let Some(file) = file.filter(|_| is_missing) {
            let name = files.publish(&file).await?;
            self.state.update(|state| state.meeting.published = Some(name));
        }
        Ok(())
    }

    /// Ends if the root keeps failing to write its file, with what the other nodes have found too.
    pub(super) async fn stay_published_in(&self, files: &JobFiles) -> SheafError {
        let warn = async {
            self.context.host.sleep(self.settings.silence).await;
            tracing::warn!("rank 0 is still waiting for other ranks{}", self.advice());
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            failure = self.keep_trying(|| self.publish_in(files)) => failure,
            never = warn => match never {},
        }
    }

    /// Removes the root's file, and with it the only copy of the secret that is not in memory.
    pub(super) async fn withdraw_job_file(&self) {
        let name = self.state.read(|state| state.meeting.published.clone());
        if let (Some(files), Some(name)) = (&self.job_files, name) {
            files.withdraw(&name).await;
            self.state.update(|state| state.meeting.published = None);
        }
    }

    /// Refuses a run that is kept in memory, unless it is one rank with something to read. Several
    /// ranks could not agree on an outcome if their leader died. And a first run should learn now
    /// that it cannot save, and not after it has computed its first checkpoint.
    pub(super) async fn check_usable(&self) -> Result<(), SheafError> {
        let ledger = &self.context.ledger;
        let Some(refusal) = ledger.read_only_reason() else { return Ok(()) };
        if self.settings.size > 1
            || !allows_reading(&refusal)
            || self.ask_catalog(|| ledger.snapshot()).await?.files.is_empty()
        {
            return Err(refusal);
        }
        tracing::info!("this job can read but not save: {refusal}");
        Ok(())
    }

    /// Whether a run that is kept in memory because of `refusal` may yet be recorded, and save.
    pub(super) fn may_save_after(&self, refusal: &SheafError) -> bool {
        refusal.status == Status::NoSpace && self.settings.size == 1
    }

    /// Gets a seat from the root, unless the folder is such that no root could be found.
    pub(super) async fn enlist_in(
        &self,
        files: &JobFiles,
    ) -> Result<(RunId, TreePosition), SheafError> {
        let warn = async {
            self.context.host.sleep(self.settings.silence).await;
            tracing::warn!("node {} is still waiting for rank 0{}", self.node.name, self.advice());
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            seated = self.look_for_root(files) => Ok(seated),
            failure = self.keep_trying(|| files.probe()) => Err(failure),
            never = warn => match never {},
        }
    }

    async fn look_for_root(&self, files: &JobFiles) -> (RunId, TreePosition) {
        let (host, began) = (&self.context.host, self.context.host.now());
        // The larger the job, the more leaders are looking.
        let shortest = SHORTEST_POLL.max(Duration::from_micros(25) * self.settings.size);
        loop {
            for file in files.read().await {
                if let Some(seat) = self.ask_for_seat(&file).await {
                    return (file.run, seat);
                }
            }
            let pause = ((host.now() - began) / POLL_FRACTION).max(shortest).min(LONGEST_POLL);
            host.sleep(self.uneven(pause)).await;
        }
    }

    async fn ask_for_seat(&self, file: &JobFile) -> Option<TreePosition> {
        let Context { host, cluster, ledger, .. } = &self.context;
        let (node, tree_address) = (self.node.clone(), self.tree_address.clone());
        host.set_secret(&file.secret);
        let root = Peer::new(host, &file.address, timeouts::link_silence(cluster));
        let answer = root.call(&JoinTree { run: file.run, node, tree_address }).await;
        let error = answer.as_ref().err().map(|error| format!("{}: {error}", file.address));
        self.state.update(|state| state.meeting.dial_error = error);
        let seat = answer.ok()??;
        if let Some(refusal) = file.refusal.clone() {
            ledger.run_in_memory(&self.settings.job, file.run, refusal).await;
        }
        Some(seat)
    }

    /// Tries `write` now and then, and ends once it has failed for long enough to be believed.
    async fn keep_trying<F: Future<Output = Result<(), SheafError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> SheafError {
        let (host, silence) = (&self.context.host, self.settings.silence);
        let (mut pause, mut failures) = (timeouts::job_file_retry(silence), 0);
        loop {
            host.sleep(self.uneven(pause)).await;
            (pause, failures) = match write().await {
                Ok(()) => (silence, 0),
                Err(failure) if failures >= retries_for(failure.status) => return failure,
                Err(_) => (timeouts::job_file_retry(silence), failures + 1),
            };
        }
    }

    /// Between three quarters of `pause` and all of it, so that leaders do not move in step.
    fn uneven(&self, pause: Duration) -> Duration {
        pause.mul_f64(0.75 + (self.context.host.random() % 256) as f64 / 1024.0)
    }

    /// What to add to a message that says that ranks have not arrived. From one node, a folder that
    /// is not shared looks just like a rank that is late, so this can only be advice.
    pub(super) fn advice(&self) -> String {
        let Some(files) = &self.job_files else { return String::new() };
        let network =
            format!("a network that all nodes share (this one has {})", self.tree_address);
        match self.state.read(|state| state.meeting.dial_error.clone()) {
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

/// An error that may pass by itself gets longer than a rank may be silent.
fn retries_for(status: Status) -> u32 {
    if status == Status::Unavailable { 6 } else { 1 }
}
