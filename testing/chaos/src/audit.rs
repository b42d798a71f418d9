//! What no rank can see, asked of the cluster itself.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use sheaf_coordinator::{Context, StoreClient, VerifyReport};
use sheaf_core::folder::{DESCRIPTION, Description, object_path, parse_object};
use sheaf_core::message::server::{Inventory, Scrub, ServerError, Write};
use sheaf_core::records::Purpose;
use sheaf_core::{AttemptId, Boot, Call, Checkpoint, Epoch, FileName, ObjectId, RunId, ServerId};
use sheaf_format::folder::from_file;
use sheaf_local::options::ClusterOption;
use sheaf_local::{CommandClient, Process, Role, limits};
use sheaf_net::os::{Runtime, Site};
use sheaf_store::{Reader, SegmentReader};

use crate::record::{Event, Promise, Recorder, now};

/// This is only there so that what would hang fails instead.
const TIMEOUT: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(100);
const PROBE: &str = "fence probe";
const FENCED: Epoch = Epoch(1);
const SUCCESSOR: Epoch = Epoch(2);

/// Wait for an idle cluster to be whole and tidy, verify it, try its fences, and record the findings
///
/// Fails if it finds a promise broken.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  sheaf chaos audit --records out
  sheaf chaos audit --records out --gone 3,5")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The folder for the record
    #[arg(long, value_name = "DIR")]
    records: PathBuf,
    /// Servers that were destroyed for good. The others must answer, and make up for them
    #[arg(long, value_name = "SERVERS", value_delimiter = ',')]
    gone: Vec<u16>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        crate::invariants::record_in(self.records.clone());
        let recorder = Recorder::create(&self.records, &format!("audit-{:.0}", now()))?;
        let mut auditor = Auditor::new(self.cluster.load()?, recorder)?;
        self.gone.iter().try_for_each(|id| auditor.leave_out(ServerId(*id)))?;
        auditor.recorder.count("writes refused as fenced", auditor.fenced_writes())?;
        let audited = auditor.try_fences(|| Ok(())).and_then(|()| auditor.final_audit());
        let violation = audited.as_ref().err().and_then(|error| error.downcast_ref()).cloned();
        violation.map_or(Ok(()), |violation| auditor.recorder.note(Event::Found(violation)))?;
        audited
    }
}

/// Waits for something on which `promise` depends.
pub fn eventually(promise: Promise, what: &str, mut holds: impl FnMut() -> bool) -> Result<()> {
    let started = Instant::now();
    while !holds() {
        ensure!(
            started.elapsed() < TIMEOUT,
            promise.broken(format!("waited in vain until {what}"))
        );
        thread::sleep(POLL);
    }
    Ok(())
}

pub struct Auditor {
    pub recorder: Recorder,
    site: Site,
    context: Context,
    store: StoreClient,
    /// The servers that must answer.
    servers: BTreeSet<ServerId>,
    /// The refused writes of each boot of a server, as last seen.
    fenced_writes: Mutex<BTreeMap<Boot, u64>>,
    peaks: Mutex<BTreeMap<Process, u64>>,
    runtime: Runtime,
}

impl Auditor {
    pub fn new(site: Site, recorder: Recorder) -> Result<Self> {
        let CommandClient { site, ledger, store, runtime } = CommandClient::new(site, 2)?;
        let context = Context::new(&runtime.host(), site.cluster.clone(), ledger);
        let servers = site.cluster.servers.iter().map(|server| server.id).collect();
        let (fenced_writes, peaks) = Default::default();
        Ok(Self { recorder, site, context, store, servers, fenced_writes, peaks, runtime })
    }

    /// Leaves a server out of the audit. Fails if it answers, since only a destroyed server may be
    /// left out.
    fn leave_out(&mut self, server: ServerId) -> Result<()> {
        ensure!(self.servers.remove(&server), "there is no server {server} to be gone");
        let is_silent = self.identify(Role::Server.number(server.0)).is_none();
        ensure!(is_silent, "server {server} is not gone: it answers");
        self.recorder.count("servers gone for good at the audit", 1)
    }

    /// The process's peak resident size, if it answers.
    fn identify(&self, process: Process) -> Option<u64> {
        Some(self.runtime.block_on(process.identify(&self.context.host, &self.site))?.peak_memory)
    }

    pub fn await_answer(&self, process: Process) -> Result<()> {
        eventually(Promise::Progress, &format!("{process} answered"), || {
            self.identify(process).is_some()
        })
    }

    /// Records a process's peak resident size, if it has a limit and the peak is a new one.
    pub fn note_memory(&self, process: Process, bytes: u64) -> Result<()> {
        let Some(limit) = limits::of_process(process, &self.site.cluster) else { return Ok(()) };
        if bytes <= *self.peaks.lock().entry(process).or_default() {
            return Ok(());
        }
        self.peaks.lock().insert(process, bytes);
        self.recorder.note(Event::Peak { role: process.role.to_string(), bytes, limit })
    }

    /// How many writes the servers have refused as fenced, in all their boots that the auditor has
    /// seen.
    pub fn fenced_writes(&self) -> u64 {
        let healths = self.runtime.block_on(self.context.servers.health());
        let mut counts = self.fenced_writes.lock();
        counts.extend(healths.values().map(|health| (health.boot, health.counters.fenced_writes)));
        counts.values().sum()
    }

    /// The sum of the files' newest numbers.
    pub fn progress(&self) -> u64 {
        let files = self.runtime.block_on(self.store.files()).unwrap_or_default();
        files.values().map(|file| file.highest_number().0).sum()
    }

    /// Has a server read all that it holds, as its own scrub would within a day.
    pub fn scrub(&self, server: ServerId) -> Result<()> {
        eventually(Promise::Durable, &format!("server {server} was scrubbed"), || {
            let request =
                |objects| self.runtime.block_on(self.context.servers.ask(server, Scrub(objects)));
            self.inventory(server).and_then(request).is_some()
        })
    }

    /// Waits until a disk that has been lost no longer matters to anyone.
    pub fn await_redundancy(&self) -> Result<()> {
        // An attempt may yet commit what the disk had confirmed, or read by an unrepaired manifest.
        self.outlast_attempts()?;
        eventually(Promise::Durable, "no byte was degraded", || {
            self.runtime.block_on(self.store.degraded_bytes()) == Ok(0)
        })?;
        self.outlast_attempts()
    }

    fn outlast_attempts(&self) -> Result<()> {
        let mut awaited = None::<BTreeSet<_>>;
        eventually(Promise::Progress, "the open attempts were over", || {
            let Ok(open) = self.runtime.block_on(self.context.ledger.open_attempts()) else {
                return false;
            };
            let open = open.iter().map(|open| open.id).collect();
            awaited = Some(awaited.as_ref().unwrap_or(&open) & &open);
            awaited.as_ref().is_some_and(BTreeSet::is_empty)
        })
    }

    /// Plays an aggregator that is replaced, and that goes on writing before and after `interlude`.
    pub fn try_fences(&self, interlude: impl FnOnce() -> Result<()>) -> Result<()> {
        let Context { host, ledger, servers, .. } = &self.context;
        let attempt = AttemptId { run: RunId(host.random()), call: Call(1) };
        self.runtime.block_on(async {
            ledger.retry_forever(|| ledger.start_run(PROBE, attempt.run, None)).await;
            let (file, purpose) = (FileName::new(PROBE)?, Purpose::Save(Checkpoint(1)));
            ledger.open(attempt, &file, purpose, TIMEOUT).await
        })?;
        let write = |epoch, serial| self.write_everywhere(ObjectId { attempt, epoch, serial });
        let challenge = |serial| {
            let (stale, fresh) = (write(FENCED, serial)?, write(SUCCESSOR, serial)?);
            let how = format!(
                "servers {stale:?} took a fenced epoch's write, and {fresh:?} its successor's"
            );
            ensure!(
                stale.is_empty() && fresh.len() == self.servers.len(),
                Promise::Fenced.broken(how)
            );
            self.recorder.count("fenced writes tried on purpose, and refused", fresh.len() as u64)
        };
        write(FENCED, 0)?;
        self.runtime.block_on(async {
            ledger.renew(attempt, &[FENCED].into()).await;
            servers.fence(attempt, [FENCED].into()).await;
        });
        let tried = challenge(1).and_then(|()| interlude()).and_then(|()| challenge(2));
        self.runtime.block_on(ledger.retry_forever(|| ledger.forget_run(PROBE, attempt.run)));
        tried
    }

    /// The servers that take a write to `object`. The others have said that it is fenced.
    fn write_everywhere(&self, object: ObjectId) -> Result<Vec<ServerId>> {
        let mut takers = Vec::new();
        for &id in &self.servers {
            let (peer, write) =
                (self.context.servers.peer(id)?, Write { object, offset: 0, client: 0 });
            eventually(Promise::Progress, &format!("server {id} judged a write"), || {
                let reply = self.runtime.block_on(peer.exchange(&write, vec![PROBE.into()]));
                takers.extend(matches!(reply, Ok((Ok(_), _))).then_some(id));
                matches!(reply, Ok((Ok(_) | Err(ServerError::Fenced), _)))
            })?;
        }
        Ok(takers)
    }

    /// Checks a cluster that has no job and no fault left: all is redundant and intact, and nothing
    /// else is stored.
    pub fn final_audit(&self) -> Result<()> {
        for process in Process::all(&self.site.cluster) {
            self.note_memory(process, self.identify(process).unwrap_or(0))?;
        }
        self.await_redundancy()?;
        self.recorder
            .count("checkpoints verified at the end", self.verify(VerifyReport::is_intact)?)?;
        eventually(Promise::Progress, "all leftovers were reclaimed", || {
            self.leftovers() == Some(0)
        })
    }

    /// Verifies every kept checkpoint, each of which must be `good`, and says how many there are.
    pub fn verify(&self, good: fn(&VerifyReport) -> bool) -> Result<u64> {
        let mut count = 0;
        for file in self.runtime.block_on(self.store.files())?.keys() {
            for verdict in self.runtime.block_on(self.store.verify(file, |_, _| {}))? {
                ensure!(good(&verdict), Promise::Durable.broken(format!("{file}: {verdict:?}")));
                count += 1;
            }
        }
        Ok(count)
    }

    /// In a folder, how many attempts have files that no checkpoint names: in a directory that is
    /// prepared, trash or in a turn, or among the files of a checkpoint. No save may be open.
    pub fn stray_attempts(&self) -> Option<usize> {
        let mut named = BTreeSet::new();
        for file in self.runtime.block_on(self.store.files()).ok()?.values() {
            for kept in &file.checkpoints {
                let dir = &kept.root.dir;
                let bytes = fs::read(self.site.path.join(dir).join(DESCRIPTION)).ok()?;
                let objects = from_file::<Description>(&bytes).ok()?.objects;
                let paths = objects.into_keys().map(|object| object_path(dir, object));
                named.extend(paths.map(|path| self.site.path.join(path)));
            }
        }
        let mut strays = BTreeSet::new();
        let mut unvisited = vec![self.site.path.clone()];
        while let Some(path) = unvisited.pop() {
            if path.is_dir() {
                unvisited.extend(fs::read_dir(&path).ok()?.flatten().map(|entry| entry.path()));
            } else if !named.contains(&path) {
                let object = path.file_name()?.to_str().and_then(parse_object);
                strays.extend(object.map(|object| object.attempt));
            }
        }
        Some(strays.len())
    }

    /// How many stored objects no kept checkpoint names.
    fn leftovers(&self) -> Option<usize> {
        let mut stored = BTreeSet::new();
        for &server in &self.servers {
            stored.extend(self.inventory(server)?.into_iter().map(|object| (server, object)));
        }
        let reader = Reader::new(&self.context.servers, Default::default());
        for kept in self
            .runtime
            .block_on(self.store.files())
            .ok()?
            .values()
            .flat_map(|file| &file.checkpoints)
        {
            let parts = self.runtime.block_on(reader.manifest(&kept.root)).ok()?.parts();
            for part in parts.iter().chain(&kept.root.parts) {
                stored.remove(&(part.server, part.object));
            }
        }
        Some(stored.len())
    }

    fn inventory(&self, server: ServerId) -> Option<Vec<ObjectId>> {
        let mut objects = Vec::new();
        loop {
            let request = Inventory { attempts: Vec::new(), after: objects.last().copied() };
            match self.runtime.block_on(self.context.servers.ask(server, request))?.ok()? {
                batch if batch.is_empty() => return Some(objects),
                batch => objects.extend(batch),
            }
        }
    }
}
