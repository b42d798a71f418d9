//! Who touches a folder, and who can connect to a job that saves to one.

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};
use sheaf::Format;
use sheaf_folder::JobFiles;
use sheaf_local::{NodeRanks, Ranks};
use sheaf_net::Secret;
use sheaf_net::os::{Keys, Runtime, Site};

use crate::bad_folders::Setup;
use crate::folder::FORMATS;
use crate::rig::*;
use crate::strangers::{Socket, answers};

#[test]
fn only_leaders_touch_the_folder() {
    for setup in FORMATS.map(Setup::new) {
        let trace = "strace -f -y -e trace=%file,%desc -o trace-$SHEAF_NODE-$SHEAF_RANK ./program";
        succeeds(&mut setup.sheaf(&format!("run -n 12 --nodes 3 sh -c '{trace}'")));
        let name = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
        let traces = files_under(setup.rig.dir());
        let traces: Vec<_> = traces.iter().filter(|it| name(it).starts_with("trace-")).collect();
        let touches = |trace: &&&PathBuf| fs::read_to_string(trace).unwrap().contains("/store");
        let touching: Vec<_> = traces.iter().filter(touches).map(|it| name(it)).collect();
        let nodes: BTreeSet<_> = touching.iter().map(|name| name.split('-').nth(1)).collect();
        assert_eq!((traces.len(), touching.len(), nodes.len()), (12, 3, 3), "{touching:?}");
    }
}

/// Starts one rank of `job`, on a node of its own.
fn start(setup: &Setup, job: &NodeRanks, rank: u32) -> Ranks {
    let share = NodeRanks { ranks: rank..rank + 1, nodes: vec![format!("n{rank}")], ..job.clone() };
    let program = |_| {
        let mut program = Command::new(setup.rig.dir().join("program"));
        program.env("SHEAF_INTERFACE", "lo").stdout(Stdio::null());
        program
    };
    share.start(program).unwrap()
}

/// The secrets that a leader of `job` would find.
fn secrets(site: &Site, job: &NodeRanks) -> Vec<Secret> {
    let runtime = Runtime::new(site, 1).unwrap();
    let files = JobFiles::of(&runtime.host(), site.cluster.stripe, &job.job).unwrap();
    let found = runtime.block_on(files.read());
    found.into_iter().map(|file| file.secret).collect()
}

/// A connection to a local socket that another user has made. It takes root, or `sudo`.
fn connected_by_another_user(name: &str) -> UnixStream {
    let script = "import socket, sys; socket.socket(fileno=0).connect('\\0' + sys.argv[1])";
    let socket: OwnedFd =
        socket(AddressFamily::Unix, SockType::Stream, SockFlag::SOCK_CLOEXEC, None).unwrap();
    let mut connect = Command::new(if nix::unistd::geteuid().is_root() { "env" } else { "sudo" });
    connect.args(["setpriv", "--reuid", "54321", "/usr/bin/python3", "-c", script, name]);
    succeeds(connect.current_dir("/").stdin(socket.try_clone().unwrap()));
    socket.into()
}

#[test]
fn only_the_run_gets_through_its_ports_and_only_its_user_through_its_sockets() {
    let setup = Setup::new(Format::Segments);
    let (site, job) = (sheaf_fs::open_site(&setup.rig.location()).unwrap(), setup.rig.share(2));
    let mut dead = start(&setup, &job, 0);
    eventually("the first run has a secret", || secrets(&site, &job).len() == 1);
    let job_files = || files_under(&setup.rig.store().join(".sheaf/jobs"));
    // A kill before this would leave a temporary file, which only its age gets removed.
    eventually("it has finished publishing that", || job_files().len() == 1);
    let old = Keys::from_secret(&secrets(&site, &job)[0]);
    dead.signal(sheaf::Rank(0), sheaf_local::Signal::SIGKILL).unwrap();
    dead.wait().unwrap();

    let (left_over, mut root) = (job_files(), start(&setup, &job, 0));
    eventually("the second run has replaced it", || {
        job_files().iter().all(|file| !left_over.contains(file)) && secrets(&site, &job).len() == 1
    });
    let ours = Keys::from_secret(&secrets(&site, &job)[0]);
    let sockets = Socket::all_of(root.children().values().next().unwrap().id());
    assert_eq!(sockets.len(), 3);
    for socket in &sockets {
        let opened_by = [&ours, &old, &site.keys].map(|keys| socket.answers(&keys.client_config()));
        match socket {
            Socket::Port(_) => assert_eq!(opened_by, [true, false, false]),
            Socket::Local(name) => {
                assert_eq!(opened_by, [false, false, true]);
                let connect = || Box::new(connected_by_another_user(name)) as _;
                assert!(!answers(connect, &site.keys.client_config()));
            }
        }
    }

    // A file that others could read, or could have planted, is not trusted.
    let file = job_files().remove(0);
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    for (mode, believed) in [(0o640, 0), (0o600, 1)] {
        fs::set_permissions(&file, PermissionsExt::from_mode(mode)).unwrap();
        assert_eq!(secrets(&site, &job).len(), believed);
    }

    start(&setup, &job, 1).wait().unwrap();
    root.wait().unwrap();
    mentions(&succeeds(&mut setup.sheaf("ls")), &["\nf "]);
    assert_eq!(job_files(), Vec::<PathBuf>::new());
}
