//! What Sheaf needs of a key-value store.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::at_most;
use sheaf_core::timeouts;
use sheaf_net::Host;

use crate::error::CatalogError;

/// The most keys that a swap, and the most selectors that a read, may have.
pub(crate) const MAX_KEYS: usize = 1 << 16;

/// The most items that a client takes in one answer.
pub(crate) const MAX_ITEMS: usize = 1 << 19;
/// The most bytes, which is all that etcd can send. The [tally](sheaf_core::tally) keeps a catalog far
/// smaller, but one that an earlier build has let grow must still be read, or it could never shrink.
pub(crate) const MAX_ANSWER: usize = 2 << 30;

/// Changes whenever a key is written. A key that exists never has the same version twice.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

impl Version {
    /// The version of a key that does not exist.
    pub const ABSENT: Self = Self(0);
}

/// A key that exists.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The key.
    pub key: String,
    /// Its value.
    pub value: Vec<u8>,
    /// Its version.
    pub version: Version,
}

/// Which keys to read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selector {
    /// This one.
    Key(String),
    /// All that start with this.
    Prefix(String),
}

impl Selector {
    /// The lowest key that it can select. All the others follow without a gap.
    pub(crate) fn first(&self) -> &str {
        let (Self::Key(first) | Self::Prefix(first)) = self;
        first
    }

    /// Whether it selects `key`.
    pub fn matches(&self, key: &str) -> bool {
        match self {
            Self::Key(wanted) => key == wanted,
            Self::Prefix(prefix) => key.starts_with(prefix),
        }
    }
}

/// A compare-and-swap over several keys, of at most 4 MiB in all.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Swap {
    /// Nothing is written unless all these keys have these versions.
    #[serde(deserialize_with = "at_most::<MAX_KEYS, _, _>")]
    pub expect: Vec<(String, Version)>,
    /// New values for distinct keys. `None` removes a key.
    #[serde(deserialize_with = "at_most::<MAX_KEYS, _, _>")]
    pub write: Vec<(String, Option<Vec<u8>>)>,
}

/// Gives up on `call` in time.
pub(crate) async fn in_time<T>(
    host: &Host,
    call: impl Future<Output = Result<T, CatalogError>>,
) -> Result<T, CatalogError> {
    let late =
        || Err(CatalogError::Unreachable(format!("no answer within {:?}", timeouts::CATALOG_CALL)));
    host.timeout(timeouts::CATALOG_CALL, call).await.unwrap_or_else(late)
}

/// Says whether the answer to a read of some selectors is free of damage.
pub type IsSound = fn(&[Selector], &[Item]) -> bool;

/// A linearizable key-value store. Every call ends within a few seconds, one way or the other.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The selected keys, all as they were at one moment during the call. They come selector
    /// by selector, and in the order of their keys within each.
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError>;

    /// Applies all of `swap`, durably, or none of it, and says which.
    ///
    /// `false` says only that the expectations do not hold now. An implementation may have sent
    /// the swap twice, so it can be this very swap that changed the versions.
    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError>;

    /// A number that is drawn anew whenever the catalog starts from its disks. While it stays the
    /// same, the catalog loses nothing.
    ///
    /// The default suits a catalog that lives within its caller's process, or has no replicas.
    async fn incarnation(&self) -> Result<u64, CatalogError> {
        Ok(0)
    }

    /// As [`Self::read`], and gives the incarnation that answered. A caller cannot otherwise tell
    /// that the catalog has restarted since its last read. The default suits one that has only one.
    async fn read_with_incarnation(
        &self,
        selectors: &[Selector],
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        Ok((self.read(selectors).await?, self.incarnation().await?))
    }

    /// As [`Self::read_with_incarnation`], but asks the other members if an answer is not sound.
    /// If none is, gives one all the same. The default suits a catalog of one member.
    async fn read_from_sound_member(
        &self,
        selectors: &[Selector],
        _is_sound: IsSound,
    ) -> Result<(Vec<Item>, u64), CatalogError> {
        self.read_with_incarnation(selectors).await
    }

    /// What each member that is up gives for a read, if there are several members to compare.
    async fn read_from_each(&self, _: &[Selector]) -> Result<Vec<Vec<Item>>, CatalogError> {
        Ok(Vec::new())
    }
}
