//! The ranks' files, put together call by call.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use sheaf_core::{Rank, SheafError};
use sheaf_local::footprint::RankFootprint;

use crate::record::{Answer, Event, Fault, Line, PLAIN_READER, Request, Time, Who};

#[derive(Default)]
pub struct History {
    /// By run, and place in the run.
    pub calls: BTreeMap<(u64, usize), Call>,
    pub runs: BTreeMap<u64, BTreeMap<Rank, Member>>,
    /// Each fault, with the time at which it was over.
    pub faults: Vec<(Fault, Time)>,
    /// The events that belong to no call.
    pub other_events: Vec<Event>,
}

pub struct Member {
    pub who: Who,
    pub has_left: bool,
    pub footprint: RankFootprint,
}

pub struct Call {
    /// The first rank whose record was read.
    pub who: Who,
    pub place: usize,
    pub request: Request,
    /// When the first rank entered.
    pub began: Time,
    pub returns: Vec<Return>,
}

pub struct Return {
    pub rank: Rank,
    pub entered: Time,
    pub at: Time,
    pub answer: Result<Answer, SheafError>,
}

impl History {
    pub fn new(files: Vec<Vec<Line>>) -> Result<Self> {
        let mut history = Self::default();
        files.into_iter().try_for_each(|lines| history.add(lines))?;
        ensure!(!history.calls.is_empty(), "there is no record of any call");
        history.number_plain_reads();
        Ok(history)
    }

    /// Gives what was read without Sheaf the number of the save that has its signature.
    fn number_plain_reads(&mut self) {
        let numbered = |call: &Call| match call.request {
            Request::Save { number, layout, .. } => Some((layout.signature(), number)),
            _ => None,
        };
        let numbers: BTreeMap<_, _> = self.calls.values().filter_map(numbered).collect();
        let is_plain = |call: &&mut Call| call.who.node == PLAIN_READER;
        for one in self.calls.values_mut().filter(is_plain).flat_map(|call| &mut call.returns) {
            if let Ok(answer) = &mut one.answer {
                answer.number = numbers.get(&answer.signature).copied().unwrap_or(answer.number);
            }
        }
    }

    fn add(&mut self, lines: Vec<Line>) -> Result<()> {
        let (mut member, mut entries) = (None, Vec::new());
        for Line { at, event } in lines {
            match (event, &mut member) {
                (Event::Started(who), _) => {
                    member =
                        Some(Member { who, has_left: false, footprint: RankFootprint::default() });
                }
                (Event::Entered(request), Some(Member { who, .. })) => {
                    let (who, place) = (who.clone(), entries.len());
                    let key = (who.run, place);
                    let new = Call { who, place, request, began: at, returns: Vec::new() };
                    let call = self.calls.entry(key).or_insert(new);
                    call.began = call.began.min(at);
                    entries.push((key, at));
                }
                (Event::Returned(answer), Some(Member { who, .. })) => {
                    let (key, entered) = *entries.last().context("a return without a call")?;
                    let new = Return { rank: who.rank, entered, at, answer };
                    self.calls.entry(key).and_modify(|call| call.returns.push(new));
                }
                (Event::Library(footprint), Some(member)) => member.footprint.include(&footprint),
                (Event::Left, Some(member)) => member.has_left = true,
                (Event::Fault(fault), _) => self.faults.push((fault, at)),
                (event, _) => self.other_events.push(event),
            }
        }
        let Some(member) = member else { return Ok(()) };
        let Who { run, rank, .. } = member.who;
        let twin = self.runs.entry(run).or_default().insert(rank, member);
        ensure!(twin.is_none(), "there are two records of rank {rank} of run {run}");
        Ok(())
    }

    /// Whether some rank of the call's run never started, or never finished.
    pub fn lacks_a_rank(&self, call: &Call) -> bool {
        let members = self.runs[&call.who.run].values();
        members.filter(|member| member.has_left).count() < call.who.size as usize
    }
}

impl Call {
    pub fn file(&self) -> Option<&str> {
        match &self.request {
            Request::Join => None,
            Request::Save { file, .. } | Request::Load { file, .. } => Some(file),
        }
    }

    pub fn successes(&self) -> impl Iterator<Item = (&Return, Answer)> {
        self.returns.iter().filter_map(|one| Some((one, *one.answer.as_ref().ok()?)))
    }

    pub fn error(&self) -> Option<&SheafError> {
        self.returns.iter().find_map(|one| one.answer.as_ref().err())
    }

    /// When the first rank returned, by which time the outcome was settled.
    pub fn ended(&self) -> Time {
        self.returns.iter().map(|one| one.at).fold(Time::INFINITY, Time::min)
    }
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "call {} of run {} at {:.3} (", self.place, self.who.run, self.began)?;
        match &self.request {
            Request::Join => write!(formatter, "join)"),
            Request::Save { file, number, .. } => write!(formatter, "save {number} of {file})"),
            Request::Load { file, number: Some(n), .. } => write!(formatter, "load {n} of {file})"),
            Request::Load { file, .. } => write!(formatter, "load the newest of {file})"),
        }
    }
}
