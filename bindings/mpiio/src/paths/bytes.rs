//! The bytes of an open file: those of one ordinary file, with what that still inherits.

use std::io;
use std::ops::Range;

use super::data::DataFile;
use super::inherited::Inherited;

pub struct Bytes {
    pub data: DataFile,
    pub inherited: Option<Inherited>,
}

impl Bytes {
    /// Fills `into` as far as the file goes, and says how far that was.
    pub fn read(&mut self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.inherited {
            Some(inherited) => inherited.read(&mut self.data, offset, into),
            None => self.data.read(offset, into),
        }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let range = offset..offset + bytes.len() as u64;
        self.prepare_write(range.clone(), range)?;
        self.data.write(offset, bytes)
    }

    /// Writes `count` pieces, which ascend from the start of `hull` to its end.
    pub fn write_pieces<'a>(
        &mut self,
        hull: Range<u64>,
        count: u64,
        pieces: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<()> {
        let overwritten = if count == 1 { hull.clone() } else { hull.end..hull.end };
        self.prepare_write(hull.clone(), overwritten)?;
        self.data.write_pieces(hull, count, pieces)
    }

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
