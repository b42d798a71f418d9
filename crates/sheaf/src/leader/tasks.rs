//! Starting a leader, the tasks that it runs, and which handler answers which request.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sheaf_coordinator::Context;
use sheaf_core::message::job::{EdgeId, Node, PingLeader};
use sheaf_core::tree::LeaderEvent;
use sheaf_core::{NodeId, SheafError, Status, timeouts};
use sheaf_net::{
    Incoming, Interface, JoinHandle, Link, LinkError, Listener, Router, Service, Watched,
};

use super::meeting;
use super::memory::LeaderMemory;
use super::neighbour::Neighbour;
use super::reconnect::{Dialler, NO_SILENCE_LIMIT};
use super::state::{Leader, LeaderState};
use crate::paging::Pages;
use crate::settings::Settings;

/// A leader that runs in this process.
pub struct RunningLeader {
    /// This ends when every child is gone.
    pub task: JoinHandle<()>,
    /// What it coordinates with, if it is the root.
    pub context: Context,
    leader: std::sync::Weak<Leader>,
}

impl RunningLeader {
    /// Whether it is the root of a job that has joined.
    pub fn is_root(&self) -> bool {
        self.leader.upgrade().is_some_and(|it| it.state.read(|state| state.parent.is_none()))
    }
}

impl Leader {
    /// Starts to lead the ranks that connect to `local`.
    pub fn start(
        context: &Context,
        settings: &Settings,
        local: Box<dyn Listener>,
    ) -> Result<RunningLeader, SheafError> {
        let host = context.host.widened();
        // An aggregator on another machine may have to reach even a job of one rank, unless the
        // store has no such machines.
        let is_alone = settings.size == 1 && !context.cluster.traits.has_machines;
        let interface = settings.interface.clone().or(is_alone.then(Interface::loopback));
        let listen_on = |interface| -> Result<_, SheafError> {
            let host = host.for_leader(interface).unwrap_or_else(|| host.clone());
            let listen = || host.listen_anywhere().map_err(|error| cannot_listen(settings, &error));
            Ok((listen()?, listen()?, host))
        };
        let (listening, mistake) = match listen_on(interface) {
            // The other nodes would otherwise wait for this one, and then call it lost.
            Err(mistake) if mistake.status == Status::Invalid && settings.size > 1 => {
                tracing::warn!("{mistake}. The join will fail on all ranks");
                (listen_on(None).map_err(|_| mistake.clone())?, Some(mistake))
            }
            listening => (listening?, settings.mistake.clone()),
        };
        let (for_leaders, for_aggregators, host) = listening;
        let leader = Arc::new(Self {
            context: Context::new(&host, context.cluster.clone(), context.ledger.clone()),
            settings: settings.clone(),
            node: Node {
                name: settings.node.clone(),
                address: for_aggregators.address().to_string(),
            },
            tree_address: for_leaders.address().to_string(),
            mistake,
            meeting: meeting::open(&host, context.cluster.stripe, &settings.job),
            memory: LeaderMemory::new(&host, &context.cluster, settings),
            own_cores: host.cores(),
            pages: Pages::new(&context.cluster),
            fetching: Default::default(),
            state: Watched::default(),
            poll: Watched::default(),
            poll_results: Watched::default(),
        });
        let (context, weak) = (leader.context.clone(), Arc::downgrade(&leader));
        let task = host.task(leader.run(local, for_leaders, for_aggregators));
        Ok(RunningLeader { task, context, leader: weak })
    }

    /// If this is stopped, or panics, every link closes and the ranks ask the catalog.
    async fn run(
        self: Arc<Self>,
        for_ranks: Box<dyn Listener>,
        for_leaders: Box<dyn Listener>,
        for_aggregators: Box<dyn Listener>,
    ) {
        let (host, limit) = (&self.context.host, timeouts::link_silence(&self.context.cluster));
        let exchange = sheaf_net::serve(host, for_aggregators, self.exchange_service(), limit);
        let service = self.tree_service();
        tokio::select! {
            biased;
            () = self.lead(&service) => {}
            never = self.admit_ranks(for_ranks, &service) => match never {},
            never = self.admit_leaders(for_leaders, &service) => match never {},
            never = exchange => match never {},
        }
    }

    /// The requests that ranks and other leaders may make.
    fn tree_service(self: &Arc<Self>) -> Service {
        Router::new(self.clone())
            .on(Self::on_greet)
            .on(Self::on_join_tree)
            .on(Self::on_arrive)
            .on(Self::on_attach)
            .on(Self::on_reattach)
            .on(Self::on_describe)
            .on(Self::on_offer_cores)
            .on(Self::on_enter)
            .on(Self::on_call_started)
            .on(Self::on_run_lost)
            .on(Self::on_vote)
            .on(Self::on_leave)
            .on(Self::on_take_census)
            .on(Self::on_ping_ranks)
            .on(Self::on_roll_call)
            .on(Self::on_renew)
            .on(|_, _: Incoming<PingLeader>| std::future::ready(()))
            .including(&self.pages.service(&Service::default()))
            .build()
    }

    /// Finds a position in the tree, and takes part in the run until every child is gone.
    async fn lead(self: &Arc<Self>, service: &Service) {
        let (run, position) = match self.find_position().await {
            Ok(found) => found,
            Err(error) => {
                // The ranks are told of the error, and then close their links.
                self.state.update(|state| state.position = Some(Err(error)));
                return self.state.wait_until(|state| state.protocol.are_all_children_gone()).await;
            }
        };
        let node = position.as_ref().map_or(NodeId(0), |position| position.node);
        let parent = position
            .map(|position| Neighbour::new(EdgeId(self.context.host.random()), position.parent));
        self.state.update(|state| {
            (state.position, state.parent) = (Some(Ok((run, node))), parent.clone());
        });
        self.report(LeaderEvent::Placed { is_root: parent.is_none() });
        let dialler = Dialler { leader: self, run, service };
        tokio::select! {
            biased;
            never = dialler.keep_parent(parent) => match never {},
            () = self.follow_protocol(run) => {}
            never = self.follow_polls() => match never {},
            never = dialler.keep_children() => match never {},
            never = self.watch_neighbours(run) => match never {},
        }
    }

    /// Accepts connections from other leaders, for as long as this one lasts.
    async fn admit_leaders(&self, listener: Box<dyn Listener>, service: &Service) -> Infallible {
        let shut_out = listener.shut_out(timeouts::shut_out(self.settings.silence));
        let watch = async {
            tokio::select! {
                biased;
                () = self.state.wait_until(LeaderState::has_finished_joining) => {}
                why = shut_out => self.note_shut_out(&why),
            }
        };
        let serve =
            sheaf_net::serve(&self.context.host, listener, service.clone(), NO_SILENCE_LIMIT);
        tokio::join!(biased; serve, watch).0
    }

    /// Accepts ranks while the job joins, and keeps their links for as long as the leader lasts.
    /// The listener is closed after joining, which frees its name for the job's next run.
    async fn admit_ranks(&self, mut listener: Box<dyn Listener>, service: &Service) -> Infallible {
        let (host, silence) = (&self.context.host, self.settings.link_silence());
        let (mut accepted, mut held) = (Vec::new(), FuturesUnordered::new());
        let mut shut_out = listener.shut_out(timeouts::shut_out(self.settings.silence)).fuse();
        loop {
            tokio::select! {
                biased;
                () = self.state.wait_until(LeaderState::has_finished_joining) => break,
                Some(()) = held.next() => {}
                why = &mut shut_out => self.note_shut_out(&why),
                pipe = listener.accept() => {
                    let link = Link::open(host, pipe, service.clone(), silence);
                    accepted.retain(|link: &Link| !link.is_closed());
                    accepted.push(link.clone());
                    held.push(self.hold_rank_link(link));
                }
            }
        }
        drop(listener);
        self.state.update(|state| state.has_freed_name = true);
        let is_stranger = |link: &&Link| self.state.read(|state| state.child_at(link).is_none());
        accepted.iter().filter(is_stranger).for_each(Link::close);
        while held.next().await.is_some() {}
        std::future::pending().await
    }

    /// Keeps a rank's link open, and reports the rank as lost when the link closes.
    fn hold_rank_link(&self, link: Link) -> impl Future<Output = ()> {
        link.clone().hold().map(move |error| {
            // If that was its last rank, the leader ends before it has told anyone why. The others
            // then report only what follows, such as a broken pipe.
            if let LinkError::Silent(_) = error {
                tracing::warn!("a rank on node {} counts as dead: {error}", self.node.name);
            }
            self.report_for(&link, |child| LeaderEvent::ChildLost(child, error.to_string()));
        })
    }

    fn note_shut_out(&self, why: &str) {
        let reason = format!("the leader of node {} is {why}", self.node.name);
        self.state.update(|state| state.shut_out = Some(reason.clone()));
        self.report(LeaderEvent::CannotContinue(reason));
    }
}

fn cannot_listen(settings: &Settings, error: &io::Error) -> SheafError {
    let is_bad_setting = error.kind() == io::ErrorKind::InvalidInput;
    let status = if is_bad_setting { Status::Invalid } else { Status::Unavailable };
    status.because(format!("node {} cannot listen: {error}", settings.node))
}
