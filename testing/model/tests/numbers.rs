//! No commit counts on a server that has been replaced.

use sheaf_model::numbers::{NumbersScenario, ONE_SERVER};
use stateright::{Checker, Model};

const SOUND: NumbersScenario =
    NumbersScenario { moves: 2, strays: 2, checks_only_beforehand: false };

#[test]
fn a_commit_counts_only_on_the_server_that_has_the_number() {
    SOUND.checker().spawn_dfs().join().assert_properties();
}

#[test]
fn checking_the_address_before_the_swap_is_caught() {
    let careless = NumbersScenario { checks_only_beforehand: true, ..SOUND };
    careless.checker().spawn_bfs().join().assert_any_discovery(ONE_SERVER);
}
