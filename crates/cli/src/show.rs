//! What a person sees: lines, tables, sizes and progress.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use comfy_table::Table;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use sheaf::Location;
use sheaf_core::FileName;
use sheaf_core::records::KeptCheckpoint;
use sheaf_fs::within_from;
use sheaf_local::CommandClient;

pub use indicatif::DecimalBytes as Size;

/// Prints a line, and unlike `println!` does not panic if nobody is reading.
pub fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Says so if a checkpoint of `file` that a command has `found` is not the store's own.
pub fn remark_on_origin(client: &CommandClient, file: &FileName, found: &KeptCheckpoint) {
    if let Location::Folder(store, _, Some(from)) = client.site.location()
        && within_from(&found.root.dir).is_some()
    {
        let (store, from) = (store.display(), from.display());
        remark(format_args!(
            "{store} has no checkpoint of {file}, so this reads SHEAF_FROM, {from}"
        ));
    }
}

/// Prints a line on standard error, and unlike `eprintln!` does not panic if nobody is reading.
pub fn remark(text: impl Display) {
    writeln!(io::stderr(), "sheaf: {text}").ok();
}

/// Says why the command has failed, unless that has been said.
pub fn failure(error: &anyhow::Error) {
    // Whoever closed the pipe has seen enough.
    let is_unheard = error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe);
    if !is_unheard && !error.is::<crate::shared::Reported>() {
        remark(format_args!("{error:#}"));
    }
}

/// Columns with a heading and no borders, which `awk` reads as easily as a person.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    wide_table(heading, rows.into_iter().map(Vec::from))
}

/// As [`table`], for columns that come from several places.
pub fn wide_table<'a>(
    heading: impl IntoIterator<Item = &'a str>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let (mut table, heading) = (Table::new(), Vec::from_iter(heading));
    table.load_preset(comfy_table::presets::NOTHING).set_header(heading).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// A cell that may have nothing to say.
pub fn cell(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// A stored date, which a wrong clock may have put beyond any that can be printed.
pub fn date(seconds_since_1970: u64) -> SystemTime {
    const END_OF_9999: u64 = 253_402_300_799;
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds_since_1970.min(END_OF_9999))
}

/// Progress towards `total` bytes. It shows only at a terminal, and vanishes when it is dropped.
pub fn bar(doing: &str, total: u64) -> ProgressBar {
    let template = "{msg} {wide_bar} {decimal_bytes} of {decimal_total_bytes}, {eta} left";
    animate(ProgressBar::new(total), doing, template)
}

/// As [`bar`], for work that does not say how far it has come.
pub fn spinner(doing: &str) -> ProgressBar {
    animate(ProgressBar::new_spinner(), doing, "{spinner} {msg}, {elapsed}")
}

fn animate(bar: ProgressBar, doing: &str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    let bar =
        bar.with_style(style).with_message(doing.to_owned()).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}
