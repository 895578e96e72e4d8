# `c-commands-have-16-bytes`

Mended. For rules in C, the API refused `hex` of a command's own size, and confirmed a longer command whose last bytes the game never saw.

A tester, a model, saw it once, with `command_bytes = 8`. The server went by the size of the padded command. It now goes by the game's own, and still takes zeros beyond that.

The test is `a_callers_mistakes_get_their_results_and_commands_are_bytes`, in `sdk/host/tests/rover.rs`.
