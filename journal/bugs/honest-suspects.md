# `honest-suspects`

Mended. After their packets were lost for 6 s, honest players were in `/v1/suspects`.

## How it showed

A tester, a model, found it with real processes. What ten players sent was lost for 10 s. Afterwards all ten were listed, with over 20 strikes each.

## Cause

A client comes back from an outage with up to 235 inputs, and a login gives it 15 ticks of credit. Every packet that was over 50 ticks ahead earned a strike.

## Fix

Such a packet earns one only once the lead has lasted for 600 of the session's ticks (`node/src/serve/lead.rs`). An honest client stops making inputs until its backlog is stepped, so its lead ends well before.
Ticks are counted, and not time, because a stalled shard grants no credit. A new login does not end a lead.

## Elsewhere

[`suspects-after-a-fault`](suspects-after-a-fault.md) had this cause. The other strikes are for malformed inputs, and for confirming a state that does not exist. A deposed leader can give the latter to an honest client, but can confirm no list.

## Tests

`honest_players_get_no_strike_after_their_packets_were_lost` and `a_client_that_stays_far_ahead_of_its_credit_gets_strikes`, in `crates/node/tests/behaviour/suspects.rs`.

## Cost

A client that runs fast is listed 6 s later, and not at all if it lets its lead lapse for a second in every seven. It gains nothing either way.
