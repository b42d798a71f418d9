//! Keeping a link to each [`Neighbour`], and telling a broken connection from a dead process.
//!
//! A leader listens for as long as it lives. So a dial that is refused shows, as quickly as a
//! closed connection would, that the process is gone. But a firewall refuses dials too, and resets
//! connections that carry anything. So each end also holds a *lifeline* to the other: a connection
//! that carries nothing, and that only the other's kernel closes in good order. Until that happens, a
//! refusal counts as silence. Before there is a lifeline, the link must have been closed in that way.

use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionRefused, PermissionDenied, UnexpectedEof, Unsupported};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::message::job::{Attach, Reattach};
use sheaf_core::tree::{ChildId, LeaderEvent};
use sheaf_core::{RunId, timeouts};
use sheaf_net::{Address, Backoff, Incoming, Link, Service};

use super::neighbour::{Lifeline, Neighbour, NeighbourLost};
use super::state::{Leader, LeaderState};

/// A link between leaders never closes for silence, because [`super::silence`] decides when a
/// neighbour has been silent for too long.
pub const NO_SILENCE_LIMIT: Duration = Duration::MAX;
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);
/// No call waits for a lifeline, so one is dialled less eagerly than a link.
const LONGEST_LIFELINE_BACKOFF: Duration = Duration::from_secs(5);

/// Why a dial gave no link.
enum DialError {
    /// The neighbour is dead, or has given this leader up.
    Gone(String),
    /// The dial failed in a way that says nothing about the neighbour.
    Failed(String),
}

/// Calls its function when it is dropped.
struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Dials the neighbours of one leader.
pub(super) struct Dialler<'a> {
    pub leader: &'a Leader,
    pub run: RunId,
    /// Answers the requests that a neighbour sends over a link that this end has dialled.
    pub service: &'a Service,
}

impl Dialler<'_> {
    /// Attaches to the parent, if there is one, stays connected to it, and reports its loss.
    pub async fn keep_parent(&self, parent: Option<Neighbour>) -> Infallible {
        if let Some(parent) = parent {
            let NeighbourLost(why) = self.keep_connected(&parent).await;
            let reason = format!("node {} lost the leader above it: {why}", self.leader.node.name);
            self.leader.report(LeaderEvent::CannotContinue(reason));
        }
        std::future::pending().await
    }

    /// Stays connected to each child that is a leader, and reports the loss of any.
    pub async fn keep_children(&self) -> Infallible {
        let keep = async |id: ChildId, child: Neighbour| {
            let NeighbourLost(why) = self.keep_connected(&child).await;
            self.leader.report(LeaderEvent::ChildLost(id, why));
        };
        let (mut kept, mut count) = (FuturesUnordered::new(), 0);
        loop {
            let next = move |state: &mut LeaderState| {
                state.child_leaders().nth(count).map(|(id, child)| (id, child.clone()))
            };
            tokio::select! {
                biased;
                Some(()) = kept.next() => {}
                (id, child) = self.leader.state.wait_for(next) => {
                    kept.push(keep(id, child));
                    count += 1;
                }
            }
        }
    }

    /// Dials `neighbour` whenever it needs a link, until it is lost. Dropping this gives it up.
    async fn keep_connected(&self, neighbour: &Neighbour) -> NeighbourLost {
        let _lose = OnDrop(|| neighbour.lose("this leader has stopped".into()));
        let host = &self.leader.context.host;
        let redial = async {
            let mut backoff = Backoff::up_to(LONGEST_BACKOFF);
            loop {
                neighbour.needs_a_link().await;
                match self.dial_until_answered(neighbour).await {
                    Ok(()) => backoff = Backoff::up_to(LONGEST_BACKOFF),
                    Err(DialError::Gone(why)) => return neighbour.lose(why),
                    Err(DialError::Failed(why)) => neighbour.note_dial_error(why),
                }
                backoff.wait(host).await;
            }
        };
        tokio::select! {
            biased;
            lost = neighbour.lost() => lost,
            () = redial => neighbour.lost().await,
            never = self.keep_lifeline(neighbour) => match never {},
        }
    }

    async fn keep_lifeline(&self, neighbour: &Neighbour) -> Infallible {
        let host = &self.leader.context.host;
        let address = Address::Network(neighbour.address().to_owned());
        let mut backoff = Backoff::up_to(LONGEST_LIFELINE_BACKOFF);
        loop {
            // A process that is short of descriptors needs the link more.
            neighbour.has_a_link().await;
            if let Ok(mut lifeline) = host.dial(&address).await {
                neighbour.set_lifeline(Lifeline::Taken);
                let closed = lifeline.receiver.head().await;
                // A reset may come from a firewall, in answer to the kernel's own probe.
                if closed.is_err_and(|error| error.kind() == UnexpectedEof) {
                    neighbour.set_lifeline(Lifeline::Closed);
                }
            }
            backoff.wait(host).await;
        }
    }

    /// A dial may be slow, or may itself be stuck behind TCP's back-off. So the first dial is
    /// never abandoned, and fresh ones are tried beside it.
    async fn dial_until_answered(&self, neighbour: &Neighbour) -> Result<(), DialError> {
        let (host, timeout) =
            (&self.leader.context.host, timeouts::leader_redial(self.leader.settings.silence));
        let more_dials = async {
            host.sleep(timeout).await;
            loop {
                if let Some(result) = host.timeout(timeout, self.dial(neighbour)).await {
                    return result;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.dial(neighbour) => result,
            result = more_dials => result,
        }
    }

    async fn dial(&self, neighbour: &Neighbour) -> Result<(), DialError> {
        let (host, edge) = (&self.leader.context.host, neighbour.edge());
        let pipe = host.dial(&Address::Network(neighbour.address().to_owned())).await;
        let pipe = pipe.map_err(|error| {
            let has_ended = match error.kind() {
                ConnectionRefused => neighbour.has_hung_up(),
                // Some other program has the port now.
                PermissionDenied | Unsupported => neighbour.lifeline() != Lifeline::Taken,
                _ => false,
            };
            match has_ended {
                true => DialError::Gone(format!("its process has ended ({error})")),
                false => DialError::Failed(error.to_string()),
            }
        })?;
        let link = Link::open(host, pipe, self.service.clone(), NO_SILENCE_LIMIT);
        let _close_if_unused = OnDrop(|| neighbour.withdraw(&link));
        neighbour.propose(link.clone());
        let (answer, why_refused) = if neighbour.has_ever_had_a_link() {
            (link.call(&Reattach(edge)).await, "it has ended, or has given this node up")
        } else {
            let Leader { node, tree_address, .. } = self.leader;
            let (run, name, tree_address) = (self.run, node.name.clone(), tree_address.clone());
            (link.call(&Attach { run, edge, name, tree_address }).await, "it has finished joining")
        };
        let is_welcome = answer.map_err(|error| DialError::Failed(error.to_string()))?;
        let is_added = is_welcome && neighbour.add_link(link.clone());
        is_added.then_some(()).ok_or_else(|| DialError::Gone(why_refused.into()))
    }
}

impl Leader {
    pub(super) async fn on_attach(self: Arc<Self>, incoming: Incoming<Attach>) -> bool {
        let Incoming { request: Attach { run, edge, name, tree_address }, link, .. } = incoming;
        let is_ours = self.own_run().await == Ok(run);
        self.state.update(|state| match state.neighbour(edge) {
            Some(known) => known.add_link(link),
            None => {
                let child = Neighbour::new(edge, tree_address);
                is_ours && state.adopt_leader(&name, &child) && child.add_link(link)
            }
        })
    }

    pub(super) async fn on_reattach(self: Arc<Self>, incoming: Incoming<Reattach>) -> bool {
        let known = self.state.read(|state| state.neighbour(incoming.request.0));
        known.is_some_and(|known| known.add_link(incoming.link))
    }
}
