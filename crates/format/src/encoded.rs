//! An entry's table of blocks.

use prost::Message;
use sheaf_core::codec::Malformed;
use sheaf_core::encoded::{Codec, Encoded, EncodedBlock};
use sheaf_core::image::Blob;

use crate::fields::checked;

const PLAIN: u32 = 1;
const PLANES: u32 = 2;

/// Each column has one item for each block. A message for each would take half as much again.
#[derive(Message)]
pub struct BlocksSchema {
    /// Each is one of the constants above.
    #[prost(uint32, repeated, tag = 1)]
    codecs: Vec<u32>,
    #[prost(uint32, repeated, tag = 2)]
    plain_lengths: Vec<u32>,
    #[prost(uint32, repeated, tag = 3)]
    stored_lengths: Vec<u32>,
    /// Of the plain bytes.
    #[prost(fixed32, repeated, tag = 4)]
    checksums: Vec<u32>,
}

/// The table of `data`, if it has one.
pub fn encode_blocks(data: &Blob) -> Option<BlocksSchema> {
    let Blob::Encoded(encoded) = data else { return None };
    let column = |field: fn(&EncodedBlock) -> u32| encoded.blocks.iter().map(field).collect();
    Some(BlocksSchema {
        codecs: column(|block| match block.codec {
            Codec::Plain => PLAIN,
            Codec::Planes => PLANES,
        }),
        plain_lengths: column(|block| block.plain_length),
        stored_lengths: column(|block| block.stored_length),
        checksums: column(|block| block.checksum),
    })
}

/// The data of an entry that has this `table`, and these `stored` bytes.
pub fn decode_blocks(table: Option<BlocksSchema>, stored: Blob) -> Result<Blob, Malformed> {
    let Some(BlocksSchema { codecs, plain_lengths, stored_lengths, checksums }) = table else {
        return Ok(stored);
    };
    if [&plain_lengths, &stored_lengths, &checksums].iter().any(|it| it.len() != codecs.len()) {
        return Err(Malformed("table of blocks"));
    }
    let block = |row: usize| {
        Ok(EncodedBlock {
            codec: match codecs[row] {
                PLAIN => Codec::Plain,
                PLANES => Codec::Planes,
                _ => return Err(Malformed("codec")),
            },
            plain_length: plain_lengths[row],
            stored_length: stored_lengths[row],
            checksum: checksums[row],
        })
    };
    let mut blocks = (0..codecs.len()).map(block).collect::<Result<Vec<_>, _>>()?;
    blocks.shrink_to_fit();
    Ok(Blob::Encoded(Box::new(checked(Encoded { blocks, stored })?)))
}
