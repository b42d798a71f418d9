//! Plain slices, for the library's functions that take a rank's memory.

use parking_lot::Mutex;
use sheaf::RankMemory;

/// Bytes that are to be stored.
pub struct SourceBytes<'a>(pub &'a [u8]);

impl RankMemory for SourceBytes<'_> {
    fn read(&self, position: u64, into: &mut [u8]) {
        into.copy_from_slice(&self.0[position as usize..][..into.len()]);
    }

    fn write(&self, _: u64, _: &[u8]) {
        unreachable!("storing bytes does not change them")
    }
}

/// A buffer that receives bytes that are being fetched.
pub struct DestinationBytes<T>(pub Mutex<T>);

impl<T: std::ops::DerefMut<Target = [u8]> + Send> RankMemory for DestinationBytes<T> {
    fn read(&self, _: u64, _: &mut [u8]) {
        unreachable!("only pieces that overlap are read back, and this has one piece")
    }

    fn write(&self, position: u64, from: &[u8]) {
        self.0.lock()[position as usize..][..from.len()].copy_from_slice(from);
    }
}
