//! Reading the header of a classic file.
//!
//! These formats have no checksums, and the netCDF library reads a file that is cut short as if it ended in
//! zeros. So all that the header says twice is compared, and so is the length of the file.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sheaf_core::arrays::Element;

use super::{
    ATTRIBUTES_TAG, DIMENSIONS_TAG, MAGIC, Place, VARIABLES_TAG, WORD, in_stored_order,
    record_count, unplaced,
};
use crate::dataset::{Attribute, Dataset, Dimension, Variable, element_of, swap_bytes};

/// More than the header of any file whose arrays and attributes a checkpoint can have.
const MAX_HEADER: u64 = 64 << 20;
const MAX_NAME: u64 = 256;
/// CDF-1 and CDF-2 have only the first few types.
const LAST_CLASSIC_TYPE: u64 = 6;

fn damaged(why: impl std::fmt::Display) -> anyhow::Error {
    anyhow!("its header is damaged: {why}")
}

/// What the `file` of this `size` has, and where.
pub fn read_header(file: &File, size: u64) -> Result<(Dataset, Vec<Place>)> {
    let mut header = Header { rest: BufReader::new(file), at: 0, size, version: 1 };
    header.version = header.bytes(WORD)?[MAGIC.len()];
    ensure!(matches!(header.version, 1 | 2 | 5), damaged("no format has its number"));
    let mut dataset = Dataset::default();
    let records = header.count()?;
    let is_streamed = records == if header.version == 5 { u64::MAX } else { u32::MAX.into() };
    ensure!(!is_streamed, "its writer has not said how many records it has");
    dataset.dimensions = header.list(DIMENSIONS_TAG, "dimensions", |header| {
        Ok(Dimension { name: header.name()?, length: header.count()? })
    })?;
    for (at, dimension) in dataset.dimensions.iter_mut().enumerate().filter(|it| it.1.length == 0) {
        ensure!(dataset.unlimited.replace(at).is_none(), damaged("two dimensions are unlimited"));
        dimension.length = records;
    }
    dataset.attributes = header.attributes()?;
    let listed = header.list(VARIABLES_TAG, "variables", |header| header.variable(&dataset))?;
    let stated: Vec<_>;
    (dataset.variables, stated) = listed.into_iter().unzip();
    check_unique(dataset.dimensions.iter().map(|it| &*it.name))?;
    check_unique(dataset.variables.iter().map(|it| &*it.name))?;

    let mut places = unplaced(&dataset).map_err(damaged)?;
    for ((place, stated), variable) in places.iter_mut().zip(stated).zip(&dataset.variables) {
        place.begin = stated.begin;
        let padded = place.slice.next_multiple_of(WORD);
        // A size that does not fit in its field is not stated. Some writers leave out the padding.
        let is_unstated = header.version != 5 && padded > u32::MAX.into();
        // SciPy states the size of the records that it has, which may be none.
        let is_empty = dataset.has_records(variable) && records == 0;
        ensure!(
            is_unstated || is_empty || [padded, place.slice].contains(&stated.size),
            damaged(format!("the size of {} is not that of its shape and type", variable.name))
        );
    }
    let end = check_places(&dataset, &places, header.at, size)?;
    // Only records are added after the header is written. Another file may end in anything, as one from memory does.
    if dataset.variables.iter().any(|variable| records > 0 || dataset.has_records(variable)) {
        check_no_more_records(file, end, size)?;
    }
    // A header that has shrunk may leave its old end behind, but that names no other variable.
    if let Ok((next, _)) = header.variable(&dataset) {
        let is_within = places.iter().all(|place| place.begin >= header.at);
        let is_counted = dataset.variables.iter().any(|known| known.name == next.name);
        ensure!(is_counted || !is_within, damaged(format!("it does not count {}", next.name)));
    }
    Ok((dataset, places))
}

fn check_unique<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut seen = BTreeSet::new();
    match names.into_iter().find(|name| !seen.insert(*name)) {
        Some(name) => Err(damaged(format!("it has the name {name} twice"))),
        None => Ok(()),
    }
}

/// Fails unless the variables follow each other, between the `header`'s end and that of the file. Gives their end.
fn check_places(dataset: &Dataset, places: &[Place], header: u64, size: u64) -> Result<u64> {
    let (mut free, mut first_record) = (header, None);
    let mut end = header;
    for at in in_stored_order(dataset) {
        let (variable, Place { begin, slice, stride }) = (&dataset.variables[at], places[at]);
        let name = &variable.name;
        let slices = if dataset.has_records(variable) { record_count(dataset) } else { 1 };
        if slices == 0 {
            end = end.max(begin);
            continue;
        }
        let is_aligned = begin.is_multiple_of(WORD);
        ensure!(is_aligned, damaged(format!("{name} begins within a word")));
        ensure!(begin >= free, damaged(format!("{name} overlaps what comes before it")));
        free = begin.saturating_add(slice);
        if dataset.has_records(variable) {
            let first = *first_record.get_or_insert(begin);
            ensure!(free - first <= stride, damaged(format!("{name} lies outside its record")));
        }
        end = free.saturating_add(stride.saturating_mul(slices - 1));
        ensure!(
            end <= size,
            "it is cut short, or its header is damaged: it has {size} bytes, and {name} ends at \
             byte {end}"
        );
    }
    Ok(end)
}

/// Fails if anything but padding follows the last record that the header counts, which ends at `end`.
fn check_no_more_records(file: &File, end: u64, size: u64) -> Result<()> {
    let end = end.next_multiple_of(WORD).min(size);
    let mut next = vec![0; (size - end).min(1 << 20) as usize];
    file.read_exact_at(&mut next, end)?;
    ensure!(
        next.iter().all(|byte| *byte == 0),
        "it has data from byte {end} on that its header does not list. That may be records of a \
         writer that has not closed it. To do without them, import a copy that `nccopy` has made"
    );
    Ok(())
}

/// What a header says of a variable's place.
struct Stated {
    size: u64,
    begin: u64,
}

struct Header<'a> {
    rest: BufReader<&'a File>,
    at: u64,
    size: u64,
    version: u8,
}

impl Header<'_> {
    /// So many bytes, without their padding.
    fn bytes(&mut self, length: u64) -> Result<Vec<u8>> {
        let padded = length.min(self.size + 1).next_multiple_of(WORD);
        self.at += padded;
        let size = self.size;
        ensure!(
            self.at <= size,
            "it is cut short, or damaged: its {size} bytes end within its header"
        );
        ensure!(
            self.at <= MAX_HEADER,
            "its header is damaged, or has more than {MAX_HEADER} bytes"
        );
        let mut bytes = vec![0; padded as usize];
        self.rest.read_exact(&mut bytes)?;
        bytes.truncate(length as usize);
        Ok(bytes)
    }

    fn number(&mut self, is_wide: bool) -> Result<u64> {
        let bytes = self.bytes(if is_wide { 2 * WORD } else { WORD })?;
        Ok(bytes.into_iter().fold(0, |number, byte| number << 8 | u64::from(byte)))
    }

    fn count(&mut self) -> Result<u64> {
        self.number(self.version == 5)
    }

    fn name(&mut self) -> Result<String> {
        let (at, length) = (self.at, self.count()?);
        let bad = || damaged(format!("there is no name at byte {at}"));
        ensure!((1..=MAX_NAME).contains(&length), bad());
        let padded = self.bytes(length.next_multiple_of(WORD))?;
        let mut name = &padded[..length as usize];
        // Outside define mode, the library shortens a name by filling it up with null characters.
        if name.ends_with(&[0]) {
            name = &padded[..padded.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)];
        }
        let name = String::from_utf8(name.to_vec()).ok();
        name.filter(|name| !name.is_empty() && !name.contains(char::is_control)).with_context(bad)
    }

    fn element(&mut self, owner: &str) -> Result<Element> {
        let code = self.number(false)?;
        let known = element_of(code).filter(|_| self.version == 5 || code <= LAST_CLASSIC_TYPE);
        known.ok_or_else(|| damaged(format!("{owner} has no type of its format")))
    }

    fn list<T>(
        &mut self,
        tag: u32,
        what: &str,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let (at, found, count) = (self.at, self.number(false)?, self.count()?);
        if found != tag.into() && (found, count) != (0, 0) {
            bail!(damaged(format!("there is no list of {what} at byte {at}")));
        }
        (0..count).map(|_| item(self)).collect()
    }

    fn attributes(&mut self) -> Result<Vec<Attribute>> {
        let attributes = self.list(ATTRIBUTES_TAG, "attributes", |header| {
            let name = header.name()?;
            let (element, count) = (header.element(&name)?, header.count()?);
            let mut cells = header.bytes(count.saturating_mul(element.size()))?;
            swap_bytes(element, &mut cells);
            Ok(Attribute { name, element, cells })
        })?;
        check_unique(attributes.iter().map(|it| &*it.name))?;
        Ok(attributes)
    }

    fn variable(&mut self, dataset: &Dataset) -> Result<(Variable, Stated)> {
        let name = self.name()?;
        let mut dimensions = Vec::new();
        for _ in 0..self.count()? {
            let at = self.count()? as usize;
            let is_misplaced = dataset.unlimited == Some(at) && !dimensions.is_empty();
            ensure!(
                at < dataset.dimensions.len() && !is_misplaced,
                damaged(format!("{name} has a dimension that it cannot have"))
            );
            dimensions.push(at);
        }
        let (attributes, element) = (self.attributes()?, self.element(&name)?);
        let stated = Stated { size: self.count()?, begin: self.number(self.version != 1)? };
        Ok((Variable { name, element, dimensions, attributes }, stated))
    }
}
