//! The same cluster, with three etcd members as its catalog.

use sheaf_core::cluster::CatalogKind;
use sheaf_local::{ClusterShape, LocalCluster, Role, Signal};

use crate::rig::*;

fn rig() -> Rig {
    Rig::shaped(ClusterShape { catalog: CatalogKind::Etcd, ..ClusterShape::default() })
}

#[test]
fn any_one_member_may_be_dead_or_paused() {
    let rig = rig();
    for id in 0..3 {
        rig.kill(Role::Catalog.number(id)).unwrap();
        rig.expect("f", &rig.save_whole("f", u64::from(id) + 1, 3 * MIB));
        assert_eq!(rig.up().unwrap(), [Role::Catalog.number(id)]);
    }
    rig.instance(Role::Catalog.number(0)).unwrap().signal(Signal::SIGSTOP).unwrap();
    rig.expect("f", &rig.save_whole("f", 4, 3 * MIB));
}

#[test]
fn every_member_loses_its_disk_in_turn_and_nothing_is_forgotten() {
    let rig = rig();
    let image = rig.save_whole("f", 1, 3 * MIB);
    for id in 0..3 {
        rig.destroy(Role::Catalog.number(id));
        succeeds(&mut rig.sheaf("up ."));
    }
    LocalCluster::down(rig.dir()).unwrap();
    succeeds(&mut rig.sheaf("up ."));
    rig.expect("f", &image);

    let status = rig.json("status");
    let is_member = |process: &&serde_json::Value| process["role"] == "catalog";
    let members: Vec<_> =
        status["processes"].as_array().unwrap().iter().filter(is_member).collect();
    assert_eq!(members.len(), 3);
    assert!(members.iter().all(|member| member["up"] == true), "{members:?}");
}

#[test]
fn without_etcd_nothing_is_made() {
    let folder = tempfile::tempdir_in(SCRATCH).unwrap();
    let error = fails(sheaf(folder.path(), "up . --catalog etcd").env("PATH", ""));
    mentions(&error, &["etcd is not installed", "etcd-server"]);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
