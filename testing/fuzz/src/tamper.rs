//! Someone with the cluster's key, who changes frames on their way.

use std::ops::RangeInclusive;

use sheaf_net::Frame;

use crate::dice::Dice;

/// The last bytes of a head: whether it is a request, a reply or neither; a kind; and a number.
pub const LABEL: usize = 10;

/// Which frames to change, and how.
pub struct Strike {
    kind: u8,
    is_reply: bool,
    /// How many such frames to let pass first, and how many to change then.
    spare: usize,
    hits: usize,
    dice: Dice,
}

impl Strike {
    /// Up to three strikes on requests of these `kinds`, or on their replies.
    pub fn plan(dice: &mut Dice, kinds: RangeInclusive<u8>) -> Vec<Self> {
        let strike = |_| Self {
            kind: kinds.start() + dice.below(kinds.len()) as u8,
            is_reply: dice.flip(),
            spare: dice.below(256) >> dice.below(9),
            hits: 1 << (2 * dice.below(3)),
            dice: dice.split(24),
        };
        (0..3).map(strike).filter(|strike| strike.dice.clone().byte() > 0).collect()
    }

    /// What to send in place of `frame`, if it is to be struck.
    pub fn hit(&mut self, frame: &Frame, kind: u8, is_reply: bool) -> Option<Vec<Frame>> {
        if (kind, is_reply) != (self.kind, self.is_reply) {
            return None;
        }
        if let Some(fewer) = self.spare.checked_sub(1) {
            self.spare = fewer;
            return None;
        }
        self.hits = self.hits.checked_sub(1)?;
        let (mut dice, mut forged) = (self.dice.clone(), frame.clone());
        let (body, label) = frame.head.split_last_chunk::<LABEL>()?;
        let (way, mut label) = (dice.below(16), *label);
        forged.head = dice.mangle(body);
        match way {
            1 => forged.bulk = vec![vec![7; dice.below(600)].into()],
            2 => label[dice.below(LABEL)] = dice.byte() % 5,
            3 => label[1] = dice.byte() % 100,
            // Under a number of its own, beside the honest frame, so that the call goes on.
            8.. if !is_reply => label[LABEL - 1] = 1 + self.hits as u8,
            _ => {}
        }
        forged.head.extend(&label[..if way == 4 { dice.below(LABEL) } else { LABEL }]);
        Some(match way {
            8..12 if !is_reply => vec![forged, frame.clone()],
            12.. if !is_reply => vec![frame.clone(), forged],
            _ => vec![forged],
        })
    }
}
