//! Budgets bound memory, and large buffers are used again.

use futures::FutureExt;
use sheaf_core::codec::scramble;
use sheaf_net::{Arena, Budget, Buffer, retain_buffers};

use crate::process::in_own_process;
use crate::rig::Rig;

#[test]
fn a_buffer_is_charged_until_its_last_share_is_gone() {
    let budget = Budget::new(1 << 20);
    let whole = budget.buffer(600_000).now_or_never().unwrap().unwrap().freeze();
    let share = whole.slice(..1);
    drop(whole);
    assert!(budget.reserve(1).now_or_never().is_none());
    drop(share);
    assert!(budget.reserve(usize::MAX).now_or_never().is_some());
}

#[test]
fn large_buffers_are_kept_only_within_the_limit() {
    in_own_process(|| {
        let is_kept = |between: usize| {
            Buffer::new(1 << 20).unwrap()[0] = 1;
            drop(Buffer::new(between));
            let buffer = Buffer::new(1 << 20).unwrap();
            assert_eq!(buffer.as_ptr().addr() % 4096, 0);
            buffer[0] == 1
        };
        assert!(!is_kept(0));
        retain_buffers(2 << 20);
        assert!(is_kept(512 << 10));
        assert!(!is_kept(2 << 20));
    });
}

const SLAB: usize = 2 << 20;

#[test]
fn an_arena_makes_a_slab_only_once_that_pays_and_never_more_than_it_may() {
    let rig = Rig::new("");
    let arena = Arena::new(&rig.host, 2 * SLAB, SLAB);
    let is_shared = |buffer: &Buffer| arena.name_of(buffer).is_some();
    assert!(!is_shared(&arena.buffer(SLAB, 0).unwrap()));
    let buffers = [SLAB / 8, SLAB / 8, SLAB, SLAB].map(|it| arena.buffer(it, it).unwrap());
    assert_eq!(buffers.each_ref().map(is_shared), [false, true, true, false]);
    drop(buffers);
    assert!(is_shared(&arena.buffer(SLAB, 0).unwrap()));
    arena.release();
    assert!(!is_shared(&arena.buffer(SLAB, 0).unwrap()));
    assert!(is_shared(&arena.buffer(SLAB, SLAB).unwrap()));
}

#[test]
fn no_two_slots_have_the_same_byte_while_any_part_of_either_lives() {
    let rig = Rig::new("");
    let arena = Arena::new(&rig.host, 3 * SLAB, SLAB);
    let mut parts = Vec::new();
    for round in 0..500 {
        let length = 1 + scramble(round) as usize % (SLAB >> (round % 7));
        let mut buffer = arena.buffer(length, SLAB).unwrap();
        buffer.fill(round as u8);
        parts.push((round as u8, buffer.split_to(length / 2).unwrap()));
        if parts.len() > 8 {
            let (mark, part) = parts.swap_remove(scramble(!round) as usize % parts.len());
            assert!(*part == vec![mark; part.len()]);
        }
    }
}

#[test]
fn a_closed_arena_neither_reuses_nor_clears_a_slot_that_was_out() {
    let rig = Rig::new("");
    let arena = Arena::new(&rig.host, SLAB, SLAB);
    let mut buffer = arena.buffer(SLAB, SLAB).unwrap();
    buffer.fill(7);
    let late_rank = rig.host.map_shared(arena.name_of(&buffer).unwrap().memory).unwrap();
    arena.close();
    drop(buffer);
    arena.buffer(SLAB, SLAB).unwrap().fill(1);
    arena.release();
    #[allow(unsafe_code)]
    // SAFETY: nobody is writing.
    let bytes = unsafe { late_rank.bytes(0..SLAB) };
    assert!(bytes == vec![7; SLAB]);
}
