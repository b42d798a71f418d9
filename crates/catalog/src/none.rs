//! What a folder has in place of a catalog.

use async_trait::async_trait;
use sheaf_core::Status;

use crate::{Catalog, CatalogError, Item, Selector, Swap};

/// Refuses everything, so that a command which needs servers says so.
pub struct NoCatalog;

fn refusal() -> CatalogError {
    let why = "this is for a cluster of servers, and SHEAF_STORE names a folder";
    CatalogError::Refused(Status::Invalid.because(why))
}

#[async_trait]
impl Catalog for NoCatalog {
    async fn read(&self, _: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        Err(refusal())
    }

    async fn swap(&self, _: &Swap) -> Result<bool, CatalogError> {
        Err(refusal())
    }
}
