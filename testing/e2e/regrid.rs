//! Restarts on another grid, from checkpoints that many nodes have gathered.

use std::collections::BTreeMap;

use fastrand::Rng;
use sheaf_core::Report;
use sheaf_core::folder::Format;
use sheaf_local::{ClusterShape, NodeRanks, Role};

use crate::c_program::link;
use crate::image::{Image, Layout, dealt, piece, scattered};
use crate::resuming::rot_at;
use crate::rig::*;

/// One more than are read by ranges, if each has little.
const WRITERS: usize = 17;
/// So many that they relay for each other.
const READERS: usize = 19;
/// Just enough to be gathered.
const SIZE: u64 = WRITERS as u64 * 9 * MIB + 11;
const RECORD: u64 = 8138;

fn folder() -> Rig {
    Rig::folder_keeping(Format::Segments, 2)
}

fn servers(aggregators: u16) -> Rig {
    Rig::shaped(ClusterShape { aggregators, ..ClusterShape::default() })
}

fn one_rank_a_node(rig: &Rig, layout: &Layout) -> NodeRanks {
    NodeRanks::whole(rig.location(), layout.len() as u32, layout.len() as u32)
}

fn gather(rig: &Rig, layout: &Layout) -> Image {
    let nodes = one_rank_a_node(rig, layout);
    agreed(play(&nodes, |job, rank| write(job, "f", 1, SIZE, &layout[rank]))).unwrap();
    Image::default().updated(1, SIZE, layout)
}

/// Restarts, and checks every byte, and that storage was asked for at most `most` of them.
#[track_caller]
fn restart(rig: &Rig, image: &Image, layout: &Layout, most: u64) -> Report {
    let nodes = one_rank_a_node(rig, layout);
    let outcomes = play(&nodes, |job, rank| image.check(job, "f", None, &layout[rank]));
    let report = agreed(outcomes).unwrap();
    assert!(report.traffic.storage <= most, "more than {most} bytes were read: {report:?}");
    report
}

/// All of the checkpoint, with its indexes. Reading by ranges fetches about a tenth more.
const ONCE: u64 = SIZE + SIZE / 500;
/// The same, with a few stripes that are fetched again because a server was slow.
const ONCE_ON_SERVERS: u64 = SIZE + SIZE / 10;

#[test]
fn columns_a_transposed_grid_and_a_shared_header_each_cost_one_read() {
    read_columns_a_transposed_grid_and_a_header(folder(), ONCE);
    read_columns_a_transposed_grid_and_a_header(servers(0), ONCE_ON_SERVERS);
}

fn read_columns_a_transposed_grid_and_a_header(rig: Rig, once: u64) {
    let image = gather(&rig, &dealt(SIZE, WRITERS, RECORD));

    let mut columns = dealt(SIZE, READERS, 1000);
    columns.iter_mut().for_each(|pieces| pieces.push(piece(0, 300_000)));
    let report = restart(&rig, &image, &columns, once);
    assert!(report.traffic.exchange <= 2 * report.bytes, "{report:?}");

    let transposed = dealt(SIZE, READERS, SIZE.div_ceil(READERS as u64));
    restart(&rig, &image, &transposed, once);
    restart(&rig, &image, &dealt(SIZE, 1, SIZE), once);
}

#[test]
fn each_segment_is_read_by_the_node_that_wants_most_of_it() {
    read_what_one_writer_saved(folder(), WRITERS);
}

/// In memory, the writers' entries are short, and so are joined.
#[test]
fn a_few_nodes_that_have_much_exchange_as_little() {
    read_what_one_writer_saved(Rig::folder_in("/dev/shm".as_ref(), Format::Segments, 2), 4);
}

fn read_what_one_writer_saved(rig: Rig, nodes: usize) {
    let writers = dealt(SIZE, nodes, RECORD);
    let image = gather(&rig, &writers);
    // Each node wants all but the first eighth of every record of one writer.
    let mut readers = Layout::from_iter(writers.iter().rev().cloned());
    readers.iter_mut().flatten().for_each(|it| {
        it.offset += (RECORD / 8).min(SIZE - it.offset - it.length);
    });
    // A busy machine may have a task raced.
    let report = restart(&rig, &image, &readers, ONCE + SIZE / 8);
    assert!(report.traffic.exchange <= report.bytes / 3, "{report:?}");
}

#[test]
fn rot_between_the_wanted_bytes_fails_no_restart() {
    let rig = folder();
    let image = gather(&rig, &dealt(SIZE, WRITERS, RECORD));
    rot_at(&rig, &image, 62 * MIB);
    for record in [1000, 40] {
        let mut columns = dealt(SIZE, READERS, record);
        let is_wanted = |it: &sheaf::Piece| !(60 * MIB..64 * MIB).contains(&it.offset);
        columns.iter_mut().for_each(|pieces| pieces.retain(is_wanted));
        restart(&rig, &image, &columns, 2 * SIZE);
    }
}

#[test]
fn a_reader_of_two_variables_does_not_read_what_lies_between() {
    read_two_variables(folder());
    read_two_variables(servers(0));
}

fn read_two_variables(rig: Rig) {
    let image = gather(&rig, &dealt(SIZE, WRITERS, RECORD));
    for length in [MIB / 2, 6 * MIB] {
        let variables = vec![vec![piece(3 * MIB, length)], vec![piece(100 * MIB, length)]];
        // Each end of each variable is in a block of checksums of each writer.
        let blocks = 4 * WRITERS as u64 * (64 << 10);
        restart(&rig, &image, &variables, 2 * length + blocks);
    }
}

#[test]
fn holes_are_zero_and_updates_show_and_each_layer_is_read_once() {
    read_layers(folder(), SIZE + SIZE / 25);
    read_layers(servers(0), ONCE_ON_SERVERS);
    read_layers(servers(3), ONCE_ON_SERVERS);
}

fn read_layers(rig: Rig, most: u64) {
    let mut layout = dealt(SIZE, WRITERS, RECORD);
    layout[3].iter_mut().for_each(|piece| piece.length /= 2);
    let mut image = gather(&rig, &layout);
    let mut rng = Rng::with_seed(1);
    for number in 2..=4 {
        let update = scattered(&mut rng, SIZE, 3, 100_000, 0.01);
        rig.save("f", number, SIZE, &update).unwrap();
        image = image.updated(number, SIZE, &update);
    }
    restart(&rig, &image, &dealt(SIZE, READERS, 10_851), most);
}

#[test]
fn a_layout_that_changes_at_every_save_is_gathered_and_read_once_each_time() {
    let rig = folder();
    let mut image = Image::default();
    for (number, record) in (1..).zip([RECORD, 1000, 30_011]) {
        let layout = dealt(SIZE, WRITERS, record);
        let nodes = one_rank_a_node(&rig, &layout);
        let saves = play(&nodes, |job, rank| write(job, "f", number, SIZE, &layout[rank]));
        assert_eq!(agreed(saves).unwrap().traffic.exchange, 0);
        image = image.updated(number, SIZE, &layout);
        // An index has three bytes for each piece.
        restart(&rig, &image, &dealt(SIZE, READERS, 10_851), ONCE + 4 * SIZE / record);
    }
}

#[test]
fn separate_aggregators_read_once_and_send_once_also_when_one_is_lost() {
    let rig = servers(3);
    let image = gather(&rig, &dealt(SIZE, WRITERS, RECORD));
    let readers = dealt(SIZE, READERS, 1000);
    let report = restart(&rig, &image, &readers, ONCE_ON_SERVERS);
    assert!(report.traffic.exchange <= report.bytes, "{report:?}");
    rig.kill(Role::Aggregator.number(1)).unwrap();
    restart(&rig, &image, &readers, ONCE_ON_SERVERS);
}

#[test]
fn servers_are_read_once_and_around_one_that_is_lost() {
    let rig = servers(0);
    let image = gather(&rig, &dealt(SIZE, WRITERS, RECORD));
    let readers = dealt(SIZE, READERS, 10_851);
    restart(&rig, &image, &readers, ONCE_ON_SERVERS);
    rig.destroy(Role::Server.number(3));
    restart(&rig, &image, &readers, ONCE_ON_SERVERS);
}

/// Runs `regrid.c` with one rank on each of `nodes`, and gives how many descriptors its call added to each.
fn descriptors_added(rig: &Rig, nodes: usize, arguments: &str) -> BTreeMap<usize, i64> {
    let mut job = rig.sheaf(&format!("run -n {nodes} --nodes {nodes} -- ./program {arguments}"));
    let printed = succeeds(job.env("SHEAF_DOMAINS", "gather"));
    let parse = |line: &str| {
        let (rank, count) = line.split_once(' ').unwrap();
        (rank.parse().unwrap(), count.parse().unwrap())
    };
    let added: BTreeMap<_, _> = printed.lines().map(parse).collect();
    assert_eq!(added.len(), nodes);
    added
}

#[test]
fn no_node_has_links_to_most_others_and_neither_has_the_root() {
    let rig = folder();
    link(&rig, "testing/e2e/regrid.c");
    let most_peers = |nodes: i64| 2 * nodes.isqrt() + 16;

    let added = descriptors_added(&rig, 121, "save 1000");
    assert!(added.values().all(|count| *count <= most_peers(121)), "{added:?}");

    // Every writer has bytes for every reader. Two peers have a link in each direction.
    let added = descriptors_added(&rig, 100, "read 1237");
    assert!(added.values().all(|count| *count <= 2 * most_peers(100)), "{added:?}");
}
