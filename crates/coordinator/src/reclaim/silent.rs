//! Waiting for the room that a dead job takes.
//!
//! What an open attempt has written or holds is not reclaimed, and a job that was killed leaves its
//! attempt open until the lease lapses. Its restart comes sooner than that. Nobody may end the
//! attempt early, since its job may only be paused. Room that comes in another way ends the wait, and so
//! does a rival's commit.

use std::collections::BTreeMap;

use futures::future::join_all;
use sheaf_core::message::server::MeasureRoom;
use sheaf_core::records::Purpose;
use sheaf_core::{AttemptId, SheafError, timeouts};

use crate::Context;

impl Context {
    /// Waits until each open attempt but our `own` has renewed its lease or has ended. Says whether any has ended.
    pub(super) async fn outwait_silent_attempts(&self, own: AttemptId) -> bool {
        let tick = timeouts::maintenance_tick(&self.cluster) / 4;
        let mut has_any_ended = false;
        let wait = async {
            let Some(mut silent) = self.renewals().await else { return };
            silent.remove(&own);
            while !silent.is_empty() {
                self.host.sleep(tick).await;
                let Some(open) = self.renewals().await else { continue };
                has_any_ended |= silent.keys().any(|id| !open.contains_key(id));
                silent.retain(|id, renewals| open.get(id) == Some(renewals));
            }
        };
        self.host.timeout(timeouts::silent_attempt_wait(&self.cluster), wait).await;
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

    /// How often each open attempt has been renewed, if the catalog answers.
    async fn renewals(&self) -> Option<BTreeMap<AttemptId, u64>> {
        let open = self.ledger.open_attempts().await.ok()?;
        Some(open.into_iter().map(|attempt| (attempt.id, attempt.renewals)).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use sheaf_core::testing::cluster;
    use sheaf_core::{Call, Checkpoint, FileName, RunId};

    use super::*;
    use crate::testing::context;

    const SECOND: Duration = Duration::from_secs(1);

    async fn open(context: &Context, run: u64) -> AttemptId {
        let id = AttemptId { run: RunId(run), call: Call(1) };
        let file = FileName::new("f").unwrap();
        context.ledger.start_run("job", id.run, None).await.unwrap();
        context.ledger.open(id, &file, Purpose::Save(Checkpoint(1)), 30 * SECOND).await.unwrap();
        id
    }

    /// What a wait says, and how many seconds it takes, beside an attempt to which `event` happens `after` so long.
    async fn wait_beside(after: Duration, event: impl AsyncFn(&Context, AttemptId)) -> (bool, u64) {
        let context = context(cluster(0, 0));
        let (own, other) = (open(&context, 1).await, open(&context, 2).await);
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
        assert_eq!(wait_beside(3 * SECOND, renew).await, (false, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_attempt_is_waited_for_until_it_is_ended_unless_its_lease_is_very_long() {
        let end = async |context: &Context, id| _ = context.ledger.end_lapsed(id).await.unwrap();
        assert_eq!(wait_beside(32 * SECOND, end).await, (true, 32));
        assert_eq!(wait_beside(600 * SECOND, end).await, (false, 34));
    }
}
