use super::*;
use crate::testing::cluster;

type Set = BTreeSet<ServerId>;

/// Every way to put up to eight servers in failure domains, with each parity.
fn small_clusters() -> Vec<Quorums> {
    let mut all = Vec::new();
    for (count, parity) in (1..=8_u16).flat_map(|count| [(count, 1), (count, 2)]) {
        // Each bit says whether a server begins a new domain.
        for starts in 0..1_u32 << (count - 1) {
            let mut cluster = cluster(count, 0);
            for server in &mut cluster.servers {
                let rack = (starts & ((1 << server.id.0) - 1)).count_ones();
                server.failure_domain = Some(rack.to_string());
            }
            let quorums = Quorums::new(&cluster, parity);
            all.extend(quorums.domains.is_sorted_by_key(Vec::len).then_some(quorums));
        }
    }
    all
}

fn subsets(quorums: &Quorums) -> Vec<Set> {
    let subset = |bits: u32| quorums.servers().filter(|id| bits >> id.0 & 1 == 1).collect();
    (0..1 << quorums.servers().count()).map(subset).collect()
}

fn with_copies(quorums: &Quorums, least: Copies) -> Vec<Set> {
    subsets(quorums).into_iter().filter(|set| quorums.copies(set) >= least).collect()
}

/// How many failure domains have a server in `set`.
fn domains_of(quorums: &Quorums, set: &Set) -> usize {
    quorums.domains.iter().filter(|domain| domain.iter().any(|id| set.contains(id))).count()
}

/// Every set of servers that the cluster must be able to lose.
fn tolerable_losses(quorums: &Quorums) -> Vec<Set> {
    let is_tolerable = |set: &Set| domains_of(quorums, set) <= quorums.losses();
    subsets(quorums).into_iter().filter(is_tolerable).collect()
}

/// A cluster with racks of these sizes, whose servers are numbered rack by rack.
fn racks(sizes: &[u16], parity: u8) -> Quorums {
    let mut cluster = cluster(sizes.iter().sum(), 0);
    let racks = sizes.iter().enumerate().flat_map(|(rack, size)| vec![rack; usize::from(*size)]);
    for (server, rack) in cluster.servers.iter_mut().zip(racks) {
        server.failure_domain = Some(format!("{rack:03}"));
    }
    Quorums::new(&cluster, parity)
}

fn positions(answering: &Set, emptied: &Set) -> BTreeMap<ServerId, LogPosition> {
    let at = |id| LogPosition { index: (!emptied.contains(id)).into(), ..LogPosition::default() };
    answering.iter().map(|id| (*id, at(id))).collect()
}

#[test]
fn every_quorum_includes_a_holder_of_every_durable_change() {
    for quorums in small_clusters() {
        let has_slack = quorums.domains.len() > 3 * quorums.losses();
        assert_eq!(quorums.has_slack(), has_slack);
        let old_disks = if has_slack { tolerable_losses(&quorums) } else { vec![Set::new()] };
        let verifiers = with_copies(&quorums, Copies::Quorum);
        for holders in with_copies(&quorums, Copies::Durable) {
            for remaining in old_disks.iter().map(|lost| &holders - lost) {
                assert!(verifiers.iter().all(|set| !set.is_disjoint(&remaining)), "{holders:?}");
            }
        }
    }
}

/// The others have caught up, which is when the fewest answers are enough.
#[test]
fn enough_answers_include_a_holder_whose_disk_is_neither_old_nor_empty() {
    for quorums in small_clusters() {
        let durable = with_copies(&quorums, Copies::Durable);
        for harmed in tolerable_losses(&quorums) {
            let is_enough = |set: &Set| {
                quorums.overrule(&positions(set, &Set::new()))
                    || quorums.have_heard_enough(set, &(set - &harmed))
            };
            for witnesses in subsets(&quorums).into_iter().filter(is_enough).map(|s| &s - &harmed) {
                assert!(durable.iter().all(|set| !set.is_disjoint(&witnesses)), "{witnesses:?}");
            }
        }
    }
}

/// All servers answer, which is when the fewest need agree.
#[test]
fn enough_agreeing_servers_include_a_holder_whose_disk_is_neither_old_nor_empty() {
    for quorums in small_clusters() {
        let all: Set = quorums.servers().collect();
        let durable = with_copies(&quorums, Copies::Durable);
        for harmed in tolerable_losses(&quorums) {
            let caught_up = &all - &harmed;
            let is_enough = |agreeing: &Set| quorums.may_verify(&all, agreeing, &caught_up);
            for agreeing in subsets(&quorums).into_iter().filter(is_enough) {
                let witnesses = &agreeing - &harmed;
                assert!(durable.iter().all(|set| !set.is_disjoint(&witnesses)), "{witnesses:?}");
            }
        }
    }
}

#[test]
fn only_a_cluster_without_slack_needs_more_than_a_quorum_after_all_servers_have_restarted() {
    for quorums in small_clusters() {
        let is_enough = |set: &Set| quorums.have_heard_enough(set, &Set::new());
        assert_eq!(
            with_copies(&quorums, Copies::Quorum).iter().all(is_enough),
            quorums.has_slack()
        );
    }
}

#[test]
fn a_durable_change_outlives_any_loss_that_parity_covers() {
    for quorums in small_clusters() {
        for holders in with_copies(&quorums, Copies::Durable) {
            assert!(domains_of(&quorums, &holders) > quorums.losses(), "{holders:?}");
        }
    }
}

#[test]
fn work_goes_on_after_any_loss_that_parity_covers() {
    for quorums in small_clusters() {
        let all: Set = quorums.servers().collect();
        assert!(quorums.have_heard_enough(&all, &Set::new()), "all have just started");
        for lost in tolerable_losses(&quorums) {
            let rest = &all - &lost;
            let has_room_for_a_group = domains_of(&quorums, &rest) > quorums.losses();
            let due = if has_room_for_a_group { Copies::Durable } else { Copies::Quorum };
            assert_eq!(quorums.copies(&rest), due, "{lost:?} of {:?}", quorums.domains);
            assert!(quorums.have_heard_enough(&rest, &rest));
            assert!(quorums.have_heard_enough(&all, &rest));
        }
    }
}

/// Every layout of two to five racks of these sizes, and every loss in one or two of its racks.
#[test]
fn saves_go_on_in_large_and_uneven_racks() {
    const SIZES: [u16; 5] = [1, 2, 3, 4, 9];
    let layouts_of = |count: u32| {
        let size = |layout: usize, rack| SIZES[layout / SIZES.len().pow(rack) % SIZES.len()];
        let sizes = move |layout| Vec::from_iter((0..count).map(|rack| size(layout, rack)));
        (0..SIZES.len().pow(count)).map(sizes)
    };
    for (sizes, parity) in (2..=5).flat_map(layouts_of).flat_map(|s| [(s.clone(), 1), (s, 2)]) {
        let quorums = racks(&sizes, parity);
        let all: Set = quorums.servers().collect();
        let has_spare = sizes.len() > usize::from(parity) + 1;
        let most_in_second = if parity == 2 && has_spare { sizes[1] } else { 0 };
        for in_first in 1..=sizes[0] {
            for in_second in 0..=most_in_second {
                let lost = (0..in_first).chain(sizes[0]..sizes[0] + in_second);
                let rest = &all - &lost.map(ServerId).collect();
                let can_save = quorums.copies(&rest) == Copies::Durable;
                let has_room_for_a_group = domains_of(&quorums, &rest) > quorums.losses();
                assert_eq!(can_save, has_room_for_a_group, "{rest:?} of {sizes:?}");
            }
        }
    }
}

#[test]
fn the_sizes_of_some_quorums() {
    let size = |(servers, parity)| {
        let quorums = Quorums::new(&cluster(servers, 0), parity);
        let is_enough = |count: &u16| quorums.is_durable(|server| server.0 < *count);
        (1..=servers).find(is_enough).unwrap()
    };
    assert_eq!([(3, 1), (4, 1), (10, 1), (11, 2), (256, 2)].map(size), [2, 3, 6, 7, 130]);
}

fn history(generation: u64, nonces: &[u64]) -> History {
    History {
        generation,
        index: nonces.len() as u64,
        nonces: nonces.iter().copied().collect(),
        ..History::default()
    }
}

/// The best of `histories`, in a cluster of `servers` whose others are absent.
fn best(servers: u16, histories: &[&History]) -> Result<History, Fork> {
    let numbered: BTreeMap<_, _> =
        (0..).map(ServerId).zip(histories.iter().copied().cloned()).collect();
    let absent = (histories.len() as u16..servers).map(ServerId).collect();
    let (quorums, caught_up) = (Quorums::new(&cluster(servers, 0), 1), Set::new());
    let best = quorums.best_copy(&numbered, &absent, &caught_up)?;
    Ok(numbered[&best].clone())
}

#[test]
fn recovery_takes_the_longest_history_if_none_has_forked() {
    let (short, long) = (history(0, &[7]), history(0, &[7, 8, 9]));
    assert_eq!(best(4, &[&short, &History::default(), &long, &short]), Ok(long));
}

#[test]
fn recovery_takes_the_side_of_a_fork_that_most_servers_have_even_if_it_is_shorter() {
    let (acted_on, stray) = (history(0, &[7, 8]), history(0, &[7, 1, 2]));
    assert_eq!(best(5, &[&stray, &acted_on, &acted_on, &acted_on]), Ok(acted_on));
}

#[test]
fn a_recovery_that_reached_few_servers_does_not_outrank_what_the_rest_went_on_to() {
    let (acted_on, abandoned) = (history(0, &[7, 8]), history(1, &[7, 3]));
    assert_eq!(best(3, &[&acted_on, &abandoned, &acted_on]), Ok(acted_on));
}

#[test]
fn recovery_does_not_guess_between_two_histories_that_may_both_have_been_acted_on() {
    let (one, other) = (history(0, &[7, 8]), history(0, &[7, 1, 2]));
    assert_eq!(best(3, &[&one, &other]), Err(Fork(ServerId(1), ServerId(0))));
    let recovered = history(1, &[7, 3]);
    assert_eq!(best(3, &[&recovered, &other]), Ok(recovered));
}

/// Every way for six servers to be absent, empty, behind, or on either side of a fork.
#[test]
fn recovery_never_drops_a_durable_change() {
    let (durable, stray) = (history(0, &[7, 8]), history(0, &[7, 1, 2]));
    let others = [history(0, &[7]), stray];
    for count in 3..=6_u16 {
        let quorums = Quorums::new(&cluster(count, 0), 1);
        for holders in with_copies(&quorums, Copies::Durable) {
            for (answering, emptied, other) in situations(&quorums, &others) {
                let copy = |id: &ServerId| match (emptied.contains(id), holders.contains(id)) {
                    (true, _) => (*id, History::default()),
                    (false, true) => (*id, durable.clone()),
                    (false, false) => (*id, other.clone()),
                };
                let histories: BTreeMap<_, _> = answering.iter().map(copy).collect();
                let absent = &quorums.servers().collect() - &answering;
                match quorums.best_copy(&histories, &absent, &(&answering - &emptied)) {
                    Ok(best) => assert_eq!(histories[&best], durable),
                    Err(_) => assert!(count == 3 || absent.len() + emptied.len() > 1),
                }
            }
        }
    }
}

/// The same with disks that go back to before the fork, whose servers cannot tell.
#[test]
fn recovery_never_drops_a_durable_change_that_an_old_disk_has_lost() {
    let (durable, old) = (history(0, &[7, 8]), history(0, &[7]));
    let others = [old.clone(), history(0, &[7, 1, 2])];
    for count in 3..=6_u16 {
        let quorums = Quorums::new(&cluster(count, 0), 1);
        for holders in with_copies(&quorums, Copies::Durable) {
            for (answering, restored, other) in situations(&quorums, &others) {
                let copy = |id: &ServerId| match (restored.contains(id), holders.contains(id)) {
                    (true, _) => (*id, old.clone()),
                    (false, true) => (*id, durable.clone()),
                    (false, false) => (*id, other.clone()),
                };
                let histories: BTreeMap<_, _> = answering.iter().map(copy).collect();
                let absent = &quorums.servers().collect() - &answering;
                match quorums.best_copy(&histories, &absent, &(&answering - &restored)) {
                    Ok(best) => assert_eq!(histories[&best], durable),
                    Err(_) => assert!(count == 3 || absent.len() + restored.len() > 1),
                }
            }
        }
    }
}

/// The same in racks, where a recovery may ask the operator, but must never choose wrongly.
#[test]
fn recovery_never_drops_a_durable_change_that_a_rack_has_lost() {
    let durable = history(0, &[7, 8]);
    let old = history(0, &[7]);
    let others = [old.clone(), history(0, &[7, 1, 2])];
    for quorums in small_clusters().into_iter().filter(|all| all.servers().count() <= 6) {
        let situations = situations(&quorums, &others);
        for holders in with_copies(&quorums, Copies::Durable) {
            for (answering, restored, other) in &situations {
                let copy = |id: &ServerId| match (restored.contains(id), holders.contains(id)) {
                    (true, _) => (*id, old.clone()),
                    (false, true) => (*id, durable.clone()),
                    (false, false) => (*id, (*other).clone()),
                };
                let histories: BTreeMap<_, _> = answering.iter().map(copy).collect();
                let absent = &quorums.servers().collect() - answering;
                match quorums.best_copy(&histories, &absent, &(answering - restored)) {
                    Ok(best) => assert_eq!(histories[&best], durable),
                    Err(_) => assert_ne!(**other, old, "only a fork needs the operator"),
                }
            }
        }
    }
}

/// Who answers a recovery that goes on, who is empty, and what those have that are no holders.
fn situations<'a>(quorums: &Quorums, others: &'a [History]) -> Vec<(Set, Set, &'a History)> {
    let mut all = Vec::new();
    for emptied in tolerable_losses(quorums) {
        for answering in subsets(quorums) {
            if quorums.have_heard_enough(&answering, &(&answering - &emptied)) {
                all.extend(others.iter().map(|other| (answering.clone(), emptied.clone(), other)));
            }
        }
    }
    all
}
