//! Looking for [damage](crate::damage) before a reader runs into it.
//!
//! A scrub reads from the disk and trusts no cache. It holds an object for one stripe at a time,
//! and takes its memory from the server's own share, not from that of reads.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::message::server::{PartErrors, ServerError};
use sheaf_core::{ObjectId, timeouts};

use crate::disk_queue::User;
use crate::format::Kind;
use crate::lookup::NamePage;
use crate::objects::{Object, State};
use crate::read::Wanted;
use crate::server::Server;

/// The periodic scrub rests no longer than this between stripes: about 4 MB/s.
const LONGEST_REST: Duration = Duration::from_millis(250);
/// It makes way for calls for no longer than this before each stripe, so it gets on beside endless ones.
const LONGEST_YIELD: Duration = Duration::from_secs(10);
/// The periodic scrub lists this many objects at a time.
const SCRUB_PAGE: usize = 1 << 16;

impl Server {
    pub(crate) async fn scrub(self: Arc<Self>, objects: Vec<ObjectId>) -> PartErrors {
        self.on_disk(Self::mend_stamp).await.ok();
        let verdicts = self.each(objects, |server, id| async move {
            server.verify(id, Duration::ZERO).await.err().map(|why| (id, why))
        });
        PartErrors(verdicts.await.into_iter().flatten().collect())
    }

    /// Checks every sealed object: first those that the server started with, and then all once in
    /// each period.
    pub(crate) async fn scrub_periodically(self: &Arc<Self>) -> Infallible {
        let period = Duration::from_secs_f64(self.cluster.scrub_every);
        let mut sealed = self.sealed_after(None).await;
        self.host.sleep(period.min(timeouts::first_scrub(&self.cluster))).await;
        loop {
            let next = self.host.now() + period;
            self.on_disk(Self::mend_stamp).await.ok();
            while let Some(&last) = sealed.names.last() {
                let NamePage { names, beyond, .. } = sealed;
                let share = names.len() as f64 / (names.len() + beyond) as f64;
                self.scrub_page(names, next.saturating_sub(self.host.now()).mul_f64(share)).await;
                sealed =
                    if beyond > 0 { self.sealed_after(Some(last)).await } else { NamePage::new(0) };
            }
            self.host.sleep(next.saturating_sub(self.host.now())).await;
            sealed = self.sealed_after(None).await;
        }
    }

    /// The next page of sealed objects. Those in memory are included even if their files have
    /// vanished, because the scrub must notice that.
    async fn sealed_after(self: &Arc<Self>, after: Option<ObjectId>) -> NamePage {
        let mut page = NamePage::new(SCRUB_PAGE);
        let (in_memory, is_complete) = {
            let objects = self.objects.lock();
            let pick = |object: &Object| Some(object.id) > after && object.is_sealed();
            (objects.names(pick), objects.is_complete())
        };
        in_memory.iter().for_each(|id| page.add(*id));
        if is_complete {
            return page;
        }
        self.on_disk(move |server| {
            let is_new = |id| Some(id) > after && in_memory.binary_search(&id).is_err();
            let listed = server.list_disk(&mut page, |id, kind| kind == Kind::Sealed && is_new(id));
            if let Err(error) = listed {
                tracing::warn!(server = %server.id, "cannot list the objects to scrub: {error}");
            }
            page
        })
        .await
    }

    async fn scrub_page(self: &Arc<Self>, sealed: BTreeSet<ObjectId>, period: Duration) {
        let mut stripes = 1;
        for &id in &sealed {
            let stat = self.on_disk(move |server| server.disk.stat(&Kind::Sealed.name(id))).await;
            stripes += stat.map_or(0, |stat| stat.length / self.geometry.stripe) + 1;
        }
        // Resting for half of the period leaves the other half for the reading.
        let spare = (period / 2).div_f64(stripes as f64);
        for id in sealed {
            // `verify` has already recorded any damage that it found.
            self.verify(id, spare).await.ok();
        }
    }

    /// Reads all of an object from the disk. It has so much time to `spare` after each stripe, and holds
    /// nothing meanwhile.
    pub(crate) async fn verify(
        self: &Arc<Self>,
        id: ObjectId,
        spare: Duration,
    ) -> Result<(), ServerError> {
        for slot in self.with_object(id, Self::slots).await? {
            let wanted = Wanted { slot, range: None, checksum: None };
            self.fetch(id, wanted, User::Scrub, &self.scratch).await?;
            if !spare.is_zero() {
                self.rest(spare.min(LONGEST_YIELD)).await;
            }
        }
        Ok(())
    }

    /// Rests, and goes on resting for the time that it can `spare` while calls use the disk. A save
    /// takes as long as its busiest disk, so one that is scrubbed would hold up all the others.
    async fn rest(&self, spare: Duration) {
        let (rest, until) = (spare.min(LONGEST_REST), self.host.now() + spare);
        self.host.sleep(rest).await;
        while self.host.now() + rest <= until && self.disk_queue.has_served_calls_within(rest) {
            self.host.sleep(rest).await;
        }
    }

    pub(crate) fn slots(&self, object: &Object) -> Result<Vec<u32>, ServerError> {
        match &*object.state.lock() {
            State::Open(open) => return Ok(open.trailer.stripes.keys().copied().collect()),
            State::Sealed { damaged: true, .. } => return Err(ServerError::Damaged),
            State::Dropped(why) => return Err(why.clone()),
            State::Sealed { .. } => {}
        }
        Ok(self.load_trailer(object)?.0.stripes.keys().copied().collect())
    }
}
