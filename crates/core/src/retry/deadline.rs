//! The deadline of an attempt, which bounds the sum of all its waits.
//!
//! Each other limit watches one kind of lack, and starts again when the kind changes. So a full disk, a dead
//! aggregator and a slow server could take turns for minutes. Here every sign of a lack counts towards one
//! *spell*, and the deadline passes by the clock, without waiting for a try to fail.
//!
//! An attempt is overdue when all of this holds:
//!
//! - Its spell has lasted for [`timeouts::longest_spell`](crate::timeouts::longest_spell).
//! - The first and the last sign are further apart than a cut that it must survive could explain. If the last
//!   was a lack of room, they need only outlast a round of reclaiming.
//! - No task has been done since the last sign, and no aggregator was then about to do one.

use std::time::Duration;

use super::Limits;

/// Something that shows a lack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Sign {
    /// A try has failed, and not through one aggregator's own fault.
    Failure,
    /// More servers are out than parity covers, and the attempt has failed or is waiting.
    Shortage,
    /// A try has found no room.
    NoRoom,
}

/// A time in which signs follow each other closely.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Spell {
    /// How long ago it began. Unlike the other times, this runs on while the coordinator is out of touch.
    age: Duration,
    /// From the first sign to the last.
    span: Duration,
    since_last: Duration,
    last: Sign,
    /// Whether any sign was more than a failure. Otherwise a task that is done ends the spell.
    is_certain: bool,
    /// Whether anything since the last sign suggests that the lack is over.
    has_hope: bool,
}

/// See the module's description.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Deadline(Option<Spell>);

impl Deadline {
    /// Lets time pass. Times stop at their limits, because the model needs a finite number of states.
    pub fn advance(&mut self, elapsed: Duration, is_watching: bool, limits: &Limits) {
        let Some(spell) = &mut self.0 else { return };
        spell.age = limits.spell.min(spell.age + elapsed);
        if is_watching {
            spell.since_last += elapsed;
        }
        // Between two tries that find no room, the attempt makes some, and may wait for a dead job's.
        let tries = if spell.last == Sign::NoRoom { 3 } else { 1 };
        self.0.take_if(|spell| spell.since_last > limits.one_try * tries);
    }

    /// Takes back the last `time` of signs, in which the coordinator may have been cut off.
    pub fn doubt(&mut self, time: Duration) {
        if let Some(spell) = &mut self.0 {
            spell.span = spell.span.saturating_sub(time);
        }
    }

    /// Takes note of a `sign`, before which the attempt has `stood_still` for so long.
    pub fn note(&mut self, sign: Sign, stood_still: Duration, limits: &Limits) {
        let spell = self.0.get_or_insert(Spell {
            // The lack began with the try that shows it now.
            age: stood_still.min(limits.one_try),
            span: Duration::ZERO,
            since_last: Duration::ZERO,
            last: sign,
            is_certain: false,
            has_hope: false,
        });
        if sign == Sign::Failure && spell.since_last > limits.one_try {
            // The time that it took to make room is no part of an outage that follows.
            return;
        }
        spell.span = limits.spell.min(spell.span + std::mem::take(&mut spell.since_last));
        spell.last = sign;
        spell.is_certain |= sign != Sign::Failure;
        spell.has_hope = false;
    }

    /// Takes note that a task is done.
    pub fn note_task_done(&mut self) {
        self.0.take_if(|spell| !spell.is_certain);
        self.note_hope();
    }

    /// Keeps the deadline from passing before the next sign.
    pub fn note_hope(&mut self) {
        if let Some(spell) = &mut self.0 {
            spell.has_hope = true;
        }
    }

    /// The last sign, if the deadline has passed.
    pub fn passed(&self, limits: &Limits) -> Option<Sign> {
        let spell = self.0?;
        let least_span = if spell.last == Sign::NoRoom { limits.full } else { limits.failing };
        let is_long = spell.age >= limits.spell && spell.span >= least_span;
        (is_long && !spell.has_hope).then_some(spell.last)
    }
}
