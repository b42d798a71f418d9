//! Noticing a paused or cut-off aggregator long before its link closes.
//!
//! An aggregator that leaves a probe unanswered is *quiet*. Nothing is revoked for that: idle aggregators
//! race its grants, and it gets no more until it answers. The next call begins with that knowledge.
//!
//! Only busy aggregators are probed, until one of those is quiet. Then all are, once, since a whole rack may be.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sheaf_core::timeouts;

use super::Dispatch;
use crate::attempt::Attempt;

/// An aggregator is quiet once a probe has been out for so many checks. Counting those, and not time,
/// keeps a pause of this process from being blamed on it.
const CHECKS_TO_QUIET: u32 = 2;

pub struct Probes {
    pub next_check: Duration,
    /// For each aggregator that has yet to answer a probe, how many checks that has been out for.
    unanswered: BTreeMap<usize, u32>,
    has_probed_all: bool,
}

impl Probes {
    /// `None` if the aggregators are in the job, since a call cannot end without a node that is quiet.
    pub fn of(attempt: &Attempt) -> Option<Self> {
        let probes = Self {
            next_check: attempt.context.host.now(),
            unanswered: BTreeMap::new(),
            has_probed_all: false,
        };
        (!attempt.context.cluster.aggregators_in_job).then_some(probes)
    }
}

impl Dispatch<'_, '_> {
    /// The aggregators to probe, if a check is due. The caller must report each to [`Self::probed`].
    pub(super) fn aggregators_to_probe(&mut self, now: Duration) -> Vec<usize> {
        let Some(probes) = self.probes.as_mut().filter(|probes| probes.next_check <= now) else {
            return Vec::new();
        };
        let interval = timeouts::aggregator_probe(&self.attempt.context.cluster);
        probes.next_check = now + interval;
        let links = &self.attempt.pool.aggregators;
        for (aggregator, checks) in &mut probes.unanswered {
            *checks += 1;
            links[*aggregator].is_quiet.fetch_or(*checks >= CHECKS_TO_QUIET, Relaxed);
        }
        let busy = self.schedule.running().filter(|grant| now >= grant.since + interval);
        let busy = Vec::from_iter(busy.map(|grant| grant.aggregator));
        let is_quiet = |aggregator: &usize| links[*aggregator].is_quiet.load(Relaxed);
        let probes_all = !probes.has_probed_all && busy.iter().any(is_quiet);
        probes.has_probed_all |= probes_all;
        let others = (0..links.len()).filter(|aggregator| probes_all || is_quiet(aggregator));
        let mut to_probe = Vec::new();
        for aggregator in busy.into_iter().chain(others) {
            probes.unanswered.entry(aggregator).or_insert_with(|| {
                to_probe.push(aggregator);
                0
            });
        }
        self.update_quiet();
        to_probe
    }

    /// A probe of `aggregator` has ended.
    pub(super) fn probed(&mut self, aggregator: usize, has_answered: bool) {
        if let Some(probes) = &mut self.probes {
            probes.unanswered.remove(&aggregator);
        }
        if has_answered && self.attempt.pool.aggregators[aggregator].is_quiet.swap(false, Relaxed) {
            self.update_quiet();
        }
    }

    fn update_quiet(&mut self) {
        let links = &self.attempt.pool.aggregators;
        self.schedule.set_quiet(|aggregator| links[aggregator].is_quiet.load(Relaxed));
    }
}
