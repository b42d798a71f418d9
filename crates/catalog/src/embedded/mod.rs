//! The embedded catalog: one process that serves any [`Catalog`] over links.
//!
//! A read is answered from one call to the catalog behind it, however long the answer is. What
//! does not fit in a frame is set aside under a ticket, and the client fetches it page by page.
//! A swap is sent at most once.

mod disk;
mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{at_most, decode, encode};
use sheaf_core::message::watch::{CatalogUsage, ProbeCatalog};
use sheaf_core::requests;
use sheaf_core::timeouts;
use sheaf_net::{Address, Answer, Bulk, Host, Incoming, LinkError, Peer, Router};

pub(crate) use self::disk::RedbCatalog;
use crate::kv::{MAX_ANSWER, MAX_ITEMS, MAX_KEYS, in_time};
use crate::{Catalog, CatalogError, Item, Selector, Swap};

/// Asks for items. The bulk data of the reply is the first page of their encoding.
#[derive(Serialize, Deserialize)]
struct ReadItems(#[serde(deserialize_with = "at_most::<MAX_KEYS, _, _>")] Vec<Selector>);

impl ReadItems {
    /// Whether the answer can be no more than a few times as long as all that the catalog holds.
    fn has_bounded_answer(&self) -> bool {
        const MAX_REPEATS: usize = 8;
        let mut keys = BTreeSet::new();
        let may_repeat = |selector: &&Selector| match selector {
            Selector::Key(key) => !keys.insert(key.clone()),
            Selector::Prefix(_) => false,
        };
        let repeated_keys = self.0.iter().filter(may_repeat).count();
        let prefixes = self.0.iter().filter(|selector| matches!(selector, Selector::Prefix(_)));
        let mut prefixes = Vec::from_iter(prefixes.map(Selector::first));
        prefixes.sort_unstable();
        // Together, prefixes of which none continues another select each record at most once.
        let are_disjoint = prefixes.windows(2).all(|pair| !pair[1].starts_with(pair[0]));
        let passes = if are_disjoint { prefixes.len().min(1) } else { prefixes.len() };
        repeated_keys + passes <= MAX_REPEATS
    }
}

/// Asks for the next page of an answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ticket(u64);

/// Asks for the random number that the process drew when it started.
#[derive(Serialize, Deserialize)]
struct Incarnation;

/// The answer to a read, and the incarnation that gives it, before it is cut into pages.
#[derive(Serialize, Deserialize)]
pub struct Items(#[serde(deserialize_with = "at_most::<MAX_ITEMS, _, _>")] Vec<Item>, u64);

/// Says where the next page is, unless this was the last.
type Paged = Result<Option<Ticket>, CatalogError>;

requests! {
    96: ReadItems => Paged;
    97: Ticket => Paged;
    98: Swap => Result<bool, CatalogError>;
    100: Incarnation => u64;
}

/// Serves `catalog` at `host:port` for ever, or fails to listen there.
pub async fn serve(
    host: &Host,
    address: &str,
    catalog: Arc<dyn Catalog>,
) -> io::Result<Infallible> {
    serve_as(host, address, catalog, host.random()).await
}

/// As [`serve`], for a caller that must know the `incarnation`. No two starts may have the same.
pub async fn serve_as(
    host: &Host,
    address: &str,
    catalog: Arc<dyn Catalog>,
    incarnation: u64,
) -> io::Result<Infallible> {
    let listener = host.listen(&Address::Network(address.to_owned()))?;
    let (unsent, usage) = Default::default();
    let server =
        Arc::new(EmbeddedServer { host: host.clone(), catalog, incarnation, unsent, usage });
    let router = Router::new(server)
        .on(EmbeddedServer::read)
        .on(EmbeddedServer::next_page)
        .on(EmbeddedServer::swap)
        .on(EmbeddedServer::incarnation)
        .on(EmbeddedServer::probe);
    Ok(sheaf_net::serve(
        host,
        listener,
        router.identifying(host).build(),
        timeouts::CATALOG_CONNECTION,
    )
    .await)
}

struct EmbeddedServer {
    host: Host,
    catalog: Arc<dyn Catalog>,
    incarnation: u64,
    /// The rest of each answer that is being fetched.
    unsent: Mutex<BTreeMap<Ticket, Bytes>>,
    usage: Mutex<CatalogUsage>,
}

impl EmbeddedServer {
    async fn read(self: Arc<Self>, incoming: Incoming<ReadItems>) -> Answer<Paged> {
        if !incoming.request.has_bounded_answer() {
            return Err(CatalogError::Unreachable(
                "the read asks for the same keys many times".into(),
            ))
            .into();
        }
        self.usage.lock().reads += 1;
        match self.catalog.read(&incoming.request.0).await {
            Ok(items) => {
                let answer = encode(&Items(items, self.incarnation));
                self.first_page(answer.into())
            }
            Err(error) => Err(error).into(),
        }
    }

    async fn next_page(self: Arc<Self>, incoming: Incoming<Ticket>) -> Answer<Paged> {
        let rest = self.unsent.lock().remove(&incoming.request);
        match rest {
            Some(rest) => self.first_page(rest),
            None => {
                Err(CatalogError::Unreachable("the rest of its answer has lapsed".into())).into()
            }
        }
    }

    async fn swap(self: Arc<Self>, incoming: Incoming<Swap>) -> Result<bool, CatalogError> {
        let began = self.host.now();
        let swapped = self.catalog.swap(&incoming.request).await;
        let mut usage = self.usage.lock();
        usage.swapping += self.host.now().saturating_sub(began);
        match swapped {
            Ok(true) => usage.applied += 1,
            Ok(false) => usage.conflicts += 1,
            Err(_) => usage.failed += 1,
        }
        swapped
    }

    async fn incarnation(self: Arc<Self>, _: Incoming<Incarnation>) -> u64 {
        self.incarnation
    }

    async fn probe(self: Arc<Self>, _: Incoming<ProbeCatalog>) -> CatalogUsage {
        *self.usage.lock()
    }

    fn first_page(self: Arc<Self>, mut answer: Bytes) -> Answer<Paged> {
        let page = answer.split_to(answer.len().min(2 << 20));
        Answer::with_bulk(Ok((!answer.is_empty()).then(|| self.set_aside(answer))), page)
    }

    /// Keeps `rest` for a while. Tickets are random, so one from before a restart finds nothing.
    fn set_aside(self: Arc<Self>, rest: Bytes) -> Ticket {
        let (host, ticket) = (self.host.clone(), Ticket(self.host.random()));
        self.unsent.lock().insert(ticket, rest);
        let lapse = async move {
            self.host.sleep(timeouts::CATALOG_CONNECTION).await;
            self.unsent.lock().remove(&ticket);
        };
        host.task(lapse).detach();
        ticket
    }
}

/// The catalog that another process serves.
pub struct Client {
    host: Host,
    peer: Peer,
}

impl Client {
    /// The catalog at `host:port`. It is dialled when it is first needed.
    pub fn new(host: &Host, address: &str) -> Self {
        Self { host: host.clone(), peer: Peer::new(host, address, timeouts::CATALOG_CONNECTION) }
    }

    async fn read_pages(&self, read: ReadItems) -> Result<(Vec<Item>, u64), CatalogError> {
        // A call that has run out of memory must still learn and record its outcome.
        let vital = || Bulk { is_reply_vital: true, ..Bulk::default() };
        let (mut next, page) = self.peer.exchange(&read, vital()).await?;
        let mut answer = page.to_vec();
        while let Some(ticket) = next? {
            if answer.len() >= MAX_ANSWER {
                return Err(CatalogError::Unreachable("its answer is too long".into()));
            }
            let (after, page) = self.peer.exchange(&ticket, vital()).await?;
            answer.extend_from_slice(&page);
            next = after;
        }
        let Items(items, incarnation) = decode(&answer).map_err(LinkError::from)?;
        Ok((items, incarnation))
    }
}

#[async_trait]
impl Catalog for Client {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        Ok(self.read_with_incarnation(selectors).await?.0)
    }

    async fn read_with_incarnation(
        &self,
        selectors: &[Selector],
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        in_time(&self.host, self.read_pages(ReadItems(selectors.to_vec()))).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        in_time(&self.host, async { self.peer.call(swap).await? }).await
    }

    async fn incarnation(&self) -> Result<u64, CatalogError> {
        in_time(&self.host, async { Ok(self.peer.call(&Incarnation).await?) }).await
    }
}

#[cfg(test)]
mod tests {
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::MemoryCatalog;

    #[tokio::test(start_paused = true)]
    async fn a_catalog_that_an_earlier_build_has_grown_past_256_mib_is_read() {
        let host = Host::new(TestMachine::new(1));
        let catalog = Arc::new(MemoryCatalog::default());
        let record = |number| (format!("files/{number}"), Some(vec![0; 1 << 20]));
        let write = (0..270).map(record).collect();
        catalog.swap(&Swap { expect: Vec::new(), write }).await.unwrap();
        let client = Client::new(&host, "catalog:1");
        let all = [Selector::Prefix("files/".into())];
        tokio::select! {
            biased;
            Err(error) = serve(&host, "catalog:1", catalog) => panic!("{error}"),
            items = client.read(&all) => assert_eq!(items.map(|items| items.len()), Ok(270)),
        }
    }
}
