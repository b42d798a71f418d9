//! Those without the key get nothing, and spoil nothing for the others.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use futures::FutureExt;
use futures::future::try_join_all;
use sheaf_net::Listener;
use sheaf_net::os::raise_descriptor_limit;

use crate::rig::{Rig, connect, frame, loopback, noise, pass, protocol};

/// Checks that the listener has let nobody in so far, and still lets a real client in.
pub fn assert_unharmed(rig: &Rig, listener: &mut dyn Listener) {
    assert!(listener.accept().now_or_never().is_none());
    rig.run(async {
        let mut near = rig.host.dial(&listener.address()).await.unwrap();
        pass(&mut near, &mut listener.accept().await, vec![frame(10, 10)]).await;
    });
}

fn assert_turned_away(mut stranger: TcpStream) {
    let end = stranger.read_to_end(&mut Vec::new());
    assert!(end.is_ok() || end.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset));
}

#[test]
fn garbage_is_turned_away() {
    let rig = Rig::new("");
    let mut listener = rig.host.listen(&loopback()).unwrap();
    let endless_hello = [&[22, 3, 1, 0, 4, 1, 0, 255, 0][..], &[22, 3, 1, 0, 1, 0].repeat(2000)];
    let mut garbage = vec![b"GET / HTTP/1.1\r\n\r\n".to_vec(), vec![0; 64], endless_hello.concat()];
    garbage.extend((0..100).map(|seed| [&[22, 3, 1, 1, 0], &*noise(seed, 9000)].concat()));
    for bytes in garbage {
        let mut stranger = connect(&listener.address());
        stranger.write_all(&bytes).ok();
        assert_turned_away(stranger);
    }
    assert_unharmed(&rig, &mut *listener);
}

#[test]
fn a_client_needs_both_the_key_and_the_protocol() {
    let rig = Rig::new("");
    let mut listener = rig.host.listen(&loopback()).unwrap();
    let (ours, other) = (vec![protocol()], vec![b"sheaf/0".to_vec()]);
    for (protocols, shows_key) in [(ours, false), (other, true), (vec![], true)] {
        let mut client = rig.speak_tls(&listener.address(), &protocols, shows_key);
        assert!(client.read_exact(&mut [0]).is_err());
    }
    assert_unharmed(&rig, &mut *listener);
}

#[test]
fn those_who_stall_make_way_for_a_real_client() {
    raise_descriptor_limit();
    let rig = Rig::new("");
    let mut listener = rig.host.listen(&loopback()).unwrap();
    let mut stallers: Vec<_> = (0..1200).map(|_| connect(&listener.address())).collect();
    assert_unharmed(&rig, &mut *listener);

    // The client did not have to wait for them all to run out of time.
    let last = stallers.pop().unwrap();
    last.set_nonblocking(true).unwrap();
    assert_eq!(last.peek(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_turned_away(stallers.swap_remove(0));
}

#[test]
fn a_crowd_of_real_clients_all_get_in() {
    raise_descriptor_limit();
    let rig = Rig::new("");
    for address in [loopback(), rig.local()] {
        let listener = rig.host.listen(&address).unwrap();
        rig.run(try_join_all((0..1500).map(|_| rig.host.dial(&listener.address())))).unwrap();
    }
}
