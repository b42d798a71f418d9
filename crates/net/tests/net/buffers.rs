//! Budgets bound memory, and large buffers are used again.

use futures::FutureExt;
use sheaf_net::{Budget, Buffer, retain_buffers};

use crate::process::in_own_process;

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
