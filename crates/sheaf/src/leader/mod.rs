//! A node's leader: its place in the job's tree, and what aggregators ask for its bytes.
//!
//! It runs inside the first rank to arrive on the node, and shares that rank's fate. If it dies,
//! application data has died with it, so nobody takes over: the rest only agree on the outcome.
//!
//! - [`assemble`]: finding a place in the tree.
//! - [`folder`]: finding the root through a shared folder.
//! - [`calls`]: gathering each call upward, passing its outcome downward, and noticing loss.
//! - [`neighbour`], [`reconnect`] and [`silence`]: staying in touch with the leaders next to it.
//! - [`census`]: counting who holds how much of each cell.
//! - [`exchange`]: serving piece lists and bytes.
//! - [`windows`]: serving bytes through shared memory.

mod assemble;
mod calls;
mod census;
mod exchange;
mod folder;
mod neighbour;
mod reconnect;
mod silence;
mod windows;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sheaf_catalog::JobFiles;
use sheaf_coordinator::Context;
use sheaf_core::listing::NodeLists;
use sheaf_core::message::job::{Node, PingLeader, PingRanks, Stale};
use sheaf_core::records::RunOutcomes;
use sheaf_core::summary::SummaryResult;
use sheaf_core::{Call, NodeId, Rank, RunId, SheafError, Status, timeouts};
use sheaf_net::{
    Budget, Incoming, Interface, JoinHandle, Link, Listener, Router, Service, Watched,
};

use self::assemble::Roll;
use self::census::Counted;
use self::folder::Meeting;
use self::neighbour::Neighbour;
use self::reconnect::NO_SILENCE_LIMIT;
use self::windows::Arenas;
use crate::Settings;

/// Stripes' worth of bytes that may be passing through a leader at a time.
const ROOM: usize = 16;

pub struct Leader {
    context: Context,
    settings: Settings,
    node: Node,
    /// Where other leaders reach this one.
    tree_address: String,
    /// Where they find the root, if the job saves to a folder.
    job_files: Option<JobFiles>,
    budget: Budget,
    arenas: Arc<Arenas>,
    state: Watched<State>,
}

#[derive(Default)]
struct State {
    /// Known once the leader has a seat, or has failed to get one.
    seat: Option<Result<(RunId, NodeId), SheafError>>,
    parent: Option<Neighbour>,
    children: Vec<Child>,
    /// Who has arrived, if this is the root.
    roll: Option<Roll>,
    meeting: Meeting,
    /// The ranks of this node, and their pieces.
    ranks: BTreeMap<Rank, Link>,
    lists: NodeLists,
    /// The last count of those.
    counted: Option<Arc<Counted>>,
    /// The call that is in progress, or else the next. Joining is call zero.
    call: Call,
    /// The last call that any rank is known to have entered.
    stirred: Call,
    /// What the children that have entered the call ask for.
    summary: Option<SummaryResult>,
    /// The last outcome, and whether the run is lost. Only ever a copy of what the catalog has.
    fate: RunOutcomes,
    /// Why no call can be completed, if a neighbour in the tree is gone.
    breach: Option<String>,
    /// Why the job cannot assemble, if this leader has had to turn ranks or nodes away for good.
    shut_out: Option<String>,
}

struct Child {
    subtree: Subtree,
    /// "rank 17" or "node n3".
    name: String,
    /// The last call that it has entered.
    entered: Call,
    presence: Presence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Presence {
    Here,
    Left,
    Vanished,
}

enum Subtree {
    /// A rank of this node. Its link is local, and breaks only if one of the two processes ends.
    Rank(Link),
    Leader(Neighbour),
}

impl Subtree {
    fn owns(&self, link: &Link) -> bool {
        match self {
            Self::Rank(own) => own == link,
            Self::Leader(leader) => leader.owns(link),
        }
    }

    fn leader(&self) -> Option<&Neighbour> {
        if let Self::Leader(leader) = self { Some(leader) } else { None }
    }
}

impl State {
    fn adopt(&mut self, subtree: Subtree, name: String) {
        let (entered, presence) = (Call(0), Presence::Here);
        self.children.push(Child { subtree, name, entered, presence });
    }

    fn child(&mut self, link: &Link) -> Option<&mut Child> {
        self.children.iter_mut().find(|child| child.subtree.owns(link))
    }

    /// Notes that a child will make no more calls.
    fn part_from(&mut self, is_it: impl Fn(&Subtree) -> bool, presence: Presence, story: &str) {
        let child = self.children.iter_mut().find(|child| is_it(&child.subtree));
        let Some(child) = child.filter(|child| child.presence == Presence::Here) else { return };
        child.presence = presence;
        let breach = format!("{} {story}", child.name);
        self.breach.get_or_insert(breach);
    }

    fn leaders_below(&self) -> Vec<Neighbour> {
        self.children.iter().filter_map(|child| child.subtree.leader()).cloned().collect()
    }

    /// The leaders below this one, and the one above.
    fn leaders(&self) -> Vec<Neighbour> {
        self.leaders_below().into_iter().chain(self.parent.clone()).collect()
    }

    fn is_assembled(&self) -> bool {
        self.fate != RunOutcomes::default() || matches!(self.seat, Some(Err(_)))
    }
}

impl Leader {
    /// Starts to lead the ranks that connect to `local`. The task ends when all below have left.
    pub fn start(
        context: &Context,
        settings: &Settings,
        local: Box<dyn Listener>,
    ) -> Result<JoinHandle<()>, SheafError> {
        let host = context.host.widened();
        let is_alone = settings.size == 1 && context.folder.is_some();
        let interface = settings.interface.clone().or(is_alone.then(Interface::loopback));
        let host = host.for_leader(interface).unwrap_or(host);
        let listen = || host.listen_anywhere().map_err(|error| cannot_listen(settings, &error));
        let (for_leaders, for_aggregators) = (listen()?, listen()?);
        let room = ROOM * context.cluster.stripe as usize;
        sheaf_net::retain_buffers(room);
        let leader = Arc::new(Self {
            context: Context::new(&host, context.cluster.clone(), context.ledger.with_fallback()),
            settings: settings.clone(),
            node: Node {
                name: settings.node.clone(),
                address: for_aggregators.address().to_string(),
            },
            tree_address: for_leaders.address().to_string(),
            job_files: JobFiles::of(&host, &settings.job),
            budget: Budget::new(room),
            arenas: Arc::new(Arenas::new(&host, &context.cluster, settings)),
            state: Watched::default(),
        });
        Ok(host.task(leader.run(local, for_leaders, for_aggregators)))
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
        tokio::select! {
            biased;
            () = self.lead() => {}
            () = self.admit_ranks(for_ranks) => {}
            never = self.admit_leaders(for_leaders) => match never {},
            never = exchange => match never {},
        }
    }

    fn tree_service(self: &Arc<Self>) -> Service {
        let router = Router::new(self.clone());
        let assembling = router.on(Self::greet).on(Self::enlist).on(Self::attach).on(Self::arrive);
        let calling = assembling.on(Self::describe).on(Self::enter).on(Self::stir).on(Self::survey);
        let watching = calling.on(Self::ping_subtree).on(Self::reattach).on(Self::renew);
        let watching = watching.on(|_, _: Incoming<PingLeader>| std::future::ready(()));
        watching.on(Self::mourn).on(Self::leave).build()
    }

    /// Takes connections from other leaders, for as long as this one lasts.
    async fn admit_leaders(self: &Arc<Self>, listener: Box<dyn Listener>) -> Infallible {
        let shut_out = listener.shut_out(timeouts::shut_out(self.settings.silence));
        let watch = async {
            tokio::select! {
                biased;
                () = self.state.wait_until(State::is_assembled) => {}
                why = shut_out => self.note_shut_out(&why),
            }
        };
        let (host, service) = (&self.context.host, self.tree_service());
        tokio::join!(biased; sheaf_net::serve(host, listener, service, NO_SILENCE_LIMIT), watch).0
    }

    /// Takes ranks while the job assembles, and keeps their links for as long as the leader lasts.
    /// The listener is closed after that, which frees its name for the job's next run.
    async fn admit_ranks(self: &Arc<Self>, mut listener: Box<dyn Listener>) {
        let (host, silence) = (&self.context.host, self.settings.link_silence());
        let (service, mut links) = (self.tree_service(), FuturesUnordered::new());
        let mut accepted = Vec::new();
        let mut shut_out = listener.shut_out(timeouts::shut_out(self.settings.silence)).fuse();
        loop {
            tokio::select! {
                biased;
                () = self.state.wait_until(State::is_assembled) => break,
                Some(()) = links.next() => {}
                why = &mut shut_out => self.note_shut_out(&why),
                pipe = listener.accept() => {
                    let link = Link::open(host, pipe, service.clone(), silence);
                    accepted.retain(|link: &Link| !link.is_closed());
                    accepted.push(link.clone());
                    links.push(self.mind(link));
                }
            }
        }
        drop(listener);
        let is_stranger = |link: &&Link| self.state.update(|state| state.child(link).is_none());
        accepted.iter().filter(is_stranger).for_each(Link::close);
        while links.next().await.is_some() {}
        std::future::pending().await
    }

    fn note_shut_out(&self, why: &str) {
        let reason = format!("the leader of node {} is {why}", self.node.name);
        self.state.update(|state| {
            state.breach.get_or_insert(reason.clone());
            state.shut_out = Some(reason);
        });
    }

    /// Keeps a link open, and notes the loss of its child when it closes.
    fn mind(&self, link: Link) -> impl Future<Output = ()> {
        let closed = link.clone().hold();
        async move {
            let story = format!("was lost: {}", closed.await);
            let is_it = |child: &Subtree| child.owns(&link);
            self.state.update(|state| state.part_from(is_it, Presence::Vanished, &story));
        }
    }
}

fn cannot_listen(settings: &Settings, error: &io::Error) -> SheafError {
    let is_bad_setting = error.kind() == io::ErrorKind::InvalidInput;
    let status = if is_bad_setting { Status::Invalid } else { Status::Unavailable };
    status.because(format!("node {} cannot listen: {error}", settings.node))
}

async fn ping_all(links: Vec<Link>) -> Result<(), Stale> {
    let ping = async |link: &Link| link.call(&PingRanks).await.unwrap_or(Err(Stale));
    try_join_all(links.iter().map(ping)).await.map(drop)
}

/// Within the tree a request fails only if a neighbour is lost. That breach ends the call by
/// itself, so whoever made the request just waits to be dropped.
async fn unless_breached<T, E>(result: Result<T, E>) -> T {
    match result {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
