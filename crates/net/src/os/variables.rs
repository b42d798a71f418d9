//! The settings in the environment: which there are, and how each kind of value is read.
//!
//! A value is read as people type it. A script from Windows ends it with a carriage return, and a
//! file of variables leaves its quotes and its `~` in place. A blank value counts as not set.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Once;
use std::time::Duration;

use nix::unistd::User;
use sheaf_core::{SheafError, Status};
use tracing::level_filters::LevelFilter;

/// All that users may set. docs/settings.md has the same, in this order.
const SETTINGS: &[&str] = &[
    "SHEAF_STORE",
    "SHEAF_CLUSTER",
    "SHEAF_FORMAT",
    "SHEAF_KEEP",
    "SHEAF_KEEP_EVERY",
    "SHEAF_FROM",
    "SHEAF_COMPRESS",
    "SHEAF_FILES",
    "SHEAF_PATHS",
    "SHEAF_UPDATES",
    "SHEAF_EVERY_RANK",
    "SHEAF_JOB",
    "SHEAF_LAUNCH",
    "SHEAF_RANK",
    "SHEAF_SIZE",
    "SHEAF_NODE",
    "SHEAF_INTERFACE",
    "SHEAF_ENCRYPT",
    "SHEAF_SILENCE",
    "SHEAF_LATENESS",
    "SHEAF_DEADLINE",
    "SHEAF_DOMAINS",
    "SHEAF_SHARED_WINDOWS",
    "SHEAF_LOG",
    "SHEAF_LOG_FORMAT",
    "SHEAF_METRICS",
];

/// What `sheaf run`, build tools and the tests set. So is all that begins with [`TEST_PREFIX`].
const SET_BY_TOOLS: &[&str] = &[
    "SHEAF_ADD_GOLDEN",
    "SHEAF_BUILD",
    "SHEAF_CHAOS_RECORDS",
    "SHEAF_FS_DIR",
    "SHEAF_FS_SCRIPT",
    "SHEAF_FUZZ_TIMES",
    "SHEAF_INJECTED_BUG",
    "SHEAF_OUTER_LAUNCHERS",
    "SHEAF_PREFIX",
    "SHEAF_PYTHON",
    "SHEAF_ROOT",
    "SHEAF_SIM",
    "SHEAF_TRAPS",
];
const TEST_PREFIX: &str = "SHEAF_TEST_";

/// Gives the value of a variable as it was typed. [`environment`] is the real one.
pub type Lookup<'a> = &'a dyn Fn(&str) -> Option<String>;

/// A variable of this process's environment, unless it is blank.
///
/// Bytes that are not UTF-8 are replaced, so that such a value is refused and not ignored.
pub fn environment(name: &str) -> Option<String> {
    debug_assert!(!is_unknown(name), "{name} is missing from the list of settings");
    let value = std::env::var_os(name)?.to_string_lossy().into_owned();
    (!bare(&value).is_empty()).then_some(value)
}

/// `typed` without the white space and the quotes around it.
pub fn bare(typed: &str) -> &str {
    let trimmed = typed.trim();
    let within = |quote| trimmed.strip_prefix(quote)?.strip_suffix(quote);
    ['"', '\''].into_iter().find_map(within).map_or(trimmed, str::trim)
}

/// The home directory that a leading `~` or `~USER` stands for, and the rest of `path`.
pub fn split_home(path: &str) -> Option<(PathBuf, &str)> {
    let after_tilde = path.strip_prefix('~')?;
    let (user, rest) = after_tilde.split_once('/').unwrap_or((after_tilde, ""));
    let home = match user {
        "" => std::env::home_dir()?,
        _ => User::from_name(user).ok()??.dir,
    };
    Some((home, rest.trim_start_matches('/')))
}

/// The text in the variable `name`.
pub fn text(variable: Lookup, name: &str) -> Option<String> {
    variable(name).map(|typed| bare(&typed).to_owned())
}

fn read<T, E: Display>(
    variable: Lookup,
    name: &str,
    convert: impl FnOnce(&str) -> Result<T, E>,
) -> Result<Option<T>, SheafError> {
    let Some(text) = text(variable, name) else { return Ok(None) };
    convert(&text).map(Some).map_err(|why| Status::Invalid.because(format!("{name}={text}: {why}")))
}

/// The number, or other value whose case matters, in the variable `name`.
pub fn parsed<T: FromStr<Err: Display>>(
    variable: Lookup,
    name: &str,
) -> Result<Option<T>, SheafError> {
    read(variable, name, str::parse)
}

/// The choice that the variable `name` makes with a word, in either case.
pub fn word<T: FromStr<Err: Display>>(
    variable: Lookup,
    name: &str,
) -> Result<Option<T>, SheafError> {
    read(variable, name, |word| word.to_lowercase().parse())
}

/// Whether the variable `name` says on or off.
pub fn switch(variable: Lookup, name: &str) -> Result<Option<bool>, SheafError> {
    read(variable, name, |word| match &*word.to_lowercase() {
        "1" | "on" | "yes" | "true" | ".true." => Ok(true),
        "0" | "off" | "no" | "false" | ".false." => Ok(false),
        _ => Err("expected on or off"),
    })
}

/// Whether `SHEAF_ENCRYPT` is off.
pub fn trusts_network(variable: Lookup) -> Result<bool, SheafError> {
    Ok(switch(variable, "SHEAF_ENCRYPT")? == Some(false))
}

/// Whether a setting may be this long.
pub fn is_time(time: Duration) -> bool {
    (1..1 << 40).contains(&time.as_millis())
}

/// The time in the variable `name`, which is in seconds unless it has a unit.
pub fn time(variable: Lookup, name: &str) -> Result<Option<Duration>, SheafError> {
    read(variable, name, |text| {
        let time = match text.parse() {
            Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
            // In upper case, `10M` would be ten months.
            Err(_) => humantime::parse_duration(&text.to_lowercase()).ok(),
        };
        time.filter(|time| is_time(*time)).ok_or("expected a positive time, such as 90 or 10min")
    })
}

/// The path in the variable `name`.
pub fn path(variable: Lookup, name: &str) -> Result<Option<PathBuf>, SheafError> {
    let Some(typed) = variable(name) else { return Ok(None) };
    if typed.contains(char::REPLACEMENT_CHARACTER) {
        return Err(Status::Invalid.because(format!(
            "{name}={typed} is not UTF-8: name it through a symbolic link whose path is"
        )));
    }
    let bare = bare(&typed);
    let meant = split_home(bare).map_or_else(|| bare.into(), |(home, rest)| home.join(rest));
    if meant == Path::new(&typed) {
        return Ok(Some(meant));
    }
    // `mkdir "$SHEAF_STORE"` makes the folder just as it was typed, and either may hold checkpoints.
    match (Holding::of(Path::new(&typed))?, Holding::of(&meant)?) {
        (Holding::Saves, Holding::Saves) => Err(Status::Invalid.because(format!(
            "{name} could mean {typed:?} or {meant:?}, and jobs have used both: move one of them away"
        ))),
        (Holding::Missing, _) | (Holding::Nothing, Holding::Nothing) => Ok(Some(meant)),
        (as_typed, tidied) => Ok(Some(if as_typed < tidied { meant } else { typed.into() })),
    }
}

/// What a path holds. The later, the likelier it is to be the one that is meant.
#[derive(PartialEq, PartialOrd)]
enum Holding {
    Missing,
    Nothing,
    Something,
    Saves,
}

impl Holding {
    fn of(path: &Path) -> Result<Self, SheafError> {
        let cannot =
            |why| sheaf_core::file_errors::file_error("look for", &path.to_string_lossy(), &why);
        let Ok(entries) = path.read_dir() else {
            return Ok(if path.try_exists().map_err(cannot)? {
                Self::Something
            } else {
                Self::Missing
            });
        };
        let mut found = Self::Nothing;
        for entry in entries {
            let name = entry.map_err(cannot)?.file_name();
            if name.to_string_lossy().ends_with(sheaf_core::folder::CHECKPOINTS_SUFFIX) {
                return Ok(Self::Saves);
            }
            found = Self::Something;
        }
        Ok(found)
    }
}

/// What `SHEAF_LOG` asks for.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct LogFilter {
    /// The level of all that `modules` does not name.
    pub level: Option<LevelFilter>,
    /// Items such as `sheaf_server=info`, which only the command heeds.
    pub modules: Vec<String>,
}

impl FromStr for LogFilter {
    type Err = &'static str;

    fn from_str(list: &str) -> Result<Self, Self::Err> {
        let expected = "expected off, error, warn, info, debug or trace";
        let mut filter = Self::default();
        for item in list.split(',').map(str::trim).filter(|item| !item.is_empty()) {
            match item {
                "warning" => filter.level = Some(LevelFilter::WARN),
                _ if item.contains('=') || item.starts_with("sheaf") => {
                    filter.modules.push(item.to_owned());
                }
                _ => filter.level = Some(item.parse().map_err(|_| expected)?),
            }
        }
        Ok(filter)
    }
}

/// `SHEAF_LOG`. A mistake in it stops nothing, and [`warn_of_ignored`] names that.
pub fn log_filter() -> LogFilter {
    word(&environment, "SHEAF_LOG").ok().flatten().unwrap_or_default()
}

/// Whether `SHEAF_LOG_FORMAT` asks for JSON.
pub fn logs_json(variable: Lookup) -> Result<Option<bool>, SheafError> {
    read(variable, "SHEAF_LOG_FORMAT", |word| match &*word.to_lowercase() {
        "json" => Ok(true),
        "text" => Ok(false),
        _ => Err("expected text or json"),
    })
}

fn is_unknown(name: &str) -> bool {
    let is_known =
        SETTINGS.contains(&name) || SET_BY_TOOLS.contains(&name) || name.starts_with(TEST_PREFIX);
    let has_wrong_case = || SETTINGS.iter().any(|known| known.eq_ignore_ascii_case(name));
    !is_known && (name.starts_with("SHEAF_") || has_wrong_case())
}

fn nearest_setting(name: &str) -> &'static str {
    let name = name.to_uppercase();
    let distance = |known: &&&str| strsim::damerau_levenshtein(&name, known);
    SETTINGS.iter().min_by_key(distance).expect("there are settings")
}

/// Logs each variable that looks like a setting and has no effect. It does so once in a process.
pub fn warn_of_ignored() {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        let names = std::env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned());
        for name in names.filter(|name| is_unknown(name)) {
            let nearest = nearest_setting(&name);
            tracing::warn!("ignoring {name}, which is unknown. The nearest setting is {nearest}");
        }
        let mistakes = [
            word::<LogFilter>(&environment, "SHEAF_LOG").err(),
            logs_json(&environment).err(),
            switch(&environment, "SHEAF_EVERY_RANK").err(),
        ];
        for mistake in mistakes.into_iter().flatten() {
            tracing::warn!("ignoring {}", mistake.message);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn typed(value: &str) -> impl Fn(&str) -> Option<String> {
        move |_| Some(value.to_owned())
    }

    #[test]
    fn the_guide_lists_every_setting_and_no_other() {
        let guide = include_str!("../../../../docs/settings.md");
        let first_cells =
            guide.lines().filter_map(|row| row.strip_prefix("| `")?.split('`').next());
        assert_eq!(Vec::from_iter(first_cells), SETTINGS);
    }

    #[test]
    fn an_unknown_name_leads_to_the_nearest_setting() {
        for (name, meant) in [
            ("SHEAF_PATH", "SHEAF_PATHS"),
            ("SHEAF_FORM", "SHEAF_FROM"),
            ("SHEAF_STORE_DIR", "SHEAF_STORE"),
            ("sheaf_keep", "SHEAF_KEEP"),
        ] {
            assert!(is_unknown(name), "{name}");
            assert_eq!(nearest_setting(name), meant);
        }
        assert!(!["SHEAF_KEEP", "SHEAF_TEST_X", "Sheaf_DIR", "PATH"].into_iter().any(is_unknown));
    }

    #[test]
    fn spaces_quotes_and_case_do_not_matter() {
        for number in ["5", " 5\r", "\"5\"\r", "' 5 '"] {
            assert_eq!(parsed(&typed(number), "N"), Ok(Some(5)), "{number:?}");
        }
        assert_eq!(word(&typed("Flat\r"), "N"), Ok(Some(sheaf_core::folder::Format::Flat)));
        assert_eq!(switch(&typed("Yes "), "N"), Ok(Some(true)));
        assert_eq!(switch(&typed("0"), "N"), Ok(Some(false)));
        assert_eq!(switch(&typed("2"), "N").unwrap_err().message, "N=2: expected on or off");
    }

    #[test]
    fn a_time_is_in_seconds_unless_it_has_a_unit() {
        for same in ["600", "600.0", "600s", "10m", "10M", "10 min"] {
            assert_eq!(time(&typed(same), "N"), Ok(Some(Duration::from_secs(600))), "{same}");
        }
        for unclear in ["0", "-1", "inf", "1,500", "10:00", "soon"] {
            assert!(time(&typed(unclear), "N").is_err(), "{unclear}");
        }
    }

    #[test]
    fn a_path_is_tidied_unless_it_exists_as_it_was_typed() {
        let read = |value: &str| path(&typed(value), "N").unwrap().unwrap();
        assert_eq!(read("~/run\r"), std::env::home_dir().unwrap().join("run"));
        assert_eq!(read("~root//run"), User::from_name("root").unwrap().unwrap().dir.join("run"));
        let dir = tempfile::tempdir().unwrap();
        let odd = dir.path().join("run\r");
        assert_eq!(read(odd.to_str().unwrap()), dir.path().join("run"));
        std::fs::create_dir(&odd).unwrap();
        assert_eq!(read(odd.to_str().unwrap()), odd);
        std::fs::create_dir_all(dir.path().join("run/f.sheaf")).unwrap();
        assert_eq!(read(odd.to_str().unwrap()), dir.path().join("run"));
        std::fs::create_dir(odd.join("f.sheaf")).unwrap();
        assert_eq!(path(&typed(odd.to_str().unwrap()), "N").unwrap_err().status, Status::Invalid);
    }

    #[test]
    fn a_misspelt_level_is_not_taken_for_a_module() {
        let filter: LogFilter = "warning, sheaf_server=info".parse().unwrap();
        assert_eq!(filter.level, Some(LevelFilter::WARN));
        assert_eq!(filter.modules, ["sheaf_server=info"]);
        assert!("verbose".parse::<LogFilter>().is_err());
    }
}
