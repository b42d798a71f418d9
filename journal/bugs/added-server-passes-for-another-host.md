# A server that is added to a host passes for another host

**Showed.** A cluster of three hosts was made by `sheaf init`. One host got a second server, added as docs/deploy.md says, with no `failure_domain`.
`sheaf status` showed full redundancy, and without that one host the next checkpoint could not be read.

**Found by.** A tester of the operator's tools.

**Cause.** Only `sheaf init` makes a host a failure domain, by writing its name. `ServerConfig::domain` (crates/core/src/cluster.rs) lets an entry
without one stand alone, and `Cluster::problem` does not compare hosts. The guide says that each host is its own failure domain, and its steps for
adding a server do not name the setting.

**Fix.** A cluster file is refused if the servers of one host are in different failure domains (`host_in_two_domains`). They may be apart only in a cluster on one machine.
Making the host the default domain lost: it would narrow the groups of a running cluster without a word.
The text cannot show that two names or addresses are one host. So a server that starts also looks up every server's address, and ends if one in another
failure domain is its own or that of one of its host's interfaces (`crates/cli/src/own_host.rs`). Containers or virtual machines on one host still pass for several.

**Test.** `servers/server_added_to_a_host_passes_for_another_host`, `servers/host_with_two_names_passes_for_two`.

**Cost.** One pass over the servers when the file is read. A server looks each name up once, beside its start.
