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
use sheaf_core::image::{LostParts, Part, Root};
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::ServerError;
use sheaf_core::numbers::Confirmers;
use sheaf_core::{Boot, Cluster, ServerId, timeouts};
use sheaf_store::{Reader, Servers, rebuild_root};

use crate::attempt::Attempt;
use crate::context::Context;

/// How often one copy of a manifest is mended, before a new round writes another.
const MOST_MENDS: usize = 4;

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
        if self.are_rolling() { aggregators.max(cluster.servers.len() / 2) } else { usize::MAX }
    }

    fn are_rolling(&self) -> bool {
        self.0.lock().restarted.len() > 1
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

    /// While one server after another restarts, seals a manifest and mends what it has lost meanwhile.
    /// A new round would write all of it again, and lose another part in that time.
    pub async fn seal_root_ahead(&mut self, mut root: Root) -> Root {
        let servers = &self.context.servers;
        let mends = if self.restarts.are_rolling() { MOST_MENDS } else { 0 };
        for _ in 0..mends {
            let answers =
                self.restarts.clone().seal_each(servers, root.parts.clone(), Duration::ZERO);
            // The round's own seal deals with a server that is late, and with whatever else fails here.
            let patience = timeouts::restart_patience(&self.context.cluster);
            let lacking = self.context.host.timeout(patience, all_lacking(answers)).await;
            let lost = LostParts::from_iter(lacking.unwrap_or_default().into_keys());
            if lost.is_empty() {
                break;
            }
            let object = self.new_object();
            let reader = Reader::new(servers, BTreeSet::new());
            match rebuild_root(&root, &lost, &reader, &self.manifest_writer(object)).await {
                Ok(mended) => root = mended,
                Err(_) => break,
            }
        }
        root
    }

    /// Has `parts` confirmed, [`Self::patiently`].
    pub async fn confirm_patiently(
        &self,
        parts: &[&Part],
        spent: Duration,
    ) -> (UnconfirmedParts, Confirmers) {
        let confirmers = &Mutex::new(Confirmers::new());
        let confirm = |parts: Vec<Part>| async move {
            let (refused, answered) =
                self.context.servers.confirm_after(parts.into_iter(), spent).await;
            confirmers.lock().extend(answered);
            refused
        };
        let lacking = self.patiently(parts.iter().copied().copied().collect(), confirm).await;
        (lacking, std::mem::take(&mut *confirmers.lock()))
    }

    /// Has the servers `check` the `parts`, and gives one that may be restarting time to come back. In a
    /// quick roll one is always down, so rebuilding its parts would only lead to the next.
    pub async fn patiently<F: Future<Output = UnconfirmedParts>>(
        &self,
        mut parts: Vec<Part>,
        check: impl Fn(Vec<Part>) -> F,
    ) -> UnconfirmedParts {
        let Context { host, cluster, servers, .. } = self.context;
        let mut lacking = UnconfirmedParts::new();
        let patience = timeouts::restart_patience(cluster);
        let mut waited = Duration::ZERO;
        for tries in 1.. {
            let asked = host.now();
            let refused = check(parts.clone()).await;
            parts.retain(|part| {
                refused.get(&(part.server, part.object)) == Some(&None)
                    && servers.peer(part.server).is_ok_and(|server| server.was_away(asked))
            });
            lacking.extend(refused);
            self.restarts.0.lock().found_away.extend(parts.iter().map(|part| part.server));
            // A longer try has found its server back, and lost it again. That too must come to an end.
            if tries > 1 {
                waited += (host.now() - asked).min(patience / 4) + timeouts::REDIAL_PAUSE;
            }
            let are_back = parts.iter().all(|part| !servers.is_down(part.server));
            // Until a server has come back, one that is down is more likely dead.
            let may_wait = (are_back || self.restarts.has_seen_restart()) && waited < patience;
            if parts.is_empty() || !may_wait || !self.does_parity_cover_absent().await {
                break;
            }
            host.sleep(timeouts::REDIAL_PAUSE).await;
            for part in &parts {
                lacking.remove(&(part.server, part.object));
            }
        }
        lacking
    }
}
