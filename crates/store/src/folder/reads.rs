//! Which checkpoints of a file a job has read in `SHEAF_FROM`, for its processes that did not take part.
//!
//! Each is an empty file `.sheaf/reads/DRAFT@NUMBER@RUN@CALL@DATE@ORDER`. `DRAFT` stands for the job and the
//! file, and no other job ever has that name. So a note that is left behind misleads nobody.

use sheaf_core::folder::{READS_DIR, parse_run};
use sheaf_core::{AttemptId, Call, Checkpoint, RunId, SheafError, timeouts};

use super::Folder;

struct Note {
    draft: RunId,
    read: (Checkpoint, AttemptId),
    date: u64,
    /// Counts the job's notes for the file. Neither dates nor checkpoints' numbers need rise.
    order: u64,
}

fn parse(name: &str) -> Option<Note> {
    let [draft, number, run, call, date, order] = name.split('@').collect::<Vec<_>>()[..] else {
        return None;
    };
    let saver = AttemptId { run: parse_run(run)?, call: Call(call.parse().ok()?) };
    let read = (Checkpoint(number.parse().ok()?), saver);
    Some(Note {
        draft: parse_run(draft)?,
        read,
        date: date.parse().ok()?,
        order: order.parse().ok()?,
    })
}

impl Folder {
    /// What is noted in the place of a read, when the job deletes the file.
    pub const DELETED: (Checkpoint, AttemptId) =
        (Checkpoint(u64::MAX), AttemptId { run: RunId(0), call: Call(0) });

    /// Notes a read by the job whose opens of the file share `draft`.
    pub async fn note_read(
        &self,
        draft: RunId,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        let order = match self.last_note(draft).await? {
            Some(last) if last.read == read => return Ok(()),
            Some(last) => last.order.saturating_add(1),
            None => 0,
        };
        let (Checkpoint(number), AttemptId { run, call }) = read;
        let date = self.host.date();
        let path = format!(
            "{READS_DIR}/{:016x}@{number}@{:016x}@{}@{date}@{order}",
            draft.0, run.0, call.0
        );
        self.with_room(|| self.make_own_dir(READS_DIR)).await?;
        self.leave_note(&path).await
    }

    /// The read that was noted last. Of several that were noted at once, it is the highest.
    pub async fn last_read(
        &self,
        draft: RunId,
    ) -> Result<Option<(Checkpoint, AttemptId)>, SheafError> {
        Ok(self.last_note(draft).await?.map(|note| note.read))
    }

    async fn last_note(&self, draft: RunId) -> Result<Option<Note>, SheafError> {
        let reads = self.notes_of(draft).await?.into_iter().filter(|it| it.read != Self::DELETED);
        Ok(reads.max_by_key(|note| (note.order, note.read)))
    }

    /// Whether the job has deleted the file, whatever it has read before or since.
    pub async fn has_deleted(&self, draft: RunId) -> Result<bool, SheafError> {
        Ok(self.notes_of(draft).await?.iter().any(|note| note.read == Self::DELETED))
    }

    async fn notes_of(&self, draft: RunId) -> Result<Vec<Note>, SheafError> {
        let names = self.list(READS_DIR).await?;
        Ok(names.iter().filter_map(|name| parse(name)).filter(|it| it.draft == draft).collect())
    }

    /// Removes the notes for `draft`, whose file now has a checkpoint, and those of forgotten jobs.
    pub async fn forget_reads(&self, draft: RunId) {
        let longest = 2 * timeouts::FOLDER_IDLE_RUN.as_secs();
        let is_spent =
            |note: Note| note.draft == draft || note.date.abs_diff(self.host.date()) > longest;
        for name in self.list(READS_DIR).await.unwrap_or_default() {
            if parse(&name).is_some_and(is_spent) {
                self.files.remove(&format!("{READS_DIR}/{name}")).await.ok();
            }
        }
    }
}
