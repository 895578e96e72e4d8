# A cheat played on, in no view, query or feed

Mended. Every session for which time passes is shown, with or without a connection.

## How it showed

Ten times a second, a client sent its login, its inputs and a goodbye back to back. In 10 s it ran 75 m, and was in none of 99 views of a player beside it, and none of 100 answers of `/v1/near`.

## Cause

Views, the feed and the suspects listed the sessions that had a connection. Steps are made for those that are `playing`.

## Fix

`serve/admin.rs` lists by `playing`. A session with no connection gets a random view key, so a player who has left or was kicked sees nobody.

## Tests

`leaving_after_each_packet_is_no_way_to_play_unseen`.

## Cost

A player stays in sight for the second after a goodbye or a kick, in which fillers still move it.
