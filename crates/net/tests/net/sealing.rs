//! Sealed bulk is as docs/wire.md says, and is accepted only as it was sent.
//!
//! The dialling end here is made by hand from that page.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{ClientConnection, StreamOwned};
use sheaf_core::codec::checksum;
use sheaf_net::{Frame, Pipe};

use crate::frames::preamble;
use crate::rig::{Rig, loopback, noise, protocol, receive};

const CHUNK: usize = 16 << 10;
const TAG: usize = 16;
const DIALLER: &str = "EXPERIMENTAL sheaf bulk of the dialler";
const LISTENER: &str = "EXPERIMENTAL sheaf bulk of the listener";
const LENGTHS: [usize; 7] = [1, CHUNK - 1, CHUNK, CHUNK + 1, 1 << 20, (1 << 20) + 1, 2_500_000];

struct ByHand(StreamOwned<ClientConnection, TcpStream>);

impl ByHand {
    /// A new connection, and its listening end.
    fn dial(rig: &Rig) -> (Self, Pipe) {
        let mut listener = rig.host.listen(&loopback()).unwrap();
        let mut near = Self(rig.speak_tls(&listener.address(), &[protocol()], true));
        let mut greeting = [0; 12];
        near.0.read_exact(&mut greeting).unwrap();
        near.0.read_exact(&mut vec![0; greeting[0].into()]).unwrap();
        (near, rig.run(listener.accept()))
    }

    /// `plain` as it goes on the wire after the mark. `next` is the number of its first chunk.
    fn seal(&self, label: &str, next: &mut u64, plain: &[u8]) -> Vec<u8> {
        let key = self.0.conn.export_keying_material([0; 16], label.as_bytes(), Some(&[0; 8]));
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.unwrap()).unwrap());
        let sum = checksum(plain).to_le_bytes();
        let mut wire = Vec::new();
        for stretch in plain.chunks(64 * CHUNK).chain([&sum[..]]) {
            let mut tags = Vec::new();
            for mut chunk in stretch.chunks(CHUNK).map(Vec::from) {
                let nonce = Nonce::try_assume_unique_for_key(&u128::from(*next).to_be_bytes()[4..]);
                let tag = key.seal_in_place_separate_tag(nonce.unwrap(), Aad::empty(), &mut chunk);
                tags.extend_from_slice(tag.unwrap().as_ref());
                wire.extend(chunk);
                *next += 1;
            }
            wire.extend(tags);
        }
        wire
    }

    /// Sends a frame that claims `length` bytes of bulk.
    fn send(&mut self, length: usize, sealed: &[u8]) {
        self.0.write_all(&preamble(0, length, 0)).unwrap();
        self.0.conn.refresh_traffic_keys().unwrap();
        self.0.flush().unwrap();
        self.0.sock.write_all(&[&[0], sealed].concat()).unwrap();
    }
}

#[test]
fn bulk_that_is_sealed_by_the_description_is_accepted() {
    let rig = Rig::new("");
    let (mut near, mut far) = ByHand::dial(&rig);
    let mut next = 0;
    for plain in LENGTHS.map(|length| noise(1, length)) {
        let sealed = near.seal(DIALLER, &mut next, &plain);
        std::thread::scope(|scope| {
            scope.spawn(|| near.send(plain.len(), &sealed));
            assert!(rig.run(receive(&mut far)).unwrap().1 == plain);
        });
    }
}

#[test]
fn bulk_is_sent_as_described() {
    let rig = Rig::new("");
    let (mut near, mut far) = ByHand::dial(&rig);
    let mut next = 0;
    for plain in LENGTHS.map(|length| noise(1, length)) {
        let expected = [vec![0], near.seal(LISTENER, &mut next, &plain)].concat();
        let frame = Frame::new(vec![], vec![plain.slice(..1), plain.slice(1..)]);
        std::thread::scope(|scope| {
            scope.spawn(|| rig.run(far.sender.send(vec![frame])).unwrap());
            // A header, the preamble, the type of its contents, and a tag.
            let mut wire = vec![0; 5 + 12 + 1 + TAG + expected.len()];
            near.0.sock.read_exact(&mut wire).unwrap();
            assert!(wire.ends_with(&expected));
        });
    }
}

/// Changes the sealed bulk of a second frame, and may use that of the first.
type Spoil<'a> = &'a dyn Fn(&ByHand, &mut Vec<u8>, Vec<u8>);

/// Sends `plain` twice, and gives what came of the second.
fn second_frame(rig: &Rig, plain: &[u8], spoil: Spoil) -> io::Result<Vec<u8>> {
    let ((mut near, mut far), mut next) = (ByHand::dial(rig), 0);
    let [first, mut second] = [(); 2].map(|()| near.seal(DIALLER, &mut next, plain));
    near.send(plain.len(), &first);
    assert_eq!(rig.run(receive(&mut far)).unwrap().1, plain);
    spoil(&near, &mut second, first);
    near.send(plain.len(), &second);
    near.0.sock.shutdown(Shutdown::Write).unwrap();
    rig.run(receive(&mut far)).map(|(_, bulk)| bulk)
}

#[test]
fn bulk_that_is_not_exactly_as_it_was_sent_is_refused() {
    // Two equal chunks, so that no checksum could notice any exchange. Each frame takes three numbers.
    let (rig, plain) = (Rig::new(""), noise(1, CHUNK).repeat(2));
    assert_eq!(second_frame(&rig, &plain, &|_, _, _| ()).unwrap(), plain);
    let refusal = |spoil: Spoil| {
        let error = second_frame(&rig, &plain, spoil).unwrap_err();
        assert!(error.to_string().contains("changed on the way"), "{error}");
    };
    let (tags, sum) = (2 * CHUNK, 2 * (CHUNK + TAG));
    for at in [0, CHUNK, tags - 1, tags, sum - 1, sum, sum + 4, sum + 4 + TAG - 1] {
        refusal(&|_, wire, _| wire[at] ^= 1);
    }
    refusal(&|_, wire, _| {
        wire[..tags].rotate_left(CHUNK);
        wire[tags..sum].rotate_left(TAG);
    });
    refusal(&|_, wire, repeated| *wire = repeated);
    refusal(&|near, wire, _| *wire = near.seal(DIALLER, &mut 6, &plain));
    refusal(&|near, wire, _| *wire = near.seal(LISTENER, &mut 3, &plain));
    refusal(&|_, wire, _| *wire = ByHand::dial(&rig).0.seal(DIALLER, &mut 3, &plain));
    let cut = second_frame(&rig, &plain, &|_, wire, _| wire.truncate(sum));
    assert_eq!(cut.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}
