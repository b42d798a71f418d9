//! Cutting a run of an array's cells into boxes, which is how the netCDF library takes them.

/// A box of cells that lie together in C's order.
#[derive(Debug, PartialEq, Eq)]
pub struct Slab {
    pub start: Vec<usize>,
    pub count: Vec<usize>,
}

/// The fewest slabs that have the `cells` of an array of this `shape`, in order. Each has one cell along
/// every axis before the `widest`.
pub fn slabs(
    shape: &[usize],
    widest: usize,
    mut cells: std::ops::Range<usize>,
) -> impl Iterator<Item = Slab> {
    std::iter::from_fn(move || {
        if cells.is_empty() {
            return None;
        }
        let mut slab = Slab { start: vec![0; shape.len()], count: vec![1; shape.len()] };
        let (mut step, mut taken, mut may_grow) = (1, 1, true);
        for (axis, &length) in shape.iter().enumerate().rev() {
            slab.start[axis] = cells.start / step % length;
            if may_grow {
                slab.count[axis] = (length - slab.start[axis]).min(cells.len() / step);
                taken = slab.count[axis] * step;
                may_grow = slab.count[axis] == length && axis > widest;
            }
            step *= length;
        }
        cells.start += taken;
        Some(slab)
    })
}

#[test]
fn slabs_have_every_cell_of_any_run_once_and_in_order() {
    let shape = [3, 1, 4, 5];
    let cells_of = |Slab { start, count }: Slab| {
        (0..shape.len()).fold(vec![0], |cells, axis| {
            let along = |cell| (0..count[axis]).map(move |step| (cell, step));
            let place = |(cell, step)| cell * shape[axis] + start[axis] + step;
            cells.into_iter().flat_map(along).map(place).collect()
        })
    };
    for (first, end) in (0..=60).flat_map(|end| (0..=end).map(move |first| (first, end))) {
        for widest in 0..shape.len() {
            assert!(slabs(&shape, widest, first..end).flat_map(cells_of).eq(first..end));
            let is_thin = |slab: Slab| slab.count[..widest].iter().all(|count| *count == 1);
            assert!(slabs(&shape, widest, first..end).all(is_thin));
        }
        assert!(slabs(&shape, 0, first..end).count() <= 5);
    }
    assert_eq!(Vec::from_iter(slabs(&[], 0, 0..1)), [Slab { start: vec![], count: vec![] }]);
}
