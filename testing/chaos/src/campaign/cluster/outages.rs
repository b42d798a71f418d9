//! Faults beyond what promise 7 covers. Calls may be refused, but nothing may be lost or wrong.

use std::thread::sleep;
use std::time::Instant;

use anyhow::Result;
use fastrand::Rng;
use sheaf_local::{Role, Signal};

use super::ClusterCampaign;
use super::faults::{around, pick};
use crate::campaign::victim::signal;
use crate::record::{Effect, now};

#[derive(Debug, Clone, Copy)]
enum Outage {
    /// Every process is killed, ranks too.
    Blackout,
    /// All of a role but so many are killed.
    Killed(Role, usize),
    CatalogPaused,
    DisksFull,
}

const OUTAGES: [Outage; 8] = [
    Outage::Blackout,
    Outage::Killed(Role::Aggregator, 0),
    Outage::Killed(Role::Server, 1),
    Outage::Killed(Role::Server, 4),
    Outage::Killed(Role::Catalog, 0),
    Outage::Killed(Role::Catalog, 1),
    Outage::CatalogPaused,
    Outage::DisksFull,
];

impl ClusterCampaign {
    /// Waits a good while, so that most calls have no excuse, and then causes one outage.
    pub fn cause_outage(&self, random: &mut Rng) -> Result<()> {
        let due = Instant::now() + self.suspicion() * random.u32(5..25);
        while Instant::now() < due {
            sleep(self.suspicion() / 10);
            if self.is_over() {
                return Ok(());
            }
        }
        let _guard = self.outage_lock.write();
        self.cluster.processes().into_iter().try_for_each(|process| self.require_alive(process))?;
        let possible = &OUTAGES[..OUTAGES.len() - usize::from(!cfg!(debug_assertions))];
        let has_victims = |outage: &Outage| !matches!(*outage, Outage::Killed(role, _) if self.all(role).is_empty());
        let possible: Vec<_> = possible.iter().copied().filter(has_victims).collect();
        let (since, outage) = (now(), pick(random, &possible));
        let what = self.apply_outage(outage, random)?;
        let is_long = now() - since >= self.plan.silence().as_secs_f64();
        let effect = match outage {
            Outage::Killed(Role::Catalog, _) | Outage::CatalogPaused if is_long => {
                Effect::LongCatalogOutage
            }
            Outage::Killed(Role::Catalog, _) | Outage::CatalogPaused => Effect::ShortCatalogOutage,
            Outage::DisksFull => Effect::FullDisks,
            Outage::Blackout | Outage::Killed(..) => Effect::Outage,
        };
        // Processes take a moment to find that the others are back.
        sleep(self.suspicion());
        self.note(format!("outage, {what}"), "the cluster".into(), since, None, effect)
    }

    fn apply_outage(&self, outage: Outage, random: &mut Rng) -> Result<String> {
        let length = around(self.suspicion() * 4, random);
        Ok(match outage {
            Outage::Blackout => {
                let mut runs: Vec<_> = self.slots.iter().map(|slot| slot.run.lock()).collect();
                self.kill(&self.cluster.processes())?;
                for run in runs.iter_mut().filter_map(|run| run.as_mut()) {
                    run.living().iter().for_each(|(_, pid)| signal(*pid, Signal::SIGKILL));
                    run.may_be_killed.extend(run.share.each_rank());
                }
                self.revive(&self.cluster.processes())?;
                "every process killed".into()
            }
            Outage::Killed(role, spared) => {
                let mut victims = self.all(role);
                random.shuffle(&mut victims);
                victims.truncate(victims.len().saturating_sub(spared).max(1));
                self.kill(&victims)?;
                sleep(length);
                self.revive(&victims)?;
                format!("{} of role {role} killed", victims.len())
            }
            Outage::CatalogPaused => {
                let members = self.all(Role::Catalog);
                let pids =
                    members.iter().map(|member| self.pid(*member)).collect::<Result<Vec<_>>>()?;
                pids.iter().for_each(|pid| signal(*pid, Signal::SIGSTOP));
                sleep(length);
                pids.iter().for_each(|pid| signal(*pid, Signal::SIGCONT));
                members.iter().try_for_each(|member| self.auditor.await_answer(*member))?;
                "the whole catalog paused".into()
            }
            Outage::DisksFull => {
                self.mark(&self.all(Role::Server), "fault.full", length)?;
                "every disk full".into()
            }
        })
    }
}
