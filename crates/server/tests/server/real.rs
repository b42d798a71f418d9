//! Real files, threads and sockets.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::join_all;
use sheaf_core::cluster::{CatalogConfig, CatalogMember};
use sheaf_core::codec::checksum;
use sheaf_core::message::Identify;
use sheaf_core::message::server::{Confirm, Scrub, Seal, ServerError, Write};
use sheaf_core::{Cluster, ServerId};
use sheaf_net::Bulk;
use sheaf_net::os::{Keys, Runtime, Site};
use sheaf_server::OsDisk;
use sheaf_server::format::Kind;
use tempfile::TempDir;

use crate::rig::{FlakyCatalog, Running, cluster_of_one, content, object};

const STRIPE: u64 = 1 << 20;

struct Machine {
    site: Site,
    dir: PathBuf,
    catalog: tokio::sync::OnceCell<Arc<FlakyCatalog>>,
    _root: TempDir,
}

impl Machine {
    fn under(parent: impl AsRef<Path>) -> Self {
        let root = TempDir::new_in(parent).unwrap();
        let secret = root.path().join("secret");
        Keys::generate(&secret).unwrap();
        let address = "127.0.0.1:1".into();
        let members =
            vec![CatalogMember { id: 0, address, peer_address: None, dir: "catalog".into() }];
        let catalog = CatalogConfig { members, ..CatalogConfig::default() };
        let cluster = Cluster { catalog, suspect_after: 20.0, ..cluster_of_one() };
        let (path, keys) = (root.path().join("cluster.toml"), Keys::load(&secret).unwrap());
        let site = Site { path, from: None, cluster: Arc::new(cluster), keys };
        Self { site, dir: root.path().join("servers/0"), catalog: Default::default(), _root: root }
    }

    fn new() -> Self {
        Self::under(env!("CARGO_TARGET_TMPDIR"))
    }

    /// One boot of the server's process.
    fn live<T>(&self, story: impl AsyncFnOnce(Running) -> T) -> T {
        let runtime = Runtime::new(&self.site, 2).unwrap();
        let (host, disk) = (runtime.host(), Arc::new(OsDisk::open(&self.dir).unwrap()));
        runtime.block_on(async {
            let catalog = self.catalog.get_or_init(|| FlakyCatalog::open(&host)).await.clone();
            let server =
                Running::begin(&host, &self.site.cluster, ServerId(0), disk, catalog).await;
            story(server.unwrap()).await
        })
    }

    fn sealed(&self, serial: u32) -> PathBuf {
        self.dir.join(Kind::Sealed.name(object(serial)))
    }
}

fn saves_and_restarts(machine: &Machine) {
    let stripes = [(4, 100_001), (0, STRIPE), (1, 1), (2, 64 << 10)];
    let (part, position) = machine.live(async |server| {
        let written = join_all(stripes.map(|(slot, length)| server.put(0, slot, length))).await;
        assert!(written.iter().all(Result::is_ok));
        let part = server.part(0, stripes.iter().map(|(_, length)| length).sum());
        assert_eq!(server.ask(Seal(vec![part])).await.0, []);
        server.put(1, 0, 5).await.unwrap();
        let position = server.copy_a_change().await.unwrap();
        assert_eq!(server.ask(Identify).await.pid, std::process::id());
        (part, position)
    });
    assert_eq!(fs::metadata(machine.sealed(0)).unwrap().len(), 4 * STRIPE + 26 * 4096);
    machine.live(async |server| {
        assert_eq!(
            (server.inventory().await, server.health().await.position),
            (vec![object(0)], position)
        );
        assert_eq!(server.ask(Confirm(vec![part])).await.refused.0, []);
        for (slot, length) in stripes {
            assert_eq!(server.get(0, slot, length).await, Ok(()));
        }
        let middle = content(0, 4, 100_001).slice(65_000..99_000);
        assert_eq!(server.read_at(0, 4 * STRIPE + 65_000, 34_000).await, Ok(middle));
        server.delete([object(0)]).await.unwrap();
    });
    assert!(!machine.sealed(0).exists());
}

#[test]
fn saves_and_restarts_on_a_disk() {
    saves_and_restarts(&Machine::new());
}

#[test]
fn saves_and_restarts_on_tmpfs() {
    saves_and_restarts(&Machine::under("/dev/shm"));
}

#[test]
fn a_write_that_was_damaged_on_the_way_closes_its_link_and_is_not_stored() {
    // A whole stripe, a part of one, and parts of two.
    let writes = [(0, STRIPE), (7, 100), (STRIPE - 50, 100)];
    let cases = [false, true].into_iter().flat_map(|trusts| writes.map(|write| (trusts, write)));
    for (trust_network, (offset, length)) in cases {
        let mut machine = Machine::new();
        Arc::make_mut(&mut machine.site.cluster).trust_network = trust_network;
        machine.live(async |server| {
            let bytes = content(0, 0, length);
            let sent = Some(checksum(&bytes) ^ 1);
            let bulk = Bulk { parts: vec![bytes], checksum: sent, ..Bulk::default() };
            let write = Write { object: object(0), offset, client: 1 };
            assert!(server.link.exchange(&write, bulk).await.is_err());
        });
        assert!(!machine.dir.join(Kind::Open.name(object(0))).exists());
    }
}

#[test]
fn unaligned_writes_are_merged() {
    Machine::new().live(async |server| {
        let (whole, piece) = (content(0, 0, 2 * STRIPE), 300_001);
        let writes = (0..).zip(whole.chunks(piece)).map(|(client, bytes)| {
            let write = Write { object: object(0), offset: client * piece as u64, client };
            server.write(write, whole.slice_ref(bytes))
        });
        assert!(join_all(writes).await.iter().all(Result::is_ok));
        assert_eq!(server.ask(Seal(vec![server.part(0, 2 * STRIPE)])).await.0, []);
        assert_eq!(server.read_at(0, 0, STRIPE).await.unwrap(), whole[..1 << 20]);
        assert_eq!(server.read_at(0, STRIPE, STRIPE).await.unwrap(), whole[1 << 20..]);
    });
}

#[test]
fn files_that_were_changed_cut_or_removed_are_noticed() {
    let machine = Machine::new();
    machine.live(async |server| {
        let parts = join_all((0..4).map(|serial| server.store(serial, &[STRIPE]))).await;
        let file = |serial| fs::File::options().write(true).open(machine.sealed(serial)).unwrap();
        file(0).write_all_at(b"rot", 500_000).unwrap();
        file(1).write_all_at(b"rot", STRIPE + 100).unwrap();
        file(2).set_len(1000).unwrap();
        fs::remove_file(machine.sealed(3)).unwrap();
        assert_eq!(server.get(0, 0, STRIPE).await, Err(ServerError::Damaged));
        assert_eq!(server.ask(Scrub(vec![object(1)])).await.0.len(), 1);
        assert_eq!(server.get(2, 0, STRIPE).await, Err(ServerError::Damaged));
        assert_eq!(server.ask(Confirm(parts)).await.refused.0.len(), 4);
        assert_eq!(server.health().await.damage_found, 4);
    });
}

#[test]
fn a_copy_of_the_folder_is_not_the_same_disk() {
    let machine = Machine::new();
    machine.live(async |server| {
        let (part, aside) = (server.store(0, &[9]).await, machine.dir.with_extension("aside"));
        fs::rename(&machine.dir, &aside).unwrap();
        fs::create_dir(&machine.dir).unwrap();
        for file in fs::read_dir(aside).unwrap().flatten() {
            fs::copy(file.path(), machine.dir.join(file.file_name())).unwrap();
        }
        // The server may have left already, which confirms nothing either.
        assert_ne!(
            server.link.call(&Confirm(vec![part])).await.map(|answer| answer.refused.0),
            Ok(vec![])
        );
        assert!(server.serving.await.message.contains("removed or replaced"));
    });
}

#[test]
fn a_folder_has_one_server() {
    let machine = Machine::new();
    let _first = OsDisk::open(&machine.dir).unwrap();
    assert!(OsDisk::open(&machine.dir).err().unwrap().to_string().contains("another server"));
}

/// Markers work only in debug builds.
#[cfg(debug_assertions)]
#[test]
fn markers_make_the_disk_fail() {
    let machine = Machine::new();
    let mark = |name: &str| fs::write(machine.dir.join(name), "").unwrap();
    machine.live(async |server| {
        // A job's attempt is opened only once servers have verified the catalog. This rig's is not.
        server.copy_a_change().await.unwrap();
        server.store(0, &[9]).await;
        mark("fault.full");
        assert_eq!(server.put(1, 0, 9).await, Err(ServerError::NoSpace));
    });
    machine.live(async |server| {
        server.copy_a_change().await.unwrap();
        assert_eq!(server.delete([object(0)]).await, Ok(()));
        fs::remove_file(machine.dir.join("fault.full")).unwrap();
        mark("fault.fsync");
        server.put(2, 0, 9).await.unwrap();
        assert_eq!(server.ask(Seal(vec![server.part(2, 9)])).await.0.len(), 1);
    });
}
