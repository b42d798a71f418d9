//! Drafts in the model.
//!
//! A draft is a file of its own, and calls on it are judged like any others. What is judged here
//! are its two ends: it begins as the checkpoint that was the newest when its attempt opened, and
//! the real file takes on its last image only in a close, and only if that is the newest still.

use std::sync::Arc;

use sheaf_coordinator::OpenFlags;
use sheaf_core::records::{self, OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, RunId, SheafError, Status};

use super::{Directories, History, Image, Model, State, Verdict, excuse};
use crate::Promise;
use crate::fault_log::Span;
use crate::pattern::File;
use crate::world::{Damage, World};

pub struct Draft {
    attempt: AttemptId,
    /// The real file.
    pub(super) file: String,
    /// The number of the state that it was in when the attempt opened.
    first_state: usize,
    base: Option<Arc<Image>>,
    /// Whether it began empty, and so has none of the bytes of its base.
    is_truncated: bool,
    /// What closing it must commit, while it is being closed.
    due: Option<Image>,
}

impl History {
    /// The number of the state that a file is in.
    pub fn present(&self, file: &File) -> usize {
        self.0.lock().present(&file.name)
    }

    /// Judges the beginning of a draft of `file`, which was asked for in state number `since`.
    pub fn draft_began(
        &self,
        world: &World,
        (file, opening): (&File, OpenFlags),
        (since, span): (usize, Span),
        result: Result<RunId, SheafError>,
    ) -> Verdict {
        let mut model = self.0.lock();
        let due_error = |exists| match exists {
            true => opening.exclusive.then_some(Status::Conflict),
            false => (!opening.create).then_some(Status::NotCommitted),
        };
        if let (Some(_), Ok(owner)) = (world.cluster.folder, &result) {
            model.notice_draft_in_folder(&file.name, *owner, since)?;
            let inherited = model.drafts[owner].base.as_ref().filter(|_| !opening.truncate);
            if inherited.is_some_and(|base| !model.folder.counts(base.attempt)) {
                return Err((Promise::Durable, "its base is not durable".into()));
            }
        }
        let states = model.files[&file.name][since..].iter();
        let states = states.map(|state| model.folder.or_elsewhere(&file.name, state));
        let is_damaged = |state: &State| {
            state
                .kept
                .last()
                .is_some_and(|base| spoils_draft(&model.folder, base, opening.truncate))
        };
        let follows_from_request = |status| {
            states.clone().any(|state| due_error(!state.kept.is_empty()) == Some(status))
                || (status == Status::Corrupt && states.clone().any(is_damaged))
        };
        match result {
            Err(error) if follows_from_request(error.status) => Ok(()),
            Err(error) => excuse(world, &error, span),
            Ok(owner) => match due_error(model.drafts[&owner].base.is_some()) {
                Some(status) => Err((Promise::NoMixing, format!("it should have met {status:?}"))),
                None => {
                    let first = model.drafts[&owner].first_state(file, opening);
                    model.drafts.entry(owner).and_modify(|it| it.is_truncated = opening.truncate);
                    model.files.insert(file.draft(owner).name, vec![first]);
                    Ok(())
                }
            },
        }
    }

    /// Follows a new `record` of the draft that `owner` has begun in a folder.
    pub fn observe_draft(&self, world: &World, owner: RunId, record: records::File) {
        let mut model = self.0.lock();
        let name = FileName::of_draft(owner).to_string();
        if model.files.contains_key(&name)
            && let Err((promise, description)) = model.follow(world, &name, &record.checkpoints)
        {
            world.violate(promise, description);
        }
        model.folder.drafts.entry(owner).or_default().push(record);
    }

    /// Shows the model what has become of a draft in a folder while its owner was being told of it.
    pub fn catch_up_with_draft(&self, world: &World, owner: RunId) {
        let newest = self.0.lock().folder.drafts[&owner].last().cloned();
        self.observe_draft(world, owner, newest.expect("it has begun"));
    }

    /// Notes that a close begins. Gives its attempt, unless it has nothing to commit.
    pub fn closing(&self, file: &File, owner: RunId) -> Option<AttemptId> {
        let Model { files, drafts, .. } = &mut *self.0.lock();
        let (draft, states) = (drafts.get_mut(&owner)?, &files[&file.draft(owner).name]);
        let last = states.iter().rev().find_map(|state| state.kept.last())?;
        let base = draft.base.as_ref();
        if base.is_some_and(|base| base.attempt == last.attempt) {
            return None;
        }
        let (attempt, number) = (draft.attempt, Checkpoint(base.map_or(0, |b| b.number.0) + 1));
        draft.due = Some(Image { attempt, file: file.clone(), number, ..Image::clone(last) });
        Some(attempt)
    }

    /// Judges what a close returned. From now on the draft must not be committed.
    pub fn closed(
        &self,
        world: &World,
        owner: RunId,
        span: Span,
        result: &Result<(), SheafError>,
    ) -> Verdict {
        let Model { files, drafts, committed, folder, .. } = &mut *self.0.lock();
        let draft = drafts.get_mut(&owner).expect("it began");
        let (is_still_due, has_rival) =
            (draft.due.take().is_some(), files[&draft.file].len() > draft.first_state + 1);
        match result {
            Ok(()) if is_still_due => {
                Err((Promise::Durable, "it succeeded, and is not committed".into()))
            }
            Ok(()) if !folder.counts(draft.attempt) => {
                Err((Promise::Durable, "it succeeded, and its commit is not durable".into()))
            }
            Ok(()) => Ok(()),
            Err(error) if committed.contains(&draft.attempt) => {
                Err((Promise::SameOutcome, format!("{error:?}, but it is committed")))
            }
            Err(error) if error.status == Status::Conflict && has_rival => Ok(()),
            Err(error)
                if error.status == Status::Conflict && folder.is_overtaken(draft.attempt) =>
            {
                Ok(())
            }
            Err(error) if error.status == Status::Corrupt && draft.has_damage(folder) => Ok(()),
            Err(error)
                if error.status == Status::Unavailable && folder.is_purged(draft.attempt) =>
            {
                Ok(())
            }
            Err(error) => excuse(world, error, span),
        }
    }
}

/// Whether `base` has damage that a draft would inherit.
fn spoils_draft(folder: &Directories, base: &Image, is_truncated: bool) -> bool {
    !is_truncated && folder.damage(base.attempt) != Damage::None
}

impl Draft {
    /// Whether what it needs of its base, or one of its own files, has been damaged.
    pub(super) fn has_damage(&self, folder: &Directories) -> bool {
        self.base.as_ref().is_some_and(|base| spoils_draft(folder, base, self.is_truncated))
            || folder.rotted_drafts.contains(&self.attempt.run)
    }

    fn first_state(&self, file: &File, opening: OpenFlags) -> State {
        let (file, number) = (file.draft(self.attempt.run), Checkpoint(1));
        let image = match self.base.as_deref().filter(|_| !opening.truncate) {
            Some(base) => Image { file, number, ..base.clone() },
            None => Image {
                attempt: self.attempt,
                file,
                number,
                bytes: vec![],
                array: None,
                declared: vec![],
            },
        };
        State { kept: vec![Arc::new(image)], ..State::default() }
    }
}

impl Model {
    /// Notes the base of a draft, at the moment at which its attempt opens.
    pub(super) fn notice_draft(&mut self, open: &OpenAttempt) {
        if open.purpose == Purpose::Draft && !self.drafts.contains_key(&open.id.run) {
            let (file, first_state) = (open.file.to_string(), self.present(open.file.as_str()));
            let base = self.files[&file][first_state].kept.last().cloned();
            let draft =
                Draft { attempt: open.id, file, first_state, base, is_truncated: false, due: None };
            self.drafts.insert(open.id.run, draft);
        }
    }

    /// In a folder, a draft's first record names its base, which must have been the newest checkpoint
    /// in some state from number `since` on.
    fn notice_draft_in_folder(&mut self, file: &str, owner: RunId, since: usize) -> Verdict {
        // A sweep may have ended the draft while its owner was paused, which then began it again.
        let mut lives = self.folder.drafts[&owner].rsplit(|record| record.draft.is_none());
        let first = lives.find_map(|records| records.first()?.draft.as_ref());
        let named = first.expect("it has begun").base;
        let newest = |state| self.folder.parent(owner, file, state);
        let states = &self.files[file];
        let is_base = |number: &usize| match states[*number].kept.last() {
            Some(newest) if named.attempt.is_none() => {
                let is_nameless = self.folder.damage(newest.attempt) == Damage::Description;
                is_nameless && newest.number == named.number
            }
            Some(newest) => Some(newest.attempt) == named.attempt,
            None => named.number == Checkpoint(0),
        };
        let Some(first_state) = (since..states.len()).find(is_base) else {
            return Err((Promise::NoMixing, "its base was not the newest checkpoint".into()));
        };
        let base = newest(&states[first_state]);
        let attempt = AttemptId { run: owner, call: Call(1) };
        let file = file.into();
        let draft = Draft { attempt, file, first_state, base, is_truncated: false, due: None };
        self.drafts.insert(owner, draft);
        Ok(())
    }

    /// Whether `call` has revised a draft in a folder, which was then discarded with the only record
    /// of that. Its `error` is then true, since no checkpoint has its bytes or ever will.
    pub(super) fn was_discarded(
        &self,
        world: &World,
        call: &super::Call,
        error: &SheafError,
    ) -> bool {
        let draft = call.plan.file.key().draft_owner().and_then(|owner| self.drafts.get(&owner));
        let is_uncommitted =
            |draft: &Draft| draft.due.is_none() && !self.committed.contains(&draft.attempt);
        world.cluster.folder.is_some()
            && error.status == Status::Conflict
            && draft.is_some_and(is_uncommitted)
            && self.states_during(call).iter().any(|state| state.is_gone)
    }

    pub(super) fn commit_draft(
        &mut self,
        name: &str,
        state: &State,
        attempt: AttemptId,
    ) -> Verdict<Image> {
        let wrong =
            |why| Err((Promise::SameOutcome, format!("draft {attempt} is committed, {why}")));
        let draft = self.drafts.get_mut(&attempt.run).expect("it has opened");
        let Some(image) = draft.due.take().filter(|_| draft.file == name) else {
            return wrong("although no close is due to");
        };
        let newest = self.folder.parent(attempt.run, name, state);
        if newest.map(|newest| newest.attempt) != draft.base.as_ref().map(|b| b.attempt) {
            return wrong("over a checkpoint that is not its base");
        }
        self.committed.insert(attempt);
        Ok(image)
    }
}
