//! Whichever code this processor runs, the cipher is the AEGIS-128L of the specification.

use surefoot_wire::Key;

/// Test vector 3 of `draft-irtf-cfrg-aegis-aead`.
#[test]
fn a_packet_is_encrypted_and_opened_as_the_specification_says() {
    let key = Key((0x1001_u128 << 112).to_be_bytes());
    let nonce = (0x10_0002_u128 << 104).to_be_bytes();
    let (header, body) = (Vec::from_iter(0..8), Vec::from_iter(0..32));
    let ciphertext_and_tag = [
        0x79d9_4593_d8c2_119d_7e8f_d9b8_fc77_845c_u128,
        0x5c07_7a05_b252_8b6a_c54b_563a_ed8e_fe84,
        0xcc6f_3372_f6aa_1bb8_2388_d695_c396_2d9a,
    ];

    let mut packet = [&header[..], &body].concat();
    key.encrypt(&nonce, &mut packet, 0, header.len());
    assert_eq!(packet[header.len()..], *ciphertext_and_tag.map(u128::to_be_bytes).as_flattened());
    assert_eq!(key.open(&nonce, &mut packet, header.len()).unwrap().rest(), body);
}
