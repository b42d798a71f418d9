//! Another leader, next to this one in the tree.
//!
//! A neighbour outlasts its connections. Either end dials again when it has none, or hears nothing
//! on the one that it has, and a request is sent again until it is answered. So every request
//! between leaders must be safe to repeat.
//!
//! A neighbour is *lost*, for good, when its [process has ended](super::reconnect), when the process at
//! its address does not know this leader, or when it has been [silent](super::silence) for too long.

use std::sync::Arc;

use sheaf_core::message::Request;
use sheaf_core::message::job::EdgeId;
use sheaf_core::tree::NeighbourStatus;
use sheaf_net::{Link, Watched};

/// If both ends dial at once they may disagree on which link is the newer, so each keeps both.
const LINKS_KEPT: usize = 2;
/// A request that breaks every link, as one whose handler panics does, must not go on for ever.
const MAX_BREAKS: u32 = 256;

/// Why a neighbour is lost.
#[derive(Debug, Clone)]
pub struct NeighbourLost(pub String);

/// A handle to a neighbour.
#[derive(Clone)]
pub struct Neighbour(Arc<NeighbourInner>);

struct NeighbourInner {
    edge: EdgeId,
    address: String,
    state: Watched<Connections>,
}

/// What has become of the latest [lifeline](super::reconnect) to a neighbour.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Lifeline {
    /// No dial for one has succeeded.
    #[default]
    NotYet,
    /// The neighbour has taken it, and has not closed it.
    Taken,
    /// The neighbour has closed it in good order.
    Closed,
}

#[derive(Default)]
struct Connections {
    /// The links that both ends have agreed to use. Requests go on the last one that is open.
    links: Vec<Link>,
    /// The links that this end has dialled and asked the other end to use. The other end may send
    /// requests over one before its agreement has arrived here.
    proposed: Vec<Link>,
    /// How many links have been added.
    added: u64,
    /// Whether to dial although a link is open, because that link may be stuck.
    needs_redial: bool,
    /// Why the last dial failed, unless a link has been added since.
    dial_error: Option<String>,
    lifeline: Lifeline,
    lost: Option<NeighbourLost>,
}

impl Connections {
    fn link(&self) -> Option<Link> {
        self.links.iter().rfind(|link| !link.is_closed()).cloned()
    }
}

impl Neighbour {
    /// The leader that listens at `address`, with no link to it yet.
    pub fn new(edge: EdgeId, address: String) -> Self {
        Self(Arc::new(NeighbourInner { edge, address, state: Watched::default() }))
    }

    pub fn edge(&self) -> EdgeId {
        self.0.edge
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Sends `request`, again over each new link, until it is answered or the neighbour is lost.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, NeighbourLost> {
        let usable = |state: &mut Connections| match &state.lost {
            Some(lost) => Some(Err(lost.clone())),
            None => state.link().map(|link| Ok((link, state.added))),
        };
        let mut breaks = 0;
        loop {
            let (link, added) = self.0.state.wait_for(usable).await?;
            let error = tokio::select! {
                biased;
                reply = link.call(request) => match reply {
                    Ok(reply) => return Ok(reply),
                    Err(error) => error,
                },
                () = self.0.state.wait_until(|state| state.added > added) => continue,
            };
            breaks += 1;
            if breaks == MAX_BREAKS {
                self.lose(format!("its connection broke {breaks} times: {error}"));
            }
        }
    }

    /// The link that requests go on now.
    pub fn link(&self) -> Option<Link> {
        self.0.state.read(Connections::link)
    }

    /// Whether a request that came over `link` is from this neighbour.
    pub fn owns(&self, link: &Link) -> bool {
        self.0.state.read(|state| state.links.contains(link) || state.proposed.contains(link))
    }

    /// Notes a link that this end has dialled, before it asks the other end to use it.
    pub fn propose(&self, link: Link) {
        self.0.state.update(|state| state.proposed.push(link));
    }

    /// Ends such a proposal, and closes the link unless it has been added.
    pub fn withdraw(&self, link: &Link) {
        self.0.state.update(|state| {
            state.proposed.retain(|other| other != link);
            if !state.links.contains(link) {
                link.close();
            }
        });
    }

    pub fn note_dial_error(&self, why: String) {
        self.0.state.update(|state| state.dial_error = Some(why));
    }

    pub fn dial_error(&self) -> Option<String> {
        self.0.state.read(|state| state.dial_error.clone())
    }

    /// Moves all requests to `link`. Returns false, and does nothing, if the neighbour is lost.
    pub fn add_link(&self, link: Link) -> bool {
        self.0.state.update(|state| {
            if state.lost.is_some() {
                return false;
            }
            state.links.retain(|link| !link.is_closed());
            state.links.push(link);
            let excess = state.links.len().saturating_sub(LINKS_KEPT);
            state.links.drain(..excess).for_each(|old| old.close());
            (state.added, state.needs_redial, state.dial_error) = (state.added + 1, false, None);
            true
        })
    }

    /// What the [watch on silence](super::silence) needs to know.
    pub fn status(&self) -> NeighbourStatus {
        self.0.state.read(|state| NeighbourStatus {
            edge: self.0.edge,
            signs_of_life: (state.added, state.links.iter().map(Link::received).sum()),
            has_link: state.link().is_some(),
        })
    }

    pub fn has_ever_had_a_link(&self) -> bool {
        self.0.state.read(|state| state.added > 0)
    }

    /// Waits until a link is open.
    pub async fn has_a_link(&self) {
        self.0.state.wait_until(|state| state.link().is_some()).await;
    }

    pub fn lifeline(&self) -> Lifeline {
        self.0.state.read(|state| state.lifeline)
    }

    pub fn set_lifeline(&self, lifeline: Lifeline) {
        self.0.state.update(|state| state.lifeline = lifeline);
    }

    /// Whether it has closed its lifeline in good order or, before there was any, its link.
    pub fn has_hung_up(&self) -> bool {
        self.0.state.read(|state| match state.lifeline {
            Lifeline::NotYet => state.links.last().is_some_and(Link::was_hung_up),
            lifeline => lifeline == Lifeline::Closed,
        })
    }

    /// Sets whether to dial although a link is open.
    pub fn set_needs_redial(&self, needs_redial: bool) {
        if self.0.state.read(|state| state.needs_redial != needs_redial) {
            self.0.state.update(|state| state.needs_redial = needs_redial);
        }
    }

    /// Waits until there is no link, or only one that may be stuck.
    pub async fn needs_a_link(&self) {
        while let Some(link) = self.link() {
            tokio::select! {
                biased;
                () = self.0.state.wait_until(|state| state.needs_redial) => return,
                _ = link.closed() => {}
            }
        }
    }

    /// Gives the neighbour up for good. The neighbour learns this when it next dials.
    pub fn lose(&self, reason: String) {
        self.0.state.update(|state| {
            state.lost.get_or_insert(NeighbourLost(reason));
            state.links.drain(..).chain(state.proposed.drain(..)).for_each(|link| link.close());
        });
    }

    pub fn is_lost(&self) -> bool {
        self.0.state.read(|state| state.lost.is_some())
    }

    pub async fn lost(&self) -> NeighbourLost {
        self.0.state.wait_for(|state| state.lost.clone()).await
    }
}

/// The value of a request within the tree. Such a request fails only if a neighbour is lost, and
/// the protocol then abandons the call. So after a failure this only waits to be dropped.
pub async fn or_wait_forever<T, E>(result: Result<T, E>) -> T {
    match result {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
