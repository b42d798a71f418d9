//! Which member of a draft copies it into a flat image, while the others wait.

use std::fs;
use std::time::Duration;

use sheaf_core::draft::{DraftMember, DraftRecord, Stage};
use sheaf_core::records::File;
use sheaf_core::{Checkpoint, RunId};

use crate::StoredDraft;
use crate::testing::{TempFolder, attempt};

const MEMBER: RunId = RunId(1);
const BASE: Checkpoint = Checkpoint(0);
const HOUR: Duration = Duration::from_secs(3600);

async fn begin_draft(temp: &TempFolder) -> StoredDraft {
    temp.folder.start_run(MEMBER, true).await.unwrap();
    let draft = temp
        .folder
        .make_draft(
            RunId(100),
            attempt(1),
            &sheaf_core::FileName::new("f").unwrap(),
            crate::DraftUse::Creates,
        )
        .await
        .unwrap();
    let members = vec![DraftMember { owner: MEMBER, overlay: 0, stage: Stage::InUse }];
    let record = DraftRecord { members, ..DraftRecord::default() };
    draft.swap(&File { draft: Some(record), ..File::default() }).await.unwrap().unwrap()
}

#[test]
fn a_claim_that_cannot_be_read_counts_as_ones_own() {
    let temp = TempFolder::new();
    temp.run(async {
        let draft = begin_draft(&temp).await;
        assert!(draft.claim_copy(MEMBER, BASE).await);
        assert!(!draft.claim_copy(RunId(2), BASE).await);

        let claim = temp.path(&format!("{}/records/copying-{BASE}", draft.dir()));
        fs::remove_file(&claim).unwrap();
        fs::create_dir(&claim).unwrap();
        assert!(draft.claim_copy(MEMBER, BASE).await);
    });
}

#[test]
fn nobody_waits_for_its_own_copy() {
    let temp = TempFolder::new();
    temp.run(async {
        let draft = begin_draft(&temp).await;
        assert!(draft.claim_copy(MEMBER, BASE).await);
        let wait = draft.wait_for_copy(MEMBER, BASE, HOUR);
        assert_eq!(temp.folder.host.timeout(HOUR / 60, wait).await, Some(Ok(())));
    });
}
