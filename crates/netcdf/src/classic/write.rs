//! Writing the header of a file in the format CDF-5.

use anyhow::{Context, Result};
use sheaf_core::MAX_FILE_SIZE;

use super::{
    ATTRIBUTES_TAG, DIMENSIONS_TAG, MAGIC, Place, VARIABLES_TAG, WORD, in_stored_order,
    record_count, unplaced,
};
use crate::dataset::{Attribute, Dataset, code_of, swap_bytes};

/// The cells start at a multiple of this, which also leaves other tools some room to edit the header.
const FIRST_ALIGNMENT: u64 = 4096;

/// The header, each variable's place, and the size of the whole file.
pub fn write_header(dataset: &Dataset) -> Result<(Vec<u8>, Vec<Place>, u64)> {
    let mut places = unplaced(dataset)?;
    let length = encode(dataset, &places).len() as u64;
    let mut next = length.next_multiple_of(FIRST_ALIGNMENT);
    let mut size = None;
    for at in in_stored_order(dataset) {
        let place = &mut places[at];
        place.begin = next;
        if dataset.has_records(&dataset.variables[at]) {
            size.get_or_insert(
                next.saturating_add(place.stride.saturating_mul(record_count(dataset))),
            );
        }
        next = next.saturating_add(place.slice.next_multiple_of(WORD));
    }
    let size = Some(size.unwrap_or(next)).filter(|size| *size <= MAX_FILE_SIZE);
    let size = size.context("the file would have more than 2^60 bytes")?;
    Ok((encode(dataset, &places), places, size))
}

fn encode(dataset: &Dataset, places: &[Place]) -> Vec<u8> {
    let mut header = Header([MAGIC, &[5]].concat());
    header.number(record_count(dataset));
    header.list(DIMENSIONS_TAG, dataset.dimensions.len());
    for (at, dimension) in dataset.dimensions.iter().enumerate() {
        header.name(&dimension.name);
        header.number(if dataset.unlimited == Some(at) { 0 } else { dimension.length });
    }
    header.attributes(&dataset.attributes);
    header.list(VARIABLES_TAG, dataset.variables.len());
    for (variable, place) in dataset.variables.iter().zip(places) {
        header.name(&variable.name);
        header.number(variable.dimensions.len() as u64);
        variable.dimensions.iter().for_each(|&at| header.number(at as u64));
        header.attributes(&variable.attributes);
        header.word(code_of(variable.element).unwrap_or_default());
        header.number(place.slice.next_multiple_of(WORD));
        header.number(place.begin);
    }
    header.0
}

struct Header(Vec<u8>);

impl Header {
    fn word(&mut self, word: u32) {
        self.0.extend(word.to_be_bytes());
    }

    fn number(&mut self, number: u64) {
        self.0.extend(number.to_be_bytes());
    }

    fn padded(&mut self, bytes: &[u8]) {
        self.0.extend(bytes);
        self.0.resize(self.0.len().next_multiple_of(WORD as usize), 0);
    }

    fn name(&mut self, name: &str) {
        self.number(name.len() as u64);
        self.padded(name.as_bytes());
    }

    fn list(&mut self, tag: u32, count: usize) {
        self.word(if count == 0 { 0 } else { tag });
        self.number(count as u64);
    }

    fn attributes(&mut self, attributes: &[Attribute]) {
        self.list(ATTRIBUTES_TAG, attributes.len());
        for Attribute { name, element, cells } in attributes {
            self.name(name);
            self.word(code_of(*element).unwrap_or_default());
            self.number(cells.len() as u64 / element.size());
            let mut cells = cells.clone();
            swap_bytes(*element, &mut cells);
            self.padded(&cells);
        }
    }
}
