//! Adding the tasks of a scattered restart to a dispatch, as its [`Rounds`] give them out.

use sheaf_core::SheafError;
use sheaf_core::message::aggregator::Done;

use super::Dispatch;
use crate::planner::Rounds;

/// The rounds of a dispatch.
pub struct Feed {
    rounds: Rounds,
    /// The number that their first task has in the dispatch.
    first: usize,
    may_have_more: bool,
}

impl Feed {
    /// The tasks of the `rounds` follow so many `others`.
    pub fn new(rounds: Rounds, others: usize) -> Self {
        Self { rounds, first: others, may_have_more: true }
    }

    /// Takes note of what any `task` of the dispatch has `done`.
    pub fn finished(&mut self, task: usize, done: &mut Done) {
        if let Some(task) = task.checked_sub(self.first) {
            self.may_have_more |= self.rounds.finished(task, done);
        }
    }
}

impl Dispatch<'_, '_> {
    /// Adds the tasks that may now begin, and says whether any task is left to be done.
    pub(super) fn has_tasks_left(&mut self) -> Result<bool, SheafError> {
        if let Some(feed) = self.feed.as_mut().filter(|feed| feed.may_have_more) {
            feed.may_have_more = false;
            let cluster = &self.attempt.context.cluster;
            for (round, planned) in feed.rounds.next_tasks(&self.attempt.aggregators_in_line())? {
                match planned.first_in_line {
                    Some(reader) => self.schedule.add(cluster, round, reader, &planned.stats),
                    None => self.schedule.add_errand(cluster),
                }
                self.tasks.to_mut().push(planned);
                self.results.push(None);
            }
        }
        Ok(!self.schedule.is_done())
    }
}
