# Digests in place of states

A reply may be a hash of the state that the client has predicted. [The guide](../docs/extrapolation.md#digests) describes it.
