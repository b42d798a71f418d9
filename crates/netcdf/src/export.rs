//! A checkpoint's arrays as a netCDF file.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result, ensure};
use sheaf_core::ByteRange;
use sheaf_core::arrays::{Array, Contents, Element, Order};

use crate::attributes::{check_name, to_netcdf};
use crate::classic::{Place, write_header};
use crate::dataset::{
    Attribute, Dataset, Dimension, LeftOut, Variable, check_composed, code_of, swap_bytes, unfit,
};

/// The attribute, and its text, by which xarray knows bytes for booleans.
pub const BOOL_MARK: (&str, &str) = ("dtype", "bool");
/// The same for an array whose axes have been reversed, so that an import can give it back as it was.
pub const FORTRAN_MARK: (&str, &str) = ("sheaf_order", "fortran");

/// The plan of a file in the format CDF-5. What is not written of it must read as zeros.
pub struct Export {
    /// The first bytes of the file.
    pub header: Vec<u8>,
    /// The length of the file.
    pub size: u64,
    /// For each variable, the range of the checkpoint that has its cells.
    pub sources: Vec<ByteRange>,
    places: Vec<(Element, Place)>,
}

impl Export {
    /// Plans the file of these `contents`, in which the dimension of this name is `unlimited`.
    pub fn new(
        contents: &Contents,
        unlimited: Option<&str>,
        mut left_out: LeftOut,
    ) -> Result<Self> {
        let metadata = contents.metadata();
        let mut plan = Plan::default();
        plan.dataset.attributes = to_netcdf("", None, &metadata.attributes, &mut left_out)?;
        let chosen =
            Vec::from_iter(contents.iter().filter(|(array, _)| !left_out.has(&array.name)));
        // The names that a model has given come before those that are made up.
        for (array, _) in &chosen {
            for (name, &length) in metadata.array(&array.name).dimensions.iter().zip(&array.shape) {
                check_name(name)
                    .map_err(|why| unfit(&array.name, format!("lies along {name}, which {why}")))?;
                plan.dimension(name, length);
            }
        }
        if let Some(name) = unlimited {
            let at =
                plan.by_name.get(name).with_context(|| format!("it has no dimension {name}"))?;
            plan.dataset.unlimited = Some(*at);
        }
        for (array, _) in &chosen {
            plan.add(array, contents, &mut left_out)?;
        }
        check_all_composed(&plan.dataset)?;
        left_out.check_all_met()?;
        ensure!(!chosen.is_empty() || contents.is_empty(), "all its arrays are left out");
        let (header, places, size) = write_header(&plan.dataset)?;
        let sources = chosen.iter().map(|(array, offset)| ByteRange::at(*offset, array.bytes()));
        let places = plan.dataset.variables.iter().map(|it| it.element).zip(places).collect();
        Ok(Self { header, size, sources: sources.collect(), places })
    }

    /// Has `write` put whole `cells`, which start at this `offset` within a `variable`, at their offsets in
    /// the file. It changes their byte order.
    pub fn place(
        &self,
        variable: usize,
        offset: u64,
        cells: &mut [u8],
        mut write: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (element, place) = self.places[variable];
        swap_bytes(element, cells);
        let mut rest = &*cells;
        for range in place.ranges(ByteRange::at(offset, rest.len() as u64)) {
            let (own, after) = rest.split_at(range.len() as usize);
            write(range.start, own)?;
            rest = after;
        }
        Ok(())
    }
}

fn check_all_composed(dataset: &Dataset) -> Result<()> {
    let check_attributes = |owner: &str, attributes: &[Attribute]| {
        attributes
            .iter()
            .try_for_each(|it| check_composed(&it.name, &format!("{owner}:{}", it.name)))
    };
    for Variable { name, dimensions, attributes, .. } in &dataset.variables {
        check_composed(name, name)?;
        dimensions.iter().try_for_each(|&at| check_composed(&dataset.dimensions[at].name, name))?;
        check_attributes(name, attributes)?;
    }
    check_attributes("", &dataset.attributes)
}

#[derive(Default)]
struct Plan {
    dataset: Dataset,
    by_name: BTreeMap<String, usize>,
}

impl Plan {
    fn dimension(&mut self, name: &str, length: u64) -> usize {
        *self.by_name.entry(name.to_owned()).or_insert_with(|| {
            self.dataset.dimensions.push(Dimension { name: name.to_owned(), length });
            self.dataset.dimensions.len() - 1
        })
    }

    /// A dimension for an `axis` of `array` that has no name. It is called as in xarray, unless that is taken.
    fn made_up(&mut self, array: &Array, axis: usize) -> usize {
        let length = array.shape[axis];
        let is_empty = |at: &usize| length == 0 && self.dataset.dimensions[*at].length == 0;
        if let Some(at) = self.dataset.unlimited.filter(is_empty) {
            return at;
        }
        // A name may have 256 bytes.
        let stem = array.name.char_indices().take_while(|(at, _)| *at < 200).map(|it| it.1);
        let first = format!("{}_dim_{axis}", String::from_iter(stem));
        let names = std::iter::once(first.clone()).chain((2..).map(|it| format!("{first}_{it}")));
        let name = names.into_iter().find(|name| !self.by_name.contains_key(name));
        self.dimension(&name.unwrap_or_default(), length)
    }

    fn add(&mut self, array: &Array, contents: &Contents, left_out: &mut LeftOut) -> Result<()> {
        let (name, own) = (&array.name, contents.metadata().array(&array.name));
        check_name(name).map_err(|why| unfit(name, why))?;
        let element = if array.element == Element::Bool { Element::Int8 } else { array.element };
        code_of(element)
            .ok_or_else(|| unfit(name, format!("is of {element}, which netCDF lacks")))?;
        let mut dimensions =
            Vec::from_iter((0..array.shape.len()).map(|axis| match own.dimensions.get(axis) {
                Some(dimension) => self.by_name[dimension],
                None => self.made_up(array, axis),
            }));
        if array.order == Order::Fortran {
            dimensions.reverse();
        }
        self.check_records(name, &dimensions)?;
        let mut attributes = to_netcdf(name, Some(element), &own.attributes, left_out)?;
        let is_reversed = array.order == Order::Fortran && dimensions.len() > 1;
        for ((mark, text), is_due) in
            [(BOOL_MARK, array.element == Element::Bool), (FORTRAN_MARK, is_reversed)]
        {
            let marker =
                Attribute { name: mark.into(), element: Element::Char, cells: text.into() };
            match attributes.iter().find(|it| it.name == mark) {
                Some(other) if is_due && *other != marker => {
                    return Err(unfit(
                        &format!("{name}:{mark}"),
                        format!("must be \"{text}\" here"),
                    ));
                }
                None if is_due => attributes.push(marker),
                _ => {}
            }
        }
        self.dataset.variables.push(Variable {
            name: name.clone(),
            element,
            dimensions,
            attributes,
        });
        Ok(())
    }

    /// The format takes a dimension without cells for the unlimited one, which is each variable's slowest.
    fn check_records(&mut self, name: &str, dimensions: &[usize]) -> Result<()> {
        for (axis, &at) in dimensions.iter().enumerate() {
            let Dimension { name: dimension, length } = &self.dataset.dimensions[at];
            if *length > 0 && self.dataset.unlimited != Some(at) {
                continue;
            }
            if axis > 0 || *self.dataset.unlimited.get_or_insert(at) != at {
                let why = format!(
                    "lies along {dimension}, which is empty or unlimited. CDF-5 allows one such \
                     dimension, as the slowest axis"
                );
                return Err(unfit(name, why));
            }
        }
        Ok(())
    }
}
