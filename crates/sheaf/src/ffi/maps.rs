//! Maps, for C.
//!
//! A `sheaf_array` has no room for a pointer, so it names its map by a number in `start`. A number
//! is never used again, so an array whose map has been freed gets an error, and no other map.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf_core::arrays::{Block, Map};
use sheaf_export::c_function;

use super::convert::{guarded, list};
use crate::blocks::invalid;
use crate::new_map;

/// The header's `SHEAF_MAPPED`.
const MAPPED: u64 = 0x8000_0000_006d_6170;

static MAPS: Mutex<BTreeMap<u64, Map>> = Mutex::new(BTreeMap::new());
static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);

/// The `whole` array as the block of a map, if `count` says that it has one.
pub(super) fn mapped(whole: &Block, start: &[u64], count: &[u64]) -> Option<Result<Block, String>> {
    let first = count.iter().position(|count| *count == MAPPED)?;
    let last = count.iter().rposition(|count| *count == MAPPED)?;
    let array = whole.array();
    if count[first..=last].iter().any(|count| *count != MAPPED) {
        return Some(Err(format!("the axes of its map of {array} are not adjacent")));
    }
    let is_whole = |axis: usize| (start[axis], count[axis]) == (0, array.shape[axis]);
    if !(0..first).chain(last + 1..count.len()).all(is_whole) {
        return Some(Err(format!(
            "its block of {array} has a map, so its other axes must be whole"
        )));
    }
    let map = MAPS.lock().get(&start[first]).cloned();
    let absent = || format!("its map of {array} has been freed, or was never made");
    Some(map.map(|map| whole.clone().by_map(&map, first..last + 1)).ok_or_else(absent))
}

#[c_function]
unsafe extern "C" fn sheaf_map_new(
    ids: *const i64,
    count: usize,
    owned: usize,
    map: *mut u64,
) -> c_int {
    guarded(|| {
        // SAFETY: the header requires a place for the map and `count` ids, if anything.
        let (place, ids) = unsafe { (map.as_mut(), list(ids, count, "ids")) };
        let place = place.ok_or_else(|| invalid("no place for the map"))?;
        *place = 0;
        let map = new_map(ids.map_err(invalid)?, owned)?;
        *place = LAST_NUMBER.fetch_add(1, Relaxed) + 1;
        MAPS.lock().insert(*place, map);
        Ok(())
    })
}

#[c_function]
extern "C" fn sheaf_map_free(map: u64) {
    MAPS.lock().remove(&map);
}
