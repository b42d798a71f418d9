//! Killing and pausing a rank, or its whole job, at a step or at any moment.
//!
//! The faults wait in a shuffled queue, and one that misses goes back to its end. So in a campaign
//! with as many faults as there are kinds, each kind hits once.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use sheaf_core::folder::Format;
use sheaf_local::Signal;
use sheaf_net::Step;

use super::FolderCampaign;
use crate::campaign::jobs::{Run, Slot};
use crate::campaign::plan::Plan;
use crate::campaign::plan::TRAPS;
use crate::campaign::victim::{BREAK, Trap, signal};
use crate::record::{Effect, Fault, now};

#[derive(Debug, Clone, Copy)]
pub struct FaultKind {
    step: Option<Step>,
    is_lethal: bool,
    /// Whether the other ranks follow the one that has reached the step.
    is_for_all: bool,
}

/// The faults of a campaign.
pub fn draw(plan: &Plan, format: Format) -> Vec<FaultKind> {
    let is_reached = |step: &Step| match step {
        _ if !cfg!(debug_assertions) => false,
        Step::Publishing | Step::Published => format == Format::Flat,
        // Nothing here removes a file.
        _ => *step != Step::Unpublished,
    };
    let mut kinds = Vec::new();
    for step in Step::of_folders().filter(is_reached).map(Some).chain([None]) {
        let kind = |(is_lethal, is_for_all)| FaultKind { step, is_lethal, is_for_all };
        kinds.extend([(true, true), (true, false), (false, true), (false, false)].map(kind));
    }
    Rng::with_seed(plan.seed).shuffle(&mut kinds);
    kinds.into_iter().cycle().take(plan.faults as usize).collect()
}

impl FaultKind {
    fn name(self) -> String {
        let whom = if self.is_for_all { "job" } else { "rank" };
        let what = if self.is_lethal { "killed" } else { "paused" };
        format!("{whom} {what}{}", self.step.map(|it| format!(" at {it:?}")).unwrap_or_default())
    }

    /// Whether this fault can hit a job that only reads.
    fn suits_a_reader(self) -> bool {
        use Step::*;
        let needs_a_save = |step| {
            matches!(step, Written | Sealed | Confirmed | Reclaiming)
                || matches!(step, TurnTaken | Renamed | Expiring | Publishing | Published)
        };
        !self.step.is_some_and(needs_a_save)
    }
}

impl FolderCampaign {
    /// Injects the next fault into the job in `slot`.
    pub(super) fn inject_into_job(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        sleep(Duration::from_millis(random.u64(100..1000)));
        let kind = {
            let (waiting, _) = &mut *self.faults.lock();
            let next = waiting.iter().position(|kind| !slot.reads || kind.suits_a_reader());
            next.map(|next| waiting.remove(next))
        };
        let Some(kind) = kind else { return Ok(()) };
        let has_hit = slot.run.lock().as_mut().map(|run| self.inject(kind, run, random));
        match has_hit.transpose()? {
            Some(true) => self.faults.lock().1 -= 1,
            _ => self.faults.lock().0.push(kind),
        }
        Ok(())
    }

    /// Mostly short, but also nearly as long as a rank may be silent, or longer.
    fn draw_pause(&self, random: &mut Rng) -> Duration {
        self.plan.silence().mul_f64(match random.u8(..10) {
            0 => 0.7 + random.f64() / 8.0,
            1 => 1.0 + random.f64(),
            _ => random.f64() / 8.0,
        })
    }

    /// Returns whether the fault has hit.
    fn inject(&self, kind: FaultKind, run: &mut Run, random: &mut Rng) -> Result<bool> {
        let mut victims = run.living();
        random.shuffle(&mut victims);
        let mut pids: Vec<_> = victims.iter().map(|(_, pid)| *pid).collect();
        // Every rank reaches these. Which ranks lead is not known, so other traps are set for all.
        if matches!(kind.step, None | Some(Step::RankEntering | Step::RankCopying)) {
            pids.truncate(1);
        }
        let since = now();
        if let Some(step) = kind.step {
            pids = Trap::set(&self.dir.join(TRAPS), &pids, step, kind.is_lethal)?.watch()?;
        }
        if pids.is_empty() {
            return Ok(false);
        }
        victims.retain(|(_, pid)| kind.is_for_all || pids.contains(pid));
        let send = |which| victims.iter().for_each(|(_, pid)| signal(*pid, which));
        let effect = if kind.is_lethal {
            send(Signal::SIGKILL);
            run.may_be_killed.extend(victims.iter().map(|(rank, _)| *rank));
            Effect::Death
        } else {
            let length = self.draw_pause(random);
            send(Signal::SIGSTOP);
            sleep(length);
            send(Signal::SIGCONT);
            if length < self.plan.silence() { Effect::Delay } else { Effect::Silence }
        };
        let victim = format!("{:?}", Vec::from_iter(victims.iter().map(|(rank, _)| rank)));
        self.note(Fault { what: kind.name(), victim, since, run: Some(run.number), effect })?;
        if effect == Effect::Delay {
            sleep(BREAK);
        }
        Ok(true)
    }
}
