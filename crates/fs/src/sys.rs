//! The few system calls on files that no safe library of ours wraps.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::AsRawFd;

use libc::c_int;
use nix::errno::Errno;
use rustix::fs::OFlags;
use sheaf_core::ByteRange;

/// Has the kernel start writing the dirty pages in `range` of `file`, and does not wait for them.
pub fn start_writeback(file: &File, range: ByteRange) {
    let (start, length) = (range.start.cast_signed(), range.len().cast_signed());
    // SAFETY: The call takes no pointer. An error in writing is reported by the next `fsync`.
    unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// The handle by which the file system knows `file`. Unlike an inode number, no later file has it again.
pub fn handle_of(file: &File) -> nix::Result<Vec<u8>> {
    /// `struct file_handle`, with room for `MAX_HANDLE_SZ` bytes.
    #[repr(C)]
    struct Handle {
        length: u32,
        kind: c_int,
        bytes: [u8; 128],
    }
    let (mut handle, mut mount) = (Handle { length: 128, kind: 0, bytes: [0; 128] }, 0 as c_int);
    // SAFETY: The call writes one integer, and a handle of no more bytes than its length allows.
    Errno::result(unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    })?;
    Ok(handle.bytes.into_iter().take(handle.length as usize).collect())
}

/// The flags with which Lustre creates a file that has no layout yet: `O_LOV_DELAY_CREATE`.
pub const LUSTRE_DELAY_LAYOUT: OFlags = OFlags::NOCTTY.union(OFlags::ASYNC);

/// The indexes of the metadata servers that hold the names in a directory of Lustre's.
pub fn lustre_metadata_servers(dir: &File) -> nix::Result<BTreeSet<u32>> {
    // In 32-bit words, `struct lmv_user_md_v1` of `lustre_user.h` is a header that begins with a magic
    // number and a count, and then an entry for each stripe that ends with its server.
    const HEADER: usize = 12;
    const ENTRY: usize = 6;
    const MAGIC_V1: u32 = 0x0CD2_0CD0;
    const MOST_STRIPES: u32 = 2000;
    let mut words = vec![0_u32; HEADER + MOST_STRIPES as usize * ENTRY];
    words[..2].copy_from_slice(&[MAGIC_V1, MOST_STRIPES]);
    let get_stripes = nix::request_code_readwrite!(b'f', 241, HEADER * size_of::<u32>());
    // SAFETY: `LL_IOC_LMV_GETSTRIPE` writes a header, and no more entries than the count allows.
    let result = unsafe { libc::ioctl(dir.as_raw_fd(), get_stripes, words.as_mut_ptr()) };
    let stripes = match Errno::result(result) {
        Err(Errno::ENODATA) => 0,
        result => result.map(|_| words[1] as usize)?,
    };
    if stripes > 0 {
        let entries = words[HEADER..].chunks(ENTRY).take(stripes);
        return Ok(entries.map(|entry| entry[ENTRY - 1]).collect());
    }

    let mut index = 0_u32;
    let get_index = nix::request_code_read!(b'f', 175, size_of::<c_int>());
    // SAFETY: `LL_IOC_GET_MDTIDX` writes one integer.
    Errno::result(unsafe { libc::ioctl(dir.as_raw_fd(), get_index, &raw mut index) })?;
    Ok(BTreeSet::from([index]))
}

/// Asks Lustre to spread a file that has no layout over all its targets, in stripes of `size` bytes.
/// If Lustre refuses, the file gets its directory's layout when it is next opened for writing.
pub fn stripe_widely(file: &File, size: u32) {
    /// `struct lov_user_md_v1` of `lustre_user.h`, with no list of targets.
    #[repr(C)]
    struct LustreLayout {
        magic: u32,
        pattern: u32,
        object: [u64; 2],
        stripe_size: u32,
        stripe_count: u16,
        first_target: u16,
        /// Some versions read as much as a `lov_user_md_v3` has, which adds the name of a pool.
        pool: [u8; 16],
    }
    const _: () = assert!(std::mem::offset_of!(LustreLayout, pool) == 32);
    const MAGIC_V1: u32 = 0x0BD1_0BD0;
    const RAID0: u32 = 1;
    let mut layout = LustreLayout {
        magic: MAGIC_V1,
        pattern: RAID0,
        object: [0; 2],
        stripe_size: size,
        // All ones mean every target, and a first target of Lustre's choice.
        stripe_count: u16::MAX,
        first_target: u16::MAX,
        pool: [0; 16],
    };
    let set_stripe = nix::request_code_write!(b'f', 154, size_of::<libc::c_long>());
    // SAFETY: `LL_IOC_LOV_SETSTRIPE` reads `layout`. Old versions also write the layout back, but
    // only after setting the count to zero, and so with no list of targets.
    unsafe { libc::ioctl(file.as_raw_fd(), set_stripe, &raw mut layout) };
}

/// Whether the kernel grants a read lease on `file`. The lease ends when that is closed.
pub fn take_read_lease(file: &File) -> bool {
    const F_SETSIG: c_int = 10;
    let descriptor = file.as_raw_fd();
    // SAFETY: The calls take no pointer. An open that meets the lease raises a signal here, and
    // unlike the usual SIGIO, SIGURG ends no process.
    unsafe {
        libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_RDLCK) == 0
    }
}

/// Writes up to `length` bytes from `address`, whoever owns that memory by the time that they are read.
pub fn write_from(
    file: &File,
    address: *const u8,
    length: usize,
    offset: u64,
) -> nix::Result<usize> {
    // SAFETY: Only the kernel reads the memory, and it gives an error if that is no longer mapped.
    let written =
        unsafe { libc::pwrite64(file.as_raw_fd(), address.cast(), length, offset.cast_signed()) };
    Errno::result(written).map(isize::cast_unsigned)
}

/// Copies `bytes` to `offset` in `file` through a mapping, and says whether all have arrived.
///
/// The kernel makes the copy. A store by this process would raise SIGBUS if the file system were full.
pub fn write_through_mapping(file: &File, offset: u64, bytes: &[u8]) -> bool {
    /// No machine has larger pages.
    const PAGE: u64 = 64 << 10;
    let before = (offset % PAGE) as usize;
    let (start, length) = ((offset - offset % PAGE).cast_signed(), before + bytes.len());
    let (access, anywhere) = (libc::PROT_READ | libc::PROT_WRITE, std::ptr::null_mut());
    let span = |iov_base| libc::iovec { iov_base, iov_len: bytes.len() };
    // SAFETY: The mapping is new, and nothing else knows of it. The kernel writes only within it, and
    // only reads `bytes`.
    unsafe {
        let mapped =
            libc::mmap(anywhere, length, access, libc::MAP_SHARED, file.as_raw_fd(), start);
        if mapped == libc::MAP_FAILED {
            return false;
        }
        let (to, from) = (span(mapped.byte_add(before)), span(bytes.as_ptr().cast_mut().cast()));
        let copied =
            libc::process_vm_readv(libc::getpid(), &raw const to, 1, &raw const from, 1, 0);
        libc::munmap(mapped, length);
        usize::try_from(copied) == Ok(bytes.len())
    }
}

/// Makes `range` of `target` share the blocks of that range of `source`.
pub fn clone_range(source: &File, target: &File, range: ByteRange) -> nix::Result<()> {
    // A length of zero would mean all the rest of the file.
    if range.is_empty() {
        return Ok(());
    }
    let request = libc::file_clone_range {
        src_fd: source.as_raw_fd().into(),
        src_offset: range.start,
        src_length: range.len(),
        dest_offset: range.start,
    };
    // SAFETY: `FICLONERANGE` only reads the request.
    let result = unsafe { libc::ioctl(target.as_raw_fd(), libc::FICLONERANGE, &raw const request) };
    Errno::result(result).map(drop)
}
