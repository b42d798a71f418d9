//! Whole calls on memory whose copies can fail, as a device's can.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf_core::layout::Layout;
use sheaf_core::{Checkpoint, Outcome, Piece, Rank, Status};
use sheaf_net::os::Location;

use crate::connect::connect;
use crate::{CallArguments, Member, RankMemory, Settings, Source, Span};

const RANKS: u32 = 3;
const ROW: u64 = 2048;

/// Memory that fails once it has copied so many bytes.
struct Device {
    bytes: Mutex<Vec<u8>>,
    bytes_left: AtomicUsize,
}

impl Device {
    fn use_up<B: AsRef<[u8]>>(&self, batch: &[Span<B>]) -> Result<(), String> {
        let bytes = batch.iter().map(|span| span.bytes.as_ref().len()).sum();
        let left = self.bytes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        left.map(drop).map_err(|_| "the device is lost".into())
    }
}

impl Source for Device {
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String> {
        self.use_up(batch)?;
        batch.iter_mut().for_each(|span| self.bytes.read(span.position, span.bytes));
        Ok(())
    }

    fn give(&self, batch: &[Span<&[u8]>]) -> Result<(), String> {
        self.use_up(batch)?;
        batch.iter().for_each(|span| self.bytes.write(span.position, span.bytes));
        Ok(())
    }
}

/// One rank's calls on `rows` of the file. The copies of rank 1 fail half way through some of them.
async fn make_calls(member: &mut Member, rank: u32, rows: u64) {
    let row = |row| Piece { offset: (row * u64::from(RANKS) + u64::from(rank)) * ROW, length: ROW };
    let pieces: Vec<_> = (0..rows).map(row).collect();
    let own: Vec<_> = (0..rows * ROW).map(|at| (at % 251) as u8 + rank as u8).collect();
    let device = Arc::new(Device { bytes: Mutex::new(own.clone()), bytes_left: 0.into() });
    let mut call = async |arguments, pieces: &[Piece], fails: bool| -> Outcome {
        let left = if fails && rank == 1 { own.len() / 2 } else { usize::MAX };
        device.bytes_left.store(left, Relaxed);
        member.call_on(arguments, Layout::Pieces(pieces), device.clone()).await
    };
    let is_refused_for = |outcome: Outcome, why: &str| {
        let error = outcome.unwrap_err();
        assert!(error.status == Status::Invalid && error.message.contains(why), "{error:?}");
    };
    let size = rows * ROW * u64::from(RANKS);
    let save = CallArguments::Save { file: "f", number: Checkpoint(1), size, inherit: true };
    let load = CallArguments::Load { file: "f", number: None };

    is_refused_for(call(save, &pieces, true).await, "the device is lost");
    assert_eq!(call(load, &pieces, false).await.unwrap_err().status, Status::NotCommitted);
    call(save, &pieces, false).await.unwrap();
    is_refused_for(call(load, &pieces, true).await, "the device is lost");
    is_refused_for(call(load, &[pieces[0], pieces[0]], false).await, "overlaps its own");
    device.bytes.lock().fill(0);
    call(load, &pieces, false).await.unwrap();
    assert!(*device.bytes.lock() == own);
}

/// The sizes are for packets, for slots and for strands.
#[test]
fn a_copy_that_fails_is_the_error_of_all_ranks_and_the_job_goes_on() {
    for (rows, nodes) in [(4, 1), (4, 3), (1000, 1), (1000, 2), (5000, 1)] {
        let folder = tempfile::tempdir().unwrap();
        let location = Location::folder(folder.path().into(), &|_| None).unwrap();
        let be_a_rank = |rank| {
            let settings = Settings::new(location.clone(), "job", Rank(rank), RANKS);
            let settings = Settings { node: format!("n{}", rank % nodes), ..settings };
            let (site, runtime, context) = connect(&location).unwrap();
            runtime.block_on(async {
                let mut member = Member::join(context, &settings, &site.scope()).await.unwrap();
                make_calls(&mut member, rank, rows).await;
                member.leave().await;
            });
        };
        std::thread::scope(|scope| {
            (0..RANKS).for_each(|rank| drop(scope.spawn(move || be_a_rank(rank))));
        });
    }
}
