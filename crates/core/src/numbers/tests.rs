use super::*;
use crate::testing::cluster;

const FIRST: ServerId = ServerId(0);

/// Each number is held by boot 2 at "real". Before that, boot 1 held it at "old".
fn policy(servers: u16) -> Policy {
    let mut policy = Policy::of(&cluster(servers, 0));
    (0..servers).for_each(|id| policy.give_number(ServerId(id), &real()));
    policy
}

fn process(address: &str, boot: u64, folder: Option<(&str, u64)>) -> Identity {
    let folder = folder.map(|(at, boot)| Holder { address: at.into(), boot: Some(Boot(boot)) });
    Identity { address: address.into(), boot: Boot(boot), folder, tenure: None }
}

fn real() -> Identity {
    process("real", 2, Some(("real", 2)))
}

fn old_host() -> Identity {
    process("old", 3, Some(("old", 1)))
}

fn copy() -> Identity {
    process("new", 4, Some(("real", 2)))
}

fn empty() -> Identity {
    process("new", 5, None)
}

/// The ballot of a `voter` whose cluster file leads to the process that it has `reached`.
fn ballot(number: u16, voter: &Identity, reached: &Identity) -> (ServerId, Ballot) {
    let (listed, reached) = (Some(reached.address.clone()), Some(reached.boot));
    let position = Default::default();
    (ServerId(number), Ballot { voter: voter.clone(), position, listed, reached })
}

/// The vote on an empty server at a new address, if the first few others have `reached` these.
fn vote(servers: u16, reached: &[Identity]) -> Vote {
    let ballots = (1..).zip(reached).map(|(number, reached)| ballot(number, &real(), reached));
    policy(servers).count_votes(FIRST, &empty(), &Vec::from_iter(ballots))
}

/// Servers 1 to 4 are all like the `process`, and reach it.
fn among_themselves(process: &Identity) -> Vec<(ServerId, Ballot)> {
    (1..5).map(|number| ballot(number, process, process)).collect()
}

#[test]
fn a_number_moves_only_by_the_files_of_a_quorum() {
    assert_eq!(vote(4, &[empty()]), Vote::Open);
    assert_eq!(vote(4, &[empty(), empty(), real()]), Vote::Granted);
    assert_eq!(vote(4, &[real()]), Vote::Open);
    assert_eq!(vote(4, &[empty(), real(), real()]), Vote::Refused);
}

#[test]
fn a_claimant_does_not_break_a_tie_with_its_own_vote() {
    assert_eq!(vote(3, &[empty()]), Vote::Granted);
    assert_eq!(vote(3, &[empty(), real()]), Vote::Open);
}

#[test]
fn neither_old_hosts_nor_empty_ones_can_vote_each_other_in() {
    for process in [old_host(), empty(), process("new", 6, Some(("real", 1)))] {
        assert_eq!(policy(5).count_votes(FIRST, &process, &among_themselves(&process)), Vote::Open);
    }
}

#[test]
fn copies_take_over_only_if_their_originals_are_silent() {
    let mut ballots = among_themselves(&copy());
    assert_eq!(policy(5).count_votes(FIRST, &copy(), &ballots), Vote::GrantedIfAlone);
    ballots.splice(..0, among_themselves(&real()));
    assert_eq!(policy(5).count_votes(FIRST, &copy(), &ballots), Vote::Refused);

    assert_eq!(policy(1).count_votes(FIRST, &copy(), &[]), Vote::GrantedIfAlone);
    assert_eq!(policy(1).count_votes(FIRST, &copy(), &[ballot(0, &real(), &real())]), Vote::Open);
}

#[test]
fn an_empty_server_replaces_the_only_one_once_that_is_silent() {
    assert_eq!(policy(1).count_votes(FIRST, &empty(), &[]), Vote::GrantedIfAlone);
    assert_eq!(policy(1).count_votes(FIRST, &empty(), &[ballot(0, &real(), &real())]), Vote::Open);
    assert_eq!(policy(1).count_votes(FIRST, &old_host(), &[]), Vote::Open);
}

#[test]
fn a_host_with_its_successors_name_is_not_taken_for_it() {
    let namesake = process("real", 3, Some(("real", 1)));
    let mut ballots = among_themselves(&real());
    assert_eq!(policy(5).count_votes(FIRST, &namesake, &ballots), Vote::Refused);
    ballots.iter_mut().for_each(|(_, ballot)| ballot.reached = None);
    assert_eq!(policy(5).count_votes(FIRST, &namesake, &ballots), Vote::Open);
}

#[test]
fn of_two_copies_of_a_folder_only_the_first_to_start_has_its_number() {
    let [first, second] = [6, 7].map(|boot| process("real", boot, Some(("real", 2))));
    let mut policy = policy(3);
    assert!(policy.counts_on(FIRST, &first) && policy.counts_on(FIRST, &second));
    policy.give_number(FIRST, &first);
    assert!(policy.counts_on(FIRST, &first));
    assert!(!policy.counts_on(FIRST, &second) && !policy.counts_on(FIRST, &real()));
}

#[test]
fn a_confirmation_outlasts_a_restart_but_not_a_replacement() {
    let confirmers = Confirmers::from([(FIRST, Identity { tenure: Some(Boot(2)), ..real() })]);
    let mut policy = policy(3);
    policy.give_number(FIRST, &process("real", 6, Some(("real", 2))));
    assert!(policy.require_in_service(&confirmers).is_ok());
    policy.give_number(FIRST, &process("real", 7, None));
    assert!(policy.require_in_service(&confirmers).is_err());
}

#[test]
fn a_confirmation_counts_only_from_the_holder_of_a_listed_number() {
    let mut file = cluster(4, 0);
    file.servers[3].retired = true;
    let policy = Policy { roster: Policy::of(&file).roster, ..policy(4) };
    let mut confirmers = Confirmers::from_iter((0..4).map(|id| (ServerId(id), real())));
    confirmers.insert((ServerId(1), copy()));
    assert_eq!(policy.out_of_service(&confirmers), [1, 3].map(ServerId).into());
}

#[test]
fn only_a_server_that_comes_without_its_folder_counts_as_a_loss() {
    let losses_after = |successor: Identity| {
        let mut policy = policy(4);
        policy.give_number(FIRST, &successor);
        policy.losses
    };
    assert_eq!(policy(4).losses, 0, "a first start");
    assert_eq!(losses_after(process("real", 6, Some(("real", 2)))), 0, "a restart");
    assert_eq!(losses_after(copy()), 0, "a move");
    assert_eq!(losses_after(empty()), 1);
    assert_eq!(losses_after(process("real", 6, Some(("real", 1)))), 1, "an old disk");
}

#[test]
fn one_server_speaks_for_the_cluster_only_once_all_others_are_given_up() {
    let mut policy = policy(3);
    let left = BTreeSet::from([FIRST]);
    policy.boots.remove(&ServerId(1));
    assert!(!policy.has_given_up_all_but(&left));
    policy.boots.remove(&ServerId(2));
    assert!(policy.has_given_up_all_but(&left));
}
