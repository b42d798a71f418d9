//! Whether a writer can afford to pass over slow servers.
//!
//! A group needs room on many servers at once, so the room that a few have beyond the rest is of no use in the
//! end. A writer thus goes by pace only while the room that *most* servers have holds all that is still to come.
//! See `journal/placing-by-room.md`.

use crate::AttemptId;
use crate::message::server::Room;

/// What is to come is raised by one part in so many, for indexes, trailers and short groups.
const OVERHEAD_SHARE: u64 = 16;
/// And by so many stripes for each server, since other writers have some on their way.
const STRIPES_UNDER_WAY: u64 = 2;

/// What an attempt expects to store.
#[derive(Debug, Clone, Copy)]
pub struct Demand {
    /// The attempt.
    pub attempt: AttemptId,
    /// Its bytes with their parity, and those of later saves that come before any room is freed.
    pub bytes: u64,
}

/// How the servers' room compares with what is still to come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slack {
    /// Every server is needed, however slow.
    Nothing,
    /// One server can be done without, if the others fill evenly.
    OneServer,
    /// Writers may go by pace.
    Ample,
}

/// The slack of so many `servers`, by a writer's `neighbours` among them. Each of those has last told of its
/// room to some attempt, or has not.
pub fn slack(
    neighbours: impl Iterator<Item = Option<(AttemptId, Room)>> + Clone,
    servers: usize,
    demand: Demand,
    stripe: u64,
) -> Slack {
    let count = neighbours.clone().count() as u64;
    let told = neighbours.flatten();
    let mut free = Vec::from_iter(told.clone().map(|(_, room)| room.free));
    free.sort_unstable();
    let Some(&median) = free.get(free.len() / 2) else { return Slack::Ample };
    // From here on, all amounts are those of a mean server.
    let usable: u64 = free.iter().map(|room| median.min(*room) / free.len() as u64).sum();
    let own = told.filter(|(attempt, _)| *attempt == demand.attempt);
    let filled: u64 = own.map(|(_, room)| room.filled / count).sum();
    let to_come = (demand.bytes / servers as u64).saturating_sub(filled);
    let spare = usable.saturating_sub(to_come);
    if spare < to_come / servers as u64 + stripe {
        Slack::Nothing
    } else if spare < to_come / OVERHEAD_SHARE + STRIPES_UNDER_WAY * stripe {
        Slack::OneServer
    } else {
        Slack::Ample
    }
}
