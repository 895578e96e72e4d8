# `restore-check-ends-all-servers`

Mended. If the migration crashed on several of a backup's states, one `restore` ended every server during its checks.

A tester, a model, found it with real processes. It is in the fix of `restore-skips-dry-run`, as `backup-crash-bars-restores` left it.

## How it showed

A backup has 24 states on which version 2's migration crashes. Those players have moved on, so the patch's dry run passes. One `restore`, with no flag, ends all four servers within about a second, and prints "nothing was done: cannot try the players: cannot reach the cluster". Once they were started again, all shards were protected with no operator.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, whose backup has one such state. That ends one server, and the player is named.

## The promise

"The command makes these checks before it changes anything, and so before it logs anybody out", and if "the game cannot migrate some players' states ... It names each" (docs/operate/backup.md). "A crash there ends one server" (journal/bugs/restore-skips-dry-run.md). S12 holds by its letter: each state ends one server.

## Cause

`restore_players::try_all` (crates/server/src/cli/restore_players.rs) sends one request at a time, "so that states which crash the migration do not end all servers at once". But `AdminClient` repeats the failed `/v1/try-players` on the next server at once. Only the state that crashed is barred, so the page's next one ends that server too.

## Elsewhere

`try_facts` (crates/server/src/admin_client/backup.rs) avoids this with `post_to_one`. `try_players`, just below it, uses `post`.

## Fix

The request goes to one server, as that for facts does. If that server ends, the restore stops. The crash is reported under a hash of the state, and that state is not tried again.

## Tests

`the_check_of_a_restore_tries_no_second_server_after_a_crash`, in `sdk/host/tests/tally/failures.rs`. Its first draft wrongly looked for the player's own ID in the quarantine.

## Cost

Each run still ends one server, until the migration is mended. Any other crash of that server also fails the check, with nothing changed.
