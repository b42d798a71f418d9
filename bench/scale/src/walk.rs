//! The aggregator's own walk through sampled cells, with the leaders' own answers to it.

use std::sync::Arc;

use sheaf_core::Cluster;
use sheaf_core::codec::encode;
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Limits, Next, Walk};

use crate::job::Sample;

/// Sums over the samples, and for sizes the largest.
#[derive(Default)]
pub struct Walked {
    pub bytes: u64,
    pub windows: u64,
    pub pulls: u64,
    pub lists: u64,
    pub listing_size: usize,
    pub heap: usize,
}

impl Walked {
    pub fn through(cluster: &Cluster, samples: &[Sample]) -> Self {
        let mut walked = Self::default();
        for sample in samples {
            let counted = allocation_counter::measure(|| walked.walk(cluster, sample));
            walked.heap = walked.heap.max(counted.bytes_max as usize);
        }
        assert_eq!(walked.bytes, samples.iter().map(|sample| sample.cell.len()).sum::<u64>());
        walked
    }

    fn walk(&mut self, cluster: &Cluster, Sample { cell, holders }: &Sample) {
        let mut walk = Walk::new(*cell, holders.len(), Overlaps::Refuse, Limits::of(cluster));
        loop {
            match walk.step().expect("a pattern has no overlaps") {
                Next::Done => return,
                Next::Window(window) => {
                    self.windows += 1;
                    for parcel in window.parcels(None, cluster.stripe as usize / 2, 0) {
                        self.pulls += 1;
                        self.bytes += parcel.bytes as u64;
                    }
                }
                Next::List { sources, limit } => {
                    for (source, range) in sources {
                        let listing = holders[source].list(range, limit);
                        self.lists += 1;
                        self.listing_size = self.listing_size.max(encode(&listing).len());
                        walk.listed(source, Arc::new(listing));
                    }
                }
            }
        }
    }
}
