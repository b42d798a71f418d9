//! Hostile bytes for every decoder, and hostile messages for every handler.
//!
//! A target takes any bytes, and draws all its choices from them. It fails if anything panics, even
//! where the panic is caught, or if memory goes past a limit. Wrong answers are no failure: whoever
//! holds the cluster's key can destroy data by asking. But they must not be able to end a process.
//!
//! `cargo test` runs each target on random input. `make fuzz` has libFuzzer steer them, from `libfuzzer/`.

mod bytes;
mod choices;
mod live;
mod machine;
mod plans;
mod stored;
mod tamper;

use std::cell::Cell;
use std::sync::Once;

use crate::choices::Choices;

/// One way of being hostile.
pub struct Target {
    /// Its name, here and in `libfuzzer/`.
    pub name: &'static str,
    body: fn(&mut Choices),
    /// The most that it may allocate at once. Inputs are small, and so is the cluster.
    megabytes: u64,
}

macro_rules! targets {
    ($($module:ident::$name:ident within $megabytes:literal;)*) => {
        /// Every target.
        pub const TARGETS: &[Target] =
            &[$(Target { name: stringify!($name), body: $module::$name, megabytes: $megabytes }),*];
    };
}

targets! {
    bytes::frames within 18;
    bytes::messages within 8;
    bytes::floods within 200;
    bytes::etcd within 8;
    bytes::cluster_file within 8;
    plans::plans within 32;
    plans::walks within 8;
    stored::images within 32;
    stored::blocks within 32;
    stored::folders within 32;
    stored::records within 8;
    live::server within 32;
    live::aggregator within 32;
    live::tree within 32;
    live::exchange within 32;
    live::catalog within 32;
}

thread_local! {
    static PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Runs the target called `name` on `input`, and panics if it fails.
pub fn run(name: &str, input: &[u8]) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.set(true);
            report(panic);
        }));
    });
    let target = TARGETS.iter().find(|target| target.name == name).expect("there is such a target");
    PANICKED.set(false);
    let peak = allocation_counter::measure(|| (target.body)(&mut Choices::new(input))).bytes_max;
    assert!(!PANICKED.get(), "a task panicked");
    assert!(peak <= target.megabytes * 1_000_000, "{peak} bytes were allocated");
}
