//! The memory that a load fills. No byte of it may be filled twice, since one of its two values would be lost.

#![allow(unsafe_code)]

use std::ptr::with_exposed_provenance;

use sheaf_core::SheafError;
use sheaf_core::arrays::Block;
use sheaf_net::ensure_room;
use xxhash_rust::xxh3::Xxh3;

use crate::blocks::invalid;
use crate::cells::{Cells, find_sharing};
use crate::{View, ViewMut};

/// The cells that a load fills of a sound `block`, whose memory begins at `start`. Halo and padding are left out.
pub(crate) fn filled_cells(block: &Block, start: usize) -> impl Iterator<Item = Cells> {
    let (stretches, steps) = block.rows_to_load(0, start as u64).into_memory();
    let axes = Vec::from_iter(steps.iter().map(|step| (step.0 as usize, step.1 as isize)));
    stretches.map(move |it| Cells::new(it.start as usize, it.len() as usize, &axes))
}

/// A hash of what a load has filled of a sound `view`.
pub(crate) fn digest(view: View<'_>) -> u128 {
    let mut hasher = Xxh3::new();
    for cells in filled_cells(view.block, view.region.start) {
        for (start, length) in cells.stretches() {
            // SAFETY: the cells lie within the view's memory.
            hasher.update(unsafe {
                std::slice::from_raw_parts(with_exposed_provenance(start), length)
            });
        }
    }
    hasher.digest128()
}

/// Refuses a load in which two cells of these sound `views` have the same memory.
pub(crate) fn refuse_sharing(views: &[ViewMut<'_>]) -> Result<(), SheafError> {
    let (mut all, mut owners) = (Vec::new(), Vec::new());
    for view in doubtful(views) {
        let (block, start) = (view.view.block, view.view.region.start);
        let name = block.array().name.as_str();
        let own = view.stands_for.is_none().then(|| filled_cells(block, start));
        for cells in
            own.into_iter().flatten().chain(view.stands_for.unwrap_or_default().iter().copied())
        {
            let Some(cells) = cells.in_order_of_addresses() else {
                return Err(invalid(format!("its array {name} has cells that share memory")));
            };
            if all.len() == all.capacity() {
                // The search takes about as much as the lists, which are about to double.
                let room = ensure_room(4 * (all.len() + 2) * size_of::<Cells>());
                room.map_err(|error| error.needed_for("comparing its blocks"))?;
            }
            all.push(cells);
            owners.push(name);
        }
    }
    match find_sharing(&all, |_| true).map(|pair| pair.map(|at| owners[at])) {
        None => Ok(()),
        Some([first, second]) => Err(invalid(format!(
            "its array {second} shares memory with {}, so a load could fill only one of them. Give \
             each block memory of its own",
            if first == second { "another of its blocks" } else { first }
        ))),
    }
}

/// The `views` that may share memory, in their order. As a rule there are none.
fn doubtful<'a, 'b>(views: &'a [ViewMut<'b>]) -> Vec<&'a ViewMut<'b>> {
    // What a copy stands for may lie anywhere.
    if views.iter().any(|view| view.stands_for.is_some()) {
        return views.iter().collect();
    }
    let regions = views.iter().map(|view| view.view.region).enumerate();
    let mut regions = Vec::from_iter(regions.filter(|(_, region)| region.length > 0));
    regions.sort_unstable_by_key(|(_, region)| region.start);
    let mut is_doubtful = vec![false; views.len()];
    let (mut reach, mut furthest) = (0, 0);
    for (at, region) in regions {
        if region.start < reach {
            (is_doubtful[at], is_doubtful[furthest]) = (true, true);
        }
        (reach, furthest) = (reach, furthest).max((region.start + region.length, at));
    }
    views.iter().zip(is_doubtful).filter_map(|(view, is)| is.then_some(view)).collect()
}

#[cfg(test)]
mod tests {
    use sheaf_core::arrays::{Element, Map, Order};

    use super::*;

    fn whole(name: &str, shape: &[u64]) -> Block {
        Block::whole(name, Element::Int32, Order::C, shape)
    }

    /// What is said of blocks that begin at these cells of one memory.
    fn refusal(blocks: &[(Block, usize)], stands_for: Option<&[Cells]>) -> String {
        let views = blocks.iter().enumerate().map(|(at, (block, first))| {
            let (start, bytes) = (4096 + 4 * first, block.memory_bytes().unwrap() as usize);
            // SAFETY: nothing touches the memory.
            let view = unsafe { View::from_raw(block, std::ptr::without_provenance(start), bytes) };
            ViewMut { view, stands_for: stands_for.filter(|_| at == 0) }
        });
        refuse_sharing(&Vec::from_iter(views)).err().map(|it| it.message).unwrap_or_default()
    }

    #[test]
    fn blocks_may_share_only_their_halos_and_their_padding() {
        let pair = |a: Block, b: Block, first| refusal(&[(a, 0), (b, first)], None);
        assert_eq!(pair(whole("a", &[2, 3]), whole("b", &[4]), 6), "");
        assert!(pair(whole("a", &[2, 3]), whole("b", &[4]), 5).contains("b shares memory with a"));
        assert!(pair(whole("a", &[2]), whole("a", &[2]), 0).contains("another of its blocks"));
        assert_eq!(pair(whole("a", &[2, 3]), whole("b", &[0]), 1), "");

        let left = || whole("left", &[3, 2]).halo(&[0, 0], &[0, 2]);
        assert_eq!(pair(left(), whole("right", &[3, 2]).halo(&[0, 2], &[0, 0]), 0), "");
        assert_ne!(pair(left(), whole("right", &[3, 3]).halo(&[0, 1], &[0, 0]), 0), "");

        let mapped =
            |name, ids: &[i64]| whole(name, &[2, 9]).by_map(&Map::new(ids, 1).unwrap(), 1..2);
        assert_eq!(pair(mapped("a", &[5, -1, -1, 2]), mapped("b", &[-1, 8, 0, -1]), 0), "");
        assert_ne!(pair(mapped("a", &[5, -1, -1, 2]), mapped("b", &[-1, 8, 0, 1]), 0), "");
    }

    #[test]
    fn a_copy_counts_as_the_cells_that_it_stands_for() {
        let with = |first: usize, stride: isize| {
            let mut cells =
                Cells { first: 4096 + 4 * first, width: 4, axes: 1, ..Cells::default() };
            (cells.extents[0], cells.strides[0]) = (3, 4 * stride);
            refusal(&[(whole("copy", &[3]), 100), (whole("b", &[1]), 2)], Some(&[cells]))
        };
        assert_eq!(with(5, -2), "");
        assert!(with(4, -2).contains("b shares memory with copy"));
        assert!(with(9, 0).contains("copy has cells that share memory"));
    }
}
