//! The patterns that a list such as `SHEAF_PATHS` stands for.
//!
//! A colon, a comma, a semicolon or a space may part two items, or belong to a name, and nothing in the list
//! says which. A file that goes unmatched is unprotected, so every reading counts.

use std::collections::BTreeSet;
use std::ops::Range;

use sheaf_net::os::variables::bare;

/// The most items that are rejoined. Each reading of a path costs every rank some lookups.
const MOST_REJOINED: usize = 16;

/// Every pattern that `list` may mean. Many names have spaces, so an item is parted at those only if
/// it `may_be_several`.
pub fn readings(list: &str, mut may_be_several: impl FnMut(&str) -> bool) -> BTreeSet<String> {
    let mut parts = BTreeSet::new();
    for item in [list, bare(list)].into_iter().flat_map(items) {
        for part in between_commas(&item).into_iter().chain([&*item]) {
            parts.extend(between_semicolons(part).into_iter().chain([part]).map(str::to_owned));
        }
    }
    let spaced = parts.iter().filter(|part| words(part).len() > 1);
    let (lists, names): (Vec<_>, Vec<_>) = spaced.partition(|part| may_be_several(part));
    // A name keeps its spaces also where it has been rejoined with its neighbours.
    let spaced = lists.iter().filter(|list| !names.iter().any(|name| list.contains(name.trim())));
    let mut patterns = BTreeSet::new();
    for part in spaced.flat_map(|part| runs_of_words(part)).chain(parts.iter().map(|it| &**it)) {
        // A name may really end in a space, or have braces.
        patterns.insert(part.to_owned());
        patterns.insert(bare(part).to_owned());
        patterns.extend(without_braces(bare(part)));
    }
    // As a path, this would be the whole working directory.
    patterns.remove("");
    patterns
}

/// What lies between the colons of `list`, and each run of neighbours with its colons.
fn items(list: &str) -> Vec<String> {
    let colons = unescaped(list).filter(|(_, letter)| *letter == ':');
    let parts = split_at(list, colons.map(|(at, _)| at));
    let runs = (1..=MOST_REJOINED).flat_map(|count| parts.windows(count));
    // Several whole paths in a row are a list, and no name.
    runs.map(|run| run.join(":")).filter(|item| item.matches(":/").count() <= 1).collect()
}

/// The parts of `item` between those commas and line ends that are outside brackets and braces.
fn between_commas(item: &str) -> Vec<&str> {
    let commas = outermost(item).filter(|(_, letter)| matches!(letter, ',' | '\n'));
    split_at(item, commas.map(|(at, _)| at))
}

fn between_semicolons(item: &str) -> Vec<&str> {
    split_at(item, outermost(item).filter(|(_, letter)| *letter == ';').map(|(at, _)| at))
}

/// Where the words of `item` are. White space parts none at its ends, or beside another separator.
pub fn words(item: &str) -> Vec<Range<usize>> {
    let is_separator = |letter| matches!(letter, ':' | ',' | ';' | '\n');
    let is_blank = |letter: char| letter.is_whitespace() && !is_separator(letter);
    let is_in_word = |letter: Option<char>| letter.is_some_and(|letter| !is_separator(letter));
    let (mut words, mut start) = (Vec::new(), 0);
    for (at, _) in outermost(item).filter(|(_, letter)| is_blank(*letter)) {
        let after = item[at..].trim_start_matches(is_blank);
        let before = item[..at].trim_end_matches(is_blank);
        if at > start && is_in_word(before.chars().last()) && is_in_word(after.chars().next()) {
            words.push(start..at);
            start = item.len() - after.len();
        }
    }
    words.push(start..item.len());
    words
}

/// Each word of `item`, and each run of neighbours with its spaces.
fn runs_of_words(item: &str) -> Vec<&str> {
    let words = words(item);
    let runs = (1..=MOST_REJOINED).flat_map(|count| words.windows(count));
    let runs = runs.map(|run| &item[run[0].start..run[run.len() - 1].end]);
    // As with colons, several whole paths in a row are no name.
    runs.filter(|run| run.matches(" /").count() <= 1).collect()
}

/// The words that a shell makes of `a.{nc,rst}`.
fn without_braces(pattern: &str) -> Vec<String> {
    let list_at = |open: usize| {
        let (length, _) = outermost(&pattern[open..]).nth(1).filter(|(_, end)| *end == '}')?;
        let choices = between_commas(&pattern[open + 1..open + length]);
        // As in a shell, braces without a comma are no list.
        (choices.len() > 1).then(|| (&pattern[..open], choices, &pattern[open + length + 1..]))
    };
    let mut opens = unescaped(pattern).filter(|(_, letter)| *letter == '{');
    let Some((before, choices, after)) = opens.find_map(|(at, _)| list_at(at)) else {
        return vec![pattern.to_owned()];
    };
    choices.iter().flat_map(|choice| without_braces(&format!("{before}{choice}{after}"))).collect()
}

/// The letters of `text` that follow no backslash, each with its position.
fn unescaped(text: &str) -> impl Iterator<Item = (usize, char)> {
    let mut is_escaped = false;
    text.char_indices().filter(move |(_, letter)| {
        let counts = !is_escaped;
        is_escaped = counts && *letter == '\\';
        counts
    })
}

/// As [`unescaped`], without what is inside brackets and braces.
fn outermost(text: &str) -> impl Iterator<Item = (usize, char)> {
    let mut depth = 0_usize;
    unescaped(text).filter(move |(_, letter)| {
        let before = depth;
        match letter {
            '[' | '{' => depth += 1,
            ']' | '}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        before.min(depth) == 0
    })
}

/// The parts of `text` between the `separators`, which are the positions of single bytes.
fn split_at(text: &str, separators: impl Iterator<Item = usize>) -> Vec<&str> {
    let mut start = 0;
    let part = |end| &text[std::mem::replace(&mut start, end + 1)..end];
    separators.chain([text.len()]).map(part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pattern::Pattern;

    fn matches(list: &str, name: &str) -> bool {
        readings(list, |_| true).iter().any(|glob| glob == name || Pattern::new(glob).matches(name))
    }

    #[test]
    fn a_list_is_read_as_people_type_it() {
        for list in [
            "rst_06:00:00",
            r"rst_06\:00\:00",
            "a:rst_??:00:00:b",
            "a, rst_06:00:00, b",
            "a : rst_* \r",
            "a\r\nrst_*\r\n",
            "\"a:rst_*\"",
            "'a':'rst_*'",
            "a;rst_*;",
            " a  rst_06:00:00\tb ",
            "'a' 'rst_*'",
            "é\u{a0}rst_*",
            "a, b {out,rst}_* ; c",
            "{out,r{e,s}t}_*",
            "rst_{00..18..6}:{00,30}:00",
            "rst_[^1][[:digit:]]:00:00",
        ] {
            assert!(matches(list, "rst_06:00:00"), "{list:?}");
            assert!(!matches(list, "history_06:00:00"), "{list:?}");
        }
    }

    #[test]
    fn a_name_that_is_odd_still_matches_itself() {
        for name in ["a,b", "a;b", "a  b", "a ", "~", "'a'", "{a,b}", r"a\b", "é,海", "a}{"] {
            assert!(matches(&format!("x:{name}"), name), "{name:?}");
        }
    }

    #[test]
    fn what_is_escaped_or_in_brackets_parts_nothing() {
        for list in [
            r"a\:*", r"a\,*", r"a\;*", r"a\ *", "a[x * y]", "a{x;*;y}", "a[x,*,y]", "a{x,*,y}",
            "{b}",
        ] {
            assert!(!matches(list, "b"), "{list}");
        }
        assert!(!readings(" :,; :\r", |_| true).contains(""));
    }
}
