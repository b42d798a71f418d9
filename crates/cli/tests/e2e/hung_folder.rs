//! A file system that does not answer.

use std::fs::{self, File};
use std::process::Command;

use sheaf_core::folder::{CATALOG_DIR, Format};

use crate::folder::rig;
use crate::rig::{eventually, succeeds};

#[test]
fn a_call_that_waits_for_the_file_system_says_so_and_then_goes_on() {
    let rig = rig(Format::Segments);
    rig.save_whole("f", 1, 10);
    // Opening a named pipe blocks, as any call on a hung file system does.
    let entry = rig.store().join(CATALOG_DIR).join(format!("{:012}", 0));
    let (contents, log) = (fs::read(&entry).unwrap(), rig.dir().join("stderr"));
    fs::remove_file(&entry).unwrap();
    succeeds(Command::new("mkfifo").arg(&entry));

    let mut listing = rig.sheaf("ls").stderr(File::create(&log).unwrap()).spawn().unwrap();
    eventually("the wait was logged", || {
        let log = fs::read_to_string(&log).unwrap();
        log.contains("waiting for the file system") && log.contains(entry.to_str().unwrap())
    });
    fs::write(&entry, contents).unwrap();
    assert!(listing.wait().unwrap().success());
}
