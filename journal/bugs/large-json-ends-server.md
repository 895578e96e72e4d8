# `large-json-ends-server`

Mended. One request with megabytes of JSON in a command or a fact ended a server, and quarantined a sound player.

A tester, a model, sent a wrong document of 12 MB to the sample games. Reading and freeing it ran under the watchdog, which blamed the game after 40 ms.

The JSON of one command or fact may now have 64 KiB. `read_json`, in `server/src/translator.rs`, refuses more before it builds a tree, on every route. A command has at most 16 bytes and a fact 64, so no sound one comes near that.

The test is `megabytes_of_json_are_refused_before_the_game_is_given_them`, in `sdk/host/tests/fragile_patches.rs`.
