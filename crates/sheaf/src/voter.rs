//! A rank's part in each [poll](sheaf_core::tree::Poll). It is apart from the [`Member`](crate::Member),
//! which a save in the background has to itself.

use sheaf_coordinator::Context;
use sheaf_core::message::job::{Ballot, Vote};
use sheaf_core::tree::PollEnd;
use sheaf_core::{Rank, RunId, SheafError, Status};
use sheaf_net::Link;

pub struct Voter {
    context: Context,
    run: RunId,
    rank: Rank,
    leader: Link,
    next_poll: u64,
    /// Why the tree gives this rank no more results, once that is so.
    loss: Option<String>,
}

impl Voter {
    pub fn new(context: Context, run: RunId, rank: Rank, leader: Link) -> Self {
        Self { context, run, rank, leader, next_poll: 0, loss: None }
    }

    /// Waits for the votes of all ranks, and gives what they say together. Whether to stop is the same on
    /// all that survive, and so is an error.
    pub async fn vote(&mut self, ballot: Ballot) -> Result<Ballot, SheafError> {
        let poll = self.next_poll;
        // The ranks of a command all fail if one is lost, whichever tally each has come to. After a loss this rank
        // does not vote, so no other can have a result.
        let is_recorded = !matches!(ballot, Ballot::Tally(_)) && self.loss.is_none();
        let result = self.ask_leader(ballot).await;
        let to_confirm = PollEnd::to_confirm(&result);
        let last = match to_confirm {
            Some(_) => self.ask_leader(Ballot::GoOn).await,
            None => result.clone(),
        };
        let why = match (last, result) {
            (Ballot::Failed(why), _) => why,
            (_, Ballot::Refused(why)) => return Err(Status::Invalid.because(why)),
            (_, result) => return Ok(result),
        };
        let proposed = to_confirm.unwrap_or(PollEnd::Failed);
        self.loss = Some(why.clone());
        let end = match is_recorded {
            true => self.context.end_poll(self.run, poll, proposed).await,
            false => PollEnd::Failed,
        };
        match end {
            PollEnd::GoOn => Ok(Ballot::GoOn),
            PollEnd::Stop => Ok(Ballot::Stop),
            PollEnd::Refused => Err(Status::Invalid.because("a rank has given a bad argument")),
            PollEnd::Failed => Err(Status::PeerLost.because(why)),
        }
    }

    async fn ask_leader(&mut self, ballot: Ballot) -> Ballot {
        let vote = Vote { poll: self.next_poll, ballot };
        self.next_poll += 1;
        if let Some(why) = &self.loss {
            return Ballot::Failed(why.clone());
        }
        let answer = self.leader.call(&vote).await;
        answer.unwrap_or_else(|why| {
            Ballot::Failed(format!("rank {} lost its node's leader: {why}", self.rank))
        })
    }
}
