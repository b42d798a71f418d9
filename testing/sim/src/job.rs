//! Jobs: ranks that join, make their calls, tell the checks what they got, and leave.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use sheaf::{CallArguments, Domains, Member, RankMemory, Settings};
use sheaf_coordinator::Context;
use sheaf_core::arrays::{
    Arrangement, Array, Block, Contents, Declaration, Element, Inventory, Map, Metadata, Order,
};
use sheaf_core::encoded::Compression;
use sheaf_core::layout::Layout;
use sheaf_core::summary::Intent;
use sheaf_core::table::Overlaps;
use sheaf_core::{Checkpoint, MAX_FILE_SIZE, Outcome, Rank, SheafError, Status};
use sheaf_net::{Host, Watched};

use crate::Promise;
use crate::check::{Call, Loan, check_durability, check_promptness, note_repairs};
use crate::fault_log::{Assured, Effect, Ended, Span, Writer};
use crate::pattern::{
    Defect, File, Plan, Verb, add_header, add_overlaps, draw_layout, many_pieces, map_of,
};
use crate::times::{OUTCOME_AFTER_DEATH, SILENCE};
use crate::world::{Process, Site, Trigger, World};

/// How long ranks wait for a late one. The default of 10 minutes would only make more virtual time
/// pass.
const LATENESS: Duration = Duration::from_secs(60);

/// Where a job's calls come from.
pub enum Script {
    /// Calls on these files, each drawn when its time comes. The numbers are how many calls there
    /// are, and how many in eight are saves.
    Drawn(Vec<File>, usize, usize),
    /// These calls, on as many ranks as the first has, with two ranks on each node.
    Fixed(Vec<Plan>),
}

pub struct Job {
    world: Arc<World>,
    lane: usize,
    began: Duration,
    /// The node of each rank.
    nodes: Vec<usize>,
    domains: Domains,
    compression: Compression,
    script: Script,
    calls: Mutex<Vec<Arc<Call>>>,
    processes: Mutex<Vec<Arc<Process>>>,
    counts: Watched<RankCounts>,
    /// Whether its ranks are busy with work of their own, and so make no further call.
    is_computing: Watched<bool>,
}

#[derive(Default)]
struct RankCounts {
    joined: usize,
    refused: usize,
    /// The ranks that have returned from their last call, or died.
    returned: usize,
    ended: usize,
    first_death: Option<Duration>,
}

/// Counts a rank as ended, however it ends.
struct RankGuard {
    job: Arc<Job>,
    has_calls_left: bool,
}

impl RankGuard {
    async fn run(mut self, host: Host, rank: usize) {
        let member = self.job.run(host, rank).await;
        self.has_calls_left = false;
        self.job.counts.update(|counts| counts.returned += 1);
        OptionFuture::from(member.map(Member::leave)).await;
    }
}

impl Drop for RankGuard {
    fn drop(&mut self) {
        let death = self.has_calls_left.then(|| self.job.world.now());
        self.job.counts.update(|counts| {
            counts.ended += 1;
            counts.returned += usize::from(death.is_some());
            counts.first_death = counts.first_death.or(death);
        });
    }
}

impl Job {
    /// Starts a job. All jobs of a lane have the same name, and run on the same nodes.
    pub fn start(world: &Arc<World>, lane: usize, script: Script) -> Arc<Self> {
        let rng = &world.rng;
        let nodes = match &script {
            Script::Fixed(plans) => {
                let ranks = plans.first().map_or(1, |plan| plan.layout.len());
                (0..ranks).map(|rank| rank / 2).collect()
            }
            Script::Drawn(..) if world.has_large_shares() => {
                rng.pick(&[&[0, 0][..], &[0, 0, 0], &[0, 0, 1], &[0, 1, 0, 1]]).to_vec()
            }
            Script::Drawn(..) if world.has_many_nodes() => {
                let nodes = rng.pick(&[3, 4, 5, 7, 10]);
                (0..nodes + rng.below(3)).map(|rank| rank % nodes).collect()
            }
            Script::Drawn(..) if rng.one_in(150) => {
                world.count("trees of two levels");
                (0..36).collect()
            }
            Script::Drawn(..) => {
                let nodes = 1 + rng.below(4);
                (0..=rng.below(8)).map(|_| rng.below(nodes)).collect()
            }
        };
        let (calls, processes, counts, is_computing) = Default::default();
        let (began, domains) = (
            world.now(),
            rng.pick(&[
                Domains::Contiguous,
                Domains::Local,
                Domains::Exchange,
                Domains::Gather,
                Domains::Gather,
            ]),
        );
        let domains = if world.has_large_shares() { Domains::Local } else { domains };
        let domains = if world.has_many_nodes() { Domains::Gather } else { domains };
        let compression = rng.pick(&[Compression::Auto, Compression::On, Compression::Off]);
        // A timed save takes the path of one that has too many ranks for strands.
        let (domains, compression) = match world.has_paced_machines() {
            true => (Domains::Gather, Compression::Off),
            false => (domains, compression),
        };
        tracing::info!("lane {lane} starts a job, with ranks on nodes {nodes:?}");
        let world = world.clone();
        let job = Arc::new(Self {
            world,
            lane,
            began,
            nodes,
            domains,
            compression,
            script,
            calls,
            processes,
            counts,
            is_computing,
        });
        job.world.fault_log.note_root(lane, began, job.site(0));
        for rank in 0..job.nodes.len() {
            let name = format!("rank{rank}@{}", job.site(rank));
            let guard = RankGuard { job: job.clone(), has_calls_left: true };
            let main = |host| guard.run(host, rank);
            job.processes.lock().push(job.world.launch(name, job.site(rank), main));
        }
        job
    }

    /// Keeps the ranks from their next call, or lets them go on to it.
    pub fn set_computing(&self, is_computing: bool) {
        self.is_computing.update(|it| *it = is_computing);
    }

    pub async fn ended(&self) {
        self.counts.wait_until(|counts| counts.ended == self.nodes.len()).await;
    }

    /// Waits until no rank is in a call or will make one, although some may yet have to leave.
    pub async fn has_returned(&self) {
        self.counts.wait_until(|counts| counts.returned == self.nodes.len()).await;
    }

    /// Waits until its name may be used again, although some of its ranks may be lingering.
    pub async fn is_ending(&self) {
        let size = self.nodes.len();
        self.counts
            .wait_until(|counts| {
                counts.ended == size || (counts.joined == size && counts.ended > 0)
            })
            .await;
    }

    /// The status of each call, if any rank knows it.
    pub fn statuses(&self) -> Vec<Option<Result<(), Status>>> {
        self.calls.lock().iter().map(|call| call.status()).collect()
    }

    /// In a folder this is the default, since a join may have to wait for a client or its cache.
    fn lateness(&self) -> Duration {
        if self.world.cluster.folder.is_some() { 10 * LATENESS } else { LATENESS }
    }

    fn site(&self, rank: usize) -> Site {
        Site::Node { lane: self.lane, node: self.nodes[rank] }
    }

    fn span(&self, call_began: Duration) -> Span {
        Span { lane: self.lane, job_began: self.began, call_began, is_join: false }
    }

    async fn run(&self, host: Host, rank: usize) -> Option<Member> {
        self.delay_at_random(rank).await;
        let context = Context::new(&host, self.world.cluster.clone(), self.world.ledger(&host));
        let settings = Settings {
            memory_group: (self.lane % 2 == 1).then_some(0),
            location: "".into(),
            job: format!("job{}", self.lane),
            rank: Rank(rank as u32),
            size: self.nodes.len() as u32,
            node: format!("n{}", self.nodes[rank]),
            silence: SILENCE,
            lateness: self.lateness(),
            domains: self.domains,
            compression: self.compression,
            shared_windows: true,
            interface: None,
            slurm_step: None,
            deadline: None,
            mistake: None,
        };
        let joined = Member::join(context, &settings, &[]).await;
        self.check_joining(joined.as_ref().err());
        let mut member = joined.ok()?;
        let count = match &self.script {
            Script::Drawn(_, count, _) => *count,
            Script::Fixed(plans) => plans.len(),
        };
        for index in 0..count {
            self.delay_at_random(rank).await;
            self.is_computing.wait_until(|is_computing| !is_computing).await;
            self.make_call(&host, &mut member, rank, index).await;
        }
        Some(member)
    }

    /// Puts the ranks out of step: mostly a little, now and then by longer than they may be silent.
    async fn delay_at_random(&self, rank: usize) {
        let World { rng, fault_log, .. } = &*self.world;
        let time = match (&self.script, rng.below(2000)) {
            (Script::Fixed(_), _) => Duration::ZERO,
            (_, 0) => {
                fault_log.add(
                    self.site(rank),
                    Effect::TooLate,
                    self.world.now(),
                    2 * self.lateness(),
                );
                self.lateness() + SILENCE / 2
            }
            (_, 1..8) => SILENCE * 5 / 4,
            (_, 8..100) => rng.time(SILENCE / 8),
            _ => rng.time(Duration::from_millis(10)),
        };
        self.world.sleep(time).await;
    }

    fn check_joining(&self, error: Option<&SheafError>) {
        tracing::info!("joins: {error:?}");
        let is_split = self.counts.update(|counts| {
            *(if error.is_some() { &mut counts.refused } else { &mut counts.joined }) += 1;
            counts.joined > 0 && counts.refused > 0
        });
        if is_split {
            self.world.violate(Promise::SameOutcome, "some ranks have joined, and some have not");
        }
        let span = Span { is_join: true, ..self.span(self.began) };
        let lacks_from = self.world.folder.without_from.get().is_some();
        if let Some(error) = error
            && !(lacks_from && error.status == Status::Invalid)
            && !self.world.fault_log.excuse(error.status, span)
        {
            self.world.violate(Promise::Progress, format!("joining failed: {error:?}"));
        }
    }

    async fn make_call(&self, host: &Host, member: &mut Member, rank: usize, index: usize) {
        let (world, entered) = (&self.world, self.world.now());
        if self.calls.lock().len() == index {
            note_repairs(world, host);
            let call =
                world.history.begin(member.next_attempt(), self.plan(index), self.span(entered));
            self.calls.lock().push(call);
        }
        let call = self.calls.lock()[index].clone();
        *call.last_entry.lock() = entered;
        let (plan, loan) = (&call.plan, Loan::new(world, &call.plan, rank));
        let pieces = plan.file.pieces(&plan.layout[rank]);
        let on_draft = intent_on_draft(plan).or_else(|| intent_with_array(plan));
        let filled = array_with_fill(plan, rank);
        let request = match (&filled, plan.verb) {
            (Some((declaration, arrays)), Verb::Save { number, .. }) => {
                CallArguments::SaveArrays { file: &plan.file.name, number, declaration, arrays }
            }
            _ => self.request(plan, rank, on_draft.as_ref()),
        };
        let outcome = if plan.is_by_map() && matches!(self.script, Script::Drawn(..)) {
            let rows = [map_of(&pieces)];
            let table = Layout::Boxes(&rows).table(MAX_FILE_SIZE, Overlaps::Allow);
            if table.is_ok_and(|table| table.extents().has_repeats()) {
                world.count("maps with repeats");
            }
            let memory: Arc<dyn RankMemory> = loan.clone();
            member.call_on(request, Layout::Boxes(&rows), Arc::new(memory)).await
        } else {
            member.call(request, &pieces, loan.clone()).await
        };
        tracing::info!("call {} returns {outcome:?}", call.attempt);
        if rank == 0 && outcome.as_ref().is_ok_and(|report| report.shrinkage > 0) {
            world.count("compressed saves");
        }
        let is_first_success = outcome.is_ok() && call.status().is_none();
        world.history.returned(world, &call, rank, &outcome, &loan.end());
        self.check_time(&call, entered, &outcome);
        if is_first_success && matches!(plan.verb, Verb::Save { .. }) {
            // A draft's revision is no checkpoint. The close reads all of the draft.
            let is_revision = plan.file.key().draft_owner().is_some();
            let read = if is_revision { Duration::ZERO } else { self.read_from(call.span) };
            let writer = Some(Writer { attempt: call.attempt, lane: self.lane });
            let assured =
                Assured { read, writer: writer.filter(|_| !is_revision), sealed: self.sealed_at() };
            check_durability(world, host, &plan.file, call.attempt, assured);
            self.check_expiry(&call);
            let process = self.processes.lock()[rank].clone();
            world.triggers.fire(Trigger::Success, &process);
        }
    }

    /// When its coordinator last had everything synced.
    fn sealed_at(&self) -> Duration {
        let processes = self.processes.lock();
        processes.iter().map(|process| process.last_sealed_at()).max().unwrap_or_default()
    }

    /// When the call in `span` first had everything synced. It reads what it inherits after that.
    fn read_from(&self, span: Span) -> Duration {
        let processes = self.processes.lock();
        let seals = processes.iter().filter_map(|it| it.first_sealed_after(span.call_began));
        seals.min().unwrap_or(span.call_began)
    }

    /// In a folder, a save that has met no fault lets old checkpoints expire before it succeeds.
    fn check_expiry(&self, call: &Call) {
        let (world, file) = (&self.world, &call.plan.file);
        let is_newest =
            || world.history.kept(&file.name).pop().is_some_and(|it| it.attempt == call.attempt);
        if world.cluster.folder.is_some()
            && world.fault_log.is_untroubled(call.span)
            && !world.is_interrupted(call.attempt)
            && is_newest()
        {
            crate::folder::check_kept_at_outcome(world, file);
        }
    }

    /// Judges how long a rank that `entered` a call has had to wait. If the call has saved,
    /// promise 8 forbids saying so without a quorum of servers, and no other answer would be true.
    /// So time without a quorum is not counted, until the catalog records that the commit is
    /// durable.
    fn check_time(&self, call: &Call, entered: Duration, outcome: &Outcome) {
        let has_saved = outcome.as_ref().is_ok_and(|it| it.saved_by == Some(call.attempt));
        let (world, now, span) = (&self.world, self.world.now(), call.span);
        let death = self.counts.read(|counts| counts.first_death);
        let durable_at = world.history.known_durable_at(call.attempt);
        let in_doubt_until = has_saved.then(|| durable_at.unwrap_or(now));
        if let Some(death) = death.filter(|_| world.fault_log.has_only_deaths(span)) {
            world.count("deaths timed");
            let quorum = in_doubt_until.and_then(|at| world.fault_log.last_without_quorum(at));
            if now > death.max(entered).max(quorum.unwrap_or_default()) + OUTCOME_AFTER_DEATH {
                world.violate(
                    Promise::Progress,
                    format!("a rank died at {death:?}, long before this"),
                );
            }
        }
        let ending = match (in_doubt_until, outcome) {
            (Some(end), _) => Ended::CommitInDoubtUntil(end),
            (None, Ok(_)) => Ended::Otherwise,
            (None, Err(error)) => world.fault_log.ending_with(error, span, self.sealed_at(), now),
        };
        check_promptness(world, span, *call.last_entry.lock(), ending);
    }

    fn request<'a>(
        &self,
        plan: &'a Plan,
        rank: usize,
        on_draft: Option<&'a Intent>,
    ) -> CallArguments<'a> {
        let file = match (plan.defect, on_draft) {
            (Some(Defect::Name(name)), _) if rank + 1 == self.nodes.len() => name,
            (_, Some(intent)) => return CallArguments::Draft(intent),
            _ => &plan.file.name,
        };
        match plan.verb {
            Verb::Save { number, inherit } => {
                CallArguments::Save { file, number, size: plan.file.size(plan.size), inherit }
            }
            Verb::Load(number) => CallArguments::Load { file, number },
        }
    }

    fn plan(&self, index: usize) -> Plan {
        let (files, saves) = match &self.script {
            Script::Drawn(files, _, saves) => (files, *saves),
            Script::Fixed(plans) => return plans[index].clone(),
        };
        let World { rng, history, .. } = &*self.world;
        let file = rng.pick(files);
        let newest = history.readable(&file.name).pop();
        let (last, old_size) =
            newest.map_or((0, None), |image| (image.number.0, Some(image.size())));
        let saves = if self.world.has_many_nodes() { saves / 2 } else { saves };
        let is_save = rng.below(8) < saves || (last == 0 && !rng.one_in(8));
        let resized = || rng.within(0..=file.limit);
        let size = old_size.filter(|_| !is_save || !rng.one_in(3)).unwrap_or_else(resized);
        let mut layout = draw_layout(rng, self.nodes.len(), size);
        let verb = if is_save {
            let number =
                Checkpoint((last + rng.pick(&[0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 10])).max(1));
            Verb::Save { number, inherit: !rng.one_in(if file.has_arrays { 2 } else { 8 }) }
        } else {
            add_overlaps(rng, &mut layout, size);
            let number = (last + 1).saturating_sub(rng.pick(&[0, 1, 1, 2, 2, 3])).max(1);
            Verb::Load(rng.one_in(2).then_some(Checkpoint(number)))
        };
        let mut plan = Plan { file, verb, size, layout, defect: None, salt: rng.any() };
        if self.world.has_many_nodes() {
            plan.file.has_fill = rng.one_in(2) && plan.file.key().draft_owner().is_none();
            match &mut plan.verb {
                Verb::Save { inherit, .. } if last == 0 => *inherit &= !plan.file.has_fill,
                Verb::Save { .. } => self.keep_gathered(&mut plan),
                Verb::Load(_) if rng.one_in(3) => {
                    add_header(rng, &mut plan.layout, size, self.world.cluster.stripe)
                }
                Verb::Load(_) if rng.one_in(3) => {
                    plan.layout =
                        many_pieces(rng, self.nodes.len(), size, self.world.cluster.stripe)
                }
                Verb::Load(_) => {}
            }
        }
        match rng.below(16) {
            0 if is_save => plan.spoil(rng),
            1..5 => self.repeat_layout(&mut plan),
            5..12 if self.world.has_large_shares() => self.repeat_layout(&mut plan),
            _ => {}
        }
        plan
    }

    /// Makes a save either gather anew, or so small that it leaves most of a gathered layer uncompacted.
    fn keep_gathered(&self, plan: &mut Plan) {
        let rng = &self.world.rng;
        match &mut plan.verb {
            Verb::Save { inherit, .. } if rng.one_in(3) => *inherit = false,
            _ => {
                for ranges in &mut plan.layout {
                    ranges.truncate(rng.below(2));
                    ranges.iter_mut().for_each(|range| range.end = range.end.min(range.start + 8));
                }
            }
        }
    }

    /// Applications often ask for the same pieces call after call.
    fn repeat_layout(&self, plan: &mut Plan) {
        let Some(last) = self.calls.lock().last().cloned() else { return };
        let last = &last.plan;
        let is_disjoint = matches!(last.verb, Verb::Save { .. }) && last.defect.is_none();
        if is_disjoint && last.file.name == plan.file.name {
            (plan.size, plan.layout) = (last.size, last.layout.clone());
            self.world.count("repeated layouts");
        }
    }
}

/// What the library makes of `plan`, if that is a call on a draft.
fn intent_on_draft(plan: &Plan) -> Option<Intent> {
    let file = Some(plan.file.key()).filter(|name| name.draft_owner().is_some())?;
    Some(match plan.verb {
        Verb::Save { number, inherit } => {
            let (size, arrays) = (plan.file.size(plan.size), Default::default());
            Intent::Save { file, number, size, inherit, arrays, copied: None }
        }
        Verb::Load(number) => Intent::Load { file, number, saved_by: None, only_finds: false },
    })
}

/// What the library makes of `plan`, if that is a save which names an array.
fn intent_with_array(plan: &Plan) -> Option<Intent> {
    let Verb::Save { number, inherit } = plan.verb else { return None };
    let name = plan.array()?.to_owned();
    let array = Array { name, element: Element::ALL[0], order: Order::C, shape: vec![1] };
    let mut metadata = Metadata::default();
    if plan.salt.is_multiple_of(5) {
        // This takes two pages on its way through the tree.
        metadata.attributes.set("history", "x".repeat(9000).as_str());
    }
    Some(Intent::Save {
        file: plan.file.key(),
        number,
        size: plan.file.size(plan.size),
        inherit,
        arrays: Contents::new([array]).ok()?.with_metadata(metadata).ok()?,
        copied: None,
    })
}

/// What `rank` lists, if `plan` is a save with a fill value. An array that is saved by a map inherits nothing.
fn array_with_fill(plan: &Plan, rank: usize) -> Option<(Declaration, Contents)> {
    let cell = plan.fill()?;
    let element = [Element::Uint8, Element::Uint16, Element::Uint32][cell.len() / 2];
    let block = Block::whole("land", element, Order::C, &[plan.size / cell.len() as u64]);
    let block = block.by_map(&Map::new(&[], 0).ok()?, 0..1);
    let value = cell.iter().rev().fold(0, |value, byte| value << 8 | i64::from(*byte));
    let mut metadata = Metadata::default();
    metadata.array_mut("land").attribute("_FillValue", value);
    let arrays = Contents::new([block.array().clone()]).ok()?.with_metadata(metadata).ok()?;
    let own = Inventory::new(Rank(rank as u32), arrays.clone(), &[block], |_| 0);
    let arrangement = Arrangement::if_all_list(&own);
    Some((Declaration::in_full(own.laid_out_by(&arrangement)), arrays))
}
