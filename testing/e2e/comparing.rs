//! `sheaf copy`, `sheaf diff` and `sheaf digest`, and how ranks share a command.

use std::fs;

use serde_json::{Value, json};
use sheaf::{Block, Checkpoint, Element, Format, Map, Metadata, Order, View};

use crate::folder_tools::*;
use crate::image::{piece, same_bytes};
use crate::pins::pins;
use crate::rig::*;

const SHAPE: [u64; 2] = [1200, 1001];
const CELLS: usize = (SHAPE[0] * SHAPE[1]) as usize;

fn field() -> Vec<f64> {
    (0..CELLS).map(|at| if at % 50_000 < 2000 { 0.0 } else { at as f64 }).collect()
}

/// Saves `cells` as `t`, after an array of three bytes. Ranks hold rows, or else every so many cells by a map.
fn save(rig: &Rig, file: &str, number: u64, ranks: usize, is_mapped: bool, cells: &[f64]) {
    rig.job(ranks, |job, rank| {
        let (whole, rows) =
            (Block::whole("t", Element::Float64, Order::C, &SHAPE), SHAPE[0] / ranks as u64);
        let is_own =
            |at: &usize| rank == if is_mapped { at / 100 % ranks } else { at * ranks / CELLS };
        let ids = Vec::from_iter((0..CELLS).filter(is_own).map(|at| at as i64));
        let block = match is_mapped {
            true => whole.by_map(&Map::new(&ids, ids.len()).unwrap(), 0..2),
            false => whole.part(&[rank as u64 * rows, 0], &[rows, SHAPE[1]]),
        };
        let own = Vec::from_iter(ids.iter().map(|id| cells[*id as usize]));
        let flag = Block::whole("flag", Element::Int8, Order::C, &[3]);
        let mut metadata = Metadata::default();
        metadata.array_mut("t").dimensions(["y", "x"]).attribute("units", "K");
        let views = [View::new(&flag, &[1_i8, 2, 3]), View::new(&block, &own)];
        job.save_with(file, Checkpoint(number), &views, &metadata).unwrap();
    });
}

/// The exit status of a diff, and what it prints with `--json`.
fn diff(mut command: std::process::Command) -> (i32, Value) {
    let output = command.arg("--json").output().unwrap();
    let printed = serde_json::from_slice(&output.stdout);
    (output.status.code().unwrap(), printed.unwrap_or_else(|_| panic!("{output:?}")))
}

fn path_of(rig: &Rig) -> String {
    match rig {
        Rig::Folder(..) => rig.store().display().to_string(),
        Rig::Cluster(_) => rig.site().path.display().to_string(),
    }
}

#[test]
pub fn a_copy_keeps_its_number_and_arrays_and_is_pinned() {
    let (rig, archive) = (Rig::new(), Rig::folder_keeping(Format::Segments, 1));
    save(&rig, "f", 10, 3, true, &field());
    save(&rig, "f", 20, 2, false, &vec![1.0; CELLS]);
    let to = path_of(&archive);
    assert_eq!(rig.json(&format!("copy f --to {to} --checkpoint 10"))["checkpoint"], 10);
    succeeds(&mut rig.launched(4, &format!("copy f --to {to}")));
    assert_eq!(pins(&archive), [(10, "by_hand".into()), (20, "by_hand".into())]);
    let arrays = |rig: &Rig| rig.json("ls f")["files"][0]["checkpoints"][0]["arrays"].clone();
    assert_eq!(arrays(&archive), arrays(&rig));
    succeeds(&mut archive.sheaf("export f out --checkpoint 10"));
    let cells = field().into_iter().flat_map(f64::to_ne_bytes);
    same_bytes(
        &fs::read(archive.dir().join("out")).unwrap(),
        &Vec::from_iter([1, 2, 3].into_iter().chain(cells)),
    );
    mentions(&fails(&mut rig.sheaf(&format!("copy f --to {to}"))), &["not above the newest"]);
    mentions(&fails(&mut rig.sheaf("copy f --to absent")), &["no folder or cluster file"]);

    succeeds(&mut rig.sheaf("rm f"));
    succeeds(&mut archive.launched(3, &format!("copy f --to {}", path_of(&rig))));
    assert_eq!(pins(&rig), [(20, "by_hand".into())]);
    succeeds(&mut rig.sheaf(&format!("diff f f@20 --other {to}")));
    assert_eq!(diff(rig.sheaf(&format!("diff f f@10 --other {to}"))).0, 1);
}

#[test]
fn a_copy_does_not_pass_a_fill_value_off_as_saved_cells() {
    let [rig, archive] = [2; 2].map(|keep| Rig::folder_keeping(Format::Segments, keep));
    let save = |rig: &Rig, number, fill: i64| {
        let mut metadata = Metadata::default();
        metadata.array_mut("t").attribute("_FillValue", fill);
        let first = Block::whole("t", Element::Int8, Order::C, &[4]).part(&[0], &[1]);
        let views = [View::new(&first, &[1_i8])];
        agreed(rig.job(1, |job, _| job.save_with("f", Checkpoint(number), &views, &metadata)))
    };
    save(&rig, 1, -9).unwrap();
    succeeds(&mut rig.launched(2, &format!("copy f --to {}", path_of(&archive))));
    succeeds(&mut rig.sheaf(&format!("diff f f --other {}", path_of(&archive))));
    save(&rig, 2, -5).unwrap();
    save(&archive, 2, -5).unwrap();
    succeeds(&mut rig.sheaf(&format!("diff f f --other {}", path_of(&archive))));

    // A flat file has the value among its bytes.
    let flat = Rig::folder_keeping(Format::Flat, 2);
    let mut copy = rig.sheaf(&format!("copy f --to {}", path_of(&flat)));
    succeeds(copy.env("SHEAF_FORMAT", "flat"));
    mentions(&refused(save(&flat, 3, -9), sheaf::Status::Invalid), &["_FillValue", "a copy"]);
    save(&flat, 3, -5).unwrap();
    succeeds(&mut rig.sheaf(&format!("diff f f --other {}", path_of(&flat))));
}

#[test]
pub fn holes_are_neither_read_nor_copied_and_count_as_zeros() {
    let (rig, archive, size) = (Rig::new(), Rig::folder_keeping(Format::Segments, 2), 1 << 40);
    let layout =
        vec![vec![piece(10_001, 3 * MIB)], vec![piece(size / 2 + 1, 1), piece(size - 9, 9)]];
    rig.save("f", 1, size, &layout).unwrap();
    let copied =
        succeeds(&mut rig.launched(3, &format!("copy f --to {} --json", path_of(&archive))));
    assert_eq!(serde_json::from_str::<Value>(&copied).unwrap()["data_bytes"], 3 * MIB + 10);
    let digest = succeeds(&mut rig.sheaf("digest f"));
    assert_eq!(succeeds(&mut archive.sheaf("digest f")), digest);

    let write = |number, byte| {
        rig.job(1, |job, _| {
            job.write_all("f", Checkpoint(number), size, &[piece(size / 4, 1)], &[byte]).unwrap()
        })
    };
    write(2, 0);
    assert_eq!(succeeds(&mut rig.sheaf("digest f")), digest);
    succeeds(&mut rig.sheaf("diff f@1 f@2"));
    write(3, 7);
    assert_ne!(succeeds(&mut rig.sheaf("digest f")), digest);
    let (status, found) = diff(rig.launched(2, "diff f@2 f@3"));
    assert_eq!(
        (status, &found["arrays"][0]["first"]),
        (1, &json!({"cell": [size / 4], "values": [0, 7], "difference": 7}))
    );
}

#[test]
pub fn a_diff_names_the_first_differing_cell_and_the_largest_difference() {
    let (rig, mut cells) = (Rig::new(), field());
    save(&rig, "f", 1, 4, false, &cells);
    save(&rig, "same", 5, 3, true, &cells);
    mentions(&succeeds(&mut rig.sheaf("diff f same")), &["f@1 and same@5 are equal"]);
    let at = |row: u64, column: u64| (row * SHAPE[1] + column) as usize;
    cells[at(0, 5)] = -0.0;
    cells[at(710, 3)] += 2.5;
    cells[at(1110, 9)] -= 2.5;
    cells[CELLS - 1] = f64::NAN;
    save(&rig, "f", 2, 2, false, &cells);
    let expected = json!([{
        "name": "t", "cells": CELLS, "differing": 4, "not_numbers": 1,
        "first": {"cell": [0, 5], "values": [0.0, -0.0], "difference": 0.0},
        "largest": {"cell": [710, 3], "values": [710713.0, 710715.5], "difference": 2.5},
    }]);
    for command in [rig.sheaf("diff f@1 f"), rig.launched(5, "diff f@1 f")] {
        let (status, found) = diff(command);
        assert_eq!((status, &found["arrays"]), (1, &expected));
    }
    for mut command in [rig.sheaf("diff f f@9"), rig.launched(2, "diff f f@9")] {
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert_eq!(String::from_utf8(output.stderr).unwrap().matches("never committed").count(), 1);
    }
}

#[test]
fn a_diff_names_what_the_two_list_differently() {
    let rig = Rig::folder_keeping(Format::Segments, 9);
    let save = |number, step: i64, arrays: &[(&str, u64)]| {
        rig.job(1, |job, _| {
            let blocks = Vec::from_iter(
                arrays
                    .iter()
                    .map(|(name, cells)| Block::whole(name, Element::Int8, Order::C, &[*cells])),
            );
            let views = Vec::from_iter(
                blocks
                    .iter()
                    .zip(arrays)
                    .map(|(block, it)| View::new(block, &[1_i8; 9][..it.1 as usize])),
            );
            let mut metadata = Metadata::default();
            metadata.attributes.set("step", step);
            job.save_with("f", Checkpoint(number), &views, &metadata).unwrap();
        })
    };
    save(1, 1, &[("b", 2), ("c", 3)]);
    save(2, 2, &[("b", 2), ("c", 3)]);
    save(3, 1, &[("a", 1), ("b", 4), ("c", 3)]);
    let mismatches = |arguments| diff(rig.sheaf(arguments)).1["mismatches"].clone();
    assert_eq!(mismatches("diff f@1 f@2"), json!([{"name": ":step", "first": "1", "second": "2"}]));
    succeeds(&mut rig.sheaf("diff f@1 f@2 --ignore-attributes"));
    let (status, found) = diff(rig.sheaf("diff f@1 f@3"));
    assert_eq!((status, &found["arrays"]), (1, &json!([])));
    let expected = json!([
        {"name": "a", "first": null, "second": "a: int8[1]"},
        {"name": "b", "first": "b: int8[2]", "second": "b: int8[4]"},
    ]);
    assert_eq!(found["mismatches"], expected);
}

/// Python's `xxhash` gives these by the definition in docs/comparing.md.
const DIGESTS: &str = "\
6e1041b1dcb1652619c38b985091516d  flag: int8[3]
251a375f73db7ff43a706f413e4f58af  t: float64[1200][1001]
";

#[test]
pub fn a_digest_depends_only_on_the_cells() {
    let (rig, mut cells) = (Rig::new(), field());
    save(&rig, "f", 1, 4, false, &cells);
    save(&rig, "f", 2, 3, true, &cells);
    succeeds(&mut rig.sheaf("export f out"));
    succeeds(rig.sheaf("import out packed").env("SHEAF_COMPRESS", "on"));
    for mut command in
        [rig.sheaf("digest f@1"), rig.sheaf("digest packed"), rig.launched(7, "digest f")]
    {
        assert_eq!(succeeds(&mut command), DIGESTS);
    }
    // Two blocks change places.
    let (first, rest) = cells[5120..].split_at_mut(512);
    first.swap_with_slice(&mut rest[..512]);
    save(&rig, "f", 3, 1, false, &cells);
    let changed = rig.json("digest f")["arrays"].clone();
    assert_eq!(
        [0, 1].map(|at| DIGESTS.contains(changed[at]["digest"].as_str().unwrap())),
        [true, false]
    );
}

#[test]
pub fn ranks_share_an_export_an_import_and_a_verification() {
    let rig = Rig::new();
    let image = update(&rig, &rig.save_whole("f", 1, 20 * MIB + 3), 2);
    succeeds(&mut rig.launched(3, "export f out"));
    same_bytes(&fs::read(rig.dir().join("out")).unwrap(), &image.bytes);
    succeeds(&mut rig.launched(4, "import out g --checkpoint 2"));
    rig.expect("g", &image);
    let shared: Value =
        serde_json::from_str(&succeeds(&mut rig.launched(3, "verify f --json"))).unwrap();
    assert_eq!(shared, rig.json("verify f"));

    // Tasks that have other arguments, or whose scripts start the command, each do all of it.
    succeeds(rig.sheaf("run -n 2 -- sh -c").arg(format!("exec {SHEAF} export f out-$SHEAF_RANK")));
    let only_one = format!("if [ $SHEAF_RANK = 1 ]; then {SHEAF} verify f; fi");
    mentions(&succeeds(rig.sheaf("run -n 2 -- sh -c").arg(only_one)), &["intact"]);
    let in_a_script = format!("true; exec {SHEAF} digest f");
    assert_eq!(succeeds(rig.sheaf("run -n 3 -- sh -c").arg(in_a_script)).lines().count(), 1);
    shell(&rig, "cmp out out-0 && cmp out out-1");
}

#[test]
fn damage_in_any_ranks_share_fails_all_and_leaves_nothing() {
    let (rig, archive) =
        (Rig::folder_keeping(Format::Segments, 2), Rig::folder_keeping(Format::Segments, 2));
    rig.save_whole("f", 1, 20 * MIB);
    let mut files = files_under(&rig.store().join("f.sheaf/1"));
    files.retain(|file| file.metadata().unwrap().len() > MIB);
    let copy = format!("copy f --to {}", path_of(&archive));
    for file in files {
        rot(&file, 99);
        for command in ["verify f", "digest f", "export f out", &copy] {
            let said = fails(&mut rig.launched(3, command));
            assert_eq!(
                said.lines().filter(|line| line.contains("is damaged")).count(),
                1,
                "{command}: {said}"
            );
        }
        rot(&file, 99);
    }
    assert_eq!(shell(&rig, "ls -A; ls -A store/f.sheaf"), "log\nstore\n1\n");
    mentions(&fails(&mut archive.sheaf("ls f")), &["no file f"]);
}

#[test]
fn ranks_share_a_folder_that_they_cannot_write() {
    in_own_namespaces("", || {
        let rig = Rig::folder_keeping(Format::Segments, 2);
        save(&rig, "f", 1, 2, false, &field());
        shell(&rig, "mount --bind -o ro store store");
        assert_eq!(succeeds(&mut rig.launched(3, "digest f")), DIGESTS);
        assert_eq!(shell(&rig, "umount store; ls -A"), "log\nstore\n");
    });
}

#[test]
fn a_command_that_a_models_rank_starts_waits_for_no_other() {
    let rig = Rig::folder_keeping(Format::Segments, 2);
    rig.save_whole("f", 1, SIZE);
    let model = "#include <mpi.h>\n#include <stdlib.h>\n\
                 int main(int count, char **words) { int is; MPI_Initialized(&is); return *getenv(\"SHEAF_RANK\") == '1' && system(words[1]); }";
    fs::write(rig.dir().join("model.c"), model).unwrap();
    shell(&rig, "mpicc.mpich model.c -o model");
    // The MPI-IO layer brings MPI into the shell and the command too.
    for preloaded in ["", "libmpich.so"] {
        let mut launch = rig.sheaf("run -n 2 -- ./model");
        let output = launch
            .arg(format!("{SHEAF} export f out; true"))
            .env("LD_PRELOAD", preloaded)
            .output()
            .unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        fs::remove_file(rig.dir().join("out")).unwrap();
    }
}
