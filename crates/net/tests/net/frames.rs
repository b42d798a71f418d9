//! What is sent is what arrives.

use sheaf_net::{Frame, MAX_BULK, MAX_HEAD};

use crate::rig::{every_transport, frame, noise, pass};

#[test]
fn frames_of_every_size_arrive_intact_in_both_directions() {
    let sizes = [0, 1, 2013, 2048, 16_372, 16_384, 65_524, 65_537];
    let mut frames: Vec<_> = sizes.iter().flat_map(|&h| sizes.map(|b| frame(h, b))).collect();
    frames.push(frame(MAX_HEAD, MAX_BULK));
    frames
        .push(Frame { head: vec![], bulk: (0..5000).map(|n| noise(n, n as usize % 7)).collect() });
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
