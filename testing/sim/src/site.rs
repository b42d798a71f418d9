//! The machines of a simulation.

use std::fmt;

use sheaf_core::{AggregatorId, ServerId};

/// A machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site {
    /// Where the scenario is played from. No fault hits this machine.
    Driver,
    Catalog,
    Server(ServerId),
    Aggregator(AggregatorId),
    /// A compute node. Each lane of jobs has its own.
    Node {
        lane: usize,
        node: usize,
    },
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Driver => write!(formatter, "driver"),
            Self::Catalog => write!(formatter, "catalog"),
            Self::Server(id) => write!(formatter, "server{id}"),
            Self::Aggregator(id) => write!(formatter, "aggregator{id}"),
            Self::Node { lane, node } => write!(formatter, "node{lane}.{node}"),
        }
    }
}

impl Site {
    pub fn address(self, port: u16) -> String {
        format!("{self}:{port}")
    }

    pub fn parse(name: &str) -> Option<Self> {
        if let Some((lane, node)) = name.strip_prefix("node").and_then(|n| n.split_once('.')) {
            return Some(Self::Node { lane: lane.parse().ok()?, node: node.parse().ok()? });
        }
        let number = |prefix| name.strip_prefix(prefix)?.parse().ok();
        let server = number("server").map(ServerId).map(Self::Server);
        let aggregator = number("aggregator").map(AggregatorId).map(Self::Aggregator);
        server.or(aggregator).or((name == "catalog").then_some(Self::Catalog))
    }
}
