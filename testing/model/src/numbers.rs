//! Every order in which a save can commit while a server's number moves between two processes.
//!
//! Both processes confirm whenever they are asked, as a replaced host does that has not heard of its
//! successor. The commit and the move are the [`Ledger`]'s own, and their swaps may land late.

use std::time::Duration;

use sheaf_catalog::Ledger;
use sheaf_core::catalog_log::Policy;
use sheaf_core::numbers::{Confirmers, Identity};
use sheaf_core::records::{File, Purpose};
use sheaf_core::roster::Roster;
use sheaf_core::{AttemptId, Call, Checkpoint, Cluster, Report, RunId, ServerId};
use stateright::{Model, Property};

use crate::catalog::CatalogState;
use crate::job::{checkpoint_of, file};

/// A commit counts only on the process that has the number at that moment.
pub const ONE_SERVER: &str = "one server has each number";

const SERVER: ServerId = ServerId(0);
const ADDRESSES: [&str; 2] = ["old", "new"];
const SAVE: AttemptId = AttemptId { run: RunId(1), call: Call(1) };

/// How much may happen. Within these limits, everything does.
#[derive(Debug, Clone, Copy)]
pub struct NumbersScenario {
    /// How often the number may move.
    pub moves: u8,
    /// How many swaps may get no answer.
    pub strays: u8,
    /// A deliberate mistake: the address is checked after the confirmation, and not in the swap.
    pub checks_only_beforehand: bool,
}

/// One state of the model.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct NumbersWorld {
    catalog: CatalogState,
    moves: u8,
    strays: u8,
    confirmed_at: Option<&'static str>,
    /// Where the catalog had the server when the checkpoint appeared.
    address_at_commit: Option<String>,
    is_refused: bool,
}

/// One step from a state to the next. The flags say that the swap gets no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NumbersStep {
    /// The process at this address confirms the save's part.
    Confirm(&'static str),
    /// The coordinator commits.
    Commit(bool),
    /// The number moves to this address.
    Move(&'static str, bool),
    /// A swap that got no answer arrives.
    Land(usize),
}

impl NumbersWorld {
    fn policy(&self) -> Policy {
        self.catalog.snapshot().head.policy.expect("the first state has one")
    }

    fn move_to(&mut self, address: &str, strays: bool) {
        let roster = Roster([[SERVER].into()].into());
        let addresses = [(SERVER, address.to_owned())].into();
        let policy = Policy { roster, addresses, ..Policy::of(&Cluster::default()) };
        let change = async |ledger: &Ledger| ledger.change_policy(|_| Some(policy.clone())).await;
        self.catalog.call(strays, change);
    }

    fn commit(&mut self, confirmers: &Confirmers, strays: bool) {
        let new = checkpoint_of(SAVE, Checkpoint(1), Default::default());
        let apply = |record: &mut File, keep| {
            let added = record.commit(&file(), None, new.clone(), keep, |_| 0);
            added.map(|()| Report::default())
        };
        let commit = async |ledger: &Ledger| {
            ledger.counting_on(confirmers).commit(SAVE, &file(), apply).await
        };
        self.is_refused |= self.catalog.call(strays, commit).is_some_and(|it| it.is_err());
    }
}

fn confirmers_at(address: &str) -> Confirmers {
    [(SERVER, Identity { address: address.to_owned(), ..Identity::default() })].into()
}

impl Model for NumbersScenario {
    type State = NumbersWorld;
    type Action = NumbersStep;

    fn init_states(&self) -> Vec<NumbersWorld> {
        let mut world = NumbersWorld::default();
        world.move_to(ADDRESSES[0], false);
        world.catalog.call(false, async |ledger| ledger.start_run("j", SAVE.run, None).await);
        let purpose = Purpose::Save(Checkpoint(1));
        let lease = Duration::from_secs(1);
        world.catalog.call(false, async |ledger| ledger.open(SAVE, &file(), purpose, lease).await);
        vec![world]
    }

    fn actions(&self, world: &NumbersWorld, steps: &mut Vec<NumbersStep>) {
        for strays in [false, true].into_iter().filter(|it| !it || world.strays < self.strays) {
            if world.moves < self.moves {
                steps.extend(ADDRESSES.map(|address| NumbersStep::Move(address, strays)));
            }
            if world.address_at_commit.is_none() && !world.is_refused {
                steps.push(NumbersStep::Commit(strays));
            }
        }
        if world.confirmed_at.is_none() {
            steps.extend(ADDRESSES.map(NumbersStep::Confirm));
        }
        steps.extend((0..world.catalog.strays.len()).map(NumbersStep::Land));
    }

    fn next_state(&self, world: &NumbersWorld, step: NumbersStep) -> Option<NumbersWorld> {
        let mut world = world.clone();
        match step {
            NumbersStep::Confirm(address) => {
                world.policy().require_in_service(&confirmers_at(address)).ok()?;
                world.confirmed_at = Some(address);
            }
            NumbersStep::Commit(strays) => {
                let mut confirmers = confirmers_at(world.confirmed_at?);
                if self.checks_only_beforehand {
                    confirmers.clear();
                }
                world.strays += u8::from(strays);
                world.commit(&confirmers, strays);
            }
            NumbersStep::Move(address, strays) => {
                world.moves += 1;
                world.strays += u8::from(strays);
                world.move_to(address, strays);
            }
            NumbersStep::Land(stray) => _ = world.catalog.land(stray),
        }
        if world.address_at_commit.is_none() && !world.catalog.snapshot().files.is_empty() {
            world.address_at_commit = world.policy().addresses.remove(&SERVER);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_SERVER, |_, world| {
                world.address_at_commit.as_deref().is_none_or(|it| Some(it) == world.confirmed_at)
            }),
            Property::<Self>::sometimes("a save counts on the successor", |_, world| {
                world.address_at_commit.as_deref() == Some(ADDRESSES[1])
            }),
            Property::<Self>::sometimes("a commit is refused", |_, world| world.is_refused),
        ]
    }
}
