//! C programs, built against the header and the shared library, as ranks of `sheaf run`.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::Pid;
use sheaf_local::footprint::{NodeFootprint, RankFootprint, Sizes};
use sheaf_local::{Role, Signal};

use crate::rig::*;

/// Builds `source`, a path in the repository, as `program` in the cluster's folder.
pub fn rig_with(source: &str) -> Rig {
    let rig = Rig::new();
    link(&rig, source);
    rig
}

/// As [`rig_with`], in a cluster that is there already.
pub fn link(rig: &Rig, source: &str) {
    compile(rig, source, &[library().as_ref()], "program");
}

/// Cargo builds the library for this test, and leaves it beside the test's program.
pub fn library() -> PathBuf {
    std::env::current_exe().unwrap().with_file_name("libsheaf.so")
}

/// Builds `refusing.c`, and gives the path to preload.
pub fn refusing_library(rig: &Rig) -> PathBuf {
    let options = ["-shared".as_ref(), "-fPIC".as_ref()];
    compile(rig, "testing/e2e/refusing.c", &options, "refusing.so");
    rig.dir().join("refusing.so")
}

pub fn compile(rig: &Rig, source: &str, arguments: &[&OsStr], program: &str) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut compiler = Command::new("cc");
    compiler.args(["-std=c11", "-Wall", "-Wextra", "-Werror", "-Iinclude", source]).args(arguments);
    succeeds(compiler.arg("-o").arg(rig.dir().join(program)).current_dir(root));
}

#[test]
pub fn the_example_carries_on_where_it_stopped_on_any_number_of_ranks() {
    let rig = rig_with("examples/checkpoint.c");
    let first = succeeds(&mut rig.sheaf("run -n 8 --nodes 4 -- ./program"));
    assert_eq!(first, "starting afresh\nsaved step 1\nsaved step 2\nsaved step 3\n");
    let second = succeeds(&mut rig.sheaf("run -n 3 -- ./program"));
    assert_eq!(second, "restarted from step 3\nsaved step 4\nsaved step 5\nsaved step 6\n");

    succeeds(&mut rig.sheaf("export field field.bin"));
    let field = std::fs::read(rig.dir().join("field.bin")).unwrap();
    let expected: Vec<_> =
        (0..1_000_000).flat_map(|cell| f64::from(cell + 6).to_ne_bytes()).collect();
    crate::image::same_bytes(&field, &expected);
}

#[test]
pub fn a_program_without_a_launcher_is_a_job_of_one_rank() {
    let rig = rig_with("examples/checkpoint.c");
    let mut alone = Command::new(rig.dir().join("program"));
    alone.env_clear().envs(rig.location().to_variables());
    mentions(&succeeds(&mut alone), &["starting afresh", "saved step 3"]);
    mentions(&succeeds(&mut alone), &["restarted from step 3", "saved step 6"]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
pub fn a_panic_gives_the_program_an_error() {
    let rig = rig_with("examples/checkpoint.c");
    let mut alone = Command::new(rig.dir().join("program"));
    alone.envs(rig.location().to_variables()).env("SHEAF_TEST_PANIC_IN", "sheaf_write_all");
    let ended = alone.output().unwrap();
    assert_eq!(ended.status.code(), Some(sheaf::Status::PeerLost as i32), "{ended:?}");
    mentions(&String::from_utf8_lossy(&ended.stderr), &["an internal error in sheaf_write_all"]);
}

#[test]
pub fn the_interface_works_as_documented() {
    let rig = rig_with("testing/e2e/interface.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 6 --nodes 3 -- ./program")), "");
}

#[test]
pub fn the_interface_works_in_exit_handlers_and_destructors() {
    let rig = rig_with("testing/e2e/exiting.c");
    for when in ["atexit", "destructor", "thread-local", "last-thread-local", "thread-key"] {
        let printed = succeeds(&mut rig.sheaf(&format!("run -n 3 --nodes 2 -- ./program {when}")));
        assert_eq!(printed, "saved\n".repeat(3), "{when}");
    }
}

#[test]
pub fn logging_leaves_no_colours_in_a_file_and_survives_a_broken_pipe() {
    let rig = rig_with("testing/e2e/interface.c");
    let output = rig.sheaf("run -n 6 --nodes 3 -- ./program").output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains("ERROR") && !log.contains('\x1b'), "{log}");

    let rig = rig_with("testing/e2e/interface.c");
    let (_, unread) = std::io::pipe().unwrap();
    let status = rig.sheaf("run -n 6 --nodes 3 -- ./program").stderr(unread).status().unwrap();
    assert!(status.success(), "{status}");
}

/// Runs the example on four ranks, which must succeed, and gives its warnings of a short lease.
fn short_lease_warnings(rig: &Rig, silence: &str) -> Vec<String> {
    let mut command = rig.sheaf("run -n 4 --nodes 2 -- ./program");
    let output = command.env("SHEAF_SILENCE", silence).env_remove("SHEAF_LOG").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let log = String::from_utf8(output.stderr).unwrap();
    log.lines().filter(|line| line.contains("short_lease")).map(str::to_owned).collect()
}

#[test]
fn a_job_whose_lease_is_shorter_than_suspect_after_is_warned_once_and_runs() {
    let rig = rig_with("examples/checkpoint.c");
    // With a short silence instead, a busy machine could really lose the job.
    let text = std::fs::read_to_string(&rig.site().path).unwrap();
    let edited = rig.dir().join("edited.toml");
    mentions(&text, &["suspect_after = 4.0"]);
    std::fs::write(&edited, text.replace("suspect_after = 4.0", "suspect_after = 45.0")).unwrap();
    std::fs::rename(edited, &rig.site().path).unwrap();

    let warnings = short_lease_warnings(&rig, "20");
    assert_eq!(warnings.len(), 1, "{warnings:?}");
    mentions(&warnings[0], &["WARN", "SHEAF_SILENCE (20s)", "suspect_after (45s)", "PEER_LOST"]);
    assert_eq!(short_lease_warnings(&rig, "30"), [""; 0]);
}

#[test]
pub fn the_example_of_arrays_restarts_on_another_grid() {
    let rig = rig_with("examples/arrays.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 4 --nodes 2 -- ./program")), "saved step 3\n");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 3 -- ./program")), "saved step 6\n");
    mentions(&succeeds(&mut rig.sheaf("ls")), &["step: int64", "height: float64[60][100]"]);

    succeeds(&mut rig.sheaf("export sea sea.bin"));
    let height = (0..6000).flat_map(|cell| f64::from(cell + 6).to_ne_bytes());
    let expected: Vec<_> = height.chain(6i64.to_ne_bytes()).collect();
    crate::image::same_bytes(&std::fs::read(rig.dir().join("sea.bin")).unwrap(), &expected);
}

#[test]
pub fn arrays_and_background_saves_work_as_documented() {
    let rig = rig_with("testing/e2e/arrays.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 3 --nodes 2 -- ./program")), "");
}

#[test]
fn dimensions_and_attributes_work_as_documented() {
    let rig = rig_with("testing/e2e/metadata.c");
    assert_eq!(succeeds(&mut rig.sheaf("run -n 3 --nodes 2 -- ./program")), "");
}

#[test]
pub fn a_job_spans_launchers() {
    let rig = rig_with("examples/checkpoint.c");
    let share =
        |first| rig.sheaf(&format!("run -n 2 --job j --size 4 --first-rank {first} ./program"));
    let mut second = share(2).spawn().unwrap();
    mentions(&succeeds(&mut share(0)), &["saved step 3"]);
    assert!(second.wait().unwrap().success());
}

#[test]
pub fn survivors_learn_that_a_rank_died_and_the_name_serves_again() {
    let rig = rig_with("testing/e2e/interface.c");
    for victim in [0, 2, 3] {
        let mut run = rig.sheaf(&format!(
            "run -n 6 --nodes 3 --job j -- env -u SHEAF_LAUNCH ./program {victim}"
        ));
        let output = run.output().unwrap();
        assert_eq!(output.stdout, "peer lost\n".repeat(5).as_bytes(), "{output:?}");
        assert!(!output.status.success());
    }
    succeeds(&mut rig.sheaf("run -n 6 --nodes 3 --job j -- env -u SHEAF_LAUNCH ./program"));
}

#[test]
pub fn other_launchers_variables_are_understood() {
    let rig = rig_with("examples/checkpoint.c");
    let launchers = [
        "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=$SHEAF_RANK SLURM_NTASKS=3",
        "PMIX_NAMESPACE=n OMPI_COMM_WORLD_RANK=$SHEAF_RANK OMPI_COMM_WORLD_SIZE=3",
        "PMI_JOBID=9 PMI_RANK=$SHEAF_RANK PMI_SIZE=3",
        "PALS_APID=a PALS_RANKID=$SHEAF_RANK PALS_APINFO=apinfo",
        "ALPS_APP_ID=8 ALPS_APP_PE=$SHEAF_RANK SHEAF_SIZE=3",
        "SHEAF_LAUNCH=x PBS_JOBID=6.pbs PBS_VNODENUM=$SHEAF_RANK PBS_NP=3",
        "SHEAF_LAUNCH=x PBS_JOBID=6.pbs PBS_NODENUM=$SHEAF_RANK SHEAF_SIZE=3",
    ];
    // The version, the file's size, and a size, an offset and a count for each of three lists.
    let header = [5, 1000, 64, 200, 0, 12, 200, 1, 12, 212, 3].map(u64::to_le_bytes);
    std::fs::write(rig.dir().join("apinfo"), header.concat()).unwrap();
    for variables in launchers {
        let script = format!(
            "exec env -i SHEAF_CLUSTER=$SHEAF_CLUSTER SHEAF_STORE=$SHEAF_STORE SHEAF_INTERFACE=lo \
             {variables} ./program"
        );
        mentions(&succeeds(rig.sheaf("run -n 3 -- sh -c").arg(script)), &["saved step"]);
    }
}

/// What the library takes on a node of 96 ranks, each of which is given these `arguments`.
fn crowded_node(arguments: &str) -> NodeFootprint {
    const SOURCE: &str = "testing/e2e/footprint.c";
    const RANKS: u64 = 96;
    const PIECES: u64 = 50;
    let rig = rig_with(SOURCE);
    compile(&rig, SOURCE, &["-DWITHOUT_SHEAF".as_ref()], "bare");
    for program in ["program", "bare"] {
        succeeds(&mut rig.sheaf(&format!("run -n {RANKS} --nodes 1 -- ./{program} {arguments}")));
    }
    let footprint = |rank| {
        let sizes = |moment: &str| {
            let path = |file| rig.dir().join(format!("{rank}.{moment}.{file}"));
            let read = |file| std::fs::read_to_string(path(file)).ok();
            Some(Sizes::parse(&read("status")?, &read("maps")?).unwrap())
        };
        let [bare, joined, called, left] =
            ["bare", "joined", "called", "left"].map(|moment| sizes(moment).unwrap());
        // Leaving unmaps the shared windows.
        let before_windows = (0..).map_while(|window| sizes(&window.to_string()));
        let end = called.with_peak_of(&left).after(before_windows);
        RankFootprint::between(&joined, &end, RankFootprint::of_joining(&bare).private, PIECES)
    };
    let ranks: Vec<_> = (0..RANKS).map(footprint).collect();
    let node = NodeFootprint::of(ranks.iter());
    println!("{RANKS} ranks: {node:?}");
    node
}

#[test]
pub fn a_crowded_node_stays_within_its_memory() {
    // Half of what each rank may take must be left over.
    const SLACK: u64 = 96 * 2_000_000;
    let node = crowded_node("");
    assert!(node.proportional + SLACK <= node.limit, "{node:?}");
}

#[test]
fn a_peak_before_the_windows_are_mapped_is_not_hidden_by_them() {
    // Less than one window, and more than a rank may take.
    let node = crowded_node("6000000");
    assert!(node.proportional > node.limit, "{node:?}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
fn a_reader_follows_the_repairs_that_were_made_while_it_was_paused() {
    let rig = rig_with("examples/checkpoint.c");
    succeeds(&mut rig.sheaf("run -n 2 -- ./program"));
    let mut reader = Command::new("sh");
    reader.args(["-c", "echo stop > $$.Opened; exec ./program"]).current_dir(rig.dir());
    reader.env("SHEAF_CLUSTER", &rig.site().path).env("SHEAF_TRAPS", rig.dir());
    reader.envs([
        ("SHEAF_JOB", "j"),
        ("SHEAF_RANK", "0"),
        ("SHEAF_SIZE", "1"),
        ("SHEAF_SILENCE", "600"),
    ]);
    let reader = reader.stdout(std::process::Stdio::piped()).spawn().unwrap();
    eventually("the reader holds its checkpoint, and is paused", || is_paused(&reader));

    // The checkpoint is one group, on nine of the ten servers. So it loses two stripes at least.
    for id in 0..3 {
        rig.destroy(Role::Server.number(id));
        succeeds(&mut rig.sheaf("up ."));
        eventually("redundancy is whole again", || rig.degraded_bytes() == 0);
    }
    nix::sys::signal::kill(Pid::from_raw(reader.id() as i32), Signal::SIGCONT).unwrap();
    let output = reader.wait_with_output().unwrap();
    assert!(
        output.status.success() && output.stdout.starts_with(b"restarted from step 3\n"),
        "{output:?}"
    );
}
