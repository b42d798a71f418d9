//! What is sent is what arrives.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use proptest::collection::vec;
use proptest::prelude::*;
use sheaf_core::codec::checksum;
use sheaf_net::os::{BulkCipher, BulkKey, Decrypt, FrameReader, Protection, traffic};
use sheaf_net::{Frame, MAX_BULK, MAX_HEAD, Receiver};

use crate::relay::relay;
use crate::rig::{FOR_EVER, Rig, every_transport, frame, loopback, noise, pass, protocol, receive};

#[test]
fn frames_of_every_size_arrive_intact_in_both_directions() {
    let sizes = [0, 1, 2013, 2048, 16_372, 16_384, 65_524, 65_537];
    let mut frames: Vec<_> = sizes.iter().flat_map(|&h| sizes.map(|b| frame(h, b))).collect();
    frames.push(frame(MAX_HEAD, MAX_BULK));
    frames
        .push(Frame::new(vec![], (0..5000).map(|n| noise(n, n as usize % 7)).collect::<Vec<_>>()));
    for (rig, address) in every_transport() {
        rig.run(async {
            let (mut near, mut far) = rig.pipes(&address).await;
            pass(&mut near, &mut far, frames.clone()).await;
            for frame in &frames {
                pass(&mut far, &mut near, vec![frame.clone()]).await;
            }
        });
    }
}

#[test]
fn the_frame_after_skipped_bulk_arrives_intact() {
    for (rig, address) in every_transport() {
        rig.run(async {
            let (mut near, mut far) = rig.pipes(&address).await;
            for length in [1, 2048, 65_537, MAX_BULK] {
                let skip = async {
                    assert_eq!(far.receiver.head().await.unwrap().1, length);
                    far.receiver.skip_bulk().await
                };
                tokio::try_join!(near.sender.send(vec![frame(10, length)]), skip).unwrap();
                pass(&mut near, &mut far, vec![frame(10, 5000)]).await;
            }
        });
    }
}

#[test]
fn an_oversized_frame_is_not_sent() {
    let rig = Rig::new("");
    for oversized in [frame(MAX_HEAD + 1, 0), frame(0, MAX_BULK + 1)] {
        let (mut near, _far) = rig.run(rig.pipes(&loopback()));
        assert!(rig.run(near.sender.send(vec![oversized])).is_err());
    }
}

#[test]
fn bytes_are_counted() {
    let rig = Rig::new("");
    let (mut near, mut far) = rig.run(rig.pipes(&loopback()));
    let (progress, (sent, received)) = (far.progress.load(Relaxed), traffic());
    rig.run(pass(&mut near, &mut far, vec![frame(0, 100_000)]));
    assert!(far.progress.load(Relaxed) > progress + 100_000);
    assert!(traffic().0 > sent + 100_000 && traffic().1 > received + 100_000);
}

/// Sends `frame` past `meddle`, from an end that has the same key but does not ask for encryption.
fn send_past(
    settings: &str,
    frame: Frame,
    mut meddle: impl FnMut(&mut [u8]) + Send + 'static,
) -> io::Result<(Vec<u8>, Vec<u8>)> {
    let rig = Rig::new(settings);
    let dialler = rig.sibling(|cluster| cluster.trust_network = true);
    rig.run(async {
        let mut listener = rig.host.listen(&loopback()).unwrap();
        let meddle = move |stretch: &mut [u8]| {
            meddle(stretch);
            Duration::ZERO
        };
        let address = relay(&rig.host, listener.address(), meddle).await;
        let mut near = dialler.host().dial(&address).await.unwrap();
        let mut far = listener.accept().await;
        near.sender.send(vec![frame]).await.unwrap();
        receive(&mut far).await
    })
}

#[test]
fn heads_are_always_hidden_and_bulk_if_the_listener_says_so() {
    for trusts in [false, true] {
        let (frame, wire) = (frame(100, 100), Arc::new(Mutex::new(Vec::new())));
        let tap = wire.clone();
        let overhear = move |stretch: &mut [u8]| tap.lock().extend_from_slice(stretch);
        let settings = format!("trust_network = {trusts}");
        let arrived = send_past(&settings, frame.clone(), overhear).unwrap();
        assert_eq!(arrived, (frame.head.clone(), frame.bulk.concat()));
        let overheard = |secret: &[u8]| wire.lock().windows(100).any(|bytes| bytes == secret);
        assert!(!overheard(&frame.head));
        assert_eq!(overheard(&frame.bulk[0]), trusts);
    }
}

#[test]
fn a_flipped_bit_is_noticed() {
    const CLEAR: &str = "trust_network = true";
    for (settings, frame) in
        [(CLEAR, frame(9000, 0)), (CLEAR, frame(0, 9000)), ("", frame(0, 9000))]
    {
        let mut position = 0;
        let flip = move |stretch: &mut [u8]| {
            for byte in stretch {
                *byte ^= u8::from(position == 5000);
                position += 1;
            }
        };
        assert_eq!(send_past(settings, frame, flip).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

/// The receiver sees the same if a bit flips in its own buffer, after TLS has passed the bytes.
#[test]
fn bulk_that_differs_from_its_senders_checksum_is_refused_with_and_without_encryption() {
    for settings in ["", "trust_network = true"] {
        let mut frame = frame(10, 9000);
        frame.checksum = Some(sheaf_core::codec::checksum(&frame.bulk.concat()) ^ 1);
        assert_eq!(send_past(settings, frame, |_| {}).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

pub fn preamble(head: usize, bulk: usize, checksum: u32) -> Vec<u8> {
    [head as u32, bulk as u32, checksum].map(u32::to_le_bytes).concat()
}

/// TLS does this by itself once in sixteen million records.
#[test]
fn keys_may_change_between_a_head_and_its_clear_bulk() {
    let rig = Rig::new("trust_network = true");
    let mut listener = rig.host.listen(&loopback()).unwrap();
    let mut tls = rig.speak_tls(&listener.address(), &[protocol()], true);
    tls.read_exact(&mut [0]).unwrap();
    for _ in 0..2 {
        tls.write_all(&preamble(0, 4, checksum(b"bulk"))).unwrap();
        tls.conn.refresh_traffic_keys().unwrap();
        tls.flush().unwrap();
        tls.sock.write_all(b"\0bulk").unwrap();
    }
    let mut far = rig.run(listener.accept());
    for _ in 0..2 {
        assert_eq!(rig.run(receive(&mut far)).unwrap().1, b"bulk");
    }
}

/// Records that are not encrypted.
#[derive(Default)]
struct Plain(std::collections::VecDeque<u8>);

impl Decrypt for Plain {
    fn open(&mut self, record: &[u8]) -> io::Result<()> {
        self.0.write_all(&record[5..])
    }

    fn opener(&self) -> BulkCipher {
        BulkCipher::new(|_| Ok(BulkKey::default()))
    }

    fn take(&mut self, into: &mut [u8]) -> usize {
        let length = into.len().min(self.0.len());
        self.0.read_exact(&mut into[..length]).unwrap();
        length
    }
}

fn record(contents: &[u8]) -> Vec<u8> {
    [&[23, 3, 3][..], &(contents.len() as u16).to_be_bytes(), contents].concat()
}

/// Reads frames from `wire` until something is wrong, and says what was.
fn decode_all(wire: &[u8], protection: Protection) -> ErrorKind {
    let mut reader = FrameReader::new(wire, Plain::default(), protection);
    let decoding = async {
        loop {
            let (head, length) = reader.head().await?;
            assert!(head.len() <= MAX_HEAD && length <= MAX_BULK);
            reader.bulk(&mut vec![0; length]).await?;
        }
    };
    let outcome: io::Result<()> = decoding.now_or_never().unwrap();
    outcome.unwrap_err().kind()
}

#[test]
fn a_claim_beyond_the_limits_is_refused_at_once() {
    let claim = |head, bulk| decode_all(&record(&preamble(head, bulk, 0)), Protection::Encrypted);
    assert_eq!(claim(MAX_HEAD, MAX_BULK), ErrorKind::UnexpectedEof);
    assert_eq!(claim(MAX_HEAD + 1, 0), ErrorKind::InvalidData);
    assert_eq!(claim(0, MAX_BULK + 1), ErrorKind::InvalidData);
}

proptest! {
    #[test]
    fn no_bytes_make_the_decoder_panic(stretches in vec(prop_oneof![
        (0..40usize, 0..40usize).prop_map(|(head, bulk)| record(&preamble(head, bulk, 0))),
        vec(any::<u8>(), 0..40).prop_map(|contents| record(&contents)),
        vec(0..3u8, 0..40),
    ], 0..20)) {
        for protection in [Protection::Bare, Protection::Checksummed, Protection::Encrypted] {
            decode_all(&stretches.concat(), protection);
        }
    }
}

/// While it awaits long bulk data, a reader is woken only by many bytes at once.
#[test]
fn a_short_frame_wakes_a_reader_that_has_waited_for_long_bulk() {
    let rig = Rig::new("");
    rig.run(async {
        let (mut near, mut far) = rig.pipes(&loopback()).await;
        far.receiver.allow_unread_for(2 * FOR_EVER);
        for bulk in [100 << 10, 0, 1 << 20, 1, MAX_BULK, 0] {
            let send = async {
                // So that the reader is asleep by then.
                rig.host.sleep(Duration::from_millis(5)).await;
                near.sender.send(vec![frame(10, bulk)]).await
            };
            let (received, sent) = tokio::join!(receive(&mut far), send);
            sent.unwrap();
            assert_eq!(received.unwrap().1.len(), bulk);
        }
    });
}

#[test]
fn bulk_that_is_left_to_be_checked_comes_with_the_sum_at_the_end_of_each_block() {
    for settings in ["", "trust_network = true"] {
        let rig = Rig::new(settings);
        let (mut near, mut far) = rig.run(rig.pipes(&loopback()));
        for (length, block) in [(1, 16), (70_000, 4096), (1 << 20, 65_536), (1_500_001, 20_480)] {
            let (frame, mut into) = (frame(0, length), vec![0; length]);
            let receive = async {
                far.receiver.head().await?;
                far.receiver.unchecked_bulk(&mut into, block).await
            };
            let both = async { tokio::try_join!(near.sender.send(vec![frame]), receive) };
            let unchecked = rig.run(both).unwrap().1.unwrap();
            let up_to = |start: usize| checksum(&into[..length.min(start + block)]);
            let expected = (0..length).step_by(block).map(up_to).collect();
            assert_eq!(unchecked.found.finish(), (length, expected));
            assert_eq!(unchecked.sent, checksum(&noise(2, length)));
        }
    }
}
