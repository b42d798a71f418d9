//! The errors of the catalog.

use std::io;

use serde::{Deserialize, Serialize};
use sheaf_core::{SheafError, Status};
use sheaf_net::LinkError;
use sheaf_net::os::recent_shortage;

/// The catalog gave no answer that may be used. A swap may have happened all the same, and may even
/// happen later, so this error is never the outcome of a call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// It does not accept this process's key.
    #[error("the catalog does not accept this key")]
    Denied,
    /// It could not be reached, had no quorum, or ran out of time.
    #[error("the catalog does not answer: {0}")]
    Unreachable(String),
    /// It has lost changes, or its members disagree, and so its answers mean nothing.
    #[error("{}. Nothing is read, written or reclaimed until `sheaf recover` has rebuilt it", headline(.0))]
    Outdated(String),
    /// It answers, but the servers that must confirm the answer do not.
    #[error(
        "too few servers confirm what the catalog says: a quorum must be up, with room to copy it. \
         A small cluster that has just started may need more, which `sheaf recover` names. \
         If enough are up, this host's cluster file is out of date: copy it from a server"
    )]
    NoQuorum,
    /// It has restarted since an outcome may have been given without copies, and has none now.
    #[error(
        "the catalog has restarted while too few servers were up, and may have lost an outcome that \
         other ranks were given. If those ranks have ended, nobody knows it any more: end this job"
    )]
    OutcomeInDoubt,
    /// It belongs to another cluster than the cluster file says.
    #[error("{0}")]
    Foreign(String),
    /// Its folder is full, read-only or damaged. That will not pass by itself.
    #[error(transparent)]
    Refused(SheafError),
    /// An earlier build has written it, and may still be using it.
    #[error(
        "the catalog is that of an earlier version of Sheaf, and is left as it is until a quorum of \
         servers runs this one. Use the cluster's version, or upgrade all hosts. If that has been \
         done and this lasts, run `sheaf recover`"
    )]
    EarlierVersion,
}

/// How the reason begins if no member is known to be the wrong one. The catalog's head stores reasons.
pub(crate) const MEMBERS_DISAGREE: &str = "its members disagree";

fn headline(why: &str) -> String {
    match why.starts_with(MEMBERS_DISAGREE) {
        true => format!("THE CATALOG CANNOT BE USED: {why}"),
        false => format!("THE CATALOG HAS BEEN LOST OR ROLLED BACK: {why}"),
    }
}

impl CatalogError {
    /// Whether `error` was made from [`Self::NoQuorum`].
    pub fn is_no_quorum(error: &SheafError) -> bool {
        error.message.starts_with(&Self::NoQuorum.to_string())
    }
}

impl From<LinkError> for CatalogError {
    fn from(error: LinkError) -> Self {
        match error {
            LinkError::Denied => Self::Denied,
            other => Self::Unreachable(other.to_string()),
        }
    }
}

impl From<CatalogError> for SheafError {
    /// Only for a caller that has no outcome to get wrong: a job that has not joined yet, or a
    /// command.
    fn from(error: CatalogError) -> Self {
        let status = match error {
            CatalogError::Denied => Status::Denied,
            CatalogError::Foreign(_) => Status::Invalid,
            CatalogError::Refused(error) => return error,
            _ => Status::Unavailable,
        };
        match recent_shortage().filter(|_| error == CatalogError::NoQuorum) {
            Some(advice) => status.because(format!("{error}. But this process was {advice}")),
            None => status.because(error.to_string()),
        }
    }
}

pub(crate) fn cannot_listen(address: &str, error: &io::Error) -> SheafError {
    Status::Unavailable.because(format!("cannot listen at {address}: {error}"))
}
