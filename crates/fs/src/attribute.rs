//! Reading an extended attribute that a file need not have.

use rustix::io::Errno;

/// The most that Linux allows for the value of an extended attribute.
pub const LARGEST: usize = 64 << 10;

/// The value that `get` reads. It is `None` only if the file system says that there is none.
pub fn read(get: impl FnOnce(&mut [u8]) -> Result<usize, Errno>) -> Result<Option<Vec<u8>>, Errno> {
    let mut value = vec![0; LARGEST];
    let length = match get(&mut value) {
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS) => return Ok(None),
        length => length?,
    };
    value.truncate(length);
    Ok(Some(value))
}
