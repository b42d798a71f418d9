//! A rank's list of pieces, kept out of the rank's heap.
//!
//! Making a list leaves freed memory with the allocator, and the library would be charged for it.
//! Trimming the heap would also hide what the library itself retains from call to call. So a
//! short-lived process makes the list, and the rank reads it straight into a mapping.

use std::io::{self, Read, Write};
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Error, Result};
use memmap2::MmapMut;
use sheaf_core::{ByteRange, Piece};

use crate::load::Reading;
use crate::orders::{Call, Channel, Plan};

/// How many pieces follow and how many of them are holes, or why there are none.
type Header = Result<(usize, usize), String>;

pub struct PieceList {
    memory: MmapMut,
    /// How many of the pieces, at the end, must read as zeros.
    pub holes: usize,
}

impl PieceList {
    pub fn copy_of(reading: &Reading) -> Result<Self> {
        let mut list = Self::zeroed(reading.pieces.len(), reading.holes)?;
        for (piece, range) in
            bytemuck::cast_slice_mut(&mut list.memory).iter_mut().zip(&reading.pieces)
        {
            *piece = Piece { offset: range.start, length: range.len() };
        }
        Ok(list)
    }

    /// What the rank of `plan` gives the library in `call`.
    pub fn of_call(plan: &Plan, call: Call) -> Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        let mut lister = Command::new(std::env::current_exe()?)
            .args(["bench", "--as-lister"])
            .stdin(OwnedFd::from(theirs))
            .spawn()?;
        let list = Self::fetch(Channel(ours), plan, call);
        lister.wait()?;
        list
    }

    fn fetch(mut lister: Channel, plan: &Plan, call: Call) -> Result<Self> {
        lister.send(&(plan, call))?;
        let (count, holes) = lister.receive::<Header>()?.map_err(Error::msg)?;
        let mut list = Self::zeroed(count, holes)?;
        lister.0.read_exact(&mut list.memory)?;
        Ok(list)
    }

    pub fn zeroed(count: usize, holes: usize) -> Result<Self> {
        Ok(Self { memory: MmapMut::map_anon(count * size_of::<Piece>())?, holes })
    }
}

impl Deref for PieceList {
    type Target = [Piece];

    fn deref(&self) -> &[Piece] {
        bytemuck::cast_slice(&self.memory)
    }
}

/// Where each piece is in the file, and where in the buffer.
pub fn packed(pieces: &[Piece]) -> impl Iterator<Item = (ByteRange, ByteRange)> {
    pieces.iter().scan(0, |position, piece| {
        let place = ByteRange::at(*position, piece.length);
        *position = place.end;
        Some((ByteRange::at(piece.offset, piece.length), place))
    })
}

/// The other end of [`PieceList::of_call`].
pub fn serve() -> Result<()> {
    let mut rank = Channel(io::stdin().as_fd().try_clone_to_owned()?.into());
    let (Plan { load, rank: number, .. }, call) = rank.receive()?;
    let reading = match call {
        Call::Save(checkpoint) => {
            load.to_save(number, checkpoint).map(|pieces| Reading { pieces, holes: 0 })
        }
        Call::Restart(_) => load.to_restart(number),
    };
    match reading.and_then(|reading| PieceList::copy_of(&reading)) {
        Ok(list) => {
            rank.send(&Header::Ok((list.len(), list.holes)))?;
            Ok(rank.0.write_all(&list.memory)?)
        }
        Err(error) => Ok(rank.send(&Header::Err(format!("{error:#}")))?),
    }
}
