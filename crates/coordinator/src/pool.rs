//! A coordinator's links to the aggregators.
//!
//! The root of a large job reaches most of them through [deputies](crate::deputy). Once that has failed for
//! an aggregator, the root dials it itself.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sheaf_core::cluster::AggregatorConfig;
use sheaf_core::codec::encode;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::{
    AggregatorError, Appoint, CheckGrant, CheckMembersGrant, Done, GrantStatus, Introduce,
    IntroduceMember, NodeWait, NotPassedOn, PassOn, RunTask,
};
use sheaf_core::message::job::Node;
use sheaf_core::message::watch::ProbeAggregator;
use sheaf_core::scatter::{Groups, straight_peers};
use sheaf_core::{AggregatorId, AttemptId, Epoch, NodeId, timeouts};
use sheaf_net::{Budget, Host, Link, LinkError, Peer};
use tokio::sync::Mutex;

use crate::context::Context;
use crate::retry::RetryPolicy;

/// The most bytes of introductions that are being sent at once. Each is a copy of the list of nodes,
/// and for 6,250 nodes and half as many aggregators all of them together would be 600 MB.
const MAX_INTRODUCTION_BYTES: usize = 8 << 20;
/// The root has deputies if its job has this many times more nodes than a node has straight peers.
const NODES_PER_PEER: usize = 4;
/// A task fails after so many links that broke soon, since it may be what breaks them.
const MOST_RESUMPTIONS: usize = 16;

type TaskAnswer = Result<Done, AggregatorError>;

/// A deputy's two links for one task. If the first breaks so does the second, so that the task waits for the root.
struct Chain {
    came: Link,
    onward: Link,
}

impl Drop for Chain {
    fn drop(&mut self) {
        if self.came.is_closed() {
            self.onward.close();
        }
    }
}

/// Every aggregator of the cluster, in the order of the cluster file, or else of the run's nodes.
pub struct AggregatorPool {
    pub aggregators: Vec<AggregatorLink>,
    /// It holds the introduction.
    appointment: Appoint,
    /// One unit for each introduction that may be on its way.
    introducing: Budget,
    /// The groups of the run, if each has a deputy.
    groups: Option<Groups>,
    /// The run's leaders, if they are not its aggregators.
    leaders: Option<Box<Leaders>>,
}

pub struct AggregatorLink {
    host: Host,
    /// See [`timeouts::sound_task_link`].
    sound_after: Duration,
    /// The grants that it has yet to answer, the oldest first.
    unanswered: parking_lot::Mutex<BTreeSet<(Duration, AttemptId, Epoch)>>,
    id: AggregatorId,
    pub peer: Peer,
    /// The node of the run that the aggregator is on, if it is on one.
    pub home: Option<NodeId>,
    /// The link on which the aggregator has been told the run's nodes. A new link needs that again.
    introduced_on: Mutex<Option<Link>>,
    /// The link on which its leader has been made a deputy.
    appointed_on: Mutex<Option<Link>>,
    has_lost_deputy: AtomicBool,
    /// Whether it has been slow to answer a probe, and has answered none since.
    pub is_quiet: AtomicBool,
}

impl AggregatorLink {
    fn new(context: &Context, id: AggregatorId, address: &str, home: Option<NodeId>) -> Self {
        Self {
            host: context.host.clone(),
            sound_after: timeouts::sound_task_link(&context.cluster),
            unanswered: Default::default(),
            id,
            peer: Peer::new(&context.host, address, timeouts::link_silence(&context.cluster)),
            home,
            introduced_on: Mutex::default(),
            appointed_on: Mutex::default(),
            has_lost_deputy: AtomicBool::new(false),
            is_quiet: AtomicBool::new(false),
        }
    }

    fn count_grant(&self, request: &RunTask) -> Unanswered<'_> {
        let key = (self.host.now(), request.attempt, request.epoch);
        self.unanswered.lock().insert(key);
        Unanswered(self, key)
    }

    /// Whether any of its grants has run for long. If one of them fails for a broken link, all are revoked.
    fn has_work_to_lose(&self) -> bool {
        let oldest = self.unanswered.lock().first().map(|(since, ..)| *since);
        oldest.is_some_and(|since| self.host.now() >= since + self.sound_after)
    }
}

/// Counts a grant as unanswered until it is dropped.
struct Unanswered<'a>(&'a AggregatorLink, (Duration, AttemptId, Epoch));

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        self.0.unanswered.lock().remove(&self.1);
    }
}

/// Leaders that run no tasks. They must know each other all the same, to keep the pages of a scattered restart.
struct Leaders {
    pool: AggregatorPool,
    /// By node. A leader remembers its introduction for as long as it lives.
    was_introduced: Vec<AtomicBool>,
}

impl Leaders {
    fn new(pool: AggregatorPool) -> Self {
        let was_introduced = pool.aggregators.iter().map(|_| AtomicBool::new(false)).collect();
        Self { pool, was_introduced }
    }

    /// Introduces those that have not been, and can be reached.
    async fn introduce_rest(&self) {
        let is_due = |(index, done): &(usize, &AtomicBool)| {
            !done.load(Relaxed) && !self.pool.aggregators[*index].peer.is_down()
        };
        let introduce = async |(index, done): (usize, &AtomicBool)| {
            done.fetch_or(self.pool.introduce(index).await, Relaxed);
        };
        let due: Vec<_> =
            self.was_introduced.iter().enumerate().filter(is_due).map(introduce).collect();
        join_all(due).await;
    }
}

impl AggregatorPool {
    pub fn new(context: &Context, nodes: Vec<Node>) -> Self {
        let cluster = &context.cluster;
        let numbered = nodes.iter().enumerate().rev();
        let places: BTreeMap<_, _> = numbered.map(|(place, node)| (&node.name, place)).collect();
        let link = |aggregator: &AggregatorConfig| {
            let home = places.get(&aggregator.node).map(|place| NodeId(*place as _));
            AggregatorLink::new(context, aggregator.id, &aggregator.address, home)
        };
        let aggregators = cluster.aggregators.iter().map(link).collect();
        let is_large = nodes.len() > NODES_PER_PEER * straight_peers(cluster).max(1);
        let groups = is_large.then(|| Groups::of(nodes.len()));
        let introduction = Introduce(nodes);
        if cluster.aggregators_in_job {
            return Self::of(aggregators, introduction, groups);
        }
        let leaders =
            Leaders::new(Self { groups, ..Self::of_deputy(context, introduction.clone()) });
        Self { leaders: Some(leaders.into()), ..Self::of(aggregators, introduction, None) }
    }

    /// A deputy's links to the aggregators in the nodes of `introduction`.
    pub fn of_deputy(context: &Context, introduction: Introduce) -> Self {
        // Only the root names aggregators in errors.
        let link = |node: &Node| AggregatorLink::new(context, AggregatorId(0), &node.address, None);
        Self::of(introduction.0.iter().map(link).collect(), introduction, None)
    }

    fn of(
        aggregators: Vec<AggregatorLink>,
        introduction: Introduce,
        groups: Option<Groups>,
    ) -> Self {
        let at_once = MAX_INTRODUCTION_BYTES / encode(&introduction).len();
        let introducing = Budget::new(at_once.max(1));
        Self { aggregators, appointment: Appoint(introduction), introducing, groups, leaders: None }
    }

    /// The nodes of the run.
    pub fn nodes(&self) -> Vec<Node> {
        self.introduction().0.clone()
    }

    fn introduction(&self) -> &Introduce {
        &self.appointment.0
    }

    /// Starts to dial the aggregators that have no link, so that it is known which are up by the
    /// time that tasks are assigned.
    pub fn dial_all(&self) {
        let own = (0..self.aggregators.len()).filter(|index| self.deputy_of(*index).is_none());
        own.for_each(|index| drop(self.aggregators[index].peer.link()));
    }

    /// Tells the run's nodes to every leader that can be reached.
    pub async fn introduce_all(&self) {
        if let Some(leaders) = &self.leaders {
            return leaders.introduce_rest().await;
        }
        let up =
            (0..self.aggregators.len()).filter(|index| !self.aggregators[*index].peer.is_down());
        join_all(up.map(|index| self.introduce(index))).await;
    }

    /// Tells the run's nodes to the aggregator at `index`, and says whether that could be done.
    pub async fn introduce(&self, index: usize) -> bool {
        if let Some(deputy) = self.link_to_deputy(index).await {
            if matches!(deputy.call(&IntroduceMember(NodeId(index as u32))).await, Ok(true)) {
                return true;
            }
            self.do_without_deputy(index);
        }
        self.introduced_link(&self.aggregators[index]).await.is_ok()
    }

    /// Whether there are aggregators, and each failed to answer last time.
    pub fn are_all_down(&self) -> bool {
        !self.aggregators.is_empty() && self.aggregators.iter().all(|it| it.peer.is_down())
    }

    /// Whether any aggregator can be reached.
    pub async fn any_answers(&self) -> bool {
        let links = self.aggregators.iter().map(|aggregator| aggregator.peer.link());
        links.collect::<FuturesUnordered<_>>().any(|link| std::future::ready(link.is_ok())).await
    }

    /// Whether the aggregator at `index` answers before its link fails.
    pub async fn answers_probe(&self, index: usize) -> bool {
        self.aggregators[index].peer.call(&ProbeAggregator).await.is_ok()
    }

    /// Has the aggregator at `index` run a task. Dropping the future withdraws the task.
    pub async fn run_task(
        &self,
        index: usize,
        request: RunTask,
        retry: RetryPolicy<'_>,
    ) -> TaskAnswer {
        if let Some(leaders) = self.leaders.as_ref().filter(|_| request.task.uses_pages()) {
            // A leader that was missed could otherwise keep no page, however often the task is tried.
            leaders.introduce_rest().await;
        }
        let aggregator = &self.aggregators[index];
        let _unanswered = aggregator.count_grant(&request);
        let was_up = aggregator.peer.last_error().is_none();
        let answer = match self.pass_on(index, &request).await {
            Some(answer) => answer,
            None => self.send_task(index, &request, None).await,
        };
        let error = match answer {
            // Without patience, a grant that may be running must not be sent again: both would write under one epoch.
            Err(error) if !request.patience.is_zero() => error,
            answer => return answer,
        };
        let is_separate = self.leaders.is_some();
        match error {
            AggregatorError::NotAnswered(..) if is_separate && aggregator.has_work_to_lose() => {
                // The call can do without this aggregator, so it is waited for only if the fault may be here.
                let may_be_cut_off =
                    |why: &LinkError| matches!(why, LinkError::Silent(_)) && retry.is_unsettled();
                let request = RunTask { must_have_begun: true, ..request };
                self.resume(aggregator, &request, error, may_be_cut_off).await
            }
            _ if is_separate => Err(error),
            AggregatorError::NotAnswered(..) => {
                self.resume(aggregator, &request, error, |_| true).await
            }
            AggregatorError::NotSent(..) if was_up && request.node_wait == NodeWait::Always => {
                self.resume(aggregator, &request, error, |_| true).await
            }
            _ => Err(error),
        }
    }

    /// See [`RunTask::patience`]. A node may be away for a whole `silence`, and the call cannot end without it.
    pub fn patience(&self, silence: Duration) -> Duration {
        let has_nodes = !self.introduction().0.is_empty();
        if has_nodes { timeouts::job_link_silence(silence) } else { Duration::ZERO }
    }

    /// Sends a task through the deputy of the aggregator at `index`. Gives `None` if it has not been sent.
    async fn pass_on(&self, index: usize, request: &RunTask) -> Option<TaskAnswer> {
        let deputy = self.link_to_deputy(index).await?;
        let failure = match deputy.call(&PassOn(NodeId(index as u32), request.clone())).await {
            Ok(Ok(answer)) => return Some(answer),
            Ok(Err(failure)) => failure,
            Err(why) => {
                NotPassedOn::NotAnswered(format!("the node that passes its tasks on: {why}"))
            }
        };
        self.do_without_deputy(index);
        let NotPassedOn::NotAnswered(why) = failure else { return None };
        Some(Err(AggregatorError::NotAnswered(self.aggregators[index].id, why)))
    }

    /// Sends a task straight to the aggregator at `index`, once. A deputy gives the link on which it `came`.
    pub async fn send_task(
        &self,
        index: usize,
        request: &RunTask,
        came: Option<Link>,
    ) -> TaskAnswer {
        let aggregator = &self.aggregators[index];
        let link = self.introduced_link(aggregator).await;
        let link = link.map_err(|why| AggregatorError::NotSent(aggregator.id, why.to_string()))?;
        let reply = pin!(link.call(request));
        // This is dropped before the call is, which would otherwise withdraw the task.
        let _chain = came.map(|came| Chain { came, onward: link.clone() });
        reply.await.map_err(|why| AggregatorError::NotAnswered(aggregator.id, why.to_string()))?
    }

    /// Asks again for the answer to a task whose link has failed with `error`. A dial that fails is repeated
    /// if its error `may_pass`.
    async fn resume(
        &self,
        aggregator: &AggregatorLink,
        request: &RunTask,
        mut error: AggregatorError,
        may_pass: impl Fn(&LinkError) -> bool,
    ) -> TaskAnswer {
        let host = &aggregator.host;
        let mut soon_broken = 0;
        while soon_broken < MOST_RESUMPTIONS {
            let reconnect = async {
                loop {
                    match self.introduced_link(aggregator).await {
                        Err(why) if may_pass(&why) => host.sleep(timeouts::REDIAL_PAUSE).await,
                        link => return link,
                    }
                }
            };
            let Some(Ok(link)) = host.timeout(request.patience, reconnect).await else { break };
            let sent = host.now();
            match link.call(request).await {
                Ok(answer) => return answer,
                Err(why) => {
                    error = AggregatorError::NotAnswered(aggregator.id, why.to_string());
                    if !matches!(why, LinkError::Broken(_) | LinkError::Silent(_)) {
                        break;
                    }
                }
            }
            soon_broken += usize::from(host.now() < sent + aggregator.sound_after);
        }
        Err(error)
    }

    fn deputy_of(&self, index: usize) -> Option<&AggregatorLink> {
        let deputy = self.groups?.deputy(NodeId(index as u32))?;
        let has_lost_it = self.aggregators[index].has_lost_deputy.load(Relaxed);
        self.aggregators.get(deputy.0 as usize).filter(|_| !has_lost_it)
    }

    fn do_without_deputy(&self, index: usize) {
        self.aggregators[index].has_lost_deputy.store(true, Relaxed);
    }

    /// A link to the deputy of the aggregator at `index`, if it has one that can be reached.
    async fn link_to_deputy(&self, index: usize) -> Option<Link> {
        let deputy = self.deputy_of(index).filter(|deputy| !deputy.peer.is_down())?;
        let link = self.prepared_link(&deputy.peer, &deputy.appointed_on, &self.appointment).await;
        link.inspect_err(|_| self.do_without_deputy(index)).ok()
    }

    /// Asks the aggregator at `index`. If it does not answer, its task's own request says so.
    pub async fn check_grant(&self, index: usize, request: CheckGrant) -> Option<GrantStatus> {
        if let Some(deputy) = self.link_to_deputy(index).await {
            return deputy.call(&CheckMembersGrant(NodeId(index as u32), request)).await.ok()?;
        }
        self.aggregators[index].peer.link().await.ok()?.call(&request).await.ok()?
    }

    async fn introduced_link(&self, aggregator: &AggregatorLink) -> Result<Link, LinkError> {
        self.prepared_link(&aggregator.peer, &aggregator.introduced_on, self.introduction()).await
    }

    /// A link to `peer` that has carried the `request` once. `sent_on` remembers which link has.
    async fn prepared_link<R: Request>(
        &self,
        peer: &Peer,
        sent_on: &Mutex<Option<Link>>,
        request: &R,
    ) -> Result<Link, LinkError> {
        let link = peer.link().await?;
        let mut sent_on = sent_on.lock().await;
        if sent_on.as_ref() != Some(&link) {
            let _turn = self.introducing.reserve(1).await;
            link.call(request).await?;
            *sent_on = Some(link.clone());
        }
        Ok(link)
    }
}
