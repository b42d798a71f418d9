#![allow(clippy::unwrap_used)]

use std::fs::{self, File};

use sheaf_core::ByteRange;
use sheaf_core::arrays::{Array, Contents, Element, Metadata, Order};

use crate::{Export, Import, LeftOut};

fn array(name: &str, element: Element, order: Order, shape: &[u64]) -> Array {
    Array { name: name.into(), element, order, shape: shape.into() }
}

/// Its arrays have odd sizes, so that their cells lie at odd offsets of the checkpoint.
fn sample() -> (Contents, Vec<u8>) {
    let arrays = [
        array("a", Element::Int8, Order::C, &[3]),
        array("b", Element::Float64, Order::Fortran, &[5, 3]),
        array("c", Element::Int16, Order::C, &[3, 5]),
        array("d", Element::Uint64, Order::C, &[]),
        array("e", Element::Float32, Order::C, &[5]),
    ];
    let mut metadata = Metadata::default();
    metadata.attributes.set("title", "test").set("step", 1_i64 << 40);
    metadata.array_mut("a").dimensions(["t"]);
    metadata.array_mut("b").dimensions(["x", "t"]).attribute("_FillValue", f64::NAN);
    metadata.array_mut("c").dimensions(["t", "x"]).attribute("_FillValue", -9);
    metadata.array_mut("e").dimensions(["x"]).attribute("missing_value", 0.5);
    let contents = Contents::new(arrays).unwrap().with_metadata(metadata).unwrap();
    let bytes = (0..contents.file_size()).map(|at| at as u8 + 1).collect();
    (contents, bytes)
}

fn exported(contents: &Contents, bytes: &[u8], unlimited: Option<&str>) -> Vec<u8> {
    let export = Export::new(contents, unlimited, LeftOut::default()).unwrap();
    let mut file = export.header.clone();
    file.resize(export.size as usize, 0);
    for (variable, source) in export.sources.iter().enumerate() {
        let write = |offset, cells: &[u8]| {
            file[offset as usize..][..cells.len()].copy_from_slice(cells);
            Ok(())
        };
        export.place(variable, 0, &mut bytes[source.indices()].to_vec(), write).unwrap();
    }
    file
}

fn open(file: &[u8]) -> anyhow::Result<Import> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&path, file).unwrap();
    Import::open(File::open(&path).unwrap(), &path, None, LeftOut::default())
}

#[test]
fn any_range_of_an_export_is_imported_as_it_was() {
    let (contents, bytes) = sample();
    for unlimited in [None, Some("t")] {
        let import = open(&exported(&contents, &bytes, unlimited)).unwrap();
        assert_eq!(import.contents, contents);
        for (start, end) in (0..=bytes.len()).flat_map(|end| (0..=end).map(move |it| (it, end))) {
            let mut found = vec![0; end - start];
            import.read(ByteRange::at(0, 0), start as u64, &mut found).unwrap();
            assert_eq!(found, bytes[start..end]);
        }
    }
}

#[test]
fn a_file_that_lacks_any_cell_is_refused() {
    let (contents, bytes) = sample();
    for unlimited in [None, Some("t")] {
        let file = exported(&contents, &bytes, unlimited);
        let last_cell = file.iter().rposition(|byte| *byte != 0).unwrap();
        for length in 4..=last_cell {
            let error = open(&file[..length]).err().unwrap().to_string();
            assert!(error.contains("cut short"), "{length}: {error}");
        }
    }
}

/// Nothing can show a change to a name or to an attribute's value, nor one to a type that leaves the
/// variable's padded size as it was.
#[test]
fn no_flipped_bit_of_the_header_gives_cells_from_the_wrong_place() {
    let (contents, bytes) = sample();
    let cells_of = |import: &Import, except: Option<&Array>| {
        let read = |(array, offset): (&Array, u64)| {
            let mut cells = vec![0; array.bytes() as usize];
            import.read(ByteRange::at(0, 0), offset, &mut cells).unwrap();
            cells
        };
        let is_compared =
            |(array, _): &(&Array, u64)| except.is_none_or(|it| it.name != array.name);
        let mut each = Vec::from_iter(import.contents.iter().filter(is_compared).map(read));
        each.sort();
        each
    };
    for unlimited in [None, Some("t")] {
        let file = exported(&contents, &bytes, unlimited);
        let sound = open(&file).unwrap();
        // The first three arrays lie along t, and each of their three records is padded.
        let padded = |array: &Array| {
            let has_records = unlimited.is_some() && ["a", "b", "c"].contains(&&*array.name);
            (array.bytes() / if has_records { 3 } else { 1 }).next_multiple_of(4)
        };
        let is_retyped = |new: &Array, old: &Array| {
            (&new.name, &new.shape, padded(new)) == (&old.name, &old.shape, padded(old))
                && new.bytes() != old.bytes()
        };
        let header = Export::new(&contents, unlimited, LeftOut::default()).unwrap().header.len();
        for (at, bit) in (0..header).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut damaged = file.clone();
            damaged[at] ^= 1 << bit;
            let Ok(import) = open(&damaged) else { continue };
            let mut pairs = import.contents.iter().zip(contents.iter());
            let retyped =
                pairs.find_map(|((new, _), (old, _))| is_retyped(new, old).then_some(old));
            let is_same = cells_of(&import, retyped) == cells_of(&sound, retyped);
            assert!(is_same, "bit {bit} of byte {at}, {unlimited:?}");
        }
    }
}

#[test]
fn what_netcdf_cannot_have_is_named_and_may_be_left_out() {
    for (unfit, cause) in [
        (array("z", Element::Complex64, Order::C, &[2]), "z is of complex64"),
        (array("z", Element::Bfloat16, Order::C, &[2]), "z is of bfloat16"),
        (array("z/w", Element::Int8, Order::C, &[2]), "z/w has a slash"),
        (array("z", Element::Int8, Order::C, &[2, 0]), "z lies along a_dim_0, which is empty"),
    ] {
        let name = unfit.name.clone();
        let contents = Contents::new([array("a", Element::Int8, Order::C, &[0]), unfit]).unwrap();
        let plan = |names: &[&str]| {
            let left_out = LeftOut::new(names.iter().map(|name| name.to_string()));
            Export::new(&contents, None, left_out)
                .map(|it| it.sources.len())
                .map_err(|it| it.to_string())
        };
        assert!(plan(&[]).unwrap_err().contains(cause), "{:?}", plan(&[]));
        assert_eq!(plan(&[&name]), Ok(1));
        assert_eq!(plan(&[&name, "y"]), Err("it has no y to leave out".into()));
    }
}
