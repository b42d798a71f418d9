//! Starting an etcd member, in a way that a crash at any step leaves safe.
//!
//! A member that starts anew discards its data, is removed, and is added under a new identity.
//! From the first of these steps on it is blank, so after a crash it goes through them all again.
//! Its new identity has never voted, so Raft lets it vote at once, and makes it catch up before
//! it answers. Removing it takes the votes of both others, so two cannot leave at once.

use std::convert::Infallible;
use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::cluster::CatalogMember;
use sheaf_core::etcd_start::RaftPosition;
use sheaf_core::message::Identity;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::os::{Keys, Site, listening_place};
use sheaf_net::{Address, Backoff, Host};

use super::channel::{Channel, EtcdError, incarnation_name};
use super::data::EtcdData;
use super::messages::{AddMember, EtcdMember, ListMembers, RemoveMember};
use super::startup_check::{Others, StartMode, peer_address};
use super::supervise::{Ending, supervise};
use crate::error::cannot_listen;
use crate::member_folder::MemberFolder;

const SETTINGS: &[&str] = &[
    // Nobody without the key completes a handshake, and those with it are offered only gRPC.
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--enable-grpc-gateway=false",
    // A member that was paused or cut off must not unseat the leader when it returns.
    "--pre-vote",
    "--heartbeat-interval=100",
    "--election-timeout=1000",
    // The check refuses any change for five seconds after a member connects.
    "--strict-reconfig-check=false",
    // Sheaf never reads the past. Compaction frees pages for reuse, so the file stops growing.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=1000",
    "--quota-backend-bytes=8589934592",
    "--snapshot-count=10000",
    "--max-request-bytes=8388608",
    "--max-txn-ops=65536",
    "--logger=zap",
    "--log-level=warn",
];

/// Takes a member's name and its entries for `--initial-cluster`, and becomes etcd. Only that
/// process knows its id, which [`identify`] finds in the name.
const EXEC_ETCD: &str = r#"name="$1-pid-$$" cluster="$2"; shift 2
exec etcd --name="$name" --initial-cluster="$name=$cluster" "$@""#;

/// Waits until `member` may take part, and runs its etcd. Starts over if that is left behind.
pub async fn run(
    host: &Host,
    site: &Site,
    member: &CatalogMember,
    folder: &MemberFolder,
) -> Result<Infallible, SheafError> {
    // A missing etcd must be noticed before any data is discarded.
    let version = without_settings("etcd").arg("--version").output().map_err(cannot_run)?;
    let any_source_flag = any_source_flag(&String::from_utf8_lossy(&version.stdout))?;
    let lock = lock_folder(host, folder).await?;
    let members = site.cluster.catalog.members.iter().filter(|other| other.id != member.id);
    let others = Others { host, site, members: members.collect() };
    let launch =
        Launch { host, site, member, others, folder, data: EtcdData::new(folder), any_source_flag };
    tokio::select! {
        biased;
        // Its etcd ends with this process.
        error = folder.until_lost(host, &site.cluster) => Err(error),
        ended = run_again_and_again(&launch, &lock) => ended,
    }
}

async fn run_again_and_again(launch: &Launch<'_>, lock: &File) -> Result<Infallible, SheafError> {
    let mut patience = timeouts::ETCD_FIRST_LEADER;
    loop {
        let start = launch.prepare().await?;
        patience = match launch.run_etcd(start, lock, patience).await? {
            Ending::Stranded { has_served: true } => timeouts::ETCD_FIRST_LEADER,
            Ending::Stranded { has_served: false } => patience.saturating_mul(2),
            Ending::Astray => {
                tracing::error!("etcd's database differs from both others', so it is replaced");
                // If another member goes meanwhile, this disk must be the last choice.
                launch.data.record_failure().ok();
                continue;
            }
            Ending::Exited(status) => {
                // One that was killed has no code, and says nothing against its disk.
                if status.code().is_some_and(|code| code != 0) {
                    // A disk that cannot take this mark is found out at the next start.
                    launch.data.record_failure().ok();
                }
                return Err(Status::Unavailable.because(format!("etcd has ended, with {status}")));
            }
        };
        tracing::warn!("etcd has no leader, so this member starts again");
    }
}

/// The process of the member at `address`, which is in the name that it took when it started.
pub async fn identify(host: &Host, site: &Site, address: &str) -> Option<Identity> {
    let channel = Channel::new(host, site, address);
    channel.barrier().await.ok()?;
    let members = channel.call(&ListMembers {}).await.ok()?.members;
    let member = members.iter().find(|member| member.client_urls == [url(address)])?;
    Some(Identity { pid: member.name.rsplit('-').next()?.parse().ok()?, ..Identity::default() })
}

/// Locks the folder, so that a second start cannot discard the data of a member that is running.
async fn lock_folder(host: &Host, folder: &MemberFolder) -> Result<File, SheafError> {
    let disk_error = |error| folder.disk_error(error);
    let lock = folder.create().and_then(|()| File::open(&folder.path)).map_err(disk_error)?;
    let locked = once_released(host, || Ok(lock.try_lock()?)).await;
    locked.map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => folder.unusable("is in use"),
        _ => disk_error(error),
    })?;
    if !folder.is_stamped()? {
        EtcdData::new(folder).discard().and_then(|()| folder.stamp()).map_err(disk_error)?;
    }
    Ok(lock)
}

/// Takes a lock or a port, which the etcd of a member that was just killed may still hold.
async fn once_released<T>(host: &Host, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{AddrInUse, WouldBlock};
    let deadline = host.now() + timeouts::ETCD_DYING;
    loop {
        match take() {
            Err(error)
                if matches!(error.kind(), AddrInUse | WouldBlock) && host.now() < deadline =>
            {
                host.sleep(timeouts::ETCD_EXIT_POLL).await;
            }
            taken => return taken,
        }
    }
}

struct Launch<'a> {
    host: &'a Host,
    site: &'a Site,
    member: &'a CatalogMember,
    others: Others<'a>,
    folder: &'a MemberFolder,
    data: EtcdData<'a>,
    any_source_flag: &'static str,
}

impl Launch<'_> {
    /// Readies the disk and the membership. Gives the incarnation, and how it is joined.
    async fn prepare(&self) -> Result<(u64, StartMode), SheafError> {
        let Self { host, member, others, folder, data, .. } = self;
        let disk_error = |error| folder.disk_error(error);
        let address = peer_address(member);
        let listener =
            once_released(host, || host.listen(&Address::Network(address.to_owned()))).await;
        let listener = listener.map_err(|error| cannot_listen(address, &error))?;
        let mut disk = data.describe(member.id).map_err(disk_error)?;
        if let Some(former) = data.peer_address().filter(|former| former != address) {
            tracing::error!(
                "this member's data is for the peer address {former}, and the cluster file says \
                 {address}. It can move only while both others run. If they have moved too, go \
                 back to the old addresses, or start all three with empty folders and --format, \
                 and run `sheaf recover`"
            );
            // Nobody could join an etcd that starts from this disk, so it is the last choice.
            disk.is_faulty = true;
        }
        let start = others.decide(disk.clone(), listener).await;
        tracing::info!(?start, ?disk.position, "starting etcd");
        if !matches!(start, StartMode::FromDisk { .. }) {
            data.discard().map_err(disk_error)?;
            disk.position = RaftPosition::Blank;
        }
        let incarnation = match start {
            StartMode::FromDisk { incarnation } | StartMode::FromPartner { incarnation } => {
                incarnation
            }
            StartMode::Anew => self.rejoin().await,
        };
        data.record_start(disk, incarnation, address).map_err(disk_error)?;
        Ok((incarnation, start))
    }

    async fn run_etcd(
        &self,
        (incarnation, start): (u64, StartMode),
        lock: &File,
        patience: Duration,
    ) -> Result<Ending, SheafError> {
        let disk_error = |error| self.folder.disk_error(error);
        let deadline = self.host.now() + patience;
        let is_from_partner = matches!(start, StartMode::FromPartner { .. });
        loop {
            // While the partner replays its log, it names the members that it had in the past.
            if is_from_partner {
                self.host.sleep(timeouts::ETCD_PARTNER_REPLAY).await;
            }
            let mut command = self.command().map_err(disk_error)?;
            self.add_keys(&mut command, incarnation).map_err(disk_error)?;
            command.arg(match start {
                StartMode::FromDisk { .. } => "--initial-cluster-state=new",
                _ => "--initial-cluster-state=existing",
            });
            // As its standard input, the lock stays held for as long as etcd lives.
            command.stdin(lock.try_clone().map_err(cannot_run)?);
            let ending = supervise(command, &self.member.address, &self.others, patience).await;
            let ending = ending.map_err(cannot_run)?;
            // etcd ends without an error when it hears that its identity has been removed. So it
            // took a former one, under which none of its votes has counted.
            if is_from_partner
                && matches!(ending, Ending::Exited(status) if status.success())
                && self.host.now() < deadline
            {
                self.data.forget_identity().map_err(disk_error)?;
                continue;
            }
            // A blank etcd fails at once unless its partner's is up, and says who the members are.
            let is_too_early = is_from_partner
                && matches!(ending, Ending::Exited(status) if status.code().is_some())
                && self.data.position().map_err(disk_error)? == RaftPosition::Blank;
            if !is_too_early || self.host.now() >= deadline {
                return Ok(ending);
            }
        }
    }

    /// Gives the incarnation that has taken this member in.
    async fn rejoin(&self) -> u64 {
        let limit = timeouts::ETCD_MEMBERSHIP_CHANGE;
        let channel = |other: &&CatalogMember| Channel::new(self.host, self.site, &other.address);
        let mut backoff = Backoff::up_to(limit / 4);
        let mut in_turn = self.others.members.iter().cycle();
        let incarnation = loop {
            let other = channel(in_turn.next().expect("there are other members"));
            match self.host.timeout(limit, self.change_identity(&other)).await {
                Some(Ok(incarnation)) => break incarnation,
                Some(Err(error)) => {
                    tracing::warn!("cannot rejoin through {}: {error}", other.address)
                }
                None => tracing::warn!("cannot rejoin through {}: no answer", other.address),
            }
            backoff.wait(self.host).await;
        };
        // etcd asks either of the others who the members are, and exits if it is not among them.
        let channels: Vec<_> = self.others.members.iter().map(channel).collect();
        self.host.timeout(limit, join_all(channels.iter().map(Channel::barrier))).await;
        incarnation
    }

    async fn change_identity(&self, channel: &Channel) -> Result<u64, EtcdError> {
        let peer_url = url(peer_address(self.member));
        channel.barrier().await?;
        let members = channel.call(&ListMembers {}).await?.members;
        if let Some(former) = former_identity(&members, &self.others.members)? {
            // At its former address it may still run, and be needed for the quorum.
            if !former.peer_urls.contains(&peer_url) {
                for other in &self.others.members {
                    Channel::new(self.host, self.site, &other.address).barrier().await?;
                }
            }
            channel.call(&RemoveMember { id: former.id }).await?;
        }
        let ((), incarnation) = channel.call_with_incarnation(&AddMember { peer_url }).await?;
        Ok(incarnation)
    }

    fn command(&self) -> io::Result<Command> {
        let client = &self.member.address;
        let peer = peer_address(self.member);
        let entry =
            |other: &&CatalogMember| format!(",member-{}={}", other.id, url(peer_address(other)));
        let others: String = self.others.members.iter().map(entry).collect();
        let mut command = without_settings("sh");
        command.args(["-c", EXEC_ETCD, "sh"]);
        command.args([format!("member-{}", self.member.id), format!("{}{others}", url(peer))]);
        command.args(SETTINGS).arg(self.any_source_flag);
        command.arg("--data-dir").arg(&self.data.path).args([
            format!("--initial-cluster-token={}", self.site.cluster.id),
            format!("--advertise-client-urls={}", url(client)),
            format!("--initial-advertise-peer-urls={}", url(peer)),
            format!("--listen-client-urls={}", url(listening_place(client)?)),
            format!("--listen-peer-urls={}", url(listening_place(peer)?)),
        ]);
        Ok(command)
    }

    /// Members check that each other's certificates name the host in their peer address, and
    /// their own `incarnation`. So one that the others have left behind can never reach them again.
    fn add_keys(&self, command: &mut Command, incarnation: u64) -> io::Result<()> {
        let secret = self.site.secret_dir();
        let certificate = self.folder.path.join("cert.pem");
        let address = peer_address(self.member);
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let incarnation = incarnation_name(incarnation);
        let names = [host.trim_matches(['[', ']']), &incarnation];
        fs::write(&certificate, Keys::certify(&secret, &names)?)?;
        command.arg("--peer-cert-allowed-hostname").arg(incarnation);
        for port in ["--", "--peer-"] {
            command.arg(format!("{port}cert-file")).arg(&certificate);
            command.arg(format!("{port}key-file")).arg(secret.join(Keys::KEY_FILE));
            command.arg(format!("{port}trusted-ca-file")).arg(secret.join(Keys::AUTHORITY_FILE));
        }
        Ok(())
    }
}

/// The one of etcd's `listed` members that is neither of the two `others`, whatever its address.
///
/// If that stayed beside a new identity, a quorum would need three, and could never be had again.
/// Nor could it if one of the others were removed. So this fails unless both are recognised.
fn former_identity<'a>(
    listed: &'a [EtcdMember],
    others: &[&CatalogMember],
) -> Result<Option<&'a EtcdMember>, EtcdError> {
    let is_other = |found: &&EtcdMember| others.iter().any(|other| stands_for(found, other));
    let (recognised, rest): (Vec<_>, Vec<_>) = listed.iter().partition(is_other);
    if recognised.len() != others.len() || rest.len() > 1 {
        let urls = Vec::from_iter(listed.iter().map(|found| found.peer_urls.concat())).join(", ");
        let why = format!("etcd has its members at {urls}, which the cluster file does not match");
        return Err(EtcdError::Rejected(why));
    }
    Ok(rest.first().copied())
}

fn stands_for(found: &EtcdMember, member: &CatalogMember) -> bool {
    // An identity that has been added has no name until its etcd has run.
    match found.name.split("-pid-").next().filter(|name| !name.is_empty()) {
        Some(name) => name == format!("member-{}", member.id),
        None => found.peer_urls.contains(&url(peer_address(member))),
    }
}

/// The flag by which a member's packets need not come from the address at which it listens, for the
/// etcd that has printed this `version`. 3.6 knows both its names, and 3.7 only the new one.
fn any_source_flag(version: &str) -> Result<&'static str, SheafError> {
    let number = version.lines().find_map(|line| line.strip_prefix("etcd Version: "));
    let mut parts =
        number.unwrap_or_default().split('.').map_while(|part| part.parse::<u32>().ok());
    match parts.next().zip(parts.next()) {
        Some(release) if release < (3, 6) => Ok("--experimental-peer-skip-client-san-verification"),
        Some(_) => Ok("--peer-skip-client-san-verification"),
        None => Err(cannot_run(io::Error::other(format!("`etcd --version` prints {version:?}")))),
    }
}

/// etcd would take settings, and proxies, from the environment.
fn without_settings(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command
}

fn cannot_run(error: io::Error) -> SheafError {
    Status::Invalid.because(format!("cannot run etcd (on Debian, install etcd-server): {error}"))
}

fn url(address: impl Display) -> String {
    format!("https://{address}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_release_gets_a_flag_that_it_has() {
        let is_experimental = |release| {
            let printed = format!("etcd Version: {release}\nGit SHA: 0\nGo Version: go1.19.8\n");
            any_source_flag(&printed).unwrap().starts_with("--experimental-")
        };
        assert!(["3.4.23", "3.5.30"].into_iter().all(is_experimental));
        assert!(!["3.6.0", "3.7.0-rc.0", "3.10.1", "4.0.0"].into_iter().any(is_experimental));
        assert_eq!(any_source_flag("").unwrap_err().status, Status::Invalid);
    }
}
