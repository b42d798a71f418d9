//! Whether a member that is starting may use its disk.
//!
//! It waits, without voting, until one of these lets it go on:
//!
//! 1. **The other two have a quorum.** It starts anew, in their incarnation.
//! 2. **It is ahead in the [best pair](sheaf_core::etcd_start) of the waiting members.** It draws an
//!    incarnation, and invites the other. If the third is absent it first waits a while, which may
//!    save a recovery. No safety rests on that wait.
//! 3. **It is invited.** It is told whether it may keep its disk.
//!
//! A member goes on in only one of these ways. If its partner does not, it is left without a
//! leader, and [comes back here](super::supervise).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use serde::{Deserialize, Serialize};
use sheaf_core::cluster::CatalogMember;
use sheaf_core::etcd_start::{MemberDisk, Pair, best_pair};
use sheaf_core::requests;
use sheaf_core::timeouts;
use sheaf_net::os::Site;
use sheaf_net::{Backoff, Host, Incoming, Listener, Peer, Router, Watched};

use super::channel::Channel;

const EXPLAIN_EVERY: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// A member that waits to start.
#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {
    disk: MemberDisk,
    /// Tells this wait from any other, in which the member may have another disk.
    nonce: u64,
}

/// Asked at a member's peer address, where it listens until etcd takes over.
#[derive(Serialize, Deserialize)]
struct AskWaiting;

/// Has the member start, if it is still in the wait with this `nonce`.
#[derive(Serialize, Deserialize)]
struct Invite {
    nonce: u64,
    incarnation: u64,
    keeps_disk: bool,
}

requests! {
    99: AskWaiting => Waiting;
    101: Invite => ();
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartMode {
    Anew,
    FromDisk {
        incarnation: u64,
    },
    /// Blank, but under the identity that its partner's disk knows it by, since the partner alone
    /// cannot change the membership. That is safe only because the incarnation is new: in it, the
    /// member has promised nothing.
    FromPartner {
        incarnation: u64,
    },
}

/// The two other members, as one member reaches them.
pub struct Others<'a> {
    pub host: &'a Host,
    pub site: &'a Site,
    pub members: Vec<&'a CatalogMember>,
}

/// What a waiting member serves.
struct Desk {
    waiting: Waiting,
    invitation: Watched<Option<StartMode>>,
}

impl Desk {
    async fn describe(self: Arc<Self>, _: Incoming<AskWaiting>) -> Waiting {
        self.waiting.clone()
    }

    async fn accept(self: Arc<Self>, invite: Incoming<Invite>) {
        let Invite { nonce, incarnation, keeps_disk } = invite.request;
        let mode = match keeps_disk {
            true => StartMode::FromDisk { incarnation },
            false => StartMode::FromPartner { incarnation },
        };
        if nonce == self.waiting.nonce {
            self.invitation.update(|invitation| *invitation = Some(mode));
        }
    }
}

impl Others<'_> {
    /// Waits until the member with this `disk` may start, and meanwhile answers the others.
    pub async fn decide(&self, disk: MemberDisk, listener: Box<dyn Listener>) -> StartMode {
        let waiting = Waiting { disk, nonce: self.host.random() };
        let desk = Arc::new(Desk { waiting, invitation: Watched::new(None) });
        let service = Router::new(desk.clone()).on(Desk::describe).on(Desk::accept).build();
        let serve = sheaf_net::serve(self.host, listener, service, timeouts::CATALOG_MEMBER_PROBE);
        let quorums = self.members.iter().map(|other| Box::pin(self.until_quorum(other)));
        tokio::select! {
            biased;
            never = serve => match never {},
            _ = select_all(quorums) => StartMode::Anew,
            mode = desk.invitation.wait_for(|invitation| *invitation) => mode,
            incarnation = self.invite_partner(&desk.waiting.disk) => {
                StartMode::FromDisk { incarnation }
            }
            never = self.explain_the_wait() => match never {},
        }
    }

    /// Those that are waiting to start.
    pub async fn waiting(&self) -> Vec<Waiting> {
        let ask = async |other| {
            let limit = timeouts::CATALOG_MEMBER_PROBE;
            self.host.timeout(limit, self.peer(other).call(&AskWaiting)).await?.ok()
        };
        join_all(self.members.iter().copied().map(ask)).await.into_iter().flatten().collect()
    }

    fn peer(&self, other: &CatalogMember) -> Peer {
        Peer::new(self.host, peer_address(other), timeouts::CATALOG_MEMBER_PROBE)
    }

    /// This member is not running, so any quorum is one without it.
    async fn until_quorum(&self, other: &CatalogMember) {
        let mut backoff = Backoff::up_to(LONGEST_PAUSE);
        loop {
            let channel = Channel::new(self.host, self.site, &other.address);
            let answer = self.host.timeout(timeouts::CATALOG_MEMBER_PROBE, channel.barrier()).await;
            if let Some(Ok(_)) = answer {
                return;
            }
            backoff.wait(self.host).await;
        }
    }

    /// Gives the incarnation to which this member has invited another.
    async fn invite_partner(&self, own: &MemberDisk) -> u64 {
        let (Waiting { disk, nonce }, pair) = self.find_partner(own).await;
        let partner = self.members.iter().find(|other| other.id == disk.member);
        let incarnation = self.host.random();
        if let Some(partner) = partner {
            let invite = Invite { nonce, incarnation, keeps_disk: pair.keeps_both };
            // An error says nothing: a partner that accepts stops answering at once.
            self.host
                .timeout(timeouts::CATALOG_MEMBER_PROBE, self.peer(partner).call(&invite))
                .await;
        }
        incarnation
    }

    async fn find_partner(&self, own: &MemberDisk) -> (Waiting, Pair) {
        let mut backoff = Backoff::up_to(LONGEST_PAUSE);
        let mut first_seen = None;
        loop {
            let asked = self.host.now();
            let waiting = self.waiting().await;
            let are_all_present = waiting.len() == self.members.len();
            let disks = Vec::from_iter(waiting.iter().map(|other| &other.disk).chain([own]));
            let pair = best_pair(&disks).filter(|pair| pair.ahead == own.member);
            let is_partner = |other: &Waiting| pair.is_some_and(|p| p.behind == other.disk.member);
            if let Some(found) = waiting.into_iter().find(is_partner).zip(pair) {
                let waited = asked.saturating_sub(*first_seen.get_or_insert(asked));
                if are_all_present || waited >= timeouts::ETCD_THIRD_MEMBER {
                    return found;
                }
            } else {
                first_seen = None;
            }
            backoff.wait(self.host).await;
        }
    }

    async fn explain_the_wait(&self) -> Infallible {
        loop {
            self.host.sleep(EXPLAIN_EVERY).await;
            tracing::warn!(
                "the other members have no quorum, and it takes two members that have their data \
                 to start one. Start the others. If no such two are left, start all three with \
                 empty folders and --format, and run `sheaf recover`"
            );
        }
    }
}

pub fn peer_address(member: &CatalogMember) -> &str {
    member.peer_address.as_deref().expect("the cluster file was checked")
}
