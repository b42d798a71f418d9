//! A catalog whose members are real processes, and the means to mistreat them.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use parking_lot::Mutex;
use sheaf_catalog::{Catalog, connect, format, probe_member, run_member};
use sheaf_core::Cluster;
use sheaf_core::cluster::{self, CatalogKind, CatalogMember};
use sheaf_net::Host;
use sheaf_net::os::{Keys, Runtime, Site, raise_descriptor_limit};
use tempfile::TempDir;

const AS_MEMBER: &str = "--as-member";
/// Only so that a test which would hang fails instead.
const FOR_EVER: Duration = Duration::from_secs(120);

/// If this process was started by [`Rig::start`], becomes that member and does not return.
pub fn become_member_if_asked() {
    raise_descriptor_limit();
    let arguments: Vec<_> = env::args().collect();
    if let [_, flag, path, member] = arguments.as_slice()
        && flag == AS_MEMBER
    {
        let site = Site::load(Path::new(path)).unwrap();
        let runtime = Runtime::new(&site, 4).unwrap();
        let Err(error) =
            runtime.block_on(run_member(&runtime.host(), &site, member.parse().unwrap()));
        eprintln!("{error}");
        std::process::exit(1);
    }
}

pub struct Rig {
    pub site: Site,
    pub host: Host,
    pub runtime: Runtime,
    processes: Mutex<[Option<Child>; 3]>,
    root: TempDir,
}

impl Rig {
    /// Nothing is formatted yet. Each member has a loopback address that no other test has.
    pub fn bare(kind: CatalogKind) -> Self {
        let root = TempDir::new().unwrap();
        let [a, b, c, d, ..] = RandomState::new().hash_one(0).to_le_bytes();
        let port = 10_000 + 2 * u16::from_le_bytes([c, d % 32]);
        let member = |id: u16| {
            let ip = format!("127.{}.{b}.{}", a | 1, id + 1);
            let peer_address = Some(format!("{ip}:{}", port + 1));
            CatalogMember {
                id,
                address: format!("{ip}:{port}"),
                peer_address,
                dir: id.to_string().into(),
            }
        };
        let members = (0..if kind == CatalogKind::Etcd { 3 } else { 1 }).map(member).collect();
        let catalog = cluster::CatalogConfig { kind, members };
        let cluster = Cluster { id: format!("test-{port}"), catalog, ..Cluster::default() };
        let site = found_site(root.path(), &cluster);
        let runtime = Runtime::new(&site, 4).unwrap();
        Self { site, host: runtime.host(), runtime, processes: Mutex::default(), root }
    }

    /// A new catalog, with all its members serving.
    pub fn new(kind: CatalogKind) -> Self {
        let rig = Self::bare(kind);
        let members = rig.members();
        members.iter().for_each(|&member| format(&rig.site, member).unwrap());
        rig.runtime.block_on(rig.start_and_wait(&members));
        rig
    }

    pub fn members(&self) -> Vec<u16> {
        self.site.cluster.catalog.members.iter().map(|member| member.id).collect()
    }

    pub fn client(&self) -> Arc<dyn Catalog> {
        connect(&self.host, &self.site)
    }

    /// The same cluster file, with another key beside it.
    pub fn site_with_another_key(&self) -> Site {
        found_site(&self.path("stranger"), &self.site.cluster)
    }

    /// A member's number is also the name of its folder.
    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.root.path().join(name.to_string())
    }

    pub fn start(&self, member: u16) {
        self.start_after(member, "true");
    }

    /// Starts a member from a shell that has first run `prelude`.
    pub fn start_after(&self, member: u16, prelude: &str) {
        let child = self.command(member, prelude).spawn().unwrap();
        assert!(self.processes.lock()[usize::from(member)].replace(child).is_none());
    }

    /// What a member that must not start has to say.
    pub fn start_error(&self, member: u16) -> String {
        // One that starts after all must fail the test, and not hang it.
        let watchdog =
            "(for _ in $(seq 600); do sleep 0.1; kill -0 $$ || exit; done; kill -9 $$) 2>&- &";
        let status = self.command(member, &format!("{watchdog} true")).status().unwrap();
        assert_eq!(status.code(), Some(1));
        self.log(member)
    }

    fn command(&self, member: u16, prelude: &str) -> Command {
        let log =
            File::options().create(true).append(true).open(self.path(format!("{member}.log")));
        let mut command = Command::new("sh");
        command
            .arg("-c")
            .arg(format!("{prelude}; exec \"$0\" \"$@\""))
            .arg(env::current_exe().unwrap());
        command.arg(AS_MEMBER).arg(&self.site.path).arg(member.to_string()).stderr(log.unwrap());
        command
    }

    fn log(&self, member: u16) -> String {
        fs::read_to_string(self.path(format!("{member}.log"))).unwrap_or_default()
    }

    /// Starts members, and waits until they all serve.
    pub async fn start_and_wait(&self, members: &[u16]) {
        members.iter().for_each(|&member| self.start(member));
        self.until_serving(members).await;
    }

    pub async fn until_serving(&self, members: &[u16]) {
        for &member in members {
            let identity = self.eventually(async || {
                assert!(!self.has_ended(member), "member {member} has ended");
                probe_member(&self.host, &self.site, member).await
            });
            assert_eq!(identity.await.pid, self.pid(member));
        }
    }

    pub async fn eventually<T>(&self, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
        let began = self.host.now();
        loop {
            if let Some(value) = attempt().await {
                return value;
            }
            assert!(self.host.now().saturating_sub(began) < FOR_EVER, "it never happened");
            self.host.sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn has_ended(&self, member: u16) -> bool {
        let mut processes = self.processes.lock();
        processes[usize::from(member)].as_mut().unwrap().try_wait().unwrap().is_some()
    }

    /// Whether a member has started its etcd.
    pub fn has_child(&self, member: u16) -> bool {
        self.pid(member) != self.own_pid(member)
    }

    fn own_pid(&self, member: u16) -> u32 {
        self.processes.lock()[usize::from(member)].as_ref().unwrap().id()
    }

    /// The process that serves: the member's child if it has one, as an etcd member does.
    fn pid(&self, member: u16) -> u32 {
        let own = self.own_pid(member);
        let children = fs::read_to_string(format!("/proc/{own}/task/{own}/children")).unwrap();
        children.trim().parse().unwrap_or(own)
    }

    pub fn kill(&self, members: &[u16]) {
        let take = |&member| self.processes.lock()[usize::from(member)].take();
        let mut children: Vec<_> = members.iter().filter_map(take).collect();
        children.iter_mut().for_each(|child| child.kill().unwrap());
        children.iter_mut().for_each(|child| _ = child.wait().unwrap());
    }

    pub fn pause(&self, member: u16) {
        self.shell(&format!("kill -STOP {}", self.pid(member)));
    }

    pub fn resume(&self, member: u16) {
        self.shell(&format!("kill -CONT {}", self.pid(member)));
    }

    /// Runs a command among the members' folders.
    pub fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-c", script]).current_dir(self.root.path()).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.kill(&self.members());
        for member in self.members().into_iter().filter(|_| thread::panicking()) {
            let log = self.log(member);
            let last: Vec<_> = log.lines().rev().take(25).collect();
            eprintln!("member {member} said, last line first:\n{}", last.join("\n"));
        }
    }
}

fn found_site(dir: &Path, cluster: &Cluster) -> Site {
    Keys::generate(&dir.join("secret")).unwrap();
    fs::write(dir.join("cluster.toml"), cluster.to_toml()).unwrap();
    Site::load(&dir.join("cluster.toml")).unwrap()
}
