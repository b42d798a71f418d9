//! Sealing and confirming while servers restart.
//!
//! A server seals only what it took since it last started, because it cannot know how an earlier sync
//! ended. The coordinator can: it had the answer. So a part that has once been sealed needs only the
//! confirmation that follows every seal, and any boot can give that.
//!
//! One restart is often the first of many. So from then on an attempt seals what each task has written
//! as soon as the task ends, and waits a little for a server that is down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::Part;
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::ServerError;
use sheaf_core::numbers::Confirmers;
use sheaf_core::{Boot, Cluster, ServerId, timeouts};
use sheaf_store::Servers;

use crate::attempt::Attempt;
use crate::context::Context;

/// What one attempt has had sealed, and has seen of restarts. Clones share it.
#[derive(Clone, Default)]
pub struct Restarts(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    sealed: BTreeSet<Part>,
    /// The boot in which each server took the first part that a task has reported.
    first_boots: BTreeMap<ServerId, Boot>,
    restarted: BTreeSet<ServerId>,
    /// The servers that have missed a request because they may have been restarting.
    found_away: BTreeSet<ServerId>,
}

impl Restarts {
    /// The servers that have been found away since this was last called. They may be back by now.
    pub fn take_found_away(&self) -> BTreeSet<ServerId> {
        std::mem::take(&mut self.0.lock().found_away)
    }

    pub fn has_seen_restart(&self) -> bool {
        !self.0.lock().restarted.is_empty()
    }

    /// How many tasks to run at once. What a task has written can be lost until the task ends, so while
    /// one server after another restarts, a few quick tasks lose less than many slow ones.
    pub fn most_tasks(&self, cluster: &Cluster, aggregators: usize) -> usize {
        match self.0.lock().restarted.len() {
            0 | 1 => usize::MAX,
            _ => aggregators.max(cluster.servers.len() / 2),
        }
    }

    fn note_boots<'p>(&self, parts: impl Iterator<Item = &'p Part>) {
        let mut state = self.0.lock();
        for part in parts {
            let first = *state.first_boots.entry(part.server).or_insert(part.boot);
            state.restarted.extend((first != part.boot).then_some(part.server));
        }
    }

    /// Has `parts` sealed, and gives what each server lacks as it answers.
    pub fn seal_each(
        self,
        servers: &Servers,
        parts: Vec<Part>,
        spent: Duration,
    ) -> impl Stream<Item = (ServerId, UnconfirmedParts)> + Unpin {
        // Sealed parts are asked about too, since a late seal is how a silent server is noticed.
        servers.seal_each(parts.into_iter(), spent).map(move |(server, asked, mut lacking)| {
            let may_be_restarting = servers.may_be_restarting(server);
            let state = &mut *self.0.lock();
            state.found_away.extend(may_be_restarting.then_some(server));
            let has_forgotten = lacking.values().any(|why| *why == Some(ServerError::Missing));
            state.restarted.extend(has_forgotten.then_some(server));
            for part in asked {
                let name = (server, part.object);
                let fits_restart = match lacking.get(&name) {
                    Some(Some(why)) => *why == ServerError::Missing,
                    Some(None) => may_be_restarting,
                    None => {
                        state.sealed.insert(part);
                        continue;
                    }
                };
                if fits_restart && state.sealed.contains(&part) {
                    lacking.remove(&name);
                }
            }
            (server, lacking)
        })
    }
}

/// All that the servers lack, once the last has answered.
pub async fn all_lacking(
    answers: impl Stream<Item = (ServerId, UnconfirmedParts)>,
) -> UnconfirmedParts {
    answers.flat_map(|(_, lacking)| futures::stream::iter(lacking)).collect().await
}

impl Attempt<'_> {
    /// Has what a task has `done` sealed in the background, once a server has restarted.
    pub fn seal_ahead(&self, done: &Done) {
        let parts = done.segments.iter().flat_map(|segment| &segment.parts);
        self.restarts.note_boots(parts.clone());
        if !self.restarts.has_seen_restart() {
            return;
        }
        let parts = parts.copied().collect();
        let restarts = self.restarts.clone();
        let servers = self.context.servers.clone();
        // The round's own seal finds whatever fails here.
        let seal =
            async move { all_lacking(restarts.seal_each(&servers, parts, Duration::ZERO)).await };
        self.context.host.task(seal).detach();
    }

    /// Whether parity covers the servers that are out, not counting those that only seem so.
    pub async fn does_parity_cover_absent(&self) -> bool {
        let servers = &self.context.servers;
        if servers.are_short(self.policy.parity) {
            servers.reconnect().await;
        }
        !servers.are_short(self.policy.parity)
    }

    /// Has `parts` confirmed, and gives a server that may be restarting time to come back. In a
    /// quick roll one is always down, so rebuilding its parts would only lead to the next.
    pub async fn confirm_patiently(
        &self,
        parts: &[&Part],
        spent: Duration,
    ) -> (UnconfirmedParts, Confirmers) {
        let Context { host, cluster, servers, .. } = self.context;
        let mut to_ask = Vec::from_iter(parts.iter().copied().copied());
        let mut lacking = UnconfirmedParts::new();
        let mut confirmers = Confirmers::new();
        let mut first_answered = None;
        loop {
            let asked = host.now();
            let (refused, answered) = servers.confirm_after(to_ask.iter().copied(), spent).await;
            confirmers.extend(answered);
            to_ask.retain(|part| {
                refused.get(&(part.server, part.object)) == Some(&None)
                    && servers.peer(part.server).is_ok_and(|server| server.was_away(asked))
            });
            lacking.extend(refused);
            self.restarts.0.lock().found_away.extend(to_ask.iter().map(|part| part.server));
            let waited = host.now().saturating_sub(*first_answered.get_or_insert(host.now()));
            let are_back = to_ask.iter().all(|part| !servers.is_down(part.server));
            // Until a server has come back, one that is down is more likely dead.
            let may_wait = (are_back || self.restarts.has_seen_restart())
                && waited < timeouts::restart_patience(cluster);
            if to_ask.is_empty() || !may_wait || !self.does_parity_cover_absent().await {
                return (lacking, confirmers);
            }
            host.sleep(timeouts::REDIAL_PAUSE).await;
            for part in &to_ask {
                lacking.remove(&(part.server, part.object));
            }
        }
    }
}
