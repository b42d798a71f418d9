//! Killing and pausing a rank, or its whole job, at a step or at any moment.
//!
//! The blows are shuffled and dealt like cards, and one that misses goes back. So a campaign with as
//! many faults as there are kinds of blow has had each kind hit once.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use sheaf_core::folder::Format;
use sheaf_local::Signal;
use sheaf_net::Step;

use super::FolderStage;
use crate::campaign::jobs::{Run, Slot};
use crate::campaign::plan::Plan;
use crate::campaign::plan::TRAPS;
use crate::campaign::victim::{BREAK, Trap, signal};
use crate::record::{Fault, Harm, now};

#[derive(Debug, Clone, Copy)]
pub struct Blow {
    step: Option<Step>,
    is_lethal: bool,
    /// Whether the other ranks follow the one that has reached the step.
    is_for_all: bool,
}

/// The blows of a campaign.
pub fn draw(plan: &Plan, format: Format) -> Vec<Blow> {
    let is_reached = |step: &Step| match step {
        _ if !cfg!(debug_assertions) => false,
        Step::Publishing | Step::Published => format == Format::Flat,
        // Nothing here removes a file.
        _ => *step != Step::Unpublished,
    };
    let mut kinds = Vec::new();
    for step in Step::of_folders().filter(is_reached).map(Some).chain([None]) {
        let blow = |(is_lethal, is_for_all)| Blow { step, is_lethal, is_for_all };
        kinds.extend([(true, true), (true, false), (false, true), (false, false)].map(blow));
    }
    Rng::with_seed(plan.seed).shuffle(&mut kinds);
    kinds.into_iter().cycle().take(plan.faults as usize).collect()
}

impl Blow {
    fn name(self) -> String {
        let whom = if self.is_for_all { "job" } else { "rank" };
        let what = if self.is_lethal { "killed" } else { "paused" };
        format!("{whom} {what}{}", self.step.map(|it| format!(" at {it:?}")).unwrap_or_default())
    }

    /// Whether a job that only reads can be hit by it.
    fn suits_a_reader(self) -> bool {
        use Step::{Confirmed, Publishing, Reclaiming, Sealed, Written};
        !matches!(self.step, Some(Written | Sealed | Confirmed | Publishing | Reclaiming))
    }
}

impl FolderStage {
    /// Deals the next blow to the job in `slot`.
    pub(super) fn strike_job(&self, slot: &Slot, random: &mut Rng) -> Result<()> {
        sleep(Duration::from_millis(random.u64(100..1000)));
        let blow = {
            let (waiting, _) = &mut *self.blows.lock();
            let next = waiting.iter().position(|blow| !slot.reads || blow.suits_a_reader());
            next.map(|next| waiting.remove(next))
        };
        let Some(blow) = blow else { return Ok(()) };
        let has_hit = slot.run.lock().as_mut().map(|run| self.deal(blow, run, random));
        match has_hit.transpose()? {
            Some(true) => self.blows.lock().1 -= 1,
            _ => self.blows.lock().0.push(blow),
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

    /// Says whether it has hit.
    fn deal(&self, blow: Blow, run: &mut Run, random: &mut Rng) -> Result<bool> {
        let mut victims = run.living();
        random.shuffle(&mut victims);
        let mut pids: Vec<_> = victims.iter().map(|(_, pid)| *pid).collect();
        // Every rank reaches these. Which ranks lead is not known, so other traps are set for all.
        if matches!(blow.step, None | Some(Step::RankEntering | Step::RankCopying)) {
            pids.truncate(1);
        }
        let since = now();
        if let Some(step) = blow.step {
            pids = Trap::set(&self.dir.join(TRAPS), &pids, step, blow.is_lethal)?.watch()?;
        }
        if pids.is_empty() {
            return Ok(false);
        }
        victims.retain(|(_, pid)| blow.is_for_all || pids.contains(pid));
        let send = |which| victims.iter().for_each(|(_, pid)| signal(*pid, which));
        let harm = if blow.is_lethal {
            send(Signal::SIGKILL);
            run.doomed.extend(victims.iter().map(|(rank, _)| *rank));
            Harm::Death
        } else {
            let length = self.draw_pause(random);
            send(Signal::SIGSTOP);
            sleep(length);
            send(Signal::SIGCONT);
            if length < self.plan.silence() { Harm::Delay } else { Harm::Silence }
        };
        let victim = format!("{:?}", Vec::from_iter(victims.iter().map(|(rank, _)| rank)));
        self.note(Fault { what: blow.name(), victim, since, run: Some(run.number), harm })?;
        if harm == Harm::Delay {
            sleep(BREAK);
        }
        Ok(true)
    }
}
