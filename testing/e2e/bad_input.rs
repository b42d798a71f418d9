//! One rank's mistake fails the call on all, changes nothing, and leaves the job fit to go on.

use sheaf::{Job, Piece};
use sheaf_core::{Checkpoint, MAX_FILE_SIZE, Outcome, Status};

use crate::image::{piece, whole};
use crate::rig::{MIB, Rig, agreed, mentions, refused, write};

const RANKS: usize = 6;
const SIZE: u64 = 20 * MIB;

/// What a rank would pass, if it made no mistake.
struct Call {
    file: String,
    number: u64,
    size: u64,
    pieces: Vec<Piece>,
    buffer: Vec<u8>,
}

impl Call {
    /// Rank `r` has the first hundred bytes of the file's mebibyte `r`.
    fn of(rank: usize) -> Self {
        let pieces = vec![piece(rank as u64 * MIB, 100)];
        Self { file: "f".into(), number: 6, size: SIZE, pieces, buffer: vec![0; MIB as usize] }
    }

    fn write(&mut self, job: &mut Job) -> Outcome {
        let (number, length) = (Checkpoint(self.number), self.length());
        job.write_all(&self.file, number, self.size, &self.pieces, &self.buffer[..length])
    }

    fn read(&mut self, job: &mut Job) -> Outcome {
        let (number, length) = (Checkpoint(self.number - 1), self.length());
        job.read_all(&self.file, Some(number), &self.pieces, &mut self.buffer[..length])
    }

    fn length(&self) -> usize {
        let declared = self.pieces.iter().fold(0, |sum, piece| piece.length.saturating_add(sum));
        self.buffer.len().min(declared as usize)
    }
}

/// Makes a call that `spoil` has spoilt, between two good ones. Gives its outcome.
fn attempt(
    make: fn(&mut Call, &mut Job) -> Outcome,
    spoil: impl Fn(&mut Call, usize) + Sync,
) -> Outcome {
    let (rig, layout) = (Rig::new(), whole(SIZE, RANKS));
    let before = rig.save_whole("f", 5, SIZE);
    let outcomes = rig.job(RANKS, |job, rank| {
        let mut call = Call::of(rank);
        spoil(&mut call, rank);
        let outcome = make(&mut call, job);
        assert_eq!(before.check(job, "f", None, &layout[rank]).unwrap().checkpoint, Checkpoint(5));
        write(job, "f", 6, SIZE, &layout[rank]).unwrap();
        outcome
    });
    rig.expect("f", &before.updated(6, SIZE, &layout));
    assert_eq!(rig.json("ls")["files"].as_array().unwrap().len(), 1);
    agreed(outcomes)
}

fn by(culprit: usize, spoil: impl Fn(&mut Call) + Sync) -> impl Fn(&mut Call, usize) + Sync {
    move |call, rank| _ = (rank == culprit).then(|| spoil(call))
}

#[track_caller]
fn invalid_write(spoil: impl Fn(&mut Call, usize) + Sync, words: &[&str]) {
    mentions(&refused(attempt(Call::write, spoil), Status::Invalid), words);
}

#[test]
pub fn overlap_within_a_rank() {
    let spoil = by(3, |call| call.pieces.push(piece(3 * MIB + 99, 7)));
    invalid_write(spoil, &["rank 3", "3145827+7", "overlap"]);
}

#[test]
pub fn overlap_within_a_node() {
    let spoil = by(3, |call| call.pieces.push(piece(2 * MIB + 99, 1)));
    invalid_write(spoil, &["rank 3", "rank 2", "2097251+1", "overlap"]);
}

#[test]
pub fn overlap_between_nodes() {
    let spoil = by(5, |call| call.pieces.push(piece(MIB + 99, 1)));
    invalid_write(spoil, &["rank 5", "rank 1", "1048675+1", "overlap"]);
}

#[test]
pub fn overlap_that_a_gap_makes_up_for() {
    let halves = [piece(0, SIZE / 2), piece(SIZE / 2 - 1, SIZE / 2)];
    let spoil = |call: &mut Call, rank: usize| {
        call.pieces =
            halves.get(rank / 4).filter(|_| rank.is_multiple_of(4)).into_iter().copied().collect();
        call.buffer = vec![0; SIZE as usize];
    };
    invalid_write(spoil, &["rank 0", "rank 4", "overlap"]);
}

#[test]
pub fn a_piece_past_the_end() {
    invalid_write(by(4, |call| call.pieces.push(piece(SIZE - 1, 2))), &["rank 4", "20971519+2"]);
}

#[test]
pub fn a_piece_whose_end_overflows() {
    let spoil = by(1, |call| call.pieces.push(piece(u64::MAX - 1, 5)));
    invalid_write(spoil, &["rank 1", "18446744073709551614+5"]);
}

#[test]
pub fn a_buffer_that_is_too_short() {
    invalid_write(by(2, |call| call.buffer.truncate(99)), &["rank 2"]);
}

#[test]
pub fn a_file_that_is_too_large() {
    invalid_write(|call, _| call.size = MAX_FILE_SIZE + 1, &["larger than 2^60"]);
}

#[test]
pub fn checkpoint_zero() {
    invalid_write(|call, _| call.number = 0, &["checkpoint"]);
}

#[test]
pub fn ranks_that_disagree() {
    invalid_write(by(4, |call| call.file = "g".into()), &["rank 4"]);
    invalid_write(by(1, |call| call.number = 7), &["rank 1"]);
    invalid_write(by(5, |call| call.size += 1), &["rank 5"]);
}

#[test]
pub fn a_rank_that_reads_while_the_others_write() {
    let mixed = |call: &mut Call, job: &mut Job| match call.pieces[0].offset {
        MIB => call.read(job),
        _ => call.write(job),
    };
    mentions(&refused(attempt(mixed, |_, _| {}), Status::Invalid), &["rank 1"]);
}

#[test]
pub fn hostile_file_names() {
    for name in ["", "../../etc/passwd", "a\0b", "a\nb", &"x".repeat(100_000)] {
        invalid_write(|call, _| call.file = name.into(), &["file name"]);
    }
    invalid_write(by(2, |call| call.file = "..".into()), &["rank 2", "file name"]);
}

#[test]
pub fn a_number_that_is_not_above_the_newest() {
    for old in [4, 5] {
        let outcome = attempt(Call::write, |call, _| call.number = old);
        mentions(&refused(outcome, Status::Conflict), &["newest"]);
    }
}

#[test]
pub fn bad_reads() {
    let past_the_end = attempt(Call::read, by(4, |call| call.pieces.push(piece(SIZE - 1, 2))));
    mentions(&refused(past_the_end, Status::Invalid), &["rank 4", "20971519+2"]);
    let other_number = attempt(Call::read, by(3, |call| call.number = 3));
    mentions(&refused(other_number, Status::Invalid), &["rank 3"]);
    refused(attempt(Call::read, |call, _| call.file = "g".into()), Status::NotCommitted);
}
