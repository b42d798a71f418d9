//! Where a [draft](super::draft) lies, how its job finds it, and how it is freed.
//!
//! A draft holds its file's bytes, so it lies behind the same directories, in `FILE.sheaf/.work/drafts`.
//! If its open may not write there, it lies in `.sheaf/drafts`, closed to every other user. So does that of
//! a reader, who must outlast the deletion of `FILE.sheaf`, unless the folder's owner could not free it there.
//!
//! | in `.sheaf/drafts/` | |
//! | --- | --- |
//! | `DRAFT/TICKET` | the *pointer*, which says where the draft lies. It is closed to every other user |
//! | `new-TICKET/` | the directory of a pointer, before it has the draft's name |
//! | `DRAFT@TICKET/`, `trash-NONCE/` | a draft that cannot lie with its file, and one that has ended |
//!
//! - A directory takes the name `DRAFT` by a rename, which the file system allows only while that is
//!   missing or empty. So a name has one draft at a time, and each has a path of its own.
//! - A draft's directory is made before its pointer, and goes before it. So a pointer that leads nowhere
//!   is that of a draft which has ended.
//! - Other jobs need no pointer. They find a dead job's draft as they find its saves.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use futures::future::try_join;
use sheaf_core::digest::Digest;
use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, DRAFTS, DRAFTS_DIR, Ticket, draft_dir_name, drafts_dir, parse_draft_dir,
    parse_run, run_dir, work_dir, work_dir_around,
};
use sheaf_core::records::File;
use sheaf_core::{AttemptId, FileName, RunId, SheafError, Status, timeouts};
use sheaf_fs::parent_dir;
use sheaf_net::InjectedBug;

use super::afresh::unless_absent;
use super::change::TRASH;
use super::checkpoints::is_damage;
use super::draft::{RECORDS, parse_reader};
use super::hints::stored_file;
use super::work::Work;
use super::{Folder, StoredDraft};

const NEW: &str = "new-";
const MARKER: &str = "begun-";
const MADE_HOME: &str = "made-home";

/// What an open may do with its file.
#[derive(Clone, Copy)]
pub enum DraftUse {
    /// It only reads.
    Reads,
    /// It writes, but only if the file exists in the store.
    Writes,
    /// Its close may give the file its first checkpoint there.
    Creates,
}

fn pointer_dir(draft: RunId) -> String {
    format!("{DRAFTS_DIR}/{:016x}", draft.0)
}

fn marker_of(file: &FileName) -> String {
    format!("{MARKER}{}", Digest::of_bytes(file.as_str().as_bytes()))
}

/// The directory of drafts that a pointer with this `text` names. No text leads anywhere else.
fn place_named(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let home = parent_dir(parent_dir(&text));
    let file = home.strip_suffix(CHECKPOINTS_SUFFIX).and_then(stored_file);
    file.map_or_else(|| DRAFTS_DIR.to_owned(), |file| drafts_dir(&file))
}

impl Folder {
    /// The directory in `place` that `ticket` has made for `draft`. Its record has yet to be read.
    fn draft_at(&self, place: &str, draft: RunId, ticket: Ticket) -> StoredDraft {
        StoredDraft {
            folder: self.clone(),
            dir: format!("{place}/{}", draft_dir_name(draft, ticket)),
            ticket,
            pointer: Some(format!("{}/{ticket}", pointer_dir(draft))),
            number: 0,
            record: File::default(),
        }
    }

    /// The draft of this name, unless there is none or it has ended.
    pub async fn draft(&self, draft: RunId) -> Result<Option<StoredDraft>, SheafError> {
        let names = self.list_unless_gone(&pointer_dir(draft)).await?.unwrap_or_default();
        let Some(ticket) = names.iter().find_map(|name| Ticket::parse(name)) else {
            return Ok(None);
        };
        let pointer = format!("{}/{ticket}", pointer_dir(draft));
        let unread = match self.read(&pointer).await {
            // A dead job of an earlier version has the draft itself there.
            Err(why) if is_damage(&why) => {
                StoredDraft { dir: pointer, ..self.draft_at(DRAFTS_DIR, draft, ticket) }
            }
            Err(why) => return Err(why),
            Ok(None) => return self.check_gone(&pointer).await.map(|()| None),
            // For a moment Gluster can show a new file as empty, and the draft must not pass for ended.
            Ok(Some(text)) if text.is_empty() => {
                return self.check_gone(&pointer).await.map(|()| None);
            }
            Ok(Some(text)) => self.draft_at(&place_named(&text), draft, ticket),
        };
        let found = unread.read_again().await?;
        if found.is_none() {
            // Whoever ended it may have died before it freed the name.
            unread.move_to_trash().await?;
        }
        Ok(found)
    }

    /// As [`Self::draft`]. If there is none, `owner` makes a directory for one of `file` to begin in.
    pub async fn make_draft(
        &self,
        draft: RunId,
        owner: AttemptId,
        file: &FileName,
        usage: DraftUse,
    ) -> Result<StoredDraft, SheafError> {
        if let Some(found) = self.draft(draft).await? {
            return Ok(found);
        }
        let own = self.make_draft_dir(draft, owner, file, usage).await?;
        let new = format!("{DRAFTS_DIR}/{NEW}{}", own.ticket);
        let point = async {
            let pointer = format!("{new}/{}", own.ticket);
            let write = async || {
                self.make_own_dir(&new).await?;
                let write = || self.write_pointer(&pointer, parent_dir(&own.dir));
                self.write_first(&new, write).await.map_err(self.cannot("write", &pointer))
            };
            self.with_room_to_start(&write).await?;
            let name = pointer_dir(draft);
            self.files.rename(&new, &name).await.map_err(self.cannot("make", &name))
        };
        let pointed = point.await;
        // In place, a rename that lands late could name a directory that is half deleted.
        let is_decided = pointed.is_ok() || self.throw_away(&new).await.is_ok();
        // Whatever the rename has said, a pointer may be there: this one, or another open's.
        let found = self.draft(draft).await?;
        if is_decided && found.as_ref().is_none_or(|found| found.ticket != own.ticket) {
            own.discard().await;
        }
        let ended = || Status::Unavailable.because("the draft has ended as it was made");
        found.ok_or_else(|| pointed.err().unwrap_or_else(ended))
    }

    async fn write_pointer(&self, path: &str, place: &str) -> io::Result<()> {
        match self.files.write_closed(path, place.into()).await {
            // The request was sent twice, or an earlier try has lacked room. The file may be empty.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                unless_absent(self.files.remove(path).await)?;
                self.files.write_closed(path, place.into()).await
            }
            written => written,
        }
    }

    /// Whether what `run` makes in `.sheaf` belongs to the folder's owner, who can then free it.
    async fn is_owners(&self, run: RunId) -> Result<bool, SheafError> {
        let (top, own) = try_join(self.stamp(""), self.stamp(&run_dir(run))).await?;
        Ok(top.zip(own).is_some_and(|(top, own)| top.owner == own.owner))
    }

    async fn make_draft_dir(
        &self,
        draft: RunId,
        owner: AttemptId,
        file: &FileName,
        usage: DraftUse,
    ) -> Result<StoredDraft, SheafError> {
        let make_in = async |place: &str| {
            let new =
                self.draft_at(place, draft, Ticket::of_change(file, owner, self.host.random()));
            let made = new.make_dir(file).await;
            if made.is_err() {
                new.discard().await;
            }
            made.map(|()| new)
        };
        let checkpoints = self.checkpoints(file)?;
        let has_home = self.exists(&checkpoints.dir).await?;
        let lies_with_file = match usage {
            DraftUse::Creates => true,
            // Making `FILE.sheaf` would leave a trace of a mistyped name, or lock out a guest's host.
            DraftUse::Writes => has_home,
            DraftUse::Reads => has_home && !self.is_owners(owner.run).await?,
        };
        if !lies_with_file || self.host.has_bug(InjectedBug::OpenDraft) {
            return make_in(DRAFTS_DIR).await;
        }
        let made = make_in(&drafts_dir(file)).await;
        match &made {
            Ok(new) if !has_home => {
                self.write_note(&format!("{}/{MADE_HOME}", new.records())).await.ok();
            }
            Err(_) if !has_home => {
                self.clear_up_after_drafts(&work_dir(file)).await.ok();
                self.files.remove_dir(&checkpoints.dir).await.ok();
            }
            _ => {}
        }
        // A file that is read-only can still be opened, and so can one whose `.work` is obstructed.
        if made.as_ref().is_err_and(|why| why.status == Status::Denied || is_damage(why)) {
            return make_in(DRAFTS_DIR).await;
        }
        let new = made?;
        checkpoints.leave_hint().await;
        Ok(new)
    }

    /// Takes `dir` away at one stroke, and deletes it in the background.
    async fn throw_away(&self, dir: &str) -> Result<(), SheafError> {
        let work = work_dir_around(dir).map(str::to_owned);
        let made_home = format!("{dir}/{RECORDS}/{MADE_HOME}");
        let has_made_home = work.is_some() && self.exists(&made_home).await == Ok(true);
        self.rename_once(dir, &self.new_trash(work.as_deref().unwrap_or(DRAFTS_DIR))).await?;
        let folder = self.clone();
        self.in_background_quietly(async move {
            let Some(work) = work else { return folder.empty_draft_trash().await };
            folder.clear_up_after_drafts(&work).await?;
            // A `FILE.sheaf` that its user has made may have rights or a layout that he has chosen.
            if has_made_home {
                folder.files.remove_dir(parent_dir(&work)).await.ok();
            }
            Ok(())
        });
        Ok(())
    }

    async fn clear_up_after_drafts(&self, work: &str) -> Result<(), SheafError> {
        self.files.remove_dir(&format!("{work}/{DRAFTS}")).await.ok();
        self.empty_trash(work).await?;
        self.remove_if_idle(work).await;
        Ok(())
    }

    pub(super) async fn empty_draft_trash(&self) -> Result<(), SheafError> {
        for name in self.list(DRAFTS_DIR).await?.iter().filter(|name| name.starts_with(TRASH)) {
            self.remove_tree(&format!("{DRAFTS_DIR}/{name}")).await.ok();
        }
        Ok(())
    }

    /// The drafts in `work` whose runs show their life in this store. Their records have yet to be read.
    async fn drafts_in(&self, work: &Work) -> Result<Vec<StoredDraft>, SheafError> {
        let place = format!("{}/{DRAFTS}", work.dir);
        let names = self.list(&place).await?;
        let mut drafts = Vec::new();
        for (draft, ticket) in names.iter().filter_map(|name| parse_draft_dir(name)) {
            let mut found = self.draft_at(&place, draft, ticket);
            found.pointer.take_if(|_| !work.is_original(ticket));
            drafts.extend(work.may_judge(ticket).then_some(found));
        }
        Ok(drafts)
    }

    /// The drafts that can be read. A pointer may be another user's, and a hint may have been lost.
    pub(super) async fn all_drafts(&self) -> Result<Vec<StoredDraft>, SheafError> {
        let mut drafts = Vec::new();
        for name in self.list(DRAFTS_DIR).await? {
            if let Some(draft) = parse_run(&name) {
                drafts.push(self.draft(draft).await);
            } else if let Some((draft, ticket)) = parse_draft_dir(&name) {
                drafts.push(self.draft_at(DRAFTS_DIR, draft, ticket).read_again().await);
            }
        }
        for work in self.all_work().await? {
            for unread in self.drafts_in(&work).await.unwrap_or_default() {
                drafts.push(unread.read_again().await);
            }
        }
        let by_dir = drafts.into_iter().flatten().flatten().map(|draft| (draft.dir.clone(), draft));
        Ok(BTreeMap::from_iter(by_dir).into_values().collect())
    }

    /// Frees the drafts in `work`, but for those that a run which may be alive needs.
    pub(super) async fn sweep_drafts_in(&self, work: &Work) -> Result<(), SheafError> {
        for unread in self.drafts_in(work).await? {
            unread.end_if_dead().await.ok();
        }
        self.files.remove_dir(&format!("{}/{DRAFTS}", work.dir)).await.ok();
        Ok(())
    }

    /// Frees what has this `name` in `.sheaf/drafts`, unless a run that may be alive needs it.
    pub(super) async fn sweep_draft(&self, name: &str) -> Result<(), SheafError> {
        let path = format!("{DRAFTS_DIR}/{name}");
        let is_dead = async |run| self.is_dead(run, timeouts::FOLDER_SAVE_SILENCE).await;
        if name.starts_with(TRASH) {
            return self.remove_tree(&path).await;
        }
        if let Some(ticket) = name.strip_prefix(NEW).and_then(Ticket::parse)
            && is_dead(ticket.attempt.run).await?
        {
            return self.throw_away(&path).await;
        }
        if let Some((draft, reader)) = parse_reader(name)
            && is_dead(reader).await?
        {
            return self.forget_reader(draft, reader).await;
        }
        if let Some((draft, ticket)) = parse_draft_dir(name) {
            return self.draft_at(DRAFTS_DIR, draft, ticket).end_if_dead().await;
        }
        let Some(draft) = parse_run(name) else { return Ok(()) };
        match self.draft(draft).await? {
            Some(draft) => draft.end_if_dead().await,
            None => self.files.remove_dir(&path).await.map_err(self.cannot("remove", &path)),
        }
    }
}

impl StoredDraft {
    async fn make_dir(&self, file: &FileName) -> Result<(), SheafError> {
        let (folder, records) = (&self.folder, self.records());
        folder.with_room_to_start(|| folder.make_own_dir(&records)).await?;
        // Someone who tidies empty directories away would otherwise end the draft.
        let marker = format!("{records}/{}", marker_of(file));
        let mark = async || {
            let write = || folder.write_note(&marker);
            folder.write_first(&records, write).await.map_err(folder.cannot("write", &marker))
        };
        folder.with_room_to_start(&mark).await
    }

    /// Closes it to other users, unless it lies with its file. It must have no objects yet.
    pub async fn close_if_apart(&self) -> Result<(), SheafError> {
        if work_dir_around(&self.dir).is_some() {
            return Ok(());
        }
        self.close().await
    }

    pub(super) async fn is_of(&self, file: &FileName) -> Result<bool, SheafError> {
        self.folder.exists(&format!("{}/{}", self.records(), marker_of(file))).await
    }

    async fn end_if_dead(&self) -> Result<(), SheafError> {
        let found = self.read_again().await?;
        // One that seems to have ended may only be half made.
        for run in found.as_ref().unwrap_or(self).runs() {
            if !self.folder.is_dead(run, timeouts::FOLDER_SAVE_SILENCE).await? {
                return Ok(());
            }
        }
        match found {
            Some(found) => found.end().await,
            None => self.move_to_trash().await,
        }
    }

    /// Frees a directory to which no pointer leads. If this fails, a sweep does it.
    async fn discard(&self) {
        self.folder.throw_away(&self.dir).await.ok();
    }

    pub(super) async fn move_to_trash(&self) -> Result<(), SheafError> {
        let Self { folder, dir, pointer, .. } = self;
        folder.throw_away(dir).await?;
        let Some(pointer) = pointer else { return Ok(()) };
        folder.refresh(parent_dir(pointer)).await?;
        unless_absent(folder.files.remove(pointer).await)
            .map_err(folder.cannot("remove", pointer))?;
        // This fails if the next draft of the name is there already.
        folder.files.remove_dir(parent_dir(pointer)).await.ok();
        Ok(())
    }
}
