//! Which of a machine's addresses a node's leader listens on.
//!
//! A leader offers one address. All nodes apply the same rule, and so end up on the same network.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;

/// Slingshot, InfiniBand and Omni-Path, and Cray's Aries, best first.
const FAST: [&str; 3] = ["hsn", "ib", "ipogif"];
/// Bridges and tunnels, whose addresses are often the same on every node.
const VIRTUAL: [&str; 8] = ["docker", "br-", "virbr", "veth", "cni", "podman", "tun", "usb"];

/// One address of an interface that is up.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InterfaceAddress {
    /// The interface's name.
    pub name: String,
    /// The address.
    pub ip: IpAddr,
}

/// The value of `SHEAF_INTERFACE`: names, prefixes and subnets, in order of preference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Interface(Vec<Pattern>);

#[derive(Debug, Clone, PartialEq, Eq)]
enum Pattern {
    Name(String),
    Prefix(String),
    Subnet(IpNet),
}

impl Pattern {
    fn parse(text: &str) -> Option<Self> {
        if let Ok(subnet) = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)) {
            return Some(Self::Subnet(subnet));
        }
        let name = text.strip_suffix('*').unwrap_or(text);
        let is_legal = |letter: char| letter.is_ascii_alphanumeric() || "-_.:".contains(letter);
        let kind = if name == text { Self::Name } else { Self::Prefix };
        (!name.is_empty() && name.chars().all(is_legal)).then(|| kind(name.to_owned()))
    }

    fn matches(&self, address: &InterfaceAddress) -> bool {
        match self {
            Self::Name(name) => address.name == *name,
            Self::Prefix(prefix) => address.name.starts_with(prefix),
            Self::Subnet(subnet) => subnet.contains(&address.ip),
        }
    }
}

impl FromStr for Interface {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let patterns = text.split(',').map(|pattern| Pattern::parse(pattern.trim()));
        patterns.collect::<Option<_>>().map(Self).ok_or(
            "expected a name such as ib0, a prefix such as hsn*, a subnet such as 10.1.0.0/16, or \
             several of those with commas between them",
        )
    }
}

impl fmt::Display for Interface {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |pattern: &Pattern| match pattern {
            Pattern::Name(name) => name.clone(),
            Pattern::Prefix(prefix) => format!("{prefix}*"),
            Pattern::Subnet(subnet) => subnet.to_string(),
        };
        self.0.iter().map(show).collect::<Vec<_>>().join(",").fmt(formatter)
    }
}

impl Interface {
    /// For a job that is wholly on one machine.
    pub fn loopback() -> Self {
        Self(vec![Pattern::Name("lo".into())])
    }

    /// The interfaces that are usually a cluster's fast network.
    pub fn fast() -> Self {
        Self(FAST.map(|prefix| Pattern::Prefix(prefix.into())).into())
    }

    /// The best of `addresses` that matches.
    pub fn choose(&self, addresses: &[InterfaceAddress]) -> Option<IpAddr> {
        self.0.iter().find_map(|pattern| first(addresses, |address| pattern.matches(address)))
    }
}

/// The best of `addresses` that looks as if it leads to other machines.
pub fn any_physical(addresses: &[InterfaceAddress]) -> Option<IpAddr> {
    let is_virtual = |name: &str| VIRTUAL.iter().any(|prefix| name.starts_with(prefix));
    first(addresses, |address| !address.ip.is_loopback() && !is_virtual(&address.name))
}

/// IPv4 comes first, and then the lowest name, because the kernel's order differs between nodes.
fn first(
    addresses: &[InterfaceAddress],
    is_wanted: impl Fn(&InterfaceAddress) -> bool,
) -> Option<IpAddr> {
    let wanted = addresses.iter().filter(|address| is_wanted(address));
    wanted.min_by_key(|address| (address.ip.is_ipv6(), &address.name)).map(|address| address.ip)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine() -> Vec<InterfaceAddress> {
        let list = "lo=127.0.0.1 docker0=172.17.0.1 eno1=fd00::7 eno1=10.0.0.7 ib1=10.2.0.7 \
                    ib0=10.1.0.7";
        let pairs = list.split(' ').filter_map(|pair| pair.split_once('='));
        let address = |(name, ip): (&str, &str)| InterfaceAddress {
            name: name.into(),
            ip: ip.parse().unwrap(),
        };
        pairs.map(address).collect()
    }

    #[test]
    fn the_first_pattern_that_matches_decides() {
        let chosen = |text: &str| text.parse::<Interface>().unwrap().choose(&machine());
        for (text, ip) in [
            ("eno1", "10.0.0.7"),
            ("ib*", "10.1.0.7"),
            ("10.2.0.0/16", "10.2.0.7"),
            ("10.2.0.7", "10.2.0.7"),
            ("fd00::/8", "fd00::7"),
            ("hsn*, ib1, eno1", "10.2.0.7"),
        ] {
            assert_eq!(chosen(text), ip.parse().ok(), "{text}");
        }
        assert_eq!(chosen("ib"), None);
        assert_eq!(any_physical(&machine()), chosen("eno1"));
    }

    #[test]
    fn what_can_match_nothing_is_refused() {
        for bad in ["", "*", "ib0,", "10.0.0.0/33", "i*b", "^docker", "ib 0"] {
            assert!(bad.parse::<Interface>().is_err(), "{bad}");
        }
    }
}
