use std::num::NonZero;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::RunId;
use crate::draft::{DraftBase, Lineage};
use crate::expiry::Pin;
use crate::records::{File, KeptCheckpoint};
use crate::testing::{checkpoint, file_name};

fn writing(ranges: impl IntoIterator<Item = (u64, u64)>) -> Edits {
    let ranges = ranges.into_iter().map(|(start, end)| ByteRange::new(start, end));
    Edits { written: Written::new(ranges, Tally::default()), ..Edits::default() }
}

/// `0:` empties the file, and each digit after that is a field of ten bytes.
fn edits_of(word: &str) -> Edits {
    let fields = word.trim_start_matches("0:").bytes().map(|digit| u64::from(digit - b'0'));
    let cut = word.starts_with("0:").then_some(0);
    Edits { cut, ..writing(fields.map(|field| (10 * field, 10 * field + 10))) }
}

/// A stored file, and the jobs that use it.
#[derive(Default)]
struct Chain {
    file: File,
    job: u64,
    keep_every: Option<NonZero<u64>>,
}

impl Chain {
    /// A new job takes these steps, and is then killed.
    fn job(&mut self, steps: &str) -> &mut Self {
        self.job += 1;
        for step in steps.split(' ') {
            match step {
                "delete" => self.mark(self.newest().mark_of_deletion(RunId(self.job))),
                "end" => self.mark(Mark::Settled),
                "fail" => self.mark(Mark::Failed),
                _ => self.close(&edits_of(step)),
            }
        }
        self
    }

    fn newest(&self) -> &KeptCheckpoint {
        self.file.checkpoints.last().unwrap()
    }

    fn mark(&mut self, mark: Mark) {
        self.file.checkpoints.last_mut().unwrap().mark = Some(mark.into());
    }

    fn close(&mut self, edits: &Edits) {
        let (old, job) = (self.file.checkpoints.last(), RunId(self.job));
        let is_deleted = old.is_some_and(|old| old.deleter().is_some());
        let base =
            DraftBase { closes: 0, is_deleted, ..old.map(DraftBase::after).unwrap_or_default() };
        let mut draft = DraftSave::begin(old, is_deleted, job);
        draft.count(RunId(0), Some(edits), 1 << 40, base);
        let mut new = KeptCheckpoint {
            replaces: draft.replaces(base),
            save: draft.to_commit(),
            pin: Pin::at_save(Checkpoint(base.number.0 + 1), self.keep_every),
            lineage: Some(Lineage { job, after: None }),
            ..checkpoint(base.number.0 + 1, &[])
        };
        new.prepare_commit(2, self.keep_every);
        self.file.commit(&file_name(), base.attempt, new, 2, |_| 0).unwrap();
    }

    fn kept(&self) -> Vec<u64> {
        self.file.checkpoints.iter().map(|kept| kept.number.0).collect()
    }

    fn refusal(&self) -> Option<String> {
        self.newest().check_settled(&file_name()).err().map(|error| error.message)
    }
}

fn after(jobs: &[&str]) -> Chain {
    let mut chain = Chain::default();
    jobs.iter().for_each(|steps| _ = chain.job(steps));
    chain
}

fn is_refused_after(jobs: &[&str]) -> bool {
    after(jobs).refusal().is_some()
}

#[test]
fn saves_in_one_open_are_never_in_doubt() {
    assert!(!is_refused_after(&["012 012 0123", "0:01 delete 0 02 02"]));
}

#[test]
fn closes_are_never_added_up() {
    assert!(is_refused_after(&["012", "0 1 2"]));
    assert!(is_refused_after(&["0 1 012"]));
    assert!(is_refused_after(&["012", "0:"]));
}

#[test]
fn the_mark_outlives_jobs_deletes_and_a_tools_one_close() {
    assert!(!is_refused_after(&["0:0 1 end"]));
    assert!(is_refused_after(&["0:0 1 end", "0:0"]));
    assert!(is_refused_after(&["0:0 1 end", "delete 0"]));
    assert!(is_refused_after(&["0:0 1 end", "0:01 end", "0:0"]));
    assert!(!is_refused_after(&["0:0 1 end", "0:01 0:01 end", "0:01"]));
    assert!(!is_refused_after(&["0:0 1 end", "0:01 0:01 end", "delete 01"]));
}

#[test]
fn the_jobs_start_and_its_likeliest_save_stay_whatever_the_file_keeps() {
    assert_eq!(after(&["012", "0 1 2 0 1 2 0 1"]).kept(), [1, 7, 9]);
    assert_eq!(after(&["012", "0: 0 1 0: 0:0 1"]).kept(), [1, 4, 7]);
    assert_eq!(after(&["0 1 end", "delete 0 1 delete 0 1"]).kept(), [2, 4, 6]);
    // The first close has passed for whole, and the save before it is the likely one.
    assert_eq!(after(&["012", "0:012 1 2"]).kept(), [1, 2, 4]);
}

#[test]
fn what_was_kept_for_a_doubt_goes_at_the_next_jobs_first_commit() {
    let mut chain = after(&["012", "0 1 2 0 1 2 end"]);
    assert_eq!(chain.kept(), [1, 4, 7]);
    assert_eq!(chain.job("0").kept(), [7, 8]);
}

#[test]
fn a_deleted_file_goes_only_at_a_commit_that_is_whole() {
    assert_eq!(after(&["01 01", "delete 01"]).kept(), [3]);
    assert_eq!(after(&["01 01", "delete 0"]).kept(), [2, 3]);
    // The next job has begun afresh, without a look at what the dead one had in doubt.
    assert_eq!(after(&["01", "0 delete", "0 1"]).kept(), [1, 2, 4]);
}

#[test]
fn only_a_short_close_or_a_librarys_may_be_cut_short() {
    let verdict = |edits: Edits| {
        let mut save = Save::of_size(20);
        save.close(&edits, 30);
        save.verdict()
    };
    assert_eq!(verdict(edits_of("0:01")), Verdict::Whole);
    assert_eq!(verdict(edits_of("0:2")), Verdict::MayBeCutShort);
    assert_eq!(verdict(Edits { is_by_library: true, ..edits_of("0:01") }), Verdict::MayBeCutShort);
    assert!(is_refused_after(&["01", "0:0 fail"]));
    assert!(is_refused_after(&["01", "0:0 fail", "delete"]));
    assert!(!is_refused_after(&["01", "0:0 fail", "end", "0:01"]));
}

#[test]
fn a_refusal_destroys_no_version_unless_one_is_certain() {
    let refusal = after(&["012", "0 1 2 0"]).refusal().unwrap();
    assert!(refusal.contains("Checkpoint 1 is certain") && refusal.contains("4 is only likely"));
    assert!(!refusal.contains("export"));
    let refusal = after(&["0 1 2"]).refusal().unwrap();
    assert!(!refusal.contains("certain") && refusal.contains("--checkpoint 3`, then `sheaf rm"));
}

#[test]
fn no_close_in_doubt_is_pinned_and_the_pin_stays_due() {
    let mut chain = Chain { keep_every: NonZero::new(2), ..Chain::default() };
    chain.job("01 01").job("0");
    assert_eq!(chain.file.checkpoints[1].pin, Some(Pin::KeepEvery));
    assert!(!chain.newest().save.as_ref().unwrap().is_pin_due);
    chain.job("1 0");
    assert!(chain.newest().save.as_ref().unwrap().is_pin_due);
    assert!(chain.file.checkpoints.iter().all(|kept| kept.number.0 == 2 || kept.pin.is_none()));
}

#[test]
fn a_save_with_unknown_writes_is_taken_to_have_no_gap() {
    let mut save = Save::default();
    save.close(&Edits { has_unknown_writes: true, ..edits_of("0") }, 30);
    assert!(!save.is_in_doubt);
    save.close(&edits_of("0"), 30);
    assert!(save.is_in_doubt);
}

#[test]
fn more_pieces_than_can_be_listed_still_rewrite_themselves() {
    let pieces = writing((0..5000).map(|it| (3 * it, 3 * it + 1)));
    let mut save = Save::default();
    (0..3).for_each(|_| _ = save.close(&pieces, 15_000));
    assert!(!save.is_in_doubt);
}

proptest! {
    #[test]
    fn a_file_that_is_not_in_doubt_has_the_bytes_of_one_close(
        closes in vec((0..4u64, 1..5u64, 1..4u64, 1..3000u64), 1..8),
    ) {
        const SIZE: u64 = 6000;
        let mut save = Save::default();
        let mut written_by = vec![None; SIZE as usize];
        for (close, (start, gap, length, count)) in closes.into_iter().enumerate() {
            let starts = (0..count).map(|it| start + it * (length + gap - 1));
            let ranges = Vec::from_iter(starts.map(|it| (it.min(SIZE), (it + length).min(SIZE))));
            for &(start, end) in &ranges {
                written_by[start as usize..end as usize].fill(Some(close));
            }
            save.close(&writing(ranges), SIZE);
            prop_assert!(save.is_in_doubt || written_by.iter().flatten().all(|it| *it == close));
        }
    }
}

/// The draft of a job whose closes have committed checkpoints 6 and 7, and which has leaked a handle.
fn after_two_closes() -> (DraftSave, DraftBase) {
    let save = Some(Save { closes: 2, ..Save::of_size(30) });
    let draft = DraftSave { save, has_counted: true, ..DraftSave::default() };
    (draft, DraftBase::after(&KeptCheckpoint { replaces: 1, ..checkpoint(7, &[]) }))
}

#[test]
fn a_leaked_handle_does_not_let_a_part_of_a_save_replace_the_whole_one() {
    for edits in ["0", "0:0"].map(edits_of) {
        let (mut draft, base) = after_two_closes();
        assert_eq!(draft.replaces(base), 2);
        draft.count(RunId(1), Some(&edits), 30, base);
        assert_eq!(draft.replaces(base), 0);
    }
}

#[test]
fn a_close_that_is_tried_again_counts_once() {
    let (mut draft, base) = after_two_closes();
    for member in [1, 2, 2] {
        draft.count(RunId(member), Some(&edits_of("0")), 30, base);
    }
    assert_eq!(draft.save.unwrap().closes, 4);
    assert!(draft.is_uncommitted, "another member may have committed its bytes as whole");
}
