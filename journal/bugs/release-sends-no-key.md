# `release-sends-no-key`

Mended. A `surefoot release --drop-commands` that failed, and was repeated, could arrive later. It then freed the player from a later quarantine, and dropped the commands that had been confirmed meanwhile.

A tester, a model, found it with real processes. It is the first row of [`late-copies`](late-copies.md), whose cure the project's own client did not use.

## How it showed

A balancer held the first try, and the command failed. The operator ran it again, and it succeeded. The player played, was quarantined again, and was sent a gift. The first try arrived, and the gift was `lost`. That showed in 3 runs of 3, and in one where a firewall dropped the first try for 20 s.

## Cause

`AdminClient::release` sent no key. It asks only one server, so every repeat is another call, or another process.

## Fix

The request expires. The client asks the server for the time, and sends a `Surefoot-Not-After` that is 10 s later, or as long as its patience, from 2 s. A server refuses a later copy once it has read the body. If the try may still be on its way, the client waits until 2 s after that time before it fails or moves on. It does not wait if it could not connect, or if a server answered. The code is in `admin_client/late_copies.rs`.

| Option | Why not |
| --- | --- |
| A random key | The operator's second run has another |
| A key as a flag | The default would stay unsafe |
| A key from the player's tick and pending commands | A command between the two runs changes it. A player who fails again at once has the same, so its next release would do nothing |
| A condition on the quarantine | It needs a new route, and serves no other request |

## Elsewhere

`accept_loss`, `accept_loss_of_facts`, `resume`, `drain` and `retire` expire too. No server remembers their keys, and a late copy could begin an era, accept a later loss, or drain a server that had restarted. [`client-repeat-undoes-fact`](client-repeat-undoes-fact.md) lists the other calls.

## What is left

A server with no agreed date tells no time, and the request then has no expiry: a cluster whose clocks disagree must still be able to retire a server. A command that is killed does not wait, but its try expires all the same.

## Tests

Both are in `testing/end-to-end/server/late_words.rs`: `a_release_that_failed_drops_no_command_of_a_later_quarantine` and `no_word_of_an_operator_is_taken_after_its_client_has_turned_to_another_server`.

The first version took every 503 for a balancer's, since refusals lost the header `surefoot-cluster`. It then sent nothing to a server without a date, which `a_loss_that_no_server_could_act_on_is_not_accepted` showed.

## Cost

One more round trip for each of these calls, and up to 12 s if a server dies in the middle of one.
