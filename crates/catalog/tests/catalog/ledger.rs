//! A catalog that is put back from a copy, while a run has a call open in that copy.

use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::{Ledger, Memory};
use sheaf_core::records::{Kept, Purpose};
use sheaf_core::{AttemptId, Call, Checkpoint, Commits, Failure, FileName, RunId, Status};

use crate::rig::Rig;

const RUN: RunId = RunId(1);

async fn open(
    ledger: &Ledger,
    call: u64,
    purpose: Purpose,
    witnessed: u64,
) -> Result<Vec<Kept>, Failure> {
    let (id, file) = (AttemptId { run: RUN, call: Call(call) }, FileName::new("f")?);
    ledger.open(id, &file, purpose, Duration::from_secs(30), Commits(witnessed)).await
}

async fn with_the_first_call_open(rig: &Rig) -> Ledger {
    let ledger = Ledger::new(&rig.host, Arc::new(Memory::default()));
    ledger.start_run("job", RUN, None).await.unwrap();
    open(&ledger, 1, Purpose::Save(Checkpoint(1)), 0).await.unwrap();
    ledger
}

pub async fn an_open_call_does_not_hide_a_rollback(rig: &Rig) {
    let ledger = with_the_first_call_open(rig).await;
    let refusal = open(&ledger, 2, Purpose::Load(None), 1).await.unwrap_err();
    assert!(refusal.message.contains("ROLLED BACK"), "{refusal}");
}

pub async fn a_call_never_takes_over_what_an_earlier_one_holds(rig: &Rig) {
    let ledger = with_the_first_call_open(rig).await;
    let refusal = open(&ledger, 2, Purpose::Load(None), 0).await.unwrap_err();
    assert_eq!(refusal.status, Status::NotCommitted);
}
