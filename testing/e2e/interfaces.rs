//! Which network a job's nodes use. This process is one node, and a namespace is the other.

use std::fs;
use std::process::Command;

use sheaf::Format;
use sheaf_local::ClusterShape;

use crate::c_program::link;
use crate::rig::*;

const PROGRAM: &str = "testing/e2e/restarting.c";

fn shell(script: &str) {
    succeeds(Command::new("sh").args(["-ec", script]));
}

/// Joins the two nodes by a network, on which this one is `10.N.0.1` and the other `10.N.0.2`.
fn connect(name: &str, network: u8) {
    shell(&format!(
        "ip link add {name} type veth peer name {name} netns other
         ip addr add 10.{network}.0.1/24 dev {name}; ip link set {name} up
         ip -n other addr add 10.{network}.0.2/24 dev {name}; ip -n other link set {name} up"
    ));
    let is_up = |place| {
        let show = format!("ip {place} link show {name}");
        succeeds(Command::new("sh").args(["-c", &show])).contains("state UP")
    };
    eventually("the network is up", || is_up("") && is_up("-n other"));
}

fn with_two_nodes(body: impl FnOnce()) {
    in_own_namespaces("--net", || {
        shell("mount -t tmpfs none /run; ip netns add other");
        shell("ip link set lo up; ip -n other link set lo up");
        // The same address on both nodes, as container runtimes have it.
        connect("docker0", 99);
        shell("ip -n other addr flush docker0; ip -n other addr add 10.99.0.1/24 dev docker0");
        body();
    });
}

/// The bytes that this node has received on each interface.
fn received(name: &str) -> u64 {
    let table = fs::read_to_string("/proc/net/dev").unwrap();
    let row = table.lines().find_map(|line| line.trim().strip_prefix(&format!("{name}:")));
    row.unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

/// Runs a rank on each node, as Slurm would, and gives the lines that they print.
fn run(rig: &Rig, variables: &str) -> Vec<String> {
    let rank = |number| format!("env SLURM_PROCID={number} SHEAF_NODE=n{number} ./program");
    let script = format!(
        "export SLURM_JOB_ID=$$ SLURM_NTASKS=2 SHEAF_DOMAINS=contiguous SHEAF_LATENESS=150 \
         {variables}; {} & ip netns exec other {}; wait",
        rank(0),
        rank(1)
    );
    let mut command = Command::new("sh");
    command.args(["-c", &script]).envs(rig.location().to_variables()).current_dir(rig.dir());
    succeeds(&mut command).lines().map(str::to_owned).collect()
}

/// Saves, and checks that a good part of the bytes came to this node on `interface`.
#[track_caller]
fn assert_uses(rig: &Rig, variables: &str, interface: &str) {
    let before = received(interface);
    mentions(&agreed(run(rig, variables)), &["save 0"]);
    assert!(received(interface) - before > 2 * MIB, "{variables} did not use {interface}");
}

fn assert_can_be_chosen(rig: &Rig) {
    connect("eth1", 2);
    connect("ib0", 3);
    assert_uses(rig, "", "ib0");
    for choice in ["eth1", "10.2.0.0/16", "'hsn*,eth1,ib0'"] {
        assert_uses(rig, &format!("SHEAF_INTERFACE={choice}"), "eth1");
    }
    for (bad, word) in [("hsn0", "matches none of"), ("10.0.0.0/40", "expected a name")] {
        let lines = run(rig, &format!("SHEAF_INTERFACE={bad}"));
        assert_eq!(lines.len(), 2);
        lines.iter().for_each(|line| mentions(line, &["join 1:", "SHEAF_INTERFACE", word]));
    }
}

#[test]
fn with_a_folder() {
    with_two_nodes(|| {
        let rig = Rig::folder_keeping(Format::Flat, 0);
        link(&rig, PROGRAM);
        connect("eth0", 1);
        assert_uses(&rig, "", "eth0");
        connect("wan0", 4);
        shell("ip route add default dev wan0; ip -n other route add default dev wan0");
        assert_uses(&rig, "", "wan0");
        assert_can_be_chosen(&rig);

        let lines = run(&rig, "SHEAF_INTERFACE=docker0 SHEAF_LATENESS=8");
        assert_eq!(lines.len(), 2);
        lines.iter().for_each(|line| mentions(line, &["join 4:", "SHEAF_INTERFACE", "10.99.0.1"]));
        mentions(&lines.concat(), &["does not answer"]);
    });
}

#[test]
fn with_a_cluster() {
    with_two_nodes(|| {
        connect("eth0", 1);
        let rig =
            Rig::shaped(ClusterShape { servers: 3, aggregators: 0, ..ClusterShape::default() });
        link(&rig, PROGRAM);
        succeeds(&mut rig.sheaf("down ."));
        shell(&format!("sed -Ei 's/127[.0-9]+:/10.1.0.1:/' {}", rig.site().path.display()));
        succeeds(&mut rig.sheaf("up ."));
        assert_uses(&rig, "", "eth0");
        assert_can_be_chosen(&rig);
    });
}

#[test]
fn a_job_on_one_machine_listens_only_on_loopback() {
    with_two_nodes(|| {
        let rig = Rig::folder_keeping(Format::Flat, 0);
        link(&rig, PROGRAM);
        connect("ib0", 3);
        let trace = "strace -f -e trace=bind -o trace-$SHEAF_RANK ./program";
        let mut run = rig.sheaf("run -n 2 --nodes 2 sh -c");
        mentions(&succeeds(run.arg(trace).env_remove("SHEAF_INTERFACE")), &["save 0"]);
        let trace = fs::read_to_string(rig.dir().join("trace-0")).unwrap();
        assert!(trace.contains("127.0.0.1") && !trace.contains("10.3.0.1"), "{trace}");
    });
}
