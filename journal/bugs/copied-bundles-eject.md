# `copied-bundles-eject`: copies of a server's bundles had that server ejected

Mended. A relay times only its own queries, each once, and a worker takes no copy of a report.

A tester, a model, found it with real processes. Somebody with no secret copied one server's bundles to a relay's second thread, 40 ms later. That sound server was ejected within 2 s. That breaks S8.

## Cause

A bundle does not name its receiver, so a copy is new to every other thread, relay or worker. The relay timed each answer by its stamp, without checking that it had asked. By reading, a recorded report of late packets also counted at any other worker, and at the same one after two minutes.

## Fix

The relay lists the queries that await an answer (`relay/src/late_paths.rs`). Each answer also has a nonce, which is the worker's clock from a random start. A report counts only with a nonce of that worker's from the last 2 s (`node/src/worker/players_port.rs`).

To ignore relays' reports altogether would have ended this and two more holes. But a bad path that only a relay sees must still move players.

## Tests

`late_copies_of_a_workers_answers_do_not_make_its_path_late` and `a_relay_is_believed_only_for_players_that_it_carries_and_a_copy_of_its_word_not_at_all`.

## Cost

Queries and answers have four bytes more. An older relay still works, but its reports are ignored.
