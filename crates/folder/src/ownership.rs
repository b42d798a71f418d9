//! Whether `DIR/FILE` is Sheaf's own, and so may be replaced or removed.
//!
//! It is Sheaf's while it has the very bytes that a checkpoint of FILE committed. A sealed image is
//! never [written again](super::image), so any change makes it its user's. That FILE has a flat
//! checkpoint shows nothing, since one may have been copied in. It takes one of these:
//!
//! | `DIR/FILE` | as after |
//! | --- | --- |
//! | is unchanged, and [marked](Mark) as a kept image | any save |
//! | is unchanged, and marked as a successor of the newest | the removal of the newest directories by hand |
//! | is an unchanged link to a kept image, whose mark lies beside it | a save where no marks are kept |
//! | is unchanged, and still claimed by the newest image | a crash between a commit and the replacement |
//! | has every byte that a kept checkpoint's checksums vouch for | `touch`, or `cp -r` of the folder |
//!
//! Only the first two rest on the file itself. The others rest on a directory that a stranger may have
//! planted, and count only if its owner could have replaced the file himself.
//!
//! A job that only reads replaces the file only to bring it forward. One that names the file by its path does so
//! only after a crash, and is [refused](Folder::check_path) any other checkpoint than the newest.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures::future::try_join;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{
    Description, Format, Found, GoneBack, Mark, Stamp, flat_image, object_path, parse_object,
    put_back_refusal,
};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, ByteRange, Checkpoint, FileName, SheafError, Status};
use sheaf_fs::{FileKind, OpenFile, OpenMode, parent_dir};
use sheaf_net::{Budget, Buffer};
use sheaf_store::{Image, SegmentReader};

use super::afresh::unless_absent;
use super::change::{Change, prepared_tickets};
use super::{Checkpoints, Folder, Save};

/// In a checkpoint's directory, a file with the mark of an image that cannot carry one itself.
const MARK_BESIDE: &str = "image-mark";

fn mark_beside(image: &str) -> String {
    format!("{}/{MARK_BESIDE}", parent_dir(image))
}

/// What is missing, closed or no regular file is evidence of nothing. Any other error may pass.
pub(super) fn unless_unreadable<T: Default>(
    result: Result<T, SheafError>,
) -> Result<T, SheafError> {
    match result {
        Err(error) if matches!(error.status, Status::Corrupt | Status::Denied) => Ok(T::default()),
        result => result,
    }
}

pub(super) async fn read_range(file: &dyn OpenFile, range: ByteRange) -> io::Result<Buffer> {
    let buffer = Buffer::new(range.len() as usize).map_err(|_| ErrorKind::OutOfMemory)?;
    file.read(Extents::from_iter([range]), buffer).await
}

/// The attempt that has saved the image at `path`.
pub(super) fn saver_of(path: &str) -> Option<AttemptId> {
    Some(parse_object(path.rsplit('/').next()?)?.attempt)
}

impl Folder {
    /// Warns if the flat `file` is not its `newest` checkpoint because of another program. Checksums
    /// catch a change to bytes that are inherited, but not a replacement or a change of length.
    pub async fn warn_if_changed(
        &self,
        file: &FileName,
        newest: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let change = self.no_change(file)?;
        let Some(stamp) = change.target_stamp().await? else { return Ok(()) };
        change.warn_if_successor(stamp, newest).await?;
        if change.is_known_image(stamp).await? {
            return Ok(());
        }
        // Otherwise a later commit explains it.
        let found = change.checkpoints.newest().await?;
        if found.is_some_and(|found| found.may_be((newest.number, Some(newest.attempt)))) {
            tracing::warn!(
                "another program has changed, replaced or copied {}, and sheaf:{file} still gives \
                 checkpoint {}. Use `sheaf import` to take the other file",
                self.files.show(change.target()),
                newest.number
            );
        }
        Ok(())
    }

    /// Fails if `kept` is flat, and its image has bytes where no rank has declared any. A read through
    /// Sheaf does not look there, but other programs do.
    pub async fn check_holes(
        &self,
        checkpoints: &Checkpoints,
        kept: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let mut change = self.no_change(&checkpoints.file)?;
        // They may be those in `SHEAF_FROM`.
        change.checkpoints = checkpoints.clone();
        let images = self.images_in(&kept.root.dir).await?;
        if !images.contains(&change.image_of(kept.number, kept.attempt)) {
            return Ok(());
        }
        change.check_image(kept).await
    }

    /// Why other programs find no checkpoint's bytes in the flat `file`, if they do not. The `kept` ones
    /// have been verified, but in a copy of the folder that file is no link to any of their images.
    pub async fn flaw_of_flat_file(
        &self,
        file: &FileName,
        kept: &[KeptCheckpoint],
    ) -> Result<Option<SheafError>, SheafError> {
        let change = self.no_change(file)?;
        let Some(stamp) = change.target_stamp().await? else { return Ok(None) };
        for kept in kept.iter().rev() {
            if change.is_linked_to(&change.image_of(kept.number, kept.attempt)).await? {
                return Ok(None);
            }
        }
        // A mark shows no rot, so it counts only for an image that is not among those.
        let mark = change.mark_on(change.target()).await?;
        let is_whole = match kept.iter().any(|kept| mark.is_image_of(stamp, kept.attempt)) {
            true => change.has_bytes_of_any(stamp, kept).await?,
            false => change.owns_target().await?,
        };
        if is_whole || change.target_stamp().await?.is_none_or(|now| !now.is_same_file(stamp)) {
            return Ok(None);
        }
        let shown = self.files.show(change.target());
        Ok(Some(Status::Conflict.because(format!(
            "{shown} does not have the bytes of any of them. Move it away, and the next restart puts \
             the newest there. To carry on from it instead, run `sheaf import {shown} {file}`"
        ))))
    }

    /// Fails if a file that is not Sheaf's own has the name of the flat `file`.
    pub async fn check_is_own(&self, file: &FileName) -> Result<(), SheafError> {
        let change = self.no_change(file)?;
        if change.owns_target().await? { Ok(()) } else { Err(change.foreign_target()) }
    }

    /// Fails if the path of the flat `file` has another of its checkpoints than the newest, unless that one has
    /// yet to take its place. Says whether it has. A file that is no checkpoint's is [not judged](Self::check_is_own).
    pub async fn check_path(&self, file: &FileName) -> Result<bool, SheafError> {
        let change = self.no_change(file)?;
        let look = async || {
            let found = change.checkpoints.newest().await?.and_then(|it| it.description.ok());
            let flat = found.filter(|it| it.policy.format == Format::Flat).map(|it| it.checkpoint);
            Ok::<_, SheafError>(flat.zip(change.target_stamp().await?))
        };
        let mut found = look().await?;
        // Each further round needs another process to have committed, or to have replaced the file.
        while let Some((newest, stamp)) = found {
            let refusal = match change.check_against(&newest, stamp).await {
                Err(refusal) if refusal.status == Status::Conflict => refusal,
                checked => return checked,
            };
            found = look().await?;
            if found
                .as_ref()
                .is_some_and(|now| now.0.attempt == newest.attempt && now.1.is_same_version(stamp))
            {
                return Err(refusal);
            }
        }
        Ok(false)
    }

    pub(super) async fn stamp(&self, path: &str) -> Result<Option<Stamp>, SheafError> {
        self.refresh(parent_dir(path)).await?;
        unless_absent(self.files.stamp(path).await).map_err(self.files.error("look at", path))
    }

    /// Whether the file at `path` has every byte of `kept`, which `reader` reads. Comparing it with the
    /// image would show nothing, since an edit in place changes both.
    pub(super) async fn has_bytes_of(
        &self,
        path: &str,
        kept: &KeptCheckpoint,
        reader: Arc<dyn SegmentReader>,
    ) -> Result<bool, SheafError> {
        const FIRST_STEP: u64 = 64 << 10;
        let failed = || self.files.error("read", path);
        if self.files.kind(path).await.map_err(failed())? != FileKind::File(kept.size) {
            return Ok(false);
        }
        tracing::info!("comparing {} with checkpoint {}", self.files.show(path), kept.number);
        let image = Image::new(reader.clone(), reader.manifest(&kept.root).await?);
        let file = self.files.open(path, OpenMode::Read).await.map_err(failed())?;
        let is_source = path == object_path(&kept.root.dir, flat_image(kept.attempt));
        let (mut compared, mut step) = (0, FIRST_STEP);
        while compared < kept.size {
            let window = Window::read(&image, ByteRange::new(compared, kept.size)).await?;
            // A job that is leaving waits for as long as this gets on.
            self.stuck.note_answer();
            // Those very bytes have just passed their checksums, and there is no hole among them.
            if is_source && window.extents.bytes() == window.end - compared {
                compared = window.end;
            }
            while compared < window.end {
                // A sparse file may have far more bytes than could ever be read.
                let mut held = window.extents.within(ByteRange::new(compared, window.end));
                let first_held = held.next().map_or(window.end, |range| range.start);
                let start = first_held.min(file.skip_holes(compared).await.map_err(failed())?);
                if start >= window.end {
                    break;
                }
                // What follows a hole may be a few bytes, or all the rest.
                step = self.stripe.min(if start.saturating_sub(compared) < step {
                    2 * step
                } else {
                    FIRST_STEP
                });
                compared = window.end.min(start + step);
                let range = ByteRange::new(start, compared);
                let due = window.bytes_in(range)?;
                if read_range(&*file, range).await.map_err(failed())?[..] != due[..] {
                    return Ok(false);
                }
            }
            compared = window.end;
        }
        Ok(true)
    }
}

/// The declared bytes in a stretch of an image. They are read together, since a read of one tiny piece
/// fetches all the thousands that share its checksum.
struct Window {
    extents: Extents,
    /// Those of the `extents`, back to back.
    bytes: Buffer,
    /// Where the stretch ends.
    end: u64,
}

impl Window {
    /// As many pieces as one checksum can cover.
    const ENOUGH_EXTENTS: usize = 64 << 10;

    /// The window with which `rest` begins.
    async fn read(image: &Image, mut rest: ByteRange) -> Result<Self, SheafError> {
        let stripe = image.reader.stripe();
        let mut extents = Extents::default();
        while extents.count() < Self::ENOUGH_EXTENTS && extents.bytes() < stripe {
            let Some((more, after)) = image.next_window(rest, stripe - extents.bytes()).await?
            else {
                rest.start = rest.end;
                break;
            };
            more.iter().for_each(|extent| extents.push(extent));
            rest = after;
        }
        let mut bytes = Buffer::new(extents.bytes() as usize)?;
        image.read(&extents, &mut bytes, &Budget::new(stripe as usize)).await?;
        Ok(Self { extents, bytes, end: rest.start })
    }

    /// All of `range`, with zeros where nothing is declared.
    fn bytes_in(&self, range: ByteRange) -> Result<Buffer, SheafError> {
        let mut due = Buffer::new(range.len() as usize)?;
        due.fill(0);
        for (piece, position) in self.extents.packed_within(range) {
            let declared = &self.bytes[ByteRange::at(position, piece.len()).indices()];
            due[piece.relative_to(range.start).indices()].copy_from_slice(declared);
        }
        Ok(due)
    }
}

impl Save {
    /// Marks the image, which must be sealed, if the format has one.
    pub(super) async fn mark_image(&self, description: &Description) -> Result<(), SheafError> {
        if description.policy.format != Format::Flat {
            return Ok(());
        }
        let Change { folder, checkpoints, ticket, .. } = &self.change;
        let image = self.image();
        let (stamp, home) = try_join(folder.stamp(&image), folder.stamp(&checkpoints.dir)).await?;
        let Some((stamp, home)) = stamp.zip(home) else {
            return Err(folder.write_error("mark", &image, &ErrorKind::NotFound.into()));
        };
        let kept = checkpoints.latest(Mark::MOST_NAMED).await?;
        let mut line = Vec::from_iter(kept.iter().map(Found::identity));
        line.push((description.checkpoint.number, Some(ticket.attempt)));
        // Not whatever has the name now, which may be a file of the user's.
        let replaces = *self.change.vetted.lock();
        let mut mark = Mark::new(stamp, home, replaces, &line);
        if description.checkpoint.is_provisional() {
            mark = mark.naming(&checkpoints.file);
        }
        folder
            .files
            .set_mark(&image, mark.0.clone())
            .await
            .map_err(folder.cannot("mark", &image))?;
        if self.change.mark_on(&image).await?.is_missing() {
            // If this is lost, the next save reads the file.
            folder.files.write_unsynced(&mark_beside(&image), mark.0).await.ok();
        }
        folder.make_read_only(&image).await
    }

    /// Whether the name of the flat file is free, or stands for one of its images.
    pub(super) async fn may_replace_target(&self) -> Result<bool, SheafError> {
        let change = &self.change;
        if self.base.is_some() {
            return change.owns_target().await;
        }
        Ok(change.target_stamp().await?.is_none_or(|stamp| change.is_vetted(stamp)))
    }
}

impl Change {
    pub(super) fn foreign_target(&self) -> SheafError {
        let target = self.target();
        let shown = self.folder.files.show(target);
        Status::Conflict.because(format!(
            "{shown} exists and is no checkpoint's, so replacing it would destroy it. To carry on \
             from it, run `sheaf import {shown} {target}`. Move it away to go on without it"
        ))
    }

    /// Whether whatever has the name of this flat file may be replaced or removed.
    pub(super) async fn owns_target(&self) -> Result<bool, SheafError> {
        Ok(self.own_target().await?.is_some())
    }

    /// As [`Self::target_stamp`], unless that file is not Sheaf's own. The last call that it makes is a
    /// look at the name.
    pub(super) async fn own_target(&self) -> Result<Option<Option<Stamp>>, SheafError> {
        let mut found = self.target_stamp().await?;
        // Each further round needs another process to have replaced the file between two looks.
        while let Some(stamp) = found.filter(|stamp| !self.is_vetted(*stamp)) {
            let mut is_own = self.is_known_image(stamp).await?;
            // A race with a rival's commit must not cost a reading of the whole file.
            if !is_own && self.target_stamp().await?.is_some_and(|now| now.is_same_file(stamp)) {
                let kept = self.checkpoints.record().await?.checkpoints;
                is_own = self.has_bytes_of_any(stamp, &kept).await?;
            }
            // All of that went by the name, and holds only if the name still stands for the same bytes.
            found = self.target_stamp().await?;
            match found.filter(|now| now.is_same_file(stamp)) {
                Some(now) if is_own && now.is_same_version(stamp) => *self.vetted.lock() = found,
                Some(_) => return Ok(None),
                None => {}
            }
        }
        Ok(Some(found))
    }

    fn is_vetted(&self, stamp: Stamp) -> bool {
        self.vetted.lock().is_some_and(|vetted| vetted.is_same_version(stamp))
    }

    /// Whether what the directory `dir` holds may be believed about the file that has this `stamp`.
    /// In a sticky folder a stranger can make directories, but cannot replace the file.
    async fn may_speak_for(&self, dir: &str, stamp: Stamp) -> Result<bool, SheafError> {
        let home = self.folder.stamp(parent_dir(self.target())).await?;
        let Some(home) = home.filter(|home| home.is_sticky) else { return Ok(true) };
        let found = unless_unreadable(self.folder.stamp(dir).await)?;
        Ok(found.is_some_and(|found| found.owner_may_replace(stamp, home)))
    }

    /// Whether the user who has staged this change could have published it.
    pub(super) async fn may_finish(&self) -> Result<bool, SheafError> {
        for path in [self.target(), &self.arrays_path()] {
            if let Some(stamp) = self.folder.stamp(path).await?
                && !self.may_speak_for(&self.dir_in_turn(), stamp).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The path of the image that `attempt` has committed under `number`.
    pub(super) fn image_of(&self, number: Checkpoint, attempt: AttemptId) -> String {
        object_path(&self.checkpoints.dir_of(number), flat_image(attempt))
    }

    pub(super) async fn target_stamp(&self) -> Result<Option<Stamp>, SheafError> {
        self.folder.stamp(self.target()).await
    }

    pub(super) async fn mark_on(&self, path: &str) -> Result<Mark, SheafError> {
        let files = &self.folder.files;
        let mark = unless_absent(files.mark(path).await).map(|it| Mark(it.unwrap_or_default()));
        unless_unreadable(mark.map_err(files.error("look at", path)))
    }

    pub(super) async fn is_linked_to(&self, image: &str) -> Result<bool, SheafError> {
        let files = &self.folder.files;
        let is_same = files.is_same_file(self.target(), image).await;
        unless_unreadable(is_same.map_err(files.error("look at", image)))
    }

    /// Whether the flat file is the image that this change has committed under `number`.
    pub(super) async fn has_published(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let Some(stamp) = self.target_stamp().await? else { return Ok(false) };
        let attempt = self.ticket.attempt;
        if self.is_linked_to(&self.image_of(number, attempt)).await? {
            return Ok(true);
        }
        Ok(self.mark_on(self.target()).await?.is_image_of(stamp, attempt))
    }

    /// As [`Folder::check_path`], for a flat file that has this `stamp`.
    async fn check_against(
        &self,
        newest: &KeptCheckpoint,
        stamp: Stamp,
    ) -> Result<bool, SheafError> {
        let (image, mark) =
            (self.image_of(newest.number, newest.attempt), self.mark_on(self.target()).await?);
        if mark.is_image_of(stamp, newest.attempt) || self.is_file_at(&image, stamp).await? {
            return Ok(false);
        }
        if self.is_claimed_by(&image, stamp).await? {
            return Ok(true);
        }
        let mut at_path = None;
        for older in self.checkpoints.record().await?.checkpoints.iter().rev() {
            let has_its_bytes =
                async || self.has_bytes_of_any(stamp, std::slice::from_ref(older)).await;
            if older.number < newest.number
                && (mark.is_image_of(stamp, older.attempt) || has_its_bytes().await?)
            {
                at_path = Some(older.number);
                break;
            }
        }
        // A later checkpoint may have had the same bytes as an older one.
        let is_another = at_path.is_some() || self.is_known_image(stamp).await?;
        if !is_another || self.has_bytes_of_any(stamp, std::slice::from_ref(newest)).await? {
            return Ok(false);
        }
        let path = self.folder.files.show(self.target());
        Err(put_back_refusal(&path, &self.checkpoints.file, at_path, newest.number))
    }

    /// Whether the flat file, which has this `stamp`, can be told for Sheaf's own without being read.
    async fn is_known_image(&self, stamp: Stamp) -> Result<bool, SheafError> {
        let mark = self.mark_on(self.target()).await?;
        // This is the usual case, and a file may keep thousands of checkpoints.
        let newest = self.checkpoints.latest(1).await?.pop().as_ref().map(Found::identity);
        if let Some((number, Some(attempt))) = newest
            && self.is_image(stamp, &mark, &self.image_of(number, attempt)).await?
        {
            return Ok(true);
        }
        let images = self.checkpoints.images().await?;
        for image in images.iter().rev() {
            if self.is_image(stamp, &mark, image).await? {
                return Ok(true);
            }
        }
        // A checkpoint may have lost its image, while that is still staged.
        for image in images.last().into_iter().chain([&self.staged_image()]) {
            if self.is_claimed_by(image, stamp).await? {
                return Ok(true);
            }
        }
        let kept = self.checkpoints.record().await?.checkpoints;
        if kept.iter().any(|checkpoint| mark.is_image_of(stamp, checkpoint.attempt)) {
            return Ok(true);
        }
        self.is_successor(stamp).await
    }

    /// Whether the flat file, which has this `stamp` and `mark`, is `image` as that was sealed.
    async fn is_image(&self, stamp: Stamp, mark: &Mark, image: &str) -> Result<bool, SheafError> {
        let is_vouched_for = !mark.is_missing()
            || self.is_linked_to(image).await?
                && self.may_speak_for(parent_dir(image), stamp).await?;
        Ok(is_vouched_for && self.is_unchanged(stamp, mark, image).await?)
    }

    /// Whether a file that was sealed as `image`, and now has this `stamp` and `mark`, is as it was then.
    async fn is_unchanged(
        &self,
        stamp: Stamp,
        mark: &Mark,
        image: &str,
    ) -> Result<bool, SheafError> {
        let Some(attempt) = saver_of(image) else { return Ok(false) };
        if !mark.is_missing() {
            return Ok(mark.is_image_of(stamp, attempt));
        }
        if self.spare_mark(image).await?.is_image_of(stamp, attempt) {
            return Ok(true);
        }
        // No other file's time can stand in for the mark, since a copy of the folder may reset them all.
        let beside = unless_unreadable(self.folder.read(&mark_beside(image)).await)?;
        Ok(Mark(beside.unwrap_or_default()).is_image_of(stamp, attempt))
    }

    /// Fails if the image of `kept` has been edited, which can be done through any link to it.
    pub(super) async fn check_unedited(&self, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        let image = self.image_of(kept.number, kept.attempt);
        // If it has gone, the next step says so.
        let Some(stamp) = self.folder.stamp(&image).await? else { return Ok(()) };
        if !self.is_as_marked(stamp, &image).await? {
            self.check_image(kept).await?;
            self.compared.lock().push(stamp);
        }
        Ok(())
    }

    /// Whether `image`, which has this `stamp`, is as it was when it was sealed.
    pub(super) async fn is_as_marked(&self, stamp: Stamp, image: &str) -> Result<bool, SheafError> {
        self.is_unchanged(stamp, &self.mark_on(image).await?, image).await
    }

    /// Fails unless the image of `kept` has all its bytes. This reads it, since no mark shows rot.
    pub(super) async fn check_image(&self, kept: &KeptCheckpoint) -> Result<(), SheafError> {
        let image = self.image_of(kept.number, kept.attempt);
        let reader = self.folder.uncached_reader(&kept.root.dir);
        let error = match self.folder.has_bytes_of(&image, kept, reader).await {
            Ok(true) => return Ok(()),
            Ok(false) => Status::Corrupt
                .because(format!("{} has been edited", self.folder.files.show(&image))),
            Err(error) => error,
        };
        Err(self.checkpoints.explain((kept.number, Some(kept.attempt)), &error).await?)
    }

    async fn is_claimed_by(&self, image: &str, stamp: Stamp) -> Result<bool, SheafError> {
        let mark = self.mark_in_force(image).await?;
        if !mark.claims(stamp) {
            return Ok(false);
        }
        if image == self.staged_image() && !self.has_staged_claim(&mark).await? {
            return Ok(false);
        }
        self.may_speak_for(parent_dir(image), stamp).await
    }

    /// Ends the claim of `image`, since a person may move the old file back once that has expired.
    /// Any replacement must be durable. `has_replaced` says that the caller has seen to one.
    pub(super) async fn withdraw_claim(
        &self,
        image: &str,
        has_replaced: bool,
    ) -> Result<(), SheafError> {
        let mark = self.mark_in_force(image).await?;
        let Some(rest) = mark.without_claim() else { return Ok(()) };
        // The staged name has been lost, and a restart needs the claim.
        if !has_replaced && self.target_stamp().await?.is_some_and(|stamp| mark.claims(stamp)) {
            return Ok(());
        }
        if self.set_spare_mark(image, rest.clone()).await.is_ok() {
            return Ok(());
        }
        self.change_mark(image, rest).await
    }

    /// Gives up an `image` that this change will remove. A person may have kept it, and if it is
    /// moved back it must not pass for the image of a directory that was removed by hand.
    pub(super) async fn disown_image(&self, image: &str) -> Result<(), SheafError> {
        match self.mark_on(image).await?.as_removed() {
            Some(mark) => self.change_mark(image, mark).await,
            None => Ok(()),
        }
    }

    /// Gives up all the images that follow the checkpoint `kept` and were written before `time`,
    /// also those that [`Self::disown_image`] cannot reach. The flat file was `dated` so until now.
    pub(super) async fn note_going_back(
        &self,
        kept: &KeptCheckpoint,
        time: i128,
        dated: Option<i128>,
    ) -> Result<(), SheafError> {
        let Self { folder, checkpoints, .. } = self;
        let work = folder.list(self.work()).await?;
        let others = prepared_tickets(&work).filter(|ticket| *ticket != self.ticket);
        let under_way = Vec::from_iter(others.map(|ticket| ticket.attempt));
        let record = self.gone_back().await?.and_dated(dated.unwrap_or(time));
        let record = record.and_to(kept.attempt, time).sparing(&under_way);
        let note = async || {
            let noted = folder.files.set_dir_mark(&checkpoints.dir, record.0.clone()).await;
            noted.map_err(folder.cannot("mark", &checkpoints.dir))
        };
        match folder.with_room_to_remove(&note).await {
            // A removal must work in a full folder, and some lack of room for attributes never ends.
            Err(error) if error.status == Status::NoSpace => {
                tracing::warn!(
                    "a save may replace a removed image of {} if you move it back: {}",
                    checkpoints.file,
                    error.message
                );
                self.disown_successors(kept.number).await
            }
            noted => noted,
        }
    }

    /// Stands in for the note, and takes no room. Until the checkpoints up to `number` have expired,
    /// no file counts as their successor, not even the image of a later save.
    async fn disown_successors(&self, number: Checkpoint) -> Result<(), SheafError> {
        let mut kept = self.checkpoints.numbers().await?;
        kept.retain(|it| *it <= number);
        for number in kept.into_iter().rev().take(Mark::MOST_NAMED) {
            for image in self.folder.images_in(&self.checkpoints.dir_of(number)).await? {
                if let Some(mark) = self.mark_on(&image).await?.as_outliving() {
                    self.change_mark(&image, mark).await?;
                }
            }
        }
        Ok(())
    }

    pub(super) async fn gone_back(&self) -> Result<GoneBack, SheafError> {
        let (files, dir) = (&self.folder.files, &self.checkpoints.dir);
        let mark = unless_absent(files.dir_mark(dir).await).map_err(files.error("look at", dir))?;
        Ok(GoneBack(mark.unwrap_or_default()))
    }

    pub(super) async fn change_mark(&self, image: &str, mark: Mark) -> Result<(), SheafError> {
        let marked = unless_absent(self.folder.files.set_mark(image, mark.0).await);
        unless_unreadable(marked.map(drop).map_err(self.folder.cannot("mark", image)))
    }

    /// Whether the flat file, which has this `stamp`, came before `newest` and is no last copy.
    pub(super) async fn is_behind(
        &self,
        stamp: Stamp,
        newest: &KeptCheckpoint,
    ) -> Result<bool, SheafError> {
        let mark = self.mark_on(self.target()).await?;
        let images = self.checkpoints.images().await?;
        let own = self.image_of(newest.number, newest.attempt);
        if images.last() != Some(&own) || mark.is_image_of(stamp, newest.attempt) {
            return Ok(false);
        }
        for image in images.iter().rev() {
            if self.is_linked_to(image).await? && self.is_image(stamp, &mark, image).await? {
                return Ok(true);
            }
        }
        if self.is_claimed_by(&own, stamp).await? {
            return Ok(true);
        }
        // A later checkpoint may have had the same bytes as an older one.
        if self.is_successor(stamp).await? {
            return Ok(false);
        }
        // In a copy of a folder the file is usually the newest. Its first difference ends the reading.
        let mut older = self.checkpoints.record().await?.checkpoints;
        older.retain(|kept| kept.number < newest.number);
        self.has_bytes_of_any(stamp, &older).await
    }

    /// Whether the flat file is the image of a checkpoint that came after all that are left.
    async fn is_successor(&self, stamp: Stamp) -> Result<bool, SheafError> {
        let mark = self.mark_on(self.target()).await?;
        let Some(home) = self.folder.stamp(&self.checkpoints.dir).await? else { return Ok(false) };
        // This comes last, or the image of a rival's commit could pass for one without a directory.
        let Some(newest) = self.checkpoints.latest(1).await?.pop() else { return Ok(false) };
        if !mark.is_successor(stamp, home, newest.identity()) {
            return Ok(false);
        }
        for image in self.folder.images_in(&self.checkpoints.dir_of(newest.number)).await? {
            if self.mark_on(&image).await?.has_outlived_others() {
                return Ok(false);
            }
        }
        Ok(!self.gone_back().await?.has_passed(stamp, &mark))
    }

    /// Such a file may be the last copy of a checkpoint, and only its user knows whether that matters.
    pub(super) async fn warn_if_successor(
        &self,
        stamp: Stamp,
        newest: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        if self.is_successor(stamp).await? {
            let file = self.target();
            let shown = self.folder.files.show(file);
            let number = newest.number;
            tracing::warn!(
                "{shown} is newer than checkpoint {number}, and its own directory has gone. The next \
                 save will replace it. To go back now, run `sheaf rm {file} --after {number}`. To \
                 keep it, run `sheaf import {shown} {file}`"
            );
        }
        Ok(())
    }

    /// Whether the flat file, which has this `stamp`, has every byte of one of the `kept`.
    pub(super) async fn has_bytes_of_any(
        &self,
        stamp: Stamp,
        kept: &[KeptCheckpoint],
    ) -> Result<bool, SheafError> {
        for kept in kept.iter().rev().filter(|kept| kept.size == stamp.length) {
            if !self.may_speak_for(&kept.root.dir, stamp).await? {
                continue;
            }
            let reader = self.folder.reader(&kept.root.dir);
            let image = self.image_of(kept.number, kept.attempt);
            let is_image = self.is_file_at(&image, stamp).await?;
            // Its other name may come to stand for another file, which would say nothing about `kept`.
            let path = if is_image { &image } else { self.target() };
            match self.folder.has_bytes_of(path, kept, reader).await {
                Ok(true) => {
                    self.compared.lock().extend(is_image.then_some(stamp));
                    return Ok(true);
                }
                Err(why) if why.status != Status::Corrupt => unless_unreadable(Err(why))?,
                _ => {}
            }
        }
        Ok(false)
    }

    async fn is_file_at(&self, path: &str, stamp: Stamp) -> Result<bool, SheafError> {
        let found = unless_unreadable(self.folder.stamp(path).await)?;
        Ok(found.is_some_and(|found| found.is_same_file(stamp)))
    }
}
