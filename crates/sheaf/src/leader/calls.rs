//! A leader's life: call after call, until its ranks leave or the run is lost.
//!
//! A leader enters a call at its parent once all its children have entered it, and gives them
//! whatever outcome comes back. Between calls nobody is watched, and a broken link is only noted.
//! During one, a broken link or a late child makes the leader give up *at the catalog*, and what
//! it learns there, which may well be that the call succeeded, spreads through the tree.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use sheaf_coordinator::{Coordinator, Surveyor};
use sheaf_core::message::job::{Edition, Enter, Leave, Mourn, Seat, Stale, Stir, Survey};
use sheaf_core::plan::Census;
use sheaf_core::summary::Summary;
use sheaf_core::{AttemptId, ByteRange, Call, NodeId, Outcome, Report, RunId, Status};
use sheaf_net::{Incoming, Link, Step, Task};

use super::{Leader, Presence, State};

/// This node's part of a census, and all that it depends on.
pub(super) struct Counted {
    edition: Edition,
    survey: Arc<Survey>,
    census: Census,
}

impl Leader {
    pub(super) async fn lead(self: &Arc<Self>) {
        let seated = self.find_seat().await;
        let node = |seat: &Option<Seat>| seat.as_ref().map_or(NodeId(0), |seat| seat.node);
        let seat = seated.as_ref().map(|(run, seat)| (*run, node(seat))).map_err(Clone::clone);
        self.state.update(|state| state.seat = Some(seat));
        let Ok((run, seat)) = seated else { return self.all_gone().await };
        let signed_off = self.all_gone().then(|()| self.sign_off(run));
        tokio::select! {
            biased;
            () = signed_off => {}
            never = self.take_part(run, seat) => match never {},
        }
    }

    async fn all_gone(&self) {
        let is_gone = |child: &super::Child| child.presence != Presence::Here;
        self.state
            .wait_until(|state| !state.children.is_empty() && state.children.iter().all(is_gone))
            .await;
    }

    /// If every rank of the job has left in good order, nobody can ask for an outcome again.
    async fn sign_off(&self, run: RunId) {
        let in_good_order = |state: &State| {
            state.call > Call(0)
                && state.children.iter().all(|child| child.presence == Presence::Left)
        };
        match self
            .state
            .read(|state| (in_good_order(state), state.parent.clone(), state.roll.is_some()))
        {
            (true, Some(parent), _) => _ = parent.call(&Leave).await,
            (true, _, true) => _ = self.context.ledger.forget_run(&self.settings.job, run).await,
            _ => {}
        }
    }

    async fn take_part(self: &Arc<Self>, run: RunId, seat: Option<Seat>) -> Infallible {
        let is_lost = |state: &State| state.fate.lost.is_some();
        let until_lost = async {
            let reason = tokio::select! {
                biased;
                reason = self.conduct_calls(run, seat.is_none()) => reason,
                reason = self.state.wait_for(|state| state.breach.clone().filter(|_| state.stirred >= state.call)) => reason,
            };
            self.give_up(run, &reason).await;
        };
        let mourn = async {
            tokio::select! {
                biased;
                () = self.state.wait_until(is_lost) => {}
                () = until_lost => {}
            }
            let (fate, leaders) =
                self.state.read(|state| (Mourn(state.fate.clone()), state.neighbours(true)));
            join_all(leaders.iter().map(|link| link.call(&fate))).await;
        };
        tokio::join!(biased; self.keep_parent(run, seat.as_ref()), mourn);
        std::future::pending().await
    }

    async fn keep_parent(self: &Arc<Self>, run: RunId, seat: Option<&Seat>) {
        let Some(seat) = seat else { return };
        let error = match self.attach_to(run, seat).await {
            Ok(parent) => {
                self.state.update(|state| state.parent = Some(parent.clone()));
                parent.hold().await
            }
            Err(error) => error,
        };
        let breach = format!("node {} lost the leader above it: {error}", self.node.name);
        self.state.update(|state| _ = state.breach.get_or_insert(breach));
    }

    async fn give_up(&self, run: RunId, reason: &str) {
        // If this node cannot reach the catalog, others may: a closed link sends them to try.
        let pass_it_on = async {
            self.context.host.sleep(self.context.cluster.suspicion()).await;
            self.state.read(|state| state.neighbours(true)).iter().for_each(Link::close);
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            fate = self.context.give_up(run, reason) => self.state.update(|state| state.fate = fate),
            never = pass_it_on => match never {},
        }
    }

    /// Ends only with a reason to give up.
    async fn conduct_calls(&self, run: RunId, is_root: bool) -> String {
        let mut coordinator = None;
        for call in (0..).map(Call) {
            self.state.wait_until(|state| state.stirred >= call).await;
            let id = AttemptId { run, call };
            let outcome = tokio::select! {
                biased;
                outcome = self.conduct(id, is_root, &mut coordinator) => outcome,
                reason = self.keep_watch(call) => return reason,
            };
            self.context.host.step(Step::LeaderAnnouncing).await;
            self.state.update(|state| match outcome {
                Err(lost) if lost.status == Status::PeerLost => state.fate.give_up(&lost.message),
                _ if state.fate.lost.is_some() => {}
                outcome => {
                    (state.fate.decided, state.call) = (Some((call, outcome)), Call(call.0 + 1))
                }
            });
        }
        unreachable!("a run makes fewer than 2^64 calls")
    }

    async fn conduct(
        &self,
        id: AttemptId,
        is_root: bool,
        coordinator: &mut Option<Coordinator>,
    ) -> Outcome {
        let summary = self.gather(id.call).await;
        if !is_root {
            let parent = self.state.wait_for(|state| state.parent.clone()).await;
            return or_breach(parent.call(&Enter { call: id.call, summary }).await).await;
        }
        if let (Some(coordinator), Some(summary)) = (coordinator.as_mut(), summary) {
            return coordinator.conduct(id, summary, self).await;
        }
        let joined = self.call_the_roll().await.map(|nodes| {
            let crate::Settings { silence, domains, .. } = self.settings;
            *coordinator = Some(Coordinator::new(self.context.clone(), nodes, silence, domains));
            Report::default()
        });
        self.context.ledger.decide(id, joined).await
    }

    /// What all the children ask for, once they have all entered `call`.
    async fn gather(&self, call: Call) -> Option<Summary> {
        let all_entered = |state: &State| state.children.iter().all(|child| child.entered >= call);
        self.state.wait_for(|state| all_entered(state).then(|| state.summary.take())).await
    }

    /// Wakes the rest of the tree, and listens for silence. Ends if a rank is too late.
    async fn keep_watch(&self, call: Call) -> String {
        let (all, leaders) =
            self.state.read(|state| (state.neighbours(false), state.neighbours(true)));
        let _vigils: Vec<_> = all.iter().map(Link::vigil).collect();
        let (lateness, stir) = (self.settings.lateness, Stir(call));
        let stirred = join_all(leaders.iter().map(|link| link.call(&stir)));
        tokio::join!(biased; stirred, self.context.host.sleep(lateness));
        if self.state.read(|state| state.children.iter().all(|c| c.is_leader || c.entered >= call))
        {
            // The leader that is next to the late rank can name it, so it should go first.
            self.context.host.sleep(self.context.cluster.suspicion() / 4).await;
        }
        let mut late = self.state.read(|state| match &state.roll {
            Some(roll) if call == Call(0) => roll.absentees(),
            _ => {
                state.children.iter().filter(|c| c.entered < call).map(|c| c.name.clone()).collect()
            }
        });
        let count = late.len();
        late.truncate(4);
        match count {
            0 => std::future::pending().await,
            1..=4 => format!("{} did not arrive within {lateness:?}", late.join(", ")),
            _ => format!(
                "{} and {} more did not arrive within {lateness:?}",
                late.join(", "),
                count - 4
            ),
        }
    }

    async fn count(&self, survey: Survey) -> Result<Census, Stale> {
        let (seat, below) = self.state.read(|state| {
            let below = state
                .children
                .iter()
                .filter(|child| child.is_leader)
                .map(|child| child.link.clone());
            (state.seat.clone(), below.collect::<Vec<_>>())
        });
        let (_, node) = seat.and_then(Result::ok).ok_or(Stale)?;
        let (survey, total) = (Arc::new(survey), parking_lot::Mutex::new(Census::default()));
        let ask = async |link: &Link| {
            let census = link.call(&*survey).await.unwrap_or(Err(Stale))?;
            total.lock().merge(census);
            Ok(())
        };
        let own = self.count_own(node, survey.clone());
        try_join_all(below.iter().map(ask)).await?;
        let (own, mut total) = (own.await, total.into_inner());
        total.merge(own.census.clone());
        self.state.update(|state| state.counted = Some(own));
        Ok(total)
    }

    /// Starts to count this node's pieces, unless they and the cells are the same as last time.
    fn count_own(&self, node: NodeId, survey: Arc<Survey>) -> Task<Arc<Counted>> {
        let (lists, last) = self.state.read(|state| (state.lists.clone(), state.counted.clone()));
        self.context.host.task(async move {
            let (edition, cells) = (lists.edition(), &survey.0);
            let repeated = last.filter(|last| last.edition == edition && last.survey.0 == *cells);
            repeated.unwrap_or_else(|| {
                Arc::new(Counted {
                    edition,
                    census: lists.census(node, cells),
                    survey: survey.clone(),
                })
            })
        })
    }

    pub(super) async fn survey(
        self: Arc<Self>,
        incoming: Incoming<Survey>,
    ) -> Result<Census, Stale> {
        self.count(incoming.request).await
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
        Incoming { request: Stir(call), .. }: Incoming<Stir>,
    ) {
        self.state.update(|state| state.stirred = state.stirred.max(call));
    }

    pub(super) async fn mourn(
        self: Arc<Self>,
        Incoming { request: Mourn(fate), .. }: Incoming<Mourn>,
    ) {
        self.state.update(|state| {
            if state.fate.lost.is_none() {
                state.fate = fate;
            }
        });
    }

    pub(super) async fn leave(self: Arc<Self>, Incoming { link, .. }: Incoming<Leave>) {
        self.state.update(|state| state.part_from(&link, Presence::Left, "has left the job"));
    }
}

impl Surveyor for Leader {
    fn census(&self, cells: Vec<ByteRange>) -> BoxFuture<'_, Census> {
        self.count(Survey(cells)).then(or_breach).boxed()
    }
}

/// Within the tree a request fails only if a link has closed, and that is dealt with elsewhere.
async fn or_breach<T, E>(result: Result<T, E>) -> T {
    match result {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
