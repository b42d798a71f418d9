//! Ranks that list only their own arrays, as the components of a coupled model do.

use std::fs;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf::{Block, Checkpoint, Element, Job, Metadata, Order, Outcome, Status, View, ViewMut};
use sheaf_local::fresh_job_name;

use crate::c_program::rig_with;
use crate::rig::*;

fn array(name: &str, shape: &[u64]) -> Block {
    Block::whole(name, Element::Int32, Order::C, shape)
}

type Held = Vec<(Block, Vec<i32>)>;

fn views(held: &Held) -> Vec<View<'_>> {
    held.iter().map(|(block, cells)| View::new(block, cells)).collect()
}

fn save(job: &mut Job, number: u64, held: &Held, metadata: &Metadata) -> Outcome {
    job.save_with("f", Checkpoint(number), &views(held), metadata)
}

fn load(job: &mut Job, name: &str, shape: &[u64]) -> Vec<i32> {
    let mut cells = vec![i32::MIN; shape.iter().product::<u64>() as usize];
    job.load("f", None, &mut [ViewMut::new(&array(name, shape), &mut cells)]).unwrap();
    cells
}

#[test]
pub fn components_save_one_checkpoint_with_all_that_any_rank_lists() {
    let rig = Rig::new();
    rig.job(5, |job, rank| {
        for step in 1..=3 {
            let mut held = Held::new();
            let mut metadata = Metadata::default();
            // Rank 0 is a coupler, which has nothing to save.
            if rank > 0 {
                let name = ["atm", "ocn"][rank % 2];
                let first = 2 * ((rank as u64 - 1) / 2);
                let value = 100 * step + rank as i32;
                held.push((array(&format!("{name}.t"), &[4]).part(&[first], &[2]), vec![value; 2]));
                held.push((array(&format!("{name}.step"), &[]), vec![step + rank as i32 % 2]));
                metadata.array_mut(&format!("{name}.t")).dimensions([format!("{name}.x")]);
                metadata.attributes.set(&format!("{name}.time"), f64::from(step));
            }
            // Only this rank knows that the list has changed.
            if rank == 3 && step == 3 {
                held.push((array("a tracer", &[3]), vec![7, 8, 9]));
            }
            let number = Checkpoint(step as u64);
            let saved =
                job.begin_save_with("f", number, &views(&held), &metadata).unwrap().wait().unwrap();
            assert_eq!(saved.checkpoint, number);
        }
    });
    rig.job(2, |job, _| {
        assert_eq!(load(job, "atm.t", &[4]), [302, 302, 304, 304]);
        assert_eq!(load(job, "ocn.t", &[4]), [301, 301, 303, 303]);
        assert_eq!([load(job, "atm.step", &[]), load(job, "ocn.step", &[])], [[3], [4]]);
        assert_eq!(load(job, "a tracer", &[3]), [7, 8, 9]);
        let metadata = job.loaded_metadata().unwrap();
        assert_eq!(metadata.array("ocn.t").dimensions, ["ocn.x"]);
        let times = Vec::from_iter(metadata.attributes.iter());
        assert_eq!(times, [("atm.time", &3.0.into()), ("ocn.time", &3.0.into())]);
    });
}

#[test]
pub fn an_omitted_array_inherits_nothing_and_its_gaps_need_a_fill_value() {
    // The gaps are longer than the memory from which they are filled.
    const SHAPE: [u64; 2] = [3000, 700];
    let whole = || vec![5; 3000 * 700];
    Rig::new().job(3, |job, rank| {
        let mut metadata = Metadata::default();
        let both = vec![(array("sea", &SHAPE), whole()), (array("shared", &[2]), vec![1, 2])];
        save(job, 1, &both, &metadata).unwrap();
        let sea_at = |row| {
            let mut held = vec![(array("shared", &[2]).part(&[0], &[0]), Vec::new())];
            if rank == 1 {
                held.push((array("sea", &SHAPE).part(&[row, 0], &[1, 699]), vec![6; 699]));
            }
            held
        };
        let refusal = refused(save(job, 2, &sea_at(0), &metadata), Status::Invalid);
        mentions(&refusal, &["no rank holds cell", "sea: int32[3000][700]", "_FillValue"]);
        for (number, row, fill) in [(2, 0, -1), (3, 0, -1), (4, 2999, -1), (5, 2999, -2)] {
            if rank == 1 {
                metadata.array_mut("sea").attribute("_FillValue", i64::from(fill));
            }
            save(job, number, &sea_at(row), &metadata).unwrap();
            let mut expected = vec![fill; 3000 * 700];
            expected[row as usize * 700..][..699].fill(6);
            assert!(load(job, "sea", &SHAPE) == expected);
            assert_eq!(load(job, "shared", &[2]), [1, 2]);
        }
    });
}

#[test]
pub fn the_one_cell_that_is_missing_is_named_and_an_overlap_does_not_make_up_for_it() {
    Rig::new().job(3, |job, rank| {
        let save_rows = |job: &mut Job, parts: [([u64; 2], [u64; 2]); 2]| {
            let held = parts.get(rank).map(|(start, count)| {
                (array("sea", &[2, 3]).part(start, count), vec![1; (count[0] * count[1]) as usize])
            });
            refused(save(job, 1, &Held::from_iter(held), &Metadata::default()), Status::Invalid)
        };
        mentions(&save_rows(job, [([0, 0], [1, 3]), ([1, 0], [1, 2])]), &["cell [1, 2]"]);
        mentions(&save_rows(job, [([0, 0], [2, 2]), ([0, 1], [1, 2])]), &["overlaps"]);
    });
}

#[test]
pub fn a_seed_that_differs_between_ranks_is_refused_in_every_save() {
    let rig = Rig::new();
    let save_seeds = |job: &mut Job, number, seeds: [Option<i32>; 3]| {
        let seed = seeds[job.rank().0 as usize];
        // The halo is no part of the value.
        let block = array("seed", &[2]).halo(&[1], &[0]);
        let held = Held::from_iter(seed.map(|seed| (block, vec![job.rank().0 as i32, 0, seed])));
        save(job, number, &held, &Metadata::default())
    };
    rig.job(3, |job, _| {
        for _ in 0..2 {
            let refusal = refused(save_seeds(job, 1, [Some(1), Some(1), Some(2)]), Status::Invalid);
            mentions(&refusal, &["rank 0 and rank 2", "seed", "list it on that rank alone"]);
        }
        save_seeds(job, 1, [Some(1); 3]).unwrap();
        refused(save_seeds(job, 2, [Some(8), Some(8), Some(9)]), Status::Invalid);
        refused(save_seeds(job, 2, [None, Some(8), Some(9)]), Status::Invalid);
        assert_eq!(load(job, "seed", &[2]), [0, 1]);
        save_seeds(job, 2, [None, Some(8), Some(8)]).unwrap();
        assert_eq!(load(job, "seed", &[2]), [0, 8]);
    });
    rig.job(3, |job, _| {
        refused(save_seeds(job, 3, [None, Some(8), Some(9)]), Status::Invalid);
        save_seeds(job, 3, [None, None, Some(9)]).unwrap();
        assert_eq!(load(job, "seed", &[2]), [0, 9]);
    });
}

#[test]
pub fn components_that_contradict_each_other_are_named() {
    Rig::new().job(3, |job, rank| {
        let mut refusal = |name: &str, describe: fn(&mut Metadata, &str, usize)| {
            let mut metadata = Metadata::default();
            let mut held = Held::new();
            if rank > 0 {
                held.push((array(name, &[rank as u64]), vec![0; rank]));
                describe(&mut metadata, name, rank);
            }
            refused(save(job, 1, &held, &metadata), Status::Invalid)
        };
        let own = format!("t{rank}");
        mentions(
            &refusal("t", |_, _, _| ()),
            &["rank 1 has t: int32[1], but rank 2 has t: int32[2]"],
        );
        let times = refusal(&own, |it, _, rank| _ = it.attributes.set("time", rank as i64));
        mentions(&times, &["rank 1 has attribute time = 1, but rank 2 has attribute time = 2"]);
        let axes = refusal(&own, |it, name, _| _ = it.array_mut(name).dimensions(["x"]));
        mentions(&axes, &["dimension x has 1 cells in t1", "but 2 in t2"]);
    });
}

/// Starts six ranks of the coupled example. Rank 0 runs `prelude` first.
fn start_coupled(rig: &Rig, prelude: &str) -> Vec<Child> {
    let job = fresh_job_name();
    let start = |rank: u32| {
        let prelude = if rank == 0 { prelude } else { "" };
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{prelude} exec ./program 1000000")]);
        shell.envs(rig.location().to_variables()).env("SHEAF_TRAPS", rig.dir());
        shell.env("SHEAF_JOB", &job).env("SHEAF_RANK", rank.to_string()).env("SHEAF_SIZE", "6");
        // Rank 0 is alone on its node, and so it is the one that coordinates.
        shell.env("SHEAF_NODE", format!("n{}", rank.div_ceil(3)));
        shell.current_dir(rig.dir()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    };
    (0..6).map(start).collect()
}

/// The step from which each component starts, on three ranks.
fn starting_steps(rig: &Rig) -> Vec<u64> {
    let printed = succeeds(&mut rig.sheaf("run -n 3 -- ./program 0"));
    printed.lines().map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
}

#[test]
fn a_coupled_model_whose_ocean_dies_restarts_from_one_step() {
    let rig = rig_with("examples/coupled.c");
    let mut ranks = start_coupled(&rig, "");
    eventually("step 3 is saved", || starting_steps(&rig)[0] >= 3);
    ranks[4].kill().unwrap();
    for rank in &mut ranks {
        assert!(!rank.wait().unwrap().success());
    }
    let steps = starting_steps(&rig);
    assert_eq!(steps.len(), 3);
    assert!(agreed(steps) >= 3);
}

/// The call in which ranks compare their lists is recorded as a success, and has saved nothing.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_death_while_ranks_compare_their_lists_is_not_taken_for_a_save() {
    let rig = rig_with("examples/coupled.c");
    // The example loads before it saves. The second trap is set while the first holds rank 0.
    let ranks = start_coupled(&rig, "echo stop > $$.Decided;");
    let root = ranks[0].id();
    eventually("the load is decided", || is_paused(&ranks[0]));
    fs::write(rig.dir().join(format!("{root}.Decided")), "kill").unwrap();
    kill(Pid::from_raw(root.cast_signed()), Signal::SIGCONT).unwrap();
    for (rank, child) in ranks.into_iter().enumerate() {
        let errors = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        if rank > 0 {
            mentions(&errors, &["a node was lost while the ranks compared their arrays"]);
        }
    }
    assert_eq!(starting_steps(&rig), [0; 3]);
}
