//! Which bytes a rank still takes.
//!
//! Of two passes whose ranges meet, the later starts only when every task of the earlier is done. So once a rank
//! has bytes of the later, those of the earlier come from a revoked task, have been taken already, and would
//! cover a newer layer. Passes whose ranges do not meet run side by side, and their numbers say nothing.

use crate::message::post::Pass;

/// The passes of one call of which a rank has taken bytes: about one for each round.
#[derive(Debug, Default)]
pub struct TakenPasses(Vec<Pass>);

impl TakenPasses {
    /// Says whether the rank may take bytes of `pass`, and if so notes that it does.
    pub fn admit(&mut self, pass: Pass) -> bool {
        let meets = |other: &Pass| other.range.intersect(pass.range).is_some();
        if self.0.iter().any(|other| other.number > pass.number && meets(other)) {
            return false;
        }
        self.0.retain(|other| !pass.range.contains(other.range));
        self.0.push(pass);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ByteRange;

    #[test]
    fn only_a_later_pass_over_some_of_the_same_bytes_shuts_one_out() {
        let mut taken = TakenPasses::default();
        let mut admit =
            |number, start, end| taken.admit(Pass { number, range: ByteRange::new(start, end) });
        assert!(admit(1, 0, 30), "the clearing");
        assert!(admit(2, 10, 20) && admit(3, 10, 20) && admit(3, 10, 20), "the second round");
        assert!(admit(2, 0, 10) && admit(2, 20, 30), "its neighbours are on their first layer");
        assert!(!admit(2, 10, 20) && !admit(1, 0, 30));
        assert!(admit(9, 5, 15), "the read runs again, in other rounds");
        assert!(!admit(2, 0, 10) && !admit(3, 10, 20));
    }
}
