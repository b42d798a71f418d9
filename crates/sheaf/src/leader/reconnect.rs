//! Keeping a link to each [`Neighbour`], and telling a broken connection from a dead process.
//!
//! A leader listens for as long as it lives. So a dial that is refused shows, as quickly as a closed
//! connection would, that the process is gone.

use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionRefused, PermissionDenied, Unsupported};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::message::job::{Attach, EdgeId, Reattach};
use sheaf_core::{Call, RunId};
use sheaf_net::{Address, Backoff, Incoming, Link};

use super::neighbour::{Lost, Neighbour};
use super::{Leader, Presence, State, Subtree};

/// A link between leaders never closes for silence, since [`super::silence`] judges that.
pub const NO_SILENCE_LIMIT: Duration = Duration::MAX;
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);

/// Why a dial gave no link.
enum DialError {
    /// The neighbour is dead, or has given this leader up.
    Gone(String),
    /// Nothing is known.
    Failed(String),
}

/// Calls its function when it is dropped.
struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl State {
    fn neighbour(&self, edge: EdgeId) -> Option<Neighbour> {
        self.leaders().into_iter().find(|neighbour| neighbour.edge() == edge)
    }
}

impl Leader {
    /// Keeps in touch with each child that is a leader, and notes the loss of any.
    pub(super) async fn keep_children(self: &Arc<Self>, run: RunId) -> Infallible {
        let keep = async |child: Neighbour| {
            let Lost(why) = self.keep_connected(run, &child).await;
            let story = format!("was lost: {why}");
            let is_it = |other: &Subtree| other.leader().is_some_and(|l| l.edge() == child.edge());
            self.state.update(|state| state.part_from(is_it, Presence::Vanished, &story));
        };
        let (mut kept, mut count) = (FuturesUnordered::new(), 0);
        loop {
            let next = move |state: &mut State| state.leaders_below().get(count).cloned();
            tokio::select! {
                biased;
                Some(()) = kept.next() => {}
                child = self.state.wait_for(next) => {
                    kept.push(keep(child));
                    count += 1;
                }
            }
        }
    }

    /// Dials `neighbour` whenever it needs a link, until it is lost. Dropping this loses it.
    pub(super) async fn keep_connected(
        self: &Arc<Self>,
        run: RunId,
        neighbour: &Neighbour,
    ) -> Lost {
        let _lose = OnDrop(|| neighbour.lose("this leader has stopped".into()));
        let host = &self.context.host;
        let redial = async {
            let mut backoff = Backoff::up_to(LONGEST_BACKOFF);
            loop {
                neighbour.needs_a_link().await;
                match self.dial_until_answered(run, neighbour).await {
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
        }
    }

    /// A dial may be slow, or may itself be stuck behind TCP's back-off. So the first is never
    /// given up, and fresh ones are tried beside it.
    async fn dial_until_answered(
        self: &Arc<Self>,
        run: RunId,
        neighbour: &Neighbour,
    ) -> Result<(), DialError> {
        let (host, patience) = (&self.context.host, self.settings.redial_after());
        let afresh = async {
            host.sleep(patience).await;
            loop {
                if let Some(result) = host.timeout(patience, self.dial(run, neighbour)).await {
                    return result;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.dial(run, neighbour) => result,
            result = afresh => result,
        }
    }

    async fn dial(self: &Arc<Self>, run: RunId, neighbour: &Neighbour) -> Result<(), DialError> {
        let (host, edge) = (&self.context.host, neighbour.edge());
        let pipe = host.dial(&Address::Network(neighbour.address().to_owned())).await;
        let pipe = pipe.map_err(|error| match error.kind() {
            // The last two mean that some other program has the port now.
            ConnectionRefused | PermissionDenied | Unsupported => {
                DialError::Gone(format!("its process has ended ({error})"))
            }
            _ => DialError::Failed(error.to_string()),
        })?;
        let link = Link::open(host, pipe, self.tree_service(), NO_SILENCE_LIMIT);
        let _close_if_unused = OnDrop(|| neighbour.withdraw(&link));
        neighbour.propose(link.clone());
        let (answer, refusal) = if neighbour.has_ever_had_a_link() {
            (link.call(&Reattach(edge)).await, "it has ended, or has given this node up")
        } else {
            let (name, tree_address) = (self.node.name.clone(), self.tree_address.clone());
            (link.call(&Attach { run, edge, name, tree_address }).await, "it has finished joining")
        };
        let is_welcome = answer.map_err(|error| DialError::Failed(error.to_string()))?;
        let is_added = is_welcome && neighbour.add_link(link.clone());
        is_added.then_some(()).ok_or_else(|| DialError::Gone(refusal.into()))
    }

    pub(super) async fn attach(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<Attach>,
    ) -> bool {
        let Attach { run, edge, name, tree_address } = request;
        let is_ours = self.own_run().await == Ok(run);
        self.state.update(|state| {
            if let Some(known) = state.neighbour(edge) {
                return known.add_link(link);
            }
            let is_welcome = is_ours && state.call == Call(0) && state.fate.lost.is_none();
            if is_welcome {
                let child = Neighbour::new(edge, tree_address);
                child.add_link(link);
                state.adopt(Subtree::Leader(child), format!("node {name}"));
            }
            is_welcome
        })
    }

    pub(super) async fn reattach(
        self: Arc<Self>,
        Incoming { request: Reattach(edge), link, .. }: Incoming<Reattach>,
    ) -> bool {
        self.state.read(|state| state.neighbour(edge)).is_some_and(|known| known.add_link(link))
    }
}
