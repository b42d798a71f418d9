//! Finding the groups that have several stripes in one failure domain.
//!
//! They were written before their servers were put in one. One loss can take all those stripes, so
//! the parts that hold all but the first count as lacking, and are rebuilt elsewhere.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use sheaf_core::ObjectId;
use sheaf_core::catalog_log::Policy;
use sheaf_core::image::{Index, LostParts, Segment};
use sheaf_core::roster::Roster;
use sheaf_store::SegmentReader;

use crate::Context;

/// Indexes that are read at a time.
const AT_ONCE: usize = 16;

/// What a search of some segments has found.
#[derive(Default)]
pub(crate) struct Crowding {
    pub parts: LostParts,
    /// The segments whose indexes could not be read, and which may be crowded too.
    pub unread: BTreeSet<ObjectId>,
}

impl Context {
    /// The lists by which a command judges redundancy: the catalog's, and that of its own cluster file.
    /// The catalog follows new files only after some seconds, and an operator asks just then.
    pub(crate) fn rosters_for_judging(&self, policy: Option<&Policy>) -> Vec<Roster> {
        let mut rosters = Vec::from_iter(policy.map(|policy| policy.roster.shared_domains()));
        rosters.push(Roster::of(&self.cluster).shared_domains());
        rosters.dedup();
        rosters
    }

    /// The crowded parts of these `segments`. No index is read if no servers share a domain.
    pub(crate) async fn crowded_parts(&self, roster: &Roster, segments: &[&Segment]) -> Crowding {
        let shared = roster.shared_domains();
        let suspects = segments.iter().filter(|segment| shared.has_neighbours(&segment.parts));
        let checks = Vec::from_iter(suspects.map(|segment| self.crowded_in(&shared, segment)));
        let mut checks = stream::iter(checks).buffer_unordered(AT_ONCE);
        let mut all = Crowding::default();
        while let Some(Crowding { parts, unread }) = checks.next().await {
            all.parts.extend(parts);
            all.unread.extend(unread);
        }
        all
    }

    async fn crowded_in(&self, roster: &Roster, segment: &Segment) -> Crowding {
        let entries = self.server_reader().entries(segment).await;
        let unread = BTreeSet::from_iter(entries.is_err().then_some(segment.id));
        let entries = entries.unwrap_or_default();
        let mut blobs = Vec::from_iter(entries.iter().map(|entry| &entry.data));
        if let Index::Stored(index) = &segment.index {
            blobs.push(index);
        }
        let parts = blobs.into_iter().flat_map(|blob| roster.crowded_parts(blob)).collect();
        Crowding { parts, unread }
    }
}
