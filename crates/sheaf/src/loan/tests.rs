use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sheaf_core::fills::Fill;
use sheaf_core::message::post::Pass;
use sheaf_core::message::post::{ClearRank, Clearing, PaintRank, Stroke};
use sheaf_core::message::share::RankRanges;
use sheaf_core::table::Overlaps;
use sheaf_core::{Call, Piece, Rank, RunId};
use sheaf_net::testing::TestMachine;
use sheaf_net::{Address, Link};

use super::*;

const ATTEMPT: AttemptId = AttemptId { run: RunId(7), call: Call(1) };

/// A rank whose buffer holds the file's bytes 10 to 13 and then 0 to 1, and its leader's link to
/// it.
struct Rig {
    machine: Arc<TestMachine>,
    lender: Arc<Lender>,
    memory: Arc<Mutex<Vec<u8>>>,
    link: Link,
}

fn table(pieces: &[(u64, u64)]) -> Table {
    let pieces: Vec<_> = pieces.iter().map(|&(offset, length)| Piece { offset, length }).collect();
    Table::of_buffer(&pieces, 100, Overlaps::Allow).unwrap()
}

fn wanted(attempt: AttemptId, range: Range<u64>, bytes: u32) -> TakePacket {
    let range = ByteRange::new(range.start, range.end);
    TakePacket { attempt, ranges: RankRanges { rank: Rank(0), range, bytes } }
}

fn whole_pass(number: u32) -> Pass {
    Pass { number, range: ByteRange::ALL }
}

fn clear_with(fills: Vec<Fill>) -> ClearRank {
    ClearRank {
        attempt: ATTEMPT,
        clearing: Arc::new(Clearing { pass: whole_pass(1), fills }),
        from: 0,
    }
}

impl Rig {
    async fn new() -> Self {
        let (machine, silence) = (TestMachine::new(0), Duration::from_secs(60));
        let (host, address) = (Host::new(machine.clone()), Address::Local("rank".into()));
        let (lender, mut listener) = (Lender::new(&host, 1 << 20), host.listen(&address).unwrap());
        let link = Link::dial(&host, &address, Service::default(), silence).await.unwrap();
        let served = Link::open(
            &host,
            listener.accept().await,
            lender.service(&Service::default()),
            silence,
        );
        host.task(served.hold()).detach();
        Self { machine, lender, memory: Arc::new(Mutex::new(b"klmnab".into())), link }
    }

    fn lend(&self, direction: Direction) -> LoanGuard<'_> {
        let source = Arc::new(self.memory.clone() as Arc<dyn RankMemory>);
        self.lender.lend(ATTEMPT, Arc::new(table(&[(10, 4), (0, 2)])), source, direction)
    }

    async fn pull(&self, request: TakePacket) -> Result<Bytes, NotMoved> {
        let (reply, bytes) = self.link.exchange(&request, Vec::new()).await.unwrap();
        reply.map(|()| bytes)
    }

    async fn deliver(&self, request: TakePacket, bytes: &'static str) -> Result<(), NotMoved> {
        self.link.exchange(&GivePacket(request), vec![Bytes::from(bytes)]).await.unwrap().0
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_gives_its_bytes_in_file_order_and_cannot_be_written_to() {
    let rig = Rig::new().await;
    let _loan = rig.lend(Direction::Take);
    assert_eq!(rig.pull(wanted(ATTEMPT, 1..12, 3)).await.unwrap(), "bkl");
    assert_eq!(rig.deliver(wanted(ATTEMPT, 1..12, 3), "XYZ").await, Err(Stale.into()));
    assert_eq!(*rig.memory.lock(), b"klmnab");
}

#[tokio::test(start_paused = true)]
async fn a_load_puts_each_byte_in_its_place_and_cannot_be_read() {
    let rig = Rig::new().await;
    let _loan = rig.lend(Direction::Give);
    assert_eq!(rig.deliver(wanted(ATTEMPT, 1..12, 3), "XYZ").await, Ok(()));
    assert_eq!(*rig.memory.lock(), b"YZmnaX");
    assert_eq!(rig.pull(wanted(ATTEMPT, 1..12, 3)).await, Err(Stale.into()));
}

#[tokio::test(start_paused = true)]
async fn a_request_for_another_attempt_or_with_the_wrong_length_is_stale() {
    let rig = Rig::new().await;
    let _loan = rig.lend(Direction::Take);
    let earlier = AttemptId { call: Call(0), ..ATTEMPT };
    for request in [wanted(earlier, 0..2, 2), wanted(ATTEMPT, 0..2, 1), wanted(ATTEMPT, 0..2, 3)] {
        assert_eq!(rig.pull(request).await, Err(Stale.into()));
    }
}

// A release build has no steps to pause at.
#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn a_copy_that_was_paused_until_its_call_had_returned_touches_nothing() {
    let rig = Rig::new().await;
    let loan = rig.lend(Direction::Give);
    rig.machine.held.update(|held| *held = Some(Step::RankCopying));
    let return_from_the_call = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(loan);
        rig.machine.held.update(|held| *held = None);
    };
    let (delivered, ()) =
        tokio::join!(rig.deliver(wanted(ATTEMPT, 0..2, 2), "XY"), return_from_the_call);
    assert_eq!(delivered, Err(Stale.into()));
    assert_eq!(*rig.memory.lock(), b"klmnab");
}

#[test]
fn bytes_that_a_read_asks_for_twice_are_copied_to_their_second_place() {
    let memory = Mutex::new(b"abcd..ef".to_vec());
    copy_overlaps(&table(&[(0, 4), (2, 4)]), &memory);
    assert_eq!(*memory.lock(), b"abcdcdef");
}

#[tokio::test(start_paused = true)]
async fn late_bytes_of_an_earlier_pass_do_not_cover_those_of_a_later_one() {
    let rig = Rig::new().await;
    let _loan = rig.lend(Direction::Give);
    let paint = async |attempt, pass, start, bytes: &'static str| {
        let marks = [(ByteRange::at(start, bytes.len() as u64), 0)].into_iter().collect();
        let strokes = vec![Stroke { pass: whole_pass(pass), slot: None, marks }];
        let request = PaintRank { attempt, strokes };
        rig.link.exchange(&request, vec![Bytes::from(bytes)]).await.unwrap().0.map(drop)
    };
    let clear = clear_with(vec![Fill::of_zeros(ByteRange::ALL)]);
    assert_eq!(rig.link.call(&clear).await.unwrap(), Ok((6, 14)));
    assert_eq!(paint(ATTEMPT, 2, 10, "old").await, Ok(()));
    assert_eq!(paint(ATTEMPT, 3, 11, "NEW").await, Ok(()));

    let earlier_call = AttemptId { call: Call(0), ..ATTEMPT };
    assert_eq!(paint(earlier_call, 9, 10, "bad").await, Err(Stale.into()));
    assert_eq!(paint(ATTEMPT, 2, 10, "old").await, Ok(()));
    rig.link.call(&clear).await.unwrap().unwrap();
    assert_eq!(*rig.memory.lock(), b"oNEW\0\0");
}

#[tokio::test(start_paused = true)]
async fn clearing_gives_each_byte_its_fill_in_several_steps_and_leaves_the_others_alone() {
    let rig = Rig::new().await;
    let short = (0..40_000).map(|number| Piece { offset: number * 7, length: 5 });
    let pieces = Vec::from_iter(short.chain([Piece { offset: 300_001, length: 50_000 }]));
    let table = Table::of_buffer(&pieces, 1 << 20, Overlaps::Allow).unwrap();
    *rig.memory.lock() = vec![b'.'; 250_000];
    let source = Arc::new(rig.memory.clone() as Arc<dyn RankMemory>);
    let _loan = rig.lender.lend(ATTEMPT, Arc::new(table), source, Direction::Give);
    let fills = vec![
        Fill::of_cell(ByteRange::new(2, 5), b"xy".into()),
        Fill::of_cell(ByteRange::new(5, 7), b"z".into()),
        Fill::of_zeros(ByteRange::new(7, 200_001)),
        Fill::of_cell(ByteRange::new(210_002, 350_000), b"abc".into()),
    ];

    let (mut request, mut cleared) = (clear_with(fills.clone()), Vec::new());
    while let (bytes @ 1.., next) = rig.link.call(&request).await.unwrap().unwrap() {
        cleared.push(bytes as usize);
        request.from = next;
    }

    let mut file = vec![b'.'; 350_001];
    fills.iter().for_each(|fill| fill.paint(fill.range.start, &mut file[fill.range.indices()]));
    let values = |piece: &Piece| file[ByteRange::at(piece.offset, piece.length).indices()].to_vec();
    let expected = Vec::from_iter(pieces.iter().flat_map(values));
    assert!(*rig.memory.lock() == expected);
    assert_eq!(cleared.len(), 3);
    assert_eq!(cleared.iter().sum::<usize>(), expected.iter().filter(|it| **it != b'.').count());
}
