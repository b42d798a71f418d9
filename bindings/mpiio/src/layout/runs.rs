//! Walking over many runs of a layout, without a search for each.

use sheaf_file::Strides;

use super::{Layout, LayoutShape};

impl Layout {
    /// Visits the runs from position `from` up to `to`, in order. The caller keeps both within the
    /// size.
    pub fn walk(&self, from: u64, to: u64, visit: &mut impl FnMut(Strides)) {
        self.walk_at(0, from, to, visit);
    }

    fn walk_at(&self, origin: i64, mut from: u64, to: u64, visit: &mut impl FnMut(Strides)) {
        let origin = origin + self.displacement;
        match &self.shape {
            _ if from >= to => {}
            LayoutShape::Dense => visit(Strides {
                start: origin + from as i64,
                length: to - from,
                stride: 0,
                count: 1,
            }),
            &LayoutShape::Repeat(ref part, stride) => {
                while from < to {
                    let within = from % part.size;
                    let count = (to - from) / part.size;
                    let origin = origin + (from / part.size) as i64 * stride;
                    if matches!(part.shape, LayoutShape::Dense) && within == 0 && count > 0 {
                        let start = origin + part.displacement;
                        visit(Strides { start, length: part.size, stride, count });
                        from += count * part.size;
                    } else {
                        let end = part.size.min(within + (to - from));
                        part.walk_at(origin, within, end, visit);
                        from += end - within;
                    }
                }
            }
            LayoutShape::Sequence(parts) => {
                let first = parts.partition_point(|(before, _)| *before <= from) - 1;
                for (before, part) in parts[first..].iter().take_while(|(before, _)| *before < to) {
                    let end = part.size.min(to - before);
                    part.walk_at(origin, from.saturating_sub(*before), end, visit);
                }
            }
            LayoutShape::Runs(runs) => {
                for (before, run) in runs.from(from).take_while(|(before, _)| *before < to) {
                    let end = run.size.min(to - before);
                    run.walk_at(origin, from.saturating_sub(before), end, visit);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn layouts() -> impl Strategy<Value = Layout> {
        let dense = (1..9u64, -9..9i64).prop_map(|(size, by)| Layout::dense(size).shift(by));
        dense.prop_recursive(3, 12, 3, |part| {
            prop_oneof![
                (part.clone(), 1..5i64, -20..40i64).prop_map(|(it, n, gap)| it.repeat(n, gap)),
                (vec(part, 1..4), -9..9i64).prop_map(|(it, by)| Layout::sequence(it).shift(by)),
            ]
        })
    }

    proptest! {
        #[test]
        fn a_walk_finds_each_byte_where_a_search_does(layout in layouts(), a: u64, b: u64) {
            let (a, b) = (a % (layout.size() + 1), b % (layout.size() + 1));
            let (from, to, mut walked) = (a.min(b), a.max(b), Vec::new());
            layout.walk(from, to, &mut |runs| {
                walked.extend(runs.starts().flat_map(|start| start..start + runs.length as i64))
            });
            let searched: Vec<_> = (from..to).map(|position| layout.run_at(position).0).collect();
            prop_assert_eq!(walked, searched);
        }
    }
}
