//! An open file on servers or in a folder's segments: a draft, which rank zero owns.

use std::sync::Arc;

use sheaf::Memory;
use sheaf::drafts::{Draft, FileName, Opening, RunId};

use crate::contents::{Contents, Runs};
use crate::error::{Class, Error, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::session;
use crate::team::Team;

pub struct DraftContents {
    id: RunId,
    /// On rank zero of the open.
    owned: Option<Draft>,
    /// One for each communicator that has been used.
    teams: Vec<Team>,
}

impl DraftContents {
    pub fn open(comm: Comm, name: &FileName, mode: Mode) -> Result<Self> {
        comm.agree(session())?;
        let mut owned = None;
        let id = comm.lead(|| Ok(owned.insert(begin(name, mode)?).owner().0))?;
        Ok(Self { id: RunId(id), owned, teams: Vec::new() })
    }

    fn with<T>(&mut self, comm: Comm, work: impl FnOnce(&mut Team) -> T) -> T {
        let index = self.teams.iter().position(|team| team.comm == comm).unwrap_or_else(|| {
            self.teams.push(Team::new(comm, self.id));
            self.teams.len() - 1
        });
        let result = work(&mut self.teams[index]);
        if comm.size == 1 {
            self.teams[index].return_member();
        }
        result
    }
}

impl Contents for DraftContents {
    fn id(&self) -> RunId {
        self.id
    }

    fn size(&mut self) -> Result<u64> {
        self.with(Comm::ALONE, |team| team.size())
    }

    fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.with(comm, |team| team.resize(|old| if only_grows { old.max(size) } else { size }))
    }

    fn write(&mut self, comm: Comm, runs: &dyn Runs, memory: Arc<dyn Memory>) -> Result<()> {
        self.with(comm, |team| team.write(runs.spans(), memory))
    }

    fn read(&mut self, comm: Comm, runs: &dyn Runs, memory: Arc<dyn Memory>) -> Result<u64> {
        self.with(comm, |team| team.read(runs.spans(), memory))
    }

    fn publish(&mut self, _: Comm) -> Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: Comm) -> Result<()> {
        Ok(())
    }

    fn commit(&mut self, comm: Comm, declared: u64) -> Result<()> {
        let (session, owned) = (session()?, self.owned.take());
        comm.lead(|| owned.map_or(Ok(()), |draft| Ok(session.wait(draft.commit(declared))?)))
    }

    fn abandon(&mut self, comm: Comm) {
        if let (Some(draft), Ok(session)) = (self.owned.take(), session()) {
            session.wait(draft.discard());
        }
        comm.max(0);
    }

    fn release(&mut self, comm: Comm) {
        self.teams.retain(|team| team.comm != comm);
    }
}

fn begin(name: &FileName, Mode { create, exclusive, truncate, .. }: Mode) -> Result<Draft> {
    let session = session()?;
    let draft = session.wait(session.keeper().draft(name, Opening { create, exclusive, truncate }));
    draft.map_err(|failure| match Error::from(failure) {
        exists if exists.class == Class::FILE_IN_USE => Class::FILE_EXISTS.quietly(),
        error => error,
    })
}

pub fn delete(name: &FileName) -> Result<()> {
    let session = session()?;
    Ok(session.wait(session.keeper().remove(name))?)
}
