//! The bytes of an open file: those of one ordinary file, with what that still inherits.

use std::io;
use std::ops::Range;

use super::data::DataFile;
use super::inherited::Inherited;
use crate::exchange::Target;

pub struct Bytes {
    pub data: DataFile,
    pub inherited: Option<Inherited>,
}

impl Target for Bytes {
    type Error = io::Error;

    fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.inherited {
            Some(inherited) => inherited.read(&mut self.data, offset, into),
            None => self.data.read(offset, into),
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let range = offset..offset + bytes.len() as u64;
        self.prepare_write(range.clone(), range)?;
        self.data.write(offset, bytes)
    }

    fn write_pieces<'a>(
        &mut self,
        hull: Range<u64>,
        count: u64,
        pieces: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<()> {
        let overwritten = if count == 1 { hull.clone() } else { hull.end..hull.end };
        self.prepare_write(hull.clone(), overwritten)?;
        self.data.write_pieces(hull, count, pieces)
    }
}

impl Bytes {
    fn prepare_write(&mut self, hull: Range<u64>, overwritten: Range<u64>) -> io::Result<()> {
        let Some(inherited) = &mut self.inherited else { return Ok(()) };
        inherited.prepare_write(&mut self.data, hull, overwritten)
    }

    pub fn resize(&mut self, size: u64) -> io::Result<()> {
        if let Some(inherited) = &mut self.inherited {
            inherited.cut(&mut self.data, size)?;
        }
        self.data.file.set_len(size)
    }
}
