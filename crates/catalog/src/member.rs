//! The catalog that a cluster file describes: reaching it, and being one of its members.

use std::convert::Infallible;
use std::sync::Arc;

use sheaf_core::cluster::CatalogMember;
use sheaf_core::message::Identity;
use sheaf_core::{Failure, Status};
use sheaf_net::Host;
use sheaf_net::os::Site;

use crate::folder::Folder;
use crate::{Catalog, embedded};

/// The cluster's catalog. Nothing is dialled until it is needed.
pub fn connect(host: &Host, site: &Site) -> Arc<dyn Catalog> {
    Arc::new(embedded::Client::new(host, &site.cluster.catalog.members[0].address))
}

/// Makes a member's folder for a new cluster. Never use it to replace a folder that was lost.
pub fn format(site: &Site, member: u16) -> Result<(), Failure> {
    let folder = Folder::of(site, find(site, member)?);
    if folder.is_stamped()? {
        return Err(folder.refusal("is already formatted"));
    }
    folder.create().map_err(|error| folder.failure(error))?;
    embedded::Disk::create(&folder.path).map_err(|error| folder.failure(error))?;
    folder.stamp().map_err(|error| folder.failure(error))
}

/// Becomes a member of the catalog. If this returns, the process must end.
pub async fn run_member(host: &Host, site: &Site, member: u16) -> Result<Infallible, Failure> {
    let member = find(site, member)?;
    run_embedded(host, member, &Folder::of(site, member)).await
}

/// The process of a member, if it is up and answers.
pub async fn probe_member(host: &Host, site: &Site, member: u16) -> Option<Identity> {
    let member = find(site, member).ok()?;
    embedded::Client::new(host, &member.address).identify().await.ok()
}

fn find(site: &Site, id: u16) -> Result<&CatalogMember, Failure> {
    let member = site.cluster.catalog.members.iter().find(|member| member.id == id);
    member.ok_or_else(|| Status::Invalid.because(format!("the catalog has no member {id}")))
}

async fn run_embedded(
    host: &Host,
    member: &CatalogMember,
    folder: &Folder,
) -> Result<Infallible, Failure> {
    if !folder.is_stamped()? {
        return Err(folder.refusal(
            "is not formatted. If the cluster is new, format it. \
             Otherwise its disk is missing, and an embedded catalog has no other copy",
        ));
    }
    let (disk, writer) =
        embedded::Disk::open(host, &folder.path).map_err(|error| folder.failure(error))?;
    tokio::select! {
        biased;
        error = writer.run() => Err(folder.failure(error)),
        Err(error) = embedded::serve(host, &member.address, Arc::new(disk)) => {
            Err(Status::Unavailable.because(format!("cannot listen at {}: {error}", member.address)))
        }
    }
}
