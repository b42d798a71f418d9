//! The catalog that a cluster file describes: reaching it, and being one of its members.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use sheaf_core::cluster::{CatalogKind, CatalogMember};
use sheaf_core::message::{Identify, Identity};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::os::Site;
use sheaf_net::{Host, Peer};

use crate::error::cannot_listen;
use crate::member_folder::MemberFolder;
use crate::none::NoCatalog;
use crate::{Catalog, embedded, etcd};

/// The catalog of a cluster. Nothing is dialled until it is needed.
pub fn connect(host: &Host, site: &Site) -> Arc<dyn Catalog> {
    let catalog = &site.cluster.catalog;
    if catalog.members.is_empty() {
        return Arc::new(NoCatalog);
    }
    match catalog.kind {
        CatalogKind::Embedded => Arc::new(embedded::Client::new(host, &catalog.members[0].address)),
        CatalogKind::Etcd => Arc::new(etcd::EtcdClient::new(host, site)),
    }
}

/// What a [`format()`] that is interrupted can leave in a member's folder.
pub const REMAINS_OF_A_FORMAT: [&str; 3] = ["catalog.redb", "etcd", "stamp.draft"];

/// Makes a member's folder for an empty catalog: that of a new cluster, or one that is about to be
/// recovered from the servers. One etcd member that has lost its folder rejoins without this.
pub fn format(site: &Site, member: u16) -> Result<(), SheafError> {
    let folder = MemberFolder::of(site, find(site, member)?);
    if folder.is_stamped()? {
        return Err(folder.unusable("is already formatted"));
    }
    let formatted = folder.create().and_then(|()| match site.cluster.catalog.kind {
        CatalogKind::Embedded => embedded::RedbCatalog::create(&folder.path)
            .map_err(io::Error::other)
            .and_then(|()| folder.stamp()),
        CatalogKind::Etcd => etcd::EtcdData::new(&folder).format(),
    });
    formatted.map_err(|error| folder.disk_error(error))
}

/// Becomes a member of the catalog. If this returns, the process must end.
///
/// An etcd member waits until it is safe to take part, and then runs etcd as its child.
pub async fn run_member(host: &Host, site: &Site, member: u16) -> Result<Infallible, SheafError> {
    let member = find(site, member)?;
    let folder = MemberFolder::of(site, member);
    match site.cluster.catalog.kind {
        CatalogKind::Embedded => run_embedded(host, site, member, &folder).await,
        CatalogKind::Etcd => etcd::run(host, site, member, &folder).await,
    }
}

/// The process of a member, if it serves: for etcd, if it is part of a quorum and has caught up.
/// Takes up to two seconds. Only an embedded member tells its peak memory.
pub async fn probe_member(host: &Host, site: &Site, member: u16) -> Option<Identity> {
    let address = &find(site, member).ok()?.address;
    let probe = async {
        match site.cluster.catalog.kind {
            CatalogKind::Embedded => {
                Peer::new(host, address, timeouts::CATALOG_MEMBER_PROBE).call(&Identify).await.ok()
            }
            CatalogKind::Etcd => etcd::identify(host, site, address).await,
        }
    };
    host.timeout(timeouts::CATALOG_MEMBER_PROBE, probe).await?
}

fn find(site: &Site, id: u16) -> Result<&CatalogMember, SheafError> {
    let member = site.cluster.catalog.members.iter().find(|member| member.id == id);
    member.ok_or_else(|| Status::Invalid.because(format!("the catalog has no member {id}")))
}

async fn run_embedded(
    host: &Host,
    site: &Site,
    member: &CatalogMember,
    folder: &MemberFolder,
) -> Result<Infallible, SheafError> {
    if !folder.is_stamped()? {
        return Err(folder.unusable(
            "is not formatted. If the cluster is new, start it with --format. If its disk is \
             lost for good, do the same, and then run `sheaf recover`",
        ));
    }
    // An earlier version may have left it open to other users.
    folder.create().map_err(|error| folder.disk_error(error))?;
    let explain = |error| match error {
        redb::Error::Corrupted(_) => folder.disk_error(format_args!(
            "{error}. Move the folder aside, start with --format, and run `sheaf recover`"
        )),
        _ => folder.disk_error(error),
    };
    let (disk, writer) = embedded::RedbCatalog::open(host, &folder.path).map_err(explain)?;
    let serve = embedded::serve(host, &member.address, Arc::new(disk));
    tokio::select! {
        biased;
        error = folder.until_lost(host, &site.cluster) => Err(error),
        error = writer.run() => Err(folder.disk_error(error)),
        Err(error) = serve => Err(cannot_listen(&member.address, &error)),
    }
}
