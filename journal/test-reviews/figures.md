# Tests that changed with figures

| Test | Change | Why |
| --- | --- | --- |
| `rideTheFerry`, in `sdk/tests/ferry.js` | After its 400 ticks, it rides on until the ferry has covered 5 m. No assertion changed, and every frame of the longer ride is judged | It failed once with "they rode", although the other player was within 3.2 cm. The ferry follows a cosine of 18 m and 24 s, so 4.5 s around a turn cover 3 m, and about one ride in ten begins there |
| `sdk/tests/clients.test.js` | A figure is streamed during each run. C# and Bevy must also see it, and C# asks for five views a second | Only additions |
| `a_position_that_is_unsaved_hidden_or_far_away_is_wrong` | It passes the range and the rule, and not the game | `objection` now judges figures too. The cases are the same |

`figures_outlast_a_server_and_a_view_server…` told its new view server only of server 0, and failed when that was the one killed. It now names two servers. Its assertions are the same.
