//! Ending the attempts whose coordinators have stopped renewing their leases.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sheaf_core::records::{OpenAttempt, Purpose};
use sheaf_core::{AttemptId, timeouts};

use crate::{Context, events};

/// For how long each open attempt has had its present count of renewals. The time is counted in
/// ticks and not by a clock, so a pause of this process does not make a lease lapse.
#[derive(Default)]
struct LeaseAges(BTreeMap<(AttemptId, u64), Duration>);

impl LeaseAges {
    /// Takes the attempts that are `open` one `tick` after the last call, and forgets all others.
    fn advance(&mut self, open: &[OpenAttempt], tick: Duration) {
        let aged = open.iter().map(|open| {
            let key = (open.id, open.renewals);
            (key, self.0.get(&key).map_or(Duration::ZERO, |age| *age + tick))
        });
        self.0 = aged.collect();
    }

    fn has_lapsed(&self, open: &OpenAttempt) -> bool {
        self.0.get(&(open.id, open.renewals)).is_some_and(|age| *age > open.lease)
    }

    /// Whether a live job is saving or reading. A draft may be open for hours without any traffic.
    fn are_jobs_busy(&self, open: &[OpenAttempt]) -> bool {
        let moves_data =
            |it: &OpenAttempt| matches!(it.purpose, Purpose::Save(_) | Purpose::Load(_));
        open.iter().any(|open| moves_data(open) && !self.has_lapsed(open))
    }
}

/// Ends any attempt whose lease has lapsed, and keeps `jobs_are_busy` up to date for repair.
pub async fn end_abandoned_attempts(context: &Context, jobs_are_busy: &AtomicBool) -> Infallible {
    let Context { host, cluster, ledger, .. } = context;
    let (mut ages, tick) = (LeaseAges::default(), timeouts::maintenance_tick(cluster));
    loop {
        host.sleep(tick).await;
        // Nobody can renew while the catalog does not answer, so all leases then start again.
        let open = ledger.open_attempts().await.unwrap_or_default();
        ages.advance(&open, tick);
        jobs_are_busy.store(ages.are_jobs_busy(&open), Relaxed);
        for OpenAttempt { id, .. } in open.iter().filter(|open| ages.has_lapsed(open)) {
            if let Ok(Some(reason)) = ledger.end_lapsed(*id).await {
                events::lost(id.run, &reason);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::{Call, FileName, RunId};

    use super::*;

    const TICK: Duration = Duration::from_secs(1);

    fn attempt(purpose: Purpose, renewals: u64) -> [OpenAttempt; 1] {
        let (id, file) = (AttemptId { run: RunId(1), call: Call(1) }, FileName::new("f").unwrap());
        let (holds, fenced) = Default::default();
        [OpenAttempt {
            id,
            purpose,
            file,
            holds,
            fenced,
            lease: TICK * 3,
            renewals,
            renewed_in: 0,
            losses_before: 0,
        }]
    }

    fn look(ages: &mut LeaseAges, open: &[OpenAttempt], times: u32) -> bool {
        (0..times).for_each(|_| ages.advance(open, TICK));
        open.iter().any(|open| ages.has_lapsed(open))
    }

    #[test]
    fn a_lease_lapses_only_after_its_whole_length_without_a_renewal() {
        let mut ages = LeaseAges::default();
        assert!(!look(&mut ages, &attempt(Purpose::Draft, 0), 4));
        assert!(!look(&mut ages, &attempt(Purpose::Draft, 1), 4));
        assert!(look(&mut ages, &attempt(Purpose::Draft, 1), 1));
    }

    #[test]
    fn a_catalog_that_does_not_answer_gives_every_lease_its_whole_length_again() {
        let (mut ages, open) = (LeaseAges::default(), attempt(Purpose::Draft, 0));
        look(&mut ages, &open, 4);
        look(&mut ages, &[], 1);
        assert!(!look(&mut ages, &open, 4));
    }

    #[test]
    fn repair_yields_to_a_live_read_but_not_to_a_dead_one_or_a_draft() {
        let (mut ages, read) = (LeaseAges::default(), attempt(Purpose::Load(None), 0));
        assert!(!ages.are_jobs_busy(&attempt(Purpose::Draft, 0)));
        assert!(!ages.are_jobs_busy(&attempt(Purpose::Repair, 0)));
        assert!(ages.are_jobs_busy(&read));
        look(&mut ages, &read, 5);
        assert!(!ages.are_jobs_busy(&read));
    }
}
