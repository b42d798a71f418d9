//! Each test tells what happens to one save or repair, on ten servers of which server 9 is retired.

use std::sync::Arc;

use super::*;
use crate::band::Band;
use crate::image::Segment;
use crate::testing::{cluster, segment};
use crate::{Boot, ByteRange, Call, RunId};

const EARLIER: AttemptId = AttemptId { run: RunId(1), call: Call(1) };
const THIS: AttemptId = AttemptId { run: RunId(1), call: Call(2) };
const CELL: SavedCell = SavedCell { range: ByteRange::new(0, 100), owner: None };

/// A part is named by its server and the epoch of its object. Epoch 0 is the earlier attempt's.
type Name = (u16, u32);

fn object(epoch: u32) -> ObjectId {
    ObjectId { attempt: if epoch == 0 { EARLIER } else { THIS }, epoch: Epoch(epoch), serial: 0 }
}

fn parts(names: &[Name]) -> Vec<Part> {
    let part = |&(server, epoch): &Name| Part {
        server: ServerId(server),
        object: object(epoch),
        boot: Boot(0),
        bytes: 1,
    };
    names.iter().map(part).collect()
}

fn names(parts: Vec<&Part>) -> Vec<Name> {
    parts.iter().map(|part| (part.server.0, part.object.epoch.0)).collect()
}

/// The cell as a segment that was made under `epoch`.
fn written(epoch: u32, names: &[Name]) -> Arc<Segment> {
    let blank = Arc::unwrap_or_clone(segment(0, CELL.range, 100));
    Arc::new(Segment { id: object(epoch), parts: parts(names), ..blank })
}

fn done(epoch: u32, names: &[Name]) -> Done {
    Done { segments: vec![written(epoch, names)], ..Done::default() }
}

fn lacking(names: &[Name], error: Option<ServerError>) -> UnconfirmedParts {
    parts(names).iter().map(|part| ((part.server, part.object), error.clone())).collect()
}

fn missing(names: &[Name]) -> UnconfirmedParts {
    lacking(names, Some(ServerError::Missing))
}

fn beyond_parity() -> TaskResult {
    Err(Status::Corrupt.because("too much is lost"))
}

struct Story(MakeDurable);

impl Story {
    fn of(layers: &[Arc<Segment>], origin: Origin) -> Self {
        let mut cluster = cluster(10, 1);
        cluster.servers[9].retired = true;
        let layers = layers.iter().map(|segment| vec![Band::whole(segment.clone())]).collect();
        Self(MakeDurable::new(THIS, &cluster, vec![Manifest::unfilled(layers)], origin))
    }

    /// A save that has written to servers 0 and 1, and inherits from servers 2 and 3.
    fn save() -> Self {
        let layers = [written(1, &[(0, 1), (1, 1)]), written(0, &[(2, 0), (3, 0)])];
        Self::of(&layers, Origin::Save(vec![CELL]))
    }

    fn repair(names: &[Name]) -> Self {
        Self::of(&[written(0, names)], Origin::Repair)
    }

    fn tell(&mut self, event: Event) -> Notes {
        self.0.handle(event).unwrap()
    }

    /// Stores the manifest on server 8 under epoch 99. Gives the parts that are to be sealed.
    fn store(&mut self) -> Vec<Name> {
        if let Action::Retry(_) = self.0.action() {
            self.tell(Event::Waited);
        }
        self.tell(Event::Stored(vec![Root { parts: parts(&[(8, 99)]), ..Root::default() }]));
        let Action::Seal(parts) = self.0.action() else { panic!("{:?}", self.0) };
        names(parts)
    }

    /// Gives the parts that are to be confirmed.
    fn seal(&mut self, lacking: UnconfirmedParts) -> Vec<Name> {
        self.tell(Event::Sealed(lacking));
        let Action::Confirm(parts) = self.0.action() else { panic!("{:?}", self.0) };
        names(parts)
    }

    fn confirm(&mut self, lacking: UnconfirmedParts) {
        let passed_over = BTreeSet::new();
        self.tell(Event::Confirmed { lacking, down: [ServerId(7)].into(), passed_over });
    }

    /// A round whose confirming finds these parts `lacking`. Gives the parts that it asked about.
    fn round(&mut self, lacking: UnconfirmedParts) -> Vec<Name> {
        self.store();
        let asked = self.seal(UnconfirmedParts::new());
        self.confirm(lacking);
        asked
    }

    /// A round that ends in the commit. Gives the parts that were confirmed.
    fn commit(&mut self) -> Vec<Name> {
        let confirmed = self.round(UnconfirmedParts::new());
        self.tell(Event::HasQuorum);
        assert!(matches!(self.0.action(), Action::Commit([_])));
        confirmed
    }

    fn error(&self) -> Status {
        let Action::Retry(error) = self.0.action() else { panic!("{:?}", self.0) };
        error.status
    }

    fn avoided(&self) -> Vec<u16> {
        self.0.servers_to_avoid().iter().map(|server| server.0).collect()
    }

    fn breaks_invariant(&mut self, event: Event) -> bool {
        self.0.handle(event).is_err_and(|error| error.is_broken_invariant())
    }
}

#[test]
fn new_parts_are_sealed_and_then_inherited_ones_are_confirmed_too() {
    let mut save = Story::save();
    assert_eq!(save.store(), [(0, 1), (1, 1), (8, 99)]);
    assert_eq!(save.seal(UnconfirmedParts::new()), [(0, 1), (1, 1), (2, 0), (3, 0), (8, 99)]);
    save.confirm(UnconfirmedParts::new());
    assert_eq!(save.0.action(), Action::CheckQuorum);
    save.tell(Event::HasQuorum);
    assert!(matches!(save.0.action(), Action::Commit([root]) if root.parts == parts(&[(8, 99)])));
}

#[test]
fn the_parts_of_a_drafts_ranks_are_confirmed_but_not_sealed_again() {
    let by_rank = (0, FIRST_RANK_EPOCH.0);
    let mut close = Story::of(&[written(by_rank.1, &[by_rank])], Origin::Save(Vec::new()));
    assert_eq!(close.store(), [(8, 99)]);
    assert_eq!(close.seal(UnconfirmedParts::new()), [by_rank, (8, 99)]);
}

#[test]
fn a_lost_inherited_part_is_rebuilt_and_the_whole_round_is_done_again() {
    let mut save = Story::save();
    save.round(missing(&[(2, 0)]));
    let Action::Rebuild { lost, .. } = save.0.action() else { panic!() };
    assert!(
        matches!(&save.0.rebuild_tasks(lost)[..], [Task::Rebuild(it, ..)] if it.id == object(0))
    );
    assert_eq!(save.tell(Event::Rebuilt(vec![Ok(done(2, &[(3, 0), (4, 2)]))])).rebuilt, 1);
    assert_eq!(save.error(), Status::Unavailable);
    assert_eq!(save.commit(), [(0, 1), (1, 1), (3, 0), (4, 2), (8, 99)]);
}

#[test]
fn a_part_that_was_not_sealed_is_not_asked_about_again_and_still_counts_as_lacking() {
    let mut save = Story::save();
    save.store();
    assert!(!save.seal(lacking(&[(1, 1)], None)).contains(&(1, 1)));
    save.confirm(UnconfirmedParts::new());
    assert!(matches!(save.0.action(), Action::Rebuild { lost, .. } if lost.len() == 1));
}

#[test]
fn a_manifest_that_has_lost_a_part_is_stored_again() {
    let mut save = Story::save();
    save.round(lacking(&[(8, 99)], Some(ServerError::NoSpace)));
    save.tell(Event::Rebuilt(Vec::new()));
    assert_eq!(save.error(), Status::NoSpace);
    save.commit();
}

#[test]
fn a_new_segment_beyond_parity_is_saved_again_from_the_ranks() {
    let mut save = Story::save();
    save.round(missing(&[(0, 1), (1, 1)]));
    save.tell(Event::Rebuilt(vec![beyond_parity()]));
    assert_eq!(save.0.action(), Action::Redo(&[CELL].into()));
    save.tell(Event::Redone(vec![done(3, &[(4, 3), (5, 3)])]));
    assert_eq!(save.commit(), [(2, 0), (3, 0), (4, 3), (5, 3), (8, 99)]);
}

#[test]
fn an_inherited_segment_beyond_parity_fails_a_save_with_the_worst_error() {
    let mut close =
        Story::of(&[written(1, &[(0, 1)]), written(0, &[(2, 0)])], Origin::Save(vec![]));
    close.round(missing(&[(0, 1), (2, 0)]));
    close.tell(Event::Rebuilt(vec![beyond_parity(), Err(Status::Unavailable.because(""))]));
    assert_eq!(close.error(), Status::Corrupt);
}

#[test]
fn a_copy_that_is_lost_before_its_sync_gives_its_place_back_to_its_source() {
    let mut save = Story::save();
    save.round(lacking(&[(2, 0)], None));
    save.tell(Event::Rebuilt(vec![Ok(done(2, &[(3, 0), (4, 2)]))]));
    save.round(missing(&[(3, 0), (4, 2)]));
    save.tell(Event::Rebuilt(vec![beyond_parity()]));
    assert_eq!(save.error(), Status::Unavailable);
    assert_eq!(save.commit(), [(0, 1), (1, 1), (2, 0), (3, 0), (8, 99)]);
}

#[test]
fn a_repair_leaves_a_segment_beyond_parity_as_it_was() {
    let mut repair = Story::repair(&[(2, 0), (3, 0)]);
    repair.round(missing(&[(2, 0), (3, 0)]));
    assert_eq!(repair.tell(Event::Rebuilt(vec![beyond_parity()])).left_degraded[0].0, object(0));
    assert_eq!(repair.commit(), [(8, 99)]);
}

#[test]
fn a_repair_does_not_leave_a_copy_of_its_own_unconfirmed() {
    let mut repair = Story::repair(&[(2, 0), (3, 0)]);
    repair.round(missing(&[(2, 0)]));
    repair.tell(Event::Rebuilt(vec![Ok(done(1, &[(3, 0), (4, 1)]))]));
    repair.round(missing(&[(4, 1)]));
    repair.tell(Event::Rebuilt(vec![Err(Status::Unavailable.because(""))]));
    assert_eq!(repair.commit(), [(3, 0), (4, 1), (8, 99)]);
}

#[test]
fn a_repair_moves_parts_off_a_retired_server_and_a_save_does_not() {
    let mut repair = Story::repair(&[(9, 0)]);
    repair.round(UnconfirmedParts::new());
    assert!(matches!(repair.0.action(), Action::Rebuild { .. }));
    Story::of(&[written(0, &[(9, 0)])], Origin::Save(Vec::new())).commit();
}

#[test]
fn a_server_is_avoided_once_its_sync_has_failed_in_two_rounds() {
    let mut save = Story::save();
    for expected in [vec![], vec![1]] {
        let mut found = lacking(&[(1, 1), (2, 0)], Some(ServerError::Damaged));
        // Server 0 has only restarted, and server 7 is down.
        found.extend(missing(&[(0, 1)]).into_iter().chain(lacking(&[(7, 1)], None)));
        save.round(found);
        assert_eq!(save.avoided(), expected);
        save.tell(Event::Failed(Status::Unavailable.because("")));
    }
}

#[test]
fn a_server_that_the_cluster_file_does_not_list_is_avoided_at_once() {
    let mut save = Story::save();
    save.round(lacking(&[(10, 1)], None));
    assert_eq!(save.avoided(), [10]);
}

#[test]
fn what_overtakes_a_late_seal_is_sealed_in_a_new_round_without_that_server() {
    let mut save = Story::save();
    save.store();
    let (late, rebuilt) = (missing(&[(1, 1)]).into_keys().collect(), done(2, &[(0, 1), (4, 2)]));
    save.tell(Event::RebuiltInstead { late, rebuilt: vec![rebuilt] });
    assert!(matches!(save.0.action(), Action::Store(_)));
    assert_eq!((save.avoided(), save.store()), (vec![1], vec![(0, 1), (4, 2), (8, 99)]));
    // The late server may well be in order, and is needed again if another one fails.
    save.seal(UnconfirmedParts::new());
    save.confirm(missing(&[(4, 2)]));
    assert_eq!(save.avoided(), [0; 0]);
}

#[test]
fn what_overtakes_a_late_confirmation_is_sealed_and_all_is_confirmed_again() {
    let mut save = Story::save();
    save.store();
    save.seal(UnconfirmedParts::new());
    let (late, rebuilt) = (missing(&[(2, 0)]).into_keys().collect(), done(2, &[(3, 0), (4, 2)]));
    save.tell(Event::RebuiltInstead { late, rebuilt: vec![rebuilt] });
    assert_eq!(save.avoided(), [2]);
    assert_eq!(save.commit(), [(0, 1), (1, 1), (3, 0), (4, 2), (8, 99)]);
}

#[test]
fn a_server_that_was_passed_over_is_avoided_only_until_a_round_fails_without_it() {
    let mut save = Story::save();
    save.store();
    save.seal(missing(&[(0, 1)]));
    let (lacking, passed_over) = (lacking(&[(1, 1)], None), [ServerId(1)].into());
    save.tell(Event::Confirmed { lacking, down: BTreeSet::new(), passed_over });
    assert_eq!(save.avoided(), [1]);
    save.tell(Event::Failed(Status::NoSpace.because("")));
    assert_eq!((save.avoided(), save.0.may_hedge()), (vec![], false));
}

#[test]
fn a_late_server_is_waited_for_once_a_round_has_failed_without_it() {
    let mut save = Story::save();
    save.store();
    assert!(save.0.may_hedge());
    let late = missing(&[(8, 99)]).into_keys().collect();
    save.tell(Event::RebuiltInstead { late, rebuilt: Vec::new() });
    save.tell(Event::Failed(Status::NoSpace.because("")));
    save.store();
    assert!(!save.0.may_hedge());
}

#[test]
fn without_a_quorum_everything_is_confirmed_again_before_the_commit() {
    let mut save = Story::save();
    let confirmed = save.round(UnconfirmedParts::new());
    save.tell(Event::Failed(Status::Unavailable.because("no quorum")));
    assert_eq!(save.commit(), confirmed);
}

#[test]
fn an_event_out_of_turn_or_incomplete_fails_the_attempt() {
    assert!(Story::save().breaks_invariant(Event::HasQuorum));
    assert!(Story::save().breaks_invariant(Event::Stored(Vec::new())));
    let mut save = Story::save();
    save.round(missing(&[(0, 1)]));
    assert!(save.breaks_invariant(Event::Rebuilt(Vec::new())));
}

#[test]
fn a_copy_with_other_bytes_fails_the_attempt() {
    let mut save = Story::save();
    save.round(missing(&[(0, 1)]));
    let shorter = Done { segments: vec![segment(0, CELL.range, 99)], ..Done::default() };
    assert!(save.breaks_invariant(Event::Rebuilt(vec![Ok(shorter)])));
}
