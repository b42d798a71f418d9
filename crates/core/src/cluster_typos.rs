//! Slips of the keyboard in a cluster file, which would pass for another rack or for a host that is down.

use std::collections::BTreeMap;
use std::net::Ipv6Addr;

use crate::cluster::ServerConfig;
use crate::{Cluster, ServerId};

/// The first slip in `cluster`, and what to do about it.
pub(crate) fn typo_in(cluster: &Cluster) -> Option<String> {
    bad_address(cluster)
        .or_else(|| domain_spelt_two_ways(cluster))
        .or_else(|| host_in_two_domains(cluster))
}

fn bad_address(cluster: &Cluster) -> Option<String> {
    let members = &cluster.catalog.members;
    let mut addresses = Vec::from_iter(members.iter().map(|member| &member.address));
    addresses.extend(members.iter().flat_map(|member| &member.peer_address));
    addresses.extend(cluster.servers.iter().map(|server| &server.address));
    addresses.extend(cluster.aggregators.iter().map(|aggregator| &aggregator.address));
    let bad = addresses.into_iter().find(|address| !is_address(address))?;
    Some(format!("the address {bad:?} must be a host and a port, such as \"s0:7400\""))
}

fn is_address(text: &str) -> bool {
    let Some((host, port)) = text.rsplit_once(':') else { return false };
    let is_of_name = |letter: char| letter.is_alphanumeric() || "-_.".contains(letter);
    let is_name = !host.is_empty() && host.chars().all(is_of_name);
    let bare = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(host);
    let without_zone = bare.split_once('%').map_or(bare, |(address, _)| address);
    (is_name || without_zone.parse::<Ipv6Addr>().is_ok()) && port.parse::<u16>().is_ok()
}

/// One rack under two names would get two stripes of a group, and its loss would take both.
fn domain_spelt_two_ways(cluster: &Cluster) -> Option<String> {
    let mut spellings = BTreeMap::new();
    for name in cluster.servers.iter().flat_map(|server| &server.failure_domain) {
        let first = *spellings.entry(plainly(name)).or_insert(name);
        if first != name {
            return Some(format!(
                "the failure domains {first:?} and {name:?} look like one. Spell them alike if they \
                 are, and otherwise give one another name"
            ));
        }
    }
    None
}

fn servers_by_host(cluster: &Cluster) -> BTreeMap<String, Vec<&ServerConfig>> {
    let mut hosts = BTreeMap::<_, Vec<&ServerConfig>>::new();
    for server in &cluster.servers {
        let host = server.address.rsplit_once(':').unwrap_or_default().0;
        hosts.entry(host.to_lowercase()).or_default().push(server);
    }
    hosts
}

impl Cluster {
    /// Whether the text of its addresses shows that all its servers are on one machine.
    pub fn is_on_one_machine(&self) -> bool {
        let hosts = servers_by_host(self);
        // No other machine could reach a server at these.
        let is_local =
            ["localhost", "127.0.0.1", "[::1]"].iter().any(|own| hosts.contains_key(*own));
        is_local || hosts.len() == 1
    }

    /// The servers that the text of their addresses puts on the machine of server `id`, which is among them.
    pub fn servers_on_machine_of(&self, id: ServerId) -> Vec<&ServerConfig> {
        if self.is_on_one_machine() {
            return self.servers.iter().collect();
        }
        let has_it = |servers: &Vec<&ServerConfig>| servers.iter().any(|server| server.id == id);
        servers_by_host(self).into_values().find(has_it).unwrap_or_default()
    }
}

/// The servers of a host fail together. Only a cluster on one machine may take them to be apart.
fn host_in_two_domains(cluster: &Cluster) -> Option<String> {
    if cluster.is_on_one_machine() {
        return None;
    }
    servers_by_host(cluster).iter().find_map(|(host, servers)| {
        let other = servers.iter().find(|server| server.domain() != servers[0].domain())?;
        Some(format!(
            "servers {} and {} are both on {host}, and would fail together. Give them the same \
             failure_domain",
            servers[0].id, other.id
        ))
    })
}

/// A name in lower case, without leading zeros, and with a separator only between two numbers.
fn plainly(name: &str) -> String {
    let is_kept = |letter: &char| letter.is_alphanumeric() || ".:".contains(*letter);
    let letters = Vec::from_iter(name.to_lowercase().chars());
    let mut plain = String::new();
    for run in letters.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()) {
        if run[0].is_ascii_digit() {
            plain.push('#');
            plain.extend(run.iter().skip_while(|digit| **digit == '0'));
        } else {
            plain.extend(run.iter().filter(|letter| is_kept(letter)));
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_separators_and_leading_zeros_do_not_make_another_name() {
        for name in ["Rack1", "rack1 ", "\u{a0}rack1\r", "rack 1", "rack-01", "RACK_1"] {
            assert_eq!(plainly(name), plainly("rack1"), "{name:?}");
        }
    }

    #[test]
    fn other_numbers_and_letters_do() {
        let pairs = [
            ("rack1", "rack10"),
            ("rack", "rack0"),
            ("row-1-11", "row-11-1"),
            ("10.0.1.11", "10.0.11.1"),
            ("[fd00::a:b]", "[fd00::ab]"),
        ];
        for (one, other) in pairs {
            assert_ne!(plainly(one), plainly(other));
        }
    }

    #[test]
    fn the_servers_of_a_host_are_apart_only_on_one_machine() {
        let is_refused = |servers: [(&str, Option<&str>); 3]| {
            let mut cluster = crate::testing::cluster(3, 0);
            for (server, (host, domain)) in cluster.servers.iter_mut().zip(servers) {
                server.address = format!("{host}:{}", server.id);
                server.failure_domain = domain.map(str::to_owned);
            }
            host_in_two_domains(&cluster).is_some()
        };
        assert!(is_refused([("s0", Some("s0")), ("s0", Some("s1")), ("s1", Some("s1"))]));
        assert!(is_refused([("s0", Some("rack")), ("S0", None), ("s1", None)]));
        assert!(is_refused([("s0", None), ("s0", None), ("s1", None)]));
        assert!(!is_refused([("s0", None), ("s0", None), ("s0", None)]));
        assert!(!is_refused([("s0", None), ("s0", None), ("localhost", None)]));
        assert!(is_refused([("s0", Some("left")), ("s0", Some("right")), ("s1", None)]));
        assert!(!is_refused([("s0", Some("s0")), ("s0", Some("s0")), ("s1", None)]));
    }

    #[test]
    fn an_address_is_a_host_and_a_port() {
        for good in ["s0:7400", "s_0.example.org:1", "10.0.0.1:65535", "[fe80::1%2]:7400"] {
            assert!(is_address(good), "{good:?}");
        }
        for bad in [
            "s0",
            ":7400",
            " s0:7400",
            "s0\r:7400",
            "s0:7400 ",
            "s0:74000",
            "http://s0:1",
            "s0:1:2",
            "s[0-3:1",
        ] {
            assert!(!is_address(bad), "{bad:?}");
        }
    }
}
