//! A browser must step to the same bytes as the servers, or every saved state would correct it.

use surefoot::web::{assert_same_in_wasm, build_wasm};

#[test]
fn wasm_steps_as_the_servers_do() {
    let wasm = build_wasm(env!("CARGO_MANIFEST_DIR"), &[]).unwrap();
    assert_same_in_wasm::<puck::Puck>(&wasm);
}
