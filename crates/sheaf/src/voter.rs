//! A rank's part in each [poll](sheaf_core::tree::Poll). It is apart from the [`Member`](crate::Member),
//! which a save in the background has to itself.

use sheaf_core::message::job::{Ballot, Vote};
use sheaf_core::{Rank, SheafError, Status};
use sheaf_net::Link;

pub struct Voter {
    rank: Rank,
    leader: Link,
    next_poll: u64,
}

impl Voter {
    pub fn new(rank: Rank, leader: Link) -> Self {
        Self { rank, leader, next_poll: 0 }
    }

    /// Waits for the votes of all ranks, and gives what they say together.
    pub async fn vote(&mut self, ballot: Ballot) -> Result<Ballot, SheafError> {
        let vote = Vote { poll: self.next_poll, ballot };
        self.next_poll += 1;
        let lost =
            |error| Ballot::Failed(format!("rank {} lost its node's leader: {error}", self.rank));
        match self.leader.call(&vote).await.unwrap_or_else(lost) {
            Ballot::Refused(why) => Err(Status::Invalid.because(why)),
            Ballot::Failed(why) => Err(Status::PeerLost.because(why)),
            result => Ok(result),
        }
    }
}
