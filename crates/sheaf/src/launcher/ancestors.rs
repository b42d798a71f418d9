//! What the processes above this one show of how it was launched.

use std::fs;

use sheaf_net::os::variables::{Lookup, bare};

/// The programs of Open MPI and MPICH whose children are ranks.
const PARENTS_OF_RANKS: [&str; 7] =
    ["mpiexec", "mpirun", "orterun", "prterun", "orted", "prted", "hydra_pmi_proxy"];

/// How one process was started.
pub struct Start {
    /// Each is `NAME=value`.
    pub environment: Vec<String>,
    pub arguments: Vec<String>,
}

impl Start {
    pub fn variable(&self, name: &str) -> Option<String> {
        let value = |pair: &String| Some(pair.strip_prefix(name)?.strip_prefix('=')?.to_owned());
        self.environment.iter().find_map(value).filter(|value| !bare(value).is_empty())
    }

    /// Whether it is the daemon that starts the tasks of `srun`.
    pub fn is_slurms_daemon(&self) -> bool {
        self.arguments.first().is_some_and(|title| title.starts_with("slurmstepd"))
    }

    /// Whether it is a launcher, or one's daemon, that starts ranks as its descendants.
    fn is_parent_of_ranks(&self) -> bool {
        let words = self.arguments.iter().map(|word| word.rsplit('/').next().unwrap_or_default());
        // A script's name follows its interpreter's.
        let words = Vec::from_iter(words.take(3));
        let is_torch = |word: &&str| ["torchrun", "torch.distributed.run"].contains(word);
        match words[..] {
            ["sheaf", "run", ..] => true,
            [python, ..] if python.starts_with("python") => words.iter().any(is_torch),
            [program, ..] => {
                let stem = program.split('.').next().unwrap_or_default();
                PARENTS_OF_RANKS.contains(&stem)
            }
            [] => false,
        }
    }

    /// MPICH's launcher gives its ranks no name for the run. But on every node their ancestor is a
    /// proxy, whose command line has the launcher's own address.
    pub fn hydra_control_port(&self) -> Option<String> {
        self.arguments.iter().skip_while(|word| *word != "--control-port").nth(1).cloned()
    }
}

/// Gives this process for 0, its parent for 1, and so on. None is kept, since a join may have little
/// memory.
#[derive(Clone, Copy)]
pub struct Lineage<'a>(pub &'a dyn Fn(usize) -> Option<Start>);

impl Lineage<'_> {
    pub const OF_THIS_PROCESS: Self = Self(&ancestor);

    pub fn all(self) -> impl Iterator<Item = Start> {
        (0..).map_while(self.0)
    }

    /// Those that let their environment be read.
    pub fn readable(self) -> impl Iterator<Item = Start> {
        self.all().filter(|start| !start.environment.is_empty())
    }

    /// Whether some ancestor was started with an environment that `fits`.
    pub fn any_environment(self, fits: impl Fn(Lookup) -> bool) -> bool {
        self.all().skip(1).any(|start| fits(&|name| start.variable(name)))
    }

    /// Whether a command line, which even a rootless container shows, has a launcher within any step of `srun`.
    pub fn has_launcher_below_slurm(self) -> bool {
        let mut below = self.all().skip(1).take_while(|start| !start.is_slurms_daemon());
        below.any(|start| start.is_parent_of_ranks())
    }

    /// That of the nearest proxy.
    pub fn hydra_control_port(self) -> Option<String> {
        self.all().skip(1).find_map(|start| start.hydra_control_port())
    }
}

fn ancestor(generation: usize) -> Option<Start> {
    let parent = |pid: &String| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().to_owned())
    };
    let pid = std::iter::successors(Some("self".to_owned()), parent).nth(generation)?;
    Some(Start {
        environment: words(&format!("/proc/{pid}/environ")),
        arguments: words(&format!("/proc/{pid}/cmdline")),
    })
}

/// None, if the file cannot be read.
fn words(path: &str) -> Vec<String> {
    let bytes = fs::read(path).unwrap_or_default();
    String::from_utf8_lossy(&bytes).split_terminator('\0').map(str::to_owned).collect()
}
