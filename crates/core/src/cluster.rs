//! The cluster file: who is where, and the few settings that every process must share.
//!
//! A [`Cluster`] that has been parsed has distinct ids and a whole catalog. An unknown key is an
//! error, so that a misspelt setting is not silently ignored.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::cluster_typos::typo_in;
use crate::folder::FolderOptions;
use crate::{AggregatorId, ServerId, SheafError, Status};

/// The contents of `cluster.toml`. Addresses are `host:port`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    /// Made with the cluster and stamped on its disks, so that one cluster cannot adopt another's.
    pub id: String,
    /// How many checkpoints of each file a new cluster keeps. See [`crate::catalog_log::Policy`].
    pub keep: u32,
    /// Parity stripes in a group of a new cluster: one or two.
    pub parity: u8,
    /// The costs that storage servers add to their real ones.
    pub model: Model,
    /// Whether bulk data crosses the network in the clear. Everything else is always encrypted.
    ///
    /// That saves processor time: see journal/transport.md. It is off because someone on the wire could
    /// then read or change a checkpoint's bytes. Turn it on only if nobody else can reach the packets.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_network: bool,
    /// Has no effect. Earlier versions wrote `encrypt = false` unasked, so it shows nobody's choice.
    #[serde(rename = "encrypt", skip_serializing_if = "Option::is_none")]
    pub former_encrypt: Option<bool>,
    /// The ports on which node leaders may listen. By default the system chooses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node_ports: Option<RangeInclusive<u16>>,
    /// Seconds of silence after which a server or an aggregator is worked around.
    pub suspect_after: f64,
    /// Seconds for which a server may be down before its stripes are rebuilt on others.
    pub repair_after: f64,
    /// Seconds in which each server checks all that it holds against its checksums.
    pub scrub_every: f64,
    /// The catalog and its members.
    pub catalog: CatalogConfig,
    /// The storage servers.
    pub servers: Vec<ServerConfig>,
    /// The aggregators. If there are none, each job runs one on each of its nodes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub aggregators: Vec<AggregatorConfig>,
    /// Whether the aggregators are the nodes of a run, in order. See [`Self::with_aggregators_on`].
    #[serde(skip)]
    pub aggregators_in_job: bool,
    /// Set if there is no cluster file, and jobs save to a folder. Nothing is listed above then.
    #[serde(skip)]
    pub folder: Option<FolderOptions>,
    /// This process's `SHEAF_KEEP`, if it saves to servers.
    #[serde(skip)]
    pub asked_keep: Option<NonZero<u32>>,
    /// This process's `SHEAF_KEEP_EVERY`, if it saves to servers.
    #[serde(skip)]
    pub keep_every: Option<NonZero<u64>>,
    /// What the code above the backends must know of this kind of store.
    #[serde(skip)]
    pub traits: StoreTraits,
    /// Bytes in a stripe. Always 1 MiB, except in simulations, where smaller is quicker.
    #[serde(skip)]
    pub stripe: u64,
}

/// How kinds of store differ, for the code that all of them share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreTraits {
    /// Data stripes in a group, unless that depends on the servers.
    pub width: Option<usize>,
    /// The fewest tasks that an aggregator is given at once, as far as it can take them.
    pub least_running: u64,
    /// Whether a run is lost as soon as its lease lapses.
    pub lapse_ends_run: bool,
    /// Whether the store has machines of its own, which may have to reach a job.
    pub has_machines: bool,
    /// The fewest groups for which a rank is given a [strand](crate::strands), and so files of its own.
    pub least_strand_groups: u64,
    /// Whether a stripe is enough for that, on a node where ranks with little have much together.
    pub has_short_strands: bool,
    /// Into how many windows a strand may cut a group, so that more ranks have room to work at once.
    pub most_windows_a_group: u64,
    /// The fewest windows for which a segment's index has room. This counts only where stripes are tiny.
    pub least_windows_a_segment: usize,
}

impl StoreTraits {
    const SERVERS: Self = Self {
        width: None,
        least_running: 2,
        lapse_ends_run: true,
        has_machines: true,
        // A segment costs each of its servers a file and a sync.
        least_strand_groups: 4,
        has_short_strands: false,
        // A shorter window has shorter stripes, which disks write more slowly. A quarter is within a
        // rank's own limit, however many ranks a node has.
        most_windows_a_group: 4,
        least_windows_a_segment: 3,
    };

    const FOLDER: Self = Self {
        width: Some(Cluster::NARROW_WIDTH),
        // Each task ends by syncing its own file, and the others must fill that time.
        least_running: u64::MAX,
        lapse_ends_run: false,
        has_machines: false,
        least_strand_groups: 1,
        has_short_strands: true,
        most_windows_a_group: 8,
        least_windows_a_segment: 3,
    };
}

impl Default for StoreTraits {
    fn default() -> Self {
        Self::SERVERS
    }
}

/// The cost model of the storage servers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Model {
    /// Only what the real disk costs.
    #[default]
    None,
    /// A disk-based parallel file system.
    ///
    /// It shows how a load would fare on such disks, and keeps to the assumed costs within 1%. It
    /// is off because all that it does is add delay. Turn it on only for a benchmark. See
    /// journal/storage-server.md.
    Pfs,
}

/// Where outcomes are decided.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogConfig {
    /// Which program the members run.
    pub kind: CatalogKind,
    /// One if embedded, three for etcd.
    pub members: Vec<CatalogMember>,
}

/// The programs that can be the catalog.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CatalogKind {
    /// One process, which does not survive the loss of its disk.
    #[default]
    Embedded,
    /// An etcd cluster.
    ///
    /// Calls go on when one of its three members is lost, after at most 3.0 s in our runs. It is
    /// off because it needs etcd and three members, and a swap took 1.6 ms against 0.43. Turn it on
    /// if saves must not wait for the catalog's machine. See journal/catalog.md.
    Etcd,
}

/// One process of the catalog.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogMember {
    /// Its number.
    pub id: u16,
    /// Where clients reach it.
    pub address: String,
    /// Where other etcd members reach it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_address: Option<String>,
    /// Its data folder. A relative path starts at the cluster file's folder.
    pub dir: PathBuf,
}

/// One storage server.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// Its number, which checkpoints record and which must therefore never change.
    pub id: ServerId,
    /// Where it listens.
    pub address: String,
    /// Its data folder. A relative path starts at the cluster file's folder.
    pub dir: PathBuf,
    /// Servers that can fail together share a name here. By default each stands alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure_domain: Option<String>,
    /// A retired server takes no new stripes, and repair moves those that it has.
    ///
    /// That lets a server leave or join with no loss of redundancy, and no gain in speed was
    /// measured. It is off because such a server adds no room. Turn it on before you remove a
    /// server, and while you add one. See docs/deploy.md, and journal/review-2.md for the trial.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

/// One aggregator.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregatorConfig {
    /// Its number.
    pub id: AggregatorId,
    /// Where it listens.
    pub address: String,
    /// The name of the node that it runs on.
    pub node: String,
    /// The limit on its resident size, in MB.
    #[serde(default = "AggregatorConfig::default_memory_mb")]
    pub memory_mb: u64,
}

impl CatalogConfig {
    fn is_complete(&self) -> bool {
        let have_peers = self.members.iter().all(|member| member.peer_address.is_some());
        match self.kind {
            CatalogKind::Embedded => self.members.len() == 1,
            CatalogKind::Etcd => self.members.len() == 3 && have_peers,
        }
    }
}

impl ServerConfig {
    /// Its failure domain: a name, or else its own number.
    pub fn domain(&self) -> Result<&str, ServerId> {
        self.failure_domain.as_deref().ok_or(self.id)
    }
}

impl AggregatorConfig {
    /// The limit unless the file gives another.
    pub const fn default_memory_mb() -> u64 {
        256
    }

    fn hosted(id: u16, address: &str, node: &str) -> Self {
        let (address, node) = (address.to_owned(), node.to_owned());
        Self { id: AggregatorId(id), address, node, memory_mb: Self::default_memory_mb() }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            id: String::new(),
            keep: 2,
            parity: 1,
            model: Model::None,
            trust_network: false,
            former_encrypt: None,
            node_ports: None,
            suspect_after: 4.0,
            repair_after: 30.0,
            scrub_every: 86_400.0,
            catalog: CatalogConfig::default(),
            servers: Vec::new(),
            aggregators: Vec::new(),
            aggregators_in_job: false,
            folder: None,
            asked_keep: None,
            keep_every: None,
            traits: StoreTraits::default(),
            stripe: Self::MAX_STRIPE,
        }
    }
}

impl Cluster {
    /// The bytes in a stripe of any real cluster.
    pub const MAX_STRIPE: u64 = 1 << 20;
    /// The most data stripes that a group has.
    pub const MAX_WIDTH: usize = 16;
    /// The most data stripes with one parity stripe, or in a cluster too small for the widest
    /// groups.
    pub const NARROW_WIDTH: usize = 8;

    /// The parity of a new cluster with this many failure domains, unless its maker chooses one.
    /// It is two where there is room for the widest groups, since that takes no more space than one.
    pub fn default_parity(domains: usize) -> u8 {
        if Self::width_among(domains, 2) == Self::MAX_WIDTH { 2 } else { 1 }
    }

    /// Reads and checks the text of a cluster file.
    pub fn parse(text: &str) -> Result<Self, SheafError> {
        let invalid =
            |problem: &str| Status::Invalid.because(format!("bad cluster file: {problem}"));
        let cluster: Self = toml::from_str(text).map_err(|error| invalid(&error.to_string()))?;
        let problem = cluster.problem().map(str::to_owned).or_else(|| typo_in(&cluster));
        problem.map_or(Ok(cluster), |problem| Err(invalid(&problem)))
    }

    /// What to tell an operator whose file has `encrypt = false`, and whose bytes are encrypted.
    pub fn ignored_encrypt(&self) -> Option<String> {
        let notice = "`encrypt = false` in the cluster file is ignored, and all bytes are encrypted. \
                      Delete that line. To send them in the clear, put `trust_network = true` in its place";
        (self.former_encrypt == Some(false) && !self.trust_network).then(|| notice.to_owned())
    }

    /// The text of the cluster file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a cluster is made of tables, numbers and text")
    }

    fn problem(&self) -> Option<&'static str> {
        fn distinct<T: Ord>(mut ids: impl Iterator<Item = T>) -> bool {
            let mut seen = BTreeSet::new();
            ids.all(|id| seen.insert(id))
        }
        let times = [self.suspect_after, self.repair_after, self.scrub_every];
        let rules = [
            (!self.id.is_empty(), "it needs an id"),
            (self.keep >= 1, "keep must be at least 1"),
            (matches!(self.parity, 1 | 2), "parity must be 1 or 2"),
            (times.iter().all(|time| (0.001..1e9).contains(time)), "times must be positive"),
            (
                self.catalog.is_complete(),
                "the catalog needs one member, or for etcd three with peer addresses",
            ),
            (distinct(self.catalog.members.iter().map(|m| m.id)), "catalog members share an id"),
            (distinct(self.servers.iter().map(|s| s.id)), "servers share an id"),
            (distinct(self.servers.iter().map(|s| &s.address)), "servers share an address"),
            (distinct(self.aggregators.iter().map(|a| a.id)), "aggregators share an id"),
            (self.aggregators.iter().all(|a| a.memory_mb >= 128), "an aggregator needs 128 MB"),
        ];
        rules.into_iter().find_map(|(holds, problem)| (!holds).then_some(problem))
    }

    /// The settings of jobs that save to a folder.
    pub fn of_folder(options: FolderOptions) -> Self {
        Self {
            trust_network: options.trusts_network,
            folder: Some(options),
            traits: StoreTraits::FOLDER,
            ..Self::default()
        }
    }

    /// The server with this number.
    pub fn server(&self, id: ServerId) -> Option<&ServerConfig> {
        self.servers.iter().find(|server| server.id == id)
    }

    /// The servers that are not retired.
    pub fn in_service(&self) -> impl Iterator<Item = &ServerConfig> {
        self.servers.iter().filter(|server| !server.retired)
    }

    /// The aggregator with this number.
    pub fn aggregator(&self, id: AggregatorId) -> Option<&AggregatorConfig> {
        self.aggregators.iter().find(|aggregator| aggregator.id == id)
    }

    /// The cluster with an aggregator in the leader of each of `nodes`, given by name and address.
    /// A coordinator plans for this if the file lists no aggregator. The aggregators' numbers are
    /// only shown.
    pub fn with_aggregators_on<'a>(&self, nodes: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let in_leader =
            |(number, (name, address))| AggregatorConfig::hosted(number as u16, address, name);
        let aggregators = nodes.enumerate().map(in_leader).collect();
        Self { aggregators, aggregators_in_job: true, ..self.clone() }
    }

    /// The cluster as repair sees it, if the file lists no aggregator: with one in each server.
    pub fn with_aggregators_in_servers(&self) -> Self {
        let in_server = |server: &ServerConfig| {
            AggregatorConfig::hosted(server.id.0, &server.address, &format!("server {}", server.id))
        };
        Self { aggregators: self.in_service().map(in_server).collect(), ..self.clone() }
    }

    /// Data stripes in a full group: sixteen with two parity stripes, or else eight, or fewer. Each
    /// must leave a failure domain spare.
    pub fn width(&self) -> usize {
        self.width_with(self.parity)
    }

    /// As [`Self::width`], for the parity that the catalog prescribes.
    pub fn width_with(&self, parity: u8) -> usize {
        let domains: BTreeSet<_> = self.in_service().map(ServerConfig::domain).collect();
        self.traits.width.unwrap_or(Self::width_among(domains.len(), parity))
    }

    fn width_among(domains: usize, parity: u8) -> usize {
        match domains.saturating_sub(usize::from(parity) + 1) {
            Self::MAX_WIDTH.. if parity == 2 => Self::MAX_WIDTH,
            room => room.clamp(1, Self::NARROW_WIDTH),
        }
    }

    /// Bytes of data in a full group, which is also the most that a window holds.
    pub fn group_bytes(&self) -> u64 {
        self.stripe * self.width() as u64
    }
}
