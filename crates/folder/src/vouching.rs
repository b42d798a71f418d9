//! Keeping a close from committing what a failed close has left in a shared draft.
//!
//! A close may fail because it cannot reach the folder, and then it cannot end its draft either. So
//! no news is not good news: a close asks a *question*, and commits only when every *voucher* has
//! answered it. A voucher stops before a close of its process reports a failure. An answer therefore
//! shows that no such close had failed when the question was asked.
//!
//! Each member of the draft is a voucher. So is a process that can close a handle without its member.
//!
//! | beside the draft's records | |
//! | --- | --- |
//! | `question-N` | closes that ask at once may share a number |
//! | `answer-VOUCHER-N` | the highest question that it has answered |
//! | `voucher-VOUCHER` | a voucher that is no member |

use std::collections::BTreeSet;
use std::io::ErrorKind;

use sheaf_core::folder::parse_run;
use sheaf_core::{RunId, SheafError};

use super::Folder;
use super::afresh::unless_absent;
use super::draft::RECORDS;

const QUESTION: &str = "question-";
const ANSWER: &str = "answer-";
const VOUCHER: &str = "voucher-";

/// One process's part in the questions of a draft.
pub struct Voucher {
    folder: Folder,
    records: String,
    id: RunId,
}

fn last_question(names: &[String]) -> u64 {
    let numbers = names.iter().filter_map(|name| name.strip_prefix(QUESTION)?.parse().ok());
    numbers.max().unwrap_or(0)
}

fn answers(names: &[String]) -> impl Iterator<Item = (RunId, u64)> {
    names.iter().filter_map(|name| {
        let (voucher, question) = name.strip_prefix(ANSWER)?.split_once('-')?;
        Some((parse_run(voucher)?, question.parse().ok()?))
    })
}

impl Folder {
    /// The voucher `id`, for the draft whose directory is `dir`.
    pub fn voucher(&self, dir: &str, id: RunId) -> Voucher {
        Voucher { folder: self.clone(), records: format!("{dir}/{RECORDS}"), id }
    }

    /// Makes an unsynced file whose name says all, unless it is there.
    pub(super) async fn leave_note(&self, path: &str) -> Result<(), SheafError> {
        let write = async || self.write_note(path).await.map_err(self.cannot("write", path));
        self.with_room(&write).await
    }

    pub(super) async fn write_note(&self, path: &str) -> std::io::Result<()> {
        match self.files.write_unsynced(path, Vec::new()).await {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            written => written,
        }
    }
}

impl Voucher {
    fn own_path(&self) -> String {
        format!("{}/{VOUCHER}{:016x}", self.records, self.id.0)
    }

    fn answer_path(&self, question: u64) -> String {
        format!("{}/{ANSWER}{:016x}-{question}", self.records, self.id.0)
    }

    /// Makes closes wait for this voucher, although it is no member.
    pub async fn enlist(&self) -> Result<(), SheafError> {
        self.folder.leave_note(&self.own_path()).await
    }

    /// Takes back [`Self::enlist`].
    pub async fn retire(&self) -> Result<(), SheafError> {
        let path = self.own_path();
        self.folder.refresh(&self.records).await?;
        let removed = unless_absent(self.folder.files.remove(&path).await);
        removed.map(drop).map_err(self.folder.cannot("remove", &path))
    }

    /// Asks a question that nobody can have answered before this call, and gives its number.
    pub async fn ask(&self) -> Result<u64, SheafError> {
        let names = self.folder.list(&self.records).await?;
        let question = last_question(&names).saturating_add(1);
        self.folder.leave_note(&format!("{}/{QUESTION}{question}", self.records)).await?;
        Ok(question)
    }

    /// Answers the last question, if that is new and the voucher `still_vouches`. Says whether it has.
    pub async fn answer(&self, still_vouches: impl Fn() -> bool) -> Result<bool, SheafError> {
        let names = self.folder.list(&self.records).await?;
        let question = last_question(&names);
        let own = answers(&names).filter(|(voucher, _)| *voucher == self.id);
        let answered = own.map(|(_, question)| question).max().unwrap_or(0);
        // This is asked only now, or a close could have failed before the question was seen.
        if question <= answered || !still_vouches() {
            return Ok(false);
        }
        let path = self.answer_path(question);
        // A rename takes no room.
        if answered == 0
            || self.folder.files.rename(&self.answer_path(answered), &path).await.is_err()
        {
            self.folder.leave_note(&path).await?;
        }
        Ok(true)
    }

    /// The other vouchers, `members` included, that have yet to answer `question`.
    pub async fn silent(
        &self,
        question: u64,
        members: impl Iterator<Item = RunId>,
    ) -> Result<BTreeSet<RunId>, SheafError> {
        let names = self.folder.list(&self.records).await?;
        let enlisted = names.iter().filter_map(|name| parse_run(name.strip_prefix(VOUCHER)?));
        let mut silent = BTreeSet::from_iter(members.chain(enlisted));
        silent.remove(&self.id);
        for (voucher, _) in answers(&names).filter(|(_, answered)| *answered >= question) {
            silent.remove(&voucher);
        }
        Ok(silent)
    }
}
