//! Finding out whether the disk as a whole works. [`sheaf_core::disk_health`] has the rules.
//!
//! A probe writes a new value over a small file, syncs it, and reads it back past the cache. One
//! runs after every error, and every few seconds unless the server is taking writes.
//!
//! - A probe that finds no room, or no descriptor, says nothing against the disk.
//! - A probe that hangs is a [stall](crate::stall), and no failure.
//! - A failure marks and removes nothing that is sealed, and reads go on. The disk may come back,
//!   and may have the only copy.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use sheaf_core::codec::scramble;
use sheaf_core::disk_health::Moment;
use sheaf_core::message::server::ServerError;
use sheaf_core::{ObjectId, timeouts};
use sheaf_fs::is_full;
use sheaf_net::{DiskAccess, InjectedBug};

use crate::disk::{Disk, damage, if_present, is_exhaustion};
use crate::folder::STAMP;
use crate::server::Server;

pub const PROBE: &str = "probe";

/// The probes of one boot, which run one at a time.
#[derive(Default)]
pub struct Probes {
    count: u64,
    last_began: Moment,
    /// The same, if that probe passed.
    last_passed: Option<Moment>,
}

/// Writes `value`, and reads it back. Later probes need no new space. This blocks.
pub fn probe(disk: &dyn Disk, value: u64) -> io::Result<()> {
    let written = value.to_le_bytes();
    let write = || {
        if if_present(disk.stat(PROBE))?.is_none() {
            disk.create(PROBE)?;
        }
        disk.write(PROBE, 0, &written)?;
        disk.sync(PROBE)
    };
    match write() {
        // A full disk may refuse even an overwrite. It must still give back what it has.
        Err(error) if is_full(&error) => return disk.read(STAMP, 0, 1).map(drop),
        outcome => outcome?,
    }
    if disk.read(PROBE, 0, written.len() as u64)? != written[..] {
        return Err(damage("it does not give back what was just written"));
    }
    Ok(())
}

impl Server {
    /// Refuses while the disk has failed.
    pub(crate) fn require_working_disk(&self) -> Result<(), ServerError> {
        match self.disk_health.read(|health| health.failure().map(str::to_owned)) {
            Some(reason) => Err(ServerError::DiskFailed(reason)),
            None => Ok(()),
        }
    }

    /// A moment before whatever the caller does next.
    pub(crate) fn moment(&self) -> Moment {
        self.disk_health.update(|health| health.now())
    }

    /// After an error, finds out whether the whole disk is to blame. This blocks.
    pub(crate) fn diagnose_disk(&self) -> Result<(), ServerError> {
        self.require_working_disk()?;
        self.probe_disk();
        self.require_working_disk()
    }

    /// If a probe passes that began after this call did, says when it began. This blocks.
    fn probe_disk(&self) -> Option<Moment> {
        if self.host.has_bug(InjectedBug::TrustsStat) {
            return None;
        }
        let asked = self.moment();
        let mut probes = self.probes.lock();
        // Those who wait share one probe, since a dying disk may take long to fail each.
        if probes.last_began > asked {
            return probes.last_passed;
        }
        let began = self.moment();
        probes.last_began = began;
        probes.count += 1;
        // Never the same value twice, or a disk that ignores writes would pass.
        let outcome = probe(&*self.disk, scramble(self.boot.0 ^ probes.count));
        probes.last_passed = outcome.is_ok().then_some(began);
        match outcome {
            // If the folder has gone, the server is about to stop.
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_exhaustion(&error) => {}
            Err(error) => self.note_disk_failure(&error),
            Ok(()) => {}
        }
        probes.last_passed
    }

    fn note_disk_failure(&self, error: &io::Error) {
        let reason = error.to_string();
        if !self.disk_health.update(|health| health.note_failed_probe(reason.clone())) {
            return;
        }
        tracing::error!(event = "disk_failed", server = self.id.0, reason, "the disk has failed");
        // The disk may have dropped what was not synced, and a later sync would not say so.
        self.objects.lock().drop_open(&ServerError::DiskFailed(reason));
        self.forget_reads();
    }

    /// Notices a failure when nobody uses the disk, and notices when the disk works again.
    pub(crate) async fn watch_disk(self: &Arc<Self>) -> Infallible {
        let mut last_written = 0;
        let mut last_sampled = None;
        loop {
            self.host.sleep(timeouts::disk_probe(&self.cluster)).await;
            let written = self.counters.lock().bytes_written;
            // A sync in the middle of a save would flush the drive's cache, and so slow the save.
            // Its own seals and confirmations test the disk.
            if std::mem::replace(&mut last_written, written) != written {
                continue;
            }
            let probe = |server: &Self| server.probe_disk().inspect(|_| _ = server.mend_stamp());
            let Some(began) = self.on_disk_to(DiskAccess::Sync, probe).await else { continue };
            match self.require_working_disk() {
                Ok(()) => last_sampled = self.sample_object_after(last_sampled).await,
                Err(_) => self.recover_disk(began).await,
            }
        }
    }

    /// Looks at the next sealed object, since a disk may fail in all but the probe's file.
    async fn sample_object_after(self: &Arc<Self>, last: Option<ObjectId>) -> Option<ObjectId> {
        let id = self.objects.lock().next_intact(last)?;
        // Any damage is recorded where it is found.
        self.with_object(id, Self::look_at).await.ok();
        Some(id)
    }

    /// Puts the disk back into service, after a probe that `began` then has passed.
    async fn recover_disk(self: &Arc<Self>, began: Moment) {
        if self.check_copy().await.is_ok()
            && self.disk_health.update(|health| health.note_passed_probe(began))
        {
            tracing::info!(event = "disk_back", server = self.id.0, "the disk works again");
        }
    }

    /// Scrubs, and starts afresh after each failure as it does after a restart.
    pub(crate) async fn scrub_while_disk_works(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::select! {
                biased;
                () = self.disk_health.wait_until(|health| health.failure().is_some()) => {}
                never = self.scrub_periodically() => match never {},
            }
            self.disk_health.wait_until(|health| health.failure().is_none()).await;
        }
    }

    /// Reads the copy of the catalog, which the disk may have dropped while it had failed.
    async fn check_copy(self: &Arc<Self>) -> io::Result<()> {
        let mut files = self.copy.files.clone().lock_owned().await;
        self.on_disk(move |server| {
            let stored = files.files.read(&*server.disk)?.history;
            if !stored.includes(server.copy.position()) {
                server.copy.note_lost(&mut files);
            }
            Ok(())
        })
        .await
    }
}
