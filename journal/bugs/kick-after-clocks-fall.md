# `kick-after-clocks-fall`: after all clocks fell, a new kick was ignored or freed a token

Mended. A tester, a model, found it in the first fixes of [`late-kick`](late-kick.md) and [`tie-voids-kick`](tie-voids-kick.md).

A kick is now ignored only if it is itself over a second old, and lowers only a bar that is over an hour ahead. After a fall of most clocks by more than that, a new kick [still lowered a sound bar](kick-frees-tokens.md).
The test is `after_all_clocks_fall_a_new_kick_ends_the_connection_and_frees_no_token`.
