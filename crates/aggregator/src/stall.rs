//! Keeping a job whose nodes have stopped answering from holding memory that other jobs need.
//!
//! - A run is *stalled* when it has requests out to its nodes, and none of them is answered for an
//!   eighth of `suspect_after`. A run that is only busy gets some answer in that time.
//! - If another run is short of memory then, all the stalled run's tasks are preempted: they end,
//!   which frees all that they hold, and the coordinator grants them again.
//! - The nodes that did not answer become *suspects*. A task that needs a suspect gets no memory
//!   until all that node's ranks have answered a ping.
//! - A run whose answers have lately been slow gets longer, and each preemption quadruples its time
//!   until one of its tasks succeeds. So a run on a slow network still finishes.
//!
//! A run whose nodes are only slow gives its memory back too slowly for others to get their share. If it
//! keeps one of them waiting, its tasks end once, and the rest of its call is *confined* to a small share.
//! That is all that slow nodes can use, and so the call is never ended for this again.
//!
//! A job that has the aggregator to itself is never preempted, and so loses no work to a pause.
//! A task that waits for a *server* makes way by [`sheaf_core::hedge::LastResort`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{AttemptId, Cluster, NodeId, RunId, timeouts};
use sheaf_net::{Host, Watched};
use tokio::sync::Notify;

/// A run gets this many times as long as its slowest recent answer, up to `suspect_after`.
const HEADROOM: u32 = 4;

/// Whether one run's nodes are answering.
#[derive(Default)]
pub struct StallDetector {
    state: Mutex<State>,
    preempted: Notify,
    /// The last of the run's calls that has been confined.
    confined: Watched<Option<AttemptId>>,
}

#[derive(Default)]
struct State {
    /// How many requests each node has yet to answer. No count is zero.
    unanswered: BTreeMap<NodeId, usize>,
    /// How many requests have ended so far.
    ended: u64,
    /// The longest that a recent request took. Each answer shortens it by an eighth.
    slowest: Duration,
    suspects: BTreeSet<NodeId>,
    /// Tasks that have memory, or are waiting for it.
    tasks: usize,
    /// The run that they are for.
    run: Option<RunId>,
    /// Preemptions since a task last succeeded.
    preemptions: u32,
}

/// Counts a request as unanswered until it is dropped.
pub struct RequestGuard<'a>(&'a StallDetector, NodeId);

/// Counts a task as wanting memory until it is dropped.
pub struct TaskGuard<'a>(&'a StallDetector);

impl StallDetector {
    pub fn count_request(&self, node: NodeId) -> RequestGuard<'_> {
        *self.state.lock().unanswered.entry(node).or_default() += 1;
        RequestGuard(self, node)
    }

    /// Notes that a request was answered after `time`.
    pub fn note_answer(&self, time: Duration, suspect_after: Duration) {
        let slowest = &mut self.state.lock().slowest;
        *slowest = (*slowest * 7 / 8).max(time).min(suspect_after / HEADROOM);
    }

    pub fn count_task(&self, run: RunId) -> TaskGuard<'_> {
        let mut state = self.state.lock();
        state.tasks += 1;
        state.run = Some(run);
        TaskGuard(self)
    }

    /// Whether the run has tasks that hold memory, or are waiting for it.
    pub fn wants_memory(&self) -> bool {
        self.state.lock().tasks > 0
    }

    /// Whether it [wants memory](Self::wants_memory) and is not `run`. A run whose coordinator has dialled
    /// again has a detector for each link.
    pub fn competes_with(&self, run: RunId) -> bool {
        let state = self.state.lock();
        state.tasks > 0 && state.run != Some(run)
    }

    pub fn suspect(&self, node: NodeId) {
        self.state.lock().suspects.insert(node);
    }

    pub fn clear_suspect(&self, node: NodeId) {
        self.state.lock().suspects.remove(&node);
    }

    pub fn suspects_among(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let state = self.state.lock();
        nodes.iter().copied().filter(|node| state.suspects.contains(node)).collect()
    }

    pub fn task_succeeded(&self) {
        self.state.lock().preemptions = 0;
    }

    /// Returns when the calling task must end, because the run has stalled while `others_wait`.
    /// One of the run's tasks is given the new suspects, and the rest get none.
    pub async fn until_preempted(
        &self,
        host: &Host,
        cluster: &Cluster,
        others_wait: impl Fn() -> bool,
    ) -> Vec<NodeId> {
        let detect = async {
            let tick = timeouts::job_stall_tick(cluster);
            let (mut last, mut quiet) = (None, Duration::ZERO);
            loop {
                host.sleep(tick).await;
                let (now, limit) = self.progress(cluster);
                quiet = if now.is_some() && now == last { quiet + tick } else { Duration::ZERO };
                last = now;
                if quiet >= limit && others_wait() {
                    return self.preempt();
                }
            }
        };
        tokio::select! {
            biased;
            () = self.preempted.notified() => Vec::new(),
            suspects = detect => suspects,
        }
    }

    pub fn is_confined(&self, attempt: AttemptId) -> bool {
        self.confined.read(|confined| *confined == Some(attempt))
    }

    /// Returns when the calling task must end, because its `attempt` has been confined.
    pub async fn until_confined(
        &self,
        host: &Host,
        cluster: &Cluster,
        attempt: AttemptId,
        crowds_out_another: impl Fn() -> bool,
    ) {
        let detect = async {
            let tick = timeouts::job_stall_tick(cluster);
            let mut crowding_for = Duration::ZERO;
            while crowding_for < timeouts::turn_wait(cluster) {
                host.sleep(tick).await;
                // If it waits for the servers instead, the other run would be no quicker.
                let waits_for_nodes = !self.state.lock().unanswered.is_empty();
                let is_crowding = waits_for_nodes && crowds_out_another();
                crowding_for = if is_crowding { crowding_for + tick } else { Duration::ZERO };
            }
            self.confined.update(|confined| *confined = Some(attempt));
        };
        tokio::select! {
            biased;
            () = self.confined.wait_until(|confined| *confined == Some(attempt)) => {}
            () = detect => {}
        }
    }

    /// How many requests have ended, or `None` if none is unanswered. Also gives for how long that
    /// count may stay the same before the run has stalled.
    fn progress(&self, cluster: &Cluster) -> (Option<u64>, Duration) {
        let state = self.state.lock();
        let ended = (!state.unanswered.is_empty()).then_some(state.ended);
        let least = timeouts::job_stall(cluster) * 4u32.pow(state.preemptions.min(8));
        (ended, least.max(state.slowest * HEADROOM))
    }

    fn preempt(&self) -> Vec<NodeId> {
        let mut state = self.state.lock();
        let silent: Vec<_> = state.unanswered.keys().copied().collect();
        state.suspects.extend(&silent);
        state.preemptions += 1;
        // Otherwise another task could detect the same stall before it is notified.
        state.ended += 1;
        drop(state);
        self.preempted.notify_waiters();
        silent
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.ended += 1;
        match state.unanswered.get_mut(&self.1) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = state.unanswered.remove(&self.1),
        }
    }
}

impl Drop for TaskGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().tasks -= 1;
    }
}
