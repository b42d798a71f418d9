//! The spellings of a file's name: `./a`, `a//b` and `a/./b` are the same files as `a` and `a/b`.
//!
//! A new file is stored under its plain name. Servers may hold others, which earlier versions stored.

use crate::{FileName, SheafError, Status};

impl FileName {
    /// The same name without empty parts and `.`. A leading slash stays.
    pub fn plain(&self) -> Self {
        let root = if self.as_str().starts_with('/') { "/" } else { "" };
        let parts = self.as_str().split('/').filter(|part| !matches!(*part, "" | "."));
        let plain = format!("{root}{}", Vec::from_iter(parts).join("/"));
        let plain = if plain.is_empty() { ".".to_owned() } else { plain };
        Self::try_from(plain).expect("it is a valid name with some parts left out")
    }

    /// Where a spelling of this name can first differ from the plain one. Each spelling but that is
    /// one of these, or one of these with a slash and more.
    pub fn first_departures(&self) -> Vec<String> {
        let dir = format!("{}/", self.plain());
        let starts_of_parts = dir.match_indices('/').map(|(slash, _)| &dir[..=slash]);
        let odd_parts = starts_of_parts.flat_map(|start| [start.to_owned(), format!("{start}.")]);
        odd_parts.chain((!dir.starts_with('/')).then(|| ".".to_owned())).collect()
    }

    /// The file that this name means on servers, whose `held` files include all its spellings.
    ///
    /// # Errors
    /// [`Status::Conflict`] if they hold several spellings, and this is none of those.
    pub fn among(&self, held: impl IntoIterator<Item = Self>) -> Result<Self, SheafError> {
        let plain = self.plain();
        let mut spellings = Vec::from_iter(held.into_iter().filter(|name| name.plain() == plain));
        if spellings.contains(self) {
            return Ok(self.clone());
        }
        if let [one, other, ..] = &spellings[..] {
            return Err(Status::Conflict.because(format!(
                "{self} could mean {one} or {other}, which the servers hold as separate files. \
                 Spell it as `sheaf ls` does, or remove all but one with `sheaf rm`"
            )));
        }
        Ok(spellings.pop().unwrap_or(plain))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn name(name: &str) -> FileName {
        FileName::new(name).unwrap()
    }

    fn meaning(given: &str, held: &[&str]) -> Result<String, Status> {
        let found = name(given).among(held.iter().map(|held| name(held)));
        found.map(|found| found.to_string()).map_err(|error| error.status)
    }

    #[test]
    fn all_spellings_reach_the_one_that_is_held_or_else_the_plain_one() {
        for given in ["a/b", "./a/b", "a//b", "a/./b/", ".//a/b/."] {
            assert_eq!(meaning(given, &["/a/b", "./a"]).unwrap(), "a/b");
            assert_eq!(meaning(given, &["/a/b", "./a//b"]).unwrap(), "./a//b");
        }
        assert_eq!(meaning("//a/./b", &["a/b"]).unwrap(), "/a/b");
    }

    #[test]
    fn several_held_spellings_stay_apart() {
        let held = ["./a", ".//a"];
        assert_eq!(held.map(|given| meaning(given, &held).unwrap()), held);
        assert_eq!(meaning("a", &held), Err(Status::Conflict));
    }

    proptest! {
        #[test]
        fn every_odd_spelling_begins_with_a_departure(given in "[a./]{0,6}b[a./]{0,6}") {
            let Ok(spelling) = FileName::new(&given) else { return Ok(()) };
            let plain = spelling.plain();
            let begins_with = |start: &String| format!("{given}/").starts_with(&format!("{start}/"));
            prop_assert_eq!(plain.first_departures().iter().any(begins_with), spelling != plain);
        }
    }
}
