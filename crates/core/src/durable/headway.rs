//! Telling rounds that follow a rolling restart from rounds that get nowhere.
//!
//! While servers are restarted in turn, round after round finds something lacking, and each is mended.
//! Such rounds must not use up the time after which a save is refused. A round *makes headway* if its
//! servers have only forgotten parts or not answered, and either one of them had not done so before,
//! or less is lacking than in any earlier round.
//!
//! Only finitely many rounds can make headway, so a server that keeps crashing holds no call for ever.

use std::collections::BTreeSet;

use super::UnconfirmedParts;
use crate::ServerId;
use crate::message::server::ServerError;

/// What the rounds of one attempt have lacked so far.
#[derive(Debug, Default)]
pub struct Headway {
    blamed: BTreeSet<ServerId>,
    fewest_parts: Option<usize>,
}

impl Headway {
    /// Takes note of what a round has found `lacking`, and says whether the round makes headway.
    pub fn note_round(&mut self, lacking: &UnconfirmedParts) -> bool {
        let blamed_before = self.blamed.len();
        self.blamed.extend(lacking.keys().map(|(server, _)| *server));
        let is_fewest = self.fewest_parts.is_none_or(|fewest| lacking.len() < fewest);
        if is_fewest {
            self.fewest_parts = Some(lacking.len());
        }
        let fits_restarts =
            lacking.values().all(|why| matches!(why, None | Some(ServerError::Missing)));
        fits_restarts && (is_fewest || self.blamed.len() > blamed_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::segment;

    fn lacking(server: u16, parts: u32, why: ServerError) -> UnconfirmedParts {
        let part = |serial| (ServerId(server), segment(serial, Default::default(), 0).id);
        (0..parts).map(|serial| (part(serial), Some(why.clone()))).collect()
    }

    #[test]
    fn each_further_server_that_restarts_makes_headway() {
        let mut headway = Headway::default();
        assert!((0..99).all(|id| headway.note_round(&lacking(id, 5, ServerError::Missing))));
    }

    #[test]
    fn a_server_that_keeps_restarting_makes_headway_only_while_it_loses_less() {
        let mut headway = Headway::default();
        let rounds = [5, 5, 3, 4, 3, 2].map(|parts| lacking(0, parts, ServerError::Missing));
        let verdicts = rounds.map(|round| headway.note_round(&round));
        assert_eq!(verdicts, [true, false, true, false, false, true]);
    }

    #[test]
    fn damage_is_no_restart() {
        assert!(!Headway::default().note_round(&lacking(0, 1, ServerError::Damaged)));
    }
}
