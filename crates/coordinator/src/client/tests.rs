//! How long a draft's calls wait on servers, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_catalog::{Catalog, CatalogError, Item, Ledger, MemoryCatalog, Selector, Swap};
use sheaf_core::draft::{DraftStart, JobDraft, Revision};
use sheaf_core::image::Root;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::testing::cluster;
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, Rank, RunId, Status};
use sheaf_net::Host;

use super::{Departure, DraftChange, DraftTicket, StoreClient};
use crate::OpenFlags;
use crate::testing::context;

const JOB: JobDraft = JobDraft { id: RunId(7), writes: true };
const OUTAGE_BEGINS: Duration = Duration::from_secs(1000);
const OUTAGE_ENDS: Duration = Duration::from_secs(2000);

/// A catalog that does not answer for a while.
struct WithOutage(Host, MemoryCatalog);

impl WithOutage {
    fn reach(&self) -> Result<&MemoryCatalog, CatalogError> {
        match (OUTAGE_BEGINS..OUTAGE_ENDS).contains(&self.0.now()) {
            true => Err(CatalogError::Unreachable("it is down".into())),
            false => Ok(&self.1),
        }
    }
}

#[async_trait]
impl Catalog for WithOutage {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        self.reach()?.read(selectors).await
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        self.reach()?.swap(swap).await
    }
}

/// A client of a cluster that has no server.
fn client() -> StoreClient {
    let mut context = context(cluster(0, 0));
    let catalog = WithOutage(context.host.clone(), MemoryCatalog::default());
    context.ledger = Ledger::new(&context.host, Arc::new(catalog));
    StoreClient::within(context)
}

/// Makes a member of the job's draft of a new file.
async fn open(client: &StoreClient) -> (AttemptId, Revision) {
    let file = FileName::new("f").unwrap();
    let ledger = &client.context.ledger;
    let id = AttemptId { run: RunId(client.context.host.random()), call: Call(1) };
    ledger.start_run("job", id.run, None).await.unwrap();
    ledger.open(id, &file, Purpose::Draft, 2 * OUTAGE_ENDS).await.unwrap();
    let blank = KeptCheckpoint::blank(id, Root::default());
    let start = DraftStart {
        real: &file,
        flags: OpenFlags { create: true, ..OpenFlags::default() },
        held: None,
        damage: None,
        blank: Some(&blank),
        job: Some(JOB),
    };
    (id, ledger.start_draft(id, &start).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_failed_close_returns_only_when_no_other_open_can_commit_its_writes() {
    let client = client();
    let (failed, _) = open(&client).await;
    let (other, _) = open(&client).await;
    client.context.host.sleep(OUTAGE_BEGINS).await;
    client.depart(Departure { owner: failed.run, draft: JOB.id, discards: true }).await.ok();
    let draft = client.context.ledger.draft(other, JOB.id, false).await;
    assert_eq!(draft.map_err(|error| error.status).err(), Some(Status::PeerLost));
}

/// How long a change takes to fail for want of servers, if its revision `is_replaced` meanwhile.
async fn time_to_refuse(is_replaced: bool) -> Duration {
    let client = client();
    let context = &client.context;
    let (owner, old) = open(&client).await;
    let ticket = DraftTicket {
        owner,
        parity: 1,
        shared_domains: Default::default(),
        revision: old.clone(),
        begun_from: None,
    };
    let access = client.clone().access(&ticket, Rank(0));
    let mut change = DraftChange { size: Some(0), ..DraftChange::default() };
    if is_replaced {
        let mut new = old.clone();
        new.checkpoint.number = Checkpoint(2);
        context.ledger.revise_draft(owner, &old, &new, false).await.unwrap();
    }
    let began = context.host.now();
    let error = access.revise(old, &mut change).await.unwrap_err();
    assert_eq!(error.status, Status::Unavailable, "{error}");
    context.host.now().saturating_sub(began)
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_revision_is_replaced_waits_for_servers_only_once() {
    let once = time_to_refuse(false).await;
    assert!(once > Duration::from_secs(10), "{once:?}");
    let replaced = time_to_refuse(true).await;
    assert!(replaced < once * 3 / 2, "{replaced:?}, against {once:?}");
}
