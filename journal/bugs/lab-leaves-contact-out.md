# `lab-leaves-contact-out`: a trial of a game with contact passed with nobody solid

Mended. A tester, a model, found it.

**How it showed.** The tutorial's trial passed with no view server, and its report did not say so. An input cost 21 bytes down, and with contact 75.

**The cause.** `--views` was 0 by default, whatever the game.

**The mend.** `trial` starts one view server for such a game, and so do `capacity` and `cargo surefoot release`, which run trials. Where the lab starts none, it warns that contact is off: with `--views 0`, with AF_XDP or memif, in `load`, which may meet a cluster's own view servers, and in `fleet`.

**Test.** `every_state_replays_on_far_links_that_lose_bursts_and_go_away`, in `games/hockey/bin/tests/rink/replay.rs`, gives no `--views`, and requires a report of views.

**The cost.** Such a trial takes two more cores, and `capacity` gives the lower figure that is true of the game.
