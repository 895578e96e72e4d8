# Players who came back after two kills lost inputs

Mended. A client whose route has gone out of date logs in sooner, and makes no inputs meanwhile.

## How it showed

Players were silent through two kills, and came back 5 s after the second. A second or more later they lost 59 to 222 inputs, in 3 runs of 3, and in none of 3 without the kills.

## Cause

Only an owner sends a Reset, and after two kills the client's old route might not have the owner. Its login had backed off to one try in 400 to 600 ms, and each dead server took a try.
Meanwhile it made inputs for which no credit was accruing, so once it was in, it had to wait for as long again. The lab counted every lost input as one that the client could not make.

## Fix

A client that has played before does not back off from a login that goes unanswered. After 5 s without a state it makes no input until the next one, as after a Reset.

## Tests

The node's `a_player_whose_route_has_two_dead_servers_and_no_owner_is_back_in_good_time` and `a_client_that_wakes_after_its_timeout_makes_no_input_until_it_is_back`. The trial is `players_who_come_back_after_two_kills_lose_no_input`, in `testing/end-to-end/server/returning.rs`.

## Cost

In a long outage such a client sends about seven Joins a second, not two. It still obeys a refusal's wait.

## The attack

With 500 players on two cores, three runs of the trial dropped nothing. With 1,500 there, which is a shortage of CPU, one run of two dropped 2,838 inputs while it refused logins. Neither broke safety.

## On a host that steals CPU

Admission refused such players there: see [`stolen-time-bars-return`](stolen-time-bars-return.md).
