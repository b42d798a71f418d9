//! How the runtime behaves as a guest in someone else's process.

#![allow(unsafe_code)]

use std::future::pending;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use futures::FutureExt;
use nix::sys::resource::{Resource, setrlimit};
use parking_lot::RwLock;
use sheaf_core::message::Identify;
use sheaf_net::Peer;

use crate::rig::{FOR_EVER, Rig, every_transport, frame, loopback, pass};
use crate::strangers::assert_unharmed;

/// Between `fork` and `exec` a child shares our sockets, and so keeps their names taken.
pub static NO_CHILDREN: RwLock<()> = RwLock::new(());

/// Runs the calling test again as a child, in which it does `test`. Only the parent gets a status.
fn run_child(variables: &[(&str, &str)], test: impl FnOnce()) -> Option<ExitStatus> {
    if env::var_os("IN_OWN_PROCESS").is_some() {
        test();
        return None;
    }
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", "--nocapture", thread::current().name().unwrap()]).stdout(Stdio::null());
    let _no_others = NO_CHILDREN.write();
    Some(child.env("IN_OWN_PROCESS", "1").envs(variables.iter().copied()).status().unwrap())
}

pub fn in_own_process(test: impl FnOnce()) {
    run_child(&[], test).inspect(|status| assert!(status.success(), "{status}"));
}

fn count(folder: &str) -> usize {
    fs::read_dir(folder).unwrap().count()
}

#[test]
fn writing_to_a_closed_socket_raises_no_signal() {
    in_own_process(|| {
        // SAFETY: This installs no handler. It restores what a C program starts with.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) };
        for (rig, address) in every_transport() {
            let (mut near, _) = rig.run(rig.pipes(&address));
            let mut send = || rig.run(near.sender.send(vec![frame(10, 10)]));
            while !send().is_err_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe) {}
        }
    });
}

#[test]
fn a_runtime_takes_one_thread_and_gives_everything_back() {
    in_own_process(|| {
        let rig = Rig::new("");
        let (threads, descriptors) = (count("/proc/self/task"), count("/proc/self/fd"));
        let runtime = rig.sibling(|_| {});
        let listener = runtime.host().listen(&loopback()).unwrap();
        let pipe = rig.run(runtime.host().dial(&listener.address())).unwrap();
        assert_eq!(count("/proc/self/task"), threads + 1);

        let wide = runtime.host().widened();
        wide.spawn(pending().map(move |()| drop((listener, pipe))).boxed());
        drop((wide, runtime));
        assert_eq!(count("/proc/self/fd"), descriptors);
        // A thread that has been joined may stay listed for a moment.
        rig.run(async {
            while count("/proc/self/task") > threads {
                rig.host.sleep(Duration::from_millis(1)).await;
            }
        });
    });
}

#[test]
fn what_outlives_its_runtime_waits_and_does_not_panic() {
    let rig = Rig::new("");
    let (runtime, mute) =
        (rig.sibling(|_| {}), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let host = runtime.host();
    let peer = Peer::new(&host, &mute.local_addr().unwrap().to_string(), FOR_EVER);
    assert!(peer.call(&Identify).now_or_never().is_none());
    let (task, timer) = (host.task(pending::<()>()), host.sleep(FOR_EVER));
    drop(runtime);
    drop(peer);
    assert_eq!((task.now_or_never(), timer.now_or_never()), (None, None));
}

#[test]
fn a_task_passes_its_panic_on_and_stops_when_it_is_dropped() {
    let rig = Rig::new("");
    let task = std::panic::AssertUnwindSafe(rig.host.task(async { panic!("on purpose") }));
    assert!(rig.run(task.catch_unwind()).is_err());
    let work = rig.host.blocking(|| panic!("on purpose"));
    assert!(rig.run(std::panic::AssertUnwindSafe(work).catch_unwind()).is_err());

    let (held, released) = tokio::sync::oneshot::channel::<()>();
    drop(rig.host.task(pending().map(move |()| drop(held))));
    assert!(rig.run(released).is_err());
    let (sender, receiver) = tokio::sync::oneshot::channel();
    rig.host.task(rig.host.sleep(Duration::from_millis(5)).map(|()| sender.send(()))).detach();
    assert!(rig.run(receiver).is_ok());
}

#[test]
fn our_threads_leave_signals_to_the_application() {
    let rig = Rig::new("");
    let status = rig.run(rig.host.task(async { fs::read_to_string("/proc/thread-self/status") }));
    let status = status.unwrap();
    let blocked =
        u64::from_str_radix(&status.split_once("SigBlk:\t").unwrap().1[..16], 16).unwrap();
    let is_blocked = |signal: i32| blocked >> (signal - 1) & 1 == 1;
    assert!(is_blocked(libc::SIGTERM) && is_blocked(libc::SIGALRM) && !is_blocked(libc::SIGSEGV));
}

fn take_all_descriptors() -> Vec<fs::File> {
    std::iter::from_fn(|| fs::File::open("/dev/null").ok()).collect()
}

#[test]
fn the_soft_limit_on_descriptors_is_raised_once_it_is_reached() {
    in_own_process(|| {
        setrlimit(Resource::RLIMIT_NOFILE, 64, 128).unwrap();
        let rig = Rig::new("");
        let mut listener = rig.host.listen(&loopback()).unwrap();
        let hoard = take_all_descriptors();
        assert!(hoard.len() < 64);
        assert_unharmed(&rig, &mut *listener);
    });
}

#[test]
fn a_listener_outlives_a_shortage_of_descriptors() {
    in_own_process(|| {
        setrlimit(Resource::RLIMIT_NOFILE, 64, 64).unwrap();
        let rig = Rig::new("");
        let mut listener = rig.host.listen(&loopback()).unwrap();
        let caller = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None);
        let hoard = take_all_descriptors();

        let error = rig.run(rig.host.dial(&listener.address())).err().unwrap();
        assert!(error.to_string().contains("`ulimit -n`, now 64"), "{error}");
        let target: std::net::SocketAddr = listener.address().to_string().parse().unwrap();
        caller.as_ref().unwrap().connect(&target.into()).unwrap();
        thread::sleep(Duration::from_millis(100));
        drop(hoard);
        assert_unharmed(&rig, &mut *listener);
    });
}

#[test]
fn the_last_descriptors_are_kept_for_the_catalog() {
    in_own_process(|| {
        let rig = Rig::new("");
        let mut listener = rig.host.listen(&loopback()).unwrap();
        let address = listener.address();
        let client =
            rig.sibling(|cluster| cluster.catalog.members[0].address = address.to_string());
        setrlimit(Resource::RLIMIT_NOFILE, 64, 64).unwrap();
        let mut hoard = take_all_descriptors();
        hoard.truncate(hoard.len() - 4);

        let dial_error = |host: &sheaf_net::Host| rig.run(host.dial(&address)).err().unwrap();
        let shortage = "out of file descriptors: raise `ulimit -n`, now 64";
        assert_eq!(dial_error(&rig.host).to_string(), shortage);
        // One that takes it for the catalog gets through, to a listener that is as short.
        assert_eq!(dial_error(&client.host()).to_string(), format!("the other end is {shortage}"));
        drop(hoard);
        assert_unharmed(&rig, &mut *listener);
    });
}

#[test]
#[cfg(target_env = "gnu")]
fn an_idle_connection_holds_little_memory_even_after_a_large_frame() {
    in_own_process(|| {
        // SAFETY: The call takes no pointer.
        let allocated = || unsafe { libc::mallinfo2() }.uordblks;
        let rig = Rig::new("");
        let (large, before) = (frame(200_000, 200_000), allocated());
        let idle = |_| {
            let (mut near, mut far) = rig.run(rig.pipes(&loopback()));
            rig.run(pass(&mut near, &mut far, vec![large.clone()]));
            assert!(
                [&mut near, &mut far].map(|end| end.receiver.head().now_or_never())[1].is_none()
            );
            (near, far)
        };
        let connections: Vec<_> = (0..200).map(idle).collect();
        let each_end = (allocated() - before) / connections.len() / 2;
        assert!(each_end < 16_000, "{each_end} bytes");
    });
}

#[test]
#[cfg(debug_assertions)]
fn a_trap_springs_at_its_step() {
    use std::os::unix::process::ExitStatusExt;

    use sheaf_net::{InjectedBug, Step};

    let folder = tempfile::TempDir::new().unwrap();
    let variables =
        [("SHEAF_TRAPS", folder.path().to_str().unwrap()), ("SHEAF_INJECTED_BUG", "NoFence")];
    let status = run_child(&variables, || {
        let traps = std::path::PathBuf::from(env::var("SHEAF_TRAPS").unwrap());
        let rig = Rig::new("");
        assert!(
            rig.host.has_bug(InjectedBug::NoFence) && !rig.host.has_bug(InjectedBug::NoRewrite)
        );
        fs::write(traps.join(format!("{}.Sealed", rig.host.identity().pid)), "kill\n").unwrap();
        rig.run(rig.host.step(Step::Written));
        // Killed, this process will not clean up after itself.
        fs::remove_dir(&folder).unwrap();
        fs::remove_dir_all(&rig.folder).unwrap();
        rig.run(rig.host.step(Step::Sealed));
    });
    assert_eq!(status.and_then(|status| status.signal()), Some(libc::SIGKILL));
    let trap = folder.path().read_dir().unwrap().next().unwrap().unwrap().file_name();
    assert!(trap.to_str().unwrap().ends_with(".Sealed.sprung"));
}

#[test]
fn no_descriptor_takes_the_place_of_a_standard_one_that_is_closed() {
    in_own_process(|| {
        let rig = Rig::new("");
        fn with_closed<T>(make: impl FnOnce() -> T) -> T {
            // SAFETY: Nothing in this process owns them.
            (0..2).for_each(|standard| _ = unsafe { libc::close(standard) });
            let made = make();
            for standard in 0..2 {
                let found = fs::read_link(format!("/proc/self/fd/{standard}")).unwrap();
                assert_eq!(found.as_os_str(), "/dev/null");
            }
            made
        }
        let runtime = with_closed(|| rig.sibling(|_| {}));
        with_closed(|| runtime.host().share_memory(4096).unwrap());
        with_closed(|| runtime.host().listen(&loopback()).unwrap());
    });
}
