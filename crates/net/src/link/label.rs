//! What a frame is to a link. It is said in the last ten bytes of the head: a tag, the kind of
//! request, and the request's number. At the end, it is added and removed without moving the rest.

use sheaf_core::codec::Malformed;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Label {
    Request {
        id: u64,
        kind: u8,
    },
    Reply {
        id: u64,
    },
    Cancel {
        id: u64,
    },
    Ping,
    Pong,
    /// In place of a reply: there was no memory for the request's bulk data.
    NoMemory {
        id: u64,
    },
}

impl Label {
    pub fn is_sign_of_life(self) -> bool {
        matches!(self, Self::Ping | Self::Pong)
    }

    pub fn attach(self, head: &mut Vec<u8>) {
        let (tag, kind, id) = match self {
            Self::Request { id, kind } => (0, kind, id),
            Self::Reply { id } => (1, 0, id),
            Self::Cancel { id } => (2, 0, id),
            Self::Ping => (3, 0, 0),
            Self::Pong => (4, 0, 0),
            Self::NoMemory { id } => (5, 0, id),
        };
        head.extend([tag, kind].into_iter().chain(id.to_le_bytes()));
    }

    pub fn detach(head: &mut Vec<u8>) -> Result<Self, Malformed> {
        let [tag, kind, id @ ..] = *head.last_chunk::<10>().ok_or(Malformed("frame"))?;
        head.truncate(head.len() - 10);
        let id = u64::from_le_bytes(id);
        let labels = [
            Self::Request { id, kind },
            Self::Reply { id },
            Self::Cancel { id },
            Self::Ping,
            Self::Pong,
            Self::NoMemory { id },
        ];
        labels.get(usize::from(tag)).copied().ok_or(Malformed("frame"))
    }
}
