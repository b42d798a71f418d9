//! The pure consumers of what other processes say.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::band::Band;
use sheaf_core::codec::{decode, encode};
use sheaf_core::fingerprint::FingerprintKey;
use sheaf_core::image::{Index, Manifest, Segment};
use sheaf_core::layers::{plan_compactions, stack};
use sheaf_core::listing::NodeLists;
use sheaf_core::plan::{Census, Domains, Schedule, Sketch, assign_domains, cost, cut, gather};
use sheaf_core::summary::{CallSummary, Intent, LastEntry};
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Limits, Next, Walk, Window};
use sheaf_core::{ByteRange, Checkpoint, Epoch, FileName, NodeId, Rank};
use sheaf_format::Stored;

use crate::choices::Choices;
use crate::machine::{object, small_cluster};

fn node(choices: &mut Choices) -> NodeLists {
    let mut lists = NodeLists::default();
    for rank in (0..2).map(Rank) {
        for _ in 0..=choices.below(2) {
            let honest = choices.extents(6, 200);
            _ = lists.describe(rank, false, choices.corrupt(&honest));
        }
    }
    lists
}

fn segment(serial: u32, hull: ByteRange) -> Arc<Segment> {
    let index = Index::Inline(Default::default());
    Arc::new(Segment {
        shrinkage: 0,
        has_directory: false,
        id: object(serial),
        hull,
        bytes: hull.len().min(4096),
        index,
        parts: Vec::new(),
    })
}

fn manifest(choices: &mut Choices) -> Manifest {
    let mut layer = |_| {
        choices
            .extents(3, 2000)
            .iter()
            .map(|hull| Band::whole(segment(hull.end as u32, hull)))
            .collect()
    };
    let honest = Manifest::unfilled((0..3).map(&mut layer).collect());
    let mut hostile = choices.corrupt(&honest);
    // Sums overflow only where there are many of something.
    hostile.layers = vec![hostile.layers; 1 + choices.below(24)].concat();
    hostile
}

fn demand(choices: &mut Choices) -> Option<CallSummary> {
    let file = FileName::new("f").ok()?;
    let intent = Intent::Save {
        file,
        number: Checkpoint(1),
        size: 8000,
        inherit: true,
        arrays: Default::default(),
        copied: None,
    };
    // A long sketch is what makes a merge thin it out.
    let point = (choices.edge(), choices.edge());
    let points = vec![point; if choices.below(64) == 1 { 40_000 } else { 1 }];
    let ranges = choices.extents(8, 900);
    let mut sketch = Sketch::of(ranges.iter(), cost(ranges.bytes(), ranges.count() as u64), 64, 0);
    sketch.merge(decode(&encode(&points)).ok()?);
    let honest = CallSummary {
        rank: Rank(0),
        intent,
        furthest: None,
        has_copies: false,
        last_entry: LastEntry {
            rank: Rank(0),
            waited: Default::default(),
            heard_at: Default::default(),
        },
        bytes: 1,
        pieces: 1,
        sketch,
        declaration: None,
    };
    let hostile = choices.corrupt(&honest);
    hostile.clone().merge(hostile).ok()
}

/// A coordinator's planning: from demands, a manifest and censuses to a schedule and a new manifest.
pub fn plans(choices: &mut Choices) {
    let Some(CallSummary { intent: Intent::Save { size, .. }, sketch, .. }) = demand(choices)
    else {
        return;
    };
    let old = manifest(choices);
    let cells = cut(&small_cluster(1), sketch, &old, size);
    let mut census = Census::default();
    for id in 0..3 {
        let (asked, lists) = (choices.corrupt(&cells), node(choices));
        census.merge(choices.corrupt(&lists.census(
            NodeId(id),
            &asked,
            0,
            FingerprintKey([1; 16]),
        )));
    }
    gather::mirror(&old, &cells, census.clone());
    let cell_stats: Vec<_> =
        (0..cells.len() as u32).map(|at| census.cells.remove(&at).unwrap_or_default()).collect();
    let declared: Vec<_> = cells.iter().copied().zip(cell_stats.clone()).collect();
    gather::gather(&small_cluster(1), Domains::Gather, &declared, &census.holdings);
    gather::checks(&small_cluster(1), &declared, false);
    gather::coarsen(&small_cluster(1), &declared);
    let compactions = plan_compactions(&small_cluster(1), &old, &declared);
    let new = stack(&old, &compactions, cells.iter().map(|cell| Band::whole(segment(0, *cell))));
    assert!(Manifest::decode(&new.encode()).is_ok(), "a save would commit {new:?}");

    let domains = if choices.flip() { Domains::Local } else { Domains::Contiguous };
    let queues =
        assign_domains(domains, &cell_stats.iter().collect::<Vec<_>>(), &[Some(NodeId(0)), None]);
    let cost: Vec<_> = cell_stats.iter().map(|stats| stats.cost()).collect();
    let (mut schedule, mut now) = (Schedule::new(&cost, queues, 2, Epoch(0)), Duration::ZERO);
    while let Some(grant) = schedule.grant(now) {
        schedule.next_wake(now);
        now += Duration::from_secs(choices.byte().into());
        schedule.finished(grant.epoch, now);
    }
    assert!(schedule.is_done());
}

/// An aggregator's walk through a cell, on listings that need not be what it asked for.
pub fn walks(choices: &mut Choices) {
    let [extents, pieces, lookahead] = [8; 3].map(|most| 1 + choices.below(most));
    let limits = Limits { bytes: 300, extents, pieces, lookahead };
    let overlaps = if choices.flip() { Overlaps::Refuse } else { Overlaps::Allow };
    let (cell, nodes) =
        (choices.corrupt(&ByteRange::new(10, 3000)), [node(choices), node(choices)]);
    let mut walk = Walk::new(cell, nodes.len(), overlaps, limits);
    for _ in 0..200 {
        match walk.step() {
            Ok(Next::List { sources, limit }) => {
                assert!(!sources.is_empty(), "the walk would spin");
                for (source, range) in sources {
                    let honest = nodes[source].list(range, limit);
                    assert!(honest.answers(range, limit));
                    walk.listed(source, Arc::new(choices.corrupt(&honest)));
                }
            }
            Ok(Next::Window(window)) => move_parcels(&window, limits),
            Ok(Next::Done) | Err(_) => return,
        }
    }
}

fn move_parcels(window: &Window, limits: Limits) {
    assert!((1..=limits.bytes).contains(&window.extents.bytes()));
    let mut buffer = vec![0; window.extents.bytes() as usize];
    for parcel in window.parcels(None, 100, 0) {
        let mut bytes = vec![0; parcel.bytes];
        parcel.gather(&buffer, &mut bytes);
        parcel.place(&bytes, &mut buffer);
    }
}
