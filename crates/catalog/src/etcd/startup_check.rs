//! Whether a member that is starting may use its disk.
//!
//! Raft trusts every disk. A member that votes with an old one can elect a member that lags, and
//! the two will erase what the third had committed. A member cannot tell that its disk is old, so
//! it waits, without voting, until one of these rules lets it go on:
//!
//! 1. **The other two have a quorum.** They hold all that was committed. It starts anew.
//! 2. **All three are present, and one that is waiting is behind it.** It starts from its disk. The
//!    member that is furthest behind stays out, so the longest log is in the first election and
//!    wins it. While at most one disk is old or blank, that log holds all that was committed.
//!
//! No length of time is a rule. A blank member goes on by the first alone, so starting one is how an
//! operator tells the others not to wait for a disk that is lost.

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

use self::Attendance::{Away, Running, Waiting};
use super::channel::Channel;
use super::data::Position;

const EXPLAIN_EVERY: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// A waiting member's place in the line. Its number settles ties.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    pub position: Position,
    pub member: u16,
}

/// Asked at a member's peer address, where it listens until etcd takes over.
#[derive(Serialize, Deserialize)]
struct RollCall;

requests! {
    99: RollCall => Standing;
}

#[derive(PartialEq)]
enum Attendance {
    Away,
    Waiting(Standing),
    Running,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Start {
    Anew,
    FromDisk,
}

pub struct StartupCheck<'a> {
    pub host: &'a Host,
    pub site: &'a Site,
    pub others: &'a [&'a CatalogMember],
    pub standing: Standing,
}

impl StartupCheck<'_> {
    /// Waits until a rule applies, and meanwhile answers the others' roll calls.
    pub async fn decide(&self, listener: Box<dyn Listener>) -> Start {
        let answer = |standing: Arc<Standing>, _: Incoming<RollCall>| async move { *standing };
        let service = Router::new(Arc::new(self.standing)).on(answer).build();
        let has_disk = self.standing.position != Position::Blank;
        let quorums =
            self.others.iter().map(|other| Box::pin(self.until(|| self.has_quorum(other))));
        tokio::select! {
            biased;
            never = sheaf_net::serve(self.host, listener, service, timeouts::CATALOG_MEMBER_PROBE) => match never {},
            _ = select_all(quorums) => Start::Anew,
            () = self.until(|| self.is_ahead_of_another()), if has_disk => Start::FromDisk,
            never = self.explain_the_wait() => match never {},
        }
    }

    /// This member is not running, so any quorum is one without it.
    async fn has_quorum(&self, other: &CatalogMember) -> bool {
        Channel::new(self.host, self.site, &other.address).barrier().await.is_ok()
    }

    async fn is_ahead_of_another(&self) -> bool {
        let roll = join_all(self.others.iter().map(|other| self.attendance(other))).await;
        let is_behind = |other: &_| matches!(other, Waiting(standing) if *standing < self.standing);
        !roll.contains(&Away) && roll.iter().any(is_behind)
    }

    async fn attendance(&self, other: &CatalogMember) -> Attendance {
        let address = peer_address(other);
        if Channel::new(self.host, self.site, address).connects().await {
            return Running;
        }
        Peer::new(self.host, address, timeouts::CATALOG_MEMBER_PROBE)
            .call(&RollCall)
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
