//! Moving lists of arrays through a job's tree when they are too long for one message.
//!
//! The sender announces only a length, and its neighbour fetches the encoding a page at a time. So a leader
//! holds one child's list at a time, and one encoding of an outcome's, however many children it has.
//!
//! An outcome itself always arrives. A rank that then cannot get its lists fails the next call, which every
//! use of them includes, so all ranks still get one status.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use sheaf_core::arrays::MAX_LIST_BYTES;
use sheaf_core::codec::{decode, encode, encoded_length};
use sheaf_core::memory::try_vec;
use sheaf_core::message::job::{FetchPage, Paged, SentOutcome, SentSummary};
use sheaf_core::summary::SummaryResult;
use sheaf_core::{Call, Cluster, Outcome, ReportLists, SheafError, Status};
use sheaf_net::{Incoming, Router, Service, ensure_room};
use sheaf_store::LIST_EXPANSION;

/// A page is this part of a stripe. A leader may be sending one to each of its ranks at once.
const PAGES_A_STRIPE: u64 = 4;
/// More than a summary without arrays takes.
const LEAST_PAGE: u64 = 8 << 10;

/// What this process has announced to its neighbours, and they may fetch.
pub(crate) struct Pages {
    page: usize,
    /// At most one summary, and the lists of one outcome.
    offered: Mutex<Vec<(Paged, Bytes)>>,
}

impl Pages {
    pub fn new(cluster: &Cluster) -> Arc<Self> {
        let page = (cluster.stripe / PAGES_A_STRIPE).max(LEAST_PAGE) as usize;
        Arc::new(Self { page, offered: Mutex::default() })
    }

    pub fn service(self: &Arc<Self>, other: &Service) -> Service {
        Router::new(self.clone()).on(Self::on_fetch_page).including(other).build()
    }

    async fn on_fetch_page(self: Arc<Self>, asked: Incoming<FetchPage>) -> Option<Bytes> {
        let FetchPage { of, offset } = asked.request;
        let whole = self.find(of)?;
        let rest = whole.get(offset as usize..)?;
        Some(whole.slice_ref(&rest[..rest.len().min(self.page)]))
    }

    fn find(&self, wanted: Paged) -> Option<Bytes> {
        self.offered.lock().iter().find(|(of, _)| *of == wanted).map(|(_, whole)| whole.clone())
    }

    fn offer(&self, of: Paged, encoded: Vec<u8>) -> u32 {
        let length = encoded.len() as u32;
        self.offered.lock().push((of, encoded.into()));
        length
    }

    /// Forgets all that was offered. No neighbour needs that once the current call has an outcome here.
    pub fn clear(&self) {
        self.offered.lock().clear();
    }

    /// What to send of the `summary` with which this process enters `call`.
    pub fn send_summary(&self, call: Call, summary: SummaryResult) -> SentSummary {
        match encoded_length(&summary) <= self.page {
            true => SentSummary::Whole(Box::new(summary)),
            false => SentSummary::InPages(self.offer(Paged::Summary(call), encode(&summary))),
        }
    }

    /// Takes the `outcome` that `call` has just got, before any child can ask for it.
    pub fn note_outcome(&self, call: Call, outcome: &Outcome) {
        self.clear();
        let Ok(lists) = outcome.clone().map(|mut report| report.take_lists()) else { return };
        if encoded_length(&lists) > self.page {
            self.offer(Paged::Lists(call), encode(&lists));
        }
    }

    /// What to send to a child of the `outcome` of `call`.
    pub fn send_outcome(&self, call: Call, mut outcome: Outcome) -> SentOutcome {
        let lists_in_pages = self.find(Paged::Lists(call)).map(|lists| lists.len() as u32);
        if let (Some(_), Ok(report)) = (lists_in_pages, &mut outcome) {
            report.take_lists();
        }
        SentOutcome { outcome, lists_in_pages }
    }
}

/// The value whose encoding has `length` bytes, from the pages that `ask` gets. It is `None` if the
/// neighbour is lost, or no longer offers it.
pub(crate) async fn fetch<T: DeserializeOwned, F: Future<Output = Option<Bytes>>>(
    of: Paged,
    length: u32,
    ask: impl Fn(FetchPage) -> F,
) -> Result<Option<T>, SheafError> {
    let length = length as usize;
    if length > MAX_LIST_BYTES {
        return Err(Status::Invalid.because(format!("a list of arrays takes {length} bytes")));
    }
    let room = ensure_room(length * LIST_EXPANSION).and_then(|()| try_vec(length));
    let mut encoded = room.map_err(|error| error.needed_for("a list of arrays"))?;
    while encoded.len() < length {
        let page = ask(FetchPage { of, offset: encoded.len() as u32 }).await;
        let fits = |page: &Bytes| (1..=length - encoded.len()).contains(&page.len());
        let Some(page) = page.filter(fits) else { return Ok(None) };
        encoded.extend_from_slice(&page);
    }
    decode(&encoded).map(Some).map_err(|error| Status::Invalid.because(error.to_string()))
}

/// The outcome of `call` that was `sent`, with its lists if those can be had.
pub(crate) async fn receive_outcome<F: Future<Output = Option<Bytes>>>(
    call: Call,
    sent: SentOutcome,
    ask: impl Fn(FetchPage) -> F,
) -> Outcome {
    let mut report = sent.outcome?;
    let Some(length) = sent.lists_in_pages else { return Ok(report) };
    match fetch::<ReportLists, _>(Paged::Lists(call), length, ask).await {
        Ok(lists) => (report.arrays, report.inventory, report.kept) = lists.unwrap_or_default(),
        Err(why) => tracing::warn!("{why}"),
    }
    Ok(report)
}

/// What a rank refuses its next call with, if an outcome has come without its lists. If the reason is that
/// the run is lost, that call fails as it would anyway.
pub(crate) fn lists_lacking() -> SheafError {
    Status::NoMemory.because("it or a leader above it had no memory for the list of arrays")
}
