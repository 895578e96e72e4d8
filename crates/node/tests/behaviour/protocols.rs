//! Clients that speak another version of the protocol.

use crate::cluster::{Cluster, Datagram, ports};

/// The Join among the test vectors of version 5. Its attempt is 0x0102030405060708.
const JOIN_OF_VERSION_5: &str = "\
    01050008070605040302010b0a9796546c64ab15ab0100000010000a0008006f3287cd13d7e1d744\
    44444444444444050000c25e8d812f62b140c916230979d6156cc4664844199030b214780e46ab1a\
    9cfb801f4830ebb53dbcfc7dfcea5fb351ac968a002233343d6c651cfd8f2034cbce208188603f2a\
    a6d1ea475828fcfb3818ccaad40422d26b407249b4caf04b84d060707e9b1625705257bd6c4f0d21\
    5e6c24333375b68a25e4f5dbacb2870ce01d9370d075eeebe31d0cc389d21c4ccfbddf65ca461685";

#[test]
fn a_client_of_version_5_is_told_in_its_own_terms_that_its_protocol_is_wrong() {
    let mut cluster = Cluster::playing();
    let byte = |at: usize| u8::from_str_radix(&JOIN_OF_VERSION_5[2 * at..][..2], 16).unwrap();
    let (from, to) = (([10, 6, 6, 6], 1).into(), ports(cluster.leader()).players);
    cluster.from_players.push(Datagram { from, to, bytes: (0..200).map(byte).collect() });
    cluster.run(2);
    let answers = Vec::from_iter(cluster.to_strangers.iter().map(|it| (it.to, &it.bytes[..])));
    assert_eq!(answers, [(from, &[5, 8, 7, 6, 5, 4, 3, 2, 1, 5][..])]);
}
