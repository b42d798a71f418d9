//! Which servers the next round writes nothing to. This decides only where stripes lie, and never
//! whether they count as durable.

use std::collections::BTreeSet;

use super::UnconfirmedParts;
use crate::message::server::ServerError;
use crate::{AttemptId, Cluster, ServerId};

/// What the cluster file and the rounds so far have shown about the servers.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct ServerStates {
    listed: BTreeSet<ServerId>,
    retired: BTreeSet<ServerId>,
    /// Servers that are up, and have failed to make a new part durable in one round.
    failed_once: BTreeSet<ServerId>,
    /// Servers that have done so in two rounds, or that the cluster file does not list.
    failing: BTreeSet<ServerId>,
    /// Servers whose answer was overtaken by a rebuild, or not waited for.
    late: BTreeSet<ServerId>,
    /// Whether a round has failed while it did without those.
    needs_late: bool,
}

impl ServerStates {
    pub fn of(cluster: &Cluster) -> Self {
        let servers = || cluster.servers.iter();
        Self {
            listed: servers().map(|server| server.id).collect(),
            retired: servers().filter(|server| server.retired).map(|server| server.id).collect(),
            ..Self::default()
        }
    }

    pub fn is_retired(&self, server: ServerId) -> bool {
        self.retired.contains(&server)
    }

    pub fn to_avoid(&self) -> BTreeSet<ServerId> {
        &self.failing | &self.late
    }

    pub fn only_late(&self) -> BTreeSet<ServerId> {
        &self.late - &self.failing
    }

    pub fn note_late(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.late.extend(servers);
    }

    /// A late server may well be in order, so it is used again as soon as anything else goes wrong.
    pub fn forget_late(&mut self) {
        self.late.clear();
    }

    /// Notes that a round has failed as a whole, perhaps for want of the late servers.
    pub fn note_failed_round(&mut self) {
        self.needs_late |= !self.late.is_empty();
        self.forget_late();
    }

    /// Whether a late answer is worth overtaking. If the rest cannot do without its server, every
    /// round would give that server up and then fail, until the save was refused.
    pub fn may_do_without_late(&self) -> bool {
        !self.needs_late
    }

    /// Notes which servers lack parts that `attempt` wrote.
    ///
    /// A part that is only missing shows that its server has restarted, and that server is as good
    /// as any. One that is `down` is avoided anyway while that lasts. An aggregator's cluster file
    /// may list a server that this one does not, and such a server can never be asked to confirm.
    pub fn note_lacking(
        &mut self,
        attempt: AttemptId,
        lacking: &UnconfirmedParts,
        down: &BTreeSet<ServerId>,
    ) {
        let has_failed = |server: &ServerId, error: &Option<ServerError>| match error {
            Some(error) => *error != ServerError::Missing,
            None => !self.listed.contains(server) || !down.contains(server),
        };
        let failed: BTreeSet<_> = (lacking.iter())
            .filter(|((server, object), error)| {
                object.attempt == attempt && has_failed(server, error)
            })
            .map(|((server, _), _)| *server)
            .collect();
        for server in failed {
            if !self.listed.contains(&server) || !self.failed_once.insert(server) {
                self.failing.insert(server);
            }
        }
    }
}
