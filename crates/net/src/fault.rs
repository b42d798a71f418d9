//! Hooks for the fault tests. A release build ignores them.

/// A moment in the protocol at which a test can make a process fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// A rank has described its pieces, and is about to enter the call.
    RankEntering,
    /// A rank is about to copy bytes from or to its buffer.
    RankCopying,
    /// A node leader knows the outcome, and has told none of its children.
    LeaderAnnouncing,
    /// The attempt is open, and no task has been granted.
    Opened,
    /// All tasks are done, and nothing has been synced.
    Written,
    /// Everything is synced, and nothing confirmed.
    Sealed,
    /// Everything is confirmed, and the commit has not been sent.
    Confirmed,
    /// The catalog has the outcome, and only the coordinator knows.
    Decided,
    /// An aggregator has filled a window, and is about to write or deliver it.
    WindowFilled,
    /// An aggregator has finished a task, and has not said so.
    TaskDone,
    /// A server is about to write a stripe.
    ServerWriting,
    /// A server is about to seal objects.
    ServerSealing,
    /// Maintenance has chosen objects to delete, and has deleted none.
    Reclaiming,
    /// In a folder, an outcome is synced under its private name, and has not been linked.
    Proposed,
    /// A change has its file's turn, and has looked at nothing yet.
    TurnTaken,
    /// A checkpoint's directory has its number, which is not yet durable.
    Renamed,
    /// An old checkpoint is about to be renamed away.
    Expiring,
    /// A flat checkpoint is committed, and is about to be given the file's name.
    Publishing,
    /// It has that name, which is not yet durable.
    Published,
    /// A flat file has been removed, and its checkpoints have not.
    Unpublished,
    /// A command holds the checkpoint that it is to read. No job reaches this.
    Held,
}

impl Step {
    /// The steps that only a folder has.
    pub const IN_FOLDER: [Self; 7] = [
        Self::Proposed,
        Self::TurnTaken,
        Self::Renamed,
        Self::Expiring,
        Self::Publishing,
        Self::Published,
        Self::Unpublished,
    ];

    /// Every step on a cluster of servers.
    pub const ALL: [Self; 13] = [
        Self::RankEntering,
        Self::RankCopying,
        Self::LeaderAnnouncing,
        Self::Opened,
        Self::Written,
        Self::Sealed,
        Self::Confirmed,
        Self::Decided,
        Self::WindowFilled,
        Self::TaskDone,
        Self::ServerWriting,
        Self::ServerSealing,
        Self::Reclaiming,
    ];

    /// Every step that a job or a command reaches in a folder.
    pub fn of_folders() -> impl Iterator<Item = Self> {
        let is_a_servers = |step: &Self| matches!(step, Self::ServerWriting | Self::ServerSealing);
        Self::ALL.into_iter().filter(move |step| !is_a_servers(step)).chain(Self::IN_FOLDER)
    }
}

/// What some work does with a disk, so that a test can make only one kind of work hang.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskAccess {
    /// It reads stripes.
    Read,
    /// It syncs a file or a folder.
    Sync,
    /// Anything else.
    Other,
}

/// A deliberate bug, there to show that the checks would catch it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum InjectedBug {
    /// Servers take writes from any epoch.
    NoFence,
    /// Servers seal objects without syncing their bytes.
    NoDataSync,
    /// Servers seal objects without syncing their folder.
    NoFolderSync,
    /// Servers confirm whatever `stat` finds, and never probe their disks.
    TrustsStat,
    /// The coordinator commits first, and syncs afterwards.
    CommitBeforeSync,
    /// The coordinator commits although a server has lost its parts.
    NoRewrite,
    /// A rank that loses touch assumes that the call failed.
    RankGuesses,
    /// The catalog's answers are acted on before any server has copied them.
    NoReplication,
    /// A leader reuses a window's shared memory although a rank has yet to answer for it.
    EarlySlotReuse,
    /// Writers in a folder do not sync their files.
    UnsyncedFiles,
    /// The coordinator commits without syncing the directories that its files are in.
    UnsyncedNames,
    /// A checkpoint in a folder counts before its number is synced.
    UnsyncedCommit,
    /// A flat file's new name is not synced.
    UnsyncedRename,
    /// What a client has cached of a folder is taken for an answer.
    StaleListing,
    /// A save is settled without being aborted first, so its rename can come late.
    NoAbort,
    /// Checkpoints are renamed straight to the trash, which a holder can do after its turn has ended.
    LateRemoval,
    /// A change acts without waiting for its file's turn.
    NoTurn,
    /// A writer of a flat image trusts its own sync, although another call on the file has failed.
    UnsharedErrors,
    /// Maintenance breaks an invariant before it reclaims, and ignores the error.
    IgnoredInvariant,
    /// The coordinator proposes outcomes without calling the roll or warning the ranks.
    NoRollCall,
    /// Every job has the same name, so it joins the drafts of dead ones.
    ReusedJobName,
    /// Each close of a draft counts for `keep`.
    EveryCloseCounts,
    /// A save on servers does not read what it inherits.
    InheritsUnread,
    /// A server takes a resumed object for unsealed, because an earlier boot has left a file of that name.
    ForgetsBesideLeftover,
    /// A server does not sync the files that it finds at its start.
    TrustsFoundFiles,
    /// A directory's own sync is trusted on Lustre.
    TrustsDirSync,
    /// Only the first of a directory's metadata servers is made to commit.
    OneMetadataServer,
    /// A file system that fails to tell its type is taken not to be Lustre.
    GuessedType,
    /// The directories above a file's checkpoints are not synced.
    UnsyncedWay,
    /// Nobody watches who reads a flat image.
    UnnoticedReader,
    /// Verifying reads what is cached.
    VerifiesCache,
    /// Directories get no marks.
    UnmarkedDirs,
    /// Nodes do not compare what they find at `SHEAF_FROM`.
    UncomparedFrom,
    /// The image of a private flat file is made with the usual rights.
    OpenImage,
    /// So is its list of arrays.
    OpenList,
    /// So is its draft.
    OpenFlatDraft,
    /// So is the draft of a file in a private directory.
    OpenDraft,
    /// So are the records that name such a file.
    OpenRecords,
    /// An image is published although the flat file was closed to others after its making.
    UnnoticedChmod,
    /// An image keeps its own rights when it replaces the flat file.
    RightsNotTaken,
}

impl InjectedBug {
    /// The bugs that only a folder shows.
    pub const IN_FOLDER: [Self; 9] = [
        Self::UnsyncedFiles,
        Self::UnsyncedNames,
        Self::UnsyncedCommit,
        Self::UnsyncedRename,
        Self::StaleListing,
        Self::NoAbort,
        Self::LateRemoval,
        Self::NoTurn,
        Self::UnsharedErrors,
    ];

    /// The bugs that only a folder on Lustre shows.
    pub const ON_LUSTRE: [Self; 3] =
        [Self::TrustsDirSync, Self::OneMetadataServer, Self::GuessedType];

    /// The bugs by which one call on the simulated file system does nothing.
    pub const IDLE_CALLS: [Self; 12] = [
        Self::UnsyncedWay,
        Self::UnnoticedReader,
        Self::VerifiesCache,
        Self::UnmarkedDirs,
        Self::UncomparedFrom,
        Self::OpenImage,
        Self::OpenList,
        Self::OpenFlatDraft,
        Self::OpenDraft,
        Self::OpenRecords,
        Self::UnnoticedChmod,
        Self::RightsNotTaken,
    ];

    /// The bugs that only opens which share a draft show.
    pub const IN_DRAFTS: [Self; 2] = [Self::ReusedJobName, Self::EveryCloseCounts];

    /// Every bug that a cluster of servers shows.
    pub const ALL: [Self; 12] = [
        Self::NoFence,
        Self::NoDataSync,
        Self::NoFolderSync,
        Self::TrustsStat,
        Self::CommitBeforeSync,
        Self::NoRewrite,
        Self::RankGuesses,
        Self::NoReplication,
        Self::EarlySlotReuse,
        Self::InheritsUnread,
        Self::ForgetsBesideLeftover,
        Self::TrustsFoundFiles,
    ];

    /// Every bug, whichever backend shows it.
    pub fn every() -> impl Iterator<Item = Self> {
        Self::ALL
            .into_iter()
            .chain(Self::IN_FOLDER)
            .chain(Self::ON_LUSTRE)
            .chain(Self::IDLE_CALLS)
            .chain(Self::IN_DRAFTS)
            .chain([Self::IgnoredInvariant, Self::NoRollCall])
    }
}
