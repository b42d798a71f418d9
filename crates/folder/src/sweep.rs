//! Freeing what dead jobs have left. Nothing here touches a checkpoint.
//!
//! The usual dead job was saving the file that its successor saves, and that one's commit aborts it.
//! This is for the rest. Nothing can tell a dead job from one whose file system client hangs, so a
//! save is aborted, or a draft ended, only when:
//!
//! - its run has been silent for ten minutes, twice over, by [dates](sheaf_core::last_seen);
//! - the folder is full, and the job whose save needs the room has watched it be silent for one lease; or
//! - `sheaf rm` has removed the draft's file, finds its dates a lease old, and sees them stand still.
//!
//! Only that one call fails. If the job is alive after all, it can go on.
//!
//! A run shows its life only in its own store. So a change that has come through another is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sheaf_core::folder::{
    CHANGING_DIR, DRAFTS, DRAFTS_DIR, OLD_WORK_DIR, RUNS_DIR, Ticket, file_path, parse_run, run_dir,
};
use sheaf_core::last_seen::{LastSeen, Liveness};
use sheaf_core::{FileName, RunId, SheafError, Status, timeouts};

use super::change::{TRASH, prepared_tickets};
use super::hints::{Hinted, Search};
use super::objects::for_all;
use super::runs::{ALIVE, SUSPECTED, Verdict};
use super::work::Work;
use super::{Folder, StoredDraft};

/// A sweep looks at so many directories of a kind, drawn at random. If each of hundreds of jobs
/// looked at all the others, their requests would grow with the square of their number.
const MOST_VISITED: usize = 16;

/// The dates of a run's signs of life, each with that of a suspicion if there is one beyond `slack`.
fn signs_of_life(names: &[String], slack: Duration) -> Vec<LastSeen> {
    let suspicions = names.iter().filter_map(|name| {
        let (date, today) = name.strip_prefix(SUSPECTED)?.split_once('-')?;
        Some((date.parse::<u64>().ok()?, today.parse::<u64>().ok()?))
    });
    let dates =
        names.iter().filter_map(|name| name.strip_prefix(ALIVE)?.split_once('-')?.0.parse().ok());
    let last_seen = |date: u64| {
        let counts =
            |&(of, today): &(u64, u64)| of == date && today.abs_diff(date) > slack.as_secs();
        LastSeen {
            date,
            suspected: suspicions.clone().filter(counts).map(|(_, today)| today).min(),
        }
    };
    dates.map(last_seen).collect()
}

fn ended_in_silence(ticket: Ticket, when: &str) -> SheafError {
    Status::Unavailable.because(format!(
        "another job ended attempt {}, which had not been able to reach the folder {when}",
        ticket.attempt
    ))
}

/// Whether `error` says that somebody has put a file or a link in the way to a directory.
fn is_obstructed(error: &SheafError) -> bool {
    matches!(error.status, Status::Invalid | Status::Corrupt)
}

/// What another user's job has left may not be this one's to remove.
fn tolerate<T: Default>(result: Result<T, SheafError>) -> Result<T, SheafError> {
    match result {
        Err(error) if matches!(error.status, Status::Denied | Status::NoSpace) => Ok(T::default()),
        result => result,
    }
}

/// As [`tolerate`]. What is in the way to one file's work concerns no other file.
fn tolerate_in_work<T: Default>(result: Result<T, SheafError>) -> Result<T, SheafError> {
    match result {
        Err(error) if is_obstructed(&error) => Ok(T::default()),
        result => tolerate(result),
    }
}

/// Ends those of the `drafts` whose runs are all `silent`.
async fn end_silent(drafts: &[StoredDraft], silent: &BTreeSet<RunId>) -> Result<(), SheafError> {
    for draft in drafts {
        if draft.runs().iter().all(|run| silent.contains(run)) {
            draft.end().await?;
        }
    }
    Ok(())
}

/// What other runs have in the folder, besides checkpoints.
struct OthersWork {
    saves: Vec<(Work, Ticket)>,
    drafts: Vec<StoredDraft>,
}

impl OthersWork {
    fn runs(&self) -> Vec<RunId> {
        let of_saves = self.saves.iter().map(|(_, ticket)| ticket.attempt.run);
        of_saves.chain(self.drafts.iter().flat_map(StoredDraft::runs)).collect()
    }
}

/// A run's last signs of life, and for how long it has been watched without a new one.
#[derive(Clone)]
pub(super) struct Silence {
    signs: Vec<String>,
    length: Duration,
}

impl Folder {
    /// As [`Self::sweep`], in the background, for a job that uses `file`.
    pub fn sweep_soon(&self, file: &FileName) {
        let folder = self.clone();
        let is_stored = file.draft_owner().is_none() && file_path(file).is_ok();
        let own = is_stored.then(|| Work::of(file));
        self.in_background(async move {
            // Its hint may have been lost. If anything is wrong with the file, the job's call says so.
            if let Some(own) = own {
                folder.sweep_work(&own).await.ok();
            }
            folder.sweep().await
        });
    }

    /// Frees some of what dead jobs have left, and notes which runs look dead.
    pub async fn sweep(&self) -> Result<(), SheafError> {
        self.sweep_hinted().await?;
        for name in self.some_of(OLD_WORK_DIR).await? {
            tolerate_in_work(self.sweep_work(&Work::of_earlier_version(&name)).await)?;
        }
        for name in self.some_of(DRAFTS_DIR).await? {
            // A record that cannot be read must not keep the rest from being swept.
            self.sweep_draft(&name).await.ok();
        }
        tolerate(self.sweep_runs().await)?;
        self.remove_job_files(|_| false).await;
        self.refill_reserve().await;
        Ok(())
    }

    /// Only the runs that may be alive count toward the limit, or dead ones could pile up faster than
    /// they are found.
    async fn sweep_runs(&self) -> Result<(), SheafError> {
        let mut alive = 0;
        for run in self.shuffled(RUNS_DIR).await?.iter().filter_map(|name| parse_run(name)) {
            match self.liveness(run, timeouts::FOLDER_IDLE_RUN).await? {
                // It may be another user's.
                Some(Liveness::Dead) => _ = self.forget_run(run).await,
                // A run whose empty directory was tidied away makes it again.
                Some(Liveness::Suspect) | None => {}
                Some(Liveness::MayBeAlive) => alive += 1,
            }
            if alive == MOST_VISITED {
                break;
            }
        }
        Ok(())
    }

    /// The names in `dir`, from a random one on.
    async fn shuffled(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        let mut names = self.list(dir).await?;
        names.sort();
        let start = self.host.random() as usize % names.len().max(1);
        names.rotate_left(start);
        Ok(names)
    }

    async fn some_of(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        let mut names = self.shuffled(dir).await?;
        names.truncate(MOST_VISITED);
        Ok(names)
    }

    /// Only the hints that stay count toward the limit, or a model that gives each file a new name would
    /// pile them up faster than they are found.
    async fn sweep_hinted(&self) -> Result<(), SheafError> {
        let mut search = Search::new(self);
        let mut staying = 0;
        for names in self.shuffled(CHANGING_DIR).await?.chunks(MOST_VISITED) {
            for (name, hinted) in names.iter().zip(search.follow(names).await?) {
                let is_removed = tolerate_in_work(self.sweep_by_hint(name, hinted).await)?;
                staying += usize::from(!is_removed);
            }
            if staying >= MOST_VISITED {
                break;
            }
        }
        Ok(())
    }

    /// Says whether the hint of this `name` was needless, and has been removed.
    async fn sweep_by_hint(&self, name: &str, hinted: Hinted) -> Result<bool, SheafError> {
        match hinted {
            Hinted::File(file) => {
                self.sweep_work(&Work::of(&file)).await?;
                self.checkpoints(&file)?.drop_needless_hint().await
            }
            // If its file has been made anew just now, the next change to that leaves another.
            Hinted::Nothing => {
                Ok(self.files.remove(&format!("{CHANGING_DIR}/{name}")).await.is_ok())
            }
            Hinted::Closed | Hinted::Unread => Ok(false),
        }
    }

    /// Frees what dead jobs have left in `work`.
    pub(super) async fn sweep_work(&self, work: &Work) -> Result<(), SheafError> {
        let dir = &work.dir;
        let is_dead = async |ticket: Ticket| {
            let run = ticket.attempt.run;
            Ok::<_, SheafError>(
                work.may_judge(ticket) && self.is_dead(run, timeouts::FOLDER_SAVE_SILENCE).await?,
            )
        };
        let abort_if_dead = async |ticket| match is_dead(ticket).await? {
            true => self.abort_silent(work, ticket, "for twenty minutes").await,
            false => Ok(()),
        };
        // The saves are listed first: one that begins later has shown life by then. A job whose client
        // was failing may have left dozens, and a short job must get through them before it ends.
        let Some(names) = self.list_if_present(dir).await? else { return Ok(()) };
        for_all(Vec::from_iter(prepared_tickets(&names)), abort_if_dead).await?;
        if let Some(holder) = self.holder_in(dir).await?
            && is_dead(holder).await?
        {
            self.overtake_in(work, holder, ended_in_silence(holder, "for twenty minutes")).await?;
        }
        if names.iter().any(|name| name == DRAFTS) {
            // A record that cannot be read must not keep the rest from being freed.
            self.sweep_drafts_in(work).await.ok();
        }
        self.clear_out(work).await?;
        self.remove_if_idle(dir).await;
        Ok(())
    }

    /// Aborts a save. No result is recorded unless that is known to be a failure, which takes the
    /// sight of its directory in the trash: it may have committed instead.
    async fn abort_silent(
        &self,
        work: &Work,
        ticket: Ticket,
        when: &str,
    ) -> Result<(), SheafError> {
        let dir = &work.dir;
        if !work.is_original(ticket) {
            return self.abort_in(dir, ticket).await;
        }
        let failure = Verdict::Decided(Err(ended_in_silence(ticket, when)));
        self.explain_abort_in(dir, ticket, &failure).await?;
        self.abort_in(dir, ticket).await?;
        if self.is_aborted_in(dir, ticket).await? {
            self.record_result(ticket, failure).await.ok();
        }
        Ok(())
    }

    /// Whether `run` has been silent for `slack`, twice over. The first time, that is noted.
    pub(super) async fn is_dead(&self, run: RunId, slack: Duration) -> Result<bool, SheafError> {
        Ok(self.liveness(run, slack).await?.is_none_or(|it| it == Liveness::Dead))
    }

    /// Gives nothing if the run has no directory.
    async fn liveness(&self, run: RunId, slack: Duration) -> Result<Option<Liveness>, SheafError> {
        let dir = run_dir(run);
        let Some(names) = self.list_if_present(&dir).await? else { return Ok(None) };
        let today = self.host.date();
        let signs = signs_of_life(&names, slack);
        // A run that is only just beginning makes its directory again.
        if names.is_empty() && self.files.remove_dir(&dir).await.is_ok() {
            return Ok(Some(Liveness::Suspect));
        }
        if signs.is_empty() {
            // The run has only just begun, or its date has been purged. If it counted as having the
            // earliest, one wrong clock could end it.
            self.write_token(&self.new_sign_of_life(run), b"\n".into()).await.ok();
            return Ok(Some(Liveness::Suspect));
        }
        let mut liveliest = Liveness::Dead;
        for seen in signs {
            let liveness = seen.liveness(today, slack);
            if liveness == Liveness::Suspect {
                let path = format!("{dir}/{SUSPECTED}{}-{today}", seen.date);
                self.write_token(&path, b"\n".into()).await.ok();
            }
            liveliest = liveliest.min(liveness);
        }
        Ok(Some(liveliest))
    }

    /// Whether an image of `bytes` would not fit, and other jobs have left something of `file` that may be freed.
    pub async fn is_cramped_by_leftovers(&self, file: &FileName, bytes: u64) -> bool {
        if self.files.free_bytes().await.is_none_or(|free| free >= bytes) {
            return false;
        }
        let work = Work::of(file).dir;
        let names = self.list(&work).await.unwrap_or_default();
        prepared_tickets(&names).next().is_some()
            || names.iter().any(|name| name.starts_with(TRASH))
            || self.holder_in(&work).await.is_ok_and(|holder| holder.is_some())
    }

    /// If other runs' saves leave `file` no room for so many `bytes`, watches those runs for a `lease`. This
    /// changes nothing, but a save that comes to need their room has so much less to wait.
    pub async fn watch_leftovers(&self, own: RunId, file: &FileName, bytes: u64, lease: Duration) {
        if self.is_cramped_by_leftovers(file, bytes).await {
            let names = self.list(&Work::of(file).dir).await.unwrap_or_default();
            let runs = prepared_tickets(&names).map(|ticket| ticket.attempt.run);
            self.silent_during(runs.filter(|run| *run != own).collect(), lease).await.ok();
        }
    }

    /// Deletes the trash of every file, and the drafts that have ended.
    pub async fn empty_all_trash(&self) -> Result<(), SheafError> {
        let empty = async |work: Work| self.empty_trash(&work.dir).await.or(Ok(()));
        for_all(self.all_work().await?, empty).await?;
        self.empty_draft_trash().await
    }

    /// The saves and the drafts of other runs than `own`.
    async fn work_of_others(&self, own: RunId) -> Result<OthersWork, SheafError> {
        let saves_in = async |work: Work| {
            let names = match self.list(&work.dir).await {
                // That file has been closed or moved, which must not keep the room of the others.
                Err(why) if why.status == Status::Denied || is_obstructed(&why) => Vec::new(),
                names => names?,
            };
            let mut tickets = Vec::from_iter(prepared_tickets(&names));
            // No change of this version ends such a turn, and it may hold checkpoints that have expired.
            if work.file.is_none() {
                tickets.extend(self.holder_in(&work.dir).await?);
            }
            tickets.retain(|ticket| ticket.attempt.run != own && work.may_judge(*ticket));
            Ok(Vec::from_iter(tickets.into_iter().map(|ticket| (work.clone(), ticket))))
        };
        let saves = for_all(self.all_work().await?, saves_in).await?.concat();
        let mut drafts = self.all_drafts().await?;
        drafts.retain(|draft| !draft.runs().contains(&own));
        Ok(OthersWork { saves, drafts })
    }

    /// Watches all other runs than `own` that take room, for a call that is waiting out one of them. It may come
    /// to need their room next, and must not then wait a second `lease`.
    pub(super) async fn watch_others(&self, own: RunId, lease: Duration) -> Result<(), SheafError> {
        self.silent_during(self.work_of_others(own).await?.runs(), lease).await.map(drop)
    }

    /// Watches the saves and drafts of other runs than `own`, until each run has shown life or has been silent
    /// for a `lease`, and aborts the latter. Only time in which the folder answers counts.
    pub async fn evict_silent(&self, own: RunId, lease: Duration) -> Result<(), SheafError> {
        let others = self.work_of_others(own).await?;
        let silent = self.silent_during(others.runs(), lease).await?;
        let OthersWork { saves, drafts } = others;
        if silent.is_empty() {
            return Ok(());
        }
        for (work, ticket) in saves.iter().filter(|(_, it)| silent.contains(&it.attempt.run)) {
            self.abort_silent(work, *ticket, "while its room was needed").await?;
            if work.file.is_none() {
                self.end_old_turn(&work.dir, *ticket).await?;
            }
        }
        end_silent(&drafts, &silent).await?;
        self.empty_all_trash().await
    }

    /// Ends the drafts of a removed `file` whose runs have all been silent for a `lease`.
    pub async fn evict_drafts_of(
        &self,
        file: &FileName,
        lease: Duration,
    ) -> Result<(), SheafError> {
        let mut suspects = Vec::new();
        for draft in self.all_drafts().await? {
            if draft.is_of(file).await? && self.are_dated_before(draft.runs(), lease).await? {
                suspects.push(draft);
            }
        }
        if suspects.is_empty() {
            return Ok(());
        }
        // A clock may be wrong. A live run renews its lease twice in this time.
        let runs = Vec::from_iter(suspects.iter().flat_map(StoredDraft::runs));
        let silent = self.silent_during(runs, lease / 3).await?;
        end_silent(&suspects, &silent).await?;
        self.finish_chores().await;
        // The drafts have kept the removal from doing this.
        self.files.remove_dir(&self.checkpoints(file)?.dir).await.ok();
        Ok(())
    }

    /// Whether none of the `runs` has a sign of life whose date is within `age` of today.
    async fn are_dated_before(&self, runs: Vec<RunId>, age: Duration) -> Result<bool, SheafError> {
        let today = self.host.date();
        for run in runs {
            let signs = signs_of_life(&self.last_signs(run).await?, age);
            if signs.iter().any(|seen| seen.date.abs_diff(today) <= age.as_secs()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Watches `runs` until each has shown life, or has been seen to be silent for all of `time`. Gives the latter.
    /// An earlier watch of this process counts, if a run has shown no life since.
    async fn silent_during(
        &self,
        runs: Vec<RunId>,
        time: Duration,
    ) -> Result<BTreeSet<RunId>, SheafError> {
        /// Looks at each run during that time.
        const LOOKS: u32 = 30;
        let pause = time / LOOKS;
        let mut silent = BTreeMap::new();
        for run in runs {
            let signs = self.last_signs(run).await?;
            let earlier = self.silences.lock().get(&run).filter(|it| it.signs == signs).cloned();
            silent.insert(run, earlier.unwrap_or(Silence { signs, length: Duration::ZERO }));
        }
        while silent.values().any(|silence| silence.length < pause * LOOKS) {
            self.host.sleep(pause).await;
            for (run, Silence { signs, length }) in std::mem::take(&mut silent) {
                if self.last_signs(run).await? == signs {
                    silent.insert(run, Silence { signs, length: length + pause });
                }
            }
            self.silences.lock().clone_from(&silent);
        }
        Ok(silent.into_keys().collect())
    }

    pub(super) async fn last_signs(&self, run: RunId) -> Result<Vec<String>, SheafError> {
        let mut names = self.list(&run_dir(run)).await?;
        names.retain(|name| name.starts_with(ALIVE));
        names.sort();
        Ok(names)
    }
}
