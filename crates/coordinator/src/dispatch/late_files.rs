//! Finding the files of a save in `segments` that are on a stuck or slow storage target. [`StuckFiles`]
//! decides when one is late.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::folder::{Format, object_path};
use sheaf_core::hedge::{Running, StuckFiles};
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::plan::Grant;
use sheaf_core::{ObjectId, timeouts};

use super::Dispatch;
use crate::attempt::Attempt;
use crate::events;
use crate::task::PlannedTask;

pub struct LateFiles {
    rule: StuckFiles,
    pub next_check: Duration,
    /// As they were at the last check.
    running: Running,
    /// When a task last began again while most had yet to end. The others may have waited for its windows
    /// until then, which must not pass for the file system's pace.
    jam_ended: Duration,
}

impl LateFiles {
    /// `None` unless `tasks` write files of their own.
    pub fn of(attempt: &Attempt, tasks: &[PlannedTask]) -> Option<Self> {
        let cluster = &attempt.context.cluster;
        let has_own_files = cluster.folder.is_some() && attempt.format() == Format::Segments;
        let saves = tasks.iter().any(|task| bytes_to_write(task).is_some());
        (has_own_files && saves).then(|| Self {
            rule: StuckFiles::new(cluster),
            next_check: attempt.context.host.now() + timeouts::FOLDER_LATE_CALL,
            running: Running::default(),
            jam_ended: Duration::ZERO,
        })
    }

    /// See [`StuckFiles::has_restarted`].
    pub fn has_restarted(&self, task: usize) -> bool {
        self.rule.has_restarted(task)
    }

    pub fn finished(&mut self, grant: Grant, task: &PlannedTask, now: Duration) {
        if let Some(bytes) = bytes_to_write(task) {
            self.rule.finished(
                grant.task,
                bytes,
                now.saturating_sub(grant.since.max(self.jam_ended)),
            );
        }
    }
}

/// What is granted of a `task` that begins again. Strands do not try their files first, so long ones could
/// meet a stuck target every time.
pub fn without_strands(task: &Arc<Task>) -> Arc<Task> {
    match &**task {
        Task::Save(cell) => Arc::new(Task::Save(Cell { in_strands: false, ..cell.clone() })),
        _ => task.clone(),
    }
}

fn bytes_to_write(planned: &PlannedTask) -> Option<u64> {
    let Task::Save(cell) = &*planned.task else { return None };
    Some(planned.stats.bytes.saturating_add(cell.image.estimated_bytes()))
}

impl Dispatch<'_, '_> {
    /// The grants that are old enough to have a late file, if a check is due.
    pub(super) fn grants_that_may_have_late_files(&mut self, now: Duration) -> Vec<Grant> {
        let Some(files) = self.late_files.as_mut().filter(|files| files.next_check <= now) else {
            return Vec::new();
        };
        files.next_check = now + timeouts::FOLDER_LATE_CALL_CHECK;
        let with_bytes = |grant: &Grant| Some((*grant, bytes_to_write(&self.tasks[grant.task])?));
        let mut saves = Vec::from_iter(self.schedule.running().filter_map(with_bytes));
        let bytes = saves.iter().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add);
        files.running = Running { tasks: saves.len(), bytes };
        saves.retain(|(grant, bytes)| {
            now.saturating_sub(grant.since) >= files.rule.limit(grant.task, *bytes, files.running)
        });
        saves.into_iter().map(|(grant, _)| grant).collect()
    }

    /// Takes an aggregator's answer: the file of `grant` that has waited longest, if any is waiting.
    pub(super) fn restart_if_late(&mut self, grant: Grant, answer: Option<(ObjectId, Duration)>) {
        let Some(files) = &mut self.late_files else { return };
        if let Some((object, waited)) = answer
            && let Some(bytes) = bytes_to_write(&self.tasks[grant.task])
            && waited >= files.rule.limit(grant.task, bytes, files.running)
            && let Some(grant) = self.schedule.restart(grant.epoch)
        {
            files.rule.restarted(grant.task);
            if !files.rule.knows_pace(files.running) {
                files.jam_ended = self.attempt.context.host.now();
            }
            let node = &self.attempt.context.cluster.aggregators[grant.aggregator].node;
            let path = object_path(&self.attempt.target, object);
            events::late_file(self.attempt.id, node, &path, waited);
            self.attempt.report.note_late_file(&path, waited);
            self.revoke(vec![grant], None);
        }
    }
}
