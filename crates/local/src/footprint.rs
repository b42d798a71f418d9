//! The library's memory on a node, as promise 6 counts it: the sum of proportional set sizes.
//!
//! The kernel keeps no peak of that sum, and divides shared pages among all of a machine's
//! processes, whichever node they play. So this is an upper bound, from figures that have neither
//! fault: each rank's peak resident size less its shared pages, and then each file or shared segment
//! that any of the node's ranks maps, once and in full.
//!
//! The kernel's peak is of private and shared pages together, so windows that are mapped later would
//! hide an earlier private peak. It is therefore also read just before each window is mapped. Windows that
//! are discarded would stay in the peak, and pass for private. So the peak is then noted, and reset.

use std::collections::BTreeMap;
use std::fs;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sheaf_core::Cluster;

use crate::limits;

/// Mapped bytes, by device and inode.
type Mappings = BTreeMap<String, u64>;

/// What this process has noted of its own memory.
struct Notes {
    /// Its [`Sizes::unshared_peak`], each time that it was about to take on shared pages or had lost some.
    peaks: Vec<u64>,
    /// Its shared pages when it last looked.
    shared: u64,
}

static NOTES: Mutex<Notes> = Mutex::new(Notes { peaks: Vec::new(), shared: 0 });

fn read(file: &str) -> Result<String> {
    fs::read_to_string(file).with_context(|| format!("cannot read {file}"))
}

impl Notes {
    /// The text of the process's status, with a peak that includes no shared page which has gone.
    fn status(&mut self) -> Result<String> {
        let status = read("/proc/self/status")?;
        let Sizes { peak, shared, .. } = Sizes::parse(&status, "")?;
        let before = std::mem::replace(&mut self.shared, shared);
        if shared >= before {
            return Ok(status);
        }
        self.peaks.push(peak.saturating_sub(before));
        // If this is refused, the figure is only too high.
        fs::write("/proc/self/clear_refs", "5").ok();
        read("/proc/self/status")
    }
}

fn note_peak() {
    let mut notes = NOTES.lock().unwrap_or_else(PoisonError::into_inner);
    let sizes = notes.status().and_then(|status| Sizes::parse(&status, ""));
    notes.peaks.extend(sizes.map(|sizes| sizes.unshared_peak()));
}

/// What the kernel says of a process's memory at one moment.
#[derive(Debug, Clone, Default)]
pub struct Sizes {
    /// The peak resident size.
    peak: u64,
    /// How much of the resident size is now in files.
    files: u64,
    /// How much of the resident size is now in shared memory.
    shared: u64,
    mappings: Mappings,
    /// The unshared peak just before each window that the process has mapped so far.
    earlier_peaks: Vec<u64>,
}

impl Sizes {
    /// The sizes of this process. From the first call on, its peak is also read before it maps each
    /// window.
    pub fn now() -> Result<Self> {
        sheaf_net::before_sharing(note_peak);
        let mut notes = NOTES.lock().unwrap_or_else(PoisonError::into_inner);
        let sizes = Self::parse(&notes.status()?, &read("/proc/self/maps")?)?;
        Ok(Self { earlier_peaks: notes.peaks.clone(), ..sizes })
    }

    /// These sizes, for a process that had the sizes `before_windows` just before it mapped each
    /// window.
    pub fn after(self, before_windows: impl Iterator<Item = Self>) -> Self {
        Self { earlier_peaks: before_windows.map(|sizes| sizes.unshared_peak()).collect(), ..self }
    }

    /// An upper bound on the peak of the pages that are not in shared memory, since shared memory
    /// last grew.
    fn unshared_peak(&self) -> u64 {
        self.peak.saturating_sub(self.shared)
    }

    /// These sizes, with the peak that the process had reached `later`. The kernel's figure is
    /// approximate, and can fall a little when memory is unmapped.
    pub fn with_peak_of(self, later: &Self) -> Self {
        Self { peak: self.peak.max(later.peak), ..self }
    }

    /// From the text of proc_pid_status(5) and of proc_pid_maps(5).
    pub fn parse(status: &str, maps: &str) -> Result<Self> {
        let size = |name| size(status, name).with_context(|| format!("the kernel gave no {name}"));
        let mut mappings = Mappings::new();
        for (file, bytes) in maps.lines().filter_map(mapping) {
            *mappings.entry(file).or_default() += bytes;
        }
        let (peak, files, shared) = (size("VmHWM:")?, size("RssFile:")?, size("RssShmem:")?);
        Ok(Self { peak, files, shared, mappings, earlier_peaks: Vec::new() })
    }
}

fn size(status: &str, name: &str) -> Option<u64> {
    let kibibytes = status.split_once(name)?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

/// The file and the length of a mapping, unless it is private memory or cannot be touched.
fn mapping(line: &str) -> Option<(String, u64)> {
    let fields: Vec<_> = line.split(' ').collect();
    let [addresses, access, _, device, inode, ..] = fields[..] else { return None };
    let (start, end) = addresses.split_once('-')?;
    let address = |hex| u64::from_str_radix(hex, 16).ok();
    let length = address(end)? - address(start)?;
    (inode != "0" && access != "---p").then(|| (format!("{device} {inode}"), length))
}

/// The most that the library took in one rank.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RankFootprint {
    /// The memory that no other rank shares.
    pub private: u64,
    /// The private memory together with the shared pages.
    pub resident: u64,
    /// The bytes that it maps of each file or shared segment.
    pub mappings: Mappings,
    /// The most pieces that the rank gave the library.
    pub pieces: u64,
    /// Whether the rank's job runs its own aggregators.
    #[serde(default)]
    pub has_aggregators: bool,
}

impl RankFootprint {
    /// The footprint from `start` to `end`, a time in which the application held `own` bytes.
    ///
    /// Code that was first run in that time counts as private. It may have been mapped after the
    /// peak, and subtracting it would then hide that much of the peak. Each peak is reduced only by
    /// the windows that were mapped when it was read.
    pub fn between(start: &Sizes, end: &Sizes, own: u64, pieces: u64) -> Self {
        let resident = end.peak.saturating_sub(own);
        let earlier = end.earlier_peaks.iter().skip(start.earlier_peaks.len());
        let unshared = earlier.copied().fold(end.unshared_peak(), u64::max);
        let private = unshared.saturating_sub(own + start.files.min(end.files));
        Self { private, resident, mappings: end.mappings.clone(), pieces, has_aggregators: false }
    }

    /// The footprint from this process's start up to `sizes`, which was taken just after joining.
    pub fn of_joining(sizes: &Sizes) -> Self {
        Self::between(sizes, sizes, 0, 0)
    }

    /// This footprint, in a job that uses `cluster`.
    pub fn using(self, cluster: &Cluster) -> Self {
        Self { has_aggregators: cluster.aggregators.is_empty(), ..self }
    }

    /// Widens this to cover another time in the same rank.
    pub fn include(&mut self, other: &Self) {
        self.private = self.private.max(other.private);
        self.resident = self.resident.max(other.resident);
        self.pieces = self.pieces.max(other.pieces);
        self.has_aggregators |= other.has_aggregators;
        unite(&mut self.mappings, &other.mappings);
    }
}

fn unite(all: &mut Mappings, more: &Mappings) {
    for (file, bytes) in more {
        let most = all.entry(file.clone()).or_default();
        *most = (*most).max(*bytes);
    }
}

/// The most that the library took on one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct NodeFootprint {
    /// At least the peak of the sum of proportional set sizes. The limit applies to this.
    pub proportional: u64,
    /// The sum of peak resident sizes, which counts shared code for every rank.
    pub resident: u64,
    /// What promise 6 allows this node.
    pub limit: u64,
}

impl NodeFootprint {
    /// The footprint of the node that has these `ranks`.
    pub fn of<'a>(ranks: impl Iterator<Item = &'a RankFootprint> + Clone) -> Self {
        let mut mappings = Mappings::new();
        ranks.clone().for_each(|rank| unite(&mut mappings, &rank.mappings));
        let private: u64 = ranks.clone().map(|rank| rank.private).sum();
        let has_aggregator = ranks.clone().any(|rank| rank.has_aggregators);
        Self {
            proportional: private + mappings.values().sum::<u64>(),
            resident: ranks.clone().map(|rank| rank.resident).sum(),
            limit: limits::of_node(ranks.map(|rank| rank.pieces), has_aggregator),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    fn sizes(peak: u64, code: u64, segment_inode: u32) -> Sizes {
        let status = format!("VmHWM:\t {peak} kB\nRssFile:\t {code} kB\nRssShmem:\t 4 kB\n");
        let maps = format!(
            "10000-20000 r-xp 00000000 fe:00 7    /libsheaf.so\n\
             20000-90000 ---p 00010000 fe:00 7    /libsheaf.so\n\
             90000-91000 rw-s 00000000 00:01 {segment_inode}    /memfd:parcels\n\
             a0000-f0000 rw-p 00000000 00:00 0 \n"
        );
        Sizes::parse(&status, &maps).unwrap()
    }

    #[test]
    fn a_node_is_charged_once_and_in_full_for_whatever_its_ranks_map() {
        let ranks = [1, 1, 2].map(|segment| RankFootprint::of_joining(&sizes(100, 16, segment)));
        let NodeFootprint { proportional, resident, limit } = NodeFootprint::of(ranks.iter());
        assert_eq!(proportional, (3 * 80 + 64 + 2 * 4) * KIB);
        assert_eq!((resident, limit), (300 * KIB, 140_000_000));
    }

    #[test]
    fn an_aggregator_in_the_job_adds_its_limit_to_its_node_once() {
        let rank = RankFootprint::default().using(&Cluster::default());
        assert_eq!(NodeFootprint::of([&rank, &rank].into_iter()).limit, 392_000_000);
    }

    #[test]
    fn code_that_is_mapped_after_a_peak_does_not_hide_it() {
        let rank = RankFootprint::between(&sizes(30, 16, 1), &sizes(100, 60, 1), 10 * KIB, 0);
        assert_eq!(rank.private, 70 * KIB);
    }

    #[test]
    fn shared_memory_that_is_mapped_during_a_call_is_not_private() {
        let end = Sizes { shared: 64 * KIB, ..sizes(100, 16, 1) };
        assert_eq!(RankFootprint::between(&sizes(30, 16, 1), &end, 0, 0).private, 20 * KIB);
    }

    #[test]
    fn a_peak_before_the_last_measurement_is_not_charged_again() {
        let start = sizes(30, 16, 1).after([sizes(500, 16, 1)].into_iter());
        let end = sizes(40, 16, 1).after([sizes(500, 16, 1), sizes(60, 16, 1)].into_iter());
        assert_eq!(RankFootprint::between(&start, &end, 0, 0).private, 40 * KIB);
    }

    #[test]
    fn a_peak_that_is_over_still_counts_when_windows_have_been_mapped_since() {
        let start = Sizes::now().unwrap();
        drop(std::hint::black_box(vec![1u8; 100_000_000]));
        let _window = sheaf_net::SharedMemory::create(100_000_000, 1).unwrap();
        let rank = RankFootprint::between(&start, &Sizes::now().unwrap(), 0, 0);
        assert!(rank.private > 90_000_000, "{rank:?}");
    }
}
