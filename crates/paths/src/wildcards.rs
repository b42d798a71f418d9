//! The two wildcards of a [pattern](crate::pattern) that have a syntax of their own: `[a-z]` and `{1..9}`.

use std::ops::RangeInclusive;

/// Each class, with the first and the last letter of each of its ranges.
const CLASSES: [(&str, &str); 14] = [
    ("[:alnum:]", "09AZaz"),
    ("[:alpha:]", "AZaz"),
    ("[:ascii:]", "\0\x7f"),
    ("[:blank:]", "\t\t  "),
    ("[:cntrl:]", "\0\x1f\x7f\x7f"),
    ("[:digit:]", "09"),
    ("[:graph:]", "!~"),
    ("[:lower:]", "az"),
    ("[:print:]", " ~"),
    ("[:punct:]", "!/:@[`{~"),
    ("[:space:]", "\t\r  "),
    ("[:upper:]", "AZ"),
    ("[:word:]", "09AZaz__"),
    ("[:xdigit:]", "09AFaf"),
];

/// What one letter may be.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LetterSet {
    is_negated: bool,
    has_class: bool,
    ranges: Vec<RangeInclusive<char>>,
}

impl LetterSet {
    pub const ALL: Self = Self { is_negated: true, has_class: false, ranges: Vec::new() };

    /// Reads the set that follows a `[`, and gives what follows its `]`.
    pub fn parse(glob: &str) -> Option<(Self, &str)> {
        let negated = glob.strip_prefix(['!', '^']);
        let mut set = Self { is_negated: negated.is_some(), ..Self::ALL };
        // A `]` that comes first is a member.
        let mut rest = set.add_member(negated.unwrap_or(glob))?;
        while !rest.starts_with(']') {
            rest = set.add_member(rest)?;
        }
        Some((set, &rest[1..]))
    }

    pub fn contains(&self, letter: char) -> bool {
        // Beyond ASCII a class depends on the shell's locale. To protect a file too many is the safe mistake.
        let may_be_in_class = self.has_class && !letter.is_ascii();
        may_be_in_class || self.ranges.iter().any(|it| it.contains(&letter)) != self.is_negated
    }

    fn add_member<'a>(&mut self, glob: &'a str) -> Option<&'a str> {
        if let Some((name, ends)) = CLASSES.iter().find(|(name, _)| glob.starts_with(name)) {
            self.has_class = true;
            self.ranges.extend(ends.as_bytes().chunks(2).map(|it| it[0].into()..=it[1].into()));
            return Some(&glob[name.len()..]);
        }
        let (first, rest) = member(glob)?;
        let range_end = rest.strip_prefix('-').filter(|rest| !rest.starts_with(']'));
        let (last, rest) = range_end.map_or(Some((first, rest)), member)?;
        self.ranges.push(first..=last);
        Some(rest)
    }
}

/// The letter with which `glob` begins, however it is quoted, and what follows it.
fn member(glob: &str) -> Option<(char, &str)> {
    [("[.", ".]"), ("[=", "=]"), ("\\", ""), ("", "")].into_iter().find_map(|(before, after)| {
        let mut letters = glob.strip_prefix(before)?.chars();
        let letter = letters.next().filter(|letter| *letter != '/')?;
        Some((letter, letters.as_str().strip_prefix(after)?))
    })
}

/// The words of `{FIRST..LAST}` or `{FIRST..LAST..STEP}`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sequence {
    first: i64,
    last: i64,
    step: u64,
    /// To what length the numbers are filled with zeros. `None` if the words are letters.
    width: Option<usize>,
}

impl Sequence {
    /// Reads the sequence that follows a `{`, and gives what follows its `}`.
    pub fn parse(glob: &str) -> Option<(Self, &str)> {
        let (within, rest) = glob.split_once('}')?;
        let (first, last) = within.split_once("..")?;
        let (last, step) = last.split_once("..").unwrap_or((last, "1"));
        let step = step.parse::<i64>().ok()?.unsigned_abs().max(1);
        if let Some((first, last)) = code_of_letter(first).zip(code_of_letter(last)) {
            return Some((Self { first, last, step, width: None }, rest));
        }
        let is_filled = |end: &str| matches!(end.as_bytes(), [b'0', _, ..] | [b'-', b'0', _, ..]);
        let longest = first.len().max(last.len());
        let width = Some(if is_filled(first) || is_filled(last) { longest } else { 0 });
        Some((Self { first: first.parse().ok()?, last: last.parse().ok()?, step, width }, rest))
    }

    pub fn contains(&self, word: &str) -> bool {
        let Self { first, last, step, width } = *self;
        let value = match width {
            Some(width) => word.parse().ok().filter(|it: &i64| format!("{it:0width$}") == word),
            None => code_of_letter(word),
        };
        let range = first.min(last)..=first.max(last);
        value.is_some_and(|it| range.contains(&it) && it.abs_diff(first).is_multiple_of(step))
    }
}

fn code_of_letter(word: &str) -> Option<i64> {
    match *word.as_bytes() {
        [letter @ b'A'..=b'z'] => Some(letter.into()),
        _ => None,
    }
}
