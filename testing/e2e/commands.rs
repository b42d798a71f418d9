//! `sheaf ls`, `rm` and `demo`, and the conventions that every command follows.

use std::fs;

use serde_json::json;
use sheaf_core::cluster::CatalogKind;
use sheaf_local::{ClusterShape, Role};
use sheaf_net::os::Keys;

use crate::image::piece;
use crate::rig::*;

#[test]
fn ls_shows_the_kept_checkpoints_and_rm_removes_them() {
    let rig = Rig::new();
    assert_eq!(rig.json("ls"), json!({ "files": [] }));
    rig.save_whole("ice", 7, 10);
    rig.save_whole("ocean", 1, 5_000);
    rig.save_whole("ocean", 2, 5_000);
    rig.save("ocean", 4, 2_000_000, &vec![vec![piece(9, 30)]]).unwrap();

    let ocean = &rig.json("ls ocean")["files"];
    assert_eq!((ocean.as_array().unwrap().len(), &ocean[0]["name"]), (1, &json!("ocean")));
    let kept = |index: usize| {
        ["number", "size", "declared"].map(|it| ocean[0]["checkpoints"][index][it].clone())
    };
    assert_eq!([kept(0), kept(1)], [[2, 5_000, 5_000], [4, 2_000_000, 30]]);
    let table = succeeds(&mut rig.sheaf("ls"));
    assert_eq!(table.lines().count(), 4);
    mentions(&table, &["CHECKPOINT", "ice", "2.00 MB"]);

    succeeds(&mut rig.sheaf("rm ocean"));
    assert_eq!(rig.json("ls")["files"].as_array().unwrap().len(), 1);
    for command in ["ls ocean", "rm ocean", "verify ocean", "export ocean out"] {
        mentions(&fails(&mut rig.sheaf(command)), &["ocean"]);
    }
}

#[test]
fn commands_fail_when_there_is_no_cluster_to_ask() {
    let rig = Rig::new();
    succeeds(&mut rig.sheaf("down ."));
    for command in ["ls", "rm f", "verify f", "export f out", "import cluster.toml f"] {
        mentions(&fails(&mut rig.sheaf(command)), &["catalog"]);
        mentions(&fails(&mut sheaf(rig.dir(), command)), &["SHEAF_CLUSTER"]);
    }
}

#[test]
fn commands_that_are_for_servers_say_so_in_a_folder() {
    let rig = Rig::folder_keeping(sheaf::Format::Segments, 0);
    rig.save_whole("f", 1, 10);
    for command in ["status", "top", "keep", "keep 3", "recover"] {
        let with = |option| sheaf(rig.dir(), &format!("{command} {option} store"));
        for mut command in [rig.sheaf(command), with("--store"), with("--cluster")] {
            mentions(&fails(&mut command), &["is for a cluster of Sheaf's servers", "sheaf ls"]);
        }
    }
}

#[test]
fn commands_fail_with_another_clusters_key() {
    for catalog in [CatalogKind::Embedded, CatalogKind::Etcd] {
        let rig = Rig::shaped(ClusterShape {
            servers: 3,
            aggregators: 1,
            catalog,
            ..ClusterShape::default()
        });
        Keys::generate(&rig.dir().join("other/secret")).unwrap();
        fs::copy(&rig.site().path, rig.dir().join("other/cluster.toml")).unwrap();
        let error = |command| fails(&mut rig.sheaf(&format!("{command} --cluster other")));
        for command in ["ls", "rm f", "verify f", "export f out", "import cluster.toml f"] {
            mentions(&error(command), &["does not accept this key"]);
        }
        for command in ["status", "status --json", "top"] {
            mentions(&error(command), &["refuses the key", "other/secret"]);
        }

        let members = rig.processes().into_iter().filter(|one| one.role == Role::Catalog);
        members.for_each(|member| rig.kill(member).unwrap());
        mentions(&error("status"), &["refuses the key"]);
    }
}

#[test]
fn every_command_has_help_with_an_example() {
    let all = "up down server aggregator catalog run status ls rm export import verify init \
               copy diff digest check";
    let help = |command: &str| succeeds(&mut sheaf(SCRATCH.as_ref(), &format!("{command} --help")));
    for command in all.split(' ') {
        mentions(&help(""), &[&format!("\n  {command} ")]);
        mentions(&help(command), &["Example", &format!("\n  sheaf {command}")]);
    }
}

#[test]
fn the_demo_checks_every_byte_and_leaves_nothing() {
    let folder = tempfile::tempdir_in(SCRATCH).unwrap();
    let printed = succeeds(sheaf(folder.path(), "demo").env("TMPDIR", folder.path()));
    mentions(&printed, &["Kill an aggregator", "Every byte came back"]);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);

    let processes = fs::read_dir("/proc").unwrap().flatten();
    let mut folders = processes.filter_map(|process| process.path().join("cwd").read_link().ok());
    assert!(!folders.any(|working_in| working_in.starts_with(folder.path())));
}
