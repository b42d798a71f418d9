//! What the netCDF library says of a file.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::null_mut;

use anyhow::{Context, Result, ensure};
use sheaf_core::arrays::Element;

use super::calls::Calls;
use super::hdf5::Member;
use crate::dataset::{
    Attribute, Dataset, Dimension, LeftOut, Variable, check_composed, element_of, unfit,
};

const GLOBAL: c_int = -1;
const STRING: c_int = 12;
/// The library allows one byte more, but then does not end the name.
const MAX_NAME: usize = 255;
/// HDF5 counts the bytes of an attribute's name in 16 bits, and the library copies them all.
const MAX_STORED_NAME: usize = 1 << 16;
const MAX_VAR_DIMS: usize = 1024;
/// No checkpoint has longer attributes.
const MAX_ATTRIBUTE: usize = 16 << 20;
/// The dataset of a variable that has a dimension's name, and is not its coordinate, begins so.
const NOT_A_COORDINATE: &str = "_nc4_non_coord_";
const FOREIGN_TYPE: &str =
    "has a compound, enumerated, opaque or ragged type, or another that a checkpoint lacks";

pub struct Description {
    pub dataset: Dataset,
    /// For each variable, the name of its dataset in HDF5.
    pub links: Vec<CString>,
    /// The places of the dimensions that are unlimited.
    pub unlimited: Vec<usize>,
}

/// Describes the file at `path`, in which HDF5 has found this `root` and its `members`.
/// Each dataset and attribute of those is described, is `left_out`, or is named in the error.
pub fn describe(
    calls: &Calls,
    path: &CStr,
    root: &Member,
    members: &[Member],
    left_out: &mut LeftOut,
) -> Result<Description> {
    let mut datasets = BTreeMap::new();
    for member in members {
        let (link, length) = (member.link.to_string_lossy(), member.link.count_bytes());
        // The library would overrun buffers of its own as it opens the file.
        ensure!(
            length <= MAX_NAME,
            "{link:.40}... has a name of {length} bytes, and netCDF reads at most {MAX_NAME}. Rename it"
        );
        let name = link.strip_prefix(NOT_A_COORDINATE).filter(|it| !it.is_empty()).unwrap_or(&link);
        let is_second = member.has_cells && datasets.insert(name.to_owned(), member).is_some();
        ensure!(!is_second, "it has two datasets for the variable {name}");
    }
    let attributes = members.iter().chain([root]).flat_map(|member| &member.attributes);
    let longest = attributes.map(String::len).fold(MAX_STORED_NAME, usize::max);

    let mut file = 0;
    // SAFETY: Both pointers are valid. The mode is that for reading.
    calls.check(unsafe { (calls.nc_open)(path.as_ptr(), 0, &mut file) })?;
    let name = vec![0; longest + 1];
    let mut inquiry =
        Inquiry { calls, file, left_out, name, dimensions: BTreeMap::new(), datasets };
    let description = inquiry.description(root);
    // SAFETY: The call takes no pointer.
    unsafe { (calls.nc_close)(file) };
    description
}

/// Asks the library what an open file has.
struct Inquiry<'a> {
    calls: &'a Calls,
    file: c_int,
    left_out: &'a mut LeftOut,
    /// Room for the longest name that the file has.
    name: Vec<u8>,
    /// The place in the dataset of each dimension, by the library's number.
    dimensions: BTreeMap<c_int, usize>,
    /// HDF5's datasets that the library has not listed so far, by their variables' names.
    datasets: BTreeMap<String, &'a Member>,
}

impl Inquiry<'_> {
    /// The name that `ask` stores.
    fn name(&mut self, ask: impl FnOnce(*mut c_char) -> c_int) -> Result<String> {
        self.calls.check(ask(self.name.as_mut_ptr().cast()))?;
        let name = CStr::from_bytes_until_nul(&self.name)?;
        Ok(name.to_str().with_context(|| format!("the name {name:?} is not UTF-8"))?.to_owned())
    }

    fn description(&mut self, root: &Member) -> Result<Description> {
        self.refuse_groups()?;
        let mut dataset =
            Dataset { attributes: self.attributes("", GLOBAL, root)?, ..Dataset::default() };
        let (mut count, mut links) = (0, Vec::new());
        // SAFETY: The pointer is valid.
        self.calls.check(unsafe { (self.calls.nc_inq_nvars)(self.file, &mut count) })?;
        for id in 0..count {
            if let Some((variable, link)) = self.variable(id, &mut dataset)? {
                dataset.variables.push(variable);
                links.push(link);
            }
        }
        for name in self.datasets.keys() {
            ensure!(self.left_out.has(name), unfit(name, FOREIGN_TYPE));
        }
        let unlimited = self.unlimited_dimensions()?;
        let unlimited =
            unlimited.iter().filter_map(|id| self.dimensions.get(id).copied()).collect();
        Ok(Description { dataset, links, unlimited })
    }

    /// By the library's numbers.
    fn unlimited_dimensions(&self) -> Result<Vec<c_int>> {
        let (calls, mut count) = (self.calls, 0);
        // SAFETY: Without a list, the call only counts.
        calls.check(unsafe { (calls.nc_inq_unlimdims)(self.file, &mut count, null_mut()) })?;
        let mut ids = vec![0; usize::try_from(count)?];
        // SAFETY: The list has room for all.
        let status = unsafe { (calls.nc_inq_unlimdims)(self.file, &mut count, ids.as_mut_ptr()) };
        calls.check(status)?;
        Ok(ids)
    }

    fn refuse_groups(&mut self) -> Result<()> {
        let (calls, mut count) = (self.calls, 0);
        // SAFETY: Without a list, the call only counts.
        calls.check(unsafe { (calls.nc_inq_grps)(self.file, &mut count, null_mut()) })?;
        let mut groups = vec![0; usize::try_from(count)?];
        // SAFETY: The list has room for all.
        calls.check(unsafe { (calls.nc_inq_grps)(self.file, &mut count, groups.as_mut_ptr()) })?;
        for group in groups {
            // SAFETY: There is room for the longest name.
            let name = self.name(|name| unsafe { (calls.nc_inq_grpname)(group, name) })?;
            ensure!(
                self.left_out.has(&name),
                unfit(&name, "is a group, and a checkpoint has none")
            );
        }
        Ok(())
    }

    /// The variable of this `id` and its link, unless it is left out. This adds its dimensions to the `dataset`.
    fn variable(
        &mut self,
        id: c_int,
        dataset: &mut Dataset,
    ) -> Result<Option<(Variable, CString)>> {
        let (calls, file) = (self.calls, self.file);
        let (mut code, mut axes, mut ids) = (0, 0, [0; MAX_VAR_DIMS]);
        // SAFETY: There is room for the longest name, and for the most dimensions.
        let name = self.name(|name| unsafe {
            (calls.nc_inq_var)(file, id, name, &mut code, &mut axes, ids.as_mut_ptr(), null_mut())
        })?;
        let member = self.datasets.remove(&name);
        if self.left_out.has(&name) {
            return Ok(None);
        }
        let member = member.ok_or_else(|| unfit(&name, "has no dataset of its own"))?;
        let element = element_of(code as u64).ok_or_else(|| unfit(&name, foreign_type(code)))?;
        let mut dimensions = Vec::new();
        for &id in ids.iter().take(usize::try_from(axes)?) {
            if !self.dimensions.contains_key(&id) {
                let mut length = 0;
                // SAFETY: There is room for the longest name.
                let name =
                    self.name(|name| unsafe { (calls.nc_inq_dim)(file, id, name, &mut length) })?;
                self.dimensions.insert(id, dataset.dimensions.len());
                dataset.dimensions.push(Dimension { name, length: length as u64 });
            }
            dimensions.push(self.dimensions[&id]);
        }
        let attributes = self.attributes(&name, id, member)?;
        Ok(Some((Variable { name, element, dimensions, attributes }, member.link.clone())))
    }

    fn attributes(&mut self, owner: &str, id: c_int, member: &Member) -> Result<Vec<Attribute>> {
        let (calls, file, mut count) = (self.calls, self.file, 0);
        // SAFETY: The pointer is valid.
        calls.check(unsafe { (calls.nc_inq_varnatts)(file, id, &mut count) })?;
        let mut attributes = Vec::new();
        let mut unlisted = BTreeSet::from_iter(member.attributes.iter().map(String::as_str));
        for number in 0..count {
            // SAFETY: There is room for the longest name.
            let name =
                self.name(|name| unsafe { (calls.nc_inq_attname)(file, id, number, name) })?;
            let full_name = format!("{owner}:{name}");
            unlisted.remove(&*name);
            if !self.left_out.has(&full_name) {
                let too_long = || format!("has a name of more than {MAX_NAME} bytes");
                ensure!(name.len() <= MAX_NAME, unfit(&full_name, too_long()));
                check_composed(&name, &full_name)?;
                let (element, cells) = self.value(id, &CString::new(&*name)?, &full_name)?;
                attributes.push(Attribute { name, element, cells });
            }
        }
        for name in unlisted.into_iter().filter(|name| !is_bookkeeping(name, member)) {
            let full_name = format!("{owner}:{name}");
            let why = "has a type or a name with which the netCDF library does not read it";
            ensure!(self.left_out.has(&full_name), unfit(&full_name, why));
        }
        Ok(attributes)
    }

    fn value(&self, id: c_int, name: &CStr, full_name: &str) -> Result<(Element, Vec<u8>)> {
        let (calls, file, name) = (self.calls, self.file, name.as_ptr());
        let (mut code, mut count) = (0, 0);
        // SAFETY: All pointers are valid.
        calls.check(unsafe { (calls.nc_inq_att)(file, id, name, &mut code, &mut count) })?;
        if code == STRING {
            let why = || format!("is a list of {count} texts, and an attribute may have one");
            ensure!(count == 1, unfit(full_name, why()));
            let mut text: *mut c_char = null_mut();
            // SAFETY: The library stores one pointer, to a text that it frees when it is asked to.
            return unsafe {
                calls.check((calls.nc_get_att)(file, id, name, (&raw mut text).cast()))?;
                let cells =
                    if text.is_null() { &[] } else { CStr::from_ptr(text).to_bytes() }.to_vec();
                (calls.nc_free_string)(1, &mut text);
                Ok((Element::Char, cells))
            };
        }
        let element =
            element_of(code as u64).ok_or_else(|| unfit(full_name, foreign_type(code)))?;
        let length = count.saturating_mul(element.size() as usize);
        ensure!(
            length <= MAX_ATTRIBUTE,
            unfit(full_name, format!("has {length} bytes, which is too many"))
        );
        let mut words = vec![0_u64; length / 8 + 1];
        // SAFETY: There is room for all its cells, which are aligned.
        calls.check(unsafe { (calls.nc_get_att)(file, id, name, words.as_mut_ptr().cast()) })?;
        Ok((element, words.into_iter().flat_map(u64::to_ne_bytes).take(length).collect()))
    }
}

/// Whether `member` has this attribute for the libraries' own use.
fn is_bookkeeping(attribute: &str, member: &Member) -> bool {
    match attribute {
        "CLASS" | "NAME" | "REFERENCE_LIST" => member.is_scale,
        "DIMENSION_LIST" | "_Netcdf4Dimid" | "_Netcdf4Coordinates" | "_nc3_strict" => true,
        "_NCProperties" | "_IsNetcdf4" | "_SuperblockVersion" | "_Format" | "_Codecs" => true,
        _ => ["_NCZARR", "_nczarr", "_Quantize"].iter().any(|start| attribute.starts_with(start)),
    }
}

fn foreign_type(code: c_int) -> &'static str {
    match code {
        STRING => "is of texts of any length, and an array's texts have one length",
        _ => FOREIGN_TYPE,
    }
}
