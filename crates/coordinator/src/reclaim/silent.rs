//! Waiting for the room that a dead job takes.
//!
//! What an open attempt has written or holds is not reclaimed, and a job that was killed leaves its
//! attempt open until the lease lapses. Its restart comes sooner than that. Nobody may end the
//! attempt early, since its job may only be paused. Room that comes in another way ends the wait, and so
//! does a rival's commit.
//!
//! Maintenance counts every lease anew whenever it moves or the catalog restarts. So the save that waits
//! counts too, and itself ends an attempt that has been silent for a whole lease while the catalog answered.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::message::server::MeasureRoom;
use sheaf_core::records::{OpenAttempt, Purpose};
use sheaf_core::{AttemptId, SheafError, timeouts};

use crate::{Context, events};

/// After an outage of the catalog, a job has at least one part in so many of its lease to reach that again.
const SHARE_AFTER_OUTAGE: u32 = 3;

impl Context {
    /// Waits until each open attempt but our `own` has renewed its lease or has ended. Says whether any has ended.
    pub(super) async fn outwait_silent_attempts(&self, own: AttemptId) -> bool {
        let tick = timeouts::maintenance_tick(&self.cluster) / 4;
        let limit = timeouts::silent_attempt_wait(&self.cluster);
        let began = self.host.now();
        let Some(Some(mut open)) = self.host.timeout(limit, self.open_attempts()).await else {
            return false;
        };
        open.remove(&own);
        let mut silent = Vec::from_iter(open.into_values().map(|open| (open, Duration::ZERO)));
        let (mut has_any_ended, mut outages) = (false, Duration::ZERO);
        while !silent.is_empty() {
            let asked = self.host.now();
            let allowed = limit + outages.min(limit / SHARE_AFTER_OUTAGE);
            let look = async {
                self.host.sleep(tick).await;
                self.open_attempts().await
            };
            let left = (began + allowed).saturating_sub(asked);
            let Some(answer) = self.host.timeout(left, look).await else { break };
            let took = self.host.now().saturating_sub(asked);
            // An answer that is late may have waited for the catalog's restart.
            if answer.is_none() || took > 4 * tick {
                outages += took;
                for (open, age) in &mut silent {
                    *age = open.lease.saturating_sub(open.lease / SHARE_AFTER_OUTAGE).min(*age);
                }
            }
            let Some(now) = answer else { continue };
            has_any_ended |= silent.iter().any(|(open, _)| !now.contains_key(&open.id));
            silent.retain(|(open, _)| {
                now.get(&open.id).is_some_and(|it| it.renewals == open.renewals)
            });
            for (open, age) in &mut silent {
                // Not by the clock, so that a pause of this process makes no lease lapse.
                *age += tick;
                if *age > open.lease + 2 * tick
                    && let Some(Ok(Some(reason))) =
                        self.host.timeout(left, self.ledger.end_lapsed(open.id)).await
                {
                    events::lost(open.id.run, &reason);
                }
            }
        }
        has_any_ended
    }

    /// Ends once some server has room for more stripes than it has now. One that is down has none.
    pub(super) async fn until_more_room(&self) {
        let before = self.rooms().await;
        loop {
            self.host.sleep(timeouts::stuck_attempt_tick(&self.cluster)).await;
            let mut gains = self.rooms().await.into_iter().zip(&before);
            if gains.any(|(now, before)| now.saturating_sub(*before) >= self.cluster.stripe) {
                return;
            }
        }
    }

    /// Ends once our `own` attempt is a save that can no longer commit, and gives the reason.
    pub(super) async fn until_overtaken(&self, own: AttemptId) -> SheafError {
        loop {
            self.host.sleep(timeouts::stuck_attempt_tick(&self.cluster)).await;
            if let Some(conflict) = self.conflict_of(own).await {
                return conflict;
            }
        }
    }

    async fn conflict_of(&self, id: AttemptId) -> Option<SheafError> {
        let open = self.ledger.open_attempts().await.ok()?.into_iter().find(|it| it.id == id)?;
        let Purpose::Save(number) = open.purpose else { return None };
        // A save to a draft goes on top of whatever its job has added meanwhile.
        let file = Some(open.file).filter(|file| file.draft_owner().is_none())?;
        let base = open.holds.last().map(|base| base.attempt);
        self.ledger.file(&file).await.ok()?.check_base(&file, base, number).err()
    }

    /// The room of each server in service, in the order of the cluster file.
    async fn rooms(&self) -> Vec<u64> {
        let asked = self.cluster.in_service().map(|it| self.servers.ask(it.id, MeasureRoom));
        let answers = join_all(Vec::from_iter(asked)).await;
        answers.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// The attempts that are open, if the catalog answers.
    async fn open_attempts(&self) -> Option<BTreeMap<AttemptId, OpenAttempt>> {
        let open = self.ledger.open_attempts().await.ok()?;
        Some(open.into_iter().map(|attempt| (attempt.id, attempt)).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use sheaf_core::testing::cluster;
    use sheaf_core::{Call, Checkpoint, FileName, RunId};

    use super::*;
    use crate::testing::context;

    const SECOND: Duration = Duration::from_secs(1);

    async fn open(context: &Context, run: u64, lease: Duration) -> AttemptId {
        let id = AttemptId { run: RunId(run), call: Call(1) };
        let file = FileName::new("f").unwrap();
        context.ledger.start_run("job", id.run, None).await.unwrap();
        context.ledger.open(id, &file, Purpose::Save(Checkpoint(1)), lease).await.unwrap();
        id
    }

    /// What a wait says, and how many seconds it takes, beside an attempt with this `lease`, to which `event`
    /// happens `after` so long.
    async fn wait_beside(
        lease: Duration,
        after: Duration,
        event: impl AsyncFn(&Context, AttemptId),
    ) -> (bool, u64) {
        let context = context(cluster(0, 0));
        let (own, other) = (open(&context, 1, lease).await, open(&context, 2, lease).await);
        let began = context.host.now();
        let happen = async {
            context.host.sleep(after).await;
            event(&context, other).await;
        };
        let wait = async {
            let has_ended = context.outwait_silent_attempts(own).await;
            (has_ended, context.host.now().saturating_sub(began).as_secs())
        };
        tokio::join!(wait, happen).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_live_attempt_is_waited_for_only_until_its_next_renewal() {
        let renew = async |context: &Context, id| {
            assert!(context.ledger.renew(id, &BTreeSet::new()).await);
        };
        assert_eq!(wait_beside(30 * SECOND, 3 * SECOND, renew).await, (false, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_attempt_is_waited_for_until_it_is_ended_unless_its_lease_is_very_long() {
        let end = async |context: &Context, id| _ = context.ledger.end_lapsed(id).await.unwrap();
        assert_eq!(wait_beside(30 * SECOND, 12 * SECOND, end).await, (true, 12));
        assert_eq!(wait_beside(30 * SECOND, 600 * SECOND, end).await, (true, 31));
        assert_eq!(wait_beside(600 * SECOND, 600 * SECOND, end).await, (false, 34));
    }
}
