//! Keeping a [draft](sheaf_core::draft) in [a directory of its own](super::draft_place).
//!
//! | in that directory | |
//! | --- | --- |
//! | `OBJECT` | what its opens have written, and links to what it has inherited |
//! | `records/N` | its record, after N changes |
//! | `records/begun-HASH` | which file it is a draft of |
//! | `records/made-home` | that `FILE.sheaf` was made for it |
//! | `records/saving-ATTEMPT@DATE` | that a collective save to it has begun. It is only a hint |
//! | `records/copying-N` | who copies it into the flat image that follows checkpoint N. So is this |
//!
//! `.sheaf/drafts/reader-DRAFT-RUN` says that a reader of the job waits for the draft to begin. It counts
//! while `RUN` lasts.
//!
//! - A record is synced and then linked to the next number, and only the first link wins. No record is
//!   removed before the draft has ended, or a process that had paused could use its number again.
//! - A draft begins with its first record, which anybody may add, and ends with one that is empty.
//!
//! No name is synced. A power cut that takes one has taken every open of the draft too.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use sheaf_core::draft::DraftOrigin;
use sheaf_core::folder::{DRAFTS_DIR, RUNS_DIR, Ticket, parse_run, run_dir};
use sheaf_core::image::Root;
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Checkpoint, ObjectId, Report, RunId, SheafError, Status, timeouts};
use sheaf_format::folder::{from_file, to_file};
use sheaf_net::Backoff;

use super::Folder;
use super::afresh::unless_absent;

const READER: &str = "reader-";
pub(super) const RECORDS: &str = "records";
const SAVING: &str = "saving-";
const COPYING: &str = "copying-";

/// The directory of a draft, with its record as that was when it was read.
#[derive(Clone)]
pub struct StoredDraft {
    pub(super) folder: Folder,
    pub(super) dir: String,
    pub(super) ticket: Ticket,
    /// The path of its pointer, unless it is a copy of the draft that has that.
    pub(super) pointer: Option<String>,
    /// The number of the record, or zero if the draft has yet to begin.
    pub(super) number: u64,
    /// It is empty if the draft has yet to begin, or has ended.
    pub record: File,
}

fn reader_path(draft: RunId, reader: RunId) -> String {
    format!("{DRAFTS_DIR}/{READER}{:016x}-{:016x}", draft.0, reader.0)
}

/// The draft and the run that a reader's note names.
pub(super) fn parse_reader(name: &str) -> Option<(RunId, RunId)> {
    let (draft, reader) = name.strip_prefix(READER)?.split_once('-')?;
    parse_run(draft).zip(parse_run(reader))
}

impl Folder {
    /// The names in a draft's directory, or nothing if that has gone.
    pub(super) async fn list_unless_gone(
        &self,
        dir: &str,
    ) -> Result<Option<Vec<String>>, SheafError> {
        match self.list_if_present(dir).await? {
            // The first look may have been wrong, or another open may have made it just now.
            None if self.exists(dir).await? => match self.list_if_present(dir).await? {
                None => self.check_gone(dir).await.map(|()| None),
                names => Ok(names),
            },
            names => Ok(names),
        }
    }

    /// Fails, with an error that may pass, if a second look finds what has seemed absent. A draft that
    /// seems to have ended is thrown away, and its job's readers get the previous checkpoint.
    pub(super) async fn check_gone(&self, path: &str) -> Result<(), SheafError> {
        if self.exists(path).await? {
            let shown = self.files.show(path);
            return Err(Status::Unavailable.because(format!("{shown} is there, but was not found")));
        }
        Ok(())
    }

    /// The report of the save `id`, if it has revised `draft` after the record numbered `since`. The
    /// save must have been stopped, so that only one try of its can still land, at the next number.
    pub(super) async fn last_word_on(
        &self,
        id: AttemptId,
        draft: RunId,
        since: u64,
    ) -> Result<Option<Report>, SheafError> {
        let Some(draft) = self.draft(draft).await? else { return Ok(None) };
        // Whoever wins that number, it is taken afterwards.
        draft.swap(&draft.record).await?;
        for number in since + 1..=draft.number + 1 {
            let Some(bytes) = self.read(&format!("{}/{number}", draft.records())).await? else {
                break;
            };
            let revision = draft.with_record(number, &bytes)?.record.checkpoints.pop();
            if let Some(revision) = revision.filter(|revision| revision.attempt == id) {
                return Ok(Some(*revision.report));
            }
        }
        Ok(None)
    }

    /// Tells the writers of `draft` of a `reader`, for as long as that run has its directory.
    pub async fn note_reader(&self, draft: RunId, reader: RunId) -> Result<(), SheafError> {
        let path = reader_path(draft, reader);
        let write = async || {
            let written = self.write_first(DRAFTS_DIR, || self.write_note(&path)).await;
            written.map_err(self.cannot("write", &path))
        };
        self.with_room_to_start(&write).await
    }

    /// Takes back [`Self::note_reader`].
    pub async fn forget_reader(&self, draft: RunId, reader: RunId) -> Result<(), SheafError> {
        let path = reader_path(draft, reader);
        let removed = unless_absent(self.files.remove(&path).await);
        removed.map(drop).map_err(self.cannot("remove", &path))
    }

    /// Whether any reader has a note for `draft` that still counts.
    pub async fn has_readers(&self, draft: RunId) -> Result<bool, SheafError> {
        let names = self.list_unless_gone(DRAFTS_DIR).await?.unwrap_or_default();
        for (noted, reader) in names.iter().filter_map(|name| parse_reader(name)) {
            if noted == draft && self.exists(&run_dir(reader)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The runs that have a directory. One that has none has ended, or has been forgotten.
    pub async fn runs(&self) -> Result<BTreeSet<RunId>, SheafError> {
        Ok(self.list(RUNS_DIR).await?.iter().filter_map(|name| parse_run(name)).collect())
    }

    /// The objects that the manifest at `root` names, and those that hold it.
    pub async fn objects_of(&self, root: &Root) -> Result<BTreeSet<ObjectId>, SheafError> {
        let named = self.reader(&root.dir).manifest(root).await?.parts();
        Ok(named.iter().chain(&root.parts).map(|part| part.object).collect())
    }

    /// For a `chore` that races with others which do the same, so that its errors mean nothing.
    pub(super) fn in_background_quietly(
        &self,
        chore: impl Future<Output = Result<(), SheafError>> + Send + 'static,
    ) {
        self.in_background(async move { chore.await.or(Ok(())) });
    }
}

impl StoredDraft {
    /// A member's objects from this serial number on belong to a generation of its overlay, which no
    /// revision takes twice.
    pub const FIRST_SERIAL_ADDED_ONCE: u32 = 1 << 31;

    /// The directory that has all its objects.
    pub fn dir(&self) -> &str {
        &self.dir
    }

    /// Closes it to all other users. It must have no objects yet.
    pub async fn close(&self) -> Result<(), SheafError> {
        self.folder.files.close_dir(&self.dir).await.map_err(self.folder.cannot("close", &self.dir))
    }

    /// What a checkpoint that is made from this `revision` of it says of itself.
    pub fn origin(&self, revision: Checkpoint) -> DraftOrigin {
        // Only half of a ticket's nonce is random.
        DraftOrigin { nonce: self.ticket.nonce ^ self.ticket.attempt.run.0, revision }
    }

    /// The runs that keep it alive: its members, or until it has any the run that made its directory.
    pub(super) fn runs(&self) -> Vec<RunId> {
        match self.number {
            0 => vec![self.ticket.attempt.run],
            _ => self.record.members().collect(),
        }
    }

    pub(super) fn records(&self) -> String {
        format!("{}/{RECORDS}", self.dir)
    }

    /// The same draft as it is now, unless it has ended.
    pub async fn read_again(&self) -> Result<Option<Self>, SheafError> {
        let Some(names) = self.folder.list_unless_gone(&self.records()).await? else {
            return Ok(None);
        };
        let Some(number) = names.iter().filter_map(|name| name.parse::<u64>().ok()).max() else {
            return Ok(Some(self.clone()).filter(|draft| draft.number == 0));
        };
        let path = format!("{}/{number}", self.records());
        let Some(bytes) = self.folder.read(&path).await? else {
            return self.folder.check_gone(&path).await.map(|()| None);
        };
        let now = self.with_record(number, &bytes)?;
        Ok(Some(now).filter(|draft| draft.record.draft.is_some()))
    }

    fn with_record(&self, number: u64, bytes: &[u8]) -> Result<Self, SheafError> {
        // For a moment after a file is linked, Gluster can show its new name as empty.
        let mut record: File = from_file(bytes).map_err(|why| {
            let shown = self.folder.files.show(&self.records());
            Status::Unavailable.because(format!("{shown}/{number} cannot be read: {why}"))
        })?;
        record.checkpoints.iter_mut().for_each(|revision| revision.root.dir = self.dir.clone());
        Ok(Self { number, record, ..self.clone() })
    }

    /// Replaces the record that was read with `new`, and gives the result. Gives nothing if another
    /// has replaced it first. After an error, too, `new` never becomes the record.
    pub async fn swap(&self, new: &File) -> Result<Option<Self>, SheafError> {
        let folder = &self.folder;
        let bytes = to_file(new);
        let swapped = self.with_record(self.number + 1, &bytes)?;
        let path = format!("{}/{}", self.records(), swapped.number);
        let link = async || self.link_record(&path, &bytes).await;
        if !folder.with_room(&link).await? {
            return Ok(None);
        }
        if new.draft.is_none() {
            // If this fails, the next to look for the draft does it.
            self.move_to_trash().await.ok();
        }
        Ok(Some(swapped))
    }

    /// Says whether the record at `path` has these `bytes` now.
    async fn link_record(&self, path: &str, bytes: &[u8]) -> Result<bool, SheafError> {
        let folder = &self.folder;
        let private = format!("{path}-{:016x}", folder.host.random());
        let write = async {
            // It is synced, or it could die with this node's cache after others have read it.
            folder.files.write_new(&private, bytes.to_vec()).await?;
            folder.files.link(&private, path).await
        };
        let Err(error) = write.await else {
            folder.files.remove(&private).await.ok();
            return Ok(true);
        };
        // The link may have won, or may yet land. It cannot once the name that it needs has gone.
        let settle = async || {
            if folder.exists(&private).await? {
                let removed = unless_absent(folder.files.remove(&private).await);
                removed.map_err(folder.cannot("remove", &private))?;
            }
            match folder.read(path).await? {
                Some(found) if found.is_empty() => Err(folder.write_error("read", path, &error)),
                found => Ok(found),
            }
        };
        match folder.persist(&settle).await {
            Some(found) => Ok(found == bytes),
            None if folder.exists(&self.records()).await? => {
                Err(folder.write_error("write", path, &error))
            }
            None => Ok(false),
        }
    }

    /// Applies `rule` to the newest record, and gives the result. Gives nothing if the draft had ended.
    pub async fn update(
        &self,
        rule: impl Fn(&mut File) -> Result<(), SheafError>,
    ) -> Result<Option<Self>, SheafError> {
        self.update_for(None, rule).await
    }

    /// As [`Self::update`]. A collective `save` tries only for as long as nobody has stopped it.
    pub async fn update_for(
        &self,
        save: Option<AttemptId>,
        rule: impl Fn(&mut File) -> Result<(), SheafError>,
    ) -> Result<Option<Self>, SheafError> {
        let mut backoff = Backoff::up_to(timeouts::FOLDER_SWAP_PAUSE);
        let mut known = Some(self.clone());
        // Each further round needs another process to have got on.
        while let Some(draft) = known {
            let mut new = draft.record.clone();
            rule(&mut new)?;
            if new == draft.record {
                return Ok(Some(draft));
            }
            // After the record has been read, so that whoever stops the save takes a later number.
            if let Some(save) = save {
                self.folder.check_not_stopped(save).await?;
            }
            if let Some(swapped) = draft.swap(&new).await? {
                return Ok(Some(swapped));
            }
            backoff.wait(&self.folder.host).await;
            known = draft.read_again().await?;
        }
        Ok(None)
    }

    /// Ends it, unless its record has changed since it was read.
    pub async fn end(&self) -> Result<(), SheafError> {
        self.swap(&File::default()).await.map(drop)
    }

    /// Removes the objects that the revision at `old` needed, and this one does not. No later one can
    /// need them, unless they hold a member's segments, which its ranks may add again after an error.
    /// Those from [`Self::FIRST_SERIAL_ADDED_ONCE`] on never are.
    pub async fn free_replaced(&self, old: &Root) -> Result<(), SheafError> {
        let Some(newest) = self.record.checkpoints.last() else { return Ok(()) };
        let members = BTreeSet::from_iter(self.record.members());
        let mut replaced = self.folder.objects_of(old).await?;
        // Each manifest lists all the segments, so to keep them would take quadratic space.
        let is_manifest = |object: &ObjectId| old.parts.iter().any(|part| part.object == *object);
        let may_return = |object: &ObjectId| {
            members.contains(&object.attempt.run) && object.serial < Self::FIRST_SERIAL_ADDED_ONCE
        };
        replaced.retain(|object| is_manifest(object) || !may_return(object));
        if replaced.is_empty() {
            return Ok(());
        }
        let needed = self.folder.objects_of(&newest.root).await?;
        self.folder.remove_objects(&self.dir, replaced.difference(&needed).copied()).await
    }

    /// As [`Self::free_replaced`], in the background. What is left goes when the draft ends.
    pub fn free_replaced_soon(&self, old: Root) {
        let draft = self.clone();
        self.folder.in_background_quietly(async move { draft.free_replaced(&old).await });
    }

    /// Tells others that `attempt` is saving to it, so that they need not write in vain.
    pub async fn note_save(&self, attempt: AttemptId) {
        let path = format!("{}/{SAVING}{attempt}@{}", self.records(), self.folder.host.date());
        self.folder.files.write_unsynced(&path, b"\n".into()).await.ok();
    }

    /// Takes back [`Self::note_save`].
    pub async fn end_save(&self, attempt: AttemptId) {
        let own = format!("{SAVING}{attempt}@");
        let names = self.folder.list(&self.records()).await.unwrap_or_default();
        for name in names.iter().filter(|name| name.starts_with(&own)) {
            self.folder.files.remove(&format!("{}/{name}", self.records())).await.ok();
        }
    }

    /// Whether a save to it is in progress that began no longer ago than `patience`.
    pub async fn is_busy(&self, patience: Duration) -> Result<bool, SheafError> {
        let names = self.folder.list(&self.records()).await?;
        let date = |name: &String| name.strip_prefix(SAVING)?.split_once('@')?.1.parse().ok();
        let today = self.folder.host.date();
        Ok(names.iter().filter_map(date).any(|date| today.abs_diff(date) < patience.as_secs()))
    }

    /// Says whether `member` is the first to want to copy the draft over the checkpoint `base`. In
    /// doubt it is: of several that copy, all but one only waste their time.
    pub async fn claim_copy(&self, member: RunId, base: Checkpoint) -> bool {
        let name = format!("{:016x}", member.0).into_bytes();
        let claimed = self.folder.files.write_unsynced(&self.claim_path(base), name).await;
        let is_taken = claimed.is_err_and(|error| error.kind() == ErrorKind::AlreadyExists);
        // A claim that cannot be read may be its own, from an earlier try.
        !is_taken || self.copier(base).await.unwrap_or(Some(member)) == Some(member)
    }

    fn claim_path(&self, base: Checkpoint) -> String {
        format!("{}/{COPYING}{base}", self.records())
    }

    async fn copier(&self, base: Checkpoint) -> Result<Option<RunId>, SheafError> {
        let name = self.folder.read(&self.claim_path(base)).await?;
        Ok(name.and_then(|name| parse_run(str::from_utf8(&name).ok()?)))
    }

    /// Waits until the draft has a later base than `base`, or has ended, or the member that has
    /// [claimed](Self::claim_copy) the copy has shown no life for a whole `lease`. It is `waiter` that waits.
    pub async fn wait_for_copy(
        &self,
        waiter: RunId,
        base: Checkpoint,
        lease: Duration,
    ) -> Result<(), SheafError> {
        let Folder { host, .. } = &self.folder;
        let mut backoff = Backoff::up_to(timeouts::FOLDER_SWAP_PAUSE);
        let mut signs = Vec::new();
        let mut seen_at = host.now();
        let mut watch = None;
        while host.now() < seen_at + lease {
            backoff.wait(host).await;
            let record = self.read_again().await?.and_then(|now| now.record.draft);
            let Some(record) = record.filter(|record| record.base.number <= base) else { break };
            let Some(copier) = self.copier(base).await? else { continue };
            // The waiter shows life for as long as it waits, so it would wait for itself for ever.
            if copier == waiter || record.members.iter().all(|member| member.owner != copier) {
                break;
            }
            let latest = self.folder.last_signs(copier).await?;
            if latest != signs {
                signs = latest;
                seen_at = host.now();
            } else if host.now() > seen_at + lease / 4 {
                // It has missed a renewal, so this wait is likely to take the whole lease.
                let folder = self.folder.clone();
                let watch_others = async move { folder.watch_others(waiter, lease).await };
                watch.get_or_insert_with(|| host.task(watch_others));
            }
        }
        Ok(())
    }

    /// Frees what `attempt` has written, in the background. It must be unable to revise the draft.
    pub fn abandon_save(&self, attempt: AttemptId) {
        let draft = self.clone();
        self.folder.in_background_quietly(async move {
            let Self { folder, dir, .. } = &draft;
            draft.end_save(attempt).await;
            let mut own = folder.all_objects_in(dir).await?;
            own.retain(|object| object.attempt == attempt);
            folder.remove_objects(dir, own.into_iter()).await
        });
    }
}
