# `xdp-behind-nat64`

Mended. With AF_XDP, players behind some NAT64 gateways could not log in.

A tester, a model, found it with 464XLAT made of two of Debian's tayga, at their default settings. None of four players got in, and with kernel sockets all did.

## Cause, as the code was

Frames were sent with a UDP checksum of zero. IPv4 allows that and IPv6 does not, and a translator may drop such a datagram.

## Fix

`crates/net/src/frames/frame.rs` computes the checksum, for AF_XDP and memif alike.

## Test

`agrees_with_another_library`, in that file, now compares the checksum too. `the_udp_checksum_is_right_for_short_payloads_and_is_never_zero` covers the edges.
