//! `sheaf check`: whether a folder has what Sheaf needs, and how fast it is.
//!
//! All is done in a directory of its own within the folder, which is also the store in which the ranks meet.

mod mount;
mod probes;
mod saves;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, process, thread};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use sheaf::{Format, Location};
use sheaf_core::digest::Digest;
use sheaf_net::os::variables::environment;

use self::saves::Speed;
use crate::output::Output;
use crate::shared::{Crew, CrewOption};
use crate::show;
use crate::undertaker::Undertaker;

/// The answer comes within a minute, even if the folder gives none.
const TIME_LIMIT: Duration = Duration::from_secs(55);
/// The ranks of a launch start together. If they do not meet, the folder or the network is the cause.
const LATENESS: Duration = Duration::from_secs(20);

/// Try whether a folder has what Sheaf needs, and how fast it is
///
/// Run it on a few nodes, as you would a model. It takes less than a minute, says what to change, and
/// leaves nothing behind. It exits with 1 if checkpoints would not be safe there.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf check /scratch/me
  srun -N 4 --ntasks-per-node 8 sheaf check /scratch/me")]
pub struct Args {
    /// The folder
    dir: PathBuf,
    #[command(flatten)]
    crew: CrewOption,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// Sheaf works, and could work better.
    Advice,
    Failed,
}

#[derive(Serialize)]
struct Finding {
    what: &'static str,
    verdict: Verdict,
    /// What was found, and what to change.
    detail: String,
}

impl Finding {
    /// The finding of a check that gives this `verdict` if it has a `problem`.
    fn new(what: &'static str, verdict: Verdict, problem: Option<String>) -> Self {
        let verdict = if problem.is_some() { verdict } else { Verdict::Ok };
        Self { what, verdict, detail: problem.unwrap_or_default() }
    }
}

#[derive(Default, Serialize)]
struct Checked {
    dir: String,
    usable: bool,
    file_system: String,
    nodes: u32,
    ranks: u32,
    findings: Vec<Finding>,
    speeds: Vec<Speed>,
}

impl fmt::Display for Checked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dir, usable, file_system, nodes, ranks, findings, speeds } = self;
        writeln!(formatter, "{dir} is on {file_system}. Nodes: {nodes}. Ranks: {ranks}.\n")?;
        for Finding { what, verdict, detail } in findings {
            match verdict {
                Verdict::Ok => writeln!(formatter, "ok      {what}"),
                Verdict::Advice => writeln!(formatter, "advice  {what}: {detail}"),
                Verdict::Failed => writeln!(formatter, "FAILED  {what}: {detail}"),
            }?;
        }
        if !speeds.is_empty() {
            writeln!(
                formatter,
                "\n{}",
                show::table(Speed::HEADING, speeds.iter().map(Speed::cells))
            )?;
        }
        write!(
            formatter,
            "\nSheaf {} keep checkpoints here.",
            if *usable { "can" } else { "cannot" }
        )
    }
}

/// Says that the folder has not answered, if the check outlives its time limit.
#[derive(Clone)]
struct Watch(Arc<Mutex<&'static str>>);

impl Watch {
    fn start() -> Result<Self> {
        let watch = Self(Arc::new(Mutex::new("finding the folder")));
        let step = watch.0.clone();
        thread::Builder::new().spawn(move || {
            thread::sleep(TIME_LIMIT);
            let step = *step.lock();
            show::remark(format_args!("the folder hangs, or is too slow: the check has been at {step} until its time ran out"));
            process::exit(1);
        })?;
        Ok(watch)
    }

    fn begin(&self, step: &'static str) {
        *self.0.lock() = step;
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (watch, dir) = (Watch::start()?, std::path::absolute(&self.dir)?);
        let mut settings = self.crew.settings(store_at(&dir, Format::Segments)?);
        let scratch =
            dir.join(format!("sheaf-check-{}", Digest::of_bytes(settings.job.as_bytes())));
        let unusable = || format!("cannot use {} on node {}", dir.display(), settings.node);
        ensure!(
            fs::metadata(&dir).with_context(unusable)?.is_dir(),
            "{}: it is no directory",
            unusable()
        );
        fs::create_dir_all(&scratch).with_context(unusable)?;
        let undertaker = (settings.rank.0 == 0).then(|| Undertaker::of(&scratch));
        settings.location = store_at(&scratch, Format::Segments)?;
        settings.lateness = settings.lateness.min(LATENESS);
        watch.begin("the join");
        let work = |crew: &mut Crew| {
            let checked = check(crew, &watch, &dir, &scratch)?;
            crew.print(&self.output, &checked, &checked)?;
            let failed = checked.findings.iter().filter(|it| it.verdict == Verdict::Failed);
            let failed = Vec::from_iter(failed.map(|it| it.what));
            ensure!(
                checked.usable,
                "{} fails the check of {}",
                dir.display(),
                failed.join(", and of ")
            );
            Ok(())
        };
        let checked = Crew::of(settings, None).and_then(|crew| crew.carry_out(work));
        watch.begin("clearing up");
        // A node that does not share the folder has a directory of its own.
        if undertaker.is_some()
            || checked.as_ref().is_err_and(|error| !error.is::<crate::shared::Reported>())
        {
            fs::remove_dir_all(&scratch).ok();
        }
        checked
    }
}

/// The user's own settings for files have no say in what is tried.
fn store_at(dir: &Path, format: Format) -> Result<Location> {
    let variable = |name: &str| environment(name).filter(|_| name == "SHEAF_ENCRYPT");
    Ok(Location::folder(dir.to_owned(), &variable)?.with_options(|options| options.format = format))
}

fn check(crew: &mut Crew, watch: &Watch, dir: &Path, scratch: &Path) -> Result<Checked> {
    let mut checked =
        Checked { dir: dir.display().to_string(), ranks: crew.size(), ..Checked::default() };
    watch.begin("the mount");
    let nodes = probes::Nodes::of(crew)?;
    let mount = mount::Mount::of(scratch);
    (checked.nodes, checked.file_system) = (nodes.count, mount.kind.clone());
    let advice = probes::first_problem(crew, mount.advice())?;
    checked.findings.push(Finding::new("the mount", Verdict::Advice, advice));
    let lone = (nodes.count == 1)
        .then(|| "only one was tried. Run this under srun or mpiexec, on a few".into());
    checked.findings.push(Finding::new("several nodes", Verdict::Advice, lone));
    checked.findings.extend(probes::try_all(crew, watch, &scratch.join("probes"))?);
    if checked.findings.iter().all(|it| it.verdict != Verdict::Failed) {
        for (what, format) in
            [("saves in segments", Format::Segments), ("flat saves", Format::Flat)]
        {
            watch.begin(what);
            let timed = saves::time(crew, store_at(scratch, format)?, scratch, format, &nodes)?;
            checked.findings.push(Finding::new(
                what,
                Verdict::Failed,
                timed.as_ref().err().cloned(),
            ));
            checked.speeds.extend(timed);
        }
        checked.findings.push(Finding::new(
            "the speed",
            Verdict::Advice,
            saves::advice(&checked.speeds, &mount),
        ));
    }
    checked.usable = checked.findings.iter().all(|it| it.verdict != Verdict::Failed);
    Ok(checked)
}
