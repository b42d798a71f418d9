//! The thread that looks for a job's other opens of a file, and tells an open's ranks of one.

use std::sync::OnceLock;

use parking_lot::Mutex;
use sheaf::drafts::encode;
use sheaf_core::timeouts;
use sheaf_net::ensure_room;
use sheaf_net::os::{block_signals, stack_size, thread_builder};

use crate::Result;
use crate::holdings::{Need, Peers, Recall, Recalled};
use crate::messages::parse;

/// One look for company. It says whether there must be another.
type Look = Box<dyn Fn() -> bool + Send>;

static LOOKS: Mutex<Vec<Look>> = Mutex::new(Vec::new());

/// Has the thread that [`start_watching`] has started repeat `look` until that gives `false`.
pub fn keep_looking(look: impl Fn() -> bool + Send + 'static) {
    LOOKS.lock().push(Box::new(look));
}

/// Tells the `others` of an open, by their addresses, that the job has another open of the file.
pub fn show_on_others(peers: &Mutex<Box<dyn Peers>>, others: &[Vec<u8>]) -> Result<()> {
    let recall = encode(&Recall::of_open(Need::Show));
    others.iter().try_for_each(|address| {
        parse::<Result<Recalled>>(&peers.lock().recall(address, &recall)?)?.map(drop)
    })
}

/// Says whether the process has its thread for [`LOOKS`].
pub fn start_watching() -> bool {
    static HAS_STARTED: OnceLock<bool> = OnceLock::new();
    let watch_all = || {
        block_signals();
        loop {
            std::thread::sleep(timeouts::HDF5_COMPANY_POLL);
            // A look may wait for the store, and must not hold up an open meanwhile.
            let mut looks = std::mem::take(&mut *LOOKS.lock());
            looks.retain(|look| look());
            LOOKS.lock().append(&mut looks);
        }
    };
    *HAS_STARTED.get_or_init(|| {
        let thread = thread_builder().name("sheaf-company".into());
        ensure_room(stack_size()).is_ok() && thread.spawn(watch_all).is_ok()
    })
}
