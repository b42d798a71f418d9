//! Comparing what two checkpoints list: their arrays, dimensions and attributes.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use sheaf_core::arrays::{Array, Attributes, Element, Value, cell_of};

use crate::cells::{arrays_of, bytes_as_array};
use crate::shared::Source;

/// Something that the two checkpoints describe differently, or that only one has.
#[derive(Serialize)]
pub struct Mismatch {
    name: String,
    first: Option<String>,
    second: Option<String>,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [first, second] =
            [&self.first, &self.second].map(|it| it.as_deref().unwrap_or("nothing"));
        write!(formatter, "{}: the first has {first}, and the second has {second}", self.name)
    }
}

#[derive(Default)]
pub struct Pairing {
    /// The arrays whose cells can be compared, with their offsets in each checkpoint.
    pub pairs: Vec<(Array, [u64; 2])>,
    pub mismatches: Vec<Mismatch>,
}

/// Each name that either side has, with what they have under it.
fn by_name<K: Ord, T>(sides: [impl IntoIterator<Item = (K, T)>; 2]) -> BTreeMap<K, [Option<T>; 2]> {
    let mut both = BTreeMap::<K, [Option<T>; 2]>::new();
    for (side, items) in sides.into_iter().enumerate() {
        for (name, item) in items {
            both.entry(name).or_default()[side] = Some(item);
        }
    }
    both
}

/// Attributes are compared as they are stored. But a fill value is one of its array's cells, so 1e20 for `float32`
/// is the nearest such number.
fn is_same_attribute(name: &str, element: Option<Element>, a: &Value, b: &Value) -> bool {
    let cell = |value| cell_of(element.filter(|_| name == "_FillValue")?, value);
    a == b || cell(a).is_some() && cell(a) == cell(b)
}

impl Pairing {
    pub fn of(sources: [&Source; 2], with_attributes: bool) -> Self {
        let mut pairing = Self::default();
        let metadata = sources.map(|source| source.arrays.metadata());
        if with_attributes {
            pairing.compare_attributes("", None, metadata.map(|it| &it.attributes));
        }
        if sources.iter().any(|source| source.arrays.is_empty()) {
            pairing.pair_bytes(sources);
            return pairing;
        }
        let lists =
            sources.map(|source| arrays_of(source).into_iter().map(|it| (it.0.name.clone(), it)));
        for (name, sides) in by_name(lists) {
            match sides {
                [Some((array, first)), Some((other, second))] if array.is_laid_out_like(&other) => {
                    let own = metadata.map(|it| it.array(&name));
                    let dimensions = own.map(|it| &it.dimensions);
                    // An axis without a name is as good as any.
                    if with_attributes
                        && dimensions[0] != dimensions[1]
                        && dimensions.iter().all(|names| !names.is_empty())
                    {
                        pairing.note(
                            &name,
                            dimensions
                                .map(|it| Some(format!("the dimensions ({})", it.join(", ")))),
                        );
                    }
                    if with_attributes {
                        pairing.compare_attributes(
                            &name,
                            Some(array.element),
                            own.map(|it| &it.attributes),
                        );
                    }
                    pairing.pairs.push((array, [first, second]));
                }
                sides => pairing.note(&name, sides.map(|side| side.map(|(array, _)| array))),
            }
        }
        pairing
    }

    fn pair_bytes(&mut self, sources: [&Source; 2]) {
        let counts = sources.map(|source| source.arrays.iter().count());
        if counts[0] != counts[1] {
            self.note("(arrays)", counts.map(|count| Some(format!("{count} named arrays"))));
        }
        let sizes = sources.map(|source| source.kept.size);
        let common = bytes_as_array(sizes[0].min(sizes[1]));
        if sizes[0] != sizes[1] {
            self.note(&common.name, sizes.map(|size| Some(format!("{size} bytes"))));
        }
        self.pairs.push((common, [0, 0]));
    }

    fn compare_attributes(
        &mut self,
        owner: &str,
        element: Option<Element>,
        sides: [&Attributes; 2],
    ) {
        for (name, values) in by_name(sides.map(Attributes::iter)) {
            let are_alike =
                |[a, b]: [Option<&Value>; 2]| Some(is_same_attribute(name, element, a?, b?));
            if are_alike(values) != Some(true) {
                self.note(&format!("{owner}:{name}"), values);
            }
        }
    }

    fn note(&mut self, name: &str, sides: [Option<impl ToString>; 2]) {
        /// An attribute may have megabytes.
        const MOST_SHOWN: usize = 200;
        let [first, second] = sides.map(|side| {
            let text = side?.to_string();
            let end = text.char_indices().nth(MOST_SHOWN).map(|(end, _)| end);
            Some(end.map(|end| format!("{}...", &text[..end])).unwrap_or(text))
        });
        self.mismatches.push(Mismatch { name: name.to_owned(), first, second });
    }
}
