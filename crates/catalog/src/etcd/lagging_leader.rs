//! Having a leader hand over when it loses packets.
//!
//! Enough of its heartbeats get through for it to stay the leader, and every call to the catalog then
//! waits for retransmissions. So a follower asks both other members how they are, several times a
//! second. If the leader keeps lagging while the other follower never does, a follower takes over.
//!
//! - A follower whose own link is bad finds that both lag, and does nothing. So does one in a cluster
//!   that is overloaded.
//! - Only one of the two followers watches. Two requests to hand over would cancel each other.

use std::convert::Infallible;

use futures::future::{join, join_all};
use sheaf_core::timeouts;

use super::channel::Channel;
use super::messages::{AskStatus, EtcdStatus, MoveLeader};
use super::startup_check::Others;

/// A leader must hand over if it has lagged in this many of the last eight rounds.
const LAGGING_ROUNDS: u32 = 3;
/// Connections to each member, which are used in turn. One that has lost several packets in a row is
/// silent for seconds, so the request to hand over is sent on all.
const CONNECTIONS: usize = 3;
/// After so many rounds without an answer, a member is dialled again. It may have lost power.
const ROUNDS_TO_REDIAL: u32 = 32;

/// In which of the last eight rounds one member has lagged, a bit for each.
#[derive(Default, Clone, Copy)]
struct Lags {
    recent: u8,
    in_a_row: u32,
}

impl Lags {
    fn note(&mut self, has_answered: bool) {
        self.recent = self.recent << 1 | u8::from(!has_answered);
        self.in_a_row = if has_answered { 0 } else { self.in_a_row + 1 };
    }
}

/// Which of two members lags, if only one does.
fn sole_laggard(lags: [Lags; 2]) -> Option<usize> {
    (0..2).find(|it| lags[*it].recent.count_ones() >= LAGGING_ROUNDS && lags[1 - it].recent == 0)
}

/// Watches the leader on behalf of the member whose etcd is at `address`.
pub async fn replace_lagging_leaders(address: &str, others: &Others<'_>) -> Infallible {
    let Others { host, site, members } = others;
    let [first, second] = members[..] else { return std::future::pending().await };
    let own = Channel::new(host, site, address);
    let channels = [first, second]
        .map(|member| [(); CONNECTIONS].map(|()| Channel::new(host, site, &member.address)));
    let ask = async |channel: &Channel| {
        host.timeout(timeouts::ETCD_LAG, channel.call(&AskStatus {})).await?.ok()
    };
    let mut lags = [Lags::default(); 2];
    // The leader that was last asked to hand over, and how often in a row.
    let mut asked = (0, 0);
    let mut turn = 0;
    loop {
        turn = (turn + 1) % CONNECTIONS;
        let round = join_all(channels.iter().map(|member| ask(&member[turn])));
        let (theirs, ()) = join(round, host.sleep(timeouts::ETCD_LAG)).await;
        for ((lags, member), status) in lags.iter_mut().zip(&channels).zip(&theirs) {
            lags.note(status.is_some());
            if lags.in_a_row % ROUNDS_TO_REDIAL == ROUNDS_TO_REDIAL - 1 {
                member.iter().for_each(Channel::redial);
            }
        }
        let Some(laggard) = sole_laggard(lags) else { continue };
        let ours = ask(&own).await;
        let Some(Roles { leader, followers }) = roles(ours.as_ref(), theirs[1 - laggard].as_ref())
        else {
            continue;
        };
        let failures: u32 = if asked.0 == leader { asked.1 } else { 0 };
        asked = (leader, failures.saturating_add(1));
        // The leader's connection to one follower may be silent for seconds, so they take turns.
        let successor = followers[failures as usize % 2];
        let leader = &channels[laggard];
        tracing::warn!("etcd at {} leads and lags, so it is asked to hand over", leader[0].address);
        let request = MoveLeader { successor };
        let requests = leader.iter().map(|channel| channel.call(&request));
        host.timeout(timeouts::ETCD_HAND_OVER, join_all(requests)).await;
        // A leader takes no changes while it tries to hand over, so it must not do so all the time.
        if failures > 0 {
            host.sleep(timeouts::ETCD_LAG * 2u32.pow(failures.min(6))).await;
        }
    }
}

/// The members, by etcd's numbers.
struct Roles {
    leader: u64,
    /// The one that does not ask comes first, since the trouble may lie between the asker and the leader.
    followers: [u64; 2],
}

/// The roles, if this member and the `other` both follow the third, and it is for this one to ask.
fn roles(own: Option<&EtcdStatus>, other: Option<&EtcdStatus>) -> Option<Roles> {
    let (own, other) = own.zip(other)?;
    let follow_third = own.leader != 0 && own.leader == other.leader;
    let are_followers = !own.is_leader() && !other.is_leader();
    let followers = [other.member()?, own.member()?];
    (follow_third && are_followers && followers[0] < followers[1])
        .then_some(Roles { leader: own.leader, followers })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The laggard after rounds in which each member has answered (`.`) or lagged (`x`).
    fn laggard_after(rounds: [&str; 2]) -> Option<usize> {
        sole_laggard(rounds.map(|rounds| {
            let mut lags = Lags::default();
            rounds.chars().for_each(|round| lags.note(round == '.'));
            lags
        }))
    }

    #[test]
    fn only_a_member_that_keeps_lagging_beside_one_that_never_does_is_a_laggard() {
        assert_eq!(laggard_after(["......", "x..x.x"]), Some(1));
        assert_eq!(laggard_after(["xxx", "..."]), Some(0));
        assert_eq!(laggard_after(["xx......xx", ".........."]), None);
        assert_eq!(laggard_after(["xxxxxx", "..x..."]), None);
    }
}
