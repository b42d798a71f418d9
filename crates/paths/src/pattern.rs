//! One pattern, as bash reads it with `extglob`, `globstar` and `dotglob`.
//!
//! Any text is a pattern: as in bash, what is no well-formed wildcard stands for itself. So no mistake
//! in one part can keep the rest from matching. Lists in braces are [expanded](crate::pattern_list) before.

use std::collections::BTreeSet;

use crate::wildcards::{LetterSet, Sequence};

/// Byte positions in the text that is being matched.
type Positions = BTreeSet<usize>;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Pattern(Vec<Part>);

#[derive(Debug, Clone, PartialEq, Eq)]
enum Part {
    Text(String),
    /// `?` or `[a-z]`.
    Letter(LetterSet),
    /// `*`.
    AnyText,
    /// `**/`.
    AnyFolders,
    /// `{01..12}`. It is not expanded, since it may have millions of words.
    Sequence(Sequence),
    /// `+(a|b)` and the like, with that sign.
    Group(char, Vec<Pattern>),
}

impl Pattern {
    pub fn new(glob: &str) -> Self {
        let mut pattern = Self::default();
        let mut rest = glob;
        while let Some((part, after)) = pattern.next_part(rest) {
            pattern.push(part);
            rest = after;
        }
        pattern
    }

    /// The pattern that matches only `text`.
    pub fn literal(text: &str) -> Self {
        Self(vec![Part::Text(text.to_owned())])
    }

    /// What it matches, if it has no wildcard.
    pub fn as_literal(&self) -> Option<&str> {
        match &self.0[..] {
            [Part::Text(text)] => Some(text),
            _ => None,
        }
    }

    pub fn followed_by(mut self, next: Self) -> Self {
        next.0.into_iter().for_each(|part| self.push(part));
        self
    }

    /// Only `**/` matches a slash, besides a slash itself.
    pub fn matches(&self, text: &str) -> bool {
        self.ends(text, 0).contains(&text.len())
    }

    fn push(&mut self, part: Part) {
        match (self.0.last_mut(), part) {
            (Some(Part::Text(text)), Part::Text(more)) => *text += &more,
            (_, part) => self.0.push(part),
        }
    }

    /// The part with which `glob` goes on from this pattern, and what follows that.
    fn next_part<'a>(&self, glob: &'a str) -> Option<(Part, &'a str)> {
        let mut letters = glob.chars();
        let first = letters.next()?;
        let rest = letters.as_str();
        if let Some((choices, rest)) = "?*+@!".contains(first).then(|| group(rest)).flatten() {
            return Some((Part::Group(first, choices), rest));
        }
        let wildcard = match first {
            '*' if rest.starts_with("*/") && self.ends_with_folder() => {
                Some((Part::AnyFolders, &rest[2..]))
            }
            '*' => Some((Part::AnyText, rest)),
            '?' => Some((Part::Letter(LetterSet::ALL), rest)),
            '[' => LetterSet::parse(rest).map(|(set, rest)| (Part::Letter(set), rest)),
            '{' => Sequence::parse(rest).map(|(words, rest)| (Part::Sequence(words), rest)),
            '\\' => letters.next().map(|letter| (Part::Text(letter.into()), letters.as_str())),
            _ => None,
        };
        wildcard.or_else(|| Some((Part::Text(first.into()), rest)))
    }

    fn ends_with_folder(&self) -> bool {
        match self.0.last() {
            Some(Part::Text(text)) => text.ends_with('/'),
            last => matches!(last, None | Some(Part::AnyFolders)),
        }
    }

    /// Where in `text` a match can end that begins at `start`. Unlike backtracking, this is quick with many stars.
    fn ends(&self, text: &str, start: usize) -> Positions {
        let advance = |starts: Positions, part: &Part| {
            starts.into_iter().flat_map(|start| part.ends(text, start)).collect()
        };
        self.0.iter().fold(Positions::from([start]), advance)
    }
}

impl Part {
    fn ends(&self, text: &str, start: usize) -> Positions {
        let rest = &text[start..];
        let name = rest.split('/').next().unwrap_or_default();
        let within_name = (start..=start + name.len()).filter(|end| text.is_char_boundary(*end));
        match self {
            Self::Text(own) => {
                rest.starts_with(own).then(|| start + own.len()).into_iter().collect()
            }
            Self::Letter(set) => {
                let letter = name.chars().next().filter(|letter| set.contains(*letter));
                letter.map(|letter| start + letter.len_utf8()).into_iter().collect()
            }
            Self::AnyText => within_name.collect(),
            Self::AnyFolders => {
                rest.match_indices('/').map(|(at, _)| start + at + 1).chain([start]).collect()
            }
            Self::Sequence(words) => {
                within_name.filter(|end| words.contains(&text[start..*end])).collect()
            }
            Self::Group(sign, choices) => {
                let once = |start| choices.iter().flat_map(|it| it.ends(text, start)).collect();
                let mut ends: Positions = once(start);
                if matches!(sign, '*' | '+') {
                    ends = repeated(ends, once);
                }
                match sign {
                    '!' => within_name.filter(|end| !ends.contains(end)).collect(),
                    '*' | '?' => ends.into_iter().chain([start]).collect(),
                    _ => ends,
                }
            }
        }
    }
}

/// The `first` ends, and all to which further matches lead from there.
fn repeated(first: Positions, once: impl Fn(usize) -> Positions) -> Positions {
    let mut untried = first;
    let mut ends = Positions::new();
    while let Some(end) = untried.pop_first() {
        if ends.insert(end) {
            untried.extend(once(end));
        }
    }
    ends
}

/// The choices of the `(a|b)` with which `glob` begins, and what follows it.
fn group(glob: &str) -> Option<(Vec<Pattern>, &str)> {
    let mut rest = glob.strip_prefix('(').filter(|rest| rest.contains(')'))?;
    let mut choices = Vec::new();
    let mut choice = Pattern::default();
    loop {
        if let Some(after) = rest.strip_prefix(['|', ')']) {
            choices.push(std::mem::take(&mut choice));
            if rest.starts_with(')') {
                return Some((choices, after));
            }
            rest = after;
        } else {
            let (part, after) = choice.next_part(rest)?;
            choice.push(part);
            rest = after;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;

    const FILES: &str = "r1 r2 r02 r10 r-1 r007 ra rf rz rA r_ r] r- r[1 r{1} r .r r1.nc r12.h5 \
                         d/r1.nc d/e/r1.nc";
    const GLOBS: &str = r"r{1..10} r{01..03} r{10..0..4} r{-1..1} r{001..9} r{a..f} r{z..a..5} r{1..} r{1}
        **.nc r*** **/r1.nc d/**/*.nc d**/r* r?.nc r[[:xdigit:]] r[[:punct:]] r[![:alnum:]_]
        r[^a-f]* r[]a] r[a\-z] r[a-] r[[=a=]] r[[.f.]] r[* r\[? @(r1|ra) r+([0-9]) r*([0-9]).@(nc|h5)
        r?(1) r!(*.*) r+(0|@(1|7))";

    #[test]
    fn a_pattern_matches_the_files_that_bash_finds() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("d/e")).unwrap();
        FILES.split_whitespace().for_each(|file| fs::write(dir.path().join(file), "").unwrap());
        for glob in GLOBS.split_whitespace() {
            let listed = Command::new("bash")
                .args(["-O", "extglob", "-O", "globstar", "-O", "dotglob", "-c"])
                .arg(format!(r#"for it in {glob}; do [ -f "$it" ] && echo "$it"; done"#))
                .current_dir(&dir)
                .output()
                .unwrap();
            let listed = String::from_utf8(listed.stdout).unwrap();
            let matched = FILES.split_whitespace().filter(|file| Pattern::new(glob).matches(file));
            assert_eq!(BTreeSet::from_iter(matched), listed.lines().collect(), "{glob}");
        }
    }

    #[test]
    fn a_letter_beyond_ascii_matches_what_it_may_in_any_locale() {
        for glob in ["r?", "r[à-ü]", "r[[:alpha:]]", "r[![:alpha:]]"] {
            assert!(Pattern::new(glob).matches("ré"), "{glob}");
        }
        assert!(!Pattern::new("r[0-9]").matches("ré"));
    }
}
