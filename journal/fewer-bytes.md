# Fewer bytes between client and server

An input cost 37 bytes up and 64 down, and 4 each way in a bundle. Short headers, step codes and shorter labels are the cure.
[The protocol](../docs/protocol.md#short-headers) describes them.
