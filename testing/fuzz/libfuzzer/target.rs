//! Every fuzzer is this program, and runs the target that it is named after.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| sheaf_fuzz::run(env!("CARGO_BIN_NAME"), input));
