# While a cluster filled, some logins had no answer for over 2 s

Mended. A login's wait for room counts from its first challenge, whatever cookies follow.

## How it showed

Two of the six [trials of zones](../../reports/zones.md#each-trial-alone-at-03246ee4) failed T5. About 2% of their joins took 2.0 to 2.6 s, before any fault.

## Cause

A worker whose limit is still rising ignores a login that finds no room, and judged it 900 ms after its cookie was made. So each new cookie began the wait again, and there were two sources of those:

- After 250 ms of silence, the client asks followers to carry its Joins. In the lab each zone sees it at another address, as it might behind a NAT, so each new way earned a new cookie. All 30 slow joins that we traced had six to eight cookies of one epoch.
- Workers that reach their limits make balance move shards, and a new leader gives a new cookie.

## Fix

A cookie has the low 16 bits of the shard's clock at the login's first challenge, and each new cookie copies them. They took two of the MAC's eight bytes, so no client changes.
The two limits on the wait, 900 ms and 1,350 ms under a cap, became one of 1,200 ms. [The journal](../decisions/zones-at-peak.md#the-slow-joins-need-no-fault) has the other options.

## Tests

`every_login_is_answered_in_time_however_often_its_shard_moves`. Without the fix, its last login is answered after 2.03 s if the shard moves once, and after 2.78 s if twice.
`every_login_is_answered_in_time_although_each_server_sees_it_at_another_address` has the other cause.

## Cost

A login that is refused while the limits rise hears so 300 ms later. To guess a cookie takes 2⁴⁷ Joins, of which a session gets 500 a second.
