# `ghosts-held-for-good`: a player who stops being solid keeps its last offer for ever

Mended. A tester, a model, found it on the real programs of `171cc0d4`, and the lines below are that commit's.

## What the tester saw

- **Kind:** hang and wrong answer. A **regression** of `2fe0587e` (`stall-opens-walls`): `ee824dc8` passes both scripts.
- **Promise:** C1 and docs/build/contact.md: only a solid player has a fence; a fence stops an honest player for 0.1 to 1.5 s; a step meets only bodies that it may touch.
- **It takes no fault:** two view servers (as the manual asks), and a player who becomes not solid and moves to the other's tile in one go (death, and a graveyard). It then cannot move a millimetre, since it is outside its old fence, and still "meets" the old body.
  **Or** one view server that restarts as the player stops being solid (`ghost-after-restart.py`): it is blocked by a guard who logged out 20 s ago.
- **Runs:** `ghosts-held-for-good.py`: 9 of 12 players held, in 2 of 2 runs; control (one view server) 0 of 12; earlier build 0 of 12. `ghost-after-restart.py`: 8 and 10 of 10, in 2 of 2; earlier build 0. A cut of 0.4 s and a server's kill did not show it (one run each).
- **Cause:** `renew_offer` (crates/node/src/serve/input/player.rs:87) now renews any fenced offer for as long as a view server asks for frames, and never looks at whether the player is solid.
  Only an empty offer ends that. A view server sends three, never acknowledged, and only to a player whom that very offerer has seen solid (crates/view/src/offers/offerer.rs:156, 194). The 1 s limit used to cover every miss.
- **Elsewhere, by reading:** the three empty offers are all dropped (a stalled shard, `Tray::put` replacing a round, a failover); a tile changes hands within those 150 ms; a player logs in solid and stops being so before its first offer (the SHUT fence is renewed); a barred player who is not solid (`release` returns None at `body?`, crates/server/src/http/view_feed.rs:232).
- **Cure to try:** do not renew for a player whose `body` is None, so the offer ends by itself within 1.5 s. Or have the server's round send `release` to every player who is not solid: `log` drops it as useless unless the last offer has a fence or bodies.

## The fix

An offer is renewed for the view servers' sake only while the player has a body. Otherwise it ends within 1.5 s, as it did before [`stall-opens-walls`](stall-opens-walls.md) was mended.

## Test

`a_player_who_is_no_longer_solid_is_not_held_by_its_last_offer`, in `node/tests/behaviour/fences.rs`. The tester's script held none of 12 in one run with the fix.

## Cost

One call of `body` at each renewal.
