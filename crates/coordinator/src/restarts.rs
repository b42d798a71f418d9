//! Sealing and confirming while servers restart.
//!
//! A server seals only what it took since it last started, because it cannot know how an earlier sync
//! ended. The coordinator can: it had the answer. So a part that has once been sealed needs only the
//! confirmation that follows every seal, and any boot can give that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use sheaf_core::durable::UnconfirmedParts;
use sheaf_core::image::Part;
use sheaf_core::message::aggregator::Done;
use sheaf_core::message::server::ServerError;
use sheaf_core::numbers::Confirmers;
use sheaf_core::{ServerId, timeouts};
use sheaf_store::Servers;

use crate::attempt::Attempt;
use crate::context::Context;

/// The parts that their servers have told one attempt are sealed. Clones share them.
#[derive(Clone, Default)]
pub struct SealedParts(Arc<Mutex<BTreeSet<Part>>>);

impl SealedParts {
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
            let mut sealed = self.0.lock();
            for part in asked {
                let name = (server, part.object);
                let fits_restart = match lacking.get(&name) {
                    Some(Some(why)) => *why == ServerError::Missing,
                    Some(None) => may_be_restarting,
                    None => {
                        sealed.insert(part);
                        continue;
                    }
                };
                if fits_restart && sealed.contains(&part) {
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
    /// Has what a task has `done` sealed in the background, if servers keep restarting.
    pub fn seal_ahead(&self, done: &Done) {
        if !self.seals_ahead {
            return;
        }
        let parts = Vec::from_iter(done.segments.iter().flat_map(|it| &it.parts).copied());
        let sealed = self.sealed.clone();
        let servers = self.context.servers.clone();
        // The round's own seal finds whatever fails here.
        let seal =
            async move { all_lacking(sealed.seal_each(&servers, parts, Duration::ZERO)).await };
        self.context.host.task(seal).detach();
    }

    /// Has `parts` confirmed, and gives a server that may be restarting `patience` to come back. In a
    /// quick roll one is always down, so rebuilding its parts would only lead to the next.
    pub async fn confirm_patiently(
        &self,
        parts: &[&Part],
        spent: Duration,
        patience: Duration,
    ) -> (UnconfirmedParts, Confirmers) {
        let Context { host, servers, .. } = self.context;
        let mut to_ask = Vec::from_iter(parts.iter().copied().copied());
        let mut lacking = UnconfirmedParts::new();
        let mut confirmers = Confirmers::new();
        let deadline = host.now() + patience;
        loop {
            let (refused, answered) = servers.confirm_after(to_ask.iter().copied(), spent).await;
            confirmers.extend(answered);
            to_ask.retain(|part| {
                refused.get(&(part.server, part.object)) == Some(&None)
                    && servers.may_be_restarting(part.server)
            });
            lacking.extend(refused);
            if to_ask.is_empty() || host.now() >= deadline {
                return (lacking, confirmers);
            }
            host.sleep(timeouts::REDIAL_PAUSE).await;
            for part in &to_ask {
                lacking.remove(&(part.server, part.object));
            }
        }
    }
}
