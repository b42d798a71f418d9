//! Where the bytes of a datatype lie.
//!
//! A layout is a tree the size of the type's description, however many runs of bytes that makes.
//! It is never flattened: any run can be found from its position in the packed data.

mod runs;

use std::sync::Arc;

#[derive(Debug, Clone, Default)]
pub struct Layout {
    displacement: i64,
    size: u64,
    shape: LayoutShape,
}

#[derive(Debug, Clone, Default)]
enum LayoutShape {
    /// One run.
    #[default]
    Dense,
    /// Copies of a part that is not empty, a stride apart.
    Repeat(Arc<Layout>, i64),
    /// Parts that are not empty, each with the size of those before it.
    Sequence(Arc<[(u64, Layout)]>),
    /// The same, for parts that are one run each. An indexed type may have millions.
    Runs(Arc<ListedRuns>),
}

/// For each run, the size of those before it, and its displacement.
#[derive(Debug, Default)]
struct ListedRuns {
    starts: Vec<(u64, i64)>,
    size: u64,
}

impl ListedRuns {
    fn push(&mut self, displacement: i64, size: u64) {
        let end = self.starts.last().map(|(before, start)| start + (self.size - before) as i64);
        if end != Some(displacement) {
            self.starts.push((self.size, displacement));
        }
        self.size += size;
    }

    /// Each run from the one that has `position` on, as the size before it and its layout.
    fn from(&self, position: u64) -> impl Iterator<Item = (u64, Layout)> {
        let first = self.starts.partition_point(|(before, _)| *before <= position) - 1;
        (first..self.starts.len()).map(|index| {
            let (before, displacement) = self.starts[index];
            let after = self.starts.get(index + 1).map_or(self.size, |next| next.0);
            (before, Layout::dense(after - before).shift(displacement))
        })
    }

    fn into_layout(mut self) -> Layout {
        match self.starts[..] {
            [] => Layout::default(),
            [(_, displacement)] => Layout::dense(self.size).shift(displacement),
            _ => {
                self.starts.shrink_to_fit();
                Layout { displacement: 0, size: self.size, shape: LayoutShape::Runs(self.into()) }
            }
        }
    }
}

/// How the runs of a layout follow each other, from the strictest to the loosest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunOrder {
    Ascending,
    /// No run starts before the one ahead of it, but some start within it.
    Overlapping,
    Descending,
}

/// Where the runs of a layout lie, in brief.
#[derive(Debug, Clone, Copy)]
pub struct Outline {
    /// The lowest byte, and the one after the highest.
    pub low: i64,
    pub high: i64,
    /// The highest start of any run.
    last: i64,
    pub order: RunOrder,
}

impl Outline {
    pub fn shift(self, by: i64) -> Self {
        Self { low: self.low + by, high: self.high + by, last: self.last + by, ..self }
    }

    pub fn followed_by(self, next: Self) -> Self {
        let step = match next.low {
            start if start < self.last => RunOrder::Descending,
            start if start < self.high => RunOrder::Overlapping,
            _ => RunOrder::Ascending,
        };
        Self {
            low: self.low.min(next.low),
            high: self.high.max(next.high),
            last: self.last.max(next.last),
            order: self.order.max(next.order).max(step),
        }
    }
}

impl Layout {
    pub fn dense(size: u64) -> Self {
        Self { size, ..Self::default() }
    }

    /// The bytes of the `parts`, one part after another.
    pub fn sequence(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut listed = Vec::<(u64, Self)>::new();
        let mut size = 0;
        let mut list = |part: Self| {
            let before = size;
            size += part.size;
            if part.size > 0 {
                listed.push((before, part));
            }
        };
        let mut runs = ListedRuns::default();
        for part in parts.into_iter().filter(|part| part.size > 0) {
            if matches!(part.shape, LayoutShape::Dense) {
                runs.push(part.displacement, part.size);
            } else {
                list(std::mem::take(&mut runs).into_layout());
                list(part);
            }
        }
        list(runs.into_layout());
        match listed.len() {
            0 | 1 => listed.pop().unwrap_or_default().1,
            _ => Self { displacement: 0, size, shape: LayoutShape::Sequence(listed.into()) },
        }
    }

    pub fn repeat(&self, count: i64, stride: i64) -> Self {
        let size = self.size * count as u64;
        match self.shape {
            _ if size == 0 => Self::default(),
            _ if count == 1 => self.clone(),
            LayoutShape::Dense if stride == self.size as i64 => Self { size, ..self.clone() },
            _ => Self {
                displacement: 0,
                size,
                shape: LayoutShape::Repeat(self.clone().into(), stride),
            },
        }
    }

    pub fn shift(self, by: i64) -> Self {
        Self { displacement: self.displacement + by, ..self }
    }

    /// How many bytes it has, not counting gaps.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The layout's bounds and the order of its runs, or `None` if it has no bytes.
    pub fn outline(&self) -> Option<Outline> {
        let outline = match &self.shape {
            LayoutShape::Dense if self.size == 0 => return None,
            LayoutShape::Dense => {
                Outline { low: 0, high: self.size as i64, last: 0, order: RunOrder::Ascending }
            }
            LayoutShape::Repeat(part, stride) => {
                let first = part.outline()?;
                let count = (self.size / part.size) as i64;
                let order = first.followed_by(first.shift(*stride)).order;
                Outline { order, ..first.followed_by(first.shift((count - 1) * stride)) }
            }
            LayoutShape::Sequence(parts) => {
                parts.iter().filter_map(|(_, part)| part.outline()).reduce(Outline::followed_by)?
            }
            LayoutShape::Runs(runs) => {
                runs.from(0).filter_map(|(_, run)| run.outline()).reduce(Outline::followed_by)?
            }
        };
        Some(outline.shift(self.displacement))
    }

    /// Where the byte at `position` lies, and how many lie in a row from there. The caller keeps
    /// `position` below the size.
    pub fn run_at(&self, position: u64) -> (i64, u64) {
        let (within, length) = match &self.shape {
            LayoutShape::Dense => (position as i64, self.size - position),
            LayoutShape::Repeat(part, stride) => {
                let (within, length) = part.run_at(position % part.size);
                ((position / part.size) as i64 * stride + within, length)
            }
            LayoutShape::Sequence(parts) => {
                let index = parts.partition_point(|(before, _)| *before <= position) - 1;
                parts[index].1.run_at(position - parts[index].0)
            }
            LayoutShape::Runs(runs) => {
                let (before, run) = runs.from(position).next().expect("the first starts at zero");
                run.run_at(position - before)
            }
        };
        (self.displacement + within, length)
    }
}
