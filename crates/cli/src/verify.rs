//! `sheaf verify`.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use sheaf_coordinator::{Share, VerifyReport};
use sheaf_core::{FileName, Status};
use sheaf_local::CommandClient;

use crate::files::file_name;
use crate::shared::{Crew, SharedOptions, Subject, needs_written_hold};
use crate::show::{self, Size};

/// How often ranks start again, if saves or repairs have made them verify different things.
const TRIES: u32 = 4;

/// Read all that a file's checkpoints hold, redundancy too, against its checksums
///
/// Fails if anything is damaged or out of reach, even if parity makes up for it. Repair of what it
/// finds starts by itself.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sheaf verify ocean")]
pub struct Verify {
    /// The file
    #[arg(value_parser = file_name)]
    file: FileName,
    #[command(flatten)]
    shared: SharedOptions,
}

impl Verify {
    pub fn run(mut self) -> Result<()> {
        let client = self.shared.location.connect()?;
        self.file = client.stored_name(&self.file)?;
        let subject = Subject::of([&client]);
        self.shared.crew.run(client.site.location(), subject, Some(Path::new(".")), |crew| {
            for _ in 0..TRIES {
                if let Some(verdicts) = self.verify(crew, &client)? {
                    return self.judge(crew, &verdicts);
                }
            }
            bail!("{} keeps changing while the ranks verify it", self.file)
        })
    }

    fn verify(&self, crew: &mut Crew, client: &CommandClient) -> Result<Option<Vec<VerifyReport>>> {
        let CommandClient { runtime, store, site, .. } = client;
        let (ranks, share) = (crew.size(), Share { rank: crew.rank(), others: crew.size() - 1 });
        let holds = crew.on_first("Verifying", || {
            // Whatever is wrong with the file, verifying it says.
            let file =
                site.cluster.folder.and_then(|_| client.file(&self.file).ok()).unwrap_or_default();
            file.checkpoints.last().inspect(|it| show::remark_on_origin(client, &self.file, it));
            let long = file.checkpoints.iter().filter(|kept| needs_written_hold(kept, ranks));
            Ok(Vec::from_iter(long.filter_map(|kept| runtime.block_on(store.hold_in_folder(kept)))))
        })?;
        let verified = crew.work("Verifying", |progress| {
            let note = |done, total| {
                progress.done.store(done, Relaxed);
                progress.total.store(total, Relaxed);
            };
            Ok(runtime.block_on(store.verifying(share).verify(&self.file, note))?)
        });
        holds.into_iter().flatten().for_each(|hold| runtime.block_on(hold.release()));
        match ranks {
            1 => verified.map(Some),
            _ => add_up(crew, &verified?),
        }
    }

    fn judge(&self, crew: &Crew, verdicts: &[VerifyReport]) -> Result<()> {
        let flat_file = verdicts.last().and_then(|newest| newest.flat_file.as_ref());
        let intact = verdicts.iter().all(VerifyReport::is_intact) && flat_file.is_none();
        let table = show::table(["CHECKPOINT", "STORED", "FINDING"], verdicts.iter().map(row));
        let findings = json!({ "file": self.file, "intact": intact, "checkpoints": verdicts });
        crew.print(&self.shared.output, &findings, table)?;
        if let Some(flaw) = flat_file {
            bail!("the checkpoints of {} are whole, but {}", self.file, flaw.message);
        }
        ensure!(intact, "{} {}", self.file, summary(verdicts));
        Ok(())
    }
}

/// What all ranks have found of the checkpoints that all have met, unless they have met different ones under
/// one number. A checkpoint that only some have met has expired meanwhile, or is newer than the command.
fn add_up(crew: &mut Crew, own: &[VerifyReport]) -> Result<Option<Vec<VerifyReport>>> {
    let listed = own.iter().map(|it| (it.checkpoint, it.version, it.flat_file.clone()));
    let listed = crew.lead("Verifying", || Ok(Vec::from_iter(listed)))?;
    let (mut reports, ranks) = (Vec::new(), u128::from(crew.size()));
    for (checkpoint, version, flat_file) in listed {
        let own = own.iter().find(|it| it.checkpoint == checkpoint);
        let counts = |it: &VerifyReport| {
            [1, (it.version == version).into(), it.stored_bytes, it.damaged_bytes]
        };
        let mut counts = own.map(counts).unwrap_or_default().map(u128::from);
        crew.add_up(&mut counts)?;
        let [met, alike, stored, damaged] = counts;
        let Some(own) = own.filter(|_| met == ranks) else { continue };
        if alike < ranks {
            return Ok(None);
        }
        // Damage counts before a failure to read.
        let error = own.unreadable.clone().map(|it| ((it.status != Status::Corrupt).into(), it));
        let unreadable = crew.least(&[error])?.remove(0).map(|(_, error)| error);
        let (stored_bytes, damaged_bytes) = (stored as u64, damaged as u64);
        let mut all = VerifyReport {
            checkpoint,
            stored_bytes,
            damaged_bytes,
            unreadable,
            flat_file,
            ..VerifyReport::default()
        };
        loop {
            let next =
                own.damaged_servers.difference(&all.damaged_servers).next().map(|id| (0, *id));
            let Some((_, server)) = crew.least(&[next])?.remove(0) else { break };
            all.damaged_servers.insert(server);
        }
        reports.push(all);
    }
    Ok((!reports.is_empty()).then_some(reports))
}

fn row(verdict: &VerifyReport) -> [String; 3] {
    let servers: Vec<_> = verdict.damaged_servers.iter().map(ToString::to_string).collect();
    let finding = match &verdict.unreadable {
        Some(reason) => format!("unreadable: {reason}"),
        None if servers.is_empty() => "intact".to_owned(),
        None => {
            let (bad, servers) = (Size(verdict.damaged_bytes), servers.join(", "));
            format!("readable, but {bad} is damaged or out of reach, on server {servers}")
        }
    };
    [verdict.checkpoint.to_string(), Size(verdict.stored_bytes).to_string(), finding]
}

/// What is wrong with a file that is not intact, from its checkpoints' `verdicts`, the oldest first.
///
/// Only `CORRUPT` is damage. A checkpoint with any other error may be whole, so no older one is
/// named as the newest that is: whoever went back to that would remove a good checkpoint.
fn summary(verdicts: &[VerifyReport]) -> String {
    let is_damaged = |verdict: &VerifyReport| {
        verdict.unreadable.as_ref().is_some_and(|error| error.status == Status::Corrupt)
    };
    let not_checked = |verdict: &VerifyReport| {
        let error = verdict.unreadable.as_ref()?;
        Some(format!("checkpoint {} could not be checked: {error}", verdict.checkpoint))
    };
    if !verdicts.iter().any(is_damaged) {
        return match verdicts.iter().rev().find_map(not_checked) {
            Some(why) => format!("may be whole, but {why}"),
            None => "can be read, but lacks some of its redundancy".to_owned(),
        };
    }
    let Some(newest) = verdicts.iter().rfind(|verdict| !is_damaged(verdict)) else {
        return "is damaged: none of its checkpoints is whole".to_owned();
    };
    match not_checked(newest) {
        Some(why) => format!("has a damaged checkpoint, and {why}"),
        None => format!("is damaged: the newest checkpoint that is whole is {}", newest.checkpoint),
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::Checkpoint;
    use sheaf_core::Status::{Corrupt, Denied, Unavailable};

    use super::*;

    fn summary_of(errors: &[Option<Status>]) -> String {
        let verdict = |(number, error): (u64, &Option<Status>)| VerifyReport {
            checkpoint: Checkpoint(number),
            unreadable: error.map(|status| status.because("why")),
            ..VerifyReport::default()
        };
        summary(&Vec::from_iter((1..).zip(errors).map(verdict)))
    }

    #[test]
    fn only_corruption_is_called_damage() {
        assert_eq!(summary_of(&[None]), "can be read, but lacks some of its redundancy");
        assert_eq!(
            summary_of(&[None, Some(Denied)]),
            "may be whole, but checkpoint 2 could not be checked: why"
        );
        assert_eq!(summary_of(&[Some(Corrupt)]), "is damaged: none of its checkpoints is whole");
    }

    #[test]
    fn a_checkpoint_is_the_newest_whole_one_only_if_all_above_it_are_damaged() {
        assert_eq!(
            summary_of(&[Some(Unavailable), None, Some(Corrupt)]),
            "is damaged: the newest checkpoint that is whole is 2"
        );
        assert_eq!(
            summary_of(&[None, Some(Unavailable), Some(Corrupt)]),
            "has a damaged checkpoint, and checkpoint 2 could not be checked: why"
        );
    }
}
