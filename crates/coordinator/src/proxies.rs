//! Keeping an attempt open while its coordinator cannot reach the catalog.
//!
//! An attempt whose lease is not renewed is aborted, as that of a dead job. But a coordinator that is
//! cut off from the catalog must wait and not fail (promise 2 in `docs/promises.md`). So it asks
//! the leaders below it, and the servers, to renew for it. Each request is good for one renewal, so
//! the lease of a coordinator that has died still lapses.

use std::convert::Infallible;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sheaf_core::message::Renew;
use sheaf_core::{AttemptId, timeouts};

use crate::context::Context;
use crate::tree::{JobTree, Proxy};

/// The most leaders, and the most servers, that are asked in one round. If the catalog is down,
/// every job asks them in vain.
const MAX_ASKED: usize = 8;

impl Context {
    /// Has `id` renewed about `every` so often whenever the catalog does not answer this process.
    pub(crate) async fn renew_by_proxy(
        &self,
        id: AttemptId,
        every: Duration,
        tree: Option<&dyn JobTree>,
    ) -> Infallible {
        loop {
            let check = timeouts::proxy_check(every);
            self.host.sleep(check).await;
            if let Some(Ok(_)) = self.host.timeout(check, self.peek_loss(id.run)).await {
                continue;
            }
            let leaders = tree.map(|tree| tree.renewers(id)).unwrap_or_default();
            let proxies = self.some_of(leaders).chain(self.some_of(self.renewing_servers(id)));
            let round = self.ask_in_turn(proxies.collect(), timeouts::proxy_head_start(every));
            self.host.timeout(timeouts::proxy_round(every), round).await;
        }
    }

    fn renewing_servers(&self, id: AttemptId) -> Vec<Proxy<'_>> {
        let ask = |server| self.servers.ask(server, Renew(id)).map(|answer| answer == Some(true));
        self.cluster.servers.iter().map(|server| ask(server.id).boxed()).collect()
    }

    /// A few of `proxies`, from a random start.
    fn some_of<'a>(
        &self,
        mut proxies: Vec<Proxy<'a>>,
    ) -> impl Iterator<Item = Proxy<'a>> + use<'a> {
        let start = self.host.random() as usize % proxies.len().max(1);
        proxies.rotate_left(start);
        proxies.into_iter().take(MAX_ASKED)
    }

    /// Asks one more proxy after each `gap`, until one has succeeded or all have failed.
    async fn ask_in_turn(&self, proxies: Vec<Proxy<'_>>, gap: Duration) {
        let turns = (0..).zip(proxies);
        let turns = turns.map(|(turn, proxy)| self.host.sleep(gap * turn).then(|()| proxy));
        turns.collect::<FuturesUnordered<_>>().any(std::future::ready).await;
    }
}
