//! Starting an etcd member, in a way that a crash at any step leaves safe.
//!
//! A member that starts anew discards its data, is removed, and is added under a new identity.
//! From the first of these steps on it is blank, so after a crash it goes through them all again.
//! Its new identity has never voted, so Raft lets it vote at once, and makes it catch up before
//! it answers. Removing it takes the votes of both others, so two cannot leave at once.

use std::convert::Infallible;
use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{self, Command};

use futures::future::join_all;
use sheaf_core::cluster::CatalogMember;
use sheaf_core::message::Identity;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::os::{Keys, Site, listening_place};
use sheaf_net::{Address, Backoff, Host};

use super::channel::{Channel, EtcdError};
use super::data::EtcdData;
use super::messages::{AddMember, ListMembers, RemoveMember};
use super::startup_check::{LogStatus, StartMode, StartupCheck, peer_address};
use crate::error::cannot_listen;
use crate::member_folder::MemberFolder;

const SETTINGS: &[&str] = &[
    // Nobody without the key completes a handshake, and those with it are offered only gRPC.
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--enable-grpc-gateway=false",
    // A member's packets need not come from the address at which it listens.
    "--experimental-peer-skip-client-san-verification",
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

/// Waits until `member` may take part, and becomes its etcd.
pub async fn run(
    host: &Host,
    site: &Site,
    member: &CatalogMember,
    folder: &MemberFolder,
) -> Result<Infallible, SheafError> {
    // A missing etcd must be noticed before any data is discarded.
    etcd().arg("--version").output().map_err(cannot_run)?;
    let lock = lock_folder(folder)?;
    let others =
        site.cluster.catalog.members.iter().filter(|other| other.id != member.id).collect();
    let launch = Launch { host, site, member, others, folder, data: EtcdData::new(folder) };
    let mut command = launch.command().map_err(|error| folder.disk_error(error))?;
    let state = match launch.prepare().await? {
        StartMode::Anew => "--initial-cluster-state=existing",
        StartMode::FromDisk => "--initial-cluster-state=new",
    };
    // As its standard input, the lock stays held for as long as etcd lives.
    Err(cannot_run(command.arg(state).stdin(lock).exec()))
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
fn lock_folder(folder: &MemberFolder) -> Result<File, SheafError> {
    let disk_error = |error| folder.disk_error(error);
    let lock = folder.create().and_then(|()| File::open(&folder.path)).map_err(disk_error)?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => folder.unusable("is in use"),
        TryLockError::Error(error) => disk_error(error),
    })?;
    if !folder.is_stamped()? {
        EtcdData::new(folder).discard().and_then(|()| folder.stamp()).map_err(disk_error)?;
    }
    Ok(lock)
}

struct Launch<'a> {
    host: &'a Host,
    site: &'a Site,
    member: &'a CatalogMember,
    others: Vec<&'a CatalogMember>,
    folder: &'a MemberFolder,
    data: EtcdData<'a>,
}

impl Launch<'_> {
    /// Readies the disk and the membership for etcd to start.
    async fn prepare(&self) -> Result<StartMode, SheafError> {
        let Self { host, site, member, others, folder, data } = self;
        let disk_error = |error| folder.disk_error(error);
        let address = peer_address(member);
        let listener = host.listen(&Address::Network(address.to_owned()));
        let listener = listener.map_err(|error| cannot_listen(address, &error))?;
        let status =
            LogStatus { position: data.position().map_err(disk_error)?, member: member.id };
        let start = StartupCheck { host, site, others, status }.decide(listener).await;
        tracing::info!(?start, ?status.position, "starting etcd");
        if start == StartMode::Anew {
            data.discard().map_err(disk_error)?;
            self.rejoin().await;
        }
        Ok(start)
    }

    async fn rejoin(&self) {
        let channel = |other: &&CatalogMember| Channel::new(self.host, self.site, &other.address);
        let mut backoff = Backoff::up_to(timeouts::ETCD_MEMBERSHIP_CHANGE / 4);
        for other in self.others.iter().cycle() {
            match self
                .host
                .timeout(timeouts::ETCD_MEMBERSHIP_CHANGE, self.change_identity(&channel(other)))
                .await
            {
                Some(Ok(())) => break,
                Some(Err(error)) => {
                    tracing::warn!("cannot rejoin through {}: {error}", other.address)
                }
                None => tracing::warn!("cannot rejoin through {}: no answer", other.address),
            }
            backoff.wait(self.host).await;
        }
        // etcd asks either of the others who the members are, and exits if it is not among them.
        let channels: Vec<_> = self.others.iter().map(channel).collect();
        self.host
            .timeout(
                timeouts::ETCD_MEMBERSHIP_CHANGE,
                join_all(channels.iter().map(Channel::barrier)),
            )
            .await;
    }

    async fn change_identity(&self, channel: &Channel) -> Result<(), EtcdError> {
        let peer_url = url(peer_address(self.member));
        channel.barrier().await?;
        let members = channel.call(&ListMembers {}).await?.members;
        if let Some(former) = members.iter().find(|member| member.peer_urls.contains(&peer_url)) {
            channel.call(&RemoveMember { id: former.id }).await?;
        }
        channel.call(&AddMember { peer_url }).await
    }

    fn command(&self) -> io::Result<Command> {
        let name = format!("member-{}-pid-{}", self.member.id, process::id());
        let (client, peer) = (&self.member.address, peer_address(self.member));
        let entry =
            |other: &&CatalogMember| format!(",member-{}={}", other.id, url(peer_address(other)));
        let others: String = self.others.iter().map(entry).collect();
        let mut command = etcd();
        command.args(SETTINGS).arg("--data-dir").arg(&self.data.path).args([
            format!("--name={name}"),
            format!("--initial-cluster={name}={}{others}", url(peer)),
            format!("--initial-cluster-token={}", self.site.cluster.id),
            format!("--advertise-client-urls={}", url(client)),
            format!("--initial-advertise-peer-urls={}", url(peer)),
            format!("--listen-client-urls={}", url(listening_place(client)?)),
            format!("--listen-peer-urls={}", url(listening_place(peer)?)),
        ]);
        self.add_keys(&mut command)?;
        Ok(command)
    }

    /// Members check that each other's certificates name the host in their peer address.
    fn add_keys(&self, command: &mut Command) -> io::Result<()> {
        let (secret, certificate) = (self.site.secret_dir(), self.folder.path.join("cert.pem"));
        let address = peer_address(self.member);
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        fs::write(&certificate, Keys::certify(&secret, host.trim_matches(['[', ']']))?)?;
        for port in ["--", "--peer-"] {
            command.arg(format!("{port}cert-file")).arg(&certificate);
            command.arg(format!("{port}key-file")).arg(secret.join(Keys::KEY_FILE));
            command.arg(format!("{port}trusted-ca-file")).arg(secret.join(Keys::AUTHORITY_FILE));
        }
        Ok(())
    }
}

/// etcd would take settings, and proxies, from the environment.
fn etcd() -> Command {
    let mut command = Command::new("etcd");
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command
}

fn cannot_run(error: io::Error) -> SheafError {
    Status::Invalid.because(format!("cannot run etcd (on Debian, install etcd-server): {error}"))
}

fn url(address: impl Display) -> String {
    format!("https://{address}")
}
