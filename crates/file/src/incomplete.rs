//! `NAME.incomplete`: the file that keeps in sight what a program wrote to NAME and did not finish.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::Piece;
use sheaf::drafts::{FileName, OpenFlags};
use sheaf_core::comm::Comm;
use sheaf_core::open_file::ByteBuffer;

use crate::Result;
use crate::draft::{OpenDraft, OpenOptions};
use crate::exchange::ExchangeFile;
use crate::mapped::MappedBuffer;
use crate::memory::DestinationBytes;
use crate::session::session;

/// How many bytes a rank copies at a time.
const STEP: u64 = 512 << 10;

fn name_for(file: &FileName) -> Result<FileName> {
    FileName::new(&format!("{file}.incomplete"))
}

/// The name of the unfinished version of `file`, if the store can tell that there is one.
pub fn find_incomplete(file: &FileName) -> Option<FileName> {
    let name = name_for(file).ok()?;
    let session = session().ok()?;
    let record = session.wait(session.store().file(&name)).ok()?;
    (!record.checkpoints.is_empty()).then_some(name)
}

/// Collective. Commits a copy of `source`, all of whose writes have been stored, and gives its name.
pub fn save(comm: Comm, source: &mut OpenDraft) -> Result<FileName> {
    let name = comm.agree(name_for(&source.name))?;
    let size = comm.max(comm.agree(source.size())?);
    let flags = OpenFlags { create: true, truncate: true, ..OpenFlags::default() };
    // Under the job's own name, the copies of two opens would share a draft, and mix.
    let options = OpenOptions { flags, job: source.id().0, ..source.options };
    let mut copy = OpenDraft::open(comm, &name, options)?;

    let each = size.div_ceil(comm.size.into()).next_multiple_of(STEP);
    let start = each * u64::from(comm.rank);
    let copied = comm
        .agree(copy_range(source, &mut copy, start..size.min(start + each)))
        .and_then(|()| copy.resize(comm, size, true))
        .and_then(|()| copy.store_all(comm));
    copied.inspect_err(|_| copy.end(comm, true))?;
    copy.commit_and_end(comm, size).map(|()| name)
}

fn copy_range(source: &mut OpenDraft, copy: &mut OpenDraft, range: Range<u64>) -> Result<()> {
    let block = Arc::new(DestinationBytes(Mutex::new(MappedBuffer::with_room_for(STEP)?)));
    for offset in range.clone().step_by(STEP as usize) {
        let length = STEP.min(range.end - offset);
        block.0.lock().resize(length as usize);
        source.read_piece(Piece { offset, length }, block.clone())?;
        let bytes = block.0.lock();
        // An unfinished file may be mostly datasets that were never written.
        if bytes.iter().any(|byte| *byte != 0) {
            ExchangeFile::write(copy, offset, &bytes)?;
        }
    }
    Ok(())
}
