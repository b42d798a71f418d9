//! `sheaf export` and `sheaf import`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use fastrand::Rng;
use sheaf::Piece;

use crate::image::*;
use crate::rig::*;

/// Writes a sparse file in the cluster's folder.
fn sparse(rig: &Rig, name: &str, number: u64, size: u64, pieces: &[Piece]) {
    let file = File::create(rig.dir().join(name)).unwrap();
    file.set_len(size).unwrap();
    for piece in pieces {
        file.write_all_at(&content(number, &[*piece]), piece.offset).unwrap();
    }
}

fn exported(rig: &Rig, arguments: &str) -> Vec<u8> {
    succeeds(&mut rig.sheaf(&format!("export f out {arguments}")));
    fs::read(rig.dir().join("out")).unwrap()
}

#[test]
pub fn an_export_is_the_checkpoint_that_was_asked_for() {
    let (rig, size) = (Rig::new(), 150 * MIB + 5);
    let first = rig.save_whole("f", 1, 140 * MIB);
    let layout = scattered(&mut Rng::with_seed(1), size, 3, 9_000, 0.2);
    rig.save("f", 2, size, &layout).unwrap();
    same_bytes(&exported(&rig, ""), &first.updated(2, size, &layout).bytes);
    same_bytes(&exported(&rig, "--checkpoint 1"), &first.bytes);

    mentions(&fails(&mut rig.sheaf("export f out --checkpoint 3")), &["never committed"]);
    same_bytes(&fs::read(rig.dir().join("out")).unwrap(), &first.bytes);
    mentions(&fails(&mut rig.sheaf("export f log")), &["not an ordinary file"]);
}

#[test]
pub fn a_terabyte_of_holes_goes_in_and_out_as_holes() {
    let (rig, size) = (Rig::new(), 1 << 40);
    let pieces = [piece(10_000, 3 * MIB), piece(size / 2 + 1, 1), piece(size - 70_000, 9_000)];
    sparse(&rig, "in", 1, size, &pieces);
    assert_eq!(rig.json("import in f")["size"], size);
    assert!(rig.stored_bytes() < 16 * MIB);

    succeeds(&mut rig.sheaf("export f out"));
    let out = File::open(rig.dir().join("out")).unwrap();
    assert_eq!(out.metadata().unwrap().len(), size);
    assert!(out.metadata().unwrap().blocks() * 512 < 8 * MIB);
    for piece in pieces {
        let mut found = vec![1; piece.length as usize + 2];
        out.read_exact_at(&mut found, piece.offset - 1).unwrap();
        same_bytes(&found, &[vec![0], content(1, &[piece]), vec![0]].concat());
    }
}

#[test]
pub fn an_import_inherits_nothing() {
    let (rig, size) = (Rig::new(), 20 * MIB + 3);
    rig.save_whole("f", 6, size);
    let layout = vec![vec![piece(MIB + 1, 50_000), piece(size - 2, 2)]];
    sparse(&rig, "in", 7, size, &layout[0]);
    succeeds(&mut rig.sheaf("import in f"));
    rig.expect("f", &Image::default().updated(7, size, &layout));
}

#[test]
pub fn an_import_takes_more_pieces_than_can_be_mapped() {
    let (rig, size) = (Rig::new(), 33_000 * 8192);
    let layout = vec![(0..size).step_by(8192).map(|offset| piece(offset, 100)).collect::<Vec<_>>()];
    sparse(&rig, "in", 1, size, &layout[0]);
    succeeds(&mut rig.sheaf("import in f"));
    rig.expect("f", &Image::default().updated(1, size, &layout));
}

#[test]
pub fn an_import_has_one_direction_and_finds_its_number() {
    let rig = Rig::new();
    fs::write(rig.dir().join("in"), "some text").unwrap();
    fs::write(rig.dir().join("empty"), "").unwrap();
    mentions(&fails(&mut rig.sheaf("import f in")), &["cannot read f", "comes first"]);
    assert_eq!(rig.json("import in f")["checkpoint"], 1);
    assert_eq!(exported(&rig, ""), b"some text");
    assert_eq!(rig.json("import empty f --checkpoint 9")["checkpoint"], 9);
    assert_eq!(exported(&rig, ""), b"");
    assert_eq!(rig.json("import in empty")["file"], "empty");

    mentions(&fails(&mut rig.sheaf("import in f --checkpoint 9")), &["not above the newest"]);
    mentions(&fails(&mut rig.sheaf("import absent f")), &["cannot read absent"]);
}
