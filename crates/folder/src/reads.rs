//! Which checkpoints of a file a job has read in `SHEAF_FROM`, for its processes that did not take part.
//!
//! Each is an empty file `.sheaf/reads/DRAFT@NUMBER@RUN@CALL@DATE@ORDER`. `DRAFT` stands for the job and the
//! file, and no other job ever has that name. So a note that is left behind misleads nobody.

use sheaf_core::folder::{READS_DIR, parse_run};
use sheaf_core::{AttemptId, Call, Checkpoint, RunId, SheafError, timeouts};

use super::Folder;

struct Note {
    path: String,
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
        path: format!("{READS_DIR}/{name}"),
        draft: parse_run(draft)?,
        read,
        date: date.parse().ok()?,
        order: order.parse().ok()?,
    })
}

fn last_of(notes: &[Note]) -> Option<&Note> {
    notes.iter().rfind(|note| note.read != Folder::DELETED)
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
        let notes = self.notes_of(draft).await?;
        let order = match last_of(&notes) {
            Some(last) if last.read == read => return Ok(()),
            Some(last) => last.order.saturating_add(1),
            None => 0,
        };
        self.add_note(draft, read, order).await?;
        // Ranks that read two checkpoints by turns would otherwise leave a note for each read. The
        // first of each stays, since a listing may miss both a new note and the one that it replaces.
        for replaced in notes.iter().filter(|note| note.read == read).skip(1) {
            self.files.remove(&replaced.path).await.ok();
        }
        Ok(())
    }

    /// Notes a read from before the job had a name. Nothing says in which order its ranks made those.
    pub async fn note_early_read(
        &self,
        draft: RunId,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        self.add_note(draft, read, 0).await
    }

    async fn add_note(
        &self,
        draft: RunId,
        read: (Checkpoint, AttemptId),
        order: u64,
    ) -> Result<(), SheafError> {
        let (Checkpoint(number), AttemptId { run, call }) = read;
        let date = self.host.date();
        let path = format!(
            "{READS_DIR}/{:016x}@{number}@{:016x}@{}@{date}@{order}",
            draft.0, run.0, call.0
        );
        self.with_room(|| self.make_own_dir(READS_DIR)).await?;
        let write = async || {
            let written = self.write_first(READS_DIR, || self.write_note(&path)).await;
            written.map_err(self.cannot("write", &path))
        };
        self.with_room(&write).await
    }

    /// The read that was noted last. Of several that were noted at once, it is the highest.
    pub async fn last_read(
        &self,
        draft: RunId,
    ) -> Result<Option<(Checkpoint, AttemptId)>, SheafError> {
        Ok(last_of(&self.notes_of(draft).await?).map(|note| note.read))
    }

    /// Whether the job has deleted the file, whatever it has read before or since.
    pub async fn has_deleted(&self, draft: RunId) -> Result<bool, SheafError> {
        Ok(self.notes_of(draft).await?.iter().any(|note| note.read == Self::DELETED))
    }

    /// The oldest comes first.
    async fn notes_of(&self, draft: RunId) -> Result<Vec<Note>, SheafError> {
        let names = self.list(READS_DIR).await?;
        let mut notes: Vec<_> =
            names.iter().filter_map(|name| parse(name)).filter(|it| it.draft == draft).collect();
        notes.sort_by_key(|note| (note.order, note.read));
        Ok(notes)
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
