//! Someone with the cluster's key, who changes frames on their way.

use std::ops::RangeInclusive;

use sheaf_net::Frame;

use crate::choices::Choices;

/// The last bytes of a head: whether it is a request, a reply or neither; a kind; and a number.
pub const LABEL: usize = 10;

/// Which frames to change, and how.
pub struct Tampering {
    kind: u8,
    is_reply: bool,
    /// How many such frames to let pass first, and how many to change then.
    spare: usize,
    hits: usize,
    choices: Choices,
}

impl Tampering {
    /// Up to three tamperings with requests of these `kinds`, or with their replies.
    pub fn plan(choices: &mut Choices, kinds: RangeInclusive<u8>) -> Vec<Self> {
        let tampering = |_| Self {
            kind: kinds.start() + choices.below(kinds.len()) as u8,
            is_reply: choices.flip(),
            spare: choices.below(256) >> choices.below(9),
            hits: 1 << (2 * choices.below(3)),
            choices: choices.split(24),
        };
        (0..3).map(tampering).filter(|tampering| tampering.choices.clone().byte() > 0).collect()
    }

    /// What to send in place of `frame`, if it is to be changed.
    pub fn hit(&mut self, frame: &Frame, kind: u8, is_reply: bool) -> Option<Vec<Frame>> {
        if (kind, is_reply) != (self.kind, self.is_reply) {
            return None;
        }
        if let Some(fewer) = self.spare.checked_sub(1) {
            self.spare = fewer;
            return None;
        }
        self.hits = self.hits.checked_sub(1)?;
        let (mut choices, mut forged) = (self.choices.clone(), frame.clone());
        let (body, label) = frame.head.split_last_chunk::<LABEL>()?;
        let (way, mut label) = (choices.below(16), *label);
        forged.head = choices.mangle(body);
        match way {
            1 => forged.bulk = vec![vec![7; choices.below(600)].into()],
            2 => label[choices.below(LABEL)] = choices.byte() % 5,
            3 => label[1] = choices.byte() % 100,
            // Under a number of its own, beside the honest frame, so that the call goes on.
            8.. if !is_reply => label[LABEL - 1] = 1 + self.hits as u8,
            _ => {}
        }
        forged.head.extend(&label[..if way == 4 { choices.below(LABEL) } else { LABEL }]);
        Some(match way {
            8..12 if !is_reply => vec![forged, frame.clone()],
            12.. if !is_reply => vec![frame.clone(), forged],
            _ => vec![forged],
        })
    }
}
