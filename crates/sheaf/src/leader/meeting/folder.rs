//! How the root and the other leaders find each other in a folder, and what if they cannot.
//!
//! The root writes a [`JobFile`], and the others look for it. If the folder does not let the root
//! write that, no node can tell another. So a leader that has waited for a while tries to write a
//! file itself. Every leader then meets the same error, and gives that error to its ranks.
//!
//! If the root can write its file but cannot record the run, it tells every rank why they cannot join.
//! A job of one rank has nobody to agree with, so it joins and can read.

use std::convert::Infallible;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_coordinator::Context;
use sheaf_core::folder::FromSight;
use sheaf_core::message::job::{JoinTree, TreePosition};
use sheaf_core::{RunId, SheafError, Status, timeouts};
use sheaf_folder::{JobFile, JobFiles};
use sheaf_net::{Backoff, Host, Peer, Secret};

use super::{Leader, Meeting};

/// A leader looks for the root's file again after this part of the time that it has waited.
const POLL_FRACTION: u32 = 4;
const SHORTEST_POLL: Duration = Duration::from_millis(5);
const LONGEST_POLL: Duration = Duration::from_secs(4);

pub(super) struct InFolder {
    files: JobFiles,
    state: Mutex<JobFileState>,
}

/// What one leader knows of the root's file.
#[derive(Clone, Default)]
struct JobFileState {
    /// Why the root could not record its run, if it could not.
    unrecorded: Option<SheafError>,
    /// What the root has to tell the other nodes, if the job has more than one rank.
    contents: Option<JobFile>,
    /// The name of the file that the root has written, and has yet to remove.
    published: Option<String>,
    /// Why another leader could not reach the root whose file it last found.
    dial_error: Option<String>,
    /// What this node has found at `SHEAF_FROM`.
    from: FromSight,
    /// What the root has found there, once it has taken this node.
    roots_from: FromSight,
}

#[async_trait]
impl Meeting for InFolder {
    async fn check_store(&self, leader: &Leader) -> Result<(), SheafError> {
        // A leader that failed before any rank could greet it would only be started again.
        leader.state.wait_until(|state| !state.ranks.is_empty()).await;
        let from = self.files.look_at_from().await;
        self.state.lock().from = from;
        outlast_refusal(leader, || self.files.check_folder()).await
    }

    /// Also makes the run's secret. It tries only once to tell the other nodes.
    async fn start_run(&self, root: &Leader, run: RunId) -> Result<(), SheafError> {
        let host = &root.context.host;
        let secret = Secret::random(host);
        host.set_secret(&secret);
        let unrecorded = record_run(root, run).await.err();
        self.state.lock().unrecorded = unrecorded;
        if root.settings.size > 1 {
            self.files.remove_old().await;
            let from = self.state.lock().from;
            let file = JobFile { run, address: root.tree_address.clone(), secret, from };
            self.state.lock().contents = Some(file);
            self.publish().await.ok();
        }
        Ok(())
    }

    /// Ends if the root's file cannot be written.
    async fn stay_published(&self, root: &Leader, _: RunId) -> SheafError {
        let warn =
            self.warn_if_waiting_long(root, "rank 0 is still waiting for other ranks".into());
        tokio::select! {
            biased;
            error = keep_trying(root, || self.publish()) => error,
            never = warn => match never {},
        }
    }

    /// Removes the root's file, and with it the only copy of the secret that is not in memory.
    async fn withdraw(&self) {
        let Some(name) = self.state.lock().published.clone() else { return };
        self.files.withdraw(&name).await;
        self.state.lock().published = None;
    }

    /// Refuses a run that could not be recorded, unless it is one rank with something to read. Several
    /// ranks could not agree on an outcome if their leader died. And a first run should learn now
    /// that it cannot save, and not after it has computed its first checkpoint.
    async fn check_run(&self, root: &Leader) -> Result<(), SheafError> {
        let Some(error) = self.state.lock().unrecorded.clone() else { return Ok(()) };
        let may_read = matches!(error.status, Status::Denied | Status::NoSpace | Status::Invalid);
        if root.settings.size > 1 || !may_read || !root.context.has_files().await? {
            return Err(error);
        }
        tracing::info!("this job can read but not save: {error}");
        Ok(())
    }

    /// Fails if the folder cannot be written, since the root could then not have left its address.
    async fn join_tree(&self, leader: &Leader) -> Result<(RunId, TreePosition), SheafError> {
        let message = format!("node {} is still waiting for rank 0", leader.node.name);
        tokio::select! {
            biased;
            joined = self.look_for_root(leader) => Ok(joined),
            error = keep_trying(leader, || self.files.probe()) => Err(error),
            never = self.warn_if_waiting_long(leader, message) => match never {},
        }
    }

    /// A node that lacks `SHEAF_FROM` would take its checkpoints for damaged, or for none.
    fn disagreement(&self, leader: &Leader) -> Option<SheafError> {
        let JobFileState { from, roots_from, .. } = *self.state.lock();
        from.contradicts(roots_from).then(|| {
            Status::Invalid.because(format!(
                "SHEAF_FROM {from} on node {}, and {roots_from} on that of rank 0. It must be one \
                 folder that all nodes see",
                leader.node.name
            ))
        })
    }

    /// From one node, a folder that is not shared looks just like a rank that is late, so this can
    /// only be advice.
    fn advice(&self, leader: &Leader) -> String {
        let network =
            format!("a network that all nodes share (this one has {})", leader.tree_address);
        match &self.state.lock().dial_error {
            Some(error) => format!(
                "; a rank 0 has left its address, but does not answer at {error}. Unless that is \
                 from an earlier run, set SHEAF_INTERFACE to {network}"
            ),
            None => format!(
                "; if all ranks have started, check that {} is one folder shared by all nodes, \
                 and that SHEAF_INTERFACE is {network}",
                self.files.folder()
            ),
        }
    }
}

impl InFolder {
    pub fn new(files: JobFiles) -> Self {
        Self { files, state: Mutex::default() }
    }

    /// Writes the root's file, unless it is there.
    async fn publish(&self) -> Result<(), SheafError> {
        let JobFileState { contents, published, .. } = self.state.lock().clone();
        let is_missing = match published {
            Some(name) => self.files.is_gone(&name).await,
            None => true,
        };
        if let Some(file) = contents.filter(|_| is_missing) {
            let name = self.files.publish(&file).await?;
            self.state.lock().published = Some(name);
        }
        Ok(())
    }

    async fn look_for_root(&self, leader: &Leader) -> (RunId, TreePosition) {
        let host = &leader.context.host;
        let began = host.now();
        // The larger the job, the more leaders are looking.
        let shortest = SHORTEST_POLL.max(Duration::from_micros(25) * leader.settings.size);
        loop {
            for file in self.files.read().await {
                if let Some(position) = self.ask_for_position(leader, &file).await {
                    self.state.lock().roots_from = file.from;
                    return (file.run, position);
                }
            }
            let pause =
                (host.now().saturating_sub(began) / POLL_FRACTION).max(shortest).min(LONGEST_POLL);
            host.sleep(with_jitter(host, pause)).await;
        }
    }

    async fn ask_for_position(&self, leader: &Leader, file: &JobFile) -> Option<TreePosition> {
        let Context { host, cluster, .. } = &leader.context;
        let node = leader.node.clone();
        let tree_address = leader.tree_address.clone();
        host.set_secret(&file.secret);
        let root = Peer::new(host, &file.address, timeouts::link_silence(cluster));
        let answer = root.call(&JoinTree { run: file.run, node, tree_address }).await;
        let error = answer.as_ref().err().map(|error| format!("{}: {error}", file.address));
        self.state.lock().dial_error = error;
        answer.ok()?
    }

    async fn warn_if_waiting_long(&self, leader: &Leader, message: String) -> Infallible {
        leader.context.host.sleep(leader.settings.silence).await;
        tracing::warn!("{message}{}", self.advice(leader));
        std::future::pending().await
    }
}

/// Tries for as long as a join waits for a catalog, unless the error cannot pass.
async fn record_run(root: &Leader, run: RunId) -> Result<(), SheafError> {
    outlast_outage(root, || root.context.start_run(&root.settings.job, run, root.settings.size))
        .await
}

/// Tries `write` now and then, and ends once it has kept failing.
async fn keep_trying<F: Future<Output = Result<(), SheafError>>>(
    leader: &Leader,
    write: impl Fn() -> F,
) -> SheafError {
    let host = &leader.context.host;
    let silence = leader.settings.silence;
    let mut pause = timeouts::job_file_retry(silence);
    let mut failures = 0;
    loop {
        host.sleep(with_jitter(host, pause)).await;
        let written = match failures {
            0 => outlast_refusal(leader, &write).await,
            _ => outlast_outage(leader, || outlast_refusal(leader, &write)).await,
        };
        (pause, failures) = match written {
            Ok(()) => (silence, 0),
            // Either has been outlasted already.
            Err(error) if failures > 0 || is_refusal(error.status) => return error,
            Err(_) => (timeouts::job_file_retry(silence), failures + 1),
        };
    }
}

/// Repeats a `step` whose error may pass by itself, for longer than a rank may be silent. Tries that were
/// seconds apart could miss the breaks between short outages, and take those for one long one.
async fn outlast_outage<F: Future<Output = Result<(), SheafError>>>(
    leader: &Leader,
    step: impl Fn() -> F,
) -> Result<(), SheafError> {
    let host = &leader.context.host;
    let deadline = host.now() + leader.settings.link_silence();
    let mut backoff = Backoff::up_to(timeouts::FOLDER_RETRY_PAUSE);
    loop {
        // The last try is one that began late: an earlier one may have hung for all that time.
        let is_last = host.now() > deadline;
        match step().await {
            Err(error) if error.status == Status::Unavailable && !is_last => {}
            result => return result,
        }
        backoff.wait(host).await;
    }
}

/// Repeats a `step` that is refused, for a while. A leader that gives up cannot tell the others, who
/// wait for it as for a late one. So it must not give up on a refusal that only it has met.
async fn outlast_refusal<F: Future<Output = Result<(), SheafError>>>(
    leader: &Leader,
    step: impl Fn() -> F,
) -> Result<(), SheafError> {
    let host = &leader.context.host;
    let deadline = host.now() + 2 * timeouts::job_file_retry(leader.settings.silence);
    loop {
        let is_last = leader.settings.size == 1 || host.now() >= deadline;
        match step().await {
            Err(error) if is_refusal(error.status) && !is_last => {}
            result => return result,
        }
        host.sleep(with_jitter(host, timeouts::FOLDER_RETRY_PAUSE)).await;
    }
}

/// Whether the folder is closed, full or missing. An automounter may need a moment to bring it.
fn is_refusal(status: Status) -> bool {
    matches!(status, Status::Denied | Status::NoSpace | Status::Invalid)
}

/// Between three quarters of `pause` and all of it, so that leaders do not move in step.
fn with_jitter(host: &Host, pause: Duration) -> Duration {
    pause.mul_f64(0.75 + (host.random() % 256) as f64 / 1024.0)
}
