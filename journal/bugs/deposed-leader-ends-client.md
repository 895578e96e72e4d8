# `deposed-leader-ends-client`: a leader that was cut off told sound clients that they were replaced

Mended. A tester, a model, found it with real processes, within minutes of the fix of [`wiped-world-adopted`](wiped-world-adopted.md), which caused it. No release had it.

## How it showed

Players logged in at the heirs of a leader that was cut off, and their packets then reached only that leader for 3 s. Of 24 clients, 3 to 5 ended as `Replaced`.

## Cause

That fix takes a stamp that is later than the player's last login for one of a wiped world. To a deposed leader, every login at its heir has such a stamp. The answer waited for no new entry, which was sound while only older logins could be dismissed.

## Fix

Such a dismissal waits for one more entry to be committed, as a refusal does (`tell_of_dismissal`, in crates/node/src/serve/handshake.rs). That covers a row that is out of date, and a leader that thaws.

## Test

`a_leader_that_is_cut_off_dismisses_no_login_that_it_does_not_know` failed first.
