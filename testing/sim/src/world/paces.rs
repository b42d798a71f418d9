//! Machines that take time to send and receive bulk data, for the scenarios that time a large save.
//!
//! A machine moves one stripe at a time, in either direction, and its connections take turns. So it stands for
//! one whose network runs on its own core. Other machines have only a latency.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_net::Frame;

use super::{Site, World};

#[derive(Default)]
pub struct Paces {
    machines: Mutex<BTreeMap<Site, Machine>>,
    /// The longest that the first dial between two machines takes.
    first_contact: Mutex<Duration>,
    acquainted: Mutex<BTreeSet<(Site, Site)>>,
    stripes: Mutex<Stripes>,
}

/// The stripes that have been sent to servers.
#[derive(Default)]
struct Stripes {
    hashes: BTreeSet<u64>,
    bytes: u64,
    /// Of those bytes, the ones that had been sent before.
    repeated: u64,
}

#[derive(Default)]
struct Machine {
    for_a_stripe: Duration,
    busy_until: Duration,
    /// When each of its sites last sent a whole stripe to a server, or as a server received one.
    last_stripes: BTreeMap<Site, Duration>,
}

/// An aggregator runs on the first lane's node of its own number.
fn machine_of(site: Site) -> Site {
    match site {
        Site::Aggregator(id) => Site::Node { lane: 0, node: id.0.into() },
        _ => site,
    }
}

impl World {
    /// From now on, the machine of `site` takes this long to send or receive a stripe.
    pub fn pace(&self, site: Site, for_a_stripe: Duration) {
        self.paces.machines.lock().entry(machine_of(site)).or_default().for_a_stripe = for_a_stripe;
    }

    /// The paced machine of `site` moves nothing for this `length` of time.
    pub fn hiccup(&self, site: Site, length: Duration) {
        if let Some(machine) = self.paces.machines.lock().get_mut(&machine_of(site)) {
            machine.busy_until = machine.busy_until.max(self.now()) + length;
        }
    }

    /// From now on, the first dial between two machines takes up to this much longer.
    pub fn slow_first_contacts(&self, most: Duration) {
        *self.paces.first_contact.lock() = most;
    }

    /// Whether the paced machine of `site` is sending or receiving a stripe.
    pub fn is_busy(&self, site: Site) -> bool {
        let machines = self.paces.machines.lock();
        machines.get(&machine_of(site)).is_some_and(|machine| machine.busy_until > self.now())
    }

    pub fn has_paced_machines(&self) -> bool {
        !self.paces.machines.lock().is_empty()
    }

    /// The catalog's records travel as bulk too, and would seem huge beside tiny stripes.
    fn are_paced(&self, sites: [Site; 2]) -> bool {
        sites.iter().all(|site| self.paces.machines.lock().contains_key(&machine_of(*site)))
    }

    /// When each writer last sent a whole stripe, and each server last received one.
    pub fn last_stripes(&self) -> BTreeMap<Site, Duration> {
        self.paces.machines.lock().values().flat_map(|it| it.last_stripes.clone()).collect()
    }

    /// The bytes that servers have been sent once, and those that they have been sent again.
    pub fn bytes_sent(&self) -> (u64, u64) {
        let stripes = self.paces.stripes.lock();
        (stripes.bytes - stripes.repeated, stripes.repeated)
    }

    pub(super) fn note_sent(&self, ends: [Site; 2], frame: &Frame) {
        if matches!(ends[1], Site::Server(_)) && frame.bulk_len() > 0 && self.are_paced(ends) {
            let (mut stripes, bulk) = (self.paces.stripes.lock(), frame.bulk.concat());
            stripes.bytes += bulk.len() as u64;
            if !stripes.hashes.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(&bulk)) {
                stripes.repeated += bulk.len() as u64;
            }
        }
    }

    /// How many pairs of a compute node and a server have made a slow first contact.
    pub fn contacts_with_servers(&self) -> usize {
        let pairs = self.paces.acquainted.lock();
        pairs.iter().filter(|pair| matches!(pair, (Site::Server(_), Site::Node { .. }))).count()
    }

    pub(super) async fn make_contact(&self, here: Site, there: Site) {
        let most = *self.paces.first_contact.lock();
        let (here, there) = (machine_of(here), machine_of(there));
        let pair = (here.min(there), here.max(there));
        if !most.is_zero() && here != there && self.paces.acquainted.lock().insert(pair) {
            self.sleep(self.rng.time(most)).await;
        }
    }

    /// Keeps the machine of `site`, which is one of the two `ends`, busy with `bytes` from the first to the second.
    pub(super) async fn carry_bulk(&self, site: Site, ends: [Site; 2], bytes: usize) {
        if machine_of(ends[0]) == machine_of(ends[1]) || !self.are_paced(ends) {
            return;
        }
        let mut left = bytes as u64;
        while left > 0 {
            let part = left.min(self.cluster.stripe);
            left -= part;
            let until = {
                let mut machines = self.paces.machines.lock();
                let Some(machine) = machines.get_mut(&machine_of(site)) else { return };
                let time = machine.for_a_stripe.mul_f64(part as f64 / self.cluster.stripe as f64);
                machine.busy_until = machine.busy_until.max(self.now()) + time;
                if matches!(ends[1], Site::Server(_)) && part == self.cluster.stripe {
                    machine.last_stripes.insert(site, machine.busy_until);
                }
                machine.busy_until
            };
            self.sleep(until.saturating_sub(self.now())).await;
        }
    }
}
