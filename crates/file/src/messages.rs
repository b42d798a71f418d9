//! Reading what another rank has sent.

use serde::de::DeserializeOwned;
use sheaf::Status;
use sheaf::drafts::decode;

use crate::Result;

pub fn parse<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    decode(message).map_err(|_| {
        Status::Invalid
            .because("ranks cannot read each other's messages. All need the same build of Sheaf")
    })
}
