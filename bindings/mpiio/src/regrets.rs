//! The saves that `H5close` has committed with no flush. If the program fails next, it was shutting down, and
//! they are taken back. `shim/core.h` declares this.

#![allow(unsafe_code)]

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parking_lot::Mutex;
use sheaf_export::c_function;

pub enum Regret {
    Stored(sheaf_file::Regret),
    Ordinary(sheaf_paths::Regret),
}

static REGRETS: Mutex<Vec<Regret>> = Mutex::new(Vec::new());

pub fn remember(regret: Regret) {
    REGRETS.lock().push(regret);
}

#[c_function]
extern "C" fn keep_doubted_saves() {
    REGRETS.lock().clear();
}

#[c_function]
extern "C" fn take_doubted_saves_back() {
    let regrets = std::mem::take(&mut *REGRETS.lock());
    for regret in regrets {
        let take_back = || match regret {
            Regret::Stored(it) => it.take_back().unwrap_or_else(|error| Some(error.message)),
            Regret::Ordinary(it) => it.take_back().unwrap_or_else(|error| error.message),
        };
        if let Ok(Some(outcome)) = catch_unwind(AssertUnwindSafe(take_back)) {
            let why =
                "the program has failed after it left a file to H5close, so that may be unfinished";
            std::io::stderr().write_all(format!("sheaf: {why}. {outcome}\n").as_bytes()).ok();
        }
    }
}
