//! `sheaf ls` and `sheaf rm`.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde::{Serialize, Serializer};
use sheaf_coordinator::StoreClient;
use sheaf_core::arrays::{Array, ArrayMetadata, Attributes, Contents};
use sheaf_core::expiry::Pin;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{Checkpoint, FileName, Report, SheafError, Status};
use sheaf_fs::Signpost;
use sheaf_local::CommandClient;
use sheaf_local::options::LocationOption;

use crate::history;
use crate::output::Output;
use crate::show::{self, Size};

pub fn file_name(name: &str) -> Result<FileName, SheafError> {
    FileName::new(name)
}

/// List files, their checkpoints, and the arrays in those
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  sheaf ls\n  sheaf ls ocean --json\n  sheaf ls ocean --history"
)]
pub struct ListArgs {
    /// Only this file, and where the time of each save went
    #[arg(value_parser = file_name)]
    file: Option<FileName>,
    /// Show its recent saves and loads instead, also those that have failed or expired
    #[arg(long, requires = "file")]
    history: bool,
    #[command(flatten)]
    location: LocationOption,
    #[command(flatten)]
    output: Output,
}

impl ListArgs {
    pub fn run(self) -> Result<()> {
        let client = self.location.connect()?;
        if let Some(name) = self.file.as_ref().filter(|_| self.history) {
            return history::print(&client, &client.stored_name(name)?, &self.output);
        }
        let files = match &self.file {
            Some(name) => {
                let name = client.stored_name(name)?;
                let file = client.runtime.block_on(client.store.file_to_read(&name))?;
                ensure!(file.highest_number() > Checkpoint(0), "there is no file {name}");
                file.checkpoints.last().inspect(|it| show::remark_on_origin(&client, &name, it));
                [(name, file)].into()
            }
            None => client.runtime.block_on(client.store.files())?,
        };
        let listing = client.runtime.block_on(Listing::of(&client.store, files));
        match &listing.files[..] {
            [file] if self.file.is_some() => {
                self.output.print(&listing, format_args!("{listing}\n\n{}", file.reports()))
            }
            _ => self.output.print(&listing, &listing),
        }
    }
}

#[derive(Serialize)]
struct Listing {
    files: Vec<ListedFile>,
}

#[derive(Serialize)]
struct ListedFile {
    name: FileName,
    checkpoints: Vec<ListedCheckpoint>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    damaged: Vec<DamagedCheckpoint>,
}

/// A checkpoint in a folder whose description cannot be read.
#[derive(Serialize)]
struct DamagedCheckpoint {
    number: Checkpoint,
    reason: String,
}

#[derive(Serialize)]
struct ListedCheckpoint {
    number: Checkpoint,
    size: u64,
    declared: u64,
    /// What the declared bytes take once they are compressed, without parity.
    stored: u64,
    committed: String,
    /// Why it does not expire.
    #[serde(skip_serializing_if = "Option::is_none")]
    pinned: Option<Pin>,
    /// Whether its close through MPI-IO is one of several that may have made up a save.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    partly_rewritten: bool,
    report: Report,
    #[serde(flatten, serialize_with = "as_arrays_and_attributes")]
    contents: Contents,
    /// Why the `contents` are not known.
    #[serde(skip_serializing_if = "Option::is_none")]
    arrays_unreadable: Option<String>,
}

#[derive(Serialize, PartialEq)]
struct ListedArray<'a> {
    #[serde(flatten)]
    array: &'a Array,
    offset: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dimensions: &'a Vec<String>,
    #[serde(serialize_with = "as_map", skip_serializing_if = "Attributes::is_empty")]
    attributes: &'a Attributes,
}

fn as_map<S: Serializer>(attributes: &Attributes, serializer: S) -> Result<S::Ok, S::Error> {
    attributes.for_json().serialize(serializer)
}

fn listed_arrays(contents: &Contents) -> impl Iterator<Item = ListedArray<'_>> {
    contents.iter().map(|(array, offset)| {
        let ArrayMetadata { dimensions, attributes } = contents.metadata().array(&array.name);
        ListedArray { array, offset, dimensions, attributes }
    })
}

fn as_arrays_and_attributes<S: Serializer>(
    contents: &Contents,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Listed<'a> {
        arrays: Vec<ListedArray<'a>>,
        #[serde(serialize_with = "as_map", skip_serializing_if = "Attributes::is_empty")]
        attributes: &'a Attributes,
    }
    let attributes = &contents.metadata().attributes;
    Listed { arrays: listed_arrays(contents).collect(), attributes }.serialize(serializer)
}

impl Listing {
    async fn of(store: &StoreClient, files: BTreeMap<FileName, File>) -> Self {
        /// Lists of arrays that are read at a time.
        const AT_ONCE: usize = 16;
        let kept = files.values().flat_map(|file| &file.checkpoints);
        let listed = stream::iter(kept).map(|kept| ListedCheckpoint::of(store, kept));
        let mut listed = listed.buffered(AT_ONCE);
        let mut listing = Self { files: Vec::new() };
        for (name, file) in &files {
            let checkpoints = listed.by_ref().take(file.checkpoints.len()).collect().await;
            let damaged = file.damaged.iter().map(|(number, why)| DamagedCheckpoint {
                number: *number,
                reason: why.message.clone(),
            });
            let damaged = damaged.collect();
            listing.files.push(ListedFile { name: name.clone(), checkpoints, damaged });
        }
        listing
    }
}

impl ListedCheckpoint {
    async fn of(store: &StoreClient, kept: &KeptCheckpoint) -> Self {
        // A checkpoint is listed even while its servers are down, or if it is damaged.
        let contents = store.peek_arrays(kept).await;
        Self {
            number: kept.number,
            size: kept.size,
            declared: kept.declared,
            stored: kept.declared.saturating_sub(kept.report.shrinkage),
            committed: humantime::format_rfc3339_seconds(show::date(kept.time)).to_string(),
            pinned: kept.pin,
            partly_rewritten: kept
                .save
                .as_ref()
                .is_some_and(|save| save.is_in_doubt && save.has_unclean_close),
            report: *kept.report.clone(),
            arrays_unreadable: contents.as_ref().err().map(|why| why.message.clone()),
            contents: contents.unwrap_or_default(),
        }
    }
}

impl ListedFile {
    /// The report of each save.
    fn reports(&self) -> String {
        let row = |ListedCheckpoint { number, report, .. }: &ListedCheckpoint| {
            [number.to_string()].into_iter().chain(history::report_cells(report)).collect()
        };
        let heading = ["CHECKPOINT"].into_iter().chain(history::REPORT_HEADING);
        show::wide_table(heading, self.checkpoints.iter().map(row))
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.files.iter().flat_map(|file| {
            file.checkpoints.iter().map(|checkpoint| {
                [
                    file.name.to_string(),
                    checkpoint.number.to_string(),
                    Size(checkpoint.size).to_string(),
                    Size(checkpoint.declared).to_string(),
                    checkpoint.committed.clone(),
                    Size(checkpoint.stored).to_string(),
                ]
            })
        });
        show::table(["FILE", "CHECKPOINT", "SIZE", "DECLARED", "COMMITTED", "STORED"], rows)
            .fmt(formatter)?;
        self.files.iter().try_for_each(|file| file.show_pins(formatter))?;
        self.files.iter().try_for_each(|file| file.show_mixes(formatter))?;
        for DamagedCheckpoint { reason, .. } in self.files.iter().flat_map(|file| &file.damaged) {
            write!(formatter, "\nWarning: {reason}")?;
        }
        self.files.iter().try_for_each(|file| file.show_arrays(formatter))
    }
}

impl ListedFile {
    /// Says why checkpoints are pinned, once for each reason that neighbours share.
    fn show_pins(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pinned = self.checkpoints.iter().filter_map(|it| Some((it.number, it.pinned?)));
        for alike in Vec::from_iter(pinned).chunk_by(|one, next| one.1 == next.1) {
            let numbers = Vec::from_iter(alike.iter().map(|(number, _)| number.to_string()));
            write!(formatter, "\n{} {}: {}", self.name, numbers.join(", "), alike[0].1)?;
        }
        Ok(())
    }

    fn show_mixes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mixes = self.checkpoints.iter().filter(|it| it.partly_rewritten);
        let numbers = Vec::from_iter(mixes.map(|it| it.number.to_string())).join(", ");
        if numbers.is_empty() {
            return Ok(());
        }
        write!(formatter, "\n{} {numbers}: saved in several opens, so may mix two saves", self.name)
    }

    /// Shows each list of arrays once, under the checkpoints that have it, and then their attributes.
    fn show_arrays(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let are_alike = |one: &ListedCheckpoint, next: &ListedCheckpoint| {
            listed_arrays(&one.contents).eq(listed_arrays(&next.contents))
        };
        let alike = self.checkpoints.chunk_by(are_alike);
        for checkpoints in alike.filter(|checkpoints| !checkpoints[0].contents.is_empty()) {
            let numbers: Vec<_> = checkpoints.iter().map(|one| one.number.to_string()).collect();
            write!(formatter, "\n\nArrays in {} {}", self.name, numbers.join(", "))?;
            for ListedArray { array, dimensions, attributes, .. } in
                listed_arrays(&checkpoints[0].contents)
            {
                write!(formatter, "\n  {array}")?;
                if !dimensions.is_empty() {
                    write!(formatter, " along {}", dimensions.join(", "))?;
                }
                show_attributes(formatter, "    ", attributes)?;
            }
        }
        for ListedCheckpoint { number, contents, arrays_unreadable, .. } in &self.checkpoints {
            let attributes = &contents.metadata().attributes;
            if !attributes.is_empty() {
                write!(formatter, "\n\nAttributes of {} {number}", self.name)?;
                show_attributes(formatter, "  ", attributes)?;
            }
            if let Some(why) = arrays_unreadable {
                let name = &self.name;
                write!(
                    formatter,
                    "\n\nWarning: the arrays of {name} {number} cannot be read: {why}"
                )?;
            }
        }
        Ok(())
    }
}

fn show_attributes(
    formatter: &mut fmt::Formatter<'_>,
    indent: &str,
    attributes: &Attributes,
) -> fmt::Result {
    attributes.iter().try_for_each(|(name, value)| write!(formatter, "\n{indent}{name} = {value}"))
}

/// Remove a file with all its checkpoints, and free its space
///
/// With --after, go back instead: the checkpoints above N count as never committed, and their
/// numbers may be used again. That is refused if one of them is pinned by hand.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  sheaf rm ocean\n  sheaf rm ocean --after 60\n  sheaf rm ocean --checkpoint 30"
)]
pub struct Remove {
    /// The file
    #[arg(value_parser = file_name)]
    file: FileName,
    /// Remove only the checkpoints above this one, which must be kept and is then the newest
    #[arg(long, value_name = "N")]
    after: Option<u64>,
    /// Remove only this checkpoint, pinned or not, which must not be the newest
    #[arg(long, value_name = "N", conflicts_with = "after")]
    checkpoint: Option<u64>,
    #[command(flatten)]
    location: LocationOption,
}

/// Has the signpost of `file`, if there is one, stand for the checkpoint that its user has just made the newest.
pub fn point_signpost(client: &CommandClient, file: &FileName) -> Result<()> {
    let signpost = Signpost::of(&client.site, file).filter(|it| Signpost::stands_at(it.path()));
    let Some(signpost) = signpost else { return Ok(()) };
    let Some(newest) = client.file(file)?.checkpoints.pop() else { return Ok(()) };
    signpost
        .point_at(&newest)
        .with_context(|| format!("cannot rewrite {}", signpost.path().display()))
}

impl Remove {
    pub fn run(mut self) -> Result<()> {
        let client = self.location.connect()?;
        self.file = client.stored_name(&self.file)?;
        let _spinner = show::spinner("Removing");
        let CommandClient { runtime, store, .. } = &client;
        if let Some(number) = self.after {
            let chosen = runtime.block_on(store.choice_of(&self.file, Checkpoint(number)));
            runtime.block_on(store.go_back(&self.file, Checkpoint(number)))?;
            runtime.block_on(store.settle_chosen(&self.file, chosen));
            return point_signpost(&client, &self.file);
        }
        if let Some(number) = self.checkpoint {
            return Ok(runtime.block_on(store.remove_one(&self.file, Checkpoint(number)))?);
        }
        let removed = runtime.block_on(store.remove(&self.file));
        // A file that was never committed may have a draft too. What is left now, a sweep frees later.
        // A file that stays keeps its drafts, whose jobs may only be suspended.
        if removed.as_ref().err().is_none_or(|error| error.status == Status::NotCommitted) {
            runtime.block_on(store.free_dead_drafts(&self.file)).ok();
            if let Some(signpost) = Signpost::of(&client.site, &self.file) {
                let cannot = || format!("cannot remove {}", signpost.path().display());
                signpost.take_down().with_context(cannot)?;
            }
        }
        Ok(removed?)
    }
}
