//! `SHEAF_COMPRESS`: whatever reads a checkpoint gives the bytes that were saved.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::Value;
use sheaf::{Format, Location};
use sheaf_local::{ClusterShape, Role};

use crate::image::{Image, content, piece, same_bytes, scattered};
use crate::mount::Mount;
use crate::rig::*;

fn is_flat(rig: &Rig) -> bool {
    matches!(rig.location(), Location::Folder(_, options, _) if options.format == Format::Flat)
}

/// A smooth field, some noise, and an odd length.
fn sample() -> Vec<u8> {
    let field = (0..1_500_000).flat_map(|index| (f64::from(index) / 4e4).sin().to_le_bytes());
    field.chain(content(1, &[piece(0, 3_000_001)])).collect()
}

/// Imports the [`sample`] as the next checkpoint of `f`, and gives what that takes for each of its bytes.
fn import(rig: &Rig, compress: &str) -> f64 {
    fs::write(rig.dir().join("in"), sample()).unwrap();
    succeeds(rig.sheaf("import in f").env("SHEAF_COMPRESS", compress));
    let listed = rig.json("ls f");
    let newest = listed["files"][0]["checkpoints"].as_array().unwrap().last().unwrap();
    newest["stored"].as_f64().unwrap() / newest["declared"].as_f64().unwrap()
}

fn expect_export(rig: &Rig, bytes: &[u8]) {
    succeeds(&mut rig.sheaf("export f out"));
    same_bytes(&fs::read(rig.dir().join("out")).unwrap(), bytes);
}

#[test]
pub fn compressed_saves_are_read_on_every_path() {
    let rig = Rig::new();
    assert_eq!(import(&rig, "off"), 1.0);
    let stored = import(&rig, "on");
    assert!(if is_flat(&rig) { stored == 1.0 } else { stored < 0.8 }, "{stored}");
    mentions(&succeeds(&mut rig.sheaf("ls")), &["DECLARED", "STORED"]);

    // Plain layers over the compressed one, until some of that has been compacted.
    let bytes = sample();
    let size = bytes.len() as u64;
    let mut image = Image { number: 2, size, bytes };
    for number in 3..9 {
        let layout = scattered(&mut fastrand::Rng::with_seed(number), size, 3, 9000, 0.3);
        rig.save("f", number, size, &layout).unwrap();
        image = image.updated(number, size, &layout);
        if number == 3 {
            succeeds(&mut rig.sheaf("verify f"));
            expect_export(&rig, &image.bytes);
            let mount = Mount::new(&rig);
            let mut found = vec![0; 70_000];
            mount.open("f").read_exact_at(&mut found, 65_001).unwrap();
            same_bytes(&found, &image.bytes[65_001..][..70_000]);
        }
        rig.expect("f", &image);
    }
}

#[test]
pub fn a_series_of_fields_is_restarted_on_either_grid() {
    let rig = Rig::shaped(ClusterShape { aggregators: 0, ..ClusterShape::default() });
    for how in ["--same-grid", "--placement shuffled", "--update 20"] {
        let arguments =
            format!("bench -n 4 --nodes 2 --bytes 40MB --saves 2 --content fields {how}");
        let mut bench = rig.sheaf(&arguments);
        let printed = succeeds(bench.arg("--json").env("SHEAF_COMPRESS", "on"));
        let series: Value = serde_json::from_str(&printed).unwrap();
        let shrinkage = series["calls"][0]["report"]["shrinkage"].as_u64().unwrap();
        assert!(if is_flat(&rig) { shrinkage == 0 } else { shrinkage > 10_000_000 }, "{shrinkage}");
    }
}

#[test]
fn a_compressed_checkpoint_is_rebuilt_from_parity_and_repaired() {
    let rig = Rig::shaped(ClusterShape { servers: 3, ..ClusterShape::default() });
    assert!(import(&rig, "on") < 0.8);
    for server in 0..3 {
        rig.destroy(Role::Server.number(server));
        expect_export(&rig, &sample());
        succeeds(&mut rig.sheaf("up ."));
        let is_whole = || rig.sheaf("verify f").output().unwrap().status.success();
        eventually("the repair has ended", is_whole);
    }
    expect_export(&rig, &sample());
}

#[test]
fn a_flipped_bit_in_a_compressed_file_fails_the_read() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    import(&rig, "on");
    let files = files_under(&rig.store().join("f.sheaf/1"));
    let largest = files.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(largest).unwrap();
    bytes[1000] ^= 1;
    fs::remove_file(largest).unwrap();
    fs::write(largest, bytes).unwrap();
    mentions(&fails(&mut rig.sheaf("export f out")), &["damaged"]);
    fails(&mut rig.sheaf("verify f"));
}
