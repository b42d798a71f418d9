//! Disks with a limited rate, for the scenarios that time a call. Other disks have only a latency.
//!
//! A disk call is carried out at one moment, so the calls after it wait for the bytes that it has
//! moved.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;

use super::{Site, World};

#[derive(Default)]
pub struct Throttles(Mutex<BTreeMap<Site, Throttle>>);

#[derive(Default)]
struct Throttle {
    for_a_stripe: Duration,
    busy_until: Duration,
    is_in_order: bool,
    /// This is cancelled when the latest call is over, if the disk takes calls in order.
    latest_call: Option<oneshot::Receiver<()>>,
}

/// A call's place in a disk's queue. The next call waits until this is dropped.
pub(super) struct Turn {
    earlier_call: Option<oneshot::Receiver<()>>,
    _is_running: oneshot::Sender<()>,
}

impl Turn {
    pub(super) async fn wait(&mut self) {
        if let Some(earlier) = self.earlier_call.take() {
            earlier.await.ok();
        }
    }
}

impl World {
    /// From now on, the disk of `site` takes this long to read or write a stripe.
    pub fn throttle(&self, site: Site, for_a_stripe: Duration) {
        self.throttles.0.lock().entry(site).or_default().for_a_stripe = for_a_stripe;
    }

    /// As [`Self::throttle`], but no call overtakes another. On a very slow disk, one that was
    /// overtaken again and again would make the disk count as hung.
    pub fn throttle_in_order(&self, site: Site, for_a_stripe: Duration) {
        self.throttle(site, for_a_stripe);
        self.throttles.0.lock().entry(site).or_default().is_in_order = true;
    }

    pub(super) fn join_disk_queue(&self, site: Site) -> Turn {
        let (is_running, ended) = oneshot::channel();
        let mut throttles = self.throttles.0.lock();
        let disk = throttles.get_mut(&site).filter(|disk| disk.is_in_order);
        let earlier_call = disk.and_then(|disk| disk.latest_call.replace(ended));
        Turn { earlier_call, _is_running: is_running }
    }

    /// Keeps the disk of the running process busy with `bytes`.
    pub fn charge_disk(&self, bytes: u64) {
        let (mut throttles, process) = (self.throttles.0.lock(), self.executor.running());
        if let Some(disk) = process.and_then(|process| throttles.get_mut(&process.site)) {
            let time = disk.for_a_stripe.mul_f64(bytes as f64 / self.cluster.stripe as f64);
            disk.busy_until = disk.busy_until.max(self.now()) + time;
        }
    }

    pub(super) async fn until_disk_is_free(&self, site: Site) {
        let busy_until = || Some(self.throttles.0.lock().get(&site)?.busy_until);
        while let Some(time) = busy_until().filter(|time| *time > self.now()) {
            self.sleep(time.saturating_sub(self.now())).await;
        }
    }
}
