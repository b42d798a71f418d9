//! Counting the log's events by their `event` field, whether or not they are written out.

use std::collections::BTreeMap;
use std::fmt::Debug;

use parking_lot::Mutex;
use tracing::Metadata;
use tracing::field::{Field, Visit};

const FIELD: &str = "event";

static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// How often this process has had the event.
pub fn count(event: &str) -> u64 {
    COUNTS.lock().get(event).copied().unwrap_or(0)
}

/// The part of the logger that counts.
pub struct Counting;

impl Counting {
    /// Whether the events of this `site` are counted.
    pub fn concerns(site: &Metadata<'_>) -> bool {
        site.fields().field(FIELD).is_some()
    }
}

impl Visit for Counting {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == FIELD {
            *COUNTS.lock().entry(value.to_owned()).or_default() += 1;
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
