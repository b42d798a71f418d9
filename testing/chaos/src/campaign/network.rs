//! A network namespace for each machine, and a router between them that can drop packets.
//!
//! The router is the namespace that this process is in, so it reaches every machine at all times.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Each machine can be cut off by a chain of its own, so that one heal undoes no other cut.
pub struct Network {
    machines: Vec<String>,
}

/// Which of a machine's packets are lost.
#[derive(Debug, Clone, Copy)]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

impl Network {
    /// The caller must be in mount and network namespaces of its own.
    pub fn new(machines: Vec<String>) -> Result<Self> {
        let mut script = String::from(
            "set -e; mount -t tmpfs none /run; ip link set lo up; nft add table ip cuts
             echo 1 >/proc/sys/net/ipv4/ip_forward\n",
        );
        for (number, name) in machines.iter().enumerate() {
            script += &format!(
                "ip netns add {name}
                 ip link add name {name} type veth peer name eth0 netns {name}
                 ip address add 10.0.{number}.1/24 dev {name}; ip link set dev {name} up
                 ip -n {name} address add 10.0.{number}.2/24 dev eth0
                 ip -n {name} link set lo up; ip -n {name} link set eth0 up
                 ip -n {name} route add default via 10.0.{number}.1
                 nft add chain ip cuts {name} '{{ type filter hook forward priority 0; }}'\n"
            );
        }
        feed(&mut Command::new("sh"), &script)?;
        Ok(Self { machines })
    }

    pub fn ip(&self, machine: &str) -> String {
        let number = self.machines.iter().position(|name| name == machine);
        format!("10.0.{}.2", number.expect("every machine was named at the start"))
    }

    /// Cuts `machine` off from those whose names start with `others`.
    pub fn cut(&self, machine: &str, others: &str, direction: Direction) -> Result<()> {
        let others = self.machines.iter().filter(|name| name.starts_with(others));
        let (own, others) =
            (self.ip(machine), others.map(|name| self.ip(name)).collect::<Vec<_>>().join(","));
        let rule = |from: &str, to: &str| {
            format!("add rule ip cuts {machine} ip saddr {{ {from} }} ip daddr {{ {to} }} drop\n")
        };
        nft(&match direction {
            Direction::Both => rule(&own, &others) + &rule(&others, &own),
            Direction::Inbound => rule(&others, &own),
            Direction::Outbound => rule(&own, &others),
        })
    }

    pub fn heal(&self, machine: &str) -> Result<()> {
        nft(&format!("flush chain ip cuts {machine}\n"))
    }
}

/// A command that becomes `program`, on `machine`.
pub fn on(machine: &str, program: &Path) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/run/netns/{machine}")).arg(program);
    command
}

fn nft(script: &str) -> Result<()> {
    feed(Command::new("nft").args(["-f", "-"]), script)
}

/// Runs a command that reads `script` and must succeed.
pub fn feed(command: &mut Command, script: &str) -> Result<()> {
    let name = command.get_program().display().to_string();
    let child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {name}"))?;
    // If it has ended already, its own words say more than a broken pipe does.
    child.stdin.take().map(|mut input| input.write_all(script.as_bytes()));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
