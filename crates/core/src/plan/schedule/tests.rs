use super::*;

const fn at(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn grants(schedule: &mut Schedule, now: Duration) -> Vec<(usize, usize, u32)> {
    std::iter::from_fn(|| schedule.grant(now)).map(|g| (g.aggregator, g.task, g.epoch.0)).collect()
}

#[test]
fn an_idle_aggregator_takes_the_tail_of_a_slow_one() {
    let mut schedule = Schedule::new(&[1; 4], vec![vec![0, 1, 2], vec![3]], 1, Epoch(0));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 3, 2)]);
    schedule.finished(Epoch(2), at(10));
    assert_eq!(grants(&mut schedule, at(10)), [(1, 2, 3)]);
}

#[test]
fn pinned_tasks_are_taken_only_from_an_aggregator_that_has_lost_a_race() {
    let mut schedule = Schedule::new(&[1; 3], vec![vec![], vec![2]], 1, Epoch(0));
    [0, 1].into_iter().for_each(|task| schedule.pin(task, 0));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 2, 2)]);
    schedule.finished(Epoch(2), at(100));
    assert_eq!(grants(&mut schedule, at(100)), []);
    assert_eq!(grants(&mut schedule, at(1399)), []);
    assert_eq!(grants(&mut schedule, at(1400)), [(1, 0, 3)]);
    schedule.finished(Epoch(3), at(1500));
    schedule.back_off(0, at(1500));
    assert_eq!(grants(&mut schedule, at(1500)), [(1, 1, 4)]);
}

#[test]
fn a_failed_task_waits_for_its_fence_and_its_late_result_is_ignored() {
    let mut schedule = Schedule::new(&[1], vec![vec![0], vec![]], 1, Epoch(0));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1)]);
    let revoked = schedule.failed(Epoch(1), at(10));
    assert_eq!(grants(&mut schedule, at(10)), []);
    schedule.fenced(revoked[0]);
    assert_eq!(grants(&mut schedule, at(20)), [(1, 0, 2)]);
    assert_eq!(schedule.finished(Epoch(1), at(30)), None);
    assert_eq!(schedule.finished(Epoch(2), at(30)), Some(vec![]));
    assert!(schedule.is_done());
}

#[test]
fn a_silent_node_costs_an_aggregator_only_the_tasks_that_need_it() {
    let schedule = Schedule::new(&[1; 6], vec![(0..6).collect()], 2, Epoch(0));
    let mut schedule = schedule.with_needs(|task, node| node.0 as usize == task % 2);
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (0, 1, 2)]);
    let [revoked] = schedule.could_not_reach(Epoch(1), NodeId(0), at(10))[..] else { panic!() };
    schedule.fenced(revoked);
    assert_eq!(grants(&mut schedule, at(10)), [(0, 3, 3)]);
    schedule.finished(Epoch(2), at(110)).unwrap();
    // One task tries the node again, beside a full load of others.
    assert_eq!(grants(&mut schedule, at(110)), [(0, 0, 4), (0, 5, 5)]);
    schedule.finished(Epoch(3), at(120));
    schedule.finished(Epoch(5), at(120));
    assert_eq!(grants(&mut schedule, at(120)), []);
    schedule.finished(Epoch(4), at(130));
    assert_eq!(grants(&mut schedule, at(130)), [(0, 2, 6), (0, 4, 7)]);
}

#[test]
fn an_aggregator_that_has_not_failed_to_reach_a_node_is_preferred() {
    let mut schedule = Schedule::new(&[1; 2], vec![vec![0], vec![1]], 2, Epoch(0));
    grants(&mut schedule, at(0));
    let revoked = schedule.could_not_reach(Epoch(1), NodeId(0), at(10));
    schedule.fenced(revoked[0]);
    assert_eq!(grants(&mut schedule, at(500)), [(1, 0, 3)]);
}

#[test]
fn a_slow_aggregator_is_raced_and_then_fenced() {
    let mut schedule = Schedule::new(&[1; 2], vec![vec![0], vec![1]], 1, Epoch(0));
    grants(&mut schedule, at(0));
    schedule.finished(Epoch(2), at(100));
    assert_eq!(grants(&mut schedule, at(100)), []);
    assert_eq!(schedule.next_wake(at(100)), Some(at(350)));
    assert_eq!(grants(&mut schedule, at(350)), [(1, 0, 3)]);
    let rivals = schedule.finished(Epoch(3), at(450)).unwrap();
    assert_eq!(rivals[0].epoch, Epoch(1));
    assert!(schedule.is_done());
}

#[test]
fn a_costly_race_begins_only_once_as_much_has_been_lost() {
    let schedule = Schedule::new(&[1; 2], vec![vec![0], vec![1]], 1, Epoch(0));
    let mut schedule = schedule.with_race_cost(at(10_000));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 1, 2)]);
    schedule.finished(Epoch(2), at(100));
    assert_eq!(grants(&mut schedule, at(10_349)), []);
    assert_eq!(grants(&mut schedule, at(10_350)), [(1, 0, 3)]);
}

#[test]
fn a_busy_aggregator_keeps_its_other_grants() {
    let mut schedule = Schedule::new(&[1; 3], vec![vec![0, 1, 2]], 3, Epoch(0));
    assert_eq!(grants(&mut schedule, at(0)).len(), 3);
    for epoch in [Epoch(2), Epoch(3)] {
        let revoked = schedule.turned_away(epoch, at(10));
        assert_eq!(Vec::from_iter(revoked.iter().map(|grant| grant.epoch)), [epoch]);
        schedule.fenced(revoked[0]);
    }
    assert_eq!(schedule.finished(Epoch(1), at(20)), Some(vec![]));
    assert_eq!(grants(&mut schedule, at(20)), []);
    assert_eq!(grants(&mut schedule, at(110)), [(0, 1, 4), (0, 2, 5)]);
}

#[test]
fn a_restarted_task_returns_to_an_aggregator_that_has_nothing_else() {
    let mut schedule = Schedule::new(&[1], vec![vec![], vec![]], 1, Epoch(0));
    schedule.pin(0, 1);
    assert_eq!(grants(&mut schedule, at(0)), [(1, 0, 1)]);
    let restarted = schedule.restart(Epoch(1)).unwrap();
    schedule.fenced(restarted);
    assert_eq!(grants(&mut schedule, at(10)), [(1, 0, 2)]);
}

/// With a pass over all aggregators or grants at each event, this would take hours.
#[test]
fn the_most_nodes_that_a_run_may_have_each_do_their_own_task_and_only_the_late_one_is_raced() {
    const NODES: usize = crate::message::aggregator::MAX_NODES;
    let mut schedule = Schedule::new(&vec![1; NODES], vec![Vec::new(); NODES], 2, Epoch(0));
    (0..NODES).for_each(|node| schedule.pin(node, node));
    let granted = grants(&mut schedule, at(0));
    assert!(granted.iter().map(|(node, task, _)| (*node, *task)).eq((0..NODES).zip(0..)));
    for (node, _, epoch) in &granted[1..] {
        let now = at(100) + Duration::from_micros(*node as u64);
        assert_eq!(schedule.finished(Epoch(*epoch), now), Some(vec![]));
        assert_eq!(schedule.grant(now), None);
        assert!(schedule.next_wake(now) >= Some(at(1400)));
    }
    let due = schedule.next_wake(at(300)).unwrap();
    assert_eq!(grants(&mut schedule, due), [(1, 0, NODES as u32 + 1)]);
}

#[test]
fn a_quiet_aggregator_gets_no_task_and_is_raced_at_once_but_may_still_win() {
    let mut schedule = Schedule::new(&[1; 3], vec![vec![0, 1], vec![2]], 1, Epoch(0));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 2, 2)]);
    schedule.set_quiet(|aggregator| aggregator == 0);
    schedule.finished(Epoch(2), at(1000));
    assert_eq!(grants(&mut schedule, at(1000)), [(1, 1, 3)]);
    schedule.finished(Epoch(3), at(1001));
    assert_eq!(grants(&mut schedule, at(1001)), [(1, 0, 4)]);
    assert_eq!(schedule.finished(Epoch(1), at(1002)).map(|rivals| rivals.len()), Some(1));
}

#[test]
fn a_quiet_aggregator_gets_tasks_if_all_others_have_failed() {
    let mut schedule = Schedule::new(&[1], vec![vec![0], vec![]], 1, Epoch(0));
    schedule.back_off(1, at(0));
    schedule.set_quiet(|aggregator| aggregator == 0);
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1)]);
}

/// One pinned task that has begun, beside an idle aggregator.
fn beside_an_idle_node() -> Schedule {
    let mut schedule = Schedule::new(&[1], vec![vec![], vec![]], 1, Epoch(0));
    schedule.pin(0, 0);
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1)]);
    schedule
}

#[test]
fn a_long_grant_is_raced_only_once_it_has_stopped() {
    let mut schedule = beside_an_idle_node();
    for now in [12_000, 24_000, 36_000].map(at) {
        assert_eq!(schedule.suspects(now, at(500)).len(), 1);
        assert_eq!(grants(&mut schedule, now), []);
        schedule.moved(Epoch(1), now..=now);
        assert_eq!(grants(&mut schedule, now + at(11_999)), []);
    }
    assert_eq!(schedule.suspects(at(48_000), at(500)).len(), 1);
    schedule.checked(Epoch(1));
    schedule.moved(Epoch(1), at(35_999)..=at(36_001));
    assert_eq!(schedule.suspects(at(48_002), at(500)), []);
    assert_eq!(grants(&mut schedule, at(48_002)), [(1, 0, 2)]);
}

#[test]
fn a_silent_grant_is_raced_and_loses_its_rival_when_it_is_at_work_again() {
    let mut schedule = beside_an_idle_node();
    schedule.suspects(at(12_000), at(500));
    assert_eq!(schedule.suspects(at(12_500), at(500)), []);
    assert_eq!(grants(&mut schedule, at(12_500)), [(1, 0, 2)]);
    let withdrawn = [13_000, 13_500, 14_000].map(|now| schedule.moved(Epoch(1), at(now)..=at(now)));
    assert_eq!(withdrawn.map(|rivals| rivals.len()), [0, 0, 1]);
}

#[test]
fn a_full_store_ends_all_races_and_puts_off_the_next() {
    let mut schedule = beside_an_idle_node();
    assert_eq!(grants(&mut schedule, at(12_000)), [(1, 0, 2)]);
    let rivals = schedule.end_races(at(20_000));
    assert_eq!(Vec::from_iter(rivals.iter().map(|rival| rival.epoch)), [Epoch(2)]);
    schedule.fenced(rivals[0]);
    assert_eq!(grants(&mut schedule, at(31_999)), []);
    assert_eq!(grants(&mut schedule, at(32_000)), [(1, 0, 3)]);
}

#[test]
fn a_grant_that_has_waited_long_for_a_node_has_served_its_rest() {
    let mut schedule = Schedule::new(&[1], vec![vec![0]], 1, Epoch(0)).with_needs(|_, _| true);
    let mut now = at(0);
    for epoch in 1..=8 {
        assert_eq!(grants(&mut schedule, now), [(0, 0, epoch)]);
        now += at(4000);
        let revoked = schedule.could_not_reach(Epoch(epoch), NodeId(0), now);
        schedule.fenced(revoked[0]);
        now += crate::timeouts::FIRST_AGGREGATOR_REST;
    }
}

/// Aggregator `n` is on node `2n`, and has six tasks of that node and six of the next, in turn. Task `t` has the
/// bytes of node `t % 4`.
fn of_four_sources() -> Schedule {
    let queue = |aggregator| (0..24).filter(|task| task % 4 / 2 == aggregator).collect();
    let homes = vec![Some(NodeId(0)), Some(NodeId(2))];
    Schedule::new(&[100; 24], vec![queue(0), queue(1)], 2, Epoch(0))
        .with_sources(|task| Some(NodeId(task as u32 % 4)), homes)
}

/// Finishes the running grant of `task`, and gives the aggregator and the task of each grant that follows.
fn finish(schedule: &mut Schedule, task: usize, now: Duration) -> Vec<(usize, usize)> {
    let epoch = schedule.running().find(|grant| grant.task == task).unwrap().epoch;
    schedule.finished(epoch, now);
    grants(schedule, now).into_iter().map(|(aggregator, task, _)| (aggregator, task)).collect()
}

#[test]
fn a_slow_source_gets_help_early_and_takes_only_one_place_of_its_own_aggregator() {
    let mut schedule = of_four_sources();
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 2, 2), (0, 1, 3), (1, 3, 4)]);
    // Node 1 is slow.
    assert_eq!(finish(&mut schedule, 0, at(100)), [(0, 4)]);
    assert_eq!(finish(&mut schedule, 2, at(100)), [(1, 6)]);
    assert_eq!(finish(&mut schedule, 3, at(100)), [(1, 7)]);
    assert_eq!(finish(&mut schedule, 6, at(200)), [(1, 10)]);
    assert_eq!(finish(&mut schedule, 7, at(200)), [(1, 11)]);
    assert_eq!(finish(&mut schedule, 11, at(300)), [(1, 5)]);
}

#[test]
fn a_task_is_not_raced_if_its_source_was_as_slow_for_another_aggregator() {
    let raced_at = |slow_source| {
        let queues = vec![vec![0], vec![1], vec![2], vec![3]];
        let source_of = |task| Some(NodeId(if task == 1 { slow_source } else { task as u32 }));
        let mut schedule =
            Schedule::new(&[100; 4], queues, 1, Epoch(0)).with_sources(source_of, Vec::new());
        grants(&mut schedule, at(0));
        for (epoch, now) in [(3, 1000), (4, 1000), (2, 2000)] {
            schedule.finished(Epoch(epoch), at(now));
        }
        schedule.next_wake(at(2000)).map(|due| due.as_secs())
    };
    assert_eq!([raced_at(0), raced_at(1)], [Some(4), Some(2)]);
}

/// A schedule with no tasks yet, for two aggregators that each run two at once.
fn for_rounds() -> (Cluster, Schedule, CellStats) {
    let cluster = crate::testing::cluster(10, 2);
    let schedule = Schedule::of(&cluster, &[], vec![Vec::new(); 2], Epoch(0));
    (cluster, schedule, CellStats { bytes: 1 << 30, ..CellStats::default() })
}

#[test]
fn an_errand_begins_beside_a_full_load_and_takes_no_place_of_a_task() {
    let (cluster, mut schedule, stats) = for_rounds();
    (0..6).for_each(|task| schedule.add(&cluster, 0, task % 2, &stats));
    assert_eq!(grants(&mut schedule, at(0)).len(), 4);
    (0..3).for_each(|_| schedule.add_errand(&cluster));
    assert_eq!(grants(&mut schedule, at(0)), [(0, 6, 5), (1, 7, 6)]);
    schedule.finished(Epoch(5), at(10));
    schedule.finished(Epoch(2), at(10));
    assert_eq!(grants(&mut schedule, at(10)), [(0, 8, 7), (1, 5, 8)]);
}

#[test]
fn a_task_that_is_two_rounds_behind_goes_before_an_aggregators_own() {
    let (cluster, mut schedule, stats) = for_rounds();
    for (round, aggregator) in [(0, 0), (0, 0), (0, 0), (1, 1), (1, 1), (2, 1), (2, 0)] {
        schedule.add(&cluster, round, aggregator, &stats);
    }
    assert_eq!(grants(&mut schedule, at(0)), [(0, 0, 1), (1, 3, 2), (0, 1, 3), (1, 4, 4)]);
    schedule.finished(Epoch(2), at(10));
    schedule.finished(Epoch(4), at(10));
    assert_eq!(grants(&mut schedule, at(10)), [(1, 2, 5), (1, 5, 6)]);
}
