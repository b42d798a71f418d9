//! The launchers that Sheaf knows, and their variables.

/// One launcher's variables.
pub struct Launcher {
    pub name: &'static str,
    pub kind: Kind,
    /// The first that is set gives the rank.
    pub rank: &'static [&'static str],
    /// The first that is set gives the size.
    pub size: &'static [&'static str],
    /// The values of those that are set, joined, are the name of the launch.
    pub run: &'static [&'static str],
}

/// The launchers for which there is a rule beyond their variables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    SheafRun,
    OpenMpi,
    Pmi,
    PmiWithoutNumbers,
    Pmix,
    Pals,
    Flux,
    Slurm,
    Pbs,
    Torch,
    Other,
}

pub const SHEAF_RUN: Launcher = Launcher {
    name: "sheaf run",
    kind: Kind::SheafRun,
    rank: &["SHEAF_RANK"],
    size: &["SHEAF_SIZE"],
    run: &["SHEAF_LAUNCH"],
};

/// Under `srun --preserve-env`, SLURM_NTASKS is the size of the allocation.
pub const SLURM: Launcher = Launcher {
    name: "Slurm",
    kind: Kind::Slurm,
    rank: &["SLURM_PROCID"],
    size: &["SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"],
    run: &["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT"],
};

/// The first that is in use is [believed](super::precedence). So they are in their usual order, from
/// the inside: MPI's launchers, Cray's, and the batch systems.
pub const LAUNCHERS: &[Launcher] = &[
    SHEAF_RUN,
    // It sets Open MPI's variables too, but numbers its launches anew in each job.
    Launcher {
        name: "jsrun",
        kind: Kind::Other,
        rank: &["JSM_NAMESPACE_RANK"],
        size: &["JSM_NAMESPACE_SIZE"],
        run: &["LSB_JOBID", "LSB_JOBINDEX", "PMIX_NAMESPACE"],
    },
    Launcher {
        name: "Open MPI",
        kind: Kind::OpenMpi,
        rank: &["OMPI_COMM_WORLD_RANK"],
        size: &["OMPI_COMM_WORLD_SIZE"],
        run: &[
            "PMIX_NAMESPACE",
            "OMPI_MCA_ess_base_jobid",
            "OMPI_MCA_orte_precondition_transports",
        ],
    },
    Launcher {
        name: "PMI",
        kind: Kind::Pmi,
        rank: &["PMI_RANK"],
        size: &["PMI_SIZE"],
        run: &[
            "PMI_JOBID",
            "I_MPI_HYDRA_UUID",
            "SLURM_JOB_ID",
            "SLURM_STEP_ID",
            "PALS_APID",
            "ALPS_APP_ID",
            "FLUX_JOB_ID",
            "FLUX_JOB_ID_PATH",
        ],
    },
    Launcher {
        name: "mpirun_rsh",
        kind: Kind::Other,
        rank: &["MV2_COMM_WORLD_RANK"],
        size: &["MV2_COMM_WORLD_SIZE"],
        run: &["MPIRUN_ID"],
    },
    Launcher {
        name: "PALS",
        kind: Kind::Pals,
        rank: &["PALS_RANKID"],
        size: &["PMI_SIZE"],
        run: &["PALS_APID"],
    },
    // Cray's PMI may fork a node's ranks from one process. Slurm on a Cray XC imitates aprun.
    Launcher {
        name: "aprun",
        kind: Kind::Other,
        rank: &["PMI_FORK_RANK", "ALPS_APP_PE"],
        size: &["PMI_SIZE", "SLURM_NTASKS"],
        run: &["ALPS_APP_ID"],
    },
    Launcher {
        name: "Flux",
        kind: Kind::Flux,
        rank: &["FLUX_TASK_RANK"],
        size: &["FLUX_JOB_SIZE"],
        run: &["FLUX_JOB_ID", "FLUX_JOB_ID_PATH"],
    },
    SLURM,
    // Torque numbers its tasks, and PBS Professional only its nodes.
    Launcher {
        name: "Torque",
        kind: Kind::Pbs,
        rank: &["PBS_VNODENUM"],
        size: &["PBS_NP"],
        run: &["PBS_JOBID"],
    },
    Launcher {
        name: "PBS",
        kind: Kind::Pbs,
        rank: &["PBS_NODENUM"],
        size: &[],
        run: &["PBS_JOBID"],
    },
    // Scripts export these for the tasks of the launchers above, so those come first.
    Launcher {
        name: "torchrun",
        kind: Kind::Torch,
        rank: &["RANK"],
        size: &["WORLD_SIZE"],
        run: &["TORCHELASTIC_RUN_ID", "MASTER_ADDR", "MASTER_PORT"],
    },
    // It has no variable for the size. Open MPI sets this one in a program that it has not launched.
    Launcher {
        name: "PMIx",
        kind: Kind::Pmix,
        rank: &["PMIX_RANK"],
        size: &["OMPI_MCA_orte_ess_num_procs"],
        run: &["PMIX_NAMESPACE"],
    },
    Launcher {
        name: "PMI",
        kind: Kind::PmiWithoutNumbers,
        rank: &["PMI_ID"],
        size: &["PMI_SIZE"],
        run: &["PMI_JOBID"],
    },
];
