//! `sheaf verify`.

use anyhow::{Result, bail, ensure};
use serde_json::json;
use sheaf_coordinator::VerifyReport;
use sheaf_core::{FileName, Status};
use sheaf_local::options::LocationOption;

use crate::files::file_name;
use crate::output::Output;
use crate::show::{self, Size};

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
    location: LocationOption,
    #[command(flatten)]
    output: Output,
}

impl Verify {
    pub fn run(mut self) -> Result<()> {
        let client = self.location.connect()?;
        self.file = client.stored_name(&self.file)?;
        let bar = show::bar("Verifying", 0);
        let progress = move |done, total| {
            bar.set_length(total);
            bar.set_position(done);
        };
        let verdicts = client.runtime.block_on(client.store.verify(&self.file, progress))?;
        let flat_file = verdicts.last().and_then(|newest| newest.flat_file.as_ref());
        let intact = verdicts.iter().all(VerifyReport::is_intact) && flat_file.is_none();
        let table = show::table(["CHECKPOINT", "STORED", "FINDING"], verdicts.iter().map(row));
        let findings = json!({ "file": self.file, "intact": intact, "checkpoints": verdicts });
        self.output.print(&findings, table)?;
        if let Some(flaw) = flat_file {
            bail!("the checkpoints of {} are whole, but {}", self.file, flaw.message);
        }
        ensure!(intact, "{} {}", self.file, summary(&verdicts));
        Ok(())
    }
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
