//! Another leader, next to this one in the tree.
//!
//! A neighbour outlasts its connections. Either end dials again when it has none, or hears nothing
//! on the one that it has, and a request is sent again until it is answered. So every request
//! between leaders must be safe to repeat.
//!
//! A neighbour is *lost*, for good, when its address refuses connections, when whoever answers there
//! does not know it, or when it has been [silent](super::silence) for too long.

use std::sync::Arc;

use sheaf_core::message::Request;
use sheaf_core::message::job::EdgeId;
use sheaf_net::{Link, Watched};

/// If both ends dial at once they may disagree on which link is the newer, so each keeps both.
const LINKS_KEPT: usize = 2;
/// A request that breaks every link, as one whose handler panics does, must not go on for ever.
const MAX_BREAKS: u32 = 256;

/// Why a neighbour is lost.
#[derive(Debug, Clone)]
pub struct Lost(pub String);

/// A handle to a neighbour.
#[derive(Clone)]
pub struct Neighbour(Arc<Shared>);

struct Shared {
    edge: EdgeId,
    address: String,
    state: Watched<State>,
}

#[derive(Default)]
struct State {
    /// The links that both ends have agreed to use. Requests go on the last one that is open.
    links: Vec<Link>,
    /// Those that this end is proposing. The other may use one before its agreement has arrived.
    dialled: Vec<Link>,
    /// How many links have been added.
    added: u64,
    /// Whether to dial although a link is open.
    is_doubted: bool,
    /// Why the last dial failed, unless a link has been added since.
    dial_error: Option<String>,
    lost: Option<Lost>,
}

impl State {
    fn link(&self) -> Option<Link> {
        self.links.iter().rfind(|link| !link.is_closed()).cloned()
    }
}

impl Neighbour {
    /// The leader that listens at `address`, with no link to it yet.
    pub fn new(edge: EdgeId, address: String) -> Self {
        Self(Arc::new(Shared { edge, address, state: Watched::default() }))
    }

    pub fn edge(&self) -> EdgeId {
        self.0.edge
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Asks, as often as it takes, and waits for the reply.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, Lost> {
        let usable = |state: &mut State| match &state.lost {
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
        self.0.state.read(State::link)
    }

    /// Whether a request that came over `link` is from this neighbour.
    pub fn owns(&self, link: &Link) -> bool {
        self.0.state.read(|state| state.links.contains(link) || state.dialled.contains(link))
    }

    /// Notes a link that this end has dialled, before it asks the other end to use it.
    pub fn propose(&self, link: Link) {
        self.0.state.update(|state| state.dialled.push(link));
    }

    /// Ends such a proposal, and closes the link unless it has been added.
    pub fn withdraw(&self, link: &Link) {
        self.0.state.update(|state| {
            state.dialled.retain(|other| other != link);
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

    /// Moves all requests to `link`. Says whether it did, which it does not once it is lost.
    pub fn add_link(&self, link: Link) -> bool {
        self.0.state.update(|state| {
            if state.lost.is_some() {
                return false;
            }
            state.links.retain(|link| !link.is_closed());
            state.links.push(link);
            let excess = state.links.len().saturating_sub(LINKS_KEPT);
            state.links.drain(..excess).for_each(|old| old.close());
            (state.added, state.is_doubted, state.dial_error) = (state.added + 1, false, None);
            true
        })
    }

    /// A value that changes whenever anything is heard from the neighbour.
    pub fn signs_of_life(&self) -> (u64, u64) {
        self.0.state.read(|state| (state.added, state.links.iter().map(Link::received).sum()))
    }

    pub fn has_ever_had_a_link(&self) -> bool {
        self.0.state.read(|state| state.added > 0)
    }

    /// Says whether the open link may be stuck.
    pub fn doubt(&self, is_doubted: bool) {
        if self.0.state.read(|state| state.is_doubted != is_doubted) {
            self.0.state.update(|state| state.is_doubted = is_doubted);
        }
    }

    /// Waits until there is no link, or only one that may be stuck.
    pub async fn needs_a_link(&self) {
        while let Some(link) = self.link() {
            tokio::select! {
                biased;
                () = self.0.state.wait_until(|state| state.is_doubted) => return,
                _ = link.closed() => {}
            }
        }
    }

    /// Gives the neighbour up. It learns that when it next dials.
    pub fn lose(&self, reason: String) {
        self.0.state.update(|state| {
            state.lost.get_or_insert(Lost(reason));
            state.links.drain(..).chain(state.dialled.drain(..)).for_each(|link| link.close());
        });
    }

    pub fn is_lost(&self) -> bool {
        self.0.state.read(|state| state.lost.is_some())
    }

    pub async fn lost(&self) -> Lost {
        self.0.state.wait_for(|state| state.lost.clone()).await
    }
}
