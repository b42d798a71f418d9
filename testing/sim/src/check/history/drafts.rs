//! Drafts in the model.
//!
//! A draft is a file of its own, and calls on it are judged like any others. What is judged here
//! are its two ends: it begins as the checkpoint that was the newest when its attempt opened, and
//! the real file takes on its last image only in a close, and only if that is the newest still.

use std::sync::Arc;

use sheaf_coordinator::OpenFlags;
use sheaf_core::records::{OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Checkpoint, RunId, SheafError, Status};

use super::{History, Image, Model, State, Verdict, excuse};
use crate::Promise;
use crate::fault_log::Span;
use crate::pattern::File;
use crate::world::World;

pub struct Draft {
    attempt: AttemptId,
    /// The real file.
    file: String,
    /// The number of the state that it was in when the attempt opened.
    first_state: usize,
    base: Option<Arc<Image>>,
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
        let states = &model.files[&file.name][since..];
        let follows_from_request =
            |status| states.iter().any(|state| due_error(!state.kept.is_empty()) == Some(status));
        match result {
            Err(error) if follows_from_request(error.status) => Ok(()),
            Err(error) => excuse(world, &error, span),
            Ok(owner) => match due_error(model.drafts[&owner].base.is_some()) {
                Some(status) => Err((Promise::NoMixing, format!("it should have met {status:?}"))),
                None => {
                    let first = model.drafts[&owner].first_state(file, opening);
                    model.files.insert(file.draft(owner).name, vec![first]);
                    Ok(())
                }
            },
        }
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
        let Model { files, drafts, committed, .. } = &mut *self.0.lock();
        let draft = drafts.get_mut(&owner).expect("it began");
        let (is_still_due, has_rival) =
            (draft.due.take().is_some(), files[&draft.file].len() > draft.first_state + 1);
        match result {
            Ok(()) if is_still_due => {
                Err((Promise::Durable, "it succeeded, and is not committed".into()))
            }
            Ok(()) => Ok(()),
            Err(error) if committed.contains(&draft.attempt) => {
                Err((Promise::SameOutcome, format!("{error:?}, but it is committed")))
            }
            Err(error) if error.status == Status::Conflict && has_rival => Ok(()),
            Err(error) => excuse(world, error, span),
        }
    }
}

impl Draft {
    fn first_state(&self, file: &File, opening: OpenFlags) -> State {
        let (file, number) = (file.draft(self.attempt.run), Checkpoint(1));
        let image = match self.base.as_deref().filter(|_| !opening.truncate) {
            Some(base) => Image { file, number, ..base.clone() },
            None => Image { attempt: self.attempt, file, number, bytes: vec![], declared: vec![] },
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
            let draft = Draft { attempt: open.id, file, first_state, base, due: None };
            self.drafts.insert(open.id.run, draft);
        }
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
        if state.kept.last().map(|newest| newest.attempt) != draft.base.as_ref().map(|b| b.attempt)
        {
            return wrong("over a checkpoint that is not its base");
        }
        self.committed.insert(attempt);
        Ok(image)
    }
}
