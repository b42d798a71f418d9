//! The attempts that a baseline writes under, since servers take writes from no others.
//!
//! Opening and closing them is not timed. They are never committed, so all is reclaimed after them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use sheaf_core::image::Part;
use sheaf_core::message::server::ServerError;
use sheaf_core::records::Purpose;
use sheaf_core::{Checkpoint, FileName, ObjectId, Report, RunId};
use sheaf_local::CommandClient;
use sheaf_net::JoinHandle;

use super::{object, require_synced};
use crate::observer::Observer;
use crate::orders::{Method, Plan};

const JOB: &str = "baseline";
const LEASE: Duration = Duration::from_secs(60);

pub struct Attempts {
    method: Method,
    run: RunId,
    file: FileName,
    /// The open attempt's shared file, and the task that renews its lease.
    open: Option<(ObjectId, JoinHandle<()>)>,
}

impl Attempts {
    pub fn begin(observer: &Observer, plan: &Plan) -> Result<Self> {
        let CommandClient { runtime, ledger, .. } = &observer.client;
        runtime.block_on(ledger.start_run(JOB, plan.run, None))?;
        let file = FileName::new(&plan.file)?;
        Ok(Self { method: plan.method, run: plan.run, file, open: None })
    }

    /// Gives up the last attempt, and opens the next.
    pub fn open(&mut self, observer: &Observer, checkpoint: Checkpoint) -> Result<()> {
        self.close(observer)?;
        let shared_file = object(self.run, checkpoint, 0);
        let (id, ledger) = (shared_file.attempt, observer.client.ledger.clone());
        let opening = ledger.open(id, &self.file, Purpose::Save(checkpoint), LEASE);
        observer.client.runtime.block_on(opening)?;
        let host = observer.client.runtime.host();
        let renew = async move {
            while ledger.renew(id, &BTreeSet::new()).await {
                host.sleep(LEASE / 6).await;
            }
        };
        self.open = Some((shared_file, observer.client.runtime.host().task(renew)));
        Ok(())
    }

    /// Syncs the shared file, which no rank can do while another writes. Says how long that took.
    pub fn sync(&self, observer: &Observer) -> Result<Duration> {
        let Some(&(object, _)) = self.open.as_ref().filter(|_| self.method != Method::Plain) else {
            return Ok(Duration::ZERO);
        };
        let parts = observer.boots().map(|(server, boot)| Part { server, object, boot, bytes: 0 });
        let started = Instant::now();
        let mut lacking = observer.client.runtime.block_on(observer.servers.seal(parts));
        // A small file leaves servers out. One that has lost its part fails the reading.
        lacking.retain(|_, why| *why != Some(ServerError::Missing));
        require_synced(lacking).map(|()| started.elapsed())
    }

    pub fn end(mut self, observer: &Observer) -> Result<()> {
        self.close(observer)?;
        let CommandClient { runtime, ledger, .. } = &observer.client;
        Ok(runtime.block_on(ledger.forget_run(JOB, self.run))?)
    }

    fn close(&mut self, observer: &Observer) -> Result<()> {
        let Some((object, _)) = self.open.take() else { return Ok(()) };
        let CommandClient { runtime, ledger, .. } = &observer.client;
        runtime.block_on(ledger.decide(object.attempt, Ok(Report::default())))?;
        observer.reclaim()
    }
}
