//! The catalog's records. The smallest are here, and show how to add one.

mod attempt;
mod file;
mod log;
mod provisional;

use std::collections::BTreeMap;

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::records::{MaintenanceOwner, Rendezvous, Run, RunOutcomes};
use sheaf_core::tree::PollEnd;
use sheaf_core::{Call, RunId};

pub(crate) use self::file::{FileSchema, VERSION_WITH_PINS, decode_series, encode_series};
use crate::Stored;
use crate::fields::optional;
use crate::ids::server_id;
use crate::outcome::DecisionSchema;

#[derive(Message)]
pub struct RendezvousSchema {
    #[prost(fixed64, tag = 1)]
    run: u64,
    #[prost(string, tag = 2)]
    address: String,
}

impl Stored for Rendezvous {
    const NAME: &str = "job record";
    const KIND: u8 = b'J';
    type Schema = RendezvousSchema;

    fn to_schema(&self) -> RendezvousSchema {
        RendezvousSchema { run: self.run.0, address: self.address.clone() }
    }

    fn from_schema(job: RendezvousSchema) -> Result<Self, Malformed> {
        Ok(Self { run: RunId(job.run), address: job.address })
    }
}

#[derive(Message)]
pub struct RunSchema {
    #[prost(string, tag = 1)]
    job: String,
    #[prost(message, optional, tag = 2)]
    decided: Option<DecisionSchema>,
    #[prost(string, optional, tag = 3)]
    lost_because: Option<String>,
    #[prost(bool, tag = 4)]
    ended_by_coordinator: bool,
    #[prost(uint64, tag = 5)]
    decided_at: u64,
    #[prost(uint64, optional, tag = 6)]
    lapsed_in_call: Option<u64>,
    /// Each poll's number, and the place of its end in [`POLL_ENDS`].
    #[prost(btree_map = "uint64, uint32", tag = 7)]
    polls: BTreeMap<u64, u32>,
}

const POLL_ENDS: [PollEnd; 4] = [PollEnd::GoOn, PollEnd::Stop, PollEnd::Refused, PollEnd::Failed];

impl Stored for Run {
    const NAME: &str = "run record";
    const KIND: u8 = b'R';
    type Schema = RunSchema;

    fn to_schema(&self) -> RunSchema {
        let place = |end| POLL_ENDS.iter().take_while(|it| *it != end).count() as u32;
        RunSchema {
            job: self.job.clone(),
            decided: self.outcomes.decided.as_ref().map(Into::into),
            lost_because: self.outcomes.lost.clone(),
            ended_by_coordinator: self.ended_by_coordinator,
            decided_at: self.decided_at,
            lapsed_in_call: self.lapsed_in.map(|call| call.0),
            polls: self.polls.iter().map(|(poll, end)| (*poll, place(end))).collect(),
        }
    }

    fn from_schema(run: RunSchema) -> Result<Self, Malformed> {
        let outcomes =
            RunOutcomes { decided: optional(run.decided, "outcome")?, lost: run.lost_because };
        let lapsed_in = run.lapsed_in_call.map(Call);
        let end = |(poll, place)| Some((poll, *POLL_ENDS.get(place as usize)?));
        let polls: Option<_> = run.polls.into_iter().map(end).collect();
        let polls = polls.ok_or(Malformed("end of a poll"))?;
        let RunSchema { job, ended_by_coordinator, decided_at, .. } = run;
        Ok(Self { job, outcomes, ended_by_coordinator, decided_at, lapsed_in, polls })
    }
}

#[derive(Message)]
pub struct MaintenanceOwnerSchema {
    #[prost(uint32, tag = 1)]
    server: u32,
    #[prost(uint64, tag = 2)]
    renewals: u64,
}

impl Stored for MaintenanceOwner {
    const NAME: &str = "maintenance owner's record";
    const KIND: u8 = b'D';
    type Schema = MaintenanceOwnerSchema;

    fn to_schema(&self) -> MaintenanceOwnerSchema {
        MaintenanceOwnerSchema { server: self.server.0.into(), renewals: self.renewals }
    }

    fn from_schema(owner: MaintenanceOwnerSchema) -> Result<Self, Malformed> {
        Ok(Self { server: server_id(owner.server)?, renewals: owner.renewals })
    }
}
