//! Taking a save back, once it has turned out that its close was a part of the program's failure.

use crate::entry::Version;
use crate::error::{ErrorKind, Result};
use crate::place::{Note, Place, random};
use crate::record::Locked;
use crate::rivals::{self, Own};
use crate::{previous, replaced};

/// What any rank of a close needs for that.
#[derive(Debug)]
pub struct Regret {
    pub(crate) place: Place,
    pub(crate) job: u64,
    pub(crate) draft: u64,
    /// The file as the close has left it.
    pub(crate) saved: Version,
    pub(crate) was_renamed: bool,
}

impl Regret {
    /// Leaves what a failed close would have left, and gives what the user is to be told. Does nothing if the
    /// file has changed since, or another rank has done this.
    ///
    /// # Errors
    /// If the save stays.
    pub fn take_back(&self) -> Result<Option<String>> {
        let place = &self.place;
        self.try_to_take_back()
            .map_err(|error| error.explained(|why| format!("{place} stays: {why}")))
    }

    fn try_to_take_back(&self) -> Result<Option<String>> {
        let Self { ref place, job, draft, saved, .. } = *self;
        let locked = Locked::take_past_caches(place, job)?;
        if place.version()? != Some(saved) || previous::exists(place, job)? {
            return Ok(None);
        }
        let old = place.replaced(draft);
        // The program may have deleted an older file, and a restart would then have none.
        let found =
            old.version()?.ok_or_else(|| ErrorKind::Io.because("it has no earlier version"))?;
        if !self.was_renamed {
            previous::give_name(place, job, &old, || Ok(()))?;
            return Ok(Some(format!(
                "{place} was written in place, so {}",
                previous::advice(place, job)
            )));
        }
        let aside = random();
        place.make_note(aside, Note::Blank)?;
        place.change_note(aside, Note::Blank, Note::Unsynced)?;
        place.file().link_to(&place.draft(aside))?;
        rivals::keep_for_user(place, aside)?;
        let own = Own { job, drafts: [locked.record.ids(), vec![draft]].concat() };
        rivals::replace(place, draft, &old, found.inode, &own, |it| it == Some(saved))?;
        place.dir.sync_dir()?;
        replaced::remove_one(place, draft);
        let aside = place.draft(aside).path();
        Ok(Some(format!(
            "{place} is as it was before, and what was written is in {}",
            aside.display()
        )))
    }
}
