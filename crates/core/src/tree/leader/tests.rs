use std::time::Duration;

use super::LeaderAction::*;
use super::LeaderEvent::*;
use super::*;
use crate::Report;

const RANK: ChildId = ChildId(0);
const NODE: ChildId = ChildId(1);
const LATENESS: Duration = Duration::from_secs(600);

/// In these tests a summary is a count of bytes.
impl Merge for u64 {
    fn merge(self, other: Self) -> Self {
        self + other
    }
}

type Leader = LeaderProtocol<u64>;

fn success() -> Outcome {
    Ok(Report::default())
}

fn lost_after(call: u64) -> RunOutcomes {
    RunOutcomes { decided: Some((Call(call), success())), lost: Some("rank 9 died".into()) }
}

fn entry(child: ChildId, call: u64, bytes: u64) -> LeaderEvent<u64> {
    ChildEntered { child, call: Call(call), summary: Some(bytes) }
}

fn actions(leader: &mut Leader) -> Vec<LeaderAction<u64>> {
    std::iter::from_fn(|| leader.next_action()).collect()
}

fn on(leader: &mut Leader, event: LeaderEvent<u64>) -> Vec<LeaderAction<u64>> {
    leader.handle(event).unwrap();
    actions(leader)
}

/// A leader with one rank and one node below it, which is waiting for the outcome of joining.
fn joining(is_root: bool) -> Leader {
    let mut leader = Leader::default();
    assert_eq!(leader.adopt(ChildKind::Rank, "rank 1".into()), Some(RANK));
    assert_eq!(leader.adopt(ChildKind::Leader, "node n2".into()), Some(NODE));
    assert_eq!(actions(&mut leader), []);
    let enter = if is_root { Decide } else { EnterAtParent };
    assert_eq!(on(&mut leader, Placed { is_root }), [enter(Call(0), None), AnnounceCall(Call(0))]);
    leader
}

fn joined(is_root: bool) -> Leader {
    let mut leader = joining(is_root);
    assert_eq!(on(&mut leader, Decided(Call(0), success())), [AwaitCall]);
    leader
}

/// A leader that has entered call 1 at its parent.
fn waiting_for_parent() -> Leader {
    let mut leader = joined(false);
    assert_eq!(on(&mut leader, entry(RANK, 1, 5)), [AnnounceCall(Call(1))]);
    assert_eq!(on(&mut leader, entry(NODE, 1, 7)), [EnterAtParent(Call(1), Some(12))]);
    leader
}

#[test]
fn a_call_goes_up_once_all_children_have_entered_and_its_outcome_comes_down() {
    let mut leader = waiting_for_parent();
    assert_eq!(leader.outcome(Call(1)), None);
    assert_eq!(on(&mut leader, Decided(Call(1), success())), [AwaitCall]);
    assert_eq!(leader.outcome(Call(1)), Some(success()));
    assert!(!leader.is_in_call());
}

#[test]
fn an_entry_that_is_repeated_after_a_reconnection_counts_once() {
    let mut root = joined(true);
    on(&mut root, entry(NODE, 1, 7));
    assert_eq!(on(&mut root, entry(NODE, 1, 7)), []);
    assert_eq!(on(&mut root, entry(RANK, 1, 5)), [Decide(Call(1), Some(12))]);
    on(&mut root, Decided(Call(1), success()));

    // The answer was lost too, and the node asks again while the rank is in the next call.
    on(&mut root, entry(RANK, 2, 1));
    assert_eq!(on(&mut root, entry(NODE, 1, 7)), []);
    assert_eq!(root.outcome(Call(1)), Some(success()));
    assert_eq!(on(&mut root, entry(NODE, 2, 2)), [Decide(Call(2), Some(3))]);
}

#[test]
fn a_failed_call_does_not_end_the_run() {
    let mut leader = waiting_for_parent();
    on(&mut leader, Decided(Call(1), Err(Status::NoSpace.because("full"))));
    assert_eq!(on(&mut leader, entry(RANK, 2, 5)), [AnnounceCall(Call(2))]);
    assert_eq!(leader.outcome(Call(2)), None);
}

#[test]
fn a_leader_that_loses_its_parent_answers_only_when_the_catalog_has() {
    let mut leader = waiting_for_parent();
    let gave_up = on(&mut leader, CannotContinue("no parent".into()));
    assert_eq!(gave_up, [GiveUp(Call(1), "no parent".into())]);
    assert_eq!(leader.outcome(Call(1)), None);

    // The commit won the race, so this call succeeds and only the next one fails.
    assert_eq!(on(&mut leader, CatalogAnswered(lost_after(1))), [SpreadLoss(lost_after(1))]);
    assert_eq!(leader.outcome(Call(1)), Some(success()));
    assert_eq!(on(&mut leader, entry(RANK, 2, 5)), []);
    assert_eq!(leader.outcome(Call(2)), Some(Err(Status::PeerLost.because("rank 9 died"))));
}

#[test]
fn a_child_lost_between_calls_is_reported_when_a_call_starts_anywhere() {
    let mut leader = joined(false);
    assert_eq!(on(&mut leader, ChildLost(RANK, "killed".into())), []);
    assert_eq!(on(&mut leader, CannotContinue("a later consequence".into())), []);
    let expected = [AnnounceCall(Call(1)), GiveUp(Call(1), "rank 1 was lost: killed".into())];
    assert_eq!(on(&mut leader, CallStarted(Call(1))), expected);
}

#[test]
fn a_leader_that_has_lost_its_parent_stays_out_of_the_next_call() {
    let mut leader = joined(false);
    on(&mut leader, CannotContinue("no parent".into()));
    leader.handle(entry(RANK, 1, 5)).unwrap();
    let expected = [AnnounceCall(Call(1)), GiveUp(Call(1), "no parent".into())];
    assert_eq!(on(&mut leader, entry(NODE, 1, 7)), expected);
    assert!(!leader.may_be_decided());
    assert!(waiting_for_parent().may_be_decided());
}

#[test]
fn news_of_the_next_call_may_overtake_the_outcome_of_this_one() {
    let mut leader = waiting_for_parent();
    assert_eq!(on(&mut leader, CallStarted(Call(2))), []);
    assert_eq!(on(&mut leader, Decided(Call(1), success())), [AnnounceCall(Call(2))]);
}

#[test]
fn news_of_a_lost_run_is_passed_on_once_and_ends_the_wait_for_the_catalog() {
    let mut leader = waiting_for_parent();
    on(&mut leader, CannotContinue("no parent".into()));
    assert_eq!(on(&mut leader, RunLost(lost_after(0))), [SpreadLoss(lost_after(0))]);
    assert_eq!(on(&mut leader, RunLost(lost_after(0))), []);
    assert_eq!(leader.outcome(Call(1)).unwrap().unwrap_err().status, Status::PeerLost);
}

#[test]
fn a_lost_peer_as_the_parents_answer_ends_the_run() {
    let mut leader = waiting_for_parent();
    let answer = Err(Status::PeerLost.because("rank 9 died"));
    assert_eq!(on(&mut leader, Decided(Call(1), answer)), [SpreadLoss(lost_after(0))]);
}

#[test]
fn a_late_child_is_named_and_a_late_rank_is_named_first() {
    let mut leader = joined(false);
    on(&mut leader, CallStarted(Call(1)));
    assert!(!leader.defers_lateness(Call(1)));
    on(&mut leader, entry(RANK, 1, 5));
    assert!(leader.defers_lateness(Call(1)));
    let expected = [GiveUp(Call(1), "node n2 did not arrive within 600s".into())];
    assert_eq!(on(&mut leader, LatenessExpired(Call(1), LATENESS)), expected);
}

#[test]
fn a_call_that_every_child_has_entered_may_take_any_time() {
    assert_eq!(on(&mut waiting_for_parent(), LatenessExpired(Call(1), LATENESS)), []);
}

#[test]
fn only_a_few_late_ranks_are_named() {
    let names = ["a", "b", "c", "d", "e", "f"].map(String::from);
    let expected = "a, b, c, d and 2 more did not arrive within 600s";
    assert_eq!(describe_late(&names, LATENESS).unwrap(), expected);
}

#[test]
fn the_run_is_forgotten_only_if_every_child_has_left() {
    let sign_off = |mut leader: Leader, last| {
        assert_eq!(on(&mut leader, ChildLeft(RANK)), []);
        // A rank closes its link after it has left.
        assert_eq!(on(&mut leader, ChildLost(RANK, "closed".into())), []);
        on(&mut leader, last)
    };
    assert_eq!(sign_off(joined(true), ChildLeft(NODE)), [Stop(SignOff::ForgetRun)]);
    assert_eq!(sign_off(joined(false), ChildLeft(NODE)), [Stop(SignOff::TellParent)]);
    assert_eq!(sign_off(joined(true), ChildLost(NODE, "silent".into())), [Stop(SignOff::Silently)]);
}

#[test]
fn the_record_of_a_run_that_never_joined_stays() {
    // Ranks that are not this leader's children yet may still ask for it.
    let mut root = joining(true);
    on(&mut root, ChildLeft(RANK));
    assert_eq!(on(&mut root, ChildLeft(NODE)), [Stop(SignOff::Silently)]);
}

#[test]
fn no_child_is_adopted_once_joining_has_an_outcome() {
    assert_eq!(joined(true).adopt(ChildKind::Rank, "rank 7".into()), None);
    let mut leader = joining(false);
    on(&mut leader, RunLost(RunOutcomes { decided: None, lost: Some("late".into()) }));
    assert_eq!(leader.adopt(ChildKind::Rank, "rank 7".into()), None);
}

#[test]
fn an_event_that_breaks_an_invariant_is_ignored_and_sends_the_leader_to_the_catalog() {
    let failed_join = Some((Call(0), Err(Status::Invalid.because("bad"))));
    for event in [
        entry(NODE, 2, 7),
        Decided(Call(1), success()),
        RunLost(lost_after(1)),
        RunLost(RunOutcomes { decided: failed_join, ..lost_after(0) }),
        RunLost(RunOutcomes::default()),
        Placed { is_root: true },
    ] {
        let mut leader = joined(false);
        on(&mut leader, entry(RANK, 1, 5));
        let error = leader.handle(event).unwrap_err();
        assert!(error.is_broken_invariant());
        assert_eq!(actions(&mut leader), [GiveUp(Call(1), error.message)]);
        assert_eq!((leader.outcome(Call(0)), leader.outcome(Call(1))), (Some(success()), None));
    }
}
