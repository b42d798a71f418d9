//! Which bytes of an ordinary path a write is for. `shim/routing.h` declares this.

#![allow(unsafe_code)]

use parking_lot::Mutex;
use sheaf_core::ByteRange;
use sheaf_export::c_function;
use sheaf_file::Access;
use sheaf_paths::Handle;

use crate::layout::Layout;
use crate::view::{FileView, ViewArguments};

#[c_function(on_panic = None)]
extern "C" fn path_make_view(wanted: &ViewArguments) -> Option<Box<FileView>> {
    FileView::new(wanted.displacement, wanted, true).ok().map(Box::new)
}

#[c_function]
extern "C" fn path_free_view(_view: Option<Box<FileView>>) {}

#[c_function]
extern "C" fn path_count_bytes(handle: &Mutex<Handle>, start: u64, length: u64) {
    handle.lock().edits.written.add(ByteRange::at(start, length));
}

#[c_function]
extern "C" fn path_count_in_view(
    handle: &Mutex<Handle>,
    view: Option<&FileView>,
    offset: i64,
    length: u64,
) {
    let edits = &mut handle.lock().edits;
    match view.and_then(|view| view.access(offset, Layout::dense(length)).ok()) {
        Some(access) => access.add_to(&mut edits.written),
        None => edits.has_unknown_writes = true,
    }
}
