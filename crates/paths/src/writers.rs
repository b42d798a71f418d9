//! This process's handles that write, for the opens that come after them.
//!
//! A rival's commit removes the job's record. A later open would then take the winner's file for the
//! previous version. But it may be a part of the save that has lost, as each rank's second handle
//! is in PnetCDF, and would commit that part over the winner's.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::place::{Place, random};
use crate::record::Record;

struct Listed {
    place: Place,
    job: u64,
    draft: u64,
    /// Whether it is left to MPI, so that no record of the job has it.
    is_guarded: bool,
}

fn writers() -> MutexGuard<'static, BTreeMap<u64, Listed>> {
    static WRITERS: Mutex<BTreeMap<u64, Listed>> = Mutex::new(BTreeMap::new());
    WRITERS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A handle's place in the list. It must be dropped before the handle leaves the record.
#[derive(Debug)]
pub struct Writer(u64);

impl Writer {
    pub fn list(place: &Place, job: u64, draft: u64, is_guarded: bool) -> Self {
        let number = random();
        writers().insert(number, Listed { place: place.clone(), job, draft, is_guarded });
        Self(number)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        writers().remove(&self.0);
    }
}

/// The files that this process is writing, each with the job.
pub fn all() -> Vec<(Place, u64)> {
    writers().values().map(|it| (it.place.clone(), it.job)).collect()
}

/// A file from each directory in which this process is writing.
pub fn one_in_each_dir() -> Vec<Place> {
    let by_dir = |it: &Listed| (it.place.dir.path(), it.place.clone());
    let places: BTreeMap<_, _> = writers().values().map(by_dir).collect();
    places.into_values().collect()
}

/// Whether this process is writing a draft of the file that is no longer in the `job`'s record.
pub fn has_lost(place: &Place, job: u64) -> io::Result<bool> {
    let is_namesake = |(_, it): &(&u64, &Listed)| {
        !it.is_guarded && it.job == job && it.place.name() == place.name()
    };
    let copy = |(number, it): (&u64, &Listed)| (*number, it.place.dir.clone(), it.draft);
    let namesakes: Vec<_> = writers().iter().filter(is_namesake).map(copy).collect();
    if namesakes.is_empty() {
        return Ok(false);
    }
    let recorded = Record::read(place, job)?.ids();
    let own_dir = place.dir.identity();
    Ok(namesakes.into_iter().any(|(number, dir, draft)| {
        let is_gone = !recorded.contains(&draft) && own_dir.is_some() && dir.identity() == own_dir;
        // Another thread may have closed the handle since the first look.
        is_gone && writers().contains_key(&number)
    }))
}
