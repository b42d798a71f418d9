//! A leader's life: call after call, until its ranks leave or the run is lost.
//!
//! A leader enters a call at its parent once all its children have entered it, and gives them
//! whatever outcome comes back. Between calls nobody is watched, and a lost neighbour is only noted.
//! During one, a lost neighbour or a late child makes the leader give up *at the catalog*, and what
//! it learns there, which may well be that the call succeeded, spreads through the tree.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use sheaf_coordinator::{Context, Coordinator};
use sheaf_core::message::job::{CallStarted, EdgeId, Enter, Leave, RunLost, TreePosition};
use sheaf_core::summary::SummaryResult;
use sheaf_core::{AttemptId, Call, NodeId, Outcome, Report, RunId, Status, timeouts};
use sheaf_net::{Incoming, Link, Step};

use super::neighbour::{Lost, Neighbour};
use super::{Child, Leader, Presence, State, Subtree, unless_breached};

/// The most late ranks or nodes that a message names.
const MAX_NAMED: usize = 4;
/// Mapping an aggregator's buffers again takes some tens of milliseconds, which is little after
/// a rest of this length.
const KEEP_BUFFERS: Duration = Duration::from_secs(5);

impl State {
    /// Why the call in progress cannot be completed. Between calls a breach harms nobody.
    fn breach_in_a_call(&self) -> Option<String> {
        self.breach.clone().filter(|_| self.stirred >= self.call)
    }

    /// Takes the outcome of `call` from above, unless the run has been lost meanwhile.
    fn conclude(&mut self, call: Call, outcome: Outcome) {
        match outcome {
            Err(lost) if lost.status == Status::PeerLost => self.fate.give_up(&lost.message),
            _ if self.fate.lost.is_some() => {}
            outcome => (self.fate.decided, self.call) = (Some((call, outcome)), Call(call.0 + 1)),
        }
    }

    fn yet_to_enter(&self, call: Call) -> impl Iterator<Item = &Child> {
        self.children.iter().filter(move |child| child.entered < call)
    }

    /// The names of those who are keeping `call` waiting.
    fn latecomers(&self, call: Call) -> Vec<String> {
        match &self.roll {
            Some(roll) if call == Call(0) => roll.absentees(),
            _ => self.yet_to_enter(call).map(|child| child.name.clone()).collect(),
        }
    }
}

impl Leader {
    pub(super) async fn lead(self: &Arc<Self>) {
        let seated = self.find_seat().await;
        let node = |seat: &Option<TreePosition>| seat.as_ref().map_or(NodeId(0), |seat| seat.node);
        let seat = seated.as_ref().map(|(run, seat)| (*run, node(seat))).map_err(Clone::clone);
        self.state.update(|state| state.seat = Some(seat));
        let Ok((run, seat)) = seated else { return self.all_gone().await };
        let signed_off = self.all_gone().then(|()| self.sign_off(run));
        tokio::select! {
            biased;
            () = signed_off => {}
            never = self.take_part(run, seat) => match never {},
            never = self.keep_children(run) => match never {},
            never = self.watch_neighbours(run) => match never {},
        }
    }

    async fn all_gone(&self) {
        let is_gone = |child: &Child| child.presence != Presence::Here;
        self.state
            .wait_until(|state| !state.children.is_empty() && state.children.iter().all(is_gone))
            .await;
    }

    /// If every rank of the job has left in good order, nobody can ask for an outcome again.
    async fn sign_off(&self, run: RunId) {
        let (in_good_order, parent, is_root) = self.state.read(|state| {
            let all_left = state.children.iter().all(|child| child.presence == Presence::Left);
            (state.call > Call(0) && all_left, state.parent.clone(), state.roll.is_some())
        });
        self.withdraw_job_file().await;
        self.context.finish_reclaiming().await;
        match parent {
            _ if !in_good_order => {}
            Some(parent) => _ = parent.call(&Leave).await,
            None if is_root => _ = self.context.ledger.forget_run(&self.settings.job, run).await,
            None => {}
        }
    }

    /// Conducts calls until the run is lost, and then passes that on to the leaders next to it.
    async fn take_part(self: &Arc<Self>, run: RunId, seat: Option<TreePosition>) -> Infallible {
        let is_lost = |state: &State| state.fate.lost.is_some();
        let until_lost = async {
            let mut coordinator = None;
            let reason = tokio::select! {
                biased;
                reason = self.conduct_calls(run, seat.is_none(), &mut coordinator) => reason,
                reason = self.state.wait_for(|state| state.breach_in_a_call()) => reason,
            };
            let call = self.state.read(|state| state.call);
            let is_undecided = coordinator.is_some_and(|own| !own.has_proposed(call));
            self.give_up(AttemptId { run, call }, is_undecided, &reason).await;
        };
        let mourn = async {
            tokio::select! {
                biased;
                () = self.state.wait_until(is_lost) => {}
                () = until_lost => {}
            }
            let (fate, leaders) =
                self.state.read(|state| (RunLost(state.fate.clone()), state.leaders()));
            join_all(leaders.iter().map(|leader| leader.call(&fate))).await;
        };
        tokio::join!(biased; self.keep_parent(run, seat.as_ref()), mourn);
        std::future::pending().await
    }

    /// Attaches to the parent, if there is one, and notes a breach when it is lost.
    async fn keep_parent(self: &Arc<Self>, run: RunId, seat: Option<&TreePosition>) {
        let Some(seat) = seat else { return };
        let parent = Neighbour::new(EdgeId(self.context.host.random()), seat.parent.clone());
        self.state.update(|state| state.parent = Some(parent.clone()));
        let Lost(why) = self.keep_connected(run, &parent).await;
        let breach = format!("node {} lost the leader above it: {why}", self.node.name);
        self.state.update(|state| _ = state.breach.get_or_insert(breach));
    }

    /// Declares the run lost in the catalog, and takes on what that says of its calls. Only the root
    /// can know that the call `is_undecided`.
    async fn give_up(&self, id: AttemptId, is_undecided: bool, reason: &str) {
        // If this node cannot reach the catalog, others may: losing this one sends them to try.
        let pass_it_on = async {
            self.context.host.sleep(timeouts::record_loss_alone(&self.context.cluster)).await;
            self.state.read(State::leaders).iter().for_each(|one| one.lose(reason.to_owned()));
            std::future::pending::<Infallible>().await
        };
        let known = self.state.read(|state| state.fate.clone());
        let ask = async {
            match is_undecided {
                true => self.context.end_run(id, &known, reason).await,
                false => self.context.give_up(id, reason).await,
            }
        };
        tokio::select! {
            biased;
            fate = ask => self.state.update(|state| state.fate = fate),
            never = pass_it_on => match never {},
        }
    }

    /// Ends only with a reason to give up.
    async fn conduct_calls(
        &self,
        run: RunId,
        is_root: bool,
        coordinator: &mut Option<Coordinator>,
    ) -> String {
        for call in (0..).map(Call) {
            self.rest_until(call).await;
            let id = AttemptId { run, call };
            let outcome = tokio::select! {
                biased;
                outcome = self.conduct(id, is_root, coordinator) => outcome,
                reason = self.keep_watch(call) => return reason,
            };
            self.context.host.step(Step::LeaderAnnouncing).await;
            self.state.update(|state| state.conclude(call, outcome));
        }
        unreachable!("a run makes fewer than 2^64 calls")
    }

    /// Waits until some rank enters `call`. If that takes long, the node's aggregator gives its
    /// buffers back to the kernel.
    async fn rest_until(&self, call: Call) {
        let Context { host, cluster, .. } = &self.context;
        let entered = || self.state.wait_until(move |state| state.stirred >= call);
        if cluster.aggregators.is_empty() && host.timeout(KEEP_BUFFERS, entered()).await.is_none() {
            sheaf_net::release_buffers();
            self.arenas.release();
        }
        entered().await;
    }

    /// Once all below have entered a call: enters it at the parent or, as the root, decides it.
    async fn conduct(
        &self,
        id: AttemptId,
        is_root: bool,
        coordinator: &mut Option<Coordinator>,
    ) -> Outcome {
        let summary = self.gather(id.call).await;
        if !is_root {
            let parent = self.state.wait_for(|state| state.parent.clone()).await;
            return unless_breached(parent.call(&Enter { call: id.call, summary }).await).await;
        }
        if let (Some(coordinator), Some(summary)) = (coordinator.as_mut(), summary) {
            return coordinator.run_call(id, summary, self).await;
        }
        let joined = self.call_the_roll(id.run).await.map(|nodes| {
            let crate::Settings { silence, domains, .. } = self.settings;
            *coordinator = Some(Coordinator::new(self.context.clone(), nodes, silence, domains));
            Report::default()
        });
        self.context.ledger.decide(id, joined).await
    }

    /// What all the children ask for, once they have all entered `call`.
    async fn gather(&self, call: Call) -> Option<SummaryResult> {
        let all_entered = |state: &State| state.yet_to_enter(call).next().is_none();
        self.state.wait_for(|state| all_entered(state).then(|| state.summary.take())).await
    }

    /// Wakes the rest of the tree, and listens for its ranks' silence. Ends if a rank is too late.
    async fn keep_watch(&self, call: Call) -> String {
        let vigils = |state: &State| state.ranks.values().map(Link::keep_alive).collect::<Vec<_>>();
        let (_vigils, leaders) = (self.state.read(vigils), self.state.read(State::leaders));
        let (lateness, stir) = (self.settings.lateness, CallStarted(call));
        let stirred = join_all(leaders.iter().map(|leader| leader.call(&stir)));
        tokio::join!(biased; stirred, self.context.host.sleep(lateness));
        let is_leader = |child: &Child| child.subtree.leader().is_some();
        if self.state.read(|state| state.yet_to_enter(call).all(is_leader)) {
            self.context.host.sleep(timeouts::late_leader_delay(&self.context.cluster)).await;
        }
        let late = self.state.read(|state| state.latecomers(call));
        let names = match late.split_at(late.len().min(MAX_NAMED)) {
            ([], _) => std::future::pending().await,
            (all, []) => all.join(", "),
            (some, rest) => format!("{} and {} more", some.join(", "), rest.len()),
        };
        let advice = if call == Call(0) { self.advice() } else { String::new() };
        format!("{names} did not arrive within {lateness:?}{advice}")
    }

    pub(super) async fn enter(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<Enter>,
    ) -> Outcome {
        let Enter { call, summary } = request;
        self.state.update(|state| {
            let is_current = call == state.call;
            let Some(child) = state.child(&link).filter(|child| is_current && child.entered < call)
            else {
                return;
            };
            child.entered = call;
            state.stirred = state.stirred.max(call);
            state.summary =
                state.summary.take().into_iter().chain(summary).reduce(|a, b| a?.merge(b?));
        });
        self.state.wait_for(|state| state.fate.outcome(call)).await
    }

    pub(super) async fn stir(
        self: Arc<Self>,
        Incoming { request: CallStarted(call), .. }: Incoming<CallStarted>,
    ) {
        self.state.update(|state| state.stirred = state.stirred.max(call));
    }

    pub(super) async fn mourn(
        self: Arc<Self>,
        Incoming { request: RunLost(fate), .. }: Incoming<RunLost>,
    ) {
        self.state.update(|state| {
            if state.fate.lost.is_none() {
                state.fate = fate;
            }
        });
    }

    pub(super) async fn leave(self: Arc<Self>, Incoming { link, .. }: Incoming<Leave>) {
        let is_it = |child: &Subtree| child.owns(&link);
        self.state.update(|state| state.part_from(is_it, Presence::Left, "has left the job"));
    }
}
