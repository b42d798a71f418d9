//! Whether a member that is starting may use its disk.
//!
//! Raft trusts every disk. A member that votes with an old one can elect a member that lags, and
//! the two will erase what the third had committed. A member cannot tell that its disk is old, so
//! it waits, without voting, until one of these rules lets it go on:
//!
//! 1. **The other two have a quorum.** They hold all that was committed. It starts anew.
//! 2. **All three are present, and one that is waiting has a shorter log.** It starts from its
//!    disk. The member that is furthest behind stays out, so the longest log is in the first
//!    election and wins it. While at most one disk is old or blank, that log holds all that was
//!    committed.
//!
//! No timeout lets a member go on. A member with a blank disk goes on only by the first rule, so
//! starting one is how an operator tells the others not to wait for a disk that is lost.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use serde::{Deserialize, Serialize};
use sheaf_core::cluster::CatalogMember;
use sheaf_core::requests;
use sheaf_core::timeouts;
use sheaf_net::os::Site;
use sheaf_net::{Backoff, Host, Incoming, Listener, Peer, Router};

use self::MemberState::{Away, Running, Waiting};
use super::channel::Channel;
use super::data::RaftPosition;

const EXPLAIN_EVERY: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// How far a waiting member's log goes. The member's number breaks ties.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStatus {
    pub position: RaftPosition,
    pub member: u16,
}

/// Asked at a member's peer address, where it listens until etcd takes over.
#[derive(Serialize, Deserialize)]
struct AskLogStatus;

requests! {
    99: AskLogStatus => LogStatus;
}

#[derive(PartialEq)]
enum MemberState {
    Away,
    Waiting(LogStatus),
    Running,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartMode {
    Anew,
    FromDisk,
}

pub struct StartupCheck<'a> {
    pub host: &'a Host,
    pub site: &'a Site,
    pub others: &'a [&'a CatalogMember],
    pub status: LogStatus,
}

impl StartupCheck<'_> {
    /// Waits until a rule applies, and meanwhile answers the other members' [`AskLogStatus`].
    pub async fn decide(&self, listener: Box<dyn Listener>) -> StartMode {
        let answer = |status: Arc<LogStatus>, _: Incoming<AskLogStatus>| async move { *status };
        let service = Router::new(Arc::new(self.status)).on(answer).build();
        let has_disk = self.status.position != RaftPosition::Blank;
        let quorums =
            self.others.iter().map(|other| Box::pin(self.until(|| self.has_quorum(other))));
        tokio::select! {
            biased;
            never = sheaf_net::serve(self.host, listener, service, timeouts::CATALOG_MEMBER_PROBE) => match never {},
            _ = select_all(quorums) => StartMode::Anew,
            () = self.until(|| self.is_ahead_of_another()), if has_disk => StartMode::FromDisk,
            never = self.explain_the_wait() => match never {},
        }
    }

    /// This member is not running, so any quorum is one without it.
    async fn has_quorum(&self, other: &CatalogMember) -> bool {
        Channel::new(self.host, self.site, &other.address).barrier().await.is_ok()
    }

    async fn is_ahead_of_another(&self) -> bool {
        let states = join_all(self.others.iter().map(|other| self.state_of(other))).await;
        let is_behind = |other: &_| matches!(other, Waiting(status) if *status < self.status);
        !states.contains(&Away) && states.iter().any(is_behind)
    }

    async fn state_of(&self, other: &CatalogMember) -> MemberState {
        let address = peer_address(other);
        if Channel::new(self.host, self.site, address).connects().await {
            return Running;
        }
        Peer::new(self.host, address, timeouts::CATALOG_MEMBER_PROBE)
            .call(&AskLogStatus)
            .await
            .map_or(Away, Waiting)
    }

    async fn explain_the_wait(&self) -> Infallible {
        loop {
            self.host.sleep(EXPLAIN_EVERY).await;
            tracing::warn!(
                "the other members have no quorum, so this one waits until both are present. \
                 If one is lost for good, start it with an empty folder. \
                 If both are running, restart one of them"
            );
        }
    }

    async fn until<F: Future<Output = bool>>(&self, holds: impl Fn() -> F) {
        let mut backoff = Backoff::up_to(LONGEST_PAUSE);
        while self.host.timeout(timeouts::CATALOG_MEMBER_PROBE, holds()).await != Some(true) {
            backoff.wait(self.host).await;
        }
    }
}

pub fn peer_address(member: &CatalogMember) -> &str {
    member.peer_address.as_deref().expect("the cluster file was checked")
}
